//! Times a follower's whole work on blocks of standard traffic: signatures, calls, roots and a synced commit.
//!
//! `transfer_blocks make SNAPSHOT KEYS FILE CALLS BLOCKS PROTOCOL` signs and proposes the blocks once.
//! `transfer_blocks run SNAPSHOT FILE THREADS` runs them, checks each header, and prints the means of the
//! later half in microseconds a call. Both work on a copy of the state beside FILE.

use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::HashMap,
    error::Error,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_chain::Snapshot;
use stepwise_engine::{Runtimes, State, all_signed};
use stepwise_offline::traffic::{SAMPLE_ACCOUNTS, Traffic};
use stepwise_state::{OsDisk, Store};
use stepwise_types::{Block, Genesis, Nonce, Params, Protocol, Transaction, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STAGES: [&str; 5] = ["cleaner", "signatures", "calls", "roots", "commit"];

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["make", snapshot, keys, file, calls, blocks, protocol] => {
            let protocol = Protocol::known().iter().find(|it| it.version.to_string() == protocol);
            let (snapshot, protocol) = (open(snapshot)?, *protocol.ok_or("no such protocol")?);
            let blocks = on_copy(&snapshot, file, protocol, |store, state| {
                make(store, state, Path::new(keys), calls.parse()?, blocks.parse()?)
            })?;
            Ok(fs::write(file, encode(&(protocol, blocks)))?)
        }
        ["run", snapshot, file, threads] => {
            let (protocol, blocks): (Protocol, Vec<Block>) = borsh::from_slice(&fs::read(file)?)?;
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.parse()?);
            let pool = pool.thread_name(|_| "block".to_owned()).build()?;
            on_copy(&open(snapshot)?, file, protocol, |store, state| pool.install(|| run(store, state, &blocks)))
        }
        _ => Err("usage: transfer_blocks make SNAPSHOT KEYS FILE CALLS BLOCKS PROTOCOL | run SNAPSHOT FILE THREADS".into()),
    }
}

fn open(snapshot: &str) -> Result<Snapshot> {
    Ok(Snapshot::open(snapshot, Runtimes::default())?)
}

/// Founds a chain on a copy of the snapshot, with room for large blocks.
fn on_copy<T>(
    snapshot: &Snapshot,
    file: &str,
    protocol: Protocol,
    work: impl FnOnce(&Store, State) -> Result<T>,
) -> Result<T> {
    let scratch = tempfile::tempdir_in(std::path::absolute(file)?.parent().ok_or("FILE is in no folder")?)?;
    let disk = Arc::new(OsDisk::new(scratch.path()));
    snapshot.store().copy_to(disk.clone())?;
    let store = Store::open(disk)?;
    let params = Params { protocol, ..Params::for_devnet(Duration::from_secs(6), 16) };
    let state = snapshot.state_in(&store, &Genesis { params, ..snapshot.genesis().clone() })?;
    state.compile_ahead()?;
    work(&store, state)
}

fn make(store: &Store, mut state: State, keys: &Path, calls: u128, count: usize) -> Result<Vec<Block>> {
    let keys = stepwise_client::keys::read(keys)?;
    let keys = HashMap::<_, _>::from_iter(keys.iter().map(|key| (key.public(), key)));
    let traffic = Traffic::over(&state, 0, SAMPLE_ACCOUNTS, Box::new(|_| true))?;
    let (mut traffic, mut blocks) = (traffic.ok_or("the snapshot has no accounts")?, Vec::new());
    for _ in 0..count {
        let texts = Vec::from_iter((0..calls).map(|index| {
            let call = traffic.next_call();
            (index, traffic.accounts()[call.sender()].owner, call.to_json(traffic.accounts()))
        }));
        let sign = |(index, owner, call): (u128, _, String)| {
            let nonce = Nonce(index.to_be_bytes());
            Transaction::sign(state.chain_id(), keys[&owner], state.height() + 50, nonce, call)
        };
        let transactions = texts.into_par_iter().map(sign).collect();
        let proposal = state.draft()?.propose(0, 0, Vec::new(), transactions, &|| true)?;
        store.commit(proposal.applied.state.tree(), &[])?;
        state = proposal.applied.state;
        blocks.push(proposal.block);
    }
    Ok(blocks)
}

fn run(store: &Store, mut state: State, blocks: &[Block]) -> Result<()> {
    let now =
        || (Instant::now(), Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default());
    let (mut sums, mut calls) = ([[Duration::ZERO; 2]; STAGES.len()], 0);
    for (index, block) in blocks.iter().enumerate() {
        let mut marks = vec![now()];
        let mut draft = state.draft()?;
        marks.push(now());
        if !all_signed(state.chain_id(), &block.body.transactions) {
            return Err("a signature does not hold".into());
        }
        marks.push(now());
        let applied = draft.apply_signed(block, || marks.push(now()))?;
        marks.push(now());
        store.commit(applied.state.tree(), &[])?;
        marks.push(now());
        state = applied.state;
        // The first half fills the caches and sets the cleaner to work.
        if index >= blocks.len() / 2 {
            calls += applied.receipts.len();
            for ([wall, core], pair) in sums.iter_mut().zip(marks.windows(2)) {
                (*wall, *core) = (*wall + (pair[1].0 - pair[0].0), *core + (pair[1].1 - pair[0].1));
            }
        }
    }
    let all = [0, 1].map(|kind| sums.iter().map(|sum| sum[kind]).sum());
    for (stage, sum) in STAGES.into_iter().zip(sums).chain([("all", all)]) {
        let [wall, core] = sum.map(|sum| sum.as_secs_f64() * 1e6 / calls as f64);
        print!("{stage} {wall:.2}/{core:.2}  ");
    }
    println!("wall/core µs a call, {} MB on disk", store.disk_bytes() / 1_000_000);
    Ok(())
}
