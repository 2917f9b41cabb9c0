//! The closing report of `load` and `demo`.

use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;
use std::fmt::{self, Display};
use stepwise_types::{Hash, Height, Progress};

/// The problems of each kind that a report spells out. The rest are only counted.
const LISTED_PROBLEMS: usize = 10;

/// What a run measured. A field is null if the run could not measure it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether every check held.
    pub passed: bool,
    /// The first block of the run with new code.
    pub enactment_height: Option<Height>,
    /// The first block after which no old item was stored.
    pub finish_height: Option<Height>,
    /// From the stamp of the block before the enactment to that of the finish.
    pub migration_seconds: Option<f64>,
    /// The migration's counters at the last block.
    pub items: Progress,
    /// Wall time for a block, over every node and block.
    pub block_ms: Option<Spread>,
    /// The most that a node may spend on a block.
    pub budget_ms: u64,
    /// Blocks on which some node passed the budget.
    pub over_budget_blocks: u64,
    /// Those of them on which at most f nodes were slow, each stopped or behind through an injected fault.
    pub over_budget_explained: u64,
    /// From a transaction's scheduled send until a node showed its block as final.
    pub finality_ms: Finality,
    /// The run's own transactions.
    pub writes: Writes,
    /// The run's reads.
    pub reads: Reads,
    /// Whether the nodes gave one header, and so one root, for each height.
    pub roots_agree: bool,
    /// Whether the offline migration reached the finalized ledger root.
    pub offline_root_matches: Option<bool>,
    /// The ledger root at the finish height.
    pub ledger_root: Option<Hash>,
    /// The most memory that any one node held.
    pub peak_rss_bytes: Option<u64>,
    /// The most disk that any one node held.
    pub peak_disk_bytes: Option<u64>,
    /// Transactions that others sent. The books follow them too.
    pub foreign_transactions: u64,
    /// Our transactions that took effect in a currency other than the original.
    pub other_currency_writes: u64,
    /// How far each node could be checked.
    pub nodes: Vec<NodeCoverage>,
    /// The checks that did not hold, up to a limit.
    pub problems: Vec<Problem>,
    /// How many there were in all.
    pub problem_count: u64,
    /// What a reader should know before quoting the figures.
    pub notes: Vec<String>,
    /// One point for each block, for plotting.
    pub blocks: Vec<BlockPoint>,
}

/// Percentiles in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest.
    pub max: f64,
}

/// The 99th percentile of the time to finality, by where the transaction's block fell.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Finality {
    /// Before any migration.
    pub before_p99: Option<f64>,
    /// From the enactment to the finish.
    pub during_p99: Option<f64>,
    /// After the finish.
    pub after_p99: Option<f64>,
    /// In the worst 10 blocks in a row.
    pub worst_window_p99: Option<f64>,
    /// The giant account's transactions alone, before.
    pub giant_before_p99: Option<f64>,
    /// The giant account's transactions alone, during.
    pub giant_during_p99: Option<f64>,
}

/// `submitted = final + lost + never_accepted + set_aside + unresolved`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Writes {
    /// Distinct transactions sent.
    pub submitted: u64,
    /// Those that ran in a finalized block.
    #[serde(rename = "final")]
    pub finalized: u64,
    /// Those that a node refused at least once. They were sent again.
    pub refused: u64,
    /// Accepted, and expired without running.
    pub lost: u64,
    /// Final ones that failed, such as overdrafts.
    pub failed: u64,
    /// Final ones whose outcome differs from the books.
    pub wrong: u64,
    /// Final ones whose outcome the books could not predict.
    pub unchecked: u64,
    /// Sent more than once, on purpose or as a retry.
    pub resent: u64,
    /// No node ever took them.
    pub never_accepted: u64,
    /// They touch an account with a parked item, and did not run.
    pub set_aside: u64,
    /// Accepted, and neither final nor expired when the run ended.
    pub unresolved: u64,
}

