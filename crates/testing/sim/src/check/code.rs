//! The code changes exactly at the authorized height, to the authorized hash. Trials stop broken code, and no other.
//!
//! The expected hash is worked out from the blocks' governance messages, without the engine.

use crate::{
    Record,
    modules::{BREAKS_TRANSFERS, V2, V3},
};
use anyhow::{Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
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
    for (height, entry) in (1..).zip(&record.chain) {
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
            let Params { block_time_ms, repair_notice_blocks, lead_blocks, .. } = genesis.params;
            ensure!(
                notice >= repair_notice_blocks * block_time_ms && lead >= lead_blocks * block_time_ms,
                "the upgrade of block {height} had {notice} ms of notice, and {lead} ms of lead"
            );
        }
        let found = entry.block.header.code_hash;
        ensure!(found == code, "block {height} ran {found}, where {code} is authorized");
        ensure!(found != broken, "the shadow run did not stop the broken code of block {height}");

        for message in &entry.block.body.governance {
            match (message, &mut pending) {
                (Message::Approval(approval), _) => {
                    let approvers = approvals.entry(approval.motion.hash()).or_default();
                    if approvers.insert(approval.operator)
                        && approvers.len() == quorum(genesis.operators.len())
                        && let Some(number) = decisions.next()
                        && let Action::Upgrade(upgrade) = approval.motion.action
                        && let Some(locks_at) = lock_height(&entry.state, number, &upgrade)
                    {
                        pending = Some(Authorized {
                            number,
                            upgrade,
                            decided_at: height,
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

/// Where the upgrade of decision `number` locks in. Once the block time may change, the chain says, and may refuse it.
fn lock_height(state: &stepwise_engine::State, number: u64, upgrade: &Upgrade) -> Option<Height> {
    match state.system().timing.change {
        None => Some(upgrade.height - state.genesis_document().params.lead_blocks),
        Some(_) => state.system().pending.as_ref().filter(|it| it.sequence == number).map(|it| it.deadline),
    }
}
