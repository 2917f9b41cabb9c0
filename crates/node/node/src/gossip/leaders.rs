//! Sends transactions and governance messages to the coming leaders, and receives them.

use super::BATCHES_PER_TICK;
use crate::{
    Node,
    driver::Head,
    pool::{BATCH_COUNT, MESSAGE_BATCH, Owner, Queue, Recipient, can_follow},
};
use borsh::BorshDeserialize;
use std::{collections::BTreeMap, convert::Infallible, io, iter};
use stepwise_consensus::Link;
use stepwise_producer::Producer;
use stepwise_types::{Height, PublicKey, Transaction, encode, governance::Message};

/// The most messages that one blocking call takes from a link.
const TAKEN_AT_ONCE: usize = 256;

/// The next view's leader is served too once a proposal is late by the block time over this.
const LATE_DIVISOR: u64 = 8;

impl Node {
    /// Sends everything that is not in the head to this view's leader, and again in every view.
    pub(crate) async fn forward(&self, transactions: &Link, governance: &Link) -> Infallible {
        // For each view, the arrival number of the first governance message that its leader lacks.
        let mut sent_messages: BTreeMap<u64, u64> = BTreeMap::new();
        loop {
            self.host.sleep(self.tick()).await;
            let current = self.condition.lock().view;
            let head = self.head.borrow().clone();
            let Some((head, committee)) = head.zip(self.committee()) else { continue };
            let late_at = self.slot(&head).saturating_add(self.genesis.params.block_time_ms / LATE_DIVISOR);
            sent_messages = sent_messages.split_off(&current);
            // A proposal does not count as late while this node still runs a large block, since the next leader
            // is as busy with that.
            let is_late = self.until(late_at).is_zero() && !self.producer(Producer::is_busy);
            for view in current..=current + u64::from(is_late) {
                let leader = Some(committee.leader(view)).filter(|leader| Some(*leader) != self.identity);
                if let Some(leader) = leader {
                    let sent = sent_messages.entry(view).or_default();
                    let (batch, next) = self.unsent_messages(*sent);
                    if batch.is_empty() || governance.send(leader, encode(&batch).into()) {
                        *sent = next;
                    }
                }
                if self.pool.waiting() > 0 {
                    let (head, link) = (head.clone(), transactions.clone());
                    let forward = move |owner: &mut Owner, _: &Node| {
                        owner.queue.turn_to(current);
                        leader.inspect(|leader| send(&mut owner.queue, &head, view, *leader, &link));
                    };
                    self.pool.ask(forward).await;
                }
            }
        }
    }

    pub(crate) async fn receive_transactions(&self, link: &Link) -> Infallible {
        loop {
            let waiting = waiting(link).await.filter_map(decode);
            let receive = |owner: &mut Owner, node: &Node| {
                waiting.for_each(|(peer, Batch(batch)): (_, Transactions)| owner.receive(node, peer, batch));
            };
            self.pool.ask(receive).await;
        }
    }

    pub(crate) async fn receive_messages(&self, link: &Link) -> Infallible {
        loop {
            let waiting = waiting(link).await;
            let receive = |node: &Node| {
                let batches = waiting
                    .filter(|(peer, bytes)| !node.hear_advert(*peer, bytes.as_ref()))
                    .filter_map(decode);
                batches.for_each(|(peer, Batch(batch)): (_, Messages)| {
                    node.admit_forwarded_messages(peer, batch)
                });
            };
            self.blocking(receive).await;
        }
    }
}

/// Sends the leader of `view` what it lacks, until the link takes no more.
fn send(queue: &mut Queue, head: &Head, view: u64, leader: PublicKey, link: &Link) {
    let can_run = &|checked: &_| can_follow(checked, &head.state);
    for _ in 0..BATCHES_PER_TICK {
        let batch = queue.outgoing(Recipient { number: view, is_leader: true, head: head.hash, can_run });
        let transactions = Vec::from_iter(batch.transactions().map(|(since, checked)| (since, &**checked)));
        if !batch.is_empty() && !link.send(leader, encode(&transactions).into()) {
            return queue.take_back(view, batch);
        }
        if !batch.has_more {
            return;
        }
    }
}

/// Waits for a message. The iterator takes those behind it too: a leader of many gets thousands
/// a second, and on a busy machine each change of thread takes milliseconds.
async fn waiting(link: &Link) -> impl Iterator<Item = (PublicKey, impl AsRef<[u8]> + use<>)> + use<> {
    let (first, link) = (link.recv().await, link.clone());
    iter::once(first).chain(iter::from_fn(move || link.try_recv())).take(TAKEN_AT_ONCE)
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
