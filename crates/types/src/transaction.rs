//! A member's signed call.

use crate::{Hash, Height, Nonce, PublicKey, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{VerificationKeyBytes, batch};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use utoipa::ToSchema;

const DOMAIN: &[u8] = b"stepwise-tx-v1";

/// The signatures checked together: each core gets an equal share, within these bounds.
const BATCH: RangeInclusive<usize> = 128..=4096;

/// A signed call. Its JSON form is the body of `POST /v1/transactions`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    /// The member key that signed.
    pub signer: PublicKey,
    /// The last height at which it may run.
    pub expires: Height,
    /// Chosen by the client.
    pub nonce: Nonce,
    /// JSON text, which only the runtime interprets.
    pub call: String,
    /// Covers [`Transaction::signed_bytes`].
    pub signature: Signature,
}

impl Transaction {
    /// Makes and signs a transaction.
    pub fn sign(chain_id: &Hash, key: &SecretKey, expires: Height, nonce: Nonce, call: String) -> Self {
        let mut transaction =
            Self { signer: key.public(), expires, nonce, call, signature: Signature::default() };
        transaction.signature = key.sign(&transaction.signed_bytes(chain_id));
        transaction
    }

    /// The bytes that the signature and the id cover.
    pub fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        let expires = self.expires.to_be_bytes();
        [DOMAIN, &chain_id.0, &self.signer.0, &expires, &self.nonce.0, self.call.as_bytes()].concat()
    }

    /// The id. It does not cover the signature.
    pub fn id(&self, chain_id: &Hash) -> Hash {
        Hash::of(&self.signed_bytes(chain_id))
    }

    /// Whether the signature holds.
    pub fn is_signed(&self, chain_id: &Hash) -> bool {
        self.signer.signed(&self.signed_bytes(chain_id), &self.signature)
    }

    /// The bytes that it takes in a block.
    pub fn encoded_size(&self) -> usize {
        32 + 8 + 16 + 4 + self.call.len() + 64
    }
}

/// Whether every signature holds, checked in parallel batches.
pub fn all_signed(chain_id: &Hash, transactions: &[Transaction]) -> bool {
    // A batch pays once for each distinct key, so one signer's transactions go together.
    let mut by_signer = Vec::from_iter(transactions);
    by_signer.sort_unstable_by_key(|transaction| {
        transaction.signer.0.first_chunk().map(|start| u64::from_be_bytes(*start))
    });
    let share = transactions.len().div_ceil(2 * rayon::current_num_threads());
    by_signer.par_chunks(share.clamp(*BATCH.start(), *BATCH.end())).all(|chunk| {
        let mut verifier = batch::Verifier::new();
        for transaction in chunk {
            let key = VerificationKeyBytes::from(transaction.signer.0);
            verifier.queue((key, transaction.signature.0.into(), &transaction.signed_bytes(chain_id)));
        }
        // The randomness only blinds the batch; it cannot change the verdict.
        verifier.verify(rand::rng()).is_ok()
    })
}
