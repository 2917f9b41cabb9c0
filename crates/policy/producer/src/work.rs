//! What a block costs one node.

use std::time::Duration;

/// The wall time that this node spent on one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The sweep steps that the block holds, adopted or swept, wherever in the slot they ran.
    pub sweep: Duration,
    /// Signature checks, but for those made on idle cores meanwhile. A leader has done them at admission, which is not counted.
    pub signatures: Duration,
    /// Governance, transactions and roots.
    pub execution: Duration,
    /// The durable writes.
    pub commit: Duration,
    /// Sweep steps run ahead that the block did not take. Not part of the total.
    pub discarded: Duration,
    /// The processor time of staging since the block before, in the background. Not part of the total.
    pub staging: Duration,
    /// How long the block waited for its steps to be staged. Not part of the total, but it counts against the budget.
    pub recovery: Duration,
    /// The work on its leader's hints, before the block came. Not part of the total, but a block without hints takes that longer.
    pub ahead: Duration,
    /// The bytes of those hints that this node sent and received.
    pub ahead_bytes: u64,
    /// Whether this node proposed the block.
    pub led: bool,
    /// Whether it stopped building at its [fuse](crate::pace::fuse).
    pub blew_fuse: bool,
    /// Whether it ran the block while catching up.
    pub catching_up: bool,
    /// Whether it left the members' signatures to the quorum that sealed the block.
    pub trusted_seal: bool,
}

impl Work {
    /// The work itself, without the wait.
    pub fn total(&self) -> Duration {
        self.sweep + self.signatures + self.execution + self.commit
    }

    /// Whether the block passed the `budget`, with its wait for staging.
    pub fn overruns(&self, budget: Duration) -> bool {
        self.total() + self.recovery > budget
    }
}
