//! Converts a whole ledger in one pass, and builds its trie from scratch.
//!
//! It shares [`Conversion`] with the live migration, and nothing else: no cursor, no job, no weight limit
//! and no update of an existing trie.

use crate::{
    Error, Finding, Findings, Totals,
    ledger::{
        parallel::Items,
        reader::{self, Logic, Names},
        scan::{LEDGER, Stored, Unit, items_in, ledger_items, scan, scan_units},
    },
    meter::Meter,
};
use serde::Serialize;
use std::{cmp::Reverse, slice::from_ref};
use stepwise_engine::{
    Conversion,
    item::{ENTRY_PREFIX_BYTES, Item},
};
use stepwise_state::{Range, RootBuilder, Store, Tree, ledger_root};
use stepwise_types::Hash;
use stepwise_vm::{Instance, Runtime};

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
        self.failing.merge(other.failing);
        self.totals.merge(other.totals);
        self.heaviest.extend(other.heaviest);
        self.heaviest.sort_by_key(|heavy| Reverse(heavy.weight));
        self.heaviest.truncate(HEAVIEST);
    }

    /// What keeps the result from being a whole, faithful migration.
    pub(crate) fn problems(&self) -> Vec<String> {
        let totals = (!self.totals.close()).then(|| "the totals differ after the conversion".to_owned());
        self.failing.problem("items that do not convert").into_iter().chain(totals).collect()
    }
}

/// Builds the converted accounts of `tree` in `store`. What fails is carried over as it is.
pub fn convert(tree: &Tree, logic: &Logic, store: &Store) -> Result<(Tree, Converted), Error> {
    let meter = Meter::new("converting", ledger_items(tree), "items");
    let (mut builder, mut report) = (store.builder(), Converted::default());
    let work = |units| convert_batch(tree, logic, units);
    scan_units(tree, logic.folds(), work, |(items, batch): (Items, Converted)| {
        items.feed(|range, key, value| builder.push(range, key, value))?;
        meter.add(batch.items);
        report.merge(batch);
        Ok(())
    })?;
    Ok((builder.finish()?, report))
}

fn convert_batch(tree: &Tree, logic: &Logic, units: Vec<Unit>) -> Result<(Items, Converted), Error> {
    let (mut names, mut report) = (Names::new(tree), Converted::default());
    let (layout, mut current) = (logic.current.manifest().layout, logic.current.instance()?);
    let instances = |(old, conversion): &(Runtime, Conversion)| {
        Ok::<_, Error>((old.instance()?, conversion.converter()?))
    };
    let mut migration = logic.migration.as_ref().map(instances).transpose()?;
    let (mut before, mut after) = (Vec::new(), Vec::new());
    let mut out = Items::default();
    let mut keep = |unit: &Unit| unit.stored().for_each(|(range, (key, value))| out.push(range, key, value));
    for unit in &units {
        let (first, items) =
            (Item::parse(unit.range, &unit.first.0, &unit.first.1)?, items_in(from_ref(unit)));
        report.items += items;
        let Some((old, converter)) = migration.as_mut().filter(|_| first.layout != layout) else {
            holdings(&mut current, unit, &mut before)?;
            report.totals.add(&before, &before);
            keep(unit);
            continue;
        };
        holdings(old, unit, &mut before)?;
        let (weight, result) = reader::convert(converter, unit)?;
        if report.heaviest.get(HEAVIEST - 1).is_none_or(|last| weight > last.weight) {
            let bytes = unit.stored().map(|(_, (_, value))| value.len() as u64).sum();
            let heaviest =
                vec![Heavy { account: names.of(&first)?.to_owned(), item: part(unit), bytes, weight }];
            report.merge(Converted { heaviest, ..Converted::default() });
        }
        match result {
            Err(reason) => {
                report.failing.push(Finding {
                    account: names.of(&first)?.to_owned(),
                    item: part(unit),
                    reason,
                });
                report.totals.add(&before, &before);
                keep(unit);
            }
            Ok(new) if new.entries.is_none() => {
                report.converted += 1;
                report.totals.add(&before, converter.holdings());
                keep(&new);
            }
            Ok(new) => {
                report.converted += items;
                holdings(&mut current, &new, &mut after)?;
                report.totals.add(&before, &after);
                keep(&new);
            }
        }
    }
    Ok((out, report))
}

/// The totals come from calls of their own, not from the conversion's check. If such a call fails, so does
/// the conversion, unless a repair audits the item instead.
fn holdings(auditor: &mut Instance, unit: &Unit, out: &mut Vec<u8>) -> Result<(), Error> {
    out.clear();
    for item in unit.items() {
        let item = item?;
        auditor.holdings(item.layout, item.entry, item.is_settings(), item.body, out)?;
    }
    Ok(())
}

/// Names a unit within its account.
fn part(unit: &Unit) -> String {
    match (&unit.entries, unit.range) {
        (Some(entries), _) => format!("header and {} entries", entries.len()),
        (None, Range::Headers) => "header".to_owned(),
        (None, _) => format!("entry {}", hex::encode(&unit.first.0[ENTRY_PREFIX_BYTES..])),
    }
}

/// The ledger root of `tree`, recomputed from its items alone.
pub fn root_from_scratch(tree: &Tree) -> Result<Hash, Error> {
    let meter = Meter::new("recomputing the root", ledger_items(tree), "items");
    let mut hasher = RootBuilder::new();
    for range in LEDGER {
        let work = |stored: Vec<Stored>| {
            let mut items = Items::default();
            stored.iter().for_each(|(key, value)| items.push(range, key, value));
            meter.add(stored.len() as u64);
            Ok(items)
        };
        scan(tree, range, work, |items| items.feed(|range, key, value| hasher.push(range, key, value)))?;
    }
    let [headers, entries, _] = hasher.finish();
    Ok(ledger_root(&headers, &entries))
}
