//! A segment of pages that are kept [packed](super::packing).

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range as Span,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::RwLock;
use rayon::prelude::*;

use super::{
    Predictor, Writing,
    packing::{self, Guesses},
};
use crate::{DiskFile, Range};

/// The pages that one thread packs at once.
const PAGES_TOGETHER: usize = 64;

/// A thread remembers so many reads of up to so many bytes. Scheduled calls run one by one, and each reads the page
/// of the one before it. Making that again would convert all its records for every call.
const REMEMBERED_READS: usize = 8;
const REMEMBERED_BYTES: usize = 128 << 10;

/// A file's number, its version and an offset.
type Place = [u64; 3];

thread_local! {
    /// The latest first.
    static READ_LAST: RefCell<VecDeque<(Place, Vec<u8>)>> = RefCell::default();
}

pub struct Predicted {
    /// No other in this process has it.
    number: u64,
    /// Has the pages that are not packed yet, each in its own place.
    whole: Arc<dyn DiskFile>,
    packed: Arc<dyn DiskFile>,
    range: Range,
    predictor: Arc<dyn Predictor>,
    writing: Writing,
    index: RwLock<Index>,
}

#[derive(Default)]
struct Index {
    /// By where each starts in the segment.
    extents: BTreeMap<u64, Extent>,
    whole_bytes: u64,
    packed_bytes: u64,
    writes: u64,
}

/// Some pages in a row.
#[derive(Clone)]
struct Extent {
    length: u32,
    /// Where their group is. It is empty while they are whole.
    group: Span<u32>,
}

impl Predicted {
    pub fn new(
        [whole, packed]: [Arc<dyn DiskFile>; 2],
        range: Range,
        predictor: Arc<dyn Predictor>,
        writing: Writing,
    ) -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        Self {
            number: MADE.fetch_add(1, Relaxed),
            whole,
            packed,
            range,
            predictor,
            writing,
            index: RwLock::default(),
        }
    }

    pub fn whole_bytes(&self) -> u64 {
        self.index.read().whole_bytes
    }

    /// Packs every page. Nobody may use the file meanwhile.
    pub fn pack(&self) -> io::Result<()> {
        if self.whole_bytes() == 0 {
            return Ok(());
        }
        let is_whole =
            |(start, extent): (&u64, &Extent)| extent.group.is_empty().then_some((*start, extent.length));
        let whole = Vec::from_iter(self.index.read().extents.iter().filter_map(is_whole));
        whole.into_par_iter().try_for_each(|(start, length)| {
            let mut bytes = vec![0; length as usize];
            self.whole.read_at(start, &mut bytes)?;
            self.write_packed(start, &bytes)
        })?;
        self.index.write().whole_bytes = 0;
        self.whole.truncate(0)
    }

    fn write_packed(&self, mut start: u64, bytes: &[u8]) -> io::Result<()> {
        let pack = |pages: &[&[u8]]| packing::pack(pages, &mut self.guesses());
        let groups =
            packing::pages_in(bytes).par_chunks(PAGES_TOGETHER).map(pack).collect::<io::Result<Vec<_>>>()?;
        let (mut index, mut all) = (self.index.write(), Vec::new());
        let first = index.packed_bytes;
        for (length, group) in groups.into_iter().flatten() {
            index.packed_bytes += group.len() as u64;
            let end = u32::try_from(index.packed_bytes).map_err(io::Error::other)?;
            index.extents.insert(start, Extent { length, group: end - group.len() as u32..end });
            start += u64::from(length);
            all.extend(group);
        }
        self.packed.write_at(first, &all)
    }

    fn make_again(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let mut guesses = self.guesses();
        while !buffer.is_empty() {
            let found = self
                .index
                .read()
                .extents
                .range(..=offset)
                .next_back()
                .map(|(start, it)| ((offset - start) as usize, it.clone()));
            let (skipped, Extent { length, group }) = found
                .filter(|(skipped, it)| *skipped < it.length as usize)
                .ok_or(io::ErrorKind::UnexpectedEof)?;
            let part =
                buffer.split_off_mut(..buffer.len().min(length as usize - skipped)).expect("it is no longer");
            if group.is_empty() {
                self.whole.read_at(offset, part)?;
            } else {
                let mut bytes = vec![0; group.len()];
                self.packed.read_at(group.start.into(), &mut bytes)?;
                packing::unpack(&bytes, skipped, part, &mut guesses)?;
            }
            offset += part.len() as u64;
        }
        Ok(())
    }

    fn guesses(&self) -> Guesses<'_> {
        Guesses::new(&*self.predictor, self.range)
    }
}

impl DiskFile for Predicted {
    fn size(&self) -> io::Result<u64> {
        Ok(self
            .index
            .read()
            .extents
            .last_key_value()
            .map_or(0, |(start, last)| start + u64::from(last.length)))
    }

    fn version(&self) -> io::Result<u64> {
        Ok(self.index.read().writes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if buffer.len() > REMEMBERED_BYTES {
            return self.make_again(offset, buffer);
        }
        let place = [self.number, self.version()?, offset];
        let known = READ_LAST.with_borrow_mut(|reads| {
            reads.remove(reads.iter().position(|(at, bytes)| *at == place && bytes.len() == buffer.len())?)
        });
        match &known {
            Some((_, bytes)) => buffer.copy_from_slice(bytes),
            None => self.make_again(offset, buffer)?,
        }
        READ_LAST.with_borrow_mut(|reads| {
            reads.push_front(known.unwrap_or_else(|| (place, buffer.to_vec())));
            reads.truncate(REMEMBERED_READS);
        });
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.index.write().writes += 1;
        if self.writing == Writing::Least {
            return self.write_packed(offset, bytes);
        }
        self.whole.write_at(offset, bytes)?;
        let mut index = self.index.write();
        index.extents.insert(offset, Extent { length: bytes.len() as u32, group: 0..0 });
        index.whole_bytes += bytes.len() as u64;
        Ok(())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.whole.sync()
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        if self.is_packed() {
            self.read_at(offset, buffer).is_ok()
        } else {
            self.whole.read_if_cached(offset, buffer)
        }
    }

    fn drain(&self, offset: u64, length: u64) -> io::Result<()> {
        self.whole.drain(offset, length)
    }

    fn uncache(&self, offset: u64, length: u64) {
        self.whole.uncache(offset, length);
    }

    fn is_packed(&self) -> bool {
        self.index.read().packed_bytes > 0
    }

    fn room(&self) -> Option<u64> {
        (self.writing == Writing::Least).then(|| self.index.read().packed_bytes)
    }
}
