//! The small files that users hand to commands, and get from them.

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{Read, Write},
    path::Path,
};
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_types::{Genesis, limits::MAX_CODE_BYTES};

/// Reads a module, and no more of a wrong file than it takes to refuse it.
pub fn read_code(path: &Path) -> Result<Vec<u8>> {
    let mut code = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAX_CODE_BYTES as u64 + 1).read_to_end(&mut code));
    read.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(code)
}

/// The lines that are not blank, trimmed, each with its number.
pub fn read_list(path: &Path) -> Result<Vec<(String, usize)>> {
    let text = read_text(path, MAX_FILE_BYTES)?;
    let lines = text.lines().map(|line| line.trim().to_owned()).zip(1..);
    Ok(lines.filter(|(line, _)| !line.is_empty()).collect())
}

/// Reads a `genesis.json`.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    read_json(path, "a genesis document")
}

/// Reads a file that should be `what`, such as "a card".
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    serde_json::from_str(&read_text(path, MAX_FILE_BYTES)?)
        .with_context(|| format!("{} is not {what}", path.display()))
}

/// Writes a file for others to check or submit. A slip of the path must not destroy a key or a proposal.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    File::create_new(path)
        .and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}
