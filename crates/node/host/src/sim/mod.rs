//! Many machines in one thread, on simulated time, links and disks. A seed replays a run exactly.
//!
//! ```
//! use std::time::Duration;
//!
//! stepwise_host::sim::run(7, |sim| async move {
//!     let machine = sim.machine();
//!     let host = machine.boot();
//!     let task = host.spawn("waiter", host.sleep(Duration::from_secs(3600)));
//!     machine.crash().await;
//!     assert_eq!(task.await, None);
//! });
//! ```

mod clock;
pub(crate) mod disk;
pub(crate) mod net;
mod votes;
mod wake;

pub use clock::KeptClock;
pub use disk::DiskImage;
pub use votes::{Choice, SignedVote};
pub use wake::{in_order, is_simulating};

use crate::{Host, runtime::Context};
use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    ops::RangeInclusive,
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering},
    },
    task::{Poll, Waker},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_types::PublicKey;
use tokio::sync::watch;

/// The time that passes each time the ready tasks have all run once.
const CYCLE: Duration = Duration::from_micros(50);

/// Every run starts at this Unix time.
const START: Duration = Duration::from_secs(1_800_000_000);

/// Runs `test` to its end. A panic in any task fails the run.
///
/// No [`Host`] may outlive the run, so none may be returned, or held by a cycle of `Arc`s.
pub fn run<F: Future>(seed: u64, test: impl FnOnce(Sim) -> F) -> F::Output {
    let config =
        deterministic::Config::new().with_seed(seed).with_cycle(CYCLE).with_start_time(UNIX_EPOCH + START);
    let start = |context| {
        let world = Arc::new(World {
            context,
            net: Arc::new(net::Net::new(ChaCha8Rng::seed_from_u64(seed))),
            votes: Mutex::default(),
            machines: AtomicUsize::new(0),
        });
        let host = Machine::new(&world, None).boot();
        wake::ordered(test(Sim { world, host }))
    };
    wake::apart(|| deterministic::Runner::new(config).start(start))
}

/// A simulated world.
#[derive(Clone)]
pub struct Sim {
    world: Arc<World>,
    host: Host,
}

struct World {
    context: deterministic::Context,
    net: Arc<net::Net>,
    votes: Mutex<BTreeMap<PublicKey, BTreeSet<SignedVote>>>,
    machines: AtomicUsize,
}

/// A machine with a clock, an address and consensus storage. It starts switched off.
#[derive(Clone)]
pub struct Machine(Arc<Hardware>);

struct Hardware {
    world: Arc<World>,
    number: usize,
    address: SocketAddr,
    disk: disk::Disk,
    clock_offset_ms: AtomicI64,
    clock_memory: Arc<KeptClock>,
    power: watch::Sender<Power>,
    may_panic: AtomicBool,
    loses_finalizes: AtomicBool,
    work_time: Mutex<Duration>,
    /// While it is paused, the tasks that are ready to run.
    held: Mutex<Option<Vec<Waker>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Power {
    On,
    Failing,
    Off,
}

/// One run of a machine, from power on to its crash.
pub struct Boot {
    hardware: Arc<Hardware>,
    /// A process's steady clock starts from the wall clock.
    clock_offset_ms: i64,
}

fn address(number: usize) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(0x0a00_0000 + number as u32), 7000))
}

fn offset(time: SystemTime, milliseconds: i64) -> SystemTime {
    let distance = Duration::from_millis(milliseconds.unsigned_abs());
    if milliseconds < 0 { time - distance } else { time + distance }
}

impl Sim {
    /// The test's own host, which has the true time and never crashes.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// A new machine with its own address.
    pub fn machine(&self) -> Machine {
        Machine::new(&self.world, None)
    }

    /// A new machine at the address of `original`, to run a second validator with the same keys.
    /// A peer talks to one of the two at a time, so use a partition to say which. The twin
    /// signs only once a quorum has answered it, so start it while the original is cut off.
    pub fn twin(&self, original: &Machine) -> Machine {
        Machine::new(&self.world, Some(original.address()))
    }

    /// Stops what `from` sends to `to`.
    pub fn cut(&self, from: &Machine, to: &Machine) {
        self.world.net.cuts.send_modify(|cuts| {
            cuts.insert((from.0.number, to.0.number));
        });
    }

    /// Cuts every link between two groups, both ways.
    pub fn partition(&self, side: &[Machine], other_side: &[Machine]) {
        for one in side {
            for other in other_side {
                self.cut(one, other);
                self.cut(other, one);
            }
        }
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.world.net.cuts.send_modify(BTreeSet::clear);
    }

