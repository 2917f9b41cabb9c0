//! How two answers or rows differ.

use serde_json::Value;
use stepwise_inspect::{gained_fields, includes};

/// The characters of a value that a finding shows.
const SHOWN_CHARACTERS: usize = 120;

/// Whether the ledger goes from the old code to the new one, or returns.
///
/// Either way the new code must keep what the old code's clients see. Only the words for a difference turn round.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Direction {
    #[default]
    Forward,
    Return,
}

impl Direction {
    /// The old and the new code's sides, in the order of time.
    pub fn in_time<T>(self, [old, new]: [T; 2]) -> [T; 2] {
        if self == Self::Forward { [old, new] } else { [new, old] }
    }

    /// What a kind of difference that the upgrade brings is called in this direction.
    pub fn name_of(self, kind: &str) -> String {
        let opposites = [
            ["-added", "-gone"],
            ["-gone", "-added"],
            ["-answered", "-rejected"],
            ["-rejected", "-answered"],
        ];
        let rename =
            |pair: [&str; 2]| Some(format!("{}{}", kind.strip_suffix(pair[0])?, self.in_time(pair)[0]));
        opposites.into_iter().find_map(rename).unwrap_or_else(|| kind.to_owned())
    }
}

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
    /// The path of each such field at any depth, as in `.terms.limit`, and its value.
    pub gains: Vec<(String, Value)>,
}

impl Differences {
    pub fn whole(suffix: &str, reason: String) -> Self {
        Self { breaking: vec![Difference { suffix: suffix.to_owned(), reason }], ..Self::default() }
    }

    /// `null` stands for a record that does not exist.
    pub fn between(old: &str, new: &str, direction: Direction) -> Self {
        if old == new {
            return Self::default();
        }
        let parsed = [old, new].map(|text| serde_json::from_str::<Value>(text).unwrap_or_default());
        let gains = gained_fields("", &parsed[0], &parsed[1]).into_iter();
        let gains = Vec::from_iter(gains.map(|(path, value)| (path, value.clone())));
        let [Value::Object(old), Value::Object(new)] = &parsed else {
            if parsed[0].is_array() && includes(&parsed[1], &parsed[0]) {
                return Self { gains, ..Self::default() };
            }
            let [was, is] = direction.in_time([old, new]);
            let suffix = match (was, is) {
                ("null", _) => "-added",
                (_, "null") => "-gone",
                _ => "-replaced",
            };
            return Self::whole(suffix, format!("was {}, and is {}", shortened(was), shortened(is)));
        };
        let describe = |(name, value): (&String, &Value)| {
            let now = new.get(name).map_or("missing".to_owned(), |value| shortened(&value.to_string()));
            let [was, is] = direction.in_time([shortened(&value.to_string()), now]);
            let reason = format!("`{name}` was {was}, and is {is}");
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
            gains,
        }
    }
}

fn keeps(old: &Value, new: Option<&Value>) -> bool {
    new.is_some_and(|new| includes(new, old))
}

/// The start of a long text.
pub fn shortened(text: &str) -> String {
    match text.char_indices().nth(SHOWN_CHARACTERS) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
