//! Small hand-written modules: what each costs in fuel, and in time.
use crate::{FULL, config, meter};
use std::time::Instant;
use wasmtime::*;

fn module(pages: u32, extra: &str, body: &str) -> Vec<u8> {
    wat::parse_str(format!(r#"(module (type $t (func)) (memory (export "memory") {pages}) (table 10000 funcref) (global $d (export "d") (mut i64) (i64.const 0))
      (func $nop) (elem (i32.const 0) $nop) {extra}
      (func (export "run") (param $n i32) (result i64) (local $p i32) (local $x i64) (local $f f64) {body} (local.get $x)))"#)).unwrap()
}
fn looped(b: &str) -> String {
    format!("(loop $l {b} (br_if $l (local.tee $n (i32.sub (local.get $n) (i32.const 1)))))")
}
fn cases(dir: &str) -> Vec<(&'static str, Vec<u8>)> {
    let m = |b: &str| module(1, "", b);
    // Eight values stay live across the call, so the native frame size depends on the compiler.
    let rec = format!(
        "(func $r (result i64) (global.set $d (i64.add (global.get $d) (i64.const 1))) {} (call $r) {})",
        (0..8).map(|i| format!("(i64.load (i32.const {}))", i * 8)).collect::<String>(),
        "i64.add ".repeat(8)
    );
    vec![
        ("guest", std::fs::read(format!("{dir}/selftest.wasm")).unwrap()),
        ("empty", m("")),
        ("arith", m(&looped("(local.set $x (i64.add (local.get $x) (i64.const 3)))"))),
        ("copy", m("(memory.copy (i32.const 0) (i32.const 2000) (local.get $n))")),
        ("fill", m("(memory.fill (i32.const 0) (i32.const 1) (local.get $n))")),
        ("grow", m("(drop (memory.grow (local.get $n)))")),
        ("tcopy", m("(table.copy (i32.const 0) (i32.const 2000) (local.get $n))")),
        ("tgrow", m("(drop (table.grow (ref.null func) (local.get $n)))")),
        ("div0", m(&(looped("") + "(local.set $x (i64.div_u (i64.const 1) (local.get $x)))"))),
        ("oob", m(&(looped("") + "(local.set $x (i64.load (i32.const 70000)))"))),
        (
            "nan",
            m(
                "(local.set $f (f64.load (i32.const 0))) (local.set $x (i64.reinterpret_f64 (f64.div (local.get $f) (local.get $f))))",
            ),
        ),
        ("depth", module(1, &rec, "(local.set $x (call $r))")),
    ]
}
macro_rules! row {
    ($wt:ident, $name:expr, $cases:expr, $inline:expr, |$c:ident| $setup:expr) => {{
        print!("{:22}", format!("{}{}", $name, if $inline { " inline" } else { " fuel" }));
        for (case, w) in $cases {
            let mut $c = $wt::Config::new();
            $c.consume_fuel(!$inline);
            $setup;
            let e = $wt::Engine::new(&$c).unwrap();
            let Ok(m) = $wt::Module::new(&e, if $inline { meter::inline(w) } else { w.clone() }) else {
                print!(" {case}=n/a");
                continue;
            };
            let mut s = $wt::Store::new(&e, ());
            let _ = s.set_fuel(FULL);
            let i = $wt::Instance::new(&mut s, &m, &[]).unwrap();
            let at_start = s.get_fuel().map_or(0, |f| FULL - f);
            let _ = s.set_fuel(FULL);
            let r = i.get_typed_func::<u32, u64>(&mut s, "run").unwrap().call(&mut s, 1000);
            let mut glob = |n: &str| i.get_global(&mut s, n).map(|g| g.get(&mut s).unwrap_i64() as u64);
            let (gas, d) = (glob("gas"), glob("d"));
            match *case {
                "depth" => print!(" depth={}", d.unwrap()),
                "nan" => print!(" nan={:04x}", r.unwrap() >> 48),
                _ => print!(" {case}={}", FULL - gas.unwrap_or_else(|| s.get_fuel().unwrap())),
            }
            if *case == "guest" {
                print!("(init {at_start})");
            }
        }
        println!();
    }};
}
pub fn determinism(dir: &str) {
    let cs = cases(dir);
    for (n, w) in &cs {
        std::fs::write(format!("{dir}/p-{n}.wasm"), w).unwrap();
        std::fs::write(format!("{dir}/i-{n}.wasm"), meter::inline(w)).unwrap();
    }
    for inl in [false, true] {
        #[cfg(feature = "old")]
        {
            row!(wt24, "24", &cs, inl, |c| ());
            row!(wt36, "36", &cs, inl, |c| ());
        }
        row!(wasmtime, "48", &cs, inl, |c| ());
        row!(wasmtime, "48 opt-none", &cs, inl, |c| c.cranelift_opt_level(OptLevel::None));
        row!(wasmtime, "48 opt-size", &cs, inl, |c| c.cranelift_opt_level(OptLevel::SpeedAndSize));
        row!(wasmtime, "48 1pass-ra", &cs, inl, |c| c
            .cranelift_regalloc_algorithm(RegallocAlgorithm::SinglePass));
        row!(wasmtime, "48 inlining", &cs, inl, |c| c.compiler_inlining(Inlining::Yes));
        row!(wasmtime, "48 no-cow", &cs, inl, |c| c.memory_init_cow(false));
        row!(wasmtime, "48 nan-canon", &cs, inl, |c| c.cranelift_nan_canonicalization(true));
        row!(wasmtime, "48 winch", &cs, inl, |c| c.strategy(Strategy::Winch));
        row!(wasmtime, "48 pulley", &cs, inl, |c| c.target("pulley64").unwrap());
    }
    // Fuel is only checked at function entry and loop heads.
    let e = Engine::new(&config(true, false)).unwrap();
    let m =
        Module::new(&e, module(1, "", &"(local.set $x (i64.add (local.get $x) (i64.const 1)))".repeat(1000)))
            .unwrap();
    let mut s = Store::new(&e, ());
    s.set_fuel(FULL).unwrap();
    let i = Instance::new(&mut s, &m, &[]).unwrap();
    s.set_fuel(10).unwrap();
    let r = i.get_typed_func::<u32, u64>(&mut s, "run").unwrap().call(&mut s, 0);
    println!("4000 straight-line ops on 10 fuel: {:?}, left {:?}", r.map_err(|_| "trap"), s.get_fuel());
}
pub fn worst() {
    let rep = |s: &str| looped(&s.repeat(16));
    let chase = format!("(local.set $p {} (local.get $p) {})", "(i32.load ".repeat(64), ")".repeat(64));
    let div = format!(
        "(local.set $x (i64.load (i32.const 0))) {}",
        rep("(local.set $x (i64.div_u (i64.const -1) (i64.or (local.get $x) (i64.const 3))))")
    );
    let sqrt = format!(
        "(local.set $f (f64.load (i32.const 0))) {} (f64.store (i32.const 0) (local.get $f))",
        looped(&format!("(local.set $f {} (local.get $f) {})", "(f64.sqrt ".repeat(32), ")".repeat(32)))
    );
    let touch =
        looped("(i32.store8 (i32.shl (i32.sub (local.get $n) (i32.const 1)) (i32.const 12)) (i32.const 1))");
    let touch_flat: String =
        (0..4096).map(|i| format!("(i32.store8 (i32.const {}) (i32.const 1))", i * 4096)).collect();
    let chase = looped(&chase) + "(local.set $x (i64.extend_i32_u (local.get $p)))";
    let list: Vec<(&str, u32, String, u32)> = vec![
        ("div chain", 1, div, 200_000),
        ("sqrt chain", 1, sqrt, 100_000),
        ("call_indirect", 1, rep("(call_indirect (type $t) (i32.const 0))"), 200_000),
        ("chase 256KiB", 4, chase.clone(), 20_000),
        ("chase 2MiB", 32, chase.clone(), 20_000),
        ("chase 16MiB", 256, chase.clone(), 20_000),
        ("chase 256MiB", 4096, chase, 10_000),
        ("first touch, loop 16MiB", 256, touch, 4096),
        ("first touch, unrolled 16MiB", 256, touch_flat, 1),
        ("grow(0)", 1, rep("(drop (memory.grow (i32.const 0)))"), 20_000),
        ("grow(1)", 1, looped("(drop (memory.grow (i32.const 1)))"), 255),
        ("grow refused", 1, rep("(drop (memory.grow (i32.const 70000)))"), 2_000),
        (
            "copy 1B",
            1,
            format!(
                "(local.set $p (i32.add (i32.load (i32.const 0)) (i32.const 1))) {}",
                rep("(memory.copy (i32.const 0) (i32.const 99) (local.get $p))")
            ),
            100_000,
        ),
        ("copy 8MiB", 256, looped("(memory.copy (i32.const 0) (i32.const 8388608) (i32.const 8388608))"), 20),
        ("fill 16MiB", 256, looped("(memory.fill (i32.const 0) (i32.const 1) (i32.const 16777216))"), 20),
        ("table.copy 5000", 1, looped("(table.copy (i32.const 0) (i32.const 5000) (i32.const 5000))"), 1000),
        ("ref.func", 1, rep("(table.set (i32.const 1) (ref.func $nop))"), 50_000),
    ];
    for (name, pages, body, n) in list {
        let w = module(pages, "", &body);
        macro_rules! go {
            ($wt:ident) => {{
                let e = $wt::Engine::new($wt::Config::new().consume_fuel(true)).unwrap();
                let m = $wt::Module::new(&e, &w).unwrap();
                let mut v: Vec<f64> = (0..5)
                    .map(|_| {
                        let mut s = $wt::Store::new(&e, ());
                        s.set_fuel(FULL).unwrap();
                        let i = $wt::Instance::new(&mut s, &m, &[]).unwrap();
                        s.set_fuel(FULL).unwrap();
                        let d = i.get_memory(&mut s, "memory").unwrap().data_mut(&mut s);
                        if name.starts_with("sqrt") {
                            d[..8].copy_from_slice(&1e300f64.to_le_bytes());
                        }
                        if name.starts_with("chase") {
                            // one random cycle through all cache lines
                            let (mut p, mut r): (Vec<u32>, u64) = ((0..pages * 1024).collect(), 1);
                            for k in (1..p.len()).rev() {
                                r = r.wrapping_mul(6364136223846793005).wrapping_add(1);
                                p.swap(k, (r >> 33) as usize % k);
                            }
                            for (k, t) in p.iter().enumerate() {
                                d[k * 64..][..4].copy_from_slice(&(t * 64).to_le_bytes());
                            }
                        }
                        let f = i.get_typed_func::<u32, u64>(&mut s, "run").unwrap();
                        let t = Instant::now();
                        f.call(&mut s, n).unwrap();
                        t.elapsed().as_nanos() as f64 / (FULL - s.get_fuel().unwrap()) as f64
                    })
                    .collect();
                v.sort_by(f64::total_cmp);
                format!("{:.3} [{:.3}-{:.3}]", v[2], v[0], v[4])
            }};
        }
        print!("{name}: v48 {}", go!(wasmtime));
        #[cfg(feature = "old")]
        if name.contains("MiB") && (name.starts_with("copy") || name.starts_with("fill")) {
            print!("  v36 {}", go!(wt36));
        }
        println!(" ns/fuel");
    }
}
/// Which feature sets accept what rustc emits by default?
pub fn profile(dir: &str) {
    use WasmFeatures as F;
    let base = F::MUTABLE_GLOBAL | F::SIGN_EXTENSION | F::BULK_MEMORY_OPT | F::CALL_INDIRECT_OVERLONG;
    for (name, f) in [
        ("integer-only", base),
        ("+floats", base | F::FLOATS | F::SATURATING_FLOAT_TO_INT),
        ("mvp", F::MUTABLE_GLOBAL | F::FLOATS),
    ] {
        let mut c = Config::new();
        c.wasm_features(F::all(), false).wasm_features(f, true);
        let e = match Engine::new(&c) {
            Ok(e) => e,
            Err(e) => {
                println!("{name}: {e}");
                continue;
            }
        };
        for g in ["plain", "bump", "mid"] {
            println!(
                "{name} {g}: {:?}",
                Module::new(&e, std::fs::read(format!("{dir}/{g}.wasm")).unwrap())
                    .map(|_| ())
                    .map_err(|e| e.root_cause().to_string())
            );
        }
    }
}
