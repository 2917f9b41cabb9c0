//! What each field of a converted record must be, worked out once from two types and the author's declarations.

use crate::expectations::Conversion;
use crate::expression::Expression;
use crate::{Description, Problem, Root, Schema, Shape, is_within};
use std::collections::BTreeSet;

/// The demand on one part of a new record.
#[derive(Debug)]
pub(crate) struct Plan {
    pub path: String,
    pub rule: Rule,
}

#[derive(Debug)]
pub(crate) enum Rule {
    /// It has the value of the old part with its path.
    Keep,
    /// It has the declared value.
    Equal(Expression),
    Fields(Vec<(String, Plan)>),
    /// It is a list as long as the old one.
    Elements(Box<Plan>),
    /// It is the same variant as the old one.
    Variants(Vec<(String, Plan)>),
    /// It is added, and an invariant says what it is.
    Invariant,
    /// It is added, and nothing says what it is.
    Unstated,
}

impl Plan {
    /// Whether `field` is an old field, in its old place or another. A copy of one that stays in `new` is not.
    pub fn carries_over(&self, field: &str, new: &Schema) -> bool {
        is_within(field, &self.path)
            && match &self.rule {
                Rule::Fields(plans) if field != self.path => {
                    plans.iter().any(|(_, plan)| plan.carries_over(field, new))
                }
                Rule::Fields(plans) | Rule::Variants(plans) => {
                    plans.iter().all(|(_, plan)| plan.carries_over(&plan.path, new))
                }
                Rule::Elements(plan) => plan.carries_over(&plan.path, new),
                Rule::Keep => true,
                Rule::Equal(value) => {
                    let root = self.path.split(['.', '[']).next().unwrap_or_default();
                    value
                        .path_in("old")
                        .is_some_and(|from| from.is_empty() || new.find(&format!("{root}{from}")).is_none())
                }
                Rule::Invariant | Rule::Unstated => false,
            }
    }
}

