//! A simulated folder that can lose power, fill up, fail and rot.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
};

use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile, DiskLock, Unreadable};

/// A folder in memory, for tests and simulation. Clones share the folder.
#[derive(Clone, Default)]
pub struct MemDisk {
    folder: Arc<Mutex<Folder>>,
}

type Inode = Arc<Mutex<Content>>;

#[derive(Default)]
struct Folder {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced: Vec<NameChange>,
    removed: Vec<Weak<Mutex<Content>>>,
    /// Counts crashes, so that handles from before one stop working.
    boot: u64,
    writer: Weak<()>,
    capacity: Option<u64>,
    writes: u64,
    read_bytes: u64,
    uncached_bytes: u64,
    fail_from: Option<u64>,
    fails_drains: bool,
}

/// Unlinks one name and links another, in one step.
struct NameChange {
    unlink: Option<String>,
    link: Option<(String, Inode)>,
}

#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    unsynced: Vec<Undo>,
    /// Counts writes and truncations.
    version: u64,
    /// What the device holds, by offset, where a failed sync has dropped writes. Reads still give the
    /// written bytes, and later syncs succeed without them, as on ext4 and XFS.
    dropped: Vec<(usize, Vec<u8>)>,
    /// The numbers of the sectors that cannot be read.
    lost: Vec<usize>,
}

/// What one unsynced write or truncation replaced.
struct Undo {
    offset: usize,
    end: usize,
    old_bytes: Vec<u8>,
    old_size: usize,
}

struct MemFile {
    disk: MemDisk,
    boot: u64,
    inode: Inode,
    writable: bool,
}

const SECTOR: usize = 512;

impl MemDisk {
    /// An empty folder on a device without a size limit.
    pub fn new() -> Self {
        Self::default()
    }

    /// Cuts the power. The seed decides which unsynced sectors, lengths and name changes survive.
    ///
    /// Files opened earlier fail from now on, the lock is free, and writes stop failing.
    pub fn crash(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let folder = &mut *self.folder.lock();
        for change in folder.unsynced.drain(..) {
            if random.random() {
                change.apply(&mut folder.durable_names);
            }
        }
        folder.names = folder.durable_names.clone();
        for inode in folder.names.values() {
            inode.lock().crash(&mut random);
        }
        folder.boot += 1;
        folder.writer = Weak::new();
        folder.fail_from = None;
    }

    /// A separate folder with the same files, all durable: a backup to roll back to.
    pub fn copy(&self) -> Self {
        let mut names = self.folder.lock().names.clone();
        for inode in names.values_mut() {
            let bytes = inode.lock().bytes.clone();
            *inode = Arc::new(Mutex::new(Content { bytes, ..Content::default() }));
        }
        let folder = Folder { durable_names: names.clone(), names, ..Folder::default() };
        Self { folder: Arc::new(Mutex::new(folder)) }
    }

    /// Limits the total size of the files. A write past the limit is [`io::ErrorKind::StorageFull`].
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.folder.lock().capacity = bytes;
    }

    /// Lets `count` more changes and syncs succeed, then fails them all. `None` mends the disk.
    pub fn fail_after(&self, count: Option<u64>) {
        let mut folder = self.folder.lock();
        folder.fail_from = count.map(|count| folder.writes.saturating_add(count));
    }

    /// Has every [`DiskFile::drain`] fail, or none. Staging needs that call, and a small commit does not.
    pub fn fail_drains(&self, fails: bool) {
        self.folder.lock().fails_drains = fails;
    }

    /// How many changes and syncs have succeeded.
    pub fn writes(&self) -> u64 {
        self.folder.lock().writes
    }

    /// How many bytes have been read.
    pub fn read_bytes(&self) -> u64 {
        self.folder.lock().read_bytes
    }

    /// How many bytes a real disk would have dropped from the page cache.
    pub fn uncached_bytes(&self) -> u64 {
        self.folder.lock().uncached_bytes
    }

    /// The total size of the files.
    pub fn used_bytes(&self) -> u64 {
        self.folder.lock().used_bytes()
    }

    /// The size of the files that have been removed and are still open. A real device cannot free those either.
    pub fn removed_but_open_bytes(&self) -> u64 {
        let removed = self.folder.lock().removed.clone();
        removed.iter().filter_map(Weak::upgrade).map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    /// Inverts one stored byte. Returns false if there is no such byte.
    pub fn flip(&self, name: &str, offset: u64) -> bool {
        let Ok(inode) = self.folder.lock().find(name) else { return false };
        inode.lock().bytes.get_mut(offset as usize).map(|byte| *byte = !*byte).is_some()
    }

    /// Makes the sector that holds this byte unreadable, for as long as the file exists.
    pub fn lose_sector(&self, name: &str, offset: u64) -> io::Result<()> {
        self.folder.lock().find(name)?.lock().lost.push(offset as usize / SECTOR);
        Ok(())
    }

    fn handle(&self, name: &str, writable: bool) -> io::Result<Arc<dyn DiskFile>> {
        let folder = self.folder.lock();
        Ok(Arc::new(MemFile { disk: self.clone(), boot: folder.boot, inode: folder.find(name)?, writable }))
    }
}

