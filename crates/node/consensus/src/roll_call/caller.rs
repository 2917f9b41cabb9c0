//! The task that calls the roll until the validator votes, and answers others until the term ends.

use super::{
    replies::{Post, Question},
    wire::{Call, Message, Nonce, Reply},
};
use crate::{
    certificates::{Evidence, is_signed_by, signer},
    protocol::{Certificate, Vote},
    record::Record,
};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use stepwise_signer::{Sight, Signer, Standing, Trouble};
use stepwise_types::{Height, PublicKey, encode};
use tokio::sync::watch;

/// How soon a call that was put off is considered again.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

/// How long a peer's word that it is stuck counts.
const FRESH: Duration = Duration::from_secs(5);

/// The most messages that share one write to the witness.
const BATCH: usize = 1024;

/// What the node has told the roll call.
#[derive(Clone, Copy, Default, PartialEq)]
struct Orders {
    /// The height at which a pending change of roster ends the term.
    end: Option<Height>,
    is_over: bool,
}

/// What the roll call has found.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Findings {
    /// When it began.
    pub began: Duration,
    /// Whether an informed quorum has answered, or everybody has. The validator then follows the chain.
    pub is_answered: bool,
    /// Whether an informed quorum has answered.
    pub is_current: bool,
}

/// Controls the task.
#[derive(Clone)]
pub struct RollCall {
    orders: watch::Sender<Orders>,
    pub findings: watch::Receiver<Findings>,
}

impl RollCall {
    pub fn start(post: Post, record: Record) -> Self {
        let host = post.host.clone();
        let (orders, ordered) = watch::channel(Orders::default());
        let (found, findings) = watch::channel(Findings { began: host.elapsed(), ..Findings::default() });
        let seed: Nonce = host.random();
        let (heard, stuck, questions) = Default::default();
        let mut caller = Caller { post, seed, shown: 0, shown_final: 0, heard, stuck, questions, found };
        caller.review();
        host.spawn("roll call", caller.run(record, ordered));
        Self { orders, findings }
    }

    pub fn expect_end(&self, end: Option<Height>) {
        self.orders.send_if_modified(|orders| std::mem::replace(&mut orders.end, end) != end);
    }

    /// Says that the signer has been told something.
    pub fn wake(&self) {
        self.orders.send_modify(|_| ());
    }

    /// Ends the task, which closes the vote record.
    pub fn end(&self) {
        self.orders.send_modify(|orders| orders.is_over = true);
    }
}

struct Caller {
    post: Post,
    /// The first nonce.
    seed: Nonce,
    /// The highest view in which a peer has shown a vote of ours for a block.
    shown: u64,
    /// The highest in which that was a vote to finalize.
    shown_final: u64,
    heard: BTreeSet<usize>,
    /// When each peer last said that it is stuck.
    stuck: BTreeMap<usize, Duration>,
    questions: BTreeMap<PublicKey, Question>,
    found: watch::Sender<Findings>,
}

impl Caller {
    async fn run(mut self, mut record: Record, mut orders: watch::Receiver<Orders>) {
        let Post { host, link, gate, pacer, .. } = self.post.clone();
        let (timeouts, mut stored) = (pacer.timeouts(), gate.keeper.answers());
        let (mut call_at, mut pause, mut announced) = (host.elapsed(), timeouts.roll_call, self.own_number());
        let mut greet_at = call_at;
        loop {
            let is_settled = self.is_settled();
            tokio::select! {
                biased;
                () = async { host.sleep(call_at.saturating_sub(host.elapsed())).await }, if !is_settled => {}
                Ok(()) = orders.changed() => {}
                Ok(()) = stored.changed() => {}
                () = pacer.entered() => {}
                (peer, message) = link.recv() => self.receive(peer, &message),
            }
            let Orders { end, is_over } = *orders.borrow();
            if is_over {
                return;
            }
            for (peer, message) in std::iter::from_fn(|| link.try_recv()).take(BATCH) {
                self.receive(peer, &message);
            }
            self.review();
            let gap = gate.read(Signer::gap);
            if gap > record.gap() {
                record = record.store_gap(gap).await;
                gate.update(|signer| signer.stored_gap(gap));
                self.review();
            }
            if let Some((complete_from, joins)) = gate.read(|signer| record.lacks(signer)) {
                record = record.store(complete_from, joins).await;
            }
            let has_new_number = std::mem::replace(&mut announced, self.own_number()) != announced;
            if !self.is_settled() && (has_new_number || host.elapsed() >= call_at) {
                call_at = host.elapsed() + LEAST_PAUSE;
                if self.is_worth_calling() {
                    self.call();
                    call_at = host.elapsed() + pause;
                    pause = pacer.timeouts().last_roll_call.min(2 * pause);
                }
            }
            if self.is_settled() && host.elapsed() >= greet_at {
                self.call_latecomers();
                greet_at = host.elapsed() + pacer.timeouts().last_roll_call;
            }
            self.answer_questions(end).await;
        }
    }

