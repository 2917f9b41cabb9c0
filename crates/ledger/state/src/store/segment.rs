//! Append-only segment files, and which one a new record goes to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::{Shared, cache::Cache, files::Files, record::Location};
use crate::{Disk, DiskFile, Range, Result, trie::link::Heat};

/// Records that lie side by side are written in runs of about this size.
pub const RUN_BYTES: u32 = 2 << 20;

/// How many runs of bulk records the device may have before it.
const RUNS_UNDER_WAY: usize = 12;

/// Less than this is written by one thread, in one fixed order.
const PARALLEL_BYTES: u64 = 2 << 20;

/// Records that tend to die at the same time. Each stream appends to segments of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stream {
    /// The lowest branch records that are whole.
    Branches(Range),
    /// Pages that transactions wrote.
    HotPages(Range),
    /// Pages written in key order, which the next sweep frees file by file.
    ColdPages(Range),
    /// Their deltas, which die with the next change. In format 2, the whole ones that transactions wrote.
    Deltas(Range),
    /// The branch records above those, which die whenever anything below them changes.
    UpperBranches(Range),
}

impl Stream {
    /// The stream for a record of some [tier](crate::trie::Trie::tier). The small system range has just one.
    pub fn of(range: Range, tier: u32, heat: Heat, is_delta: bool) -> Self {
        match (tier, heat) {
            _ if range == Range::System => Self::HotPages(range),
            (0, Heat::Hot) => Self::HotPages(range),
            (0, Heat::Cold) => Self::ColdPages(range),
            (1, _) if is_delta => Self::Deltas(range),
            (1, _) => Self::Branches(range),
            _ => Self::UpperBranches(range),
        }
    }
}

/// How much of a segment is written, and how much of that the latest commit uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The length of the file.
    pub size: u32,
    /// The bytes of the records in use.
    pub live: u32,
}

/// One open segment file.
#[derive(Clone)]
pub struct Segment {
    /// The file.
    pub file: Arc<dyn DiskFile>,
    /// Its counts.
    pub usage: Usage,
    /// How much of it is durable, or left to a checkpoint.
    pub synced: u32,
    /// Whether it is known to hold no pages.
    pub has_only_branches: bool,
}

/// The segments of a store or of a build.
#[derive(Clone, Default)]
pub struct Segments {
    /// Every segment, by number.
    pub all: BTreeMap<u32, Segment>,
    /// The segment that each stream appends to.
    pub heads: BTreeMap<Stream, u32>,
    /// Those that were begun for pages that calls write, since the store was opened. Their records die in no order.
    pub hot: BTreeSet<u32>,
}

/// The name of a segment's file.
pub fn file_name(number: u32) -> String {
    format!("{number:010}.segment")
}

/// The number in a segment's file name.
pub fn file_number(name: &str) -> Option<u32> {
    name.strip_suffix(".segment")?.parse().ok()
}

/// The size at which a segment is closed. A small store needs small files to give space back, and
/// a large one needs large files to keep their number down.
pub fn full_size(store_bytes: u64) -> u32 {
    (store_bytes / 16).clamp(32 << 10, 32 << 20).max(store_bytes / 128).min(2 << 30) as u32
}

impl Segments {
    /// Sets aside room for a record. `new_number` names a new file if the stream needs one.
    pub fn reserve(
        &mut self,
        disk: &dyn Disk,
        stream: Stream,
        size: usize,
        full_size: u32,
        new_number: impl FnOnce() -> u32,
    ) -> Result<Location> {
        if let Some(&number) = self.heads.get(&stream)
            && let Some(head) = self.all.get_mut(&number).filter(|head| head.usage.size < full_size)
        {
            let location = Location { segment: number, offset: head.usage.size, size: size as u32 };
            head.usage.size += location.size;
            return Ok(location);
        }
        let number = new_number();
        let file = match stream {
            Stream::ColdPages(range) => disk.create_pages(&file_name(number), range)?,
            _ => disk.create(&file_name(number))?,
        };
        let has_only_branches = !matches!(stream, Stream::HotPages(_) | Stream::ColdPages(_));
        let usage = Usage { size: size as u32, live: 0 };
        self.all.insert(number, Segment { file, usage, synced: 0, has_only_branches });
        self.heads.insert(stream, number);
        self.hot.extend(matches!(stream, Stream::HotPages(_)).then_some(number));
        Ok(Location { segment: number, offset: 0, size: size as u32 })
    }

