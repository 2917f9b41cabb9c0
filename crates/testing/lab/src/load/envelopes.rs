//! Puts each member's calls in envelopes, and tests that a payment id runs once.

use super::{
    ask,
    session::{Session, Signed, failure},
};
use crate::record::{Answer, Event, Micros};
use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use stepwise_types::{
    Envelope, Height, Nonce, PublicKey, SecretKey, Transaction,
    api::{Cause, Fate, TransactionStatus},
    limits::{MAX_CALL_BYTES, MAX_ENVELOPE_BYTES, MAX_ENVELOPE_CALLS, PROMISED_EXPIRY},
};

/// By default a call waits for others of its member for the block time over this.
const FILL_DIVISOR: u32 = 6;

/// What the calls of an envelope may take, each with its length.
const ROOM_BYTES: usize = MAX_ENVELOPE_BYTES - 256;

/// In which form a run sends its calls.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Packing {
    /// Send each member's calls together, under one signature. The wait for an envelope to fill counts towards finality
    #[arg(long)]
    pub envelopes: bool,
    /// The longest that a call waits for its envelope [default: a sixth of the block time]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, requires = "envelopes")]
    pub fill: Option<Duration>,
    /// Give each envelope or call a payment id. After each block one is signed again, and reused, and neither may run
    #[arg(long)]
    pub payment_ids: bool,
}

/// Calls that one key signs together, each with when it was due.
pub struct Sheaf<'a> {
    pub key: &'a SecretKey,
    pub calls: Vec<(String, Micros)>,
    bytes: usize,
}

impl<'a> Sheaf<'a> {
    pub fn of(key: &'a SecretKey, call: String, due: Micros) -> Self {
        Self { key, bytes: 4 + call.len(), calls: vec![(call, due)] }
    }

    /// Signs them. A call that no envelope can hold goes by itself, for the node to refuse.
    pub fn sign(&mut self, session: &Session, expires: Height) -> Vec<Transaction> {
        let (packing, nonce) = (session.packing(), Nonce(rand::random()).after(session.void));
        if self.calls[0].0.len() > MAX_CALL_BYTES || self.calls.len() == 1 && !packing.payment_ids {
            let call = std::mem::take(&mut self.calls[0].0);
            return vec![Transaction::sign(&session.chain_id, self.key, expires, nonce, call)];
        }
        let (id, texts) =
            (packing.payment_ids.then(|| format!("load/{nonce}")), self.calls.iter().map(|it| &it.0));
        let envelope = Envelope::new(self.key.public(), None, expires, nonce, id, texts);
        envelope.expect("it was closed at the limits").sign(&session.chain_id, self.key)
    }
}

/// The envelopes that still take calls.
#[derive(Default)]
pub struct Filling<'a> {
    open: HashMap<PublicKey, Sheaf<'a>>,
    /// When the first call of each was due, oldest first. Some have filled up since.
    begun: VecDeque<(Micros, PublicKey)>,
}

impl<'a> Filling<'a> {
    /// Takes a call, and gives an envelope that is full.
    pub fn add(
        &mut self,
        member: PublicKey,
        key: &'a SecretKey,
        call: String,
        due: Micros,
    ) -> Option<Sheaf<'a>> {
        match self.open.get_mut(&member) {
            _ if call.len() > MAX_CALL_BYTES => Some(Sheaf::of(key, call, due)),
            Some(sheaf)
                if sheaf.calls.len() < MAX_ENVELOPE_CALLS && sheaf.bytes + 4 + call.len() <= ROOM_BYTES =>
            {
                sheaf.bytes += 4 + call.len();
                sheaf.calls.push((call, due));
                None
            }
            _ => {
                self.begun.push_back((due, member));
                self.open.insert(member, Sheaf::of(key, call, due))
            }
        }
    }

    /// An envelope whose first call was due by this time, if there is one.
    pub fn take_begun_by(&mut self, time: Micros) -> Option<Sheaf<'a>> {
        while let Some((due, member)) = self.begun.pop_front_if(|(due, _)| *due <= time) {
            if self.open.get(&member).is_some_and(|sheaf| sheaf.calls[0].1 == due) {
                return self.open.remove(&member);
            }
        }
        None
    }
}

impl Session {
    pub fn packing(&self) -> Packing {
        self.packing.get().copied().unwrap_or_default()
    }

    /// The longest that a call waits for its envelope.
    pub fn fill_time(&self) -> Micros {
        self.packing().fill.unwrap_or(self.params().block_time() / FILL_DIVISOR).as_micros() as Micros
    }
}

/// Takes a call whose whole envelope ran in block `height`. A node that has shown that block must answer a repeat with
/// the first outcome, show that in the id's record, and refuse other calls under the id.
pub async fn probe(session: Arc<Session>, first: Arc<Signed>, height: Height) -> Option<()> {
    let (call, chain_id, node) = (&first.transaction, &session.chain_id, session.pick());
    let (target, part, key) =
        (&session.nodes[node], call.part.as_ref()?, session.keys.get()?.get(&call.signer)?);
    let (floor, client) = (Some(target.floor.load(Relaxed)).filter(|it| *it >= height)?, target.client());
    let (payment_id, index) = (part.envelope.payment_id()?, usize::from(part.index));
    let sign = |texts: Vec<&str>| {
        let (expires, nonce) =
            (session.height() + PROMISED_EXPIRY, Nonce(rand::random()).after(session.void));
        let envelope = Envelope::new(call.signer, None, expires, nonce, Some(payment_id.to_owned()), texts);
        let calls = envelope.ok()?.sign(chain_id, key);
        session.recorder.add(Event::Barred { ids: calls.iter().map(|it| it.id(chain_id)).collect() });
        Some(calls)
    };
    let record =
        |answer| session.recorder.add(Event::Status { at: session.now(), node, floor, id: first.id, answer });

    let repeat = sign(part.envelope.texts().collect())?.swap_remove(index);
    record(match client.submit(&repeat).await {
        Ok(_) => ask::word_on(client.transaction(&repeat.id(chain_id), Duration::ZERO).await),
        Err(error) => failure(&error),
    });
    let shown =
        client.payment_id(&call.signer, payment_id, 0).await.map(|it| it.record?.calls.get(index)?.clone());
    record(ask::word_on(shown.map(|it| it.unwrap_or(TransactionStatus::not_run(first.id, Fate::Unknown)))));
    match client.submit(&sign(vec![&format!("{} ", call.call)])?[0]).await {
        Ok(_) => record(Answer::Rejected("it took another call under the same payment id".to_owned())),
        Err(error) if error.is(Cause::PaymentIdReused) || error.is(Cause::NotMember) => {}
        Err(error) => record(failure(&error)),
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_closes_when_it_is_full_or_its_first_call_has_waited() {
        let (key, mut filling) = (SecretKey::from_seed([1; 32]), Filling::default());
        let mut add = |member, bytes, due| filling.add(PublicKey([member; 32]), &key, " ".repeat(bytes), due);
        let full = (0..1025).filter_map(|due| add(0, 9, due)).map(|it| it.calls.len());
        assert_eq!(Vec::from_iter(full), [1024]);
        assert!(add(1, MAX_CALL_BYTES, 2000).is_none() && add(1, MAX_CALL_BYTES, 2001).is_some());
        let mut taken = |time| filling.take_begun_by(time).map(|it| it.calls[0].1);
        assert_eq!([1023, 2000, 2000, 2001].map(&mut taken), [None, Some(1024), None, Some(2001)]);
    }
}
