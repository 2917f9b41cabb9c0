//! Judges a record against the five promises. It sees no clock, socket or runtime, so the same record
//! always gets the same report, whatever happened to the nodes while it was made.
//!
//! It reads a record twice. The first reading takes all but the traffic, and the second the traffic, which it
//! forgets as it goes.

mod blocks;
mod books;
mod budget;
mod calls;
mod decisions;
mod horizon;
mod latency;
mod migrations;
mod parked;
mod postings;
mod reads;
mod replay;
mod rows;
#[cfg(test)]
pub(crate) mod tests;
mod writes;

use crate::{
    record::{Answer, Event, FORMAT, Fault, Part, Start},
    report::{Check, NodeCoverage, Report},
};
use anyhow::{Context, Result};
use blocks::Blocks;
use books::Books;
use budget::{Away, Budget};
use calls::Op;
use horizon::Horizon;
use parked::Parked;
use rows::{Issuance, Item, Name, Names, Row};
use serde::Deserialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_types::{Height, Transaction};

const NO_CHECKSUM: &str = "A release before 0.6.0 wrote a record, with no checksum. So nothing shows whether reads, \
                           statuses or submissions were removed from it: the verdict is of those that it has.";

const UNLISTED_FAULTS: &str = "blocks exceeded the budget by a wait for staging, and nobody listed the faults. If a fault \
                               explains that, name it with --faults";

const UNASKED_POSTINGS: &str = "scheduled calls or conversions moved money, and the books cannot tell whether the \
                                amounts are right. Check them yourself, and give --own-rules";

const OWN_LEDGER: &str = "The ledger is not Marrow, so the books predict no call's outcome. They check that each posting starts \
                          where the last one ended, and that each read shows the funds that the postings give.";

/// Takes a record's events, then gives its report.
pub struct Judge {
    start: Start,
    names: Names,
    books: Books,
    blocks: Blocks,
    horizon: Horizon,
    /// What the traffic names.
    items: BTreeSet<Item>,
    currencies: BTreeSet<Name>,
    parked: Parked,
    /// The calls that were signed under a payment id that had run.
    barred: BTreeSet<stepwise_types::Hash>,
    /// The accounts that each block's calls of a correction wrote.
    corrected: BTreeMap<Height, Vec<Name>>,
    taken: postings::Taken,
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
    /// The first reading of the records that began with `start`.
    pub fn read(start: Start, records: Vec<Part<impl Iterator<Item = Result<Event>>>>) -> Result<Self> {
        let coverage = |url: &String| NodeCoverage { url: url.clone(), ..NodeCoverage::default() };
        let nodes = start.nodes.iter().map(coverage).collect();
        let notes = Vec::from_iter((start.format < FORMAT).then(|| NO_CHECKSUM.to_owned()));
        let mut judge = Self {
            report: Report {
                passed: true,
                budget_ms: start.params.budget_ms,
                nodes,
                notes,
                ..Report::default()
            },
            start,
            names: Names::default(),
            books: Books::default(),
            blocks: Blocks::default(),
            horizon: Horizon::default(),
            items: BTreeSet::new(),
            currencies: BTreeSet::new(),
            parked: Parked::default(),
            barred: BTreeSet::new(),
            corrected: BTreeMap::new(),
            taken: Default::default(),
            budget: Budget::default(),
        };
        for Part { nodes, height, events } in records {
            judge.blocks.begin_record(nodes, height);
            judge.horizon.begin_record();
            for event in events {
                judge.observe(event?);
            }
        }
        Ok(judge)
    }

