//! How a signer gets a mark for its term, and a quorum's word that the mark is its latest.

use super::{Entry, Sight, Signer, Sitting};
use crate::{Answer, MARGIN, Mark, Past, Place, Refusal, Standing, mark::UNCHECKED};
use stepwise_types::PublicKey;

impl Signer {
    /// Notes another validator's answer to this run's nonce. Its certificates and joins must be noted first.
    pub fn answered(&mut self, peer: PublicKey, answer: Answer) {
        assert!(peer != self.identity && self.sitting().committee.has(&peer));
        self.sitting_mut().answers.0.insert(peer, answer);
    }

    /// What it answers to a roll call, beside the certificates of `sight`.
    pub fn answer(&self, caller: &PublicKey, sight: &Sight) -> Answer {
        let acknowledged = self.custody.claimed().map_or(0, |mark| mark.joins.number(caller));
        Answer { standing: self.standing(sight), number: self.number(), acknowledged }
    }

    /// How far its own answers can be relied on.
    pub fn standing(&self, sight: &Sight) -> Standing {
        let reaches =
            |voted, finalized| sight.certified + 1 >= voted && sight.notarized.max(MARGIN) >= finalized;
        match self.place() {
            None => Standing::Unmarked,
            Some(place) if place.rests_on_word() || !reaches(place.floor, place.floor) => Standing::Joining,
            Some(place) if !reaches(place.voted, place.finalized) => Standing::Behind,
            Some(_) => Standing::Informed,
        }
    }

    /// Whether its witness has given it its mark.
    pub fn has_mark(&self) -> bool {
        self.custody.claimed().is_some()
    }

    /// Whether an operator's word made its mark, and waits for more answers.
    pub fn rests_on_word(&self) -> bool {
        matches!(self.custody.wanted(), Some(Mark { past: Past::In(place), .. }) if place.rests_on_word())
    }

    /// Whether a quorum has shown it all that was final when it started, so that the node may serve.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Whether a quorum with marks has answered, and none knows of a later mark than its own.
    pub fn has_quorum(&self) -> bool {
        self.sitting().bound.is_some() && !self.sitting().has_testified
    }

    /// The view from which the home holds every vote, which the home is to store.
    pub fn complete_from(&self) -> Option<u64> {
        self.sitting().recorded.complete_from
    }

    /// See [`crate::Recorded::gap`]. The home is to store it.
    pub fn gap(&self) -> u64 {
        self.sitting().recorded.gap
    }

    /// Notes that the home's disk has this gap.
    pub fn stored_gap(&mut self, gap: u64) {
        self.sitting_mut().stored_gap = gap;
    }

    /// Draws every conclusion that the answers and the witness allow.
    pub fn review(&mut self, sight: &Sight, now_ms: u64) {
        if self.custody.is_usable() {
            self.take_word();
            if !self.keep_mark(sight) {
                self.sitting_mut().bound = None;
                self.join(sight, now_ms);
            }
        }
        let (place, own, sitting) = (self.place(), self.standing(sight), self.sitting());
        let count =
            |least, number| sitting.answers.count(least, number, &self.joins) + usize::from(own >= least);
        let quorum = sitting.committee.quorum();
        let is_confirmed = count(Standing::Joining, self.number()) >= quorum;
        self.is_current |= count(Standing::Informed, 0) >= quorum && !self.is_ahead();
        let Some(place) = place.filter(|_| is_confirmed && self.is_current) else { return };
        let sitting = self.sitting_mut();
        sitting.has_testified = false;
        if sitting.bound.is_none() {
            // No promise rests on this margin. It narrows the harm of a false word or of a witness's snapshot.
            let certified = if sitting.entry == Entry::Started { sight.certified } else { 0 };
            let bound = place.top().max(certified + MARGIN);
            tracing::info!(view = bound + 1, "signing starts");
            (sitting.bound, sitting.entry) = (Some(bound), Entry::Started);
            let recorded = &mut sitting.recorded;
            let lacks_vote = place.voted > recorded.voted || place.finalized > recorded.finalized;
            if lacks_vote || recorded.complete_from.is_none() {
                recorded.complete_from = Some(place.top().max(MARGIN) + 1);
            }
        }
    }

    /// Whether the mark is of a later epoch. The node then has an old disk, and needs that mark once it has caught up.
    fn is_ahead(&self) -> bool {
        let start = Place::start(&self.sitting().committee);
        self.custody.wanted().is_some_and(|mark| {
            matches!(mark.past, Past::In(place) if place.branch == start.branch && place.epoch > start.epoch)
        })
    }

    /// Says whether the node may lack a final block that others hold. If there is no mark to check an operator's word
    /// against, the word waits for as long.
    pub fn defer_word(&mut self, defers: bool) {
        self.defers_word = defers;
    }

