//! The node's and the engine's values as the API's bodies.

use crate::{App, reports::voters::Absent};
use std::time::Duration;
use stepwise_engine::{Cursor, Ended, Ending, Pause, Pending, Reports, Scheduled, State};
use stepwise_node::{TransactionStatus, Work};
use stepwise_types::{
    Hash, Height, Outcome, Phase, Protocol, PublicKey, RosterChange, Validator,
    api::{self, Fate, PausedBy, ReadyState, Stage},
    correction::Correcting,
    governance::Action,
    limits::MAX_PARKED,
    quorum,
    reason::in_words,
};

/// Every client polls the status, so its size must not grow with the network.
pub const LISTED_IN_STATUS: usize = 100;

pub fn named(app: &App, keys: impl Iterator<Item = PublicKey>) -> Vec<api::Named> {
    keys.take(LISTED_IN_STATUS).map(|key| api::Named { key, name: app.names.of(&key) }).collect()
}

pub fn abridged(mut upgrade: api::PendingUpgrade, own: Option<PublicKey>) -> api::PendingUpgrade {
    if upgrade.validators.len() > LISTED_IN_STATUS {
        upgrade
            .validators
            .sort_by_key(|it| (Some(it.identity) != own, it.is_ready_now(), it.obstacle.is_none()));
        upgrade.unlisted = upgrade.validators.drain(LISTED_IN_STATUS..).len();
    }
    upgrade
}

pub fn migration(app: &App, state: &State) -> api::Migration {
    let Some(migration) = &state.system().migration else { return api::Migration::default() };
    let progress = migration.progress;
    let projection = app.recent.pace.projection().filter(|_| progress.phase == Phase::Migrating);
    let time_left = projection
        .as_ref()
        .and_then(|it| it.time_left)
        .filter(|_| !crate::reports::voters::is_late(app, &app.node.health()));
    let mut staged = if migration.is_open() { app.node.staging().staged } else { Vec::new() };
    let limit = crate::reports::pace::of(app, migration);
    let held_by = limit.as_ref().and_then(|it| it.validator);
    staged.sort_by_key(|&(identity, steps)| (steps, identity));
    let named =
        |(identity, steps)| api::Staged { identity, name: app.names.of(&identity), steps: u64::from(steps) };
    api::Migration {
        progress,
        permille_done: api::Migration::permille(&progress),
        is_return: migration.is_return(),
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
        paused_by: migration.pause.map(|pause| match pause {
            Pause::Operators => PausedBy::Operators,
            Pause::TooManyParked => PausedBy::ParkedItems,
        }),
        limited_by: limit.as_ref().map(|it| it.by),
        limited_because: limit.map(|it| it.because),
        payments_limited_because: app.node.slow_disk().filter(|_| migration.is_open()).map(|it| {
            let (name, calls) = (app.names.of(&it.validator), it.calls);
            format!("The disk limits payments: {name} could not read the old accounts of {calls} waiting calls before its block.")
        }),
        held_by,
        held_by_name: held_by.map(|identity| app.names.of(&identity)),
        staged: staged.into_iter().take(LISTED_IN_STATUS).map(named).collect(),
        items_per_block: projection.as_ref().map(|it| it.items_per_block),
        time_left,
        seconds_left: time_left.and_then(api::TimeLeft::seconds),
    }
}

/// All but the decisions, which take the disk.
pub fn governance(app: &App, state: &State) -> api::Governance {
    let (height, system) = (state.height(), state.system());
    let (epoch, absent) = (state.epoch(), &Absent::of(app, &app.node.health()));
    let motions = system.ballots.open.iter().map(|open| api::OpenMotion {
        hash: open.motion.hash(),
        motion: open.motion.clone(),
        summary: open.motion.action.in_words(&app.names),
        approved_by: open.approvals.iter().map(|(operator, _)| *operator).collect(),
    });
    api::Governance {
        chain_id: app.node.chain_id(),
        height,
        code_hash: system.code_hash,
        layout: system.layout,
        block_weight: system.block_weight,
        notice_blocks: state.notice_blocks(system.open_migration().is_some()),
        change_notice_blocks: state.notice_blocks(false),
        block_time_ms: state.last_params().block_time_ms,
        block_times: system.timing.enacted.clone(),
        trial_notice_blocks: stepwise_node::trial_notice_blocks(state),
        fold_notice_blocks: stepwise_node::staging_notice_blocks(state, api::UpgradeKind::Fold),
        register_notice_blocks: stepwise_node::staging_notice_blocks(state, api::UpgradeKind::Registers),
        sequence: system.ballots.sequence,
        branch: app.node.present_branch(),
        correction: correction(state),
        concurrent_from: system.ballots.subjects.as_ref().map(|subjects| subjects.from),
        rules: rules(app, state, absent),
        held_calls: held_calls(state),
        writes_listed_from: system.writes_listed_from,
        epoch: epoch.number,
        validators: epoch.validators.iter().map(|it| it.identity).collect(),
        roster_change: roster_change(app, state, absent),
        operators: epoch.operators.clone(),
        names: app.names.clone(),
        threshold: quorum(epoch.operators.len()),
        motions: motions.collect(),
        pending: system.pending.as_ref().map(|it| pending(app, state, it, height, absent)),
        ended: system.ended.as_ref().map(|it| ended(app, state, it)),
        provisional: provisional(state),
        migration: migration(app, state),
        decisions: Vec::new(),
    }
}

