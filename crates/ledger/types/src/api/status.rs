//! Answers about the chain's head and the node itself.

use super::{
    HeldCalls, Lapse, Leave, MotionSummary, Notice, Payments, PendingUpgrade, ProtocolStatus, Provisional,
    Scheduled, Staged, Voters,
};
use crate::{
    Hash, Height, Layout, Progress, PublicKey, RosterChange, Void, correction::Correcting,
    governance::Ceiling,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The answer of `GET /v1/status`. Only a node that is up to date gives it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The id that signatures cover.
    pub chain_id: Hash,
    /// The latest finalized block.
    pub height: Height,
    /// Its stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// Names the present validators and every change and recovery before them, for `--checkpoint`. It is the chain id until the first.
    #[serde(default)]
    pub checkpoint: Option<Hash>,
    /// The root of all state.
    pub state_root: Hash,
    /// The root of the accounts.
    pub ledger_root: Hash,
    /// The runtime that ran the block.
    pub code_hash: Hash,
    /// The layout that the runtime stores. It falls when the operators return from a provisional upgrade.
    pub layout: Layout,
    /// The least time between two blocks.
    pub block_time_ms: u64,
    /// The wall time that a validator may spend on one block.
    pub budget_ms: u64,
    /// What this node spent on the latest block.
    pub work: Option<Work>,
    /// How payments fare.
    pub payments: Option<Payments>,
    /// What the validators' machines carry. Null until this node has heard a figure, and on a follower.
    #[serde(default)]
    pub machines: Option<super::Machines>,
    /// The latest migration.
    pub migration: Migration,
    /// The authorized upgrade that is not enacted yet.
    pub upgrade: Option<PendingUpgrade>,
    /// The upgrade that the operators can still return from.
    #[serde(default)]
    pub provisional: Option<Provisional>,
    /// The last authorized upgrade, if it lapsed.
    pub lapsed_upgrade: Option<Lapse>,
    /// The three open motions with the most approvals. `GET /v1/upgrade` has them all.
    #[serde(default)]
    pub motions: Vec<MotionSummary>,
    /// The node's own rules, and their change.
    #[serde(flatten)]
    pub rules: ProtocolStatus,
    /// The latest authorized change of validators or operators, pending or ended.
    pub roster_change: Option<Scheduled<RosterChange>>,
    /// The correction of a conversion, until all its calls have run.
    pub correction: Option<Correcting>,
    /// The calls that the operators keep out of blocks.
    #[serde(default)]
    pub held_calls: Option<HeldCalls>,
    /// For each schedule with records that are due, the one that has waited longest.
    #[serde(default)]
    pub overdue: Vec<crate::due::Overdue>,
    /// The transactions that cannot run, since an accepted loss may have given up their outcomes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub void: Option<Void>,
    /// This node.
    pub node: NodeStatus,
}

/// The answer of `POST /v1/tip`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConfirmedTip {
    /// The highest block that a quorum of validators showed after the request had come.
    pub height: Height,
}

/// The progress of the latest migration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    /// The phase and the counters.
    #[serde(flatten)]
    pub progress: Progress,
    /// The thousandths of its items that are done. It is rounded down, so 1,000 always means all.
    #[serde(default)]
    pub permille_done: u64,
    /// Whether it takes items back to the layout before a provisional upgrade.
    #[serde(default)]
    pub is_return: bool,
    /// The block that opened it.
    pub enactment_height: Option<Height>,
    /// The first block after which no old item was stored.
    pub finish_height: Option<Height>,
    /// Where the sweep goes on, while it has items to reach.
    pub cursor: Option<String>,
    /// The large accounts that a fold is converting. Calls and queries on them wait.
    #[serde(default)]
    pub converting: Vec<String>,
    /// The most that a block may sweep, while the migration is open.
    pub ceiling: Option<Ceiling>,
    /// Why the sweep is paused.
    pub paused_because: Option<String>,
    /// Who paused it.
    pub paused_by: Option<PausedBy>,
    /// What limits the pace while the sweep runs. Null if this node cannot tell, since it hears no quorum's reports.
    pub limited_by: Option<LimitedBy>,
    /// The same in words.
    pub limited_because: Option<String>,
    /// Says so if a recent leader's disk was too slow for the payments in a fold, which each read an old account.
    #[serde(default)]
    pub payments_limited_because: Option<String>,
    /// The validator that limits the pace. Null if none does.
    pub held_by: Option<PublicKey>,
    /// That validator's name.
    pub held_by_name: Option<String>,
    /// How far the validators have staged, the least first, up to 100.
    #[serde(default)]
    pub staged: Vec<Staged>,
    /// The items that each of the last few blocks converted, while the sweep runs. A large account's entries count as
    /// its job passes them, and parked items do not.
    pub items_per_block: Option<u64>,
    /// A projection from the work that is left. Null unless the sweep has been advancing for a few blocks.
    pub time_left: Option<super::TimeLeft>,
    /// One figure within a factor of two of all of `time_left`. Null if that is null or too wide.
    pub seconds_left: Option<u64>,
}

