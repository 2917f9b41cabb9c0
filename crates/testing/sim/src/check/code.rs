//! The code changes exactly at the authorized height, to the authorized hash. Trials stop broken code, and no other.
//!
//! The expected hash is worked out from the blocks' governance messages, without the engine. Only the block times
//! and whether a migration is open come from the chain.

use crate::{
    Record,
    modules::{BREAKS_TRANSFERS, V2, V3},
};
use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::State;
use stepwise_types::{
    Hash, Height, Params, PublicKey,
    governance::{Action, Message, Mode, Readiness, Upgrade},
    quorum,
};

struct Authorized {
    /// The number of its decision, which reports name.
    number: u64,
    upgrade: Upgrade,
    decided_at: Height,
    /// Whether it needs only the short notice.
    is_urgent: bool,
    locks_at: Height,
    is_uploaded: bool,
    ready: BTreeSet<PublicKey>,
}

pub fn check(record: &Record) -> Result<()> {
    let genesis = record.first.genesis_document();
    let (mut code, mut pending) = (genesis.code_hash, None::<Authorized>);
    let mut approvals: BTreeMap<Hash, BTreeSet<PublicKey>> = BTreeMap::new();
    let (mut decisions, broken) = (0.., Hash::of(BREAKS_TRANSFERS));
    let mut operators = &genesis.operators;
    for ((height, entry), parent) in (1..).zip(&record.chain).zip(record.states()) {
        // Open motions lose their approvals when the operators change.
        let present = &entry.state.system().epoch.operators;
        if std::mem::replace(&mut operators, present) != present {
            approvals.retain(|_, approvers| approvers.len() >= quorum(genesis.operators.len()));
        }
        if let Some(due) = pending.take_if(|pending| pending.upgrade.height == height) {
            code = due.upgrade.code_hash;
            let time_since = |from: Height| -> u64 {
                record.chain[from as usize..height as usize]
                    .iter()
                    .map(|it| it.state.last_params().block_time_ms)
                    .sum()
            };
            let (notice, lead) = (time_since(due.decided_at), time_since(due.locks_at));
            let Params { block_time_ms, lead_blocks, .. } = genesis.params;
            ensure!(
                notice >= notice_blocks(&genesis.params, due.is_urgent) * block_time_ms
                    && lead >= lead_blocks * block_time_ms,
                "the upgrade of block {height} had {notice} ms of notice, and {lead} ms of lead"
            );
        }
        let found = entry.block.header.code_hash;
        ensure!(found == code, "block {height} ran {found}, where {code} is authorized");
        ensure!(found != broken, "the shadow run did not stop the broken code of block {height}");

        let is_migrating =
            parent.header().migration.phase.is_open() || parent.system().layout != entry.layout;
        for message in &entry.block.body.governance {
            match (message, &mut pending) {
                (Message::Approval(approval), _) => {
                    let approvers = approvals.entry(approval.motion.hash()).or_default();
                    if approvers.insert(approval.operator)
                        && approvers.len() == quorum(genesis.operators.len())
                        && let Some(number) = decisions.next()
                        && let Action::Upgrade(upgrade) = approval.motion.action
                        && let is_urgent = (upgrade.mode == Mode::Return || is_migrating)
                        && let Some(locks_at) = lock_height(&entry.state, number, upgrade.height, is_urgent)
                    {
                        pending = Some(Authorized {
                            number,
                            upgrade,
                            decided_at: height,
                            is_urgent,
                            locks_at,
                            is_uploaded: upgrade.mode == Mode::Return,
                            ready: BTreeSet::new(),
                        });
                    }
                }
                (Message::Upload(module), Some(pending)) => {
                    pending.is_uploaded |= Hash::of(module) == pending.upgrade.code_hash;
                }
                (Message::Readiness(report), Some(pending))
                    if report.obstacle.is_none() && report.sequence == pending.number =>
                {
                    pending.ready.insert(report.validator);
                }
                (Message::Readiness(report), Some(pending))
                    if Readiness::is_objection(&report.obstacle) && report.sequence == pending.number =>
                {
                    let is_sound = [V2.sound, V3.sound].map(Hash::of).contains(&pending.upgrade.code_hash);
                    ensure!(
                        !is_sound,
                        "a validator objects to sound code in block {height}: {:?}",
                        report.obstacle
                    );
                    pending.ready.remove(&report.validator);
                }
                _ => {}
            }
        }
        pending.take_if(|pending| {
            let validators = &entry.state.system().epoch.validators;
            let ready = validators.iter().filter(|validator| pending.ready.contains(&validator.identity));
            let is_ready = pending.is_uploaded && ready.count() >= quorum(validators.len());
            height == pending.locks_at && !is_ready
        });
    }
    Ok(())
}

fn notice_blocks(params: &Params, is_urgent: bool) -> u64 {
    if is_urgent { params.repair_notice_blocks } else { params.notice_blocks }
}

/// Where an upgrade for `height` locks in, if decision `number` in the block of `state` leaves it enough notice. Both
/// periods must last their time whether or not a pending change of the block time comes about.
fn lock_height(state: &State, number: u64, height: Height, is_urgent: bool) -> Option<Height> {
    let (params, now) = (state.last_params(), state.height());
    let change = state.system().timing.change.as_ref();
    let change = change.filter(|it| it.sequence < number && (it.is_pending() || it.deadline == now));
    let least_ms = |block: Height| match change {
        Some(change) if change.height <= block => change.to.block_time_ms.min(params.block_time_ms),
        _ => params.block_time_ms,
    };
    let leaves = |from: Height, blocks: u64| {
        (from + 1..=height).map(least_ms).sum::<u64>() >= blocks * params.block_time_ms
    };
    (now..height)
        .rfind(|&from| leaves(from, params.lead_blocks))
        .filter(|_| leaves(now, notice_blocks(&params, is_urgent)))
}
