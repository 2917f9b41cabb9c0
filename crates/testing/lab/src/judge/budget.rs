//! Takes each node's times and faults to the timekeeper, and reports its verdicts.

use crate::{
    record::{Fault, Micros, Start},
    report::{BlockPoint, Check, Report, Return},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    time::Duration,
};
use stepwise_timekeeper::{self as timekeeper, Breach, Chain, Charge, FaultKind, Log, Spent, Standing};
use stepwise_types::{Height, quorum};

/// A node that gave no answer may lack the blocks from so many before that until so many after. A restart
/// forgets its times, and it may then fetch the state in place of the blocks.
const FORGOTTEN_BLOCKS: Height = 10;
const RETURN_BLOCKS: Height = 50;

/// A fault of which only the blocks are known, from the last before it until the node had caught up.
pub struct Away {
    pub node: usize,
    pub blocks: RangeInclusive<Height>,
    pub was_paused: bool,
}

/// What the record shows of nodes' troubles.
#[derive(Default)]
pub struct Budget {
    /// All the faults of the run, if somebody has listed them.
    pub faults: Option<Vec<Fault>>,
    pub aways: Vec<Away>,
    /// The largest state that any node has shown, which bounds a download.
    pub state_bytes: u64,
    /// By node and height, the waits for staging.
    pub recovery_ms: BTreeMap<(usize, Height), f64>,
    /// When each node gave no answer at all.
    pub silences: BTreeSet<(usize, Micros)>,
    /// By node, what it showed of itself, and the faults that this suggests.
    logs: BTreeMap<usize, Log>,
    /// The blocks through which listed faults had each node away, once the times are checked.
    absences: Vec<(usize, RangeInclusive<Height>)>,
}

impl Budget {
    /// Takes one look at a node. `standing` is absent if it gave no answer.
    pub fn see(&mut self, node: usize, span: Range<Micros>, standing: Option<Standing>, is_troubled: bool) {
        let log = self.logs.entry(node).or_default();
        let span = Duration::from_micros(span.start)..Duration::from_micros(span.end);
        if is_troubled {
            // Nothing shows whether it has kept its disk.
            log.suffer(FaultKind::DataLoss, span.clone());
        }
        if let Some(standing) = standing {
            log.see(span, standing);
        }
    }

    /// The node's height at the first look that was taken after `time` and found it serving.
    pub fn height_after(&self, node: usize, time: Micros) -> Option<Height> {
        let mut later = self.logs.get(&node)?.since(Duration::from_micros(time));
        Some(later.find(|it| it.standing.serves)?.standing.height)
    }

    /// Judges every node, and fills in its time on each of `blocks`. `told` gives a node's own work on a block in
    /// milliseconds, and when it said so.
    pub fn check_times(
        &mut self,
        start: &Start,
        chain: &Chain,
        told: impl Fn(usize, Height) -> Option<(f64, Micros)>,
        blocks: &mut [BlockPoint],
        report: &mut Report,
    ) {
        let (nodes, mut charges) = (start.nodes.len(), BTreeMap::new());
        for node in 0..nodes {
            let spent = |&BlockPoint { height, .. }: &BlockPoint| {
                let ((work_ms, at), wait_ms) = (told(node, height)?, self.recovery_ms.get(&(node, height)));
                let [work, wait] = [work_ms, *wait_ms.unwrap_or(&0.0)].map(|ms| seconds(ms / 1000.0));
                Some(Spent { height, told_at: Duration::from_micros(at), work, wait })
            };
            let mut log = self.log_of(node, start, chain);
            log.may_download(self.state_bytes);
            log.blocks.extend(blocks.iter().filter_map(spent));
            let verdict = timekeeper::judge(chain, &log);
            for breach in verdict.breaches {
                let check = match breach {
                    Breach::Overrun { .. } | Breach::FellBehind { .. } => Check::Budget,
                    Breach::Late { .. } => Check::Recovery,
                    Breach::ActedBehind { .. } => Check::Answers,
                };
                report.fail(check, format!("node {node} {breach}"));
            }
            for absence in &verdict.absences {
                let last = absence.caught_up.map_or(Height::MAX, |time| chain.tip_at(time) + 1);
                let is_listed = self.faults.is_some() || self.aways.iter().any(|it| it.node == node);
                self.absences.extend(is_listed.then_some((node, absence.height..=last)));
                report.returns.extend(self.aways.is_empty().then(|| Return::of(node, absence)).flatten());
            }
            charges.extend(verdict.blocks.into_iter().map(|it| ((it.spent.height, node), it)));
        }
        report.returns.sort_by_key(|it| it.height);
        for BlockPoint { height, work_ms, .. } in blocks {
            let charged = Vec::from_iter((0..nodes).map(|node| charges.get(&(*height, node))));
            *work_ms = charged.iter().map(|it| it.map(|it| it.time.as_nanos() as f64 / 1e6)).collect();
            if work_ms.iter().all(Option::is_none) && !(0..nodes).all(|node| self.is_away(node, *height)) {
                report.fail(Check::Coverage, format!("no node told its time on block {height}"));
            }
            let count = |charge| charged.iter().flatten().filter(|it| it.charge == charge).count();
            let [catching_up, paused, overruns] =
                [Charge::CatchingUp, Charge::Paused, Charge::Overrun].map(count);
            report.over_budget_blocks += u64::from(catching_up + paused + overruns > 0);
            report.over_budget_with_waits = report.over_budget_blocks;
            report.excused.restaged_blocks += catching_up as u64;
            if paused > nodes.saturating_sub(quorum(nodes)).max(1) {
                let ms = work_ms.iter().flatten().copied().fold(0.0, f64::max);
                let detail = format!(
                    "{paused} nodes were too slow for a quorum: one spent {ms:.0} ms on block {height}"
                );
                report.fail(Check::Budget, detail);
            } else if overruns == 0 {
                report.over_budget_explained += u64::from(catching_up + paused > 0);
                report.excused.paused_blocks += paused as u64;
            }
        }
    }

