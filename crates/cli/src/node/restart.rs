//! Starting again in the same process, so that recovery needs no supervisor.

use super::log;
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    env,
    io::{self, Write},
    os::unix::process::CommandExt,
    panic::{self, PanicHookInfo},
    process::{self, Command},
    sync::Once,
    thread,
    time::{Duration, Instant},
};
use stepwise_home::Home;
use stepwise_node::MIN_FREE_BYTES;
use stepwise_state::{Disk, OsDisk};

/// Tells the next run how many runs in a row consensus has ended.
const PANICS: &str = "STEPWISE_CONSENSUS_PANICS";

/// A run that lasts this long ends the row.
const HEALTHY_RUN: Duration = Duration::from_secs(600);

/// The pause before starting again grows by this with each panic in a row, up to a minute.
const PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// A panic is a bug, and aborts. But consensus also panics when its storage is full or damaged, so a
/// panic there starts the node again.
pub fn on_panic(home: &Home) {
    let (disk, started) = (OsDisk::new(home.consensus_dir()), Instant::now());
    let halted = Once::new();
    panic::set_hook(Box::new(move |panic| {
        if stepwise_engine::survives_panic() {
            tracing::error!("the fast signature library failed, and is off until the next start ({panic})");
            return;
        }
        let file = panic.location().map_or("", |location| location.file());
        if is_consensus(file) {
            let is_full = disk.free_bytes().is_ok_and(|free| free < MIN_FREE_BYTES);
            let cause = panic.payload_as_str().unwrap_or("no reason given");
            if is_full {
                // Several tasks may meet the full disk, and a backtrace would add nothing.
                halted.call_once(|| tracing::error!("halted: its disk is full ({cause})"));
            } else {
                halted.call_once(|| tracing::error!("halted: consensus failed ({cause})"));
                report(panic);
            }
            let earlier = if started.elapsed() < HEALTHY_RUN { panics() } else { 0 };
            let in_a_row = if is_full { 0 } else { earlier.saturating_add(1) };
            thread::sleep(PAUSE.saturating_mul(in_a_row.max(1)).min(MAX_PAUSE));
            tracing::error!(error = %now(in_a_row), "could not start again");
        } else {
            report(panic);
        }
        log::flush();
        process::abort();
    }));
}

/// Whether a panic in this source file is a failure of consensus. The cryptography crate does not count: it
/// also checks transactions, and touches no storage.
fn is_consensus(file: &str) -> bool {
    ["commonware-", "crates/consensus/", "crates/host/"].iter().any(|part| file.contains(part))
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

/// Replaces this process with a new run of the same command, under the same process id.
pub fn now(panics: u32) -> io::Error {
    tracing::info!("starting again");
    log::flush();
    let mut arguments = env::args_os();
    match arguments.next() {
        Some(program) => Command::new(program).args(arguments).env(PANICS, panics.to_string()).exec(),
        None => io::ErrorKind::NotFound.into(),
    }
}
