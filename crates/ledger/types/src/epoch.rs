//! Who validates and who governs, over a stretch of blocks.

use crate::{Genesis, Height, PublicKey, Validator, reason::Reason};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use utoipa::ToSchema;

/// The longest `HOST:PORT` of a newcomer.
const MAX_ADDRESS_BYTES: usize = 261;

/// The blocks with one roster of validators and operators.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Epoch {
    /// The genesis document's is 0.
    pub number: u64,
    /// The first block that its validators finalize. It lasts until the next epoch's.
    pub first_height: Height,
    /// The nodes that vote.
    pub validators: Vec<Validator>,
    /// The keys that govern.
    pub operators: Vec<PublicKey>,
    /// The first address of each validator that a motion added.
    #[schema(value_type = Object)]
    pub addresses: BTreeMap<PublicKey, String>,
}

/// The terms of a change of validators or operators. To change a key, remove the old one and add the new one.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    /// The first block of the new epoch.
    pub height: Height,
    /// The identities of the validators that leave.
    pub remove_validators: Vec<PublicKey>,
    /// The validators that join.
    pub add_validators: Vec<Newcomer>,
    /// The operators that leave.
    pub remove_operators: Vec<PublicKey>,
    /// The operators that join.
    pub add_operators: Vec<PublicKey>,
}

/// A validator that joins.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Newcomer {
    /// Its public keys.
    pub validator: Validator,
    /// Where the others first reach it, as `HOST:PORT`.
    pub address: String,
}

impl Epoch {
    /// The epoch that the genesis document names.
    pub fn first(genesis: &Genesis) -> Self {
        Self {
            validators: genesis.validators.clone(),
            operators: genesis.operators.clone(),
            ..Self::default()
        }
    }

    /// Whether this is a validator's identity.
    pub fn has_validator(&self, identity: &PublicKey) -> bool {
        self.validators.iter().any(|validator| validator.identity == *identity)
    }

    /// The epoch after a change, or the [`Reason`] why no network could run on it. The consensus crate checks the
    /// vote keys.
    pub fn changed(&self, change: &RosterChange) -> Result<Self, String> {
        let validators = change.remove_validators.iter().filter(|key| !self.has_validator(key));
        let operators = change.remove_operators.iter().filter(|key| !self.operators.contains(key));
        if let Some(stranger) = validators.chain(operators).next() {
            return Err(Reason::NotOnRoster.with(&[stranger]));
        }
        let mut next = Self { number: self.number + 1, first_height: change.height, ..self.clone() };
        next.validators.retain(|validator| !change.remove_validators.contains(&validator.identity));
        next.addresses.retain(|identity, _| !change.remove_validators.contains(identity));
        next.operators.retain(|operator| !change.remove_operators.contains(operator));
        next.operators.extend(&change.add_operators);
        for Newcomer { validator, address } in &change.add_validators {
            let is_known = next.validators.iter().any(|other| other.vote_key == validator.vote_key);
            if is_known || address.len() > MAX_ADDRESS_BYTES {
                return Err(Reason::UnusableNewcomer.with(&[&validator.identity]));
            }
            next.validators.push(validator.clone());
            next.addresses.insert(validator.identity, address.clone());
        }
        let mut seen = BTreeSet::new();
        let mut keys = next.validators.iter().map(|validator| &validator.identity).chain(&next.operators);
        if let Some(key) = keys.find(|key| !key.is_sound() || !seen.insert(**key)) {
            return Err(Reason::UnusableMember.with(&[key]));
        }
        if next.validators.len() < 4 || next.operators.len() < 2 {
            return Err(Reason::SmallRoster.into());
        }
        Ok(next)
    }
}