    fn own_number(&self) -> u32 {
        let identity = &self.post.committee.members()[self.post.index];
        self.post.gate.read(|signer| signer.joins().number(identity))
    }

    /// It changes whenever the validator testifies, so that no earlier answer counts.
    fn nonce(&self, signer: &Signer) -> Nonce {
        let mut nonce = self.seed;
        *nonce.last_chunk_mut().expect("a nonce is longer") = signer.testimonies().to_le_bytes();
        nonce
    }

    fn is_settled(&self) -> bool {
        let Post { gate, pacer, .. } = &self.post;
        gate.read(Signer::has_stopped)
            || gate.read(Signer::has_quorum)
                && gate.is_open(pacer.view().0)
                && self.post.standing() == Standing::Informed
    }

    /// Each call costs two messages a peer, and all may be calling. Without a quorum it can settle nothing, and once
    /// a quorum has answered, nothing more is needed until the node has caught up.
    fn is_worth_calling(&self) -> bool {
        let is_fetching = |signer: &Signer| signer.has_quorum() && !signer.has_caught_up();
        self.post.attendance.spare().is_some() && !self.post.gate.read(is_fetching)
    }

    /// Asks the voters that have connected since the roll call where their witnesses are. If no member of a quorum has
    /// a remote one, the rest cannot make a difference.
    fn call_latecomers(&self) {
        let Post { committee, link, gate, attendance, .. } = &self.post;
        if attendance.remotely_witnessed() == 0 && !gate.keeper.is_remote() {
            return;
        }
        let is_unheard = |peer: &PublicKey| committee.index(peer).is_some_and(|it| !self.heard.contains(&it));
        for peer in attendance.voters().into_iter().filter(is_unheard) {
            if let Some(call) = self.own_call().filter(|call| call.is_signing) {
                link.send(peer, encode(&Message::Call(call)).into());
            }
        }
    }

    fn own_call(&self) -> Option<Call> {
        let Post { committee, index, gate, pacer, .. } = &self.post;
        let (view, standing) = (pacer.view().0, self.post.standing());
        let is_signing = gate.is_open(view.max(stepwise_signer::MARGIN + 1));
        gate.read(|signer| {
            Some(Call {
                nonce: self.nonce(signer),
                standing,
                is_signing,
                has_remote_witness: gate.keeper.is_remote(),
                join: signer.joins().0.get(&committee.members()[*index]).cloned(),
                numbers: committee.members().iter().map(|member| signer.joins().number(member)).collect(),
            })
        })
    }

    fn call(&self) {
        let Post { link, gate, pacer, progress, .. } = &self.post;
        let (view, Some(call)) = (pacer.view().0, self.own_call()) else { return };
        let is_down = gate.read(|signer| matches!(signer.trouble(), Some(Trouble::Unreachable(_))));
        let excuse = is_down.then_some(Message::WitnessIsDown);
        for message in excuse.into_iter().chain([Message::Call(call)]) {
            link.broadcast(encode(&message).into());
        }
        // On a stalled chain nothing else would bring simplex to the latest view.
        if self.found.borrow().is_answered {
            let certificates = progress.certificates();
            certificates
                .highest()
                .filter(|held| held.view().get() >= view)
                .for_each(|it| progress.introduce(it));
        }
    }

    fn review(&mut self) {
        let Post { host, committee, gate, pacer, progress, .. } = &self.post;
        let sight =
            Sight { shown: self.shown, shown_final: self.shown_final, ..progress.certificates().sight() };
        let (view, idle) = pacer.view();
        // Among f + 1 peers one is honest. A notarized view is left to its deadlines, since its block may yet run.
        self.stuck.retain(|_, at| host.elapsed() <= *at + FRESH);
        let is_stalled = self.stuck.len() > committee.faults() || idle >= self.post.pacer.timeouts().view();
        let (is_current, owes_nullify) = gate.update(|signer| {
            signer.review(&sight, host.now_ms());
            (signer.is_current(), signer.owes_nullify(view, is_stalled && view > sight.certified))
        });
        if owes_nullify {
            pacer.expire_view(view);
        }
        let has_everyone = self.heard.len() + 1 == committee.members().len();
        let mut findings = *self.found.borrow();
        if is_current && !std::mem::replace(&mut findings.is_current, true) {
            progress.certificates().bound_start(sight.notarized);
        }
        findings.is_answered |= is_current || has_everyone;
        self.found.send_if_modified(|known| std::mem::replace(known, findings) != findings);
    }

