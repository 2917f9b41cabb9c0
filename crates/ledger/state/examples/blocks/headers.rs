//! Times what a block of payments asks of the headers: to read some, change them, and compute the root.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use stepwise_state::{OsDisk, Range, Store};

use crate::workload::{self, counter, median_and_worst};

/// Each block has `count` distinct headers, and is committed. The first half of the blocks fills the caches.
///
/// The tiles are all `resident` from the start, or are `evicted` before each block, or come as they are needed into so many MiB.
pub fn run(folder: &str, blocks: u64, count: usize, spread: &str, memory: &str) -> Result<()> {
    let pick = match spread {
        "zipf" => workload::zipf,
        "uniform" => workload::uniform,
        _ => bail!("the spread is zipf or uniform"),
    };
    let limit = match memory {
        "resident" | "evicted" => u64::MAX,
        mib => mib.parse::<u64>().context("the memory is resident, evicted or a number of MiB")? << 20,
    };
    let store = Store::open(Arc::new(OsDisk::new(folder)))?;
    let (mut tree, note) = store.latest();
    let (accounts, first) = (tree.totals(Range::Headers).items, u64::from_le_bytes(note[..].try_into()?));
    ensure!(blocks > 0 && count as u64 <= accounts / 2, "too few blocks or accounts");
    let (mut times, mut from) = (Vec::new(), Some(Vec::new()));
    store.limit_header_memory(limit);
    while let Some(key) = from.filter(|_| memory == "resident") {
        from = tree.load_headers(&key)?;
    }
    let written = counter("io", "wchar:");
    for height in first + 1..=first + blocks {
        let (mut keys, mut seeds) = (BTreeSet::new(), height << 24..);
        while keys.len() < count {
            keys.extend(seeds.next().map(|seed| workload::header_key(pick(accounts, seed))));
        }
        let keys = Vec::from_iter(keys.iter().cloned());
        if memory == "evicted" {
            [0, limit].into_iter().for_each(|bytes| store.limit_header_memory(bytes));
        }
        tree = tree.tidy()?;
        let start = Instant::now();
        let values = tree.get_many(Range::Headers, &keys)?;
        let read = start.elapsed();
        let changes = keys.into_par_iter().zip(values).map(|(key, old)| {
            let new = workload::update(&key, &old.context("a header is missing")?, height);
            Ok((key, Some(new)))
        });
        tree = tree.apply(Range::Headers, changes.collect::<Result<_>>()?)?;
        let all = start.elapsed();
        store.commit(&tree, &height.to_le_bytes())?;
        times.push([read, all - read, all, start.elapsed() - all]);
    }
    for (index, stage) in ["read", "update and hash", "together", "commit"].into_iter().enumerate() {
        let later = times[times.len() / 2..].iter().map(|block| block[index].as_secs_f64() * 1000.0);
        print!("{stage} {:.1} ms, ", median_and_worst(later.collect()).0);
    }
    print!("{} kB written a block, ", (counter("io", "wchar:") - written) / blocks / 1000);
    println!("peak memory {} MB", counter("status", "VmHWM:") * 1024 / 1_000_000);
    Ok(())
}
