//! The steps of governance: draft a motion, submit approvals, upload code, wait for each to take.
//!
//! Every step is safe to repeat, and sends its message again until finalized state shows it.

mod cancelling;
mod drafting;
mod proposing;
pub(crate) mod pursuit;
mod readiness;
mod views;

pub use drafting::{Plan, Wish, check_safe_protocol, draft, plan};
pub use proposing::{Target, propose};
pub use readiness::{check_ready, readiness};
pub use stepwise_types::api::Proposal;
pub use views::{parked, present, recall, view, view_from};

use crate::{Client, Error, Nodes};
use pursuit::{Finding, pursue};
use stepwise_types::{
    Hash, Protocol, SecretKey,
    api::{Cause, EndedUpgrade, Ending, Governance, PausedBy, PendingUpgrade, Stage},
    governance::{Action, Approval, Ceiling, Decision, Message, Motion, Upgrade},
};

/// The blocks for which a motion that is approved on the spot stays open.
const PROMPT_BLOCKS: u64 = 100;

/// Why a step did not take.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A request failed, or the deadline passed.
    #[error(transparent)]
    Request(#[from] Error),
    /// The chain has ruled it out. Repeating the step will not help.
    #[error("{0}")]
    RuledOut(String),
    /// The request is wrong or ambiguous, so nothing was signed.
    #[error("{0}")]
    Declined(String),
}

/// Where a motion stands once some approvals are on chain.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Tally {
    /// The motion's hash.
    pub motion: Hash,
    /// The approvals on chain.
    pub approvals: usize,
    /// The approvals that decide it.
    pub threshold: usize,
    /// The decision, once it has them. Its action was carried out.
    pub decision: Option<Decision>,
}

impl Tally {
    fn decided(decision: Decision, threshold: usize) -> Self {
        let (motion, approvals) = (decision.motion.hash(), decision.approvals.len());
        Self { motion, approvals, threshold, decision: Some(decision) }
    }
}

/// Drafts a motion, approves it with every key, and waits until it is decided and carried out.
pub async fn decide(nodes: &Nodes, action: Action, keys: &[SecretKey]) -> Result<Decision, Failure> {
    let chain = view(nodes).await?;
    let motion = draft(&chain, action, PROMPT_BLOCKS);
    let approvals: Vec<_> = keys.iter().map(|key| motion.approve_on(chain.branch, key)).collect();
    let Tally { approvals, threshold, decision, .. } = submit(nodes, &approvals).await?;
    decision.ok_or(Failure::RuledOut(format!("the motion has {approvals} approvals and needs {threshold}")))
}

/// Submits approvals of one motion, and waits until all are on chain or the motion is decided.
pub async fn submit(nodes: &Nodes, approvals: &[Approval]) -> Result<Tally, Failure> {
    let motion = match approvals {
        [first, rest @ ..] if rest.iter().all(|other| other.motion == first.motion) => &first.motion,
        _ => return Err(Failure::RuledOut("the approvals must be for exactly one motion".to_owned())),
    };
    tally(nodes, motion, approvals).await
}

/// The same for a motion of which there may be no approvals at hand. It then says where the motion stands.
pub async fn tally(nodes: &Nodes, motion: &Motion, approvals: &[Approval]) -> Result<Tally, Failure> {
    let approvers = |chain: &Governance| {
        let open = chain.motions.iter().find(|open| open.motion == *motion);
        open.map(|open| open.approved_by.clone()).unwrap_or_default()
    };
    let missing = |chain: &Governance| {
        Vec::from_iter(approvals.iter().filter(|it| !approvers(chain).contains(&it.operator)))
    };
    let judge = |chain: &Governance| {
        Finding::ForNow(if chain.chain_id != motion.chain_id {
            Err(format!("the motion is for chain {}, not {}", motion.chain_id, chain.chain_id))
        } else if let Some(verdict) = judge(motion, chain) {
            verdict
        } else if chain.height >= motion.expires {
            Err(format!("the motion expired at height {}", motion.expires))
        } else if missing(chain).is_empty() {
            let (approvals, threshold) = (approvers(chain).len(), chain.threshold);
            Ok(Tally { motion: motion.hash(), approvals, threshold, decision: None })
        } else {
            return Finding::Open("the approvals are not on chain yet".to_owned());
        })
    };
    let send = async |client: Client, chain: Governance| send_approvals(&client, &missing(&chain)).await;
    match pursue(nodes, motion.sequence, judge, send).await {
        Err(Failure::Request(error)) if error.is(Cause::Superseded) => {
            Err(Failure::RuledOut(format!("the motion is void: {error}")))
        }
        result => result,
    }
}

