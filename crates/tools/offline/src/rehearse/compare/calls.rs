//! Runs the same calls under the old and the new logic.

use super::{
    Comparison, Enacting, answer, is_same_error,
    questions::{self, Address},
    run, shortened,
};
use crate::{Error, Finding};
use serde_json::{Value, json};
use std::{collections::BTreeSet, convert::identity};
use stepwise_engine::{Proposal, State};
use stepwise_types::{Outcome, Transaction, reason::in_words};

impl Comparison<'_> {
    /// Runs the same calls on forks of the old and the new state, in as many blocks as they need.
    pub(super) fn same_calls(
        &mut self,
        mut sides: [State; 2],
        enacting: &Enacting,
        mut calls: Vec<Transaction>,
    ) -> Result<(), Error> {
        loop {
            let mut compared = BTreeSet::new();
            sides = self.same_block(&sides, enacting, calls.clone(), &mut compared)?;
            self.calls += compared.len() as u64;
            calls.retain(|call| !compared.contains(&call.nonce.0));
            if calls.is_empty() || compared.is_empty() {
                return Ok(());
            }
        }
    }

    /// Compares the outcomes of one block's calls, and then the accounts and holds that they named. It adds
    /// their nonces to `compared`, and gives the states after it.
    fn same_block(
        &mut self,
        [old, new]: &[State; 2],
        enacting: &Enacting,
        calls: Vec<Transaction>,
        compared: &mut BTreeSet<[u8; 16]>,
    ) -> Result<[State; 2], Error> {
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
            calls.retain(|call| {
                let changed = receipts.next().and_then(|(was, is)| new_outcome(&was.outcome, &is.outcome));
                let is_accepted =
                    changed.is_some_and(|(kind, _)| self.accepted.contains(&kind) && self.count(kind, 1));
                compared.extend(is_accepted.then_some(call.nonce.0));
                !is_accepted
            });
            if calls.len() == before.block.body.transactions.len() {
                break;
            }
        }
        compared.extend(calls.iter().map(|call| call.nonce.0));
        let mut accounts = BTreeSet::new();
        let mut instance = old.runtime()?.instance()?;
        for (call, (was, is)) in calls.iter().zip(before.applied.receipts.iter().zip(&after.applied.receipts))
        {
            let places = instance.prepare(&call.call)?.result.unwrap_or_default();
            let named =
                places.iter().map(|place| place.account.to_owned()).filter(|account| !account.is_empty());
            let named: Vec<String> = named.collect();
            if let Some((kind, reason)) = new_outcome(&was.outcome, &is.outcome) {
                self.count(kind, 1);
                let account = named.first().cloned().unwrap_or_default();
                self.outcomes.push(Finding { account, item: shortened(&call.call), reason });
            }
            accounts.extend(named);
        }
        let holds = calls.iter().filter_map(|call| Address::of_hold_in(&call.call));
        let named =
            accounts.into_iter().map(|account| Address { account, hold: None }).chain(holds).collect();
        let (named, sides): (Vec<_>, _) = (named, [before.applied.state, after.applied.state]);
        self.same_after_calls(sides.each_ref(), &named)?;
        let converted_later = run(&enacting(&sides[0])?, Vec::new())?.applied.state;
        self.same_additions([&sides[0], &sides[1], &converted_later], &named)?;
        Ok(sides)
    }

    /// Rules that keep holds under new keys can place, remove or list them under the old ones, and still
    /// leave every balance right.
    fn same_after_calls(&mut self, sides: [&State; 2], named: &[Address]) -> Result<(), Error> {
        let listed = BTreeSet::from_iter(named.iter().filter(|it| it.hold.is_some()).map(|it| &it.account));
        let mut compare = |account: &str, item: &str, request: String, shown: fn(String) -> String| {
            let [was, is] =
                sides.map(|state| Ok::<_, Error>(answer(state, &request)?.map(|it| it.map(shown))));
            self.judge("after-calls", account, || format!("{item} after one block of calls"), was?, is?);
            Ok::<_, Error>(())
        };
        for address in named {
            compare(&address.account, &address.named("query"), address.request(), identity)?;
        }
        for account in listed {
            compare(account, "list of holds", questions::holds(account, None), ids_only)?;
        }
        Ok(())
    }
}

/// The kind and the description of a change from success to failure, back, or to another error.
fn new_outcome(was: &Outcome, is: &Outcome) -> Option<(String, String)> {
    match (was, is) {
        (Outcome::Succeeded, Outcome::Failed(reason)) => {
            let reason = in_words(reason.clone());
            Some((format!("fails: {reason}"), format!("succeeded, and now fails: {reason}")))
        }
        (Outcome::Failed(reason), Outcome::Succeeded) => {
            let reason = in_words(reason.clone());
            Some((format!("no longer fails: {reason}"), format!("now succeeds, and failed: {reason}")))
        }
        (Outcome::Failed(was), Outcome::Failed(is)) => {
            let [was, is] = [was, is].map(|reason| in_words(reason.clone()));
            (!is_same_error(&was, &is)).then(|| {
                (format!("error: {was} -> {is}"), format!("failed with {was:?}, and now with {is:?}"))
            })
        }
        (Outcome::Succeeded, Outcome::Succeeded) => None,
    }
}

/// A page of holds with only their ids. Their other fields are compared hold by hold.
fn ids_only(page: String) -> String {
    let parsed: Value = serde_json::from_str(&page).unwrap_or_default();
    let Some(holds) = parsed["holds"].as_array() else { return page };
    json!({"holds": Vec::from_iter(holds.iter().map(|row| &row["hold"]))}).to_string()
}
