//! Mends a bad sector of a base.
//!
//! A base shares its files with the node's state, so one sector can damage both. Once a migration has converted the
//! peers' pages, nobody else has those bytes. So a base holds each sector's hash, and the XOR of each run of sectors.

use crate::{Disks, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read},
    os::unix::fs::FileExt,
    path::Path,
};
use stepwise_types::Hash;

const NAME: &str = "parity";
const UNFINISHED: &str = "parity.unfinished";

const SECTOR_BYTES: usize = 4096;

/// One sector in a run of this length can be mended. The file then takes 2.4% of the snapshot's size.
const RUN_BYTES: u64 = 64 * SECTOR_BYTES as u64;

/// What mends one run of a file's sectors.
#[derive(BorshSerialize, BorshDeserialize)]
struct Run {
    /// The file, from the snapshot's folder.
    path: String,
    offset: u64,
    bytes: u64,
    hashes: Vec<Hash>,
    sum: Vec<u8>,
}

/// Gives the finished snapshot in `dir` its parity, unless it has that.
pub fn add(dir: &Path) -> Result<()> {
    if dir.join(NAME).exists() {
        return Ok(());
    }
    let unfinished = dir.join(UNFINISHED);
    let written = write(dir, &unfinished).and_then(|()| fs::rename(&unfinished, dir.join(NAME)));
    // It must not keep the room that it has run out of.
    Ok(written.inspect_err(|_| drop(fs::remove_file(&unfinished)))?)
}

fn write(dir: &Path, to: &Path) -> io::Result<()> {
    let mut out = BufWriter::new(File::create(to)?);
    for path in covered(dir)? {
        let (file, mut bytes) = (File::open(dir.join(&path))?, Vec::new());
        for offset in (0..file.metadata()?.len()).step_by(RUN_BYTES as usize) {
            bytes.clear();
            (&file).take(RUN_BYTES).read_to_end(&mut bytes)?;
            let mut sum = vec![0; SECTOR_BYTES];
            bytes.chunks(SECTOR_BYTES).for_each(|sector| xor(&mut sum, sector));
            let hashes = bytes.chunks(SECTOR_BYTES).map(Hash::of).collect();
            Run { path: path.clone(), offset, bytes: bytes.len() as u64, hashes, sum }.serialize(&mut out)?;
        }
    }
    out.into_inner()?.sync_all()
}

/// The snapshot's files, from its folder.
fn covered(dir: &Path) -> io::Result<Vec<String>> {
    let mut paths = Vec::new();
    for folder in Disks::FOLDERS.into_iter().chain(["."]).filter(|it| dir.join(it).is_dir()) {
        for entry in fs::read_dir(dir.join(folder))? {
            let entry = entry?;
            if entry.path().is_file() && entry.file_name() != UNFINISHED {
                paths.push(format!("{folder}/{}", entry.file_name().to_string_lossy()));
            }
        }
    }
    Ok(paths)
}

/// Rewrites each sector that can be mended, and says whether there was one.
pub fn mend(dir: &Path) -> bool {
    let Ok(mut runs) = File::open(dir.join(NAME)).map(BufReader::new) else { return false };
    let mut has_mended = false;
    while let Ok(run) = Run::deserialize_reader(&mut runs) {
        has_mended |= run.mend(dir).unwrap_or(false);
    }
    has_mended
}

impl Run {
    fn mend(mut self, dir: &Path) -> io::Result<bool> {
        let (file, mut bad) = (File::open(dir.join(&self.path))?, Vec::new());
        for (start, hash) in (0..self.bytes).step_by(SECTOR_BYTES).zip(&self.hashes) {
            let mut sector = vec![0; (self.bytes - start).min(SECTOR_BYTES as u64) as usize];
            let offset = self.offset.saturating_add(start);
            match file.read_exact_at(&mut sector, offset).is_ok() && Hash::of(&sector) == *hash {
                true => xor(&mut self.sum, &sector),
                false => bad.push((offset, sector.len(), hash)),
            }
        }
        let [(offset, length, hash)] = bad[..] else { return Ok(false) };
        // The parity may be what is damaged.
        let Some(sector) = self.sum.get(..length).filter(|it| Hash::of(it) == *hash) else {
            return Ok(false);
        };
        let file = File::options().write(true).open(dir.join(&self.path))?;
        file.write_all_at(sector, offset)?;
        file.sync_all().map(|()| true)
    }
}

fn xor(sum: &mut [u8], sector: &[u8]) {
    sum.iter_mut().zip(sector).for_each(|(sum, byte)| *sum ^= byte);
}
