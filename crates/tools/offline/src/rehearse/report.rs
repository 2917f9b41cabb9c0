//! What a rehearsal found.

use super::{RehearseOptions, Returned, Wait};
use crate::{
    Change, Converted, Findings, Money, Overruled, Played, Review,
    compare::show_changes,
    report::{Spread, counters, show_not_covered, show_verdict},
};
use indicatif::{DecimalBytes, HumanCount};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use stepwise_types::{Hash, Height, Progress, governance::Ceiling};

/// What a large account's owner is promised. Its payments expire after 50 blocks.
const MAX_WAIT_BLOCKS: u64 = 10;

/// The report of [`rehearse`](super::rehearse).
#[derive(Clone, Debug, Serialize)]
pub struct Rehearsal {
    /// Whether every check held.
    pub passed: bool,
    /// The checks that did not.
    pub problems: Vec<String>,
    /// What may go wrong live, though it failed no check here.
    pub warnings: Vec<String>,
    /// What a pass says nothing about.
    pub not_covered: Vec<String>,
    /// The rehearsed module.
    pub code_hash: Hash,
    /// The threads that ran the blocks.
    pub threads: usize,
    /// The least time between two live blocks.
    pub block_time_ms: u64,
    /// The wall time that one block may take.
    pub budget_ms: u64,
    /// The validators' trial, if this upgrade gets one.
    pub trial: Option<super::TrialOutlook>,
    /// H: the block after the snapshot.
    pub enactment_height: Height,
    /// F, if it came.
    pub finish_height: Option<Height>,
    /// The blocks that ran.
    pub blocks: u64,
    /// A projection of their live time, at one block in each slot, if no validator is slower than this machine.
    pub migration_seconds: f64,
    /// The same if one needs twice as long for everything. This is the figure to plan with.
    pub planning_seconds: f64,
    /// The same on a bad day: a quarter of the validators are away too, and others crash at H and restart 30 s later.
    pub bad_day_seconds: f64,
    /// The percent of the rehearsed traffic for which those hold. It is 100 unless the headroom is thin.
    pub planning_traffic_percent: u32,
    /// How many times as long as this machine a validator may need, and still carry the traffic, if there was any.
    pub headroom: Option<f64>,
    /// What they and their staging took here, with no idle time.
    pub work_seconds: f64,
    /// The counters after the last block.
    pub items: Progress,
    /// The wall time of a block: sweep, signatures, execution and synced commit.
    pub block_ms: Spread,
    /// The blocks that took longer than the budget.
    pub over_budget_blocks: u64,
    /// The slowest block.
    pub worst_block: BlockCost,
    /// The most steps that were seen to fit in the budget.
    pub ceiling_to_propose: Ceiling,
    /// In a fold, the large account that kept its payments waiting longest.
    pub longest_wait: Option<Wait>,
    /// What became of the calls.
    pub writes: Writes,
    /// What became of the scheduled ones.
    pub scheduled: super::Scheduled,
    /// What the traffic weighs after the upgrade. Null if there was none, or the migration did not finish.
    pub fit: Option<super::Fit>,
    /// How the old and the new logic's answers compare.
    pub reads: Reads,
    /// The calls that both were to run.
    pub outcomes: Outcomes,
    /// What the script's lines did.
    pub script: Option<Played>,
    /// How the two modules' schemas differ, and what the examples show.
    pub review: Review,
    /// The records that were compared field by field.
    pub records_compared: u64,
    /// The stored fields that have neither their old value nor the declared one.
    pub different_fields: Findings,
    /// The records that break an invariant, before or after the traffic.
    pub broken_invariants: Findings,
    /// The queries that the two answer differently.
    pub different_answers: Findings,
    /// The rows that the two export differently.
    pub different_rows: Findings,
    /// The compared calls that end differently under the two.
    pub different_outcomes: Findings,
    /// Every difference by its kind. Accepted ones are in none of the lists above.
    pub changes: BTreeMap<String, Change>,
    /// The fields that only the new logic gives, and how often.
    pub added_fields: BTreeMap<String, u64>,
    /// The totals before H and after the last block, and what calls changed. Absent if F did not come.
    #[serde(flatten)]
    pub money: Option<Money>,
    /// For a module that converts to the snapshot's own layout: what the chain would use that conversion for.
    pub overruled: Option<Overruled>,
    /// The calls on which the new logic trapped, ran out of gas, or broke a rule of the host.
    pub traps: Findings,
    /// The one-shot conversion: totals, and the heaviest and failing items.
    #[serde(rename = "offline")]
    pub conversion: Converted,
    /// Whether that conversion, followed by the same calls, ends in the same receipts and root.
    pub offline_root_matches: bool,
    /// The ledger root at F.
    pub ledger_root: Option<Hash>,
    /// The most memory that this process held while blocks ran, where the system tells.
    pub peak_rss_bytes: Option<u64>,
    /// The state on disk before H.
    pub disk_bytes_before: u64,
    /// A projection of the most that a validator holds, apart from its history from before H.
    pub peak_disk_bytes: u64,
    /// What the upgrade needs of that disk beside room for the state.
    pub disk: super::DiskOutlook,
    /// Every block, in order.
    pub costs: Vec<BlockCost>,
    /// The return that followed, if the upgrade was provisional.
    #[serde(rename = "return")]
    pub returned: Option<Returned>,
}

