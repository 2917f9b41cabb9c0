//! Holds a conversion against the one witness that owes nothing to it: the old code, on the ledger of H-1.
//!
//! Equal roots show only that the chain ran the author's conversion. So every record is also decoded, exported and asked for,
//! under the old code as it was stored, and under the new code as it was converted.

use super::Audit;
use crate::{
    Change, Error, Findings,
    compare::{Comparison, Direction, Terms, description_of, show_changes},
    correct::history::state_at,
    folder::Folder,
    ledger::{leash::Leash, parts::Rider},
    remote::{Remote, Unusable},
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};
use stepwise_chain::Snapshot;
use stepwise_engine::State;
use stepwise_inspect::Description;
use stepwise_types::Hash;
use stepwise_vm::Runtime;

/// The modules that give a migration's records their meaning.
#[derive(Clone, Debug)]
pub struct Modules {
    /// The one that answers.
    code: Vec<u8>,
    converters: Vec<Vec<u8>>,
    /// The new layout as the enacted modules describe it, in case these do not.
    layout: Option<Description>,
}

impl Modules {
    /// Those of a migration that `code` is about to open.
    pub fn first(state: &State, code: Hash) -> Result<Self, Error> {
        Self::load(state, code, &[code])
    }

    /// Those of the latest migration in `state`. After a correction, its module's conversion is the one that stands.
    pub fn last(state: &State, corrected_by: Option<Hash>) -> Result<Self, Error> {
        let converters = match corrected_by {
            Some(hash) => vec![hash; attempts_of(&state.compiled(&hash)?)],
            None => state.system().migration.iter().flat_map(|it| it.converters.clone()).collect(),
        };
        Ok(Self {
            layout: description_of(state)?,
            ..Self::load(state, state.system().code_hash, &converters)?
        })
    }

    /// Those that would stand after a correction of `now` by `code`.
    pub fn correcting(now: &State, code: &[u8], compiled: &Runtime) -> Result<Self, Error> {
        Ok(Self {
            code: code.to_vec(),
            converters: vec![code.to_vec(); attempts_of(compiled)],
            layout: description_of(now)?,
        })
    }

    fn load(state: &State, code: Hash, converters: &[Hash]) -> Result<Self, Error> {
        let load = |hash: &Hash| crate::compare::code(state, hash);
        Ok(Self {
            code: load(&code)?,
            converters: converters.iter().map(load).collect::<Result<_, _>>()?,
            layout: None,
        })
    }
}

/// A module reads the old layout's money itself only as a repair.
fn attempts_of(correcting: &Runtime) -> usize {
    1 + usize::from(correcting.manifest().audits_previous)
}

/// What every comparison of one run shares.
#[derive(Clone, Copy)]
pub struct Judging<'a> {
    /// The kinds of difference that the caller accepts.
    pub accepted: &'a [String],
    pub scratch: &'a Folder,
}

/// How the records of H-1 read before and after their conversion.
#[derive(Clone, Debug, Serialize)]
pub struct Meaning {
    /// The new code that answered.
    pub code_hash: Hash,
    /// The modules that converted, in order.
    pub converters: Vec<Hash>,
    /// The records that were compared field by field.
    pub records_compared: u64,
    /// The stored fields that have neither their old value nor the declared one.
    pub different_fields: Findings,
    /// The converted records that break an invariant.
    pub broken_invariants: Findings,
    /// The queries that were put to both the old and the new code.
    pub answers_compared: u64,
    /// Those that they answer differently.
    pub different_answers: Findings,
    /// The rows that they export differently.
    pub different_rows: Findings,
    /// Every difference by its kind. Accepted ones are in none of the lists.
    pub changes: BTreeMap<String, Change>,
    /// What could not be compared.
    #[serde(skip)]
    pub(crate) not_covered: Vec<String>,
    /// What was not compared, and should have been.
    #[serde(skip)]
    gap: Option<String>,
    /// Whether the fields of both layouts are known.
    #[serde(skip)]
    pub(crate) has_schemas: bool,
}

impl Meaning {
    /// `before` is the state of H-1.
    pub(crate) fn of(before: &State, modules: &Modules, judging: Judging) -> Result<Self, Error> {
        Ok(Self::along(before, modules, judging, None, |_| Ok(()))?.0)
    }

