//! Times the store's share of a block, with fsync on.
//!
//! ```text
//! cargo run --release -p stepwise-state --example blocks -- build FOLDER ACCOUNTS
//! cargo run --release -p stepwise-state --example blocks -- run FOLDER BLOCKS SWEEP_ITEMS [PAUSE_SECONDS]
//! cargo run --release -p stepwise-state --example blocks -- headers FOLDER BLOCKS HEADERS zipf|uniform resident|evicted|MIB
//! ```
//!
//! `run` does BLOCKS blocks of traffic, then traffic and a sweep of SWEEP_ITEMS items a block until
//! every item is rewritten, then BLOCKS more. It ends by checking the roots against a fresh build.
//! A pause between blocks matters on virtual machines that take idle memory back after a few seconds.

mod headers;
mod workload;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use stepwise_state::{Extent, Fault, Limit, OsDisk, Range, Rewriter, RootBuilder, Store, Tree, Verdict};
use workload::{counter, median_and_worst, processor_ms};

/// The node's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A block's sweep is this many steps, each with one call for headers and one for entries.
const STEPS: u64 = 15;
const STAGES: [&str; 6] = ["tidy", "sweep", "get", "apply", "commit", "block"];

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["build", folder, accounts] => build(folder, accounts.parse()?),
        ["run", folder, blocks, sweep_items] => {
            run(folder, blocks.parse()?, sweep_items.parse()?, Duration::ZERO)
        }
        ["run", folder, blocks, sweep_items, pause] => {
            run(folder, blocks.parse()?, sweep_items.parse()?, Duration::from_secs(pause.parse()?))
        }
        ["headers", folder, blocks, count, spread, memory] => {
            headers::run(folder, blocks.parse()?, count.parse()?, spread, memory)
        }
        _ => {
            bail!(
                "usage: blocks build FOLDER ACCOUNTS | blocks run FOLDER BLOCKS SWEEP_ITEMS [PAUSE_SECONDS] \
                 | blocks headers FOLDER BLOCKS HEADERS zipf|uniform resident|evicted|MIB"
            )
        }
    }
}

fn build(folder: &str, accounts: u64) -> Result<()> {
    let start = Instant::now();
    let store = Store::create(Arc::new(OsDisk::create_folder(folder)?))?;
    let mut builder = store.builder();
    workload::generate(accounts, |is_header, key, value| {
        let range = if is_header { Range::Headers } else { Range::Entries };
        builder.push(range, key, value).expect("the build failed");
    });
    let tree = builder.finish()?;
    store.commit(&tree, &0u64.to_le_bytes())?;
    println!("{:?}\n{:?}", tree.totals(Range::Headers), tree.totals(Range::Entries));
    println!("built {} MB in {:.1?}", store.disk_bytes() / 1_000_000, start.elapsed());
    Ok(())
}

fn run(folder: &str, blocks: u64, sweep_items: u64, pause: Duration) -> Result<()> {
    ensure!(blocks > 0 && sweep_items >= 2 * STEPS, "too few blocks or items");
    let start = Instant::now();
    let store = Store::open(Arc::new(OsDisk::new(folder)))?;
    println!("opened in {:.1?}, {} threads", start.elapsed(), rayon::current_num_threads());
    let (tree, note) = store.latest();
    let height = u64::from_le_bytes(note[..].try_into()?);
    let mut chain =
        Chain { store, tree, height, cursors: Vec::new(), step_items: sweep_items / STEPS, pause };

    let end = chain.height + blocks;
    chain.phase("traffic", |chain| chain.height == end)?;
    chain.cursors = vec![(Range::Headers, Vec::new()), (Range::Entries, Vec::new())];
    chain.phase("sweep", |chain| chain.cursors.is_empty())?;
    let end = chain.height + blocks;
    chain.phase("traffic", |chain| chain.height == end)?;
    println!("peak memory {} MB", counter("status", "VmHWM:") * 1024 / 1_000_000);

    chain.store.audit()?;
    let mut fresh = RootBuilder::new();
    for range in Range::ALL {
        chain.tree.scan(range, &[], |key, value| fresh.push(range, key, value).map(|()| true))?;
    }
    ensure!(fresh.finish() == chain.tree.roots(), "the roots differ from a fresh build");
    println!("the roots match a fresh build");
    Ok(())
}

