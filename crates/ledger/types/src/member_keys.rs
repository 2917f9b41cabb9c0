//! The keys that sign for a member, and how the member changes them.
//!
//! A member's id is its first key, for good. Transactions, accounts and modules know only that id.

use crate::{Hash, PublicKey, Signature, encode, limits::MAX_MEMBER_KEYS};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// All the keys that sign for one member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MemberKeys {
    /// The member's id.
    pub member: PublicKey,
    /// Any one of these is enough to sign. The id signs only if it is among them.
    pub keys: BTreeSet<PublicKey>,
}

impl MemberKeys {
    /// Whether the keys are within the limit, and only their holders can sign with them.
    pub fn are_sound(&self) -> bool {
        self.keys.len() <= MAX_MEMBER_KEYS && self.keys.iter().all(PublicKey::is_sound)
    }
}

/// A member's own change of its keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyChange {
    /// The keys from then on.
    pub to: MemberKeys,
    /// How often the member's keys have changed before. So a change applies once, and never undoes a later one.
    pub sequence: u64,
    /// The hash of the chain's latest accepted loss, after which sequence numbers are used again.
    #[serde(default)]
    pub branch: Option<Hash>,
    /// The key that signs. It must be the member's both before and after, so no member can lock itself out.
    pub key: PublicKey,
    /// Covers [`KeyChange::signed_bytes`].
    pub signature: Signature,
}

impl KeyChange {
    /// The bytes that the signature covers.
    pub fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        let (sequence, branch) = (self.sequence.to_be_bytes(), self.branch.unwrap_or_default());
        let mut bytes = encode(&(b"stepwise-keys-v1", chain_id, self.to.member, sequence, branch));
        bytes.extend(self.to.keys.iter().flat_map(|key| key.0));
        bytes
    }

    /// Whether the signature holds.
    pub fn is_signed(&self, chain_id: &Hash) -> bool {
        self.key.signed(&self.signed_bytes(chain_id), &self.signature)
    }
}
