//! An index of postings, for statements, past balances and the search for a payment.
//!
//! The index is made of *runs*. A run starts from a *seed*, which is every balance of one state, and grows by whole
//! blocks: forwards with the chain, and backwards through whatever history the node has. A block that the node lacks ends
//! it, and so does a recovery that gives up blocks. The next run has a seed of its own.
//!
//! Nothing in a run is ever changed or deleted. Each question first works out which heights of each run are the chain's,
//! and is refused unless those cover its whole period. So a crash leaves at most records that no run covers yet, and
//! indexing their block again writes the same ones. A run is synced before it answers for a block, and checked whenever the index opens.

mod answers;
mod chain;
mod cutoffs;
mod growth;
mod numbering;
mod period;
mod runs;
mod soundness;
mod store;

pub use answers::Reader;
pub use chain::{Chain, Listed, NodeChain};
pub use numbering::{Numbering, PastOwners};
pub use period::{Bookmark, Moment};
pub use store::Index;

use stepwise_types::api::{Cause, Problem};

/// Why the index gave no answer, or could not grow.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The question is malformed, or the index cannot answer all of it.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// The node's own state or history failed.
    #[error(transparent)]
    Chain(#[from] stepwise_chain::Error),
    /// The index's files failed. The node does not depend on them.
    #[error("the index of statements failed: {0}")]
    Store(#[from] fjall::Error),
}

impl From<stepwise_engine::Fault> for Error {
    fn from(fault: stepwise_engine::Fault) -> Self {
        Self::Chain(fault.into())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Store(error.into())
    }
}

/// The result of this crate's calls.
pub type Result<T> = std::result::Result<T, Error>;

fn refuse<T>(cause: Cause, detail: impl std::fmt::Display) -> Result<T> {
    Err(Problem::new(cause, detail).into())
}