impl Folder {
    fn find(&self, name: &str) -> io::Result<Inode> {
        let missing = || io::Error::new(io::ErrorKind::NotFound, format!("{name}: no such file"));
        self.names.get(name).cloned().ok_or_else(missing)
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(1 << 50, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn count_write(&mut self) -> io::Result<()> {
        if self.fail_from.is_some_and(|from| self.writes >= from) {
            return Err(io::Error::other("simulated write failure"));
        }
        self.writes += 1;
        Ok(())
    }

    fn change(&mut self, unlink: Option<&str>, link: Option<(&str, Inode)>) -> io::Result<()> {
        self.count_write()?;
        let change = NameChange {
            unlink: unlink.map(str::to_owned),
            link: link.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply(&mut self.names);
        self.unsynced.push(change);
        Ok(())
    }
}

impl NameChange {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.link.clone());
    }
}

impl Content {
    /// Records how to take back a change to the bytes from `offset` to `end`.
    fn remember(&mut self, offset: usize, end: usize) {
        self.version += 1;
        let old_size = self.bytes.len();
        let offset = offset.min(old_size);
        self.unsynced.push(Undo {
            offset,
            end,
            old_bytes: self.bytes[offset..end.min(old_size)].to_vec(),
            old_size,
        });
    }

    /// The bytes as they were read at the last sync.
    fn synced(&self) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        for undo in self.unsynced.iter().rev() {
            bytes.resize(undo.old_size, 0);
            bytes[undo.offset..][..undo.old_bytes.len()].copy_from_slice(&undo.old_bytes);
        }
        bytes
    }

    fn sync(&mut self) {
        for Undo { offset, end, .. } in std::mem::take(&mut self.unsynced) {
            let outside = |(start, old): (usize, Vec<u8>)| {
                let [before, after] = [offset, end].map(|at| at.saturating_sub(start).min(old.len()));
                [(start, old[..before].to_vec()), (start + after, old[after..].to_vec())]
            };
            self.dropped = std::mem::take(&mut self.dropped).into_iter().flat_map(outside).collect();
            self.dropped.retain(|(_, old)| !old.is_empty());
        }
    }

    fn fail_sync(&mut self) {
        let mut device = self.synced();
        device.resize(self.bytes.len(), 0);
        for Undo { offset, end, .. } in std::mem::take(&mut self.unsynced) {
            let old = device.get(offset..end.min(device.len()));
            self.dropped.extend(old.map(|old| (offset, old.to_vec())));
        }
    }

    fn crash(&mut self, random: &mut ChaCha8Rng) {
        if !self.unsynced.is_empty() {
            self.tear(random);
        }
        // Where two failures overlap, the device still holds what it did before the first.
        for (offset, old) in std::mem::take(&mut self.dropped).into_iter().rev() {
            self.bytes.iter_mut().skip(offset).zip(old).for_each(|(byte, old)| *byte = old);
        }
    }

