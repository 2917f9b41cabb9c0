//! Rows for the owners that do not simply sign with their ids. An import makes every owner a member that does, so it
//! would revive revoked keys and removed members if nothing in the file stopped it.

use parking_lot::Mutex;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::State;
use stepwise_types::PublicKey;

/// The field that only such a row has.
pub const MEMBER: &str = "member";

/// Why an import refuses one.
pub const NOT_IMPORTED: &str = "this owner has changed its keys or is no member, and an import would let its first key \
     pay. `stepwise genesis from-snapshot` carries members and their keys over. To import all the same, give its \
     accounts an owner that may pay, and remove this row";

/// Collects the owners that are no members.
pub struct Members<'a> {
    state: &'a State,
    others: Mutex<BTreeSet<PublicKey>>,
}

impl<'a> Members<'a> {
    pub fn of(state: &'a State) -> Self {
        Self { state, others: Mutex::default() }
    }

    /// Notes an account's owner.
    pub fn note(&self, owner: Option<PublicKey>) {
        if let Some(other) = owner.filter(|owner| !self.state.is_member(owner)) {
            self.others.lock().insert(other);
        }
    }

    /// Each row lists the keys that sign for its owner.
    pub fn rows(&self) -> Vec<String> {
        let changed = self.state.system().keyring.changed().into_iter();
        let changed = changed.filter(|it| self.state.is_member(&it.member) && it.keys != [it.member].into());
        let mut all = BTreeMap::from_iter(changed.map(|it| (it.member, it.keys)));
        all.extend(self.others.lock().iter().filter(|it| it.is_sound()).map(|it| (*it, BTreeSet::new())));
        all.iter()
            .map(|(member, keys)| format!(r#"{{"{MEMBER}":"{member}","keys":{}}}"#, json!(keys)))
            .collect()
    }
}
