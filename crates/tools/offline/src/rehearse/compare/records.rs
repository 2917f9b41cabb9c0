//! Compares every stored record in both directions: what the new code drops or changes, and what it adds.

use super::{
    Answer, Comparison, answer,
    differences::Differences,
    questions::{self, Address},
};
use crate::{
    Error, Finding,
    ledger::{
        lookup::block_of,
        reader::{Logic, Opened, Record},
        scan::{Unit, items_in, ledger_items, scan_units, with_few_entries},
    },
    meter::Meter,
    traffic::currency_query,
};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::{State, item::SETTINGS};
use stepwise_vm::Block;

/// Marrow's first currency, which unlike added ones has no stored setting.
pub const ORIGINAL_CURRENCY: &str = "MRW";

/// What code without the query `currency` means by its amounts: cents, which nobody issues.
const ORIGINAL_ROW: &str = r#"{"currency":"MRW","decimals":2,"issuer":null,"supply":null}"#;

/// One unit under one of the two logics.
pub struct Side<'a> {
    pub opened: Opened<'a>,
    pub state: &'a State,
    /// The same on both sides.
    pub block: Block,
}

impl Side<'_> {
    pub fn ask(&mut self, request: &str) -> Result<Answer, Error> {
        self.opened
            .answer(request, self.block)?
            .map_or_else(|| answer(self.state, request), |it| Ok(Some(it)))
    }
}

/// What makes an old and a new record the same one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Identity<'a> {
    Header,
    /// A fold may give it another key.
    Hold(String),
    Keyed(&'a [u8]),
}

