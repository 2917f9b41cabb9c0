//! Names that callers still use, and that consensus ignores.

use crate::validator::Network;
use std::sync::Arc;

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

impl Network {
    /// Has no effect.
    pub fn with_provenance(self, _: Provenance) -> Self {
        self
    }

    /// Has no effect.
    pub fn with_birthmarks(self, _: Arc<dyn Birthmarks>) -> Self {
        self
    }
}
