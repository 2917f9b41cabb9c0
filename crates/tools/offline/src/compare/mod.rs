//! Holds a new module against the old one on a real ledger, for rehearsals, audits and corrections.
//!
//! The holdings check sees only money. So every stored field is compared by name, the author's invariants are checked,
//! and both modules get the same queries and calls.
//!
//! Each difference has a kind, such as `entry.memo`. An author accepts the kinds that the upgrade means to
//! bring, since nobody can look for the one mistake among millions of intended differences.

mod alike;
mod calls;
mod differences;
mod finished;
mod gains;
mod invariants;
mod large;
mod lists;
mod modules;
mod pass;
mod questions;
mod records;
mod scheduled;
pub mod script;
mod terms;
mod writes;

pub use calls::{Rules, Sides, account_in, with_large_accounts_converted};
pub use differences::{Differences, Direction, shortened};
pub use invariants::Invariants;
pub use modules::{NO_SCHEMA, Review, UNSHOWN};
pub use questions::name_of;
pub use terms::{Terms, code, description_of};

use crate::{Error, Finding, Findings, ledger::scan::part};
use differences::Difference;
use gains::{Gain, Given, MAX_PATHS};
use indicatif::HumanCount;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use stepwise_engine::{QueryError, State};
use stepwise_inspect::{Problem, accepts, is_same_error, is_trap};
use stepwise_types::reason::in_words;

/// The query that lists an account's holds, in pages.
const LISTING: &str = "holds";

/// What no comparison covers.
pub const INTENT: &str =
    "whether the author's declarations, examples and invariants are what the author meant";

/// The differences of one kind between the old and the new logic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Change {
    /// How many there are.
    pub count: u64,
    /// Whether the caller or the author said that they are intended.
    pub accepted: bool,
}

