//! usage: host <throughput|instances|history|determinism|worst|compile> <guest dir>
mod meter;
mod probes;
use std::{hint::black_box, time::Instant};
use wasmtime::*;

const N: usize = 100_000;
const SLOT: usize = 160;
/// Flat in-memory state, so that storage cost is left out. Writes go to `dst`.
#[derive(Clone, Default)]
pub struct State {
    src: Vec<u8>,
    dst: Vec<u8>,
    mem: Option<Memory>,
    gas: u64,
}
impl State {
    fn slot(&self, k: u64) -> &[u8] {
        let s = &self.src[k as usize * SLOT..];
        &s[1..1 + s[0] as usize]
    }
    fn new(v2: bool) -> Self {
        let mut s = State { src: vec![0; N * SLOT], dst: vec![0; N * SLOT], ..Default::default() };
        for k in 0..N as u64 {
            logic::Kv::put(&mut s, k, &logic::sample(k));
        }
        s.src = s.dst.clone();
        if v2 {
            for k in 0..N as u64 {
                logic::migrate_one(&mut s, k);
            }
            s.src = s.dst.clone();
        }
        s
    }
}
impl logic::Kv for State {
    fn get(&mut self, k: u64, b: &mut [u8]) -> usize {
        let v = self.slot(k);
        b[..v.len()].copy_from_slice(v);
        v.len()
    }
    fn put(&mut self, k: u64, v: &[u8]) {
        let s = &mut self.dst[k as usize * SLOT..];
        s[0] = v.len() as u8;
        s[1..1 + v.len()].copy_from_slice(v)
    }
}
fn linker(e: &Engine) -> Linker<State> {
    use logic::Kv;
    let mut l = Linker::new(e);
    l.func_wrap("env", "get", |mut c: Caller<'_, State>, k: u64, p: u32| {
        let (m, s) = c.data().mem.unwrap().data_and_store_mut(&mut c);
        s.get(k, &mut m[p as usize..]) as u32
    })
    .unwrap();
    l.func_wrap("env", "put", |mut c: Caller<'_, State>, k: u64, p: u32, n: u32| {
        let (m, s) = c.data().mem.unwrap().data_and_store_mut(&mut c);
        s.put(k, &m[p as usize..][..n as usize])
    })
    .unwrap();
    l.func_wrap("fw", "finite_wasm_gas", |mut c: Caller<'_, State>, g: u64| c.data_mut().gas += g).unwrap();
    for n in ["memory_copy", "memory_fill", "memory_init", "table_copy", "table_fill", "table_init"] {
        l.func_wrap("fw", &format!("finite_wasm_{n}"), |mut c: Caller<'_, State>, n: u32, a: u64, b: u64| {
            c.data_mut().gas += n as u64 * a + b;
            n
        })
        .unwrap();
    }
    for n in ["finite_wasm_stack", "finite_wasm_unstack"] {
        l.func_wrap("fw", n, |a: u64, b: u64| {
            black_box(a + b);
        })
        .unwrap();
    }
    l
}
pub const FULL: u64 = 1 << 60;
pub fn config(fuel: bool, winch: bool) -> Config {
    let mut c = Config::new();
    c.consume_fuel(fuel);
    if winch {
        c.strategy(Strategy::Winch);
    }
    c
}
fn start(pre: &InstancePre<State>, st: State) -> (Store<State>, Instance) {
    let mut s = Store::new(pre.module().engine(), st);
    let _ = s.set_fuel(FULL);
    let i = pre.instantiate(&mut s).unwrap();
    s.data_mut().mem = i.get_memory(&mut s, "memory");
    if let Some(g) = i.get_global(&mut s, "gas") {
        g.set(&mut s, Val::I64(FULL as i64)).unwrap();
    }
    (s, i)
}
fn used(s: &mut Store<State>, i: &Instance) -> u64 {
    if let Some(g) = i.get_global(&mut *s, "gas") {
        return FULL - g.get(&mut *s).unwrap_i64() as u64;
    }
    s.get_fuel().map_or(s.data().gas, |f| FULL - f)
}
fn prepare(c: &Config, w: &[u8]) -> InstancePre<State> {
    let e = Engine::new(c).unwrap();
    linker(&e).instantiate_pre(&Module::new(&e, w).unwrap()).unwrap()
}
const REPS: usize = 9;
/// Median and range of REPS runs, in ns per unit.
pub fn time(units: usize, mut f: impl FnMut()) -> String {
    let mut t: Vec<f64> = (0..REPS)
        .map(|_| {
            let t = Instant::now();
            f();
            t.elapsed().as_nanos() as f64 / units as f64
        })
        .collect();
    t.sort_by(f64::total_cmp);
    format!("{:.0} [{:.0}-{:.0}]", t[REPS / 2], t[0], t[REPS - 1])
}
fn pages(per: usize, n: usize) -> Vec<Vec<u8>> {
    (0..n / per)
        .map(|p| {
            (p * per..(p + 1) * per)
                .flat_map(|k| {
                    let r = logic::sample(k as u64);
                    std::iter::once(r.len() as u8).chain(r)
                })
                .collect()
        })
        .collect()
}
fn run_page(s: &mut Store<State>, i: &Instance, page: &[u8], out: &mut [u8]) -> usize {
    let a = i.get_typed_func::<(), u32>(&mut *s, "in_ptr").unwrap().call(&mut *s, ()).unwrap() as usize;
    let b = i.get_typed_func::<(), u32>(&mut *s, "out_ptr").unwrap().call(&mut *s, ()).unwrap() as usize;
    let m = s.data().mem.unwrap();
    m.write(&mut *s, a, page).unwrap();
    let n = i
        .get_typed_func::<u32, u32>(&mut *s, "migrate_page")
        .unwrap()
        .call(&mut *s, page.len() as u32)
        .unwrap() as usize;
    m.read(&*s, b, &mut out[..n]).unwrap();
    n
}
fn pair(k: u64) -> (u64, u64, u64) {
    (k, (k + 77) % N as u64, 1)
}

