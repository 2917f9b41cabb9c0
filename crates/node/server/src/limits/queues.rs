//! Makes a caller's work queue behind its own, so that others wait for a few pieces of it and not for all.

use super::Caller;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// After a step that takes longer than this, everybody else's connections come first.
const LONG_STEP: Duration = Duration::from_micros(200);

/// The queues of callers that have gone are swept out once there are so many.
const SWEPT_AT: usize = 1024;

/// A queue for each caller, which lets a few of its pieces of work through at once.
pub struct Queues {
    at_once: usize,
    /// The queues, and their number after the last sweep.
    callers: Mutex<(BTreeMap<Caller, Weak<Semaphore>>, usize)>,
}

impl Queues {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, callers: Mutex::default() }
    }

    /// Waits behind the current caller's earlier work.
    pub async fn wait(&self) -> OwnedSemaphorePermit {
        self.of(Caller::current()).acquire_owned().await.expect("it is never closed")
    }

    fn of(&self, caller: Caller) -> Arc<Semaphore> {
        let (callers, kept) = &mut *self.callers.lock();
        callers.get(&caller).and_then(Weak::upgrade).unwrap_or_else(|| {
            if callers.len() >= *kept + SWEPT_AT {
                callers.retain(|_, queue| queue.strong_count() > 0);
                *kept = callers.len();
            }
            let queue = Arc::new(Semaphore::new(self.at_once));
            callers.insert(caller, Arc::downgrade(&queue));
            queue
        })
    }
}

/// Remembers that a connection has more to do, while its task waits for something else.
#[derive(Default)]
struct Ready(Notify);

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Drives a connection, with each step in the queue of the caller that it then has. The runtime alone would share its
/// threads by connections, of which one caller may have thousands.
pub async fn in_turn(queues: &Queues, caller: impl Fn() -> Caller, connection: impl Future<Output = ()>) {
    let (mut connection, ready) = (pin!(connection), Arc::new(Ready::default()));
    let (waker, mut owner) = (Waker::from(ready.clone()), caller());
    let mut queue = queues.of(owner);
    loop {
        let turn = queue.acquire().await;
        let start = Instant::now();
        let step = connection.as_mut().poll(&mut Context::from_waker(&waker));
        if start.elapsed() > LONG_STEP {
            tokio::task::yield_now().await;
        }
        drop(turn);
        if step == Poll::Ready(()) {
            return;
        }
        if owner != caller() {
            owner = caller();
            queue = queues.of(owner);
        }
        ready.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::PublicKey;
    use tokio::task::JoinSet;

    #[tokio::test]
    async fn a_caller_does_not_wait_for_all_of_anothers_connections() {
        let (queues, served) = (Arc::new(Queues::new(1)), Arc::new(Mutex::new(Vec::new())));
        let connections = [1; 50].into_iter().chain([2]).map(|member| {
            let (queues, served) = (queues.clone(), served.clone());
            let work = async move {
                std::thread::sleep(2 * LONG_STEP);
                served.lock().push(member);
            };
            async move { in_turn(&queues, || Caller::Member(PublicKey([member; 32])), work).await }
        });
        JoinSet::from_iter(connections).join_all().await;
        assert!(served.lock()[..3].contains(&2), "{:?}", served.lock());
    }
}