/// What became of the reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Reads {
    /// Answers compared with the books at the height that they name.
    pub checked: u64,
    /// Those that differed, or were older than a block that the node had shown.
    pub wrong: u64,
    /// Reads that a node refused at least once.
    pub refused: u64,
    /// Reads that no node answered.
    pub unanswered: u64,
    /// Answers that the books could not predict.
    pub unchecked: u64,
}

/// How much of the run one node showed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeCoverage {
    /// The node.
    pub url: String,
    /// Blocks whose header it showed.
    pub checked_blocks: u64,
    /// Blocks that it never showed.
    pub unchecked_blocks: u64,
    /// Blocks that it showed without its time on them.
    pub untimed_blocks: u64,
    /// Requests that it did not answer at all.
    pub silent_requests: u64,
}

/// One block of the run.
#[derive(Clone, Debug, Serialize)]
pub struct BlockPoint {
    /// Its height.
    pub height: Height,
    /// Its stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// The transactions that it ran.
    pub transactions: usize,
    /// The sweep steps that it ran.
    pub sweep_steps: u32,
    /// The metered work of its sweep and transactions.
    pub weight: u64,
    /// The counters after it.
    pub items: Progress,
    /// Each node's time on it, in the order of `nodes`.
    pub work_ms: Vec<Option<f64>>,
    /// The time to finality of our transactions in it.
    pub finality_ms: Option<Spread>,
}

/// What a problem breaks. The first five are the promises, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// A transaction is not lost, reverted or run twice.
    Finality,
    /// One root at each height.
    Agreement,
    /// Only authorized code runs, from exactly its height.
    Enactment,
    /// Each block keeps its budget.
    Budget,
    /// Each item is converted once, and the result is the offline one.
    Migration,
    /// A read or an outcome is right, or a retryable refusal. Part of the fourth promise.
    Answers,
    /// After a fault, the chain goes on and every node comes back by itself.
    Recovery,
    /// The run finished, and saw enough to judge.
    Coverage,
}

/// A check that did not hold.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Which.
    pub check: Check,
    /// What was seen.
    pub detail: String,
}

impl Report {
    /// Fails the run. A flood of one kind of problem never hides another kind.
    pub fn fail(&mut self, check: Check, detail: impl Display) {
        self.passed = false;
        self.problem_count += 1;
        if self.problems.iter().filter(|problem| problem.check == check).count() < LISTED_PROBLEMS {
            self.problems.push(Problem { check, detail: detail.to_string() });
        }
    }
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

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_findings(f)?;
        self.write_result(f)
    }
}

impl Report {
    pub(crate) fn write_findings(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.migration_lines().into_iter().chain(self.service_lines()) {
            writeln!(f, "{label:<14}{text}")?;
        }
        for note in &self.notes {
            writeln!(f, "{:<14}{note}", "Note")?;
        }
        for Problem { check, detail } in &self.problems {
            // Details quote account ids, which may hold terminal escapes.
            writeln!(f, "{:<14}{check:?}: {}", "PROBLEM", detail.replace(char::is_control, " "))?;
        }
        Ok(())
    }

    pub(crate) fn write_result(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.problem_count {
            0 => write!(f, "\nPASSED: every check held."),
            count => write!(f, "\nFAILED: {count} problem(s)."),
        }
    }

