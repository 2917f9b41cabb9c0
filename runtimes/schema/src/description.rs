//! What one module says about itself, and the checks that need no other.

use crate::compiled::Condition;
use crate::expression::{Expression, Scope};
use crate::{Expectations, Item, Items, Problem, Root, Shape, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What is derived from a runtime's code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    /// The runtime's name.
    pub name: String,
    /// The number of its layout.
    pub layout: u16,
    /// The type of an account's header.
    pub header: Shape,
    /// The type of an entry.
    pub entry: Shape,
    /// The type of a setting.
    pub setting: Shape,
    /// The JSON type of each call and of each of its fields, by path, as in `transfer.amount`.
    pub calls: BTreeMap<String, String>,
    /// The same for queries.
    pub queries: BTreeMap<String, String>,
    /// The texts of its errors. `{}` stands for a part that varies.
    #[serde(default)]
    pub errors: BTreeSet<String>,
}

impl Schema {
    pub(crate) fn shape(&self, root: Root) -> &Shape {
        [&self.header, &self.entry, &self.setting][root as usize]
    }

    /// The record that has a part with this path, and the part's type.
    pub(crate) fn find(&self, path: &str) -> Option<(Root, &Shape)> {
        Root::ALL.into_iter().find_map(|root| {
            let mut parts = self.shape(root).walk(root.name()).into_iter();
            parts.find(|part| part.0 == path).map(|part| (root, part.1))
        })
    }

    /// Whether it has a request such as `call.transfer`.
    pub(crate) fn has_request(&self, kind: &str) -> bool {
        let (wanted, name) = kind.split_once('.').unwrap_or_default();
        self.requests().iter().any(|(sort, paths)| *sort == wanted && paths.contains_key(name))
    }

    pub(crate) fn requests(&self) -> [(&'static str, &BTreeMap<String, String>); 2] {
        [("call", &self.calls), ("query", &self.queries)]
    }
}

/// A runtime's schema and its author's expectations.
#[derive(Clone, Debug, Serialize)]
pub struct Description {
    /// What is derived from the code.
    pub schema: Schema,
    pub(crate) expectations: Expectations,
    #[serde(skip)]
    pub(crate) invariants: Vec<Invariant>,
}

#[derive(Clone, Debug)]
pub(crate) struct Invariant {
    pub field: String,
    pub root: Root,
    pub condition: Expression,
    pub compiled: Option<Condition>,
}

/// One stored field in two states of a ledger. It is absent where its record is.
pub(crate) struct Change<'a> {
    pub root: Root,
    pub key: Option<&'a [u8]>,
    /// The path after the record's name.
    pub field: String,
    pub values: [Option<Value<'a>>; 2],
}

impl Description {
    /// Fails if the expectations make no sense for this schema.
    pub fn new(schema: Schema, mut expectations: Expectations) -> Result<Self, String> {
        let Expectations { invariants, inherited_invariants: inherited, .. } = &mut expectations;
        invariants.retain(|field, _| !inherited.contains(field) || schema.find(field).is_some());
        let invariants = invariants.iter().map(|(field, text)| {
            let (root, _) =
                schema.find(field).ok_or(format!("`{field}` has an invariant, and is no stored field"))?;
            let names: [&[_]; 3] = [&["header", "entries"], &["header", "entry", "key"], &["setting", "key"]];
            let condition = Expression::parse(text, names[root as usize])?;
            let compiled = Condition::of(&schema, root, &condition);
            Ok(Invariant { field: field.clone(), root, condition, compiled })
        });
        let invariants = invariants.collect::<Result<_, String>>()?;
        if expectations.changes.as_ref().is_some_and(|changes| changes.from.contains(&schema.name)) {
            return Err(format!(
                "`changes.from` has the runtime's own name, {}, so its changes would also excuse the next upgrade. Give it a new `NAME`",
                schema.name
            ));
        }
        for (name, example) in &expectations.examples {
            if let Some(index) = example.steps.iter().position(|step| !step.is_well_formed()) {
                return Err(format!(
                    "step {} of the example {name:?} must have `signer`, `call` and perhaps `writes` or `error`, or else `query` with `answer` or `error`",
                    index + 1
                ));
            }
        }
        Ok(Self { schema, expectations, invariants })
    }

    /// Reads the JSON that a description serializes to.
    pub fn from_json(json: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Parts {
            schema: Schema,
            expectations: Expectations,
        }
        let Parts { schema, expectations } = serde_json::from_slice(json).map_err(|error| {
            format!("the module's schema is damaged, or needs a newer `stepwise`: {error}")
        })?;
        Self::new(schema, expectations)
    }

    /// A record of `account`, by field.
    pub fn decode<'a>(&'a self, account: &str, item: Item<'a>) -> Result<Value<'a>, String> {
        let root = Root::of(account, item.key);
        root.map_or_else(|| Ok(Value::Struct([].into())), |root| self.schema.shape(root).decode(item.body))
    }

