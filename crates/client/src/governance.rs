//! The steps of governance: draft a motion, submit approvals, upload code, wait for each to take.
//!
//! Every step is safe to repeat, and sends its message again until finalized state shows it.

mod cancelling;
mod drafting;

pub use drafting::{Plan, Wish, draft, plan};

use crate::{
    Client, Error, Nodes,
    nodes::{POLL, not_yet},
};
use stepwise_types::{
    Hash, Height, Protocol, SecretKey,
    api::{Cause, EndedUpgrade, Ending, Governance, PendingUpgrade, Stage},
    governance::{Action, Approval, Decision, Message, Motion},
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

/// Governance as the furthest of the nodes shows it.
pub async fn view(nodes: &Nodes) -> Result<Governance, Error> {
    nodes.survey().await;
    nodes.retry(|client| async move { nodes.governance(&client).await }).await
}

/// Governance after a later block than `height`. A node that is cut off still serves for a while, but shows none. So
/// a verdict that a later block could overturn is given only on such a view.
pub(crate) async fn view_after(nodes: &Nodes, height: Height, doubt: &str) -> Result<Governance, Error> {
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        if chain.height > height {
            return Ok(chain);
        }
        Err(after_next_block(&client, height, &format!("{doubt}, but no later block confirms that")).await)
    };
    nodes.retry(step).await
}

/// What `judge` makes of the nodes' view. Its refusal counts only if it outlasts a block.
pub(crate) async fn confirmed<T>(
    nodes: &Nodes,
    judge: impl Fn(&Governance) -> Result<T, String>,
) -> Result<T, Failure> {
    let chain = view(nodes).await?;
    match judge(&chain) {
        Ok(value) => Ok(value),
        Err(doubt) => judge(&view_after(nodes, chain.height, &doubt).await?).map_err(Failure::RuledOut),
    }
}

/// Drafts a motion, approves it with every key, and waits until it is decided and carried out.
pub async fn decide(nodes: &Nodes, action: Action, keys: &[SecretKey]) -> Result<Decision, Failure> {
    let motion = draft(&view(nodes).await?, action, PROMPT_BLOCKS);
    let approvals: Vec<_> = keys.iter().map(|key| motion.approve(key)).collect();
    let Tally { approvals, threshold, decision, .. } = submit(nodes, &approvals).await?;
    decision.ok_or(Failure::RuledOut(format!("the motion has {approvals} approvals and needs {threshold}")))
}

/// Submits approvals of one motion, and waits until all are on chain or the motion is decided.
pub async fn submit(nodes: &Nodes, approvals: &[Approval]) -> Result<Tally, Failure> {
    let motion = match approvals {
        [first, rest @ ..] if rest.iter().all(|other| other.motion == first.motion) => &first.motion,
        _ => return Err(Failure::RuledOut("the approvals must be for exactly one motion".to_owned())),
    };
    let approvers = |chain: &Governance| {
        let open = chain.motions.iter().find(|open| open.motion == *motion);
        open.map(|open| open.approved_by.clone()).unwrap_or_default()
    };
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        if chain.chain_id != motion.chain_id {
            return Ok(Err(format!("the motion is for chain {}, not {}", motion.chain_id, chain.chain_id)));
        }
        let mut since = Vec::new();
        for number in motion.sequence..chain.sequence {
            since.push(decision(&client, &chain, number).await?);
        }
        if let Some(verdict) = judge(motion, &chain, &since) {
            return Ok(verdict);
        }
        if chain.height >= motion.expires {
            return Ok(Err(format!("the motion expired at height {}", motion.expires)));
        }
        let approved = approvers(&chain);
        let missing: Vec<_> = approvals.iter().filter(|it| !approved.contains(&it.operator)).collect();
        if missing.is_empty() {
            let (approvals, threshold) = (approved.len(), chain.threshold);
            return Ok(Ok(Tally { motion: motion.hash(), approvals, threshold, decision: None }));
        }
        check_takes(&chain, &motion.action)?;
        match send_approvals(&client, &missing).await {
            Err(error) if error.is(Cause::Superseded) => {
                // Unless a block has changed something since the first look, the motion is void for good.
                let later = nodes.governance(&client).await?;
                if later.sequence == chain.sequence && approvers(&later) == approved {
                    return Ok(Err(format!("the motion is void: {error}")));
                }
                Err(not_yet(error.to_string()))
            }
            Err(error) => Err(error),
            Ok(()) => {
                Err(after_next_block(&client, chain.height, "the approvals are not on chain yet").await)
            }
        }
    };
    nodes.survey().await;
    nodes.retry(step).await?.map_err(Failure::RuledOut)
}

