//! The ways in which this crate's calls fail.

use std::io;
use stepwise_types::{Hash, Header, Height};

/// A failure, by what the caller should do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The input is not what it should be. Nothing was changed.
    #[error("{0}")]
    Refused(String),
    /// No peer gave a good answer. The same call may work later.
    #[error("{0}")]
    Retry(String),
    /// The peers no longer hold this block, so only a state sync can get past it.
    #[error("block {0} has been pruned by the nodes that were asked")]
    Pruned(Height),
    /// The validators have sealed a history that leaves out a block which the caller holds as final.
    #[error(
        "the validators have sealed two histories: block {height} is {ours} here, and {} in the other",
        theirs.map_or("left out".to_owned(), |hash| hash.to_string())
    )]
    Conflict {
        /// A height at which the two differ.
        height: Height,
        /// The caller's block there.
        ours: Hash,
        /// The other history's, unless a recovery ends it below that height.
        theirs: Option<Hash>,
        /// Whether the operators accepted the loss of the caller's block. Otherwise the chain has forked.
        is_given_up: bool,
        /// The final header that shows it: that block's, its child's, or a recovery's last.
        evidence: Box<Header>,
    },
    /// The peers' headers do not lead back to this block of the caller, which may be an old home, or only far behind.
    #[error(
        "its peers' headers do not lead back to its block {0}, and after a loss that 0.5.0 signed only the blocks can \
         show that their state follows from its own. Restore a snapshot of the live chain: see \
         docs/operate/disaster-recovery.md"
    )]
    Unlinked(Height),
    /// Stored data is missing or fails its check. A node must stop, and fetch it again.
    #[error("{0}")]
    Damaged(String),
    /// Data that passed its checks is not what the code expects. Every node has the same, so a new copy would not help.
    #[error("{0}")]
    Inconsistent(String),
    /// The disk or the machine failed. A node must stop, but its data may be intact.
    #[error("{0}")]
    Fault(String),
}

impl Error {
    /// For a refusal of something that was read from the caller's own files.
    pub(crate) fn into_damage(self) -> Self {
        match self {
            Self::Refused(reason) | Self::Inconsistent(reason) => Self::Damaged(reason),
            other => other,
        }
    }
}

/// The result of this crate's calls.
pub type Result<T> = std::result::Result<T, Error>;

impl From<stepwise_trust::Error> for Error {
    fn from(refusal: stepwise_trust::Error) -> Self {
        Self::Refused(refusal.0)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
                Self::Damaged(format!("a file is missing or cut short: {error}"))
            }
            _ if stepwise_state::Unreadable::is(&error) => Self::Damaged(error.to_string()),
            _ => Self::Fault(format!("disk error: {error}")),
        }
    }
}

impl From<stepwise_state::Fault> for Error {
    fn from(fault: stepwise_state::Fault) -> Self {
        match &fault {
            stepwise_state::Fault::Damaged(_) => Self::Damaged(fault.to_string()),
            stepwise_state::Fault::Disk(error) if error.kind() == io::ErrorKind::NotFound => {
                Self::Damaged(fault.to_string())
            }
            _ => Self::Fault(fault.to_string()),
        }
    }
}

impl From<stepwise_engine::Fault> for Error {
    fn from(fault: stepwise_engine::Fault) -> Self {
        match fault {
            stepwise_engine::Fault::Store(fault) => fault.into(),
            stepwise_engine::Fault::Vm(_) | stepwise_engine::Fault::Unsupported(_) => {
                Self::Fault(fault.to_string())
            }
            stepwise_engine::Fault::Inconsistent(_) => Self::Inconsistent(fault.to_string()),
        }
    }
}
