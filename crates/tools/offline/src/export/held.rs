//! The row for the operators' hold on calls. A chain that is founded on the rows starts under it.

use serde::{Deserialize, Serialize};
use stepwise_types::Held;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    held_calls: Held,
}

/// Nothing if no call is held.
pub fn row(held_calls: Held) -> Option<String> {
    (!held_calls.is_empty()).then(|| serde_json::to_string(&Row { held_calls }).expect("it is text"))
}

/// The hold in a JSON object, if that is such a row.
pub fn read(json: &str) -> Option<Result<Held, String>> {
    let is_it = json.trim_start().strip_prefix('{')?.trim_start().starts_with("\"held_calls\"");
    let read =
        || serde_json::from_str(json).map_err(|error| format!("`held_calls` cannot be read ({error})"));
    is_it.then(|| read().map(|Row { held_calls }| held_calls))
}
