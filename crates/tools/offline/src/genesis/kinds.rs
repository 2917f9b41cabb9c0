//! Checks the kinds in a hold on calls. A chain takes any name as a kind, and a misspelt one would hold nothing.

use crate::Error;
use serde_json::json;
use stepwise_engine::DUE_KIND;
use stepwise_types::Held;
use stepwise_vm::Runtime;

/// Whether the host gives this kind to the scheduled calls of `code`.
pub fn is_scheduled_kind(code: &Runtime, kind: &str) -> bool {
    code.manifest().registers.iter().any(|it| it.is_due() && [DUE_KIND, it.name()].contains(&kind))
}

/// The module's own words, if it has no such call. The SDK refuses an empty call of any kind, but calls only one that it
/// lacks an unknown name.
pub fn unknown_call(code: &Runtime, kind: &str) -> Result<Option<String>, Error> {
    let refusal = code.instance()?.prepare(&json!({ kind: {} }).to_string())?.result.err();
    Ok(refusal.map(|it| it.to_string()).filter(|it| it.contains("unknown name")))
}

/// Refuses an imported hold on a kind that `code` lacks.
pub(super) fn check(code: &Runtime, held: &Held) -> Result<(), Error> {
    for kind in held.kinds.iter().filter(|kind| !is_scheduled_kind(code, kind)) {
        if let Some(reason) = unknown_call(code, kind)? {
            return Err(Error::Refused(format!(
                "`held_calls` would not suspend {kind:?}, since the module has no such call ({reason}); correct that \
                 kind, or remove it from the row"
            )));
        }
    }
    Ok(())
}
