//! Times the first blocks of an upgrade, each with the same number of standard calls and sweep steps.
//!
//! No clock decides what a block holds, so two builds must print the same header hashes. Signatures
//! are left out, and commits are synced.
//!
//! `upgrade_blocks SNAPSHOT CODE SCRATCH THREADS BLOCKS STEPS [cold]`. With `cold`, the upgrade finds
//! none of the state in the kernel's page cache.

use std::{
    error::Error,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_chain::Snapshot;
use stepwise_engine::{Runtimes, State};
use stepwise_offline::traffic::{SAMPLE_ACCOUNTS, Traffic};
use stepwise_state::{Disk, OsDisk, Store};
use stepwise_types::{Nonce, Params, Signature, Transaction, governance::Ceiling};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Six seconds of standard traffic.
const CALLS: usize = 19_800;

/// Blocks on the old code, which warm the caches.
const BLOCKS_BEFORE: u64 = 4;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result<()> {
    let mut arguments = Vec::from_iter(std::env::args().skip(1));
    let is_cold = arguments.pop_if(|last| last == "cold").is_some();
    let [snapshot, code, scratch, threads, blocks, steps] = &arguments[..] else {
        return Err("usage: upgrade_blocks SNAPSHOT CODE SCRATCH THREADS BLOCKS STEPS [cold]".into());
    };
    let (threads, blocks, steps) = (threads.parse()?, blocks.parse::<u64>()?, steps.parse()?);
    let snapshot = Snapshot::open(snapshot, Runtimes::default())?;
    let scratch = tempfile::tempdir_in(scratch)?;
    let disk = Arc::new(OsDisk::new(scratch.path()));
    snapshot.store().copy_to(disk.clone())?;
    let store = Store::open(disk.clone())?;
    let mut state = snapshot.state_in(&store, snapshot.genesis())?;
    let traffic = Traffic::over(snapshot.state(), 0, SAMPLE_ACCOUNTS, Box::new(|_| true))?;
    let mut traffic = traffic.ok_or("the snapshot has no accounts")?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(|_| "block".to_owned()).build()?;

    println!("height  calls jobs    swept | ms: clean  sweep  calls commit | MB: written   disk | header");
    for block in 0..BLOCKS_BEFORE + blocks {
        if block == BLOCKS_BEFORE {
            let params = Params::for_devnet(Duration::from_secs(6), threads as u64);
            state = state.rehearsal(&fs::read(code)?, Ceiling::default(), params)??;
            state.compile_ahead()?;
            for name in disk.list()?.iter().filter(|_| is_cold) {
                let file = disk.open_read_only(name)?;
                file.uncache(0, file.size()?);
            }
        }
        let calls = runnable_calls(&state, &mut traffic)?;
        state = pool.install(|| run(&state, &store, steps, calls))?;
    }
    Ok(())
}

/// Leaves out those that wait for a large account, as a pool does.
fn runnable_calls(state: &State, traffic: &mut Traffic) -> Result<Vec<Transaction>> {
    let mut calls = Vec::new();
    while calls.len() < CALLS {
        let call = traffic.next_call();
        let (signer, call) = (traffic.accounts()[call.sender()].owner, call.to_json(traffic.accounts()));
        if state.awaited_by(&[&call])?[0].is_none() {
            let nonce = Nonce((calls.len() as u128).to_be_bytes());
            let (expires, signature) = (state.height() + 50, Signature::default());
            calls.push(Transaction { signer, expires, nonce, call, signature });
        }
    }
    Ok(calls)
}

fn run(state: &State, store: &Store, steps: u32, calls: Vec<Transaction>) -> Result<State> {
    let (written, mut last) = (written_bytes()?, Instant::now());
    let mut lap = || std::mem::replace(&mut last, Instant::now()).elapsed().as_millis();
    let mut draft = state.draft()?;
    let clean = lap();
    (0..steps).try_for_each(|_| draft.step())?;
    let sweep = lap();
    let applied = draft.propose(steps, 0, Vec::new(), calls, &|| true)?.applied;
    let execution = lap();
    store.commit(applied.state.tree(), &[])?;
    let (commit, header) = (lap(), applied.state.header());
    println!(
        "{:6} {:6} {:4} {:>8} | {clean:9} {sweep:6} {execution:6} {commit:6} | {:11} {:6} | {:.12}",
        header.height,
        applied.receipts.len(),
        applied.state.system().open_migration().map_or(0, |migration| migration.jobs.all().len()),
        header.migration.swept,
        (written_bytes()? - written) / 1_000_000,
        store.disk_bytes() / 1_000_000,
        hex::encode(header.hash().0),
    );
    Ok(applied.state)
}

fn written_bytes() -> Result<u64> {
    let counters = fs::read_to_string("/proc/self/io")?;
    Ok(counters.lines().find_map(|line| line.strip_prefix("wchar: ")).ok_or("no count of writes")?.parse()?)
}
