//! Which modules may be runtimes.
//!
//! The rules keep execution deterministic (no floats, threads or growing memory), keep the reset
//! exact (only stores, `memory.copy`, `memory.fill` and globals change state), and leave nothing that
//! could fail later, in compiling or instantiating.

mod function;

pub(crate) use function::Function;

use crate::entry_point::EntryPoint;
use crate::host::IMPORTS;
use crate::limits::*;
use stepwise_abi as abi;
use stepwise_types::Layout;
use stepwise_types::limits::MAX_CODE_BYTES;
use wasmparser::{
    BinaryReaderError, ConstExpr, DataKind, ElementItems, ElementKind, ExternalKind, FuncType, Operator,
    Parser, Payload, TypeRef, ValType, ValidPayload, Validator, WasmFeatures,
};

/// Why a module that does not describe its buckets is refused.
pub const UNCHECKED: &str = "the module has no section `stepwise-buckets`, so nothing would check that its calls keep the money: build it again with this release's SDK";

/// Why a module without an inverse is refused for a provisional upgrade.
pub const NO_INVERSE: &str = "the module has no inverse of its conversion, so the upgrade cannot be provisional: implement `Revert`, which a fold cannot";

/// WebAssembly 1.0 without floats, plus the few extensions that rustc emits for integer code.
pub(crate) const FEATURES: WasmFeatures = WasmFeatures::MUTABLE_GLOBAL
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// What a module says about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// A name for people. The hash identifies the code.
    pub name: String,
    /// The layout that it reads and writes.
    pub layout: Layout,
    /// The older layout that it can convert.
    pub converts_from: Option<Layout>,
    /// Whether it also gives the holdings of that older layout, as a repair may.
    pub audits_previous: bool,
    /// Whether it converts whole accounts, by a fold, and not single items.
    pub folds: bool,
    /// Whether it has the inverse of its conversion, which a provisional upgrade needs. A fold never has.
    pub reverts: bool,
    /// How its buckets add up, if it asks the host to check that its calls keep each asset's total.
    pub buckets: Option<Vec<abi::Bucket>>,
    /// Whether it can say which kinds of call a call contains.
    pub names_kinds: bool,
    /// Whether it reads the block's height or time.
    pub reads_block: bool,
    /// Whether its conversion gets a header's id, and may give money away.
    pub is_located: bool,
    /// Whether it can make requests of registers.
    pub reads_registers: bool,
    /// Its layout's registers.
    pub registers: Vec<abi::Register>,
    /// The rate at which its calls may turn one asset into another.
    pub rate: Option<abi::Rate>,
    /// Where a header has its owner, and whether the conversion may change that.
    pub ownership: abi::Ownership,
}

impl Manifest {
    /// Whether nodes without registers would refuse it.
    pub fn needs_registers(&self) -> bool {
        self.is_located || self.reads_registers
    }
}

/// Why a module cannot be a runtime. Whether it is refused is protocol. The text is not: it can
/// quote the parser, so it must stay out of replicated state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

impl From<BinaryReaderError> for Refusal {
    fn from(error: BinaryReaderError) -> Self {
        let reason = crate::outcome::message(error.message().as_bytes());
        Self(format!("not valid integer-only WebAssembly, at byte {}: {reason}", error.offset()))
    }
}

/// Decides whether `code` may be a runtime, in time linear in its size and without compiling it.
pub fn check(code: &[u8]) -> Result<Manifest, Refusal> {
    outline(code).map(|(manifest, _)| manifest)
}

/// The parts of an accepted module that the rewriter needs.
#[derive(Default)]
pub(crate) struct Outline<'a> {
    pub types: Vec<FuncType>,
    pub imports: u32,
    /// The type of every function, imported ones first.
    pub function_types: Vec<u32>,
    pub functions: Vec<Function<'a>>,
    pub globals: Vec<Global>,
    pub memory_pages: usize,
    /// The function behind each entry point, in the order of [`EntryPoint::ALL`].
    pub entry_points: [Option<u32>; EntryPoint::ALL.len()],
    /// The content of each section, by id.
    pub sections: [Option<&'a [u8]>; 12],
    table_slots: usize,
    manifest: Option<&'a [u8]>,
    buckets: Option<&'a [u8]>,
    registers: Option<&'a [u8]>,
    rate: &'a [u8],
    ownership: &'a [u8],
    reads_registers: bool,
    reads_block: bool,
}

/// A global, with its initial value.
pub(crate) struct Global {
    pub mutable: bool,
    pub initial: Constant,
}

#[derive(Clone, Copy)]
pub(crate) enum Constant {
    I32(i32),
    I64(i64),
}

