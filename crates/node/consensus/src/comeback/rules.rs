//! When a validator that has just started may sign. No clock, disk or socket.

use super::{
    Provenance,
    muster::{Muster, Standing},
};
use crate::protocol::Permit;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use stepwise_types::{Hash, faults, quorum};

/// An earlier run can have voted at most this many views above a quorum's highest certificate.
///
/// So nobody ever votes for a block in the first views of a chain, and anybody may give them up.
pub const MARGIN: u64 = 2;

/// How long a peer's word that it is stuck counts.
const FRESH: Duration = Duration::from_secs(5);

/// How long a new chain waits for further answers, once a quorum has answered.
const FOUNDING_WAIT: Duration = Duration::from_secs(2);

/// How long it waits, from the same moment, for those that have answered to make their records.
const RECORD_WAIT: Duration = Duration::from_secs(10);

/// A vote of ours for a block. Votes to give up a view need no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    pub view: u64,
    pub finalize: bool,
    pub proposal: Hash,
}

/// What the disk says about earlier runs. It may be an old disk.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    /// The disk claims to hold all our votes from this view on. `None` means that it has no record.
    pub complete_from: Option<u64>,
    /// The highest final view in the journal. Votes up to it may have been pruned.
    pub finalized: u64,
    pub ballots: BTreeSet<Ballot>,
    /// The view of our last vote to finalize, by the birthmarks.
    pub last_vote: u64,
}

impl Memory {
    /// Whether the journal lacks the vote that the birthmarks name. It was synced first, so it is old or cut short.
    pub fn lacks_last_vote(&self) -> bool {
        let is_it = |ballot: &Ballot| ballot.finalize && ballot.view == self.last_vote;
        self.complete_from.is_some_and(|from| self.last_vote >= from)
            && self.last_vote > self.finalized
            && !self.ballots.iter().any(is_it)
    }
}

