//! The one runtime type that the consensus library is compiled against.
//!
//! It is commonware's tokio runtime, or one machine on its deterministic runtime. Choosing at run
//! time compiles the generic wiring once, and makes the simulation run the shipped machine code.

#![allow(clippy::disallowed_methods, reason = "the real clock comes in here")]

mod pack;
mod socket;
mod storage;
mod view_clock;

pub(crate) use storage::filled;
pub use storage::{BUFFER_BYTES, Barrier, page_cache};
pub use view_clock::ViewClock;

use crate::{Traffic, sim};
use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor, deterministic,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
    tokio as real,
};
use futures::{FutureExt, future::BoxFuture};
use rand::{TryCryptoRng, TryRng};
use std::{
    convert::Infallible,
    path::Path,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

/// One task's handle to its machine.
pub struct Context {
    backend: Backend,
    settings: Settings,
}

enum Backend {
    /// With the folder that holds its storage.
    Real(real::Context, Arc<Path>),
    Simulated(deterministic::Context, Arc<sim::Boot>),
}

/// The settings that a context passes on to the tasks that it spawns.
#[derive(Clone)]
struct Settings {
    silence: Duration,
    max_strangers: usize,
    expected: Arc<socket::Expected>,
    view_clock: Option<Arc<ViewClock>>,
    /// Below a view clock, whether this actor has opened storage. Only the one that owns the view deadlines does.
    has_journal: Option<Arc<AtomicBool>>,
    /// Whether this is the actor that notes when each validator was last heard.
    is_batcher: bool,
    barrier: Option<Barrier>,
    pack: Option<Arc<pack::Pack>>,
    stopping: Arc<AtomicBool>,
    traffic: Arc<Traffic>,
}

/// Evaluates an expression on either backend's context.
macro_rules! either {
    ($backend:expr, $context:ident => $body:expr) => {
        match $backend {
            Backend::Real($context, _) => $body,
            Backend::Simulated($context, _) => $body,
        }
    };
}

/// The wall clock at the first call, plus the time since. Timeouts and quotas use it, since a wall
/// clock that is set back would suspend them.
pub(crate) fn steady_clock() -> SystemTime {
    static START: LazyLock<(SystemTime, Instant)> = LazyLock::new(|| (SystemTime::now(), Instant::now()));
    START.0 + START.1.elapsed()
}

/// The time since this machine's boot.
pub fn since_boot() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().expect("it is not negative")
}

impl Context {
    pub(crate) fn real(context: real::Context, directory: &Path) -> Self {
        Self::new(Backend::Real(context, directory.into()))
    }

    pub(crate) fn simulated(context: deterministic::Context, boot: Arc<sim::Boot>) -> Self {
        Self::new(Backend::Simulated(context, boot))
    }

    fn new(backend: Backend) -> Self {
        let settings = Settings {
            silence: Duration::from_secs(60),
            max_strangers: usize::MAX,
            expected: Arc::default(),
            view_clock: None,
            has_journal: None,
            is_batcher: false,
            barrier: None,
            pack: None,
            stopping: Arc::default(),
            traffic: Arc::default(),
        };
        Self { backend, settings }
    }

    /// Drops a connection that moves no data for this long.
    pub fn with_silence(mut self, silence: Duration) -> Self {
        self.settings.silence = silence;
        self
    }

    /// Drops a caller that has not finished its handshake, when this many wait.
    pub fn with_max_strangers(mut self, count: usize) -> Self {
        self.settings.max_strangers = count;
        self
    }

    /// Runs the timeouts of a simplex engine below this context on `clock`. Its requests keep the real time.
    pub fn with_view_clock(mut self, clock: Arc<ViewClock>) -> Self {
        self.settings.view_clock = Some(clock);
        self
    }

    /// Makes every sync of a file that is opened below this context wait for `barrier` before it returns.
    pub fn with_barrier(mut self, barrier: Barrier) -> Self {
        self.settings.barrier = Some(barrier);
        self
    }

    /// Says that the host is about to end its tasks, which it does in no particular order.
    pub(crate) fn set_stopping(&self) {
        self.settings.stopping.store(true, Ordering::SeqCst);
    }

