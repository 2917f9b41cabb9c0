//! The answers of `/v1/status` and `/v1/node`.

use crate::{
    App,
    reports::{
        notices::notices,
        views::{self, named},
        voters::{self, Absent},
    },
};
use std::cmp::Reverse;
use stepwise_engine::{OpenMotion, State};
use stepwise_node::{Staying, Unavailable};
use stepwise_types::{
    PublicKey,
    api::{self, Condition},
    quorum,
};

/// The open motions that the status lists, and the length of each one's text.
const LISTED_MOTIONS: usize = 3;
const SUMMARY_BYTES: usize = 300;

pub fn status(app: &App, state: &State) -> api::Status {
    let (header, system, params) = (state.header(), state.system(), state.last_params());
    let (node, absent) = without_notices(app, app.node.standing());
    let upgrade = system.pending.as_ref().map(|it| views::pending(app, state, it, header.height, &absent));
    let mut status = api::Status {
        chain_id: app.node.chain_id(),
        height: header.height,
        time_ms: header.time_ms,
        checkpoint: app
            .node
            .epochs()
            .ok()
            .map(|it| it.reached_at(header.height).checkpoint(app.node.chain_id())),
        state_root: header.state_root(),
        ledger_root: header.ledger_root,
        code_hash: header.code_hash,
        layout: system.layout,
        block_time_ms: params.block_time_ms,
        budget_ms: params.budget_ms,
        work: app.node.latest_work().map(views::work),
        payments: Some(app.payments.latest()),
        machines: machines(app, state, &node),
        migration: views::migration(app, state),
        upgrade: upgrade.map(|it| views::abridged(it, node.identity)),
        provisional: views::provisional(state),
        lapsed_upgrade: system.ended.as_ref().filter(|_| system.pending.is_none()).and_then(views::lapse),
        motions: motions(app, state),
        rules: views::rules(app, state, &absent),
        roster_change: views::roster_change(app, state, &absent),
        correction: views::correction(state).filter(|it| !it.is_finished()),
        held_calls: views::held_calls(state),
        // A damaged page is a fault of the next block, which reads it too.
        overdue: state.due_by(state.header().time_ms).unwrap_or_default(),
        void: app.node.void_after(header),
        node,
    };
    status.node.notices = notices(&status.node, app, Some((&status, &app.recent.blocks())));
    status
}

fn machines(app: &App, state: &State, node: &api::NodeStatus) -> Option<api::Machines> {
    let carries = |key| if node.identity == Some(key) { node.carries } else { app.node.peer(&key).carries };
    let keys = state.epoch().validators.iter().map(|it| it.identity);
    let mut heard = Vec::from_iter(keys.filter_map(|key| Some((carries(key)?, key))));
    heard.sort();
    let (could_carry, capacity) = (heard.first()?.0, state.last_capacity());
    let slow = heard.iter().take_while(|(carries, _)| *carries < capacity).take(views::LISTED_IN_STATUS);
    let named = |&(carries, identity)| api::SlowMachine { identity, name: app.names.of(&identity), carries };
    Some(api::Machines {
        measured: heard.len(),
        could_carry,
        spare_capacity: could_carry.saturating_sub(capacity),
        below_minimum: slow.map(named).collect(),
    })
}

/// The node alone, for when it does not serve.
pub fn node(app: &App) -> api::NodeStatus {
    let (node, _) = without_notices(app, app.node.standing());
    api::NodeStatus { notices: notices(&node, app, None), ..node }
}

/// The node alone, with the verdict on what its peers have just said.
pub async fn after_asking_leave(app: &App, dry_run: bool) -> api::NodeStatus {
    let health = app.node.health();
    let staying = match voters::is_in_question(app, &health, &Absent::of(app, &health)) {
        true if dry_run => app.node.staying().await,
        true => app.node.ask_leave().await,
        false => Staying::default(),
    };
    without_notices(app, staying).0
}

fn without_notices(app: &App, staying: Staying) -> (api::NodeStatus, Absent) {
    let health = app.node.health();
    let absent = Absent::of(app, &health);
    let (voters, leave) = voters::with_verdict(app, &health, &absent, staying);
    let applied_height = health.header.as_ref().map_or(0, |header| header.height);
    let since_last_block_ms = health.since_last_block.map(|time| time.as_millis() as u64);
    let (clock_trouble, time_guess) = (app.node.clock_trouble(), app.node.time_guess());
    let node = api::NodeStatus {
        abridged: false,
        version: env!("CARGO_PKG_VERSION").to_owned(),
        block_time_ms: Some(app.node.params().block_time_ms),
        condition: match health.unavailable {
            None => Condition::Serving,
            Some(Unavailable::Stale) => Condition::Stale,
            Some(Unavailable::Waiting(ref wait, _)) if wait.has_stopped() => Condition::Stale,
            Some(
                Unavailable::Syncing
                | Unavailable::Archive(_)
                | Unavailable::Inconsistent(_)
                | Unavailable::Waiting(..)
                | Unavailable::Disputed,
            ) => Condition::Syncing,
            Some(Unavailable::Halted(_)) => Condition::Halted,
        },
        reason: match (&health.unavailable, time_guess.and(clock_trouble.clone())) {
            (None, _) => app.node.abstention().map(|wait| wait.to_string()),
            (Some(Unavailable::Stale | Unavailable::Syncing), Some(lost_time)) => Some(lost_time),
            (Some(reason @ Unavailable::Syncing), None) => {
                app.node.follower_wait().or_else(|| Some(reason.to_string()))
            }
            (Some(reason), _) => Some(reason.to_string()),
        },
        has_met_fork: match &health.unavailable {
            Some(Unavailable::Halted(halt)) => Some(halt.is_fork()),
            _ => None,
        },
        notices: Vec::new(),
        identity: health.identity,
        name: health.identity.map(|identity| app.names.of(&identity)),
        voting: health.voting,
        voters,
        leave: Some(leave),
        applied_height,
        applied_time_ms: health.header.as_ref().map(|header| header.time_ms),
        lag_blocks: health.network_height.saturating_sub(applied_height),
        since_last_block_ms,
        is_late: voters::is_late(app, &health),
        clock_trouble,
        time_guess,
        over_budget_blocks: health.over_budget_blocks,
        blown_fuses: health.blown_fuses,
        validators: health.epoch.validators.len(),
        peers: health.voters.len(),
        connected_peers: health.peers,
        carries: health.carries,
        remotely_witnessed: health.remotely_witnessed,
        witness_ms: health.witness_time.map(|time| time.as_millis() as u64),
        vouch_refusal: health.vouch_refusal,
        pool_transactions: health.pool_transactions,
        pool: health.pool,
        peak_rss_bytes: peak_rss_bytes(),
        memory_room_bytes: None,
        disk_bytes: health.disk_bytes,
        free_bytes: health.free_bytes,
        staging: health.staging,
        unarchived_blocks: health.unarchived_blocks,
        archive_gap_blocks: health.archive_gap_blocks,
    };
    (node, absent)
}

fn motions(app: &App, state: &State) -> Vec<api::MotionSummary> {
    let (mut open, operators) = (Vec::from_iter(&state.system().ballots.open), &state.epoch().operators);
    open.sort_by_key(|it| Reverse(it.approvals.len()));
    let summarize = |OpenMotion { motion, approvals }: &OpenMotion| {
        let mut summary = motion.action.in_words(&app.names);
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

/// `getrusage` would not do: its figure survives `exec`, so a node would report its parent's peak.
fn peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    line.trim().strip_suffix(" kB")?.parse::<u64>().ok()?.checked_mul(1024)
}
