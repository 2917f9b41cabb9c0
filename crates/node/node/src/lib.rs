//! A validator or a follower.
//!
//! It reaches the world only through a `Host`, `Disk`s and `Link`s, so a seeded
//! simulation runs the same code as a real process.
//!
//! Each part is a struct that owns its state and holds handles to the parts that it needs. `wiring` builds them and runs
//! their tasks, and [`Node`] is the facade. A module uses only those above it in this table.
//!
//! | Module | Job |
//! |---|---|
//! | `env`, `chain`, `links` | The machine, the stored chain, and the ways to ask other nodes |
//! | `life` | The latest durable state, and whether the node may serve it |
//! | `voting`, `protocols`, `clock` | What consensus reports, which protocols peers have, and what time it is |
//! | `blocks` | Runs the producer's jobs, commits blocks, and announces them |
//! | `trials` | Tries a pending upgrade between blocks |
//! | `pool` | Holds transactions and governance messages |
//! | `driver`, `gossip` | Propose and verify for consensus, and move what waits to the leaders |
//! | `recovery` | Reports on a stopped chain, takes the operators' recovery, and discards damaged consensus storage |
//! | `membership` | A validator's seat, peers, readiness and leave to stop |
//! | `sync` | Opens the data, catches up, and answers peers that do |
//! | `run` | One run, from the record of the last halt to the next |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

/// Runs loops side by side until the first one ends. The others cannot, and a message for one does not poll them all.
macro_rules! together {
    ($first:expr, $($endless:expr),+ $(,)?) => {{
        let mut endless = futures::stream::FuturesUnordered::from_iter([$(stepwise_host::sim::in_order($endless)),+]);
        tokio::select! {
            biased;
            result = $first => result,
            Some(never) = futures::StreamExt::next(&mut endless) => match never {},
        }
    }};
}

mod blocks;
mod chain;
mod clock;
mod driver;
mod env;
mod gossip;
mod health;
mod life;
mod links;
mod membership;
mod memory;
mod node;
mod pool;
mod priority;
mod protocols;
mod recovery;
mod run;
mod sync;
mod trials;
mod voting;
mod wiring;

pub use blocks::{SlowDisk, Staging};
pub use health::{Failure, Health, PeerHealth, Refused, TransactionStatus, Unanswered, Unavailable};
pub use links::{Reply, Upstream};
pub use membership::Staying;
pub use memory::{available_memory_bytes, kernel_figure, memory_room_bytes, return_freed_memory_by};
pub use node::Node;
pub use priority::{TRIAL_THREAD, give_way_to_blocks};
pub use run::{recorded_differences, recorded_halt, remove_record};
pub use stepwise_chain::Storage;
pub use stepwise_consensus::Wait;
pub use stepwise_engine::MIN_FREE_BYTES;
pub use stepwise_host::Traffic;
pub use stepwise_lifecycle::Halt;
pub use stepwise_producer::{Work, pace::Limiter};
pub use stepwise_trust::{Cut, Recovery, RecoveryFile, Testimony};
pub use trials::{staging_notice_blocks, trial_notice_blocks, upgrade_kind};
pub use wiring::{Role, Validator};