/// What one block cost.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BlockCost {
    /// Its height.
    pub height: Height,
    /// What counts against the budget: the times below, but for staging.
    pub total_ms: f64,
    /// Adopting its steps, and sweeping those that were not staged.
    pub sweep_ms: f64,
    /// Staging in the idle time of its slot.
    pub staging_ms: f64,
    /// Checking as many signatures as it has, as a voter does.
    pub signatures_ms: f64,
    /// Its calls and its roots.
    pub execution_ms: f64,
    /// Making it durable.
    pub commit_ms: f64,
    /// The sweep steps in its header.
    pub steps: u32,
    /// The items that it converted.
    pub items: u64,
    /// Its transactions.
    pub transactions: u64,
    /// The account at which its sweep began.
    pub first_account: Option<String>,
    /// The account at which its sweep stopped.
    pub last_account: Option<String>,
}

/// Counts of calls.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Writes {
    /// Sent by the traffic.
    pub submitted: u64,
    /// Run in a block, with either outcome.
    #[serde(rename = "final")]
    pub finalized: u64,
    /// Of those, the ones that failed, such as overdrafts.
    pub failed: u64,
    /// Set aside for a parked item, or turned away because blocks could not keep up.
    pub refused: u64,
    /// Still waiting after the last block.
    pub pending: u64,
}

/// Counts of queries.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Reads {
    /// Put to both the old and the new logic.
    pub checked: u64,
    /// Answered differently.
    pub wrong: u64,
    /// Refused by the new logic, because their item does not convert.
    pub refused: u64,
}

/// Counts of the calls whose outcomes under the old and the new logic were to be compared.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Outcomes {
    /// The first calls of the traffic.
    pub sampled: u64,
    /// Of those, the recorded ones.
    pub recorded: u64,
    /// Of those sampled, the ones that both ran. The others need a parked item.
    pub compared: u64,
    /// Recorded calls that were passed over, because their signer is no member in the snapshot.
    pub of_strangers: u64,
}

impl Outcomes {
    /// Why the calls that the caller asked for have shown nothing.
    pub(super) fn problem(&self, options: &RehearseOptions, has_parked: bool) -> Option<String> {
        let has_traffic = options.rate > 0 || options.recorded.is_some();
        let cause = if options.recorded.is_some() && self.recorded == 0 {
            "no recorded call was compared: the node has none after the snapshot from any of its members"
        } else if has_traffic && self.sampled == 0 {
            "no call was compared: no member owns an account. `--rate 0` rehearses the conversion alone"
        } else if has_traffic && self.compared == 0 {
            "no call was compared: each needs an account that is parked, or too large to convert at once"
        } else if self.compared < self.sampled && !has_parked {
            "some calls were not compared: they do not fit a block, or need a large account that `prepare` does not name"
        } else {
            return None;
        };
        Some(cause.to_owned())
    }

    pub(super) fn warnings(self) -> impl Iterator<Item = String> {
        let Self { sampled, compared, of_strangers, .. } = self;
        let waiting = sampled - compared;
        let warnings = [
            (sampled == 0).then(|| "no call was tried on the new code".to_owned()),
            (waiting > 0).then(|| format!("calls not compared, as they would have to wait: {waiting}")),
            (of_strangers > 0).then(|| {
                format!("recorded calls left out, as their signer joined after the snapshot: {of_strangers}")
            }),
        ];
        warnings.into_iter().flatten()
    }
}

