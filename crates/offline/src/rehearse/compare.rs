//! Puts the same queries and calls to the old and the new logic.
//!
//! The holdings check sees only money. A conversion that swaps two other fields passes it, and so does
//! a new rule that misplaces a cent. Both show in what clients are told.
//!
//! Each difference has a kind, such as `hold.memo`. An author accepts the kinds that the upgrade means to
//! bring, since nobody can look for the one mistake among millions of intended differences.

use super::Change;
use crate::{
    Error, Finding, Findings,
    ledger::{
        reader::{Logic, Opened},
        scan::{Unit, items_in, ledger_items, scan_units},
    },
    meter::Meter,
};
use serde_json::{Map, Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::identity,
};
use stepwise_engine::{Proposal, QueryError, State};
use stepwise_types::{Outcome, Transaction};

/// The characters of a value that a finding shows.
const SHOWN_CHARACTERS: usize = 120;

/// What the comparison found so far.
#[derive(Default)]
pub struct Comparison<'a> {
    accepted: &'a [String],
    pub checked: u64,
    pub refused: u64,
    pub answers: Findings,
    pub rows: Findings,
    pub outcomes: Findings,
    pub changes: BTreeMap<String, Change>,
}

impl<'a> Comparison<'a> {
    fn merge(&mut self, other: Self) {
        self.checked += other.checked;
        self.refused += other.refused;
        self.answers.merge(other.answers);
        self.rows.merge(other.rows);
        self.outcomes.merge(other.outcomes);
        other.changes.into_iter().for_each(|(kind, change)| _ = self.count(kind, change.count));
    }

    /// Counts differences of one kind, and says whether that kind is accepted.
    fn count(&mut self, kind: String, count: u64) -> bool {
        let accepted = self.accepted.contains(&kind);
        self.changes.entry(kind).or_insert(Change { count: 0, accepted }).count += count;
        accepted
    }

    /// Counts every difference in one answer or row, and describes the first that is not accepted.
    fn unaccepted(&mut self, subject: &str, differences: Vec<Difference>) -> Option<String> {
        let mut first = None;
        for Difference { suffix, reason } in differences {
            if !self.count(format!("{subject}{suffix}"), 1) {
                first.get_or_insert(reason);
            }
        }
        first
    }

    /// Compares `old` with `start`, whose next block enacts the new code. Neither is changed.
    pub fn of(
        old: &State,
        start: &State,
        calls: Vec<Transaction>,
        accepted: &'a [String],
    ) -> Result<Self, Error> {
        let mut comparison = Self { accepted, ..Self::default() };
        comparison.every_item(old, &run(start, Vec::new())?.applied.state)?;
        comparison.same_calls(old, start, calls)?;
        Ok(comparison)
    }

    /// Asks for every account and every hold, and exports them. The two states store the same items.
    fn every_item(&mut self, old: &State, new: &State) -> Result<(), Error> {
        let (tree, old_logic, new_logic) = (old.tree(), Logic::of(old)?, Logic::of(new)?);
        let meter = Meter::new("comparing answers", ledger_items(tree), "items");
        let accepted = self.accepted;
        let work = |units: Vec<Unit>| {
            let (mut old_reader, mut new_reader) = (old_logic.reader(tree)?, new_logic.reader(tree)?);
            let mut found = Self { accepted, ..Self::default() };
            for unit in &units {
                let (mut was, mut is) = (old_reader.open(unit)?, new_reader.open(unit)?);
                let rows = was.rows()?;
                if !is.is_parked {
                    match is.exported()? {
                        Ok(new_rows) => found.same_rows(&rows, &new_rows),
                        Err(failure) => found.rows.push(Finding {
                            account: is.account.to_owned(),
                            item: "row".to_owned(),
                            reason: format!("the new code's `export` fails: {failure}"),
                        }),
                    }
                }
                for (address, _) in addressed(&rows) {
                    let request = address.request();
                    let ask = |opened: &mut Opened, state| {
                        opened.answer(&request)?.map_or_else(|| answer(state, &request), |it| Ok(Some(it)))
                    };
                    // Before a repair, the code of the old layout speaks for a parked item.
                    let was = ask(&mut was, old)?;
                    let is = if is.is_parked { None } else { ask(&mut is, new)? };
                    let item = || address.named("query");
                    found.judge(address.subject(), &address.account, item, was, is);
                }
            }
            meter.add(items_in(&units));
            Ok(found)
        };
        scan_units(tree, new_logic.folds(), work, |found| {
            self.merge(found);
            Ok(())
        })
    }