struct Chain {
    store: Store,
    tree: Tree,
    height: u64,
    /// The ranges that the sweep has not finished, and where it goes on.
    cursors: Vec<(Range, Vec<u8>)>,
    step_items: u64,
    pause: Duration,
}

impl Chain {
    fn phase(&mut self, name: &str, is_over: impl Fn(&Self) -> bool) -> Result<()> {
        let (written, processor) = (counter("io", "wchar:"), processor_ms());
        let (mut times, mut peak_bytes, mut ratios) = (Vec::new(), 0, Vec::new());
        while !is_over(self) {
            let (disk_before, written_before) = (self.store.disk_bytes(), counter("io", "wchar:"));
            std::thread::sleep(self.pause);
            times.push(self.block()?);
            // The peak is just before a commit removes the segments that it has emptied.
            let disk = disk_before + counter("io", "wchar:") - written_before;
            peak_bytes = disk.max(peak_bytes);
            ratios.push(disk as f64 / self.store.live_bytes() as f64);
        }
        let written = (counter("io", "wchar:") - written) / times.len() as u64 / 1_000_000;
        let (median, worst) = median_and_worst(ratios);
        let processor = (processor_ms() - processor) / times.len() as u64;
        println!("{name}: {} blocks, each {written} MB written and {processor} ms of processor", times.len());
        println!(
            "  peak disk {} MB; disk over live: median {median:.2}, worst {worst:.2}",
            peak_bytes / 1_000_000
        );
        for (index, stage) in STAGES.iter().enumerate() {
            let (median, worst) = median_and_worst(times.iter().map(|block| block[index] * 1000.0).collect());
            println!("  {stage:<6} median {median:>5.0} ms, worst {worst:>5.0} ms");
        }
        Ok(())
    }

    /// Runs one block, and returns the seconds of each stage.
    fn block(&mut self) -> Result<[f64; STAGES.len()]> {
        self.height += 1;
        let accounts = self.tree.totals(Range::Headers).items;
        let (keys, entries) =
            (workload::headers(accounts, self.height), workload::entries(accounts, self.height));
        let start = Instant::now();
        let mut last = start;
        let mut lap = || std::mem::replace(&mut last, Instant::now()).elapsed().as_secs_f64();

        let tidied = self.tree.tidy()?;
        let tidy = lap();
        let forks = self.sweep(tidied)?;
        let (tree, sweep) = (&forks[forks.len() - 1], lap());
        let values = tree.get_many(Range::Headers, &keys)?;
        let headers = keys.into_par_iter().zip(values).map(|(key, old)| {
            let old = old.context("a header is missing")?;
            let new = workload::update(&key, &old, self.height);
            Ok((key, Some(new)))
        });
        let (headers, get) = (headers.collect::<Result<_>>()?, lap());
        let tree = tree.apply(Range::Headers, headers)?.apply(Range::Entries, entries)?;
        let apply = lap();
        self.store.commit(&tree, &self.height.to_le_bytes())?;
        self.tree = tree;
        drop(forks);
        Ok([tidy, sweep, get, apply, lap(), start.elapsed().as_secs_f64()])
    }

    /// Keeps every fork, as a node does until it knows how many steps the block has.
    fn sweep(&mut self, tree: Tree) -> Result<Vec<Tree>> {
        let mut forks = vec![tree];
        for _ in 0..STEPS {
            let cursors = std::mem::take(&mut self.cursors);
            let limit = Limit { weight: self.step_items / cursors.len().max(1) as u64, items: u64::MAX };
            for (range, from) in cursors {
                let step =
                    forks[forks.len() - 1].rewrite(Extent::from(range, &from), limit, || Ok(Convert))?;
                self.cursors.extend(step.next.map(|next| (range, next)));
                forks.push(step.tree);
            }
        }
        Ok(forks)
    }
}

struct Convert;

impl Rewriter for Convert {
    type Note = ();
    type Error = Fault;

    fn item(&mut self, _: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<()>), Fault> {
        Ok((1, if workload::convert(value, out) { Verdict::Replace } else { Verdict::Keep }))
    }
}