/// The checks that did not hold. `disagreement` is how the offline reference differs, if it does.
pub fn problems(report: &Rehearsal, disagreement: Option<String>) -> Vec<String> {
    let Rehearsal { items: Progress { phase, parked, .. }, over_budget_blocks, budget_ms, .. } = *report;
    let refused = report.writes.refused;
    let others = [
        phase
            .is_open()
            .then(|| format!("the migration does not finish: it ends in {phase}, with {parked} parked")),
        report.different_fields.problem("stored fields that differ"),
        report.broken_invariants.problem("records that break an invariant"),
        report.script.as_ref().and_then(Played::problem),
        report.different_answers.problem("answers that differ"),
        report.different_rows.problem("exported rows that differ"),
        report.different_outcomes.problem("calls that end differently"),
        report.traps.problem("calls that trap, or that the host fails"),
        disagreement,
        (over_budget_blocks > 0)
            .then(|| format!("blocks over the budget of {budget_ms} ms: {over_budget_blocks}")),
        report.longest_wait.as_ref().filter(|wait| wait.blocks > MAX_WAIT_BLOCKS).map(|wait| {
            format!("account {:?} waits {} blocks, so its payments may expire", wait.account, wait.blocks)
        }),
        (refused > 0 && !phase.is_open())
            .then(|| format!("calls refused because blocks did not keep up: {refused}")),
    ];
    report
        .conversion
        .problems()
        .into_iter()
        .chain(others.into_iter().flatten())
        .chain(report.scheduled.problems())
        .chain(report.review.sentences())
        .chain(report.returned.iter().flat_map(|it| it.problems.clone()))
        .collect()
}

