//! What a load run sent and was told: one JSON event a line, and all that the judge sees.

mod faults;
mod file;
mod merge;

pub use faults::Fault;
pub use file::{Recorder, Recording};
pub use merge::{Part, read};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::time::Duration;
use stepwise_timekeeper::Standing;
use stepwise_types::{
    Hash, Header, Height, Params, Transaction,
    api::Submission,
    governance::{Decision, Upgrade},
    postings::Postings,
};

/// The version of the format, in the first event. Format 1 has no checksum.
pub const FORMAT: u32 = 2;

/// Microseconds since the run began.
pub type Micros = u64;

/// With fewer blocks left, a refused transaction is given up. The next blocks may be made already, so
/// no node could answer for it.
pub const LAST_OFFER_BLOCKS: u64 = 10;

/// The longest rest before a refused transaction is offered again.
pub fn longest_rest(params: &Params) -> Duration {
    (params.block_time() * 2).max(Duration::from_secs(1))
}

/// One line of a record. A `node` is an index into [`Start::nodes`]. A `floor` is the highest block
/// that the node had shown before the request left.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Event {
    /// The first line.
    Start(Box<Start>),
    /// A transaction of ours, and when the schedule wanted it sent.
    Signed { due: Micros, transaction: Transaction },
    /// An envelope of ours, and when the schedule wanted each call sent. A reader gets each call as `Signed`.
    Enveloped { dues: Vec<Micros>, envelope: Box<Submission<'static>> },
    /// Calls that we signed under a payment id that had run. No block may have one.
    Barred { ids: Vec<Hash> },
    /// One attempt to submit these transactions.
    Submitted { at: Micros, node: usize, ids: Vec<Hash>, answer: Answer<()> },
    /// One attempt at a read. Attempts at the same read share a `number`.
    Read { number: u64, at: Micros, node: usize, floor: Height, request: String, answer: Answer<Reading> },
    /// A node's word on one of our transactions.
    Status { at: Micros, node: usize, floor: Height, id: Hash, answer: Answer<Status> },
    /// A node's word on a block.
    Block { at: Micros, node: usize, floor: Height, height: Height, answer: Answer<Shown> },
    /// A finalized block's transactions in order, each with its error if it failed, and the text of
    /// those that others sent.
    Order {
        node: usize,
        header: Box<Header>,
        results: Vec<(Hash, Option<String>)>,
        #[serde(with = "whole_envelopes")]
        foreign: Vec<Transaction>,
        #[serde(default, skip_serializing_if = "Postings::is_empty")]
        postings: Postings,
    },
    /// A motion that the operators decided.
    Decided(Box<Decision>),
    /// An upgrade that the chain said could no longer lapse or be cancelled.
    LockedIn(Upgrade),
    /// A change of the block time that the chain has enacted.
    BlockTime(stepwise_types::BlockTimeChange),
    /// Accounts with an item that waited for a repair. Only releases before 0.6.0 write it.
    Parked { accounts: Vec<String> },
    /// The queries for the accounts and holds that were found parked at this height, and for those that no longer were.
    Parking { height: Height, parked: Vec<String>, freed: Vec<String> },
    /// The queries for items that late transactions needed and that were not parked, each with its answer's height.
    Sound { reads: Vec<(String, Height)> },
    /// The tester has said that the module has rules of its own, besides Marrow's.
    OwnRules,
    /// The module describes its own traffic, so none of Marrow's rules apply. The books follow these funds by postings.
    OwnLedger(stepwise_offline::traffic::Funds),
    /// A node's peak memory so far, and its disk now.
    Usage { node: usize, peak_rss_bytes: Option<u64>, disk_bytes: u64 },
    /// The snapshot's answer to a query for an account, hold or currency that the run touched.
    Opening { request: String, row: Value },
    /// A node's word on itself, or its silence, at some moment between `asked` and `at`. It is troubled if it is
    /// silent or slow to answer, has halted, or hears no quorum.
    Standing {
        asked: Micros,
        at: Micros,
        node: usize,
        standing: Option<Standing>,
        is_troubled: bool,
        /// The size of its state.
        #[serde(default)]
        disk_bytes: u64,
    },
    /// Faults that were caused on purpose. A record with such a line lists them all.
    Faults(Vec<Fault>),
    /// A fault had this node stopped or behind, from the latest final block when it landed to the block that was
    /// under way when the node had caught up. Only releases before 0.7.0 write it.
    Away {
        node: usize,
        first: Height,
        last: Height,
        #[serde(default)]
        was_paused: bool,
    },
    /// The tester has said that this node may be down when the run ends.
    Down { node: usize },
    /// A block waited this long for staging, which the node leaves out of its time.
    Recovered { node: usize, height: Height, ms: f64 },
    /// The node says that it ran this block while catching up. Only releases before 0.7.0 write it.
    Replayed { node: usize, height: Height },
    /// The accounts that this block's calls of a correction wrote.
    Corrected { height: Height, accounts: Vec<String> },
    /// Money that the upgrade in this block took from accounts, before the block's calls.
    Taken { height: Height, postings: Vec<stepwise_types::api::Posting> },
    /// A signal ended the standard traffic before its time.
    Interrupted,
    /// Why the run did less than it was asked to.
    CutShort(String),
    /// The run is over, and everything up to this height should have been seen.
    End { at: Micros, height: Height },
    /// Of the lines since the last one. Each writing of a record ends with one.
    Checksum(Hash),
    /// No line, but the reader's word that the file is not as it was written.
    #[serde(skip)]
    Flaw(String),
}