    /// The queries that the examples make.
    pub fn example_queries(&self) -> impl Iterator<Item = String> {
        let steps = self.expectations.examples.values().flat_map(|example| &example.steps);
        BTreeSet::from_iter(steps.filter_map(|step| step.query.as_deref().map(crate::example::with_keys)))
            .into_iter()
    }

    /// Whether [`Self::check_invariants`] has anything to check, for which it needs whole accounts.
    pub fn needs_entries(&self) -> bool {
        !self.invariants.is_empty()
    }

    /// Checks all the records of one account, which are in order of key.
    pub fn check_invariants<'a>(
        &self,
        account: &str,
        items: impl Into<Items<'a>>,
        report: &mut dyn FnMut(Problem),
    ) {
        let items = items.into();
        self.invariants.iter().for_each(|invariant| self.check(invariant, account, items, report));
    }

    /// Whether an account that kept its invariants surely still does, after only its header changed from one body to the other.
    pub fn keeps_invariants(&self, account: &str, bodies: [&[u8]; 2]) -> bool {
        let headers = bodies.map(|body| Item { key: None, body });
        let [Ok(was), Ok(is)] = headers.map(|it| self.decode(account, it).map(|it| [("header", it)])) else {
            return false;
        };
        self.invariants.iter().all(|invariant @ Invariant { root, condition, .. }| {
            let mut is_kept = condition.reads_alike("header", [&Scope::new(&was), &Scope::new(&is)]);
            if !is_kept && *root == Root::Header && !condition.reads_entries() {
                is_kept = true;
                self.check(invariant, account, Items::Listed(&headers[1..]), &mut |_| is_kept = false);
            }
            is_kept
        })
    }

    pub(crate) fn check(
        &self,
        invariant: &Invariant,
        account: &str,
        items: Items,
        report: &mut dyn FnMut(Problem),
    ) {
        if invariant.compiled.as_ref().and_then(|it| it.holds(account, items)).is_none() {
            self.check_given(invariant, account, items, &[], report);
        }
    }

    /// The same by the interpreter, where the condition may use further names.
    pub(crate) fn check_given(
        &self,
        invariant: &Invariant,
        account: &str,
        items: Items,
        given: &[(&str, Value)],
        report: &mut dyn FnMut(Problem),
    ) {
        let Invariant { field, root, condition, .. } = invariant;
        let (header, entries) = items.split_header();
        let checked = if *root == Root::Header { Items::Listed(header.as_slice()) } else { entries };
        let header = header.and_then(|header| self.decode(account, header).ok()).map(|it| ("header", it));
        let whole = Vec::from_iter(
            header.into_iter().chain([("entries", Value::Entries(&self.schema.entry, entries))]),
        );
        let given = Scope::new(given);
        let whole = given.with(&whole);
        checked.for_each(|item| {
            if Root::of(account, item.key) != Some(*root) {
                return;
            }
            let checked = self.decode(account, item).and_then(|record| {
                let names =
                    [(root.name(), record), ("key", Value::Bytes(item.key.unwrap_or_default().into()))];
                match condition.holds(&whole.with(&names))? {
                    true => Ok(()),
                    false => Err(format!("`{}` does not hold of {}", condition.text, names[0].1)),
                }
            });
            if let Err(reason) = checked {
                report(Problem::new(format!("invariant.{field}"), reason).at(item.key));
            }
        });
    }

    /// The fields in which two states of one account differ.
    pub fn differing(&self, account: &str, one: &[Item], other: &[Item]) -> Vec<Problem> {
        let problem = |Change { root, key, field, values }| {
            let [one, other] = values.map(|it| it.map_or("absent".to_owned(), |it| it.to_string()));
            let field = format!("{}{field}", root.name());
            Problem::new(&field, format!("`{field}` is {one} in the first, and {other} in the second"))
                .at(key)
        };
        self.changes(account, [one, other]).into_iter().map(problem).collect()
    }

    pub(crate) fn changes<'a>(&'a self, account: &str, sides: [&[Item<'a>]; 2]) -> Vec<Change<'a>> {
        let mut fields = BTreeMap::<_, [Option<Value>; 2]>::new();
        for (side, items) in sides.iter().enumerate() {
            let others = sides[1 - side];
            for item in items
                .iter()
                .filter(|item| Items::Listed(others).position(item.key).is_none_or(|at| others[at] != **item))
            {
                let record = self.decode(account, *item).unwrap_or(Value::Bytes(item.body.into()));
                for (field, value) in record.fields("") {
                    fields.entry((item.key, field)).or_default()[side] = Some(value);
                }
            }
        }
        let changed = fields.into_iter().filter(|(_, values)| values[0] != values[1]);
        changed
            .filter_map(|((key, field), values)| {
                Some(Change { root: Root::of(account, key)?, key, field, values })
            })
            .collect()
    }
}
