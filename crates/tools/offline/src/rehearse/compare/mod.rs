//! Puts the same queries and calls to the old and the new logic.
//!
//! The holdings check sees only money. A conversion that swaps two other fields passes it, and so does
//! a new rule that misplaces a cent. Both show in what clients are told.
//!
//! Each difference has a kind, such as `hold.memo`. An author accepts the kinds that the upgrade means to
//! bring, since nobody can look for the one mistake among millions of intended differences.

mod additions;
mod calls;
mod differences;
mod lists;
mod questions;
mod records;

pub use differences::{Differences, shortened};
pub use questions::gives_counts;

use super::Change;
use crate::{Error, Finding, Findings};
use differences::Difference;
use std::collections::BTreeMap;
use stepwise_engine::{Proposal, QueryError, State};
use stepwise_types::Transaction;
use stepwise_vm::Failure;

/// Changes a state so that its next block enacts the new code.
pub type Enacting<'a> = dyn Fn(&State) -> Result<State, Error> + 'a;

/// What the comparison found so far.
#[derive(Default)]
pub struct Comparison<'a> {
    accepted: &'a [String],
    pub checked: u64,
    pub refused: u64,
    /// The calls that ran on both sides.
    pub calls: u64,
    pub answers: Findings,
    pub rows: Findings,
    pub outcomes: Findings,
    pub changes: BTreeMap<String, Change>,
    pub added_fields: BTreeMap<String, u64>,
    /// The calls and the queries that only the new code has.
    added_names: [Vec<String>; 2],
    /// The items on which the old code's `export` fails.
    pub unexported: Findings,
    /// The entries without a row under the old and the new code, in the units where those differ.
    pub rowless: [u64; 2],
}

impl<'a> Comparison<'a> {
    /// Differences of the `accepted` kinds are only counted.
    pub fn accepting(accepted: &'a [String]) -> Self {
        Self { accepted, ..Self::default() }
    }

    /// Compares `old` with `start`, whose next block enacts the new code. Neither is changed.
    pub fn of(
        [old, start]: [State; 2],
        enacting: &Enacting,
        calls: Vec<Transaction>,
        accepted: &'a [String],
    ) -> Result<Self, Error> {
        let mut comparison = Self::accepting(accepted);
        let new = run(&start, Vec::new())?.applied.state;
        comparison.every_record(&old, &new)?;
        comparison.added_names = additions::added_names(&old, &new)?;
        comparison.same_calls([old, start], enacting, calls)?;
        Ok(comparison)
    }

    /// What could not be compared.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let unexported =
            self.unexported.problem("items that the running code, not the new one, cannot export");
        let [before, after] = self.rowless;
        let rowless = (before + after > 0).then(|| {
            format!("entries without a row change, from {before} to {after}, and only queries show whether rightly")
        });
        unexported.into_iter().chain(rowless)
    }

    /// What only the new code gives, so that only its author knows whether it is right.
    pub fn not_covered(&self) -> Vec<String> {
        let ([calls, queries], fields) = (
            &self.added_names,
            Vec::from_iter(self.added_fields.keys().filter(|it| !it.starts_with("after-calls")).cloned()),
        );
        let lists = [("calls", calls), ("queries", queries), ("fields", &fields)];
        let added = lists.into_iter().filter(|(_, names)| !names.is_empty());
        added.map(|(kind, names)| format!("what the author meant by the added {kind} {names:?}")).collect()
    }

    /// Counts differences of one kind, and says whether that kind is accepted.
    pub fn count(&mut self, kind: String, count: u64) -> bool {
        let accepted = self.accepted.contains(&kind);
        self.changes.entry(kind).or_insert(Change { count: 0, accepted }).count += count;
        accepted
    }

    fn merge(&mut self, other: Self) {
        self.checked += other.checked;
        self.refused += other.refused;
        self.answers.merge(other.answers);
        self.rows.merge(other.rows);
        self.outcomes.merge(other.outcomes);
        self.unexported.merge(other.unexported);
        self.rowless = [0, 1].map(|side| self.rowless[side] + other.rowless[side]);
        other.changes.into_iter().for_each(|(kind, change)| _ = self.count(kind, change.count));
        for (field, count) in other.added_fields {
            *self.added_fields.entry(field).or_default() += count;
        }
    }

    /// Counts every difference in one answer or row, and describes the first that is not accepted.
    fn unaccepted(&mut self, subject: &str, differences: Differences) -> Option<String> {
        for field in differences.added_fields {
            *self.added_fields.entry(format!("{subject}.{field}")).or_default() += 1;
        }
        let mut first = None;
        for Difference { suffix, reason } in differences.breaking {
            if !self.count(format!("{subject}{suffix}"), 1) {
                first.get_or_insert(reason);
            }
        }
        first
    }

    fn judge(&mut self, subject: &str, account: &str, item: impl Fn() -> String, was: Answer, is: Answer) {
        self.refused += u64::from(is.is_none());
        let (Some(was), Some(is)) = (was, is) else { return };
        self.checked += 1;
        let differences = match (was, is) {
            (Ok(was), Ok(is)) => Differences::between(&was, &is),
            (Err(was), Err(is)) if is_same_error(&was, &is) => Differences::default(),
            (Err(was), Err(is)) => {
                Differences::whole("-error", format!("was rejected with {was:?}, and is with {is:?}"))
            }
            (Ok(_), Err(reason)) => {
                Differences::whole("-rejected", format!("was answered, and is now rejected: {reason}"))
            }
            (Err(reason), Ok(_)) => {
                Differences::whole("-answered", format!("is now answered, and was rejected: {reason}"))
            }
        };
        if let Some(reason) = self.unaccepted(subject, differences) {
            self.answers.push(Finding { item: item(), account: account.to_owned(), reason });
        }
    }
}

/// An answer or a rejection, or nothing if the item is parked or its account is large and not converted.
type Answer = Option<Result<String, String>>;

/// Whether the code broke down, and gave no reason of its own.
pub fn is_trap(error: &str) -> bool {
    [Failure::Trapped(String::new()), Failure::OutOfGas].iter().any(|it| error.starts_with(&it.to_string()))
}

/// An error's text is all that tells a client the cause. A trap's has line numbers, which every build may move.
fn is_same_error(was: &str, is: &str) -> bool {
    was == is || is_trap(was) && is_trap(is)
}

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
