//! Starting again in the same process, so that recovery needs no supervisor.

use super::log;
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
use stepwise_node::{MIN_FREE_BYTES, Node};
use stepwise_state::{Disk, OsDisk};

/// Tells the next run how many runs in a row consensus has ended.
const PANICS: &str = "STEPWISE_CONSENSUS_PANICS";

/// Tells the next run that this one could not start.
const FAILED_START: &str = "STEPWISE_FAILED_START";

/// Tells the next run how many milliseconds are left of a leave to stop.
const LEAVE: &str = "STEPWISE_LEAVE_MS";

/// A run that lasts this long ends the row.
const HEALTHY_RUN: Duration = Duration::from_secs(600);

/// After this many in a row, a node discards consensus's recent blocks. More cost it its vote record.
const PANICS_FOR_BLOCKS: u32 = 2;

/// Whether this run has voted, which shows that its vote record can be read.
static HAS_VOTED: AtomicBool = AtomicBool::new(false);

/// The node that this run has started.
static NODE: OnceLock<Node> = OnceLock::new();

/// The pause before starting again grows by this with each panic in a row, up to a minute.
const PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(60);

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
        let file = panic.location().map_or("", |location| location.file());
        if is_consensus(file) {
            let is_full = OsDisk::new(&folder).free_bytes().is_ok_and(|free| free < MIN_FREE_BYTES);
            let cause = panic.payload_as_str().unwrap_or("no reason given");
            let what = if is_full { "its disk is full" } else { "consensus failed" };
            // Several tasks may meet the same fault.
            halted.call_once(|| stand_down(format!("{what} ({cause})")));
            if !is_full {
                report(panic);
            }
            let run = Run {
                time: started.elapsed(),
                has_voted: HAS_VOTED.load(Relaxed),
                has_failing_disk: is_full || try_writing(&folder).is_err(),
            };
            let in_a_row = run.in_a_row(panics());
            thread::sleep(PAUSE.saturating_mul(in_a_row.max(1)).min(MAX_PAUSE));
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

/// A run that consensus has ended.
struct Run {
    time: Duration,
    has_voted: bool,
    /// Whether the disk is full or takes no writes, which explains a panic without any damage.
    has_failing_disk: bool,
}

impl Run {
    /// The panics in a row that speak for damaged storage, after `earlier` ones.
    fn in_a_row(&self, earlier: u32) -> u32 {
        match self {
            Self { has_failing_disk: true, .. } => 0,
            Self { time, .. } if *time >= HEALTHY_RUN => 1,
            Self { has_voted: true, .. } => earlier.saturating_add(1).min(PANICS_FOR_BLOCKS),
            Self { .. } => earlier.saturating_add(1),
        }
    }
}

/// Writes and syncs a file that has no name.
fn try_writing(folder: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&[0])?;
    file.sync_all()
}

/// Whether a panic in this source file is a failure of consensus. The cryptography crate does not count: it
/// also checks transactions, and touches no storage.
fn is_consensus(file: &str) -> bool {
    ["commonware-", "crates/node/consensus/", "crates/node/host/"].iter().any(|part| file.contains(part))
        && !file.contains("commonware-cryptography")
}

/// The standard report would wait for stderr, and leave the node half alive meanwhile.
fn report(panic: &PanicHookInfo) {
    let mut text = format!("thread '{}' {panic}\n", thread::current().name().unwrap_or("<unnamed>"));
    let backtrace = Backtrace::capture();
    text.extend((backtrace.status() == BacktraceStatus::Captured).then(|| backtrace.to_string()));
    let _ = log::Writer.write_all(text.as_bytes());
}

/// How many runs in a row consensus has ended before this one.
pub fn panics() -> u32 {
    env::var(PANICS).ok().and_then(|count| count.parse().ok()).unwrap_or(0)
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
            Err(replace(panics(), true).into())
        }
        served => served,
    }
}

/// Replaces this process with a new run of the same command, under the same process id.
pub fn now(panics: u32) -> io::Error {
    replace(panics, false)
}

fn replace(panics: u32, has_failed_start: bool) -> io::Error {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_runs_that_fail_on_a_working_disk_before_they_vote_add_up_to_a_lost_vote_record() {
        let after_ten = |has_voted, has_failing_disk| {
            let run = Run { time: Duration::from_secs(60), has_voted, has_failing_disk };
            (0..10).fold(0, |earlier, _| run.in_a_row(earlier))
        };
        assert_eq!([after_ten(false, false), after_ten(true, false), after_ten(false, true)], [10, 2, 0]);
    }
}
