//! Records at consecutive heights, spread over files called `NAME-FIRSTHEIGHT.log`.

use super::{
    Durability, Kind,
    segment::{MAX_RECORDS, Segment},
};
use crate::Result;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};
use stepwise_state::{Disk, DiskFile};
use stepwise_types::Height;

/// The full files that stay open and indexed.
const CACHED_SEGMENTS: usize = 4;

/// One kind of record. Any number of threads may read while one appends and prunes.
pub struct Log {
    disk: Arc<dyn Disk>,
    kind: Kind,
    files: Mutex<Files>,
}

#[derive(Default)]
struct Files {
    /// The size of each full file, by its first height. It ends where the next one starts.
    full: BTreeMap<Height, u64>,
    /// The file that grows.
    newest: Option<Arc<Segment>>,
    cache: Cache,
}

/// The files that were read last.
#[derive(Default)]
pub struct Cache(VecDeque<Arc<Segment>>);

impl Cache {
    /// The file of this name, which no longer grows.
    pub fn segment(&mut self, disk: &dyn Disk, name: String, first: Height) -> Result<Arc<Segment>> {
        if let Some(segment) = self.0.iter().find(|segment| segment.name() == name) {
            return Ok(segment.clone());
        }
        let segment = Arc::new(Segment::scan(disk.open_read_only(&name)?, name, first)?);
        self.0.push_front(segment.clone());
        self.0.truncate(CACHED_SEGMENTS);
        Ok(segment)
    }

    /// Closes the file of this name.
    pub fn forget(&mut self, name: &str) {
        self.0.retain(|segment| segment.name() != name);
    }
}

/// A payload that has passed its checksum.
pub struct Record {
    pub payload: Vec<u8>,
    /// Whether only its header can tell that it is the right one.
    pub is_doubtful: bool,
}

/// Somebody may have removed an old file by hand.
pub fn remove_if_present(disk: &dyn Disk, name: &str) -> Result<()> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => Ok(removed?),
    }
}

impl Log {
    /// Lists the files and indexes the newest, leaving out all from the height `end` on. It changes nothing on
    /// disk, but that a `writable` log removes the files that start there or later.
    pub fn open(disk: Arc<dyn Disk>, kind: Kind, writable: bool, end: Option<Height>) -> Result<Self> {
        let end = end.unwrap_or(Height::MAX);
        let listed = disk.list()?.into_iter().filter_map(|file| kind.first_of(&file));
        let (mut firsts, unsynced): (Vec<_>, Vec<_>) = listed.partition(|&first| first < end);
        if writable {
            unsynced.into_iter().try_for_each(|first| disk.remove(&kind.file_name(first)))?;
        }
        let mut files = Files::default();
        if let Some(first) = firsts.pop() {
            let name = kind.file_name(first);
            let file = if writable { disk.open(&name) } else { disk.open_read_only(&name) }?;
            let mut newest = Segment::scan(file, name, first)?;
            newest.forget_from(end);
            files.newest = Some(Arc::new(newest));
        }
        for first in firsts {
            files.full.insert(first, disk.open_read_only(&kind.file_name(first))?.size()?);
        }
        Ok(Self { disk, kind, files: files.into() })
    }

    fn file_name(&self, first: Height) -> String {
        self.kind.file_name(first)
    }

    /// The file that grows.
    pub fn newest(&self) -> Option<Arc<Segment>> {
        self.files.lock().newest.clone()
    }

    /// The heights held.
    pub fn heights(&self) -> std::ops::Range<Height> {
        let files = self.files.lock();
        let Some(newest) = &files.newest else { return 0..0 };
        files.full.keys().next().copied().unwrap_or(newest.first())..newest.next()
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        let files = self.files.lock();
        files.full.values().sum::<u64>() + files.newest.as_ref().map_or(0, |newest| newest.end())
    }

    /// The record at `height`, or nothing if that is outside [`Log::heights`].
    pub fn read(&self, height: Height) -> Result<Option<Record>> {
        let Some(segment) = self.segment_of(height)? else { return Ok(None) };
        let payload = segment.read_intact(height)?.ok_or_else(|| segment.damaged(height))?;
        Ok(Some(Record { payload, is_doubtful: segment.was_searched_for(height) }))
    }

