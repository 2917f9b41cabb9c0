//! Times a validator's trial of a module on a snapshot: the full trial, and the shadow run of standard blocks.
//!
//! As on a node, each block is committed before it is repeated, so its parent is no longer the store's latest state.

use clap::Parser;
use std::{
    collections::VecDeque,
    error::Error,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_chain::Snapshot;
use stepwise_engine::{Runtimes, State};
use stepwise_offline::traffic::{SAMPLE_ACCOUNTS, Traffic};
use stepwise_state::{OsDisk, Store};
use stepwise_trial::{Log, Trial};
use stepwise_types::{Nonce, Params, Transaction, governance::Ceiling};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Six seconds of standard traffic.
const CALLS: u128 = 19_800;

/// Blocks before the upload, which warm the caches and open as many holds as the traffic keeps open.
const BLOCKS_BEFORE: usize = 6;

/// The blocks between the upload and H, which no run reaches.
const NOTICE: u64 = 1000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Parser)]
struct Options {
    snapshot: PathBuf,
    code: PathBuf,
    scratch: PathBuf,
    /// The blocks to repeat.
    #[arg(long, default_value_t = 6)]
    blocks: usize,
    /// A block is repeated once so many later ones are committed.
    #[arg(long, default_value_t = 0)]
    behind: usize,
    /// Run the full trial first.
    #[arg(long)]
    full: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() -> Result<()> {
    let options = Options::parse();
    // Profiles then show the trial apart from the blocks.
    let trial_threads = rayon::ThreadPoolBuilder::new().thread_name(|_| "trial".to_owned()).build()?;
    let snapshot = Snapshot::open(&options.snapshot, Runtimes::default())?;
    let scratch = tempfile::tempdir_in(&options.scratch)?;
    let disk = Arc::new(OsDisk::new(scratch.path()));
    snapshot.store().copy_to(disk.clone())?;
    let store = Store::open(disk)?;
    let params = Params::for_devnet(Duration::from_secs(6), 2);
    let mut state = snapshot.state_in(&store, snapshot.genesis())?.unhindered(params)?;
    let mut unloaded = Some(Vec::new());
    while let Some(from) = unloaded {
        unloaded = state.tree().load_headers(&from)?;
    }
    let traffic = Traffic::lazily_over(snapshot.state(), options.seed, SAMPLE_ACCOUNTS, Box::new(|_| true))?;
    let mut traffic = traffic.ok_or("the snapshot has no accounts")?;
    let mut next_block = |state: &mut State| {
        let (calls, start) = (standard_calls(state, &mut traffic), processor_seconds()?);
        let made = state.draft()?.propose(0, state.header().time_ms + 1, Vec::new(), calls, &|| true)?;
        store.commit_unsynced(made.applied.state.tree(), &[])?;
        let spent = processor_seconds()? - start;
        store.checkpoint()?;
        let parent = std::mem::replace(state, made.applied.state);
        Result::Ok((parent, made.block, made.applied.receipts.postings, spent))
    };
    for _ in 0..BLOCKS_BEFORE {
        next_block(&mut state)?;
    }

    state = state.rehearsal(&fs::read(&options.code)?, Ceiling::default(), params)??.with_notice(NOTICE);
    state.compile_ahead()?;
    let mut trial = Trial::resume(&state, Log::new(state.system().pending.as_ref().ok_or("no upgrade")?))?;
    if options.full {
        trial_threads.install(|| full_trial(&mut trial, &state))?;
    }
    let (mut waiting, mut totals) = (VecDeque::new(), [0.0; 2]);
    for _ in 0..options.blocks {
        while waiting.len() <= options.behind {
            waiting.push_back(next_block(&mut state)?);
        }
        let (parent, block, postings, of_block) = waiting.pop_front().expect("one was added");
        let (calls, before, start) = (block.body.transactions.len(), trial.coverage(), processor_seconds()?);
        trial_threads.install(|| {
            trial.shadow(&parent, block, &postings);
            while trial.is_shadowing() {
                trial.shadow_some()?;
            }
            Result::Ok(())
        })?;
        let (spent, compared) = (processor_seconds()? - start, trial.coverage().calls - before.calls);
        println!("core-s: block {of_block:.3}, shadow run {spent:.3}; {compared} of {calls} calls compared");
        totals = [totals[0] + of_block, totals[1] + spent];
    }
    println!("{}; objection: {:?}", trial.coverage(), trial.log().objection());
    let [block, shadow] = totals.map(|seconds| seconds * 1e3 / options.blocks as f64);
    println!("core-ms a block: {block:.0} to run it, {shadow:.0} to repeat it");
    Ok(())
}

fn standard_calls(state: &State, traffic: &mut Traffic) -> Vec<Transaction> {
    let call = |number: u128| {
        let (call, accounts) = (traffic.next_call(), traffic.accounts());
        let (signer, nonce) = (accounts[call.sender()].owner, Nonce(number.to_be_bytes()));
        Transaction::unsigned(signer, state.height() + 50, nonce, call.to_json(accounts))
    };
    (0..CALLS).map(call).collect()
}

fn full_trial(trial: &mut Trial, state: &State) -> Result<()> {
    let (start, before) = (Instant::now(), processor_seconds()?);
    let (mut pieces, mut longest) = (0, Duration::ZERO);
    while !trial.coverage().complete {
        let piece = Instant::now();
        trial.convert_some(state)?;
        trial.took(piece.elapsed());
        (pieces, longest) = (pieces + 1, longest.max(piece.elapsed()));
    }
    let (time, each) =
        (start.elapsed(), (processor_seconds()? - before) * 1e9 / trial.coverage().items as f64);
    println!("full trial: {time:.2?}, {each:.0} core-ns an item, {pieces} pieces of up to {longest:.0?}");
    Ok(())
}

fn processor_seconds() -> Result<f64> {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Ok(Duration::try_from(time)?.as_secs_f64())
}
