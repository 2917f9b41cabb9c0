//! The main job itself, which `demo` does alone and `chaos` with faults beside it.

use super::{
    Options,
    currency::{self, SecondCurrency},
};
use crate::{
    blocking,
    load::{Load, ProgressLine, Setup, Tip, Traffic},
    network::{Devnet, Lifetime, Plan, Processes},
    record::Recorder,
    report::{Check, Report},
};
use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join;
use indicatif::HumanCount;
use parking_lot::Mutex;
use std::{path::Path, sync::Arc, time::Duration};
use stepwise_chain::Snapshot;
use stepwise_client::{governance, keys};
use stepwise_engine::{Runtimes, State};
use stepwise_offline::{MARROW_V2, Recipe, VerifyOptions};
use stepwise_types::{Header, Height, Phase, SecretKey, governance::Ceiling};
use tokio::sync::watch::Receiver;

/// Blocks of traffic in both currencies before the run may end.
const CLOSING_BLOCKS: u64 = 3;

/// What a run uses where its options are silent.
pub(crate) struct Size {
    pub accounts: u64,
    pub rate: u64,
    pub block_time: Duration,
}

/// Everything that is made before the nodes start.
pub(crate) struct Stage {
    pub devnet: Devnet,
    pub opening: State,
    pub traffic: Traffic,
    pub notes: Vec<String>,
    keys: Vec<SecretKey>,
    code: Vec<u8>,
    /// Only in the upgrade to `marrow-v2`.
    currency: Option<SecondCurrency>,
    keep: bool,
}

/// What work beside the main job can reach.
pub(crate) struct Scene<'a> {
    pub devnet: &'a Devnet,
    pub processes: &'a Mutex<Processes>,
    pub tips: Receiver<Tip>,
    /// The highest block that a node has shown.
    pub shown_by: &'a dyn Fn(usize) -> Height,
    pub recorder: Recorder,
    pub line: &'a ProgressLine,
}

impl Stage {
    pub async fn set(dir: &Path, options: &Options, defaults: Size) -> Result<Self> {
        let (dir, Options { plan, accounts, profile, seed, rate, keep, code, .. }) =
            (dir.to_owned(), options.clone());
        let (rate, block_time) =
            (rate.unwrap_or(defaults.rate), plan.block_time.unwrap_or(defaults.block_time));
        let recipe = Recipe { profile, accounts: accounts.unwrap_or(defaults.accounts), seed };
        // Unless the blocks' size is chosen, they hold twice the traffic.
        let wanted = rate
            .saturating_mul(2)
            .min(*stepwise_types::capacity::capacities(block_time.as_millis() as u64).end());
        let is_small = plan.cores.is_none() && plan.params(block_time)?.capacity() < wanted;
        let capacity = plan.capacity.or(is_small.then_some(wanted));
        let plan = Plan { recipe: Some(recipe), block_time: Some(block_time), capacity, ..plan };
        blocking(move || {
            let devnet = Devnet::create(&dir, &plan)?;
            let opening = Snapshot::open(&devnet.genesis, Runtimes::default())?.state().clone();
            let keys = keys::read_folder(&devnet.keys)?;
            let traffic = Traffic::new(&opening, keys.iter().map(SecretKey::public).collect(), rate, seed)?;
            let currency = code.is_none().then(|| SecondCurrency::new(keys[0].public(), traffic.owned(), rate, seed));
            let code = match code {
                Some(path) => stepwise_admin::files::read_code(&path)?,
                None if matches!(traffic, Traffic::Own(_)) => bail!("the ledger is not Marrow, so give its next version as --code"),
                None => MARROW_V2.to_vec(),
            };
            ensure!(
                stepwise_vm::check(&code)?.converts_from == Some(opening.system().layout),
                "the module does not convert from the genesis folder's layout, so there is no migration to show"
            );
            let mut notes = vec![setting(devnet.nodes.len(), rate, block_time)?];
            notes.extend(traffic.caveat());
            Ok(Self { devnet, opening, traffic, notes, keys, code, currency, keep })
        })
        .await
    }

    pub async fn start(&mut self, program: &Path) -> Result<Processes> {
        self.notes.iter().for_each(|note| eprintln!("{note}"));
        self.devnet.start(program, Lifetime::Attached).await
    }

