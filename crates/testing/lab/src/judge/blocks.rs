//! Checks on headers: agreement, permanence, enactment, the counters and the budget.

use super::{
    budget::Budget,
    decisions::{Decisions, authorized},
    migrations::report_migrations,
};
use crate::{
    record::{Micros, Shown, Start},
    report::{BlockPoint, Check, NodeCoverage, Report, Spread},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::RangeInclusive,
    time::Duration,
};
use stepwise_timekeeper::Chain;
use stepwise_types::{
    Hash, Header, Height, Phase, Progress,
    governance::{Mode, Upgrade},
};

/// What the nodes showed, by height.
#[derive(Default)]
pub struct Blocks {
    heights: BTreeMap<Height, Seen>,
    pub decisions: Decisions,
    pub locked_in: Vec<Upgrade>,
    pub block_times: Vec<stepwise_types::BlockTimeChange>,
    /// One for each record, in order. One URL may be another node in each.
    watches: Vec<Watch>,
    /// Whether two headers were given for one height.
    split: bool,
}

/// What one machine asked of its nodes. What they told another does not make up for what they left out here.
#[derive(Default)]
struct Watch {
    nodes: Vec<usize>,
    after: Height,
    end: Option<Height>,
    timed: BTreeSet<(usize, Height)>,
    shown: BTreeSet<(usize, Height)>,
    /// The nodes that the tester has said may be down.
    down: BTreeSet<usize>,
}

impl Watch {
    /// Its last block, if it asked `node`, which showed neither that nor one that is linked to it in `blocks`.
    fn missed_end(&self, node: usize, blocks: &Blocks) -> Option<Height> {
        let end = self.end.filter(|end| self.after < *end)?;
        let is_shown = self.shown.range((node, end)..=(node, blocks.last_linked_to(end))).next().is_some();
        (self.nodes.contains(&node) && !self.down.contains(&node) && !is_shown).then_some(end)
    }

    fn lacks(&self, node: usize, height: Height) -> bool {
        let is_asked = height > self.after && self.end.is_none_or(|end| height <= end);
        is_asked && self.nodes.contains(&node) && !self.timed.contains(&(node, height))
    }
}

struct Seen {
    /// The first that any node gave.
    header: Header,
    first_at: Option<Micros>,
    by_node: BTreeMap<usize, Sighting>,
}

struct Sighting {
    header: Header,
    work_ms: Option<f64>,
    /// When the node first told that.
    told_at: Micros,
}

impl Blocks {
    /// Begins a record, which watched `nodes` after block `after`.
    pub fn begin_record(&mut self, nodes: Vec<usize>, after: Height) {
        self.watches.push(Watch { nodes, after, ..Watch::default() });
    }

    /// Lets a node be down at the end of the latest record, or of every one.
    pub fn let_be_down(&mut self, node: usize, is_for_all: bool) {
        let count = if is_for_all { self.watches.len() } else { 1 };
        self.watches.iter_mut().rev().take(count).for_each(|watch| _ = watch.down.insert(node));
    }

    pub fn end_record(&mut self, height: Height) {
        self.watches.last_mut().into_iter().for_each(|watch| watch.end = Some(height));
    }

    /// The last block of the run, if every record has its end.
    pub fn end(&self) -> Option<Height> {
        self.watches.iter().try_fold(0, |last, watch| Some(watch.end?.max(last)))
    }

    /// Whether no block among these, as far as nodes showed them, lies outside a migration. The first must be shown.
    pub fn has_migration_open(&self, heights: RangeInclusive<Height>) -> bool {
        self.heights.contains_key(heights.start())
            && self.heights.range(heights).all(|(_, seen)| seen.header.migration.phase.is_open())
    }

    /// The code that ran in a block.
    pub fn code_at(&self, height: Height) -> Option<Hash> {
        Some(self.heights.get(&height)?.header.code_hash)
    }

    /// Whether a migration was open in this block, which other code took over before it had finished.
    pub fn was_repaired_after(&self, height: Height) -> bool {
        let mut headers = self.heights.range(height..).map(|(_, seen)| &seen.header);
        let is_other = |header: &Header| Some(header.code_hash) != self.code_at(height);
        self.has_migration_open(height..=height)
            && headers.find(|it| is_other(it) || !it.migration.phase.is_open()).is_some_and(is_other)
    }

    /// The last block that is known to have run `code`.
    pub fn last_with(&self, code: Hash, start: &Start) -> Option<Height> {
        let mut headers = self.heights.values().rev().map(|seen| &seen.header).chain([&start.opening]);
        Some(headers.find(|header| header.code_hash == code)?.height)
    }

