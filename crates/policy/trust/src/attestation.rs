//! Shows that a term is the chain's present one, which no seal can: an abandoned branch has seals too.
//!
//! A validator attests a term only while its witness holds a mark there. A recovery or a new epoch moves the marks of a
//! quorum before it seals anything, and a mark never moves back. So a term that has been left finds no quorum again.

use crate::Committee;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use stepwise_types::{Hash, PublicKey, SecretKey, Signature, encode};

/// A question that is put once, so that no earlier answer fits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// The [`Committee::id`] of the term in question.
    pub term: Hash,
    /// Drawn by the asker.
    pub nonce: Hash,
}

/// One validator's answer that it is in that term.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    validator: PublicKey,
    signature: Signature,
}

impl Challenge {
    fn bytes(&self) -> Vec<u8> {
        [b"stepwise-attestation-v1".as_slice(), &encode(self)].concat()
    }

    /// Answers with a validator's identity key.
    pub fn attest(&self, identity: &SecretKey) -> Attestation {
        Attestation { validator: identity.public(), signature: identity.sign(&self.bytes()) }
    }

    /// Whether `validator` gave this answer.
    pub fn is_attested_by(&self, validator: &PublicKey, answer: &Attestation) -> bool {
        answer.validator == *validator && validator.signed(&self.bytes(), &answer.signature)
    }

    /// Whether a quorum of the term in question gave these answers.
    pub fn is_met(&self, committee: &Committee, answers: &[Attestation]) -> bool {
        let is_true =
            |it: &&Attestation| committee.has(&it.validator) && self.is_attested_by(&it.validator, it);
        let validators =
            answers.iter().take(committee.members().len()).filter(is_true).map(|it| it.validator);
        self.term == committee.id() && BTreeSet::from_iter(validators).len() >= committee.quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attestation_is_pinned() {
        let key = SecretKey::from_seed([1; 32]);
        let answer = Challenge { term: Hash([2; 32]), nonce: Hash([3; 32]) }.attest(&key);
        let signed = [&b"stepwise-attestation-v1"[..], &[2; 32], &[3; 32]].concat();
        assert_eq!(encode(&answer), encode(&(key.public(), key.sign(&signed))));
    }
}
