//! Prometheus metrics. Gauges are read afresh at each scrape, so a node that does not serve shows none
//! of the chain's.

use crate::reports::notices::KINDS;
use prometheus_client::{
    encoding::{EncodeLabelSet, text},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
        info::Info,
    },
    registry::Registry,
};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicU64, Ordering};
use stepwise_node::{Traffic, Work};
use stepwise_types::{
    Phase, PublicKey,
    api::{Condition, Flow, NodeStatus, Payments, Status, TrialCoverage},
    quorum,
};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Debug, Hash, PartialEq, Eq, EncodeLabelSet)]
struct Answer {
    /// The route's pattern, never the client's path, so that the labels are bounded.
    route: String,
    code: u16,
}

/// What accumulates between scrapes.
pub struct Metrics {
    answers: Family<Answer, Counter>,
    block_work: Histogram,
    staging: Counter<f64, AtomicU64>,
    ahead: Counter<f64, AtomicU64>,
    ahead_bytes: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            answers: Family::default(),
            staging: Counter::default(),
            ahead: Counter::default(),
            ahead_bytes: Counter::default(),
            block_work: Histogram::new(exponential_buckets(1.0 / 256.0, 2.0, 12)),
        }
    }

    pub fn count_answer(&self, route: String, code: u16) {
        self.answers.get_or_create(&Answer { route, code }).inc();
    }

    pub fn observe_block(&self, work: &Work) {
        self.staging.inc_by(work.staging.as_secs_f64());
        self.ahead.inc_by(work.ahead.as_secs_f64());
        self.ahead_bytes.inc_by(work.ahead_bytes);
        self.block_work.observe((work.total() + work.recovery).as_secs_f64());
    }

    /// The page to serve. `status` is absent while the node refuses clients.
    pub fn encode(&self, node: &NodeStatus, status: Option<&Status>, traffic: Option<&Traffic>) -> String {
        let mut registry = Registry::with_prefix("stepwise");
        registry.register("http_requests", "Requests answered", self.answers.clone());
        registry.register(
            "block_work_seconds",
            "Wall time per block, with its wait for staging",
            self.block_work.clone(),
        );
        registry.register("staging_seconds", "Processor time of staging", self.staging.clone());
        registry.register("ahead_seconds", "Wall time on hints, before their blocks", self.ahead.clone());
        registry.register("ahead_bytes", "Bytes of hints, sent and received", self.ahead_bytes.clone());
        register_node(&mut registry, node);
        register_voters(&mut registry, node);
        register_pool(&mut registry, node);
        register_usage(&mut registry, traffic);
        if let Some(status) = status {
            register_chain(&mut registry, status);
            register_migration(&mut registry, status);
            register_governance(&mut registry, status);
            status.payments.iter().for_each(|payments| register_payments(&mut registry, payments));
        }
        let mut page = String::new();
        text::encode(&mut page, &registry).expect("writing to memory cannot fail");
        page
    }
}

