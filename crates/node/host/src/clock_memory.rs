//! What remembers a validator's steady clock: its own machine, and its witness's.
//!
//! Each keeps an *offset*: the milliseconds by which that clock is ahead of the time since the keeper's own boot.

use futures::future::BoxFuture;

/// Keeps a validator's steady clock from one process to the next, until the machine reboots.
pub trait ClockMemory: Send + Sync {
    /// What was last kept.
    fn offset_ms(&self) -> Option<i64>;

    /// Remembers an offset.
    fn keep(&self, offset_ms: i64);

    /// The offset of the time that the operator has accepted since this was last asked.
    fn take_acceptance(&self) -> Option<i64>;
}

/// Keeps it on another machine, whose clock runs on while the validator's is off.
pub trait WitnessClock: Send + Sync {
    /// Asks the witness, which first stores any `offset_ms`. That is only taken by the process that last replied.
    fn ask(&mut self, offset_ms: Option<i64>) -> BoxFuture<'_, ClockReply>;
}

/// What a witness says of a validator's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockReply {
    /// It keeps clocks.
    Kept {
        /// The time since its machine's boot.
        since_boot_ms: u64,
        /// What it holds.
        offset_ms: Option<i64>,
    },
    /// Its release keeps none.
    Unable,
    /// It gave no proper reply.
    Silent,
}
