//! The running code and the pending code, and the conversion between them with its checks.

use crate::{notice::ITEM_WEIGHT, scan::Step, undone::Undone};
use bytes::Bytes;
use stepwise_engine::{
    AccountRun, Conversion, Converter, Fault, Inverse, State, Unfolded, item::Item, misreading,
    registers::Recount,
};
use stepwise_inspect::{
    Item as Record, Problem, Timetable, UNCHECKED, UNCHECKED_RETURN, Upgrade, accepts, describe,
    unchecked_return,
};
use stepwise_state::{Batch, Range};
use stepwise_types::{Hash, account_in_words, api::TrialFinding, governance::Mode, reason::in_words};
use stepwise_vm::{Instance, Runtime};

/// The kind of an item that a chain would park or misread. No declaration accepts it.
pub const FAILS: &str = "conversion-fails";

/// The most entries that are in memory together, and the most bytes. An account with more is *large*.
const MAX_ENTRIES: usize = 1024;
const MAX_BYTES: usize = 1 << 20;

/// From this many entries on, it pays to convert them in runs.
const MANY_ENTRIES: usize = 16;

/// A header's or an entry's key and value.
pub type Stored = (Vec<u8>, Bytes);

/// A module, and the inverse that its writes must pass while an upgrade is provisional.
pub struct Code {
    pub runtime: Runtime,
    pub inverse: Option<Inverse>,
    /// The modules that define its layout's cells.
    pub definers: Vec<Runtime>,
}

pub struct Candidate {
    pub old: Code,
    pub new: Code,
    /// Absent if the layout stays.
    pub conversion: Option<Conversion>,
    /// What the author has declared. Absent if either module has no schema.
    pub upgrade: Option<Upgrade>,
    /// Present if the new layout builds a schedule anew.
    pub timetable: Option<Timetable>,
    /// Present for a return, which has no declarations of its own.
    pub undone: Option<Undone>,
    /// Whether it brings back rules that the chain has run on this layout.
    pub is_rollback: bool,
}

impl Candidate {
    pub fn of(state: &State) -> Result<Self, Fault> {
        let enacted = &state.as_if_enacted();
        let code = |state: &State| {
            Ok::<_, Fault>(Code {
                runtime: state.runtime()?,
                inverse: state.inverse()?,
                definers: state.definers()?,
            })
        };
        let undone = Undone::of(state)?;
        let upgrade = match undone {
            Some(_) => None,
            None => declared(state, &state.system().code_hash, &enacted.system().code_hash)?,
        };
        Ok(Self {
            old: code(state)?,
            new: code(enacted)?,
            conversion: enacted.conversion()?,
            upgrade,
            timetable: Timetable::between(state, enacted)?,
            undone,
            is_rollback: state.system().layout == enacted.system().layout
                && state.is_past_code(&enacted.system().code_hash)?,
        })
    }

    /// Whether the modules have schemas, by which their records are compared.
    pub fn compares(&self) -> bool {
        self.upgrade.is_some() || self.undone.as_ref().is_some_and(Undone::compares)
    }

    /// What speaks against opening a way back. No trial sees a record that is written just before a return, so the
    /// host's check of each write must be complete.
    pub fn unchecked_return(&self, state: &State) -> Result<Option<TrialFinding>, Fault> {
        let system = state.system();
        let terms = system.pending.as_ref().map(|it| it.upgrade);
        let Some(terms) = terms.filter(|it| it.mode == Mode::Provisional && it.layout != system.layout)
        else {
            return Ok(None);
        };
        let reason = match system.rules().returns_to_owner {
            true => {
                let code = state.code(&terms.code_hash)?.unwrap_or_default();
                unchecked_return(&self.old.runtime, &self.new.runtime, &code)?
            }
            false => {
                Some(format!("{} does not compare the rows of written records", system.protocols.current))
            }
        };
        let (kind, place) = (UNCHECKED_RETURN.to_owned(), "the way back".to_owned());
        Ok(reason.map(|reason| TrialFinding { kind, place, reason, blocks: true }))
    }

    pub fn folds(&self) -> bool {
        self.conversion.as_ref().is_some_and(Conversion::folds)
    }

    pub fn accepted(&self) -> &[String] {
        self.upgrade.as_ref().map_or(&[], Upgrade::accepted)
    }

    /// An author without a schema cannot declare a difference, so it is only shown.
    pub fn finding(&self, place: String, Problem { kind, reason, .. }: Problem) -> TrialFinding {
        TrialFinding { blocks: kind == FAILS || self.compares() && kind != UNCHECKED, kind, place, reason }
    }

    pub fn finding_in(&self, account: &str, problem: Problem) -> TrialFinding {
        self.finding(record_in_words(account, problem.key.as_deref()), problem)
    }