pub fn rules(app: &App, state: &State, absent: &Absent) -> api::ProtocolStatus {
    let (protocols, newest) = (&state.system().protocols, Protocol::newest());
    let lacking =
        app.node.lacking(state, newest).map(|keys| keys.into_iter().take(LISTED_IN_STATUS).collect());
    let keeping = (protocols.current != newest).then(|| app.node.keeping_protocol(state));
    api::ProtocolStatus {
        protocol: protocols.current.version,
        newest_protocol: newest.version,
        lacking_newest_protocol: lacking,
        keeping_protocol: keeping.into_iter().flatten().take(LISTED_IN_STATUS).collect(),
        unchecked_module: state.runtime().is_ok_and(|runtime| runtime.buckets().is_none()),
        block_time_change: (state.system().timing.change.as_ref())
            .map(|it| scheduled(app, it, &state.epoch().validators, absent)),
        capacity: Some(state.last_capacity()),
        capacity_change: (state.system().capacity.change.as_ref())
            .map(|it| scheduled(app, it, &state.epoch().validators, absent)),
        protocol_change: protocols
            .change
            .as_ref()
            .map(|it| scheduled(app, it, &state.epoch().validators, absent)),
    }
}

/// Newcomers report on a pending change too.
pub fn roster_change(app: &App, state: &State, absent: &Absent) -> Option<api::Scheduled<RosterChange>> {
    let (change, epoch) = (state.system().roster_change.as_ref()?, state.epoch());
    let newcomers = change
        .to
        .add_validators
        .iter()
        .map(|it| &it.validator)
        .filter(|it| !epoch.has_validator(&it.identity));
    let mut view =
        scheduled(app, change, &Vec::from_iter(epoch.validators.iter().chain(newcomers).cloned()), absent);
    // It takes a quorum of each epoch and every newcomer, so the number depends on who is ready.
    if let Some(next) = state.system().proposed_epoch() {
        let missing = |reports: &Reports| reports.missing_for(&state.system().epoch, &next);
        view.needed = match missing(&change.reports) {
            0 => missing(&Reports::default()),
            more => view.ready + more,
        };
    }
    Some(view)
}

fn scheduled<T: Clone>(
    app: &App,
    change: &Scheduled<T>,
    validators: &[Validator],
    absent: &Absent,
) -> api::Scheduled<T> {
    let absent = if change.ending.is_none() { absent } else { &Absent::UNKNOWN };
    let (reports, down) = readiness(app, &change.reports, validators, absent);
    let (ending, reason) = change.ending.as_ref().map(ending).unzip();
    api::Scheduled {
        sequence: change.sequence,
        to: change.to.clone(),
        height: change.height,
        lock_height: change.deadline,
        ready: change.reports.ready(),
        needed: quorum(validators.len()),
        down,
        not_ready: reports.into_iter().filter(|it| !it.is_ready_now()).take(LISTED_IN_STATUS).collect(),
        ending,
        reason: reason.flatten(),
    }
}

pub fn correction(state: &State) -> Option<Correcting> {
    state.system().correction.clone().map(|mut correction| {
        correction.failure.iter_mut().for_each(|failure| failure.reason = in_words(failure.reason.clone()));
        correction
    })
}

pub fn provisional(state: &State) -> Option<api::Provisional> {
    state.system().provisional().map(|way| api::Provisional {
        enactment_height: way.enacted_at,
        old_code_hash: way.old_code,
        old_layout: way.old_layout,
        closes_at_height: state.system().way_back_closes_at(),
        notice_blocks: state.notice_blocks(true),
    })
}

