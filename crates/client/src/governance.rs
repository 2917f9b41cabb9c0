//! The steps of governance: draft a motion, submit approvals, upload code, wait for each to take.
//!
//! Every step is safe to repeat, and sends its message again until finalized state shows it.

use crate::{
    Client, Error, Nodes,
    nodes::{POLL, not_yet},
};
use std::sync::atomic::{AtomicBool, Ordering};
use stepwise_types::{
    Hash, Height, SecretKey,
    api::{Cause, EndedUpgrade, Ending, Governance, PendingUpgrade, Stage},
    governance::{Action, Approval, Decision, Message, Motion},
};

/// The blocks for which a motion that is approved on the spot stays open.
const PROMPT_BLOCKS: u64 = 100;

/// A drafted motion expires at a multiple of this.
const ROUND_BLOCKS: u64 = 100;

/// Why a step did not take.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// A request failed, or the deadline passed.
    #[error(transparent)]
    Request(#[from] Error),
    /// The chain has ruled it out. Repeating the step will not help.
    #[error("{0}")]
    RuledOut(String),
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

/// A motion for `action` with the next sequence number, open for at least `blocks` blocks. An upgrade's
/// motion closes before the upgrade's height at the latest.
///
/// Operators who draft the same action separately must get the same motion, or their approvals would
/// never add up. So an open motion for the action is reused, and the expiry of a new one is rounded.
pub fn draft(chain: &Governance, action: Action, blocks: u64) -> Motion {
    let same = chain
        .motions
        .iter()
        .filter(|open| open.motion.action == action && open.motion.expires > chain.height);
    if let Some(open) = same.max_by_key(|open| (open.approved_by.len(), open.hash)) {
        return open.motion.clone();
    }
    let mut expires = chain.height.saturating_add(blocks).div_ceil(ROUND_BLOCKS).saturating_mul(ROUND_BLOCKS);
    if let Some(height) = action.height() {
        expires = expires.min(height.saturating_sub(1));
    }
    Motion { chain_id: chain.chain_id, sequence: chain.sequence, expires, action }
}

/// Drafts a motion, approves it with every key, and waits until it is decided and carried out.
pub async fn decide(nodes: &Nodes, action: Action, keys: &[SecretKey]) -> Result<Decision, Failure> {
    // A node that has not seen the last decision would give a sequence number that is taken.
    nodes.survey().await;
    let chain = nodes.retry(|client| async move { nodes.governance(&client).await }).await?;
    let motion = draft(&chain, action, PROMPT_BLOCKS);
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
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        if chain.chain_id != motion.chain_id {
            return Ok(Err(format!("the motion is for chain {}, not {}", motion.chain_id, chain.chain_id)));
        }
        for number in motion.sequence..chain.sequence {
            let decision = client.decision(number).await?;
            let voids_all = chain.concurrent_from.is_none_or(|from| number < from);
            let is_rival =
                decision.motion.action.subjects().any(|it| motion.action.voided_by().any(|own| own == it));
            if voids_all || is_rival {
                return Ok(judge(motion, decision, chain.threshold));
            }
        }
        if chain.height >= motion.expires {
            return Ok(Err(format!("the motion expired at height {}", motion.expires)));
        }
        let open = chain.motions.iter().find(|open| open.motion == *motion);
        let approved = open.map_or(&[][..], |open| &open.approved_by);
        let missing: Vec<_> = approvals.iter().filter(|it| !approved.contains(&it.operator)).collect();
        if missing.is_empty() {
            let (approvals, threshold) = (approved.len(), chain.threshold);
            return Ok(Ok(Tally { motion: motion.hash(), approvals, threshold, decision: None }));
        }
        for approval in missing {
            send(&client, &Message::Approval(approval.clone())).await?;
        }
        Err(after_next_block(&client, chain.height, "the approvals are not on chain yet").await)
    };
    nodes.retry(step).await?.map_err(Failure::RuledOut)
}

/// Uploads the authorized module, and waits until it is on chain.
pub async fn upload(nodes: &Nodes, code: &[u8]) -> Result<PendingUpgrade, Failure> {
    let (hash, message) = (Hash::of(code), &Message::Upload(code.to_vec()));
    let has_waited = &AtomicBool::new(false);
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        match &chain.pending {
            // The authorization may have been seen on a node that is a moment ahead of this one.
            None if !has_waited.swap(true, Ordering::Relaxed) => {
                Err(after_next_block(&client, chain.height, &nothing_pending(&chain)).await)
            }
            None => Ok(Err(nothing_pending(&chain))),
            Some(PendingUpgrade { terms, .. }) if terms.code_hash != hash => {
                Ok(Err(format!("the module's hash is {hash}, but {} is authorized", terms.code_hash)))
            }
            Some(pending) if pending.stage >= Stage::CodeStored => Ok(Ok(pending.clone())),
            Some(_) => {
                send(&client, message).await?;
                Err(after_next_block(&client, chain.height, "the module is not on chain yet").await)
            }
        }
    };
    nodes.retry(step).await?.map_err(Failure::RuledOut)
}

/// Waits until a quorum of validators is ready for the pending upgrade, and fails if it lapses first.
/// Gives nothing if the upgrade to `code_hash` has been enacted already.
pub async fn await_ready(nodes: &Nodes, code_hash: Hash) -> Result<Option<PendingUpgrade>, Failure> {
    let was_enacted =
        |ended: &EndedUpgrade| ended.ending == Ending::Enacted && ended.upgrade.terms.code_hash == code_hash;
    let step = |client: Client| async move {
        let chain = nodes.governance(&client).await?;
        match chain.pending.as_ref().filter(|pending| pending.terms.code_hash == code_hash) {
            None if chain.ended.as_ref().is_some_and(was_enacted) => Ok(Ok(None)),
            None => Ok(Err(nothing_pending(&chain))),
            Some(pending) if pending.stage >= Stage::Ready => Ok(Ok(Some(pending.clone()))),
            Some(PendingUpgrade { ready, needed, .. }) => {
                let detail = format!("{ready} validators are ready, and {needed} must be");
                Err(after_next_block(&client, chain.height, &detail).await)
            }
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

fn judge(motion: &Motion, decision: Decision, threshold: usize) -> Result<Tally, String> {
    let Decision { height, .. } = decision;
    if decision.motion != *motion {
        return Err(format!(
            "another motion took sequence number {} at height {height}, which voids this one",
            decision.number.max(motion.sequence)
        ));
    }
    if let Some(refusal) = decision.refusal {
        return Err(format!("the motion was decided at height {height} but not carried out: {refusal}"));
    }
    Ok(Tally {
        motion: motion.hash(),
        approvals: decision.approvals.len(),
        threshold,
        decision: Some(decision),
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