fn register_node(registry: &mut Registry, node: &NodeStatus) {
    registry.register("build", "The program's version", Info::new([("version", node.version.clone())]));
    let over_budget = ConstCounter::new(node.over_budget_blocks);
    registry.register("over_budget_blocks", "Blocks that took longer than the budget", over_budget);
    let blown = ConstCounter::new(node.blown_fuses);
    registry.register("blown_fuses", "Blocks that this node stopped building at half the budget", blown);
    let flag = |is_set: bool| Some(f64::from(u8::from(is_set)));
    let count = |count: u64| Some(count as f64);
    let gauges = [
        ("ready", "Whether the node answers clients", flag(node.condition == Condition::Serving)),
        ("halted", "Whether it has stopped for safety", flag(node.condition == Condition::Halted)),
        ("stale", "Whether it has seen no block for too long", flag(node.condition == Condition::Stale)),
        ("validator", "Whether it is a validator, not a follower", flag(node.identity.is_some())),
        ("voting", "Whether it signs votes", flag(node.voting)),
        ("may_stop", "Whether the chain can spare it", flag(node.verdict().may_stop)),
        (
            "witness_seconds",
            "How long its remote witness takes for a vote",
            Some(seconds(node.witness_ms.unwrap_or(0))),
        ),
        ("finalized_height", "The last block on its disk", count(node.applied_height)),
        ("lag_blocks", "Finalized blocks that it has not applied", count(node.lag_blocks)),
        ("last_block_age_seconds", "Time since it applied a block", node.since_last_block_ms.map(seconds)),
        ("validators", "The network's validators", count(node.validators as u64)),
        ("quorum_validators", "Validators that finalize a block", count(quorum(node.validators) as u64)),
        ("peers", "Other validators that it sees vote", count(node.peers as u64)),
        ("connected_peers", "Validators that it has a link to", count(node.connected_peers as u64)),
        ("pool_transactions", "Transactions waiting", count(node.pool_transactions as u64)),
        ("peak_resident_bytes", "The most memory that it has held", node.peak_rss_bytes.and_then(count)),
        ("disk_bytes", "The size of its data", count(node.disk_bytes)),
        ("disk_free_bytes", "The room left on its disk", count(node.free_bytes)),
        ("unarchived_blocks", "Blocks that its archive lacks", node.unarchived_blocks.and_then(count)),
        ("archive_gap_blocks", "Blocks in gaps of its archive", count(node.archive_gap_blocks.unwrap_or(0))),
    ];
    register_gauges(registry, &gauges);
    let notices = KINDS.iter().map(|kind| (kind, node.notices.iter().any(|notice| notice.kind == *kind)));
    let notices = Vec::from_iter(notices.map(|(kind, applies)| (kind.to_string(), applies.into())));
    registry.register("notice", "1 for each notice that applies", labelled("kind", &notices));
}

fn register_pool(registry: &mut Registry, NodeStatus { pool, .. }: &NodeStatus) {
    let gauges = [
        ("pool_accepted", "Clients' transactions that have a reserved place", pool.total.accepted),
        ("pool_queued", "Those that wait for their member's turn", pool.total.queued),
        ("pool_bytes", "The memory that both take", pool.total.bytes),
        ("pool_limit_bytes", "The memory past which queued ones are dropped", pool.total.limit_bytes),
    ];
    register_gauges(registry, &gauges.map(|(name, help, value)| (name, help, Some(value as f64))));
    let waiting =
        Vec::from_iter(pool.members.iter().map(|it| (it.member.to_string(), it.accepted + it.queued)));
    registry.register(
        "pool_member_waiting",
        "The busiest members' transactions",
        labelled("member", &waiting),
    );
    let shares = Vec::from_iter(pool.members.iter().map(|it| (it.member.to_string(), it.share)));
    registry.register("pool_member_share", "Their shares, in transfers a block", labelled("member", &shares));
}

fn register_voters(registry: &mut Registry, node: &NodeStatus) {
    let Some(voters) = &node.voters else { return };
    let gauges = [
        ("voting_validators", "Validators that it sees vote, itself included", Some(voters.voting as f64)),
        ("spare_validators", "How many more may fail", Some(voters.spare as f64)),
    ];
    register_gauges(registry, &gauges);
    let absent = voters.not_voting.iter().map(|it| (it.key, &it.name, 1));
    registry.register("validator_not_voting", "1 for each validator that does not vote", by_key(absent));
}

fn register_usage(registry: &mut Registry, traffic: Option<&Traffic>) {
    let used = clock_gettime(ClockId::ProcessCPUTime);
    let used = ConstCounter::new(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9);
    registry.register("cpu_seconds", "Processor time of all its threads", used);
    if let Some(Traffic { sent_bytes, received_bytes }) = traffic {
        let count = |bytes: &AtomicU64| ConstCounter::new(bytes.load(Ordering::Relaxed));
        registry.register("peer_sent_bytes", "Sent to other validators", count(sent_bytes));
        registry.register("peer_received_bytes", "Received from other validators", count(received_bytes));
    }
}

