//! How a call ends: with a result that every node shares, or with a fault of this node.

use stepwise_types::limits::MAX_ERROR_BYTES;

/// The result of a call and the gas that it used. Both are the same on every node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Metered<T> {
    /// Never more than the entry point's limit.
    pub gas: u64,
    /// The output, or why there is none.
    pub result: Result<T, Failure>,
}

/// Why a call gave no output. The text is deterministic, short and free of control characters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The logic said no.
    #[error("{0}")]
    Rejected(String),
    /// The logic panicked, trapped or broke a rule of the ABI.
    #[error("the runtime trapped: {0}")]
    Trapped(String),
    /// The call passed its gas limit.
    #[error("the runtime ran out of gas")]
    OutOfGas,
}

impl Failure {
    pub(crate) fn trapped(reason: &str) -> Self {
        Self::Trapped(reason.to_owned())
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
