//! Answers about governance, upgrades and parked items.

use super::{Migration, Trial, TrialCoverage};
use crate::{
    BlockTimeChange, Hash, Height, Layout, Names, Protocol, PublicKey, RosterChange, Rules,
    capacity::CapacityChange,
    governance::{Decision, Motion, Upgrade},
};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// What an upgrade does to the ledger, as far as that sets its notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpgradeKind {
    /// It converts records one by one, or none.
    Records,
    /// It converts whole accounts.
    Fold,
    /// It converts records, and builds an index or a sum.
    Registers,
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
    /// The same for a change of protocol or roster, which is never shorter.
    #[serde(default)]
    pub change_notice_blocks: u64,
    /// About how many blocks of notice the minimum machine needs to try an upgrade on every item, and to convert them ahead.
    #[serde(default)]
    pub trial_notice_blocks: u64,
    /// The same for a fold. With less, down to `trial_notice_blocks`, the migration only takes longer.
    #[serde(default)]
    pub fold_notice_blocks: u64,
    /// The same for an upgrade that builds an index or a sum.
    #[serde(default)]
    pub register_notice_blocks: u64,
    /// The sequence number that the next motion must carry.
    pub sequence: u64,
    /// After an accepted loss, the hash of its recovery. An approval must sign that too.
    #[serde(default)]
    pub branch: Option<Hash>,
    /// From the decision with this number on, each voids only the motions on its own subject. Null if each voids all.
    #[serde(default)]
    pub concurrent_from: Option<u64>,
    /// The node's own rules, and their change.
    #[serde(flatten)]
    pub rules: ProtocolStatus,
    /// The calls that the operators keep out of blocks.
    #[serde(default)]
    pub held_calls: Option<HeldCalls>,
    /// The latest correction of a conversion.
    #[serde(default)]
    pub correction: Option<crate::correction::Correcting>,
    /// The first block whose writes the state lists for a correction, while it does.
    #[serde(default)]
    pub writes_listed_from: Option<Height>,
    /// The number of the epoch, which rises with each change of validators or operators.
    #[serde(default)]
    pub epoch: u64,
    /// The validators' identities.
    #[serde(default)]
    pub validators: Vec<PublicKey>,
    /// The latest authorized change of validators or operators, pending or ended.
    #[serde(default)]
    pub roster_change: Option<Scheduled<RosterChange>>,
    /// The block time in force.
    #[serde(default)]
    pub block_time_ms: u64,
    /// The latest 64 changes of the block time that were enacted, oldest first.
    #[serde(default)]
    pub block_times: Vec<BlockTimeChange>,
    /// The keys that govern.
    pub operators: Vec<PublicKey>,
    /// What this node calls operators and validators.
    #[serde(default)]
    pub names: Names,
    /// The approvals that decide a motion.
    pub threshold: usize,
    /// Motions with some approvals, but too few.
    pub motions: Vec<OpenMotion>,
    /// The authorized upgrade that is not enacted yet.
    pub pending: Option<PendingUpgrade>,
    /// What became of the last authorization that is no longer pending.
    pub ended: Option<EndedUpgrade>,
    /// The upgrade that the operators can still return from.
    #[serde(default)]
    pub provisional: Option<Provisional>,
    /// The latest migration.
    pub migration: Migration,
    /// The latest decisions, newest first. `GET /v1/decisions/SEQUENCE` has them all.
    pub decisions: Vec<Decision>,
}

/// An enacted upgrade that the operators can still return from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Provisional {
    /// Its first block.
    pub enactment_height: Height,
    /// The code that a return brings back.
    pub old_code_hash: Hash,
    /// That code's layout.
    pub old_layout: Layout,
    /// The least number of blocks from a decision to its return.
    pub notice_blocks: u64,
    /// The height of the pending upgrade, if enacting it closes the way back.
    pub closes_at_height: Option<Height>,
}