    /// Sets the one-way delay of all links. It starts at 1 to 10 ms.
    pub fn set_delay(&self, delay: RangeInclusive<Duration>) {
        *self.world.net.delay.lock() = delay;
    }

    /// Every distinct vote sent so far, by signer and view.
    pub fn votes(&self) -> Vec<SignedVote> {
        self.world.votes.lock().values().flatten().copied().collect()
    }

    /// Those of one validator.
    pub fn votes_of(&self, signer: &PublicKey) -> Vec<SignedVote> {
        self.world.votes.lock().get(signer).into_iter().flatten().copied().collect()
    }

    /// How many those are.
    pub fn count_votes(&self, signer: &PublicKey) -> usize {
        self.world.votes.lock().get(signer).map_or(0, BTreeSet::len)
    }

    /// The pairs of votes that no honest validator may cast.
    pub fn double_votes(&self) -> Vec<(SignedVote, SignedVote)> {
        votes::conflicts(&self.votes())
    }

    /// A digest of every scheduling decision so far. Equal seeds must give equal fingerprints.
    pub fn fingerprint(&self) -> String {
        self.world.context.auditor().state()
    }
}

impl Machine {
    fn new(world: &Arc<World>, shared_address: Option<SocketAddr>) -> Self {
        let number = world.machines.fetch_add(1, Ordering::Relaxed);
        Self(Arc::new(Hardware {
            world: world.clone(),
            number,
            address: shared_address.unwrap_or(address(number)),
            disk: disk::Disk::default(),
            clock_offset_ms: AtomicI64::new(0),
            clock_memory: Arc::default(),
            power: watch::Sender::new(Power::Off),
            may_panic: AtomicBool::new(false),
            loses_finalizes: AtomicBool::new(false),
            work_time: Mutex::default(),
            held: Mutex::default(),
        }))
    }

    /// Where it listens, and where peers dial it.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// Switches it on. Everything spawned on the returned host dies in the next crash.
    pub fn boot(&self) -> Host {
        let hardware = self.0.clone();
        assert!(hardware.power.send_replace(Power::On) == Power::Off, "the machine is already running");
        let clock_offset_ms = hardware.clock_offset_ms.load(Ordering::Relaxed);
        let boot = Arc::new(Boot { hardware: hardware.clone(), clock_offset_ms });
        let (sender, receiver) = std::sync::mpsc::channel();
        let root = hardware.world.context.child("machine").with_attribute("number", hardware.number);
        // When the root task ends, the runtime aborts every task below it.
        root.spawn(move |context| {
            let _ = sender.send(context.child("host"));
            wake::ordered(async move {
                let _ = hardware.power.subscribe().wait_for(|power| *power == Power::Failing).await;
                hardware.disk.restore(&hardware.disk.image());
                hardware.power.send_replace(Power::Off);
            })
        });
        Host::new(Context::simulated(receiver.try_recv().expect("spawning runs its closure at once"), boot))
    }

    /// Cuts the power: its tasks are dropped and its unsynced consensus writes are lost.
    pub async fn crash(&self) {
        self.0.fail();
        self.set_paused(false);
        let _ = self.0.power.subscribe().wait_for(|power| *power == Power::Off).await;
        // Aborted tasks are dropped, and release what they hold, when they are next scheduled.
        self.0.world.context.sleep(4 * CYCLE).await;
    }

    /// Makes each blocking call take up to this long, so that calls overtake each other.
    pub fn set_work_time(&self, longest: Duration) {
        *self.0.work_time.lock() = longest;
    }