fn register_chain(registry: &mut Registry, status: &Status) {
    let labels = [
        ("chain_id", status.chain_id.to_string()),
        ("code_hash", status.code_hash.to_string()),
        ("layout", status.layout.to_string()),
    ];
    registry.register("runtime", "The code in force", Info::new(labels));
    let late_ms = status.overdue.iter().map(|it| it.late_ms).max().unwrap_or(0);
    let ratio = status.work.map(|work| work.total_ms / status.budget_ms as f64);
    let upgrade = status.upgrade.as_ref();
    let tried = |count: fn(TrialCoverage) -> u64| Some(count(upgrade?.trial.as_ref()?.coverage) as f64);
    let own =
        upgrade.and_then(|it| it.validators.iter().find(|it| Some(it.identity) == status.node.identity));
    let gauges = [
        ("block_budget_seconds", "The wall time allowed for a block", Some(seconds(status.budget_ms))),
        ("block_budget_ratio", "The share of the budget that the last block took", ratio),
        ("overdue_seconds", "How long the oldest scheduled call has been due", Some(seconds(late_ms))),
        ("upgrade_height", "The pending upgrade's first block", upgrade.map(|it| it.terms.height as f64)),
        ("upgrade_ready", "Whether this validator is ready for it", own.map(|it| u8::from(it.ready).into())),
        (
            "upgrade_ready_validators",
            "Validators that are ready for it",
            upgrade.map(|it| it.ready_now() as f64),
        ),
        ("upgrade_needed_validators", "Validators that must be", upgrade.map(|it| it.needed as f64)),
        ("upgrade_trial_items", "Items that this node has tried it on", tried(|it| it.items)),
        ("upgrade_trial_ledger_items", "Items that it has to try it on", tried(|it| it.total_items)),
        (
            "upgrade_trial_findings",
            "Failures and undeclared differences that it has found",
            tried(|it| it.findings),
        ),
        (
            "upgrade_shadow_blocks",
            "Blocks that it has repeated under the pending code",
            tried(|it| it.blocks),
        ),
        ("upgrade_shadow_skipped_blocks", "Blocks that it has skipped", tried(|it| it.skipped_blocks)),
        ("upgrade_shadow_calls", "Calls that it has compared", tried(|it| it.calls)),
        ("upgrade_shadow_skipped_calls", "Calls that it could not compare", tried(|it| it.skipped_calls)),
        (
            "migration_left_seconds",
            "Projected time to finish",
            status.migration.seconds_left.map(|it| it as f64),
        ),
        (
            "migration_left_min_seconds",
            "The shortest projection",
            status.migration.time_left.map(|it| it.min_seconds as f64),
        ),
        (
            "migration_left_max_seconds",
            "The longest projection",
            status.migration.time_left.map(|it| it.max_seconds as f64),
        ),
    ];
    register_gauges(registry, &gauges);
}

fn register_migration(registry: &mut Registry, status: &Status) {
    let progress = status.migration.progress;
    let phases = [Phase::None, Phase::Migrating, Phase::Paused, Phase::NeedsRepair, Phase::Finished];
    let phases = phases.map(|phase| (phase.to_string(), u64::from(phase == progress.phase)));
    registry.register("migration_phase", "1 for the current phase", labelled("phase", &phases));
    let items = [
        ("swept", progress.swept),
        ("on_access", progress.on_access),
        ("deleted", progress.deleted),
        ("parked", progress.parked),
        ("remaining", progress.remaining),
    ];
    let items = items.map(|(state, count)| (state.to_owned(), count));
    registry.register("migration_items", "What became of the old layout's items", labelled("state", &items));
    let migration = &status.migration;
    let limit = Vec::from_iter(migration.limited_by.map(|cause| (cause.to_string(), 1)));
    registry.register("migration_limited_by", "1 for what limits the pace", labelled("cause", &limit));
    let limiter = migration.held_by.zip(migration.held_by_name.as_ref()).map(|(key, name)| (key, name, 1));
    registry.register("migration_held_by", "1 for the validator that limits the pace", by_key(limiter));
    let staged = migration.staged.iter().map(|it| (it.identity, &it.name, it.steps));
    registry.register("migration_staged_steps", "How far each validator has staged", by_key(staged));
}

