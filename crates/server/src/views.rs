//! The node's and the engine's values as the API's bodies.

use crate::App;
use std::time::Duration;
use stepwise_engine::{Cursor, Ended, Ending, Pause, Pending, Reports, Scheduled, State};
use stepwise_node::{Health, TransactionStatus, Unavailable, Wait, Work};
use stepwise_types::{
    Genesis, Hash, Height, Outcome, Phase, Protocol, PublicKey, Validator,
    api::{self, Condition, Fate, Stage},
    governance::Decision,
    limits::MAX_PARKED,
    quorum,
    reason::in_words,
};

/// Every client polls the status, so its size must not grow with the network.
const REPORTS_IN_STATUS: usize = 100;

pub fn status(app: &App, state: &State) -> api::Status {
    let (header, system, genesis) = (state.header(), state.system(), app.node.genesis());
    let node = node(app.node.health());
    let upgrade =
        system.pending.as_ref().map(|it| abridged(pending(it, header.height, genesis), node.identity));
    api::Status {
        chain_id: app.node.chain_id(),
        height: header.height,
        time_ms: header.time_ms,
        state_root: header.state_root(),
        ledger_root: header.ledger_root,
        code_hash: header.code_hash,
        layout: system.layout,
        block_time_ms: genesis.params.block_time_ms,
        budget_ms: genesis.params.budget_ms,
        work: app.node.latest_work().map(work),
        migration: migration(app, state),
        upgrade,
        rules: rules(app, state),
        held_calls: held_calls(state),
        node,
    }
}

fn abridged(mut upgrade: api::PendingUpgrade, own: Option<PublicKey>) -> api::PendingUpgrade {
    if upgrade.validators.len() > REPORTS_IN_STATUS {
        upgrade.validators.sort_by_key(|it| (Some(it.identity) != own, it.ready, it.obstacle.is_none()));
        upgrade.unlisted = upgrade.validators.drain(REPORTS_IN_STATUS..).len();
    }
    upgrade
}

fn migration(app: &App, state: &State) -> api::Migration {
    let Some(migration) = &state.system().migration else { return api::Migration::default() };
    let progress = migration.progress;
    let pace = app.recent.pace(progress.remaining).filter(|_| progress.phase == Phase::Migrating);
    api::Migration {
        progress,
        enactment_height: Some(migration.enacted_at),
        finish_height: migration.finished_at,
        cursor: match &migration.cursor {
            _ if progress.remaining == 0 => None,
            Cursor::Headers(key) => Some(format!("headers/{}", hex::encode(key))),
            Cursor::Entries(key) => Some(format!("entries/{}", hex::encode(key))),
            Cursor::End => None,
        },
        converting: migration.jobs.all().iter().map(|job| job.account.clone()).collect(),
        ceiling: migration.is_open().then_some(migration.ceiling),
        paused_because: migration.pause.map(|pause| match pause {
            Pause::Operators => "the operators paused it".to_owned(),
            Pause::TooManyParked => format!("more than {MAX_PARKED} items are parked"),
        }),
        items_per_block: pace.as_ref().map(|pace| pace.items_per_block),
        seconds_left: pace.and_then(|pace| pace.seconds_left),
    }
}

pub fn governance(app: &App, state: &State, decisions: Vec<Decision>) -> api::Governance {
    let (height, system, genesis) = (state.height(), state.system(), app.node.genesis());
    let motions = system.ballots.open.iter().map(|open| api::OpenMotion {
        hash: open.motion.hash(),
        motion: open.motion.clone(),
        approved_by: open.approvals.iter().map(|(operator, _)| *operator).collect(),
    });
    api::Governance {
        chain_id: app.node.chain_id(),
        height,
        code_hash: system.code_hash,
        layout: system.layout,
        block_weight: system.block_weight,
        notice_blocks: match system.open_migration() {
            Some(_) => genesis.params.repair_notice_blocks,
            None => genesis.params.notice_blocks,
        },
        sequence: system.ballots.sequence,
        concurrent_from: system.ballots.subjects.as_ref().map(|subjects| subjects.from),
        rules: rules(app, state),
        held_calls: held_calls(state),
        operators: genesis.operators.clone(),
        threshold: quorum(genesis.operators.len()),
        motions: motions.collect(),
        pending: system.pending.as_ref().map(|it| pending(it, height, genesis)),
        ended: system.ended.as_ref().map(|it| ended(it, genesis)),
        migration: migration(app, state),
        decisions,
    }
}

fn rules(app: &App, state: &State) -> api::ProtocolStatus {
    let (protocols, newest) = (&state.system().protocols, Protocol::newest());
    let lacking = app.node.lacking(newest).map(|keys| keys.into_iter().take(REPORTS_IN_STATUS).collect());
    api::ProtocolStatus {
        protocol: protocols.current.version,
        newest_protocol: newest.version,
        lacking_newest_protocol: lacking,
        protocol_change: protocols
            .change
            .as_ref()
            .map(|it| scheduled(it, it.to, &app.node.genesis().validators)),
    }
}

fn scheduled<T, U>(change: &Scheduled<T>, to: U, validators: &[Validator]) -> api::Scheduled<U> {
    let (ending, reason) = change.ending.as_ref().map(ending).unzip();
    api::Scheduled {
        sequence: change.sequence,
        to,
        height: change.height,
        lock_height: change.deadline,
        ready: change.reports.ready(),
        needed: quorum(validators.len()),
        not_ready: readiness(&change.reports, validators)
            .filter(|it| !it.ready)
            .take(REPORTS_IN_STATUS)
            .collect(),
        ending,
        reason: reason.flatten(),
    }
}