    pub fn worker(&self) -> Result<Worker<'_>, Fault> {
        let converter = self.conversion.as_ref().map(Conversion::converter).transpose()?;
        Ok(Worker { candidate: self, converter, readers: None, weight: 0, weight_ahead: 0 })
    }

    /// The undeclared differences between some items of an account and their conversion.
    pub fn undeclared(
        &self,
        account: &str,
        [old, new]: [&[Stored]; 2],
        extent: Extent,
    ) -> Result<Vec<Problem>, Fault> {
        self.differences(account, [&records(old)?, &records(new)?], extent)
    }

    /// The same for their records.
    pub fn differences(
        &self,
        account: &str,
        [old, new]: [&[Record]; 2],
        extent: Extent,
    ) -> Result<Vec<Problem>, Fault> {
        let mut found = self.moved(account, [old, new])?;
        if let Some(upgrade) = self.upgrade.as_ref().filter(|_| self.conversion.is_some()) {
            let report = &mut |problem: Problem| {
                found.extend(Some(problem).filter(|it| !accepts(upgrade.accepted(), &it.kind)));
            };
            upgrade.compare(account, old, new, report);
            if extent == Extent::Account {
                upgrade.check_added_fields(account, new, report);
            }
        }
        Ok(found)
    }

    /// The records that a new schedule lists at another time, unless that is declared.
    pub fn moved(&self, account: &str, sides: [&[Record]; 2]) -> Result<Vec<Problem>, Fault> {
        let mut found = Vec::new();
        if let Some(timetable) = &self.timetable {
            timetable.compare(account, sides.map(Into::into), &mut |problem| found.push(problem))?;
            found.retain(|problem| !accepts(self.accepted(), &problem.kind));
        }
        Ok(found)
    }

    /// Holds `new` against `old`, whoever has converted it, and gives the old accounts that it lacks in the new layout.
    pub fn check(
        &self,
        [old, new]: [&AccountRun; 2],
        findings: &mut Vec<TrialFinding>,
    ) -> Result<Vec<usize>, Fault> {
        let (mut sides, mut unchecked) = ([Vec::new(), Vec::new()], Vec::new());
        for account in 0..old.len() {
            let header = old.header(account)?;
            let is_converted = account < new.len()
                && new.header(account)?.account_key == header.account_key
                && new.has_layout(account, self.new.runtime.manifest().layout);
            if !is_converted {
                unchecked.push(account);
                continue;
            }
            for (records, run) in sides.iter_mut().zip([old, new]) {
                records.clear();
                run.account(account).try_for_each(|item| item.map(|item| records.push(record(item))))?;
            }
            let id = header.account()?.0;
            let problems = self.differences(id, [&sides[0], &sides[1]], Extent::Account)?;
            findings.extend(problems.into_iter().map(|it| self.finding_in(id, it)));
        }
        Ok(unchecked)
    }
}

/// How much of an account a comparison is given.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    Account,
    /// Any of its items, or in a fold all.
    Items,
}

/// What the author of the `new` code has declared, if both modules have a schema.
pub fn declared(state: &State, old: &Hash, new: &Hash) -> Result<Option<Upgrade>, Fault> {
    let described = |hash| Ok::<_, Fault>(state.code(hash)?.and_then(|code| describe(&code).ok()?));
    Ok(described(old)?.zip(described(new)?).map(|(old, new)| Upgrade::between(&old, &new)))
}

/// Converts on one thread.
pub struct Worker<'a> {
    pub candidate: &'a Candidate,
    pub converter: Option<Converter>,
    /// They are made when code that keeps the layout is first tried.
    readers: Option<([Instance; 2], Recount)>,
    /// The work so far.
    pub weight: u64,
    /// The part of it that was done for a block's later calls.
    pub weight_ahead: u64,
}

