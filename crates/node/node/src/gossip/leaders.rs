//! Sends transactions and governance messages to the coming leaders, and receives them.

use crate::{
    blocks::{Head, Heads, Hints, Jobs, Reader},
    clock::Clock,
    env::Env,
    links::decode,
    pool::{BATCHES_PER_TICK, MESSAGE_BATCH, Messages, Owner, Pool},
    protocols::Protocols,
    trials::Coverages,
    voting::Voting,
};
use borsh::BorshDeserialize;
use std::{collections::BTreeMap, convert::Infallible, io, iter, sync::Arc};
use stepwise_consensus::Link;
use stepwise_pool::{BATCH_COUNT, Recipient};
use stepwise_producer::Producer;
use stepwise_types::{CallList, PublicKey, Transaction, encode, governance::Message, write_calls};

/// The most messages that one blocking call takes from a link.
const TAKEN_AT_ONCE: usize = 256;

/// The next view's leader is served too once a proposal is late by the block time over this.
const LATE_DIVISOR: u64 = 8;

/// Connects a validator's pool to its peers'.
pub struct Forwarder {
    pub env: Arc<Env>,
    pub voting: Arc<Voting>,
    pub protocols: Arc<Protocols>,
    pub coverages: Arc<Coverages>,
    pub clock: Arc<Clock>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub reader: Arc<Reader>,
    pub hints: Arc<Hints>,
    pub messages: Arc<Messages>,
    pub pool: Arc<Pool>,
}

impl Forwarder {
    /// Sends the front of the queue to this view's leader, and again in every view.
    pub async fn forward(&self, transactions: &Link, governance: &Link) -> Infallible {
        // For each view, the arrival number of the first governance message that its leader lacks.
        let mut sent_messages: BTreeMap<u64, u64> = BTreeMap::new();
        loop {
            self.env.host.sleep(self.env.tick()).await;
            self.jobs.after_large_block().await;
            let current = self.voting.view();
            let head = self.heads.get();
            let Some((head, committee)) = head.zip(self.voting.committee()) else { continue };
            let late_at = head.slot().saturating_add(head.state.params().block_time_ms / LATE_DIVISOR);
            sent_messages = sent_messages.split_off(&current);
            // A proposal does not count as late while this node still runs a large block, since the next leader
            // is as busy with that.
            let is_late = self.clock.until(late_at).is_zero() && !self.jobs.producer(Producer::is_busy);
            for view in current..=current + u64::from(is_late) {
                let leader = Some(committee.leader(view)).filter(|leader| Some(*leader) != self.env.identity);
                if let Some(leader) = leader {
                    let sent = sent_messages.entry(view).or_default();
                    let (batch, next) = self.messages.unsent(*sent);
                    if batch.is_empty()
                        || governance.send(leader, self.messages.encode_for_peers(batch).into())
                    {
                        *sent = next;
                    }
                }
                if self.pool.waiting() > 0 {
                    let (head, link) = (head.clone(), transactions.clone());
                    let forward = move |owner: &mut Owner| {
                        owner.queue.turn_to(current);
                        leader.inspect(|leader| send(owner, &head, view, *leader, &link));
                    };
                    self.pool.ask(forward).await;
                }
            }
        }
    }

    pub async fn receive_transactions(&self, link: &Link) -> Infallible {
        loop {
            let waiting = waiting(link).await.filter_map(decode);
            let receive = |owner: &mut Owner| {
                waiting.for_each(|(peer, Transactions(batch))| owner.receive(peer, batch));
            };
            self.pool.ask(receive).await;
        }
    }

    pub async fn receive_messages(&self, link: &Link) -> Infallible {
        loop {
            let (reader, hints) = (self.reader.clone(), self.hints.clone());
            let waiting = (waiting(link).await)
                .filter(move |(peer, bytes)| !reader.hear(*peer, bytes.as_ref()))
                .filter(move |(peer, bytes)| !hints.hear(*peer, bytes.as_ref()));
            let receive =
                |(protocols, coverages, messages): &(Arc<Protocols>, Arc<Coverages>, Arc<Messages>)| {
                    let batches = waiting
                        .filter(|(peer, bytes)| !protocols.hear(*peer, bytes.as_ref()))
                        .filter(|(peer, bytes)| !coverages.hear(*peer, bytes.as_ref()))
                        .filter_map(decode);
                    batches.for_each(|(peer, Batch(batch)): (_, Governance)| {
                        messages.admit_forwarded(peer, batch)
                    });
                };
            self.env
                .blocking(&(self.protocols.clone(), self.coverages.clone(), self.messages.clone()), receive)
                .await;
        }
    }
}

