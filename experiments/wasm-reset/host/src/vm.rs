//! One module instance and the ways to put it back into its initial state.
use crate::meter::{self, Bug, MEM, Track, map_at};
use std::sync::Arc;
use wasmtime::*;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Mode {
    NoReset,
    Fresh,
    CopyAll,
    Tracked(Track),
}
/// `written` lists what the host itself wrote into guest memory during this call.
#[derive(Default)]
pub struct Host {
    mem: Option<Memory>,
    written: Vec<(usize, usize)>,
    db: Arc<Vec<Vec<u8>>>,
    pub puts: Vec<u8>,
}
pub type Entry = TypedFunc<(u32, u32, i64), (u64, i64)>;
#[repr(C, align(4096))]
pub struct Image(pub [u8; MEM]);
pub struct Code {
    pre: InstancePre<Host>,
    pub mode: Mode,
    bug: Bug,
    split: usize,
    pub image: Box<Image>,
    pub input: usize,
    names: Vec<String>,
    pub size: usize,
}

pub fn engine(pool: bool) -> Engine {
    let mut c = Config::new();
    c.wasm_backtrace_max_frames(None);
    if pool {
        // the fastest real fresh instance of the first spike
        let mut p = PoolingAllocationConfig::new();
        p.total_memories(32)
            .total_tables(32)
            .total_core_instances(32)
            .max_memory_size(MEM)
            .linear_memory_keep_resident(MEM)
            .table_keep_resident(4096)
            .pagemap_scan(Enabled::Auto);
        c.allocation_strategy(InstanceAllocationStrategy::Pooling(p));
    }
    Engine::new(&c).unwrap()
}
fn span(p: u32, n: u32) -> Result<std::ops::Range<usize>> {
    let (p, n) = (p as usize, n as usize);
    if p + n > MEM { Err(Trap::MemoryOutOfBounds.into()) } else { Ok(p..p + n) }
}
impl Code {
    pub fn new(e: &Engine, w: &[u8], mode: Mode, bug: Bug, names: &[&str]) -> Code {
        let (w, split) = meter::inline(w, if let Mode::Tracked(t) = mode { t } else { Track::Off }, bug);
        let mut l = Linker::new(e);
        l.func_wrap(
            "env",
            "get",
            |mut c: Caller<'_, Host>, k: u32, kn: u32, p: u32, cap: u32| -> Result<u32> {
                let (m, h) = c.data().mem.unwrap().data_and_store_mut(&mut c);
                let v = &h.db[m[span(k, kn)?]
                    .iter()
                    .fold(0usize, |a, b| a.wrapping_mul(31).wrapping_add(*b as usize))
                    % h.db.len()];
                let n = cap.min(v.len() as u32);
                m[span(p, n)?].copy_from_slice(&v[..n as usize]);
                h.written.push((p as usize, (p + n) as usize));
                Ok(n)
            },
        )
        .unwrap();
        l.func_wrap("env", "put", |mut c: Caller<'_, Host>, k: u32, kn: u32, p: u32, n: u32| -> Result<()> {
            let (m, h) = c.data().mem.unwrap().data_and_store_mut(&mut c);
            h.puts.extend_from_slice(&m[span(k, kn)?]);
            h.puts.extend_from_slice(&m[span(p, n)?]);
            Ok(())
        })
        .unwrap();
        let pre = l.instantiate_pre(&Module::new(e, &w).unwrap()).unwrap();
        let mut s = Store::new(e, Host::default());
        let i = pre.instantiate(&mut s).unwrap();
        let mut image = unsafe { Box::<Image>::new_zeroed().assume_init() };
        image.0.copy_from_slice(i.get_memory(&mut s, "memory").unwrap().data(&s));
        let input = i.get_typed_func::<(), u32>(&mut s, "in_ptr").unwrap().call(&mut s, ()).unwrap() as usize;
        Code {
            pre,
            mode,
            bug,
            split: split as usize,
            image,
            input,
            names: names.iter().map(|n| n.to_string()).collect(),
            size: w.len(),
        }
    }
}
pub struct Vm<'a> {
    pub c: &'a Code,
    pub s: Store<Host>,
    pub i: Instance,
    f: Vec<Option<Entry>>,
    mem: *mut u8,
    side: *mut u8,
    pub restored: usize,
}
impl<'a> Vm<'a> {
    pub fn new(c: &'a Code, db: &Arc<Vec<Vec<u8>>>) -> Self {
        Self::with(c, Host { db: db.clone(), ..Default::default() })
    }
    fn with(c: &'a Code, h: Host) -> Self {
        let mut s = Store::new(c.pre.module().engine(), h);
        let i = c.pre.instantiate(&mut s).unwrap();
        let m = i.get_memory(&mut s, "memory").unwrap();
        s.data_mut().mem = Some(m);
        // Both memories have a fixed size, so they never move.
        let side = i.get_memory(&mut s, "side").map_or(std::ptr::null_mut(), |m| m.data_ptr(&s));
        Vm { c, mem: m.data_ptr(&s), side, s, i, f: vec![None; c.names.len()], restored: 0 }
    }
    pub fn memory(&self) -> &[u8] {
        unsafe { std::slice::from_raw_parts(self.mem, MEM) }
    }
    /// Returns the trap, if any, and the gas left. The answer is put in `out`.
    pub fn run(&mut self, f: usize, input: &[u8], gas: i64, out: &mut Vec<u8>) -> (Option<Trap>, i64) {
        let at = self.c.input;
        (unsafe { std::slice::from_raw_parts_mut(self.mem, MEM) })[at..at + input.len()]
            .copy_from_slice(input);
        let h = self.s.data_mut();
        h.puts.clear();
        h.written.clear();
        h.written.push((at, at + input.len()));
        out.clear();
        let f =
            self.f[f].get_or_insert_with(|| self.i.get_typed_func(&mut self.s, &self.c.names[f]).unwrap());
        match f.call(&mut self.s, (at as u32, input.len() as u32, gas)) {
            Ok((r, left)) => match span((r >> 32) as u32, r as u32) {
                Ok(r) => {
                    out.extend_from_slice(&self.memory()[r]);
                    (None, left)
                }
                Err(_) => (Some(Trap::MemoryOutOfBounds), left),
            },
            Err(e) => {
                let mut get = |n: &str| self.i.get_global(&mut self.s, n).unwrap().get(&mut self.s);
                if self.c.mode == Mode::Tracked(Track::Water) {
                    for k in 0..3 {
                        unsafe { *(self.side as *mut i32).add(k) = get(&format!("water{k}")).unwrap_i32() }
                    }
                }
                (Some(*e.downcast_ref::<Trap>().unwrap()), get("gas").unwrap_i64())
            }
        }
    }
    pub fn reset(&mut self) {
        let track = match self.c.mode {
            Mode::NoReset => return,
            Mode::Fresh => {
                *self = Self::with(self.c, std::mem::take(self.s.data_mut()));
                return;
            }
            Mode::CopyAll => Track::Off,
            Mode::Tracked(t) => t,
        };
        let (mem, image) = (unsafe { std::slice::from_raw_parts_mut(self.mem, MEM) }, &self.c.image.0);
        let mut bytes = 0;
        let mut back = |a: usize, b: usize| {
            let b = b.min(MEM);
            if a < b {
                bytes += b - a;
                mem[a..b].copy_from_slice(&image[a..b])
            }
        };
        if track == Track::Off {
            return back(0, MEM);
        }
        let side = unsafe { std::slice::from_raw_parts_mut(self.side, meter::SIDE) };
        let slack = if self.c.bug == Bug::NoSlack { 0 } else { track.slack() };
        let word = |s: &[u8], at: usize| u32::from_le_bytes(s[at..at + 4].try_into().unwrap()) as usize;
        if self.c.bug != Bug::NoHostWrites {
            for &(a, b) in &self.s.data().written {
                back(a, b)
            }
        }
        match track {
            Track::Water => {
                let split = self.c.split;
                if word(side, 0) < split {
                    back(word(side, 0), split + slack)
                }
                back(split + word(side, 4), word(side, 8) + slack);
            }
            Track::Map { shift, .. } => {
                for (n, line) in side[map_at(shift)..].as_chunks_mut::<64>().0.iter_mut().enumerate() {
                    let words = line.as_chunks::<8>().0;
                    if words.iter().fold(0, |a, w| a | u64::from_le_bytes(*w)) == 0 {
                        continue;
                    }
                    // Each byte is 0 or 1: gather them into one bit per card, then restore run by run.
                    let mut bits = words.iter().enumerate().fold(0, |a, (k, w)| {
                        a | (u64::from_le_bytes(*w).wrapping_mul(0x0102040810204080) >> 56) << (8 * k)
                    });
                    *line = [0; 64];
                    while bits != 0 {
                        let first = bits.trailing_zeros();
                        let end = first + (bits >> first).trailing_ones();
                        back((n * 64 + first as usize) << shift, ((n * 64 + end as usize) << shift) + slack);
                        bits &= u64::MAX.checked_shl(end).unwrap_or(0);
                    }
                }
            }
            Track::List { shift, .. } => {
                for at in (4..4 + word(side, 0)).step_by(2) {
                    let c = u16::from_le_bytes([side[at], side[at + 1]]) as usize;
                    side[map_at(shift) + c] = 0;
                    back(c << shift, ((c + 1) << shift) + slack);
                }
                side[..4].fill(0);
            }
            Track::Off => {}
        }
        self.restored += bytes;
    }
    pub fn call(&mut self, f: usize, input: &[u8], out: &mut Vec<u8>) -> i64 {
        let (trap, left) = self.run(f, input, GAS, out);
        assert_eq!(trap, None);
        self.reset();
        GAS - left
    }
}
pub const GAS: i64 = 1 << 30;

