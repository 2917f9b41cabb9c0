//! A folder on the real file system.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    thread,
};

use parking_lot::Mutex;
#[cfg(target_os = "linux")]
use {
    rustix::{
        fs::{Advice, fadvise, sendfile},
        io::{ReadWriteFlags, preadv2},
    },
    std::{
        num::NonZero,
        sync::{
            LazyLock,
            mpsc::{SyncSender, sync_channel},
        },
    },
};

use super::{Disk, DiskFile, DiskLock, Unreadable};

/// Freeing a removed file of this size takes about a millisecond.
const SLOW_CLOSE_BYTES: u64 = 8 << 20;

/// The most files that wait to leave the kernel's cache. Each holds a descriptor.
#[cfg(target_os = "linux")]
const WAITING_FILES: usize = 128;

/// The most syncs that are under way for one caller.
const SYNCING_THREADS: usize = 8;

/// A write of this size is sent to the device at once.
#[cfg(target_os = "linux")]
const EARLY_WRITE_BYTES: usize = 256 << 10;

/// The threads that close removed files.
static CLOSING: Mutex<Vec<thread::JoinHandle<()>>> = Mutex::new(Vec::new());

/// A folder on the real file system.
#[derive(Clone, Debug)]
pub struct OsDisk {
    folder: PathBuf,
}

impl OsDisk {
    /// Uses a folder that should already exist. Nothing is touched until the first call.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    /// Uses a folder, first making it and its missing parents durably.
    pub fn create_folder(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let missing = folder.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(&folder).map_err(|error| naming(&folder, error))?;
        for parent in folder.ancestors().skip(1).take(missing) {
            File::open(parent)?.sync_all()?;
        }
        Ok(Self { folder })
    }

    fn open_with(&self, name: &str, options: &OpenOptions) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.folder.join(name);
        let file = options.open(&path).map_err(|error| naming(&path, error))?;
        Ok(Arc::new(OsFile { file: Some(file), path, writing: Mutex::new(()), random: OnceLock::new() }))
    }

    fn open_folder(&self) -> io::Result<File> {
        File::open(&self.folder).map_err(|error| naming(&self.folder, error))
    }
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// How a device reports a sector that it cannot read, and a file system one that fails its checksum.
fn is_lost_sector(error: &io::Error) -> bool {
    match error.raw_os_error() {
        Some(libc::EIO | libc::EBADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN | libc::ENODATA) => true,
        _ => false,
    }
}

