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

    /// The same for a part of a fold: some entries of the `whole` old account, and those that they became. Gives how
    /// many of these are added.
    pub fn compare_entries(
        &self,
        account: &str,
        whole: Items,
        [old, new]: [&[Item]; 2],
        report: &mut dyn FnMut(Problem),
    ) -> u64 {
        match self.compiled.as_ref().and_then(|it| it.entries(account, whole, old.into(), new.into())) {
            Some(added) => added as u64,
            None => self.interpret_part(account, whole, old.into(), new.into(), report),
        }
    }

    /// Ends the comparison of a fold in parts, which have `added` so many entries.
    pub fn compare_header(
        &self,
        account: &str,
        whole: Items,
        new: Item,
        added: u64,
        report: &mut dyn FnMut(Problem),
    ) {
        let old = whole.split_header().0;
        self.interpret_part(account, whole, old.as_slice().into(), (&[new]).into(), report);
        self.check_added_count(account, whole, added, report);
    }

    /// The key that is declared for the successor of an old entry. It has none if it cannot be read.
    pub fn successor_key(&self, account: &str, header: Option<Item>, entry: Item) -> Option<Vec<u8>> {
        let names = self.names_of(account, header.as_slice().into());
        let old = self.old.decode(account, entry).ok()?;
        let own = [("old", old), ("key", Value::Bytes(entry.key?.into()))];
        match self.entries.key.as_ref().map(|key| key.evaluate(&Scope::new(&names).with(&own))) {
            None => entry.key.map(Vec::from),
            Some(Ok(Value::Bytes(key))) => Some(key.into()),
            Some(_) => None,
        }
    }

    pub(crate) fn interpret(&self, account: &str, old: Items, new: Items, report: &mut Report) {
        let added = self.interpret_part(account, old, old, new, report);
        self.check_added_count(account, old, added, report);
    }

    /// What a declaration may name of an old account.
    fn names_of<'a>(&'a self, account: &'a str, whole: Items<'a>) -> Vec<(&'static str, Value<'a>)> {
        let (header, entries) = whole.split_header();
        let header =
            header.and_then(|header| self.old.decode(account, header).ok()).map(|it| ("old_header", it));
        let entries = ("old_entries", Value::Entries(&self.old.schema.entry, entries));
        Vec::from_iter(header.into_iter().chain([entries, ("id", Value::Bytes(account.as_bytes().into()))]))
    }

    /// Compares some records of the `whole` old account, and gives the number of new ones that are declared as added.
    pub(crate) fn interpret_part(
        &self,
        account: &str,
        whole: Items,
        old: Items,
        new: Items,
        report: &mut Report,
    ) -> u64 {
        let names = self.names_of(account, whole);
        let (scope, mut is_paired) = (Scope::new(&names), vec![false; new.len()]);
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
        added
    }

    fn check_added_count(&self, account: &str, whole: Items, added: u64, report: &mut Report) {
        if whole.split_header().0.is_some() && Root::of(account, None) == Some(Root::Header) {
            let names = self.names_of(account, whole);
            let scope = Scope::new(&names);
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
