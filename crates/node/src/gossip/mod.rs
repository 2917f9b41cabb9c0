//! What nodes send each other beside consensus.

mod exchange;
mod leaders;
mod relay;

pub use exchange::Exchange;
pub use relay::{Upstream, Vouching};

use crate::{Node, driver::Head};
use stepwise_consensus::Traffic;
use stepwise_types::{Height, Transaction};

/// One batch of forwarded transactions is closed at this size, or this count.
const BATCH_BYTES: usize = 512 << 10;
const BATCH_COUNT: usize = 4096;

/// How much of this node's pools one recipient has been sent, as arrival numbers.
#[derive(Clone, Copy, Default)]
struct Sent {
    transactions: u64,
    messages: u64,
}

impl Node {
    /// What the connections to other validators have carried.
    pub fn traffic(&self) -> Option<&Traffic> {
        self.host.traffic()
    }

    /// The next batch of clients' transactions that `head` has not run, each with the height since
    /// which it waits, and the number after them.
    fn outgoing(&self, head: &Head, from: u64) -> (Vec<(Height, Transaction)>, u64) {
        let (mut batch, mut bytes, mut next) = (Vec::new(), 0, from);
        let pool = self.pool.lock();
        for (number, admitted) in pool.queue.outgoing(from) {
            if bytes >= BATCH_BYTES || batch.len() == BATCH_COUNT {
                break;
            }
            next = number + 1;
            if admitted.can_follow(&head.state) {
                bytes += admitted.transaction.encoded_size();
                batch.push((admitted.since, admitted.transaction.clone()));
            }
        }
        (batch, next)
    }
}
