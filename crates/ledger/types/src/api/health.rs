//! What a node tells its operator: who votes, how payments fare, and what needs attention.

use crate::{Hash, Height, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// How much attention a notice needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Level {
    /// Payments are stopped or at risk.
    Critical,
    /// Somebody should look.
    Warning,
    /// All goes as the operators decided.
    Info,
}

/// One thing that an operator should know. The dashboard's banner is the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    /// Names it, such as `no-quorum`. Programs branch on this, never on the text.
    pub kind: String,
    /// How much attention it needs.
    pub level: Level,
    /// Its title.
    pub headline: String,
    /// The figures and names behind it.
    pub detail: String,
    /// What to do, if anything.
    pub next_step: Option<String>,
}

/// Who votes, as one validator sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Voters {
    /// All the validators.
    pub validators: usize,
    /// Those that finalize a block.
    pub quorum: usize,
    /// Those that vote, this one included.
    pub voting: usize,
    /// How many more may fail before the chain stops, now or under a pending roster.
    pub spare: usize,
    /// The same as `leave.may_stop`.
    pub may_stop: bool,
    /// The validators that do not vote, up to 100.
    pub not_voting: Vec<Named>,
}

impl Voters {
    /// Whether a pending roster can spare fewer validators than the present one.
    pub fn is_bound_by_next_roster(&self) -> bool {
        self.spare < self.voting.saturating_sub(self.quorum)
    }
}

impl fmt::Display for Voters {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { validators, quorum, voting, spare, not_voting, .. } = self;
        let link = if self.is_bound_by_next_roster() { "but with the pending roster" } else { "so" };
        write!(
            f,
            "{voting} of {validators} validators vote and {quorum} must, {link} {spare} more may fail"
        )?;
        let absent = Vec::from_iter(not_voting.iter().map(|it| &*it.name));
        if absent.is_empty() { Ok(()) } else { write!(f, "; not voting: {}", absent.join(", ")) }
    }
}

/// Whether the chain would go on without a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leave {
    /// The answer.
    pub may_stop: bool,
    /// Why.
    pub reason: String,
}

impl Leave {
    /// A yes.
    pub fn yes(reason: impl Into<String>) -> Self {
        Self { may_stop: true, reason: reason.into() }
    }

    /// A no.
    pub fn no(reason: impl Into<String>) -> Self {
        Self { may_stop: false, reason: reason.into() }
    }
}

impl fmt::Display for Leave {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it {} stop now: {}", if self.may_stop { "may" } else { "may NOT" }, self.reason)
    }
}

/// For how long no other validator counts on one that has got leave to stop.
pub const LEAVE_SECONDS: u64 = 120;

/// Asks a validator for leave to stop it. Each leave keeps others from theirs, so it takes the validator's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeaveRequest {
    /// By the validator's identity, over `stepwise-leave-v1` and the chain id.
    pub signature: Signature,
    /// Whether only to ask, and reserve nothing.
    #[serde(default)]
    pub dry_run: bool,
}

impl LeaveRequest {
    /// Signs one.
    pub fn sign(chain_id: &Hash, identity: &SecretKey, dry_run: bool) -> Self {
        Self { signature: identity.sign(&Self::signed_bytes(chain_id)), dry_run }
    }

    /// Whether this validator signed it.
    pub fn is_from(&self, chain_id: &Hash, identity: &PublicKey) -> bool {
        identity.signed(&Self::signed_bytes(chain_id), &self.signature)
    }

    fn signed_bytes(chain_id: &Hash) -> Vec<u8> {
        [b"stepwise-leave-v1".as_slice(), &chain_id.0].concat()
    }
}

/// A validator or an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Named {
    /// The validator's identity, or the operator's key.
    pub key: PublicKey,
    /// Its name in this node's `names.toml`, or else the start of the key.
    pub name: String,
}

/// How far a validator has converted ahead of the cursor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Staged {
    /// The validator.
    pub identity: PublicKey,
    /// Its name.
    pub name: String,
    /// The sweep steps that it last reported as done.
    pub steps: u64,
}

/// A motion that waits for more approvals, in brief.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MotionSummary {
    /// What its approvals sign.
    pub hash: Hash,
    /// What it does, in words. A long text is cut.
    pub summary: String,
    /// The approvals that it has.
    pub approvals: usize,
    /// Those that decide it.
    pub needed: usize,
    /// All the operators.
    pub operators: usize,
    /// The operators that have not signed, up to 100.
    pub not_signed: Vec<Named>,
}

/// An upgrade whose deadline passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lapse {
    /// The code that did not start.
    pub code_hash: Hash,
    /// The block in which it lapsed.
    pub height: Height,
    /// Why.
    pub reason: String,
}

/// How payments fare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Payments {
    /// In the last 10 blocks.
    pub now: Flow,
    /// In the 10 blocks before the upgrade, from its enactment until 120 blocks after its migration.
    pub before: Option<Flow>,
    /// What the calls of the last 10 blocks have weighed. Absent unless they took a tenth of their room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<CallsWeight>,
}

/// The capacity for a chain's own calls, which may weigh more or less than standard transfers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallsWeight {
    /// What a call has weighed, on average. A standard transfer weighs 100,000.
    pub per_call: u64,
    /// How many such calls a second the blocks hold.
    pub capacity: u64,
    /// Whether most of the blocks were full by weight.
    pub are_blocks_full: bool,
}

impl std::fmt::Display for CallsWeight {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { per_call, capacity, .. } = self;
        let tenths = per_call / (crate::capacity::STANDARD_TRANSFER / 10);
        write!(
            formatter,
            "{capacity} a second of this chain's calls, which weigh {}.{} transfers each",
            tenths / 10,
            tenths % 10
        )
    }
}

/// Payments over a few blocks. The calls are the whole chain's, and the rest is about this node's clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Flow {
    /// The calls that a block ran.
    pub calls_per_block: f64,
    /// Those of them that failed.
    pub failed_per_block: f64,
    /// The median time from acceptance to finality, of a sample. One that still waits counts with its
    /// age once that is over a block time. Null if no client sent a call.
    pub wait_ms: Option<u64>,
    /// The calls that were accepted. Null, like the rest, for blocks from before the node started.
    pub accepted_per_block: Option<f64>,
    /// The calls that got a retryable refusal.
    pub refused_per_block: Option<f64>,
    /// The accepted calls that waited for more than their turn after the last of these blocks, such as
    /// for a parked item or a large account.
    pub held_back: Option<usize>,
}
