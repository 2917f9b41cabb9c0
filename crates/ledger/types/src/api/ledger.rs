//! Answers about transactions, queries and blocks.

use super::{Problem, Submission, Taken, Work};
use crate::{Hash, Header, Height, Outcome, Progress, PublicKey, Seal, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// The body of `POST /v1/check`: a transaction without what it takes to run it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unsigned {
    /// The member's id.
    pub signer: PublicKey,
    /// The first height at which it may run, if it is long-lived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starts: Option<Height>,
    /// The last height at which it may run.
    pub expires: Height,
    /// The payment id, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<String>,
    /// JSON text, which only the runtime interprets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call: Option<String>,
    /// In place of `call`, those of an envelope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calls: Option<Vec<String>>,
    /// The member's key that signs, if that is not its first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
}

impl Unsigned {
    /// The parts of a transaction that anybody may see.
    pub fn of(transaction: &Transaction) -> Self {
        let Submission { signer, starts, expires, payment_id, call, calls, key, .. } =
            Submission::of(transaction);
        let calls = calls.map(|calls| calls.into_iter().map(String::from).collect());
        Self {
            signer,
            starts,
            expires,
            payment_id: payment_id.map(String::from),
            call: call.map(String::from),
            calls,
            key,
        }
    }

    /// A submission with these parts, whose signature does not hold.
    pub fn with_blanks(self) -> Submission<'static> {
        let Self { signer, starts, expires, payment_id, call, calls, key } = self;
        let (payment_id, call) = (payment_id.map(Into::into), call.map(Into::into));
        let (calls, (nonce, signature)) =
            (calls.map(|it| it.into_iter().map(Into::into).collect()), Default::default());
        Submission { signer, starts, expires, nonce, payment_id, call, calls, signature, key }
    }
}

/// The node has taken a message. That is no promise that it will run.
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
    Accepted(Taken),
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

/// What a pending transaction waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum WaitReason {
    /// The next block that its node can still reach.
    NextBlock,
    /// Its turn, since blocks are full. It has a reserved place.
    Backlog,
    /// Its turn, with no reserved place.
    Queued,
    /// The end of a suspension by the operators.
    Held,
    /// The conversion of a large account.
    Converting,
    /// The repair of an item that failed to convert.
    Parked,
    /// Something that only a later release knows.
    #[serde(other)]
    Other,
}

impl std::fmt::Display for WaitReason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::NextBlock => "it waits for the next block",
            Self::Backlog => "blocks are full, and it has a reserved place",
            Self::Queued => "it waits for its member's turn, with no reserved place",
            Self::Held => "the operators have suspended such calls",
            Self::Converting => "it needs a large account that is being converted",
            Self::Parked => "it needs an item that awaits a repair",
            Self::Other => "it waits",
        })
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
    /// The code that its receipt holds in place of those words, if so. The header's `receipts_hash` covers this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coded_error: Option<String>,
    /// What it waits for, if it is pending.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<WaitReason>,
    /// The block that this node expects to run it, if it waits for nothing but blocks. It is no promise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_height: Option<Height>,
}

impl TransactionStatus {
    /// The status of a transaction that ran at `height`.
    pub fn ran(id: Hash, height: Height, outcome: Outcome) -> Self {
        let (status, stored) = match outcome {
            Outcome::Succeeded => (Fate::Succeeded, None),
            Outcome::Failed(error) => (Fate::Failed, Some(error)),
        };
        let error = stored.clone().map(crate::reason::in_words);
        let coded_error = stored.filter(|stored| Some(stored) != error.as_ref());
        Self { id, status, height: Some(height), error, coded_error, reason: None, expected_height: None }
    }

    /// The status of a transaction that no known block has run.
    pub fn not_run(id: Hash, status: Fate) -> Self {
        Self { id, status, height: None, error: None, coded_error: None, reason: None, expected_height: None }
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

/// The answer of `POST /v1/proof`. Nothing in it need be taken on trust.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProvenAnswer {
    /// The finalized block whose state was read.
    pub height: Height,
    /// The runtime's answer, which is null if the item is absent.
    #[schema(value_type = Value)]
    pub result: Box<RawValue>,
    /// The query's JSON text.
    pub query: String,
    /// The block's header, which commits to the state.
    pub header: Header,
    /// The validators' certificate that the header is final.
    #[schema(value_type = String)]
    pub seal: Seal,
    /// The evidence for the result, whose first byte gives its form.
    #[serde(serialize_with = "in_hex", deserialize_with = "hex::deserialize")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
    /// The signed changes of validators since the genesis document. Absent if there have been none.
    #[serde(serialize_with = "in_hex", deserialize_with = "hex::deserialize")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = String, required = false)]
    pub handovers: Vec<u8>,
}

/// The usual encoder would take most of the time of a proof, or of a block's postings.
pub(crate) fn in_hex<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&const_hex::encode(bytes))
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
    /// Its postings in hex, as `receipts_hash` covers them. The feed gives them as JSON.
    #[serde(default)]
    #[schema(value_type = String)]
    pub postings: crate::postings::Postings,
    /// Whether the node is syncing, stale or halted. The block may then be one that a recovery gave up.
    #[serde(default)]
    pub stale: bool,
    /// The member whose certificate has narrowed `results` to its own transactions. They then say nothing of any other's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<PublicKey>,
}
