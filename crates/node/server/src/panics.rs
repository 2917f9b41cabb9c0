//! Keeps a bug in the answer to one request from stopping the node.
//!
//! Only work that changes nothing of the node is contained. A panic elsewhere may leave a change half made.

use crate::refusal::Refusal;
use futures::FutureExt;
use std::panic::AssertUnwindSafe;
use stepwise_node::Unavailable;

tokio::task_local! {
    static IS_CONTAINED: bool;
}

/// Whether a panic here and now ends only one request.
pub fn survives_panic() -> bool {
    IS_CONTAINED.try_with(|it| *it).unwrap_or(false)
}

/// Turns a panic in `work` into a refusal.
pub async fn contained<F: Future>(work: F) -> Result<F::Output, Refusal> {
    IS_CONTAINED.scope(true, AssertUnwindSafe(work).catch_unwind()).await.map_err(|_| refusal())
}

/// Marks the part of a request that changes the node.
pub fn fatal<F: Future>(work: F) -> impl Future<Output = F::Output> {
    IS_CONTAINED.scope(false, work)
}

/// Makes `work` as contained on another thread as it would be here.
pub fn as_here<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let is_contained = survives_panic();
    move || IS_CONTAINED.sync_scope(is_contained, work)
}

pub fn refusal() -> Refusal {
    Unavailable::Inconsistent("the request's handler panicked, and the log says where".into()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_panic_in_a_read_is_survived() {
        let problem = contained(async { panic!("a bug") }).await.unwrap_err().0;
        assert!(problem.is_retryable() && problem.detail.contains("panicked"));
        let elsewhere = async || tokio::task::spawn_blocking(as_here(survives_panic)).await.unwrap();
        assert!(contained(elsewhere()).await.unwrap());
        assert!(!contained(fatal(elsewhere())).await.unwrap() && !elsewhere().await);
    }
}
