//! Compares converted records with the old ones, field by field.

use crate::description::Invariant;
use crate::expression::{Expression, Scope};
use crate::plan::{Plan, Rule, unstated};
use crate::{Item, Items, Problem, Root, Upgrade, Value};

type Report<'r> = dyn FnMut(Problem) + 'r;

impl Upgrade {
    /// Reports each field of `new` that has neither its old value nor the declared one, and each record that comes
    /// or goes undeclared. Both sides are in order of key. For a fold they are the whole account.
    pub fn compare<'o, 'n>(
        &self,
        account: &str,
        old: impl Into<Items<'o>>,
        new: impl Into<Items<'n>>,
        report: &mut dyn FnMut(Problem),
    ) {
        let (old, new) = (old.into(), new.into());
        if self.compiled.as_ref().and_then(|it| it.whole(account, old, new)).is_none() {
            self.interpret(account, old, new, report);
        }
    }

    /// The same for a part of a fold, with its old header. That shows the fields of the entries which it pairs, and
    /// nothing about the account as a whole.
    pub fn compare_entries(
        &self,
        account: &str,
        old: &[Item],
        new: &[Item],
        report: &mut dyn FnMut(Problem),
    ) {
        if self.compiled.as_ref().and_then(|it| it.entries(account, old.into(), new.into())).is_none() {
            self.interpret_entries(account, old.into(), new.into(), report);
        }
    }

    pub(crate) fn interpret_entries(&self, account: &str, old: Items, new: Items, report: &mut Report) {
        self.interpret(account, old, new, &mut |problem| {
            if problem.kind.starts_with("entry.") || problem.kind == "entry" {
                report(problem);
            }
        });
    }

    pub(crate) fn interpret(&self, account: &str, old: Items, new: Items, report: &mut Report) {
        let (header, entries) = old.split_header();
        let is_whole = header.is_some() && Root::of(account, None) == Some(Root::Header);
        let header =
            header.and_then(|header| self.old.decode(account, header).ok()).map(|it| ("old_header", it));
        let entries = ("old_entries", Value::Entries(&self.old.schema.entry, entries));
        let whole = Vec::from_iter(
            header.into_iter().chain([entries, ("id", Value::Bytes(account.as_bytes().into()))]),
        );
        let (scope, mut is_paired) = (Scope::new(&whole), vec![false; new.len()]);
        old.for_each(|was| {
            let Some(root) = Root::of(account, was.key) else { return };
            let report = &mut |problem: Problem| report(problem.at(was.key));
            if let Err(reason) = self.compare_record(root, was, new, &mut is_paired, &scope, report) {
                report(Problem::new(root.name(), reason));
            }
        });
        let mut added = 0u64;
        let mut check_added = |is: Item| {
            let Some(root) = Root::of(account, is.key) else { return };
            match self.check_added(root, is, &scope) {
                Ok(()) => added += 1,
                Err(reason) => report(Problem::new(format!("{}-added", root.name()), reason).at(is.key)),
            }
        };
        (0..new.len())
            .filter(|index| !is_paired[*index])
            .for_each(|index| _ = new.with(index, &mut check_added));
        if is_whole {
            let declared = self.entries.added_count.as_ref().map(|count| count.evaluate(&scope));
            let reason = match declared.unwrap_or(Ok(Value::Number(0.into()))) {
                Ok(declared) if declared == Value::Number(added.into()) => return,
                Ok(declared) => {
                    format!("{added} entries are added, and `conversion.added_count` gives {declared}")
                }
                Err(reason) => reason,
            };
            report(Problem::new("entry-added", reason));
        }
    }

    /// Checks a whole converted account against the invariants that define its added fields. Any other invariant may
    /// have been broken before the conversion.
    pub fn check_added_fields(&self, account: &str, new: &[Item], report: &mut dyn FnMut(Problem)) {
        self.defining().for_each(|invariant| self.new.check(invariant, account, Items::Listed(new), report));
    }

    pub(crate) fn defining(&self) -> impl Iterator<Item = &Invariant> {
        self.defining.iter().map(|at| &self.new.invariants[*at])
    }

