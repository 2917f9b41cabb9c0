//! Reading records.

use std::{borrow::Cow, io, sync::Arc};

use stepwise_types::Hash;

use super::{
    cache::Cache,
    patch,
    record::{self, Location, Record},
    segment::file_name,
};
use crate::{DiskFile, Fault, Result, format::page, trie::link::Heat};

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
}

impl Files {
    /// Reads from `segments`, which are sorted by number.
    pub fn new(segments: Vec<(u32, Arc<dyn DiskFile>)>, cache: Arc<Cache>) -> Arc<Self> {
        Arc::new(Self(Arc::new(Open { segments, cache })))
    }

    /// The same files, with nothing cached.
    pub fn uncached(&self) -> Arc<Self> {
        Self::new(self.0.segments.clone(), Arc::default())
    }

    /// Whether both are handles of one commit.
    pub fn is_same_commit(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The checked base of a page. Bulk work would nearly always miss the cache, so it does not look there.
    pub fn base(&self, location: Location, patch: &[u8], hash: &Hash, heat: Heat) -> Result<Record> {
        let cached = (heat == Heat::Hot).then(|| self.0.cache.get(location)).flatten();
        let check = |base: &[u8]| checked_page(location, patch, hash, base).map(drop);
        cached.map_or_else(|| self.load(location, heat, check), Ok)
    }

    /// A checked branch record.
    pub fn branch(&self, location: Location, hash: &Hash, heat: Heat) -> Result<Record> {
        let cached = self.0.cache.get(location);
        cached.map_or_else(
            || self.load(location, heat, |bytes| matches(location, record::is_branch(bytes, hash))),
            Ok,
        )
    }

    fn load(&self, location: Location, heat: Heat, check: impl Fn(&[u8]) -> Result<()>) -> Result<Record> {
        let record = self.read(location)?;
        check(&record)?;
        if heat == Heat::Hot {
            self.0.cache.insert(location, record.clone());
        }
        Ok(record)
    }

    /// Reads bytes from disk, unchecked.
    pub fn read(&self, location: Location) -> Result<Record> {
        let Ok(index) = self.0.segments.binary_search_by_key(&location.segment, |(number, _)| *number) else {
            return Err(damaged(location, "is in no file of this commit"));
        };
        let mut record: Record = std::iter::repeat_n(0, location.size as usize).collect();
        let bytes = Arc::get_mut(&mut record).expect("it is new");
        match self.0.segments[index].1.read_at(location.offset.into(), bytes) {
            Ok(()) => Ok(record),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(damaged(location, "is cut short"))
            }
            Err(error) => Err(error.into()),
        }
    }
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
