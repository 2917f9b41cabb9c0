//! Keeps compiled modules beside the program, since each test is a process that would compile the same few again.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::Write,
    path::Path,
};
use stepwise_types::Hash;
use tempfile::NamedTempFile;
use wasmtime::{Engine, Module};

const FOLDER: &str = "compiled-modules";

/// Compiles a module, unless this compiler has done that before with these settings.
#[allow(unsafe_code, reason = "wasmtime cannot check native code")]
pub fn load_or_compile(engine: &Engine, module: &[u8]) -> wasmtime::Result<Module> {
    let settings =
        BuildHasherDefault::<DefaultHasher>::new().hash_one(engine.precompile_compatibility_hash());
    let folder = std::env::current_exe()?.with_file_name(FOLDER);
    let path = folder.join(format!("{}-{settings:016x}", Hash::of(module)));
    let stored = std::fs::read(&path).unwrap_or_default();
    if let Some((_, native)) = stored.split_first_chunk().filter(|(sum, native)| **sum == Hash::of(native).0)
    {
        // SAFETY: `keep` wrote these bytes from `Module::serialize`, and their hash shows them whole. Whoever could
        // plant others could replace the program too.
        return unsafe { Module::deserialize(engine, native) };
    }
    let compiled = Module::new(engine, module)?;
    // A folder that takes no files costs only time.
    drop(keep(&folder, &path, &compiled.serialize()?));
    Ok(compiled)
}

fn keep(folder: &Path, path: &Path, native: &[u8]) -> anyhow::Result<()> {
    std::fs::create_dir_all(folder)?;
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(&[&Hash::of(native).0, native].concat())?;
    file.persist(path)?;
    Ok(())
}
