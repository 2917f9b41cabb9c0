//! Puts the same queries and calls to the old and the new logic.
//!
//! The holdings check sees only money. A conversion that swaps two other fields passes it, and so does
//! a new rule that misplaces a cent. Both show in what clients are told.

use crate::{
    Error, Finding, Findings,
    meter::Meter,
    reader::{Logic, Opened},
    scan::{Unit, items_in, ledger_items, scan_units},
};
use serde_json::{Map, Value};
use std::collections::BTreeSet;
use stepwise_engine::{Proposal, QueryError, State};
use stepwise_types::{Outcome, Transaction};

/// The characters of a value that a finding shows.
const SHOWN_CHARACTERS: usize = 120;

/// What the comparison found so far.
#[derive(Default)]
pub struct Comparison {
    pub checked: u64,
    pub refused: u64,
    pub answers: Findings,
    pub outcomes: Findings,
}

impl Comparison {
    fn merge(&mut self, other: Self) {
        self.checked += other.checked;
        self.refused += other.refused;
        self.answers.merge(other.answers);
        self.outcomes.merge(other.outcomes);
    }

    /// Compares `old` with `start`, whose next block enacts the new code. Neither is changed.
    pub fn of(old: &State, start: &State, calls: Vec<Transaction>) -> Result<Self, Error> {
        let mut comparison = Self::default();
        comparison.every_item(old, &run(start, Vec::new())?.applied.state)?;
        comparison.same_calls(old, start, calls)?;
        Ok(comparison)
    }

    /// Asks for every account and every hold. The two states store the same items.
    fn every_item(&mut self, old: &State, new: &State) -> Result<(), Error> {
        let (tree, old_logic, new_logic) = (old.tree(), Logic::of(old)?, Logic::of(new)?);
        let meter = Meter::new("comparing answers", ledger_items(tree), "items");
        let work = |units: Vec<Unit>| {
            let (mut old_reader, mut new_reader) = (old_logic.reader(tree)?, new_logic.reader(tree)?);
            let mut found = Self::default();
            for unit in &units {
                let (mut was, mut is) = (old_reader.open(unit)?, new_reader.open(unit)?);
                for address in was.rows()?.iter().filter_map(|row| serde_json::from_str::<Address>(row).ok())
                {
                    let request = address.request();
                    let ask = |opened: &mut Opened, state| {
                        opened.answer(&request)?.map_or_else(|| answer(state, &request), |it| Ok(Some(it)))
                    };
                    // Before a repair, the code of the old layout speaks for a parked item.
                    let was = ask(&mut was, old)?;
                    let is = if is.is_parked { None } else { ask(&mut is, new)? };
                    found.judge(address, was, is, "");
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

    /// Runs the same calls on forks of both states. Compares their outcomes, and then the accounts that
    /// they named.
    fn same_calls(&mut self, old: &State, new: &State, calls: Vec<Transaction>) -> Result<(), Error> {
        // Either side may leave some out, for a parked item or for lack of room.
        let (mut before, mut after): (Proposal, Proposal);
        let mut calls = calls;
        loop {
            before = run(old, calls)?;
            after = run(new, before.block.body.transactions.clone())?;
            calls = std::mem::take(&mut after.block.body.transactions);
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
            let reason = match (&was.outcome, &is.outcome) {
                (Outcome::Succeeded, Outcome::Failed(reason)) => {
                    Some(format!("succeeded, and now fails: {reason}"))
                }
                (Outcome::Failed(reason), Outcome::Succeeded) => {
                    Some(format!("now succeeds, and failed: {reason}"))
                }
                _ => None,
            };
            if let Some(reason) = reason {
                let account = named.first().cloned().unwrap_or_default();
                self.outcomes.push(Finding { account, item: shortened(&call.call), reason });
            }
            accounts.extend(named);
        }
        for account in accounts {
            let address = Address { account, hold: None };
            let [was, is] = [&before, &after].map(|side| answer(&side.applied.state, &address.request()));
            self.judge(address, was?, is?, " after one block of calls");
        }
        Ok(())
    }

    fn judge(&mut self, Address { account, hold }: Address, was: Answer, is: Answer, when: &str) {
        self.refused += u64::from(is.is_none());
        let (Some(was), Some(is)) = (was, is) else { return };
        self.checked += 1;
        let reason = match (was, is) {
            (Ok(was), Ok(is)) => difference(&was, &is),
            (Err(_), Err(_)) => None,
            (Ok(_), Err(reason)) => Some(format!("was answered, and is now rejected: {reason}")),
            (Err(reason), Ok(_)) => Some(format!("is now answered, and was rejected: {reason}")),
        };
        if let Some(reason) = reason {
            let item = hold.map_or("query".to_owned(), |hold| format!("query of hold {hold}")) + when;
            self.answers.push(Finding { account, item, reason });
        }
    }
}

/// The fields of a row that say how to ask for it.
#[derive(serde::Deserialize)]
struct Address {
    account: String,
    hold: Option<Value>,
}

impl Address {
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

/// The first old field that the new answer drops or changes. Added fields do not break an old client.
fn difference(was: &str, is: &str) -> Option<String> {
    if was == is {
        return None;
    }
    let object = |text| serde_json::from_str::<Map<String, Value>>(text).ok();
    let (Some(old), Some(new)) = (object(was), object(is)) else {
        return Some(format!("was {}, and is {}", shortened(was), shortened(is)));
    };
    let (name, value) = old.iter().find(|(name, value)| !keeps(value, new.get(*name)))?;
    let now = new.get(name).map_or("missing".to_owned(), |value| shortened(&value.to_string()));
    Some(format!("`{name}` was {}, and is {now}", shortened(&value.to_string())))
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
