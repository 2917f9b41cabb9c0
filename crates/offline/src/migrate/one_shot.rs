//! Converts a whole ledger in one pass, and builds its trie from scratch.
//!
//! It shares [`Conversion`] with the live migration, and nothing else: no cursor, no job, no weight limit
//! and no update of an existing trie.

use crate::{
    Error, Finding, Findings, Totals,
    ledger::{
        parallel::Items,
        reader::{self, Logic, Names},
        scan::{Unit, ledger_items, scan_units},
    },
    meter::Meter,
    migrate::totals::Sums,
};
use serde::Serialize;
use std::cmp::Reverse;
use stepwise_engine::{Conversion, item::Item};
use stepwise_state::{RootBuilder, Store, Tree, ledger_root};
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
    /// The money in the items that it converted.
    #[serde(skip)]
    pub(crate) moved: Sums,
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
        self.totals.merge(&other.totals);
        self.moved.merge(&other.moved);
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
    let (mut out, mut kept) = (Items::default(), Sums::default());
    let mut keep = |unit: &Unit| unit.stored().for_each(|(range, (key, value))| out.push(range, key, value));
    for unit in &units {
        let first = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
        report.items += unit.len() as u64;
        let Some((old, converter)) = migration.as_mut().filter(|_| first.layout != layout) else {
            holdings(&mut current, unit, &mut before)?;
            kept.add(&before);
            keep(unit);
            continue;
        };
        let is_counted = holdings(old, unit, &mut before)?;
        let (weight, result) = reader::convert(converter, unit)?;
        if report.heaviest.get(HEAVIEST - 1).is_none_or(|last| weight > last.weight) {
            let bytes = unit.stored().map(|(_, (_, value))| value.len() as u64).sum();
            let heaviest =
                vec![Heavy { account: names.of(&first)?.to_owned(), item: unit.part(), bytes, weight }];
            report.merge(Converted { heaviest, ..Converted::default() });
        }
        match result {
            Err(reason) => {
                report.failing.push(Finding {
                    account: names.of(&first)?.to_owned(),
                    item: unit.part(),
                    reason,
                });
                kept.add(&before);
                keep(unit);
            }
            Ok(new) => {
                let after = match new.entries {
                    None => converter.holdings(),
                    Some(_) => holdings(&mut current, &new, &mut after).map(|_| &after)?,
                };
                report.converted += unit.len() as u64;
                report.totals.before.add(if is_counted { &before } else { after });
                report.totals.after.add(after);
                keep(&new);
            }
        }
    }
    report.moved = report.totals.before.clone();
    report.totals.merge(&Totals { before: kept.clone(), after: kept });
    Ok((out, report))
}

/// The totals come from calls of their own, not from the conversion's check. If such a call fails, so does
/// the conversion, unless a repair audits the item instead. Says whether every call succeeded.
fn holdings(auditor: &mut Instance, unit: &Unit, out: &mut Vec<u8>) -> Result<bool, Error> {
    out.clear();
    let mut is_counted = true;
    for item in unit.items() {
        let item = item?;
        is_counted &=
            auditor.holdings(item.layout, item.entry, item.is_settings(), item.body, out)?.result.is_ok();
    }
    Ok(is_counted)
}

/// The ledger root of `tree` and its money as `runtime` counts it, both from its items alone.
pub fn recount(tree: &Tree, runtime: &Runtime) -> Result<(Hash, Sums), Error> {
    let meter = Meter::new("recomputing the root", ledger_items(tree), "items");
    let (mut hasher, mut money) = (RootBuilder::new(), Sums::default());
    let work = |units: Vec<Unit>| {
        let (mut items, mut sums) = (Items::default(), Sums::default());
        let (mut auditor, mut found) = (runtime.instance()?, Vec::new());
        for unit in &units {
            items.push(unit.range, &unit.first.0, &unit.first.1);
            holdings(&mut auditor, unit, &mut found)?;
            sums.add(&found);
        }
        meter.add(units.len() as u64);
        Ok((items, sums))
    };
    scan_units(tree, false, work, |(items, sums)| {
        money.merge(&sums);
        items.feed(|range, key, value| hasher.push(range, key, value))
    })?;
    let [headers, entries, _] = hasher.finish();
    Ok((ledger_root(&headers, &entries), money))
}
