//! What the reports of several tools have in common.

use indicatif::HumanCount;
use serde::Serialize;
use std::fmt;
use stepwise_types::Progress;

/// The most findings that a report lists.
pub const MAX_LISTED: usize = 100_000;

/// The most findings that a report's text form shows.
const MAX_SHOWN: usize = 25;

/// Something about one item, query or call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Finding {
    /// The account's id. The empty id holds the runtime's settings.
    pub account: String,
    /// Which part of the account, or which request.
    pub item: String,
    /// What happened, with the runtime's own message.
    pub reason: String,
}

/// Findings of one kind, counted in full and kept up to a bound.
#[derive(Clone, Debug, Default, Serialize, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Findings {
    /// How many there are.
    pub count: u64,
    /// The first [`MAX_LISTED`].
    pub listed: Vec<Finding>,
}

impl Findings {
    pub(crate) fn push(&mut self, finding: Finding) {
        self.count += 1;
        if self.listed.len() < MAX_LISTED {
            self.listed.push(finding);
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.listed.extend(other.listed.into_iter().take(MAX_LISTED - self.listed.len()));
    }

    /// A sentence for a report's list of problems, unless there are no findings.
    pub(crate) fn problem(&self, what: &str) -> Option<String> {
        Some(format!("{what}: {}, first {}", HumanCount(self.count), self.listed.first()?))
    }

    /// Writes a heading and the first few findings, unless there are none.
    pub(crate) fn show(&self, f: &mut fmt::Formatter<'_>, heading: &str) -> fmt::Result {
        if self.count > 0 {
            writeln!(f, "{heading}: {}", HumanCount(self.count))?;
        }
        self.listed.iter().take(MAX_SHOWN).try_for_each(|finding| writeln!(f, "  {finding}"))?;
        if self.count > MAX_SHOWN as u64 {
            writeln!(f, "  and more; --json lists up to {}", HumanCount(MAX_LISTED as u64))?;
        }
        Ok(())
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}: {}", self.item, self.reason).replace(char::is_control, "\u{fffd}");
        write!(f, "{}, {text}", stepwise_types::account_in_words(&self.account))
    }
}

/// Says what the verdict that follows is not about.
pub(crate) fn show_not_covered(f: &mut fmt::Formatter<'_>, not_covered: &[String]) -> fmt::Result {
    not_covered.iter().try_for_each(|what| writeln!(f, "NOT COVERED: {what}"))
}

/// Ends a report's text form.
pub(crate) fn show_verdict(f: &mut fmt::Formatter<'_>, problems: &[String]) -> fmt::Result {
    write!(f, "{}", if problems.is_empty() { "PASSED" } else { "FAILED" })?;
    problems.iter().try_for_each(|problem| write!(f, "\n  {problem}"))
}

/// A migration's counters as one sum.
pub fn counters(progress: &Progress) -> String {
    let Progress { total, swept, on_access, deleted, parked, remaining, .. } = *progress;
    let [total, swept, on_access, deleted, parked, remaining] =
        [total, swept, on_access, deleted, parked, remaining].map(HumanCount);
    format!(
        "{total} = {swept} swept + {on_access} on access + {deleted} deleted + {parked} parked + {remaining} remaining"
    )
}

/// Percentiles in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

impl Spread {
    /// Nearest-rank percentiles, or nothing if there are no samples.
    pub fn of(mut samples: Vec<f64>) -> Option<Self> {
        samples.sort_unstable_by(f64::total_cmp);
        let max = *samples.last()?;
        let rank = |percent: usize| samples[(samples.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: rank(50), p99: rank(99), max })
    }
}
