//! What nodes send each other beside consensus.

mod exchange;
mod leaders;
mod relay;

pub use exchange::Exchange;
pub use relay::{Upstream, Vouching};

use crate::{Node, driver::Head};
use stepwise_host::Traffic;
use stepwise_types::{Hash, Height, Transaction};

/// One batch of forwarded transactions is closed at this size, or this count.
const BATCH_BYTES: usize = 512 << 10;
const BATCH_COUNT: usize = 4096;

/// How much of this node's pools one recipient has been sent, as arrival numbers.
#[derive(Clone, Copy, Default)]
struct Sent {
    transactions: u64,
    messages: u64,
    /// The fresh transactions among them that `head` has not run.
    fresh: usize,
    head: Hash,
    /// The finalized height when they were sent.
    height: Height,
}

impl Node {
    /// What the connections to other validators have carried.
    pub fn traffic(&self) -> Option<&Traffic> {
        self.host.traffic()
    }

    /// The next batch of clients' transactions that `head` has not run, each with the height since
    /// which it waits, and what will have been sent after it. It stops at `window` fresh ones in all.
    fn outgoing(&self, head: &Head, mut sent: Sent, window: usize) -> (Vec<(Height, Transaction)>, Sent) {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let pool = self.pool.lock();
        if (sent.head, sent.height) != (head.hash, pool.queue.height()) {
            // A leader is often served before the block that ends a wait is final.
            let resumed = pool.queue.first_resumed(sent.height);
            sent.transactions = sent.transactions.min(resumed.unwrap_or(u64::MAX));
            let earlier = pool.queue.outgoing(0).take_while(|(number, ..)| *number < sent.transactions);
            let waiting =
                earlier.filter(|(_, admitted, is_fresh)| *is_fresh && admitted.can_follow(&head.state));
            (sent.head, sent.height, sent.fresh) = (head.hash, pool.queue.height(), waiting.count());
        }
        for (number, admitted, is_fresh) in pool.queue.outgoing(sent.transactions) {
            if bytes >= BATCH_BYTES || batch.len() == BATCH_COUNT || sent.fresh >= window {
                break;
            }
            sent.transactions = number + 1;
            if admitted.can_follow(&head.state) {
                sent.fresh += usize::from(is_fresh);
                bytes += admitted.transaction.encoded_size();
                batch.push((admitted.since, admitted.transaction.clone()));
            }
        }
        (batch, sent)
    }
}
