//! The JSON bodies and limits of the HTTP API, shared by the server and its clients.
//!
//! Answers may gain fields, so readers ignore those they do not know.

use crate::{
    Hash, Header, Height, Layout, Nonce, Outcome, Progress, PublicKey, Signature,
    governance::{Ceiling, Decision, Motion, Upgrade},
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::fmt;
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

/// The most transactions in one request.
pub const MAX_BATCH: usize = 10_000;

/// The largest body of a request that carries transactions or a governance message.
pub const MAX_BODY_BYTES: usize = 8 << 20;

/// The longest that a node holds a request open for `?wait=`. A larger value is cut to this.
pub const MAX_WAIT_SECONDS: u64 = 60;

macro_rules! hex_schemas {
    ($($name:ident),*) => {$(
        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let pattern = format!("^[0-9a-fA-F]{{{}}}$", 2 * size_of::<Self>());
                ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern)).into()
            }
        }

        impl ToSchema for $name {}
    )*};
}

hex_schemas!(Hash, PublicKey, Signature, Nonce);

macro_rules! causes {
    ($($variant:ident, $name:literal, $status:literal, $title:literal;)*) => {
        /// Every reason for which a node refuses a request.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Cause {
            $(#[doc = $title] $variant,)*
        }

        impl Cause {
            /// All of them.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Its stable `type`, its HTTP status and its title.
            pub fn describe(self) -> (&'static str, u16, &'static str) {
                match self {
                    $(Self::$variant => (concat!("urn:stepwise:", $name), $status, $title),)*
                }
            }
        }
    };
}

causes! {
    Malformed, "malformed", 400, "The request is malformed";
    BadSignature, "bad-signature", 400, "The signature does not hold";
    BadCall, "bad-call", 400, "The runtime refuses the call";
    BadQuery, "bad-query", 400, "The runtime refuses the query";
    BadMessage, "bad-message", 400, "The governance message is invalid";
    Expired, "expired", 400, "The expiry height has passed";
    ExpiryTooFar, "expiry-too-far", 400, "The expiry height is too far ahead";
    NotMember, "not-member", 403, "The signer is not a member";
    NotFound, "not-found", 404, "There is nothing at this address";
    WrongMethod, "wrong-method", 405, "The route does not take this method";
    SlowRequest, "slow-request", 408, "The request's body came too slowly";
    Superseded, "superseded", 409, "The chain has moved past this governance message";
    Pruned, "pruned", 410, "This node does not hold the block";
    TooLarge, "too-large", 413, "The request is past a size limit";
    PoolFull, "pool-full", 429, "The pool is full";
    Busy, "busy", 429, "The node has too many requests of this kind";
    NotYet, "not-yet", 503, "The node has not reached the height that this needs";
    Parked, "parked", 503, "The item waits for a repair of its conversion";
    Syncing, "syncing", 503, "The node is catching up";
    Stale, "stale", 503, "The node has not seen a recent block";
    Halted, "halted", 503, "The node has stopped for safety";
}

/// An error, as RFC 9457 describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Names the cause. Clients branch on this, never on the text.
    #[serde(rename = "type")]
    pub kind: String,
    /// The cause in words.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What was wrong with this request.
    pub detail: String,
    /// Seconds to wait before trying again. Present exactly when the refusal is retryable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after: Option<u64>,
    /// The node's own condition, when `/v1/status` is refused because of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<Box<NodeStatus>>,
}

impl Problem {
    /// A problem with this cause. A long detail is cut, since it may quote the request.
    pub fn new(cause: Cause, detail: impl fmt::Display) -> Self {
        let (kind, status, title) = cause.describe();
        let mut detail = detail.to_string();
        detail.truncate(detail.floor_char_boundary(500));
        let retry_after = matches!(status, 429 | 503).then_some(1);
        Self { kind: kind.to_owned(), title: title.to_owned(), status, detail, retry_after, node: None }
    }

    /// Whether it has this cause.
    pub fn is(&self, cause: Cause) -> bool {
        self.kind == cause.describe().0
    }

    /// Whether the same request may work later, or on another node.
    pub fn is_retryable(&self) -> bool {
        self.retry_after.is_some()
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.title, self.detail)
    }
}

impl std::error::Error for Problem {}

/// The node has taken a transaction or a governance message. That is no promise that it will run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    /// Its id.
    pub id: Hash,
}

/// The answer for one element of an array of transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Submitted {
    /// It was taken.
    Accepted(Accepted),
    /// It was not.
    Refused(Problem),
}

/// What has become of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Fate {
    /// The node holds it, and it has not run.
    Pending,
    /// It ran in a finalized block and took effect.
    Succeeded,
    /// It ran in a finalized block and changed nothing.
    Failed,
    /// It has not run and never will.
    Expired,
    /// The node has no record of it. It may have run long ago, or wait on another node.
    Unknown,
}

