//! The checkers. Each reads a [`Record`], and gives the first thing in it that breaks its promise.

mod answers;
mod budget;
mod catching_up;
mod code;
mod counters;
mod envelopes;
mod halts;
mod joins;
mod keys;
mod marks;
mod offline;
mod once;
mod pace;
mod postings;
mod progress;
mod recoveries;
mod returns;
mod roots;
mod schedules;
mod votes;

pub(crate) use envelopes::Payments;
pub use pace::{pace_over_each_migration, pace_whatever_the_ceiling};

use crate::Record;
use std::fmt;

/// One promise, as a test of a record. It passes a run that has none of what it is about.
#[derive(Clone, Copy)]
pub struct Checker {
    /// Its name in a [`Violation`].
    pub name: &'static str,
    /// Gives the first thing that breaks the promise.
    pub check: fn(&Record) -> anyhow::Result<()>,
}

/// Every checker of this library.
pub const ALL: [Checker; 19] = [
    Checker { name: "once", check: once::check },
    Checker { name: "envelopes", check: envelopes::check },
    Checker { name: "keys", check: keys::check },
    Checker { name: "roots", check: roots::check },
    Checker { name: "recoveries", check: recoveries::check },
    Checker { name: "code", check: code::check },
    Checker { name: "answers", check: answers::check },
    Checker { name: "postings", check: postings::check },
    Checker { name: "budget", check: budget::check },
    Checker { name: "pace", check: pace::check },
    Checker { name: "votes", check: votes::check },
    Checker { name: "marks", check: marks::check },
    Checker { name: "joins", check: joins::check },
    Checker { name: "catching up", check: catching_up::check },
    Checker { name: "counters", check: counters::check },
    Checker { name: "halts", check: halts::check },
    Checker { name: "progress", check: progress::check },
    Checker { name: "returns", check: returns::check },
    Checker { name: "offline", check: offline::check },
];

impl fmt::Debug for Checker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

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

/// Runs the scenario's checkers, also on each branch that operators gave up.
pub fn judge(record: &Record) -> Vec<Violation> {
    let run = |Checker { name, check }: &Checker| {
        let finding = record.abandoned.iter().chain([record]).try_for_each(check).err()?.to_string();
        Some(Violation { checker: name, finding })
    };
    record.scenario.checkers.iter().filter_map(run).collect()
}
