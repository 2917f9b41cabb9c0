//! Whether a node may answer clients.

use crate::{Halt, Unavailable, Work};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};
use stepwise_consensus::{Committee, Voter, Wait};
use stepwise_engine::State;
pub use stepwise_types::lag::{STALE_BLOCKS, stale_after, tip_period};
use stepwise_types::{Height, PublicKey, lag::tip_lifetime, limits::PROMISED_EXPIRY};

/// The blocks whose [`Work`] is remembered.
const WORK_BLOCKS: usize = 10_000;

/// A time in Unix milliseconds, and when this node saw it by its monotonic clock.
#[derive(Clone, Copy)]
pub struct Anchor {
    pub time_ms: u64,
    pub seen: Duration,
}

impl Anchor {
    /// That time, plus what has passed since.
    pub fn at(self, now: Duration) -> u64 {
        self.time_ms.saturating_add(now.saturating_sub(self.seen).as_millis() as u64)
    }
}

/// What decides whether a node serves, and what it reports.
#[derive(Default)]
pub struct Condition {
    /// The latest durable state.
    pub state: Option<State>,
    /// That state's stamp.
    pub anchor: Option<Anchor>,
    /// When the node caught up, unless it has fallen far behind since.
    pub caught_up: Option<Duration>,
    /// Whether it has caught up at any time since it started.
    pub has_caught_up: bool,
    pub halt: Option<Halt>,
    /// Whether the last run could not link its peers' state to its own.
    pub was_unlinked: bool,
    /// This node's own result of the finalized block that it could not reproduce.
    pub disputed: Option<State>,
    /// Why a run that has not halted cannot start yet.
    pub obstacle: Option<Halt>,
    /// The highest height that is known, by a certificate, to be final.
    pub network_height: Height,
    /// When enough peers were lately asked for their tip, and the highest that they showed.
    pub tips: VecDeque<(Duration, Height)>,
    /// Whether blocks have come by another way than consensus, which must be told.
    pub has_fetched: bool,
    /// Until when a replay waits for the caches to be warmed.
    pub warming_until: Duration,
    pub view: u64,
    pub voting: bool,
    pub dependable: bool,
    pub peers: usize,
    pub connected: BTreeSet<PublicKey>,
    pub voters: BTreeSet<PublicKey>,
    /// The validators whose latest answer showed a block near this node's.
    pub keeping_up: BTreeSet<PublicKey>,
    /// Whether this is a validator that has yet to reach the highest block that its roll call shows.
    pub is_coming_back: bool,
    pub wait: Option<Wait>,
    /// The validators of the present term, and this one's part in it.
    pub committee: Option<Committee>,
    pub voter: Option<Voter>,
    /// Whether the latest block is durable in the history only, and its state is still being written.
    pub is_storing: bool,
    /// The blocks of damaged data, while the node waits for peers that can replace its state.
    pub salvaged: Option<stepwise_chain::History>,
    pub work: BTreeMap<Height, Work>,
    pub over_budget_blocks: u64,
}

impl Condition {
    pub fn height(&self) -> Height {
        self.state.as_ref().map_or(0, State::height)
    }

    pub fn is_damaged(&self) -> bool {
        matches!(self.halt, Some(Halt::Fault { damaged: true, .. }))
    }

    /// Whether its blocks may be those of a branch that was given up, and would lead new nodes astray.
    pub fn may_mislead(&self) -> bool {
        self.halt.as_ref().is_some_and(|halt| halt.is_given_up() || halt.is_unlinked())
            || self.was_unlinked && !self.has_caught_up
    }

    pub fn serving(&self, now: Duration, block_time: Duration) -> Result<&State, Unavailable> {
        if let Some(halt) = self.halt.as_ref().or(self.obstacle.as_ref()) {
            return Err(Unavailable::Halted(halt.clone()));
        }
        if let Some(wait) = &self.wait {
            return Err(Unavailable::Waiting(wait.clone()));
        }
        if self.is_coming_back { Err(Unavailable::Syncing) } else { self.level(now, block_time) }
    }

    /// The state, if it is level with the peers that answer. They may all be behind.
    pub fn level(&self, now: Duration, block_time: Duration) -> Result<&State, Unavailable> {
        let state = self.caught_up.and(self.state.as_ref()).ok_or(Unavailable::Syncing)?;
        if self.is_stale(now, block_time) {
            return Err(Unavailable::Stale);
        }
        self.is_confirmed(now, block_time).then_some(state).ok_or(Unavailable::Syncing)
    }

    /// Whether it has reached a tip that the peers showed lately. A flow of blocks proves nothing: they may be old.
    fn is_confirmed(&self, now: Duration, block_time: Duration) -> bool {
        let mut recent = self.tips.iter().filter(|(asked, _)| now <= *asked + tip_lifetime(block_time));
        recent.any(|(_, tip)| *tip <= self.height())
    }

    pub fn note_tip(&mut self, asked: Duration, tip: Height, block_time: Duration) {
        self.tips.retain(|(earlier, _)| asked <= *earlier + tip_lifetime(block_time));
        self.tips.push_back((asked, tip));
    }

    pub fn catch_up(&mut self, now: Duration) {
        (self.caught_up, self.has_caught_up) = (Some(now), true);
    }

    /// Whether its votes help to finalize blocks. A node that is cut off or has fallen behind still signs,
    /// to no effect. One that signed before it first caught up would be at fault, and is not hidden.
    pub fn is_voting(&self, now: Duration, block_time: Duration, quorum: usize) -> bool {
        let is_level = self.serving(now, block_time).is_ok() && self.peers + 1 >= quorum;
        self.voting && self.halt.is_none() && (is_level || !self.has_caught_up)
    }

    pub fn is_stale(&self, now: Duration, block_time: Duration) -> bool {
        let progress = self.caught_up.max(self.anchor.map(|anchor| anchor.seen));
        progress.is_some_and(|progress| now.saturating_sub(progress) > stale_after(block_time))
    }

    pub fn is_far_behind(&self, block_time: Duration) -> bool {
        let blocks = u32::try_from(self.network_height.saturating_sub(self.height())).unwrap_or(u32::MAX);
        block_time.saturating_mul(blocks) > stale_after(block_time)
    }

    pub fn record(&mut self, height: Height, work: Work, budget: Duration) {
        self.over_budget_blocks += u64::from(!work.catching_up && work.total() > budget);
        self.work.insert(height, work);
        if self.work.len() > WORK_BLOCKS {
            self.work.pop_first();
        }
    }
}

/// Whether `expires` may be within the promised distance of a tip that a serving node has not heard of.
pub fn may_be_in_reach(expires: Height, height: Height, block_time: Duration) -> bool {
    let unnoticed = stale_after(block_time).as_millis().div_ceil(block_time.as_millis().max(1)) as u64;
    expires.saturating_sub(height) <= PROMISED_EXPIRY + unnoticed
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_promised_expiry_is_in_reach_of_every_node_that_still_serves() {
        for block_time in [50, 100, 250, 7000].map(Duration::from_millis) {
            let serves = |network_height| {
                !Condition { network_height, ..Condition::default() }.is_far_behind(block_time)
            };
            let tip = (0..).take_while(|&tip| serves(tip)).last().unwrap();
            assert!(may_be_in_reach(tip + 50, 0, block_time) && !may_be_in_reach(tip + 52, 0, block_time));
        }
    }
}
