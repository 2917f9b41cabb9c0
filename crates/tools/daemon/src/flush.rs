//! Makes what an earlier process wrote durable before the node reads it, and leaves the rest of the disk alone.

use std::{fs, io, path::Path};
use stepwise_chain::Disks;

/// Flushes a home's own files, its state and its history. The consensus library asks for its folder itself.
pub fn home(dir: &Path) -> io::Result<()> {
    Disks::FOLDERS.iter().try_for_each(|folder| flush(&dir.join(folder), DEPTH))?;
    flush(dir, 1)
}

/// No folder of a node's data is deeper.
const DEPTH: usize = 3;

/// Flushes a file, or a folder with `depth` levels below it. What the node cannot open or write is none of its data.
fn flush(path: &Path, depth: usize) -> io::Result<()> {
    let flushed = fs::metadata(path).and_then(|found| {
        if found.is_dir() && depth > 0 {
            fs::read_dir(path)?.try_for_each(|entry| flush(&entry?.path(), depth - 1))?;
        }
        if found.is_dir() || found.is_file() { fs::File::open(path)?.sync_all() } else { Ok(()) }
    });
    use io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem};
    match flushed {
        Err(error)
            if matches!(error.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem | InvalidInput) =>
        {
            Ok(())
        }
        flushed => flushed,
    }
}

/// Takes the place of the C library's function in this program. The consensus library calls it on its folder at every
/// start, and has no setting for that. The real one would flush every other program's files on that disk too.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
// SAFETY: it has the C function's signature, and reports a failure in the same way.
#[unsafe(no_mangle)]
extern "C" fn syncfs(folder: libc::c_int) -> libc::c_int {
    let Ok(path) = fs::read_link(format!("/proc/self/fd/{folder}")) else {
        // SAFETY: the system call takes only a descriptor.
        return unsafe { libc::syscall(libc::SYS_syncfs, folder) as libc::c_int };
    };
    let Err(error) = flush(&path, DEPTH) else { return 0 };
    // SAFETY: that is this thread's own `errno`.
    unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
    -1
}
