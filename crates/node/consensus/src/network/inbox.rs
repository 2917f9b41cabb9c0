//! A channel's received messages, shared fairly among the peers.
//!
//! Each message is ranked by where its last byte would fall if every peer were read at the same rate.
//! The lowest rank is read first, and a full inbox drops the highest. So a peer that outruns the reader
//! delays and loses only its own messages, and each peer's stay in order.

use crate::protocol::Peer;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, num::NonZeroUsize, sync::Arc};
use tokio::sync::Notify;

/// A message of this size holds a few certificates.
pub const SMALL: usize = 32 << 10;

/// A message ranks as this much longer than it is, since reading even an empty one takes time.
const OVERHEAD_BYTES: u64 = 1024;

/// The library bounds only the count of messages, and lets every channel carry a whole block, so one
/// unread channel could hold gigabytes.
#[derive(Clone, Debug)]
pub struct Inbox {
    queue: Arc<Mutex<Queue>>,
    arrival: Arc<Notify>,
    pub max_message_bytes: usize,
    room_bytes: usize,
    max_messages: NonZeroUsize,
}

#[derive(Debug, Default)]
struct Queue {
    /// By rank, and then by arrival number.
    messages: BTreeMap<(u64, u64), Message<Peer>>,
    arrivals: u64,
    bytes: usize,
    /// The rank of the last message read.
    read: u64,
    /// The rank of each peer's last message.
    last: BTreeMap<Peer, u64>,
}

fn cost(message: &IoBuf) -> u64 {
    message.len() as u64 + OVERHEAD_BYTES
}

impl Inbox {
    pub fn new(max_message_bytes: usize, room_bytes: usize, max_messages: NonZeroUsize) -> Self {
        Self { queue: Arc::default(), arrival: Arc::default(), max_message_bytes, room_bytes, max_messages }
    }

    /// Queues a message, unless it is too large.
    pub fn push(&self, peer: Peer, message: IoBuf) {
        if message.len() > self.max_message_bytes {
            return;
        }
        let queue = &mut *self.queue.lock();
        let last = queue.last.entry(peer.clone()).or_default();
        *last = queue.read.max(*last) + cost(&message);
        queue.arrivals += 1;
        queue.bytes += message.len();
        queue.messages.insert((*last, queue.arrivals), (peer, message));
        while (queue.bytes > self.room_bytes || queue.messages.len() > self.max_messages.get())
            && let Some(((rank, _), (peer, dropped))) = queue.messages.pop_last()
        {
            queue.bytes -= dropped.len();
            queue.last.insert(peer, rank - cost(&dropped));
        }
        self.arrival.notify_one();
    }

    pub fn try_pop(&self) -> Option<Message<Peer>> {
        let mut queue = self.queue.lock();
        let ((rank, _), (peer, message)) = queue.messages.pop_first()?;
        queue.read = rank;
        queue.bytes -= message.len();
        Some((peer, message))
    }

    pub async fn pop(&self) -> Message<Peer> {
        // A reader that is never idle must still let other tasks run.
        tokio::task::consume_budget().await;
        loop {
            if let Some(message) = self.try_pop() {
                return message;
            }
            self.arrival.notified().await;
        }
    }
}

impl Receiver for Inbox {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        Ok(self.pop().await)
    }

    fn capacity(&self) -> NonZeroUsize {
        self.max_messages
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::{Signer, ed25519::PrivateKey};
    use commonware_utils::NZUsize;

    #[test]
    fn a_peer_that_outruns_the_reader_loses_only_its_own_messages() {
        let [flooder, modest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
        // The first flood meets the bound on bytes, and the second the bound on count.
        for flood_bytes in [4000, 1] {
            let inbox = Inbox::new(4000, 20_000, NZUsize!(16));
            let mut heard = Vec::new();
            for number in 0..100 {
                (0..50).for_each(|_| inbox.push(flooder.clone(), vec![0; flood_bytes].into()));
                inbox.push(modest.clone(), vec![number; 100].into());
                let read = (0..3).filter_map(|_| inbox.try_pop()).filter(|(peer, _)| *peer == modest);
                heard.extend(read.map(|(_, message)| message.as_ref()[0]));
                let queue = inbox.queue.lock();
                assert!(queue.bytes <= 20_000 && queue.messages.len() <= 16);
            }
            assert_eq!(heard, Vec::from_iter(0..100));
        }
    }
}
