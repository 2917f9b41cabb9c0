//! Lets a few requests at a time use the blocking threads, which the chain's own work needs too.

use crate::refusal::Refusal;
use std::sync::Arc;
use stepwise_node::{Failure, Node};
use stepwise_types::api::{Cause, Problem};
use tokio::sync::Semaphore;

/// A fair queue for one kind of work. Its lane bounds its length.
pub struct Turns(Arc<Semaphore>);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Semaphore::new(at_once)))
    }

    /// Waits for a turn. Blocking work runs on if its client hangs up, so it keeps the turn until it ends.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let turn = self.0.clone().acquire_owned().await;
        let task = tokio::spawn(async move {
            let _turn = turn;
            work.await
        });
        task.await.map_err(interrupted)
    }

    /// Runs a read that may touch the disk. Its failure is the node's fault, never an answer.
    pub async fn read<T: Send + 'static, E: Into<Failure>>(
        &self,
        node: &Node,
        read: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (turn, node) = (self.0.clone().acquire_owned().await, node.clone());
        let task = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            read().map_err(|failure| node.fault(failure))
        });
        Ok(task.await.map_err(interrupted)??)
    }
}

fn interrupted(error: tokio::task::JoinError) -> Refusal {
    Problem::new(Cause::Halted, format!("the request was interrupted: {error}")).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn hanging_up_does_not_free_a_turn() {
        let turns = Turns::new(1);
        let (finish, finished) = tokio::sync::oneshot::channel::<()>();
        assert!(turns.run(finished).now_or_never().is_none());
        tokio::task::yield_now().await;
        assert_eq!(turns.0.available_permits(), 0);
        finish.send(()).unwrap();
        assert_eq!(turns.run(async { 7 }).await.unwrap(), 7);
    }
}
