//! Finds the accounts whose counts or sums a correction would leave wrong, by their invariants.
//!
//! Calls that each succeed can still merge wrongly, as when a module subtracts an entry that a call has removed already.

use super::calls::Record;
use crate::{
    Error, Findings,
    compare::{Comparison, Invariants},
    ledger::reader::Logic,
};
use rayon::prelude::*;
use std::collections::BTreeSet;
use stepwise_engine::State;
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
        let broken = |state: &State, accounts: &BTreeSet<String>| {
            let (mut found, logic) = (Comparison::accepting(&[]), &Logic::of(state)?);
            let of = Invariants { tree: state.tree(), logic, description, when: "" };
            found.invariants_of(of, accounts.iter().map(String::as_str)).map(|()| found.invariants.listed)
        };
        let try_out = |calls: &[String]| {
            let mut state = now.clone();
            for call in calls {
                // The trial of each call alone reports one that fails or waits.
                let Some(next) = state.after_operators_call(call)? else { return Ok(Vec::new()) };
                state = next;
            }
            let records = calls.iter().flat_map(|call| Record::all_in(call));
            broken(&state, &records.map(|record| record.account).collect())
        };
        let groups = Vec::from_iter(calls.chunk_by(|first, second| share_an_account(first, second)));
        for finding in groups.into_par_iter().map(try_out).collect::<Result<Vec<_>, _>>()?.concat() {
            let was_right = broken(converted, &[finding.account.clone()].into())?.is_empty();
            if was_right { &mut self.by_merging } else { &mut self.by_converting }.push(finding);
        }
        Ok(())
    }
}

/// Whether the second call goes on with the first one's last account.
pub fn share_an_account(first: &str, second: &str) -> bool {
    let (first, second) = (Record::all_in(first), Record::all_in(second));
    first.last().map(|it| &it.account) == second.first().map(|it| &it.account)
}
