//! Keeps other work from slowing a block down when the cores are busy.

/// Such a thread gets about a third of the share of one that runs a block.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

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
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            give_way_to_blocks();
            work()
        });
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_background_thread_is_lowered_and_only_once() {
        let own = || rustix::process::getpriority_process(None).unwrap();
        let before = own();
        assert_eq!(in_background(|| in_background(own)), (before + NICENESS).min(19));
        assert_eq!(own(), before);
    }
}