pub(crate) fn outline(code: &[u8]) -> Result<(Manifest, Outline<'_>), Refusal> {
    at_most(code.len(), MAX_CODE_BYTES, "bytes")?;
    let mut outline = Outline::default();
    let mut validator = Validator::new_with_features(FEATURES);
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    for payload in parser.parse_all(code) {
        let payload = payload?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            outline.functions.push(Function::check(function, body)?);
        }
        if let Some((id, range)) = payload.as_section()
            && let Some(section) = outline.sections.get_mut(usize::from(id))
        {
            *section = code.get(range);
        }
        outline.add(payload)?;
    }
    Ok((outline.finish()?, outline))
}

impl<'a> Outline<'a> {
    pub fn type_of(&self, function: u32) -> &FuncType {
        &self.types[self.function_types[function as usize] as usize]
    }

    /// Adds a section that the validator has accepted, so its indices are in range.
    fn add(&mut self, payload: Payload<'a>) -> Result<(), Refusal> {
        match payload {
            Payload::TypeSection(section) => self.add_types(section),
            Payload::ImportSection(section) => self.add_imports(section),
            Payload::FunctionSection(section) => {
                at_most(section.count() as usize, MAX_FUNCTIONS, "functions")?;
                for index in section {
                    self.function_types.push(index?);
                }
                Ok(())
            }
            Payload::TableSection(section) => section.into_iter().try_for_each(|table| {
                self.table_slots = table?.ty.initial as usize;
                at_most(self.table_slots, MAX_TABLE_SLOTS, "table slots")
            }),
            Payload::MemorySection(section) => {
                section.into_iter().try_for_each(|memory| self.add_memory(memory?))
            }
            Payload::GlobalSection(section) => self.add_globals(section),
            Payload::ExportSection(section) => self.add_exports(section),
            Payload::ElementSection(section) => self.check_elements(section),
            Payload::DataSection(section) => self.check_data(section),
            Payload::StartSection { .. } => refuse("a start function is not allowed"),
            Payload::CustomSection(section) if section.name() == abi::MANIFEST_SECTION => {
                require(self.manifest.replace(section.data()).is_none(), "the module has two manifests")
            }
            // Protocol 1 accepts any custom section, so nothing here can be a reason to refuse.
            Payload::CustomSection(section) if section.name() == abi::BUCKETS_SECTION => {
                self.buckets = Some(section.data());
                Ok(())
            }
            Payload::CustomSection(section) if section.name() == abi::REGISTERS_SECTION => {
                self.registers = Some(section.data());
                Ok(())
            }
            Payload::CustomSection(section) if section.name() == abi::RATE_SECTION => {
                self.rate = section.data();
                Ok(())
            }
            Payload::CustomSection(section) if section.name() == abi::OWNER_SECTION => {
                self.ownership = section.data();
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn add_types(&mut self, section: wasmparser::TypeSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_TYPES, "function types")?;
        for signature in section.into_iter_err_on_gc_types() {
            let signature = signature?;
            at_most(signature.params().len(), MAX_PARAMETERS, "parameters in one function")?;
            self.types.push(signature);
        }
        Ok(())
    }

    fn add_imports(&mut self, section: wasmparser::ImportSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_DECLARATIONS, "imports")?;
        for import in section.into_imports() {
            let import = import?;
            let name = crate::outcome::message(format!("{}.{}", import.module, import.name).as_bytes());
            let offered = IMPORTS
                .iter()
                .find(|offered| (abi::HOST_MODULE, offered.name) == (import.module, import.name));
            let (Some(offered), TypeRef::Func(index)) = (offered, import.ty) else {
                return refuse(&format!("the host has no function `{name}`"));
            };
            let expected =
                FuncType::new(vec![ValType::I32; offered.parameters], vec![ValType::I32; offered.results]);
            require(
                self.types[index as usize] == expected,
                &format!("`{name}` must have the type {expected}"),
            )?;
            self.function_types.push(index);
            self.imports += 1;
            self.reads_block |= offered.name == "block";
            self.reads_registers |= offered.name == "register";
        }
        Ok(())
    }

    fn add_memory(&mut self, memory: wasmparser::MemoryType) -> Result<(), Refusal> {
        require(
            memory.maximum == Some(memory.initial),
            "the memory's initial and maximum sizes must be equal",
        )?;
        self.memory_pages = memory.initial as usize;
        at_most(self.memory_pages, MAX_MEMORY_PAGES, "pages of memory")
    }

    fn add_globals(&mut self, section: wasmparser::GlobalSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_DECLARATIONS, "globals")?;
        for global in section {
            let global = global?;
            self.globals.push(Global { mutable: global.ty.mutable, initial: constant(&global.init_expr)? });
        }
        Ok(())
    }

