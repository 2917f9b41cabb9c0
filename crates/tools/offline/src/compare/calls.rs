//! Runs the same calls under the old and the new logic.

use super::{Comparison, Terms, shortened, writes::written};
use crate::{
    Error, Finding,
    ledger::{large::Large, reader::Logic},
};
use std::collections::BTreeSet;
use stepwise_engine::{Proposal, State, item::account_key};
use stepwise_inspect::{accepts, changed_outcome};
use stepwise_state::{Range, Store};
use stepwise_types::{Outcome, Transaction, limits::EXPIRY_WINDOW, reason::in_words};

/// The new code, and the terms on which it is compared with the old.
#[derive(Clone, Copy)]
pub struct Rules<'a> {
    pub terms: &'a Terms,
    pub logic: &'a Logic,
    /// The accounts that are too large for memory, in order.
    pub large: &'a [crate::ledger::scan::Key],
}

/// Forks of one ledger that get the same calls.
#[derive(Clone)]
pub struct Sides {
    /// Under the old code, and under the new.
    pub states: [State; 2],
    /// The time of their next blocks.
    pub time_ms: u64,
}

impl Sides {
    /// The same after an empty block.
    pub fn after_a_block(&self) -> Result<Self, Error> {
        let [old, new] = self.states.each_ref().map(|state| block(state, self.time_ms, Vec::new()));
        Ok(Self { states: [old?.applied.state, new?.applied.state], time_ms: self.time_ms })
    }
}

/// A block of calls on a fork, with no sweep. None of them has expired.
pub fn block(state: &State, time_ms: u64, mut calls: Vec<Transaction>) -> Result<Proposal, Error> {
    calls.iter_mut().for_each(|call| call.expires = state.height() + EXPIRY_WINDOW / 2);
    Ok(state.draft()?.tracing().propose(0, time_ms, Vec::new(), calls, &|| true)?)
}

/// `state`, with those of the `named` accounts converted that a fold would make calls wait for. `enacted` is
/// the same ledger under the new code, and `store` is that of `state`.
pub fn with_large_accounts_converted(
    state: &State,
    enacted: &State,
    named: &BTreeSet<String>,
    store: &Store,
) -> Result<State, Error> {
    let (logic, mut tree) = (Logic::of(enacted)?, state.tree().clone());
    for name in named {
        let key = account_key(name).0;
        if enacted.needs_job(name)?
            && let Some(new) = Large::open(state.tree(), &key)?.meant_by(&logic)?.converted
        {
            tree = tree
                .without(Range::Entries, &key)?
                .apply(Range::Headers, vec![(key.to_vec(), Some(new.header.1.to_vec()))])?;
            for parts in new.shares() {
                tree = tree.insert_bulk(Range::Entries, &new.read(parts)?)?;
                store.commit(&tree, &[])?;
            }
        }
    }
    Ok(state.with_tree(tree))
}

impl Comparison<'_> {
    /// Runs the same calls on both sides, in as many blocks as they need. Gives the number that both could run.
    pub fn same_calls(
        &mut self,
        rules: Rules,
        sides: &mut Sides,
        mut calls: Vec<Transaction>,
    ) -> Result<u64, Error> {
        let mut count = 0;
        loop {
            let mut compared = BTreeSet::new();
            sides.states = self.same_block(rules, sides, calls.clone(), &mut compared)?;
            count += compared.len() as u64;
            calls.retain(|call| !compared.contains(&call.nonce.0));
            if calls.is_empty() || compared.is_empty() {
                return Ok(count);
            }
        }
    }

    /// Compares the outcomes of one block's calls, and then what they wrote. It adds their nonces to `compared`, and
    /// gives the states after it.
    fn same_block(
        &mut self,
        rules: Rules,
        Sides { states: [old, new], time_ms }: &Sides,
        calls: Vec<Transaction>,
        compared: &mut BTreeSet<[u8; 16]>,
    ) -> Result<[State; 2], Error> {
        // Either side may leave some out, for a parked item or for lack of room. A call whose new outcome
        // is accepted is left out too, so that it hides no other change in the accounts that it names.
        let (mut before, mut after): (Proposal, Proposal);
        let mut calls = calls;
        loop {
            before = block(old, *time_ms, calls)?;
            after = block(new, *time_ms, before.block.body.transactions.clone())?;
            calls = std::mem::take(&mut after.block.body.transactions);
            if calls.len() < before.block.body.transactions.len() {
                continue;
            }
            let mut receipts = before.applied.receipts.iter().zip(&after.applied.receipts);
            calls.retain(|call| {
                let changed = receipts.next().and_then(|(was, is)| new_outcome(&was.outcome, &is.outcome));
                let is_accepted =
                    changed.is_some_and(|(kind, _)| accepts(self.accepted, &kind) && self.count(kind, 1));
                compared.extend(is_accepted.then_some(call.nonce.0));
                !is_accepted
            });
            if calls.len() == before.block.body.transactions.len() {
                break;
            }
        }
        compared.extend(calls.iter().map(|call| call.nonce.0));
        for (call, (was, is)) in calls.iter().zip(before.applied.receipts.iter().zip(&after.applied.receipts))
        {
            if let Some((kind, reason)) = new_outcome(&was.outcome, &is.outcome) {
                self.count(kind, 1);
                self.outcomes.push(Finding {
                    account: account_in(&call.call),
                    item: shortened(&call.call),
                    reason,
                });
            }
        }
        let written = written(before.applied.trace.iter().chain(&after.applied.trace));
        let sides = [before.applied.state, after.applied.state];
        self.same_writes(rules, old, &sides, &written).map(|()| sides)
    }
}

/// The account that a call or a query is about, for a finding.
pub fn account_in(request: &str) -> String {
    let request = serde_json::from_str(request).unwrap_or_default();
    crate::traffic::script::account_in(&request).unwrap_or_default().to_owned()
}

/// The kind and the description of a change from success to failure, back, or to another error.
pub fn new_outcome(was: &Outcome, is: &Outcome) -> Option<(String, String)> {
    let [was, is] = [was, is].map(|outcome| match outcome {
        Outcome::Succeeded => None,
        Outcome::Failed(reason) => Some(in_words(reason.clone())),
    });
    changed_outcome(was.as_deref(), is.as_deref()).map(|problem| (problem.kind, problem.reason))
}
