//! What a node says about itself.

use std::{collections::BTreeSet, sync::Arc, time::Duration};
use stepwise_consensus::Wait;
use stepwise_engine::Rejection;
use stepwise_host::panics::Panicked;
use stepwise_lifecycle::Halt;
use stepwise_types::{Epoch, Header, Height, Names, PublicKey, Void};

/// Why a node gives no answer now. Another node may.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// It has not caught up yet.
    #[error("the node is catching up")]
    Syncing,
    /// It has heard of no finalized block for too long.
    #[error("the node has seen no finalized block for too long")]
    Stale,
    /// It may be on a fork.
    #[error(
        "the node has been shown a final block that it does not hold. If this lasts, the validators may have been \
         restored from backups: vouch for none, and see docs/operate/disaster-recovery.md"
    )]
    Disputed,
    /// It cannot know yet how far the chain got, or the chain cannot go on.
    #[error("{}", .0.naming(.1))]
    Waiting(Wait, Arc<Names>),
    /// It has pruned a block, and its archive cannot give that now.
    #[error("{0}")]
    Archive(String),
    /// It met a bug in this request. Its storage is sound, and it goes on.
    #[error("{0}")]
    Inconsistent(String),
    /// It stopped voting and serving.
    #[error("the node has halted: {0}")]
    Halted(Halt),
}

/// A failure to use the node's own state or history.
#[derive(Debug)]
pub struct Failure(stepwise_chain::Error);

impl Failure {
    /// The answer to a reader, unless the failure shows that this machine or its storage is unsound.
    pub(crate) fn refusal(&self) -> Option<Unavailable> {
        match &self.0 {
            stepwise_chain::Error::Retry(reason) => Some(Unavailable::Archive(reason.clone())),
            stepwise_chain::Error::Inconsistent(_)
            | stepwise_chain::Error::Refused(_)
            | stepwise_chain::Error::Pruned(_) => Some(Unavailable::Inconsistent(self.0.to_string())),
            _ => None,
        }
    }

    pub(crate) fn at(self, height: Height) -> Halt {
        let damaged = matches!(self.0, stepwise_chain::Error::Damaged(_));
        let unlinked = matches!(self.0, stepwise_chain::Error::Unlinked(_));
        Halt::Fault { height, reason: self.0.to_string(), damaged, unlinked }
    }
}

impl From<Panicked> for Unavailable {
    fn from(_: Panicked) -> Self {
        Self::Inconsistent("the work on this request panicked, and the log says where".into())
    }
}

impl From<stepwise_engine::Fault> for Failure {
    fn from(fault: stepwise_engine::Fault) -> Self {
        Self(if fault.may_be_bug() {
            stepwise_chain::Error::Inconsistent(fault.to_string())
        } else {
            fault.into()
        })
    }
}

impl From<stepwise_chain::Error> for Failure {
    fn from(error: stepwise_chain::Error) -> Self {
        Self(error)
    }
}

