//! Converts a whole ledger in one pass, and builds its trie from scratch.
//!
//! It shares [`Conversion`] with the live migration, and nothing else: no cursor, no weight limit and
//! no update of an existing trie.

use crate::{
    Error, Finding, Findings, Totals,
    meter::Meter,
    reader::{Logic, Names},
    scan::{LEDGER, Stored, ledger_items, scan},
};
use serde::Serialize;
use std::cmp::Reverse;
use stepwise_engine::{Conversion, item::Item};
use stepwise_state::{Range, RootBuilder, Store, Tree, ledger_root};
use stepwise_types::Hash;
use stepwise_vm::Runtime;

/// The heaviest items that a report names.
const HEAVIEST: usize = 5;

/// What a one-shot conversion did.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Converted {
    /// The headers and entries in the ledger.
    pub items: u64,
    /// Those that it converted. The rest failed, or had the new layout already.
    pub converted: u64,
    /// The items that no converter succeeds on. They count with their old holdings on both sides.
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

/// Builds the converted accounts of `tree` in `store`. An item that fails is carried over as it is.
pub fn convert(tree: &Tree, logic: &Logic, store: &Store) -> Result<(Tree, Converted), Error> {
    let meter = Meter::new("converting", ledger_items(tree), "items");
    let (mut builder, mut report) = (store.builder(), Converted::default());
    for range in LEDGER {
        let work = |items| convert_batch(tree, range, logic, items);
        scan(tree, range, work, |(items, batch)| {
            items.iter().try_for_each(|(key, value)| builder.push(range, key, value))?;
            meter.add(batch.items);
            report.merge(batch);
            Ok(())
        })?;
    }
    Ok((builder.finish()?, report))
}

fn convert_batch(
    tree: &Tree,
    range: Range,
    logic: &Logic,
    mut items: Vec<Stored>,
) -> Result<(Vec<Stored>, Converted), Error> {
    let (mut names, mut report) = (Names::new(tree), Converted::default());
    let (layout, mut current) = (logic.current.manifest().layout, logic.current.instance()?);
    let instances = |(old, conversion): &(Runtime, Conversion)| {
        Ok::<_, Error>((old.instance()?, conversion.converter()?))
    };
    let mut migration = logic.migration.as_ref().map(instances).transpose()?;
    let mut before = Vec::new();
    for (key, value) in &mut items {
        let item = Item::parse(range, key, value)?;
        let old = migration.as_mut().filter(|_| item.layout != layout);
        let (auditor, converter) =
            old.map_or((&mut current, None), |(old, converter)| (old, Some(converter)));
        // The old total comes from a call of its own, not from the conversion's check. If that call
        // fails, so does the conversion, unless a repair audits the item instead.
        before.clear();
        auditor.holdings(item.layout, item.entry, item.is_settings(), item.body, &mut before)?;
        report.items += 1;
        let Some(converter) = converter else {
            report.totals.add(&before, &before);
            continue;
        };
        let mut out = Vec::with_capacity(value.len() + 64);
        let stepwise_engine::Converted { weight, failure } = converter.convert(&item, &mut out)?;
        if report.heaviest.get(HEAVIEST - 1).is_none_or(|last| weight > last.weight) {
            let (account, bytes) = (names.of(&item)?.to_owned(), value.len() as u64);
            let heaviest = vec![Heavy { account, item: part(&item), bytes, weight }];
            report.merge(Converted { heaviest, ..Converted::default() });
        }
        if let Some(reason) = failure {
            report.failing.push(Finding { account: names.of(&item)?.to_owned(), item: part(&item), reason });
            report.totals.add(&before, &before);
        } else {
            report.converted += 1;
            report.totals.add(&before, converter.holdings());
            *value = out.into();
        }
    }
    Ok((items, report))
}

/// Names an item within its account.
fn part(item: &Item) -> String {
    item.entry.map_or_else(|| "header".to_owned(), |key| format!("entry {}", hex::encode(key)))
}

/// The ledger root of `tree`, recomputed from its items alone.
pub fn root_from_scratch(tree: &Tree) -> Result<Hash, Error> {
    let meter = Meter::new("recomputing the root", ledger_items(tree), "items");
    let mut hasher = RootBuilder::new();
    for range in LEDGER {
        scan(tree, range, Ok, |items| {
            meter.add(items.len() as u64);
            Ok(items.iter().try_for_each(|(key, value)| hasher.push(range, key, value))?)
        })?;
    }
    let [headers, entries, _] = hasher.finish();
    Ok(ledger_root(&headers, &entries))
}
