//! Finds the accounts whose counts or sums a correction would leave wrong, by their invariants.
//!
//! Calls that each succeed can still merge wrongly, as when a module subtracts an entry that a call has removed already.

use super::calls::Record;
use crate::{
    Error, Finding, Findings,
    compare::{Comparison, Invariants},
    ledger::{large::is_large, reader::Logic},
};
use rayon::prelude::*;
use std::collections::BTreeSet;
use stepwise_engine::{State, item::account_key};
use stepwise_inspect::Description;
use stepwise_state::Store;

/// The accounts whose counts would not be those of their entries.
pub struct Miscounts {
    /// Those that the module's conversion counts rightly.
    pub by_merging: Findings,
    /// The others, which take a further correction.
    pub by_converting: Findings,
    /// A scratch store of the ledger that the calls run on.
    store: Store,
    /// What the calls so far have left, if more of their last account's follow.
    unfinished: Option<After>,
}

/// The ledger after some calls, unless one fails or waits. The trial of each call alone reports that.
type After = Option<State>;

impl Miscounts {
    pub fn new(store: Store) -> Self {
        Self { by_merging: Findings::default(), by_converting: Findings::default(), store, unfinished: None }
    }

    /// Runs `calls` on `now`. They hold all the remaining records of their accounts, unless the last one `goes_on`.
    /// `converted` is the ledger of H-1, as the module converts it.
    pub fn look(
        &mut self,
        (calls, goes_on): (&[String], bool),
        [now, converted]: [&State; 2],
        description: Option<&Description>,
    ) -> Result<(), Error> {
        let judge = |after: &After, accounts: &_, in_parts| {
            after.as_ref().map_or(Ok(Vec::new()), |state| broken(state, accounts, description, in_parts))
        };
        let (mut small, mut found) = (Vec::new(), Vec::new());
        let mut groups = calls.chunk_by(|first, second| share_an_account(first, second)).peekable();
        while let Some(group) = groups.next() {
            let (mut accounts, is_cut) = (accounts_in(group), goes_on && groups.peek().is_none());
            let sizes = accounts.iter().map(|name| is_large(now.tree(), &account_key(name).0));
            if !(is_cut || self.unfinished.is_some() || sizes.collect::<Result<Vec<_>, _>>()?.contains(&true))
            {
                small.push((group, accounts));
                continue;
            }
            let after = run(self.unfinished.take().unwrap_or_else(|| Some(now.clone())), group)?;
            if is_cut {
                let last = group.last().and_then(|call| Record::all_in(call).pop()).unwrap_or_default();
                accounts.remove(&last.account);
                after.iter().try_for_each(|state| self.store.commit(state.tree(), &[]).map(drop))?;
                self.unfinished = Some(after.clone());
            }
            found.push(judge(&after, &accounts, true)?);
        }
        let small =
            small.par_iter().map(|(group, accounts)| judge(&run(Some(now.clone()), group)?, accounts, false));
        found.extend(small.collect::<Result<Vec<_>, _>>()?);
        for finding in found.concat() {
            let was_right =
                broken(converted, &[finding.account.clone()].into(), description, true)?.is_empty();
            if was_right { &mut self.by_merging } else { &mut self.by_converting }.push(finding);
        }
        Ok(())
    }
}

fn run(before: After, calls: &[String]) -> Result<After, Error> {
    calls
        .iter()
        .try_fold(before, |state, call| Ok(state.map_or(Ok(None), |it| it.after_operators_call(call))?))
}

fn accounts_in(calls: &[String]) -> BTreeSet<String> {
    calls.iter().flat_map(|call| Record::all_in(call)).map(|record| record.account).collect()
}

/// The invariants that some accounts break. No thread of rayon's may have a large one read `in_parts`.
fn broken(
    state: &State,
    accounts: &BTreeSet<String>,
    description: Option<&Description>,
    in_parts: bool,
) -> Result<Vec<Finding>, Error> {
    let (mut found, logic) = (Comparison::accepting(&[]), &Logic::of(state)?);
    let (of, names) = (
        Invariants { tree: state.tree(), logic, description, when: "" },
        accounts.iter().map(String::as_str),
    );
    if in_parts { found.invariants_of_any(of, names) } else { found.invariants_of(of, names) }?;
    Ok(found.invariants.listed)
}

/// Whether the second call goes on with the first one's last account.
pub fn share_an_account(first: &str, second: &str) -> bool {
    let (first, second) = (Record::all_in(first), Record::all_in(second));
    first.last().map(|it| &it.account) == second.first().map(|it| &it.account)
}