    fn add_exports(&mut self, section: wasmparser::ExportSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_DECLARATIONS, "exports")?;
        let expected = FuncType::new([ValType::I32; 2], [ValType::I64]);
        for export in section {
            let export = export?;
            let Some(entry) = EntryPoint::ALL.into_iter().find(|entry| entry.name() == export.name) else {
                continue;
            };
            let fits = export.kind == ExternalKind::Func && *self.type_of(export.index) == expected;
            // A module that has no use for these may give their names to anything.
            let is_optional = entry.is_fold()
                || matches!(entry, EntryPoint::Kinds | EntryPoint::Revert | EntryPoint::Cells);
            require(fits || is_optional, &format!("`{}` must have the type {expected}", export.name))?;
            self.entry_points[entry as usize] = fits.then_some(export.index);
        }
        Ok(())
    }

    fn check_elements(&self, section: wasmparser::ElementSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_DECLARATIONS, "element segments")?;
        for element in section {
            let element = element?;
            let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(functions)) =
                (element.kind, element.items)
            else {
                return refuse("an element segment must be an active list of functions");
            };
            require(
                fits(&offset_expr, functions.count() as usize, self.table_slots)?,
                "an element segment is outside the table",
            )?;
        }
        Ok(())
    }

    fn check_data(&self, section: wasmparser::DataSectionReader) -> Result<(), Refusal> {
        at_most(section.count() as usize, MAX_DECLARATIONS, "data segments")?;
        for segment in section {
            let segment = segment?;
            let DataKind::Active { offset_expr, .. } = segment.kind else {
                return refuse("a data segment must be active");
            };
            require(
                fits(&offset_expr, segment.data.len(), self.memory_pages * PAGE_BYTES)?,
                "a data segment is outside the memory",
            )?;
        }
        Ok(())
    }

    fn finish(&self) -> Result<Manifest, Refusal> {
        let Some(section) = self.manifest else {
            return refuse(&format!(
                "the module has no manifest (the custom section `{}`)",
                abi::MANIFEST_SECTION
            ));
        };
        let Some(abi::Manifest { name, layout, converts_from, audits_previous, folds, is_located }) =
            abi::Manifest::decode(section)
        else {
            return refuse(&format!("the manifest is malformed, or not for ABI version {}", abi::VERSION));
        };
        require(
            converts_from.is_none_or(|previous| previous < layout),
            "a module can only convert from a lower layout",
        )?;
        require(
            converts_from.is_some() || !audits_previous,
            "a module that converts nothing has no previous layout to audit",
        )?;
        require(converts_from.is_some() || !folds, "a module that folds must name the layout that it reads")?;
        require(
            self.memory_pages >= MIN_MEMORY_PAGES,
            &format!("the module needs a memory of at least {MIN_MEMORY_PAGES} pages"),
        )?;
        // In any other module the section means nothing, as it did to earlier releases.
        let registers = abi::Register::decode(self.registers.filter(|_| is_located).unwrap_or_default())
            .or_else(refuse)?;
        for entry in EntryPoint::ALL {
            let optional = match entry {
                EntryPoint::Cells => registers.is_empty(),
                EntryPoint::Convert => converts_from.is_none() || folds,
                EntryPoint::Kinds | EntryPoint::Revert => true,
                _ => entry.is_fold() && !folds,
            };
            let present = self.entry_points[entry as usize].is_some();
            require(present || optional, &format!("the module does not export `{}`", entry.name()))?;
        }
        let buckets = self.buckets.and_then(abi::Bucket::decode);
        require(buckets.is_some() || registers.is_empty(), UNCHECKED)?;
        let rate = abi::Rate::decode(if is_located { self.rate } else { &[] }).or_else(refuse)?;
        let has_whole_units = buckets.as_ref().is_some_and(|it| !it.iter().any(abi::Bucket::is_finer));
        require(rate.is_none() || has_whole_units, "a module with a rate may have no finer bucket")?;
        Ok(Manifest {
            ownership: abi::Ownership::decode(self.ownership).unwrap_or_default(),
            name: name.to_owned(),
            layout,
            converts_from,
            audits_previous,
            folds,
            reverts: converts_from.is_some()
                && !folds
                && self.entry_points[EntryPoint::Revert as usize].is_some(),
            names_kinds: buckets.is_some() && self.entry_points[EntryPoint::Kinds as usize].is_some(),
            buckets,
            reads_block: self.reads_block,
            is_located,
            reads_registers: self.reads_registers,
            registers,
            rate,
        })
    }
}

fn constant(expression: &ConstExpr) -> Result<Constant, Refusal> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(Constant::I32(value)),
        Operator::I64Const { value } => Ok(Constant::I64(value)),
        _ => refuse("an initial value must be an integer constant"),
    }
}

/// Whether a segment that starts at `offset` ends within `size`.
fn fits(offset: &ConstExpr, length: usize, size: usize) -> Result<bool, Refusal> {
    Ok(matches!(constant(offset)?, Constant::I32(start) if start >= 0 && start as usize + length <= size))
}

fn at_most(count: usize, limit: usize, what: &str) -> Result<(), Refusal> {
    if count <= limit {
        Ok(())
    } else {
        refuse(&format!("the module has {count} {what}, and the limit is {limit}"))
    }
}

fn require(condition: bool, otherwise: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { refuse(otherwise) }
}

fn refuse<T>(reason: &str) -> Result<T, Refusal> {
    Err(Refusal(reason.to_owned()))
}
