//! The closing report of `load` and `demo`.

mod text;

pub use stepwise_offline::report::Spread;

use serde::Serialize;
use std::{collections::BTreeMap, fmt::Display, time::Duration};
use stepwise_timekeeper::Absence;
use stepwise_types::{Hash, Height, Progress};

/// The problems of each kind that a report spells out. The rest are only counted.
const LISTED_PROBLEMS: usize = 10;

/// What a run measured. A field is null if the run could not measure it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether every check held.
    pub passed: bool,
    /// That of the first of `migrations`. If there is none, the first block of the run with new code.
    pub enactment_height: Option<Height>,
    /// That of the first migration.
    pub finish_height: Option<Height>,
    /// Those of the first migration.
    pub migration_seconds: Option<f64>,
    /// Those of the first migration. If there is none, the counters at the last block.
    pub items: Progress,
    /// Each migration that was open in a block of the run, in order.
    pub migrations: Vec<Migration>,
    /// Wall time for a block, over every node and block. It has the wait for staging.
    pub block_ms: Option<Spread>,
    /// The most that a node may spend on a block.
    pub budget_ms: u64,
    /// Blocks on which some node passed the budget.
    pub over_budget_blocks: u64,
    /// Those of them on which each slow node has an excuse.
    pub over_budget_explained: u64,
    /// The same as `over_budget_blocks`, which left some waits out in 0.7.0 and 0.8.0.
    pub over_budget_with_waits: u64,
    /// Each time that a node came back from a fault.
    pub returns: Vec<Return>,
    /// What would have failed the run, but for a fault or the operators.
    pub excused: Excused,
    /// What the books took on the chain's word.
    pub unjudged: Unjudged,
    /// From a transaction's scheduled send until a node showed its block as final.
    pub finality_ms: Finality,
    /// The run's own transactions.
    pub writes: Writes,
    /// The run's reads.
    pub reads: Reads,
    /// Whether the nodes gave one header, and so one root, for each height. It takes two nodes.
    pub roots_agree: Option<bool>,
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

/// What a run saw of one migration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Migration {
    /// Its first block, unless that came before the run.
    pub enactment_height: Option<Height>,
    /// The first block after which no old item was stored.
    pub finish_height: Option<Height>,
    /// Whether it undoes a provisional upgrade.
    pub is_return: bool,
    /// The first block of the return that undid it, if one did.
    pub return_height: Option<Height>,
    /// From the timestamp of the block before the enactment to that of the finish.
    pub migration_seconds: Option<f64>,
    /// Its counters at the finish, or else at its last block in the run.
    pub items: Progress,
    /// The ledger root at the finish height.
    pub ledger_root: Option<Hash>,
    /// The 99th percentile of the time to finality in its blocks.
    pub finality_p99_ms: Option<f64>,
    /// The same in its worst 10 blocks in a row, or in all if it had fewer.
    pub worst_window_p99_ms: Option<f64>,
    /// The same for the giant account's transactions alone.
    pub giant_worst_window_p99_ms: Option<f64>,
}

/// How a node came back from a fault, or from several with no time to catch up between them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Return {
    /// Its place in `nodes`.
    pub node: usize,
    /// The latest final block when the fault landed.
    pub height: Height,
    /// How long the fault lasted.
    pub away_seconds: f64,
    /// From its end until the node had caught up, if the run saw that.
    pub back_seconds: Option<f64>,
    /// The most that this may be.
    pub allowed_seconds: f64,
}

impl Return {
    /// Nothing if the fault never ended.
    pub(crate) fn of(
        node: usize,
        Absence { span, height, caught_up, allowed, .. }: &Absence,
    ) -> Option<Self> {
        (span.end < Duration::MAX).then(|| Self {
            node,
            height: *height,
            away_seconds: (span.end - span.start).as_secs_f64(),
            back_seconds: caught_up.map(|time| (time - span.end).as_secs_f64()),
            allowed_seconds: allowed.as_secs_f64(),
        })
    }
}

/// What a run let pass, by kind. A block counts once for each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Excused {
    /// Blocks over the budget in which the node's process was paused: one for each pause at most.
    pub paused_blocks: u64,
    /// Blocks over the budget only by their wait for staging, before the node was back from a fault.
    pub restaged_blocks: u64,
    /// Blocks that a node did not show or time while a known fault had it away.
    pub skipped_in_fault: u64,
    /// The same around a time when it gave no answer.
    pub skipped_in_silence: u64,
    /// Transactions that did not run, and need an item that was parked until they expired or the run ended.
    pub on_parked_account: u64,
    /// Those whose signer was removed.
    pub of_removed_member: u64,
    /// Those that were accepted, and expired under the operators' hold.
    pub expired_under_hold: u64,
    /// Those that were never accepted, and given up under it.
    pub refused_under_hold: u64,
}

/// What Marrow's rules do not predict, so that a run cannot show it to be right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Unjudged {
    /// Postings of calls that the books do not know, of the operators' calls and of corrections.
    pub postings_of_calls: u64,
    /// Postings that nobody asked for: those of scheduled calls and of conversions.
    pub postings_of_rules: u64,
    /// Calls that the module's own rules refused, by reason.
    pub refusals: BTreeMap<String, u64>,
}

impl Unjudged {
    /// Reasons may quote amounts, so only the first few are kept apart.
    pub(crate) fn add_refusal(&mut self, reason: &str) {
        let has_room = self.refusals.len() < LISTED_PROBLEMS || self.refusals.contains_key(reason);
        *self.refusals.entry(if has_room { reason } else { "other reasons" }.to_owned()).or_default() += 1;
    }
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
    /// They did not run, and need a parked item or expired under the operators' hold.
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
    /// All its waits for staging.
    pub recovery_ms: f64,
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
    /// The chain took every transaction that was offered.
    Capacity,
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

    /// Fails the run for something that was not checked, unless a wrong answer has failed it and explains the gap.
    pub(crate) fn fail_unchecked(&mut self, detail: impl Display) {
        if self.problems.iter().all(|problem| problem.check != Check::Answers) {
            self.fail(Check::Coverage, detail);
        }
    }
}
