//! One folder of flat files, real or simulated.

mod memory;
mod os;

use std::{any::Any, io, path::Path, sync::Arc};

pub use memory::MemDisk;
pub use os::OsDisk;

/// Keeps other writers out of a folder until it is dropped.
pub type DiskLock = Box<dyn Any + Send + Sync>;

/// The device or the file system cannot give back bytes that it took. That is damage, as a flipped bit is.
#[derive(Debug, thiserror::Error)]
#[error("{length} bytes at byte {offset} of {file} cannot be read: {cause}")]
pub struct Unreadable {
    file: String,
    offset: u64,
    length: usize,
    cause: io::Error,
}

impl Unreadable {
    /// Whether `error` is one.
    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// One folder of flat files.
///
/// A file's bytes are durable after [`DiskFile::sync`]. A creation, rename or removal is durable
/// after [`Disk::sync`]. Before that, a crash may keep any of them or none.
pub trait Disk: Send + Sync {
    /// Makes an empty file for reading and writing. It replaces any file of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens a file for reading and writing. A missing one is [`io::ErrorKind::NotFound`].
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens a file for reading only.
    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Renames a file in one step, replacing any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file. Handles that are already open go on reading it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// The names of the files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Makes earlier creations, renames and removals durable.
    fn sync(&self) -> io::Result<()>;

    /// Syncs several of its files. A real device is given all of them at once.
    fn sync_files(&self, files: &[Arc<dyn DiskFile>]) -> io::Result<()> {
        files.iter().try_for_each(|file| file.sync())
    }

    /// The space left on the device.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Waits until that includes the removed files which nothing has open any more.
    fn await_removals(&self) {}

    /// Claims the folder for one writer. A second claim is [`io::ErrorKind::WouldBlock`].
    fn lock(&self) -> io::Result<DiskLock>;

    /// [`Self::create`] for a file that gets only whole pages of `range`, mostly in key order.
    fn create_pages(&self, name: &str, _range: crate::Range) -> io::Result<Arc<dyn DiskFile>> {
        self.create(name)
    }

    /// Gives a file of another folder a second name in this one. That takes no room.
    fn link(&self, _file: &Path, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Reads a whole file.
    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open_read_only(name)?;
        let mut bytes = vec![0; usize::try_from(file.size()?).map_err(io::Error::other)?];
        file.read_at(0, &mut bytes)?;
        Ok(bytes)
    }

    /// Replaces a whole file durably. A crash leaves the old bytes or the new ones, never a mix.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync()
    }
}

/// An open file. Any number of threads may read it, and write separate parts of it, at once.
pub trait DiskFile: Send + Sync {
    /// The file's length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// A number that changes when anyone writes to the file. It fails once the file is removed.
    fn version(&self) -> io::Result<u64>;

    /// Fills `buffer`. Reading past the end is [`io::ErrorKind::UnexpectedEof`], and a lost sector is
    /// [`Unreadable`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, growing the file if needed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Sets the file's length.
    fn truncate(&self, size: u64) -> io::Result<()>;

    /// Makes the file's bytes and length durable.
    fn sync(&self) -> io::Result<()>;

    /// [`Self::read_at`] if that needs no wait for the device. Otherwise it returns false, and the
    /// device starts reading.
    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool;

    /// Has the device read these bytes and no others, if they are not cached. A read that misses two neighbours makes the kernel
    /// read far ahead.
    fn start_reading(&self, _offset: u64, _length: u64) {}

    /// Waits until the device has taken these bytes, so that they can be uncached. They are not yet
    /// durable. A failure that it reports is not reported again by [`Self::sync`].
    fn drain(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }

    /// Where it is on the real file system.
    fn path(&self) -> Option<&Path> {
        None
    }

    /// Whether it has another name too, so that removing it frees nothing.
    fn is_shared(&self) -> bool {
        false
    }

    /// The room that it takes in its folder, unless that is its length.
    fn room(&self) -> Option<u64> {
        None
    }

    /// Whether a read makes some of its bytes anew. Reading those again is dear, and checks no device.
    fn is_packed(&self) -> bool {
        false
    }

    /// Brings these bytes into the kernel's cache, where they outlast those that are written or read only once.
    fn keep_cached(&self, offset: u64, length: u64) -> io::Result<()> {
        self.read_at(offset, &mut vec![0; length as usize])
    }

    /// A hint that these bytes will hardly be read again, so the memory that caches them can be reused.
    fn uncache(&self, _offset: u64, _length: u64) {}

    /// The same for the file's first bytes, without waiting. The kernel takes about 150 ms to drop a gigabyte.
    fn uncache_later(&self, length: u64) {
        self.uncache(0, length);
    }
}
