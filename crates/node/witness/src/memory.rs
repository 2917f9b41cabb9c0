//! What a machine holds until it reboots, whatever becomes of its disks.

use crate::stamp;
use rustix::fs::{self as raw, AtFlags, Mode, OFlags};
use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, fchown, lchown},
    path::{Path, PathBuf},
};
use stepwise_types::Hash;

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
            Some(root) => Self::new(root.as_ref(), user),
            None if fs::metadata(RESERVED).is_ok_and(|it| it.uid() == user) => {
                Self::new(RESERVED.as_ref(), user)
            }
            None => Self::new(SHARED.as_ref(), user),
        }
    }

    /// This user's memory on a machine whose [`MEMORY_VARIABLE`] is `root`.
    pub fn at(root: &Path) -> io::Result<Self> {
        Self::new(root, rustix::process::geteuid().as_raw())
    }

    fn new(root: &Path, user: u32) -> io::Result<Self> {
        let boot =
            fs::read_to_string(BOOT_ID).map_err(|error| io::Error::other(format!("{BOOT_ID}: {error}")))?;
        Ok(Self { folder: choose_folder(root, &format!("stepwise-{user}-{}", boot.trim()), user), user })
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
            let lock = folder.open_in_place(&format!("{name}.lock"))?;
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
        if raw::fstatfs(&folder.dir)?.f_type != TMPFS_MAGIC {
            return Err(io::Error::other("it is on a disk, whose backup could bring back an old mark"));
        }
        Ok(folder)
    }
}

/// Anybody can take `name` in a shared `root` first. The user's folder then gets an ending that nobody can guess.
fn choose_folder(root: &Path, name: &str, user: u32) -> PathBuf {
    let is_own = |path: &PathBuf| path.symlink_metadata().is_ok_and(|it| it.is_dir() && it.uid() == user);
    let find = || {
        let entries = fs::read_dir(root).into_iter().flatten().flatten();
        let named = entries.filter(|it| it.file_name().to_string_lossy().starts_with(name));
        named.map(|it| it.path()).filter(is_own).min()
    };
    let plain = root.join(name);
    if plain.symlink_metadata().is_ok() && !is_own(&plain) && find().is_none() {
        let folder = root.join(format!("{name}-{:016x}", rand::random::<u64>()));
        // If this fails, using the plain name reports the trouble.
        let _ = Memory { folder, user }.open();
    }
    find().unwrap_or(plain)
}

/// The open folder. Root may work in another user's, so no link is followed.
pub(crate) struct Folder {
    dir: File,
    user: u32,
}

impl Folder {
    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.read_stamped(name)?.map(|(bytes, _)| bytes))
    }

    /// A file's bytes, and its [`stamp`].
    pub fn read_stamped(&self, name: &str) -> io::Result<Option<(Vec<u8>, Hash)>> {
        let mut file = match self.open(name, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(Some((bytes, stamp::of(&file)?)))
    }

    /// Replaces a file in one step.
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_stamped(name, None, |_| bytes.to_vec()).map(drop)
    }

    /// The same with bytes that name the new file's [`stamp`]. It gives that file, for the next call's `last`.
    ///
    /// An earlier file keeps its stamp if it lives on, by a hard link or in a folder that was moved away. So it is made a copy.
    pub fn write_stamped(
        &self,
        name: &str,
        last: Option<&File>,
        bytes: impl FnOnce(Hash) -> Vec<u8>,
    ) -> io::Result<File> {
        let new = format!("{name}.new");
        self.remove(&new)?;
        let mut file = self.create(&new)?;
        let bytes = bytes(stamp::of(&file)?);
        file.write_all(&bytes)?;
        let replaced = self.open(name, OFlags::WRONLY).ok();
        raw::renameat(&self.dir, new, &self.dir, name)?;
        for earlier in replaced.iter().chain(last) {
            if earlier.metadata()?.nlink() > 0 {
                std::os::unix::fs::FileExt::write_all_at(earlier, &bytes, 0)?;
                earlier.set_len(bytes.len() as u64)?;
            }
        }
        Ok(file)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        match raw::unlinkat(&self.dir, name, AtFlags::empty()) {
            Err(rustix::io::Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Opens a file that is never replaced, and makes it if it is missing.
    pub fn open_in_place(&self, name: &str) -> io::Result<File> {
        match self.create(name) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => self.open(name, OFlags::RDWR),
            file => file,
        }
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let file = self.open(name, OFlags::RDWR | OFlags::CREATE | OFlags::EXCL)?;
        fchown(&file, Some(self.user), None).map(|()| file)
    }

    fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(raw::openat(&self.dir, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}
