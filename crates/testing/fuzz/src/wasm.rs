//! The module checker, and the rewriter against the module as it was written.

use bytes::Bytes;
use libfuzzer_sys::arbitrary::Unstructured;
use std::borrow::Cow;
use std::{convert::Infallible, sync::LazyLock};
use stepwise_abi::{MANIFEST_SECTION, Manifest, Reply};
use stepwise_types::Hash;
use stepwise_vm::{Abort, CompileError, Failure, Ledger, PlaceRef, Runtime, limits};
use wasm_encoder::{
    BlockType, CodeSection, CustomSection, ExportKind, ExportSection, Function, FunctionSection, Instruction,
    MemArg, MemoryType, Module, TypeSection, ValType,
    reencode::{self, Reencode, utils},
};
use wasmparser::{FuncType, Operator, Parser};

const MEMORY_BYTES: usize = limits::MIN_MEMORY_PAGES * limits::PAGE_BYTES;
const DIGEST_BYTES: u32 = 16;

pub fn recipes() -> Vec<Vec<u8>> {
    let noise = |seed: u8| (0..10 + 6 * seed).flat_map(move |index| Hash::of(&[seed, index]).0).collect();
    (0..40).map(noise).collect()
}

pub fn modules() -> Vec<Vec<u8>> {
    let modules = recipes().into_iter().filter_map(|recipe| generate(&recipe));
    modules.filter(|code| stepwise_vm::check(code).is_ok()).collect()
}

/// A module that the checker accepts must compile and run, or every node would halt at its height.
pub fn module(input: &[u8]) {
    match Runtime::compile(input) {
        Ok(runtime) => drop(runtime.instance().unwrap().query("{}", &mut Nothing).unwrap()),
        Err(CompileError::Refused(_)) => {}
        Err(CompileError::Fault(fault)) => panic!("{fault}"),
    }
}

/// Calls on one reused, metered instance give what fresh, unmetered ones do, and cost the same each time.
pub fn rewriter(input: &[u8]) {
    static ENGINE: LazyLock<wasmtime::Engine> =
        LazyLock::new(|| wasmtime::Engine::new(wasmtime::Config::new().parallel_compilation(false)).unwrap());
    let Some(code) = generate(input).filter(|code| stepwise_vm::check(code).is_ok()) else { return };
    let mut metered = Runtime::compile(&code).unwrap().instance().unwrap();
    let plain = wasmtime::Module::new(&ENGINE, &code).unwrap();
    let calls = ["a", "", "a longer request", "", "a"].map(|request| {
        let call = metered.query(request, &mut Nothing).unwrap();
        match &call.result {
            Ok(digest) => assert_eq!(run_plain(&plain, request).as_ref(), Some(digest)),
            Err(Failure::OutOfGas) => {}
            Err(failure) if failure.to_string().contains("too deep") => {}
            Err(_) => assert_eq!(run_plain(&plain, request), None),
        }
        (call.gas, call.result)
    });
    assert_eq!(calls[0], calls[4]);
}

fn run_plain(module: &wasmtime::Module, request: &str) -> Option<String> {
    let mut store = wasmtime::Store::new(module.engine(), ());
    let instance = wasmtime::Instance::new(&mut store, module, &[]).unwrap();
    let (memory, address) =
        (instance.get_memory(&mut store, "memory").unwrap(), MEMORY_BYTES - request.len());
    memory.write(&mut store, address, request.as_bytes()).unwrap();
    let query = instance.get_typed_func::<(u32, u32), u64>(&mut store, "query").unwrap();
    query.call(&mut store, (address as u32, request.len() as u32)).ok()?;
    Some(String::from_utf8(memory.data(&store)[..DIGEST_BYTES as usize].to_vec()).unwrap())
}

struct Nothing;

impl Ledger for Nothing {
    fn get(&mut self, _: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(None)
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        Ok(None)
    }
}

