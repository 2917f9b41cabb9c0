//! A validator or a follower.
//!
//! It reaches the world only through a `Host`, `Disk`s and `Link`s, so a seeded
//! simulation runs the same code as a real process.
//!
//! - `driver` runs the producer's jobs, by which it proposes, verifies, commits and stages.
//! - `pool` holds transactions and governance messages, and `gossip` moves them to the leaders.
//! - `life` starts the node, catches it up, and recovers from a halt.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod clock;
mod condition;
mod driver;
mod gossip;
mod health;
mod leave;
mod life;
mod node;
mod pool;
mod priority;
mod readiness;

pub use driver::Staging;
pub use gossip::{Reply, Upstream, handovers_in};
pub use health::{Failure, Halt, Health, Refused, TWO_HISTORIES, TransactionStatus, Unanswered, Unavailable};
pub use leave::Staying;
pub use life::{MIN_FREE_BYTES, Role, Validator, recorded_differences, recorded_halt, remove_record};
pub use node::Node;
pub use priority::give_way_to_blocks;
pub use stepwise_chain::Storage;
pub use stepwise_consensus::{Cut, Recovery, RecoveryFile, Testimony, Wait};
pub use stepwise_host::Traffic;
pub use stepwise_producer::Work;
