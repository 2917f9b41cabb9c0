//! What a machine remembers of a validator's steady clock.

/// A steady clock, as it is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockSetting {
    /// What the clock is ahead of [`crate::Host::since_boot`], in milliseconds.
    pub offset_ms: i64,
    /// Whether a quorum's clocks or the operator have confirmed it.
    pub is_confirmed: bool,
}

/// Keeps a validator's steady clock from one process to the next, until the machine reboots.
pub trait ClockMemory: Send + Sync {
    /// What was last kept.
    fn setting(&self) -> Option<ClockSetting>;

    /// Remembers a setting. No unconfirmed one follows a confirmed one.
    fn keep(&self, setting: ClockSetting);

    /// The offset of the time that the operator has accepted since this was last asked.
    fn take_acceptance(&self) -> Option<i64>;
}
