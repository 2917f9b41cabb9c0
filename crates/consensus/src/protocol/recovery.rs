//! The operators' word that a stopped chain goes on from a certain block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stepwise_types::{Hash, Header, PublicKey, SecretKey, Signature, encode, quorum};

/// Ends a term of consensus whose vote records are lost. The same validators begin a new one, in which
/// nothing that they signed before counts. No state changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// The chain.
    pub chain_id: Hash,
    /// The epoch of the block after `last`.
    pub epoch: u64,
    /// Counts that epoch's recoveries, from 1.
    pub number: u8,
    /// The highest block that is known to be final.
    pub last: Header,
    /// The hashes of the headers that must follow it, since those blocks may have been final too.
    pub kept: Vec<Hash>,
    /// Too few vote records were left to rule out that still later blocks were final.
    pub may_lose_payments: bool,
}

impl Recovery {
    /// What operators sign.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-recovery-v1", &encode(self)])
    }
}

/// A recovery with the signatures that it has so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedRecovery {
    /// What is signed.
    pub recovery: Recovery,
    /// Operators, each with their signature of its hash.
    pub approvals: Vec<(PublicKey, Signature)>,
}

impl SignedRecovery {
    /// Adds an operator's signature.
    pub fn approve(&mut self, operator: &SecretKey) {
        self.approvals.retain(|(key, _)| *key != operator.public());
        self.approvals.push((operator.public(), operator.sign(&self.recovery.hash().0)));
    }

    /// How many more of these operators must sign it.
    pub fn missing(&self, operators: &[PublicKey]) -> usize {
        let hash = self.recovery.hash();
        let has_signed = |operator: &&PublicKey| {
            let approval = self.approvals.iter().find(|(key, _)| key == *operator);
            approval.is_some_and(|(key, signature)| key.signed(&hash.0, signature))
        };
        quorum(operators.len()).saturating_sub(operators.iter().filter(has_signed).count())
    }
}