/// What the comparison found so far.
#[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Comparison<'a> {
    #[borsh(skip)]
    accepted: &'a [String],
    #[borsh(skip)]
    direction: Direction,
    /// The queries that both sides answered.
    pub checked: u64,
    /// Those that the new side refused.
    pub refused: u64,
    /// Those that only the old side did.
    pub unanswered: u64,
    /// What else was not compared, in words.
    pub left_out: Vec<String>,
    /// The records that were compared field by field.
    pub records: u64,
    /// Whether either side has a record that does not convert.
    pub has_parked: bool,
    pub fields: Findings,
    pub invariants: Findings,
    pub answers: Findings,
    pub rows: Findings,
    pub outcomes: Findings,
    pub changes: BTreeMap<String, Change>,
    /// For each kind of problem in a stored field or an invariant, accepted or not, the first account that has it.
    pub first_accounts: BTreeMap<String, String>,
    /// The fields that only the new code's answers and rows have.
    pub added_fields: BTreeMap<String, u64>,
    /// The same at any depth, by their path and by the kind that they would be if the old code gave them elsewhere.
    gains: BTreeMap<(String, String), Gain>,
    given: Given,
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

    /// One on these terms.
    pub fn on(terms: &'a Terms) -> Self {
        Self { direction: terms.direction, ..Self::accepting(&terms.accepted) }
    }

    /// One with the same terms, and no findings.
    fn fresh(&self) -> Self {
        Self { direction: self.direction, ..Self::accepting(self.accepted) }
    }

    /// What could not be compared.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let unexported =
            self.unexported.problem("items that the running code, not the new one, cannot export");
        let [before, after] = self.rowless;
        let rowless = (before + after > 0 && self.records == 0).then(|| {
            format!("entries without a row change, from {before} to {after}, and only queries show whether rightly")
        });
        unexported.into_iter().chain(rowless)
    }

    /// Says so if queries were not compared, though no parked item explains that. Such a run does not pass.
    pub fn unexplained_gap(&self) -> Option<String> {
        let count = self.refused + self.unanswered;
        (count > 0 && !self.has_parked).then(|| format!("queries that could not be compared: {count}"))
    }

    /// What was not compared, and the added fields that no example has had to state.
    pub fn not_covered(&self, terms: &Terms) -> impl Iterator<Item = String> + use<> {
        let count = self.refused + self.unanswered;
        let refused = (count > 0 && self.has_parked)
            .then(|| format!("{count} queries that need a parked item, or a register that waits for one"));
        let is_unstated = |field: &&String| match terms.upgrade {
            Some(_) => field.starts_with("exported-"),
            None => !field.starts_with("after-calls"),
        };
        let fields = Vec::from_iter(self.added_fields.keys().filter(is_unstated));
        let fields =
            (!fields.is_empty()).then(|| format!("what the author meant by the added fields {fields:?}"));
        self.left_out.clone().into_iter().chain(refused).chain(fields)
    }

    /// Counts differences of one kind, and says whether that kind is accepted.
    pub fn count(&mut self, kind: String, count: u64) -> bool {
        let accepted = accepts(self.accepted, &kind);
        self.changes.entry(kind).or_insert(Change { count: 0, accepted }).count += count;
        accepted
    }

    /// The same for a problem in one of an account's records.
    fn count_in(&mut self, account: &str, kind: &str) -> bool {
        if !self.first_accounts.contains_key(kind) {
            self.first_accounts.insert(kind.to_owned(), account.to_owned());
        }
        self.count(kind.to_owned(), 1)
    }

    fn merge(&mut self, other: Comparison<'_>) {
        for (kind, account) in other.first_accounts {
            self.first_accounts.entry(kind).or_insert(account);
        }
        self.checked += other.checked;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        self.left_out.extend(other.left_out);
        self.given.merge(other.given);
        other.gains.into_iter().for_each(|(key, gain)| self.gain(key, gain.count, || gain.first));
        self.records += other.records;
        self.has_parked |= other.has_parked;
        self.fields.merge(other.fields);
        self.invariants.merge(other.invariants);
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

    fn gain(&mut self, key: (String, String), count: u64, first: impl FnOnce() -> Finding) {
        if self.gains.len() < MAX_PATHS || self.gains.contains_key(&key) {
            self.gains.entry(key).or_insert_with(|| Gain { count: 0, first: first() }).count += count;
        }
    }

    /// Keeps the fields that an answer or a row has gained. `name` starts their paths, and `subject` their kinds.
    fn keep_gains(
        &mut self,
        [subject, name]: [&str; 2],
        found: &Differences,
        at: impl Fn(String) -> Finding,
    ) {
        for (path, value) in &found.gains {
            let outermost = path.split(['.', '[', ']']).find(|it| !it.is_empty()).unwrap_or_default();
            let direction = self.direction;
            self.gain((format!("{name}{path}"), format!("{subject}.{outermost}")), 1, || {
                let [was, is] = direction.in_time(["missing".to_owned(), shortened(&value.to_string())]);
                at(format!("`{}` was {was}, and is {is}", path.trim_start_matches('.')))
            });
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

    fn judge(&mut self, query: &str, account: &str, item: impl Fn() -> String, old: Answer, new: Answer) {
        self.judge_as([query, query], account, item, old, new)
    }

    /// The kinds of the differences start with `subject`.
    fn judge_as(
        &mut self,
        [subject, query]: [&str; 2],
        account: &str,
        item: impl Fn() -> String,
        old: Answer,
        new: Answer,
    ) {
        self.refused += u64::from(new.is_none());
        self.unanswered += u64::from(old.is_none() && new.is_some());
        let (Some(old), Some(new)) = (old, new) else { return };
        self.checked += 1;
        old.iter().for_each(|answer| self.given.note(query, answer));
        let differences = match (&old, &new) {
            _ if old == new => return,
            (Ok(old), Ok(new)) => Differences::between(old, new, self.direction),
            (Err(old), Err(new)) if is_same_error(old, new) => Differences::default(),
            (Err(old), Err(new)) => {
                let [was, is] = self.direction.in_time([old, new]);
                Differences::whole("-error", format!("was rejected with {was:?}, and is with {is:?}"))
            }
            (Err(reason), _) | (_, Err(reason)) if self.direction.in_time([&old, &new])[0].is_ok() => {
                Differences::whole("-rejected", format!("was answered, and is now rejected: {reason}"))
            }
            (Err(reason), _) | (_, Err(reason)) => {
                Differences::whole("-answered", format!("is now answered, and was rejected: {reason}"))
            }
        };
        let finding = |reason| Finding { item: item(), account: account.to_owned(), reason };
        self.keep_gains([query, query], &differences, finding);
        if let Some(reason) = self.unaccepted(subject, differences) {
            self.answers.push(finding(reason));
        }
    }
}

/// An answer or a rejection, or nothing if it needs what is parked, or what a migration has yet to make.
type Answer = Option<Result<String, String>>;

/// Whether a call trapped, or the host failed it. Only the host's reasons are coded, such as that it would create money.
pub fn is_breakdown(stored: &str) -> bool {
    is_trap(stored) || in_words(stored.to_owned()) != stored
}

fn finding(account: &str, Problem { key, reason, .. }: Problem, when: &str) -> Finding {
    Finding { account: account.to_owned(), item: part(key.as_deref()) + when, reason }
}

/// Whether a comparison of records with these `changes` has found every invariant kept, without accepting any breach.
pub fn keeps_invariants(changes: &BTreeMap<String, Change>) -> bool {
    !changes.keys().any(|kind| kind.starts_with("invariant."))
}

/// Lists the differences by the kinds that `--accept` takes.
pub fn show_changes(f: &mut fmt::Formatter<'_>, changes: &BTreeMap<String, Change>) -> fmt::Result {
    if !changes.is_empty() {
        writeln!(f, "changes by kind; if you intend one, give --accept KIND")?;
    }
    for (kind, Change { count, accepted }) in changes {
        let verdict = if *accepted { "accepted" } else { "NOT accepted" };
        writeln!(f, "  {kind:?}: {}, {verdict}", HumanCount(*count))?;
    }
    Ok(())
}

fn answer(state: &State, request: &str) -> Result<Answer, Error> {
    match state.query(request) {
        Ok(answer) => Ok(Some(Ok(answer))),
        Err(QueryError::Rejected(reason)) => Ok(Some(Err(reason))),
        Err(
            QueryError::Parked(_) | QueryError::Converting(_) | QueryError::Building(_) | QueryError::Private,
        ) => Ok(None),
        Err(QueryError::Fault(fault)) => Err(fault.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_a_return_the_new_codes_answer_is_the_one_that_was() {
        let mut found = Comparison { direction: Direction::Return, ..Comparison::default() };
        for old in [Ok(r#"{"memo":"lost"}"#), Ok("null"), Err("no")] {
            let [old, new] =
                [old, Ok(r#"{"memo":"rent"}"#)].map(|it| Some(it.map(String::from).map_err(String::from)));
            found.judge("hold", "ann", String::new, old, new);
        }
        assert_eq!(found.answers.listed[0].reason, r#"`memo` was "rent", and is "lost""#);
        assert_eq!(Vec::from_iter(found.changes.keys()), ["hold-gone", "hold-rejected", "hold.memo"]);
    }
}