impl Migration {
    /// The value of [`Self::permille_done`].
    pub fn permille(progress: &Progress) -> u64 {
        (u128::from(progress.done()) * 1000).checked_div(progress.total.into()).unwrap_or(1000) as u64
    }
}

/// What limits the pace of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LimitedBy {
    /// The operators' ceiling.
    Ceiling,
    /// The weight that the protocol allows a block's steps.
    Allowance,
    /// The validator in `held_by`, which has been much slower than the others.
    SlowValidator,
    /// The validator in `held_by`, which is away or catching up.
    CatchingUp,
    /// The speed that the validators have in common.
    Nobody,
}

impl std::fmt::Display for LimitedBy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Who paused a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum PausedBy {
    /// A motion.
    Operators,
    /// The sweep itself, because too many items were parked.
    ParkedItems,
}

/// Whether a node answers clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// It is up to date.
    Serving,
    /// It is catching up.
    #[default]
    Syncing,
    /// It has not seen a recent block.
    Stale,
    /// It has stopped for safety, and needs an operator.
    Halted,
}

/// A round trip to another continent. A witness that takes no longer is not slow, however short the blocks are.
const FAR_WITNESS_MS: u64 = 200;

/// The answer of `GET /v1/node`, which a node gives in every condition. It holds no ledger state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// Set for a client that is no operator. Notices, voters, the pool and the node's resources are then left empty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub abridged: bool,
    /// The program's version.
    pub version: String,
    /// The block time that it goes by, whether or not it answers clients.
    #[serde(default)]
    pub block_time_ms: Option<u64>,
    /// Whether it answers clients.
    pub condition: Condition,
    /// Why it does not. If it does, why it cannot vote for want of its witness.
    pub reason: Option<String>,
    /// If it has halted, whether that was over a second sealed history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_met_fork: Option<bool>,
    /// What its operator should know, the gravest first.
    #[serde(default)]
    pub notices: Vec<Notice>,
    /// A validator's identity. Null for a follower.
    pub identity: Option<PublicKey>,
    /// A validator's name.
    pub name: Option<String>,
    /// Whether it signs votes, hears a quorum and keeps up.
    pub voting: bool,
    /// Who votes. Null on a follower, and on a validator that has halted or is still starting.
    pub voters: Option<Voters>,
    /// Whether it may stop. Only `POST /v1/node/leave` reserves a yes.
    pub leave: Option<Leave>,
    /// The last block on its disk, which may be old.
    pub applied_height: Height,
    /// That block's timestamp, in Unix milliseconds. Null until the node has opened a state.
    pub applied_time_ms: Option<u64>,
    /// The finalized blocks that it has heard of and not applied.
    pub lag_blocks: u64,
    /// The time since it last applied a block.
    pub since_last_block_ms: Option<u64>,
    /// Whether that is over one and a half block times, and a second.
    #[serde(default)]
    pub is_late: bool,
    /// What is wrong with its clock, its peers' or the blocks' stamps.
    pub clock_trouble: Option<String>,
    /// Set while a validator that has booted does not know the time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_guess: Option<super::TimeGuess>,
    /// The blocks that took it longer than the budget since it started, apart from catching up.
    pub over_budget_blocks: u64,
    /// The highest capacity for which its machine is the minimum, by its recent blocks. Null until those were busy enough.
    #[serde(default)]
    pub carries: Option<u64>,
    /// The blocks that it has led since then, and stopped building at half the budget.
    #[serde(default)]
    pub blown_fuses: u64,
    /// The network's validators.
    #[serde(default)]
    pub validators: usize,
    /// The other validators that it sees vote.
    pub peers: usize,
    /// Those that it has a link to, whether or not they vote.
    #[serde(default)]
    pub connected_peers: usize,
    /// The validators, itself included, that have told it that they have a remote witness. If they are a quorum, the
    /// chain comes back from a power cut unattended. A follower is not told.
    #[serde(default)]
    pub remotely_witnessed: usize,
    /// How long its remote witness took to record a vote, on average over the last 16 but the slowest. Null without one.
    #[serde(default)]
    pub witness_ms: Option<u64>,
    /// Why `node vouch` would fail for this validator now, if it would.
    #[serde(default)]
    pub vouch_refusal: Option<String>,
    /// The transactions in its pool.
    pub pool_transactions: usize,
    /// Those that clients sent here, and whose they are.
    #[serde(default)]
    pub pool: super::PoolStatus,
    /// The most memory that the process has held, where the system tells.
    pub peak_rss_bytes: Option<u64>,
    /// How much more the limit of its container or service allows. Only `GET /v1/node` gives it, where the system tells.
    pub memory_room_bytes: Option<u64>,
    /// The size of its state and history.
    pub disk_bytes: u64,
    /// The room left on its disk.
    pub free_bytes: u64,
    /// What it has converted ahead for a pending or open migration. Null if that is nothing.
    #[serde(default)]
    pub staging: Option<StagedWork>,
    /// The blocks that its archive of the history has yet to get, if it has one.
    pub unarchived_blocks: Option<u64>,
    /// The older blocks that are missing from that archive, and that the node has not found elsewhere.
    pub archive_gap_blocks: Option<u64>,
}

