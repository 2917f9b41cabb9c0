//! Rewrites an accepted module so that it counts gas and stack, and lists the memory that it writes.
//!
//! The additions are two globals, two memories, a wrapper for each entry point, and for some a loop with copies of
//! the functions that it calls. They come after the module's own, so no index changes,
//! and the module cannot name them, because it was validated without them. Added code costs no gas.

mod body;
pub(crate) mod cards;
mod hints;
mod lean;
pub(crate) mod run;
pub(crate) mod swift;

use crate::check::{Constant, Outline};
use crate::entry_point::EntryPoint;
use crate::limits::STACK_BYTES;
use lean::Lean;
use wasm_encoder::{
    BranchHints, CodeSection, ConstExpr, ExportKind, ExportSection, Function, FunctionSection, GlobalSection,
    GlobalType, MemorySection, MemoryType, Module, RawSection, SectionId, TypeSection, ValType,
};

/// The export of the module's own memory.
pub(crate) const MEMORY: &str = "memory";
/// The export of the memory that lists written cards.
pub(crate) const CARDS: &str = "cards";
/// The export of the memory from which a run of calls works.
pub(crate) const TRAY: &str = "tray";
/// The entry points that can be called in runs, with the exports that do so.
pub(crate) const RUNS: [(EntryPoint, &str); 7] = [
    (EntryPoint::FoldBegin, "fold-begin-run"),
    (EntryPoint::FoldStep, "fold-step-run"),
    (EntryPoint::FoldFinish, "fold-finish-run"),
    (EntryPoint::Convert, "convert-run"),
    (EntryPoint::Holdings, "holdings-run"),
    (EntryPoint::Revert, "revert-run"),
    (EntryPoint::Cells, "cells-run"),
];
/// The export of the gas that is left. It is negative after running out.
pub(crate) const GAS: &str = "gas";
/// The export of the stack that is left. It is negative after an overflow.
pub(crate) const STACK: &str = "stack";

/// The indices of the added globals, and the number of host functions that spend from them.
#[derive(Clone, Copy)]
struct Counters {
    gas: u32,
    stack: u32,
    imports: u32,
}

impl Counters {
    fn of(outline: &Outline) -> Self {
        let own_globals = outline.globals.len() as u32;
        Self { gas: own_globals, stack: own_globals + 1, imports: outline.imports }
    }
}

/// Gives a module whose entry points have the type `(address, length, gas) -> (reply, gas left)`, and the bytes that
/// each of its own functions counts on the stack.
pub(crate) fn instrument(outline: &Outline) -> wasmparser::Result<(Vec<u8>, Vec<u64>)> {
    let counters = Counters::of(outline);
    let mut functions = FunctionSection::new();
    let (mut code, mut frames) = (CodeSection::new(), Vec::new());
    for (index, function) in (outline.imports..).zip(&outline.functions) {
        functions.function(outline.function_types[index as usize]);
        let (function, frame) =
            body::rewrite(function, outline.type_of(index), outline.memory_pages, counters, None)?;
        code.function(&function);
        frames.push(frame);
    }
    let mut lean = Lean::new(outline.imports, outline.imports + functions.len());
    for target in RUNS.iter().filter_map(|(entry, _)| outline.entry_points[*entry as usize]) {
        lean.copy_of(target);
    }
    while let Some(index) = lean.original(outline.imports + functions.len()) {
        let (original, signature) =
            (&outline.functions[(index - outline.imports) as usize], outline.type_of(index));
        functions.function(outline.function_types[index as usize]);
        code.function(
            &body::rewrite(original, signature, outline.memory_pages, counters, Some(&mut lean))?.0,
        );
    }

    let mut exports = ExportSection::new();
    for entry in EntryPoint::ALL {
        let Some(target) = outline.entry_points[entry as usize] else { continue };
        let index = outline.imports + functions.len();
        exports.export(entry.name(), ExportKind::Func, index);
        functions.function(outline.types.len() as u32);
        code.function(&wrapper(outline, target, counters));
        if let Some((_, name)) = RUNS.into_iter().find(|(runs, _)| *runs == entry) {
            exports.export(name, ExportKind::Func, index + 2);
            functions.function(outline.types.len() as u32).function(outline.types.len() as u32 + 1);
            code.function(&wrapper(outline, lean.copy_of(target), counters));
            code.function(&run::function(index + 1, outline.memory_pages));
        }
    }

    Ok((assemble(outline, counters, &functions, exports, (&code, None)), frames))
}