impl Fate {
    /// Whether it can no longer change.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Pending | Self::Unknown)
    }
}

/// The answer of `GET /v1/transactions/ID`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionStatus {
    /// The transaction.
    pub id: Hash,
    /// What has become of it.
    pub status: Fate,
    /// The block that ran it.
    pub height: Option<Height>,
    /// Why it failed.
    pub error: Option<String>,
}

impl TransactionStatus {
    /// The status of a transaction that ran at `height`.
    pub fn ran(id: Hash, height: Height, outcome: Outcome) -> Self {
        let (status, error) = match outcome {
            Outcome::Succeeded => (Fate::Succeeded, None),
            Outcome::Failed(error) => (Fate::Failed, Some(error)),
        };
        Self { id, status, height: Some(height), error }
    }

    /// The status of a transaction that no known block has run.
    pub fn not_run(id: Hash, status: Fate) -> Self {
        Self { id, status, height: None, error: None }
    }
}

/// The answer of `POST /v1/query`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// The finalized block whose state was read.
    pub height: Height,
    /// The runtime's answer, which is null if the item is absent.
    #[schema(value_type = Value)]
    pub result: Box<RawValue>,
}

impl PartialEq for Answer {
    fn eq(&self, other: &Self) -> bool {
        self.height == other.height && self.result.get() == other.result.get()
    }
}

/// The answer of `GET /v1/status`. Only a node that is up to date gives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The id that signatures cover.
    pub chain_id: Hash,
    /// The latest finalized block.
    pub height: Height,
    /// Its stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// The root of all state.
    pub state_root: Hash,
    /// The root of the accounts.
    pub ledger_root: Hash,
    /// The runtime that ran the block.
    pub code_hash: Hash,
    /// The layout that the runtime stores.
    pub layout: Layout,
    /// The least time between two blocks.
    pub block_time_ms: u64,
    /// The wall time that a validator may spend on one block.
    pub budget_ms: u64,
    /// What this node spent on the latest block.
    pub work: Option<Work>,
    /// The latest migration.
    pub migration: Migration,
    /// The authorized upgrade that is not enacted yet.
    pub upgrade: Option<PendingUpgrade>,
    /// This node.
    pub node: NodeStatus,
}

/// The progress of the latest migration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    /// The phase and the counters.
    #[serde(flatten)]
    pub progress: Progress,
    /// The block that opened it.
    pub enactment_height: Option<Height>,
    /// The first block after which no old item was stored.
    pub finish_height: Option<Height>,
    /// Where the sweep goes on, while it has items to reach.
    pub cursor: Option<String>,
    /// The most that a block may sweep, while the migration is open.
    pub ceiling: Option<Ceiling>,
    /// Why the sweep is paused.
    pub paused_because: Option<String>,
    /// The pace of the last few blocks, while the sweep runs.
    pub items_per_block: Option<u64>,
    /// A projection from that pace. Null if the sweep is not advancing.
    pub seconds_left: Option<u64>,
}

/// Whether a node answers clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// It is up to date.
    Serving,
    /// It is catching up.
    Syncing,
    /// It has not seen a recent block.
    Stale,
    /// It has stopped for safety, and needs an operator.
    Halted,
}

/// The answer of `GET /v1/node`, which a node gives in every condition. It holds no ledger state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The program's version.
    pub version: String,
    /// Whether it answers clients.
    pub condition: Condition,
    /// Why it does not.
    pub reason: Option<String>,
    /// A validator's identity. Null for a follower.
    pub identity: Option<PublicKey>,
    /// Whether it signs votes now.
    pub voting: bool,
    /// The last block on its disk, which may be old.
    pub applied_height: Height,
    /// The finalized blocks that it has heard of and not applied.
    pub lag_blocks: u64,
    /// The time since it last applied a block.
    pub since_last_block_ms: Option<u64>,
    /// The blocks that took it longer than the budget since it started, apart from catching up.
    pub over_budget_blocks: u64,
    /// The peers that it hears from.
    pub peers: usize,
    /// The transactions in its pool.
    pub pool_transactions: usize,
    /// The most memory that the process has held, where the system tells.
    pub peak_rss_bytes: Option<u64>,
    /// The size of its state and history.
    pub disk_bytes: u64,
    /// The room left on its disk.
    pub free_bytes: u64,
}

/// The wall time that one node spent on one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Work {
    /// Converting items.
    pub sweep_ms: f64,
    /// Checking signatures.
    pub signatures_ms: f64,
    /// Running transactions and computing roots.
    pub execution_ms: f64,
    /// Making the block durable.
    pub commit_ms: f64,
    /// Everything that counts against the budget.
    pub total_ms: f64,
    /// The node proposed the block.
    pub led: bool,
    /// The node ran the block while it was behind.
    pub catching_up: bool,
}

