//! Records at consecutive heights, spread over files called `NAME-FIRSTHEIGHT.log`.

use super::{
    Durability,
    segment::{MAX_RECORDS, Segment},
};
use crate::Result;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use stepwise_state::Disk;
use stepwise_types::Height;

/// The full files that stay open and indexed.
const CACHED_SEGMENTS: usize = 4;

/// One kind of record. Any number of threads may read while one appends and prunes.
pub struct Log {
    disk: Arc<dyn Disk>,
    name: &'static str,
    files: Mutex<Files>,
}

#[derive(Default)]
struct Files {
    /// The size of each full file, by its first height. It ends where the next one starts.
    full: BTreeMap<Height, u64>,
    /// The file that grows.
    newest: Option<Arc<Segment>>,
    cache: VecDeque<Arc<Segment>>,
}

impl Log {
    /// Lists the files and indexes the newest. Changes nothing on disk.
    pub fn open(disk: Arc<dyn Disk>, name: &'static str, writable: bool) -> Result<Self> {
        let log = Self { disk, name, files: Mutex::default() };
        let mut firsts: Vec<Height> = log.disk.list()?.iter().filter_map(|file| log.first_of(file)).collect();
        let mut files = Files::default();
        if let Some(first) = firsts.pop() {
            let name = log.file_name(first);
            let file = if writable { log.disk.open(&name) } else { log.disk.open_read_only(&name) }?;
            files.newest = Some(Arc::new(Segment::scan(file, name, first)?));
        }
        for first in firsts {
            files.full.insert(first, log.disk.open_read_only(&log.file_name(first))?.size()?);
        }
        *log.files.lock() = files;
        Ok(log)
    }

    fn file_name(&self, first: Height) -> String {
        format!("{}-{first:020}.log", self.name)
    }

    fn first_of(&self, file_name: &str) -> Option<Height> {
        let first =
            file_name.strip_prefix(self.name)?.strip_prefix('-')?.strip_suffix(".log")?.parse().ok()?;
        (first < Height::MAX / 2 && self.file_name(first) == file_name).then_some(first)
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

    /// The payload at `height`, or nothing if that is outside [`Log::heights`].
    pub fn read(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let Some(segment) = self.segment_of(height)? else { return Ok(None) };
        segment.read_intact(height)?.map(Some).ok_or_else(|| segment.damaged(height))
    }

    fn segment_of(&self, height: Height) -> Result<Option<Arc<Segment>>> {
        let mut files = self.files.lock();
        if let Some(newest) = files.newest.as_ref().filter(|newest| height >= newest.first()) {
            return Ok((height < newest.next()).then(|| newest.clone()));
        }
        let Some((&first, _)) = files.full.range(..=height).next_back() else { return Ok(None) };
        if let Some(segment) = files.cache.iter().find(|segment| segment.first() == first) {
            return Ok(Some(segment.clone()));
        }
        let name = self.file_name(first);
        let segment = Arc::new(Segment::scan(self.disk.open_read_only(&name)?, name, first)?);
        files.cache.push_front(segment.clone());
        files.cache.truncate(CACHED_SEGMENTS);
        Ok(Some(segment))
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
    pub fn append(
        &self,
        height: Height,
        payload: &[u8],
        file_bytes: u64,
        durability: Durability,
    ) -> Result<()> {
        let newest = self.newest();
        assert!(newest.as_ref().is_none_or(|newest| newest.next() == height), "a gap in {}", self.name);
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
        segment.append(payload, durability)?;

        let mut files = self.files.lock();
        if let Some(filled) = newest.filter(|newest| newest.first() != segment.first()) {
            files.full.insert(filled.first(), filled.end());
        }
        files.newest = Some(Arc::new(segment));
        Ok(())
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
        files.cache.retain(|segment| segment.first() != first);
        drop(files);
        self.disk.remove(&self.file_name(first))?;
        Ok(self.disk.sync()?)
    }

    /// Removes every file, in no durable order.
    pub fn clear(&self) -> Result<()> {
        let files = std::mem::take(&mut *self.files.lock());
        for first in files.full.into_keys().chain(files.newest.map(|newest| newest.first())) {
            self.disk.remove(&self.file_name(first))?;
        }
        Ok(())
    }
}
