//! The difference between two modules, and whether its author declared it.

use crate::compiled::Comparison;
use crate::expectations::Conversion;
use crate::expression::Expression;
use crate::plan::{Plan, Planner};
use crate::{CORRECT, Description, Problem, Root, is_within};
use std::collections::{BTreeMap, BTreeSet};

/// The step from one module to another.
#[derive(Debug)]
pub struct Upgrade {
    pub(crate) old: Description,
    pub(crate) new: Description,
    pub(crate) plans: [Plan; 3],
    pub(crate) entries: EntryRules,
    pub(crate) compiled: Option<Comparison>,
    /// The new invariants that define added fields, by their position.
    pub(crate) defining: Vec<usize>,
    /// A line for each difference, which starts with `+`, `-` or `~`.
    pub lines: Vec<String>,
    /// The changes that the author did not declare.
    pub(crate) undeclared: Vec<Problem>,
    /// The added fields that nothing describes.
    pub(crate) unstated: Vec<Problem>,
    /// Those that only an invariant does.
    pub(crate) by_invariant: Vec<String>,
    /// The fields that hold old ones in another form.
    pub(crate) recoded: Vec<String>,
    /// The numbers that the declarations compare with.
    pub(crate) thresholds: BTreeSet<u128>,
    accepted: Vec<String>,
}

/// How a fold's entries correspond to the old ones, as in [`Conversion`].
#[derive(Debug)]
pub(crate) struct EntryRules {
    pub key: Option<Expression>,
    pub dropped: Option<Expression>,
    pub added: Option<Expression>,
    pub added_count: Option<Expression>,
}

impl Upgrade {
    /// Compares two modules. Declarations that were written for another predecessor do not count.
    pub fn between(old: &Description, new: &Description) -> Self {
        let (nothing, converts) = (Conversion::default(), old.schema.layout != new.schema.layout);
        let conversion = new.expectations.conversion.as_ref().filter(|_| converts);
        let declared = conversion.filter(|it| it.from_layout == old.schema.layout).unwrap_or(&nothing);
        let mut planner = Planner::new(new, declared);
        if let Some(Conversion { from_layout, .. }) =
            conversion.filter(|it| it.from_layout != old.schema.layout)
        {
            planner
                .lines
                .push(format!("  `[conversion]` is written for layout {from_layout}, so it does not count"));
        }
        let plans = planner.plans(old);
        let mut rule = |words: &str, text: &Option<String>, names: &[&str]| {
            let rule = planner.parse(text.as_ref()?, names)?;
            planner.lines.push(format!("{words} {}", rule.text));
            Some(rule)
        };
        let entries = EntryRules {
            key: rule("~ an entry's key =", &declared.entry_key, &["old", "key", "old_header"]),
            dropped: rule("- entries where", &declared.dropped_entries, &["old", "key", "old_header"]),
            added: rule(
                "+ entries where",
                &declared.added_entries,
                &["entry", "key", "old_header", "old_entries"],
            ),
            added_count: rule(
                "  added to each account:",
                &declared.added_count,
                &["old_header", "old_entries"],
            ),
        };
        let changes = new.expectations.changes.as_ref().filter(|it| it.from.contains(&old.schema.name));
        let accepted = changes.map(|it| it.accept.clone()).unwrap_or_default();
        let Planner { lines, undeclared, unstated, by_invariant, recoded, thresholds, moved, .. } = planner;
        let defines =
            |at: &usize| by_invariant.iter().any(|added| is_within(added, &new.invariants[*at].field));
        let (old, new, defining) =
            (old.clone(), new.clone(), (0..new.invariants.len()).filter(defines).collect());
        let mut upgrade = Self {
            compiled: Comparison::of(&old.schema, &new.schema, &plans, &entries),
            defining,
            old,
            new,
            plans,
            entries,
            lines,
            undeclared,
            unstated,
            by_invariant,
            recoded,
            thresholds,
            accepted,
        };
        if !converts {
            upgrade.demand_same_types();
        }
        upgrade.compare_requests();
        upgrade.compare_statements();
        upgrade.demand_invariants(&moved);
        upgrade
    }

    /// The kinds of difference that the author has declared for this predecessor.
    pub fn accepted(&self) -> &[String] {
        &self.accepted
    }

    /// What the new module says about itself.
    pub fn new_description(&self) -> &Description {
        &self.new
    }

    /// Whether a stored field is one that the old module has too, perhaps in another place.
    pub(crate) fn carries_over(&self, field: &str) -> bool {
        self.plans.iter().any(|plan| plan.carries_over(field, &self.new.schema))
    }

