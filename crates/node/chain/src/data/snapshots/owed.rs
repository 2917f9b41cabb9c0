//! Which snapshots an archive still owes its auditors. Operators may move finished ones away, so a note says that.

use super::heights;
use crate::Result;
use std::{fs, io, path::Path};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::Height;

/// Holds a height in decimal. Each state before a migration that is not below it is owed.
const NOTE: &str = "owed-from";

/// The height from which snapshots are owed, on a node whose state is at `height`. Without a note, that is the latest
/// snapshot's or else the node's own.
pub fn from(dir: &Path, height: Height) -> Result<Height> {
    let noted = read(dir)?;
    let latest = if noted.is_none() { heights(dir)?.pop() } else { None };
    // After a restore or an accepted loss, the node passes some heights again.
    let from = noted.or(latest).map_or(height, |it| it.min(height));
    if noted != Some(from) {
        note(dir, from)?;
    }
    Ok(from)
}

/// Has the snapshots from `height` on looked for again.
pub fn reopen(dir: &Path, height: Height) -> Result<()> {
    note(dir, read(dir)?.map_or(height, |noted| noted.min(height)))
}

/// Notes that nothing is owed below `height`.
pub fn note(dir: &Path, height: Height) -> Result<()> {
    Ok(OsDisk::new(dir).replace(NOTE, format!("{height}\n").as_bytes())?)
}

/// A note that is damaged leaves everything owed.
fn read(dir: &Path) -> Result<Option<Height>> {
    match fs::read(dir.join(NOTE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(String::from_utf8_lossy(&bytes?).trim().parse().unwrap_or(0))),
    }
}
