//! What operators and validators send to change the rules.

use crate::capacity::CapacityChange;
use crate::correction::{Correction, CorrectionCall};
use crate::{
    BlockTimeChange, Hash, Height, KeyChange, MemberKeys, Protocol, PublicKey, RosterChange, Rules,
    SecretKey, Signature, Signing, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::upgrade::{Ceiling, Mode, Upgrade};

/// One governance entry of a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// One call of the authorized correction.
    Correction(CorrectionCall),
    /// A leader's word that it left out a signed call for this large account, which then goes before those that
    /// were only demanded. No node takes one from a client or a peer.
    #[serde(skip_deserializing)]
    Urge(String),
    /// A leader's scheduled calls. No node takes one from a client or a peer either.
    #[serde(skip_deserializing)]
    Due(crate::due::Due),
    /// A member's own change of its keys. It is no transaction, so no hold, overload or module can delay it.
    Keys(KeyChange),
    /// A leader's word that every validator has this protocol, which schedules it as a decision would. No node takes
    /// one from a client or a peer, or votes for one that it cannot confirm.
    #[serde(skip_deserializing)]
    Raise(Protocol),
    /// Where the block's sweep ends, from protocol 6 on. It is the last message, and only its leader's to give.
    #[serde(skip_deserializing)]
    Sweep(crate::Position),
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
    /// The number of motions that were decided when it was drafted. A later decision on its [`Subject`] voids it.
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
    /// Withdraws the latest authorization that is pending. [`Self::Withdraw`] names its target.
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
    /// Changes the node's own rules.
    Protocol(ProtocolChange),
    /// Keeps calls of one kind out of blocks, or all calls if it names none.
    Hold(Option<String>),
    /// Ends the hold on one kind of call, or every hold if it names none.
    Lift(Option<String>),
    /// Changes the validators or the operators.
    Roster(RosterChange),
    /// Lets the calls with this root run as the operators', each once.
    Correct(Correction),
    /// Stops the correction where it is.
    StopCorrection,
    /// Withdraws one authorization.
    Withdraw(Authorization),
    /// Makes the provisional upgrade that was enacted at this height final.
    Confirm(Height),
    /// Replaces all of a member's keys, whatever the member or a thief has made of them meanwhile.
    MemberKeys(MemberKeys),
    /// Changes the block time, and the budget and the weights with it.
    BlockTime(BlockTimeChange),
    /// Has the state list the records that calls write, so that a correction needs no hold. The list ends with that
    /// correction, with a stop before its first call, or with the layout.
    BeginCorrection,
    /// Sizes blocks for so many standard transfers a second.
    Capacity(CapacityChange),
}

/// What operators can authorize for a height. One of each can be pending.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// New code.
    Upgrade,
    /// A new protocol.
    Protocol,
    /// New validators or operators.
    Roster,
    /// A new block time.
    #[serde(alias = "block-time")]
    BlockTime,
    /// A new capacity.
    Capacity,
}

/// Names one authorized change.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Authorization {
    /// What it changes.
    pub change: ChangeKind,
    /// The number of the decision that authorized it.
    pub decision: u64,
}

/// What a motion is about. Of the motions on one subject that are open together, only one is decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// The next code.
    Code,
    /// The next protocol.
    Protocol,
    /// Withdrawing an authorization.
    Cancel,
    /// Whether the sweep runs.
    Sweep,
    /// The sweep's ceiling.
    Ceiling,
    /// The block weight, and so the capacity.
    BlockWeight,
    /// The calls that are held.
    Holds,
    /// The validators and the operators.
    Roster,
    /// The one action with this hash.
    Only(Hash),
    /// Removing members. No motion is on this subject alone: see [`Action::subjects`].
    Removals,
    /// Which correction runs.
    Correction,
    /// Withdrawing the change of this kind.
    Withdrawal(ChangeKind),
    /// Adding this member. No motion is on this subject alone: see [`Action::subjects`].
    Addition(PublicKey),
    /// Letting calls run, held or not. No motion is on this subject alone: see [`Action::subjects`].
    Calls,
    /// This member's keys.
    Keys(PublicKey),
    /// The next block time.
    BlockTime,
}

impl Subject {
    /// Whether it is one of so many that its decision must in time be forgotten.
    pub fn is_single(&self) -> bool {
        matches!(self, Self::Only(_) | Self::Addition(_) | Self::Keys(_))
    }
}

