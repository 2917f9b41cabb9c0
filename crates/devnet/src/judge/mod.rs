//! Judges a record against the five promises. It sees no clock, socket or runtime, so the same record
//! always gets the same report, whatever happened to the nodes while it was made.

mod blocks;
mod books;
mod budget;
mod calls;
mod decisions;
mod latency;
mod parked;
mod reads;
mod rows;
#[cfg(test)]
pub(crate) mod tests;
mod writes;

use crate::{
    record::{Answer, Event, Start},
    report::{Check, NodeCoverage, Report},
};
use anyhow::Context;
use blocks::Blocks;
use books::Books;
use budget::{Absence, Budget};
use calls::Op;
use parked::Parked;
use reads::{Attempt, Reads};
use rows::{Issuance, Item, Name, Names, Row};
use serde::Deserialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_offline::MARROW_V1;
use stepwise_types::{Hash, Height, governance::Action};
use writes::Writes;

/// Takes a record's events, then gives its report.
pub struct Judge {
    start: Start,
    names: Names,
    books: Books,
    blocks: Blocks,
    writes: Writes,
    reads: Reads,
    parked: Parked,
    /// The accounts that each block's calls of a correction wrote.
    corrected: BTreeMap<Height, Vec<Name>>,
    budget: Budget,
    report: Report,
}

/// A tester's word that it had a node paused or behind, which a record cannot show.
#[derive(Clone, Debug)]
pub struct Pause {
    /// The node, as the record names it.
    pub url: String,
    /// The latest final block when the pause began.
    pub first: Height,
    /// The block that was under way when the node served the tip again.
    pub last: Height,
}

impl Judge {
    /// A judge for the run that began with `start`.
    pub fn new(start: Start) -> Self {
        let coverage = |url: &String| NodeCoverage { url: url.clone(), ..NodeCoverage::default() };
        let nodes = start.nodes.iter().map(coverage).collect();
        Self {
            report: Report { passed: true, budget_ms: start.params.budget_ms, nodes, ..Report::default() },
            blocks: Blocks::watched_by((0..start.nodes.len()).collect(), start.height),
            start,
            names: Names::default(),
            books: Books::default(),
            writes: Writes::default(),
            reads: Reads::default(),
            parked: Parked::default(),
            corrected: BTreeMap::new(),
            budget: Budget::default(),
        }
    }

    /// Takes the next event. Only a transaction's signing must come before its other events.
    pub fn observe(&mut self, event: Event) {
        if !self.count_answer(&event) {
            return self.report.fail(Check::Coverage, "the record names a node that its first line lacks");
        }
        let Self { start, names, blocks, writes, reads, report, .. } = self;
        match event {
            Event::Start(_) => report.fail(Check::Coverage, "the record starts twice"),
            Event::Signed { due, transaction } => writes.add(&start.chain_id, &transaction, Some(due), names),
            Event::Submitted { node, ids, answer, .. } => writes.submitted(node, &ids, &answer, report),
            Event::Read { number, node, floor, request, answer, .. } => {
                reads.attempt(Attempt { number, node, floor, request, answer }, names, report);
            }
            Event::Status { node, floor, id, answer, .. } => writes.status(node, floor, id, answer, report),
            Event::Block { at, node, floor, height, answer } => match answer {
                Answer::Given(shown) => blocks.answer(node, floor, height, shown, at, report),
                Answer::Rejected(why) => {
                    report.fail(Check::Answers, format!("node {node} on block {height}: {why}"))
                }
                Answer::Refused(_) | Answer::Silent(_) => {}
            },
            Event::Order { node, header, results, foreign } => {
                foreign.iter().for_each(|transaction| writes.add(&start.chain_id, transaction, None, names));
                writes.order(&header, results, report);
                blocks.show(node, *header, None, None, report);
            }
            // Records of 0.4.0 have no number, and there it equals the sequence.
            Event::Decided(decision) => {
                drop(blocks.decisions.insert(decision.number.max(decision.motion.sequence), *decision))
            }
            Event::LockedIn(upgrade) => blocks.locked_in.push(upgrade),
            Event::Parked { accounts } => {
                accounts.iter().for_each(|account| self.parked.park(names.add(account).into(), None))
            }
            Event::Parking { height, parked, freed } => {
                let mut items = |queries: Vec<String>| {
                    Vec::from_iter(queries.iter().filter_map(|it| Item::parse(it, names)))
                };
                items(parked).into_iter().for_each(|item| self.parked.park(item, Some(height)));
                items(freed).into_iter().for_each(|item| self.parked.free(item, height));
            }
            Event::Usage { peak_rss_bytes, disk_bytes, .. } => {
                report.peak_rss_bytes = report.peak_rss_bytes.max(peak_rss_bytes);
                report.peak_disk_bytes = report.peak_disk_bytes.max(Some(disk_bytes));
            }
            Event::Opening { request, row } => {
                if self.open(&request, &row).is_none() {
                    self.report.fail(Check::Coverage, format!("the books cannot read the starting row {row}"))
                }
            }
            Event::Away { node, first, last, was_paused } => {
                self.budget.absences.push(Absence { node, blocks: first..=last, was_paused })
            }
            Event::Recovered { node, height, ms } => _ = self.budget.recovery_ms.insert((node, height), ms),
            Event::Replayed { node, height } => _ = self.budget.replayed.insert((node, height)),
            Event::Corrected { height, accounts } => {
                self.corrected.entry(height).or_default().extend(accounts.iter().map(|it| names.add(it)))
            }
            Event::Interrupted => report.notes.push("The run was stopped early by a signal.".to_owned()),
            Event::CutShort(why) => report.fail(Check::Coverage, format!("the run was cut short: {why}")),
            Event::End { height, .. } => blocks.end_record(height),
        }
    }

