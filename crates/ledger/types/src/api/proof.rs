//! The forms of a proof.

use crate::{Hash, Header, PublicKey, SecretKey, Signature, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};
use utoipa::ToSchema;

/// What `proof` holds in the answer of `POST /v1/proof`. Its number is the proof's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ProofForm {
    /// The pages that the query read with their Merkle paths, and the modules.
    Full = 1,
    /// The same without the modules, which the checker gets by their hashes.
    Compact = 2,
    /// Validators' signatures on the answer. Only this form shows nothing of other accounts.
    Signed = 3,
}

impl fmt::Display for ProofForm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// An answer that validators vouch for. It is true if more than a third of them do, since one of those is honest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAnswer {
    /// The runtime's answer, exactly as it was signed.
    pub result: String,
    /// By each validator's identity.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl SignedAnswer {
    /// One validator's word that `result` answers `query` after the block `header`.
    pub fn sign(identity: &SecretKey, chain_id: &Hash, header: &Header, query: &str, result: String) -> Self {
        let signature = identity.sign(&signed_bytes(chain_id, header, query, &result));
        Self { result, signatures: [(identity.public(), signature)].into() }
    }

    /// Whether every signature holds, and is by one of `validators`.
    pub fn is_by(&self, validators: &[PublicKey], chain_id: &Hash, header: &Header, query: &str) -> bool {
        let bytes = signed_bytes(chain_id, header, query, &self.result);
        self.signatures
            .iter()
            .all(|(key, signature)| validators.contains(key) && key.signed(&bytes, signature))
    }

    /// Its bytes as a proof.
    pub fn to_proof(&self) -> Vec<u8> {
        encode(&(ProofForm::Signed as u8, self))
    }

    /// Reads a proof, if it has this form.
    pub fn from_proof(proof: &[u8]) -> Option<Self> {
        borsh::from_slice(proof.strip_prefix(&[ProofForm::Signed as u8])?).ok()
    }
}

fn signed_bytes(chain_id: &Hash, header: &Header, query: &str, result: &str) -> Vec<u8> {
    let texts = [query, result].map(|text| Hash::of(text.as_bytes()));
    encode(&(b"stepwise-answer-v1", chain_id, header.hash(), texts))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signed_form_is_pinned() {
        let (key, header) =
            (SecretKey::from_seed([1; 32]), Header::deserialize_reader(&mut std::io::repeat(0)).unwrap());
        let signed =
            [&b"stepwise-answer-v1"[..], &[2; 32], &header.hash().0, &Hash::of(b"q").0, &Hash::of(b"7").0]
                .concat();
        let bytes = [&b"\x03\x01\0\0\0\x37\x01\0\0\0"[..], &key.public().0, &key.sign(&signed).0].concat();
        assert_eq!(SignedAnswer::sign(&key, &Hash([2; 32]), &header, "q", "7".into()).to_proof(), bytes);
    }
}