    /// Keeps the synced bytes, or the latest, or a mix of their sectors at a length in between.
    fn tear(&mut self, random: &mut ChaCha8Rng) {
        let synced = self.synced();
        let latest = std::mem::replace(&mut self.bytes, synced);
        self.unsynced.clear();
        match random.random_range(0..4) {
            0 => self.bytes = latest,
            1 => {
                let (a, b) = (self.bytes.len(), latest.len());
                self.bytes.resize(random.random_range(a.min(b)..=a.max(b)), 0);
                for (sector, new) in self.bytes.chunks_mut(SECTOR).zip(latest.chunks(SECTOR)) {
                    if random.random() {
                        let size = sector.len().min(new.len());
                        sector[..size].copy_from_slice(&new[..size]);
                    }
                }
            }
            _ => {}
        }
    }
}

impl Disk for MemDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.folder.lock().change(None, Some((name, Inode::default())))?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.handle(name, true)
    }

    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.handle(name, false)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.folder.lock();
        let inode = folder.find(from)?;
        folder.change(Some(from), Some((to, inode)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.folder.lock();
        let inode = Arc::downgrade(&folder.find(name)?);
        folder.change(Some(name), None)?;
        folder.removed.retain(|inode| inode.strong_count() > 0);
        folder.removed.push(inode);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.folder.lock().names.keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        let folder = &mut *self.folder.lock();
        folder.count_write()?;
        for change in folder.unsynced.drain(..) {
            change.apply(&mut folder.durable_names);
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.folder.lock().free_bytes())
    }

    fn lock(&self) -> io::Result<DiskLock> {
        let mut folder = self.folder.lock();
        if folder.writer.strong_count() > 0 {
            return Err(io::Error::new(io::ErrorKind::WouldBlock, "the folder is in use by another writer"));
        }
        let claim = Arc::new(());
        folder.writer = Arc::downgrade(&claim);
        Ok(Box::new(claim))
    }
}

impl MemFile {
    fn powered(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let folder = self.disk.folder.lock();
        if folder.boot != self.boot {
            return Err(io::Error::other("the file was opened before a simulated crash"));
        }
        Ok(folder)
    }

    /// Allows one write that leaves the file at least `size` bytes long.
    fn admit(&self, size: u64) -> io::Result<MutexGuard<'_, Folder>> {
        let mut folder = self.powered()?;
        if !self.writable {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let growth = size.saturating_sub(self.inode.lock().bytes.len() as u64);
        if growth > folder.free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        folder.count_write()?;
        Ok(folder)
    }
}

impl DiskFile for MemFile {
    fn size(&self) -> io::Result<u64> {
        let _folder = self.powered()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn version(&self) -> io::Result<u64> {
        let is_named = self.powered()?.names.values().any(|inode| Arc::ptr_eq(inode, &self.inode));
        is_named.then(|| self.inode.lock().version).ok_or(io::ErrorKind::NotFound.into())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut folder = self.powered()?;
        folder.read_bytes += buffer.len() as u64;
        let content = self.inode.lock();
        let (start, length) = (offset as usize, buffer.len());
        if content.lost.iter().any(|lost| (start / SECTOR..(start + length).div_ceil(SECTOR)).contains(lost))
        {
            let (file, cause) = ("a simulated file".to_owned(), io::Error::other("its sector is lost"));
            return Err(io::Error::other(Unreadable { file, offset, length, cause }));
        }
        let bytes = content.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// A third of the reads would have to wait.
    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        offset % 3 != 1 && self.read_at(offset, buffer).is_ok()
    }

    fn drain(&self, _: u64, _: u64) -> io::Result<()> {
        if self.disk.folder.lock().fails_drains {
            Err(io::Error::other("simulated failure to drain"))
        } else {
            Ok(())
        }
    }

    fn uncache(&self, _: u64, length: u64) {
        self.disk.folder.lock().uncached_bytes += length;
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let _folder = self.admit(end as u64)?;
        let mut content = self.inode.lock();
        content.remember(start, end);
        if content.bytes.len() < end {
            content.bytes.resize(end, 0);
        }
        content.bytes[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _folder = self.admit(size)?;
        let mut content = self.inode.lock();
        content.remember(size as usize, usize::MAX);
        content.bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.powered()?);
        let admitted = self.admit(0);
        let mut content = self.inode.lock();
        if admitted.is_ok() {
            content.sync()
        } else {
            content.fail_sync()
        }
        admitted.map(drop)
    }
}