/// Gives a module with only the entry points that [`swift`] keeps, and of the same type.
pub(crate) fn instrument_swift(outline: &Outline) -> wasmparser::Result<Vec<u8>> {
    let (counters, mut exports) = (Counters::of(outline), ExportSection::new());
    let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
    let types = outline.function_types[outline.imports as usize..].iter().copied();
    for (signature, function) in types.zip(swift::functions(outline, counters)?) {
        functions.function(signature);
        code.function(&function);
    }
    for entry in swift::ENTRY_POINTS {
        let Some(target) = outline.entry_points[entry as usize] else { continue };
        exports.export(entry.name(), ExportKind::Func, outline.imports + functions.len());
        functions.function(outline.types.len() as u32);
        code.function(&wrapper(outline, target, counters));
    }
    Ok(assemble(outline, counters, &functions, exports, (&code, Some(hints::of(&code, outline.imports)?))))
}

fn assemble(
    outline: &Outline,
    counters: Counters,
    functions: &FunctionSection,
    mut exports: ExportSection,
    (code, hints): (&CodeSection, Option<BranchHints>),
) -> Vec<u8> {
    exports.export(MEMORY, ExportKind::Memory, 0).export(CARDS, ExportKind::Memory, cards::MEMORY_INDEX);
    exports.export(TRAY, ExportKind::Memory, run::MEMORY_INDEX);
    exports.export(GAS, ExportKind::Global, counters.gas).export(STACK, ExportKind::Global, counters.stack);
    let mut module = Module::new();
    let copy = |module: &mut Module, id: SectionId| {
        if let Some(data) = outline.sections[id as usize] {
            module.section(&RawSection { id: id as u8, data });
        }
    };
    module.section(&types(outline));
    copy(&mut module, SectionId::Import);
    module.section(functions);
    copy(&mut module, SectionId::Table);
    module.section(&memories(outline)).section(&globals(outline)).section(&exports);
    copy(&mut module, SectionId::Element);
    hints.iter().for_each(|hints| _ = module.section(hints));
    module.section(code);
    copy(&mut module, SectionId::Data);
    module.finish()
}

/// Resets every global, which a trap may have left anywhere, and calls `target`.
fn wrapper(outline: &Outline, target: u32, counters: Counters) -> Function {
    let mut function = Function::new([]);
    let mut code = function.instructions();
    for (index, global) in (0..).zip(&outline.globals).filter(|(_, global)| global.mutable) {
        match global.initial {
            Constant::I32(value) => code.i32_const(value).global_set(index),
            Constant::I64(value) => code.i64_const(value).global_set(index),
        };
    }
    code.local_get(2).global_set(counters.gas).i64_const(STACK_BYTES as i64).global_set(counters.stack);
    code.local_get(0).local_get(1).call(target);
    body::trap_below_zero(&mut code, body::Counter::Global(counters.gas));
    code.global_get(counters.gas).end();
    function
}

fn types(outline: &Outline) -> TypeSection {
    let mut types = TypeSection::new();
    for signature in &outline.types {
        types.ty().function(signature.params().iter().map(integer), signature.results().iter().map(integer));
    }
    types.ty().function([ValType::I32, ValType::I32, ValType::I64], [ValType::I64, ValType::I64]);
    types.ty().function([ValType::I32, ValType::I64], []);
    types
}

fn memories(outline: &Outline) -> MemorySection {
    let mut memories = MemorySection::new();
    for pages in [outline.memory_pages, 1, outline.memory_pages + run::EXTRA_PAGES].map(|pages| pages as u64)
    {
        let (minimum, maximum) = (pages, Some(pages));
        memories.memory(MemoryType {
            minimum,
            maximum,
            memory64: false,
            shared: false,
            page_size_log2: None,
        });
    }
    memories
}

fn globals(outline: &Outline) -> GlobalSection {
    let mut globals = GlobalSection::new();
    let own = outline.globals.iter().map(|global| (global.mutable, global.initial));
    for (mutable, initial) in own.chain([(true, Constant::I64(0)); 2]) {
        let (val_type, value) = match initial {
            Constant::I32(value) => (ValType::I32, ConstExpr::i32_const(value)),
            Constant::I64(value) => (ValType::I64, ConstExpr::i64_const(value)),
        };
        globals.global(GlobalType { val_type, mutable, shared: false }, &value);
    }
    globals
}

/// An accepted module has only these two value types.
fn integer(value: &wasmparser::ValType) -> ValType {
    if *value == wasmparser::ValType::I64 { ValType::I64 } else { ValType::I32 }
}
