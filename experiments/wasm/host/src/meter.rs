//! Ways to put a meter into a module.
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

/// finite-wasm's own rewriter: one host call per charge.
pub fn finite_stock(w: &[u8]) -> Vec<u8> {
    analyze(w).instrument("fw", w).unwrap()
}

pub fn radix(w: &[u8]) -> anyhow::Result<Vec<u8>> {
    use radix_wasm_instrument::{gas_metering as g, inject_stack_limiter, utils::module_info::ModuleInfo};
    let w = g::inject(
        &mut ModuleInfo::new(w)?,
        g::mutable_global::Injector::new("env", "gas"),
        &g::ConstantCostRules::new(1, 0, 0),
    )?;
    inject_stack_limiter(&mut ModuleInfo::new(&w)?, 65536)
}

/// finite-wasm's analysis with inline charges on exported globals `gas` and `stack`.
/// A global is negative after the trap it caused. Spike quality: needs a global and an
/// export section, no imported globals, at most one result per function, no tail calls.
pub fn inline(w: &[u8]) -> Vec<u8> {
    let mut r = Inline { a: analyze(w), g: 0, types: vec![], funcs: vec![], next: 0 };
    for p in wp::Parser::new(0).parse_all(w) {
        match p.unwrap() {
            wp::Payload::TypeSection(s) => {
                r.types = s.into_iter_err_on_gc_types().map(|t| t.unwrap()).collect()
            }
            wp::Payload::FunctionSection(s) => r.funcs = s.into_iter().map(|t| t.unwrap()).collect(),
            wp::Payload::GlobalSection(s) => r.g = s.count(),
            _ => {}
        }
    }
    let mut m = we::Module::new();
    r.parse_core_module(&mut m, wp::Parser::new(0), w).unwrap();
    m.finish()
}
struct Inline {
    a: AnalysisOutcome,
    g: u32,
    types: Vec<wp::FuncType>,
    funcs: Vec<u32>,
    next: usize,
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
impl Reencode for Inline {
    type Error = std::convert::Infallible;
    fn parse_global_section(&mut self, s: &mut we::GlobalSection, r: wp::GlobalSectionReader<'_>) -> R {
        reencode::utils::parse_global_section(self, s, r)?;
        for v in [1 << 60, 64 << 10] {
            s.global(
                we::GlobalType { val_type: we::ValType::I64, mutable: true, shared: false },
                &we::ConstExpr::i64_const(v),
            );
        }
        Ok(())
    }
    fn parse_export_section(&mut self, s: &mut we::ExportSection, r: wp::ExportSectionReader<'_>) -> R {
        reencode::utils::parse_export_section(self, s, r)?;
        s.export("gas", we::ExportKind::Global, self.g).export("stack", we::ExportKind::Global, self.g + 1);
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
        locals.push((1, we::ValType::I32));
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
        let (mut ops, mut p) = (body.get_operators_reader()?, 0);
        while !ops.eof() {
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
            if matches!(op, wp::Operator::Return) {
                release(&mut f);
            }
            f.instruction(&self.instruction(op)?);
        }
        release(&mut f);
        f.instructions().end();
        code.function(&f);
        Ok(())
    }
}
