//! The gas and stack rewriter of the first spike, plus write tracking and entry wrappers.
use finite_wasm::{
    Analysis, AnalysisOutcome, Fee, gas::InstrumentationKind as K, prefix_sum_vec::PrefixSumVec,
    wasmparser as wp,
};
use wasm_encoder::{
    self as we,
    reencode::{self, Reencode},
};

struct Sizes;
impl finite_wasm::max_stack::SizeConfig for Sizes {
    fn size_of_value(&self, _: wp::ValType) -> u8 {
        8
    }
    fn size_of_function_activation(&self, l: &PrefixSumVec<wp::ValType, u32>) -> u64 {
        64 + 8 * l.max_index().map_or(0, |i| *i as u64 + 1)
    }
}
struct Costs;
macro_rules! costs {
    ($( @$p:ident $op:ident $({ $($a:ident: $t:ty),* })? => $v:ident ($($ann:tt)*))*) => {
        $( #[allow(unused_variables)] fn $v(&mut self $($(, $a: $t)*)?) -> Fee { costs!(@@ $v) } )*
    };
    (@@ visit_block) => { Fee::ZERO }; (@@ visit_end) => { Fee::ZERO }; (@@ visit_else) => { Fee::ZERO };
    (@@ visit_memory_copy) => { Fee { constant: 1, linear: 1 } };
    (@@ visit_memory_fill) => { Fee { constant: 1, linear: 1 } };
    (@@ $v:ident) => { Fee::constant(1) };
}
impl<'a> wp::VisitOperator<'a> for Costs {
    type Output = Fee;
    wp::for_each_visit_operator!(costs);
}
impl<'a> wp::VisitSimdOperator<'a> for Costs {
    wp::for_each_visit_simd_operator!(costs);
}

fn analyze(w: &[u8]) -> AnalysisOutcome {
    Analysis::new().with_stack(Sizes).with_gas(Costs).analyze(w).unwrap()
}

pub const MEM: usize = 1 << 20;
/// Size of the injected second memory. The guest cannot name it: it is validated without multi-memory.
pub const SIDE: usize = 1 << 16;
const STACK: i64 = 64 << 10;
/// With `skip`, static offsets are rounded down to this, so that neighbouring stores share a mark.
const GROUP: u64 = 64;
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Track {
    Off,
    /// Lowest write, lowest write above the stack, highest write.
    Water,
    /// One byte per card, set without a test. The host scans the map.
    Map {
        shift: u32,
        skip: bool,
    },
    /// Test the card's byte; the first write sets it and appends the card to a list.
    List {
        shift: u32,
        skip: bool,
    },
}
impl Track {
    fn skip(self) -> bool {
        matches!(self, Track::Map { skip: true, .. } | Track::List { skip: true, .. })
    }
    /// A store starts in its card but can end this far beyond it.
    pub fn slack(self) -> usize {
        if self.skip() { GROUP as usize + 8 } else { 8 }
    }
}
/// The map ends where the side memory ends, so marking a wild address traps just as the store would.
pub fn map_at(shift: u32) -> usize {
    SIDE - (MEM >> shift)
}
/// Deliberate faults, to show that the differential test notices them.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Bug {
    None,
    NoBulk,
    NoGlobals,
    NoSlack,
    NoHostWrites,
    NoStore16,
    StaleMarks,
}

