//! Join numbers, which tell a validator's latest mark from those that it left behind.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::{Hash, PublicKey, SecretKey, Signature, encode};

/// A validator's signed word that its marks with lower numbers are void.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Join {
    /// A first mark has the number zero, which needs no signature.
    pub number: u32,
    signature: Signature,
}

fn signed_bytes(chain_id: &Hash, number: u32) -> Vec<u8> {
    [b"stepwise-join-v1".as_slice(), &encode(&(chain_id, number))].concat()
}

impl Join {
    /// Signs a number with a validator's identity key.
    pub fn sign(chain_id: &Hash, identity: &SecretKey, number: u32) -> Self {
        Self { number, signature: identity.sign(&signed_bytes(chain_id, number)) }
    }

    /// Whether `validator` signed it for this chain.
    pub fn is_signed(&self, chain_id: &Hash, validator: &PublicKey) -> bool {
        validator.signed(&signed_bytes(chain_id, self.number), &self.signature)
    }
}

/// The highest join that is known of each validator.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Joins(pub BTreeMap<PublicKey, Join>);

impl Joins {
    /// A validator's number.
    pub fn number(&self, validator: &PublicKey) -> u32 {
        self.0.get(validator).map_or(0, |join| join.number)
    }

    /// Keeps a join if its number is higher, and says whether it is.
    pub fn raise(&mut self, validator: PublicKey, join: Join) -> bool {
        let is_higher = join.number > self.number(&validator);
        if is_higher {
            self.0.insert(validator, join);
        }
        is_higher
    }
}