    /// Takes a node's word on a block. `at` is absent if it was not asked as soon as the block was final.
    pub fn show(
        &mut self,
        node: usize,
        header: Header,
        work_ms: Option<f64>,
        at: Option<Micros>,
        report: &mut Report,
    ) {
        let height = header.height;
        if let Some(watch) = self.watches.last_mut() {
            watch.timed.extend(work_ms.map(|_| (node, height)));
            watch.shown.insert((node, height));
        }
        let first = || Seen { header: header.clone(), first_at: None, by_node: BTreeMap::new() };
        let seen = self.heights.entry(height).or_insert_with(first);
        seen.first_at = seen.first_at.into_iter().chain(at).min();
        let (root, known) = (header.state_root(), seen.header.state_root());
        match seen.by_node.get_mut(&node) {
            Some(earlier) if earlier.header == header => {
                if earlier.work_ms.is_none() || self.watches.len() > 1 && work_ms > earlier.work_ms {
                    (earlier.work_ms, earlier.told_at) = (work_ms, at.unwrap_or(0));
                }
            }
            Some(earlier) => {
                let before = earlier.header.state_root();
                self.split = true;
                report.fail(
                    Check::Finality,
                    format!("node {node} changed block {height}: root {before}, then {root}"),
                );
            }
            None => {
                if header != seen.header {
                    self.split = true;
                    let detail =
                        format!("node {node} has another block {height}: root {root} against {known}");
                    report.fail(Check::Agreement, detail);
                }
                seen.by_node.insert(node, Sighting { header, work_ms, told_at: at.unwrap_or(0) });
            }
        }
    }

    /// Takes a serving node's answer to a request for the block at `height`.
    pub fn answer(
        &mut self,
        node: usize,
        floor: Height,
        height: Height,
        shown: Shown,
        at: Micros,
        report: &mut Report,
    ) {
        match shown {
            Shown::Final { header, work_ms } if header.height == height => {
                self.show(node, *header, work_ms, Some(at), report);
            }
            Shown::Final { header, .. } => {
                report.fail(Check::Answers, format!("node {node} gave block {} for {height}", header.height));
            }
            Shown::NotYet if height <= floor => {
                report.fail(
                    Check::Finality,
                    format!("node {node} showed block {floor}, and then lacked {height}"),
                );
            }
            Shown::NotYet | Shown::Pruned => {}
        }
    }

    /// When a node first showed the block as final.
    pub fn final_at(&self, height: Height) -> Option<Micros> {
        self.heights.get(&height)?.first_at
    }

    /// Checks each block after the opening against its parent, and fills in the migration's figures.
    pub fn check_chain(&self, start: &Start, end: Height, report: &mut Report) {
        let shown =
            (start.opening.height + 1..=end).map_while(|height| Some(&self.heights.get(&height)?.header));
        let headers = iter::once(&start.opening).chain(shown).filter(|header| header.height >= start.height);
        let returns_at = |height| {
            let terms = self.authorized(start, height);
            terms.is_some_and(|it| (it.mode, it.height) == (Mode::Return, height))
        };
        report_migrations(&Vec::from_iter(headers), returns_at, report);
        let (mut parent, mut is_returning) = (&start.opening, false);
        for height in start.opening.height + 1..=end {
            let Some(Seen { header, .. }) = self.heights.get(&height) else {
                return report.fail(Check::Coverage, format!("no node showed block {height}"));
            };
            if header.parent != parent.hash() {
                report.fail(Check::Finality, format!("block {height} does not follow the block before it"));
            }
            self.check_code(start, parent, header, report);
            let returns = header.code_hash != parent.code_hash && returns_at(height);
            is_returning = returns || is_returning && parent.migration.phase.is_open();
            if is_returning && header.migration.parked > 0 {
                report.fail(Check::Migration, format!("a return has parked items at block {height}"));
            }
            if let Err(why) = check_counters(parent, header, returns) {
                report.fail(Check::Migration, format!("{why} at block {height}: {:?}", header.migration));
            }
            parent = header;
        }
        let of_run = self.heights.range(start.height + 1..).take_while(|(height, _)| **height <= end);
        let is_compared = of_run.map(|(_, seen)| seen).any(|seen| seen.by_node.len() > 1);
        report.roots_agree = (self.split || is_compared).then_some(!self.split);
    }

    fn authorized(&self, start: &Start, height: Height) -> Option<Upgrade> {
        authorized(&self.decisions, start.params.at_height(&self.block_times, height).lead_blocks, height)
    }

    fn check_code(&self, start: &Start, parent: &Header, header: &Header, report: &mut Report) {
        let (height, code) = (header.height, header.code_hash);
        let terms = || self.authorized(start, height).map(|it| (it.code_hash, it.height));
        if code != parent.code_hash && terms() != Some((code, height)) {
            report.fail(Check::Enactment, format!("code {code} began at block {height} without authority"));
        }
        if let Some(upgrade) = self.locked_in.iter().find(|upgrade| upgrade.height == height)
            && upgrade.code_hash != code
        {
            report.fail(
                Check::Enactment,
                format!("block {height} ran {code}, not the locked-in {}", upgrade.code_hash),
            );
        }
    }