fn throughput(dir: &str) {
    let (v1, v2, pg, mut out) = (State::new(false), State::new(true), pages(1000, N), vec![0; 1 << 18]);
    let (mut a, mut b) = (v1.clone(), v2.clone());
    println!(
        "native: item {} page {} transfer {}",
        time(N, || for k in 0..N as u64 {
            logic::migrate_one(&mut a, k)
        }),
        time(N, || for p in &pg {
            black_box(logic::migrate_page(p, &mut out, || {}));
        }),
        time(N, || for k in 0..N as u64 {
            let (f, t, x) = pair(k);
            logic::transfer(&mut b, f, t, x)
        })
    );
    let want = out.clone();
    for g in ["plain", "bump"] {
        let w = std::fs::read(format!("{dir}/{g}.wasm")).unwrap();
        let mut modes = vec![
            ("none", false, false, w.clone()),
            ("fuel", true, false, w.clone()),
            ("inline", false, false, meter::inline(&w)),
            ("finite-stock", false, false, meter::finite_stock(&w)),
            ("winch none", false, true, w.clone()),
            ("winch fuel", true, true, w.clone()),
            ("winch inline", false, true, meter::inline(&w)),
        ];
        match std::panic::catch_unwind(|| meter::radix(&w)) {
            Ok(Ok(r)) => modes.push(("radix", false, false, r)),
            e => println!("radix failed: {:?}", e.map(|r| r.map(|_| ()))),
        }
        for (name, fuel, winch, w) in modes {
            let pre = prepare(&config(fuel, winch), &w);
            let (mut s, i) = start(&pre, v1.clone());
            let f = i.get_typed_func::<u64, ()>(&mut s, "migrate_one").unwrap();
            let item = time(N, || {
                for k in 0..N as u64 {
                    f.call(&mut s, k).unwrap()
                }
            });
            assert!(s.data().dst == a.dst);
            let u1 = used(&mut s, &i);
            let page = time(N, || {
                for p in &pg {
                    run_page(&mut s, &i, p, &mut out);
                }
            });
            let n = run_page(&mut s, &i, pg.last().unwrap(), &mut out);
            assert!(out[..n] == want[..n]);
            let u2 = used(&mut s, &i) - u1;
            let (mut s, i) = start(&pre, v2.clone());
            let f = i.get_typed_func::<(u64, u64, u64), ()>(&mut s, "transfer").unwrap();
            let tr = time(N, || {
                for k in 0..N as u64 {
                    f.call(&mut s, pair(k)).unwrap()
                }
            });
            assert!(s.data().dst == b.dst);
            let d = (N * REPS) as u64;
            println!(
                "{g} {name} ({} B): item {item} page {page} transfer {tr} | units {} {} {}",
                w.len(),
                u1 / d,
                u2 / d,
                used(&mut s, &i) / d
            );
        }
    }
}
fn pooled(keep: usize, scan: bool) -> Config {
    let (mut c, mut p) = (config(false, false), PoolingAllocationConfig::new());
    p.total_memories(16)
        .total_tables(16)
        .total_core_instances(16)
        .max_memory_size(16 << 20)
        .linear_memory_keep_resident(keep)
        .table_keep_resident(keep.min(4096));
    if scan {
        p.pagemap_scan(Enabled::Auto);
    }
    c.allocation_strategy(InstanceAllocationStrategy::Pooling(p));
    c
}
fn instances(dir: &str) {
    println!("pagemap_scan available: {}", PoolingAllocationConfig::is_pagemap_scan_available());
    // Reset by copying the initial image back, with a guest whose whole memory is one page.
    let pre =
        prepare(&config(false, false), &meter::inline(&std::fs::read(format!("{dir}/tiny.wasm")).unwrap()));
    let (mut s, i) = start(&pre, State::new(true));
    let (m, f) =
        (s.data().mem.unwrap(), i.get_typed_func::<(u64, u64, u64), ()>(&mut s, "transfer").unwrap());
    let image = m.data(&s).to_vec();
    println!(
        "copy back {} B: transfer {}",
        image.len(),
        time(20000, || for k in 0..20000 {
            m.data_mut(&mut s).copy_from_slice(&image);
            f.call(&mut s, pair(k)).unwrap()
        })
    );
    let w = meter::inline(&std::fs::read(format!("{dir}/plain.wasm")).unwrap());
    for (name, c) in [
        ("on-demand", config(false, false)),
        ("pool", pooled(0, false)),
        ("pool keep 2MiB", pooled(2 << 20, false)),
        ("pool keep+scan", pooled(2 << 20, true)),
    ] {
        let pre = prepare(&c, &w);
        let bare = time(2000, || {
            for _ in 0..2000 {
                start(&pre, State::default());
            }
        });
        let mut st = State::new(true);
        let tr = time(2000, || {
            for k in 0..2000 {
                let (mut s, i) = start(&pre, std::mem::take(&mut st));
                i.get_typed_func::<(u64, u64, u64), ()>(&mut s, "transfer")
                    .unwrap()
                    .call(&mut s, pair(k))
                    .unwrap();
                st = s.into_data();
            }
        });
        print!("{name}: bare {bare} transfer {tr}");
        for per in [100, 1000] {
            let (pg, mut out) = (pages(per, N / 2), vec![0; 1 << 18]);
            print!(
                " page{per}/item {}",
                time(N / 2, || for p in &pg {
                    let (mut s, i) = start(&pre, State::default());
                    run_page(&mut s, &i, p, &mut out);
                })
            );
        }
        println!();
        let one = pages(1, 1).remove(0);
        for th in [1, 4] {
            println!(
                "   {th} threads, fresh instance + 1 item, ns per call per thread: {}",
                time(1000, || std::thread::scope(|sc| for _ in 0..th {
                    sc.spawn(|| {
                        let mut out = [0; 256];
                        for _ in 0..1000 {
                            let (mut s, i) = start(&pre, State::default());
                            run_page(&mut s, &i, &one, &mut out);
                        }
                    });
                }))
            );
        }
    }
}
/// Does the charge for the same item depend on what the instance did before?
fn history(dir: &str) {
    for g in ["plain", "bump"] {
        let pre = prepare(&config(true, false), &std::fs::read(format!("{dir}/{g}.wasm")).unwrap());
        let (mut s, i) = start(&pre, State::new(false));
        let f = i.get_typed_func::<u64, ()>(&mut s, "migrate_one").unwrap();
        print!("{g}: same item, calls 1-3:");
        for _ in 0..3 {
            let u = used(&mut s, &i);
            f.call(&mut s, 7).unwrap();
            print!(" {}", used(&mut s, &i) - u);
        }
        for per in [1, 10, 1000] {
            let mut out = vec![0; 1 << 18];
            let t: u64 = pages(per, 1000)
                .iter()
                .map(|p| {
                    let (mut s, i) = start(&pre, State::default());
                    run_page(&mut s, &i, p, &mut out);
                    used(&mut s, &i)
                })
                .sum();
            print!(" | 1000 items in pages of {per}: {t}");
        }
        // A record that does not decode traps; the guest's stack pointer is not put back.
        s.data_mut().src[9 * SLOT] = 3;
        let mut traps = 0;
        while traps < 100_000 && {
            assert!(f.call(&mut s, 9).is_err());
            traps += 1;
            f.call(&mut s, 7).is_ok()
        } {}
        println!(" | a good item first fails after {traps} trapped calls");
    }
}
fn compile(dir: &str) {
    for g in ["plain", "mid", "big"] {
        let raw = std::fs::read(format!("{dir}/{g}.wasm")).unwrap();
        let t = Instant::now();
        let inl = meter::inline(&raw);
        println!("{g}: {} B, instrumented {} B in {:?}", raw.len(), inl.len(), t.elapsed());
        for (m, w, fuel) in [("none", &raw, false), ("fuel", &raw, true), ("inline", &inl, false)] {
            for (winch, par) in [(false, false), (false, true), (true, false)] {
                let e = Engine::new(config(fuel, winch).parallel_compilation(par)).unwrap();
                let mut art = vec![];
                let mut t: Vec<_> = (0..3)
                    .map(|_| {
                        let t = Instant::now();
                        art = e.precompile_module(w).unwrap();
                        t.elapsed()
                    })
                    .collect();
                t.sort();
                let p = format!("{dir}/a.cwasm");
                std::fs::write(&p, &art).unwrap();
                let load = time(1000, || {
                    unsafe { Module::deserialize_file(&e, &p) }.unwrap();
                });
                println!(
                    "  {m} winch={winch} parallel={par}: {} ms artifact {} KB load {load} us",
                    t[1].as_millis(),
                    art.len() / 1000
                );
            }
        }
    }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    match a[1].as_str() {
        "throughput" => throughput(&a[2]),
        "instances" => instances(&a[2]),
        "history" => history(&a[2]),
        "compile" => compile(&a[2]),
        "determinism" => probes::determinism(&a[2]),
        "worst" => probes::worst(),
        "profile" => probes::profile(&a[2]),
        _ => panic!("unknown test"),
    }
}
