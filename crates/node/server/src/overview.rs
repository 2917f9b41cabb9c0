//! The answers of `/v1/status` and `/v1/node`.

use crate::{
    App,
    notices::notices,
    views::{self, LISTED_IN_STATUS},
};
use std::cmp::Reverse;
use stepwise_engine::{OpenMotion, State};
use stepwise_node::{Health, Staying, Unavailable};
use stepwise_types::{
    PublicKey,
    api::{self, Condition},
    quorum,
};

/// The open motions that the status lists, and the length of each one's text.
const LISTED_MOTIONS: usize = 3;
const SUMMARY_BYTES: usize = 300;

pub fn status(app: &App, state: &State) -> api::Status {
    let (header, system, genesis) = (state.header(), state.system(), app.node.genesis());
    let node = without_notices(app);
    let upgrade = system.pending.as_ref().map(|it| views::pending(app, state, it, header.height));
    let mut status = api::Status {
        chain_id: app.node.chain_id(),
        height: header.height,
        time_ms: header.time_ms,
        state_root: header.state_root(),
        ledger_root: header.ledger_root,
        code_hash: header.code_hash,
        layout: system.layout,
        block_time_ms: genesis.params.block_time_ms,
        budget_ms: genesis.params.budget_ms,
        work: app.node.latest_work().map(views::work),
        payments: Some(app.payments.latest()),
        migration: views::migration(app, state),
        upgrade: upgrade.map(|it| views::abridged(it, node.identity)),
        lapsed_upgrade: system.ended.as_ref().filter(|_| system.pending.is_none()).and_then(views::lapse),
        motions: motions(app, state),
        rules: views::rules(app, state),
        roster_change: views::roster_change(app, state),
        correction: views::correction(state).filter(|it| !it.is_finished()),
        held_calls: views::held_calls(state),
        void: app.node.void_after(header),
        node,
    };
    if status.node.is_late {
        status.migration.seconds_left = None;
    }
    status.node.notices = notices(&status.node, &app.names, Some((&status, &app.recent.blocks())));
    status
}

/// The node alone, for when it does not serve.
pub fn node(app: &App) -> api::NodeStatus {
    let node = without_notices(app);
    api::NodeStatus { notices: notices(&node, &app.names, None), ..node }
}

/// The node as it stands if only those count as voters that have just said that they stay.
pub async fn after_asking_leave(app: &App, dry_run: bool) -> api::NodeStatus {
    let node = without_notices(app);
    let is_out = || node.condition == Condition::Halted || app.node.lacks_seat();
    if !node.voters.as_ref().map_or_else(is_out, |voters| voters.may_stop) {
        return node;
    }
    let Staying { voters, may_stop, reason } =
        if dry_run { app.node.staying().await } else { app.node.ask_leave().await };
    let health = Health { voters, ..app.node.health() };
    // The answers are complete, so no later round of votes is waited for.
    let voters =
        self::voters(app, &health, true).map(|it| api::Voters { may_stop: it.may_stop && may_stop, ..it });
    api::NodeStatus { voters, leave: reason.map(|reason| api::Leave { may_stop, reason }), ..node }
}

fn without_notices(app: &App) -> api::NodeStatus {
    let health = app.node.health();
    let applied_height = health.header.as_ref().map_or(0, |header| header.height);
    let since_last_block_ms = health.since_last_block.map(|time| time.as_millis() as u64);
    let is_late = since_last_block_ms > Some(app.node.genesis().params.block_time_ms * 3 / 2 + 1000);
    api::NodeStatus {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        condition: match health.unavailable {
            None => Condition::Serving,
            Some(Unavailable::Stale) => Condition::Stale,
            Some(Unavailable::Waiting(ref wait)) if wait.has_stopped() => Condition::Stale,
            Some(Unavailable::Syncing | Unavailable::Waiting(_) | Unavailable::Disputed) => {
                Condition::Syncing
            }
            Some(Unavailable::Halted(_)) => Condition::Halted,
        },
        reason: health.unavailable.as_ref().map(|reason| reason.to_string()),
        notices: Vec::new(),
        identity: health.identity,
        name: health.identity.map(|identity| app.names.of(&identity)),
        voting: health.voting,
        voters: voters(app, &health, is_late),
        leave: None,
        applied_height,
        lag_blocks: health.network_height.saturating_sub(applied_height),
        since_last_block_ms,
        is_late,
        clock_trouble: app.node.clock_trouble(),
        over_budget_blocks: health.over_budget_blocks,
        validators: health.epoch.validators.len(),
        peers: health.voters.len(),
        connected_peers: health.peers,
        remotely_witnessed: health.remotely_witnessed,
        pool_transactions: health.pool_transactions,
        peak_rss_bytes: peak_rss_bytes(),
        memory_room_bytes: None,
        disk_bytes: health.disk_bytes,
        free_bytes: health.free_bytes,
    }
}

/// Only a validator that takes part in consensus hears who else does.
fn voters(app: &App, health: &Health, is_late: bool) -> Option<api::Voters> {
    let own = health.identity.filter(|_| matches!(health.unavailable, None | Some(Unavailable::Stale)))?;
    let (validators, voters) = (&health.epoch.validators, &health.voters);
    let others = validators.iter().filter(|it| voters.contains(&it.identity)).count();
    let quorum = quorum(validators.len());
    let hears_quorum = others + 1 >= quorum;
    // One that has just started has links and blocks before it has heard a round of votes.
    if !hears_quorum && !is_late && health.peers + 1 >= quorum {
        return None;
    }
    // Without a quorum no validator counts as voting, though this one is not to blame.
    let is_present =
        (health.voting || !hears_quorum && !app.node.is_rejoining()) && health.epoch.has_validator(&own);
    let is_absent = |key: &PublicKey| if *key == own { !is_present } else { !voters.contains(key) };
    let voting = others + usize::from(is_present);
    Some(api::Voters {
        validators: validators.len(),
        quorum,
        voting,
        spare: voting.saturating_sub(quorum),
        may_stop: others >= quorum,
        not_voting: named(app, validators.iter().map(|it| it.identity).filter(is_absent)),
    })
}

fn motions(app: &App, state: &State) -> Vec<api::MotionSummary> {
    let (mut open, operators) = (Vec::from_iter(&state.system().ballots.open), &state.epoch().operators);
    open.sort_by_key(|it| Reverse(it.approvals.len()));
    let summarize = |OpenMotion { motion, approvals }: &OpenMotion| {
        let mut summary = motion.action.to_string();
        if summary.len() > SUMMARY_BYTES {
            summary.replace_range(summary.floor_char_boundary(SUMMARY_BYTES).., "…");
        }
        let has_not_signed = |operator: &PublicKey| approvals.iter().all(|(key, _)| key != operator);
        api::MotionSummary {
            hash: motion.hash(),
            summary,
            approvals: approvals.len(),
            needed: quorum(operators.len()),
            operators: operators.len(),
            not_signed: named(app, operators.iter().copied().filter(has_not_signed)),
        }
    };
    open.into_iter().take(LISTED_MOTIONS).map(summarize).collect()
}

fn named(app: &App, keys: impl Iterator<Item = PublicKey>) -> Vec<api::Named> {
    keys.take(LISTED_IN_STATUS).map(|key| api::Named { key, name: app.names.of(&key) }).collect()
}

/// `getrusage` would not do: its figure survives `exec`, so a node would report its parent's peak.
fn peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    line.trim().strip_suffix(" kB")?.parse::<u64>().ok()?.checked_mul(1024)
}
