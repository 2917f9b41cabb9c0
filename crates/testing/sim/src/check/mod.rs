//! The checkers. Each reads a [`Record`], and gives the first thing in it that breaks its promise.

mod answers;
mod budget;
mod catching_up;
mod code;
mod counters;
mod halts;
mod offline;
mod once;
mod pace;
mod progress;
mod roots;
mod votes;

use crate::Record;
use std::fmt;

type Checker = fn(&Record) -> anyhow::Result<()>;

const CHECKERS: [(&str, Checker); 12] = [
    ("once", once::check),
    ("roots", roots::check),
    ("code", code::check),
    ("answers", answers::check),
    ("budget", budget::check),
    ("pace", pace::check),
    ("votes", votes::check),
    ("catching up", catching_up::check),
    ("counters", counters::check),
    ("halts", halts::check),
    ("progress", progress::check),
    ("offline", offline::check),
];

/// A broken promise.
#[derive(Debug)]
pub struct Violation {
    /// The checker that found it.
    pub checker: &'static str,
    /// What it found.
    pub finding: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.checker, self.finding)
    }
}

/// Runs every checker.
pub fn judge(record: &Record) -> Vec<Violation> {
    let run = |(checker, check): (_, Checker)| {
        Some(Violation { checker, finding: check(record).err()?.to_string() })
    };
    CHECKERS.into_iter().filter_map(run).collect()
}