    fn migration_lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        if let Some(start) = self.enactment_height {
            let end = match (self.finish_height, self.migration_seconds) {
                (Some(end), Some(seconds)) => {
                    format!("finished at {end}: {} blocks, {seconds:.1} s", end - start + 1)
                }
                _ => format!("migration phase: {}", self.items.phase),
            };
            lines.push(("Upgrade", format!("enacted at height {start}, {end}")));
        }
        let Progress { total, swept, on_access, deleted, parked, remaining, .. } = self.items;
        if total > 0 {
            let [total, swept, on_access, deleted, parked, remaining] =
                [total, swept, on_access, deleted, parked, remaining].map(HumanCount);
            let sum = format!("{swept} swept + {on_access} on access + {deleted} deleted + {parked} parked");
            lines.push(("Items", format!("{total} = {sum} + {remaining} remaining")));
        }
        let agreement = if self.roots_agree { "one root at each height" } else { "NOT SHOWN TO AGREE" };
        lines.push((
            "Roots",
            format!("{agreement} ({} blocks, {} nodes)", self.blocks.len(), self.nodes.len()),
        ));
        if let Some(matches) = self.offline_root_matches {
            let root = self.ledger_root.map(|root| format!(" {root}")).unwrap_or_default();
            let verdict = if matches { "matches" } else { "DOES NOT MATCH" };
            lines.push(("Offline root", format!("{verdict}{root}")));
        }
        lines
    }

    fn service_lines(&self) -> Vec<(&'static str, String)> {
        let mut lines = Vec::new();
        if let Some(Spread { p50, p99, max }) = self.block_ms {
            let mut budget =
                format!("{} blocks over the {} ms budget", self.over_budget_blocks, self.budget_ms);
            if self.over_budget_explained > 0 {
                budget +=
                    &format!(", {} of them only on a stopped or lagging node", self.over_budget_explained);
            }
            lines
                .push(("Block time", format!("p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms; {budget}")));
        }
        let finality = &self.finality_ms;
        let all = [
            (finality.before_p99, "before"),
            (finality.during_p99, "during"),
            (finality.after_p99, "after"),
            (finality.worst_window_p99, "in the worst 10 blocks"),
        ];
        let giant = [(finality.giant_before_p99, "before"), (finality.giant_during_p99, "during")];
        lines.extend(latencies(&all).map(|text| ("Finality p99", text)));
        lines.extend(latencies(&giant).map(|text| ("  giant alone", text)));

        let Writes { submitted, finalized, refused, lost, failed, wrong, .. } = self.writes;
        let always = [(submitted, "submitted"), (finalized, "final"), (refused, "refused"), (lost, "lost")];
        let rare = [
            (self.writes.never_accepted, "never accepted"),
            (self.writes.set_aside, "waiting for a repair"),
            (self.writes.unresolved, "unresolved"),
        ];
        lines.push(("Writes", counts(&always, &rare)));
        let outcomes = [(finalized - failed, "succeeded"), (failed, "failed"), (wrong, "against the books")];
        let rare =
            [(self.writes.unchecked, "unchecked"), (self.other_currency_writes, "in a second currency")];
        lines.push(("  outcomes", counts(&outcomes, &rare)));
        let Reads { checked, wrong, refused, unanswered, unchecked } = self.reads;
        let always = [(checked, "checked"), (wrong, "wrong"), (refused, "refused")];
        lines.push(("Reads", counts(&always, &[(unanswered, "unanswered"), (unchecked, "unchecked")])));
        if let (Some(memory), Some(disk)) = (self.peak_rss_bytes, self.peak_disk_bytes) {
            lines.push((
                "Peak per node",
                format!("{} of memory, {} of disk", HumanBytes(memory), HumanBytes(disk)),
            ));
        }
        lines
    }
}

fn latencies(figures: &[(Option<f64>, &str)]) -> Option<String> {
    let parts: Vec<String> =
        figures.iter().filter_map(|(ms, when)| Some(format!("{:.2} s {when}", (*ms)? / 1000.0))).collect();
    (!parts.is_empty()).then(|| parts.join(", "))
}

fn counts(always: &[(u64, &str)], unless_zero: &[(u64, &str)]) -> String {
    let shown = always.iter().chain(unless_zero.iter().filter(|(count, _)| *count > 0));
    shown.map(|(count, what)| format!("{} {what}", HumanCount(*count))).collect::<Vec<_>>().join(", ")
}