    /// Panics, which stops the host, when one of the library's actors ends. A node must not run on without it.
    pub async fn watch_over(&self, actors: Vec<(&'static str, Handle<()>)>) {
        let (names, handles): (Vec<_>, Vec<_>) = actors.into_iter().unzip();
        let (_, index, _) = futures::future::select_all(handles).await;
        assert!(
            self.settings.stopping.load(Ordering::SeqCst),
            "the consensus library's {} stopped",
            names[index]
        );
    }

    pub(crate) fn traffic(&self) -> &Traffic {
        &self.settings.traffic
    }

    /// The simulated machine, if this is one.
    pub fn boot(&self) -> Option<&Arc<sim::Boot>> {
        match &self.backend {
            Backend::Real(..) => None,
            Backend::Simulated(_, boot) => Some(boot),
        }
    }

    pub(crate) fn wall_clock(&self) -> SystemTime {
        match &self.backend {
            Backend::Real(..) => SystemTime::now(),
            Backend::Simulated(context, boot) => boot.wall_clock(context.current()),
        }
    }

    pub(crate) fn since_boot(&self) -> Duration {
        match &self.backend {
            Backend::Real(..) => since_boot(),
            Backend::Simulated(context, _) => {
                context.current().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
            }
        }
    }

    fn view_clock(&self) -> Option<&Arc<ViewClock>> {
        let has_journal = self.settings.has_journal.as_ref()?.load(Ordering::Relaxed);
        self.settings.view_clock.as_ref().filter(|_| has_journal)
    }

    fn map(
        self,
        real: impl FnOnce(real::Context) -> real::Context,
        simulated: impl FnOnce(deterministic::Context) -> deterministic::Context,
    ) -> Self {
        let backend = match self.backend {
            Backend::Real(context, directory) => Backend::Real(real(context), directory),
            Backend::Simulated(context, boot) => Backend::Simulated(simulated(context), boot),
        };
        Self { backend, settings: self.settings }
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        either!(&self.backend, context => context.name())
    }

    fn child(&self, label: &'static str) -> Self {
        let backend = match &self.backend {
            Backend::Real(context, directory) => Backend::Real(context.child(label), directory.clone()),
            Backend::Simulated(context, boot) => Backend::Simulated(context.child(label), boot.clone()),
        };
        let mut settings = self.settings.clone();
        if settings.view_clock.is_some() {
            settings.has_journal.get_or_insert_default();
            settings.is_batcher |= label == "batcher";
        }
        Self { backend, settings }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        self.map(|real| real.with_attribute(key, &value), |simulated| simulated.with_attribute(key, &value))
    }
}

impl Spawner for Context {
    fn shared(self, blocking: bool) -> Self {
        self.map(|real| real.shared(blocking), |simulated| simulated.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map(Spawner::dedicated, Spawner::dedicated)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.spawn_boxed(Box::new(|context| task(context).boxed()))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        either!(self.backend, context => context.stop(value, timeout).await)
    }

    fn stopped(&self) -> Signal {
        either!(&self.backend, context => context.stopped())
    }
}

impl Context {
    fn spawn_boxed<T: Send + 'static>(
        self,
        task: Box<dyn FnOnce(Self) -> BoxFuture<'static, T> + Send>,
    ) -> Handle<T> {
        let settings = self.settings;
        match self.backend {
            Backend::Real(context, directory) => {
                context.spawn(|context| task(Self { backend: Backend::Real(context, directory), settings }))
            }
            Backend::Simulated(context, boot) => context.spawn(|context| {
                let backend = Backend::Simulated(context, boot.clone());
                boot.supervise(task(Self { backend, settings }))
            }),
        }
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        either!(&self.backend, context => context.register(name, help, metric))
    }

    fn encode(&self) -> String {
        either!(&self.backend, context => context.encode())
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        if let Some(clock) = self.settings.view_clock.as_ref().filter(|_| self.settings.is_batcher) {
            return clock.for_silence();
        }
        match (self.view_clock(), &self.backend) {
            (Some(clock), _) => clock.current(),
            (None, Backend::Real(..)) => steady_clock(),
            (None, Backend::Simulated(context, boot)) => boot.steady_clock(context.current()),
        }
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        either!(&self.backend, context => context.sleep(duration).boxed())
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        match self.view_clock() {
            Some(clock) => clock.clone().sleep_until(deadline).boxed(),
            None => {
                let duration = deadline.duration_since(self.current()).unwrap_or_default();
                either!(&self.backend, context => context.sleep(duration).boxed())
            }
        }
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        either!(&mut self.backend, context => context.try_next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        either!(&mut self.backend, context => context.try_next_u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        either!(&mut self.backend, context => context.try_fill_bytes(bytes))
    }
}

impl TryCryptoRng for Context {}