/// Runs a whole batch, resets included, inside Wasm: one host-to-guest call. Needs `Track::List`.
/// Items are (length u32, bytes). For timing only: it does not resume after a trap.
pub struct Batch {
    run: TypedFunc<(u32, u32), u32>,
    mem: Memory,
}
const IN: usize = 2 << 20;
const OUT: usize = 3 << 20;
impl Batch {
    pub fn new(vm: &mut Vm, f: &str) -> Batch {
        let Mode::Tracked(t @ Track::List { shift, .. }) = vm.c.mode else { panic!() };
        let (input, map, len) = (vm.c.input, map_at(shift), (1usize << shift) + t.slack());
        let copy: String = (0..len)
            .step_by(16)
            .map(|o| {
                format!(
                    "(v128.store $m offset={o} (local.get $a) (v128.load $own offset={o} (local.get $a)))"
                )
            })
            .collect();
        let last = MEM - len - 16;
        let wat = format!(
            r#"(module
          (import "" "f" (func $f (param i32 i32 i64) (result i64 i64)))
          (import "" "m" (memory $m 16 16)) (import "" "s" (memory $s 1 1)) (memory $own (export "own") 64 64)
          (func (export "run") (param $p i32) (param $end i32) (result i32) (local $o i32) (local $n i32) (local $r i64) (local $k i32) (local $a i32)
            (local.set $o (i32.const {OUT}))
            (loop $item
              (local.set $n (i32.load $own (local.get $p)))
              (memory.copy $m $own (i32.const {input}) (i32.add (local.get $p) (i32.const 4)) (local.get $n))
              (call $f (i32.const {input}) (local.get $n) (i64.const {GAS})) drop (local.set $r)
              (i64.store32 $own (local.get $o) (local.get $r))
              (memory.copy $own $m (i32.add (local.get $o) (i32.const 4)) (i32.wrap_i64 (i64.shr_u (local.get $r) (i64.const 32))) (i32.wrap_i64 (local.get $r)))
              (local.set $o (i32.add (i32.add (local.get $o) (i32.const 4)) (i32.wrap_i64 (local.get $r))))
              (memory.copy $m $own (i32.const {input}) (i32.const {input}) (local.get $n))
              (if (local.tee $k (i32.load $s (i32.const 0))) (then (loop $card
                (local.set $a (i32.load16_u $s offset=2 (local.get $k)))
                (i32.store8 $s offset={map} (local.get $a) (i32.const 0))
                (local.set $a (i32.shl (local.get $a) (i32.const {shift})))
                (if (i32.le_u (local.get $a) (i32.const {last})) (then {copy})
                  (else (memory.copy $m $own (local.get $a) (local.get $a) (i32.sub (i32.const {MEM}) (local.get $a)))))
                (br_if $card (local.tee $k (i32.sub (local.get $k) (i32.const 2)))))))
              (i32.store $s (i32.const 0) (i32.const 0))
              (br_if $item (i32.lt_u (local.tee $p (i32.add (i32.add (local.get $p) (i32.const 4)) (local.get $n))) (local.get $end))))
            (local.get $o)))"#
        );
        let m = Module::new(vm.s.engine(), wat::parse_str(wat).unwrap()).unwrap();
        let imports = [f, "memory", "side"].map(|n| vm.i.get_export(&mut vm.s, n).unwrap());
        let i = Instance::new(&mut vm.s, &m, &imports).unwrap();
        let mem = i.get_memory(&mut vm.s, "own").unwrap();
        mem.write(&mut vm.s, 0, &vm.c.image.0).unwrap();
        Batch { run: i.get_typed_func(&mut vm.s, "run").unwrap(), mem }
    }
    pub fn call(&self, vm: &mut Vm, items: &[u8], out: &mut Vec<u8>) {
        self.mem.write(&mut vm.s, IN, items).unwrap();
        let end = self.run.call(&mut vm.s, (IN as u32, (IN + items.len()) as u32)).unwrap();
        out.clear();
        out.extend_from_slice(&self.mem.data(&vm.s)[OUT..end as usize]);
    }
}
