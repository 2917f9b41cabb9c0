//! Coming back: how a validator starts signing without trusting its disk.
//!
//! A vote record cannot be fetched again, and an old disk looks valid. So at every start a validator
//! calls the roll with a fresh nonce, and peers answer with their highest certificates and the last
//! votes that they have seen from it. It then abstains through the highest certified view + 2, above
//! which no earlier run can have voted. If the chain stalls meanwhile, and it has a record that
//! nothing contradicts, it helps to give up the doubtful views, and still votes for no block in
//! them. `journal/coming-back.md` has the argument and its assumptions.

mod record;
mod rules;
mod witness;

pub use record::{Discard, Record, journal_partition};
pub use witness::Witness;

use crate::{
    protocol::{Certificate, Permit, Vote},
    shared::Shared,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use rules::{Reply, Rules, Situation};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use stepwise_types::{PublicKey, encode};
use witness::{Testimony, ballot_in_certificate, ballot_in_vote};

/// How soon a call that was put off is considered again.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Call { nonce: [u8; 32] },
    Answer { nonce: [u8; 32], informed: bool, stuck: bool, testimony: Box<Testimony> },
}

struct RollCall {
    shared: Arc<Shared>,
    rules: Rules,
    nonce: [u8; 32],
    started: Duration,
    permit: Permit,
}

/// Calls the roll until the validator votes again, and answers the others' calls for ever.
pub async fn run(shared: Arc<Shared>, mut record: Record) {
    let host = shared.host.clone();
    let memory = std::mem::take(&mut record.memory);
    let mut call = RollCall {
        rules: Rules::new(shared.committee.members().len(), shared.timeouts.view(), memory),
        nonce: host.random(),
        started: host.elapsed(),
        permit: Permit::default(),
        shared: shared.clone(),
    };
    let (mut tick, mut pause) = (host.sleep(Duration::ZERO), shared.timeouts.roll_call);
    while !shared.gate.is_settled() {
        tokio::select! {
            biased;
            () = &mut tick => {
                tick = host.sleep(LEAST_PAUSE);
                if call.is_worth_asking() {
                    call.ask();
                    tick = host.sleep(pause);
                    pause = shared.timeouts.last_roll_call.min(2 * pause);
                }
            }
            () = shared.changed.notified() => {}
            (peer, message) = shared.roll_call.recv() => call.receive(peer, &message),
        }
        let permit = call.rules.permit(&call.situation());
        record = record.mark(call.rules.complete_from()).await;
        call.apply(permit);
    }
    loop {
        let (peer, message) = shared.roll_call.recv().await;
        call.receive(peer, &message);
    }
}

impl RollCall {
    fn situation(&self) -> Situation {
        let (view, idle) = self.shared.pacer.view();
        let certified =
            self.shared.witness.lock().highest().map(|certificate| certificate.view().get()).max();
        Situation {
            now: self.shared.host.elapsed() - self.started,
            view,
            // Until simplex has started there is no view to stall.
            idle: if view == 0 { Duration::ZERO } else { idle },
            certified: certified.unwrap_or(0),
            caught_up: self.shared.caught_up.load(Ordering::SeqCst),
        }
    }

    /// Each call costs two messages a peer, and all may be calling. Without a quorum it can settle
    /// nothing, and with the bound known nothing more is needed until the node has caught up.
    fn is_worth_asking(&self) -> bool {
        self.shared.spare().is_some()
            && (!self.rules.has_bound() || self.shared.caught_up.load(Ordering::SeqCst))
    }

    fn ask(&self) {
        let shared = &self.shared;
        let (view, _) = shared.pacer.view();
        if !shared.gate.is_open(view) {
            shared.roll_call.broadcast(encode(&Message::Call { nonce: self.nonce }).into());
        }
        // On a stalled chain nothing else would bring simplex to the latest view.
        if self.rules.is_answered() {
            let witness = shared.witness.lock();
            witness
                .highest()
                .filter(|held| held.view().get() >= view)
                .for_each(|held| shared.introduce(held));
        }
    }

    fn apply(&mut self, permit: Permit) {
        if self.shared.gate.set(permit) {
            self.shared.pacer.expire();
        }
        if permit.from != self.permit.from {
            tracing::info!(view = permit.from, "signing starts");
        }
        self.permit = permit;
        self.shared.covered.store(self.rules.covers(self.shared.pacer.view().0), Ordering::SeqCst);
        let answered = self.rules.is_answered();
        self.shared.answered.send_if_modified(|known| std::mem::replace(known, answered) != answered);
    }

    fn receive(&mut self, peer: PublicKey, message: &[u8]) {
        let Some(index) = self.shared.committee.index(&peer) else { return };
        match borsh::from_slice(message) {
            Ok(Message::Call { nonce }) => self.answer(peer, index, nonce),
            Ok(Message::Answer { nonce, informed, stuck, testimony }) => {
                // Once we have voted, a vote of ours in an answer may be a new one.
                if nonce == self.nonce && !self.shared.gate.is_settled() && self.weigh(*testimony).is_some() {
                    let stuck_at = stuck.then(|| self.situation().now);
                    self.rules.reply(index, Reply { informed, stuck_at });
                }
            }
            Err(_) => tracing::debug!(%peer, "ignored a malformed roll call"),
        }
    }

    fn answer(&self, caller: PublicKey, index: usize, nonce: [u8; 32]) {
        let shared = &self.shared;
        let (view, idle) = shared.pacer.view();
        let answer = Message::Answer {
            nonce,
            informed: self.rules.complete_from().is_some(),
            stuck: !shared.gate.is_open(view) || idle >= shared.timeouts.leader() + shared.timeouts.grace,
            testimony: Box::new(shared.witness.lock().testify(index)),
        };
        shared.roll_call.send(caller, encode(&answer).into());
    }

    /// Takes in what is new in a testimony. `None` means that some of that was forged.
    fn weigh(&mut self, testimony: Testimony) -> Option<()> {
        let Shared { committee, witness, index, .. } = &*self.shared;
        for bytes in testimony.certificates.into_iter().flatten() {
            let certificate = committee.read_certificate(bytes)?;
            let ballot =
                ballot_in_certificate(&certificate, *index).filter(|ballot| self.rules.is_news(ballot));
            if ballot.is_some() || witness.lock().is_news(&certificate) {
                committee.certifies(&certificate).then_some(())?;
                ballot.inspect(|ballot| self.rules.evidence(ballot));
                witness.lock().certified(certificate);
            }
        }
        for bytes in testimony.votes.into_iter().flatten() {
            let vote = Vote::decode(Bytes::from(bytes)).ok()?;
            let ballot = ballot_in_vote(&vote, *index)?;
            if self.rules.is_news(&ballot) {
                committee.is_signed(&vote).then_some(())?;
                self.rules.evidence(&ballot);
            }
        }
        if let Some((header, seal)) =
            testimony.tip.filter(|(header, _)| header.height > witness.lock().height())
        {
            // We now wait for this block, and its sender may be the only one that knows it to be final.
            self.shared.introduce(&Certificate::Finalization(committee.open(&header, &seal)?));
            witness.lock().sealed(&header, &seal);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests;
