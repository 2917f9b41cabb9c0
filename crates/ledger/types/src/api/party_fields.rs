//! Which fields of a call name accounts. Only its module can tell, since an amount or a currency may equal an id.

use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// Each field by the keys that lead to it. The elements of a list have the same fields.
#[derive(Default)]
pub struct PartyFields(BTreeSet<Vec<String>>);

/// The texts in one field, and the JSON pointer to the first.
struct Column<'a> {
    pointer: String,
    texts: Vec<&'a str>,
}

impl PartyFields {
    /// `named` gives the accounts that a module names for a call, unless it refuses the call. A field counts if its text
    /// is among them, unless the module takes another text in its place and does not name that.
    pub fn find<E>(
        call: &Value,
        mut named: impl FnMut(&str) -> Result<Option<Vec<String>>, E>,
    ) -> Result<Option<Self>, E> {
        let Some(accounts) = named(&call.to_string())? else { return Ok(None) };
        let mut fields = BTreeSet::new();
        for (path, Column { pointer, texts }) in columns(call) {
            if accounts.iter().any(|account| account == texts[0]) {
                let (mut changed, other) = (call.clone(), alike(texts[0]));
                *changed.pointer_mut(&pointer).expect("the text was found there") = other.as_str().into();
                let count = |names: &[String]| names.iter().filter(|name| **name == other).count();
                if named(&changed.to_string())?.is_none_or(|names| count(&names) > count(&accounts)) {
                    fields.insert(path);
                }
            }
        }
        Ok(Some(Self(fields)))
    }

    /// Whether `key` is one, in the object at `path`.
    pub(super) fn contains(&self, path: &[String], key: &String) -> bool {
        self.0.iter().any(|field| field.split_last() == Some((key, path)))
    }

    /// The texts that a call has in them.
    pub(super) fn names_in<'a>(&self, call: &'a Value) -> BTreeSet<&'a str> {
        columns(call)
            .into_iter()
            .filter(|(path, _)| self.0.contains(path))
            .flat_map(|(_, it)| it.texts)
            .collect()
    }
}

/// Another text of the same form, so that an amount is still an amount and a currency's code still a code.
fn alike(text: &str) -> String {
    let mut text = text.to_owned();
    let other = match text.pop() {
        Some('1') => '2',
        Some('0'..='9') => '1',
        Some('A') => 'B',
        Some('B'..='Z') => 'A',
        Some('a') => 'b',
        _ => 'a',
    };
    text.push(other);
    text
}

fn columns(call: &Value) -> BTreeMap<Vec<String>, Column<'_>> {
    let (mut found, mut pending) = (BTreeMap::new(), vec![(call, Vec::new(), String::new())]);
    while let Some((value, path, pointer)) = pending.pop() {
        match value {
            Value::String(text) => {
                found.entry(path).or_insert(Column { pointer, texts: Vec::new() }).texts.push(text);
            }
            Value::Array(items) => pending.extend(
                items.iter().enumerate().rev().map(|(at, it)| (it, path.clone(), format!("{pointer}/{at}"))),
            ),
            Value::Object(fields) => pending.extend(fields.iter().map(|(key, field)| {
                let step = key.replace('~', "~0").replace('/', "~1");
                (field, path.iter().chain([key]).cloned().collect(), format!("{pointer}/{step}"))
            })),
            _ => {}
        }
    }
    found
}
