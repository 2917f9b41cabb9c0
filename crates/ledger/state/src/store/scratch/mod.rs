//! A store for a tool's own use, which takes little room and is never opened again.
//!
//! It reads a snapshot's files where they are. Of a page that a [`Predictor`] can make again, such as one that a sweep
//! has converted, it keeps only the hash and how the page differs. Trees on it behave like any others, and every page
//! that is read is still checked against its hash. So a wrong predictor can cost room or end a run, but cannot change a result.

mod packing;
mod predicted;

use std::{
    io,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

use super::{
    Store,
    copy::remove,
    manifest::Manifest,
    segment::{Segments, Usage},
};
use crate::{Batch, Disk, DiskFile, DiskLock, Range, Result};
use predicted::Predicted;

/// The cleaner takes a file that needs less room than its length for this many times smaller, and so tolerates less waste.
const DISCOUNT: u32 = 4;

/// Makes the items of one fixed ledger on demand. It runs inside reads, so it must not hand work to other threads.
pub trait Predictor: Send + Sync {
    /// The items from `from` on: `count` or more, unless they end first.
    fn items(&self, range: Range, from: &[u8], count: usize) -> io::Result<Batch>;

    /// Whether a page that is written now, with these first and last keys, is sure to be as predicted and to follow the one
    /// before it. That saves predicting it.
    fn is_certain(&self, _first: &[u8], _last: &[u8]) -> bool {
        false
    }
}

/// How a scratch store loads its device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writing {
    /// It packs pages at once, and syncs nothing.
    Least,
    /// It writes, syncs and cleans all that a node would. Pages stay whole until [`Scratch::pack`].
    LikeNode,
}

/// A store with its own folder. Clones share it.
#[derive(Clone)]
pub struct Scratch {
    /// The store.
    pub store: Store,
    disk: Arc<Overlay>,
}

impl Scratch {
    /// Starts in an empty folder, with no items or with those of `base`, which nobody may write to.
    pub fn new(folder: Arc<dyn Disk>, base: Option<&Store>, writing: Writing) -> Result<Self> {
        let (predictor, predicted) = Default::default();
        let disk = Arc::new(Overlay {
            folder,
            base: base.map(|it| it.shared.disk.clone()),
            writing,
            predictor,
            predicted,
        });
        let manifest =
            base.map(|base| base.shared.latest.read().manifest.clone()).unwrap_or_else(Manifest::empty);
        Manifest { heads: Default::default(), ..manifest }.save(&*disk)?;
        Ok(Self { store: Store::open(disk.clone())?, disk })
    }

    /// Has the headers and entries that are written in key order from now on predicted. If `predictor` reads a tree of this
    /// store, that must be [detached](crate::Tree::detached), or the two would keep each other for ever.
    pub fn predict_by(&self, predictor: Arc<dyn Predictor>) -> Result<()> {
        *self.disk.predictor.lock() = Some(predictor);
        self.store.write(|segments| {
            segments.heads.clear();
            Ok(())
        })
    }

    /// Packs pages that were written whole, the oldest first, until at most `allowed` bytes of them are left.
    pub fn pack(&self, allowed: u64) -> Result<()> {
        let files = Vec::from_iter(self.disk.predicted.lock().iter().filter_map(Weak::upgrade));
        let mut whole: u64 = files.iter().map(|file| file.whole_bytes()).sum();
        for file in files {
            if whole > allowed {
                whole -= file.whole_bytes();
                file.pack()?;
            }
        }
        Ok(())
    }
}

/// Tells the cleaner what emptying each file would really free.
pub(super) fn discount(cleanable: &mut Manifest, segments: &Segments) {
    for (number, usage) in &mut cleanable.segments {
        if let Some(room) = segments.all[number].file.room() {
            let (size, live) = (u64::from(usage.size).max(1), usage.live / DISCOUNT);
            let dead = u64::from(usage.size - usage.live) * room.min(size) / size;
            *usage = Usage { size: live + dead as u32, live };
        }
    }
}

/// A folder through which the files of another show.
struct Overlay {
    folder: Arc<dyn Disk>,
    base: Option<Arc<dyn Disk>>,
    writing: Writing,
    predictor: Mutex<Option<Arc<dyn Predictor>>>,
    predicted: Mutex<Vec<Weak<Predicted>>>,
}

impl Overlay {
    fn wrap(&self, file: Arc<dyn DiskFile>, is_base: bool) -> Arc<dyn DiskFile> {
        if is_base || self.writing == Writing::Least {
            Arc::new(Lazy { file, is_base, writing: self.writing })
        } else {
            file
        }
    }
}

fn packed_name(name: &str) -> String {
    format!("{name}.packed")
}

impl Disk for Overlay {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap(self.folder.create(name)?, false))
    }

    fn create_pages(&self, name: &str, range: Range) -> io::Result<Arc<dyn DiskFile>> {
        let predictor =
            self.predictor.lock().clone().filter(|_| matches!(range, Range::Headers | Range::Entries));
        let Some(predictor) = predictor else { return self.create(name) };
        let files = [self.create(name)?, self.create(&packed_name(name))?];
        let file = Arc::new(Predicted::new(files, range, predictor, self.writing));
        let mut predicted = self.predicted.lock();
        predicted.retain(|file| file.strong_count() > 0);
        predicted.push(Arc::downgrade(&file));
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        match (self.folder.open(name), &self.base) {
            (Err(error), Some(base))
                if error.kind() == io::ErrorKind::NotFound && super::segment::file_number(name).is_some() =>
            {
                Ok(self.wrap(base.open_read_only(name)?, true))
            }
            (own, _) => Ok(self.wrap(own?, false)),
        }
    }

    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        remove(&*self.folder, &packed_name(name))?;
        remove(&*self.folder, name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn sync(&self) -> io::Result<()> {
        if self.writing == Writing::LikeNode { self.folder.sync() } else { Ok(()) }
    }

    /// A stager rests when room runs short, and staged pages take next to none here.
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn lock(&self) -> io::Result<DiskLock> {
        self.folder.lock()
    }
}

/// A file that is never synced, and that stays cached for the tool's next pass.
struct Lazy {
    file: Arc<dyn DiskFile>,
    is_base: bool,
    writing: Writing,
}

impl DiskFile for Lazy {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn version(&self) -> io::Result<u64> {
        self.file.version()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        if self.is_base { Ok(()) } else { self.file.truncate(size) }
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.file.read_if_cached(offset, buffer)
    }

    fn room(&self) -> Option<u64> {
        (self.is_base && self.writing == Writing::Least).then_some(0)
    }
}
