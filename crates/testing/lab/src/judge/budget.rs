//! Checks each node's time on each block, and counts by kind what a fault excuses.

use crate::{
    record::Micros,
    report::{BlockPoint, Check, Excused, Report},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};
use stepwise_types::{Height, quorum};

/// A node that gave no answer may lack the blocks from so many before that until so many after. A restart
/// forgets its times, and it may then fetch the state in place of the blocks.
const FORGOTTEN_BLOCKS: Height = 10;
const RETURN_BLOCKS: Height = 50;

/// The blocks through which a fault had a node stopped or behind.
pub struct Absence {
    pub node: usize,
    pub blocks: RangeInclusive<Height>,
    /// Whether its process stood still, which the block that it was at work on counts as time.
    pub was_paused: bool,
}

/// What the record shows of nodes' troubles.
#[derive(Default)]
pub struct Budget {
    pub absences: Vec<Absence>,
    /// By node and height, the waits for staging that nodes left out of their time on a block.
    pub recovery_ms: BTreeMap<(usize, Height), f64>,
    /// The blocks that a node ran while it was catching up.
    pub replayed: BTreeSet<(usize, Height)>,
    /// When each node gave no answer at all.
    pub silences: BTreeSet<(usize, Micros)>,
}

/// Why a fault may take a block past the budget on the node that it hit.
#[derive(Clone, Copy, PartialEq)]
enum Excuse {
    Paused,
    Replayed,
    Restaged,
}

impl Budget {
    /// A node's whole time on a block, given what it told.
    pub fn spent_ms(&self, node: usize, height: Height, work_ms: f64) -> f64 {
        work_ms + self.recovery_ms.get(&(node, height)).unwrap_or(&0.0)
    }

    /// Every block over the budget is counted. It fails the run unless each slow node has an excuse, and a quorum
    /// could do without those that were slow at the block's own work.
    pub fn check_times(&self, blocks: &[BlockPoint], report: &mut Report) {
        let (paused, budget_ms) = (self.paused_in(blocks), report.budget_ms as f64);
        for BlockPoint { height, work_ms, .. } in blocks {
            let nodes = work_ms.len();
            if work_ms.iter().all(Option::is_none) && !(0..nodes).all(|node| self.is_away(node, *height)) {
                report.fail(Check::Coverage, format!("no node told its time on block {height}"));
            }
            let timed = work_ms.iter().enumerate().filter_map(|(node, ms)| Some((node, (*ms)?)));
            let slow = Vec::from_iter(timed.filter(|(_, ms)| *ms > budget_ms).map(|(node, ms)| {
                let key = (node, *height);
                let excuses = [
                    (Excuse::Restaged, ms - self.spent_ms(node, *height, 0.0) <= budget_ms),
                    (Excuse::Paused, paused.contains(&key)),
                    (Excuse::Replayed, self.replayed.contains(&key)),
                ];
                let excuse = excuses.into_iter().find(|(_, holds)| *holds && self.is_away(node, *height));
                (node, ms, excuse.map(|(excuse, _)| excuse))
            }));
            let at_work = slow.iter().filter(|(.., excuse)| *excuse != Some(Excuse::Restaged)).count();
            let are_few = at_work <= nodes.saturating_sub(quorum(nodes)).max(1);
            let blamed = slow.iter().filter(|(.., excuse)| !are_few || excuse.is_none());
            report.over_budget_blocks += u64::from(!slow.is_empty());
            if let Some((node, ms, _)) = blamed.max_by(|a, b| a.1.total_cmp(&b.1)) {
                report.fail(Check::Budget, format!("node {node} spent {ms:.0} ms on block {height}"));
                continue;
            }
            report.over_budget_explained += u64::from(!slow.is_empty());
            let Excused { paused_blocks, replayed_blocks, restaged_blocks, .. } = &mut report.excused;
            for excuse in slow.iter().filter_map(|(.., excuse)| *excuse) {
                match excuse {
                    Excuse::Paused => *paused_blocks += 1,
                    Excuse::Replayed => *replayed_blocks += 1,
                    Excuse::Restaged => *restaged_blocks += 1,
                }
            }
        }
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
        self.absences.iter().any(|it| it.node == node && it.blocks.contains(&height))
    }

    /// A pause falls in one block. It is taken to be the node's slowest of that time.
    fn paused_in(&self, blocks: &[BlockPoint]) -> BTreeSet<(usize, Height)> {
        let slowest = |Absence { node, blocks: heights, .. }: &Absence| {
            let inside = blocks.iter().filter(|block| heights.contains(&block.height));
            let timed = inside.filter_map(|block| Some((block.height, (*block.work_ms.get(*node)?)?)));
            timed.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(height, _)| (*node, height))
        };
        self.absences.iter().filter(|it| it.was_paused).filter_map(slowest).collect()
    }
}
