//! Whether a node may answer clients. It has no clock, thread, disk or socket.
//!
//! A node tells its [`Lifecycle`] of each [`Event`]. The lifecycle holds the node's [`Phase`], and publishes it in an
//! immutable [`Status`].
//!
//! ```text
//! Opening ──► Syncing ◄──► Serving ──► Stale ──► Syncing
//!    │           ▲          ▲   ▲
//!    └──────► Rejoining ◄───┘   └────► Disputed        any phase ──► Halted
//! ```
//!
//! A node serves only while all of these are true:
//!
//! 1. It has not halted, and nothing obstructs it.
//! 2. If it is a validator, it has rejoined consensus, and consensus waits for nobody but its own witness.
//! 3. It holds a state, has caught up, and has not fallen far behind a block that is known to be final.
//! 4. It has lately caught up or committed a block.
//! 5. It has reached a tip that enough peers showed lately. A flow of blocks proves nothing, since they may be old.
//! 6. A new block has followed the chain's last recovery.
//! 7. It has not been shown a sealed block that it lacks, and cannot account for.
//!
//! The right to serve is a lease: a status holds the times at which 4 and 5 end. So a process that was paused cannot
//! serve from an old status, even before any of its tasks has run again.
//!
//! [`FailedRuns`] decides how the next run starts, after runs that ended in a panic of consensus. [`clock`] decides what time it is.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

pub mod clock;
mod event;
mod halt;
mod lifecycle;
mod restart;
mod status;

pub use event::Event;
pub use halt::{Fork, Halt};
pub use lifecycle::Lifecycle;
pub use restart::{FailedRun, FailedRuns, Suspect};
pub use status::{Anchor, Phase, Status, may_be_in_reach};

#[cfg(test)]
mod tests;
