//! Progress on stderr: one live line on a terminal, and a line every few seconds in a log.

use indicatif::{DecimalBytes, HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

const TICK: Duration = Duration::from_millis(200);
const LOG_PERIOD: Duration = Duration::from_secs(3);

/// When the log last got a line. All stages share it, so that several short ones are not silent together.
static LOGGED: Mutex<Option<Instant>> = Mutex::new(None);

/// What a stage counts.
#[derive(Clone, Copy)]
enum Unit {
    Bytes,
    /// Things that take about the same time each.
    Even(&'static str),
    /// Things of which one may cost more than all before it, so that their pace tells no time left.
    Uneven(&'static str),
}

/// The progress of one stage of a job. It shows until it is dropped, even while nothing is counted.
pub struct Meter {
    bar: ProgressBar,
    _alive: mpsc::Sender<()>,
}

impl Meter {
    /// Starts a stage of `total` units.
    pub fn new(stage: &str, total: u64, unit: &'static str) -> Self {
        Self::start(stage, total, Unit::Even(unit), |_| {})
    }

    /// Starts to run `total` blocks.
    pub fn replaying(total: u64) -> Self {
        Self::behind("replaying", total, "blocks")
    }

    /// Starts a stage of uneven units, inside which others may run.
    pub fn behind(stage: &str, total: u64, unit: &'static str) -> Self {
        Self::start(stage, total, Unit::Uneven(unit), |_| {})
    }

    /// Starts a stage of `total` bytes. Zero stands for an unknown size.
    pub fn of_bytes(stage: &str, total: u64) -> Self {
        Self::start(stage, total, Unit::Bytes, |_| {})
    }

    /// Follows the copying of a state of `bytes` into each of `folders`, by how they grow.
    pub fn copying(bytes: u64, folders: Vec<PathBuf>) -> Self {
        let total = bytes * folders.len() as u64;
        Self::start("copying the state", total, Unit::Bytes, move |bar| {
            bar.set_position(folders.iter().map(|folder| size_of_files(folder).min(bytes)).sum());
        })
    }

    fn start(stage: &str, total: u64, unit: Unit, update: impl Fn(&ProgressBar) + Send + 'static) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
        let bar = ProgressBar::new(total).with_style(style).with_prefix(stage.to_owned());
        let (shown, (alive, dropped)) = (bar.clone(), mpsc::channel());
        LOGGED.lock().get_or_insert_with(Instant::now);
        // A replay leaves the log to the stages that run inside one of its blocks.
        let period = if matches!(unit, Unit::Uneven(_)) { LOG_PERIOD + 2 * TICK } else { LOG_PERIOD };
        thread::spawn(move || {
            while dropped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                update(&shown);
                shown.set_message(describe(&shown, unit));
                let is_due = |logged: &mut Instant| shown.is_hidden() && logged.elapsed() >= period;
                let mut logged = LOGGED.lock();
                if logged.take_if(is_due).is_some() {
                    *logged = Some(Instant::now());
                    note(shown.message());
                }
            }
        });
        Self { bar, _alive: alive }
    }

    /// Counts units as done.
    pub fn add(&self, units: u64) {
        self.bar.inc(units);
    }

    /// States how many units are done.
    pub fn set(&self, units: u64) {
        self.bar.set_position(units);
    }

    /// States how many units there are, if that has changed.
    pub fn set_total(&self, units: u64) {
        self.bar.set_length(units);
    }

    /// Shows how far a download has come.
    pub fn follow(&self, transfer: stepwise_chain::Transfer) {
        self.set_total(transfer.total_bytes);
        self.set(transfer.done_bytes);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn describe(bar: &ProgressBar, unit: Unit) -> String {
    let (done, total) = (bar.position(), bar.length().unwrap_or(0));
    let count = |name| format!("{} of {} {name}", HumanCount(done), HumanCount(total));
    let amount = match unit {
        Unit::Even(name) | Unit::Uneven(name) => count(name),
        Unit::Bytes if done > total => DecimalBytes(done).to_string(),
        Unit::Bytes => format!("{} of {}", DecimalBytes(done), DecimalBytes(total)),
    };
    let is_foreseeable = (1..total).contains(&done) && !matches!(unit, Unit::Uneven(_));
    let left = is_foreseeable.then(|| format!(", {} left in this stage", HumanDuration(bar.eta())));
    format!("{}: {amount}{}", bar.prefix(), left.unwrap_or_default())
}

/// What cannot be read, or has just gone, counts as nothing.
fn size_of_files(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { size_of_files(&entry.path()) } else { metadata.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(size).sum()
}

/// Prints a line on stderr. A closed stderr is no reason to stop a job.
pub fn note(text: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_gives_no_time_left() {
        let bar = ProgressBar::hidden().with_prefix("replaying");
        bar.set_length(50);
        bar.set_position(42);
        assert_eq!(describe(&bar, Unit::Uneven("blocks")), "replaying: 42 of 50 blocks");
        assert!(describe(&bar, Unit::Even("items")).ends_with(" left in this stage"));
    }
}
