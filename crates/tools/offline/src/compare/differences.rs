//! How two answers or rows differ.

use serde_json::{Map, Value};

/// The characters of a value that a finding shows.
const SHOWN_CHARACTERS: usize = 120;

/// One way in which two answers or rows differ.
pub struct Difference {
    /// The last part of the name that `--accept` takes, such as `.memo` or `-gone`.
    pub suffix: String,
    pub reason: String,
}

/// All that sets two answers or rows apart.
#[derive(Default)]
pub struct Differences {
    /// What an old client would notice.
    pub breaking: Vec<Difference>,
    /// The fields that only the new one has, or that hold such fields.
    pub added_fields: Vec<String>,
}

impl Differences {
    pub fn whole(suffix: &str, reason: String) -> Self {
        Self { breaking: vec![Difference { suffix: suffix.to_owned(), reason }], ..Self::default() }
    }

    /// `null` stands for a record that does not exist.
    pub fn between(was: &str, is: &str) -> Self {
        if was == is {
            return Self::default();
        }
        let object = |text| serde_json::from_str::<Map<String, Value>>(text).ok();
        let (Some(old), Some(new)) = (object(was), object(is)) else {
            let suffix = match (was, is) {
                ("null", _) => "-added",
                (_, "null") => "-gone",
                _ => "-replaced",
            };
            return Self::whole(suffix, format!("was {}, and is {}", shortened(was), shortened(is)));
        };
        let describe = |(name, value): (&String, &Value)| {
            let now = new.get(name).map_or("missing".to_owned(), |value| shortened(&value.to_string()));
            let reason = format!("`{name}` was {}, and is {now}", shortened(&value.to_string()));
            Difference { suffix: format!(".{name}"), reason }
        };
        let is_added = |(name, value): &(&String, &Value)| {
            old.get(*name).is_none_or(|old| old != *value && keeps(old, Some(value)))
        };
        Self {
            breaking: old
                .iter()
                .filter(|(name, value)| !keeps(value, new.get(*name)))
                .map(describe)
                .collect(),
            added_fields: new.iter().filter(is_added).map(|(name, _)| name.clone()).collect(),
        }
    }
}

fn keeps(old: &Value, new: Option<&Value>) -> bool {
    match (old, new) {
        (Value::Object(old), Some(Value::Object(new))) => {
            old.iter().all(|(name, value)| keeps(value, new.get(name)))
        }
        _ => Some(old) == new,
    }
}

/// The start of a long text.
pub fn shortened(text: &str) -> String {
    match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
