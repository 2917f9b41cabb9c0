//! What whoever leads an upgrade needs, in words: the answer of `GET /v1/briefing`.
//!
//! It is made from the same view of governance as the commands read, and with their functions.

mod schemas;
mod timeline;

pub use schemas::{SchemaDifference, Schemas};

use serde::Serialize;
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{Ending, Governance, OpenMotion, Proposal, Scheduled, Trial, Verdict, closes_way_back},
    governance::{Action, Decision, ProtocolChange},
};
use timeline::Timeline;
use utoipa::ToSchema;

/// The answer of `GET /v1/briefing`. Its texts are for people, and may change with any release.
#[derive(Serialize, ToSchema)]
pub struct Briefing {
    /// The finalized block whose state this is.
    height: Height,
    /// Its timestamp, in Unix milliseconds.
    time_ms: u64,
    /// The upgrade that is under way, or else the proposed one with the most approvals, or else the last one.
    timeline: Option<Timeline>,
    /// The go or no-go for the pending upgrade.
    verdict: Option<Verdict>,
    /// This node's trial of the pending upgrade.
    trial: Option<Trial>,
    /// How the pending upgrade changes the schema. Null until the node has its module.
    schema: Option<SchemaDifference>,
    /// The pending changes of protocol, roster and block time.
    changes: Vec<BriefedChange>,
    /// The open motions, the one with the most approvals first.
    motions: Vec<BriefedMotion>,
    /// The latest decisions, newest first.
    decisions: Vec<BriefedDecision>,
}

/// A pending change other than an upgrade.
#[derive(Serialize, ToSchema)]
struct BriefedChange {
    /// What it does.
    summary: String,
    /// Its first block.
    height: Height,
    /// The time from the latest block until then, if none is late.
    due_in_ms: u64,
    /// The block at which it is locked in, or lapses.
    lock_height: Height,
    /// The validators that are ready and not known to be down.
    ready: usize,
    /// The validators that must be.
    needed: usize,
}

/// An open motion, and how to sign it.
#[derive(Serialize, ToSchema)]
struct BriefedMotion {
    /// What its approvals sign.
    hash: Hash,
    /// What it does.
    summary: String,
    /// What the commands warn a signer of.
    warnings: Vec<String>,
    /// The number of motions that were decided when it was drafted.
    sequence: u64,
    /// The last height at which an approval counts.
    expires: Height,
    /// The approvals that decide it.
    needed: usize,
    /// The names of the operators that have approved it.
    signed: Vec<String>,
    /// Those of the others.
    not_signed: Vec<String>,
    /// The new module that it would run, if any.
    code_hash: Option<Hash>,
    /// How that changes the schema. Null until the node has the module: see `POST /v1/briefing/module`.
    schema: Option<SchemaDifference>,
    /// The command that signs it. It holds no text from the motion.
    command: String,
    /// The text of its proposal file, for signing offline.
    proposal: String,
}

/// A decided motion.
#[derive(Serialize, ToSchema)]
struct BriefedDecision {
    /// The number of motions decided before it.
    number: u64,
    /// The block that decided it.
    height: Height,
    /// What it does.
    summary: String,
    /// Why it had no effect, if the node knows that it had none.
    setback: Option<String>,
}

