//! Compiled modules, by hash.

use crate::Fault;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::Hash;
use stepwise_vm::Runtime;

/// A cache of compiled modules, shared by its clones. It holds only code that was authorized.
#[derive(Clone, Default)]
pub struct Runtimes(Arc<Mutex<BTreeMap<Hash, Cached>>>);

struct Cached {
    runtime: Runtime,
    /// Whether it was asked for since modules were last freed.
    is_used: bool,
}

impl Runtimes {
    /// Compiles `code`, unless that is done already.
    pub fn compile(&self, code: &[u8]) -> Result<Runtime, Fault> {
        let hash = Hash::of(code);
        if let Some(runtime) = self.get(&hash) {
            return Ok(runtime);
        }
        // No lock is held meanwhile: blocks must go on while the next code compiles.
        let runtime = Runtime::compile(code).map_err(|error| Fault::Vm(error.to_string()))?;
        Ok(self.0.lock().entry(hash).or_insert(Cached { runtime, is_used: true }).runtime.clone())
    }

    /// The module with this hash, if it has been compiled.
    pub fn get(&self, hash: &Hash) -> Option<Runtime> {
        self.0.lock().get_mut(hash).map(|cached| {
            cached.is_used = true;
            cached.runtime.clone()
        })
    }

    /// Frees the modules that are not `kept`, and were not asked for since the last call. It gives their hashes.
    pub(crate) fn free_unused(&self, kept: &[Hash]) -> Vec<Hash> {
        let is_unused =
            |hash: &Hash, cached: &mut Cached| !std::mem::take(&mut cached.is_used) && !kept.contains(hash);
        // They are dropped once the lock is free.
        let unused = Vec::from_iter(self.0.lock().extract_if(.., is_unused));
        unused.into_iter().map(|(hash, _)| hash).collect()
    }
}
