//! How a call ends: with a result that every node shares, or with a fault of this node.

use stepwise_types::{
    limits::MAX_ERROR_BYTES,
    reason::{Reason, in_words},
};

/// The result of a call and the gas that it used. Both are the same on every node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Metered<T> {
    /// Never more than the entry point's limit.
    pub gas: u64,
    /// The output, or why there is none.
    pub result: Result<T, Failure>,
}

/// Why a call gave no output. It is displayed in words that are deterministic, short and free of control characters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", in_words(self.coded()))]
pub enum Failure {
    /// The logic said no.
    Rejected(String),
    /// The logic panicked, trapped or broke a rule of the ABI. A reason of the host's that can reach a block is coded.
    Trapped(String),
    /// The call passed its gas limit.
    OutOfGas,
    /// The call's writes change an asset's total, and it did not declare that. The reason is coded.
    Unbalanced(String),
}

impl Failure {
    /// The form for a receipt or a record, which holds none of the node's own words.
    pub fn coded(&self) -> String {
        match self {
            Self::Rejected(reason) | Self::Unbalanced(reason) => reason.clone(),
            Self::Trapped(reason) => Reason::Trapped.with(&[reason]),
            Self::OutOfGas => Reason::OutOfGas.into(),
        }
    }

    /// A refusal in a module's own words.
    pub fn rejected(reason: &[u8]) -> Self {
        Self::Rejected(message(reason))
    }

    pub(crate) fn trapped(reason: impl Into<String>) -> Self {
        Self::Trapped(reason.into())
    }
}

/// A failure of this node, such as a failed allocation. It is never the result of a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the virtual machine failed: {0}")]
pub struct Fault(pub String);

impl Fault {
    pub(crate) fn of(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

/// Why a call that uses the ledger has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// The ledger stopped the call, and knows why.
    #[error("the ledger stopped the call")]
    Aborted,
    /// This node failed.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// Makes a module's message fit for a receipt or a log line.
pub(crate) fn message(bytes: &[u8]) -> String {
    let mut text = String::new();
    for character in String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_ERROR_BYTES + 3)]).chars() {
        let character = if character.is_control() { ' ' } else { character };
        if text.len() + character.len_utf8() > MAX_ERROR_BYTES {
            break;
        }
        text.push(character);
    }
    text
}
