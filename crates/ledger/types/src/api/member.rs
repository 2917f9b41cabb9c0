//! Answers about a member.

use crate::{Hash, Height, KeyChange, MemberKeys, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// The answer of `GET /v1/members/ID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// The chain.
    pub chain_id: Hash,
    /// The finalized block whose state this is.
    pub height: Height,
    /// The member's id.
    pub member: PublicKey,
    /// The keys that sign for it in the next block.
    pub keys: BTreeSet<PublicKey>,
    /// The sequence number that its next change of keys must carry.
    pub sequence: u64,
    /// After an accepted loss, the hash of its recovery. A change of keys must sign that too.
    pub branch: Option<Hash>,
}

impl Member {
    /// The next change, which `key` has yet to sign.
    pub fn change(&self, keys: BTreeSet<PublicKey>, key: PublicKey) -> KeyChange {
        let Self { member, sequence, branch, .. } = *self;
        KeyChange { to: MemberKeys { member, keys }, sequence, branch, key, signature: Signature::default() }
    }
}

/// Whether a setting with this exported row is for `member` to see: it is its `owner`, or the row says `"public": true`.
/// Released modules could not say so, and Marrow's rows of currencies are known by their fields.
pub fn row_is_for(row: &str, member: &PublicKey) -> bool {
    let Ok(serde_json::Value::Object(fields)) = serde_json::from_str(row) else { return false };
    let currency = ["currency", "decimals", "issuer", "supply"];
    fields.get("public") == Some(&true.into())
        || super::row_owner(row) == Some(*member)
        || fields.len() == currency.len() && currency.iter().all(|name| fields.contains_key(*name))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn a_setting_is_closed_unless_its_row_says_otherwise() {
        let [own, other] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let is_shown = |row: serde_json::Value| row_is_for(&row.to_string(), &own);
        let currency = json!({"currency": "USD", "decimals": 2, "issuer": other, "supply": "5"});
        assert!(
            [json!({"owner": own}), json!({"fee": 1, "public": true}), currency].into_iter().all(is_shown)
        );
        let position = json!({"currency": "USD", "decimals": 2, "member": other, "position": "5"});
        assert!(
            ![json!({"owner": other}), json!({"public": "no"}), position, json!(null)]
                .into_iter()
                .any(is_shown)
        );
    }
}
