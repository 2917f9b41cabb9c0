//! Converts a whole ledger in one pass, and builds its trie from scratch.
//!
//! It shares [`Conversion`] with the live migration, and nothing else: no cursor, no job, no weight limit
//! and no update of an existing trie.

use crate::{
    Error, Finding, Findings, Totals,
    ledger::{
        large::{Large, large_accounts},
        parallel::{Items, in_order},
        parts::{Part, Rider, pass},
        reader::{self, Logic, Names},
        scan::{Key, LEDGER, Unit, part, whole_account},
    },
    migrate::{registers::Recount, totals::Sums},
};
use serde::Serialize;
use std::cmp::Reverse;
use stepwise_engine::{Conversion, Converter, LIGHT_WEIGHT, RUN_ITEMS, item::Item, registers::CellList};
use stepwise_state::{Pages, Range, RootBuilder, Store, Tree, ledger_root_of};
use stepwise_types::{Hash, Layout};
use stepwise_vm::{Instance, Record, Runtime};

/// The heaviest items that a report names.
const HEAVIEST: usize = 5;

/// What a one-shot conversion did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Converted {
    /// The headers and entries in the ledger.
    pub items: u64,
    /// Those that it converted. The rest failed, or had the new layout already.
    pub converted: u64,
    /// The items, or in a fold the accounts, that no converter succeeds on. They count with their old holdings on both sides.
    pub failing: Findings,
    /// The items whose conversion weighs most, heaviest first.
    pub heaviest: Vec<Heavy>,
    /// The money before and after.
    pub totals: Totals,
    /// The weight of all conversions.
    #[serde(skip)]
    pub(crate) weight: u64,
    /// The money in the items that it converted.
    #[serde(skip)]
    pub(crate) moved: Sums,
    /// The money that was in pots before.
    #[serde(skip)]
    pub(crate) in_pots: Sums,
}

/// An item that is costly to convert.
#[derive(Clone, Debug, Serialize)]
pub struct Heavy {
    /// The account's id.
    pub account: String,
    /// Which part of the account.
    pub item: String,
    /// Its size in the old layout.
    pub bytes: u64,
    /// The weight of its conversion.
    pub weight: u64,
}

impl Converted {
    fn merge(&mut self, other: Self) {
        self.items += other.items;
        self.converted += other.converted;
        self.weight += other.weight;
        self.failing.merge(other.failing);
        self.totals.merge(&other.totals);
        self.moved.merge(&other.moved);
        self.heaviest.extend(other.heaviest);
        self.heaviest.sort_by_key(|heavy| Reverse(heavy.weight));
        self.heaviest.truncate(HEAVIEST);
    }

    /// What keeps the result from being a whole, faithful migration.
    pub(crate) fn problems(&self) -> Vec<String> {
        self.failing.problem("items that do not convert").into_iter().collect()
    }
}

