//! What nodes send each other beside consensus.

mod exchange;
mod leaders;
mod relay;
mod upstream;

pub use exchange::Exchange;
pub use upstream::{Reply, Turns, Upstream, Vouching, handovers_in};

use crate::Node;
use stepwise_host::Traffic;
use stepwise_types::governance::Message;

/// The most batches that one recipient is sent at a time: 120,000 small transactions a second, within a link's quota.
const BATCHES_PER_TICK: usize = 6;

impl Node {
    /// What the connections to other validators have carried.
    pub fn traffic(&self) -> Option<&Traffic> {
        self.host.traffic()
    }

    /// The next batch of governance messages from an arrival number on, and the number after them. While a block
    /// checks the messages there are none, since a thread that carries votes must not wait for that.
    fn unsent_messages(&self, from: u64) -> (Vec<Message>, u64) {
        self.messages.try_lock().map_or((Vec::new(), from), |messages| messages.outgoing(from))
    }
}
