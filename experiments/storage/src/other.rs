//! The lattice hash, NOMT, the sequential floor and the hash micro-benchmark.
use crate::{data::*, store::*, *};
use rayon::prelude::*;
use std::{hint::black_box, io::Write};

pub type Lt = [u16; 1024];
pub fn lt(acc: &mut Lt, b: &[u8], add: bool) {
    let mut x = [0u8; 2048];
    for (k, v) in items(b) {
        blake3::Hasher::new().update(&[k.len() as u8]).update(k).update(v).finalize_xof().fill(&mut x);
        for (a, c) in acc.iter_mut().zip(x.as_chunks::<2>().0) {
            let c = u16::from_le_bytes(*c);
            *a = if add { a.wrapping_add(c) } else { a.wrapping_sub(c) };
        }
    }
}
pub fn lt_sum(a: Lt, b: Lt) -> Lt {
    std::array::from_fn(|i| a[i].wrapping_add(b[i]))
}
pub fn lt_bytes(a: &Lt) -> Vec<u8> {
    a.iter().flat_map(|x| x.to_le_bytes()).collect()
}
/// The sum starts at zero, so it tracks (state now) - (state at load).
pub fn lthash() {
    let kv = open();
    let (mut sum, mut cursor) = ([0u16; 1024], vec![0u8]);
    drive(|txs, n| {
        let (mut runs, mut left, mut done) = (vec![], n, n > 0);
        if n > 0 {
            kv.scan(DATA, &cursor.clone(), &mut |k, v| {
                if left == 0 {
                    (cursor, done) = (k.to_vec(), false);
                    return false;
                }
                if (n - left) % 4096 == 0 {
                    runs.push(vec![]);
                }
                push(runs.last_mut().unwrap(), k, v);
                left -= 1;
                true
            });
        }
        let swept: Vec<_> = runs
            .par_iter()
            .map(|old| {
                let (new, mut d) = (migrate(old), [0; 1024]);
                lt(&mut d, old, false);
                lt(&mut d, &new, true);
                (new, d)
            })
            .collect();
        let from = runs.first().map(|r| item(r, 0).0);
        let paid: Vec<_> = txs
            .par_chunks(256)
            .map(|c| {
                let (mut out, mut d) = (vec![], [0; 1024]);
                for (k, amount) in c {
                    let (k, mut b) = (&k[..16], vec![]);
                    push(&mut b, k, &kv.get(DATA, k));
                    if from.is_some_and(|f| f <= k && (done || k < &cursor[..])) {
                        b = migrate(&b);
                    }
                    lt(&mut d, &b, false);
                    credit(&mut b[19..], *amount);
                    lt(&mut d, &b, true);
                    out.extend(b);
                }
                (out, d)
            })
            .collect();
        let mut o = Out::default();
        for (b, d) in swept.into_iter().chain(paid) {
            sum = lt_sum(sum, d);
            o.logical += b.len() as u64;
            o.puts[DATA].push(([0; 24], b));
        }
        o.puts[META].push((trie::HEAD, lt_bytes(&sum)));
        let (logical, t) = (o.logical, Instant::now());
        kv.commit(o, true);
        Step { items: n - left, logical, commit: secs(t), done }
    });
    println!("  {}", kv.note());
    quit();
}

/// NOMT has no iterator and no path compression: keys are fully hashed and listed outside it.
pub fn nomt() {
    use nomt::{KeyReadWrite as W, Nomt, SessionParams, hasher::Blake3Hasher};
    let open = || {
        let mut o = nomt::Options::new();
        o.path(&C.dir);
        o.commit_concurrency(std::thread::available_parallelism().unwrap().get());
        o.hashtable_buckets(env("BUCKETS", 600_000) as u32);
        Nomt::<Blake3Hasher>::open(o).unwrap()
    };
    let (db, all) = (open(), sorted_accounts());
    let path = |k: &[u8]| *blake3::hash(k).as_bytes();
    let mut state: Vec<_> = (0..256)
        .into_par_iter()
        .flat_map_iter(|s| {
            items(&shard(&all, s, &Default::default()))
                .map(|(k, v)| (path(k), v.to_vec()))
                .collect::<Vec<_>>()
        })
        .collect();
    state.par_sort_unstable();
    for c in state.chunks(1 << 20) {
        let w = c.iter().map(|(k, v)| (*k, W::Write(Some(v.clone())))).collect();
        db.begin_session(SessionParams::default()).finish(w).unwrap().commit(&db).unwrap();
    }
    let keys: Vec<_> = state.into_iter().map(|e| e.0).collect();
    println!(
        "  loaded items={} disk_GB={:.2} {:?}",
        keys.len(),
        du() as f64 / 1e9,
        db.hash_table_utilization()
    );
    let mut at = 0;
    drive(|txs, n| {
        let end = keys.len().min(at + n as usize);
        let mut w: Vec<_> = keys[at..end]
            .iter()
            .map(|k| (*k, true, 0))
            .chain(txs.iter().map(|t| (path(&t.0[..16]), false, t.1)))
            .collect();
        w.par_sort_unstable();
        w.dedup_by(|b, a| {
            a.0 == b.0 && {
                a.1 |= b.1;
                a.2 += b.2;
                true
            }
        });
        let s = db.begin_session(SessionParams::default());
        let w: Vec<_> = w
            .into_par_iter()
            .map(|(k, sweep, d)| {
                let mut v = s.read(k).unwrap().unwrap();
                credit(&mut v, d);
                if sweep {
                    v.resize(v.len() * 13 / 10, 7);
                }
                (k, W::Write(Some(v)))
            })
            .collect();
        let logical = w.iter().map(|e| e.1.last_value().unwrap().len() as u64 + 24).sum();
        let (f, t) = (s.finish(w).unwrap(), Instant::now());
        f.commit(&db).unwrap();
        let items = (end - std::mem::replace(&mut at, end)) as u64;
        Step { items, logical, commit: secs(t), done: end == keys.len() }
    });
    drop(db);
    let t = Instant::now();
    let _db = open();
    println!("  clean open_s={:.2}", secs(t));
}