/// Why a transaction or a governance message was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The transaction cannot run.
    #[error(transparent)]
    Invalid(Rejection),
    /// The transaction may have had an outcome in blocks that the operators gave up.
    #[error(
        "it may have been signed for blocks that the operators gave up, so it can never run; a copy may have run \
         before those. A new transaction needs a nonce that ends in {}",
        .0.nonce_tag
    )]
    Void(Void),
    /// The governance message can never apply.
    #[error("{0}")]
    Rejected(String),
    /// The governance message is on chain already, or its moment has passed.
    #[error("{0}")]
    Stale(String),
    /// It may be taken after a later block. Retryable.
    #[error("{0}")]
    Early(String),
    /// The node keeps the transaction, which runs in its member's turn unless it expires first. Retryable.
    #[error("it waits for its member's turn")]
    Queued,
    /// The pool, or this member's share of it, is full. Retryable.
    #[error("the pool is full")]
    Full,
    /// A follower does not know whether a validator took the transaction, so it may run. Retryable.
    #[error("no upstream node has confirmed it")]
    Unconfirmed,
    /// The operators hold all calls or those of this kind, or the module's totals cannot be checked. Retryable.
    #[error("such calls are suspended; the status says why")]
    Held,
    /// Retryable.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// Why a query has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    /// The query reads something that is not the asking member's.
    #[error("{0}")]
    Private(String),
    /// The runtime does not accept the request.
    #[error("{0}")]
    Rejected(String),
    /// It touches an item that waits for a repair. Retryable.
    #[error("{0}")]
    Parked(String),
    /// It touches a large account that is being converted. Retryable.
    #[error("{0}")]
    Converting(String),
    /// It reads a register that is being built. Retryable.
    #[error("{0}")]
    Building(String),
    /// Retryable.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// What a node knows of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// It waits in this node's pool.
    Pending,
    /// It ran and took effect.
    Succeeded {
        /// The block that ran it.
        height: Height,
    },
    /// It ran and changed nothing.
    Failed {
        /// The block that ran it.
        height: Height,
        /// Why.
        error: String,
    },
    /// It never ran, and never can.
    Expired,
    /// This node has not seen it, or no longer remembers it.
    Unknown,
}

/// What another validator last said of itself, unchecked.
#[derive(Clone, Copy, Debug)]
pub struct PeerHealth {
    /// The capacity that it says its machine carries.
    pub carries: Option<u64>,
    /// The blocks by which it was behind this node.
    pub lag_blocks: Option<u64>,
    /// The newest protocol that its release has.
    pub newest_protocol: Option<u32>,
}

/// A node's condition. It is available in every state.
#[derive(Clone, Debug)]
pub struct Health {
    /// Why the node refuses clients, if it does.
    pub unavailable: Option<Unavailable>,
    /// A validator's identity. A follower has none.
    pub identity: Option<PublicKey>,
    /// The latest durable block, unless the node holds no state yet.
    pub header: Option<Header>,
    /// The highest finalized height that it has heard of.
    pub network_height: Height,
    /// The time since it last applied a block.
    pub since_last_block: Option<Duration>,
    /// Whether it signs votes, hears a quorum and keeps up.
    pub voting: bool,
    /// The consensus view.
    pub view: u64,
    /// The validators and operators of the next block.
    pub epoch: Arc<Epoch>,
    /// The validators that it has a link to.
    pub peers: usize,
    /// The validators, itself included, that have said that they have a remote witness.
    pub remotely_witnessed: usize,
    /// How long its remote witness has lately taken to record a vote.
    pub witness_time: Option<Duration>,
    /// Why an operator's word for its home would not count now.
    pub vouch_refusal: Option<String>,
    /// The validators that it has a link to, even before it takes part in consensus.
    pub connected: BTreeSet<PublicKey>,
    /// The other validators that it sees vote and keep up.
    pub voters: BTreeSet<PublicKey>,
    /// Transactions waiting.
    pub pool_transactions: usize,
    /// Those that clients sent here, and whose they are.
    pub pool: stepwise_types::api::PoolStatus,
    /// The size of the state store.
    pub disk_bytes: u64,
    /// The room left on its disk.
    pub free_bytes: u64,
    /// What it has converted ahead of the sweep.
    pub staging: Option<stepwise_types::api::StagedWork>,
    /// The blocks that its archive of the history has yet to get, if it has one.
    pub unarchived_blocks: Option<u64>,
    /// The older blocks that are missing from that archive.
    pub archive_gap_blocks: Option<u64>,
    /// The capacity that this machine carries, once its blocks have been busy enough to tell.
    pub carries: Option<u64>,
    /// Blocks over the budget since the process started, apart from catching up.
    pub over_budget_blocks: u64,
    /// The blocks that it led, and stopped building at half the budget.
    pub blown_fuses: u64,
}
