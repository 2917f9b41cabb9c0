//! The store's block benchmark, with pages in RocksDB or fjall.
//!
//! This is a lower bound for a trie on a key-value database. It reads, checks, edits, hashes and
//! writes the same pages, but it has no branches at all, and pages never split or merge. A sorted
//! list in memory says which page holds a key.

mod backend;
mod page;
#[path = "../../../crates/ledger/state/examples/blocks/workload.rs"]
mod workload;

use std::{
    collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, thread, time::Duration, time::Instant,
};

use backend::Backend;
use page::Page;
use rayon::prelude::*;
use workload::{counter, median_and_worst, processor_ms};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// For headers and for entries: the mean size of the trie's pages, about 70% of the limit.
const PAGE_BYTES: [usize; 2] = [700, 11_500];

type Changes = Vec<(Vec<u8>, Option<Vec<u8>>)>;
/// The pages that a block has changed, by their key in the database.
type Dirty = BTreeMap<u64, Vec<u8>>;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [backend, folder, accounts, blocks, sweep_items, pause_ms] = &arguments[..] else {
        panic!("usage: store-backends rocksdb|fjall FOLDER ACCOUNTS BLOCKS SWEEP_ITEMS PAUSE_MS");
    };
    let number = |text: &str| text.parse::<u64>().expect("a number");
    let mut chain = Chain {
        backend: backend::open(backend, folder),
        first_keys: Default::default(),
        accounts: number(accounts),
        height: 0,
        cursors: Vec::new(),
        sweep_items: number(sweep_items),
        pause: Duration::from_millis(number(pause_ms)),
    };
    chain.load();
    println!("loaded {} MB", folder_bytes(folder.as_ref()) / 1_000_000);

    chain.phase("traffic", folder, |chain| chain.height == number(blocks));
    chain.cursors = vec![(0, 0), (1, 0)];
    chain.phase("sweep", folder, |chain| chain.cursors.is_empty());
    let end = chain.height + number(blocks);
    chain.phase("traffic", folder, |chain| chain.height == end);
    println!("peak memory {} MB", counter("status", "VmHWM:") * 1024 / 1_000_000);
}

fn folder_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| folder_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}

/// Pages of one range are neighbours in the database, in key order.
fn page_id(range: usize, index: usize) -> u64 {
    (range as u64) << 56 | index as u64
}

struct Chain {
    backend: Box<dyn Backend>,
    /// For each range, the first key of each page but the first.
    first_keys: [Vec<Vec<u8>>; 2],
    accounts: u64,
    height: u64,
    /// The ranges that the sweep has not finished, and the next page of each.
    cursors: Vec<(usize, usize)>,
    sweep_items: u64,
    pause: Duration,
}

impl Chain {
    fn load(&mut self) {
        let (mut open, mut sizes, mut dirty) = ([Page::default(), Page::default()], [0, 0], Dirty::new());
        workload::generate(self.accounts, |is_header, key, value| {
            let range = usize::from(!is_header);
            if sizes[range] >= PAGE_BYTES[range] {
                dirty.insert(
                    page_id(range, self.first_keys[range].len()),
                    std::mem::take(&mut open[range]).seal(),
                );
                self.first_keys[range].push(key.to_vec());
                sizes[range] = 0;
            }
            open[range].push(key, value);
            sizes[range] += key.len() + value.len();
            if dirty.len() >= 50_000 {
                self.backend.commit(std::mem::take(&mut dirty));
            }
        });
        for (range, page) in open.into_iter().enumerate() {
            dirty.insert(page_id(range, self.first_keys[range].len()), page.seal());
        }
        self.backend.commit(dirty);
        self.backend.compact();
    }

    fn phase(&mut self, name: &str, folder: &str, is_over: impl Fn(&Self) -> bool) {
        let (written, processor) = (counter("io", "wchar:"), processor_ms());
        let (mut times, mut peak_bytes) = (Vec::new(), 0);
        while !is_over(self) {
            times.push(self.block().as_secs_f64() * 1000.0);
            peak_bytes = folder_bytes(folder.as_ref()).max(peak_bytes);
            thread::sleep(self.pause);
        }
        let blocks = times.len() as u64;
        let written = (counter("io", "wchar:") - written) / blocks / 1_000_000;
        let processor = (processor_ms() - processor) / blocks;
        let (median, worst) = median_and_worst(times);
        println!("{name}: {blocks} blocks, each {written} MB written and {processor} ms of processor");
        println!(
            "  peak disk {} MB; block median {median:.0} ms, worst {worst:.0} ms",
            peak_bytes / 1_000_000
        );
    }

    fn block(&mut self) -> Duration {
        self.height += 1;
        let keys = workload::headers(self.accounts, self.height);
        let entries = workload::entries(self.accounts, self.height);
        let start = Instant::now();
        let mut dirty = self.sweep();
        let headers = keys.into_par_iter().map(|key| {
            let page = self.read(&dirty, self.page_of(0, &key));
            let new =
                workload::update(&key, &page::find(&page, &key).expect("a header is missing"), self.height);
            (key, Some(new))
        });
        let headers = headers.collect();
        self.apply(&mut dirty, 0, headers);
        self.apply(&mut dirty, 1, entries);
        self.backend.commit(dirty);
        start.elapsed()
    }

    fn sweep(&mut self) -> Dirty {
        let mut dirty = Dirty::new();
        let cursors = std::mem::take(&mut self.cursors);
        for &(range, from) in &cursors {
            let items_per_page = [7, 160][range];
            let pages = self.first_keys[range].len() + 1;
            let end = pages.min(from + self.sweep_items as usize / cursors.len() / items_per_page);
            let runs = (from..end).into_par_iter().step_by(256).flat_map_iter(|start| {
                let ids = page_id(range, start)..page_id(range, end.min(start + 256));
                ids.clone().zip(self.backend.scan(ids).into_iter().map(|page| page::convert(&page)))
            });
            dirty.extend(runs.collect::<Vec<_>>());
            self.cursors.extend((end < pages).then_some((range, end)));
        }
        dirty
    }

    fn apply(&self, dirty: &mut Dirty, range: usize, changes: Changes) {
        let changes: Vec<_> =
            changes.into_par_iter().map(|change| (self.page_of(range, &change.0), change)).collect();
        let pages = changes.par_chunk_by(|a, b| a.0 == b.0).map(|run| {
            (run[0].0, page::edit(&self.read(dirty, run[0].0), run.iter().map(|(_, change)| change)))
        });
        let pages: Vec<_> = pages.collect();
        dirty.extend(pages);
    }

    fn page_of(&self, range: usize, key: &[u8]) -> u64 {
        page_id(range, self.first_keys[range].partition_point(|first| &first[..] <= key))
    }

    fn read(&self, dirty: &Dirty, id: u64) -> Vec<u8> {
        dirty.get(&id).cloned().unwrap_or_else(|| self.backend.get(id))
    }
}
