//! Key files and folders.
//!
//! A key file holds a 32-byte Ed25519 seed as 64 hex digits, and only its owner can read it. A folder
//! holds `0.key`, `1.key` and so on, and `public.txt` with their public keys in the same order.

use crate::files::read_text;
use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    thread,
};
use stepwise_types::SecretKey;

/// The file that lists a folder's public keys.
pub const PUBLIC_FILE: &str = "public.txt";

/// Where a genesis folder or a devnet keeps its members' keys.
pub const MEMBERS_FOLDER: &str = "keys";

/// More than a key and its line ending in UTF-16, so that a wrong file is refused unread.
const MAX_KEY_FILE_BYTES: usize = 256;

/// Each sync waits for the device, which serves those that wait together with one flush.
const PARALLEL_SYNCS: usize = 32;

/// A new key from the system's randomness.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

/// Writes a folder of keys, durably. It refuses a folder that holds any, and never overwrites a file.
pub fn write_folder(dir: &Path, keys: &[SecretKey]) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(at(dir))?;
    if dir.join(PUBLIC_FILE).exists() || !key_names(dir)?.is_empty() {
        return Err(at(dir)(io::Error::new(ErrorKind::AlreadyExists, "it holds keys already")));
    }
    let path = |index: usize| dir.join(format!("{index}.key"));
    for (index, key) in keys.iter().enumerate() {
        create(&path(index), 0o600, &seed_line(key))?;
    }
    // Syncing only after all are written lets the file system commit them together.
    let sync_share =
        |first| (first..keys.len()).step_by(PARALLEL_SYNCS).try_for_each(|index| sync(&path(index)));
    thread::scope(|scope| {
        let shares = 0..PARALLEL_SYNCS.min(keys.len());
        let threads: Vec<_> = shares.map(|first| scope.spawn(move || sync_share(first))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })?;
    let public: String = keys.iter().map(|key| format!("{}\n", key.public())).collect();
    create(&dir.join(PUBLIC_FILE), 0o644, &public)?;
    sync(&dir.join(PUBLIC_FILE))?;
    sync(dir)
}

/// Reads every `*.key` file of a folder, in the order in which they were written.
pub fn read_folder(dir: &Path) -> io::Result<Vec<SecretKey>> {
    files_in(dir)?.iter().map(|file| read_file(file)).collect()
}

fn files_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let names = key_names(dir)?;
    if names.is_empty() {
        return Err(at(dir)(io::Error::new(ErrorKind::NotFound, "it holds no *.key file")));
    }
    Ok(names.iter().map(|name| dir.join(name)).collect())
}

/// Reads one key file.
pub fn read_file(path: &Path) -> io::Result<SecretKey> {
    let key = read_text(path, MAX_KEY_FILE_BYTES)?.trim().parse().ok();
    key.ok_or_else(|| at(path)(io::Error::new(ErrorKind::InvalidData, "a key file holds 64 hex digits")))
}

/// Reads a key file, or every key of a folder. A genesis folder or a devnet stands for its members' keys.
pub fn read(path: &Path) -> io::Result<Vec<SecretKey>> {
    files(path)?.iter().map(|file| read_file(file)).collect()
}

pub(crate) fn files(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let members = path.join(MEMBERS_FOLDER);
    files_in(if members.is_dir() && key_names(path)?.is_empty() { &members } else { path })
}

fn seed_line(key: &SecretKey) -> String {
    format!("{}\n", hex::encode(key.reveal_seed()))
}

fn key_names(dir: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(dir).map_err(at(dir))? {
        names.extend(entry?.file_name().into_string().ok().filter(|name| name.ends_with(".key")));
    }
    names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    Ok(names)
}

fn create(path: &Path, mode: u32, text: &str) -> io::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(at(path))
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(at(path))
}

fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
