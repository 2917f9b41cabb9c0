//! The fields that an answer or a row gains.
//!
//! An upgrade may add a field to an answer, since no old client reads it. But a field that the old module gives elsewhere
//! is no new one. Its absence meant something, such as that an account has no limit.

use crate::Description;
use crate::example::paths;
use serde_json::Value as Json;
use std::collections::BTreeSet;

/// What the paths in the row of a header, and in that of an entry, start with. Those in an answer start with its query's name.
pub const ROWS: [&str; 2] = ["header's row", "entry's row"];

/// The path of each field that `is` has and `was` lacks, after this `start`, with its value.
pub fn gained_fields<'a>(start: &str, was: &Json, is: &'a Json) -> Vec<(String, &'a Json)> {
    match (was, is) {
        (Json::Object(was), Json::Object(is)) => {
            let gained = |(name, is): (&String, &'a Json)| match was.get(name) {
                Some(was) if was == is => Vec::new(),
                Some(was) => gained_fields(&format!("{start}.{name}"), was, is),
                None => vec![(format!("{start}.{name}"), is)],
            };
            is.iter().flat_map(gained).collect()
        }
        (Json::Array(was), Json::Array(is)) => {
            was.iter().zip(is).flat_map(|(was, is)| gained_fields(&format!("{start}[]"), was, is)).collect()
        }
        _ => Vec::new(),
    }
}

/// The path of each field in an answer or a row, after this `start`.
pub fn given_fields(start: &str, text: &str) -> Vec<String> {
    paths(start, &serde_json::from_str(text).unwrap_or_default(), false)
}

impl Description {
    /// The paths of the fields in its examples' answers and rows.
    pub fn example_fields(&self) -> BTreeSet<String> {
        let mut fields = BTreeSet::new();
        for example in self.expectations.examples.values() {
            let mut accounts = BTreeSet::new();
            for row in example.rows.iter().flatten() {
                let account = serde_json::from_str::<Json>(row).unwrap_or_default()["account"].to_string();
                fields.extend(given_fields(ROWS[usize::from(!accounts.insert(account))], row));
            }
            for step in &example.steps {
                if let Some((name, answer)) = step.kind().strip_prefix("query.").zip(step.answer.as_ref()) {
                    fields.extend(given_fields(name, answer));
                }
            }
        }
        fields
    }
}
