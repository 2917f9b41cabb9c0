//! How proposed modules change the schema. It reads their descriptions, and runs none of their code.

use parking_lot::Mutex;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::{Fault, State};
use stepwise_inspect::{Upgrade, describe};
use stepwise_types::{Hash, governance::Action};
use utoipa::ToSchema;

/// How a module's schema differs from that of the running one.
#[derive(Clone, Serialize, ToSchema)]
pub struct SchemaDifference {
    /// Which modules were compared, or why they could not be.
    summary: String,
    /// The lines that `stepwise upgrade approve --code` prints. Most start with `+`, `-` or `~`.
    lines: Vec<String>,
}

/// The differences that this node has worked out, by the hashes of the old and the new module.
#[derive(Default)]
pub struct Schemas(Mutex<BTreeMap<(Hash, Hash), SchemaDifference>>);

impl Schemas {
    /// The difference from the running module to this one, if the node has seen it.
    pub fn to(&self, state: &State, new: Hash) -> Option<SchemaDifference> {
        self.0.lock().get(&(state.system().code_hash, new)).cloned()
    }

    /// Compares the proposed modules that the chain stores.
    pub fn compare_stored(&self, state: &State) -> Result<(), Fault> {
        for hash in proposed(state).into_iter().filter(|hash| self.to(state, *hash).is_none()) {
            if let Some(code) = state.code(&hash)? {
                self.compare(state, &code)?;
            }
        }
        Ok(())
    }

    /// Compares a module, unless no operator has signed for its hash. The result is kept for as long as it is proposed.
    pub fn compare(&self, state: &State, code: &[u8]) -> Result<Option<SchemaDifference>, Fault> {
        let (running, hash, proposed) = (state.system().code_hash, Hash::of(code), proposed(state));
        let Some(old) = state.code(&running)?.filter(|_| proposed.contains(&hash)) else { return Ok(None) };
        let difference = difference(&old, code).unwrap_or_else(|why| SchemaDifference {
            summary: format!("Not compared: {why}"),
            lines: Vec::new(),
        });
        let mut known = self.0.lock();
        known.retain(|(old, new), _| *old == running && proposed.contains(new));
        known.insert((running, hash), difference.clone());
        Ok(Some(difference))
    }
}

/// The modules of the open motions and of the pending upgrade.
fn proposed(state: &State) -> BTreeSet<Hash> {
    let system = state.system();
    let pending = system.pending.as_ref().map(|it| Action::Upgrade(it.upgrade));
    system
        .ballots
        .open
        .iter()
        .map(|it| &it.motion.action)
        .chain(&pending)
        .filter_map(Action::new_code)
        .collect()
}

fn difference(old: &[u8], new: &[u8]) -> Result<SchemaDifference, String> {
    let old = describe(old)?.ok_or("the running module has no schema")?;
    let new = describe(new)?.ok_or("the new module has no schema")?;
    let lines = Upgrade::between(&old, &new).lines;
    let extent = if lines.is_empty() { "No change" } else { "Changes" };
    Ok(SchemaDifference {
        summary: format!("{extent} in the schema from {} to {}", old.schema.name, new.schema.name),
        lines,
    })
}