    /// Compares what one unit exports. A fold can move a field to an entry that queries read and rows do not.
    fn same_rows(&mut self, old: &[String], new: &[String]) {
        if old == new {
            return;
        }
        let new: BTreeMap<_, _> = addressed(new).map(|(address, row)| (address.request(), row)).collect();
        for (address, was) in addressed(old) {
            let differences = differences(was, new.get(&address.request()).unwrap_or(&"null"));
            if let Some(reason) = self.unaccepted(&format!("exported-{}", address.subject()), differences) {
                self.rows.push(Finding { item: address.named("row"), account: address.account, reason });
            }
        }
    }

    /// Runs the same calls on forks of both states. Compares their outcomes, and then the accounts and
    /// holds that they named.
    fn same_calls(&mut self, old: &State, new: &State, calls: Vec<Transaction>) -> Result<(), Error> {
        // Either side may leave some out, for a parked item or for lack of room. A call whose new outcome
        // is accepted is left out too, so that it hides no other change in the accounts that it names.
        let (mut before, mut after): (Proposal, Proposal);
        let mut calls = calls;
        loop {
            before = run(old, calls)?;
            after = run(new, before.block.body.transactions.clone())?;
            calls = std::mem::take(&mut after.block.body.transactions);
            if calls.len() < before.block.body.transactions.len() {
                continue;
            }
            let mut receipts = before.applied.receipts.iter().zip(&after.applied.receipts);
            calls.retain(|_| {
                let changed = receipts.next().and_then(|(was, is)| new_outcome(&was.outcome, &is.outcome));
                !changed.is_some_and(|(kind, _)| self.accepted.contains(&kind) && self.count(kind, 1))
            });
            if calls.len() == before.block.body.transactions.len() {
                break;
            }
        }
        let mut accounts = BTreeSet::new();
        let mut instance = old.runtime()?.instance()?;
        for (call, (was, is)) in calls.iter().zip(before.applied.receipts.iter().zip(&after.applied.receipts))
        {
            let places = instance.prepare(&call.call)?.result.unwrap_or_default();
            let named = places.into_iter().map(|place| place.account).filter(|account| !account.is_empty());
            let named: Vec<String> = named.collect();
            if let Some((kind, reason)) = new_outcome(&was.outcome, &is.outcome) {
                self.count(kind, 1);
                let account = named.first().cloned().unwrap_or_default();
                self.outcomes.push(Finding { account, item: shortened(&call.call), reason });
            }
            accounts.extend(named);
        }
        let holds = calls.iter().filter_map(|call| Address::of_hold_in(&call.call)).collect();
        self.same_after_calls([&before.applied.state, &after.applied.state], accounts, holds)
    }

    /// Rules that keep holds under new keys can place, remove or list them under the old ones, and still
    /// leave every balance right.
    fn same_after_calls(
        &mut self,
        sides: [&State; 2],
        accounts: BTreeSet<String>,
        holds: Vec<Address>,
    ) -> Result<(), Error> {
        let listed: BTreeSet<String> = holds.iter().map(|hold| hold.account.clone()).collect();
        let mut compare = |account: &str, item: &str, request: String, shown: fn(String) -> String| {
            let [was, is] =
                sides.map(|state| Ok::<_, Error>(answer(state, &request)?.map(|it| it.map(shown))));
            self.judge("after-calls", account, || format!("{item} after one block of calls"), was?, is?);
            Ok::<_, Error>(())
        };
        for address in accounts.into_iter().map(|account| Address { account, hold: None }).chain(holds) {
            compare(&address.account, &address.named("query"), address.request(), identity)?;
        }
        for account in listed {
            compare(&account, "list of holds", json!({"holds": {"account": account}}).to_string(), ids_only)?;
        }
        Ok(())
    }

    fn judge(&mut self, subject: &str, account: &str, item: impl Fn() -> String, was: Answer, is: Answer) {
        self.refused += u64::from(is.is_none());
        let (Some(was), Some(is)) = (was, is) else { return };
        self.checked += 1;
        let whole = |suffix: &str, reason| vec![Difference { suffix: suffix.to_owned(), reason }];
        let differences = match (was, is) {
            (Ok(was), Ok(is)) => differences(&was, &is),
            (Err(_), Err(_)) => Vec::new(),
            (Ok(_), Err(reason)) => {
                whole("-rejected", format!("was answered, and is now rejected: {reason}"))
            }
            (Err(reason), Ok(_)) => {
                whole("-answered", format!("is now answered, and was rejected: {reason}"))
            }
        };
        if let Some(reason) = self.unaccepted(subject, differences) {
            self.answers.push(Finding { item: item(), account: account.to_owned(), reason });
        }
    }
}