    /// Takes an event of the first reading. Only a transaction's signing must come before its other events.
    pub fn observe(&mut self, event: Event) {
        self.horizon.observe(&self.start.chain_id, &event);
        if !self.count_answer(&event) {
            return self.report.fail(Check::Coverage, "the record names a node that its first line lacks");
        }
        let Self { names, blocks, report, .. } = self;
        match event {
            Event::Start(_) => report.fail(Check::Coverage, "the record starts twice"),
            Event::Signed { transaction, .. } => self.touch(&transaction),
            Event::Enveloped { .. } => report.fail(Check::Coverage, "an envelope was not read call by call"),
            Event::Barred { ids } => self.barred.extend(ids),
            Event::Read { request, .. } => self.items.extend(Item::parse(&request, names)),
            Event::Submitted { .. } | Event::Status { .. } | Event::Replayed { .. } | Event::Checksum(_) => {}
            Event::Block { at, node, floor, height, answer } => match answer {
                Answer::Given(shown) => blocks.answer(node, floor, height, shown, at, report),
                Answer::Rejected(why) => {
                    report.fail(Check::Answers, format!("node {node} on block {height}: {why}"))
                }
                Answer::Refused(_) | Answer::Silent(_) => {}
            },
            Event::Order { node, header, foreign, .. } => {
                blocks.show(node, *header, None, None, report);
                foreign.iter().for_each(|transaction| self.touch(transaction));
            }
            // Records of 0.4.0 have no number, and there it equals the sequence.
            Event::Decided(decision) => {
                drop(blocks.decisions.insert(decision.number.max(decision.motion.sequence), *decision))
            }
            Event::BlockTime(change) => {
                blocks.block_times.push(change);
                report.budget_ms = self.start.params.at_height(&blocks.block_times, Height::MAX).budget_ms;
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
            Event::Sound { reads } => {
                for (query, height) in reads {
                    Item::parse(&query, names)
                        .into_iter()
                        .for_each(|item| self.parked.find_sound(item, height));
                }
            }
            Event::OwnRules => self.books.has_own_rules = true,
            Event::OwnLedger(funds) => {
                if names.own_funds.replace(funds).is_none() {
                    report.notes.push(OWN_LEDGER.to_owned());
                }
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
                self.budget.aways.push(Away { node, blocks: first..=last, was_paused })
            }
            Event::Down { node } => self.let_be_down(node, false),
            Event::Recovered { node, height, ms } => _ = self.budget.recovery_ms.insert((node, height), ms),
            Event::Standing { asked, at, node, standing, is_troubled, disk_bytes } => {
                self.budget.state_bytes = self.budget.state_bytes.max(disk_bytes);
                self.budget.see(node, asked..at, standing, is_troubled)
            }
            Event::Faults(faults) => self.budget.faults.get_or_insert_default().extend(faults),
            Event::Corrected { height, accounts } => {
                self.corrected.entry(height).or_default().extend(accounts.iter().map(|it| names.add(it)))
            }
            Event::Taken { height, postings } => self.taken.add(height, postings),
            Event::Interrupted => report.notes.push("The run was stopped early by a signal.".to_owned()),
            Event::CutShort(why) => report.fail(Check::Coverage, format!("the run was cut short: {why}")),
            Event::End { height, .. } => blocks.end_record(height),
            Event::Flaw(what) => report.fail(Check::Coverage, format!("the record is not whole: {what}")),
        }
    }

    fn touch(&mut self, transaction: &Transaction) {
        let op = Op::parse(&transaction.call, &mut self.names);
        self.items.extend(op.items());
        self.currencies.extend(op.other_currencies());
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

    /// Takes a pause as it would one of `chaos`'s own faults, and says so in the report.
    pub fn excuse(&mut self, &Pause { ref url, first, last }: &Pause) -> Result<()> {
        let node = self.node(url)?;
        self.report.notes.push(format!(
            "By the tester's word, node {node} ({url}) was paused or behind in blocks {first} to {last}."
        ));
        self.observe(Event::Away { node, first, last, was_paused: true });
        Ok(())
    }

    /// Takes the tester's list of all the faults of the run, in place of any that the records have.
    pub fn know_faults(&mut self, faults: Vec<Fault>) -> Result<()> {
        faults.iter().try_for_each(|fault| self.node(&fault.node).map(drop))?;
        self.budget.faults = Some(faults);
        Ok(())
    }

    /// Takes the tester's word that a node need not have shown the last block of any record.
    pub fn excuse_absence(&mut self, url: &str) -> Result<()> {
        self.node(url).map(|node| self.let_be_down(node, true))
    }

    fn let_be_down(&mut self, node: usize, is_for_all: bool) {
        self.blocks.let_be_down(node, is_for_all);
        let url = &self.start.nodes[node];
        self.report.notes.push(format!("By the tester's word, node {node} ({url}) may be down."));
    }

    fn node(&self, url: &str) -> Result<usize> {
        let node = self.start.nodes.iter().position(|known| known == url);
        node.with_context(|| format!("the record has no node {url}"))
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
            | Event::Down { node }
            | Event::Standing { node, .. }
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
        let missing = self.items.iter().filter(|item| self.books.row(**item).is_none());
        let currencies = self.currencies.iter().filter(|currency| !self.books.has_currency(**currency));
        missing
            .map(|item| item.request(&self.names))
            .chain(currencies.map(|it| it.currency_query(&self.names)))
            .collect()
    }

    /// Checks everything, with the same `records` from their start again.
    pub fn finish(mut self, records: Vec<Part<impl Iterator<Item = Result<Event>>>>) -> Result<Report> {
        let end = self.blocks.end().unwrap_or_else(|| {
            self.report.fail(Check::Coverage, "the record ends before the run did");
            self.horizon.last_order.unwrap_or(self.start.height)
        });
        self.blocks.check_chain(&self.start, end, &mut self.report);
        self.blocks.check_work(&self.start, end, &mut self.budget, &mut self.report);
        for (&(node, _), ms) in self.budget.recovery_ms.iter().filter(|((_, at), _)| *at > self.start.height)
        {
            self.report.nodes[node].recovery_ms += ms;
        }
        if self.budget.faults.is_none()
            && self.report.excused.restaged_blocks > 0
            && !self.report.returns.is_empty()
        {
            self.report.fail(Check::Budget, UNLISTED_FAULTS);
        }
        self.replay(records.into_iter().map(|record| record.events), end)?;
        if self.report.unjudged.postings_of_rules > 0 && !self.books.has_own_rules {
            self.report.fail_unchecked(UNASKED_POSTINGS);
        }
        conclude(&mut self.report);
        Ok(self.report)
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
            report.notes.push(format!("Node {node} ({url}) waited {recovery_ms:.0} ms for staging in all."));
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
