//! Differential test: one long-lived instance against a real fresh, untracked instance per call.
use crate::{
    meter::{Bug, MEM, Track},
    vm::*,
    *,
};
use std::collections::BTreeMap;

/// A random impure module. It keeps state in globals and memory, reads memory that it never wrote,
/// stores at any width, alignment and address, lets the host write, and traps midway.
fn impure(r: &mut Rng) -> Vec<u8> {
    fn stmts(r: &mut Rng, depth: usize, func: usize, n: usize) -> String {
        (0..n).map(|_| {
            let (p, q) = (format!("(local.get $p{})", r.below(3)), format!("(local.get $p{})", r.below(3)));
            let off = match r.below(8) { 0 => r.below(3000), 1 => 63 + 64 * r.below(3), 2 => 0, _ => r.below(130) };
            let (k, rare) = (r.below(3), "(i32.eqz (i32.and (call $rand) (i32.const 15)))");
            let len = format!("(i32.and (call $rand) (i32.const {}))", [0, 7, 255, 4095, 32767][r.below(5)]);
            let mut sub = || stmts(&mut Rng(r.next()), depth + 1, func, 5);
            let (a, b) = if depth < 2 { (sub(), sub()) } else { Default::default() };
            match r.below(26) {
                0..=3 => format!("(i32.store{} offset={off} {p} (i32.wrap_i64 (global.get $h)))", ["", "8", "16"][k]),
                4..=8 => format!("(i64.store{} offset={off} {p} (global.get $h))", ["", "8", "16", "32"][r.below(4)]),
                9 => format!("(local.set $p{k} (call $addr))"),
                10 => format!("(i32.store offset={off} {p} (local.tee $p{k} (call $addr)))"),
                11 => format!("(i64.store offset={off} (local.tee $p{k} (i32.xor {q} (i32.const {}))) (global.get $h))", r.below(5000)),
                12 => format!("(i32.store offset={off} (select {p} {q} (i32.and (i32.wrap_i64 (global.get $h)) (i32.const 1))) (local.tee $p{k} (i32.xor {q} (i32.const 2048))))"),
                13 => format!("(memory.fill {p} (call $rand) {len})"),
                14 => format!("(memory.copy {p} {q} {len})"),
                15 => format!("(drop (call $get {q} (i32.const 4) {p} (i32.const 200))) (call $put {q} (i32.const 4) {p} (i32.const 9))"),
                16 => format!("(global.set $h (i64.add (global.get $h) (i64.load offset={off} {p})))"),
                17 => "(global.set $n (i32.add (global.get $n) (memory.grow (i32.and (call $rand) (i32.const 1))))) (global.set $sp (i32.sub (global.get $sp) (i32.const 48))) (i64.store (global.get $sp) (global.get $h))".into(),
                18 => format!("(if (i32.and (call $rand) (i32.const 1)) (then {a}) (else {b}))"),
                19 => format!("(block {a} (br_if 0 (i32.and (call $rand) (i32.const 1))) {b})"),
                20 => format!("(loop {a} (br_if 0 (i32.and (call $rand) (i32.const 1))))"),
                21 if func > 0 => format!("(if {rare} (then (call_indirect (i32.const {}))))", r.below(func)),
                22 => format!("(if {rare} (then {}))", ["unreachable".into(), "(drop (i32.div_u (i32.const 1) (i32.const 0)))".into(), "(call $deep)".into(), "(call_indirect (i32.const 9))".into(),
                    format!("(i64.store (i32.const {}) (i64.const -1))", MEM - 3), format!("(i32.store offset=4294967040 {p} (i32.const -1))"), "(i32.store (i32.const -2) (i32.const -1))".into(),
                    format!("(memory.fill (i32.const {}) (i32.const 7) (i32.const 900))", MEM - 500), "return".into()][r.below(9)]),
                23 => format!("(i32.store offset={off} (block (result i32) (br_if 0 {p} (i32.and (call $rand) (i32.const 1))) drop {q}) (i32.const -1))"),
                _ => format!("(local.set $p{k} {q})"),
            }
        }).collect()
    }
    let funcs: String = (0..4)
        .map(|f| {
            format!(
                "(func $f{f} (local $p0 i32) (local $p1 i32) (local $p2 i32)
        (local.set $p0 (call $addr)) (local.set $p1 (call $addr)) (local.set $p2 (call $addr)) {})",
                stmts(r, 0, f, 30)
            )
        })
        .collect();
    let data: String = (0..6000).map(|_| format!("\\{:02x}", r.next() as u8)).collect();
    wat::parse_str(format!(r#"(module
      (import "env" "get" (func $get (param i32 i32 i32 i32) (result i32))) (import "env" "put" (func $put (param i32 i32 i32 i32)))
      (memory (export "memory") 16 16) (data (i32.const 131072) "{data}") (table 4 4 funcref) (elem (i32.const 0) $f0 $f1 $f2 $f3)
      (global $sp (mut i32) (i32.const 131072)) (global $h (mut i64) (i64.const 77)) (global $n (mut i32) (i32.const 5))
      (func (export "in_ptr") (result i32) i32.const 140000)
      (func $rand (result i32) (global.set $h (i64.add (i64.mul (global.get $h) (i64.const 6364136223846793005)) (i64.extend_i32_u (global.get $n))))
        (i32.wrap_i64 (i64.shr_u (global.get $h) (i64.const 33))))
      (func $addr (result i32) (local $k i32) (local.set $k (i32.and (call $rand) (i32.const 63)))
        (if (i32.eqz (local.get $k)) (then (return (i32.sub (i32.const {MEM}) (i32.and (call $rand) (i32.const 511))))))
        (if (i32.lt_u (local.get $k) (i32.const 16)) (then (return (i32.add (i32.const 129024) (i32.and (call $rand) (i32.const 16383))))))
        (if (i32.lt_u (local.get $k) (i32.const 40)) (then (return (i32.and (call $rand) (i32.const 0xfffff)))))
        (i32.or (i32.and (call $rand) (i32.const 0xfffff)) (i32.const 0x3f8)))
      (func $deep (global.set $sp (i32.sub (global.get $sp) (i32.const 32))) (i64.store (global.get $sp) (global.get $h)) (call $deep))
      {funcs}
      (func (export "run") (param $p i32) (param i32) (result i64)
        (i32.store (i32.const 131080) (i32.add (i32.load (i32.const 131080)) (i32.const 1)))
        (global.set $h (i64.add (i64.add (global.get $h) (i64.load (local.get $p))) (i64.add (i64.load (i32.const 131080)) (i64.load offset=40 (local.get $p)))))
        (call_indirect (i32.and (call $rand) (i32.const 3)))
        (i64.store (i32.const 131100) (global.get $h)) (i64.const {})))"#, 131_090u64 << 32 | 64)).unwrap()
}
type Tally = (BTreeMap<String, usize>, Vec<usize>);
/// Compares trap, gas, answer, storage writes and all memory; after the reset, all memory again.
fn check(
    w: &[u8],
    names: &[&str],
    subjects: &[(Mode, Bug)],
    db: &Arc<Vec<Vec<u8>>>,
    calls: impl Iterator<Item = (usize, Vec<u8>, i64)>,
    t: &mut Tally,
) {
    let e = engine(false);
    let reference = Code::new(&e, w, Mode::NoReset, Bug::NoGlobals, names); // injects no reset of any kind
    let code: Vec<_> = subjects.iter().map(|s| Code::new(&e, w, s.0, s.1, names)).collect();
    let mut vms: Vec<_> = code.iter().map(|c| Vm::new(c, db)).collect();
    let (mut want, mut got) = (vec![], vec![]);
    for (n, (f, input, gas)) in calls.enumerate() {
        let mut fresh = Vm::new(&reference, db);
        let end = fresh.run(f, &input, gas, &mut want);
        *t.0.entry(match end {
            (None, _) => "ok".into(),
            (_, ..0) => "out of gas".into(),
            (Some(t), _) => format!("{t:?}"),
        })
        .or_default() += 1;
        // The broken controls are slow to replace, so they get only the first 20 calls.
        for (vm, bad) in vms.iter_mut().zip(&mut t.1).take(if n < 20 { usize::MAX } else { tracks().len() }) {
            let same = vm.run(f, &input, gas, &mut got) == end
                && got == want
                && vm.s.data().puts == fresh.s.data().puts
                && vm.memory() == fresh.memory();
            vm.reset();
            if !same || vm.memory() != reference.image.0 {
                *bad += 1;
                *vm = Vm::new(vm.c, db)
            }
        }
    }
}
pub fn run() {
    let mut subjects: Vec<_> = tracks().into_iter().map(|m| (m, Bug::None)).collect();
    let good = subjects.len();
    subjects.push((Mode::NoReset, Bug::None));
    subjects.extend(
        [Bug::NoBulk, Bug::NoGlobals, Bug::NoSlack, Bug::NoHostWrites, Bug::NoStore16]
            .map(|b| (Mode::Tracked(Track::List { shift: 9, skip: false }), b)),
    );
    subjects.push((Mode::Tracked(Track::List { shift: 9, skip: true }), Bug::StaleMarks));
    let (db, json, subjects) = (&Arc::new(accounts()), &calls(true), &subjects);
    for rust in [false, true] {
        let all: Vec<Tally> = std::thread::scope(|sc| {
            (0..16)
                .map(|th| {
                    sc.spawn(move || {
                        let (r, mut t) = (&mut Rng(th << 32), (BTreeMap::new(), vec![0; subjects.len()]));
                        if !rust {
                            for _ in 0..8 {
                                check(
                                    &impure(r),
                                    &["run"],
                                    subjects,
                                    db,
                                    (0..500).map(|_| {
                                        (
                                            0,
                                            (0..8 + r.below(80)).map(|_| r.next() as u8).collect(),
                                            if r.below(5) == 0 { r.below(3000) as i64 } else { 1_000_000 },
                                        )
                                    }),
                                    &mut t,
                                );
                            }
                        } else {
                            let (w, names) = [
                                ("new-arena", &NEW[..]),
                                ("new-dlmalloc", &NEW[..]),
                                ("old-arena", &NEW[..1]),
                                ("old-dlmalloc", &NEW[..1]),
                            ][th as usize % 4];
                            check(
                                &guest(w),
                                names,
                                subjects,
                                db,
                                (0..2000).map(|_| {
                                    let (f, big) = (
                                        r.below(names.len().min(3)),
                                        if r.below(10) == 0 { 2000 } else { 8 },
                                    );
                                    let (holds, memo) = (r.below(big), r.below(16 * big));
                                    let mut v = match f {
                                        2 => json[r.below(json.len())].clone(),
                                        0 if names.len() > 1 => db[r.below(db.len())].clone(),
                                        _ => record(r, holds, memo),
                                    };
                                    match r.below(6) {
                                        0 => v.truncate(r.below(v.len())),
                                        1 => {
                                            let k = r.below(v.len());
                                            v[k] = r.next() as u8
                                        }
                                        _ => {}
                                    }
                                    (f, v, if r.below(5) == 0 { r.below(4000) as i64 } else { 10_000_000 })
                                }),
                                &mut t,
                            );
                        }
                        t
                    })
                })
                .collect::<Vec<_>>()
                .into_iter()
                .map(|h| h.join().unwrap())
                .collect()
        });
        let mut ends = BTreeMap::<&String, usize>::new();
        for (k, n) in all.iter().flat_map(|t| &t.0) {
            *ends.entry(k).or_default() += n
        }
        println!(
            "## {}: {} calls {ends:?}",
            if rust { "Rust modules" } else { "128 impure modules" },
            ends.values().sum::<usize>()
        );
        for (k, s) in subjects.iter().enumerate() {
            let bad: usize = all.iter().map(|t| t.1[k]).sum();
            println!("{s:?}: {bad} differ");
            assert!(if k < good { bad == 0 } else { rust || bad > 0 });
        }
    }
}