    /// A node's log with the listed faults. Only without a list does it keep those that the record suggests.
    fn log_of(&self, node: usize, start: &Start, chain: &Chain) -> Log {
        let aways = Vec::from_iter(self.aways.iter().filter(|it| it.node == node));
        let mut log = self.logs.get(&node).filter(|_| aways.is_empty()).cloned().unwrap_or_default();
        if let Some(faults) = &self.faults {
            let in_run = |unix| seconds(unix).saturating_sub(Duration::from_micros(start.began.unwrap_or(0)));
            log.faults.clear();
            for fault in faults.iter().filter(|it| it.node == start.nodes[node]) {
                log.suffer(fault.kind, in_run(fault.from)..fault.until.map_or(Duration::MAX, in_run));
            }
        }
        for Away { blocks, was_paused, .. } in aways {
            // The tester has said when the node was back, and not how long it stood still.
            let at = |height| chain.final_at(height).unwrap_or(Duration::MAX);
            let (from, back) = (at(*blocks.start()), at(*blocks.end()));
            let (from, back) =
                (from.saturating_sub(Duration::from_nanos(1)), back.saturating_sub(Duration::from_nanos(1)));
            log.suffer(if *was_paused { FaultKind::UntimedPause } else { FaultKind::Outage }, from..back);
            log.see(back..back, Standing { height: *blocks.end() + 1, serves: true, votes: None });
        }
        log
    }

    /// A node that skips blocks hides its time on them, so only a fault excuses that. `final_at` gives when a
    /// block of the run was first shown. True if all are excused.
    pub fn check_skipped(
        &self,
        node: usize,
        heights: impl Iterator<Item = Height>,
        final_at: impl Fn(Height) -> Option<Micros>,
        report: &mut Report,
    ) -> bool {
        let mut blamed = Vec::new();
        for height in heights {
            let from = final_at(height.saturating_sub(RETURN_BLOCKS)).unwrap_or(0);
            let until = final_at(height + FORGOTTEN_BLOCKS).unwrap_or(Micros::MAX).max(from);
            if self.is_away(node, height) {
                report.excused.skipped_in_fault += 1;
            } else if self.silences.range((node, from)..=(node, until)).next().is_some() {
                report.excused.skipped_in_silence += 1;
            } else {
                blamed.push(height);
            }
        }
        if let [first, ..] = blamed[..] {
            let count = blamed.len();
            let detail =
                format!("node {node} told no time on {count} blocks from {first} on, and no fault shows why");
            report.fail(Check::Budget, detail);
        }
        blamed.is_empty()
    }

    pub fn is_away(&self, node: usize, height: Height) -> bool {
        self.absences.iter().any(|(away, blocks)| *away == node && blocks.contains(&height))
    }
}

/// A record may hold any number.
fn seconds(count: f64) -> Duration {
    Duration::try_from_secs_f64(count.max(0.0)).unwrap_or(Duration::MAX)
}