/// What one node has converted ahead of the sweep. None of it is state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedWork {
    /// The old items that it has converted ahead.
    pub items: u64,
    /// Those of them that a restart would keep.
    pub saved_items: u64,
    /// All the old items. A fold's large accounts are converted only from its first block on.
    pub total_items: u64,
    /// The disk that this takes.
    pub bytes: u64,
    /// The most blocks whose changes some of it has yet to take in. It falls to one as the migration comes near.
    pub lag_blocks: u64,
}

impl NodeStatus {
    /// The time that its witness takes, if that delays blocks. Each block waits for it two or three times.
    pub fn slow_witness_ms(&self) -> Option<u64> {
        self.witness_ms.filter(|time| {
            self.block_time_ms.is_some_and(|block_time| *time > FAR_WITNESS_MS.max(block_time / 5))
        })
    }

    /// Whether it may have halted over a second sealed history.
    pub fn has_met_fork(&self) -> bool {
        self.has_met_fork.unwrap_or(self.condition == Condition::Halted)
    }

    /// Whether the node may stop. The page, the commands and the metrics all show this.
    pub fn verdict(&self) -> Leave {
        match (&self.leave, &self.voters) {
            (Some(leave), _) => leave.clone(),
            _ if self.identity.is_none() => Leave::yes("a follower does not vote"),
            _ if self.condition == Condition::Halted => Leave::yes("it has halted, and does not vote"),
            (_, Some(voters)) => Leave { may_stop: voters.may_stop, reason: voters.to_string() },
            (_, None) => Leave::no("it cannot tell yet who votes"),
        }
    }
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
    /// The sum of those. The budget counts `recovery_ms` too.
    pub total_ms: f64,
    /// The processor time of staging since the block before. It is not part of the total.
    #[serde(default)]
    pub staging_ms: f64,
    /// Waiting for the block's steps to be staged. It is not part of the total.
    #[serde(default)]
    pub recovery_ms: f64,
    /// Working on the leader's hints before the block came. It is not part of the total.
    #[serde(default)]
    pub ahead_ms: f64,
    /// The bytes of those hints that the node sent and received.
    #[serde(default)]
    pub ahead_bytes: u64,
    /// The node proposed the block.
    pub led: bool,
    /// It stopped building the block at half the budget.
    #[serde(default)]
    pub blew_fuse: bool,
    /// The node ran the block while it was behind.
    pub catching_up: bool,
}