/// Each export `f: (i32, i32) -> i64` becomes `(i32, i32, gas) -> (i64, gas left)`, and first
/// resets every mutable global. Injected code costs no gas. Returns the module and its stack top.
pub fn inline(w: &[u8], track: Track, bug: Bug) -> (Vec<u8>, u32) {
    use wasmtime::{Config, Engine, Module, WasmFeatures as F};
    let mut c = Config::new(); // the upload check: the tracking is complete only for this feature set
    c.wasm_features(F::all(), false).wasm_features(
        F::MUTABLE_GLOBAL | F::SIGN_EXTENSION | F::BULK_MEMORY_OPT | F::CALL_INDIRECT_OVERLONG,
        true,
    );
    Module::validate(&Engine::new(&c).unwrap(), w).unwrap();
    let mut r = Inline {
        a: analyze(w),
        g: 0,
        types: vec![],
        funcs: vec![],
        next: 0,
        track,
        bug,
        imports: 0,
        inits: vec![],
        entries: vec![],
        split: 0,
    };
    for p in wp::Parser::new(0).parse_all(w) {
        match p.unwrap() {
            wp::Payload::TypeSection(s) => {
                r.types = s.into_iter_err_on_gc_types().map(|t| t.unwrap()).collect()
            }
            wp::Payload::ImportSection(s) => {
                for i in s {
                    assert!(matches!(i.unwrap().ty, wp::TypeRef::Func(_)));
                    r.imports += 1
                }
            }
            wp::Payload::FunctionSection(s) => r.funcs = s.into_iter().map(|t| t.unwrap()).collect(),
            wp::Payload::MemorySection(s) => {
                for m in s {
                    let m = m.unwrap();
                    assert!(m.initial << 16 == MEM as u64 && m.maximum == Some(m.initial))
                }
            }
            wp::Payload::StartSection { .. } => panic!("start function"),
            wp::Payload::GlobalSection(s) => {
                for g in s {
                    let g = g.unwrap();
                    let init = match g.init_expr.get_operators_reader().read().unwrap() {
                        wp::Operator::I32Const { value } => {
                            if r.g == 0 {
                                r.split = value as u32
                            }
                            we::Instruction::I32Const(value)
                        }
                        wp::Operator::I64Const { value } => we::Instruction::I64Const(value),
                        _ => panic!("global initialiser"),
                    };
                    if g.ty.mutable {
                        r.inits.push((r.g, init))
                    }
                    r.g += 1;
                }
            }
            wp::Payload::ExportSection(s) => {
                for e in s {
                    let e = e.unwrap();
                    if e.kind == wp::ExternalKind::Func && e.name != "in_ptr" {
                        r.entries.push(e.index)
                    }
                }
            }
            _ => {}
        }
    }
    let mut m = we::Module::new();
    r.parse_core_module(&mut m, wp::Parser::new(0), w).unwrap();
    (m.finish(), r.split)
}
struct Inline {
    a: AnalysisOutcome,
    g: u32,
    types: Vec<wp::FuncType>,
    funcs: Vec<u32>,
    next: usize,
    track: Track,
    bug: Bug,
    imports: u32,
    inits: Vec<(u32, we::Instruction<'static>)>,
    entries: Vec<u32>,
    split: u32,
}
type R = Result<(), reencode::Error>;
fn charge(f: &mut we::Function, g: u32, n: u64, per: Option<(u32, u64)>) {
    let mut i = f.instructions();
    i.global_get(g).i64_const(n as i64).i64_sub();
    if let Some((tmp, k)) = per {
        i.local_get(tmp).i64_extend_i32_u().i64_const(k as i64).i64_mul().i64_sub();
    }
    i.global_set(g).global_get(g).i64_const(0).i64_lt_s().if_(we::BlockType::Empty).unreachable().end();
}
fn side(offset: usize) -> we::MemArg {
    we::MemArg { offset: offset as u64, align: 0, memory_index: 1 }
}
impl Inline {
    /// Marks the card whose number is in local `c`. The list's byte length is at 0, its entries from 4.
    fn card(&self, f: &mut we::Function, c: u32) {
        let mut i = f.instructions();
        match self.track {
            Track::Map { shift, .. } => {
                i.local_get(c).i32_const(1).i32_store8(side(map_at(shift)));
            }
            Track::List { shift, .. } => {
                i.local_get(c)
                    .i32_load8_u(side(map_at(shift)))
                    .i32_eqz()
                    .if_(we::BlockType::Empty)
                    .local_get(c)
                    .i32_const(1)
                    .i32_store8(side(map_at(shift)))
                    .i32_const(0)
                    .i32_load(side(0))
                    .local_get(c)
                    .i32_store16(side(4))
                    .i32_const(0)
                    .i32_const(0)
                    .i32_load(side(0))
                    .i32_const(2)
                    .i32_add()
                    .i32_store(side(0))
                    .end();
            }
            _ => unreachable!(),
        }
    }
    /// Widens the water marks to the address in local `a`.
    fn water(&self, f: &mut we::Function, a: u32) {
        let (mut i, g) = (f.instructions(), self.g + 2);
        i.local_get(a).global_get(g).local_get(a).global_get(g).i32_lt_u().select().global_set(g);
        i.local_get(a).global_get(g + 2).local_get(a).global_get(g + 2).i32_gt_u().select().global_set(g + 2);
        i.local_get(a)
            .i32_const(self.split as i32)
            .i32_sub()
            .local_tee(a)
            .global_get(g + 1)
            .local_get(a)
            .global_get(g + 1)
            .i32_lt_u()
            .select()
            .global_set(g + 1);
    }
    /// Before a store, with [address, value] on the stack. Locals: t, t+1, t+2 are i32; t+3 is i64.
    fn store(&self, f: &mut we::Function, t: u32, offset: u64, wide: bool) {
        let v = if wide { t + 3 } else { t + 1 };
        f.instructions().local_set(v).local_tee(t).local_get(t).i32_const(offset as i32).i32_add();
        match self.track {
            Track::Map { shift, .. } | Track::List { shift, .. } => {
                f.instructions().i32_const(shift as i32).i32_shr_u().local_set(t);
                self.card(f, t)
            }
            _ => {
                f.instructions().local_set(t);
                self.water(f, t)
            }
        }
        f.instructions().local_get(v);
    }
    /// After a copy or fill, which writes all or nothing. Destination in local t, length in t+2.
    fn bulk(&self, f: &mut we::Function, t: u32) {
        f.instructions()
            .local_get(t + 2)
            .if_(we::BlockType::Empty)
            .local_get(t)
            .local_get(t + 2)
            .i32_add()
            .i32_const(1)
            .i32_sub()
            .local_set(t + 2);
        match self.track {
            Track::Map { shift, .. } | Track::List { shift, .. } => {
                for l in [t, t + 2] {
                    f.instructions().local_get(l).i32_const(shift as i32).i32_shr_u().local_set(l);
                }
                f.instructions().loop_(we::BlockType::Empty);
                self.card(f, t);
                f.instructions()
                    .local_get(t)
                    .i32_const(1)
                    .i32_add()
                    .local_tee(t)
                    .local_get(t + 2)
                    .i32_le_u()
                    .br_if(0)
                    .end();
            }
            _ => {
                let s = self.split as i32; // a range that crosses the stack top also dirties the start of the data
                f.instructions()
                    .local_get(t)
                    .i32_const(s)
                    .i32_lt_u()
                    .local_get(t + 2)
                    .i32_const(s)
                    .i32_ge_u()
                    .i32_and()
                    .if_(we::BlockType::Empty)
                    .i32_const(0)
                    .global_set(self.g + 3)
                    .end();
                self.water(f, t);
                self.water(f, t + 2);
            }
        }
        f.instructions().end();
    }
}
/// Numbers values within straight-line code, to find stores whose mark was already made.
#[derive(Default)]
struct Seen {
    stack: Vec<u32>,
    locals: std::collections::HashMap<u32, u32>,
    marks: std::collections::HashSet<(u32, u64)>,
    ids: u32,
}
impl Seen {
    fn id(&mut self) -> u32 {
        self.ids += 1;
        self.ids
    }
    fn pop(&mut self) -> u32 {
        self.stack.pop().unwrap_or_else(|| self.id())
    }
    fn first(&mut self, offset: u64) -> bool {
        let n = self.stack.len();
        n < 2 || self.marks.insert((self.stack[n - 2], offset))
    }
    fn step(&mut self, op: &wp::Operator) {
        use wp::Operator::*;
        match *op {
            LocalGet { local_index: l } => {
                let new = self.id();
                self.stack.push(*self.locals.entry(l).or_insert(new))
            }
            LocalSet { local_index: l } => {
                let v = self.pop();
                self.locals.insert(l, v);
            }
            LocalTee { local_index: l } => {
                let v = self.pop();
                self.locals.insert(l, v);
                self.stack.push(v)
            }
            Loop { .. } | Else | End => {
                self.stack.clear();
                self.locals.clear();
                self.marks.clear()
            }
            Block { .. } | If { .. } => self.stack.clear(),
            _ => match op.operator_arity(self) {
                Some((i, o)) => {
                    for _ in 0..i {
                        self.pop();
                    }
                    for _ in 0..o {
                        let v = self.id();
                        self.stack.push(v)
                    }
                }
                None => self.stack.clear(),
            },
        }
    }
}
impl wp::ModuleArity for Seen {
    fn sub_type_at(&self, _: u32) -> Option<&wp::SubType> {
        None
    }
    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }
    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }
    fn func_type_of_cont_type(&self, _: &wp::ContType) -> Option<&wp::FuncType> {
        None
    }
    fn sub_type_of_ref_type(&self, _: &wp::RefType) -> Option<&wp::SubType> {
        None
    }
    fn control_stack_height(&self) -> u32 {
        0
    }
    fn label_block(&self, _: u32) -> Option<(wp::BlockType, wp::FrameKind)> {
        None
    }
}
impl Reencode for Inline {
    type Error = std::convert::Infallible;
    fn parse_type_section(&mut self, s: &mut we::TypeSection, r: wp::TypeSectionReader<'_>) -> R {
        use we::ValType::*;
        reencode::utils::parse_type_section(self, s, r)?;
        s.ty().function([I32, I32, I64], [I64, I64]);
        Ok(())
    }
    fn parse_function_section(&mut self, s: &mut we::FunctionSection, r: wp::FunctionSectionReader<'_>) -> R {
        reencode::utils::parse_function_section(self, s, r)?;
        for _ in &self.entries {
            s.function(self.types.len() as u32);
        }
        Ok(())
    }
    fn parse_memory_section(&mut self, s: &mut we::MemorySection, r: wp::MemorySectionReader<'_>) -> R {
        reencode::utils::parse_memory_section(self, s, r)?;
        if self.track != Track::Off {
            s.memory(we::MemoryType {
                minimum: 1,
                maximum: Some(1),
                memory64: false,
                shared: false,
                page_size_log2: None,
            });
        }
        Ok(())
    }
    fn parse_global_section(&mut self, s: &mut we::GlobalSection, r: wp::GlobalSectionReader<'_>) -> R {
        reencode::utils::parse_global_section(self, s, r)?;
        let ty = |val_type| we::GlobalType { val_type, mutable: true, shared: false };
        for v in [1 << 60, STACK] {
            s.global(ty(we::ValType::I64), &we::ConstExpr::i64_const(v));
        }
        if self.track == Track::Water {
            for _ in 0..3 {
                s.global(ty(we::ValType::I32), &we::ConstExpr::i32_const(0));
            }
        }
        Ok(())
    }
    fn parse_export_section(&mut self, s: &mut we::ExportSection, r: wp::ExportSectionReader<'_>) -> R {
        for e in r {
            let mut e = e?;
            if let (wp::ExternalKind::Func, Some(k)) =
                (e.kind, self.entries.iter().position(|f| *f == e.index))
            {
                e.index = self.imports + (self.funcs.len() + k) as u32
            }
            self.parse_export(s, e);
        }
        s.export("gas", we::ExportKind::Global, self.g);
        if self.track != Track::Off {
            s.export("side", we::ExportKind::Memory, 1);
        }
        if self.track == Track::Water {
            for k in 0..3 {
                s.export(&format!("water{k}"), we::ExportKind::Global, self.g + 2 + k);
            }
        }
        Ok(())
    }
    fn parse_code_section(&mut self, code: &mut we::CodeSection, r: wp::CodeSectionReader<'_>) -> R {
        reencode::utils::parse_code_section(self, code, r)?;
        for &e in &self.entries {
            let (mut f, g) = (we::Function::new([]), self.g);
            if self.bug != Bug::NoGlobals {
                for (k, init) in &self.inits {
                    f.instruction(init).instructions().global_set(*k);
                }
            }
            let mut i = f.instructions();
            if self.track == Track::Water {
                for (k, v) in [(2, -1), (3, -1), (4, 0)] {
                    i.i32_const(v).global_set(g + k);
                }
            }
            i.local_get(2)
                .global_set(g)
                .i64_const(STACK)
                .global_set(g + 1)
                .local_get(0)
                .local_get(1)
                .call(e)
                .global_get(g);
            if self.track == Track::Water {
                for k in 0..3 {
                    i.i32_const(0).global_get(g + 2 + k).i32_store(side(4 * k as usize));
                }
            }
            i.end();
            code.function(&f);
        }
        Ok(())
    }
    fn parse_function_body(&mut self, code: &mut we::CodeSection, body: wp::FunctionBody<'_>) -> R {
        let (n, g) = (self.next, self.g);
        self.next += 1;
        let ty = self.types[self.funcs[n] as usize].clone();
        let (mut locals, mut tmp) = (vec![], ty.params().len() as u32);
        for l in body.get_locals_reader()? {
            let (c, t) = l?;
            tmp += c;
            locals.push((c, self.val_type(t)?));
        }
        locals.extend([(3, we::ValType::I32), (1, we::ValType::I64)]);
        let mut f = we::Function::new(locals);
        let frame = self.a.function_frame_sizes[n] + self.a.function_operand_stack_sizes[n];
        let release = |f: &mut we::Function| {
            f.instructions().global_get(g + 1).i64_const(frame as i64).i64_add().global_set(g + 1);
        };
        charge(&mut f, g + 1, frame, None);
        f.instructions().block(match ty.results() {
            [] => we::BlockType::Empty,
            [t] => we::BlockType::Result(self.val_type(*t)?),
            _ => panic!("multi-value"),
        });
        let (mut ops, mut p, mut seen, on) =
            (body.get_operators_reader()?, 0, Seen::default(), self.track != Track::Off);
        while !ops.eof() {
            use wp::Operator::*;
            let (op, at) = ops.read_with_offset()?;
            while self.a.gas_offsets[n].get(p) == Some(&at) {
                let (fee, kind) = (self.a.gas_costs[n][p], self.a.gas_kinds[n][p]);
                p += 1;
                if matches!(kind, K::Unreachable) || fee == Fee::ZERO {
                    continue;
                }
                if fee.linear > 0 {
                    f.instructions().local_tee(tmp);
                }
                charge(&mut f, g, fee.constant, (fee.linear > 0).then_some((tmp, fee.linear)));
            }
            if matches!(op, Return) {
                release(&mut f);
            }
            // These nine are the only instructions of the accepted feature set that write memory.
            let store = match op {
                I32Store16 { .. } if self.bug == Bug::NoStore16 => None,
                I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                    Some((memarg.offset, false))
                }
                I64Store { memarg }
                | I64Store8 { memarg }
                | I64Store16 { memarg }
                | I64Store32 { memarg } => Some((memarg.offset, true)),
                _ => None,
            };
            let bulk = on && self.bug != Bug::NoBulk && matches!(op, MemoryCopy { .. } | MemoryFill { .. });
            if let (true, Some((offset, wide))) = (on, store) {
                let group = offset / GROUP * GROUP;
                if !self.track.skip() {
                    self.store(&mut f, tmp, offset, wide)
                } else if seen.first(group) {
                    self.store(&mut f, tmp, group, wide)
                }
            }
            if bulk {
                f.instructions()
                    .local_set(tmp + 2)
                    .local_set(tmp + 1)
                    .local_tee(tmp)
                    .local_get(tmp + 1)
                    .local_get(tmp + 2);
            }
            if !(self.bug == Bug::StaleMarks && matches!(op, End)) {
                seen.step(&op)
            }
            f.instruction(&self.instruction(op)?);
            if bulk {
                self.bulk(&mut f, tmp)
            }
        }
        release(&mut f);
        f.instructions().end();
        code.function(&f);
        Ok(())
    }
}
