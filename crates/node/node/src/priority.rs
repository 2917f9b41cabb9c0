//! Keeps other work from slowing a block down when the cores are busy.
//!
//! Work that comes in pieces waits for a gap between blocks. The rest runs on threads of lower priority, except in a
//! simulation, which has one thread.

use rayon::{BroadcastContext, ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use std::{sync::LazyLock, time::Duration};
use stepwise_engine::CALLS_PER_THREAD;
use stepwise_host::{Host, panics, sim::is_simulating};

/// How often waiting work looks for a gap.
const LOOK_PAUSE: Duration = Duration::from_millis(10);

/// Such a thread gets about a third of the share of one that runs a block.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

/// Waits while blocks are worked on, for `patience` at most.
pub(crate) async fn wait_while(host: &Host, patience: Duration, is_busy: impl Fn() -> bool) {
    let end = host.elapsed() + patience;
    while is_busy() && host.elapsed() < end {
        host.sleep(LOOK_PAUSE).await;
    }
}

/// Lowers the priority of this thread, and of any that it starts.
pub fn give_way_to_blocks() {
    // Only Linux applies this to one thread. If it is refused, the thread competes as an equal.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(None, base() + NICENESS);
}

/// The main thread's niceness. A thread's own would add up over threads that start each other.
#[cfg(target_os = "linux")]
fn base() -> i32 {
    rustix::process::getpriority_process(Some(rustix::process::getpid())).unwrap_or(0)
}

/// Runs `work` on a thread that gives way to blocks.
pub(crate) fn in_background<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if is_simulating() {
        return work();
    }
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            give_way_to_blocks();
            work()
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Runs `work` on a pool of threads that give way to blocks, and gives the processor time that they took.
///
/// They are as low as the API's, and no lower. At idle priority a flood of reads or another process would starve them.
/// A panic ends only the work: every validator would meet it, in code that may never be enacted.
/// Work that `is_awaited` by a block keeps a block's priority. It still needs threads of its own, since they stop for blocks.
pub(crate) fn on_staging_threads(is_awaited: bool, work: impl FnOnce() + Send) -> Duration {
    fn pool(gives_way: bool) -> ThreadPool {
        let builder = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
        let builder = builder.thread_name(|_| "staging".to_owned()).start_handler(move |_| {
            gives_way.then(give_way_to_blocks);
            panics::mark_helper();
        });
        builder.build().expect("cannot start the threads for staging")
    }
    static USUAL: LazyLock<ThreadPool> = LazyLock::new(|| pool(true));
    static AWAITED: LazyLock<ThreadPool> = LazyLock::new(|| pool(false));
    if is_simulating() {
        work();
        return Duration::ZERO;
    }
    // The work has noted that it did not end.
    timed_on(if is_awaited { &AWAITED } else { &USUAL }, || drop(panics::contain(work))).1
}

/// Runs `work` on a pool, and also gives the processor time that its threads took meanwhile.
fn timed_on<T: Send>(pool: &ThreadPool, work: impl FnOnce() -> T + Send) -> (T, Duration) {
    let own = |_: BroadcastContext<'_>| {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
    };
    let spent = || pool.broadcast(own).into_iter().sum::<Duration>();
    pool.install(|| {
        let before = spent();
        (work(), spent() - before)
    })
}

/// The name of the threads that try a pending upgrade. A panic on one of them ends only that trial.
pub const TRIAL_THREAD: &str = "trial";

/// Runs a piece of a trial on every core, on threads that give way to blocks. Outside a simulation it also gives the
/// processor time that this took of each core.
pub(crate) fn on_trial_threads<T: Send>(work: impl FnOnce() -> T + Send) -> (T, Option<Duration>) {
    static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
        let builder = ThreadPoolBuilder::new()
            .num_threads(rayon::current_num_threads())
            .thread_name(|_| TRIAL_THREAD.to_owned());
        builder.start_handler(|_| give_way_to_blocks()).build().expect("threads can be started")
    });
    if is_simulating() {
        return (work(), None);
    }
    let (result, spent) = timed_on(&POOL, work);
    (result, Some(spent / POOL.current_num_threads() as u32))
}

/// Runs parallel work on a second set of threads, which give way to blocks. On the first it would queue behind a
/// sweep step, or be run from inside one. Work on few `transactions` is never parallel, and wakes no thread.
/// The caller must contain a panic.
pub(crate) fn aside<T: Send>(transactions: usize, work: impl FnOnce() -> T + Send) -> T {
    if transactions <= CALLS_PER_THREAD || is_simulating() { work() } else { ASIDE.install(work) }
}

/// The same for any amount of work. It also gives the processor time that those threads took meanwhile.
pub(crate) fn timed_aside<T: Send>(work: impl FnOnce() -> T + Send) -> (T, Duration) {
    if is_simulating() { (work(), Duration::ZERO) } else { timed_on(&ASIDE, work) }
}

static ASIDE: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
    let builder = builder.thread_name(|index| format!("aside-{index}"));
    let start = |_| {
        give_way_to_blocks();
        panics::mark_helper();
    };
    builder.start_handler(start).build().expect("threads can be started")
});

/// Starts `work` on a pool of threads that run only where a core has nothing else to do, so nothing may wait for it.
/// A block always keeps one core busy. On a machine with no more, the work is dropped.
pub(crate) fn on_idle_cores(work: impl FnOnce() + Send + 'static) {
    static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
        let threads = rayon::current_num_threads().checked_sub(1).filter(|threads| *threads > 0)?;
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "idle".to_owned());
        Some(builder.start_handler(|_| give_way_to_all()).build().expect("threads can be started"))
    });
    if !is_simulating()
        && let Some(pool) = &*POOL
    {
        pool.spawn(work);
    }
}

/// Unlike niceness, this lets a thread that wakes take the core at once. If it is refused, the thread competes as an equal.
#[allow(unsafe_code)]
fn give_way_to_all() {
    #[cfg(target_os = "linux")]
    // SAFETY: the parameters are integers, for which zero is valid, and the call only reads them.
    unsafe {
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn other_work_waits_for_a_gap_but_is_not_starved() {
        stepwise_host::sim::run(0, |sim| async move {
            let host = sim.host();
            for (busy_ms, waited_ms) in [(0, 0..1), (100, 100..120), (5000, 250..270)] {
                let start = host.elapsed();
                let passed_ms = || (host.elapsed() - start).as_millis();
                wait_while(host, Duration::from_millis(250), || passed_ms() < busy_ms).await;
                assert!(waited_ms.contains(&passed_ms()), "{} ms", passed_ms());
            }
        });
    }

    #[test]
    fn only_the_background_thread_is_lowered_and_only_once() {
        let own = || rustix::process::getpriority_process(None).unwrap();
        let before = own();
        assert_eq!(in_background(|| in_background(own)), (before + NICENESS).min(19));
        assert_eq!(own(), before);
    }
}