/// What the validator sees now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Situation {
    /// The time since the start.
    pub now: Duration,
    pub view: u64,
    /// How long the view has lasted.
    pub idle: Duration,
    /// The highest view with a verified certificate, from the disk or any peer.
    pub certified: u64,
    pub caught_up: bool,
    /// How many others have given up the view.
    pub given_up_by: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Reply {
    /// Whether the peer has a record, and so remembers the certificates behind its own votes.
    pub informed: bool,
    pub standing: Standing,
    /// Whether it says that it may have cast votes which its record lacks.
    pub has_lost_record: bool,
    /// When it last said that it cannot sign, or that its view is overdue.
    pub stuck_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
pub struct Waits {
    /// A view that lasts this long has stalled.
    pub stall: Duration,
    /// How long silent validators are waited for when most have just restarted.
    pub muster: Duration,
}

pub struct Rules {
    validators: usize,
    waits: Waits,
    provenance: Provenance,
    muster: Muster,
    memory: Memory,
    replies: BTreeMap<usize, Reply>,
    /// The highest view in which the journal or a peer shows a vote of ours for a block.
    shown: u64,
    /// The last view in which an earlier run may have voted, once that is known.
    through: Option<u64>,
    /// Whether the chain has stalled without us, so that the record has to be trusted.
    resumed: bool,
    /// The view that the last permit let us give up.
    given_up: Option<u64>,
    /// Whether this process knows that its key has cast no vote in this term.
    is_unused: bool,
    is_first_term: bool,
    /// Whether it started with no record, in the chain's first term. Any later term looks new to an image that was
    /// taken as it began, so silent validators get their full time there.
    may_be_founder: bool,
}

impl Rules {
    pub fn new(
        validators: usize,
        is_first_term: bool,
        waits: Waits,
        provenance: Provenance,
        memory: Memory,
    ) -> Self {
        let shown = memory.ballots.last().map_or(0, |ballot| ballot.view);
        let provenance = match provenance {
            // A home of 0.4.0, whose backups look the same.
            Provenance::Unmarked if memory.complete_from.is_some() => Provenance::Aged,
            provenance => provenance,
        };
        Self {
            validators,
            waits,
            provenance,
            muster: Muster::new(validators),
            is_first_term,
            may_be_founder: is_first_term && memory.complete_from.is_none(),
            memory,
            replies: BTreeMap::new(),
            shown,
            through: None,
            resumed: false,
            given_up: None,
            is_unused: false,
        }
    }

    /// Notes that this process has held the key since before the term began, so that no earlier run voted in it.
    pub fn carry_over(&mut self) {
        self.muster.waive();
        (self.is_unused, self.through) = (true, Some(MARGIN));
    }

    fn quorum(&self) -> usize {
        quorum(self.validators)
    }

    /// The highest view in which we are known to have voted for a block.
    fn voted(&self) -> u64 {
        self.shown.max(self.memory.last_vote)
    }

    /// Forgets the vote that only the birthmarks name, if it cannot be of this term, and says whether it did. That takes
    /// a quorum of others who are checked, and so could go on whether or not we hold back.
    pub fn drop_foreign_vote(&mut self, certified: u64) -> bool {
        let is_sure = |reply: &&Reply| reply.informed && reply.standing == Standing::Checked;
        let is_foreign = self.memory.last_vote > self.shown.max(certified + MARGIN)
            && self.replies.values().filter(is_sure).count() >= self.quorum();
        if is_foreign {
            self.memory.last_vote = 0;
        }
        is_foreign
    }

    /// Makes a copy of a home that has true marks and no record, once the term is known to have begun, and says whether
    /// it did. Its key may have voted from another home. A new record must not make up for that in the next term.
    pub fn disown(&mut self, certified: u64) -> bool {
        let is_false = self.provenance.looks_original()
            && self.memory.complete_from.is_none()
            && (certified > 0 || self.voted() > 0);
        if is_false {
            self.provenance = Provenance::Copy;
        }
        is_false
    }

    /// What the disk must say before the next permit is used.
    pub fn complete_from(&self) -> Option<u64> {
        self.memory.complete_from
    }

    pub fn muster(&self) -> &Muster {
        &self.muster
    }

    /// Whether the chain has begun, and this validator cannot help it past its present view.
    pub fn has_lost_record(&self, certified: u64) -> bool {
        (certified > 0 || self.voted() > 0 || self.provenance == Provenance::Replacement)
            && !self.has_record_of(certified + 1)
    }

    /// Whether the home counts as the validator's latest. One that may be a disk image does once every validator has
    /// shown what it remembers. A home that was made again shows nothing, so its answer is as good as silence.
    pub fn is_original(&self) -> bool {
        match self.provenance {
            Provenance::Original => true,
            Provenance::Aged => {
                self.muster.has_everyone() && self.replies.values().all(|reply| reply.informed)
            }
            Provenance::Unmarked | Provenance::Copy | Provenance::OldCopy | Provenance::Replacement => false,
        }
    }

    /// Whether every validator has answered, and none knows of a vote or of an earlier home. Copied homes may found
    /// a chain then. One that is old or was joined from copied keys may not: all look so after a loss of every disk.
    fn is_ceremony(&self, bound: u64) -> bool {
        self.is_first_term
            && bound == MARGIN
            && self.muster.has_everyone()
            && !matches!(
                self.provenance,
                Provenance::Replacement | Provenance::Unmarked | Provenance::OldCopy
            )
            && !self.replies.values().any(|reply| reply.has_lost_record)
    }

    fn has_record_of(&self, view: u64) -> bool {
        self.memory.complete_from.is_some_and(|from| from <= view.max(MARGIN + 1))
    }

    /// Whether the last view in which an earlier run may have voted is known.
    pub fn has_bound(&self) -> bool {
        self.through.is_some()
    }

    /// Whether the record covers `view`, so that a chain that stalls there can go on with this validator.
    pub fn covers(&self, view: u64) -> bool {
        let is_past_bound = self.through.is_some_and(|through| through < view.max(MARGIN + 1));
        self.muster.is_complete()
            && self.has_record_of(view)
            && (self.provenance.looks_original() || is_past_bound)
    }

    /// Whether the chain has stalled in a view that only an original could give up from this record.
    pub fn is_held_back(&self, situation: &Situation) -> bool {
        self.muster.is_complete()
            && situation.caught_up
            && situation.idle >= self.waits.stall
            && self.has_record_of(situation.view)
            && !self.covers(situation.view)
    }

    /// Notes a peer's answer to this run's nonce. Its certificates and votes come first.
    pub fn reply(&mut self, peer: usize, reply: Reply) {
        self.muster.note(peer, reply.standing);
        self.replies.insert(peer, reply);
    }

    /// Whether proof that we cast `ballot` would change anything.
    pub fn is_news(&self, ballot: &Ballot) -> bool {
        ballot.view > self.voted() || self.contradicts(ballot)
    }

    fn contradicts(&self, ballot: &Ballot) -> bool {
        let memory = &self.memory;
        memory.complete_from.is_some_and(|from| ballot.view >= from)
            && ballot.view > memory.finalized
            && !memory.ballots.contains(ballot)
    }

    /// Notes proof that an earlier run cast `ballot`.
    pub fn evidence(&mut self, ballot: &Ballot) {
        if self.contradicts(ballot) {
            tracing::warn!(
                view = ballot.view,
                "the vote record lacks a vote of ours: this disk is an old copy"
            );
            self.memory.complete_from = None;
            // A bound from fewer peers than a quorum rested on what was just disproved.
            if std::mem::take(&mut self.resumed) | std::mem::take(&mut self.is_unused) {
                self.through = None;
            }
        }
        self.shown = self.shown.max(ballot.view);
    }

    /// What may be signed now.
    pub fn permit(&mut self, situation: &Situation) -> Permit {
        let informed = self.replies.values().filter(|reply| reply.informed).count();
        let bound = (situation.certified + MARGIN).max(self.voted());
        let is_new = bound == MARGIN;
        let limit = if is_new && self.may_be_founder { FOUNDING_WAIT } else { self.waits.muster };
        self.muster.set_sound(self.is_original() && !self.has_lost_record(situation.certified));
        // Such a peer has answered before it learnt that the term has begun.
        let is_unaware = |reply: &Reply| !is_new && !reply.informed && reply.standing == Standing::Restarted;
        for (peer, _) in self.replies.iter().filter(|(_, reply)| is_unaware(reply)) {
            self.muster.note(*peer, Standing::Doubtful);
        }
        self.muster.review(situation.now, limit);
        if self.is_ceremony(bound) {
            self.muster.waive();
        }
        if !self.muster.is_complete() {
            return Permit::default();
        }
        let waited = self.muster.waited(situation.now);
        let founding = is_new
            && self.provenance != Provenance::Replacement
            && (self.muster.has_everyone() || waited >= FOUNDING_WAIT);
        // The first certificate would shut out a peer that has yet to find the chain new.
        let is_too_early =
            is_new && !self.is_unused && (!founding || informed < self.replies.len() && waited < RECORD_WAIT);
        // A copy's record may lack a vote that no peer saw.
        self.resumed |= self.provenance.looks_original()
            && self.memory.complete_from.is_some()
            && informed + 1 >= self.quorum()
            && situation.caught_up
            && self.is_stalled(situation);
        if informed >= self.quorum() || founding || self.resumed {
            self.through.get_or_insert(bound);
        }
        let Some(through) = self.through.map(|through| through.max(self.voted())) else {
            return Permit::default();
        };
        let complete_from = *self.memory.complete_from.get_or_insert(through + 1);
        if !situation.caught_up || is_too_early {
            return Permit::default();
        }
        let view = situation.view;
        let trusted =
            self.resumed && (complete_from..=through).contains(&view) && self.may_give_up(situation);
        self.given_up = (trusted || (1..=MARGIN).contains(&view)).then_some(view);
        Permit { from: Some((through + 1).max(complete_from)), nullify: self.given_up }
    }

    /// Among f + 1 peers one is honest. Our own wait serves when they do not say so.
    fn is_stalled(&self, situation: &Situation) -> bool {
        let is_stuck = |reply: &&Reply| reply.stuck_at.is_some_and(|at| situation.now <= at + FRESH);
        self.replies.values().filter(is_stuck).count() > faults(self.validators)
            || situation.idle >= self.waits.stall
    }

    /// Giving up a view conflicts only with a vote to finalize it, which needs a notarization. So a
    /// notarized view is given up only as a last resort: its block is lost or invalid. An old image may have lost its
    /// vote to finalize it, so it goes after f + 1 others, who would not all have given up a final view.
    fn may_give_up(&self, situation: &Situation) -> bool {
        situation.view > situation.certified
            || self.given_up == Some(situation.view)
            || situation.view == situation.certified
                && situation.idle >= self.waits.stall
                && (self.is_original() || situation.given_up_by > faults(self.validators))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const WAITS: Waits = Waits { stall: PATIENCE, muster: Duration::from_secs(15) };
    const INFORMED: Reply =
        Reply { informed: true, standing: Standing::Checked, has_lost_record: false, stuck_at: None };
    const CLOSED: Permit = Permit { from: None, nullify: None };
    const AT_TIP: Situation = Situation {
        now: Duration::ZERO,
        view: 21,
        idle: Duration::ZERO,
        certified: 20,
        caught_up: true,
        given_up_by: 0,
    };
    const STALLED: Situation = Situation { idle: PATIENCE, ..AT_TIP };

    fn ballot(view: u64) -> Ballot {
        Ballot { view, finalize: true, proposal: Hash::default() }
    }

    /// One of seven validators, with this many answers from peers that have a record.
    fn rules(complete_from: Option<u64>, answers: usize) -> Rules {
        let memory = Memory { complete_from, finalized: 15, ballots: [ballot(16)].into(), last_vote: 16 };
        let mut rules = Rules::new(7, true, WAITS, Provenance::Original, memory);
        (0..answers).for_each(|peer| rules.reply(peer, INFORMED));
        rules
    }

    #[test]
    fn without_a_stall_the_bound_needs_a_quorum_of_others_that_remember() {
        let mut rules = rules(Some(3), 4);
        rules.reply(4, Reply { informed: false, ..INFORMED });
        assert_eq!(rules.permit(&AT_TIP), CLOSED);
        rules.reply(5, INFORMED);
        assert_eq!(rules.permit(&AT_TIP), Permit { from: Some(23), nullify: None });
        assert_eq!(rules.permit(&Situation { view: 31, certified: 30, ..AT_TIP }).from, Some(23));
    }

    #[test]
    fn only_a_checked_quorum_shows_that_a_remembered_vote_is_of_another_branch() {
        let memory = Memory { last_vote: 500, ..Memory::default() };
        let mut rules = Rules::new(7, false, WAITS, Provenance::Copy, memory);
        (0..4).for_each(|peer| rules.reply(peer, INFORMED));
        rules.reply(4, Reply { standing: Standing::Restarted, ..INFORMED });
        assert!(!rules.drop_foreign_vote(20));
        rules.reply(4, INFORMED);
        assert!(!rules.drop_foreign_vote(498) && rules.drop_foreign_vote(20));
        assert_eq!(rules.permit(&AT_TIP).from, Some(23));
    }

    #[test]
    fn a_new_chain_waits_a_while_for_each_peer_that_answers_to_have_a_record() {
        let new = |now| Situation { now, view: 1, certified: 0, ..AT_TIP };
        let gathered = || {
            let mut rules = Rules::new(4, true, WAITS, Provenance::Original, Memory::default());
            (0..3).for_each(|peer| rules.reply(peer, Reply { informed: peer > 0, ..INFORMED }));
            assert_eq!((rules.permit(&new(PATIENCE)), rules.complete_from()), (CLOSED, Some(3)));
            rules
        };
        let open = Permit { from: Some(3), nullify: Some(1) };
        let mut rules = gathered();
        assert_eq!(rules.permit(&new(PATIENCE + 2 * FOUNDING_WAIT)), CLOSED);
        rules.reply(0, INFORMED);
        assert_eq!(rules.permit(&new(PATIENCE + 2 * FOUNDING_WAIT)), open);
        assert_eq!(gathered().permit(&new(PATIENCE + RECORD_WAIT)), open);
        assert_eq!(gathered().permit(&Situation { certified: 1, ..new(PATIENCE) }), open);
    }

    #[test]
    fn a_peer_with_no_record_is_no_witness_of_a_term_that_has_begun_whatever_it_says() {
        for informed in [false, true] {
            let mut rules = Rules::new(4, true, WAITS, Provenance::Copy, Memory::default());
            rules.reply(0, Reply { standing: Standing::Doubtful, ..INFORMED });
            rules.reply(1, Reply { standing: Standing::Restarted, ..INFORMED });
            rules.reply(2, Reply { standing: Standing::Restarted, informed, ..INFORMED });
            rules.permit(&AT_TIP);
            assert_eq!(rules.muster().is_complete(), informed);
        }
    }

    #[test]
    fn f_liars_cannot_declare_a_stall() {
        let mut rules = rules(Some(3), 5);
        let stuck = Reply { stuck_at: Some(Duration::ZERO), ..INFORMED };
        (0..2).for_each(|peer| rules.reply(peer, stuck));
        assert_eq!(rules.permit(&AT_TIP).nullify, None);
        rules.reply(2, stuck);
        assert_eq!(rules.permit(&Situation { now: 2 * FRESH, ..AT_TIP }).nullify, None);
        assert_eq!(rules.permit(&AT_TIP), Permit { from: Some(23), nullify: Some(21) });
    }

    #[test]
    fn only_a_vote_that_the_record_should_hold_contradicts_it() {
        let mut rules = rules(Some(3), 4);
        rules.evidence(&ballot(15));
        rules.evidence(&ballot(16));
        assert_eq!(rules.permit(&STALLED).nullify, Some(21));
        rules.evidence(&ballot(17));
        assert_eq!((rules.permit(&STALLED), rules.complete_from()), (CLOSED, None));
    }

    #[test]
    fn a_new_record_starts_above_the_bound_and_above_any_vote_shown() {
        let mut rules = rules(None, 5);
        rules.evidence(&ballot(25));
        assert_eq!(rules.permit(&STALLED), Permit { from: Some(26), nullify: None });
        assert_eq!(rules.complete_from(), Some(26));
    }

    #[test]
    fn a_lost_or_contradicted_record_covers_no_view_below_the_bound() {
        assert!(!rules(Some(3), 3).covers(21));
        let mut old = rules(Some(3), 5);
        old.permit(&AT_TIP);
        assert!(old.covers(21));
        old.evidence(&ballot(17));
        for mut rules in [old, rules(None, 5)] {
            assert!(!rules.covers(21));
            rules.permit(&AT_TIP);
            assert!(!rules.covers(22) && rules.covers(23));
        }
    }

    #[test]
    fn an_aged_home_gives_up_a_notarized_view_only_after_more_than_f_others() {
        let mut rules = Rules { provenance: Provenance::Aged, ..rules(Some(3), 5) };
        let after = |given_up_by| Situation { view: 20, given_up_by, ..STALLED };
        assert_eq!([2, 3].map(|others| rules.permit(&after(others)).nullify), [None, Some(20)]);
    }

    #[test]
    fn a_notarized_view_is_given_up_last_and_an_older_one_never() {
        let mut rules = rules(Some(3), 5);
        assert_eq!(rules.permit(&Situation { view: 19, ..STALLED }).nullify, None);
        assert_eq!(rules.permit(&Situation { view: 20, ..AT_TIP }).nullify, None);
        assert_eq!(rules.permit(&Situation { view: 20, ..STALLED }).nullify, Some(20));
    }
}