    fn compare_record<'a>(
        &'a self,
        root: Root,
        was: Item<'a>,
        new: Items<'a>,
        is_paired: &mut [bool],
        account: &Scope<'_, 'a>,
        report: &mut Report,
    ) -> Result<(), String> {
        let old = self.old.schema.shape(root).decode(was.body)?;
        let names = [("old", old.clone()), ("key", Value::Bytes(was.key.unwrap_or_default().into()))];
        let scope = account.with(&names);
        let rule = |rule: &'a Option<Expression>| rule.as_ref().filter(|_| root == Root::Entry);
        if rule(&self.entries.dropped).map_or(Ok(false), |dropped| dropped.holds(&scope))? {
            return Ok(());
        }
        let key = match rule(&self.entries.key).map(|key| key.evaluate(&scope)).transpose()? {
            None => was.key.map(Into::into),
            Some(Value::Bytes(key)) => Some(key),
            Some(other) => return Err(format!("`conversion.entry_key` gives {other}, which is no key")),
        };
        match new.position(key.as_deref()).filter(|index| !std::mem::replace(&mut is_paired[*index], true)) {
            Some(index) => {
                let check = |is: Item| {
                    self.new
                        .schema
                        .shape(root)
                        .decode(is.body)
                        .map(|is| self.plans[root as usize].check(Some(&old), &is, &scope, report))
                };
                new.with(index, check).transpose()?;
            }
            None => {
                let (name, key) = (root.name(), Value::Bytes(key.unwrap_or_default()));
                report(Problem::new(
                    format!("{name}-gone"),
                    format!("the {name} {old} has no successor under the key {key}"),
                ));
            }
        }
        Ok(())
    }

    fn check_added<'a>(&'a self, root: Root, is: Item<'a>, account: &Scope<'_, 'a>) -> Result<(), String> {
        let record = self.new.schema.shape(root).decode(is.body)?;
        let names = [("entry", record.clone()), ("key", Value::Bytes(is.key.unwrap_or_default().into()))];
        match &self.entries.added {
            Some(added) if root == Root::Entry && added.holds(&account.with(&names))? => Ok(()),
            _ => Err(format!(
                "the {} {record} under the key {} has no predecessor, and `conversion.added_entries` does not describe it",
                root.name(),
                names[1].1
            )),
        }
    }
}

impl Plan {
    fn check<'a>(
        &'a self,
        was: Option<&Value<'a>>,
        is: &Value<'a>,
        scope: &Scope<'_, 'a>,
        report: &mut Report,
    ) {
        let path = &self.path;
        match (&self.rule, was, is) {
            (Rule::Invariant, ..) => {}
            (Rule::Keep, Some(was), _) if was == is => {}
            (Rule::Equal(value), ..) => match value.evaluate(scope) {
                Ok(declared) if declared == *is => {}
                Ok(declared) => {
                    let reason =
                        format!("`{path}` is {is}, and its declared value `{}` is {declared}", value.text);
                    report(Problem::new(path, reason));
                }
                Err(reason) => report(Problem::new(path, reason)),
            },
            (Rule::Fields(plans), _, Value::Struct(fields)) => {
                for ((name, plan), (_, is)) in plans.iter().zip(fields.iter()) {
                    plan.check(was.and_then(|was| was.field(name)), is, scope, report);
                }
            }
            (Rule::Elements(plan), Some(Value::List(old)), Value::List(new)) if old.len() == new.len() => {
                for (was, is) in old.iter().zip(new.iter()) {
                    plan.check(Some(was), is, &scope.with(&[("element", was.clone())]), report);
                }
            }
            (Rule::Variants(plans), Some(Value::Variant(old, was)), Value::Variant(new, is))
                if old == new =>
            {
                for (_, plan) in plans.iter().filter(|(name, _)| name == new) {
                    plan.check(Some(was), is, scope, report);
                }
            }
            (Rule::Unstated, ..) | (_, None, _) => report(unstated(path)),
            (_, Some(was), _) => report(Problem::new(
                path,
                format!("`{path}` was {was} and is {is}, and `[conversion.values]` declares no change"),
            )),
        }
    }
}