impl fmt::Display for Rehearsal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { blocks, block_time_ms, budget_ms, threads, over_budget_blocks, .. } = self;
        let Spread { p50, p99, max } = self.block_ms;
        let finish = self.finish_height.map_or("no F".to_owned(), |height| format!("F = {height}"));
        writeln!(f, "rehearsed code {} on {threads} threads", self.code_hash)?;
        writeln!(f, "  blocks       {blocks}: H = {}, {finish}", self.enactment_height)?;
        if let Some(headroom) = self.headroom {
            writeln!(
                f,
                "  headroom     the traffic fits if no validator needs over {headroom:.1} times as long as this machine"
            )?;
        }
        self.trial.iter().try_for_each(|trial| write!(f, "{trial}"))?;
        let (best, planned) = (self.migration_seconds, self.planning_seconds);
        write!(f, "  time         plan for {planned:.0} s, with a validator half as fast as this machine")?;
        match self.planning_traffic_percent {
            100 => writeln!(f)?,
            percent => writeln!(f, ", and ONLY {percent}% of this traffic")?,
        }
        writeln!(
            f,
            "               {:.0} s on a bad day, when others are away or restart too",
            self.bad_day_seconds
        )?;
        writeln!(
            f,
            "               {best:.0} s at best, with none slower; all projected at {block_time_ms} ms a block"
        )?;
        writeln!(f, "  items        {}", counters(&self.items))?;
        writeln!(
            f,
            "  block time   p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms; {over_budget_blocks} over {budget_ms} ms"
        )?;
        writeln!(f, "  worst block  {}", self.worst_block)?;
        if let Some(steps) = self.ceiling_to_propose.steps {
            writeln!(f, "  ceiling      propose {steps} steps a block")?;
        }
        if let Some(Wait { account, blocks }) = &self.longest_wait {
            writeln!(f, "  longest wait {blocks} blocks, for the payments of account {account:?}")?;
        }
        let Writes { submitted, finalized, failed, refused, pending } = self.writes;
        let [submitted, finalized, failed, refused, pending] =
            [submitted, finalized, failed, refused, pending].map(HumanCount);
        writeln!(
            f,
            "  writes       {submitted} sent: {finalized} final ({failed} failed), {refused} refused, {pending} pending"
        )?;
        self.fit.iter().try_for_each(|fit| write!(f, "{fit}"))?;
        self.scheduled.fmt(f)?;
        let [checked, wrong, refused] =
            [self.reads.checked, self.reads.wrong, self.reads.refused].map(HumanCount);
        writeln!(
            f,
            "  reads        {checked} compared, old logic against new: {wrong} differ, {refused} refused"
        )?;
        let Outcomes { sampled, recorded, compared, .. } = self.outcomes;
        let [sampled, recorded, compared, differ] =
            [sampled, recorded, compared, self.different_outcomes.count].map(HumanCount);
        writeln!(
            f,
            "  outcomes     {compared} compared, of the first {sampled} calls ({recorded} recorded): {differ} differ"
        )?;
        let [records, differ] = [self.records_compared, self.different_fields.count].map(HumanCount);
        writeln!(f, "  records      {records} compared field by field: {differ} fields differ")?;
        if let Some(Played { compared, added, calls, .. }) = &self.script {
            writeln!(
                f,
                "  script       {compared} lines compared, and {added} that only the new code knows"
            )?;
            for (name, endings) in calls {
                writeln!(
                    f,
                    "               {name:?}: {} succeeded, {} failed",
                    endings.succeeded, endings.failed
                )?;
            }
        }
        let [before, peak] = [self.disk_bytes_before, self.peak_disk_bytes].map(DecimalBytes);
        writeln!(f, "  disk         {before} before, {peak} at the peak")?;
        self.disk.fmt(f)?;
        if let Some(bytes) = self.peak_rss_bytes {
            writeln!(f, "  memory       {} at the peak", DecimalBytes(bytes))?;
        }
        if let Some(root) = self.ledger_root {
            let verdict = if self.offline_root_matches { "equal to" } else { "NOT equal to" };
            writeln!(f, "  ledger root  {root}, {verdict} the offline migration's")?;
        }
        if let Some(heavy) = self.conversion.heaviest.first() {
            let (bytes, weight) = (HumanCount(heavy.bytes), HumanCount(heavy.weight));
            writeln!(
                f,
                "  heaviest     account {:?}, {}: {bytes} bytes, weight {weight}",
                heavy.account, heavy.item
            )?;
        }
        if let Some(Overruled { repaired, .. }) = self.overruled {
            writeln!(
                f,
                "  repairs      {} that no enacted module converts, and nothing else",
                HumanCount(repaired)
            )?;
        }
        write!(f, "{}", self.review)?;
        for (field, count) in &self.added_fields {
            writeln!(f, "  new field    {field:?}: {}", HumanCount(*count))?;
        }
        match &self.money {
            Some(money) => write!(f, "{money}")?,
            None => write!(f, "{}", self.conversion.totals)?,
        }
        self.conversion.failing.show(f, "items that do not convert")?;
        self.different_fields.show(f, "stored fields that differ")?;
        self.broken_invariants.show(f, "records that break an invariant")?;
        self.different_answers.show(f, "answers that differ")?;
        self.different_rows.show(f, "exported rows that differ")?;
        self.different_outcomes.show(f, "calls that end differently")?;
        self.traps.show(f, "calls that trap, or that the host fails")?;
        show_changes(f, &self.changes)?;
        self.returned.iter().try_for_each(|returned| write!(f, "{returned}"))?;
        show_not_covered(f, &self.not_covered)?;
        self.warnings.iter().try_for_each(|warning| writeln!(f, "WARNING: {warning}"))?;
        show_verdict(f, &self.problems)
    }
}

impl fmt::Display for BlockCost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, total_ms, sweep_ms, signatures_ms, execution_ms, commit_ms, steps, .. } = self;
        let (items, transactions) = (HumanCount(self.items), HumanCount(self.transactions));
        write!(f, "{height}, {total_ms:.0} ms: sweep {sweep_ms:.0} ({steps} steps, {items} items), ")?;
        write!(
            f,
            "signatures {signatures_ms:.0}, execution {execution_ms:.0} ({transactions} calls), commit {commit_ms:.0}"
        )?;
        match (&self.first_account, &self.last_account) {
            (Some(first), Some(last)) if first == last => write!(f, "; inside account {first:?}"),
            (Some(first), Some(last)) => write!(f, "; from account {first:?} to {last:?}"),
            (Some(first), None) => write!(f, "; from account {first:?} to the end"),
            _ => Ok(()),
        }
    }
}