    /// Does the main job on started nodes, and `beside` at the same time. Then it judges and verifies.
    pub async fn perform(
        self,
        processes: Processes,
        items_per_block: Option<u64>,
        beside: impl AsyncFnOnce(Scene<'_>) -> Result<()>,
    ) -> Result<Report> {
        let Self { devnet, opening, traffic, notes, keys, code, currency, keep } = self;
        let adds_currency = currency.is_some();
        let (giant, record) = (Some(traffic.giant().to_owned()), devnet.dir().join("record.jsonl"));
        let mut load = Load::start(Setup { nodes: devnet.clients()?, keys, opening, giant, record }).await?;
        let line = load.show_progress();
        line.say(format_args!("Traffic is flowing. Watch it at {}", devnet.nodes[0].api));
        load.play(traffic);

        let (processes, tips, recorder) = (Mutex::new(processes), load.tip(), load.recorder());
        let shown_by = &load.floors();
        let beside =
            beside(Scene { devnet: &devnet, processes: &processes, tips, shown_by, recorder, line: &line });
        let ceiling = Ceiling { items: items_per_block, steps: None };
        let trouble = tokio::select! {
            result = try_join(upgrade(&devnet, &mut load, &line, ceiling, (&code, currency)), beside) => result.err(),
            error = first_death(&devnet, &processes) => Some(error),
        };
        line.say("Waiting for the last transactions, then checking every answer against the books");
        drop(line);
        let mut report = load.finish(trouble, std::future::pending()).await?;
        report.notes.splice(0..0, notes);
        demand_everything(&mut report, adds_currency);
        let mut processes = processes.into_inner();
        if let Err(error) = processes.check_alive(&devnet.nodes) {
            report.fail(Check::Coverage, error);
        }
        if report.finish_height.is_some() {
            verify(&devnet, processes, keep, &mut report).await;
        }
        if !keep {
            (0..devnet.nodes.len()).for_each(|node| drop(devnet.reboot(node)));
        }
        Ok(report)
    }
}

/// From the proposal until the migration has finished and both currencies have flowed.
async fn upgrade(
    devnet: &Devnet,
    load: &mut Load,
    line: &ProgressLine,
    ceiling: Ceiling,
    (code, currency): (&[u8], Option<SecondCurrency>),
) -> Result<()> {
    let nodes = devnet.connect()?;
    let terms = load.during(devnet.upgrade(&nodes, code, ceiling, false, Default::default())).await??;
    line.say(format_args!(
        "The operators authorized {} for height {}, and it is uploaded",
        terms.code_hash, terms.height
    ));
    load.during(governance::await_ready(&nodes, terms.code_hash)).await??;
    line.say("A quorum of validators has compiled it and is ready");
    let header = reach(load, |header| header.height >= terms.height).await?;
    ensure!(header.code_hash == terms.code_hash, "the upgrade was not enacted at height {}", terms.height);
    let name = if currency.is_some() { "v2" } else { "the new code" };
    line.say(format_args!("Enacted at height {}: {name} runs, and the migration has begun", terms.height));

    if let Some(currency) = currency {
        let operators = devnet.operator_keys()?;
        let nodes = nodes.renewed();
        let adding = governance::decide(&nodes, currency.creation(), &operators);
        let decision = load.during(adding).await?.context("cannot add a currency")?;
        line.say(format_args!(
            "Added {} at height {}. Issuing, transferring and holding it",
            currency::CODE,
            decision.height
        ));
        let issued = load.play(currency.issuance().into_iter());
        load.during(issued).await???;
        load.play(currency);
    }

    let closing = load.tip().borrow().header.height + CLOSING_BLOCKS;
    let header = reach(load, |header| header.migration.phase != Phase::Migrating).await?;
    if header.migration.phase != Phase::Finished {
        bail!(
            "the migration is in phase {}, with {} items parked",
            header.migration.phase,
            header.migration.parked
        );
    }
    line.say("The migration has finished");
    reach(load, |later| later.height >= closing.max(header.height + 1)).await.map(drop)
}

async fn reach(load: &mut Load, wanted: impl Fn(&Header) -> bool) -> Result<Header> {
    let mut tips = load.tip();
    load.during(async { Ok(tips.wait_for(|tip| wanted(&tip.header)).await?.header.clone()) }).await?
}

async fn first_death(devnet: &Devnet, processes: &Mutex<Processes>) -> anyhow::Error {
    loop {
        if let Err(error) = processes.lock().check_alive(&devnet.nodes) {
            return error;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

pub fn demand_none(count: u64, what: &str, report: &mut Report) {
    if count > 0 {
        report.fail(Check::Coverage, format!("{count} {what}"));
    }
}

/// The whole job must be done and checked, with or without faults.
fn demand_everything(report: &mut Report, adds_currency: bool) {
    let (writes, reads) = (report.writes, report.reads);
    demand_none(writes.never_accepted + writes.set_aside, "transactions never ran", report);
    demand_none(writes.unchecked + reads.unchecked, "answers could not be checked", report);
    if report.finish_height.is_none() {
        report.fail(Check::Coverage, "the migration did not finish");
    } else if adds_currency && report.other_currency_writes == 0 {
        report.fail(Check::Coverage, "no transaction in the second currency took effect");
    }
}

/// Migrates the genesis offline, replays the blocks of one node, and compares the roots.
async fn verify(devnet: &Devnet, mut processes: Processes, keep: bool, report: &mut Report) {
    eprintln!("Verifying against the offline migration");
    let audit = async {
        // One node is enough to serve the blocks, and the audit needs the others' disk and cores.
        processes.kill(|node| node > 0);
        for node in devnet.nodes.iter().skip(1).filter(|_| !keep) {
            std::fs::remove_dir_all(&node.home)?;
        }
        let source = Arc::new(devnet.clients()?.swap_remove(0));
        let options = VerifyOptions {
            scratch: Some(devnet.dir().to_owned()),
            chain_id: Some(devnet.chain_id),
            ..Default::default()
        };
        anyhow::Ok(stepwise_offline::verify(&devnet.genesis, vec![source], &options).await?)
    };
    match audit.await {
        Ok(audit) => {
            let matches = audit.offline_root_matches && audit.ledger_root == report.ledger_root;
            report.offline_root_matches = Some(matches);
            audit.problems.iter().for_each(|problem| report.fail(Check::Migration, problem));
            if !matches || !audit.passed {
                report.fail(Check::Migration, "the offline migration does not confirm the live one");
            }
        }
        Err(error) => report.fail(Check::Coverage, format!("the offline migration could not run: {error:#}")),
    }
}

fn setting(validators: usize, rate: u64, block_time: Duration) -> Result<String> {
    let (cores, rate) = (std::thread::available_parallelism()?, HumanCount(rate));
    Ok(format!(
        "{validators} validators, {} blocks, {rate} signed transfers a second. Each validator is a process with its own \
         synced state; they and the load share one machine ({cores} cores), one disk and loopback.",
        humantime::format_duration(block_time)
    ))
}
