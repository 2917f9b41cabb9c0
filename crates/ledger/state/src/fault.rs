//! What can go wrong in a store.

use std::{io, sync::Arc};

use crate::Unreadable;

/// The result of reading or changing state.
pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// A failure of this node. It is never the result of a block: the node stops.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// The disk refused a read or a write.
    #[error("state disk: {0}")]
    Disk(Arc<io::Error>),
    /// Stored bytes are missing or unreadable, or are not the ones that were written.
    #[error("damaged state: {0}")]
    Damaged(String),
    /// A file that was written ahead of its commit has been changed or removed. Earlier commits need not be harmed.
    #[error("{0} was changed after it was staged")]
    Unstaged(String),
    /// A write set has disagreed with a comparison of the trees, which is a bug. Only staged work rests on those.
    #[error(
        "a block's write set differs from what it changed, which is a bug. All staged work was dropped, and is staged again without write sets"
    )]
    Miswritten,
    /// The caller broke a stated rule. Nothing was changed.
    #[error("{0}")]
    Misuse(String),
    /// The tree comes from a proof, which does not show what was read.
    #[error("the proof does not show all that was read")]
    Unproven,
    /// An earlier write failed, so what is on disk is unknown until the store is opened again.
    #[error("the state store takes no more writes after an earlier failure: {0}")]
    Retired(Box<Fault>),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        if Unreadable::is(&error) { Self::Damaged(error.to_string()) } else { Self::Disk(Arc::new(error)) }
    }
}
