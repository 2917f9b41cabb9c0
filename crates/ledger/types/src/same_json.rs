//! Whether two JSON texts mean the same to every parser.

use serde::de::{Deserializer, Error, MapAccess, Visitor};
use serde_json::{from_str, value::RawValue};
use std::{collections::BTreeMap, fmt};

/// Spacing, escapes and the order of fields may differ, since a library that saves a text changes those. Numbers are
/// compared as text, and a repeated field differs, since parsers disagree on both.
pub fn same_json(ours: &str, theirs: &str) -> bool {
    let (ours, theirs) = (ours.trim(), theirs.trim());
    let compare = || {
        Some(match ours.bytes().next()? {
            b'"' => from_str::<String>(ours).ok()? == from_str::<String>(theirs).ok()?,
            b'[' => {
                let [ours, theirs] = [ours, theirs].map(|text| from_str::<Vec<&RawValue>>(text).ok());
                all_same(ours?, theirs?)
            }
            b'{' => {
                let fields = |text| serde_json::Deserializer::from_str(text).deserialize_map(Fields).ok();
                let (ours, theirs) = (fields(ours)?, fields(theirs)?);
                ours.keys().eq(theirs.keys())
                    && all_same(ours.into_values().collect(), theirs.into_values().collect())
            }
            _ => false,
        })
    };
    ours == theirs || compare() == Some(true)
}

fn all_same(ours: Vec<&RawValue>, theirs: Vec<&RawValue>) -> bool {
    ours.len() == theirs.len()
        && ours.iter().zip(theirs).all(|(ours, theirs)| same_json(ours.get(), theirs.get()))
}

struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = BTreeMap<String, &'a RawValue>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some((name, value)) = map.next_entry()? {
            if fields.insert(name, value).is_some() {
                return Err(A::Error::custom("a field is repeated"));
            }
        }
        Ok(fields)
    }
}

#[cfg(test)]
mod tests {
    use super::same_json;

    #[test]
    fn only_spacing_escapes_and_order_may_differ() {
        let ours = r#"{"memo":"Müller \" b","n":[18446744073709551617,null]}"#;
        assert!(same_json(
            ours,
            "{ \"n\" :\n [18446744073709551617, null], \"memo\": \"M\\u00fcller \\\" b\" }"
        ));
        for (part, changed) in [
            (" b", "b"),
            ("617", "616"),
            (",null", ""),
            ("null", "null,null"),
            ("\"n\"", "\"m\""),
            ("{", r#"{"memo":"other","#),
            ("}", r#","more":1}"#),
        ] {
            assert!(!same_json(ours, &ours.replace(part, changed)), "{changed}");
        }
    }
}
