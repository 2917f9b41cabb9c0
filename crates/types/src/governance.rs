//! What operators and validators send to change the rules.

use crate::{Hash, Height, Layout, PublicKey, SecretKey, Signature, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One governance entry of a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Message {
    /// An operator's vote for a motion.
    Approval(Approval),
    /// The authorized module. It needs no signature, since its hash is already on chain.
    #[schema(value_type = String)]
    Upload(#[serde(with = "hex")] Vec<u8>),
    /// A validator's word on whether it can run the authorized module.
    Readiness(Readiness),
    /// The id of a large account that a call or a query waits for, which moves its conversion ahead of
    /// the sweep. It needs no signature, since it changes only the order of work.
    Demand(String),
}

impl Message {
    /// Tells messages apart, for pools.
    pub fn id(&self) -> Hash {
        Hash::of(&encode(self))
    }
}

/// A proposal. Its JSON form is the file that operators inspect and sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    /// The chain that it is for.
    pub chain_id: Hash,
    /// The number of motions decided before it. Each number is used once.
    pub sequence: u64,
    /// The last height at which an approval counts.
    pub expires: Height,
    /// What happens once more than two-thirds of the operators approve.
    pub action: Action,
}

/// What a motion does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Authorizes new code.
    Upgrade(Upgrade),
    /// Withdraws the pending authorization.
    Cancel,
    /// Stops the sweep. Transactions and conversion on access go on.
    Pause,
    /// Lets the sweep go on.
    Resume,
    /// Changes the open migration's ceiling.
    Pace(Ceiling),
    /// Changes the limit on a block's weight.
    BlockWeight(u64),
    /// Lets these keys sign transactions.
    AddMembers(Vec<PublicKey>),
    /// Stops these keys from signing transactions.
    RemoveMembers(Vec<PublicKey>),
    /// Runs a runtime call with the operators' authority, such as adding a currency.
    Call(String),
}

/// The terms of an upgrade.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The SHA-256 of the module file.
    pub code_hash: Hash,
    /// The first block that runs it.
    pub height: Height,
    /// The layout that the module stores.
    pub layout: Layout,
    /// Bounds the sweep of the migration that this upgrade opens or repairs.
    pub ceiling: Ceiling,
    /// Validators report ready even if the module fails their trial on real items.
    pub skip_trial: bool,
}

/// The most that one block may sweep. The block weight bounds the steps as well.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Ceiling {
    /// Steps in a block.
    pub steps: Option<u32>,
    /// Items that the cursor passes in a block.
    pub items: Option<u64>,
}

impl Motion {
    /// What an approval signs.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-motion-v1", &encode(self)])
    }

    /// Approves the motion with an operator's key.
    pub fn approve(&self, key: &SecretKey) -> Approval {
        Approval { motion: self.clone(), operator: key.public(), signature: key.sign(&self.hash().0) }
    }
}

/// An operator's vote for a motion.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The motion.
    pub motion: Motion,
    /// Who approves.
    pub operator: PublicKey,
    /// Covers [`Motion::hash`].
    pub signature: Signature,
}

impl Approval {
    /// Whether the signature holds.
    pub fn is_signed(&self) -> bool {
        self.operator.signed(&self.motion.hash().0, &self.signature)
    }
}

/// A validator's report on one authorization. A "not ready" may later be replaced by a "ready".
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Readiness {
    /// The sequence number of the motion that authorized the upgrade.
    pub sequence: u64,
    /// Why it is not ready, or nothing if it is.
    pub obstacle: Option<String>,
    /// The validator's identity.
    pub validator: PublicKey,
    /// Covers the chain id and the fields above.
    pub signature: Signature,
}

impl Readiness {
    /// Makes and signs a report.
    pub fn sign(chain_id: &Hash, identity: &SecretKey, sequence: u64, obstacle: Option<String>) -> Self {
        let mut report =
            Self { sequence, obstacle, validator: identity.public(), signature: Signature::default() };
        report.signature = identity.sign(&report.signed_bytes(chain_id));
        report
    }

    /// Whether the signature holds.
    pub fn is_signed(&self, chain_id: &Hash) -> bool {
        self.validator.signed(&self.signed_bytes(chain_id), &self.signature)
    }

    fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        encode(&(b"stepwise-readiness-v1", chain_id, self.sequence, &self.obstacle))
    }
}

/// A motion that reached the threshold, as state records it for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Decision {
    /// The motion.
    pub motion: Motion,
    /// The block that brought the deciding approval.
    pub height: Height,
    /// Who approved, with their signatures.
    #[schema(value_type = Vec<Vec<String>>)]
    pub approvals: Vec<(PublicKey, Signature)>,
    /// Why the action could not be carried out, if so. It still used its sequence number.
    pub refusal: Option<String>,
}
