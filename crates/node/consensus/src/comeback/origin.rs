//! What a validator's home knows about itself, apart from the vote record.

use crate::{Committee, Network};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_types::Header;

/// Whether a home holds the validator's latest files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Provenance {
    /// Its files are the ones that the validator wrote, or its keys have never been in another home.
    #[default]
    Original,
    /// It looks original, but was last written so long ago that it may be a disk image, or by 0.5.0.
    Aged,
    /// It bears no mark either way.
    Unmarked,
    /// It was copied, so it may be a backup.
    Copy,
    /// A copy that names no vote, and is so old that its chain may have been founded since.
    OldCopy,
    /// Its keys have served on this chain, with a vote record that it no longer has.
    Replacement,
}

impl Provenance {
    /// Whether the home's marks are true.
    pub(crate) fn looks_original(self) -> bool {
        matches!(self, Self::Original | Self::Aged)
    }
}

/// The marks that make a home an original. They also name its last vote to finalize, so that a journal which
/// lacks that vote is known to be old or cut short. Views are numbered as by [`crate::Committee::chain_view`].
pub trait Birthmarks: Send + Sync {
    /// The view of the last vote, or zero.
    fn last_vote(&self) -> u64;

    /// Durably makes the home an original whose last vote is in this view.
    fn renew(&self, last_vote: u64) -> Result<(), String>;

    /// Durably names such a vote, and makes the home a copy.
    fn disown(&self, last_vote: u64) -> Result<(), String>;

    /// If 0.5.0 made the marks and nothing has renewed them, since when they have called the home an original, in Unix
    /// milliseconds. That release marked a backup too, once everybody had answered it.
    fn inherited_since(&self) -> Option<u64> {
        None
    }
}

/// Without marks, a host's storage counts as original.
#[derive(Clone, Default)]
pub struct Origin {
    /// As it was when the run began, unless the home has been disowned since.
    provenance: Arc<Mutex<Provenance>>,
    marks: Option<Arc<dyn Birthmarks>>,
    /// Until the marks are renewed, a later vote that they name is of a branch that was given up.
    limit: Arc<Mutex<Option<u64>>>,
}

impl Origin {
    pub fn provenance(&self) -> Provenance {
        *self.provenance.lock()
    }

    pub fn last_vote(&self) -> u64 {
        let marked = self.marks.as_ref().map_or(0, |marks| marks.last_vote());
        self.limit.lock().map_or(marked, |limit| limit.min(marked))
    }

    /// Whether the home is an original only by the word of 0.5.0, if at all.
    pub fn is_inherited(&self) -> bool {
        self.inherited_since().is_some()
    }

    /// Whether 0.5.0 marked the home only after its last block was made, as it did with a backup on a stopped chain.
    pub fn was_marked_after(&self, last: &Header) -> bool {
        last.height > 0 && self.inherited_since() > Some(last.time_ms)
    }

    fn inherited_since(&self) -> Option<u64> {
        self.marks.as_ref()?.inherited_since()
    }

    /// Notes that a vote which the marks name, in a term with this number or a later one, is of another branch.
    pub fn forget_from(&self, committee: &Committee) {
        *self.limit.lock() = Some(committee.chain_view(0));
    }

    /// Renews the marks in a term that has not ended. A vote of a later one is forgotten, if a recovery may have given
    /// that up.
    pub fn renew_in(&self, committee: &Committee) {
        let may_be_given_up = committee.term().recoveries > 0 || committee.branch().is_some();
        let stands = |view: &u64| !may_be_given_up || committee.own_view(*view).is_some();
        self.renew(Some(self.last_vote()).filter(stands).unwrap_or(committee.chain_view(0)));
    }

    /// Blocks until the marks are synced. A failure is a panic, as with the rest of the vote record.
    pub fn renew(&self, last_vote: u64) {
        self.write(|marks| marks.renew(last_vote));
    }

    /// The same for a home that must not count as an original, in this run or a later one.
    pub fn disown(&self, last_vote: u64) {
        *self.provenance.lock() = Provenance::Copy;
        self.write(|marks| marks.disown(last_vote));
    }

    fn write(&self, write: impl FnOnce(&dyn Birthmarks) -> Result<(), String>) {
        if let Some(marks) = &self.marks {
            write(&**marks).expect("cannot write the birthmarks");
        }
        self.limit.lock().take();
    }
}

impl Network {
    /// Names the validator's witness. Consensus does not consult it yet.
    pub fn with_witness(self, _: Arc<dyn stepwise_signer::Witness>) -> Self {
        self
    }

    /// Says what the validator's home knows about itself. A host's storage counts as original otherwise.
    pub fn with_provenance(self, provenance: Provenance) -> Self {
        *self.origin.provenance.lock() = provenance;
        self
    }

    /// Whether the home was an original when this run began, and still is.
    pub fn is_original(&self) -> bool {
        self.origin.provenance() == Provenance::Original
    }

    /// Has these marks renewed once the home has earned them, and before each vote to finalize leaves.
    pub fn with_birthmarks(mut self, marks: Arc<dyn Birthmarks>) -> Self {
        self.origin.marks = Some(marks);
        self
    }
}