    /// Stops its tasks from running, as SIGSTOP would, or lets them go on. Its clocks keep running.
    pub fn set_paused(&self, paused: bool) {
        let mut held = self.0.held.lock();
        if paused {
            held.get_or_insert_default();
        } else {
            held.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    /// Whether it has been booted and has not crashed since.
    pub fn is_running(&self) -> bool {
        *self.0.power.borrow() != Power::Off
    }

    /// Sets how far its wall clock is ahead of the true time.
    pub fn set_clock_offset_ms(&self, milliseconds: i64) {
        self.0.clock_offset_ms.store(milliseconds, Ordering::Relaxed);
    }

    /// What it remembers of its validator's steady clock.
    pub fn clock_memory(&self) -> Arc<KeptClock> {
        self.0.clock_memory.clone()
    }

    /// The same, and its operator accepts that time, so that a validator's steady clock follows.
    pub fn move_clocks_ms(&self, milliseconds: i64) {
        self.set_clock_offset_ms(milliseconds);
        self.clock_memory().accept(milliseconds);
    }

    /// A backup of its consensus storage.
    pub fn disk_image(&self) -> DiskImage {
        self.0.disk.image()
    }

    /// Replaces its consensus storage while it is off.
    pub fn restore_disk(&self, image: &DiskImage) {
        assert!(!self.is_running(), "crash the machine first");
        self.0.disk.restore(image);
    }

    /// Empties its consensus storage while it is off.
    pub fn wipe_disk(&self) {
        self.restore_disk(&DiskImage::default());
    }

    /// Makes everything that is sent to it from now on arrive this much later.
    pub fn set_lag(&self, lag: Duration) {
        self.0.world.net.lags.lock().insert(self.0.number, lag);
    }

    /// Has its votes to finalize get lost on the way, so that blocks are only notarized.
    pub fn lose_votes_to_finalize(&self) {
        self.0.loses_finalizes.store(true, Ordering::Relaxed);
    }

    /// Makes each sync of its consensus storage take longer, in the partitions whose names contain this text.
    pub fn slow_down_disk(&self, partitions: &'static str, by: Duration) {
        self.0.disk.slow_down(partitions, by);
    }

    /// Makes writes to its consensus storage fail, and allows panics meanwhile.
    pub fn set_disk_failing(&self, failing: bool) {
        self.0.disk.set_failing(failing);
        self.allow_panics(failing);
    }

    /// Lets `count` more removals from its consensus storage succeed, and fails the rest until it crashes.
    pub fn fail_removals_after(&self, count: u64) {
        self.0.disk.fail_removals_after(count);
    }

    /// Lets a panic crash only this machine, as it would end one process, instead of failing the run.
    /// The library panics on failed or damaged storage.
    pub fn allow_panics(&self, allowed: bool) {
        self.0.may_panic.store(allowed, Ordering::Relaxed);
    }
}

impl Hardware {
    fn fail(&self) {
        self.power.send_modify(|power| {
            if *power == Power::On {
                *power = Power::Failing;
            }
        });
    }
}

impl Boot {
    pub(crate) fn number(&self) -> usize {
        self.hardware.number
    }

    pub(crate) fn disk(&self) -> &disk::Disk {
        &self.hardware.disk
    }

    pub(crate) fn net(&self) -> &Arc<net::Net> {
        &self.hardware.world.net
    }

    pub(crate) fn wall_clock(&self, true_time: SystemTime) -> SystemTime {
        offset(true_time, self.hardware.clock_offset_ms.load(Ordering::Relaxed))
    }

    pub(crate) fn steady_clock(&self, true_time: SystemTime) -> SystemTime {
        offset(true_time, self.clock_offset_ms)
    }

    /// Notes a vote as it leaves the machine, and says whether it travels on.
    pub fn observe(&self, vote: SignedVote) -> bool {
        let is_lost = matches!(vote.choice, Choice::Finalize(_))
            && self.hardware.loses_finalizes.load(Ordering::Relaxed);
        self.hardware.world.votes.lock().entry(vote.signer).or_default().insert(vote);
        !is_lost
    }

    /// Runs a blocking call, between two random waits.
    pub(crate) async fn work<T>(&self, work: impl FnOnce() -> T) -> T {
        let wait = async || {
            let (world, longest) = (&self.hardware.world, *self.hardware.work_time.lock());
            if !longest.is_zero() {
                world.context.sleep(world.net.draw(Duration::ZERO..=longest / 2)).await;
            }
        };
        wait().await;
        let output = work();
        wait().await;
        output
    }

    /// Runs one of this machine's tasks.
    pub(crate) async fn supervise<T>(self: Arc<Self>, mut task: BoxFuture<'static, T>) -> T {
        let hardware = self.hardware.clone();
        let task = std::future::poll_fn(move |context| {
            let is_held = hardware.held.lock().as_mut().map(|held| held.push(context.waker().clone()));
            if is_held.is_some() { Poll::Pending } else { task.poll_unpin(context) }
        });
        match AssertUnwindSafe(wake::ordered(task)).catch_unwind().await {
            Ok(output) => return output,
            Err(_) if self.hardware.may_panic.load(Ordering::Relaxed) => self.hardware.fail(),
            Err(panic) => std::panic::resume_unwind(panic),
        }
        std::future::pending().await
    }
}
