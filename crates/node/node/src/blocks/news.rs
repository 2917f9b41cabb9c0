//! What the work on blocks announces.

use std::sync::{Arc, Weak};
use stepwise_engine::{Signatures, State};
use stepwise_types::Receipt;
use tokio::sync::mpsc;

/// Unbounded, so that a commit never waits, but short: a block sends two.
pub type NewsSender = mpsc::UnboundedSender<News>;

#[allow(clippy::large_enum_variant, reason = "there are as many of the large one")]
pub enum News {
    /// A block is about to run, and needs these signatures checked.
    Coming { signatures: Weak<Signatures>, count: usize },
    /// The next block is durable. This is sent before its state is served.
    Final {
        state: State,
        receipts: Arc<[Receipt]>,
        /// The common calls that each of the network's coming blocks may hold.
        calls_per_block: usize,
    },
}
