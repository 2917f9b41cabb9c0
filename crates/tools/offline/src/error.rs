//! Why a tool could not do its job. A check that ran and failed is a report, not an error.

use std::{fmt::Display, io};
use stepwise_client::files::LineError;

/// Why a tool could not do its job.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The input or an argument is unusable. Nothing was changed.
    #[error("{0}")]
    Refused(String),
    /// One line of an imported file is unusable. Nothing was changed.
    #[error("line {line}: {cause}")]
    Line {
        /// Counted from 1.
        line: u64,
        /// What is wrong with it.
        cause: String,
    },
    /// The node gave no usable answer. The same command may work later.
    #[error("{0}")]
    Retry(String),
    /// The node has dropped a block that is needed, or never had it.
    #[error(
        "the node does not hold block {0}, and will not fetch it: it has pruned it, or began from a later state. \
         Ask an archive or a node that has kept its disk since that block, or use a later snapshot before the upgrade"
    )]
    Pruned(stepwise_types::Height),
    /// A file could not be read or written.
    #[error("{action}: {error}")]
    Io {
        /// What was being done.
        action: String,
        /// The system's reason.
        error: io::Error,
    },
    /// A disk error, a damaged page or a failure of this machine.
    #[error("{0}")]
    Fault(String),
}

impl Error {
    pub(crate) fn line(line: u64, cause: impl Into<String>) -> Self {
        Self::Line { line, cause: cause.into() }
    }

    pub(crate) fn io(action: impl Display) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { action: action.to_string(), error }
    }

    /// Whether the reader of the output has gone, as `head` does.
    pub fn is_closed_pipe(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::BrokenPipe)
    }
}

impl From<stepwise_state::Fault> for Error {
    fn from(fault: stepwise_state::Fault) -> Self {
        Self::Fault(fault.to_string())
    }
}

impl From<stepwise_vm::Fault> for Error {
    fn from(fault: stepwise_vm::Fault) -> Self {
        Self::Fault(fault.to_string())
    }
}

impl From<stepwise_engine::Fault> for Error {
    fn from(fault: stepwise_engine::Fault) -> Self {
        Self::Fault(fault.to_string())
    }
}

impl From<stepwise_chain::Error> for Error {
    fn from(error: stepwise_chain::Error) -> Self {
        match error {
            stepwise_chain::Error::Refused(reason) => Self::Refused(reason),
            stepwise_chain::Error::Conflict { .. } => Self::Refused(error.to_string()),
            stepwise_chain::Error::Unlinked(_) => Self::Fault(error.to_string()),
            stepwise_chain::Error::Retry(reason) => Self::Retry(reason),
            stepwise_chain::Error::Pruned(height) => Self::Pruned(height),
            stepwise_chain::Error::Damaged(reason)
            | stepwise_chain::Error::Inconsistent(reason)
            | stepwise_chain::Error::Fault(reason) => Self::Fault(reason),
        }
    }
}

impl From<LineError> for Error {
    fn from(error: LineError) -> Self {
        match error {
            LineError::Unusable(line, cause) => Self::Line { line, cause },
            LineError::Io(error) => Self::io("cannot read the rows")(error),
        }
    }
}
