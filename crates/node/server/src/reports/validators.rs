//! A row for each validator, from what this node has heard anyway. It asks nobody.

use crate::{
    App,
    reports::{pace, views, voters::Absent},
};
use serde::Serialize;
use std::collections::BTreeMap;
use stepwise_engine::{Reports, Scheduled, State};
use stepwise_types::{
    Protocol, PublicKey,
    api::{ReadyState, TrialCoverage},
    governance::ChangeKind,
    lag::STALE_BLOCKS,
};
use utoipa::ToSchema;

/// The answer of `GET /v1/validators`.
#[derive(Serialize, ToSchema)]
pub struct Validators {
    /// Every validator: those with the gravest problem first, and otherwise in the epoch's order.
    validators: Vec<ValidatorRow>,
}

/// One validator as this node sees it. Null stands for what it has not heard, and a follower hears only reports.
#[derive(Serialize, ToSchema)]
struct ValidatorRow {
    /// The validator.
    identity: PublicKey,
    /// Its name.
    name: String,
    /// Whether it is the node that answers.
    is_this_node: bool,
    /// Whether this node has a link to it.
    connected: Option<bool>,
    /// Whether it votes and keeps up.
    voting: Option<bool>,
    /// The blocks by which it was behind this node when it last answered.
    lag_blocks: Option<u64>,
    /// The newest protocol that its release has.
    newest_protocol: Option<u32>,
    /// Its report on each pending change. It is empty while this node does not serve.
    reports: Vec<ChangeReport>,
    /// What it has tried the pending upgrade on.
    trial: Option<TrialCoverage>,
    /// The sweep steps that it has converted ahead.
    staged_steps: Option<u32>,
    /// The capacity that its machine carries, by its recent blocks.
    carries: Option<u64>,
    /// The gravest thing that is wrong with it.
    problem: Option<ValidatorProblem>,
}

/// What a validator has said of one pending change.
#[derive(Serialize, ToSchema)]
struct ChangeReport {
    /// The change.
    change: ChangeKind,
    /// Whether that can count on it.
    state: ReadyState,
    /// Why it is not ready.
    obstacle: Option<String>,
}

/// What is wrong with a validator.
#[derive(Serialize, ToSchema)]
struct ValidatorProblem {
    #[serde(skip)]
    rank: usize,
    /// Its title.
    headline: &'static str,
    /// What to do.
    next_step: &'static str,
}

pub fn table(app: &App) -> Validators {
    let (health, state) = (app.node.health(), app.node.serving().ok());
    let (absent, system) = (Absent::of(app, &health), state.as_ref().map(State::system));
    let migration = system.and_then(|it| it.open_migration());
    let staged = BTreeMap::from_iter(migration.iter().flat_map(|_| app.node.staging().staged));
    let limiter = migration.and_then(|it| pace::of(app, it)?.validator);
    let changes = state.as_ref().map(pending_changes).unwrap_or_default();
    let capacity = state.as_ref().map_or(0, State::last_capacity);
    let row = |identity: PublicKey| {
        let (is_this_node, peer) = (Some(identity) == health.identity, app.node.peer(&identity));
        let report = |&(change, reports)| {
            let report = views::report_of(app, reports, identity, &absent);
            ChangeReport { change, state: report.state(), obstacle: report.obstacle }
        };
        let row = ValidatorRow {
            identity,
            name: app.names.of(&identity),
            is_this_node,
            connected: health.identity.map(|_| is_this_node || health.connected.contains(&identity)),
            voting: absent.is_known().then(|| !absent.has(&identity)),
            lag_blocks: if is_this_node { Some(0) } else { peer.lag_blocks },
            newest_protocol: if is_this_node {
                Some(Protocol::newest().version)
            } else {
                peer.newest_protocol
            },
            reports: changes.iter().map(report).collect(),
            trial: system.and_then(|it| app.node.trial_coverage(identity, it.pending.as_ref()?)),
            staged_steps: staged.get(&identity).copied(),
            carries: if is_this_node { health.carries } else { peer.carries },
            problem: None,
        };
        ValidatorRow { problem: row.problem(limiter == Some(identity), capacity), ..row }
    };
    let mut validators = Vec::from_iter(health.epoch.validators.iter().map(|it| row(it.identity)));
    validators.sort_by_key(|row| row.problem.as_ref().map_or(usize::MAX, |it| it.rank));
    Validators { validators }
}

fn pending_changes(state: &State) -> Vec<(ChangeKind, &Reports)> {
    fn open<T>(kind: ChangeKind, change: &Option<Scheduled<T>>) -> Option<(ChangeKind, &Reports)> {
        change.as_ref().filter(|it| it.ending.is_none()).map(|it| (kind, &it.reports))
    }
    let system = state.system();
    let changes = [
        // No validator can report on a module that it does not have.
        system.pending.as_ref().filter(|it| it.code_stored).map(|it| (ChangeKind::Upgrade, &it.reports)),
        open(ChangeKind::Protocol, &system.protocols.change),
        open(ChangeKind::Roster, &system.roster_change),
        open(ChangeKind::BlockTime, &system.timing.change),
        open(ChangeKind::Capacity, &system.capacity.change),
    ];
    changes.into_iter().flatten().collect()
}

impl ValidatorRow {
    fn problem(&self, limits_pace: bool, capacity: u64) -> Option<ValidatorProblem> {
        let reported = |state| self.reports.iter().any(|it| it.state == state);
        let is_on_trial = |change| change == ChangeKind::Upgrade && self.trial.is_some_and(|it| !it.complete);
        let is_idle = self.voting == Some(false);
        let gravest_first = [
            (
                self.connected == Some(false),
                "Unreachable",
                "Ask its operator to start it, or to check its network.",
            ),
            (
                is_idle && self.lag_blocks > Some(u64::from(STALE_BLOCKS)),
                "Behind",
                "Wait while its lag falls, and stop no other validator.",
            ),
            (is_idle, "Not voting", "Ask its operator what `stepwise status` says there."),
            (reported(ReadyState::Blocked), "Not ready", "Have the cause cured, or cancel the change."),
            (
                self.trial.is_some_and(|it| it.findings > 0),
                "Trial failed",
                "Ask its operator for the findings, which `stepwise upgrade ready` lists there.",
            ),
            (
                self.carries.is_some_and(|carries| carries < capacity),
                "Machine too slow",
                "Ask its operator for a faster one, or lower the capacity.",
            ),
            (
                limits_pace,
                "Limits the pace",
                "If this lasts, ask its operator to check its processor and disk.",
            ),
            (
                self.newest_protocol.is_some_and(|it| it < Protocol::newest().version),
                "Older release",
                "Its operator must update it before the protocol changes.",
            ),
            (
                self.reports.iter().any(|it| it.state == ReadyState::Silent && !is_on_trial(it.change)),
                "No report yet",
                "If this lasts, ask its operator to run `stepwise node ready`.",
            ),
        ];
        let (rank, (_, headline, next_step)) = gravest_first.into_iter().enumerate().find(|(_, it)| it.0)?;
        Some(ValidatorProblem { rank, headline, next_step })
    }
}
