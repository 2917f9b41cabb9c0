//! Commands that copy and compare finalized state.

mod diff;
pub mod remote;
mod restore;
mod save;
mod status;

use crate::output::{Exit, Output};
use indicatif::{ProgressBar, ProgressStyle};

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};
use stepwise_chain::Error;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save, check, restore and compare copies of finalized state
    #[command(subcommand)]
    Snapshot(Verb),
}

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Download the latest finalized state, checking all of it against the validators' seal
    Save(save::Save),
    /// Check every page of a snapshot or genesis folder, and describe it
    Status(status::Status),
    /// Put a snapshot into a stopped node's home
    Restore(restore::Restore),
    /// List the accounts that differ between a stopped node or a snapshot, and a running node
    Diff(diff::Diff),
}

pub fn run(Command::Snapshot(verb): Command, output: Output) -> anyhow::Result<()> {
    let result = match verb {
        Verb::Save(save) => save.run(output),
        Verb::Status(status) => status.run(output),
        Verb::Restore(restore) => restore.run(output),
        Verb::Diff(diff) => diff.run(output),
    };
    result.map_err(|error| match error.downcast_ref() {
        Some(Error::Damaged(_)) => Exit::CheckFailed(format!("{error:#}")).into(),
        Some(Error::Retry(_) | Error::Pruned(_)) => Exit::Retryable(format!("{error:#}")).into(),
        _ => error,
    })
}

/// Bytes done, on stderr: a bar on a terminal, and otherwise a line every few seconds.
struct Meter {
    bar: ProgressBar,
    printed: Mutex<Instant>,
}

impl Meter {
    fn new(what: &'static str, total_bytes: u64) -> Self {
        let style =
            ProgressStyle::with_template("{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes} {eta}");
        let bar =
            ProgressBar::new(total_bytes).with_message(what).with_style(style.expect("a fixed template"));
        Self { bar, printed: Mutex::new(Instant::now()) }
    }

    fn set(&self, done_bytes: u64, total_bytes: u64) {
        self.bar.set_length(total_bytes);
        self.bar.set_position(done_bytes);
        self.add(0);
    }

    fn add(&self, bytes: u64) {
        self.bar.inc(bytes);
        let mut printed = self.printed.lock().expect("printing does not panic");
        if self.bar.is_hidden() && printed.elapsed() >= Duration::from_secs(5) {
            *printed = Instant::now();
            let [done, total] =
                [self.bar.position(), self.bar.length().unwrap_or(0)].map(indicatif::DecimalBytes);
            eprintln!("{} {done} of {total}", self.bar.message());
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
