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

/// The progress of one stage of a job. It shows until it is dropped, even while nothing is counted.
pub struct Meter {
    bar: ProgressBar,
    _alive: mpsc::Sender<()>,
}

impl Meter {
    /// Starts a stage of `total` units.
    pub fn new(stage: &str, total: u64, unit: &'static str) -> Self {
        Self::start(stage, total, Some(unit), |_| {})
    }

    /// Starts a stage of `total` bytes. Zero stands for an unknown size.
    pub fn of_bytes(stage: &str, total: u64) -> Self {
        Self::start(stage, total, None, |_| {})
    }

    /// Follows the copying of a state of `bytes` into each of `folders`, by how they grow.
    pub fn copying(bytes: u64, folders: Vec<PathBuf>) -> Self {
        let total = bytes * folders.len() as u64;
        Self::start("copying the state", total, None, move |bar| {
            bar.set_position(folders.iter().map(|folder| size_of_files(folder).min(bytes)).sum());
        })
    }

    fn start(
        stage: &str,
        total: u64,
        unit: Option<&'static str>,
        update: impl Fn(&ProgressBar) + Send + 'static,
    ) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
        let bar = ProgressBar::new(total).with_style(style).with_prefix(stage.to_owned());
        let (shown, (alive, dropped)) = (bar.clone(), mpsc::channel());
        LOGGED.lock().get_or_insert_with(Instant::now);
        thread::spawn(move || {
            while dropped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                update(&shown);
                shown.set_message(describe(&shown, unit));
                let is_due = |logged: &mut Instant| shown.is_hidden() && logged.elapsed() >= LOG_PERIOD;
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

    /// Shows how far a download has come.
    pub fn follow(&self, transfer: stepwise_chain::Transfer) {
        self.bar.set_length(transfer.total_bytes);
        self.set(transfer.done_bytes);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn describe(bar: &ProgressBar, unit: Option<&str>) -> String {
    let (done, total) = (bar.position(), bar.length().unwrap_or(0));
    let amount = match unit {
        Some(unit) => format!("{} of {} {unit}", HumanCount(done), HumanCount(total)),
        None if done > total => DecimalBytes(done).to_string(),
        None => format!("{} of {}", DecimalBytes(done), DecimalBytes(total)),
    };
    let left = (1..total).contains(&done).then(|| format!(", {} left", HumanDuration(bar.eta())));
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
