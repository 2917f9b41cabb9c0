//! The one place that lets a vote be signed.

use super::{Activity, Signer};
use crate::{MARGIN, Past, answers::Answers};
use stepwise_trust::{Attestation, Challenge, Committee, VoteKind};

impl Signer {
    /// Whether such a vote may be signed now.
    pub fn allows(&self, kind: VoteKind, view: u64) -> bool {
        let sitting = self.sitting();
        let Some((place, bound)) = self.place().zip(sitting.bound) else { return false };
        sitting.activity == Activity::Voting
            && sitting.stored_gap >= sitting.recorded.gap
            && match kind {
                VoteKind::Notarize => view > bound,
                VoteKind::Finalize => view > bound && view != sitting.noted_nullify && !sitting.has_testified,
                VoteKind::Nullify => view > place.finalized.max(place.floor) || (1..=MARGIN).contains(&view),
            }
    }

    /// The same, but the vote then counts as signed. It must not leave before [`Self::has_stored_votes`].
    ///
    /// The library syncs its journal between signing and sending, and waits for the witness there. It skips that when
    /// it asks to nullify a view again, so such a vote passes only once the witness has it.
    pub fn pass(&mut self, kind: VoteKind, view: u64) -> bool {
        let is_nullify = kind == VoteKind::Nullify;
        let is_repeat = is_nullify && std::mem::replace(&mut self.sitting_mut().asked_nullify, view) >= view;
        if !self.allows(kind, view) {
            return false;
        }
        if !is_nullify || std::mem::replace(&mut self.sitting_mut().noted_nullify, view) != view {
            self.note(kind, view);
        }
        let passes = !is_repeat || self.has_stored_votes();
        if passes && is_nullify {
            self.sitting_mut().sent_nullify = view;
        }
        passes
    }

    fn note(&mut self, kind: VoteKind, view: u64) {
        let mut place = self.place().expect("the vote is allowed");
        assert!(kind == VoteKind::Nullify || view > place.floor.max(MARGIN));
        let finalized = if kind == VoteKind::Finalize { view } else { 0 };
        (place.voted, place.finalized) = (place.voted.max(view), place.finalized.max(finalized));
        self.custody.vote(Past::In(place));
        let sitting = self.sitting_mut();
        sitting.finalized = sitting.finalized.max(finalized);
        sitting.recorded.voted = sitting.recorded.voted.max(view);
        sitting.recorded.finalized = sitting.recorded.finalized.max(finalized);
        // This vote makes the home the latest, so an operator may vouch for it. Its record must then keep the floor.
        if view > place.floor {
            sitting.recorded.complete_from = sitting.recorded.complete_from.max(Some(place.floor + 1));
        }
    }

    /// Whether the library should be made to nullify `view` now: it was refused that, or the view can bring no block.
    /// `is_needed` means that the others cannot end the view without this validator.
    pub fn owes_nullify(&self, view: u64, is_needed: bool) -> bool {
        let sitting = self.sitting();
        let is_futile = view <= MARGIN || is_needed && Some(view) <= sitting.bound;
        self.allows(VoteKind::Nullify, view)
            && sitting.sent_nullify != view
            && (sitting.asked_nullify == view || is_futile)
            && self.has_stored_votes()
    }

    /// Says that the challenge's term is the present one, if the mark is there.
    pub fn attest(&self, challenge: &Challenge) -> Option<Attestation> {
        let is_here = |place: &crate::Place| place.term == challenge.term && !place.rests_on_word();
        self.place().filter(|place| is_here(place) && !self.has_stopped())?;
        Some(challenge.attest(&self.keys.identity))
    }

    /// Notes that the node has applied every block that the answers showed.
    pub fn caught_up(&mut self) {
        if !self.has_caught_up() {
            self.sitting_mut().activity = Activity::Voting;
        }
    }

    /// Whether the node has said so.
    pub fn has_caught_up(&self) -> bool {
        self.sitting().activity != Activity::CatchingUp
    }

    /// Signs nothing more in this term, unless this run has voted to finalize a view above `view`.
    pub fn stop_unless_finalized_above(&mut self, view: u64) -> bool {
        let may_stop = self.sitting().finalized <= view;
        if may_stop {
            self.sitting_mut().activity = Activity::Stopped;
        }
        may_stop
    }

    /// Whether it has been stopped.
    pub fn has_stopped(&self) -> bool {
        self.sitting().activity == Activity::Stopped
    }

    /// Votes to finalize nothing until a quorum has answered again.
    pub fn testify(&mut self) {
        let sitting = self.sitting_mut();
        if sitting.bound.is_some() && !std::mem::replace(&mut sitting.has_testified, true) {
            (sitting.testimonies, sitting.answers) =
                (sitting.testimonies.wrapping_add(1), Answers::default());
        }
    }

    /// How often that has begun in this term. The roll call's nonce must change with it.
    pub fn testimonies(&self) -> u32 {
        self.sitting().testimonies
    }

    /// Whether the mark proves that the key has voted to finalize nothing above both these views, and has cast no vote
    /// in a later term.
    pub fn is_intact(&self, committee: &Committee, recorded_view: u64, final_view: u64) -> bool {
        let gap = if self.is_in(committee) { self.gap() } else { 0 };
        gap <= recorded_view.max(final_view)
            && self.place_of(self.custody.claimed(), committee).is_some()
            && self.place_of(self.custody.wanted(), committee).is_some_and(|place| {
                place.finalized <= recorded_view.max(final_view) && place.floor <= final_view.max(MARGIN)
            })
    }
}