    /// The write stores the callers' joins, and fails if another process has taken the mark.
    async fn answer_questions(&mut self, end: Option<Height>) {
        if self.questions.is_empty() {
            return;
        }
        let gate = &self.post.gate;
        let revision = gate.update(Signer::touch);
        gate.keeper.until(|signer| signer.has_stored(revision) || signer.trouble().is_some()).await;
        for (peer, mut question) in std::mem::take(&mut self.questions) {
            // The newcomer's state may lack a motion that ends the term earlier.
            if let Question::Inquiry(_, expected) = &mut question {
                *expected = if gate.read(Signer::has_caught_up) {
                    end.unwrap_or(*expected).min(*expected)
                } else {
                    0
                };
            }
            self.post.reply(peer, question, revision);
        }
    }

    fn receive(&mut self, peer: PublicKey, message: &[u8]) {
        let message = borsh::from_slice(message);
        if let Ok(Message::Inquiry { nonce, end }) = message {
            self.questions.insert(peer, Question::Inquiry(nonce, end));
        }
        let Post { committee, gate, attendance, .. } = &self.post;
        let Some(index) = committee.index(&peer).filter(|index| *index != self.post.index) else { return };
        match message {
            Ok(Message::Call(mut call)) if call.numbers.len() == committee.members().len() => {
                if !call.is_signing {
                    attendance.abstains(index);
                }
                attendance.said(index, call.standing);
                attendance.set_remotely_witnessed(index, call.has_remote_witness);
                if call.join.take().is_none_or(|join| gate.update(|signer| signer.hear_of(peer, join))) {
                    self.questions.insert(peer, Question::Call(call));
                }
            }
            Ok(Message::Reply(reply)) => self.take(peer, index, reply),
            Ok(Message::WitnessIsDown) => attendance.lacks_witness(index),
            Ok(Message::Stopped) => attendance.abstains(index),
            Ok(_) => {}
            Err(_) => tracing::debug!(%peer, "ignored a malformed roll call"),
        }
    }

    fn take(&mut self, peer: PublicKey, index: usize, reply: Reply) {
        let Reply { nonce, answer, is_stuck, has_remote_witness, joins, evidence } = reply;
        if !self.post.gate.read(|signer| nonce == self.nonce(signer)) || self.weigh(*evidence).is_none() {
            return;
        }
        let Post { host, committee, gate, attendance, .. } = &self.post;
        let is_true = |(member, join)| committee.has(&member) && gate.update(|it| it.hear_of(member, join));
        if !joins.into_iter().all(is_true) {
            return;
        }
        attendance.set_remotely_witnessed(index, has_remote_witness);
        self.stuck.remove(&index);
        self.stuck.extend(is_stuck.then(|| (index, host.elapsed())));
        self.heard.insert(index);
        if let Some(answer) = answer {
            attendance.said(index, answer.standing);
            gate.update(|signer| (nonce == self.nonce(signer)).then(|| signer.answered(peer, answer)));
        }
    }

    /// Takes in what is new in a peer's evidence. `None` means that some of that was forged.
    fn weigh(&mut self, evidence: Evidence) -> Option<()> {
        let Post { committee, index, progress, .. } = &self.post;
        for bytes in evidence.certificates.into_iter().flatten() {
            let certificate = committee.read_certificate(bytes)?;
            let shown = if is_signed_by(&certificate, *index) { certificate.view().get() } else { 0 };
            if shown > self.shown || progress.certificates().is_news(&certificate) {
                committee.certifies(&certificate).then_some(())?;
                self.shown = self.shown.max(shown);
                progress.certificates().certified(certificate);
            }
        }
        for bytes in evidence.votes.into_iter().flatten() {
            let vote = Vote::decode(Bytes::from(bytes)).ok().filter(|vote| signer(vote) == *index)?;
            let view = vote.view().get();
            let finalized = if matches!(vote, Vote::Finalize(_)) { view } else { 0 };
            if (view > self.shown || finalized > self.shown_final) && !matches!(vote, Vote::Nullify(_)) {
                committee.is_signed(&vote).then_some(())?;
                (self.shown, self.shown_final) = (self.shown.max(view), self.shown_final.max(finalized));
            }
        }
        let height = progress.certificates().height();
        if let Some((header, seal)) = evidence.tip.filter(|(header, _)| header.height > height) {
            let finalization = committee.open(&header, &seal)?;
            progress.certificates().sealed(&header, &finalization);
            // We now wait for this block, and its sender may be the only one that knows it to be final.
            progress.introduce(&Certificate::Finalization(finalization));
        }
        Some(())
    }
}
