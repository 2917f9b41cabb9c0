//! Times full blocks of each kind of call, and prints a line of JSON for each block.
//!
//! `scripts/benchmarks/fit_weights.py` runs it for each module, and fits the weight table to the result.

use clap::{Parser, ValueEnum};
use serde_json::json;
use std::{collections::BTreeMap, error::Error, fs, path::PathBuf};
use stepwise_engine::weight::{Part, disk_prices};
use stepwise_offline::machine::{Bench, Kind};
use stepwise_types::capacity::STANDARD_TRANSFER;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STANDARD_BLOCK: u64 = 20_000 * STANDARD_TRANSFER;

/// The parts that `--on-disk` takes out of the page cache.
const ON_DISK: [Part; 3] = [Part::Entries, Part::Outcomes, Part::PaymentIds];

#[derive(Parser)]
struct Options {
    /// A genesis folder or a snapshot, of any layout of Marrow
    snapshot: PathBuf,
    /// A folder for its copy
    scratch: PathBuf,
    /// A ledger on which a block of standard transfers runs after each other, to show the machine's speed just then
    #[arg(long)]
    standard: PathBuf,
    /// A module that the first block enacts. Calls then convert all that they touch
    #[arg(long)]
    code: Option<PathBuf>,
    /// The threads that run blocks
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// A block's weight, in standard transfers
    #[arg(long, default_value_t = 40_000)]
    transfers: u64,
    /// The blocks of each kind
    #[arg(long, default_value_t = 5)]
    blocks: usize,
    /// Has each block read its entries from the disk
    #[arg(long)]
    on_disk: bool,
    /// The kinds of call [default: all]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<Kind>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let options = Options::parse();
    rayon::ThreadPoolBuilder::new().num_threads(options.threads).build_global()?;
    let code = options.code.map(fs::read).transpose()?;
    let mut bench = Bench::open(&options.snapshot, &options.scratch, code.as_deref())?;
    bench.warm(2 * options.transfers * STANDARD_TRANSFER)?;
    let mut standard = Bench::open(&options.standard, &options.scratch, None)?;
    standard.warm(2 * STANDARD_BLOCK)?;
    let mut bench = if options.on_disk { bench.on_disk() } else { bench };
    let kinds = if options.kinds.is_empty() { Kind::value_variants() } else { &options.kinds };
    // The kinds take turns, so a change in the machine's speed falls on all alike.
    for &kind in kinds.iter().cycle().take(kinds.len() * options.blocks) {
        let cost = bench.blocks(kind, options.transfers * STANDARD_TRANSFER, 1)?[0];
        let usual = standard.blocks(Kind::Transfers, STANDARD_BLOCK, 1)?[0];
        let row = json!({
            "kind": kind.to_possible_value().as_ref().map(|it| it.get_name()),
            "succeeded": cost.succeeded,
            "weight": cost.weight,
            "disk_weight": ON_DISK.map(|part| cost.usage.at(&disk_prices(part))).iter().sum::<u64>(),
            "signatures_us": cost.signatures.as_micros(),
            "execution_us": cost.execution.as_micros(),
            "standard": {
                "calls": usual.usage.calls,
                "signatures_us": usual.signatures.as_micros(),
                "execution_us": usual.execution.as_micros(),
            },
            "usage": BTreeMap::from_iter(cost.usage.counters()),
        });
        println!("{row}");
    }
    Ok(())
}