    /// Checks each node's time on each block of the run, and starts the series.
    pub fn check_work(&self, start: &Start, end: Height, budget: &mut Budget, report: &mut Report) {
        let mut points = Vec::new();
        for (&height, seen) in
            self.heights.range(start.height + 1..).take_while(|(height, _)| **height <= end)
        {
            for (node, sighting) in &seen.by_node {
                let coverage: &mut NodeCoverage = &mut report.nodes[*node];
                coverage.checked_blocks += 1;
                coverage.untimed_blocks += u64::from(sighting.work_ms.is_none());
            }
            let Header { time_ms, sweep_steps, weight, migration: items, .. } = seen.header;
            let point = BlockPoint {
                height,
                time_ms,
                transactions: 0,
                sweep_steps,
                weight,
                items,
                work_ms: Vec::new(),
                finality_ms: None,
            };
            points.push(point);
        }
        let finals = self.heights.iter().filter_map(|(height, seen)| Some((*height, seen.first_at?)));
        let chain = Chain::new(
            &start.params,
            finals.map(|(height, at)| (height, Duration::from_micros(at))).collect(),
        )
        .with_block_times(&self.block_times);
        let told = |node, height| {
            let sighting = self.heights.get(&height)?.by_node.get(&node)?;
            Some((sighting.work_ms?, sighting.told_at))
        };
        budget.check_times(start, &chain, told, &mut points, report);
        for node in 0..start.nodes.len() {
            // A block that no node timed has failed the run already, unless all were away.
            let is_skipped = |BlockPoint { height, work_ms, .. }: &&BlockPoint| {
                self.watches.iter().any(|watch| watch.lacks(node, *height))
                    && (work_ms.iter().any(Option::is_some) || budget.is_away(node, *height))
            };
            let skipped = points.iter().filter(is_skipped);
            if budget.check_skipped(node, skipped.map(|it| it.height), |height| self.final_at(height), report)
            {
                self.check_return(node, budget, report);
            }
        }
        report.block_ms =
            Spread::of(points.iter().flat_map(|it| it.work_ms.iter().flatten().copied()).collect());
        report.blocks = points;
        for (node, coverage) in report.nodes.iter_mut().enumerate() {
            coverage.unchecked_blocks = end.saturating_sub(start.height) - coverage.checked_blocks;
            let NodeCoverage { url, unchecked_blocks, untimed_blocks, .. } = coverage;
            if *unchecked_blocks + *untimed_blocks > 0 {
                report.notes.push(format!(
                    "Node {node} ({url}) is not fully checked: {unchecked_blocks} blocks not shown, {untimed_blocks} not timed."
                ));
            }
        }
    }

    /// The last block that the known headers lead to from the one at `height`, without a gap.
    fn last_linked_to(&self, mut height: Height) -> Height {
        while let (Some(parent), Some(next)) = (self.heights.get(&height), self.heights.get(&(height + 1)))
            && next.header.parent == parent.header.hash()
        {
            height += 1;
        }
        height
    }

    /// Headers are linked, so a node that was silent for a time is compared in full once it shows the last block.
    fn check_return(&self, node: usize, budget: &Budget, report: &mut Report) {
        let mut missed = self.watches.iter().filter_map(|watch| watch.missed_end(node, self));
        if let Some(end) = missed.find(|end| !budget.is_away(node, *end)) {
            let url = &report.nodes[node].url;
            let detail = format!(
                "node {node} did not show the run's last block, {end}, so its roots are not checked. If it was down \
                 on purpose, give --down {url}"
            );
            report.fail(Check::Coverage, detail);
        }
    }
}

/// The counters close, and no item is converted twice or converted back, unless the block `returns`.
fn check_counters(parent: &Header, header: &Header, returns: bool) -> Result<(), &'static str> {
    let (before, now) = (parent.migration, header.migration);
    let Progress { total, swept, on_access, deleted, parked, remaining, phase } = now;
    let sum: u128 = [swept, on_access, deleted, parked, remaining].into_iter().map(u128::from).sum();
    if sum != u128::from(total) {
        return Err("the counters do not add up");
    }
    if phase == Phase::Finished && (parked, remaining) != (0, 0) {
        return Err("the migration finished with old items left");
    }
    if returns || !before.phase.is_open() {
        let may_begin = header.code_hash != parent.code_hash;
        return if may_begin || now == before {
            Ok(())
        } else {
            Err("the counters moved with no migration open")
        };
    }
    if total != before.total
        || swept < before.swept
        || on_access < before.on_access
        || deleted < before.deleted
    {
        return Err("the counters went back");
    }
    Ok(())
}
