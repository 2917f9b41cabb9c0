//! A compiled module and its pool of instances.

use crate::host::{self, Host};
use crate::limits::NATIVE_STACK_BYTES;
use crate::machine::Machine;
use crate::totals::{buckets_of, is_first_module};
use crate::{Fault, Instance, Manifest, Refusal, Viewer, check, instrument, stack};
use parking_lot::Mutex;
use std::fmt;
use std::sync::{Arc, OnceLock};
use stepwise_abi::{Bucket, OwnerPlace};
use stepwise_types::Hash;
use wasmtime::{Config, Engine, InstancePre, Module, WasmFeatures};

/// The instances that a runtime keeps for reuse.
const MAX_IDLE_INSTANCES: usize = 128;

/// Why there is no compiled module.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CompileError {
    /// Every node refuses this module.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The module is acceptable, but this node could not compile it.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// A compiled module. Clones share the code and the pool.
#[derive(Clone)]
pub struct Runtime(Arc<Compiled>);

struct Compiled {
    hash: Hash,
    manifest: Manifest,
    buckets: Option<Vec<Bucket>>,
    owner_place: Option<OwnerPlace>,
    module: InstancePre<Host>,
    native_stack: Option<u64>,
    image: Arc<[u8]>,
    idle: Mutex<Vec<Machine>>,
    code: Box<[u8]>,
    swift: OnceLock<Result<Swift, Fault>>,
}

/// The same module as [`instrument::swift`] rewrites it.
struct Swift {
    module: InstancePre<Host>,
    idle: Mutex<Vec<Machine>>,
}

impl Runtime {
    /// Checks, instruments and compiles a module, on the calling thread alone.
    pub fn compile(code: &[u8]) -> Result<Self, CompileError> {
        let (manifest, outline) = check::outline(code)?;
        let (instrumented, frames) =
            instrument::instrument(&outline).map_err(|error| Fault(error.to_string()))?;
        let module = link(&instrumented).map_err(Fault::of)?;
        let native_stack = stack::native_bound(module.module(), &frames);
        let first = Machine::new(&module, None, false)?;
        let (image, idle) = (first.image(), Mutex::new(vec![first]));
        let hash = Hash::of(code);
        let buckets = buckets_of(&hash, &manifest);
        let owner_place = crate::owner::owner_place(&hash, &manifest);
        Ok(Self(Arc::new(Compiled {
            hash,
            manifest,
            buckets,
            owner_place,
            module,
            native_stack,
            image,
            idle,
            code: code.into(),
            swift: OnceLock::new(),
        })))
    }

    /// The SHA-256 of the module as it was given.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// What the module says about itself.
    pub fn manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    /// The most native stack that any call can use, if that is known. It is on x86-64 and arm64.
    pub fn native_stack_bytes(&self) -> Option<u64> {
        self.0.native_stack
    }

    /// Whether [`Instance::kinds`] knows every call that a call contains. Those of the first module contain none.
    pub fn shows_kinds(&self) -> bool {
        self.manifest().names_kinds || is_first_module(&self.hash())
    }

    /// How its buckets add up, if the host can check its totals.
    pub fn buckets(&self) -> Option<&[Bucket]> {
        self.0.buckets.as_deref()
    }

    /// Where its headers have their owner's key, if the host can read that without a call.
    pub fn owner_place(&self) -> Option<OwnerPlace> {
        self.0.owner_place
    }

    /// An instance from the pool, or a new one. Dropping it gives it back.
    pub fn instance(&self) -> Result<Instance, Fault> {
        Ok(Instance::new(self.clone(), self.machine()?))
    }

    /// Compiles it a second time, for its later viewers. That takes as long as some 100,000 calls, and saves a fifth of each.
    pub fn hasten(&self) -> Result<(), Fault> {
        let compile = || {
            let (_, outline) = check::outline(&self.0.code).map_err(|error| Fault(error.to_string()))?;
            let swift = instrument::instrument_swift(&outline).map_err(|error| Fault(error.to_string()))?;
            Ok(Swift { module: link(&swift).map_err(Fault::of)?, idle: Mutex::default() })
        };
        self.0.swift.get_or_init(compile).as_ref().map(drop).map_err(Fault::clone)
    }

    /// What one thread needs for rows and answers.
    pub fn viewer(&self) -> Result<Viewer, Fault> {
        Ok(Viewer::new(self.clone(), self.swift_machine().transpose()?))
    }

    pub(crate) fn swift_machine(&self) -> Option<Result<Machine, Fault>> {
        let Swift { module, idle } = self.0.swift.get()?.as_ref().ok()?;
        let idle = idle.lock().pop();
        Some(idle.map_or_else(|| Machine::new(module, Some(self.0.image.clone()), true), Ok))
    }

    pub(crate) fn machine(&self) -> Result<Machine, Fault> {
        let idle = self.0.idle.lock().pop();
        idle.map_or_else(|| self.fresh_machine(), Ok)
    }

    pub(crate) fn fresh_machine(&self) -> Result<Machine, Fault> {
        Machine::new(&self.0.module, Some(self.0.image.clone()), false)
    }

    pub(crate) fn give_back(&self, machine: Machine) {
        let swift = self.0.swift.get().and_then(|it| it.as_ref().ok()).filter(|_| machine.is_swift);
        let mut idle = swift.map_or(&self.0.idle, |it| &it.idle).lock();
        if idle.len() < MAX_IDLE_INSTANCES {
            idle.push(machine);
        }
    }
}

impl fmt::Debug for Runtime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Runtime({}, {})", self.0.manifest.name, self.0.hash)
    }
}

/// Makes native code of an instrumented module.
pub type Compiler = fn(&Engine, &[u8]) -> wasmtime::Result<Module>;

static COMPILER: OnceLock<Compiler> = OnceLock::new();

/// Replaces [`Module::new`] for the rest of the process, so that tests can keep what they have compiled.
pub fn compile_with(compiler: Compiler) {
    COMPILER.get_or_init(|| compiler);
}

pub(crate) fn link(module: &[u8]) -> wasmtime::Result<InstancePre<Host>> {
    let mut config = Config::new();
    config
        .wasm_features(WasmFeatures::all(), false)
        .wasm_features(check::FEATURES | WasmFeatures::MULTI_MEMORY | WasmFeatures::MULTI_VALUE, true)
        .wasm_features(WasmFeatures::SIMD, true)
        // Only our own hints get here, since the rewriter copies no custom section.
        .wasm_branch_hinting(true)
        .max_wasm_stack(NATIVE_STACK_BYTES)
        // No call is asynchronous, but wasmtime insists that such a stack would be large enough.
        .async_stack_size(NATIVE_STACK_BYTES)
        .wasm_backtrace_max_frames(None)
        .generate_address_map(false)
        // wasmtime would use the global rayon pool. There it would delay blocks, and could steal a
        // job that waits for this very module.
        .parallel_compilation(false);
    let engine = Engine::new(&config)?;
    let compile = COMPILER.get().copied().unwrap_or(|engine, module| Module::new(engine, module));
    host::linker(&engine)?.instantiate_pre(&compile(&engine, module)?)
}