/// Fails only if the node takes none. One operator's refusal must not keep the others' approvals back.
async fn send_approvals(client: &Client, approvals: &[&Approval]) -> Result<(), Error> {
    let mut refusals = Vec::new();
    for approval in approvals {
        match client.govern(&Message::Approval((*approval).clone())).await {
            Err(refusal @ Error::Refused(_)) => refusals.push(refusal),
            other => drop(other?),
        }
    }
    if refusals.len() < approvals.len() { Ok(()) } else { Err(refusals.swap_remove(0)) }
}

/// Uploads the authorized module, and waits until it is on chain.
pub async fn upload(nodes: &Nodes, code: &[u8]) -> Result<PendingUpgrade, Failure> {
    let (hash, message) = (Hash::of(code), &Message::Upload(code.to_vec()));
    let judge = |chain: &Governance| {
        Finding::ForNow(match &chain.pending {
            None => Err(nothing_pending(chain)),
            Some(PendingUpgrade { terms, .. }) if terms.code_hash != hash => {
                Err(format!("the module's hash is {hash}, but {} is authorized", terms.code_hash))
            }
            Some(pending) if pending.stage >= Stage::CodeStored => Ok(pending.clone()),
            Some(_) => return Finding::Open("the module is not on chain yet".to_owned()),
        })
    };
    pursue(nodes, u64::MAX, judge, async |client: Client, _| client.govern(message).await.map(drop)).await
}

/// Waits until a quorum of validators is ready for the pending upgrade, and fails if it lapses first.
/// Gives nothing if the upgrade to `code_hash` has been enacted already.
pub async fn await_ready(nodes: &Nodes, code_hash: Hash) -> Result<Option<PendingUpgrade>, Failure> {
    let was_enacted =
        |ended: &EndedUpgrade| ended.ending == Ending::Enacted && ended.upgrade.terms.code_hash == code_hash;
    let chain = await_verdict(nodes, |it| it.terms.code_hash == code_hash).await?;
    match chain.pending.clone().filter(|it| it.terms.code_hash == code_hash) {
        None if !chain.ended.as_ref().is_some_and(was_enacted) => {
            Err(Failure::RuledOut(nothing_pending(&chain)))
        }
        pending => Ok(pending),
    }
}

/// Waits while the pending upgrade `is_awaited` and lacks a ready quorum. Gives the view in which that has ended.
/// A trial may take hours, so the nodes' patience starts again with each block.
pub async fn await_verdict(
    nodes: &Nodes,
    is_awaited: impl Fn(&PendingUpgrade) -> bool,
) -> Result<Governance, Failure> {
    let is_open = |it: &PendingUpgrade| it.stage < Stage::Ready && is_awaited(it);
    let mut chain = view(&nodes.renewed()).await?;
    while chain.pending.as_ref().is_some_and(is_open) {
        chain = view_from(&nodes.renewed(), chain.height.saturating_add(1)).await?;
    }
    let judge = |chain: &Governance| match &chain.pending {
        Some(it) if is_open(it) => {
            Finding::Open(format!("{} validators are ready, and {} must be", it.ready, it.needed))
        }
        _ => Finding::ForNow(Ok(chain.clone())),
    };
    pursue(&nodes.renewed(), u64::MAX, judge, async |_, _| Ok(())).await
}

/// Says that no upgrade is pending, and what became of the last one.
pub fn nothing_pending(chain: &Governance) -> String {
    match &chain.ended {
        Some(ending) => format!("no upgrade is pending; {ending}"),
        None => "no upgrade is pending".to_owned(),
    }
}