/// Reads the flat files from disk, migrates, hashes 4 KiB at a time, writes and syncs.
pub fn floor() {
    let files: Vec<_> =
        walk(C.dir.as_ref()).into_iter().filter(|p| p.extension().is_some_and(|e| e == "pages")).collect();
    evict(1);
    let t = Instant::now();
    let (n, read, wrote) = files
        .par_iter()
        .map(|p| {
            use std::io::Read;
            let (mut src, mut dst) =
                (std::fs::File::open(p).unwrap(), std::fs::File::create(p.with_extension("new")).unwrap());
            let (mut b, mut n, mut read, mut wrote) = (vec![], 0, 0, 0);
            while (&mut src).take(1 << 20).read_to_end(&mut b).unwrap() > 0 {
                let mut end = 0;
                while end + 3 <= b.len() {
                    let next =
                        end + 3 + b[end] as usize + u16::from_le_bytes([b[end + 1], b[end + 2]]) as usize;
                    if next > b.len() {
                        break;
                    }
                    (end, n) = (next, n + 1);
                }
                let o = migrate(&b[..end]);
                o.chunks(4096).for_each(|c| _ = black_box(hash(&[0], c)));
                dst.write_all(&o).unwrap();
                unsafe {
                    libc::sync_file_range(
                        dst.as_raw_fd(),
                        wrote as _,
                        o.len() as _,
                        libc::SYNC_FILE_RANGE_WRITE,
                    )
                };
                (read, wrote) = (read + end, wrote + o.len());
                b.drain(..end);
            }
            dst.sync_data().unwrap();
            (n, read, wrote)
        })
        .reduce(|| (0u64, 0, 0), |a, b| (a.0 + b.0, a.1 + b.1, a.2 + b.2));
    let s = secs(t);
    println!(
        "  floor s={s:.1} Mitems/s={:.1} read_MB/s={:.0} write_MB/s={:.0}",
        n as f64 / s / 1e6,
        read as f64 / s / 1e6,
        wrote as f64 / s / 1e6
    );
    files.iter().for_each(|p| std::fs::remove_file(p.with_extension("new")).unwrap());
}

pub fn hashes() {
    for n in [64, 700, 1400, 2800, 11000, 16384] {
        let (b, reps, t) = (vec![1u8; n], 100_000_000 / (n + 200), Instant::now());
        (0..reps).for_each(|_| _ = black_box(hash(&[0], black_box(&b))));
        println!(
            "blake={} bytes={n} ns={:.0} MB/s={:.0}",
            C.blake,
            secs(t) * 1e9 / reps as f64,
            (n * reps) as f64 / secs(t) / 1e6
        );
    }
    let (mut b, mut acc) = (vec![], [0; 1024]);
    (0..200_000).for_each(|_| push(&mut b, &[1; 24], &[2; 46]));
    let t = Instant::now();
    lt(&mut acc, &b, true);
    println!("lthash ns/item={:.0} {}", secs(t) * 5e3, black_box(acc)[0]);
}

/// Random 4 KiB direct reads of a 2 GiB file, by thread count.
pub fn iops() {
    use std::os::unix::fs::{FileExt, OpenOptionsExt};
    #[repr(align(4096))]
    struct Aligned([u8; 4096]);
    let chunk: Vec<u8> = (0..1 << 17).flat_map(|i| mix(i).to_le_bytes()).collect();
    let mut f = std::fs::File::create(&C.dir).unwrap();
    (0..2048).for_each(|_| f.write_all(&chunk).unwrap());
    f.sync_all().unwrap();
    let f = &std::fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(&C.dir).unwrap();
    for threads in [1, 2, 8, 32, 64] {
        let (t, each) = (Instant::now(), 18_000 / threads);
        std::thread::scope(|s| {
            for i in 0..threads {
                s.spawn(move || {
                    (0..each).for_each(|j| {
                        f.read_exact_at(
                            &mut Aligned([0; 4096]).0,
                            mix(threads << 40 | i << 20 | j) % (1 << 19) * 4096,
                        )
                        .unwrap()
                    })
                });
            }
        });
        println!("threads={threads} reads/s={:.0}", (each * threads) as f64 / secs(t));
    }
    std::fs::remove_file(&C.dir).unwrap();
}
