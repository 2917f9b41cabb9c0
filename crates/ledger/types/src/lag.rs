//! How far behind a node may be while it serves. Clients rely on it.

use std::time::Duration;

/// A node refuses clients when it is behind by this many blocks, and by [`STALE_AFTER`].
pub const STALE_BLOCKS: u32 = 5;

/// The same in time, however short blocks are.
pub const STALE_AFTER: Duration = Duration::from_secs(15);

/// The longer of the two.
pub fn stale_after(block_time: Duration) -> Duration {
    (block_time * STALE_BLOCKS).max(STALE_AFTER)
}

/// How often a validator asks for the tip.
pub fn tip_period(block_time: Duration) -> Duration {
    stale_after(block_time) / 3
}

/// A node serves only if it has reached a tip that its peers showed at most this long ago. One that loses them just
/// before it would ask again still serves until it is stale.
pub fn tip_lifetime(block_time: Duration) -> Duration {
    stale_after(block_time) + tip_period(block_time)
}

/// How often a validator asks each other one how far it is. All ask all, so that time grows with their number.
pub fn peer_period(block_time: Duration, validators: usize) -> Duration {
    tip_period(block_time).max(Duration::from_millis(100) * validators as u32)
}
