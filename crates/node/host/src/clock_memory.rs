//! What a machine remembers of a validator's steady clock.

/// Keeps a validator's steady clock from one process to the next, until the machine reboots.
pub trait ClockMemory: Send + Sync {
    /// What the steady clock is ahead of [`crate::Host::since_boot`], in milliseconds.
    fn offset_ms(&self) -> Option<i64>;

    /// Remembers that.
    fn keep_offset_ms(&self, offset_ms: i64);

    /// The offset of the time that the operator has accepted since this was last asked.
    fn take_acceptance(&self) -> Option<i64>;
}