/// A node on 0.5.0 takes a motion for a protocol without asking who has it, so one that lacks it is passed over.
fn check_takes(chain: &Governance, action: &Action) -> Result<(), Error> {
    match action {
        Action::Protocol(terms)
            if !terms.leave_behind && terms.protocol.version > chain.rules.newest_protocol =>
        {
            let detail = format!("the node lacks {}; install the release that has it there", terms.protocol);
            Err(stepwise_types::api::Problem::new(Cause::NotYet, detail).into())
        }
        _ => Ok(()),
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

async fn decision(client: &Client, chain: &Governance, number: u64) -> Result<Decision, Error> {
    // Older releases do not give a decision's number.
    match chain.decisions.get((chain.sequence - 1 - number) as usize) {
        Some(listed) => Ok(Decision { number, ..listed.clone() }),
        None => Ok(Decision { number, ..client.decision(number).await? }),
    }
}

/// Uploads the authorized module, and waits until it is on chain.
pub async fn upload(nodes: &Nodes, code: &[u8]) -> Result<PendingUpgrade, Failure> {
    let (hash, message) = (Hash::of(code), &Message::Upload(code.to_vec()));
    let authorized = |chain: &Governance| match &chain.pending {
        None => Err(nothing_pending(chain)),
        Some(PendingUpgrade { terms, .. }) if terms.code_hash != hash => {
            Err(format!("the module's hash is {hash}, but {} is authorized", terms.code_hash))
        }
        Some(pending) => Ok(pending.clone()),
    };
    confirmed(nodes, authorized).await?;
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        match authorized(&chain) {
            Ok(pending) if pending.stage < Stage::CodeStored => {
                send(&client, message).await?;
                Err(after_next_block(&client, chain.height, "the module is not on chain yet").await)
            }
            verdict => Ok(verdict),
        }
    };
    nodes.retry(step).await?.map_err(Failure::RuledOut)
}

/// Waits until a quorum of validators is ready for the pending upgrade, and fails if it lapses first.
/// Gives nothing if the upgrade to `code_hash` has been enacted already.
pub async fn await_ready(nodes: &Nodes, code_hash: Hash) -> Result<Option<PendingUpgrade>, Failure> {
    let was_enacted =
        |ended: &EndedUpgrade| ended.ending == Ending::Enacted && ended.upgrade.terms.code_hash == code_hash;
    let standing =
        |chain: &Governance| match chain.pending.clone().filter(|it| it.terms.code_hash == code_hash) {
            None if !chain.ended.as_ref().is_some_and(was_enacted) => Err(nothing_pending(chain)),
            pending => Ok(pending),
        };
    confirmed(nodes, standing).await?;
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        match standing(&chain) {
            Ok(Some(PendingUpgrade { stage, ready, needed, .. })) if stage < Stage::Ready => {
                let detail = format!("{ready} validators are ready, and {needed} must be");
                Err(after_next_block(&client, chain.height, &detail).await)
            }
            verdict => Ok(verdict),
        }
    };
    nodes.retry(step).await?.map_err(Failure::RuledOut)
}

/// Says that no upgrade is pending, and what became of the last one.
pub fn nothing_pending(chain: &Governance) -> String {
    match &chain.ended {
        Some(ending) => format!("no upgrade is pending; {ending}"),
        None => "no upgrade is pending".to_owned(),
    }
}

/// What the decisions `since` a motion was drafted have made of it, if they have settled it.
fn judge(motion: &Motion, chain: &Governance, since: &[Decision]) -> Option<Result<Tally, String>> {
    let (subjects, rules) = (motion.action.voided_by(), Protocol::newest().rules().ok()?);
    let is_rival = |decision: &Decision| {
        chain.concurrent_from.is_none_or(|from| decision.number < from)
            || decision.motion.action.subjects(rules).iter().any(|it| subjects.contains(it))
    };
    let index = since.iter().position(|it| it.motion == *motion).or(since.iter().position(is_rival))?;
    let (decision @ Decision { number, height, .. }, later) = (&since[index], &since[index + 1..]);
    // Another draft of the same action will do, unless its target depends on when it was drafted.
    let is_twin = decision.motion.action == motion.action && motion.action != Action::Cancel;
    let undoing = later.iter().find(|it| it.refusal.is_none() && it.motion.action.undoes(&motion.action));
    Some(if decision.motion != *motion && !is_twin {
        Err(format!("another motion took sequence number {number} at height {height}, which voids this one"))
    } else if let Some(refusal) = &decision.refusal {
        Err(format!("the motion was decided at height {height} but not carried out: {refusal}"))
    } else if let Some(Decision { height: at, motion: other, .. }) = undoing {
        Err(format!("the motion was decided at height {height}, but undone at {at} by: {}", other.action))
    } else if cancelling::ending_of(chain, *number) == Some(Some(Ending::Cancelled)) {
        Err(format!("the motion was decided at height {height}, but has been cancelled since"))
    } else {
        Ok(Tally::decided(decision.clone(), chain.threshold))
    })
}

/// A block may land between reading the state and sending. The next look tells what it did.
async fn send(client: &Client, message: &Message) -> Result<(), Error> {
    match client.govern(message).await {
        Err(error) if !error.is(Cause::Superseded) => Err(error),
        _ => Ok(()),
    }
}

pub(crate) async fn after_next_block(client: &Client, height: Height, detail: &str) -> Error {
    match client.block(height + 1, POLL).await {
        Err(error) if !error.is(Cause::NotYet) => error,
        _ => not_yet(detail.to_owned()),
    }
}
