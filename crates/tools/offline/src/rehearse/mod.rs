//! The live migration on a copy: the node's own block production and store, without the waits between blocks.

mod calls;
mod compared;
mod disk;
mod fit;
mod machine;
mod outlook;
mod pool;
mod report;
mod scheduled;
#[cfg(test)]
mod tests;
mod trial;
mod validator;
mod waits;
mod way_back;

pub(crate) use calls::{check_twins, twins};
pub use disk::{DiskOutlook, NamedDisk, OnDisk};
pub use fit::{Fit, Growth};
pub use report::{BlockCost, Outcomes, Reads, Rehearsal, Writes};
pub use scheduled::Scheduled;
pub use trial::TrialOutlook;
pub use waits::Wait;
pub use way_back::{Returned, unchecked_return};

use crate::{
    Change, Converted, Error, Money, Overruled, Totals,
    compare::{self, Comparison, INTENT, Invariants, Review, Rules, Sides, Terms},
    folder::Folder,
    ledger::{
        large::large_accounts,
        leash::{Gait, Lead, leash},
        parallel::beside,
        parts::Rider,
        reader::Logic,
        scan::ledger_items,
    },
    meter::Meter,
    migrate::{
        reference::{self, Reference},
        totals::{Sums, Supplies},
    },
    remote::{Blocks, Remote, Unusable},
    report::Spread,
    traffic::{
        STANDARD_RATE,
        script::{self, Step},
    },
};
use calls::{Calls, Sample};
use compared::Compared;
use outlook::{Outlook, Slot};
use pool::Pool;
use std::{
    fs::File,
    mem::take,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_chain::{History, Retention, Snapshot, Source};
use stepwise_engine::State;
use stepwise_state::{Store, TOLERATED_PERCENT, Writing};
use stepwise_types::{
    Genesis, Header, Params, Phase, Protocol,
    capacity::DEFAULT_CORES,
    governance::{Ceiling, Mode},
};
use validator::{Peaks, Validator, unpacked_bytes};

/// The highest rate of transfers. No block holds a slot's worth of more.
const MAX_RATE: u64 = 100_000;

/// The blocks of traffic for code that converts nothing.
const LOGIC_ONLY_BLOCKS: usize = 10;

/// The kind of change that a conversion is if the chain would not use it.
const UNUSED_CONVERSION: &str = "unused-conversion";

/// The same for traffic of which most calls fail.
const FAILING_TRAFFIC: &str = "failing-traffic";

/// What no rehearsal covers.
const UNTRIED: &str = "calls that are in neither the traffic, a script nor an example";

/// What only a provisional one covers.
const NO_RETURN: &str = "the way back, which --provisional rehearses";

/// Consensus's folder was measured at 8 to 24 times the size of a block.
const CONSENSUS_BLOCKS: u64 = 24;

/// The block time where nobody names one, as for a genesis folder.
pub const DEFAULT_BLOCK_TIME: Duration = Duration::from_secs(6);

/// The settings of [`rehearse`].
#[derive(Clone, clap::Args)]
pub struct RehearseOptions {
    /// Transfers a second, with a tenth as many hold operations
    #[arg(long, value_name = "R", default_value_t = STANDARD_RATE)]
    pub rate: u64,
    /// Seeds that traffic
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Use the calls that this node finalized after the snapshot, for as long as there are any
    #[arg(long, value_name = "URL", value_parser = node)]
    pub recorded: Option<Arc<dyn Source>>,
    /// Also play these calls and queries, as `load --script` takes them. No private key is needed
    #[arg(long, value_name = "FILE")]
    pub script: Option<PathBuf>,
    /// The cores of the validator to stand in for [default: the chain's --cores; all for a genesis folder]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// The time between blocks [default: the chain's, or 6s for a genesis folder]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub block_time: Option<Duration>,
    /// Wait out idle time too. It takes as long as the live migration, and loads the disk as that would
    #[arg(long)]
    pub real_time: bool,
    /// Enact the module as a provisional upgrade, and afterwards rehearse the return from it
    #[arg(long)]
    pub provisional: bool,
    /// A kind of change that the upgrade is meant to bring, as the report names it. Repeat it for each
    #[arg(long = "accept", value_name = "KIND")]
    pub accepted: Vec<String>,
    /// Where to keep scratch files, whose size it says at the start [default: beside the snapshot]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// The disk for which to predict.
    #[command(flatten)]
    pub disk: NamedDisk,
    /// Bounds each block's sweep.
    #[arg(skip)]
    pub ceiling: Ceiling,
}

fn node(url: &str) -> Result<Arc<dyn Source>, stepwise_client::Error> {
    Ok(Arc::new(stepwise_client::Client::new(url)?))
}

/// Enacts `code` on a copy of a snapshot and migrates it under traffic. A failed check is in the
/// report, and an error means that the rehearsal could not run. With recorded traffic, the caller must
/// be in a tokio runtime's context, on a thread that may block.
pub fn rehearse(snapshot: &Path, code: &[u8], options: &RehearseOptions) -> Result<Rehearsal, Error> {
    let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
    Logic::of(snapshot.state())?.upgraded(crate::compile(code)?)?;
    let threads = options.threads.unwrap_or_else(|| validator_cores(snapshot.genesis()));
    let params = params(snapshot.state(), options, threads)?;
    let old = snapshot.state();
    let mode = Mode::forward(options.provisional);
    let enacting =
        |state: &State| state.rehearsal_as(code, mode, options.ceiling, params)?.map_err(Error::Refused);
    let logic = Logic::of_next_block(&enacting(old)?)?;
    let room = reference::room_to_replay(&snapshot) + unpacked_bytes(snapshot.store());
    let room = room + reference::room_to_convert(old.tree(), &logic)?;
    let scratch = Folder::beside(&snapshot, options.scratch.as_deref(), room)?;
    let forks = reference::fork(&snapshot, &scratch, "calls", Writing::Least)?.store;
    let sides = Sides {
        states: [old.unhindered(params)?, enacting(&old.with_tree(forks.latest().0))?],
        time_ms: old.header().time_ms,
    };
    let enacted = sides.after_a_block()?.states;
    let terms =
        Terms::between(&enacted[0], &enacted[1], None, &options.accepted, compare::Direction::Forward)?;
    let script = read_script(options, &enacted)?;
    let history = History::open(scratch.disk("history")?, Retention::default())?;

    let large = large_accounts(old.tree())?;
    let (mut comparison, rules) =
        (Comparison::accepting(&terms.accepted), Rules { terms: &terms, logic: &logic, large: &large });
    let (before, (lead, leash)) = (enacting(old)?, leash(old.tree(), &logic, Gait::InTurns)?);
    let compare = || {
        // The blocks wait for it until it is dropped.
        let leash = leash;
        let build = |rider: &Rider| Reference::build(&before, before.tree(), &logic, &scratch, Some(rider));
        comparison.every_record(&terms, (enacted.each_ref(), &scratch), Some(&leash), build)
    };
    let run = || {
        let live =
            run_live(&snapshot, (params, threads), enacting, (options, &script), lead, &scratch, &history)?;
        scratch.remove("live")?;
        Ok::<_, Error>((live, Review::of(&compare::code(old, &old.system().code_hash)?, code)?))
    };
    // If the blocks fail, so does the comparison, and theirs is the cause.
    let (built, ran) = beside(|| Ok(compare()), || Ok(run()))?;
    let (
        (
            Live { last, supplies, costs, sample, mut pool, peaks, slots, fit, later_blocks, returned },
            mut review,
        ),
        built,
    ) = (ran?, built?);
    let were_kept = compare::keeps_invariants(&comparison.changes);
    let (Sample { recorded, of_strangers, .. }, sampled) = (&sample, sample.calls.len() as u64);
    let mut outcomes = Outcomes { sampled, recorded: *recorded, compared: 0, of_strangers: *of_strangers };
    let suspects =
        comparison.first_accounts.values().chain(built.1.failing.listed.iter().map(|it| &it.account));
    let trial =
        TrialOutlook::of([&old.unhindered(params)?, &before], built.1.weight, suspects, &sample.calls)?;
    let played;
    let finished = (built.1.failing.count == 0).then(|| built.0.tree());
    let compared = Compared { sides, enacted: &enacted[1], store: &forks, finished };
    (outcomes.compared, played, pool.scheduled.uncompared) =
        compared.run(&mut comparison, rules, sample.calls, &script)?;
    pool.traps.merge(played.traps.clone());
    // An author's own list excuses no example that fails or is missing.
    review.problems.retain(|problem| {
        let accepted = stepwise_inspect::accepts(&options.accepted, &problem.kind);
        comparison.changes.entry(problem.kind.clone()).or_insert(Change { count: 1, accepted }).accepted =
            accepted;
        !accepted
    });
    let Offline { conversion, at_finish, disagreement } =
        run_offline(&before, rules, (&last, later_blocks), &history, built, (&mut comparison, were_kept))?;
    let ends = [&Supplies::of(old)?, &supplies];
    let money = at_finish.map(|after| {
        Money::between(Totals { before: conversion.totals.after.clone(), after }, ends, &logic.current)
    });
    let overruled = Overruled::of(old, &logic.current)?;
    let (exact, inexact): (Vec<_>, Vec<_>) =
        money.iter().flat_map(Money::unexplained).partition(|it| it.is_exact);
    let kinds = exact.iter().map(|change| (format!("total.{}", change.asset), change.to_string()));
    let kinds =
        kinds.chain(overruled.as_ref().and_then(Overruled::problem).map(|it| (UNUSED_CONVERSION.into(), it)));
    // Recorded calls that fail are a chain's true load.
    let idle = pool.idle_traffic().filter(|_| options.rate > 0);
    let kinds = kinds.chain(idle.map(|it| (FAILING_TRAFFIC.into(), it)));
    let kinds = kinds.chain(pool.waits.problem().map(|it| (waits::WAITS_FOR_REGISTER.into(), it)));
    let demands = Vec::from_iter(slots.iter().map(|slot| slot.demand));
    let ledger = (old.tree(), before.growth()?);
    let disk = DiskOutlook::of(&demands, peaks.staged_bytes, ledger, params.block_time(), options.disk);
    let kinds = kinds.chain(disk.problem().map(|it| (disk::SLOW_DISK.into(), it)));
    let crowded = fit.as_ref().and_then(|fit| fit.problem().or_else(|| fit::undrained(pool.backlog())));
    let kinds = kinds.chain(crowded.map(|it| (fit::OVER_CAPACITY.into(), it)));
    let kinds = kinds.chain(fit::queued(&slots).map(|it| (fit::QUEUED_PAYMENTS.into(), it)));
    let unaccepted =
        Vec::from_iter(kinds.filter_map(|(kind, it)| (!comparison.count(kind, 1)).then_some(it)));

    let (is_finished, budget_ms) = (!last.migration.phase.is_open(), params.budget_ms as f64);
    let peak_disk_bytes = peaks.disk_bytes + running_bytes(&snapshot, &peaks);
    let lengths = costs.iter().map(|cost| cost.total_ms.max(params.block_time_ms as f64));
    let migration_seconds = lengths.sum::<f64>() / 1000.0;
    let Outlook { headroom, planning_seconds, bad_day_seconds, planning_traffic_percent, warnings } =
        Outlook::of(&slots, &params);
    let untried = (pool.writes.submitted == 0)
        .then(|| "there was no traffic, so the blocks' times are those of the migration alone".to_owned());
    let worst = costs.iter().max_by(|a, b| a.total_ms.total_cmp(&b.total_ms));
    let has_parked = comparison.has_parked;
    let gaps =
        [outcomes.problem(options, has_parked), pool.scheduled.gap(has_parked), comparison.unexplained_gap()];
    let report = Rehearsal {
        passed: false,
        problems: Vec::new(),
        warnings: (warnings.into_iter().chain(untried).chain(comparison.warnings()))
            .chain(fit.as_ref().and_then(Fit::warning))
            .chain(outcomes.warnings())
            .chain(played.warnings())
            .chain(overruled.as_ref().and_then(Overruled::warning))
            .chain(inexact.iter().map(ToString::to_string))
            .collect(),
        not_covered: (review.not_covered.iter().cloned().chain(comparison.not_covered(&terms)))
            .chain((logic.current.manifest().reverts && !options.provisional).then(|| NO_RETURN.to_owned()))
            .chain(pool.scheduled.not_covered())
            .chain([INTENT, UNTRIED].map(str::to_owned))
            .collect(),
        code_hash: logic.current.hash(),
        threads: threads.get(),
        block_time_ms: params.block_time_ms,
        budget_ms: params.budget_ms,
        trial,
        enactment_height: old.height() + 1,
        finish_height: is_finished.then_some(last.height),
        blocks: costs.len() as u64,
        migration_seconds,
        planning_seconds: planning_seconds.max(migration_seconds),
        bad_day_seconds: bad_day_seconds.max(migration_seconds),
        planning_traffic_percent,
        headroom,
        work_seconds: costs.iter().map(|cost| cost.total_ms + cost.staging_ms).sum::<f64>().round() / 1000.0,
        items: last.migration,
        block_ms: Spread::of(costs.iter().map(|cost| cost.total_ms).collect()).unwrap_or_default(),
        over_budget_blocks: costs.iter().filter(|cost| cost.total_ms > budget_ms).count() as u64,
        worst_block: worst.cloned().unwrap_or_default(),
        ceiling_to_propose: ceiling(&costs, budget_ms),
        longest_wait: pool.waits.longest,
        writes: pool.writes,
        scheduled: pool.scheduled,
        fit,
        reads: Reads {
            checked: comparison.checked,
            wrong: comparison.answers.count,
            refused: comparison.refused,
        },
        outcomes,
        script: options.script.is_some().then_some(played),
        review,
        records_compared: comparison.records,
        different_fields: comparison.fields,
        broken_invariants: comparison.invariants,
        different_answers: comparison.answers,
        different_rows: comparison.rows,
        different_outcomes: comparison.outcomes,
        changes: comparison.changes,
        added_fields: comparison.added_fields,
        money,
        overruled,
        traps: pool.traps,
        conversion,
        offline_root_matches: is_finished && disagreement.is_none(),
        ledger_root: is_finished.then_some(last.ledger_root),
        peak_rss_bytes: peaks.rss_bytes,
        disk_bytes_before: snapshot.store().disk_bytes(),
        peak_disk_bytes,
        disk,
        costs,
        returned,
    };
    let uncompared = Vec::from_iter(gaps.into_iter().flatten());
    let problems = [unaccepted, report::problems(&report, disagreement), uncompared].concat();
    Ok(Rehearsal { passed: problems.is_empty(), problems, ..report })
}

/// The lines of the script, if there is one. `enacted` is the snapshot under the old and the new code.
fn read_script(options: &RehearseOptions, enacted: &[State; 2]) -> Result<Vec<Step>, Error> {
    let Some(path) = &options.script else { return Ok(Vec::new()) };
    let (file, old) =
        (File::open(path).map_err(Error::io(format!("cannot open {}", path.display())))?, &enacted[0]);
    let rate = if options.rate == 0 { STANDARD_RATE } else { options.rate };
    let steps =
        script::read(file, old.members().first().copied(), rate, |account| script::owner_in(old, account))?;
    compare::script::check(enacted.each_ref(), &steps).map(|()| steps)
}

/// What a running validator holds beyond a fresh copy: the dead pages that its store tolerates, and
/// consensus's recent blocks.
fn running_bytes(snapshot: &Snapshot, peaks: &Peaks) -> u64 {
    snapshot.store().live_bytes() * TOLERATED_PERCENT / 100 + peaks.block_bytes * CONSENSUS_BLOCKS
}

/// A block's first weight limit is the budget of each core of the smallest validator. A genesis folder has none.
fn validator_cores(genesis: &Genesis) -> NonZeroUsize {
    let here = all_cores();
    let Params { block_weight, budget_ms, .. } = genesis.params;
    let cores = NonZeroUsize::new(block_weight.div_ceil(budget_ms.saturating_mul(1_000_000).max(1)) as usize);
    cores.filter(|_| !genesis.validators.is_empty()).map_or(here, |cores| cores.min(here))
}

/// The chain's own timing and limits, unless there is no chain yet or the caller sets others.
fn params(state: &State, options: &RehearseOptions, threads: NonZeroUsize) -> Result<Params, Error> {
    if options.rate > MAX_RATE {
        return Err(Error::Refused(format!("the rate must be at most {MAX_RATE} transfers a second")));
    }
    let is_adopted = !state.genesis_document().validators.is_empty();
    match options.block_time.or((!is_adopted).then_some(DEFAULT_BLOCK_TIME)) {
        None => Ok(Params { block_weight: state.system().block_weight, ..*state.params() }),
        Some(time) if (Duration::from_millis(50)..=Duration::from_secs(60)).contains(&time) => {
            let Params { protocol, cached_bytes, .. } = *state.params();
            let protocol = if is_adopted { protocol } else { Protocol::newest() };
            Ok(Params { protocol, cached_bytes, ..Params::for_devnet(time, threads.get() as u64) })
        }
        Some(_) => Err(Error::Refused("the block time must be from 50ms to 60s".to_owned())),
    }
}

/// The capacity that the traffic must fit. A genesis folder gets the default, unless the caller names its validators' cores.
fn capacity(snapshot: &Snapshot, options: &RehearseOptions, params: &Params) -> u64 {
    if snapshot.genesis().validators.is_empty() {
        let cores = options.threads.map_or(DEFAULT_CORES, |threads| threads.get() as u64);
        return Params::for_devnet(params.block_time(), cores).capacity();
    }
    let state = snapshot.state();
    let coming = state.system().capacity.change.as_ref().filter(|it| it.is_pending());
    coming.map_or(u64::MAX, |it| it.to.capacity).min(state.capacity())
}

/// What the blocks of a rehearsal left.
struct Live {
    last: Header,
    supplies: Supplies,
    costs: Vec<BlockCost>,
    sample: Sample,
    pool: Pool,
    peaks: Peaks,
    slots: Vec<Slot>,
    fit: Option<Fit>,
    /// The blocks that followed `last`.
    later_blocks: u64,
    returned: Option<Returned>,
}

/// Runs blocks on a copy until the sweep has nothing more to do. The comparison follows that on the `lead`.
fn run_live(
    snapshot: &Snapshot,
    (params, threads): (Params, NonZeroUsize),
    enacting: impl Fn(&State) -> Result<State, Error>,
    (options, script): (&RehearseOptions, &[Step]),
    mut lead: Lead,
    scratch: &Folder,
    history: &History,
) -> Result<Live, Error> {
    let live = reference::fork(snapshot, scratch, "live", Writing::LikeNode)?;
    let store = live.store.clone();
    let old = snapshot.state_in(&store, snapshot.genesis())?;
    let recorded = options.recorded.clone().map(|node| recorded(node, snapshot, &store)).transpose()?;
    let mut validator = Validator::new(old.unhindered(params)?, live, history.clone())?;
    validator.pool.accepted.clone_from(&options.accepted);
    let mut calls = Calls::new(snapshot.state(), recorded, options.rate, options.seed, params.block_time_ms)?;
    calls.add_script(script, old.height() + 1, params.block_time_ms);
    let (first, earlier) = (old.height() + 1, old.system().progress());
    let (mut costs, mut arriving) = (Vec::new(), calls.arriving(first)?);

    let cores = thread_pool(threads)?;
    lead.wait();
    cores.install(|| validator.warm_up(arriving.clone()))?;
    validator.lead = Some(lead);
    validator.start(enacting(&snapshot.state_in(&store, snapshot.genesis())?)?)?;
    let meter = Meter::new("migrating", ledger_items(old.tree()), "items");
    // A held state would keep the old layout's pages on disk.
    drop(old);
    loop {
        costs.push(cores.install(|| validator.block(arriving, options.real_time))?);
        let last = validator.state.header().clone();
        meter.set(last.migration.done() + last.migration.parked);
        let is_over = last.migration != earlier || costs.len() >= LOGIC_ONLY_BLOCKS;
        if last.migration.phase != Phase::Migrating && is_over {
            let supplies = Supplies::of(&validator.state)?;
            scheduled::run(&mut validator, &mut calls, &cores, options.real_time)?;
            let (mut later_blocks, mut fit) = (validator.pool.scheduled.blocks, None);
            if !last.migration.phase.is_open() {
                later_blocks += fit::drain(&mut validator, &mut calls, &cores, options.real_time)?;
                fit = cores.install(|| {
                    Fit::of(
                        &validator.state,
                        &mut calls,
                        &validator.pool.usage,
                        capacity(snapshot, options, &params),
                    )
                })?;
            }
            let (pool, peaks, slots) =
                (take(&mut validator.pool), take(&mut validator.peaks), take(&mut validator.slots));
            let lead = validator.lead.take();
            let go_back = || way_back::rehearse(validator, &mut calls, &cores, options, scratch);
            let returned = options.provisional.then(go_back).transpose()?;
            lead.into_iter().for_each(Lead::release);
            return Ok(Live {
                last,
                supplies,
                costs,
                sample: calls.into_sample(first)?,
                pool,
                peaks,
                slots,
                fit,
                later_blocks,
                returned,
            });
        }
        arriving = calls.arriving(last.height + 1)?;
    }
}

pub(crate) fn all_cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub(crate) fn thread_pool(threads: NonZeroUsize) -> Result<rayon::ThreadPool, Error> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.get()).build();
    pool.map_err(|error| Error::Fault(format!("cannot start threads: {error}")))
}