    /// Takes the snapshot's answer to a query, if it can read it.
    fn open(&mut self, request: &str, row: &Value) -> Option<()> {
        let Self { names, books, .. } = self;
        if let Some(item) = Item::parse(request, names) {
            books.open(item, Row::parse(item, row, names)?);
            return Some(());
        }
        let currency = Name::of_currency_query(request, names)?;
        if let Some(issuance) = Option::<Issuance>::deserialize(row).ok()? {
            books.open_currency(currency, issuance);
        }
        Some(())
    }

    /// Says that the next events are those of one of several machines, which watched `nodes` after block `height`.
    /// One URL may be another node on each.
    pub fn begin_record(&mut self, nodes: Vec<usize>, height: Height) {
        self.blocks.begin_record(nodes, height);
    }

    /// Takes a pause as it would one of `chaos`'s own faults, and says so in the report.
    pub fn excuse(&mut self, &Pause { ref url, first, last }: &Pause) -> anyhow::Result<()> {
        let node = self.start.nodes.iter().position(|known| known == url);
        let node = node.with_context(|| format!("the record has no node {url}"))?;
        self.report.notes.push(format!(
            "By the tester's word, node {node} ({url}) was paused or behind in blocks {first} to {last}."
        ));
        self.observe(Event::Away { node, first, last, was_paused: true });
        Ok(())
    }

    /// Counts a node's silence. False if the event names no node of this run.
    fn count_answer(&mut self, event: &Event) -> bool {
        let (node, silent_at) = match *event {
            Event::Submitted { at, node, answer: Answer::Silent(_), .. }
            | Event::Read { at, node, answer: Answer::Silent(_), .. }
            | Event::Status { at, node, answer: Answer::Silent(_), .. }
            | Event::Block { at, node, answer: Answer::Silent(_), .. } => (node, Some(at)),
            Event::Submitted { node, .. }
            | Event::Read { node, .. }
            | Event::Status { node, .. }
            | Event::Block { node, .. }
            | Event::Order { node, .. }
            | Event::Recovered { node, .. } => (node, None),
            _ => return true,
        };
        self.budget.silences.extend(silent_at.map(|at| (node, at)));
        let count = |node: &mut NodeCoverage| node.silent_requests += u64::from(silent_at.is_some());
        self.report.nodes.get_mut(node).map(count).is_some()
    }

    /// The queries whose answers at the opening block the books still lack. The books hold only what
    /// the run touched, so their size follows the traffic and not the ledger.
    pub fn missing_openings(&self) -> Vec<String> {
        let touched: BTreeSet<Item> = self.writes.items().chain(self.reads.items()).collect();
        let missing = touched.into_iter().filter(|item| self.books.row(*item).is_none());
        let currencies = BTreeSet::from_iter(self.writes.currencies()).into_iter();
        let currencies = currencies.filter(|currency| !self.books.has_currency(*currency));
        missing
            .map(|item| item.request(&self.names))
            .chain(currencies.map(|it| it.currency_query(&self.names)))
            .collect()
    }

