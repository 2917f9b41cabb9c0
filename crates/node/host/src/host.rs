//! The clock, tasks and randomness that a node runs on.

#![allow(clippy::disallowed_methods, reason = "the real clock and randomness come in here")]

use crate::runtime::{self, Context};
use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor};
use futures::{FutureExt, future::BoxFuture};
use rand::Rng;
use std::{
    path::PathBuf,
    pin::Pin,
    sync::{Arc, atomic::AtomicU64},
    task::{self, Poll},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tracing::Instrument;

/// Settings for a real process.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The folder for votes and recent blocks. It is created if missing.
    pub directory: PathBuf,
    /// The threads that run async tasks, which include checking votes.
    pub threads: usize,
}

/// What the connections to other validators have carried, without TCP's own bytes.
#[derive(Debug, Default)]
pub struct Traffic {
    /// Bytes sent.
    pub sent_bytes: AtomicU64,
    /// Bytes received.
    pub received_bytes: AtomicU64,
}

/// Clock, timers, tasks and randomness: real ones, or those of one simulated machine.
#[derive(Clone)]
pub struct Host(Kind);

#[derive(Clone)]
enum Kind {
    Node(Arc<Context>),
    Tool(tokio::runtime::Handle),
}

/// A spawned task. Awaiting it gives its output, or `None` if it was aborted. Dropping it lets the
/// task run on.
pub struct Task<T: Send + 'static>(Running<T>);

enum Running<T: Send + 'static> {
    Node(Handle<T>),
    Tool(tokio::task::JoinHandle<T>),
}

impl Host {
    /// Runs `main` on a new tokio runtime, and ends every task when it returns.
    ///
    /// Starting calls `syncfs` on the folder, which the daemon narrows to a node's own files, and waits while
    /// another process holds that folder. A panic in any task of this host ends the others and is raised here.
    pub fn run<F: Future>(config: HostConfig, main: impl FnOnce(Host) -> F) -> F::Output {
        // Connections have their own timeouts, which count silence rather than whole messages.
        let settings = commonware_runtime::tokio::Config::new()
            .with_storage_directory(&config.directory)
            .with_worker_threads(config.threads)
            .with_connect_timeout(Duration::from_secs(2))
            .with_read_write_timeout(Duration::from_secs(3600));
        commonware_runtime::tokio::Runner::new(settings).start(|context| async {
            let context = Arc::new(Context::real(context, &config.directory));
            let output = main(Self(Kind::Node(context.clone()))).await;
            context.set_stopping();
            output
        })
    }

    /// A host for a tool, on the caller's tokio runtime. It cannot start a network of validators.
    pub fn current() -> Self {
        Self(Kind::Tool(tokio::runtime::Handle::current()))
    }

    pub(crate) fn new(context: Context) -> Self {
        Self(Kind::Node(Arc::new(context)))
    }

    /// The machine as the consensus library sees it. A tool has none.
    pub fn context(&self) -> Option<&Context> {
        match &self.0 {
            Kind::Node(context) => Some(context),
            Kind::Tool(_) => None,
        }
    }

    /// The traffic since the start. A tool has none.
    pub fn traffic(&self) -> Option<&Traffic> {
        self.context().map(Context::traffic)
    }

    /// The wall clock. It may be wrong, and may jump.
    pub fn now(&self) -> SystemTime {
        self.context().map_or_else(SystemTime::now, Context::wall_clock)
    }

    /// The wall clock in Unix milliseconds.
    pub fn now_ms(&self) -> u64 {
        self.now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }

    /// A clock that never jumps, from an arbitrary start. Use it to measure intervals.
    pub fn elapsed(&self) -> Duration {
        let now = self.context().map_or_else(runtime::steady_clock, Context::current);
        now.duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// Like [`Self::elapsed`], but every process reads the same until the machine reboots.
    pub fn since_boot(&self) -> Duration {
        self.context().map_or_else(runtime::since_boot, Context::since_boot)
    }

    /// Waits for `duration`, counted from this call.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match &self.0 {
            Kind::Node(context) => context.sleep(duration).boxed(),
            Kind::Tool(runtime) => {
                let _entered = runtime.enter();
                tokio::time::sleep(duration).boxed()
            }
        }
    }

    /// The output of `future`, or `None` if it takes longer than `limit`.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let expired = self.sleep(limit);
        tokio::select! {
            biased;
            output = future => Some(output),
            () = expired => None,
        }
    }

    /// Starts a task that lives until it ends, is aborted, or the host stops.
    pub fn spawn<T: Send + 'static>(
        &self,
        name: &'static str,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let future = future.instrument(tracing::debug_span!("task", name));
        Task(match &self.0 {
            Kind::Node(context) => Running::Node(context.child("task").spawn(|_| future)),
            Kind::Tool(runtime) => Running::Tool(runtime.spawn(future)),
        })
    }

    /// Starts `work` on a thread that may block. It runs to its end even if the future is dropped.
    /// In a simulation it runs in one instant, within the machine's work time.
    pub fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let (boot, work) = (self.context().and_then(Context::boot).cloned(), crate::panics::as_here(work));
        let task = self.spawn("blocking", async move {
            match boot {
                Some(boot) => Some(boot.work(work).await),
                None => joined(tokio::task::spawn_blocking(work).await),
            }
        });
        Box::pin(async move {
            match task.await.flatten() {
                Some(output) => {
                    output.unwrap_or_else(|panicked| std::panic::resume_unwind(Box::new(panicked)))
                }
                // The host is stopping, and will drop the caller too.
                None => std::future::pending().await,
            }
        })
    }

    /// Random bytes: unpredictable in a process, and drawn from the seed in a simulation.
    pub fn random<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        match self.context() {
            Some(context) => context.child("random").fill_bytes(&mut bytes),
            None => rand::rng().fill_bytes(&mut bytes),
        }
        bytes
    }
}

/// Passes a task's panic on to whoever waits for it.
fn joined<T>(result: Result<T, tokio::task::JoinError>) -> Option<T> {
    match result {
        Ok(output) => Some(output),
        Err(error) => std::panic::resume_unwind(error.try_into_panic().ok()?),
    }
}

impl<T: Send + 'static> Task<T> {
    /// Stops the task at its next wait.
    pub fn abort(&self) {
        match &self.0 {
            Running::Node(handle) => handle.abort(),
            Running::Tool(handle) => handle.abort(),
        }
    }
}

impl<T: Send + 'static> Future for Task<T> {
    type Output = Option<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut task::Context<'_>) -> Poll<Option<T>> {
        match &mut self.0 {
            Running::Node(handle) => handle.poll_unpin(context).map(Result::ok),
            Running::Tool(handle) => handle.poll_unpin(context).map(joined),
        }
    }
}