/// Sends the leader of `view` what it lacks, until the link takes no more.
fn send(owner: &mut Owner, head: &Head, view: u64, leader: PublicKey, link: &Link) {
    let (can_run, queue) = (&owner.follows(&head.state), &mut owner.queue);
    for _ in 0..BATCHES_PER_TICK {
        let batch = queue.outgoing(Recipient { number: view, head: head.hash, can_run });
        let transactions =
            Vec::from_iter(batch.transactions().map(|(label, checked)| (label.0, &***checked)));
        if !batch.is_empty() && !link.send(leader, Transactions::encode(&transactions).into()) {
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

/// Calls, each with its label. If any is of an envelope, the labels come first, and each envelope is written once.
struct Transactions(Vec<(u64, Transaction)>);

impl Transactions {
    /// No list of plain transactions has this length.
    const WITH_ENVELOPES: u32 = u32::MAX;

    fn encode(calls: &[(u64, &Transaction)]) -> Vec<u8> {
        if calls.iter().all(|(_, call)| call.part.is_none()) {
            return encode(&calls);
        }
        let mut bytes =
            encode(&(Self::WITH_ENVELOPES, Vec::from_iter(calls.iter().map(|(label, _)| *label))));
        write_calls(calls.iter().map(|(_, call)| *call), &mut bytes).expect("memory takes any bytes");
        bytes
    }
}

impl BorshDeserialize for Transactions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        if count != Self::WITH_ENVELOPES {
            return Batch::<_, BATCH_COUNT>::read(count, reader).map(|Batch(calls)| Self(calls));
        }
        match BorshDeserialize::deserialize_reader(reader)? {
            (Batch::<u64, BATCH_COUNT>(labels), CallList(calls)) if labels.len() == calls.len() => {
                Ok(Self(labels.into_iter().zip(calls).collect()))
            }
            _ => Err(io::Error::other("each call has one label")),
        }
    }
}

type Governance = Batch<Message, MESSAGE_BATCH>;

/// A list whose length is checked before its elements are read. A few bytes can decode to many.
struct Batch<T, const MOST: usize>(Vec<T>);

impl<T: BorshDeserialize, const MOST: usize> BorshDeserialize for Batch<T, MOST> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::read(u32::deserialize_reader(reader)?, reader)
    }
}

impl<T: BorshDeserialize, const MOST: usize> Batch<T, MOST> {
    fn read(count: u32, reader: &mut impl io::Read) -> io::Result<Self> {
        if count as usize > MOST {
            return Err(io::Error::other(format!("a batch holds {MOST} at most")));
        }
        (0..count).map(|_| T::deserialize_reader(reader)).collect::<io::Result<_>>().map(Self)
    }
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
    fn a_batch_has_an_envelope_once_for_any_of_its_calls() {
        let (texts, key) =
            (["a", "b", "c"].map(|it| it.repeat(1000)), stepwise_types::SecretKey::from_seed([1; 32]));
        let envelope = stepwise_types::Envelope::new(key.public(), None, 9, Default::default(), None, texts);
        let calls = envelope.unwrap().sign(&Default::default(), &key);
        let sent = Transactions::encode(&[(7, &calls[0]), (8, &calls[2])]);
        let Transactions(batch) = borsh::from_slice(&sent).unwrap();
        assert_eq!(batch, [(7, calls[0].clone()), (8, calls[2].clone())]);
        assert!(sent.len() < 3300);
    }

    #[test]
    fn forwarded_batches_are_pinned() {
        let signed = [&[2; 32][..], &3u64.to_le_bytes(), &[4; 16], b"\x02\0\0\0{}", &[5; 64]].concat();
        let sent = [b"\x01\0\0\0\x07\0\0\0\0\0\0\0", &signed[..]].concat();
        let Transactions(batch) = borsh::from_slice(&sent).unwrap();
        assert_eq!((batch[0].0, Transactions::encode(&[(7, &batch[0].1)])), (7, sent));

        let Batch(batch): Governance = borsh::from_slice(b"\x01\0\0\0\x03\x01\0\0\0a").unwrap();
        assert_eq!(batch, [Message::Demand("a".into())]);
    }
}