impl Worker<'_> {
    /// Counts the work on some items, without that of the modules.
    pub fn pass_over(&mut self, items: usize) {
        self.weight += ITEM_WEIGHT * items as u64;
    }

    /// Tries whole accounts. Those that do not convert in a run are tried alone, which tells why.
    pub fn try_run(&mut self, old: &AccountRun, step: &mut Step) -> Result<(), Fault> {
        let (candidate, mut alone) = (self.candidate, Vec::from_iter(0..old.len()));
        if candidate.undone.is_none()
            && let Some(new) = self.convert_run(old)?
        {
            alone = candidate.check([old, &new], &mut step.findings)?;
        }
        for account in alone {
            let id = old.header(account)?.account()?.0;
            let problems = self.try_items(id, &copied(old, account))?;
            step.findings.extend(problems.into_iter().map(|it| candidate.finding_in(id, it)));
        }
        step.items += old.items();
        Ok(())
    }

    /// The conversion of some accounts, unless the layout stays. What fails keeps its old layout.
    pub fn convert_run(&mut self, old: &AccountRun) -> Result<Option<AccountRun>, Fault> {
        let Some(converter) = &mut self.converter else { return Ok(None) };
        let (weight, new) = converter.convert_accounts(old)?;
        self.weight += weight + ITEM_WEIGHT * old.items();
        Ok(Some(new))
    }

    /// If they are converted forward, `old` must be a whole account.
    pub fn try_items(&mut self, id: &str, old: &[Stored]) -> Result<Vec<Problem>, Fault> {
        let candidate = self.candidate;
        if let Some(undone) = &candidate.undone {
            return undone.try_items(self, id, old);
        }
        if candidate.conversion.is_none() {
            return self.misread(old).map(Vec::from_iter);
        }
        match self.convert(old)? {
            Ok(new) => candidate.undeclared(id, [old, &new], Extent::Account),
            Err(failure) => Ok(vec![failure]),
        }
    }

    /// The first of some items that code of the same layout misreads.
    fn misread(&mut self, items: &[Stored]) -> Result<Option<Problem>, Fault> {
        self.pass_over(items.len());
        let Candidate { old, new, .. } = self.candidate;
        let (readers, recount) = match &mut self.readers {
            Some(readers) => readers,
            none => none.insert((
                [old.runtime.instance()?, new.runtime.instance()?],
                Recount::new(&old.definers, &new.runtime)?,
            )),
        };
        for item in items.iter().map(item) {
            let item = item?;
            if let Some(reason) = misreading(readers, recount, &item)? {
                return Ok(Some(failure(item.entry, reason)));
            }
        }
        Ok(None)
    }

    /// Converts items of one account, as a chain would. For a fold they must be its header and all its entries.
    pub fn convert(&mut self, old: &[Stored]) -> Result<Result<Vec<Stored>, Problem>, Fault> {
        self.pass_over(old.len());
        let Some(converter) = &mut self.converter else { return Ok(Ok(old.to_vec())) };
        if let Some((header, entries)) = old.split_first().filter(|_| self.candidate.folds()) {
            let (weight, folded) = converter.fold(&item(header)?, entries, u64::MAX)?;
            self.weight += weight;
            return Ok(match folded {
                Ok(new) => {
                    Ok([(header.0.clone(), new.header.into())].into_iter().chain(new.entries).collect())
                }
                Err(Unfolded::Failed(reason)) => Err(failure(None, reason)),
                Err(Unfolded::Large) => unreachable!("there is no limit"),
            });
        }
        let (mut new, mut entries) = (Vec::with_capacity(old.len()), Batch::default());
        if old.len() > MANY_ENTRIES {
            old[1..].iter().for_each(|(key, value)| entries.push(key, value));
            let weight;
            (weight, entries) = converter.convert_batch(Range::Entries, &entries)?;
            self.weight += weight;
        }
        let ahead = [None].into_iter().chain(entries.into_items().map(Some)).chain(std::iter::repeat(None));
        for (stored, ahead) in old.iter().zip(ahead) {
            if let Some(converted) = ahead.filter(|it| it.1 != stored.1) {
                new.push(converted);
                continue;
            }
            let (item, mut value) = (item(stored)?, Vec::with_capacity(stored.1.len() + 32));
            let converted = converter.convert(&item, &mut value)?;
            self.weight += converted.weight;
            if let Some(reason) = converted.failure {
                return Ok(Err(failure(item.entry, converter.explain(reason))));
            }
            new.push((stored.0.clone(), value.into()));
        }
        Ok(Ok(new))
    }
}

pub fn failure(key: Option<&[u8]>, reason: String) -> Problem {
    Problem { kind: FAILS.to_owned(), key: key.map(<[u8]>::to_vec), reason: in_words(reason) }
}

/// Counts entries as they are read.
pub struct Room {
    entries: usize,
    bytes: usize,
    /// It holds so many times as much as an account that is not large.
    size: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self::times(1)
    }
}

impl Room {
    pub fn times(size: usize) -> Self {
        Self { entries: 0, bytes: 0, size }
    }

    /// Counts one, and says whether more may follow.
    pub fn take(&mut self, value: &[u8]) -> bool {
        self.entries += 1;
        self.bytes += value.len();
        !self.is_exceeded()
    }

    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    pub fn is_exceeded(&self) -> bool {
        self.entries > MAX_ENTRIES * self.size || self.bytes > MAX_BYTES * self.size
    }
}

/// Only a header's key is as short as a hash.
fn range_of(key: &[u8]) -> Range {
    if key.len() == size_of::<Hash>() { Range::Headers } else { Range::Entries }
}

pub fn item((key, value): &Stored) -> Result<Item<'_>, Fault> {
    Item::parse(range_of(key), key, value)
}

pub fn records(items: &[Stored]) -> Result<Vec<Record<'_>>, Fault> {
    items.iter().map(|it| item(it).map(record)).collect()
}

/// The items of one account of a run.
pub fn copied(run: &AccountRun, account: usize) -> Vec<Stored> {
    run.stored(account).map(|(_, key, value)| (key.to_vec(), Bytes::copy_from_slice(value))).collect()
}

/// Its records.
pub fn records_in(run: &AccountRun, account: usize) -> Result<Vec<Record<'_>>, Fault> {
    let mut records = Vec::with_capacity(run.stored(account).size_hint().0);
    run.account(account).try_for_each(|item| item.map(|item| records.push(record(item))))?;
    Ok(records)
}

fn record(item: Item<'_>) -> Record<'_> {
    Record { key: item.entry, body: item.body }
}

/// Names an account, or one of its entries.
pub fn record_in_words(account: &str, key: Option<&[u8]>) -> String {
    let entry = key.map(|key| format!(", entry 0x{}", hex::encode(key)));
    account_in_words(account) + &entry.unwrap_or_default()
}
