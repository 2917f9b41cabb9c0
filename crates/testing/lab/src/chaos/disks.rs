//! What faults do to the home of a node that is not running.

use anyhow::{Result, ensure};
use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
};

/// Everything that a node writes, apart from its log.
const DATA: [&str; 3] = ["state", "history", "consensus"];

/// Leaves the settings, the genesis document and the keys.
pub fn empty(home: &Path) -> Result<()> {
    Ok(DATA.iter().try_for_each(|name| fs::remove_dir_all(home.join(name)))?)
}

/// Copies a home's data to a folder that has none.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    DATA.iter().try_for_each(|name| copy_folder(&from.join(name), &to.join(name)))
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name()))?,
            false => drop(fs::copy(entry.path(), to.join(entry.file_name()))?),
        }
    }
    Ok(())
}

/// Flips the first bit of the body in every stored version of an account's header. A header holds the
/// id's length, the id, and then the body.
pub fn damage(home: &Path, account: &str) -> Result<()> {
    let envelope = [&[u8::try_from(account.len())?], account.as_bytes()].concat();
    let mut flipped = 0;
    for entry in fs::read_dir(home.join("state"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "segment") {
            let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
            let bodies = memchr::memmem::find_iter(&bytes, &envelope).map(|start| start + envelope.len());
            for body in bodies.filter(|&body| body < bytes.len()) {
                file.write_all_at(&[bytes[body] ^ 1], body as u64)?;
                flipped += 1;
            }
        }
    }
    ensure!(flipped > 0, "found no page of account {account:?} to damage");
    Ok(())
}