impl Comparison<'_> {
    /// Exports every record and asks for it. The two states store the same items.
    pub fn every_record(&mut self, old: &State, new: &State) -> Result<(), Error> {
        let (tree, old_logic, new_logic) = (old.tree(), Logic::of(old)?, Logic::of(new)?);
        let meter = Meter::new("comparing answers", ledger_items(tree), "items");
        let original = currency_query(ORIGINAL_CURRENCY);
        let has_currencies = questions::is_known(old, &original)?;
        let has_counts = questions::gives_counts(old)?;
        let gives_counts = questions::gives_counts(new)?;
        if has_currencies || questions::is_known(new, &original)? {
            let item = || format!("query of currency {ORIGINAL_CURRENCY}");
            let was =
                if has_currencies { answer(old, &original)? } else { Some(Ok(ORIGINAL_ROW.to_owned())) };
            self.judge("currency", SETTINGS, item, was, answer(new, &original)?);
        }
        let (accepted, folds, block) = (self.accepted, new_logic.folds(), block_of(old));
        let work = |units: Vec<Unit>| {
            let (mut old_reader, mut new_reader) = (old_logic.reader(tree)?, new_logic.reader(tree)?);
            let mut found = Self::accepting(accepted);
            let widened = if folds { Vec::new() } else { with_few_entries(tree, &units)? };
            for (index, unit) in units.iter().enumerate() {
                let mut was = Side { opened: old_reader.open(unit)?, state: old, block };
                let mut is = Side { opened: new_reader.open(unit)?, state: new, block };
                found.same_unit(&mut was, &mut is, folds, has_currencies)?;
                if !unit.has_header() || is.opened.is_parked || is.opened.account == SETTINGS {
                    continue;
                }
                let account = is.opened.account.to_owned();
                let request = questions::hold_counts(&account);
                let counts = has_counts.then(|| was.ask(&request)).transpose()?;
                // The code of the old layout speaks for a parked account, and may lack the query.
                if let Some(counts) =
                    counts.filter(|it| !(was.opened.is_parked && matches!(it, Some(Err(_)))))
                {
                    let item = || "query of its hold counts".to_owned();
                    found.judge("hold_counts", &account, item, counts, is.ask(&request)?);
                } else if gives_counts && folds {
                    found.right_counts(&account, &mut is)?;
                }
                if let Some(Some(whole)) = widened.get(index) {
                    was = Side { opened: old_reader.open(whole)?, state: old, block };
                    is = Side { opened: new_reader.open(whole)?, state: new, block };
                }
                // Only a fold changes which entries there are. Otherwise one page tests the listing itself.
                let pages = if folds { unit.len() } else { 1 };
                if !was.opened.is_parked && !is.opened.is_parked {
                    found.same_list(&account, [&mut was, &mut is], pages)?;
                }
            }
            meter.add(items_in(&units));
            Ok(found)
        };
        scan_units(tree, folds, work, |found| {
            self.merge(found);
            Ok(())
        })
    }

    /// Compares a unit's rows, and the answers to a query for each row of either side.
    fn same_unit<'s>(
        &mut self,
        was: &mut Side<'s>,
        is: &mut Side<'s>,
        folds: bool,
        has_currencies: bool,
    ) -> Result<(), Error> {
        let (account, old) = (was.opened.account, was.opened.records()?);
        let mut rows = Vec::from_iter(old.iter().filter_map(Record::row));
        let new = if is.opened.is_parked { Vec::new() } else { is.opened.records()? };
        if !is.opened.is_parked {
            self.same_records(account, &old, &new, folds);
        }
        if !new.iter().filter_map(Record::row).eq(rows.iter().copied()) {
            rows.extend(new.iter().filter_map(Record::row));
        }
        let mut compare = |subject: &str, item: &dyn Fn() -> String, request: &str| {
            // Before a repair, the code of the old layout speaks for a parked item.
            let now = if is.opened.is_parked { None } else { is.ask(request)? };
            self.judge(subject, account, item, was.ask(request)?, now);
            Ok::<_, Error>(())
        };
        if account == SETTINGS {
            let keys = old.iter().chain(&new).filter_map(|record| record.entry).filter(|_| has_currencies);
            for code in BTreeSet::from_iter(keys.filter_map(|key| str::from_utf8(key).ok())) {
                compare("currency", &|| format!("query of currency {code}"), &currency_query(code))?;
            }
            return Ok(());
        }
        let addresses = rows.into_iter().filter_map(Address::of_row);
        for (request, address) in BTreeMap::from_iter(addresses.map(|address| (address.request(), address))) {
            compare(address.subject(), &|| address.named("query"), &request)?;
        }
        Ok(())
    }

    /// Pairs the old records with the new ones, and compares each pair and each that is left over.
    fn same_records(&mut self, account: &str, old: &[Record], new: &[Record], folds: bool) {
        let is_same = |(was, is): (&Record, &Record)| was.row().is_some() && was.exported == is.exported;
        if old.len() == new.len() && old.iter().zip(new).all(is_same) {
            return;
        }
        if !folds || account == SETTINGS {
            // These keep their keys and their order.
            return old.iter().zip(new).for_each(|(was, is)| self.same_record(account, Some(was), Some(is)));
        }
        let mut unmatched = BTreeMap::<_, [Vec<&Record>; 2]>::new();
        let mut rowless = [Vec::new(), Vec::new()];
        for (side, records) in without_equal_rows(old, new).into_iter().enumerate() {
            for record in records {
                let hold = || Some(Identity::Hold(Address::of_row(record.row()?)?.hold?.to_string()));
                let identity = match record.entry {
                    None => Identity::Header,
                    Some(_) if record.exported.as_deref() == Ok("") => {
                        rowless[side].push((record.entry, record.body));
                        continue;
                    }
                    Some(key) => hold().unwrap_or(Identity::Keyed(key)),
                };
                unmatched.entry(identity).or_default()[side].push(record);
            }
        }
        if rowless[0] != rowless[1] {
            self.rowless = [0, 1].map(|side| self.rowless[side] + rowless[side].len() as u64);
        }
        // Each record that the old code cannot export may be one that seems to be added.
        let mut unknown = old.iter().filter(|record| record.exported.is_err()).count();
        for [old, new] in unmatched.into_values() {
            for index in 0..old.len().max(new.len()) {
                match (old.get(index).copied(), new.get(index).copied()) {
                    (None, Some(is)) if unknown > 0 && is.exported.is_ok() => unknown -= 1,
                    (was, is) => self.same_record(account, was, is),
                }
            }
        }
    }

    fn same_record(&mut self, account: &str, was: Option<&Record>, is: Option<&Record>) {
        let [old_row, new_row] = [was, is].map(|record| record.and_then(Record::row));
        let entry = was.or(is).and_then(|record| record.entry);
        let address = old_row.or(new_row).and_then(Address::of_row).filter(|address| address.hold.is_some());
        let (subject, item) = match (entry, address) {
            (None, _) => ("account", "row".to_owned()),
            (Some(key), _) if account == SETTINGS => {
                ("setting", format!("row of setting {:?}", String::from_utf8_lossy(key)))
            }
            (Some(_), Some(address)) => ("hold", address.named("row")),
            (Some(key), None) => ("entry", format!("row of entry {}", hex::encode(key))),
        };
        let finding = |reason| Finding { account: account.to_owned(), item: item.clone(), reason };
        let failure = |record: Option<&Record>| record.and_then(|record| record.exported.clone().err());
        let old_failure = failure(was).inspect(|failure| self.unexported.push(finding(failure.clone())));
        if let Some(failure) = failure(is) {
            return self.rows.push(finding(format!("the new code's `export` fails: {failure}")));
        }
        let is_rewritten = was.map(|record| record.body) != is.map(|record| record.body);
        let reason = match (old_row, new_row) {
            // A setting can govern every account, so one that cannot be read must not change unnoticed.
            (None, _) if subject == "setting" && is_rewritten => {
                let reason =
                    "its stored bytes change, and the running code gives no row to compare".to_owned();
                self.unaccepted("stored-setting", Differences::whole("", reason))
            }
            (None, _) if subject == "setting" || old_failure.is_some() => None,
            (None, None) => {
                self.rowless = self.rowless.map(|count| count + u64::from(is_rewritten));
                None
            }
            (was, is) => {
                let differences = Differences::between(was.unwrap_or("null"), is.unwrap_or("null"));
                self.unaccepted(&format!("exported-{subject}"), differences)
            }
        };
        reason.into_iter().for_each(|reason| self.rows.push(finding(reason)));
    }
}

/// The records of each side that the other has no equal row for, counting repeats.
fn without_equal_rows<'r, 'a>(old: &'r [Record<'a>], new: &'r [Record<'a>]) -> [Vec<&'r Record<'a>>; 2] {
    [(old, new), (new, old)].map(|(own, other)| {
        let mut spare = BTreeMap::<_, usize>::new();
        other.iter().filter_map(Record::row).for_each(|row| *spare.entry(row).or_default() += 1);
        let is_unmatched = |record: &&Record| {
            let count = record.row().and_then(|row| spare.get_mut(row)).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_none()
        };
        own.iter().filter(is_unmatched).collect()
    })
}
