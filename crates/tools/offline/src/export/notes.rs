//! The rows that tell an import about the chain, and not about an account.

use super::members::MEMBER;
use crate::Dropped;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use stepwise_types::Held;

/// Such a row's first field names its kind.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The operators' hold on calls. A chain that is founded on the rows starts under it.
    HeldCalls(Held),
    /// What a chain that is founded on the rows would lack.
    NotExported(Lack),
}

/// What a chain has and its rows lack.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lack {
    pub kinds: Vec<Dropped>,
    /// The stored records that the rows do not give back, in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub records: Option<String>,
}

impl Lack {
    /// Whether a chain without it could lose money, or pay twice.
    pub fn costs_money(&self) -> bool {
        self.records.is_some() || self.kinds.contains(&Dropped::PaymentIds)
    }
}

impl Note {
    /// The note in a JSON object, if that is such a row.
    pub fn read(json: &str) -> Option<Result<Self, String>> {
        let fields = json.trim_start().strip_prefix('{')?.trim_start();
        // A CSV export sorts the fields of its cells by name.
        let first = fields.strip_prefix(r#""member":null,"#).unwrap_or(fields).strip_prefix('"')?;
        let is_first = |name: &&str| first.strip_prefix(name).is_some_and(|rest| rest.starts_with('"'));
        let name = ["held_calls", "not_exported"].into_iter().find(is_first)?;
        let note = serde_json::from_str(json).and_then(|mut row: Map<String, Value>| {
            row.retain(|field, value| !(field == MEMBER && value.is_null()));
            serde_json::from_value(row.into())
        });
        Some(note.map_err(|error| format!("`{name}` cannot be read ({error})")))
    }

    /// A chain in everyday use has payment ids. So their row names no member, and readers of accounts skip it as they skip
    /// the members' rows.
    pub fn row(&self) -> String {
        match self {
            Self::HeldCalls(_) => serde_json::to_string(self).expect("it is text"),
            Self::NotExported(lack) => format!(r#"{{"not_exported":{},"{MEMBER}":null}}"#, json!(lack)),
        }
    }
}