/// Builds the converted accounts of `tree` in `store`. What fails is carried over as it is.
pub fn convert(
    tree: &Tree,
    logic: &Logic,
    store: &Store,
    rider: Option<&Rider>,
) -> Result<(Tree, Converted), Error> {
    let (mut builder, mut report) = (store.builder(), Converted::default());
    let mut cells = (!logic.registers().is_empty()).then(|| Recount::of_pots(tree, logic)).transpose()?;
    let paged =
        |range, items| Ok::<_, Error>((logic.cells_of(tree, range, &items)?, Pages::of(range, items)?));
    let mut add = |(list, pages): (CellList, Pages)| {
        cells.iter_mut().try_for_each(|cells| cells.add(&list, false))?;
        Ok::<_, Error>(builder.add(pages)?)
    };
    let collect = |large: Option<&Key>, (pages, mut batch): ([_; 2], Converted)| {
        if let Some(key) = large.filter(|_| logic.folds()) {
            let mut own = Batch::new(tree, logic)?;
            let account = own.large(Large::open(tree, key)?)?;
            let mut header = stepwise_state::Batch::default();
            header.push(key, &account.header.1);
            add(paged(Range::Headers, header)?)?;
            in_order(account.shares(), |parts| paged(Range::Entries, account.read(parts)?), &mut add)?;
            let following = std::mem::replace(&mut batch, own.finish().1);
            batch.merge(following);
        }
        pages.into_iter().try_for_each(&mut add)?;
        report.merge(batch);
        Ok(())
    };
    let work = |part: &mut Part| {
        let mut batch = Batch::new(tree, logic)?;
        for (range, items) in LEDGER.into_iter().zip(&part.batches) {
            batch.out.expect(range, items.totals(0..items.len()).bytes as usize * 5 / 4);
            if !logic.folds() {
                in_runs(borrowed(range, items), |stored| batch.run(stored))?;
            }
        }
        if logic.folds() {
            batch.accounts(&part.clone().accounts()?)?;
        }
        let ([headers, entries], report) = batch.finish();
        part.converted = rider.map(|_| [headers.clone(), entries.clone()]);
        Ok(([paged(Range::Headers, headers)?, paged(Range::Entries, entries)?], report))
    };
    pass((tree, &large_accounts(tree)?), ("converting", rider), work, collect)?;
    let mut converted = builder.finish()?;
    if let Some(cells) = cells {
        for money in [&cells.in_pots, &cells.given] {
            report.totals.merge(&Totals { before: money.clone(), after: money.clone() });
        }
        report.moved.merge(&cells.given);
        report.in_pots = cells.in_pots.clone();
        converted = cells.store_counted(&converted, store)?;
    }
    Ok((converted, report))
}

type Borrowed<'a> = (Range, &'a [u8], &'a [u8]);

fn borrowed(range: Range, items: &stepwise_state::Batch) -> impl Iterator<Item = Borrowed<'_>> {
    items.iter().map(move |(key, value)| (range, key, value))
}

/// Offers `run` the next items until it has taken all.
fn in_runs<'a>(
    items: impl Iterator<Item = Borrowed<'a>>,
    mut run: impl FnMut(&[Borrowed]) -> Result<usize, Error>,
) -> Result<(), Error> {
    let items = Vec::from_iter(items);
    let mut rest = &items[..];
    while !rest.is_empty() {
        rest = &rest[run(&rest[..rest.len().min(RUN_ITEMS)])?..];
    }
    Ok(())
}

/// One thread's share of a conversion.
struct Batch<'a> {
    names: Names<'a>,
    layout: Layout,
    current: Counter,
    migration: Option<(Counter, Converter)>,
    /// Whether the last lone item was old and light, since a run gives up on a heavy one.
    is_light: bool,
    value: Vec<u8>,
    out: Items,
    /// The money in the items that stay as they are.
    kept: Sums,
    report: Converted,
}

impl<'a> Batch<'a> {
    fn new(tree: &'a Tree, logic: &Logic) -> Result<Self, Error> {
        let instances = |(old, conversion): &(Runtime, Conversion)| {
            Ok::<_, Error>((Counter::new(old)?, conversion.converter()?))
        };
        Ok(Self {
            names: Names::new(tree),
            layout: logic.current.manifest().layout,
            current: Counter::new(&logic.current)?,
            migration: logic.migration.as_ref().map(instances).transpose()?,
            is_light: false,
            value: Vec::new(),
            out: Items::default(),
            kept: Sums::default(),
            report: Converted::default(),
        })
    }

    /// Converts the first of some items together, or else the very first alone. Gives how many it took.
    fn run(&mut self, stored: &[Borrowed]) -> Result<usize, Error> {
        let layout = self.layout;
        let parsed = stored.iter().map_while(|(range, key, value)| Item::parse(*range, key, value).ok());
        let old = Vec::from_iter(parsed.take_while(|item| self.is_light && item.layout != layout));
        let (mut values, moved) = (std::mem::take(&mut self.value), &mut self.report.moved);
        values.clear();
        let converter = self.migration.as_mut().filter(|_| !old.is_empty());
        let done = converter
            .map(|(_, it)| it.convert_run(&old, &mut values, |held| moved.add(held)))
            .unwrap_or_default();
        for (((range, key, value), item), (weight, span)) in stored.iter().zip(&old).zip(&done) {
            self.out.push(*range, key, &values[span.clone()]);
            self.note(item, *weight, None, || (part(item.entry), value.len()))?;
        }
        self.value = values;
        self.report.items += done.len() as u64;
        self.report.converted += done.len() as u64;
        if let ([], (range, key, value)) = (&done[..], stored[0]) {
            self.item(range, key, value)?;
        }
        Ok(done.len().max(1))
    }

