//! What a job needs from whoever runs it.

use std::time::Duration;
use stepwise_engine::Applied;
use stepwise_types::{Block, Seal};

/// A clock and a disk: real ones, or models.
pub trait Machine: Sync {
    /// A monotonic clock.
    fn now(&self) -> Duration;

    /// Hears of each piece of work as it ends. A modelled clock moves on by its cost, and a real one has moved already.
    fn charge(&self, _effort: Effort) {}

    /// Makes a block durable. It gives the part of its own time that went on other things, such as telling
    /// clients, or nothing after a fault, which it has reported itself.
    fn commit(&self, commit: Commit<'_>) -> Option<Duration>;
}

/// A final block and its result.
pub struct Commit<'a> {
    /// The block.
    pub block: &'a Block,
    /// Its own seal, if it has one.
    pub seal: Option<&'a Seal>,
    /// Its result.
    pub applied: &'a Applied,
    /// Whether it is the first to run new code.
    pub is_enactment: bool,
    /// The transactions that a block can hold at present.
    pub calls_per_block: u32,
}

/// A piece of work, by its content alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Checking this many signatures.
    Signatures(u64),
    /// A sweep step.
    Step,
    /// Running a block's transactions, before the roots.
    Calls(u64),
    /// The roots after this many transactions.
    Roots(u64),
    /// A durable commit.
    Commit {
        /// The block's transactions.
        calls: u64,
        /// What its steps wrote.
        sweep_bytes: u64,
    },
}

/// Runs `work`, and gives its wall time too.
pub(crate) fn timed<T>(machine: &dyn Machine, work: impl FnOnce() -> T) -> (T, Duration) {
    let start = machine.now();
    let result = work();
    (result, machine.now().saturating_sub(start))
}
