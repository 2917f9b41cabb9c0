//! usage: host <sweep|table|transfer|extras|exact> <guest dir> [arena|dlmalloc]
mod exact;
mod meter;
mod vm;
use meter::{Bug, Track};
use std::{
    sync::{Arc, Barrier},
    time::Instant,
};
use vm::*;

pub struct Rng(pub u64);
impl Rng {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E3779B97F4A7C15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xBF58476D1CE4E5B9);
        let z = (z ^ z >> 27).wrapping_mul(0x94D049BB133111EB);
        z ^ z >> 31
    }
    pub fn below(&mut self, n: usize) -> usize {
        (self.next() % n as u64) as usize
    }
}
/// A version-1 record of 40 + 16 * holds + memo bytes.
pub fn record(r: &mut Rng, holds: usize, memo: usize) -> Vec<u8> {
    let mut v: Vec<u8> = [r.next(), r.next(), r.next() >> 40, (r.next() >> 20) + (1 << 30)]
        .iter()
        .flat_map(|x| x.to_le_bytes())
        .collect();
    v.extend((holds as u32).to_le_bytes());
    for _ in 0..2 * holds {
        v.extend((r.next() >> 20).to_le_bytes())
    }
    v.extend((memo as u32).to_le_bytes());
    v.extend((0..memo).map(|_| r.next() as u8));
    v
}
pub const KINDS: [&str; 4] = ["40-100B", "250B", "16KB-entries", "16KB-blob"];
pub fn records(kind: usize) -> Vec<Vec<u8>> {
    let r = &mut Rng(1);
    (0..if kind < 2 { 20_000 } else { 64 })
        .map(|_| match kind {
            0 => {
                let m = r.below(61);
                record(r, 0, m)
            }
            1 => record(r, 12, 18),
            2 => record(r, 1000, 0),
            _ => record(r, 0, 16_000),
        })
        .collect()
}
pub fn calls(json: bool) -> Vec<Vec<u8>> {
    let r = &mut Rng(2);
    (0..20_000).map(|_| {
        let (from, to, amount, memo) = (format!("acct-{:011}", r.below(1 << 30)), format!("acct-{:011}", r.below(1 << 30)), r.below(1_000_000), format!("invoice {}", r.below(100_000)));
        if json { return format!(r#"{{"transfer":{{"from":"{from}","to":"{to}","currency":840,"amount":{amount},"memo":"{memo}"}}}}"#).into_bytes() }
        let s = |s: String| [&(s.len() as u32).to_le_bytes(), s.as_bytes()].concat();
        [s(from), s(to), 840u32.to_le_bytes().to_vec(), (amount as u128).to_le_bytes().to_vec(), s(memo)].concat()
    }).collect()
}
pub const NEW: [&str; 4] = ["holdings", "convert", "execute", "execute_borsh"];
pub fn guest(v: &str) -> Vec<u8> {
    std::fs::read(format!("{}/{v}.wasm", std::env::args().nth(2).unwrap())).unwrap()
}
pub fn accounts() -> Vec<Vec<u8>> {
    let c = Code::new(&engine(false), &guest("new-arena"), Mode::NoReset, Bug::None, &NEW);
    let mut vm = Vm::new(&c, &Default::default());
    records(0)[..4096]
        .iter()
        .map(|r| {
            let mut o = vec![];
            vm.call(1, r, &mut o);
            o
        })
        .collect()
}
fn cpus() -> Vec<usize> {
    unsafe {
        let mut s = std::mem::zeroed();
        libc::sched_getaffinity(0, size_of::<libc::cpu_set_t>(), &mut s);
        (0..1024).filter(|c| libc::CPU_ISSET(*c, &s)).collect()
    }
}
/// Wall-clock ns per item over all threads together, for one 30 ms pass after a warm-up.
/// `make` gives each thread its own worker, which returns how many items it did.
fn pass<W: FnMut(usize) -> usize>(threads: usize, make: impl Fn() -> W + Sync) -> f64 {
    let (gate, cpus) = (Barrier::new(threads), cpus());
    1.0 / std::thread::scope(|sc| {
        (0..threads)
            .map(|t| {
                let (gate, make, cpu) = (&gate, &make, cpus[t]);
                sc.spawn(move || {
                    unsafe {
                        let mut s = std::mem::zeroed();
                        libc::CPU_SET(cpu, &mut s);
                        libc::sched_setaffinity(0, size_of::<libc::cpu_set_t>(), &s);
                    }
                    let (mut w, mut k) = (make(), t * 977);
                    let mut spin = |ms| {
                        gate.wait();
                        let (t, mut n) = (Instant::now(), 0);
                        while t.elapsed().as_millis() < ms {
                            for _ in 0..16 {
                                n += w(k);
                                k += 1
                            }
                        }
                        n as f64 / t.elapsed().as_nanos() as f64
                    };
                    spin(5);
                    let rate = spin(30);
                    gate.wait();
                    rate
                })
            })
            .collect::<Vec<_>>()
            .into_iter()
            .map(|h| h.join().unwrap())
            .sum::<f64>()
    })
}
/// Methods take turns, so that drift hits them alike. Prints the median and range.
fn compare(title: &str, names: &[String], reps: usize, f: impl Fn(usize) -> f64) {
    let mut t = vec![vec![]; names.len()];
    for _ in 0..reps {
        for m in 0..names.len() {
            t[m].push(f(m))
        }
    }
    println!("## {title}");
    for (n, t) in names.iter().zip(&mut t) {
        t.sort_by(f64::total_cmp);
        println!("{n:52} {:8.0} [{:.0}-{:.0}]", t[reps / 2], t[0], t[reps - 1])
    }
}
pub fn tracks() -> Vec<Mode> {
    let mut v = vec![Track::Water];
    for skip in [false, true] {
        for shift in [8, 9, 10] {
            v.extend([Track::Map { shift, skip }, Track::List { shift, skip }])
        }
    }
    v.into_iter().map(Mode::Tracked).collect()
}
fn finalists() -> Vec<Mode> {
    let t = [
        Track::Water,
        Track::Map { shift: 10, skip: false },
        Track::Map { shift: 10, skip: true },
        Track::List { shift: 9, skip: false },
        Track::List { shift: 9, skip: true },
    ];
    [Mode::NoReset, Mode::Fresh, Mode::CopyAll].into_iter().chain(t.map(Mode::Tracked)).collect()
}
fn pipeline(alloc: &str, modes: &[Mode], threads: &[usize], reps: usize) {
    let load = |m: Mode| {
        let e = engine(m == Mode::Fresh);
        [("old", &NEW[..1]), ("new", &NEW[..])]
            .map(|(v, n)| Code::new(&e, &guest(&format!("{v}-{alloc}")), m, Bug::None, n))
    };
    let mut code: Vec<_> = modes.iter().map(|m| load(*m)).collect();
    code.push(load(Mode::Tracked(Track::List { shift: 9, skip: true })));
    let names: Vec<_> =
        modes.iter().map(|m| format!("{m:?}")).chain(["Batch in Wasm, List 9 skip".into()]).collect();
    for (kind, title) in KINDS.iter().enumerate() {
        let (recs, per) = (records(kind), if kind < 2 { 100 } else { 2 });
        let pages: Vec<Vec<u8>> = recs
            .chunks(per)
            .map(|c| c.iter().flat_map(|r| [&(r.len() as u32).to_le_bytes(), &r[..]].concat()).collect())
            .collect();
        let (recs, pages) = (&recs, &pages);
        for &th in threads {
            compare(&format!("{alloc} {title}, {th} threads"), &names, reps, |m| {
                pass(th, || -> Box<dyn FnMut(usize) -> usize> {
                    let [mut old, mut new] = code[m].each_ref().map(|c| Vm::new(c, &Default::default()));
                    let (mut a, mut b, mut c) = (vec![], vec![], vec![]);
                    if m < modes.len() {
                        return Box::new(move |k| {
                            let r = &recs[k % recs.len()];
                            old.call(0, r, &mut a);
                            new.call(1, r, &mut b);
                            new.call(0, &b, &mut c);
                            assert!(a == c && a.len() == 24);
                            1
                        });
                    }
                    let f = [
                        Batch::new(&mut old, "holdings"),
                        Batch::new(&mut new, "convert"),
                        Batch::new(&mut new, "holdings"),
                    ];
                    Box::new(move |k| {
                        let p = &pages[k % pages.len()];
                        f[0].call(&mut old, p, &mut a);
                        f[1].call(&mut new, p, &mut b);
                        f[2].call(&mut new, &b, &mut c);
                        assert!(a == c && a.len() == 28 * per);
                        per
                    })
                })
            })
        }
        for c in &code[..modes.len()] {
            let ([mut old, mut new], mut a, mut b) =
                (c.each_ref().map(|c| Vm::new(c, &Default::default())), vec![], vec![]);
            let gas: i64 = recs[..64]
                .iter()
                .map(|r| old.call(0, r, &mut a) + new.call(1, r, &mut b) + new.call(0, &b, &mut a))
                .sum();
            print!("{}/{} ", gas / 64, (old.restored + new.restored) / 64);
        }
        println!("(gas/bytes restored per item)");
    }
}
fn transfer(alloc: &str) {
    let (modes, db) = (finalists(), accounts());
    let code: Vec<_> = modes
        .iter()
        .map(|m| Code::new(&engine(*m == Mode::Fresh), &guest(&format!("new-{alloc}")), *m, Bug::None, &NEW))
        .collect();
    let names: Vec<_> = modes.iter().map(|m| format!("{m:?}")).collect();
    for (f, threads) in [(2, &[1, 2, 8][..]), (3, &[1])] {
        let calls = &calls(f == 2);
        let gas = Vm::new(&code[0], &Arc::new(db.clone())).call(f, &calls[0], &mut vec![]);
        for &th in threads {
            compare(
                &format!("{alloc} {}, {} B, {gas} gas, {th} threads", NEW[f], calls[0].len()),
                &names,
                21,
                |m| {
                    pass(th, || {
                        let (mut vm, mut out) = (Vm::new(&code[m], &Arc::new(db.clone())), vec![]);
                        move |k| {
                            vm.call(f, &calls[k % calls.len()], &mut out);
                            1
                        }
                    })
                },
            )
        }
    }
}
/// Compile time, an empty call, a trap, and a call that dirties every card as cheaply as it can.
fn extras() {
    for m in finalists().into_iter().filter(|m| !matches!(m, Mode::Fresh | Mode::CopyAll)) {
        let (e, w) = (engine(false), guest("new-arena"));
        let t = Instant::now();
        let size = Code::new(&e, &w, m, Bug::None, &NEW).size;
        print!("{m:?}: {} -> {size} B, compile {} ms", w.len(), t.elapsed().as_millis());
        let step = match m {
            Mode::Tracked(Track::Map { shift, .. } | Track::List { shift, .. }) => 1 << shift,
            _ => 65_528,
        };
        let all: String = (0..meter::MEM)
            .step_by(step)
            .map(|a| format!("(i32.store8 (i32.const {a}) (i32.const 1))"))
            .collect();
        let w = wat::parse_str(format!(r#"(module (memory (export "memory") 16 16) (global (mut i32) (i32.const 131072)) (func (export "in_ptr") (result i32) i32.const 0)
            (func (export "empty") (param i32 i32) (result i64) i64.const 0) (func (export "trap") (param i32 i32) (result i64) unreachable)
            (func (export "all") (param i32 i32) (result i64) {all} i64.const 0))"#)).unwrap();
        let names = ["empty", "trap", "all"];
        let c = Code::new(&e, &w, m, Bug::None, &names);
        for f in 0..3 {
            let gas = GAS - Vm::new(&c, &Default::default()).run(f, &[], GAS, &mut vec![]).1;
            let mut t: Vec<_> = (0..5)
                .map(|_| {
                    pass(1, || {
                        let mut vm = Vm::new(&c, &Default::default());
                        move |_| {
                            vm.run(f, &[], GAS, &mut vec![]);
                            vm.reset();
                            1
                        }
                    })
                })
                .collect();
            t.sort_by(f64::total_cmp);
            print!(" | {} {:.0} ns, {gas} gas", names[f], t[2]);
        }
        println!();
    }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let alloc = a.get(3).map_or("arena", |s| s);
    match a[1].as_str() {
        "sweep" => pipeline(alloc, &[vec![Mode::NoReset], tracks()].concat(), &[1], 5),
        "table" => pipeline(alloc, &finalists(), &[1, 2, 8], 21),
        "transfer" => transfer(alloc),
        "extras" => extras(),
        "exact" => exact::run(),
        _ => panic!("unknown test"),
    }
}
