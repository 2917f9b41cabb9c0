//! Sends transactions and governance messages to the coming leaders, and receives them.

use super::{BATCH_COUNT, Sent};
use crate::{Node, driver::Head, pool::MESSAGE_BATCH};
use borsh::BorshDeserialize;
use std::{collections::BTreeMap, convert::Infallible, io, iter};
use stepwise_consensus::{Committee, Link};
use stepwise_types::{Height, PublicKey, Transaction, encode, governance::Message};

/// The most messages that one blocking call takes from a link.
const TAKEN_AT_ONCE: usize = 256;

/// The next view's leader is served too once a proposal is late by the block time over this.
const LATE_DIVISOR: u64 = 8;

impl Node {
    /// Sends everything that is not in the head to this view's leader, and again in every view.
    pub(crate) async fn forward(
        &self,
        committee: &Committee,
        transactions: &Link,
        governance: &Link,
    ) -> Infallible {
        let mut sent: BTreeMap<u64, Sent> = BTreeMap::new();
        loop {
            self.host.sleep(self.tick()).await;
            let view = self.condition.lock().view;
            let Some(head) = self.head.borrow().clone() else { continue };
            let late_at = self.slot(&head).saturating_add(self.genesis.params.block_time_ms / LATE_DIVISOR);
            sent = sent.split_off(&view);
            for view in view..=view + u64::from(self.until(late_at).is_zero()) {
                let leader = committee.leader(view);
                if Some(leader) != self.identity {
                    self.send(leader, &head, sent.entry(view).or_default(), transactions, governance);
                }
            }
        }
    }

    fn send(&self, leader: PublicKey, head: &Head, sent: &mut Sent, transactions: &Link, governance: &Link) {
        let window = self.pool.lock().queue.window();
        let (batch, next) = self.outgoing(head, *sent, window);
        if batch.is_empty() || transactions.send(leader, encode(&batch).into()) {
            *sent = next;
        }
        let (batch, next) = self.messages.lock().outgoing(sent.messages);
        if batch.is_empty() || governance.send(leader, encode(&batch).into()) {
            sent.messages = next;
        }
    }

    pub(crate) async fn receive_transactions(&self, link: &Link) -> Infallible {
        loop {
            self.take_waiting(link, |node, peer, Batch(batch): Transactions| {
                node.hold_forwarded(peer, batch);
            })
            .await;
        }
    }

    pub(crate) async fn receive_messages(&self, link: &Link) -> Infallible {
        loop {
            self.take_waiting(link, |node, _, Batch(batch): Messages| {
                node.admit_forwarded_messages(batch);
            })
            .await;
        }
    }

    /// Waits for a message, and takes those behind it too. A leader of many gets thousands a second,
    /// and on a busy machine each change of thread takes milliseconds.
    async fn take_waiting<T: BorshDeserialize + 'static>(&self, link: &Link, take: fn(&Node, PublicKey, T)) {
        let (first, link) = (link.recv().await, link.clone());
        self.blocking(move |node| {
            let waiting = iter::once(first).chain(iter::from_fn(|| link.try_recv())).take(TAKEN_AT_ONCE);
            waiting.filter_map(decode).for_each(|(peer, message)| take(node, peer, message));
        })
        .await
    }
}

type Transactions = Batch<(Height, Transaction), BATCH_COUNT>;
type Messages = Batch<Message, MESSAGE_BATCH>;

/// A list whose length is checked before its elements are read. A few bytes can decode to many.
struct Batch<T, const MOST: usize>(Vec<T>);

impl<T: BorshDeserialize, const MOST: usize> BorshDeserialize for Batch<T, MOST> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)? as usize;
        if count > MOST {
            return Err(io::Error::other(format!("a batch holds {MOST} at most")));
        }
        (0..count).map(|_| T::deserialize_reader(reader)).collect::<io::Result<_>>().map(Self)
    }
}

/// The next message that decodes.
pub(super) async fn receive<T: BorshDeserialize>(link: &Link) -> (PublicKey, T) {
    loop {
        if let Some(received) = decode(link.recv().await) {
            return received;
        }
    }
}

fn decode<T: BorshDeserialize>((peer, bytes): (PublicKey, impl AsRef<[u8]>)) -> Option<(PublicKey, T)> {
    let message = borsh::from_slice(bytes.as_ref());
    Some((
        peer,
        message.inspect_err(|error| tracing::debug!(%peer, %error, "dropped a malformed message")).ok()?,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_batch_is_refused_by_its_length_alone() {
        let read = |bytes: &[u8]| borsh::from_slice::<Batch<Message, 2>>(bytes).map(|batch| batch.0);
        let uploads = |count| vec![Message::Upload(vec![7]); count];
        assert_eq!(read(&encode(&uploads(2))).unwrap(), uploads(2));
        assert_eq!(read(&encode(&uploads(3))[..4]).unwrap_err().to_string(), "a batch holds 2 at most");
    }

    #[test]
    fn forwarded_batches_are_pinned() {
        let signed = [&[2; 32][..], &3u64.to_le_bytes(), &[4; 16], b"\x02\0\0\0{}", &[5; 64]].concat();
        let sent = [b"\x01\0\0\0\x07\0\0\0\0\0\0\0", &signed[..]].concat();
        let Batch(batch): Transactions = borsh::from_slice(&sent).unwrap();
        assert_eq!((batch[0].0, encode(&batch)), (7, sent));

        let Batch(batch): Messages = borsh::from_slice(b"\x01\0\0\0\x03\x01\0\0\0a").unwrap();
        assert_eq!(batch, [Message::Demand("a".into())]);
    }
}