    /// Why an operator's word for this home would be ignored.
    pub fn word_refusal(&self) -> Option<Refusal> {
        let Sitting { committee, recorded, .. } = self.sitting.as_ref()?;
        let lacks_vote = self.recalled.is_some_and(|place| recorded.is_well_behind(committee, &place));
        recorded.check_word(self.custody.wanted()).err().or(lacks_vote.then_some(Refusal::LacksVote))
    }

    /// Notes the answer of [`crate::Witness::recall`]. It must come before the word that it is to check.
    pub fn recalled(&mut self, place: Option<Place>) {
        self.recalled = place;
    }

    /// Makes a mark from the vote record, if an operator has vouched for it.
    fn take_word(&mut self) {
        let Some(mark) = self.custody.wanted().filter(|mark| mark.is_vouched) else { return };
        let (committee, recorded) = (&self.sitting().committee, &self.sitting().recorded);
        let (past, number) = match self.word_refusal() {
            None if self.defers_word && mark.past == Past::Unknown => return,
            None => {
                tracing::info!("an operator has vouched for this home");
                let (voted, finalized) = (recorded.voted, recorded.finalized);
                let floor =
                    recorded.complete_from.filter(|from| *from > MARGIN + 1).map_or(0, |from| from - 1);
                // A word frees a joiner that has yet to pass its gap. Past it, the home may have voted on the floor's strength.
                let floor = if voted > recorded.gap { floor.max(recorded.gap) } else { floor };
                let is_checked = self.place_of(Some(mark), committee).is_some_and(|it| !it.rests_on_word());
                let horizon = if is_checked { 0 } else { UNCHECKED };
                let place = Place { voted, finalized, floor, horizon, ..Place::start(committee) };
                (Past::In(place), self.joins.number(&self.identity))
            }
            Some(refusal) => {
                tracing::warn!("ignored an operator's word: {refusal}");
                (mark.past, mark.number)
            }
        };
        self.custody.want(past, number);
    }

    /// Moves the mark into the term, and up to the record: 0.6.0 may have run since. It says whether there is one.
    fn keep_mark(&mut self, sight: &Sight) -> bool {
        let (committee, recorded) = (&self.sitting().committee, &self.sitting().recorded);
        let Some(mut place) = self.place_of(self.custody.wanted(), committee) else { return false };
        let missing = if place.finalized > recorded.finalized { place.finalized } else { 0 };
        let gap =
            [place.floor, missing].into_iter().filter(|view| *view > MARGIN).fold(recorded.gap, u64::max);
        place.voted = place.voted.max(recorded.voted);
        place.finalized = place.finalized.max(recorded.finalized);
        // Only a recovery that has heard this very process takes the place of the answers that a word waits for.
        if place.rests_on_word() && (self.has_heard_a_voter() || self.sitting().entry == Entry::Named) {
            place.horizon = 0;
        }
        let is_true = sight.shown <= place.top() && sight.shown_final <= place.finalized.max(place.floor);
        if !is_true {
            tracing::warn!(view = sight.shown, "dropped a mark that lacks a vote which a peer has shown");
        }
        self.custody.want(if is_true { Past::In(place) } else { Past::Unknown }, self.number());
        self.sitting_mut().joining = None;
        self.sitting_mut().recorded.gap = gap;
        is_true
    }

    /// Whether the answers include one of the quorum that voted for any final block, unless all of those have lost that vote.
    fn has_heard_a_voter(&self) -> bool {
        let Sitting { committee, answers, .. } = self.sitting();
        answers.0.len() + 1 == committee.members().len()
            || answers.count(Standing::Informed, 0, &self.joins) > committee.faults()
    }

    /// Whether a quorum of informed others has acknowledged this join number.
    pub(super) fn has_informed_quorum(&self, number: u32) -> bool {
        let sitting = self.sitting();
        sitting.answers.count(Standing::Informed, number, &self.joins) >= sitting.committee.quorum()
    }

    /// Makes a new mark above all earlier votes, once a quorum of the others has voided the earlier marks.
    fn join(&mut self, sight: &Sight, now_ms: u64) {
        let sitting = self.sitting();
        let start = Place::start(&sitting.committee);
        // No quorum voids the earlier mark here, so it must be gone.
        if sitting.entry == Entry::Named && sight.shown == 0 && self.unreleased.is_none() {
            let number = self.take_number(now_ms);
            return self.custody.want(Past::In(start), number);
        }
        if self.is_ahead() || self.guards_mark(&sitting.committee) || !self.has_informed_quorum(0) {
            return;
        }
        match sitting.joining.filter(|number| *number == self.joins.number(&self.identity)) {
            None => self.sitting_mut().joining = Some(self.take_number(now_ms)),
            Some(number) if self.has_informed_quorum(number) => {
                let floor = (sight.certified + MARGIN).max(sight.shown);
                tracing::info!(view = floor, "made a new mark");
                self.custody.want(Past::In(Place { floor, horizon: sight.reach, ..start }), number);
            }
            Some(_) => {}
        }
    }
}
