//! The exit code that each error gets, in every command.

pub use stepwise_admin::Exit;
use stepwise_client::governance::Failure;
use stepwise_types::api::Cause;

const FAILED: u8 = 1;
const CHECK_FAILED: u8 = 3;
const RETRYABLE: u8 = 4;
const HALTED: u8 = 5;

pub fn code(error: &anyhow::Error) -> u8 {
    use stepwise_chain::Error::{Pruned, Retry};
    match (error.downcast_ref(), request(error)) {
        (Some(Exit::CheckFailed(_)), _) | (_, Some(stepwise_client::Error::FalseProof { .. })) => {
            CHECK_FAILED
        }
        (Some(Exit::Retryable(_)), _) => RETRYABLE,
        (Some(Exit::Halted(_)), _) => HALTED,
        (_, Some(request)) if request.is(Cause::Halted) => HALTED,
        (_, Some(request)) if request.is_retryable() => RETRYABLE,
        _ if matches!(error.downcast_ref(), Some(Failure::RuledOut(_))) => CHECK_FAILED,
        _ if matches!(error.downcast_ref(), Some(Retry(_) | Pruned(_))) => RETRYABLE,
        _ if matches!(error.downcast_ref(), Some(stepwise_offline::Error::Retry(_))) => RETRYABLE,
        _ if error.is::<stepwise_author::Refused>() => CHECK_FAILED,
        _ => FAILED,
    }
}

/// Whether the same command may work later.
pub fn is_retryable(error: &anyhow::Error) -> bool {
    code(error) == RETRYABLE
}

/// The request to a node that failed, if that is what happened.
pub fn request(error: &anyhow::Error) -> Option<&stepwise_client::Error> {
    match error.downcast_ref() {
        Some(Failure::Request(request)) => Some(request),
        _ => error.downcast_ref(),
    }
}