/// Makes the plans of an upgrade, and notes what it sees on the way.
pub(crate) struct Planner<'a> {
    new: &'a Description,
    declared: &'a Conversion,
    pub lines: Vec<String>,
    pub undeclared: Vec<Problem>,
    pub unstated: Vec<Problem>,
    /// The added fields that only an invariant describes.
    pub by_invariant: Vec<String>,
    /// The fields that hold old ones in another form, such as an option in place of a number.
    pub recoded: Vec<String>,
    /// The numbers at which a declaration changes its course.
    pub thresholds: BTreeSet<u128>,
    /// The declarations that were needed.
    used: BTreeSet<&'a str>,
    /// The old fields whose values are declared to have another place, each with that place.
    pub moved: Vec<(String, &'a str)>,
    gone: Vec<(String, &'a Shape)>,
}

impl<'a> Planner<'a> {
    pub fn new(new: &'a Description, declared: &'a Conversion) -> Self {
        let (lines, undeclared, unstated, by_invariant, recoded, thresholds, used, moved, gone) =
            Default::default();
        Self {
            new,
            declared,
            lines,
            undeclared,
            unstated,
            by_invariant,
            recoded,
            thresholds,
            used,
            moved,
            gone,
        }
    }

    /// The plan for each type of record.
    pub fn plans(&mut self, old: &'a Description) -> [Plan; 3] {
        let plans = Root::ALL.map(|root| {
            let (old, stated) = (old.schema.shape(root), self.unstated.len());
            let plan = self.plan(root, root.name().to_owned(), Some(old), self.new.schema.shape(root));
            // The type `()` stands for no such records. If there is one after all, the comparison reports it.
            if old.is_unit() {
                self.unstated.truncate(stated);
            }
            self.settle_gone();
            plan
        });
        let declared = self.declared.values.keys().chain(&self.declared.dropped);
        for path in declared.filter(|path| !self.used.contains(path.as_str())) {
            let reason = format!(
                "`[conversion]` names `{path}`, but no such field is stored or goes, or an outer field is named too"
            );
            self.undeclared.push(Problem::new("conversion", reason));
        }
        plans
    }

    /// A declared expression, or `None` and a problem.
    pub fn parse(&mut self, text: &str, names: &[&str]) -> Option<Expression> {
        Expression::parse(text, names)
            .inspect(|parsed| self.thresholds.extend(parsed.thresholds()))
            .map_err(|reason| self.undeclared.push(Problem::new("conversion", reason)))
            .ok()
    }

    fn plan(&mut self, root: Root, path: String, old: Option<&'a Shape>, new: &'a Shape) -> Plan {
        if let Some(value) = self.declared_value(root, &path) {
            self.lines.push(format!(
                "{} {path}: {new} = {}",
                if old.is_some() { '~' } else { '+' },
                value.text
            ));
            let is_replaced = |from: &String| {
                let from = format!("{}{from}", root.name());
                is_within(&from, &path) && old != Some(new) && !matches!(new, Shape::Struct(_))
                    || self.declared.dropped.iter().any(|outer| is_within(&from, outer))
            };
            let sources = value.paths_in("old");
            if !sources.is_empty() && sources.iter().all(is_replaced) {
                self.recoded.push(path.clone());
            }
            return Plan { path, rule: Rule::Equal(value) };
        }
        let rule = match (old, new) {
            (Some(old), _) if is_same_leaf(old, new) => {
                self.lines.extend(
                    (old != new).then(|| format!("~ {path}: {old} becomes {new}, with the same value")),
                );
                Rule::Keep
            }
            (Some(old @ Shape::List(_, was)), Shape::List(_, is)) if !old.is_bytes() && !new.is_bytes() => {
                Rule::Elements(self.plan(root, format!("{path}[]"), Some(was), is).into())
            }
            (Some(Shape::Enum(_)), Shape::Enum(_)) => Rule::Variants(self.parts(root, &path, old, new)),
            (Some(Shape::Struct(_)) | None, Shape::Struct(_)) => {
                Rule::Fields(self.parts(root, &path, old, new))
            }
            (Some(old), _) => {
                self.gone.extend(old.fields(&path));
                return self.plan(root, path, None, new);
            }
            (None, _) => self.added(&path, new),
        };
        Plan { path, rule }
    }

    fn declared_value(&mut self, root: Root, path: &str) -> Option<Expression> {
        let (path, text) = self.declared.values.get_key_value(path)?;
        self.used.insert(path);
        let names: [&[_]; 3] =
            [&["old", "id", "old_entries"], &["old", "key", "old_header"], &["old", "key"]];
        let element: &[_] = if path.contains("[]") { &["element"] } else { &[] };
        let value = self.parse(text, &[names[root as usize], element].concat())?;
        self.moved.extend(value.path_in("old").map(|from| (format!("{}{from}", root.name()), &**path)));
        let list = path.rsplit_once("[]").unwrap_or_default().0;
        self.moved.extend(value.path_in("element").map(|from| (format!("{list}[]{from}"), &**path)));
        Some(value)
    }

    /// Pairs fields or variants by name.
    fn parts(
        &mut self,
        root: Root,
        path: &str,
        old: Option<&'a Shape>,
        new: &'a Shape,
    ) -> Vec<(String, Plan)> {
        let (mut old, mut plans) = (old.map(|old| old.parts(path)).unwrap_or_default(), Vec::new());
        let is_enum = matches!(new, Shape::Enum(_));
        for (inner, shape) in new.parts(path) {
            match old.iter().position(|part| part.0 == inner).map(|index| old.remove(index).1) {
                // No old value becomes a new variant unless the whole field is declared.
                None if is_enum => self.lines.push(format!("+ {inner}: a variant")),
                was => plans.push((inner[path.len() + 1..].to_owned(), self.plan(root, inner, was, shape))),
            }
        }
        for (path, shape) in old {
            self.gone.extend(if is_enum { vec![(path, shape)] } else { shape.fields(&path) });
        }
        plans
    }

    fn added(&mut self, path: &str, shape: &Shape) -> Rule {
        self.lines.push(format!("+ {path}: {shape}"));
        if self.new.invariants.iter().any(|invariant| is_within(path, &invariant.field)) {
            self.by_invariant.push(path.to_owned());
            return Rule::Invariant;
        }
        self.unstated.push(unstated(path));
        Rule::Unstated
    }

    fn settle_gone(&mut self) {
        for (path, shape) in std::mem::take(&mut self.gone) {
            let dropped = self.declared.dropped.iter().find(|outer| is_within(&path, outer));
            self.used.extend(dropped.map(String::as_str));
            let is_moved = self.moved.iter().any(|(outer, _)| is_within(&path, outer));
            self.lines.push(format!("- {path}: {shape}{}", if is_moved { ", which has moved" } else { "" }));
            if !is_moved && dropped.is_none() {
                let reason =
                    format!("the stored field `{path}` goes, and `conversion.dropped` does not list it");
                self.undeclared.push(Problem::new(format!("{path}-gone"), reason));
            }
        }
    }
}

pub(crate) fn unstated(path: &str) -> Problem {
    let reason = format!("the added field `{path}` needs a value in `[conversion.values]`, or an invariant");
    Problem::new(format!("{path}-unstated"), reason)
}

fn is_same_leaf(old: &Shape, new: &Shape) -> bool {
    old.is_number() && new.is_number() || old.is_bytes() && new.is_bytes() || [old, new] == [&Shape::Bool; 2]
}