/// A random module with the features, memory, exports and manifest of a runtime.
fn generate(recipe: &[u8]) -> Option<Vec<u8>> {
    let (&choices, recipe) = recipe.split_first()?;
    let bulk_memory_enabled = choices & 1 == 1;
    let config = wasm_smith::Config {
        disallow_traps: choices & 6 != 0,
        bulk_memory_enabled,
        min_data_segments: usize::from(!bulk_memory_enabled),
        max_data_segments: if bulk_memory_enabled { 0 } else { 3 },
        max_element_segments: if bulk_memory_enabled { 0 } else { 3 },
        allow_floats: false,
        allow_start_export: false,
        max_imports: 0,
        min_types: 1,
        min_funcs: 1,
        max_funcs: 8,
        min_globals: 2,
        max_globals: 8,
        min_exports: 1,
        min_memories: 1,
        max_memories: 1,
        max_memory32_bytes: MEMORY_BYTES as u64,
        max_table_elements: 64,
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        saturating_float_to_int_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    let code = wasm_smith::Module::new(config, &mut Unstructured::new(recipe)).ok()?.to_bytes();
    let mut module = Module::new();
    Fitting::default().parse_core_module(&mut module, Parser::new(0), &code).ok()?;
    let manifest = Manifest {
        name: "fuzz",
        layout: 1,
        converts_from: None,
        audits_previous: false,
        folds: false,
        is_located: false,
    };
    module.section(&CustomSection { name: MANIFEST_SECTION.into(), data: manifest.encode().to_vec().into() });
    Some(module.finish())
}

/// Adds a function that calls all others, and answers with a digest of their results, the globals and the memory.
#[derive(Default)]
struct Fitting {
    types: Vec<FuncType>,
    functions: Vec<u32>,
    globals: Vec<wasmparser::ValType>,
}

type Fitted<T = ()> = Result<T, reencode::Error<Infallible>>;

impl Reencode for Fitting {
    type Error = Infallible;

    fn parse_type_section(
        &mut self,
        out: &mut TypeSection,
        section: wasmparser::TypeSectionReader,
    ) -> Fitted {
        self.types = section.clone().into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
        utils::parse_type_section(self, out, section)?;
        out.ty().function([ValType::I32; 2], [ValType::I64]);
        Ok(())
    }

    fn parse_function_section(
        &mut self,
        out: &mut FunctionSection,
        section: wasmparser::FunctionSectionReader,
    ) -> Fitted {
        self.functions = section.into_iter().collect::<Result<_, _>>()?;
        self.functions.iter().chain([&(self.types.len() as u32)]).for_each(|&index| _ = out.function(index));
        Ok(())
    }

    fn global_type(&mut self, global: wasmparser::GlobalType) -> Fitted<wasm_encoder::GlobalType> {
        self.globals.push(global.content_type);
        utils::global_type(self, global)
    }

    fn memory_type(&mut self, memory: wasmparser::MemoryType) -> Fitted<MemoryType> {
        let minimum = limits::MIN_MEMORY_PAGES as u64;
        Ok(MemoryType { minimum, maximum: Some(minimum), ..utils::memory_type(self, memory) })
    }

    fn parse_export_section(
        &mut self,
        out: &mut ExportSection,
        _: wasmparser::ExportSectionReader,
    ) -> Fitted {
        for name in ["prepare", "execute", "query", "holdings", "import", "export"] {
            out.export(name, ExportKind::Func, self.functions.len() as u32);
        }
        out.export("memory", ExportKind::Memory, 0);
        Ok(())
    }

    /// Swaps what the checker refuses for something of the same type.
    fn instruction<'a>(&mut self, operator: Operator<'a>) -> Fitted<Instruction<'a>> {
        match operator {
            Operator::MemoryGrow { .. } => Ok(Instruction::I32Popcnt),
            Operator::TableCopy { .. } => Ok(Instruction::MemoryCopy { src_mem: 0, dst_mem: 0 }),
            other => utils::instruction(self, other),
        }
    }

    fn parse_code_section(
        &mut self,
        out: &mut CodeSection,
        section: wasmparser::CodeSectionReader,
    ) -> Fitted {
        utils::parse_code_section(self, out, section)?;
        out.function(&self.main());
        Ok(())
    }
}

impl Fitting {
    fn main(&self) -> Function {
        let (length, digest, address) = (1, 2, 3);
        let at = |offset| MemArg { offset, align: 0, target: Default::default(), ordering: None };
        let mut function = Function::new([(1, ValType::I64), (1, ValType::I32)]);
        let mut code = function.instructions();
        let mix = |code: &mut wasm_encoder::InstructionSink| {
            code.local_get(digest).i64_const(0x100_0000_01b3).i64_mul().i64_add().local_set(digest);
        };
        // An empty request calls nothing, so it shows the reset even after a call that trapped.
        code.local_get(length).if_(BlockType::Empty);
        for (index, signature) in (0..).zip(self.functions.iter().map(|&index| &self.types[index as usize])) {
            for &parameter in signature.params() {
                code.local_get(length);
                (parameter == wasmparser::ValType::I64).then(|| code.i64_extend_i32_u());
            }
            code.call(index);
            for &result in signature.results() {
                (result == wasmparser::ValType::I32).then(|| code.i64_extend_i32_u());
                mix(&mut code);
            }
        }
        code.end();
        for (index, &global) in (0..).zip(&self.globals) {
            code.global_get(index);
            (global == wasmparser::ValType::I32).then(|| code.i64_extend_i32_u());
            mix(&mut code);
        }
        code.loop_(BlockType::Empty).local_get(address).i64_load(at(0));
        mix(&mut code);
        code.local_get(address).i32_const(8).i32_add().local_tee(address);
        code.i32_const(MEMORY_BYTES as i32).i32_lt_u().br_if(0).end();
        // Four bits to a letter, since an answer must be text.
        for (offset, shift) in [(0, 0), (8, 4)] {
            code.i32_const(0).local_get(digest).i64_const(shift).i64_shr_u();
            code.i64_const(0x0f0f_0f0f_0f0f_0f0f).i64_and().i64_const(0x4040_4040_4040_4040).i64_or();
            code.i64_store(at(offset));
        }
        code.i64_const(Reply { rejected: false, address: 0, length: DIGEST_BYTES }.pack() as i64).end();
        function
    }
}