/// The blocks that the snapshot's chain finalized after it.
fn recorded(node: Arc<dyn Source>, snapshot: &Snapshot, copy: &Store) -> Result<Blocks, Error> {
    let remote = Remote::connect(vec![node], None)?;
    remote.check_origin(snapshot).map_err(Unusable::into_error)?;
    Ok(remote.blocks(snapshot.state_in(copy, remote.genesis())?.header().clone()))
}

/// What the offline reference makes of a rehearsal.
struct Offline {
    conversion: Converted,
    /// Its money after the last block, if it got there.
    at_finish: Option<Sums>,
    /// How it differs from the blocks.
    disagreement: Option<String>,
}

/// Replays the rehearsal's calls on the reference, up to `last` and for `more` blocks. The result must keep the invariants.
fn run_offline(
    before: &State,
    Rules { logic, terms, .. }: Rules,
    (last, more): (&Header, u64),
    history: &History,
    (mut reference, conversion): (Reference, Converted),
    (comparison, were_kept): (&mut Comparison, bool),
) -> Result<Offline, Error> {
    if last.migration.phase.is_open() {
        return Ok(Offline { conversion, at_finish: None, disagreement: None });
    }
    let (meter, mut at_finish) = (Meter::replaying(last.height + more - before.height()), None);
    for height in before.height() + 1..=last.height + more {
        let block =
            history.block(height)?.ok_or_else(|| Error::Fault(format!("block {height} is missing")))?;
        let mut disagreement = reference.apply(&block, &logic.current)?.err();
        if disagreement.is_none() && [last.height, last.height + more].contains(&height) {
            let of = Invariants {
                tree: reference.tree(),
                logic,
                description: terms.new.as_ref(),
                when: " after the traffic",
            };
            let (root, money) = match height == last.height + more {
                true => comparison.every_invariant_and_recount(of, &reference, were_kept)?,
                false => reference.recount(logic)?,
            };
            let live = block.header.ledger_root;
            disagreement = (root != live).then(|| format!("the offline root is {root}, not {live}"));
            at_finish.get_or_insert(money);
        }
        if disagreement.is_some() {
            return Ok(Offline { conversion, at_finish, disagreement });
        }
        meter.add(1);
    }
    Ok(Offline { conversion, at_finish, disagreement: None })
}

/// The most steps of any block that kept the budget, and fewer than those of any that did not.
fn ceiling(costs: &[BlockCost], budget_ms: f64) -> Ceiling {
    let steps = |kept: bool| {
        costs.iter().filter(move |cost| (cost.total_ms <= budget_ms) == kept).map(|cost| cost.steps)
    };
    let below_overrun = steps(false).min().map_or(u32::MAX, |steps| steps.saturating_sub(1));
    let most = steps(true).max().unwrap_or(0).min(below_overrun).max(1);
    Ceiling { steps: costs.iter().any(|cost| cost.steps > 0).then_some(most), items: None }
}
