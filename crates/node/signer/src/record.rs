//! What a home says of its own votes. It may be an old home, so this only ever restricts a mark, unless an operator vouches.

use crate::{Joins, MARGIN, Mark, Past, Place};
use stepwise_trust::{Committee, Term};

/// A home's vote record, for the last term that it entered.
#[derive(Clone, Debug, Default)]
pub struct Recorded {
    /// The term's number.
    pub term: u64,
    /// It holds every vote from this view on. `None` means that the home has never voted.
    pub complete_from: Option<u64>,
    /// It may lack a vote to finalize of its key up to this view, whatever an operator says.
    pub gap: u64,
    /// It has cast no vote above this view.
    pub voted: u64,
    /// It has cast no vote to finalize above this view.
    pub finalized: u64,
    /// The highest view of a vote to nullify in its journal. The library sends that again without a sync.
    pub nullified: u64,
    /// The join numbers that it has acknowledged.
    pub joins: Joins,
}

/// Why an operator's word for a home is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The home has no vote record.
    #[error("this home has never voted, so it cannot say what its key has signed")]
    NeverVoted,
    /// Its vote record cannot be read.
    #[error("this home's vote record is damaged, so it cannot say what its key has signed")]
    Damaged,
    /// The witness knows of a later vote.
    #[error("this home lacks a vote that its validator has cast, so it is not the latest")]
    LacksVote,
}

impl Recorded {
    /// Whether this record of a term lacks votes that a mark has had. A power cut can take the last vote from a journal after
    /// the witness has it, though before it left, so the last views do not count.
    pub(crate) fn is_well_behind(&self, committee: &Committee, place: &Place) -> bool {
        let (ours, theirs) = (committee.term(), Term { epoch: place.epoch, recoveries: place.recoveries });
        let is_same_branch = place.branch == committee.branch();
        let is_earlier = if is_same_branch { theirs < ours } else { committee.descends_from(place.branch) };
        let voted = if is_same_branch && theirs == ours { self.voted } else { 0 };
        !is_earlier && place.voted > voted + MARGIN
    }

    /// Whether an operator may vouch for the home, while its witness holds `mark`.
    pub fn check_word(&self, mark: Option<&Mark>) -> Result<(), Refusal> {
        self.complete_from.ok_or(Refusal::NeverVoted)?;
        let Some(Mark { past: Past::In(place), .. }) = mark else { return Ok(()) };
        let term = Term { epoch: place.epoch, recoveries: place.recoveries }.number();
        let lacks_vote = (term, place.voted) > (self.term, self.voted)
            || (term, place.finalized) > (self.term, self.finalized);
        if lacks_vote { Err(Refusal::LacksVote) } else { Ok(()) }
    }
}
