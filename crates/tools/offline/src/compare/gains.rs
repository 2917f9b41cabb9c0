//! Tells a field that an upgrade adds from an old, optional one that gains a value.
//!
//! That is known only once the old code's answers and rows have all been seen. So gains are kept, and judged last.

use super::{Comparison, Terms};
use crate::Finding;
use std::{
    collections::{BTreeSet, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};
use stepwise_inspect::{ROWS, given_fields};

/// An answer may name its fields by data, such as account ids. No more paths than this are kept of those.
pub const MAX_PATHS: usize = 1 << 16;

/// Starts the paths in a setting's row, as the [`ROWS`] do in others.
pub const SETTINGS_ROW: &str = "setting's row";

/// The paths of the fields that the old code gives.
#[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Given {
    paths: BTreeSet<String>,
    /// The hash of the names in each text that has been read.
    #[borsh(skip)]
    outlines: HashSet<u64>,
}

/// A field that the new code gives where the old code left it out.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Gain {
    pub count: u64,
    pub first: Finding,
}

impl Given {
    /// Notes the fields of an answer to the query with this name, or of one of the [`ROWS`].
    pub fn note(&mut self, name: &str, text: &str) {
        if self.paths.len() < MAX_PATHS && self.outlines.insert(outline(name, text)) {
            self.paths.extend(given_fields(name, text));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.paths.extend(other.paths.into_iter().take(MAX_PATHS.saturating_sub(self.paths.len())));
    }
}

/// Hashes a text's names and nesting, but not its values. That is far quicker than reading it.
fn outline(name: &str, text: &str) -> u64 {
    let (mut hasher, text) = (DefaultHasher::new(), text.as_bytes());
    name.hash(&mut hasher);
    let (mut at, mut string) = (0, 0..0);
    while let Some(byte) = text.get(at) {
        at += 1;
        match byte {
            b'"' => {
                string.start = at;
                while let Some(byte) = text.get(at).filter(|byte| **byte != b'"') {
                    at += 1 + usize::from(*byte == b'\\');
                }
                at += 1;
                string.end = at;
            }
            b':' => hasher.write(&text[string.clone()]),
            b'{' | b'}' | b'[' | b']' => hasher.write_u8(*byte),
            _ => {}
        }
    }
    hasher.finish()
}

impl Comparison<'_> {
    /// Counts each gain so far as a difference, if the old code gives that field elsewhere.
    pub fn judge_gains(&mut self, terms: &Terms) {
        let is_old = |path: &String| self.given.paths.contains(path) || terms.example_fields.contains(path);
        for ((path, kind), gain) in Vec::from_iter(self.gains.extract_if(.., |(path, _), _| is_old(path))) {
            self.added_fields.remove(&kind);
            if !self.count(kind, gain.count) {
                let is_row = ROWS.iter().chain([&SETTINGS_ROW]).any(|row| path.starts_with(row));
                let findings = if is_row { &mut self.rows } else { &mut self.answers };
                findings.push(gain.first);
                findings.count += gain.count - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_is_noted_whatever_the_values_hold() {
        let mut given = Given::default();
        for text in
            [r#"{"memo":"\",\"limit\":"}"#, r#"{"memo":"x","limit":1}"#, r#"{"memo":{"limit":1}}"#, "\"\\"]
        {
            given.note("q", text);
        }
        assert_eq!(Vec::from_iter(&given.paths), ["q", "q.limit", "q.memo", "q.memo.limit"]);
    }
}