/// The answer of `GET /v1/blocks/HEIGHT`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockSummary {
    /// The header's fields.
    #[serde(flatten)]
    pub header: Header,
    /// The header's hash.
    pub hash: Hash,
    /// The root of all state after the block.
    pub state_root: Hash,
    /// The transactions that it ran.
    pub transactions: usize,
    /// Those that failed.
    pub failed: usize,
    /// What this node spent on it. Null if it has not run the block since it started.
    pub work: Option<Work>,
}

/// One of the latest blocks, as `GET /v1/blocks` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecentBlock {
    /// The block.
    pub height: Height,
    /// Its stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// The migration's counters after it.
    pub migration: Progress,
    /// What this node spent on it. Null if it has not run the block since it started.
    pub work: Option<Work>,
}

/// The answer of `GET /v1/blocks/HEIGHT/results`. Conversions never appear in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockResults {
    /// The block.
    pub height: Height,
    /// Its transactions, in the order in which they ran.
    pub results: Vec<TransactionStatus>,
}

/// The answer of `GET /v1/upgrade`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Governance {
    /// The chain.
    pub chain_id: Hash,
    /// The finalized block whose state this is.
    pub height: Height,
    /// The runtime in force.
    pub code_hash: Hash,
    /// The layout that it stores.
    pub layout: Layout,
    /// The limit on a block's weight.
    pub block_weight: u64,
    /// The least number of blocks from a decision to its upgrade. It is shorter while a migration is open.
    pub notice_blocks: u64,
    /// The sequence number that the next motion must carry.
    pub sequence: u64,
    /// The keys that govern.
    pub operators: Vec<PublicKey>,
    /// The approvals that decide a motion.
    pub threshold: usize,
    /// Motions with some approvals, but too few.
    pub motions: Vec<OpenMotion>,
    /// The authorized upgrade that is not enacted yet.
    pub pending: Option<PendingUpgrade>,
    /// What became of the last authorization that is no longer pending.
    pub ended: Option<EndedUpgrade>,
    /// The latest migration.
    pub migration: Migration,
    /// The latest decisions, newest first. `GET /v1/decisions/SEQUENCE` has them all.
    pub decisions: Vec<Decision>,
}

/// A motion that waits for more approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenMotion {
    /// What its approvals sign.
    pub hash: Hash,
    /// The motion.
    pub motion: Motion,
    /// Who has approved it.
    pub approved_by: Vec<PublicKey>,
}

/// How far an authorized upgrade has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// It waits for its code.
    Authorized,
    /// It waits for a quorum of validators to report ready.
    CodeStored,
    /// A quorum is ready. It can still be cancelled.
    Ready,
    /// It will be enacted at its height.
    LockedIn,
}

/// An authorized upgrade that is not enacted yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingUpgrade {
    /// The sequence number of the motion that authorized it.
    pub sequence: u64,
    /// What the operators approved.
    pub terms: Upgrade,
    /// How far it has come.
    pub stage: Stage,
    /// The block at which it is locked in, or lapses.
    pub lock_height: Height,
    /// The validators that are ready.
    pub ready: usize,
    /// The validators that must be.
    pub needed: usize,
    /// Every validator's report.
    pub validators: Vec<ValidatorReadiness>,
}

/// How an authorization ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// The code took over.
    Enacted,
    /// The operators withdrew it.
    Cancelled,
    /// Its deadline passed, and the old code went on.
    Lapsed,
}

/// An authorization that is no longer pending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedUpgrade {
    /// How it ended.
    pub ending: Ending,
    /// The block in which it did.
    pub height: Height,
    /// Why it lapsed.
    pub reason: Option<String>,
    /// How it stood then.
    pub upgrade: PendingUpgrade,
}

impl fmt::Display for EndedUpgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = match self.ending {
            Ending::Enacted => "was enacted",
            Ending::Cancelled => "was cancelled",
            Ending::Lapsed => "lapsed",
        };
        write!(f, "the upgrade to {} {verb} at height {}", self.upgrade.terms.code_hash, self.height)?;
        self.reason.iter().try_for_each(|reason| write!(f, ": {reason}"))
    }
}

/// What one validator has said about the pending upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorReadiness {
    /// The validator.
    pub identity: PublicKey,
    /// Whether it has reported ready.
    pub ready: bool,
    /// Why it is not ready. Null if it is, or if it has not reported.
    pub obstacle: Option<String>,
}

/// The answer of `GET /v1/parked`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParkedItems {
    /// The finalized block whose state this is.
    pub height: Height,
    /// The items whose conversion failed.
    pub items: Vec<ParkedItem>,
}

/// An item that stays intact in the old layout until a repair converts it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParkedItem {
    /// The account's id.
    pub account: String,
    /// The entry's sub-key in hex, or null for the account's header.
    pub entry: Option<String>,
    /// Why its conversion failed.
    pub reason: String,
}
