//! What a node measures, for the pace to learn from.

use std::time::Duration;

/// What one sweep step cost this node, whether it was adopted or swept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// Its wall time.
    pub time: Duration,
    /// What it adds to the commit.
    pub bytes: u64,
    /// Whether most of it was staged.
    pub is_adopted: bool,
    /// Whether no validator can stage it, as with the deletion of cells.
    pub is_unstageable: bool,
    /// Whether a call or a query waits for it.
    pub is_awaited: bool,
    /// Whether it is in the first block of new code.
    pub is_enactment: bool,
}

/// What one block cost this node, apart from its sweep's time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measured {
    /// The common calls that its transactions count as, and as many more as its scheduled calls weigh.
    pub transactions: u64,
    /// The latter.
    pub due: u64,
    /// Checking the signatures that were left after the roots. A leader has checked them at admission instead.
    pub signatures: Option<Duration>,
    /// Running them, and the roots.
    pub execution: Duration,
    /// The part of that before the roots. A leader does not time it.
    pub running: Option<Duration>,
    /// Their weight.
    pub weight: u64,
    /// What they wrote.
    pub written_bytes: u64,
    /// Whether it was the first to run new code.
    pub is_enactment: bool,
    /// The steps that it adopted.
    pub adopted_steps: u64,
    /// What its sweep wrote.
    pub sweep_bytes: u64,
    /// The durable commit.
    pub commit: Duration,
}

/// What the parts of a call took in a trial on this machine, before any block.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    /// Checking one signature among many.
    pub signature: Duration,
    /// Reading one account at random, changing it, and its part of the root.
    pub account: Duration,
    /// A commit that writes next to nothing.
    pub commit: Duration,
}
