//! Lets a few requests at a time use the blocking threads, which the chain's own work needs too.

use super::Queues;
use crate::refusal::Refusal;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_host::panics;
use stepwise_node::{Failure, Node};
use stepwise_types::api::{Cause, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A read that takes longer than this is slow, and reads then count as slow for this many times its length. So slow
/// reads take at most a tenth of the time of the threads that serve connections.
const QUICK: Duration = Duration::from_millis(1);
const SLOW_FACTOR: u32 = 10;

/// A fair queue for one kind of work. Its lane bounds its length.
pub struct Turns {
    free: Arc<Semaphore>,
    callers: Queues,
    /// Until when reads count as slow.
    slow_until: Arc<Mutex<Instant>>,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self {
            callers: Queues::new(at_once),
            free: Semaphore::new(at_once).into(),
            slow_until: Mutex::new(Instant::now()).into(),
        }
    }

    /// A caller has no more places in the common queue than there are turns.
    async fn turn(&self) -> [OwnedSemaphorePermit; 2] {
        [self.callers.wait().await, self.free.clone().acquire_owned().await.expect("it is never closed")]
    }

    /// Waits for a turn. Blocking work runs on if its client hangs up, so it keeps the turn until it ends.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let turn = self.turn().await;
        let task = tokio::spawn(async move {
            let _turn = turn;
            panics::contain_task(work).await
        });
        Ok(task.await.map_err(interrupted)??)
    }

    /// Runs a read that may touch the disk. Its failure is the node's fault, never an answer.
    pub async fn read<T: Send + 'static, E: Into<Failure>>(
        &self,
        node: &Node,
        read: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> Result<T, Refusal> {
        let node = node.clone();
        Ok(self.blocking(move || read().map_err(|failure| node.fault(failure))).await??)
    }

    /// Runs a read that is usually over sooner than another thread could wake. It runs on this one, unless
    /// reads have lately been slow.
    pub async fn quick_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let slow_until = self.slow_until.clone();
        let is_quick = *slow_until.lock() <= Instant::now();
        let timed = move || {
            let (start, output) = (Instant::now(), read());
            if let time = start.elapsed()
                && time > QUICK
            {
                let until = &mut *slow_until.lock();
                *until = (start + time * SLOW_FACTOR).max(*until);
            }
            output
        };
        if is_quick { Ok(timed()) } else { self.blocking(timed).await }
    }

    /// Runs `work` on a blocking thread.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (turn, work) = (self.turn().await, panics::as_here(work));
        let task = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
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
    async fn after_a_slow_read_others_leave_the_thread_that_serves() {
        let (turns, here) = (Turns::new(1), std::thread::current().id());
        assert_eq!(turns.quick_read(|| std::thread::current().id()).await.unwrap(), here);
        turns.quick_read(|| std::thread::sleep(Duration::from_secs(1))).await.unwrap();
        assert_ne!(turns.quick_read(|| std::thread::current().id()).await.unwrap(), here);
    }

    #[tokio::test]
    async fn a_panic_in_work_that_a_request_hands_to_the_node_is_a_refusal() {
        let (turns, host) = (Turns::new(1), stepwise_host::Host::current());
        let work = || {
            assert!(panics::is_contained() && !panics::fatal(panics::is_contained));
            7
        };
        let other = host.clone();
        let failed = turns.run(async move { other.blocking(|| panic!("a bug")).await }).await;
        let problem = failed.unwrap_err().0;
        assert!(problem.is_retryable() && problem.detail.contains("panicked"));
        assert_eq!(turns.run(async move { host.blocking(work).await }).await.unwrap(), 7);
        assert_eq!(panics::contain_task(turns.blocking(work)).await.unwrap().unwrap(), 7);
        assert!(!turns.blocking(panics::is_contained).await.unwrap());
    }

    #[tokio::test]
    async fn hanging_up_does_not_free_a_turn() {
        let turns = Turns::new(1);
        let (finish, finished) = tokio::sync::oneshot::channel::<()>();
        assert!(turns.run(finished).now_or_never().is_none());
        tokio::task::yield_now().await;
        assert_eq!(turns.free.available_permits(), 0);
        finish.send(()).unwrap();
        assert_eq!(turns.run(async { 7 }).await.unwrap(), 7);
    }
}