impl fmt::Display for Provisional {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { enactment_height, old_code_hash, old_layout, .. } = self;
        write!(
            f,
            "since height {enactment_height}; a return brings back code {old_code_hash} (layout {old_layout})"
        )?;
        self.closes_at_height.map_or(Ok(()), |height| {
            write!(f, "; the pending upgrade CLOSES THE WAY BACK at height {height}")
        })
    }
}

/// The version of the node's own rules, and who could take a newer one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ProtocolStatus {
    /// The version in force.
    pub protocol: u32,
    /// The newest version that this node's binary has.
    pub newest_protocol: u32,
    /// The validators that have not told this node that they have that version, 100 at most. Null on a follower.
    pub lacking_newest_protocol: Option<Vec<PublicKey>>,
    /// The validators whose setting `keep_protocol` keeps the chain from raising its protocol, 100 at most.
    pub keeping_protocol: Vec<PublicKey>,
    /// Whether the running module's totals cannot be checked. From protocol 6 on, members' calls are then held.
    pub unchecked_module: bool,
    /// The latest authorized change, pending or ended.
    pub protocol_change: Option<Scheduled<Protocol>>,
    /// The latest authorized change of the block time, pending or ended.
    pub block_time_change: Option<Scheduled<BlockTimeChange>>,
    /// The standard transfers a second that a block of this height holds. A release before 0.9.0 leaves it out.
    pub capacity: Option<u64>,
    /// The latest authorized change of the capacity, pending or ended.
    pub capacity_change: Option<Scheduled<CapacityChange>>,
}

impl ProtocolStatus {
    /// The rules in force, or the newest of this binary if the chain is past those.
    pub fn in_force(&self) -> &'static Rules {
        Protocol::numbered(self.protocol).unwrap_or(Protocol::newest()).rules().expect("it is known")
    }
}

impl Default for ProtocolStatus {
    fn default() -> Self {
        Self {
            protocol: 1,
            newest_protocol: 1,
            lacking_newest_protocol: None,
            keeping_protocol: Vec::new(),
            unchecked_module: false,
            protocol_change: None,
            block_time_change: None,
            capacity: None,
            capacity_change: None,
        }
    }
}

/// A change that takes effect at its height if enough validators are ready, and lapses otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Scheduled<T> {
    /// The number of the decision that authorized it.
    pub sequence: u64,
    /// What it changes to.
    pub to: T,
    /// The first block under it.
    pub height: Height,
    /// The block at which it is locked in, or lapses.
    pub lock_height: Height,
    /// The validators that have reported ready. The chain counts these.
    pub ready: usize,
    /// Those of them that are down now. Null if the node cannot tell, as a follower cannot.
    pub down: Option<usize>,
    /// The validators that must be.
    pub needed: usize,
    /// The validators that are not ready or are down, 100 at most.
    pub not_ready: Vec<ValidatorReadiness>,
    /// How it ended. Null while it is pending.
    pub ending: Option<Ending>,
    /// Why it lapsed.
    pub reason: Option<String>,
}

impl<T> Scheduled<T> {
    /// The validators that have reported ready, and are not known to be down.
    pub fn ready_now(&self) -> usize {
        self.ready.saturating_sub(self.down.unwrap_or(0))
    }
}

/// The calls that the operators keep out of blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldCalls {
    /// Every member's call is held.
    pub all: bool,
    /// The kinds of call that are held, also inside a batch.
    pub kinds: Vec<String>,
    /// The first block without them.
    pub since: Height,
}