    fn demand_same_types(&mut self) {
        let (old, new) = (&self.old.schema, &self.new.schema);
        for root in Root::ALL.into_iter().filter(|root| old.shape(*root) != new.shape(*root)) {
            let (name, was, is) = (root.name(), old.shape(root), new.shape(root));
            let reason = format!(
                "the {name} changes from {was} to {is} within layout {}. That needs a higher `VERSION` and a conversion",
                new.layout
            );
            self.undeclared.push(Problem::new(format!("{name}-type"), reason));
        }
    }

    fn compare_requests(&mut self) {
        for ((sort, old), (_, new)) in self.old.schema.requests().into_iter().zip(self.new.schema.requests())
        {
            for path in only_in(old, new) {
                self.lines.push(format!("- {sort} {path}"));
                let kind = format!("{sort}.{path}");
                let reason = format!("the {sort} `{path}` goes, and {}", self.lacks_declaration());
                self.undeclared.extend((kind != CORRECT).then(|| Problem::new(kind + "-gone", reason)));
            }
            for path in only_in(new, old) {
                let inner = new
                    .iter()
                    .filter_map(|(inner, it)| Some((inner.strip_prefix(path)?.strip_prefix('.')?, it)));
                let fields = Vec::from_iter(inner.map(|(name, it)| format!("{name}: {it}")));
                let content =
                    if fields.is_empty() { new[path].clone() } else { format!("{{{}}}", fields.join(", ")) };
                self.lines.push(format!("+ {sort} {path}: {content}"));
            }
            for (path, was) in old {
                let Some(is) = new.get(path).filter(|is| *is != was) else { continue };
                self.lines.push(format!("~ {sort} {path}: {was} becomes {is}"));
                if is.strip_prefix("optional ") != Some(was) {
                    let reason =
                        format!("`{path}` changes from {was} to {is}, and {}", self.lacks_declaration());
                    self.undeclared.push(Problem::new(format!("{sort}.{path}-type"), reason));
                }
            }
        }
    }

    fn compare_statements(&mut self) {
        let (old, new) = (&self.old, &self.new);
        self.lines
            .extend(old.schema.errors.difference(&new.schema.errors).map(|text| format!("- error {text:?}")));
        self.lines
            .extend(new.schema.errors.difference(&old.schema.errors).map(|text| format!("+ error {text:?}")));
        for (sign, own, other) in [('-', old, new), ('+', new, old)] {
            let is_shared =
                |field| own.expectations.invariants.get(field) == other.expectations.invariants.get(field);
            let differing = own.invariants.iter().filter(|it| !is_shared(&it.field));
            self.lines.extend(differing.map(|it| format!("{sign} invariant {}", it.condition.text)));
        }
        self.lines.extend(self.accepted.iter().map(|kind| match kind.ends_with("-unstated") {
            true => format!("  `[changes]` cannot accept {kind}, so that does not count"),
            false => format!("~ accepted by the author: {kind}"),
        }));
    }

    /// Each old invariant needs a successor, under its field's path or one to which the field has `moved`.
    fn demand_invariants(&mut self, moved: &[(String, &str)]) {
        for field in self.old.expectations.invariants.keys() {
            let moves = moved.iter().filter(|(from, _)| is_within(field, from));
            let places = match self.new.schema.find(field) {
                Some(_) => vec![field.clone()],
                None => moves.map(|(from, to)| format!("{to}{}", &field[from.len()..])).collect(),
            };
            if !places.iter().any(|place| self.new.expectations.invariants.contains_key(place)) {
                let mut reason = format!("`{field}` loses its invariant, and {}", self.lacks_declaration());
                reason.extend(places.first().map(|place| format!(". Restate it under `{place}`")));
                self.undeclared.push(Problem::new(format!("invariant.{field}-gone"), reason));
            }
        }
    }

    pub(crate) fn lacks_declaration(&self) -> String {
        format!("`[changes]` does not accept that after {}", self.old.schema.name)
    }
}

/// The outermost paths that `own` has and `other` lacks.
fn only_in<'a>(own: &'a BTreeMap<String, String>, other: &BTreeMap<String, String>) -> Vec<&'a str> {
    let mut paths = Vec::<&str>::new();
    for path in own.keys().filter(|path| !other.contains_key(*path)) {
        if !paths.iter().any(|outer| is_within(path, outer)) {
            paths.push(path);
        }
    }
    paths
}