/// The kind and the description of a change from success to failure, or back.
fn new_outcome(was: &Outcome, is: &Outcome) -> Option<(String, String)> {
    match (was, is) {
        (Outcome::Succeeded, Outcome::Failed(reason)) => {
            Some((format!("fails: {reason}"), format!("succeeded, and now fails: {reason}")))
        }
        (Outcome::Failed(reason), Outcome::Succeeded) => {
            Some((format!("no longer fails: {reason}"), format!("now succeeds, and failed: {reason}")))
        }
        _ => None,
    }
}

/// A page of holds with only their ids. Their other fields are compared hold by hold.
fn ids_only(page: String) -> String {
    let parsed: Value = serde_json::from_str(&page).unwrap_or_default();
    let Some(holds) = parsed["holds"].as_array() else { return page };
    json!({"holds": Vec::from_iter(holds.iter().map(|row| &row["hold"]))}).to_string()
}

/// The rows of accounts and holds.
fn addressed(rows: &[String]) -> impl Iterator<Item = (Address, &str)> {
    rows.iter().filter_map(|row| Some((serde_json::from_str(row).ok()?, row.as_str())))
}

/// The fields of a row that say how to ask for it.
#[derive(serde::Deserialize)]
struct Address {
    account: String,
    hold: Option<Value>,
}

impl Address {
    /// The hold that a call places or releases.
    fn of_hold_in(call: &str) -> Option<Self> {
        let call: BTreeMap<String, Self> = serde_json::from_str(call).ok()?;
        call.into_values().find(|address| address.hold.is_some())
    }

    fn subject(&self) -> &'static str {
        if self.hold.is_some() { "hold" } else { "account" }
    }

    fn named(&self, what: &str) -> String {
        self.hold.as_ref().map_or(what.to_owned(), |hold| format!("{what} of hold {hold}"))
    }

    fn request(&self) -> String {
        let account = Value::from(self.account.as_str());
        match &self.hold {
            Some(hold) => format!(r#"{{"hold":{{"account":{account},"hold":{hold}}}}}"#),
            None => format!(r#"{{"account":{{"account":{account}}}}}"#),
        }
    }
}

/// An answer or a rejection, or nothing if the item is parked or its account is large and not converted.
type Answer = Option<Result<String, String>>;

/// A block of calls on a fork, with no sweep.
fn run(state: &State, calls: Vec<Transaction>) -> Result<Proposal, Error> {
    Ok(state.draft()?.propose(0, 0, Vec::new(), calls, &|| true)?)
}

fn answer(state: &State, request: &str) -> Result<Answer, Error> {
    match state.query(request) {
        Ok(answer) => Ok(Some(Ok(answer))),
        Err(QueryError::Rejected(reason)) => Ok(Some(Err(reason))),
        Err(QueryError::Parked(_) | QueryError::Converting(_)) => Ok(None),
        Err(QueryError::Fault(fault)) => Err(fault.into()),
    }
}

/// One way in which two answers or rows differ.
struct Difference {
    /// The end of its kind.
    suffix: String,
    reason: String,
}

/// The old fields that the new answer drops or changes. Added fields do not break an old client.
fn differences(was: &str, is: &str) -> Vec<Difference> {
    if was == is {
        return Vec::new();
    }
    let object = |text| serde_json::from_str::<Map<String, Value>>(text).ok();
    let (Some(old), Some(new)) = (object(was), object(is)) else {
        let suffix = if is == "null" { "-gone" } else { "-replaced" }.to_owned();
        return vec![Difference {
            suffix,
            reason: format!("was {}, and is {}", shortened(was), shortened(is)),
        }];
    };
    let describe = |(name, value): (&String, &Value)| {
        let now = new.get(name).map_or("missing".to_owned(), |value| shortened(&value.to_string()));
        let reason = format!("`{name}` was {}, and is {now}", shortened(&value.to_string()));
        Difference { suffix: format!(".{name}"), reason }
    };
    old.iter().filter(|(name, value)| !keeps(value, new.get(*name))).map(describe).collect()
}

fn keeps(old: &Value, new: Option<&Value>) -> bool {
    match (old, new) {
        (Value::Object(old), Some(Value::Object(new))) => {
            old.iter().all(|(name, value)| keeps(value, new.get(name)))
        }
        _ => Some(old) == new,
    }
}

/// The start of a long text.
pub fn shortened(text: &str) -> String {
    match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