    fn item(&mut self, range: Range, key: &[u8], value: &[u8]) -> Result<(), Error> {
        let item = Item::parse(range, key, value)?;
        self.report.items += 1;
        let Some((old, converter)) = self.migration.as_mut().filter(|_| item.layout != self.layout) else {
            self.out.push(range, key, value);
            self.is_light = false;
            return self.current.add(&item, &mut self.kept);
        };
        self.value.clear();
        let converted = converter.convert(&item, &mut self.value)?;
        self.is_light = converted.weight <= LIGHT_WEIGHT;
        let failure = converted.failure.map(|failure| converter.explain(failure));
        if failure.is_some() {
            old.add(&item, &mut self.kept)?;
            self.out.push(range, key, value);
        } else {
            // The converter has found the old item's holdings equal to these and its gifts.
            self.report.moved.add(converter.holdings());
            self.report.converted += 1;
            self.out.push(range, key, &self.value);
        }
        self.note(&item, converted.weight, failure, || (part(item.entry), value.len()))
    }

    fn accounts(&mut self, old: &[Unit]) -> Result<(), Error> {
        let new = old.iter().map(|unit| self.fold(unit)).collect::<Result<Vec<_>, _>>()?;
        for unit in new.iter().zip(old).map(|(new, old)| new.as_ref().unwrap_or(old)) {
            unit.stored().for_each(|(range, (key, value))| self.out.push(range, key, value));
        }
        // The fold has found the old accounts' holdings equal to these.
        let made = new
            .iter()
            .flatten()
            .flat_map(Unit::stored)
            .map(|(range, (key, value))| (range, &key[..], &value[..]));
        in_runs(made, |stored| self.current.run(stored, &mut self.report.moved))
    }

    /// [`Self::fold`] for an account that is too large for memory, which it gives back in either case.
    fn large(&mut self, account: Large) -> Result<Large, Error> {
        let (header, items) = (account.header_item()?, 1 + account.entries as u64);
        self.report.items += items;
        let Some((old, converter)) = self.migration.as_mut().filter(|_| header.layout != self.layout) else {
            return self.current.add_large(&account, &mut self.kept).map(|()| account);
        };
        let (weight, result) = account.folded(converter)?;
        match &result {
            Err(_) => old.add_large(&account, &mut self.kept)?,
            Ok(new) => self.current.add_large(new, &mut self.report.moved)?,
        }
        self.report.converted += if result.is_ok() { items } else { 0 };
        let describe = || (whole_account(account.entries), account.bytes);
        self.note(&header, weight, result.as_ref().err().cloned(), describe)?;
        Ok(result.unwrap_or(account))
    }

    /// Counts an account, and gives it in the new layout unless it stays as it is. The caller counts the money in that.
    fn fold(&mut self, unit: &Unit) -> Result<Option<Unit>, Error> {
        let header = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
        self.report.items += unit.len() as u64;
        let Some((old, converter)) = self.migration.as_mut().filter(|_| header.layout != self.layout) else {
            return self.current.add_all(unit, &mut self.kept).map(|()| None);
        };
        let (weight, result) = reader::convert(converter, unit)?;
        if result.is_err() {
            old.add_all(unit, &mut self.kept)?;
        }
        self.report.converted += if result.is_ok() { unit.len() as u64 } else { 0 };
        let bytes = || unit.stored().map(|(_, (_, value))| value.len()).sum();
        self.note(&header, weight, result.as_ref().err().cloned(), || (unit.part(), bytes()))?;
        Ok(result.ok())
    }