    /// The same on a pass that `host` makes anyway.
    pub(crate) fn along<T: Send>(
        before: &State,
        modules: &Modules,
        judging: Judging,
        leash: Option<&Leash>,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<(Self, T), Error> {
        let converted = before.read_by(&modules.code, &modules.converters)?;
        let converters = modules.converters.iter().map(|code| Hash::of(code)).collect();
        let (meaning, hosted) = Self::between(
            [before, &converted],
            modules.layout.as_ref(),
            judging,
            Direction::Forward,
            leash,
            host,
        )?;
        Ok((Self { converters, ..meaning }, hosted))
    }

    /// `before` is the state of R-1, whose next block returns. The old code must answer for the reverted records as the
    /// new code does for these.
    pub(crate) fn of_return(before: &State, judging: Judging) -> Result<Self, Error> {
        let (mut meaning, ()) =
            Self::between([&before.as_enacted()?, before], None, judging, Direction::Return, None, |_| {
                Ok(())
            })?;
        // The new layout's invariants end here.
        meaning.changes.retain(|kind, _| !kind.starts_with("invariant."));
        meaning.broken_invariants = Findings::default();
        meaning.converters =
            before.system().provisional().into_iter().flat_map(|it| it.inverses.clone()).collect();
        Ok(meaning)
    }

    /// The block after `before` enacts code of the same layout, which must answer as the `earlier` module does.
    pub(crate) fn of_rules(before: &State, earlier: Hash, judging: Judging) -> Result<Self, Error> {
        let old = if earlier == before.system().code_hash {
            before.clone()
        } else {
            let converters = before.system().open_migration().map_or(&[][..], |it| &it.converters);
            let modules = Modules::load(before, earlier, converters)?;
            before.read_by(&modules.code, &modules.converters)?
        };
        let (meaning, ()) = Self::between(
            [&old, &before.as_enacted()?],
            None,
            judging,
            Direction::Forward,
            None,
            |_| Ok(()),
        )?;
        // The invariants are judged at the layout's end, after any correction.
        Ok(Self { broken_invariants: Findings::default(), ..meaning })
    }

    /// `code` converts what `state` holds, or takes over its open migration.
    pub(crate) fn of_module<T: Send>(
        state: &State,
        code: &[u8],
        judging: Judging,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<(Self, T), Error> {
        if state.system().open_migration().is_none() {
            let modules = Modules { code: code.to_vec(), converters: vec![code.to_vec()], layout: None };
            return Self::along(state, &modules, judging, None, host);
        }
        let enacting = state.rehearsal(code, Default::default(), *state.params())?.map_err(Error::Refused)?;
        Self::between([state, &enacting.as_enacted()?], None, judging, Direction::Forward, None, host)
    }

    /// The two states store the same items.
    fn between<T: Send>(
        [old, new]: [&State; 2],
        layout: Option<&Description>,
        judging: Judging,
        direction: Direction,
        leash: Option<&Leash>,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<(Self, T), Error> {
        let terms = Terms::between(old, new, layout, judging.accepted, direction)?;
        let mut comparison = Comparison::on(&terms);
        let hosted = comparison.every_record(&terms, ([old, new], judging.scratch), leash, host)?;
        let meaning = Self {
            code_hash: new.system().code_hash,
            converters: Vec::new(),
            not_covered: comparison.warnings().chain(comparison.not_covered(&terms)).collect(),
            gap: comparison.unexplained_gap(),
            has_schemas: terms.upgrade.is_some(),
            records_compared: comparison.records,
            different_fields: comparison.fields,
            broken_invariants: comparison.invariants,
            answers_compared: comparison.checked,
            different_answers: comparison.answers,
            different_rows: comparison.rows,
            changes: comparison.changes,
        };
        Ok((meaning, hosted))
    }

    /// `whose` names the conversion.
    pub(crate) fn problems(&self, whose: String) -> impl Iterator<Item = String> {
        let lists = [
            ("answers", &self.different_answers),
            ("exported rows", &self.different_rows),
            ("stored fields", &self.different_fields),
        ];
        let broken = self.broken_invariants.problem(&format!("records in which {whose} breaks an invariant"));
        let describe = move |what| format!("{what} that {whose} changes");
        lists
            .into_iter()
            .filter_map(move |(what, found)| found.problem(&describe(what)))
            .chain(broken)
            .chain(self.gap.clone())
    }

    fn is_by(&self, modules: &Modules) -> bool {
        let converters = modules.converters.iter().map(|code| Hash::of(code));
        self.code_hash == Hash::of(&modules.code) && converters.eq(self.converters.iter().copied())
    }
}

/// Has each migration judged by what stands at its end. Where the modules of H left something open and others
/// followed, that takes the state of H-1 again.
pub fn audit(
    (snapshot, remote): (&Snapshot, &Remote),
    scratch: impl Fn() -> Result<Folder, Error>,
    accepted: &[String],
    report: &mut Audit,
) -> Result<(), Unusable> {
    for migration in &mut report.migrations {
        let enactment = migration.enactment_height;
        let is_open = migration.problems().next().is_some()
            || migration.conversions[0].failing.count > 0
            || report.corrections.iter().any(|it| it.progress.terms.enactment_height == enactment);
        if let Some(last) = migration.last_modules.take().filter(|it| is_open && !migration.meaning.is_by(it))
        {
            let scratch = scratch()?;
            let before = state_at(enactment - 1, snapshot, || Ok(remote.clone()), &scratch)?;
            let earlier = std::mem::replace(
                &mut migration.meaning,
                Meaning::of(&before, &last, Judging { accepted, scratch: &scratch })?,
            );
            let found = earlier.problems(migration.conversion_in_words());
            report.warnings.extend(found.map(|it| format!("until later code replaced it, there were {it}")));
        }
        if let Some(height) = migration.return_height {
            let found = migration.meaning.problems(migration.conversion_in_words());
            report
                .warnings
                .extend(found.map(|it| format!("until the return of height {height}, there were {it}")));
        }
        report.not_covered.extend(migration.meaning.not_covered.iter().cloned());
    }
    Ok(())
}

impl fmt::Display for Meaning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [records, answers] = [self.records_compared, self.answers_compared].map(HumanCount);
        writeln!(
            f,
            "  records         {records} compared field by field, with every row and {answers} answers"
        )?;
        self.different_fields.show(f, "stored fields that differ")?;
        self.broken_invariants.show(f, "records that break an invariant")?;
        self.different_answers.show(f, "answers that differ")?;
        self.different_rows.show(f, "exported rows that differ")?;
        show_changes(f, &self.changes)
    }
}