impl Briefing {
    /// `schema` gives the difference from the running module to the one with a hash.
    pub fn of(
        chain: &Governance,
        time_ms: u64,
        decided_at: Option<Height>,
        schema: impl Fn(Hash) -> Option<SchemaDifference>,
    ) -> Self {
        let mut open = Vec::from_iter(&chain.motions);
        open.sort_by_key(|it| std::cmp::Reverse(it.approved_by.len()));
        let (pending, rules) = (chain.pending.as_ref(), &chain.rules);
        let protocol = |it: &Scheduled<_>| {
            Action::Protocol(ProtocolChange { protocol: it.to, height: it.height, leave_behind: false })
        };
        let changes = [
            change(chain, &rules.protocol_change, protocol),
            change(chain, &chain.roster_change, |it| Action::Roster(it.to.clone())),
            change(chain, &rules.block_time_change, |it| Action::BlockTime(it.to)),
            change(chain, &rules.capacity_change, |it| Action::Capacity(it.to)),
        ];
        Self {
            height: chain.height,
            time_ms,
            timeline: Timeline::of(chain, &open, decided_at),
            verdict: pending.map(|it| it.verdict(None)),
            trial: pending.and_then(|it| it.trial.clone()),
            schema: pending.and_then(|it| Action::Upgrade(it.terms).new_code()).and_then(&schema),
            changes: changes.into_iter().flatten().collect(),
            motions: open.iter().map(|it| motion(chain, it, &schema)).collect(),
            decisions: chain.decisions.iter().map(|it| decision(chain, it)).collect(),
        }
    }
}

fn change<T>(
    chain: &Governance,
    change: &Option<Scheduled<T>>,
    action: impl FnOnce(&Scheduled<T>) -> Action,
) -> Option<BriefedChange> {
    change.as_ref().filter(|it| it.ending.is_none()).map(|it| BriefedChange {
        summary: action(it).in_words(&chain.names),
        height: it.height,
        due_in_ms: chain.timetable().ms_until(it.height),
        lock_height: it.lock_height,
        ready: it.ready_now(),
        needed: it.needed,
    })
}

fn motion(
    chain: &Governance,
    OpenMotion { hash, motion, summary, approved_by }: &OpenMotion,
    schema: impl Fn(Hash) -> Option<SchemaDifference>,
) -> BriefedMotion {
    let (action, code_hash) = (&motion.action, motion.action.new_code());
    let proposal @ Proposal { closes_way_back_from, .. } = Proposal::new(chain, motion.clone());
    let (signed, others) = chain.operators.iter().partition(|key| approved_by.contains(key));
    let names = |keys: Vec<&PublicKey>| keys.into_iter().map(|key| chain.names.of(key)).collect();
    let code = if code_hash.is_some() { " --code MODULE.wasm" } else { "" };
    let last = chain.last_height_for(motion);
    let too_late = (action.height().is_some() && last <= chain.height).then(|| {
        format!(
            "it had to be decided by height {last} to leave the notice period, so it would now have no effect"
        )
    });
    BriefedMotion {
        hash: *hash,
        summary: summary.clone(),
        warnings: closes_way_back_from
            .map(closes_way_back)
            .into_iter()
            .chain(too_late.or_else(|| chain.short_notice(action)))
            .collect(),
        sequence: motion.sequence,
        expires: last,
        needed: chain.threshold,
        signed: names(signed),
        not_signed: names(others),
        code_hash,
        schema: code_hash.and_then(schema),
        command: format!("stepwise upgrade approve --motion {hash}{code} --key OPERATOR.key"),
        proposal: serde_json::to_string_pretty(&proposal).expect("it has only text keys"),
    }
}

fn decision(
    chain: &Governance,
    Decision { number, height, motion, refusal, .. }: &Decision,
) -> BriefedDecision {
    fn fate<T>(change: &Option<Scheduled<T>>) -> Option<(u64, Ending)> {
        change.as_ref().and_then(|it| Some((it.sequence, it.ending?)))
    }
    let fates = [
        chain.ended.as_ref().map(|it| (it.upgrade.sequence, it.ending)),
        fate(&chain.rules.protocol_change),
        fate(&chain.rules.block_time_change),
        fate(&chain.rules.capacity_change),
        fate(&chain.roster_change),
    ];
    let setback = match refusal {
        Some(refusal) => Some(format!("not carried out: {refusal}")),
        None if fates.contains(&Some((*number, Ending::Lapsed))) => Some("lapsed".to_owned()),
        None => fates.contains(&Some((*number, Ending::Cancelled))).then(|| "cancelled".to_owned()),
    };
    BriefedDecision {
        number: *number,
        height: *height,
        summary: motion.action.in_words(&chain.names),
        setback,
    }
}
