//! A validator's part in consensus, as consensus last reported it.

use crate::{env::Env, life::Life, recovery::Claims};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};
use stepwise_consensus::{Committee, Status, Voter, Wait};
use stepwise_lifecycle::Phase;
use stepwise_types::{Header, PublicKey, Seal, quorum};

/// What a validator does in the term that it has reached.
#[derive(Clone, Default)]
pub enum Part {
    /// It has joined no term, or has no seat in this one.
    #[default]
    None,
    /// It has a seat, but its vote record is of a later term than its state, so consensus has no use for it.
    LaterRecord,
    Voter(Voter),
}

/// What the node knows of consensus. A follower's stays empty.
pub struct Voting {
    env: Arc<Env>,
    life: Arc<Life>,
    /// It is never held over another lock.
    term: Mutex<InTerm>,
    pub claims: Claims,
}

#[derive(Default)]
struct InTerm {
    committee: Option<Committee>,
    view: u64,
    part: Part,
    /// The last report of a voter.
    status: Option<Status>,
    has_fetched: bool,
    /// The view in which this process began to sign. No earlier process has voted in a later one.
    first_signed: Option<u64>,
    has_outlived_earlier_votes: bool,
    /// Whether this validator has a steady clock, and the peers that say that they have none. Those vote for no block.
    knows_time: bool,
    without_time: BTreeSet<PublicKey>,
}

impl Voting {
    pub fn new(env: Arc<Env>, life: Arc<Life>) -> Self {
        Self { claims: Claims::recall(env.clone(), life.clone()), env, life, term: Mutex::default() }
    }

    /// Notes that the validator begins to join a term. The last term's voter stays until it has.
    pub fn joins(&self, committee: &Committee) {
        let mut term = self.term.lock();
        term.committee = Some(committee.clone());
        term.view = term.view.max(committee.chain_view(0));
    }

    /// Notes that the state has reached another term, which may have a use for the vote record.
    pub fn rereads_record(&self) {
        let mut term = self.term.lock();
        if let Part::LaterRecord = term.part {
            term.part = Part::None;
        }
    }

    pub fn joined(&self, part: Part) {
        let mut term = self.term.lock();
        term.status.take_if(|_| !matches!(part, Part::Voter(_)));
        term.part = part;
    }

    pub fn entered(&self, view: u64) {
        let mut term = self.term.lock();
        term.view = term.view.max(view);
    }

    pub fn reported(&self, mut status: Status) {
        let mut term = self.term.lock();
        status.voters.retain(|peer| !term.without_time.contains(peer));
        term.view = term.view.max(status.view);
        term.first_signed = term.first_signed.or(status.signing.then_some(status.view));
        term.status = Some(status);
    }

    /// Notes that this validator has a steady clock, which it then keeps.
    pub fn took_time(&self) {
        self.term.lock().knows_time = true;
    }

    /// Notes whether the clock that a peer shows is a steady one.
    pub fn heard_clock(&self, peer: PublicKey, is_steady: bool) {
        let without_time = &mut self.term.lock().without_time;
        if is_steady {
            without_time.remove(&peer);
        } else {
            without_time.insert(peer);
        }
    }

    /// Notes that the node has applied this block.
    pub fn applied(&self, header: &Header, seal: &Seal) {
        let mut term = self.term.lock();
        if let Some(first) = term.first_signed.filter(|_| !term.has_outlived_earlier_votes) {
            let view = term.committee.as_ref().and_then(|it| it.sealed_view(header, seal));
            term.has_outlived_earlier_votes = view >= Some(first);
        }
    }

    /// Why it does not vote, if it may serve all the same. Another process may then be voting with its key, so what it
    /// knows itself is no part of a quorum.
    pub fn abstention(&self) -> Option<Wait> {
        self.read(|status| status.wait.clone().filter(|_| status.only_abstains))
    }

    /// Whether the node has applied every block that a vote from before its restart can have made final.
    pub fn has_outlived_earlier_votes(&self) -> bool {
        self.term.lock().has_outlived_earlier_votes
    }

    /// Notes that blocks have come by another way than consensus, which must be told.
    pub fn note_fetched(&self) {
        self.term.lock().has_fetched = true;
    }

    /// Whether such blocks have come since the last call.
    pub fn take_fetched(&self) -> bool {
        std::mem::take(&mut self.term.lock().has_fetched)
    }

    /// Stops signing for the rest of the run.
    pub fn stop(&self) {
        self.term.lock().status.iter_mut().for_each(|status| status.signing = false);
        self.voter().iter().for_each(Voter::stop);
    }

    /// The validators of the term that this one has joined or follows.
    pub fn committee(&self) -> Option<Committee> {
        self.term.lock().committee.clone()
    }

    pub fn view(&self) -> u64 {
        self.term.lock().view
    }

    pub fn voter(&self) -> Option<Voter> {
        let Part::Voter(voter) = &self.term.lock().part else { return None };
        Some(voter.clone())
    }

    /// See [`Part::LaterRecord`].
    pub fn has_later_record(&self) -> bool {
        matches!(self.term.lock().part, Part::LaterRecord)
    }

    /// How many of the term's validators have said that they have a remote witness.
    pub fn remotely_witnessed(&self) -> usize {
        self.read(|status| status.remotely_witnessed)
    }

    /// The other validators of the term that are connected.
    pub fn connected(&self) -> BTreeSet<PublicKey> {
        self.read(|status| status.connected.clone())
    }

    /// How many those are.
    pub fn peers(&self) -> usize {
        self.read(|status| status.connected.len())
    }

    /// Those of them that vote.
    pub fn voters(&self) -> BTreeSet<PublicKey> {
        self.read(|status| status.voters.clone())
    }

    pub fn sees_vote(&self, peer: &PublicKey) -> bool {
        self.read(|status| status.voters.contains(peer))
    }

    /// Forgets who votes, since votes from before a recovery show nothing of who has taken it.
    pub fn forget_voters(&self) {
        self.term.lock().status.iter_mut().for_each(|status| status.voters.clear());
    }

    /// Whether a quorum has confirmed its mark, so that only the time may keep it from voting.
    pub fn has_rejoined(&self) -> bool {
        self.read(|status| status.dependable)
    }

    /// Whether it votes, or would if the chain stalled. Every report that counts on this validator rests on this.
    pub fn is_dependable(&self) -> bool {
        let knows_time = self.term.lock().knows_time;
        knows_time && self.has_rejoined()
    }

    /// Whether its votes help to finalize blocks. A node that is cut off or has fallen behind still signs,
    /// to no effect. One that signed before it first caught up would be at fault, and is not hidden.
    pub fn is_voting(&self) -> bool {
        let (status, now) = (self.life.status(), self.env.host.elapsed());
        let has_effect = matches!(status.phase(now, None), Phase::Serving | Phase::Disputed)
            && status.keeps_up(now)
            && self.is_dependable()
            && self.peers() + 1 >= quorum(self.life.validators());
        self.read(|status| status.signing)
            && status.halt().is_none()
            && (has_effect || !status.has_caught_up())
    }

    fn read<T: Default>(&self, read: impl FnOnce(&Status) -> T) -> T {
        self.term.lock().status.as_ref().map(read).unwrap_or_default()
    }
}