    /// Lists a conversion if it failed or is among the heaviest. `describe` gives its name and its bytes.
    fn note(
        &mut self,
        first: &Item,
        weight: u64,
        failure: Option<String>,
        describe: impl Fn() -> (String, usize),
    ) -> Result<(), Error> {
        self.report.weight += weight;
        if self.report.heaviest.get(HEAVIEST - 1).is_none_or(|last| weight > last.weight) {
            let (account, (item, bytes)) = (self.names.of(first)?.to_owned(), describe());
            let heaviest = vec![Heavy { account, item, bytes: bytes as u64, weight }];
            self.report.merge(Converted { heaviest, ..Converted::default() });
        }
        if let Some(reason) = failure {
            let account = self.names.of(first)?.to_owned();
            self.report.failing.push(Finding { account, item: describe().0, reason });
        }
        Ok(())
    }

    fn finish(mut self) -> ([stepwise_state::Batch; 2], Converted) {
        self.kept.merge(&self.report.moved);
        self.report.totals = Totals { before: self.kept.clone(), after: self.kept };
        (self.out.0, self.report)
    }
}

/// Asks a runtime for the money in items. One that it cannot read counts for nothing.
pub(super) struct Counter {
    instance: Instance,
    holdings: Vec<u8>,
}

impl Counter {
    pub fn new(runtime: &Runtime) -> Result<Self, Error> {
        Ok(Self { instance: runtime.instance()?, holdings: Vec::new() })
    }

    fn add(&mut self, item: &Item, sums: &mut Sums) -> Result<(), Error> {
        self.holdings.clear();
        self.instance.holdings(item.layout, item.entry, item.is_settings(), item.body, &mut self.holdings)?;
        sums.add(&self.holdings);
        Ok(())
    }

    /// Counts the first of some items in its own layout together, or else the very first alone. Gives how many.
    fn run(&mut self, stored: &[Borrowed], sums: &mut Sums) -> Result<usize, Error> {
        let parsed = stored.iter().map_while(|(range, key, value)| Item::parse(*range, key, value).ok());
        let records = parsed.map(|item| Record {
            entry: item.entry,
            settings: item.is_settings(),
            id: &[],
            body: item.body,
        });
        let counted = self.instance.holdings_run(records).map(|(_, held)| sums.add(held)).count();
        if let (0, (range, key, value)) = (counted, stored[0]) {
            self.add(&Item::parse(range, key, value)?, sums)?;
        }
        Ok(counted.max(1))
    }

    fn add_large(&mut self, account: &Large, sums: &mut Sums) -> Result<(), Error> {
        self.add(&account.header_item()?, sums)?;
        account.shares().try_for_each(|parts| self.add_batch(Range::Entries, &account.read(parts)?, sums))
    }

    /// Counts items of its own layout.
    pub fn add_batch(
        &mut self,
        range: Range,
        items: &stepwise_state::Batch,
        sums: &mut Sums,
    ) -> Result<(), Error> {
        in_runs(borrowed(range, items), |stored| self.run(stored, sums))
    }

    fn add_all(&mut self, unit: &Unit, sums: &mut Sums) -> Result<(), Error> {
        unit.items().try_for_each(|item| self.add(&item?, sums))
    }
}

/// The ledger root of `tree` and its money under `logic`, both from its records and its pots alone.
pub fn recount(tree: &Tree, logic: &Logic, rider: Option<&Rider>) -> Result<(Hash, Sums), Error> {
    let runtime = &logic.current;
    let (mut hasher, mut money) = (RootBuilder::new(), Sums::default());
    let work = |part: &mut Part| {
        let (mut pages, mut sums, mut counter) = (Vec::new(), Sums::default(), Counter::new(runtime)?);
        for (range, items) in LEDGER.into_iter().zip(&part.batches) {
            counter.add_batch(range, items, &mut sums)?;
            pages.push(Pages::of(range, items.clone())?);
        }
        Ok((pages, sums))
    };
    pass((tree, &large_accounts(tree)?), ("recomputing the root", rider), work, |_, (pages, sums)| {
        money.merge(&sums);
        Ok(pages.into_iter().try_for_each(|pages| hasher.add(pages))?)
    })?;
    if !logic.registers().is_empty() {
        let mut cells = Recount::of_pots(tree, logic)?;
        money.merge(&cells.in_pots);
        cells.add_records(tree)?;
        cells.finish(|key, value| Ok(hasher.push(Range::Cells, key, value)?))?;
    }
    Ok((ledger_root_of(&hasher.finish()), money))
}