impl Action {
    /// What it is about.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Upgrade(_) | Self::Confirm(_) => Subject::Code,
            Self::Protocol(_) => Subject::Protocol,
            Self::Roster(_) => Subject::Roster,
            Self::BlockTime(_) => Subject::BlockTime,
            Self::Cancel => Subject::Cancel,
            Self::MemberKeys(terms) => Subject::Keys(terms.member),
            Self::Withdraw(target) => Subject::Withdrawal(target.change),
            Self::Pause | Self::Resume => Subject::Sweep,
            Self::Pace(_) => Subject::Ceiling,
            Self::BlockWeight(_) | Self::Capacity(_) => Subject::BlockWeight,
            Self::BeginCorrection | Self::Correct(_) | Self::StopCorrection => Subject::Correction,
            Self::Hold(_) | Self::Lift(_) => Subject::Holds,
            Self::AddMembers(_) | Self::RemoveMembers(_) | Self::Call(_) => {
                Subject::Only(Hash::of(&encode(self)))
            }
        }
    }

    /// The subjects whose decision voids a motion for it. An old motion on a member must not undo a newer one.
    pub fn voided_by(&self) -> Vec<Subject> {
        let mut subjects = vec![self.subject()];
        match self {
            Self::AddMembers(_) => subjects.push(Subject::Removals),
            Self::RemoveMembers(keys) => subjects.extend(keys.iter().copied().map(Subject::Addition)),
            Self::Correct(_) => subjects.push(Subject::Calls),
            _ => {}
        }
        subjects
    }

    /// The subjects that its decision settles.
    pub fn subjects(&self, rules: &Rules) -> Vec<Subject> {
        let mut subjects = vec![self.subject()];
        match self {
            Self::RemoveMembers(_) => subjects.push(Subject::Removals),
            Self::AddMembers(keys) if rules.orders_members => {
                subjects.extend(keys.iter().copied().map(Subject::Addition))
            }
            _ if rules.guards_corrections && self.gets_past_hold() => subjects.push(Subject::Calls),
            _ => {}
        }
        subjects
    }

    /// Whether records can change after it, although all calls were held before.
    pub fn gets_past_hold(&self) -> bool {
        matches!(self, Self::Lift(None) | Self::Call(_))
    }

    /// Whether its decision voids an open motion for `other`, though a protocol may leave that open.
    pub fn outdates(&self, other: &Self) -> bool {
        match other {
            Self::RemoveMembers(_) => other.undoes(self),
            Self::Correct(_) => self.gets_past_hold(),
            _ => self.is_same_call(other),
        }
    }

    /// Whether both are calls that differ at most in how their JSON is laid out.
    pub fn is_same_call(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Call(call), Self::Call(other)) if crate::same_json(call, other))
    }

    /// Whether it takes back some of what an `earlier` action did. That leaves out cancellations.
    pub fn undoes(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (Self::AddMembers(keys), Self::RemoveMembers(others))
            | (Self::RemoveMembers(keys), Self::AddMembers(others)) => {
                keys.iter().any(|key| others.contains(key))
            }
            (Self::Hold(kind), Self::Lift(other)) | (Self::Lift(kind), Self::Hold(other)) => {
                kind.is_none() || other.is_none() || kind == other
            }
            (_, Self::Pause | Self::Resume | Self::Pace(_) | Self::BlockWeight(_))
            | (Self::MemberKeys(_), Self::MemberKeys(_))
            | (Self::StopCorrection, Self::BeginCorrection | Self::Correct(_))
            | (Self::BeginCorrection | Self::Correct(_), Self::StopCorrection) => {
                self.subject() == earlier.subject() && self != earlier
            }
            _ => false,
        }
    }

    /// The height at which it takes effect, if it names one.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::Upgrade(Upgrade { height, .. })
            | Self::Roster(RosterChange { height, .. })
            | Self::BlockTime(BlockTimeChange { height, .. })
            | Self::Capacity(CapacityChange { height, .. })
            | Self::Protocol(ProtocolChange { height, .. }) => Some(*height),
            _ => None,
        }
    }
}

/// The terms of a change of protocol.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct ProtocolChange {
    /// The new rules.
    pub protocol: Protocol,
    /// The first block that runs under them.
    pub height: Height,
    /// The motion may enter a block although some validators cannot read it. They stop there.
    pub leave_behind: bool,
}