/// A motion that waits for more approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenMotion {
    /// What its approvals sign.
    pub hash: Hash,
    /// The motion.
    pub motion: Motion,
    /// What it does, in words.
    #[serde(default)]
    pub summary: String,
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
    /// The number of the decision that authorized it.
    pub sequence: u64,
    /// The approvals of that decision. Only `GET /v1/upgrade` gives them.
    pub approvals: Option<usize>,
    /// Its terms in words, with a warning if they skip the validators' trial.
    #[serde(default)]
    pub summary: String,
    /// How many validators are ready now, in words.
    #[serde(default)]
    pub readiness: String,
    /// What the operators approved.
    pub terms: Upgrade,
    /// How far it has come.
    pub stage: Stage,
    /// The block at which it is locked in, or lapses.
    pub lock_height: Height,
    /// The validators that have reported ready. The chain counts these.
    pub ready: usize,
    /// Those of them that are down now. Null if the node cannot tell, as a follower cannot.
    pub down: Option<usize>,
    /// The validators that must be.
    pub needed: usize,
    /// Every validator's report. `/v1/status` lists 100 at most: this node's, then those that are not ready.
    pub validators: Vec<ValidatorReadiness>,
    /// The validators that the list leaves out.
    #[serde(default)]
    pub unlisted: usize,
    /// This node's full trial and shadow run. Null before they begin, and for an upgrade that gets none.
    pub trial: Option<Trial>,
}

impl PendingUpgrade {
    /// The validators that have reported ready, and are not known to be down.
    pub fn ready_now(&self) -> usize {
        self.ready.saturating_sub(self.down.unwrap_or(0))
    }

    /// The value of [`Self::readiness`].
    pub fn readiness_in_words(&self) -> String {
        let all = self.validators.len().saturating_add(self.unlisted);
        let down = self
            .down
            .filter(|down| *down > 0)
            .map(|down| format!("; {down} more reported ready, and went down"));
        format!(
            "{} of {all} validators; {} needed{}",
            self.ready_now(),
            self.needed,
            down.unwrap_or_default()
        )
    }
}

/// How an authorization ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// It took effect.
    Enacted,
    /// The operators withdrew it.
    Cancelled,
    /// Its deadline passed, and nothing changed.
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
    /// Its name.
    #[serde(default)]
    pub name: String,
    /// Whether it has reported ready.
    pub ready: bool,
    /// Why it is not ready. Null if it is, or if it has not reported.
    pub obstacle: Option<String>,
    /// What that comes to, as this node sees it.
    pub state: Option<ReadyState>,
    /// What it has told this node of its trial. A follower is told nothing.
    pub trial: Option<TrialCoverage>,
    /// The same in words.
    pub tried: Option<String>,
}

/// Whether a change can count on a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ReadyState {
    /// It has reported ready.
    Ready,
    /// It has reported ready, but does not vote now.
    Down,
    /// It has reported an obstacle.
    Blocked,
    /// It has not reported.
    Silent,
}

impl ValidatorReadiness {
    /// Its state, or else what its report alone comes to.
    pub fn state(&self) -> ReadyState {
        self.state.unwrap_or(match (self.ready, &self.obstacle) {
            (true, _) => ReadyState::Ready,
            (false, Some(_)) => ReadyState::Blocked,
            (false, None) => ReadyState::Silent,
        })
    }

    /// Whether it has reported ready, and is not known to be down.
    pub fn is_ready_now(&self) -> bool {
        self.state() == ReadyState::Ready
    }
}

/// The request of `POST /v1/governance/check`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DraftCall {
    /// The JSON text of a call that the operators may pass.
    pub call: String,
}

/// Its answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CallCheck {
    /// Why the call would not succeed in the next block. Null if it would.
    pub refusal: Option<String>,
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
    /// Which item of the account it is, in words, such as `hold 7`.
    #[serde(default)]
    pub item: String,
    /// Why its conversion failed.
    pub reason: String,
}

impl ParkedItem {
    /// Its name, or else its place in the account.
    pub fn in_words(&self) -> String {
        match &self.entry {
            _ if !self.item.is_empty() => self.item.clone(),
            Some(key) => format!("the entry with the key 0x{key}"),
            None => "header".to_owned(),
        }
    }
}
