//! Makes what earlier processes wrote for this node durable before it reads any, and leaves the rest of the disk alone.
//!
//! A node must not build on a file that a power cut could still undo, as after a kill or in a home that was just copied.
//! The consensus library sees to that with `syncfs`, and has no setting for it. That call also flushes every other
//! program's files, and holds up their syncs. So this program defines `syncfs` itself.

use rayon::prelude::*;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};
use stepwise_home::Home;
use walkdir::WalkDir;

/// A filesystem merges the syncs that wait together.
const SYNCS_AT_ONCE: usize = 16;

/// The home, and the folders that its settings name.
static FOLDERS: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// Says whose files the library's flush is to cover.
pub fn cover(home: &Home) {
    // A bucket's address names no folder.
    let archive = home.config().history_archive.iter().map(|location| home.dir().join(location));
    FOLDERS.get_or_init(|| [home.dir().to_owned()].into_iter().chain(archive).collect());
}

/// Everything in `folders` that is on one of the `devices`, and every folder on the way to it. Links are followed. What
/// the node cannot read is none of its data.
fn reached(folders: &[PathBuf], devices: &BTreeSet<u64>) -> BTreeSet<PathBuf> {
    let is_near = |entry: &walkdir::DirEntry| entry.metadata().is_ok_and(|it| devices.contains(&it.dev()));
    let mut paths = BTreeSet::new();
    for entry in
        folders.iter().flat_map(|it| WalkDir::new(it).follow_links(true).into_iter().filter_entry(is_near))
    {
        let entry = entry.ok().filter(|it| it.file_type().is_file() || it.file_type().is_dir());
        let path = entry.and_then(|it| it.path().canonicalize().ok());
        paths.extend(path.iter().flat_map(|it| it.ancestors()).map(Path::to_owned));
    }
    paths
}

/// Flushes the covered folders and the library's own, as far as they share a filesystem with that or with the home.
fn flush(own: PathBuf) -> io::Result<()> {
    let folders = Vec::from_iter([own].into_iter().chain(FOLDERS.get().into_iter().flatten().cloned()));
    let devices = folders.iter().take(2).map(|it| Ok(fs::metadata(it)?.dev())).collect::<io::Result<_>>()?;
    let sync = |path: &PathBuf| {
        use io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem};
        match File::open(path).and_then(|file| file.sync_all()) {
            // It has gone, is another user's, or is on a filesystem that takes no writes.
            Err(error)
                if matches!(
                    error.kind(),
                    NotFound | PermissionDenied | ReadOnlyFilesystem | InvalidInput
                ) =>
            {
                Ok(())
            }
            synced => synced.map_err(|error| io::Error::other(format!("{}: {error}", path.display()))),
        }
    };
    let threads =
        rayon::ThreadPoolBuilder::new().num_threads(SYNCS_AT_ONCE).build().map_err(io::Error::other)?;
    threads.install(|| reached(&folders, &devices).par_iter().try_for_each(sync))
}

/// Takes the place of the C library's function in this program.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
// SAFETY: it has that function's signature and result, and the library is its only caller.
#[unsafe(no_mangle)]
extern "C" fn syncfs(folder: std::ffi::c_int) -> std::ffi::c_int {
    let flushed = flush(format!("/proc/self/fd/{folder}").into());
    flushed.inspect_err(|error| tracing::error!("cannot flush the home: {error}")).map_or(-1, |()| 0)
}
