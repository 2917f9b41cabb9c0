//! Makes the order in which tasks are woken depend on the seed alone.
//!
//! tokio's `watch` wakes its receivers in an order that it draws from an unseeded generator, and the
//! scheduler's choices follow from that order. So the wakes that one task causes are collected, and
//! passed on in the order in which the woken tasks were made.

use futures::{FutureExt, future::BoxFuture};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

thread_local! {
    static TASKS: Cell<u64> = const { Cell::new(0) };
    /// Set while a task runs.
    static WOKEN: RefCell<Option<BTreeMap<u64, Waker>>> = const { RefCell::new(None) };
}

/// Whether this thread is running a simulated task. That must hand no work to other threads, whose timing no seed decides.
pub fn is_simulating() -> bool {
    WOKEN.with_borrow(Option::is_some)
}

/// Boxes a future for a `FuturesUnordered`, which polls in the order of the wakes. A simulation puts those in order too.
pub fn in_order<'a, T>(future: impl Future<Output = T> + Send + 'a) -> BoxFuture<'a, T> {
    if is_simulating() { ordered(future).boxed() } else { future.boxed() }
}

/// A future with a waker of its own, whose wakes are put in order.
pub struct Ordered<F> {
    task: Option<Pin<Box<F>>>,
    number: u64,
    waker: Option<Waker>,
}

pub fn ordered<F: Future>(task: F) -> Ordered<F> {
    Ordered { task: Some(Box::pin(task)), number: TASKS.replace(TASKS.get() + 1), waker: None }
}

impl<F: Future> Future for Ordered<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let Self { task, number, waker } = self.get_mut();
        let relay = || Arc::new(Relay { number: *number, waker: context.waker().clone() }).into();
        let _batch = Batch::begin();
        let task = task.as_mut().expect("only dropping takes it");
        task.as_mut().poll(&mut Context::from_waker(waker.get_or_insert_with(relay)))
    }
}

impl<F> Drop for Ordered<F> {
    /// Dropping a sender wakes its receivers too.
    fn drop(&mut self) {
        let _batch = Batch::begin();
        self.task = None;
    }
}

struct Relay {
    number: u64,
    waker: Waker,
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        let collect = |woken: &mut BTreeMap<_, _>| woken.insert(self.number, self.waker.clone());
        if WOKEN.with_borrow_mut(|woken| woken.as_mut().map(collect)).is_none() {
            self.waker.wake_by_ref();
        }
    }
}

/// Keeps a run's wakes from the task of another run, inside which rayon may have started it.
pub fn apart<T>(run: impl FnOnce() -> T) -> T {
    let _batch = Batch { outer: WOKEN.take() };
    run()
}

/// Collects wakes until it is dropped.
struct Batch {
    outer: Option<BTreeMap<u64, Waker>>,
}

impl Batch {
    fn begin() -> Self {
        Self { outer: WOKEN.replace(Some(BTreeMap::new())) }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        WOKEN.replace(self.outer.take()).into_iter().flat_map(BTreeMap::into_values).for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use crate::sim::{in_order, run};
    use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
    use std::time::Duration;
    use tokio::sync::watch;

    #[test]
    fn many_receivers_of_one_watch_replay() {
        let play = || {
            run(1, async |sim| {
                let (host, sender) = (sim.host(), watch::Sender::new(()));
                let wait =
                    |mut receiver: watch::Receiver<()>| async move { receiver.changed().await.is_ok() };
                let tasks: Vec<_> = (0..32).map(|_| host.spawn("wait", wait(sender.subscribe()))).collect();
                host.sleep(Duration::from_secs(1)).await;
                sender.send_replace(());
                join_all(tasks).await;
                sim.fingerprint()
            })
        };
        assert_eq!(play(), play());
    }

    #[test]
    fn receivers_of_one_watch_in_one_task_wake_in_order() {
        run(1, async |_| {
            let sender = watch::Sender::new(());
            let mut waits = FuturesUnordered::from_iter((0..32).map(|number| {
                let mut receiver = sender.subscribe();
                in_order(async move { receiver.changed().await.map(|()| number).unwrap() })
            }));
            assert_eq!(waits.next().now_or_never(), None);
            sender.send_replace(());
            assert_eq!(waits.collect::<Vec<_>>().await, Vec::from_iter(0..32));
        });
    }
}
