//! Progress on stderr: one live line on a terminal, and a line every few seconds in a log.

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use std::{
    io::{self, Write},
    time::Duration,
};

const LOG_PERIOD: Duration = Duration::from_secs(5);

/// The progress of one stage of a job.
pub struct Meter {
    bar: ProgressBar,
    logged: Mutex<Duration>,
}

impl Meter {
    /// Starts a stage of `total` units.
    pub fn new(stage: &str, total: u64, unit: &'static str) -> Self {
        let template = "{prefix} {wide_bar} {human_pos} of {human_len} {msg}, {eta} left";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(total).with_style(style).with_prefix(stage.to_owned()).with_message(unit);
        Self { bar, logged: Mutex::default() }
    }

    /// Counts units as done.
    pub fn add(&self, units: u64) {
        self.bar.inc(units);
        self.log();
    }

    /// States how many units are done.
    pub fn set(&self, units: u64) {
        self.bar.set_position(units);
        self.log();
    }

    fn log(&self) {
        let (bar, mut logged) = (&self.bar, self.logged.lock());
        if bar.is_hidden() && bar.elapsed() >= *logged + LOG_PERIOD {
            *logged = bar.elapsed();
            let (done, total) = (HumanCount(bar.position()), HumanCount(bar.length().unwrap_or(0)));
            let left = HumanDuration(bar.eta());
            note(format_args!("{}: {done} of {total} {}, {left} left", bar.prefix(), bar.message()));
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Prints a line on stderr. A closed stderr is no reason to stop a job.
pub fn note(text: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{text}");
}