fn register_governance(registry: &mut Registry, status: &Status) {
    let change = status.rules.protocol_change.as_ref().filter(|change| change.ending.is_none());
    let gauges = [
        ("protocol", "The version of the node's own rules", Some(status.rules.protocol.into())),
        (
            "correction_calls_left",
            "Calls of a correction that have not run",
            status.correction.as_ref().map(|it| (it.terms.calls - it.done()) as f64),
        ),
        ("protocol_change_height", "The pending change's first block", change.map(|it| it.height as f64)),
    ];
    register_gauges(registry, &gauges);
    let reports = status
        .upgrade
        .iter()
        .flat_map(|it| &it.validators)
        .chain(change.iter().flat_map(|it| &it.not_ready))
        .chain(status.roster_change.iter().filter(|it| it.ending.is_none()).flat_map(|it| &it.not_ready));
    let not_ready = reports.filter(|it| !it.is_ready_now()).map(|it| (it.identity, &it.name, 1));
    registry.register(
        "validator_not_ready",
        "1 for each that is not ready for a pending change",
        by_key(not_ready),
    );
    let motion = status.motions.iter().take(1).flat_map(|it| &it.not_signed);
    let not_signed = motion.map(|it| (it.key, &it.name, 1));
    registry.register(
        "operator_not_signed",
        "1 for each that has not signed the most approved motion",
        by_key(not_signed),
    );
}

fn register_payments(registry: &mut Registry, Payments { now, before, .. }: &Payments) {
    let mut register = |name: &str, help: &str, figure: fn(&Flow) -> Option<f64>| {
        let family: Family<_, Gauge<f64, AtomicU64>> = Family::default();
        for (period, flow) in [("now", Some(now)), ("before", before.as_ref())] {
            if let Some(value) = flow.and_then(figure) {
                family.get_or_create(&[("period", period)]).set(value);
            }
        }
        registry.register(name, help, family);
    };
    register("calls_per_block", "Calls that a block ran", |it| Some(it.calls_per_block));
    register("calls_failed_per_block", "Those that failed", |it| Some(it.failed_per_block));
    register("calls_refused_per_block", "Calls that got a retryable refusal here", |it| it.refused_per_block);
    register("calls_held_back", "Calls that wait for more than their turn", |it| {
        it.held_back.map(|it| it as f64)
    });
    register("call_wait_seconds", "The median time from acceptance to finality", |it| {
        it.wait_ms.map(seconds)
    });
}

/// One series for each validator or operator.
fn by_key<'a>(
    values: impl IntoIterator<Item = (PublicKey, &'a String, u64)>,
) -> Family<[(&'static str, String); 2], Gauge<u64, AtomicU64>> {
    let family: Family<_, Gauge<u64, AtomicU64>> = Family::default();
    for (key, name, value) in values {
        family.get_or_create(&[("key", key.to_string()), ("name", name.clone())]).set(value);
    }
    family
}

fn register_gauges(registry: &mut Registry, gauges: &[(&str, &str, Option<f64>)]) {
    for &(name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
}

fn labelled(label: &'static str, values: &[(String, u64)]) -> Family<[(&'static str, String); 1], Gauge> {
    let family: Family<_, Gauge> = Family::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name.clone())]).set(i64::try_from(*value).unwrap_or(i64::MAX));
    }
    family
}

fn seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}
