#![doc = include_str!("argument.md")]

mod attendance;
mod inquiry;
mod muster;
mod origin;
mod record;
mod rules;
mod witness;

pub use attendance::{Attendance, Wait};
pub use inquiry::{Inquiry, is_inquiry};
pub use origin::{Birthmarks, Origin, Provenance};
pub use record::{Discard, Record, journal_partition, term_prefix};
pub use rules::MARGIN;
pub use witness::Witness;

use crate::{
    protocol::{Certificate, Permit, Vote},
    shared::Shared,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use muster::Standing;
use rules::{Reply, Rules, Situation, Waits};
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use stepwise_types::{Height, PublicKey, encode};
use witness::{Testimony, ballot_in_certificate, ballot_in_vote};

/// How soon a call that was put off is considered again.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Call {
        nonce: [u8; 32],
    },
    /// From a validator whose muster is complete.
    Answer(Answer),
    Restarted(Answer),
    Doubtful(Answer),
    /// Follows each call of a validator whose record does not cover the present view. It also precedes each answer of
    /// one that has served before, while it knows of no certificate.
    LostRecord,
    Stopped,
    /// From a newcomer, which expects the term to end at this height.
    Inquiry {
        nonce: [u8; 32],
        end: Height,
    },
    /// From a validator whose muster is complete, and whose certificates cannot reach that height.
    TermIsOpen {
        nonce: [u8; 32],
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Answer {
    nonce: [u8; 32],
    informed: bool,
    stuck: bool,
    testimony: Box<Testimony>,
}

/// Tells the others not to count on this validator's votes.
pub fn say_stopped(shared: &Shared) {
    shared.roll_call.broadcast(encode(&Message::Stopped).into());
}

struct RollCall {
    shared: Arc<Shared>,
    rules: Rules,
    nonce: [u8; 32],
    started: Duration,
    permit: Permit,
    /// Whether it has made the home an original.
    has_marked: bool,
    /// When everyone had first answered.
    everyone_at: Option<Duration>,
    /// The peers that have said, since their last answer, that their record is lost.
    lost: BTreeSet<usize>,
}

/// Calls the roll until the validator votes again, and answers the others' calls until the term ends.
pub fn start(shared: Arc<Shared>, mut record: Record, provenance: Provenance, is_unused: bool) {
    let host = shared.host.clone();
    let memory = std::mem::take(&mut record.memory);
    let waits = Waits { stall: shared.timeouts.view(), muster: shared.timeouts.muster };
    let mut call = RollCall {
        rules: Rules::new(
            shared.committee.members().len(),
            shared.committee.term().number() == 0,
            waits,
            provenance,
            memory,
        ),
        nonce: host.random(),
        started: host.elapsed(),
        permit: Permit::default(),
        has_marked: false,
        everyone_at: None,
        lost: BTreeSet::new(),
        shared: shared.clone(),
    };
    if is_unused {
        call.rules.carry_over();
    }
    // A node that has fetched its way into this term must not seem to have stopped waiting.
    if !call.rules.is_original() {
        *shared.awaited.lock() = call.awaited();
    }
    host.spawn("roll call", run(call, record));
}

async fn run(mut call: RollCall, mut record: Record) {
    let shared = call.shared.clone();
    let host = &shared.host;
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
        let permit = call.permit();
        record = record.mark(call.rules.complete_from()).await;
        call.apply(permit);
    }
    drop(record);
    while !shared.is_retired.load(Ordering::SeqCst) {
        tokio::select! {
            biased;
            () = shared.changed.notified() => {}
            (peer, message) = shared.roll_call.recv() => call.receive(peer, &message),
        }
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
            given_up_by: self.shared.pacer.others_that_gave_up(view),
        }
    }

    /// A home that may be old earns no trust in a term that may be over. It would pass for one that has cast no vote in
    /// the next, while these validators cannot know how far that has got.
    fn permit(&mut self) -> Permit {
        let (situation, Shared { committee, origin, .. }) = (self.situation(), &*self.shared);
        if committee.branch().is_some() && self.rules.drop_foreign_vote(situation.certified) {
            origin.forget_from(committee);
        }
        if self.rules.disown(situation.certified) {
            origin.disown(origin.last_vote());
        }
        let permit = self.rules.permit(&situation);
        let is_first = permit.from.is_some() && self.permit.from.is_none();
        if is_first && !self.rules.is_original() && self.may_have_ended() {
            self.shared.is_doubted.store(true, Ordering::SeqCst);
        }
        permit
    }

    /// Whether the term's last block may have been notarized.
    fn may_have_ended(&self) -> bool {
        let end = *self.shared.end.lock();
        end.is_some_and(|end| self.may_have_reached(end))
    }

    /// Whether a block at this height may have been notarized. Each view adds at most one block.
    fn may_have_reached(&self, end: Height) -> bool {
        let Shared { witness, committee, .. } = &*self.shared;
        let (tip, height, notarized, final_view) = {
            let witness = witness.lock();
            (witness.tip().cloned(), witness.height(), witness.notarized_view(), witness.final_view())
        };
        let reaches_end = |sealed: u64| height + notarized.saturating_sub(sealed.max(MARGIN)) >= end;
        // The tip's view is at most the final one, and takes milliseconds to find.
        let tip_view = || Some(tip.and_then(|(header, seal)| committee.open(&header, &seal))?.view().get());
        reaches_end(final_view) || reaches_end(tip_view().unwrap_or(0))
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
            if self.rules.has_lost_record(self.situation().certified) {
                shared.roll_call.broadcast(encode(&Message::LostRecord).into());
            }
        }
        // On a stalled chain nothing else would bring simplex to the latest view.
        if self.rules.muster().is_over() {
            let witness = shared.witness.lock();
            witness
                .highest()
                .filter(|held| held.view().get() >= view)
                .for_each(|held| shared.introduce(held));
        }
    }

    /// A home becomes an original only once it may vote for blocks. It has then stored a certificate above all that
    /// an earlier run voted for, or there is none. Anything less, and a restart would pass it off as knowing more.
    fn mark_if_earned(&mut self, permit: Permit) {
        let Shared { origin, committee, pacer, is_doubted, .. } = &*self.shared;
        let may_vote = permit.from.is_some_and(|from| from <= pacer.view().0.max(MARGIN + 1));
        if !self.has_marked && may_vote && !is_doubted.load(Ordering::SeqCst) {
            origin.renew_in(committee);
            self.has_marked = true;
        }
    }

    fn apply(&mut self, permit: Permit) {
        self.mark_if_earned(permit);
        self.shared.is_original.store(self.has_marked || self.rules.is_original(), Ordering::SeqCst);
        self.everyone_at =
            self.everyone_at.or(self.rules.muster().has_everyone().then(|| self.shared.host.elapsed()));
        if self.shared.gate.set(permit) {
            self.shared.pacer.expire();
        }
        if permit.from != self.permit.from {
            tracing::info!(view = permit.from, "signing starts");
        }
        self.permit = permit;
        self.shared.covered.store(self.rules.covers(self.shared.pacer.view().0), Ordering::SeqCst);
        self.shared
            .has_lost_record
            .store(self.rules.has_lost_record(self.situation().certified), Ordering::SeqCst);
        *self.shared.complete_from.lock() = self.rules.complete_from();
        *self.shared.awaited.lock() = self.awaited();
        let answered = self.rules.muster().is_over();
        self.shared.answered.send_if_modified(|known| std::mem::replace(known, answered) != answered);
    }

    /// Whom it waits for, unless it only lacks a quorum as any start does.
    fn awaited(&self) -> Option<Wait> {
        let (muster, shared) = (self.rules.muster(), &self.shared);
        if self.rules.is_held_back(&self.situation()) {
            return Some(Wait::Copied);
        }
        if muster.is_complete() || !muster.has_quorum() && muster.own() != Standing::Doubtful {
            return None;
        }
        let standing =
            |index: usize| if index == shared.index { Some(muster.own()) } else { muster.standing(index) };
        let those = |wanted: Option<Standing>| {
            let members = shared.committee.members().iter().enumerate();
            members.filter(|(index, _)| standing(*index) == wanted).map(|(_, peer)| *peer).collect()
        };
        // A peer's standing may rise once it has heard everyone too, which takes it a call and us another.
        let settling = 2 * shared.timeouts.last_roll_call + shared.timeouts.retry;
        Some(match self.everyone_at {
            Some(at) if shared.host.elapsed() >= at + settling => {
                Wait::Doubtful(those(Some(Standing::Doubtful)))
            }
            Some(_) => Wait::Briefly(those(Some(Standing::Doubtful))),
            None if muster.is_bounded() => Wait::Briefly(those(None)),
            None => Wait::Silent(those(None)),
        })
    }

    fn receive(&mut self, peer: PublicKey, message: &[u8]) {
        let message = borsh::from_slice(message);
        if let Ok(Message::Inquiry { nonce, end }) = message {
            return self.assure(peer, nonce, end);
        }
        let Some(index) = self.shared.committee.index(&peer) else { return };
        match message {
            Ok(Message::Call { nonce }) => {
                self.shared.attendance.lock().abstains(index);
                self.answer(peer, index, nonce);
            }
            Ok(Message::Answer(answer)) => self.take(index, answer, Standing::Checked),
            Ok(Message::Restarted(answer)) => self.take(index, answer, Standing::Restarted),
            Ok(Message::Doubtful(answer)) => self.take(index, answer, Standing::Doubtful),
            Ok(Message::LostRecord) => {
                self.lost.insert(index);
                self.shared.attendance.lock().lost_record(index, self.shared.host.elapsed());
            }
            Ok(Message::Stopped) => self.shared.attendance.lock().abstains(index),
            Ok(Message::Inquiry { .. } | Message::TermIsOpen { .. }) => {}
            Err(_) => tracing::debug!(%peer, "ignored a malformed roll call"),
        }
    }

    /// Tells a newcomer that the term goes on, if that is sure. Its state may lack a motion that ends the term earlier.
    fn assure(&self, newcomer: PublicKey, nonce: [u8; 32], end: Height) {
        let shared = &self.shared;
        let is_informed = self.rules.muster().is_complete() && shared.caught_up.load(Ordering::SeqCst);
        let end = shared.end.lock().map_or(end, |own| own.min(end));
        if is_informed && !self.may_have_reached(end) {
            shared.roll_call.send(newcomer, encode(&Message::TermIsOpen { nonce }).into());
        }
    }

    fn take(&mut self, index: usize, answer: Answer, standing: Standing) {
        let Answer { nonce, informed, stuck, testimony } = answer;
        let has_lost_record = self.lost.remove(&index) && !informed;
        // Answers count only until we vote again. After that, a vote of ours in one may be from this run.
        if nonce == self.nonce && !self.shared.gate.is_settled() && self.weigh(*testimony).is_some() {
            let stuck_at = stuck.then(|| self.situation().now);
            self.rules.reply(index, Reply { informed, standing, has_lost_record, stuck_at });
        }
    }

    fn answer(&self, caller: PublicKey, index: usize, nonce: [u8; 32]) {
        let shared = &self.shared;
        let (view, idle) = shared.pacer.view();
        let answer = Answer {
            nonce,
            informed: self.rules.complete_from().is_some(),
            stuck: !shared.gate.is_open(view) || idle >= shared.timeouts.leader() + shared.timeouts.grace,
            testimony: Box::new(shared.witness.lock().testify(index)),
        };
        let answer = match self.rules.muster().own() {
            Standing::Checked => Message::Answer(answer),
            Standing::Restarted => Message::Restarted(answer),
            Standing::Doubtful => Message::Doubtful(answer),
        };
        if self.situation().certified == 0 && self.rules.has_lost_record(0) {
            shared.roll_call.send(caller, encode(&Message::LostRecord).into());
        }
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