    /// Whether the record at `height` can be seen to start with `bytes`. It reads no more than those.
    pub fn starts_with(&self, height: Height, bytes: &[u8]) -> bool {
        self.segment_of(height).ok().flatten().is_some_and(|segment| segment.starts_with(height, bytes))
    }

    fn segment_of(&self, height: Height) -> Result<Option<Arc<Segment>>> {
        let mut files = self.files.lock();
        if let Some(newest) = files.newest.as_ref().filter(|newest| height >= newest.first()) {
            return Ok((height < newest.next()).then(|| newest.clone()));
        }
        let Some((&first, _)) = files.full.range(..=height).next_back() else { return Ok(None) };
        files.cache.segment(&*self.disk, self.file_name(first), first).map(Some)
    }

    /// Forgets the newest file's records from `height` on.
    pub fn forget_from(&self, height: Height) {
        if let Some(newest) = &mut self.files.lock().newest {
            Arc::make_mut(newest).forget_from(height);
        }
    }

    /// Brings the disk in line with what [`Log::open`] and [`Log::forget_from`] decided to keep.
    pub fn settle(&self) -> Result<()> {
        let Some(newest) = self.newest() else { return Ok(()) };
        if self.heights().is_empty() {
            self.files.lock().newest = None;
            return Ok(self.disk.remove(&self.file_name(newest.first()))?);
        }
        newest.trim()?;
        newest.sync()
    }

    /// Adds the record at `height`. It starts a new file once the newest has `file_bytes`.
    ///
    /// Only a header is synced here, since it shows its block to readers. The caller syncs the file of any other record.
    pub fn append(
        &self,
        height: Height,
        payload: &[u8],
        file_bytes: u64,
        durability: Durability,
    ) -> Result<Arc<dyn DiskFile>> {
        let newest = self.newest();
        assert!(newest.as_ref().is_none_or(|newest| newest.next() == height), "a gap in {:?}", self.kind);
        let has_room = |segment: &Segment| {
            segment.records() == 0 || (segment.records() < MAX_RECORDS && segment.end() < file_bytes)
        };
        let mut segment = match &newest {
            Some(newest) if has_room(newest) => Segment::clone(newest),
            _ => {
                if durability == Durability::Later {
                    self.sync()?;
                }
                Segment::create(&*self.disk, self.file_name(height), height)?
            }
        };
        segment.append(payload, if self.kind == Kind::Headers { durability } else { Durability::Later })?;
        let file = segment.file();

        let mut files = self.files.lock();
        if let Some(filled) = newest.filter(|newest| newest.first() != segment.first()) {
            files.full.insert(filled.first(), filled.end());
        }
        files.newest = Some(Arc::new(segment));
        Ok(file)
    }

    /// Makes every record durable. Full files are already.
    pub fn sync(&self) -> Result<()> {
        self.newest().map_or(Ok(()), |newest| newest.sync())
    }

    /// Where the log would start without its oldest file. The newest file is never removed.
    pub fn first_after_pruning(&self) -> Option<Height> {
        let files = self.files.lock();
        let newest = files.newest.iter().map(|newest| newest.first());
        files.full.keys().copied().chain(newest).nth(1)
    }

    /// Removes the oldest file. The removal is synced, so that a crash cannot leave a gap.
    pub fn prune_oldest(&self) -> Result<()> {
        let mut files = self.files.lock();
        let Some((first, _)) = files.full.pop_first() else { return Ok(()) };
        files.cache.forget(&self.file_name(first));
        drop(files);
        remove_if_present(&*self.disk, &self.file_name(first))?;
        Ok(self.disk.sync()?)
    }

    /// Removes every file, in no durable order.
    pub fn clear(&self) -> Result<()> {
        let files = std::mem::take(&mut *self.files.lock());
        for first in files.full.into_keys().chain(files.newest.map(|newest| newest.first())) {
            remove_if_present(&*self.disk, &self.file_name(first))?;
        }
        Ok(())
    }

    /// Lets go of every file, and leaves it on disk.
    pub fn close(&self) {
        *self.files.lock() = Files::default();
    }
}
