//! Times a validator's trial of a module on a snapshot: the full trial, and the shadow run of standard blocks.

use std::{env, error::Error, fs, path::Path, time::Duration, time::Instant};
use stepwise_chain::Snapshot;
use stepwise_engine::Runtimes;
use stepwise_offline::traffic::{SAMPLE_ACCOUNTS, Traffic};
use stepwise_trial::{Log, Trial};
use stepwise_types::{Nonce, Params, Transaction, governance::Ceiling};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Six seconds of standard traffic.
const CALLS: u128 = 19_800;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, snapshot, code] = &Vec::from_iter(env::args())[..] else {
        Err("usage: trial_speed SNAPSHOT MODULE")?
    };
    let snapshot = Snapshot::open(Path::new(snapshot), Runtimes::default())?;
    let params = Params::for_devnet(Duration::from_secs(6), 2);
    let running = snapshot.state().unhindered(params)?;
    let pending = snapshot.state().rehearsal(&fs::read(code)?, Ceiling::default(), params)??;
    let mut trial =
        Trial::resume(&pending, Log::new(pending.system().pending.as_ref().ok_or("no upgrade")?))?;

    let (start, mut pieces, mut longest) = (Instant::now(), 0, Duration::ZERO);
    while !trial.coverage().complete {
        let piece = Instant::now();
        trial.convert_some(&pending)?;
        trial.took(piece.elapsed());
        (pieces, longest) = (pieces + 1, longest.max(piece.elapsed()));
    }
    let (time, items) = (start.elapsed(), trial.coverage().items.max(1));
    let each = time.as_nanos() * rayon::current_num_threads() as u128 / u128::from(items);
    println!("full trial: {time:.2?}, {each} core-ns an item, {pieces} pieces of up to {longest:.0?}");

    let mut traffic =
        Traffic::over(&running, 0, SAMPLE_ACCOUNTS, Box::new(|_| true))?.ok_or("no accounts")?;
    for _ in 0..3 {
        let calls = (0..CALLS).map(|number| {
            let (call, accounts) = (traffic.next_call(), traffic.accounts());
            let (signer, nonce) = (accounts[call.sender()].owner, Nonce(number.to_be_bytes()));
            Transaction::unsigned(signer, running.height() + 50, nonce, call.to_json(accounts))
        });
        let made = running.draft()?.propose(
            0,
            running.header().time_ms + 1,
            Vec::new(),
            calls.collect(),
            &|| true,
        )?;
        let (start, calls) = (Instant::now(), made.block.body.transactions.len());
        trial.shadow(&running, made.block, &made.applied.receipts.postings);
        while trial.is_shadowing() {
            trial.shadow_some()?;
        }
        println!("shadow run: {calls} calls in {:.2?}", start.elapsed());
    }
    println!("{}; objection: {:?}", trial.coverage(), trial.log().objection());
    Ok(())
}