fn held_calls(state: &State) -> Option<api::HeldCalls> {
    let holds = Some(state.holds()).filter(|holds| !holds.is_empty())?;
    Some(api::HeldCalls { all: holds.all, kinds: holds.kinds.iter().cloned().collect(), since: holds.since })
}

fn readiness(reports: &Reports, validators: &[Validator]) -> impl Iterator<Item = api::ValidatorReadiness> {
    validators.iter().map(|validator| {
        let report = reports.get(&validator.identity);
        let obstacle = report.cloned().flatten();
        api::ValidatorReadiness { identity: validator.identity, ready: report == Some(&None), obstacle }
    })
}

fn ending(ending: &Ending) -> (api::Ending, Option<String>) {
    match ending {
        Ending::Enacted => (api::Ending::Enacted, None),
        Ending::Cancelled => (api::Ending::Cancelled, None),
        Ending::Lapsed(reason) => (api::Ending::Lapsed, Some(in_words(reason.clone()))),
    }
}

fn pending(pending: &Pending, height: Height, genesis: &Genesis) -> api::PendingUpgrade {
    let (ready, needed) = (pending.reports.ready(), quorum(genesis.validators.len()));
    api::PendingUpgrade {
        sequence: pending.sequence,
        terms: pending.upgrade,
        stage: match pending.code_stored {
            false => Stage::Authorized,
            true if ready < needed => Stage::CodeStored,
            true if height < pending.deadline => Stage::Ready,
            true => Stage::LockedIn,
        },
        lock_height: pending.deadline,
        ready,
        needed,
        validators: readiness(&pending.reports, &genesis.validators).collect(),
        unlisted: 0,
    }
}

fn ended(ended: &Ended, genesis: &Genesis) -> api::EndedUpgrade {
    let (ending, reason) = ending(&ended.ending);
    let upgrade = pending(&ended.pending, ended.height.saturating_sub(1), genesis);
    api::EndedUpgrade { ending, height: ended.height, reason, upgrade }
}

pub fn node(health: Health) -> api::NodeStatus {
    let applied_height = health.header.map_or(0, |header| header.height);
    api::NodeStatus {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        condition: match health.unavailable {
            None => Condition::Serving,
            Some(Unavailable::Stale | Unavailable::Waiting(Wait::LostRecords(_))) => Condition::Stale,
            Some(Unavailable::Syncing | Unavailable::Waiting(_)) => Condition::Syncing,
            Some(Unavailable::Halted(_)) => Condition::Halted,
        },
        reason: health.unavailable.map(|reason| reason.to_string()),
        identity: health.identity,
        voting: health.voting,
        applied_height,
        lag_blocks: health.network_height.saturating_sub(applied_height),
        since_last_block_ms: health.since_last_block.map(|time| time.as_millis() as u64),
        over_budget_blocks: health.over_budget_blocks,
        peers: health.peers,
        pool_transactions: health.pool_transactions,
        peak_rss_bytes: peak_rss_bytes(),
        disk_bytes: health.disk_bytes,
        free_bytes: health.free_bytes,
    }
}

/// `getrusage` would not do: its figure survives `exec`, so a node would report its parent's peak.
fn peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    line.trim().strip_suffix(" kB")?.parse::<u64>().ok()?.checked_mul(1024)
}

pub fn work(work: Work) -> api::Work {
    let milliseconds = |time: Duration| time.as_micros() as f64 / 1000.0;
    api::Work {
        sweep_ms: milliseconds(work.sweep),
        signatures_ms: milliseconds(work.signatures),
        execution_ms: milliseconds(work.execution),
        commit_ms: milliseconds(work.commit),
        total_ms: milliseconds(work.total()),
        led: work.led,
        catching_up: work.catching_up,
    }
}

pub fn transaction(id: Hash, status: TransactionStatus) -> api::TransactionStatus {
    use api::TransactionStatus as Body;
    match status {
        TransactionStatus::Succeeded { height } => Body::ran(id, height, Outcome::Succeeded),
        TransactionStatus::Failed { height, error } => Body::ran(id, height, Outcome::Failed(error)),
        TransactionStatus::Pending => Body::not_run(id, Fate::Pending),
        TransactionStatus::Expired => Body::not_run(id, Fate::Expired),
        TransactionStatus::Unknown => Body::not_run(id, Fate::Unknown),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::governance::Upgrade;

    #[test]
    fn a_large_networks_status_lists_this_node_and_then_the_obstacles() {
        let identity = |index: u16| PublicKey(Hash::of(&index.to_le_bytes()).0);
        let listed = |count| {
            let report = |index| api::ValidatorReadiness {
                identity: identity(index),
                ready: !(700..900).contains(&index),
                obstacle: (index == 899).then(|| "its disk is full".to_owned()),
            };
            let (code_hash, ceiling) = Default::default();
            let upgrade = api::PendingUpgrade {
                sequence: 0,
                terms: Upgrade { code_hash, height: 9, layout: 2, ceiling, skip_trial: false },
                stage: Stage::Ready,
                lock_height: 7,
                ready: 800,
                needed: 667,
                validators: (0..count).map(report).collect(),
                unlisted: 0,
            };
            let upgrade = abridged(upgrade, Some(identity(50)));
            (Vec::from_iter(upgrade.validators.iter().map(|it| it.identity)), upgrade.unlisted)
        };
        assert_eq!(listed(1000), ([50, 899].into_iter().chain(700..798).map(identity).collect(), 900));
        assert_eq!(listed(100), ((0..100).map(identity).collect(), 0));
    }
}