/// Writes each envelope among some calls once. A reader gets all its calls, also those that run in other blocks.
mod whole_envelopes {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use std::{collections::HashSet, sync::Arc};
    use stepwise_types::{Transaction, api::Submission};

    pub fn serialize<S: Serializer>(calls: &[Transaction], serializer: S) -> Result<S::Ok, S::Error> {
        let mut written = HashSet::new();
        let is_new = |call: &&Transaction| call.envelope().is_none_or(|it| written.insert(Arc::as_ptr(it)));
        serializer.collect_seq(calls.iter().filter(is_new).map(Submission::of))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Transaction>, D::Error> {
        let calls = Vec::<Submission>::deserialize(deserializer)?.into_iter().map(Submission::into_calls);
        Ok(calls.collect::<Result<Vec<_>, _>>().map_err(Error::custom)?.into_iter().flatten().collect())
    }
}

/// What a run was pointed at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// See [`FORMAT`].
    pub format: u32,
    /// The chain.
    pub chain_id: Hash,
    /// The block time and the budget with which it was founded.
    pub params: Params,
    /// The nodes' URLs.
    pub nodes: Vec<String>,
    /// The block after which the starting rows were true.
    pub opening: Header,
    /// The latest block when the run began. Later ones are checked on every node.
    pub height: Height,
    /// The account with the most holds, whose latency is also reported alone.
    pub giant: Option<String>,
    /// When the run began, from 1970 by its machine's clock. Merging needs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<Micros>,
}

/// How one request ended.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer<T> {
    /// The node did what was asked.
    Given(T),
    /// The node said to try again.
    Refused(String),
    /// The node said that the request can never work.
    Rejected(String),
    /// No answer arrived.
    Silent(String),
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The height at which the node says it is true.
    pub height: Height,
    /// The row, or null.
    pub result: Value,
}

/// What a node says became of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It ran and took effect at this height.
    Succeeded(Height),
    /// It ran and changed nothing at this height.
    Failed(Height),
    /// It never ran, and never can.
    Expired,
    /// It is pending or unknown.
    Open,
}

/// What a serving node holds at a height.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shown {
    /// The finalized block.
    Final {
        /// Its header.
        header: Box<Header>,
        /// The node's wall time on it, if the node knows.
        work_ms: Option<f64>,
    },
    /// The node has not come this far.
    NotYet,
    /// The node has pruned the block, or synced past it.
    Pruned,
}
