//! What lets a validator catch up in a migration: the slack that the sweep leaves, and its easing on request.
//!
//! A validator that missed some blocks has their work to do. It is done within as many block times if a missed block
//! and an eased one together fit in a slot. Each has its calls, and the sweep's shares of the rest are 70% and a
//! third of that. Of the [`RECOVERY_BLOCKS`] that it has besides, full speed and late easing take up to seven.

use crate::Work;
use std::time::Duration;
use stepwise_types::{Height, Params};

/// A validator must have caught up within its absence and so many blocks.
pub const RECOVERY_BLOCKS: Height = 10;

/// A migration leaves no slack in so many first blocks.
pub const FULL_SPEED_BLOCKS: Height = 12;

/// After a fault, a validator lets so many blocks pass before it asks the sweep to ease. A short migration is over by then.
const PATIENCE_BLOCKS: Height = 6;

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
    /// The last block that it ran as it came, with its steps staged.
    kept_up_at: Height,
    /// The height at which it last had a fault, until it has made up for that.
    fault_at: Option<Height>,
    /// Whether it has fallen behind, and is slower than the others or has had no fault.
    loses_ground: bool,
    asked_at: Option<Duration>,
}

impl Standing {
    /// Notes that the node starts from the state at `height`, which it has opened or fetched.
    pub fn start(&mut self, height: Height) {
        (self.kept_up_at, self.fault_at) = (height, Some(height));
    }

    /// Whether it has had a fault, and is too slow for the blocks that were made without it.
    pub fn is_outrun(&self) -> bool {
        self.is_recovering() && self.loses_ground
    }

    /// Notes a pause, a cut, or the loss of staged work, after the block at `height`.
    pub fn fault(&mut self, height: Height) {
        self.fault_at = Some(height);
    }

    /// Whether it has had a fault since it last kept up.
    pub fn is_recovering(&self) -> bool {
        self.fault_at.is_some()
    }

    /// Notes that a final block has waited for staging for a whole budget, and whether this node is slower than the others.
    pub fn fell_behind(&mut self, is_slow: bool) {
        self.loses_ground |= is_slow || !self.is_recovering();
    }

    /// Notes a committed block, and whether it was live: this node made an offer, and waited for it.
    pub fn committed(&mut self, height: Height, work: &Work, is_live: bool, params: &Params) {
        let has_waited = !work.recovery.is_zero() && work.overruns(params.budget());
        if !work.catching_up && !has_waited {
            *self = Self {
                kept_up_at: height,
                // The offers that it made before the fault size two more blocks.
                fault_at: self.fault_at.filter(|at| !is_live || height < at + 2),
                ..Self::default()
            };
        }
    }

    /// Whether to ask the sweep to ease `now`, with the chain at `tip`. It says so once in a block time.
    pub fn asks_to_ease(&mut self, tip: Height, now: Duration, params: &Params) -> bool {
        let asks = (self.loses_ground || tip > self.kept_up_at + PATIENCE_BLOCKS)
            && self.asked_at.is_none_or(|at| now >= at + params.block_time());
        self.asked_at = asks.then_some(now).or(self.asked_at);
        asks
    }
}
