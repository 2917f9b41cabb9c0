//! What a job needs from whoever runs it.

use std::{sync::Arc, time::Duration};
use stepwise_engine::{Applied, Signatures};
use stepwise_types::{Block, Seal};

/// A clock and a disk: real ones, or models.
pub trait Machine: Sync {
    /// A monotonic clock.
    fn now(&self) -> Duration;

    /// Hears of each piece of work as it ends. A modelled clock moves on by its cost, and a real one has moved already.
    fn charge(&self, _effort: Effort) {}

    /// Runs staging at a low priority, and gives the processor time that it took. The work often calls a
    /// function in which it may be kept waiting while a block runs, and unless it `is_levelling`, while payments read the disk.
    fn in_background(&self, _is_levelling: bool, work: &mut (dyn FnMut(GiveWay<'_>) + Send)) -> Duration {
        let start = self.now();
        work(&|| ());
        self.now().saturating_sub(start)
    }

    /// Hears of signatures that the job will check once it has run their block. It may spare the job some of them.
    fn foresee(&self, _signatures: &Arc<Signatures>) {}

    /// Makes a block durable. It gives the part of its own time that went on other things, such as telling
    /// clients, or nothing after a fault, which it has reported itself.
    fn commit(&self, commit: Commit<'_>) -> Option<Duration>;
}

/// Returns once background work may go on.
pub type GiveWay<'a> = &'a (dyn Fn() + Sync);

/// A final block and its result.
pub struct Commit<'a> {
    /// The block.
    pub block: &'a Block,
    /// Its own seal, if it has one.
    pub seal: Option<&'a Seal>,
    /// Its result.
    pub applied: &'a Applied,
}

/// A piece of work, by its content alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Checking this many signatures.
    Signatures(u64),
    /// A sweep step in a block.
    Step {
        /// The weight that it converted itself. The rest it adopted.
        unstaged_weight: u64,
    },
    /// A piece of staging.
    Staging {
        /// What it converted.
        weight: u64,
        /// What it wrote.
        bytes: u64,
    },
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
