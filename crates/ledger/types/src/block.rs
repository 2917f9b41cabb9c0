//! Blocks and their results.

use crate::{
    Hash, Height, Progress, Transaction, encode, governance::Message, limits::MAX_GOVERNANCE_MESSAGES,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::io;
use utoipa::ToSchema;

const BODY_DOMAIN: &[u8] = b"stepwise-body-v1";

/// Names a block's content and commits to the result of running it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Header {
    /// The position in the chain.
    pub height: Height,
    /// The parent header's hash. At height 0, the chain id.
    pub parent: Hash,
    /// The leader's stamp, in Unix milliseconds. From protocol 2 on, calls can read it.
    pub time_ms: u64,
    /// The sweep steps that the block runs before anything else. From protocol 6 on a message says where the sweep ends,
    /// and this is its weight in whole steps, or 1 if it is lighter.
    pub sweep_steps: u32,
    /// See [`Body::hash`].
    pub body_hash: Hash,
    /// See [`receipts_hash`](crate::receipts_hash).
    pub receipts_hash: Hash,
    /// The root of the system state after the block.
    pub system_root: Hash,
    /// The root of the accounts after the block.
    pub ledger_root: Hash,
    /// The runtime that ran the block.
    pub code_hash: Hash,
    /// The metered work of the sweep and the transactions.
    pub weight: u64,
    /// The migration's counters after the block.
    pub migration: Progress,
}

impl Header {
    /// The block's id.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-header-v1", &encode(self)])
    }

    /// The root of all state after the block.
    pub fn state_root(&self) -> Hash {
        state_root(&self.system_root, &self.ledger_root)
    }

    /// Names each field in which this header, a node's own result, differs from the one that a block states.
    pub fn contrast(&self, stated: &Self) -> String {
        let [ours, stated] =
            [self, stated].map(|it| serde_json::to_value(it).expect("it has only text keys"));
        contrast("", &ours, &stated).join("; ")
    }
}

fn contrast(path: &str, ours: &Value, stated: &Value) -> Vec<String> {
    match ours.as_object() {
        _ if ours == stated => Vec::new(),
        Some(fields) => fields
            .iter()
            .flat_map(|(name, ours)| contrast(&format!("{path}{name}."), ours, &stated[name]))
            .collect(),
        None => vec![format!("{} is {ours} here, and {stated} in its header", path.trim_end_matches('.'))],
    }
}

/// Joins the two halves of the state.
pub fn state_root(system_root: &Hash, ledger_root: &Hash) -> Hash {
    Hash::of_parts(&[b"stepwise-state-v1", &system_root.0, &ledger_root.0])
}

/// What a block runs after its sweep, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    /// Approvals, uploads and readiness reports.
    #[borsh(deserialize_with = "read_governance")]
    pub governance: Vec<Message>,
    /// Members' calls, encoded as a [`CallList`](crate::CallList).
    #[borsh(serialize_with = "crate::write_calls", deserialize_with = "crate::call_list::read_calls")]
    pub transactions: Vec<Transaction>,
}

/// Checks the count first. A message of 5 bytes takes over 200 in memory, so a leader could otherwise
/// make every validator allocate gigabytes for a block that it must then refuse.
fn read_governance(reader: &mut impl io::Read) -> io::Result<Vec<Message>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_GOVERNANCE_MESSAGES {
        return Err(io::Error::other(format!("a block holds {MAX_GOVERNANCE_MESSAGES} messages at most")));
    }
    (0..count).map(|_| Message::deserialize_reader(reader)).collect()
}

impl Body {
    /// Covers every byte of the body, signatures included.
    pub fn hash(&self) -> Hash {
        Hash::of_encoded(BODY_DOMAIN, self)
    }
}

/// [`Body::hash`] of an encoded body, so that a peer's bytes can be checked before they are decoded.
pub fn encoded_body_hash(bytes: &[u8]) -> Hash {
    Hash::of_parts(&[BODY_DOMAIN, bytes])
}

/// A header and its body.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The header.
    pub header: Header,
    /// The body that the header names.
    pub body: Body,
}

/// How a transaction ended. Both outcomes are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// Its writes took effect.
    Succeeded,
    /// It changed nothing, for the reason given.
    Failed(String),
}

/// The result of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The transaction's id.
    pub id: Hash,
    /// The transaction's expiry, which says how long the id must be remembered.
    pub expires: Height,
    /// How it ended.
    pub outcome: Outcome,
}

/// Proof that two-thirds of the validators finalized a header. The consensus crate makes and checks
/// it. A block that became final only through a descendant has none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seal(#[serde(with = "hex")] pub Vec<u8>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_messages_are_refused_by_their_count_alone() {
        let body = |count| Body { governance: vec![Message::Upload(Vec::new()); count], ..Body::default() };
        let (full, over) = (body(MAX_GOVERNANCE_MESSAGES), encode(&body(MAX_GOVERNANCE_MESSAGES + 1)));
        assert_eq!(borsh::from_slice::<Body>(&encode(&full)).unwrap(), full);
        assert!(borsh::from_slice::<Body>(&over[..4]).unwrap_err().to_string().ends_with("at most"));
    }
}
