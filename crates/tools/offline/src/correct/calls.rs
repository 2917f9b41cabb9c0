//! Turns the ledger of H-1 into the calls of a correction.
//!
//! They are a pure function of that ledger, the two conversions and the marked records. So each operator, and an
//! audit years later, arrives at the same root.

use crate::{
    Error, Finding, Findings,
    compare::Differences,
    ledger::{
        large::Large,
        reader::Names,
        scan::{Unit, items_in, ledger_items, scan_units, whole_account},
    },
    meter::Meter,
    migrate::rivals::{Rivals, Verdict},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use stepwise_engine::{
    RecordName,
    item::{Item, SETTINGS},
};
use stepwise_state::Tree;
use stepwise_types::correction::{CallTree, Leaves, call_of};
use stepwise_vm::{Instance, Runtime};

/// What one call holds at most, unless a single record is larger. It leaves a module gas to spare. An audit
/// of an earlier correction needs these two as they were.
const CALL_RECORDS: usize = 128;
const CALL_BYTES: usize = 32 << 10;

/// The records that two conversions disagree on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct WrongRecords {
    /// Each, with the first difference in its row.
    pub records: Findings,
    /// The differences in their rows, by kind.
    pub changes: BTreeMap<String, u64>,
    /// How many have been written by calls since H, and have their wrong bytes all the same.
    pub rewritten: u64,
    /// The items, or in a fold the accounts, that the right conversion fails on.
    pub failing: Findings,
}

/// A record as the SDK's `Correction` reads it.
#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub account: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wrong: Option<Bytes>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub right: Option<Bytes>,
    /// The mark: calls have written it since H, though it has its wrong bytes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub written: bool,
}

/// They are written in hex.
#[derive(Serialize, Deserialize)]
pub struct Bytes(#[serde(with = "hex")] pub Vec<u8>);

impl Record {
    /// Those of a call. One that `correction prepare` did not write may have none.
    pub fn all_in(call: &str) -> Vec<Self> {
        let call: Value = serde_json::from_str(call).unwrap_or_default();
        Vec::deserialize(&call["correct"]["records"]).unwrap_or_default()
    }

    /// One that no call names: both conversions count as agreeing on what it is now.
    pub fn needing_nothing((account, key): &RecordName, now: Option<&[u8]>) -> Self {
        let [key, wrong, right] = [key.as_deref(), now, now].map(|it| it.map(|it| Bytes(it.to_vec())));
        Self { account: String::from_utf8_lossy(account).into(), key, wrong, right, written: false }
    }

    pub fn name(&self) -> RecordName {
        (self.account.clone().into_bytes(), self.key.as_ref().map(|key| key.0.clone()))
    }

    pub fn subject(&self) -> &'static str {
        match self.key {
            None => "header",
            Some(_) if self.account == SETTINGS => "setting",
            Some(_) => "entry",
        }
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("it is text")
    }

    pub fn finding(&self, reason: &str) -> Finding {
        let item = self.key.as_ref().map_or("header".into(), |key| format!("entry {}", hex::encode(&key.0)));
        Finding { account: self.account.clone(), item, reason: reason.to_owned() }
    }
}

/// Gives `keep` each call, in order. `before` is the ledger of H-1, and `right` the second of the `rivals`.
pub fn compute(
    before: &Tree,
    rivals: &Rivals,
    right: &Runtime,
    is_marked: &(dyn Fn(&Record) -> bool + Sync),
    keep: impl FnMut(String) -> Result<(), Error>,
) -> Result<(CallTree, WrongRecords), Error> {
    let meter = Meter::new("comparing conversions", ledger_items(before), "items");
    let work = |units: Vec<Unit>| {
        let (mut converters, mut names, mut exporter) =
            (rivals.converters()?, Names::new(before), right.instance()?);
        let (mut groups, mut found) = (Vec::new(), WrongRecords::default());
        for unit in &units {
            let first = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
            if let verdict @ (Verdict::Fails(_) | Verdict::Differs(_)) = converters.compare(unit)? {
                let keep = |group| {
                    groups.push(group);
                    Ok(())
                };
                found.add((names.of(&first)?, unit.part()), verdict, is_marked, &mut exporter, keep)?;
            }
        }
        meter.add(items_in(&units));
        Ok((groups, found))
    };
    let mut packer = Packer { records: Vec::new(), bytes: 0, leaves: Leaves::default(), keep };
    let mut all = WrongRecords::default();
    scan_units(before, rivals.folds(), work, |large, (groups, found)| {
        if let Some(account) = large.map(|key| Large::open(before, key)).transpose()? {
            let (place, verdict) = (
                (&*account.name, whole_account(account.entries)),
                rivals.converters()?.compare_large(&account)?,
            );
            all.add(place, verdict, is_marked, &mut right.instance()?, |group| packer.add(group))?;
            meter.add(1 + account.entries as u64);
        }
        all.records.merge(found.records);
        all.failing.merge(found.failing);
        all.rewritten += found.rewritten;
        found.changes.into_iter().for_each(|(kind, count)| *all.changes.entry(kind).or_default() += count);
        groups.into_iter().try_for_each(|group| packer.add(group))
    })?;
    packer.end_call()?;
    Ok((packer.leaves.finish(), all))
}

