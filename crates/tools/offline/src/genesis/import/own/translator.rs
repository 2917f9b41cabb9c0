//! A module's two ways between rows and records, and what they show of a row's fields.

use crate::{
    Error,
    genesis::import::row::{members, object, shown},
};
use serde_json::Value;
use std::borrow::Cow;
use stepwise_types::PublicKey;
use stepwise_vm::{Imported, Instance, Runtime};

/// A field's name, and its value as JSON.
pub type Given<'a> = (Cow<'a, str>, &'a str);

/// An instance that imports and exports.
pub struct Translator {
    pub instance: Instance,
    /// The fields that the module's `import` does not take. Its export must still give them back.
    derived: Vec<String>,
}

impl Translator {
    pub fn new(runtime: &Runtime) -> Result<Self, Error> {
        Ok(Self { instance: runtime.instance()?, derived: Vec::new() })
    }

    /// The new header and the row's entry, or why the module refuses the row.
    pub fn import(&mut self, header: Option<&[u8]>, json: &str) -> Result<Result<Imported, String>, Error> {
        loop {
            let taken = (!self.derived.is_empty())
                .then(|| edited(json, |name, value| self.takes(name).then_some(value.into())));
            let cause = match self.instance.import(header, taken.as_deref().unwrap_or(json))?.result {
                Ok(imported) => return Ok(Ok(imported)),
                Err(failure) => failure.to_string(),
            };
            let unknown = cause.strip_prefix("unknown field `").and_then(|it| it.strip_suffix('`'));
            match unknown.filter(|name| self.takes(name)) {
                Some(name) => self.derived.push(name.to_owned()),
                None => return Ok(Err(cause)),
            }
        }
    }

    /// A record's row, which is null if it has none, or why the module cannot read it.
    pub fn export(
        &mut self,
        account: &str,
        key: Option<&[u8]>,
        body: &[u8],
    ) -> Result<Result<Value, String>, Error> {
        Ok(match self.instance.export(account, key, body)?.result {
            Ok(row) if row.is_empty() => Ok(Value::Null),
            Ok(row) => serde_json::from_str(&row).map_err(|error| error.to_string()),
            Err(failure) => Err(failure.to_string()),
        })
    }

    /// The key in the field that the module marks as a header's owner.
    pub fn marked_owner(&self, header: &[u8]) -> Option<PublicKey> {
        self.instance.runtime().owner_place()?.key_in(header).map(|key| PublicKey(*key))
    }

    /// The filled fields of an imported row that the module took, and its record's row lacks. It fails on any other
    /// difference between the two.
    pub fn unshown<'a>(&self, json: &'a str, exported: &Value) -> Result<Vec<Given<'a>>, String> {
        let mut unshown = Vec::new();
        for (name, given) in members(json).unwrap_or_default() {
            let (given, found) = (given.get(), exported.get(&*name));
            match (found, self.takes(&name)) {
                _ if given == "null" || found.is_some_and(|found| is_same(given, found)) => {}
                // The host stores the id.
                (None, true) if name == "account" || ["\"\"", "[]", "{}"].contains(&given) => {}
                (None, true) => unshown.push((name, given)),
                (None, false) => {
                    return Err(format!(
                        "the module imports no field {}; in a sheet, map its column to another, or list it under `ignore`",
                        shown(&name)
                    ));
                }
                (Some(found), true) => {
                    return Err(format!(
                        "`{name}` is {}, but the module would store {}. The account has another row, or the module's `import` loses this value",
                        cut(given),
                        cut(&found.to_string())
                    ));
                }
                (Some(_), false) => {
                    return Err(format!(
                        "`{name}` is {}, and the module's `import` does not take that field",
                        cut(given)
                    ));
                }
            }
        }
        Ok(unshown)
    }

    /// What the last of some rows gives, when they are imported in turn. Nothing if the module refuses one.
    pub fn replay(
        &mut self,
        header: Option<&[u8]>,
        first: &str,
        later: &[&str],
    ) -> Result<Option<Imported>, Error> {
        let mut made = self.import(header, first)?.ok();
        for row in later {
            let Some(Imported { header, .. }) = made else { break };
            made = self.import(Some(&header), row)?.ok();
        }
        Ok(made)
    }

    /// The same if the first row had another value in the field `name`, or else none. A field that changes nothing
    /// in this way is not stored.
    pub fn replay_otherwise(
        &mut self,
        header: Option<&[u8]>,
        (first, name): (&str, &str),
        later: &[&str],
    ) -> Result<Option<Imported>, Error> {
        let with = |change: fn(&str) -> Option<String>| {
            edited(first, |it, value| if it == name { change(value) } else { Some(value.into()) })
        };
        match self.replay(header, &with(another), later)? {
            None => self.replay(header, &with(|_| None), later),
            made => Ok(made),
        }
    }

    fn takes(&self, name: &str) -> bool {
        !self.derived.iter().any(|it| it == name)
    }
}

/// An object with each field's value replaced, or left out.
fn edited(json: &str, edit: impl Fn(&str, &str) -> Option<String>) -> String {
    let fields = members(json).unwrap_or_default().into_iter();
    object(fields.filter_map(|(name, value)| edit(&name, value.get()).map(|value| (name, value))))
}

/// A value of the same sort, which differs in its last digit or letter.
fn another(json: &str) -> Option<String> {
    if let Ok(flag) = json.parse::<bool>() {
        return Some((!flag).to_string());
    }
    let at = json.rfind(|it: char| it.is_ascii_alphanumeric())?;
    let other = match json.as_bytes()[at] {
        last @ (b'1' | b'a' | b'A') => last + 1,
        b'0'..=b'9' => b'1',
        b'a'..=b'z' => b'a',
        _ => b'A',
    };
    Some(format!("{}{}{}", &json[..at], char::from(other), &json[at + 1..]))
}

/// A number is the same with or without quotes and leading zeros, and a key in either case.
pub fn is_same(given: &str, found: &Value) -> bool {
    let text = found.to_string();
    let [one, other] = [given, &text].map(|it| it.trim_matches('"'));
    let is_key = one.len() == 2 * size_of::<PublicKey>() && one.eq_ignore_ascii_case(other);
    one == other
        || is_key
        || one.parse::<u128>().is_ok_and(|number| number.to_string() == other)
        || serde_json::from_str::<Value>(given).is_ok_and(|given| given == *found)
}

/// The start of some JSON, for a message.
pub fn cut(json: &str) -> &str {
    &json[..json.floor_char_boundary(300)]
}
