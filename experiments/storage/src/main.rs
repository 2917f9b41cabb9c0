//! Storage spike. Usage: `spike load|run|verify|floor|nomt|iops|hashes`, settings in the environment.
mod data;
mod other;
mod store;
mod trie;
use data::*;
use rayon::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{
    collections::HashMap,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use store::*;
use trie::*;

pub fn secs(t: Instant) -> f64 {
    t.elapsed().as_secs_f64()
}
fn field(file: &str, name: &str) -> u64 {
    let s = std::fs::read_to_string(file).unwrap();
    s.lines().find_map(|l| l.strip_prefix(name)).unwrap().split_whitespace().next().unwrap().parse().unwrap()
}
fn cpu() -> f64 {
    let mut t = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut t) };
    t.tv_sec as f64 + t.tv_nsec as f64 / 1e9
}
pub fn walk(p: &Path) -> Vec<PathBuf> {
    std::fs::read_dir(p)
        .into_iter()
        .flatten()
        .flatten()
        .flat_map(|e| if e.path().is_dir() { walk(&e.path()) } else { vec![e.path()] })
        .collect()
}
pub fn du() -> u64 {
    walk(C.dir.as_ref()).iter().filter_map(|p| p.metadata().ok()).map(|m| m.blocks() * 512).sum()
}
/// Drops this store's files from the page cache. 1: all of them; 2: only page and blob files.
pub fn evict(mode: u64) {
    for p in walk(C.dir.as_ref()) {
        if mode == 1 || mode == 2 && p.extension().is_some_and(|e| e == "pages" || e == "blob") {
            if let Ok(f) = std::fs::File::open(p) {
                unsafe { libc::posix_fadvise(f.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
            }
        }
    }
}
/// Leaves without closing the store, as a killed process would.
pub fn quit() -> ! {
    unsafe { libc::_exit(0) }
}
pub struct Step {
    items: u64,
    logical: u64,
    commit: f64,
    done: bool,
}
static DISK: AtomicU64 = AtomicU64::new(0);
static ANON: AtomicU64 = AtomicU64::new(0);
fn is_zipf(block: u64) -> bool {
    block / env("ABLOCKS", 10) == 1
}
/// Uniform-only blocks, Zipf-only blocks, then uniform transfers plus the sweep until it ends.
pub fn drive(mut step: impl FnMut(&[(Key, i64)], u64) -> Step) {
    std::thread::spawn(|| {
        loop {
            DISK.fetch_max(du(), Relaxed);
            ANON.fetch_max(field("/proc/self/status", "RssAnon:"), Relaxed);
            if DISK.load(Relaxed) > env("MAXGB", 5) * 1_000_000_000 {
                println!("  STOPPED at the disk limit: {:.1} GB", DISK.load(Relaxed) as f64 / 1e9);
                unsafe { libc::_exit(3) }
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    let (mut block, mut finished) = (0, false);
    for phase in ["uniform", "zipf", "sweep"] {
        let io = |n| field("/proc/self/io", n) as f64;
        let (w0, r0, c0, t0) = (io("write_bytes:"), io("read_bytes:"), cpu(), Instant::now());
        let (mut times, mut items, mut logical, mut commit) = (vec![], 0, 0, 0.0);
        loop {
            let txs: Vec<_> =
                transfers(block, is_zipf(block)).into_iter().map(|(h, d)| (key(h, 0), d)).collect();
            evict(C.cold);
            let t = Instant::now();
            let s = step(&txs, if phase == "sweep" { C.n } else { 0 });
            times.push(secs(t));
            std::thread::sleep(Duration::from_millis(env("PACE_MS", 0)).saturating_sub(t.elapsed()));
            (block, items, logical, commit, finished) =
                (block + 1, items + s.items, logical + s.logical, commit + s.commit, s.done);
            if if phase == "sweep" {
                s.done || secs(t0) > env("MAXS", 100) as f64
            } else {
                times.len() as u64 == env("ABLOCKS", 10)
            } {
                break;
            }
        }
        let (n, total, w) = (times.len() as f64, times.iter().sum::<f64>(), io("write_bytes:") - w0);
        times.sort_by(f64::total_cmp);
        print!(
            "  {phase:7} blocks={n} med={:.3} max={:.3} commit={:.2} cpu={:.2} wMB={:.1} rMB={:.0} amp={:.1}",
            times[times.len() / 2],
            times[times.len() - 1],
            commit / n,
            (cpu() - c0) / n,
            w / n / 1e6,
            (io("read_bytes:") - r0) / n / 1e6,
            w / logical as f64
        );
        if phase == "sweep" {
            print!(
                " Mitems/s={:.2} MB/s={:.0} items={items} whole={finished}",
                items as f64 / total / 1e6,
                logical as f64 / total / 1e6
            );
        }
        println!();
    }
    println!(
        "  peak_disk_GB={:.2} end_disk_GB={:.2} anon_MB={} hwm_MB={}",
        DISK.load(Relaxed) as f64 / 1e9,
        du() as f64 / 1e9,
        ANON.load(Relaxed) / 1000,
        field("/proc/self/status", "VmHWM:") / 1000
    );
    std::fs::write(format!("{}/blocks", C.dir), if finished { block.to_string() } else { "0".into() })
        .unwrap();
}
fn load() {
    let (t, all, mut db, mut bytes) = (Instant::now(), sorted_accounts(), Db::new(), 0);
    for group in (0..shards()).collect::<Vec<_>>().chunks(4) {
        db.begin();
        let mut o = Out::default();
        let parts: Vec<_> = group
            .par_iter()
            .map(|&s| {
                let (b, mut o) = (shard(&all, s, &HashMap::new()), Out::default());
                o.logical = b.len() as u64;
                if C.store == "lthash" {
                    o.puts[DATA].push(([0; 24], b))
                } else {
                    drop(db.write(&b, &mut o))
                }
                o
            })
            .collect();
        parts.into_iter().for_each(|p| o.append(p));
        bytes += o.logical;
        db.commit(o, false);
    }
    db.kv.settle();
    println!("  load_s={:.1} data_GB={:.2} disk_GB={:.2}", secs(t), bytes as f64 / 1e9, du() as f64 / 1e9);
}
fn run() {
    let mut db = Db::new();
    let (mut root, mut cursor) = (db.root(), 0);
    let before = root.pages();
    drive(|txs, n| {
        let (end, mut o) = (root.boundary(cursor + n), Out::default());
        db.begin();
        db.block(&mut root, 0, txs, &(cursor..end), &mut o);
        o.puts[META].push((HEAD, [&root.hash[..], &end.to_le_bytes()].concat()));
        let (logical, t) = (o.logical, Instant::now());
        db.commit(o, true);
        Step {
            items: end - std::mem::replace(&mut cursor, end),
            logical,
            commit: secs(t),
            done: end == root.count as u64,
        }
    });
    let depth: u64 = (0..1000).map(|i| root.depth(&key(mix(i), 0))).sum();
    println!("  pages={before}->{} proof_hashes={} {}", root.pages(), depth / 1000, db.kv.note());
    quit();
}
/// Reopens, then compares with a one-shot migration of regenerated data that never saw the store.
fn verify() {
    evict(C.cold);
    let (t, mut db) = (Instant::now(), Db::new());
    let kv_s = secs(t);
    let root = (C.store != "lthash").then(|| db.root());
    print!("  open_s={:.2} (kv {kv_s:.2})", secs(t));
    let head = db.kv.get(META, &HEAD);
    if let Some(root) = &root {
        print!(" reopened_root_ok={} stored_items_ok={}", head[..32] == root.hash, db.audit(root));
    }
    let blocks: u64 = std::fs::read_to_string(format!("{}/blocks", C.dir)).unwrap().parse().unwrap();
    if blocks > 0 {
        let (all, mut paid) = (sorted_accounts(), HashMap::new());
        (0..blocks)
            .flat_map(|b| transfers(b, is_zipf(b)))
            .for_each(|(h, d)| *paid.entry(h).or_insert(0) += d);
        let each = (0..shards()).into_par_iter().map(|s| (s, migrate(&shard(&all, s, &paid))));
        let ok = match &root {
            Some(root) => {
                let mut tops: Vec<_> = each.map(|(_, b)| build(&b, &mut |_, _| ())).collect();
                join(&mut tops).hash == root.hash
            }
            None => {
                let sum = each.map(|(s, b)| {
                    let mut d = [0; 1024];
                    other::lt(&mut d, &b, true);
                    other::lt(&mut d, &shard(&all, s, &HashMap::new()), false);
                    d
                });
                other::lt_bytes(&sum.reduce(|| [0; 1024], other::lt_sum)) == head
            }
        };
        print!(" offline_root_ok={ok}");
    }
    println!();
    quit();
}
fn main() {
    match std::env::args().nth(1).unwrap().as_str() {
        "load" => load(),
        "run" if C.store == "lthash" => other::lthash(),
        "run" => run(),
        "verify" => verify(),
        "floor" => other::floor(),
        "nomt" => other::nomt(),
        "iops" => other::iops(),
        "hashes" => other::hashes(),
        c => panic!("unknown command {c}"),
    }
}
