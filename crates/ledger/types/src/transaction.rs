//! A member's signed call.

use crate::{Hash, Height, Nonce, NonceTag, PublicKey, SecretKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const DOMAIN: &[u8] = b"stepwise-tx-v1";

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

/// The transactions that may have been signed for blocks which the operators gave up. Their senders may have been told
/// that they failed or expired, so none runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Void {
    /// Those that expire at this height or earlier.
    pub through: Height,
    /// One whose nonce ends in this is not among them.
    pub nonce_tag: NonceTag,
}

impl Void {
    /// Whether the transaction is one of them.
    pub fn covers(&self, transaction: &Transaction) -> bool {
        transaction.expires <= self.through && !transaction.nonce.0.ends_with(&self.nonce_tag.0)
    }
}

impl Nonce {
    /// This nonce, for a new transaction that `void` must not cover.
    pub fn after(self, void: Option<Void>) -> Self {
        self.ending_in(void.map(|void| void.nonce_tag))
    }

    /// This nonce with another end, if there is a `tag`.
    pub fn ending_in(mut self, tag: Option<NonceTag>) -> Self {
        if let Some((tag, end)) = tag.zip(self.0.last_chunk_mut()) {
            *end = tag.0;
        }
        self
    }
}