/// What the decisions since a motion was drafted have made of it, if they have settled it.
fn judge(motion: &Motion, chain: &Governance) -> Option<Result<Tally, String>> {
    let since = Vec::from_iter(chain.decisions.iter().rev().filter(|it| it.number >= motion.sequence));
    let (subjects, rules) = (motion.action.voided_by(), Protocol::newest().rules().ok()?);
    let is_rival = |decision: &&Decision| {
        chain.concurrent_from.is_none_or(|from| decision.number < from)
            || decision.motion.action.subjects(rules).iter().any(|it| subjects.contains(it))
            || matches!(motion.action, Action::Call(_))
                && drafting::is_same(&decision.motion.action, &motion.action)
    };
    let index = since.iter().position(|it| it.motion == *motion).or(since.iter().position(is_rival))?;
    let (decision @ Decision { number, height, .. }, later) = (since[index], &since[index + 1..]);
    // Another draft of the same action will do, unless its target depends on when it was drafted.
    let is_twin =
        drafting::is_same(&decision.motion.action, &motion.action) && motion.action != Action::Cancel;
    let undoing = later.iter().find(|it| it.refusal.is_none() && it.motion.action.undoes(&motion.action));
    Some(if decision.motion != *motion && !is_twin {
        Err(format!("another motion took sequence number {number} at height {height}, which voids this one"))
    } else if let Some(refusal) = &decision.refusal {
        Err(format!("the motion was decided at height {height} but not carried out: {refusal}"))
    } else if let Some(Decision { height: at, motion: other, .. }) = undoing {
        Err(format!("the motion was decided at height {height}, but undone at {at} by: {}", other.action))
    } else if let Some(fate) = undoing_of(chain, decision) {
        Err(format!("the motion was decided at height {height}, but {fate}"))
    } else {
        Ok(Tally::decided(decision.clone(), chain.threshold))
    })
}

/// What has taken a decision's effect away, where no opposite motion has.
fn undoing_of(chain: &Governance, decision: &Decision) -> Option<&'static str> {
    let migration = &chain.migration;
    let pending = chain.pending.as_ref();
    let is_in_force = match &decision.motion.action {
        Action::Upgrade(terms)
            if pending
                .is_some_and(|it| it.sequence == decision.number && it.terms.ceiling != terms.ceiling) =>
        {
            return Some("`upgrade pace` has replaced its ceiling since");
        }
        Action::Upgrade(terms) => chain.code_hash == terms.code_hash,
        Action::Protocol(terms) => chain.rules.protocol >= terms.protocol.version,
        Action::BlockTime(terms) => chain.block_times.last() == Some(terms),
        Action::Capacity(terms) => chain.rules.capacity == Some(terms.capacity),
        Action::Roster(terms) => {
            chain.epoch > 0
                && terms.add_operators.iter().all(|key| chain.operators.contains(key))
                && terms.add_validators.iter().all(|it| chain.validators.contains(&it.validator.identity))
                && !terms.remove_operators.iter().any(|key| chain.operators.contains(key))
                && !terms.remove_validators.iter().any(|key| chain.validators.contains(key))
        }
        // Only an open migration has a ceiling.
        Action::Pause if migration.ceiling.is_some() && migration.paused_by != Some(PausedBy::Operators) => {
            return Some("the sweep has started again since");
        }
        Action::Pace(ceiling) if migration.ceiling.is_some_and(|now| now != *ceiling) => {
            return Some("an upgrade has set another ceiling since");
        }
        Action::Pace(ceiling) if replacing(chain, ceiling).is_some() => {
            return Some("the pending upgrade sets another ceiling");
        }
        Action::BlockWeight(weight) if chain.block_weight != *weight => {
            return Some("a change of the block time or the capacity has set another weight since");
        }
        _ => return None,
    };
    match cancelling::ending_of(chain, decision.number) {
        Some(None | Some(Ending::Enacted)) => None,
        Some(Some(Ending::Cancelled)) => Some("has been cancelled since"),
        Some(Some(Ending::Lapsed)) => Some("has lapsed since"),
        // The chain keeps only the latest ending of each kind.
        None => (!is_in_force).then_some("its change has ended, and is not in force"),
    }
}

/// The pending upgrade, if it would give the open migration another ceiling than this one.
fn replacing(chain: &Governance, ceiling: &Ceiling) -> Option<Upgrade> {
    let terms = chain.pending.as_ref()?.terms;
    (chain.is_migrating() && terms.layout == chain.layout && terms.ceiling != *ceiling).then_some(terms)
}
