//! Whether this node keeps up with the chain.

use crate::Work;
use std::time::Duration;
use stepwise_types::{Height, Params};

/// What a node knows of its own faults.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// Whether its last block was replayed, or waited too long for staging.
    is_behind: bool,
    /// The last block that it held at its first fault since it kept up.
    fault: Option<Height>,
    /// Whether it has fallen behind, and is slower than the others or has had no fault.
    loses_ground: bool,
    said_at: Option<Duration>,
}

impl Standing {
    /// Notes that the node starts from the state at `height`, which it has opened or fetched.
    pub fn start(&mut self, height: Height) {
        self.fault(height);
        self.is_behind = true;
    }

    /// Whether it has had a fault, and is too slow for the blocks that were made without it.
    pub fn is_outrun(&self) -> bool {
        self.is_recovering() && self.loses_ground
    }

    /// Notes a pause, a cut, or the loss of staged work, after the block at `height`.
    pub fn fault(&mut self, height: Height) {
        self.fault.get_or_insert(height);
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

    /// Notes a committed block, and whether it was live: this node reported for it, and waited for it.
    pub fn committed(&mut self, height: Height, work: &Work, is_live: bool, params: &Params) {
        self.is_behind = work.catching_up || !work.recovery.is_zero() && work.overruns(params.budget());
        if !self.is_behind {
            // The reports that it made before the fault size two more blocks.
            *self = Self { fault: self.fault.filter(|at| !is_live || height < at + 2), ..Self::default() };
        }
    }

    /// Whether to say `now` that this node, which is at `height`, has nothing staged for the block after `tip`. It says
    /// so once in a block time.
    pub fn says_behind(&mut self, height: Height, tip: Height, now: Duration, params: &Params) -> bool {
        let says = self.is_behind
            && (tip > height || self.loses_ground)
            && self.said_at.is_none_or(|at| now >= at + params.block_time());
        self.said_at = says.then_some(now).or(self.said_at);
        says
    }
}
