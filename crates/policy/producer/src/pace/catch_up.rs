//! What lets a validator catch up in a migration: the slack that the sweep leaves, and its easing on request.
//!
//! A validator that missed some blocks has their work to do. It is done within as many block times if a missed block
//! and an eased one together fit in a slot. Each has its calls, and the sweep's shares of the rest are 70% and a
//! third of that. Of the [`RECOVERY_BLOCKS`] that it has besides, the blocks at full speed take up to six.

use crate::Work;
use std::time::Duration;
use stepwise_types::{Height, Params};

/// A validator must have caught up within its absence and so many blocks.
pub const RECOVERY_BLOCKS: Height = 10;

/// A migration leaves no slack in so many first blocks.
pub const FULL_SPEED_BLOCKS: Height = 12;

/// A validator plans to have caught up so many blocks before its deadline.
const MARGIN_BLOCKS: Height = 4;

/// Its plan takes each missed block to fill a slot. While they fill two thirds at most, the rest is margin too.
const GAINING_MARGIN_BLOCKS: Height = 1;

/// The time that staging gets in the slot of the block that is `age` after H, if the last one's `calls` and `sweep` took so long.
pub fn staging_time(params: &Params, age: Height, calls: Duration, sweep: Duration) -> Duration {
    let (slot, calls) = (params.block_time(), calls.min(params.budget()));
    let time = if age < FULL_SPEED_BLOCKS {
        slot.saturating_sub(calls)
    } else {
        slot.saturating_sub(2 * calls) * 7 / 10
    };
    time.saturating_sub(sweep).max(slot / 8)
}

/// Whether this node keeps up with the chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// Whether its last block was replayed, or waited too long for staging.
    is_behind: bool,
    /// Its first fault since it last kept up.
    fault: Option<Fault>,
    /// Whether it has fallen behind, and is slower than the others or has had no fault.
    loses_ground: bool,
    asked_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    /// The last block that the node held.
    height: Height,
    ended: Duration,
    /// The blocks since then that waited for staging, and all their time.
    replayed: u32,
    replay_time: Duration,
}

impl Standing {
    /// Notes that the node starts `now` from the state at `height`, which it has opened or fetched.
    pub fn start(&mut self, height: Height, now: Duration) {
        self.fault(height, now);
        self.is_behind = true;
    }

    /// Whether it has had a fault, and is too slow for the blocks that were made without it.
    pub fn is_outrun(&self) -> bool {
        self.is_recovering() && self.loses_ground
    }

    /// Notes a pause, a cut, or the loss of staged work, after the block at `height`.
    pub fn fault(&mut self, height: Height, now: Duration) {
        self.fault.get_or_insert(Fault { height, ended: now, replayed: 0, replay_time: Duration::ZERO });
    }

    /// Whether it has had a fault since it last kept up.
    pub fn is_recovering(&self) -> bool {
        self.fault.is_some()
    }

    /// Notes that a final block has waited for staging for a whole budget, and whether this node is slower than the others.
    pub fn fell_behind(&mut self, is_slow: bool) {
        self.is_behind = true;
        self.loses_ground |= is_slow || !self.is_recovering();
    }

    /// Notes a committed block, and whether it was live: this node made an offer, and waited for it.
    pub fn committed(&mut self, height: Height, work: &Work, is_live: bool, params: &Params) {
        let has_waited = !work.recovery.is_zero() && work.overruns(params.budget());
        self.is_behind = work.catching_up || has_waited;
        if let Some(fault) = self.fault.as_mut().filter(|_| !work.recovery.is_zero()) {
            fault.replayed += 1;
            fault.replay_time += work.total() + work.recovery;
        }
        if !self.is_behind {
            // The offers that it made before the fault size two more blocks.
            *self =
                Self { fault: self.fault.filter(|it| !is_live || height < it.height + 2), ..Self::default() };
        }
    }

    /// Whether to ask the sweep to ease `now`, with this node at `height` and the chain at `tip`. After a fault it
    /// asks only when it would otherwise miss its deadline. It says so once in a block time.
    pub fn asks_to_ease(&mut self, height: Height, tip: Height, now: Duration, params: &Params) -> bool {
        let gains = |fault: Fault| fault.replay_time * 3 <= params.block_time() * fault.replayed * 2;
        // The sweep may follow a machine that is slower still.
        let is_outpaced = self.loses_ground && !self.fault.is_some_and(|it| it.replayed > 0 && gains(it));
        let is_due = |fault: Fault| {
            let back_for =
                (now.saturating_sub(fault.ended).as_millis() / params.block_time().as_millis()) as u64;
            let absence = tip.saturating_sub(fault.height + back_for + 1);
            let margin = if gains(fault) { GAINING_MARGIN_BLOCKS } else { MARGIN_BLOCKS };
            // Beside an eased sweep, it makes up for two blocks in three block times.
            back_for + (tip - height) * 3 / 2 + margin >= absence + RECOVERY_BLOCKS
        };
        let asks = self.is_behind
            && (is_outpaced || tip > height && self.fault.is_none_or(is_due))
            && self.asked_at.is_none_or(|at| now >= at + params.block_time());
        self.asked_at = asks.then_some(now).or(self.asked_at);
        asks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A validator has been back for 12 s after missing so many blocks, and has replayed one in so many seconds.
    fn asks(missed: Height, seconds: u64, is_slow: bool) -> bool {
        let (params, mut standing) = (Params::for_devnet(Duration::from_secs(6), 2), Standing::default());
        standing.start(20, Duration::ZERO);
        standing.fell_behind(is_slow);
        let work = Work { recovery: Duration::from_secs(seconds), catching_up: true, ..Work::default() };
        standing.committed(21, &work, false, &params);
        standing.asks_to_ease(21, 22 + missed, Duration::from_secs(12), &params)
    }

    #[test]
    fn a_validator_that_gains_on_the_chain_asks_it_to_ease_only_after_a_long_absence() {
        for is_slow in [false, true] {
            let cases = [(5, 3), (5, 5), (12, 3)].map(|(missed, seconds)| asks(missed, seconds, is_slow));
            assert_eq!(cases, [false, true, true]);
        }
    }
}
