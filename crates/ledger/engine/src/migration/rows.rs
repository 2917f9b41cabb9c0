//! Whether two modules read the same in a record, by the rows that they export. A call's outcome depends on it.

use serde_json::{from_str, value::RawValue};
use std::collections::BTreeMap;
use stepwise_types::api::row_owner;

/// Values that are nested deeper are compared as text, which bounds the work.
const MAX_DEPTH: u8 = 8;

/// Whether the row of a record after a return shows what the `written` one did. A header must still show its owner.
pub(crate) fn agree(written: &str, returned: &str, is_header: bool) -> bool {
    let keeps_owner = || row_owner(written).is_none_or(|owner| row_owner(returned) == Some(owner));
    written == returned || (!is_header || keeps_owner()) && !differ(written.trim(), returned.trim(), 0)
}

/// An upgrade may add a field, move it or change its type. So only values of one type in one place can differ.
fn differ(ours: &str, theirs: &str, depth: u8) -> bool {
    if ours == theirs || kind(ours) != kind(theirs) {
        return false;
    }
    let inside = |ours: &RawValue, theirs: &RawValue| differ(ours.get(), theirs.get(), depth + 1);
    if depth == MAX_DEPTH {
        true
    } else if let [Ok(ours), Ok(theirs)] = [ours, theirs].map(from_str::<BTreeMap<String, &RawValue>>) {
        ours.iter().any(|(name, ours)| theirs.get(name).is_some_and(|theirs| inside(ours, theirs)))
    } else if let [Ok(ours), Ok(theirs)] = [ours, theirs].map(from_str::<Vec<&RawValue>>) {
        ours.len() != theirs.len() || ours.iter().zip(theirs).any(|(ours, theirs)| inside(ours, theirs))
    } else {
        true
    }
}

/// One byte for each of JSON's types.
fn kind(value: &str) -> Option<u8> {
    value.bytes().next().map(|first| match first {
        b'-' | b'0'..=b'9' => b'0',
        b'f' => b't',
        other => other,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_differ_only_in_values_of_one_type_in_one_place() {
        let written = r#"{"memo":"ab","n":1,"on":true,"terms":{"days":[3,4]}}"#;
        for (returned, agrees) in [
            (r#"{"terms": {"days": [3, 4]}, "memo": "ab", "other": 1}"#, true),
            (r#"{"n":"1","days":[3,4],"terms":{}}"#, true),
            ("", true),
            (r#"{"memo":"ba"}"#, false),
            (r#"{"n":-1}"#, false),
            (r#"{"on":false}"#, false),
            (r#"{"terms":{"days":[4,3]}}"#, false),
            (r#"{"terms":{"days":[3]}}"#, false),
        ] {
            assert_eq!(agree(written, returned, true), agrees, "{returned}");
        }
    }

    #[test]
    fn only_a_header_must_keep_showing_its_owner() {
        let written = format!(r#"{{"owner":"{}"}}"#, stepwise_types::SecretKey::from_seed([1; 32]).public());
        assert_eq!([true, false].map(|is_header| agree(&written, "{}", is_header)), [false, true]);
    }

    #[test]
    fn a_difference_is_found_at_any_depth() {
        let nested = |value| format!("{}{value}{}", "[".repeat(30_000), "]".repeat(30_000));
        assert!(!agree(&nested(1), &nested(2), false));
    }
}