pub fn held_calls(state: &State) -> Option<api::HeldCalls> {
    let holds = Some(state.holds()).filter(|holds| !holds.is_empty())?;
    Some(api::HeldCalls { all: holds.all, kinds: holds.kinds.iter().cloned().collect(), since: holds.since })
}

/// Each validator's report, and how many of the ready ones are down.
fn readiness(
    app: &App,
    reports: &Reports,
    validators: &[Validator],
    absent: &Absent,
) -> (Vec<api::ValidatorReadiness>, Option<usize>) {
    let all = Vec::from_iter(validators.iter().map(|it| report_of(app, reports, it.identity, absent)));
    let down = all.iter().filter(|it| it.state() == ReadyState::Down).count();
    (all, absent.is_known().then_some(down))
}

pub fn report_of(
    app: &App,
    reports: &Reports,
    identity: PublicKey,
    absent: &Absent,
) -> api::ValidatorReadiness {
    let report = reports.get(&identity);
    let obstacle = report.cloned().flatten().filter(|_| !reports.is_unconfirmed(&identity));
    let (name, ready) = (app.names.of(&identity), report == Some(&None));
    let state = (ready && absent.has(&identity)).then_some(ReadyState::Down);
    let validator =
        api::ValidatorReadiness { identity, name, ready, obstacle, state, trial: None, tried: None };
    api::ValidatorReadiness { state: Some(validator.state()), ..validator }
}

fn ending(ending: &Ending) -> (api::Ending, Option<String>) {
    match ending {
        Ending::Enacted => (api::Ending::Enacted, None),
        Ending::Cancelled => (api::Ending::Cancelled, None),
        Ending::Lapsed(reason) => (api::Ending::Lapsed, Some(in_words(reason.clone()))),
    }
}

pub fn pending(
    app: &App,
    state: &State,
    pending: &Pending,
    height: Height,
    absent: &Absent,
) -> api::PendingUpgrade {
    let validators = &state.epoch().validators;
    let (ready, needed) = (pending.reports.ready(), quorum(validators.len()));
    let (mut validators, down) = readiness(app, &pending.reports, validators, absent);
    for validator in &mut validators {
        validator.trial = app.node.trial_coverage(validator.identity, pending);
        validator.tried = validator.trial.map(|coverage| coverage.to_string());
    }
    let upgrade = api::PendingUpgrade {
        sequence: pending.sequence,
        approvals: None,
        summary: Action::Upgrade(pending.upgrade).to_string(),
        readiness: String::new(),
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
        down,
        validators,
        unlisted: 0,
        trial: app.node.trial(pending),
    };
    api::PendingUpgrade { readiness: upgrade.readiness_in_words(), ..upgrade }
}

pub fn lapse(ended: &Ended) -> Option<api::Lapse> {
    let (_, reason) = ending(&ended.ending);
    Some(api::Lapse { code_hash: ended.pending.upgrade.code_hash, height: ended.height, reason: reason? })
}

fn ended(app: &App, state: &State, ended: &Ended) -> api::EndedUpgrade {
    let (ending, reason) = ending(&ended.ending);
    let upgrade = pending(app, state, &ended.pending, ended.height.saturating_sub(1), &Absent::UNKNOWN);
    api::EndedUpgrade { ending, height: ended.height, reason, upgrade }
}

pub fn work(work: Work) -> api::Work {
    let milliseconds = |time: Duration| time.as_micros() as f64 / 1000.0;
    api::Work {
        sweep_ms: milliseconds(work.sweep),
        signatures_ms: milliseconds(work.signatures),
        execution_ms: milliseconds(work.execution),
        commit_ms: milliseconds(work.commit),
        total_ms: milliseconds(work.total()),
        staging_ms: milliseconds(work.staging),
        recovery_ms: milliseconds(work.recovery),
        ahead_ms: milliseconds(work.ahead),
        ahead_bytes: work.ahead_bytes,
        led: work.led,
        blew_fuse: work.blew_fuse,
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
                trial: None,
                tried: None,
                identity: identity(index),
                name: String::new(),
                state: None,
                ready: !(700..900).contains(&index),
                obstacle: (index == 899).then(|| "its disk is full".to_owned()),
            };
            let (code_hash, ceiling) = Default::default();
            let upgrade = api::PendingUpgrade {
                trial: None,
                sequence: 0,
                terms: Upgrade { ceiling, ..Upgrade::new(code_hash, 9, 2) },
                stage: Stage::Ready,
                lock_height: 7,
                ready: 800,
                down: None,
                approvals: None,
                summary: String::new(),
                readiness: String::new(),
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