impl WrongRecords {
    /// Notes a unit's failure, or each record in which its wrong and right results differ. It gives `keep` their texts
    /// together, and one by one once they are too many for a call.
    fn add(
        &mut self,
        (account, item): (&str, String),
        verdict: Verdict,
        is_marked: &dyn Fn(&Record) -> bool,
        exporter: &mut Instance,
        mut keep: impl FnMut(Vec<String>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let results = match verdict {
            Verdict::Same | Verdict::Repaired => return Ok(()),
            Verdict::Fails(reason) => {
                self.failing.push(Finding { account: account.to_owned(), item, reason });
                return Ok(());
            }
            Verdict::Differs(results) => results,
        };
        let (mut texts, mut most) = (Vec::new(), CALL_RECORDS + 1);
        for difference in results.differences() {
            let (key, bodies) = difference?;
            let (key, bodies) = (key.as_deref(), bodies.each_ref().map(Option::as_deref));
            let mut row = |body| -> Result<String, Error> {
                let Some(body) = body else { return Ok("null".to_owned()) };
                Ok(exporter.export(account, key, body)?.result.unwrap_or_default())
            };
            let differences =
                Differences::between(&row(bodies[0])?, &row(bodies[1])?, Default::default()).breaking;
            let subject = if key.is_some() { "entry" } else { "header" };
            for difference in &differences {
                *self.changes.entry(format!("{subject}{}", difference.suffix)).or_default() += 1;
            }
            let [key, wrong, right] = [key, bodies[0], bodies[1]].map(|it| it.map(|it| Bytes(it.to_vec())));
            let mut record = Record { account: account.to_owned(), key, wrong, right, written: false };
            record.written = is_marked(&record);
            self.rewritten += u64::from(record.written);
            self.records
                .push(record.finding(differences.first().map_or("no row shows how", |it| &it.reason)));
            texts.push(record.text());
            if texts.len() == most {
                keep(std::mem::take(&mut texts))?;
                most = 1;
            }
        }
        if texts.is_empty() { Ok(()) } else { keep(texts) }
    }
}

/// Fills one call after another.
struct Packer<F> {
    records: Vec<String>,
    bytes: usize,
    leaves: Leaves,
    keep: F,
}

impl<F: FnMut(String) -> Result<(), Error>> Packer<F> {
    /// Keeps a unit's records in one call if they fit, since a fold may have moved money between them.
    fn add(&mut self, group: Vec<String>) -> Result<(), Error> {
        self.make_room(group.len(), group.iter().map(String::len).sum())?;
        for record in group {
            self.make_room(1, record.len())?;
            self.bytes += record.len();
            self.records.push(record);
        }
        Ok(())
    }

    fn make_room(&mut self, records: usize, bytes: usize) -> Result<(), Error> {
        let fits = self.records.len() + records <= CALL_RECORDS && self.bytes + bytes <= CALL_BYTES;
        if fits { Ok(()) } else { self.end_call() }
    }

    fn end_call(&mut self) -> Result<(), Error> {
        if self.records.is_empty() {
            return Ok(());
        }
        let call = call_of(&std::mem::take(&mut self.records));
        self.bytes = 0;
        self.leaves.push(&call);
        (self.keep)(call)
    }
}
