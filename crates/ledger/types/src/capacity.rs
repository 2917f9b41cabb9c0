//! A chain's capacity: its block weight, in the transfers a second that operators think in.

use crate::Params;

/// The weight of a transfer between two accounts that its block has not touched, with its signature. It defines the unit.
pub const STANDARD_TRANSFER: u64 = 100_000;

/// The block weight that holds so many standard transfers a second. It saturates.
pub fn block_weight_for(capacity: u64, block_time_ms: u64) -> u64 {
    capacity.saturating_mul(block_time_ms).saturating_mul(STANDARD_TRANSFER / 1000)
}

/// The standard transfers a second that blocks of this weight hold.
pub fn capacity_of(block_weight: u64, block_time_ms: u64) -> u64 {
    block_weight / block_weight_for(1, block_time_ms).max(1)
}

impl Params {
    /// The standard transfers a second that these terms' block weight holds.
    pub fn capacity(&self) -> u64 {
        capacity_of(self.block_weight, self.block_time_ms)
    }
}