    /// Writes records to their reserved places. `encode` appends one to a buffer, and `expect` is shown
    /// a few just before. `written` is shown each run of bytes with its first record's place, in any order. Of the
    /// records in the `bulk` segments only the last few megabytes stay in memory.
    pub fn write<T: Sync>(
        &self,
        records: &[(Location, T)],
        bulk: &[u32],
        expect: impl Fn(&[(Location, T)]) + Sync,
        encode: impl Fn(&T, &mut Vec<u8>) + Sync,
        written: impl Fn(Location, &[u8]) + Sync,
    ) -> Result<()> {
        let runs = records.chunk_by(|(a, _), (b, _)| {
            a.segment == b.segment
                && a.offset + a.size == b.offset
                && a.offset / RUN_BYTES == b.offset / RUN_BYTES
        });
        let place = |run: &[(Location, T)]| {
            let (first, last) = (run[0].0, run[run.len() - 1].0);
            (
                &self.all[&first.segment].file,
                u64::from(first.offset),
                u64::from(last.offset + last.size - first.offset),
            )
        };
        let write = |buffer: &mut Vec<u8>, run: &[(Location, T)]| -> Result<()> {
            buffer.clear();
            let (file, offset, length) = place(run);
            buffer.reserve(length as usize);
            for few in run.chunks(16) {
                expect(few);
                few.iter().for_each(|(_, record)| encode(record, buffer));
            }
            assert_eq!(buffer.len() as u64, length, "records changed size");
            written(run[0].0, buffer);
            Ok(file.write_at(offset, buffer)?)
        };
        if records.iter().map(|(location, _)| u64::from(location.size)).sum::<u64>() < PARALLEL_BYTES {
            let mut buffer = Vec::new();
            return runs.into_iter().try_for_each(|run| write(&mut buffer, run));
        }
        let (bulk, others): (Vec<_>, _) = runs.partition(|run| bulk.contains(&run[0].0.segment));
        bulk.iter().enumerate().par_bridge().try_for_each_init(Vec::new, |buffer, (index, run)| {
            if let Some((file, offset, length)) =
                index.checked_sub(RUNS_UNDER_WAY).map(|old| place(bulk[old]))
            {
                file.drain(offset, length)?;
                // The kernel frees only whole pieces, which may have begun in the run before.
                let start = offset - offset % u64::from(RUN_BYTES);
                file.uncache(start, offset + length - start);
            }
            write(buffer, run)
        })?;
        others.into_par_iter().try_for_each_init(Vec::new, write)
    }

    /// Makes everything written so far durable, with the names of new files.
    pub fn sync(&mut self, disk: &dyn Disk) -> Result<()> {
        let unsynced = |segment: &Segment| u64::from(segment.usage.size - segment.synced);
        let dirty: Vec<_> = self.all.values().filter(|segment| unsynced(segment) > 0).collect();
        disk.sync_files(&Vec::from_iter(dirty.iter().map(|segment| segment.file.clone())))?;
        if dirty.iter().any(|segment| segment.synced == 0) {
            disk.sync()?;
        }
        self.count_as_synced();
        Ok(())
    }

    /// Waits until the device has taken everything written so far. It becomes durable with a checkpoint.
    pub fn drain(&mut self) -> Result<()> {
        for Segment { file, usage, synced, .. } in self.all.values().filter(|it| it.synced < it.usage.size) {
            file.drain((*synced).into(), (usage.size - synced).into())?;
        }
        self.count_as_synced();
        Ok(())
    }

    /// Notes that everything written so far is durable, or left to a checkpoint.
    pub fn count_as_synced(&mut self) {
        self.all.values_mut().for_each(|segment| segment.synced = segment.usage.size);
    }

    /// The length of all files.
    pub fn size(&self) -> u64 {
        self.all.values().map(|segment| u64::from(segment.usage.size)).sum()
    }

    /// Handles for reading the files as they are now.
    pub(super) fn files(&self, cache: &Arc<Cache>, store: Weak<Shared>) -> Arc<Files> {
        let segments = self.all.iter().map(|(&number, segment)| (number, segment.file.clone())).collect();
        Files::new(segments, cache.clone(), store)
    }
}
