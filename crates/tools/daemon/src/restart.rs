//! Starting again in the same process, so that recovery needs no supervisor.

use crate::log;
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    env,
    io::{self, Write},
    os::unix::process::CommandExt,
    panic::{self, PanicHookInfo},
    path::Path,
    process::{self, Command},
    sync::{
        Once, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};
use stepwise_home::Home;
use stepwise_lifecycle::{FailedRun, FailedRuns};
use stepwise_node::{MIN_FREE_BYTES, Node};
use stepwise_state::{Disk, OsDisk};

/// Tells the next run how many runs in a row consensus has ended.
const PANICS: &str = "STEPWISE_CONSENSUS_PANICS";

/// Tells the next run that this one could not start.
const FAILED_START: &str = "STEPWISE_FAILED_START";

/// Tells the next run how many milliseconds are left of a leave to stop.
const LEAVE: &str = "STEPWISE_LEAVE_MS";

/// Whether this run has voted, which shows that its vote record can be read.
static HAS_VOTED: AtomicBool = AtomicBool::new(false);

/// The node that this run has started.
static NODE: OnceLock<Node> = OnceLock::new();

/// The pause after a run that could not start.
const PAUSE: Duration = Duration::from_secs(2);

/// A panic is a bug, and aborts. But consensus also panics when its storage is full or damaged, so a
/// panic there starts the node again.
pub fn on_panic(home: &Home) {
    let (folder, started) = (home.consensus_dir(), Instant::now());
    let halted = Once::new();
    panic::set_hook(Box::new(move |panic| {
        if stepwise_engine::survives_panic() {
            tracing::error!("the fast signature library failed, and is off until the next start ({panic})");
            return;
        }
        if thread::current().name() == Some(stepwise_node::TRIAL_THREAD) {
            return tracing::error!(
                "the trial of the pending upgrade failed, so this node objects to it ({panic})"
            );
        }
        if stepwise_host::panics::is_contained() {
            return tracing::error!("gave up work that met a bug ({panic})");
        }
        let file = panic.location().map_or("", |location| location.file());
        if stepwise_consensus::is_own_source(file) {
            let is_full = OsDisk::new(&folder).free_bytes().is_ok_and(|free| free < MIN_FREE_BYTES);
            let cause = panic.payload_as_str().unwrap_or("no reason given");
            let what = if is_full { "its disk is full" } else { "consensus failed" };
            // Several tasks may meet the same fault.
            halted.call_once(|| stand_down(format!("{what} ({cause})")));
            if !is_full {
                report(panic);
            }
            let run = FailedRun {
                time: started.elapsed(),
                has_voted: HAS_VOTED.load(Relaxed),
                has_failing_disk: is_full || try_writing(&folder).is_err(),
            };
            let in_a_row = failed_runs().after(run);
            thread::sleep(in_a_row.pause());
            tracing::error!(error = %now(in_a_row), "could not start again");
        } else {
            report(panic);
        }
        log::flush();
        process::abort();
    }));
}

/// The thread that panicked may hold one of the node's locks, so another tells the node.
fn stand_down(reason: String) {
    tracing::error!("halted: {reason}");
    if let Some(node) = NODE.get() {
        drop(thread::Builder::new().spawn(move || node.stand_down(reason)));
    }
}

/// Notes this run's node, and gives it the leave to stop that the last run had.
pub fn adopt(node: &Node) {
    let left = env::var(LEAVE).ok().and_then(|millis| millis.parse().ok()).unwrap_or(0);
    node.resume_leave(Duration::from_millis(left));
    NODE.get_or_init(|| node.clone());
}

/// Notes when the node first votes.
pub async fn watch_votes(node: Node) {
    let mut heights = node.heights();
    while heights.changed().await.is_ok() {
        if node.health().voting {
            return HAS_VOTED.store(true, Relaxed);
        }
    }
}

/// Writes and syncs a file that has no name.
fn try_writing(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[0])?;
    file.sync_all()
}

/// The standard report would wait for stderr, and leave the node half alive meanwhile.
fn report(panic: &PanicHookInfo) {
    let mut text = format!("thread '{}' {panic}\n", thread::current().name().unwrap_or("<unnamed>"));
    let backtrace = Backtrace::capture();
    text.extend((backtrace.status() == BacktraceStatus::Captured).then(|| backtrace.to_string()));
    let _ = log::Writer.write_all(text.as_bytes());
}

/// How many runs in a row consensus has ended before this one.
pub fn failed_runs() -> FailedRuns {
    FailedRuns(env::var(PANICS).ok().and_then(|count| count.parse().ok()).unwrap_or(0))
}

/// Runs `serve`. If the node has started itself again and that fails, it goes on trying: nobody is there to read why,
/// and the fault that ended its last run may not have passed.
pub fn persevere(serve: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    // The pause comes before the run takes over the signals, so that they still stop it.
    if env::var_os(FAILED_START).is_some() {
        thread::sleep(PAUSE);
    }
    match serve() {
        Err(error) if env::var_os(PANICS).is_some() => {
            tracing::error!("halted: it could not start ({error:#})");
            Err(replace(failed_runs(), true).into())
        }
        served => served,
    }
}

/// Replaces this process with a new run of the same command, under the same process id.
pub fn now(panics: FailedRuns) -> io::Error {
    replace(panics, false)
}

fn replace(FailedRuns(panics): FailedRuns, has_failed_start: bool) -> io::Error {
    tracing::info!("starting again");
    log::flush();
    let mut arguments = env::args_os();
    let Some(program) = arguments.next() else { return io::ErrorKind::NotFound.into() };
    let mut command = Command::new(program);
    command.args(arguments).env(PANICS, panics.to_string()).env_remove(FAILED_START);
    command.envs(has_failed_start.then_some((FAILED_START, "1")));
    match NODE.get() {
        Some(node) => node.pass_on_leave(|left| command.env(LEAVE, left.as_millis().to_string()).exec()),
        None => command.exec(),
    }
}