impl Disk for OsDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, File::options().read(true).write(true).create(true).truncate(true))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, File::options().read(true).write(true))
    }

    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_with(name, File::options().read(true))
    }

    fn link(&self, file: &Path, name: &str) -> io::Result<()> {
        fs::hard_link(file.canonicalize()?, self.folder.join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        // While a handle is open, this frees no block. Dropping that leaves a large file to another thread.
        let _handle = self.open_read_only(name);
        fs::remove_file(self.folder.join(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(|error| naming(&self.folder, error))? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync(&self) -> io::Result<()> {
        self.open_folder()?.sync_all()
    }

    fn sync_files(&self, files: &[Arc<dyn DiskFile>]) -> io::Result<()> {
        let sync = |files: &[Arc<dyn DiskFile>]| files.iter().try_for_each(|file| file.sync());
        let mut shares = files.chunks(files.len().div_ceil(SYNCING_THREADS).max(1));
        // These threads only wait, so they must not be those that run a block.
        thread::scope(|scope| {
            let own = shares.next().unwrap_or_default();
            let others = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
            others.into_iter().fold(sync(own), |all, it| all.and(it.join().expect("a sync does not panic")))
        })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        fs4::available_space(&self.folder)
    }

    fn await_removals(&self) {
        let closing = std::mem::take(&mut *CLOSING.lock());
        closing.into_iter().for_each(|thread| drop(thread.join()));
    }

    fn lock(&self) -> io::Result<DiskLock> {
        let folder = self.open_folder()?;
        match folder.try_lock() {
            Ok(()) => Ok(Box::new(folder)),
            Err(fs::TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::WouldBlock,
                format!("{} is in use by another writer", self.folder.display()),
            )),
            Err(fs::TryLockError::Error(error)) => Err(naming(&self.folder, error)),
        }
    }
}

struct OsFile {
    /// `None` only while it is being dropped.
    file: Option<File>,
    path: PathBuf,
    /// The kernel runs one buffered write per file at a time, and the others would spin meanwhile.
    writing: Mutex<()>,
    /// A second handle, on which the kernel reads nothing ahead. It takes a miss beside cached bytes for the next read of a
    /// scan, and would fetch megabytes for one page.
    random: OnceLock<Option<File>>,
}

impl OsFile {
    fn file(&self) -> &File {
        self.file.as_ref().expect("the file is open")
    }

    #[cfg(target_os = "linux")]
    fn random(&self) -> &File {
        use std::os::fd::AsRawFd;
        let open = || {
            let file = File::open(format!("/proc/self/fd/{}", self.file().as_raw_fd())).ok()?;
            fadvise(&file, 0, None, Advice::Random).ok().map(|()| file)
        };
        self.random.get_or_init(open).as_ref().unwrap_or(self.file())
    }

    /// A change in the middle of a sector has to read it first, and fails for good if it is lost.
    fn explain(&self, error: io::Error, offset: u64) -> io::Error {
        let before = offset.checked_sub(1).filter(|_| is_lost_sector(&error));
        before.and_then(|before| self.read_at(before, &mut [0]).err()).filter(Unreadable::is).unwrap_or(error)
    }
}

impl DiskFile for OsFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    fn path(&self) -> Option<&Path> {
        Some(&self.path)
    }

    fn is_shared(&self) -> bool {
        self.file().metadata().is_ok_and(|file| file.nlink() > 1)
    }

    fn version(&self) -> io::Result<u64> {
        let file = self.file().metadata()?;
        let modified_ns = file.mtime().wrapping_mul(1_000_000_000).wrapping_add(file.mtime_nsec());
        let version = modified_ns.cast_unsigned() ^ file.len().rotate_left(32);
        (file.nlink() > 0).then_some(version).ok_or(io::ErrorKind::NotFound.into())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let length = buffer.len();
        let mut read = || self.file().read_exact_at(buffer, offset);
        // A read that fails only once has lost nothing.
        match read().or_else(|error| if is_lost_sector(&error) { read() } else { Err(error) }) {
            Err(cause) if is_lost_sector(&cause) => Err(io::Error::other(Unreadable {
                file: self.path.display().to_string(),
                offset,
                length,
                cause,
            })),
            result => result,
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let writing = self.writing.lock();
        self.file().write_all_at(bytes, offset).map_err(|error| self.explain(error, offset))?;
        drop(writing);
        #[cfg(target_os = "linux")]
        if bytes.len() >= EARLY_WRITE_BYTES {
            write_back(self.file(), offset, bytes.len() as u64, libc::SYNC_FILE_RANGE_WRITE)?;
        }
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file().set_len(size).map_err(|error| self.explain(error, size))
    }

    fn sync(&self) -> io::Result<()> {
        self.file().sync_data()
    }

    #[cfg(not(target_os = "linux"))]
    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.read_at(offset, buffer).is_ok()
    }

    #[cfg(target_os = "linux")]
    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let length = buffer.len();
        let buffers = &mut [io::IoSliceMut::new(buffer)];
        let is_read = preadv2(self.random(), buffers, offset, ReadWriteFlags::NOWAIT) == Ok(length);
        if !is_read {
            let _ = fadvise(self.file(), offset, NonZero::new(length as u64), Advice::WillNeed);
        }
        is_read
    }

    #[cfg(target_os = "linux")]
    fn start_reading(&self, offset: u64, length: u64) {
        let _ = fadvise(self.file(), offset, NonZero::new(length), Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn drain(&self, offset: u64, length: u64) -> io::Result<()> {
        write_back(
            self.file(),
            offset,
            length,
            libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        )
    }

    #[cfg(target_os = "linux")]
    fn keep_cached(&self, offset: u64, length: u64) -> io::Result<()> {
        // The kernel protects what is read twice. These reads copy nothing.
        let sink = File::options().write(true).open("/dev/null")?;
        [offset; 2].into_iter().try_for_each(|mut offset| {
            Ok(sendfile(&sink, self.file(), Some(&mut offset), length as usize).map(drop)?)
        })
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, offset: u64, length: u64) {
        let _ = fadvise(self.file(), offset, NonZero::new(length), Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn uncache_later(&self, length: u64) {
        static QUEUE: LazyLock<SyncSender<(File, u64)>> = LazyLock::new(|| {
            let (queue, files) = sync_channel::<(File, u64)>(WAITING_FILES);
            let uncache = |(file, length)| _ = fadvise(file, 0, NonZero::new(length), Advice::DontNeed);
            let _ =
                thread::Builder::new().name("uncache".into()).spawn(move || files.iter().for_each(uncache));
            queue
        });
        let is_queued = || self.file().try_clone().is_ok_and(|file| QUEUE.try_send((file, length)).is_ok());
        if length < SLOW_CLOSE_BYTES || !is_queued() {
            self.uncache(0, length);
        }
    }
}

impl Drop for OsFile {
    /// Closing the last handle of a removed file frees its blocks, which is slow for a large one.
    /// Another thread does that, so that it delays no block and no read.
    fn drop(&mut self) {
        drop(self.random.take());
        let is_slow = |file: &mut File| {
            file.metadata().is_ok_and(|file| file.nlink() == 0 && file.len() >= SLOW_CLOSE_BYTES)
        };
        if let Some(file) = self.file.take_if(is_slow) {
            // Without a thread the file is closed here.
            let thread = thread::Builder::new().name("close-file".into()).spawn(move || drop(file));
            let mut closing = CLOSING.lock();
            closing.retain(|thread| !thread.is_finished());
            closing.extend(thread);
        }
    }
}

/// Sets the device to work now, so that the sync has less to wait for.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn write_back(file: &File, offset: u64, length: u64, flags: libc::c_uint) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    // SAFETY: the call touches no memory of this process, and the file is open.
    let status = unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, length as _, flags) };
    let failure = (status != 0).then(io::Error::last_os_error);
    failure.filter(|error| !is_refused_call(error)).map_or(Ok(()), Err)
}

/// How a sandbox or a file system says that it does not offer that call. The sync then does all the work.
#[cfg(target_os = "linux")]
fn is_refused_call(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, NotSeekable, PermissionDenied, Unsupported};
    matches!(error.kind(), Unsupported | PermissionDenied | InvalidInput | NotSeekable)
}
