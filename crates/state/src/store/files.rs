//! Reading records.

use std::{borrow::Cow, io, sync::Arc};

use stepwise_types::Hash;

use super::{
    cache::Cache,
    patch,
    record::{self, Location, Record},
    segment::file_name,
    spool::Seal,
};
use crate::{DiskFile, Fault, Result, format::page, trie::link::Heat};

/// A sweep frees memory in pieces of this size.
const WINDOW_BYTES: u32 = 4 << 20;

/// The open segment files of one commit.
///
/// Whoever holds this can read every record of that commit. A later commit may remove a file's
/// name, but its bytes stay until the last handle closes.
#[derive(Clone)]
pub struct Files(Arc<Open>);

struct Open {
    /// Sorted by number.
    segments: Vec<(u32, Arc<dyn DiskFile>)>,
    /// Shared by all commits of a store, which never uses a location twice.
    cache: Arc<Cache>,
    /// Those of the segments that a commit may not have taken up yet.
    _seal: Seal,
}

impl Files {
    /// Reads from `segments`, which are sorted by number.
    pub fn new(segments: Vec<(u32, Arc<dyn DiskFile>)>, cache: Arc<Cache>) -> Arc<Self> {
        Self::pinning(segments, cache, Seal::default())
    }

    /// The same for spooled segments, which stay pinned for as long as any tree reads from them.
    pub fn pinning(segments: Vec<(u32, Arc<dyn DiskFile>)>, cache: Arc<Cache>, seal: Seal) -> Arc<Self> {
        Arc::new(Self(Arc::new(Open { segments, cache, _seal: seal })))
    }

    /// The same files, with nothing cached.
    pub fn uncached(&self) -> Arc<Self> {
        Self::new(self.0.segments.clone(), Cache::off())
    }

    /// Whether both are handles of one commit.
    pub fn is_same_commit(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The record at `location`, which must pass `check` unless it is cached.
    pub fn checked(
        &self,
        location: Location,
        heat: Heat,
        check: impl Fn(&[u8]) -> Result<()>,
    ) -> Result<Record> {
        if let Some(record) = self.0.cache.get(location) {
            return Ok(record);
        }
        let record = self.read(location)?;
        check(&record)?;
        if heat == Heat::Hot {
            self.0.cache.insert(location, record.clone());
        }
        Ok(record)
    }

    /// The store's checked records.
    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    /// Reads bytes, unchecked, if that needs no wait for the device. Otherwise the device starts reading.
    pub fn read_at_once(&self, location: Location) -> Result<Option<Record>> {
        let (file, mut record) = (self.file(location)?, blank(location));
        Ok(file.read_if_cached(location.offset.into(), Arc::make_mut(&mut record)).then_some(record))
    }

    /// Reads bytes from disk, unchecked.
    pub fn read(&self, location: Location) -> Result<Record> {
        let mut record = blank(location);
        match self.file(location)?.read_at(location.offset.into(), Arc::make_mut(&mut record)) {
            Ok(()) => Ok(record),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(damaged(location, "is cut short"))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Tells that a sweep has reached `location`. Now and then that frees the memory which holds the
    /// bytes well behind it, for the coming ones to be read into.
    pub fn sweep_past(&self, location: Location) -> Result<()> {
        let window = (location.offset + location.size) / WINDOW_BYTES;
        if window >= 2 && window != location.offset / WINDOW_BYTES {
            self.file(location)?.uncache(((window - 2) * WINDOW_BYTES).into(), WINDOW_BYTES.into());
        }
        Ok(())
    }

    /// The file that has a record.
    pub fn file(&self, location: Location) -> Result<&Arc<dyn DiskFile>> {
        let index = self.0.segments.binary_search_by_key(&location.segment, |(number, _)| *number);
        index
            .map(|index| &self.0.segments[index].1)
            .map_err(|_| damaged(location, "is in no file of this commit"))
    }
}

fn blank(location: Location) -> Record {
    std::iter::repeat_n(0, location.size as usize).collect()
}

/// Checks the bytes that were read from a branch's location.
pub fn check_branch(location: Location, hash: &Hash, record: &[u8]) -> Result<()> {
    matches(location, record::is_branch(record, hash))
}

/// The page that `patch` makes of the bytes that were read from `location`, if they are intact.
pub fn checked_page<'a>(
    location: Location,
    patch: &[u8],
    hash: &Hash,
    base: &'a [u8],
) -> Result<Cow<'a, [u8]>> {
    matches(location, patch::fits(patch, base))?;
    let page = patched(location, patch, base)?;
    matches(location, page::hash(&page) == *hash).map(|()| page)
}

/// The same for several pages, given each one's location, patch, hash and base.
pub fn check_pages<'a>(pages: &[(Location, &[u8], &Hash, &'a [u8])]) -> Result<Vec<Cow<'a, [u8]>>> {
    let patched = pages.iter().map(|&(location, patch, _, base)| {
        matches(location, patch::fits(patch, base)).and_then(|()| patched(location, patch, base))
    });
    let patched = patched.collect::<Result<Vec<_>>>()?;
    let hashes = page::hash_all(&Vec::from_iter(patched.iter().map(|page| &**page)));
    pages
        .iter()
        .zip(hashes)
        .try_for_each(|((location, _, wanted, _), hash)| matches(*location, **wanted == hash))?;
    Ok(patched)
}

/// The page that `patch` makes of a checked base.
pub fn patched<'a>(location: Location, patch: &[u8], base: &'a [u8]) -> Result<Cow<'a, [u8]>> {
    patch::apply(patch, base).ok_or_else(|| damaged(location, "does not fit its patch"))
}

fn matches(location: Location, is_intact: bool) -> Result<()> {
    is_intact.then_some(()).ok_or_else(|| damaged(location, "does not match its hash"))
}

fn damaged(location: Location, problem: &str) -> Fault {
    Fault::Damaged(format!(
        "the record at byte {} of {} {problem}",
        location.offset,
        file_name(location.segment)
    ))
}
