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

/// The accounts whose counts would not be those of their entries.
#[derive(Default)]
pub struct Miscounts {
    /// Those that the module's conversion counts rightly.
    pub by_merging: Findings,
    /// The others, which take a further correction.
    pub by_converting: Findings,
}

impl Miscounts {
    /// Runs `calls` on `now`. They hold all the remaining records of their accounts. `converted` is the ledger of H-1, as
    /// the module converts it.
    pub fn look(
        &mut self,
        calls: &[String],
        [now, converted]: [&State; 2],
        description: Option<&Description>,
    ) -> Result<(), Error> {
        let try_out = |calls: &[String], in_parts| {
            let mut state = now.clone();
            for call in calls {
                // The trial of each call alone reports one that fails or waits.
                let Some(next) = state.after_operators_call(call)? else { return Ok(Vec::new()) };
                state = next;
            }
            broken(&state, &accounts_in(calls), description, in_parts)
        };
        let (mut small, mut found) = (Vec::new(), Vec::new());
        for group in calls.chunk_by(|first, second| share_an_account(first, second)) {
            let sizes =
                accounts_in(group).into_iter().map(|name| is_large(now.tree(), &account_key(&name).0));
            match sizes.collect::<Result<Vec<_>, _>>()?.contains(&true) {
                true => found.push(try_out(group, true)?),
                false => small.push(group),
            }
        }
        found
            .extend(small.into_par_iter().map(|group| try_out(group, false)).collect::<Result<Vec<_>, _>>()?);
        for finding in found.concat() {
            let was_right =
                broken(converted, &[finding.account.clone()].into(), description, true)?.is_empty();
            if was_right { &mut self.by_merging } else { &mut self.by_converting }.push(finding);
        }
        Ok(())
    }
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