    /// Replays the finalized order on the books, and checks everything against them.
    pub fn finish(mut self) -> Report {
        let end = self.blocks.end().unwrap_or_else(|| {
            self.report.fail(Check::Coverage, "the record ends before the run did");
            self.writes.last_height().unwrap_or(self.start.height)
        });
        self.blocks.check_chain(&self.start, end, &mut self.report);
        self.blocks.check_work(&self.start, end, &self.budget, &mut self.report);
        for (&(node, _), ms) in self.budget.recovery_ms.iter().filter(|((_, at), _)| *at > self.start.height)
        {
            self.report.nodes[node].recovery_ms += ms;
        }
        let reached = self.replay(end);
        let Self { start, names, blocks, writes, reads, parked, mut report, .. } = self;
        writes.close(reached, &start.params, &parked, &blocks, &mut report);
        writes.check_rejections(blocks.last_with(Hash::of(MARROW_V1), &start), &names, &mut report);
        reads.close(&mut report);
        let giant = start.giant.as_ref().and_then(|giant| names.find(giant));
        latency::measure(&writes, &blocks, giant, &mut report);
        conclude(&mut report);
        report
    }

    /// Gives the last height that the books reached.
    fn replay(&mut self, end: Height) -> Height {
        let Self { start, names, books, blocks, writes, reads, corrected, report, .. } = self;
        let opening = start.opening.height;
        let mut calls = blocks.decisions.values().filter(|decision| decision.refusal.is_none()).peekable();
        for height in opening..=end {
            while let Some(decision) = calls.next_if(|decision| decision.height <= height) {
                if let Action::Call(call) = &decision.motion.action {
                    books.decree(&Op::parse(call, names), decision.height > opening);
                }
            }
            books.correct(corrected.remove(&height).unwrap_or_default());
            if height > opening && !writes.run(height, books, names, report) {
                report.fail(Check::Coverage, format!("the order of block {height} is not in the record"));
                return height - 1;
            }
            reads.check(height, books, names, report);
        }
        end
    }
}

/// What the judge could not check never passes silently.
fn conclude(report: &mut Report) {
    let (writes, reads) = (report.writes, report.reads);
    if writes.unresolved > 0 {
        report.fail(Check::Coverage, format!("{} accepted transactions had not ended", writes.unresolved));
    }
    let checked = writes.finalized - writes.unchecked + reads.checked;
    let missed =
        writes.unchecked + writes.never_accepted + writes.set_aside + reads.unchecked + reads.unanswered;
    if writes.finalized + reads.checked == 0 {
        report.fail(Check::Coverage, "no transaction became final, and no read was checked");
    } else if reads.unanswered > 0 && reads.checked + reads.unchecked == 0 {
        report.fail(Check::Coverage, format!("none of the {} reads was answered", reads.unanswered));
    } else if checked < missed {
        let detail = format!("only {checked} of {} transactions and reads were checked", checked + missed);
        report.fail_unchecked(detail);
    }
    for (node, NodeCoverage { url, recovery_ms, .. }) in report.nodes.iter().enumerate() {
        if *recovery_ms > 0.0 {
            report.notes.push(format!(
                "Node {node} ({url}) waited {recovery_ms:.0} ms for staging, which counts in its blocks' times here."
            ));
        }
    }
    if report.foreign_transactions > 0 {
        let count = report.foreign_transactions;
        report
            .notes
            .push(format!("Others sent {count} transactions since the snapshot. The books followed them."));
    }
    if writes.unchecked + reads.unchecked > 0 {
        let (outcomes, reads) = (writes.unchecked, reads.unchecked);
        report.notes.push(format!(
            "{outcomes} outcomes and {reads} reads are unchecked: the books cannot predict them."
        ));
    }
    if writes.never_accepted + reads.unanswered > 0 {
        report.notes.push(format!(
            "{} transactions and {} reads were given up after retries.",
            writes.never_accepted, reads.unanswered
        ));
    }
}
