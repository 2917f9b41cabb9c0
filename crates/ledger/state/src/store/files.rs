//! Reading records.

use std::{
    borrow::Cow,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use stepwise_types::Hash;

use super::{
    Shared,
    cache::Cache,
    delta, index, patch,
    pins::Seal,
    record::{self, Address, Location, Record},
    segment::file_name,
};
use crate::{
    DiskFile, Fault, Result, Unreadable,
    trie::{
        Trie,
        link::{Heat, Link},
    },
};

/// A sweep frees memory in pieces of this size.
const WINDOW_BYTES: u32 = 4 << 20;

/// Branch records with no more than this between them are read together.
const GAP_BYTES: u32 = 4 << 10;

const MISMATCH: &str = "does not match its hash";

/// The open segment files of one commit.
///
/// Whoever holds this can read every record of that commit. A later commit may remove a file's
/// name, but its bytes stay until the last handle closes.
#[derive(Clone)]
pub struct Files(Arc<Open>);

/// Segments, sorted by number.
type Opened = Vec<(u32, Arc<dyn DiskFile>)>;

struct Open {
    segments: Opened,
    /// Shared by all commits of a store, which never uses a location twice.
    cache: Arc<Cache>,
    /// Those of the segments that a commit may not have taken up yet.
    seal: Seal,
    /// It knows whether damage is the state's.
    store: Weak<Shared>,
    /// Whether a later commit has been made.
    is_past: AtomicBool,
}

impl Files {
    /// Reads from `segments`, which are sorted by number.
    pub(super) fn new(segments: Opened, cache: Arc<Cache>, store: Weak<Shared>) -> Arc<Self> {
        let (seal, is_past) = Default::default();
        Arc::new(Self(Arc::new(Open { segments, cache, seal, store, is_past })))
    }

    /// The same for spooled segments, which stay pinned for as long as any tree reads from them.
    pub(super) fn pinning(segments: Opened, cache: Arc<Cache>, seal: Seal, store: Weak<Shared>) -> Arc<Self> {
        Arc::new(Self(Arc::new(Open { segments, cache, seal, store, is_past: false.into() })))
    }

    /// The same files, with nothing cached.
    pub fn uncached(&self) -> Arc<Self> {
        Self::new(self.0.segments.clone(), Cache::off(), self.0.store.clone())
    }

    /// The same files, with all that the store caches for its ledger.
    pub fn cached(&self) -> Arc<Self> {
        let Open { segments, seal, store, .. } = &*self.0;
        let cache = store.upgrade().map_or_else(Cache::off, |store| store.cache.clone());
        Self::pinning(segments.clone(), cache, seal.clone(), store.clone())
    }

    /// Notes that a later commit has been made. What is read from this one is then no longer cached: it would be mostly what
    /// that commit has replaced, and nothing would ever take it out again.
    pub fn supersede(&self) {
        self.0.is_past.store(true, Relaxed);
    }

    /// Whether that has happened.
    #[inline]
    pub fn is_past(&self) -> bool {
        self.0.is_past.load(Relaxed)
    }

    /// The numbers of the segments.
    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.0.segments.iter().map(|(number, _)| *number)
    }

    /// Whether both are handles of one commit.
    pub fn is_same_commit(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The bytes of the branch whose hash is `hash`, and whether they are cached.
    pub fn branch(&self, address: Address, hash: &Hash, heat: Heat) -> Result<(Record, bool)> {
        if let Some(bytes) = self.0.cache.get(address) {
            return Ok((bytes, true));
        }
        let (record, base) =
            (self.read(address.location)?, address.base.map(|base| self.read(base)).transpose()?);
        Ok((self.take_branch(address, hash, heat, record, base)?, heat == Heat::Hot))
    }

    /// Reads and indexes a branch if that needs no wait for the device. Otherwise the device starts reading.
    pub fn branch_at_once(&self, address: Address, hash: &Hash) -> Result<Option<Record>> {
        let read = |location| {
            let mut record = blank(location);
            self.read_at_once(location, Arc::make_mut(&mut record)).map(|is_read| is_read.then_some(record))
        };
        match (read(address.location)?, address.base.map(read).transpose()?) {
            (None, _) | (_, Some(None)) => Ok(None),
            (Some(record), base) => {
                self.take_branch(address, hash, Heat::Hot, record, base.flatten()).map(Some)
            }
        }
    }

    /// Checks the records that were read from a branch's address, and caches the branch if it is hot. The
    /// result is indexed if it is hot or has a base.
    fn take_branch(
        &self,
        address: Address,
        hash: &Hash,
        heat: Heat,
        record: Record,
        base: Option<Record>,
    ) -> Result<Record> {
        let bytes = match base {
            Some(base) => {
                let (whole, changed) = self.checked_delta(address, hash, &record, &base)?;
                index::indexed(&whole, &changed)
            }
            None => {
                self.matches(address.location, record::is_branch(&record, hash))?;
                if heat == Heat::Hot { index::indexed(&record, &[]) } else { record }
            }
        };
        if heat == Heat::Hot && !self.is_past() {
            self.0.cache.insert(address, bytes.clone());
        }
        Ok(bytes)
    }

    /// Shows `visit` the checked record of each branch, past the cache. Neighbours on disk are read together.
    pub fn branches(&self, wanted: &[(Address, &Hash)], mut visit: impl FnMut(&[u8])) -> Result<()> {
        let whole = |(address, _): &(Address, _)| address.base.unwrap_or(address.location);
        for run in wanted.chunk_by(|a, b| whole(a).is_shortly_before(whole(b), GAP_BYTES)) {
            let all = whole(&run[0]).through(whole(&run[run.len() - 1]));
            let bytes = self.read(all)?;
            for branch @ &(address, hash) in run {
                let record = &bytes[whole(branch).within(all).expect("it is in its run")];
                if address.base.is_some() {
                    visit(&self.checked_delta(address, hash, &self.read(address.location)?, record)?.0);
                } else {
                    self.matches(address.location, record::is_branch(record, hash))?;
                    visit(record);
                }
            }
        }
        Ok(())
    }

    /// The store's checked records.
    pub fn cache(&self) -> &Cache {
        &self.0.cache
    }

    /// Reads bytes, unchecked, if that needs no wait for the device. Otherwise the device starts reading.
    pub fn read_at_once(&self, location: Location, out: &mut [u8]) -> Result<bool> {
        Ok(self.file(location)?.read_if_cached(location.offset.into(), out))
    }

    /// Reads bytes from disk, unchecked.
    pub fn read(&self, location: Location) -> Result<Record> {
        let mut record = blank(location);
        self.read_into(location, Arc::make_mut(&mut record)).map(|()| record)
    }

    /// The same into a buffer of their length.
    pub fn read_into(&self, location: Location, out: &mut [u8]) -> Result<()> {
        match self.file(location)?.read_at(location.offset.into(), out) {
            Ok(()) => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self.damaged(location, "is cut short"))
            }
            Err(error) if Unreadable::is(&error) => Err(self.blame(location, error.into())),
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
            .map_err(|_| self.damaged(location, "is in no file of this commit"))
    }

    /// The record that a branch's delta makes of its base, if they are intact, and the positions that it changes.
    fn checked_delta(
        &self,
        address: Address,
        hash: &Hash,
        delta: &[u8],
        base: &[u8],
    ) -> Result<(Vec<u8>, Vec<usize>)> {
        delta::apply(delta, base).filter(|(whole, _)| record::is_branch(whole, hash)).ok_or_else(|| {
            let base @ Location { segment, offset, .. } = address.base.unwrap_or_default();
            let problem =
                format!("and its base at byte {offset} of {} do not match their hash", file_name(segment));
            self.blame(base, self.damaged(address.location, &problem))
        })
    }

    /// The leaf that `patch` makes of the bytes that were read from `location`, if they are intact.
    pub fn checked_leaf<'a>(
        &self,
        trie: Trie,
        location: Location,
        patch: &[u8],
        hash: &Hash,
        base: &'a [u8],
    ) -> Result<Cow<'a, [u8]>> {
        self.check_base(location, patch, base)?;
        let page = self.patched(location, patch, base)?;
        self.matches(location, trie.hash_leaves(&[&page]) == [*hash]).map(|()| page)
    }

    /// Checks that the bytes that were read from `location` are those that `patch` was made for.
    pub fn check_base(&self, location: Location, patch: &[u8], base: &[u8]) -> Result<()> {
        self.matches(location, patch::fits(patch, base))
    }

    /// The page that `patch` makes of a checked base. An empty patch changes nothing.
    pub fn patched<'a>(&self, location: Location, patch: &[u8], base: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        if patch.is_empty() {
            return Ok(base.into());
        }
        let mut page = Vec::with_capacity(base.len() + patch.len());
        self.patch_into(location, patch, base, &mut page).map(|()| page.into())
    }

    /// Appends the page that a patch makes of a checked base.
    pub fn patch_into(&self, location: Location, patch: &[u8], base: &[u8], out: &mut Vec<u8>) -> Result<()> {
        patch::apply(patch, base, out).ok_or_else(|| self.damaged(location, "does not fit its patch"))
    }

    fn matches(&self, location: Location, is_intact: bool) -> Result<()> {
        is_intact.then_some(()).ok_or_else(|| self.damaged(location, MISMATCH))
    }

    #[cold]
    fn damaged(&self, location: Location, problem: &str) -> Fault {
        self.blame(location, damage(location, problem))
    }

    fn blame(&self, location: Location, damage: Fault) -> Fault {
        match self.0.store.upgrade() {
            Some(store) => store.blame(location, self.0.seal.has_spooled(location.segment), damage),
            None => damage,
        }
    }
}

fn blank(location: Location) -> Record {
    std::iter::repeat_n(0, location.size as usize).collect()
}

/// Checks several leaves against the hashes in their links.
pub fn check_hashes<'a>(trie: Trie, pages: impl Iterator<Item = (&'a Link, &'a [u8])> + Clone) -> Result<()> {
    let hashes = trie.hash_leaves(&Vec::from_iter(pages.clone().map(|(_, page)| page)));
    pages.zip(hashes).try_for_each(|((link, _), hash)| matches(link, link.summary.hash == hash))
}

/// Fails unless the record that was read for `link` is intact.
#[inline]
pub fn matches(link: &Link, is_intact: bool) -> Result<()> {
    is_intact.then_some(()).ok_or_else(|| match link.stored() {
        Some(stored) => stored.files.damaged(stored.address.location, MISMATCH),
        None => damage(Location::default(), MISMATCH),
    })
}

fn damage(location: Location, problem: &str) -> Fault {
    Fault::Damaged(format!(
        "the record at byte {} of {} {problem}",
        location.offset,
        file_name(location.segment)
    ))
}
