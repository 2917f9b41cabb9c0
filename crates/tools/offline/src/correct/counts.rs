//! Finds the accounts whose counts of holds a correction would leave wrong.
//!
//! Calls that each succeed can still merge wrongly, as when a module subtracts an entry that a call has removed already.

use super::calls::Record;
use crate::{Error, Findings, rehearse::Comparison};
use rayon::prelude::*;
use std::collections::BTreeSet;
use stepwise_engine::State;

/// The accounts whose counts would not be those of their rows.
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
    pub fn look(&mut self, calls: &[String], now: &State, converted: &State) -> Result<(), Error> {
        let try_out = |calls: &[String]| {
            let (mut state, mut found) = (now.clone(), Comparison::accepting(&[]));
            for call in calls {
                // The trial of each call alone reports one that fails or waits.
                let Some(next) = state.after_operators_call(call)? else { return Ok(Vec::new()) };
                state = next;
            }
            let records = calls.iter().flat_map(|call| Record::all_in(call));
            let accounts = BTreeSet::from_iter(records.map(|record| record.account));
            found.counts_of(&state, accounts.iter().map(String::as_str))?;
            Ok::<_, Error>(found.answers.listed)
        };
        let groups = Vec::from_iter(calls.chunk_by(|first, second| share_an_account(first, second)));
        for finding in groups.into_par_iter().map(try_out).collect::<Result<Vec<_>, _>>()?.concat() {
            let mut at_first = Comparison::accepting(&[]);
            at_first.counts_of(converted, [finding.account.as_str()])?;
            if at_first.answers.count == 0 { &mut self.by_merging } else { &mut self.by_converting }
                .push(finding);
        }
        Ok(())
    }
}

/// Whether the second call goes on with the first one's last account.
pub fn share_an_account(first: &str, second: &str) -> bool {
    let (first, second) = (Record::all_in(first), Record::all_in(second));
    first.last().map(|it| &it.account) == second.first().map(|it| &it.account)
}
