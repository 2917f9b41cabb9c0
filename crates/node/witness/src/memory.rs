//! What a machine holds until it reboots, whatever becomes of its disks.

use rustix::fs::{self as raw, AtFlags, Mode, OFlags};
use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, fchown, lchown},
    path::{Path, PathBuf},
};

/// Names another folder as the machine's memory.
pub const MEMORY_VARIABLE: &str = "STEPWISE_MEMORY_DIR";

/// The package makes this folder for its user. Unlike [`SHARED`], it is not cleared when that user logs out.
const RESERVED: &str = "/run/stepwise";
const SHARED: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: raw::FsWord = 0x0102_1994;

/// One user's small files in a machine's memory.
#[derive(Clone, Debug)]
pub struct Memory {
    folder: PathBuf,
    user: u32,
    /// Only a folder that the operator has named may be on a disk.
    is_named: bool,
}

impl Memory {
    /// The memory of the user who owns `dir`.
    pub fn of(dir: &Path) -> io::Result<Self> {
        Self::of_user(fs::metadata(dir)?.uid())
    }

    /// The memory of this process's user, if it is usable.
    pub fn own() -> io::Result<Self> {
        let memory = Self::of_user(rustix::process::geteuid().as_raw())?;
        memory.check().map(|()| memory)
    }

    fn of_user(user: u32) -> io::Result<Self> {
        match env::var_os(MEMORY_VARIABLE).filter(|it| !it.is_empty()) {
            Some(root) => Self::new(root.as_ref(), user, true),
            None if fs::metadata(RESERVED).is_ok_and(|it| it.uid() == user) => {
                Self::new(RESERVED.as_ref(), user, false)
            }
            None => Self::new(SHARED.as_ref(), user, false),
        }
    }

    /// This user's memory on a machine whose [`MEMORY_VARIABLE`] is `root`.
    pub fn at(root: &Path) -> io::Result<Self> {
        Self::new(root, rustix::process::geteuid().as_raw(), true)
    }

    fn new(root: &Path, user: u32, is_named: bool) -> io::Result<Self> {
        let boot =
            fs::read_to_string(BOOT_ID).map_err(|error| io::Error::other(format!("{BOOT_ID}: {error}")))?;
        Ok(Self { folder: root.join(format!("stepwise-{user}-{}", boot.trim())), user, is_named })
    }

    /// Fails if the folder cannot be used.
    pub fn check(&self) -> io::Result<()> {
        self.with(|_| Ok(()))
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.folder
    }

    pub(crate) fn user(&self) -> u32 {
        self.user
    }

    /// Whether the folder is on a disk, so that restoring that disk without a reboot would restore it too.
    pub fn is_on_disk(&self) -> io::Result<bool> {
        self.with(Folder::is_on_disk)
    }

    /// Does `work` in the folder. The folder is opened anew each time, since it may have been cleared.
    pub(crate) fn with<T>(&self, work: impl FnOnce(&Folder) -> io::Result<T>) -> io::Result<T> {
        self.open().and_then(|folder| work(&folder)).map_err(|error| {
            io::Error::other(format!(
                "the memory folder {} is unusable: {error}. Set {MEMORY_VARIABLE} to a writable folder on a tmpfs",
                self.folder.display()
            ))
        })
    }

    /// The same, while no other process or thread works on the file `name`.
    pub(crate) fn locked<T>(&self, name: &str, work: impl FnOnce(&Folder) -> io::Result<T>) -> io::Result<T> {
        self.with(|folder| {
            let name = format!("{name}.lock");
            let lock = match folder.create(&name) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    folder.open(&name, OFlags::RDONLY)?
                }
                lock => lock?,
            };
            lock.lock()?;
            work(folder)
        })
    }

    /// The names of the files.
    pub(crate) fn names(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        self.with(|_| fs::read_dir(&self.folder)?.map(name).collect())
    }

    /// Erases what the validator or witness with this key holds here, as a reboot of its machine would.
    pub fn forget(&self, key: &stepwise_types::PublicKey) -> io::Result<()> {
        let (key, names) = (key.to_string(), self.names()?);
        self.with(|folder| {
            names
                .iter()
                .filter(|it| it.split(['-', '.']).nth(1) == Some(&key))
                .try_for_each(|it| folder.remove(it))
        })
    }

    fn open(&self) -> io::Result<Folder> {
        match DirBuilder::new().mode(0o700).create(&self.folder) {
            Ok(()) => lchown(&self.folder, Some(self.user), None)
                .inspect_err(|_| drop(fs::remove_dir(&self.folder)))?,
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            Err(_) => {}
        }
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = Folder { dir: raw::open(&self.folder, flags, Mode::empty())?.into(), user: self.user };
        let facts = folder.dir.metadata()?;
        if facts.uid() != self.user || facts.mode() & 0o022 != 0 {
            return Err(io::Error::other("another user can write to it"));
        }
        if !self.is_named && folder.is_on_disk()? {
            return Err(io::Error::other("it is on a disk"));
        }
        Ok(folder)
    }
}

/// The open folder. Root may work in another user's, so no link is followed.
pub(crate) struct Folder {
    dir: File,
    user: u32,
}

impl Folder {
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        match self.open(name, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => file?.read_to_end(&mut bytes).map(|_| Some(bytes)),
        }
    }

    /// Replaces a file in one step.
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let new = format!("{name}.new");
        self.remove(&new)?;
        self.create(&new)?.write_all(bytes)?;
        Ok(raw::renameat(&self.dir, new, &self.dir, name)?)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        match raw::unlinkat(&self.dir, name, AtFlags::empty()) {
            Err(rustix::io::Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let file = self.open(name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        fchown(&file, Some(self.user), None).map(|()| file)
    }

    fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(raw::openat(&self.dir, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }

    fn is_on_disk(&self) -> io::Result<bool> {
        Ok(raw::fstatfs(&self.dir)?.f_type != TMPFS_MAGIC)
    }
}
