//! Compiled modules, by hash.

use crate::Fault;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::Hash;
use stepwise_vm::Runtime;

/// A cache of compiled modules, shared by its clones. It holds only code that was authorized.
#[derive(Clone, Default)]
pub struct Runtimes(Arc<Mutex<BTreeMap<Hash, Runtime>>>);

impl Runtimes {
    /// Compiles `code`, unless that is done already.
    pub fn compile(&self, code: &[u8]) -> Result<Runtime, Fault> {
        let hash = Hash::of(code);
        if let Some(runtime) = self.get(&hash) {
            return Ok(runtime);
        }
        // No lock is held meanwhile: blocks must go on while the next code compiles.
        let runtime = Runtime::compile(code).map_err(|error| Fault::Vm(error.to_string()))?;
        Ok(self.0.lock().entry(hash).or_insert(runtime).clone())
    }

    /// The module with this hash, if it has been compiled.
    pub fn get(&self, hash: &Hash) -> Option<Runtime> {
        self.0.lock().get(hash).cloned()
    }
}