impl Motion {
    /// What an approval signs.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-motion-v1", &encode(self)])
    }

    /// Whether a cancellation without a target can only have meant `target`, which locks in at `deadline`. `latest` is
    /// the last decision that authorized any change.
    pub fn plainly_cancels(&self, target: Authorization, deadline: Height, latest: u64) -> bool {
        latest == target.decision || self.sequence == target.decision + 1 || self.expires == deadline
    }

    /// Approves the motion with an operator's key, on a chain that has accepted no loss.
    pub fn approve(&self, key: &SecretKey) -> Approval {
        self.approve_on(None, key)
    }

    /// The same on a `branch`, which is the hash of the chain's latest accepted loss.
    pub fn approve_on(&self, branch: Option<Hash>, key: &SecretKey) -> Approval {
        let Ok(approval) = self.approve_with(branch, key);
        approval
    }

    /// The same with any kind of key.
    pub fn approve_with<K: Signing>(&self, branch: Option<Hash>, key: &K) -> Result<Approval, K::Error> {
        Ok(Approval {
            motion: self.clone(),
            operator: key.public(),
            signature: key.try_sign(&self.hash().0)?,
            branch_signature: branch.map(|branch| key.try_sign(&self.hash_on(&branch).0)).transpose()?,
        })
    }

    fn hash_on(&self, branch: &Hash) -> Hash {
        Hash::of_parts(&[b"stepwise-motion-branch-v1", &self.hash().0, &branch.0])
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
    /// After an accepted loss, covers that hash and the branch.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branch_signature: Option<Signature>,
}

impl Approval {
    /// Whether the signature holds.
    pub fn is_signed(&self) -> bool {
        self.operator.signed(&self.motion.hash().0, &self.signature)
    }

    /// Whether it was signed on this branch. After a loss, heights and decisions' numbers are used again, so nothing
    /// else tells it from one that was signed for the lost blocks.
    pub fn is_signed_on(&self, branch: &Hash) -> bool {
        self.branch_signature.is_some_and(|it| self.operator.signed(&self.motion.hash_on(branch).0, &it))
    }
}

/// A validator's report on one authorization. A "not ready" may later be replaced by a "ready", unless it is an
/// [objection](Self::objection).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Readiness {
    /// The number of the decision that authorized the change.
    pub sequence: u64,
    /// Why it is not ready, or nothing if it is.
    pub obstacle: Option<String>,
    /// The validator's identity.
    pub validator: PublicKey,
    /// Covers the chain id and the fields above.
    pub signature: Signature,
    /// After an accepted loss, covers that signature and the branch.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branch_signature: Option<Signature>,
}

/// Starts an objection. Blocks' results depend on it, so it never changes.
const OBJECTION: &str = "objects: ";

impl Readiness {
    /// The obstacle of a validator whose trial has found something. From protocol 4 on it is final, so a replayed
    /// report undoes nothing.
    pub fn objection(finding: impl std::fmt::Display) -> String {
        crate::reason::shortened(&format!("{OBJECTION}{finding}"), crate::limits::MAX_ERROR_BYTES)
    }

    /// Whether an obstacle is an objection.
    pub fn is_objection(obstacle: &Option<String>) -> bool {
        obstacle.as_ref().is_some_and(|it| it.starts_with(OBJECTION))
    }

    /// Makes and signs a report.
    pub fn sign(chain_id: &Hash, identity: &SecretKey, sequence: u64, obstacle: Option<String>) -> Self {
        let mut report = Self {
            sequence,
            obstacle,
            validator: identity.public(),
            signature: Signature::default(),
            branch_signature: None,
        };
        report.signature = identity.sign(&report.signed_bytes(chain_id));
        report
    }

    /// Signs it for a `branch` too, which is the hash of the chain's latest accepted loss.
    pub fn on_branch(self, branch: Option<Hash>, identity: &SecretKey) -> Self {
        Self { branch_signature: branch.map(|branch| identity.sign(&self.hash_on(&branch).0)), ..self }
    }

    /// See [`Approval::is_signed_on`].
    pub fn is_signed_on(&self, branch: &Hash) -> bool {
        self.branch_signature.is_some_and(|it| self.validator.signed(&self.hash_on(branch).0, &it))
    }

    fn hash_on(&self, branch: &Hash) -> Hash {
        Hash::of_parts(&[b"stepwise-readiness-branch-v1", &encode(self), &branch.0])
    }

    /// What stands for the chain id in a report that confirms an earlier one, so that a replay confirms nothing.
    pub fn confirming(chain_id: &Hash) -> Hash {
        Hash::of_parts(&[b"stepwise-roll-call-v1", &chain_id.0])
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
    /// The number of motions decided before it. It is the key of its record, and not part of it.
    #[borsh(skip)]
    #[serde(default)]
    pub number: u64,
    /// The motion.
    pub motion: Motion,
    /// The block that brought the deciding approval.
    pub height: Height,
    /// Who approved, with their signatures. Nobody did if the chain raised its protocol by itself.
    #[schema(value_type = Vec<Vec<String>>)]
    pub approvals: Vec<(PublicKey, Signature)>,
    /// Why the action could not be carried out, if so.
    pub refusal: Option<String>,
}
