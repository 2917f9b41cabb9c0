//! The segments that a [spool](super::spool) has made or borrowed, and whether they are still as they were.
//!
//! While anything outside the store holds such a segment, it is *pinned*: the store neither removes nor cleans it.

use super::{
    Store,
    manifest::Manifest,
    owners::Lease,
    segment::{self, Segment, Segments, Usage},
};
use crate::{DiskFile, Fault, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use crc32fast::Hasher;
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst},
        mpsc,
    },
};

/// Stands for a segment's version while the spool writes to it.
pub(super) const BEING_WRITTEN: u64 = u64::MAX;

/// Stands for the version of a segment that is known to be damaged.
pub(super) const SPOILED: u64 = u64::MAX - 1;

/// Stands for the version of a borrowed segment while the latest commit uses it, since the store may append to it.
const IN_USE: u64 = u64::MAX - 2;

/// A segment is read for its checksum in pieces of this size.
const READ_BYTES: u32 = 256 << 10;

/// One segment that a spool has made or borrowed.
pub(super) struct Spooled {
    pub(super) number: u32,
    pub(super) file: Arc<dyn DiskFile>,
    has_only_branches: bool,
    /// Whether it is the store's, which may go on appending to it.
    is_borrowed: bool,
    pub(super) synced: AtomicU32,
    /// The file's version after the spool's last write, or when the last commit that used a borrowed one was replaced.
    version: AtomicU64,
    /// What the spool has written to it.
    written: Mutex<Content>,
    /// Whether a check has found that something else changed or removed the file.
    was_changed: AtomicBool,
    /// Whether a commit has used it.
    was_adopted: AtomicBool,
    /// Keeps its name, if a commit that was under way when it was pinned gives it up.
    _lease: Lease,
}

/// The first bytes of a file.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Content {
    size: u32,
    checksum: u32,
}

/// What a spool has made of a segment, for a later process.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Written {
    content: Content,
    version: u64,
    has_only_branches: bool,
}

/// Pins spooled segments, and tells whether they are still as they were written.
#[derive(Clone, Default)]
pub struct Seal(pub(super) Vec<Arc<Spooled>>);

/// The store's list of spooled segments. A spool takes none of its locks.
pub struct Register {
    sender: mpsc::Sender<Arc<Spooled>>,
    receiver: Mutex<mpsc::Receiver<Arc<Spooled>>>,
    known: Mutex<Vec<Arc<Spooled>>>,
}

/// The spooled segments that were pinned when a commit began.
pub struct Pinned {
    held: BTreeMap<u32, Arc<Spooled>>,
    /// Those that nothing holds any more. They go only once the commit is written.
    abandoned: Vec<Arc<Spooled>>,
}

impl Store {
    /// Pins a segment that an earlier process has borrowed, or has `written`.
    pub(super) fn pin_saved(
        &self,
        number: u32,
        file: &Arc<dyn DiskFile>,
        size: u32,
        written: Option<&Written>,
    ) -> Seal {
        let spooled =
            self.pin(number, file.clone(), written.is_some_and(|it| it.has_only_branches), written.is_none());
        spooled.synced.store(size, SeqCst);
        spooled.was_adopted.store(self.shared.unsynced.lock().owners.is_in_last_checkpoint(number), SeqCst);
        if let Some(Written { content, .. }) = written {
            *spooled.written.lock() = *content;
            spooled.set_version(file.version().unwrap_or(SPOILED));
        }
        Seal(vec![spooled])
    }

    pub(super) fn pin(
        &self,
        number: u32,
        file: Arc<dyn DiskFile>,
        has_only_branches: bool,
        is_borrowed: bool,
    ) -> Arc<Spooled> {
        let version = match self.shared.unsynced.lock().owners.unused(number) {
            _ if !is_borrowed => BEING_WRITTEN,
            Some(unused) => unused.version.unwrap_or(SPOILED),
            None => IN_USE,
        };
        let (synced, version) = (AtomicU32::new(0), AtomicU64::new(version));
        let (written, was_changed, was_adopted) = Default::default();
        let _lease = self.shared.unsynced.lock().owners.lease(BTreeSet::from([number]));
        let spooled = Arc::new(Spooled {
            number,
            file,
            has_only_branches,
            is_borrowed,
            synced,
            version,
            written,
            was_changed,
            was_adopted,
            _lease,
        });
        self.shared.spooled.sender.send(spooled.clone()).expect("the store has the receiver");
        spooled
    }

    /// The names of the files that a spool has made, and that no commit has used.
    pub fn staged_files(&self) -> Vec<String> {
        let known = self.shared.spooled.known();
        known.iter().filter(|it| it.is_only_staged()).map(|it| segment::file_name(it.number)).collect()
    }

    /// Whether something else has changed or removed a staged file that a fork may use.
    pub fn has_lost_staged_file(&self) -> bool {
        let known = self.shared.spooled.known().clone();
        known.iter().any(|spooled| spooled.check().is_err() && spooled.was_changed.load(SeqCst))
    }
}

impl Seal {
    /// Fails if anyone but the spool has changed one of the files, or cut or removed it. A file with a new
    /// version is read to tell. Damage that the file system does not see is found by the next checkpoint.
    pub fn check(&self) -> Result<()> {
        self.0.iter().try_for_each(|spooled| spooled.check())
    }

    /// Makes every later check fail.
    pub fn spoil(&self) {
        self.0.iter().for_each(|spooled| spooled.set_version(SPOILED));
    }

    /// Adds the segments of another seal.
    pub fn include(&mut self, other: &Self) {
        for spooled in &other.0 {
            if let Err(place) = self.find(spooled.number) {
                self.0.insert(place, spooled.clone());
            }
        }
    }

    /// The size of those that a spool has made.
    pub fn bytes(&self) -> u64 {
        self.0.iter().filter(|it| !it.is_borrowed).map(|it| u64::from(it.synced.load(SeqCst))).sum()
    }

    /// Takes out of the page cache those that a spool has made and synced, apart from their branches.
    pub fn uncache(&self) {
        for spooled in self.0.iter().filter(|it| !it.is_borrowed && !it.has_only_branches) {
            spooled.file.uncache(0, spooled.synced.load(SeqCst).into());
        }
    }

    pub(super) fn numbers(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|spooled| spooled.number)
    }

    /// Whether it has this segment, and a spool has made that.
    pub(super) fn has_spooled(&self, number: u32) -> bool {
        self.find(number).is_ok_and(|place| !self.0[place].is_borrowed)
    }

    /// What a spool has made of one of them, unless that is borrowed.
    pub(super) fn written(&self, number: u32) -> Option<Written> {
        let spooled = self.find(number).ok().map(|place| &self.0[place]).filter(|it| !it.is_borrowed)?;
        let (content, version) = (*spooled.written.lock(), spooled.version.load(SeqCst));
        Some(Written { content, version, has_only_branches: spooled.has_only_branches })
    }

    /// [`Self::spoil`] for the chosen ones among those that a spool has made.
    pub(super) fn spoil_spooled(&self, is_chosen: impl Fn(u32) -> bool) {
        self.0
            .iter()
            .filter(|it| !it.is_borrowed && is_chosen(it.number))
            .for_each(|it| it.set_version(SPOILED));
    }

    /// They are sorted.
    pub(super) fn find(&self, number: u32) -> std::result::Result<usize, usize> {
        self.0.binary_search_by_key(&number, |spooled| spooled.number)
    }
}

impl Written {
    /// Whether `file` has this content. It reads one that was written to since, and cuts off what was added.
    pub fn is_in(&self, file: &dyn DiskFile) -> bool {
        let size = u64::from(self.content.size);
        file.version().is_ok_and(|version| version == self.version)
            || Content::of(file, self.content.size).is_ok_and(|found| found == self.content)
                && file.truncate(size).is_ok()
    }
}

impl Spooled {
    pub(super) fn set_version(&self, version: u64) {
        let _ = self.version.fetch_update(SeqCst, SeqCst, |old| (old != SPOILED).then_some(version));
    }

    /// Takes in the length and checksum of each run that the spool has just appended, and gives the file's version.
    pub(super) fn grow<'a>(&self, runs: impl Iterator<Item = &'a (u32, Hasher)>) -> io::Result<u64> {
        let (mut written, version) = (self.written.lock(), self.file.version()?);
        for (size, run) in runs {
            let mut hasher = Hasher::new_with_initial(written.checksum);
            hasher.combine(run);
            *written = Content { size: written.size + size, checksum: hasher.finalize() };
        }
        Ok(version)
    }

    fn is_only_staged(&self) -> bool {
        !self.is_borrowed && !self.was_adopted.load(SeqCst)
    }

    /// Gives the bytes that it had.
    fn empty(&self) -> io::Result<u64> {
        let size = self.file.size()?;
        self.file.truncate(0).map(|()| size)
    }

    fn lose(&self) {
        self.was_changed.store(true, SeqCst);
        self.set_version(SPOILED);
    }

    fn check(&self) -> Result<()> {
        let (before, now) = (self.version.load(SeqCst), self.file.version().ok());
        if before == BEING_WRITTEN || now.is_some_and(|now| now == before || before == IN_USE) {
            return Ok(());
        }
        // A backup or a scanner may have touched the file. Under the lock, it is read only once.
        let written = self.written.lock();
        if let Some(now) = now.filter(|_| before != SPOILED && self.version.load(SeqCst) == before)
            && self.file.size().is_ok_and(|size| size == u64::from(written.size))
            && Content::of(&*self.file, written.size).is_ok_and(|found| found == *written)
            && self.version.compare_exchange(before, now, SeqCst, SeqCst).is_ok()
        {
            return Ok(());
        }
        // The spool may have written meanwhile, or another check has ended.
        if ![before, SPOILED].contains(&self.version.load(SeqCst)) {
            return Ok(());
        }
        self.was_changed.fetch_or(before != SPOILED, SeqCst);
        self.set_version(SPOILED);
        Err(Fault::Unstaged(segment::file_name(self.number)))
    }
}

impl Content {
    /// Reads the first `size` bytes of `file`.
    fn of(file: &dyn DiskFile, size: u32) -> io::Result<Self> {
        let (mut hasher, mut buffer) = (Hasher::new(), vec![0; size.min(READ_BYTES) as usize]);
        for offset in (0..size).step_by(READ_BYTES as usize) {
            let bytes = &mut buffer[..(size - offset).min(READ_BYTES) as usize];
            file.read_at(offset.into(), bytes)?;
            hasher.update(bytes);
        }
        Ok(Self { size, checksum: hasher.finalize() })
    }
}

impl Default for Register {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender, receiver: Mutex::new(receiver), known: Mutex::default() }
    }
}

impl Register {
    fn known(&self) -> MutexGuard<'_, Vec<Arc<Spooled>>> {
        let mut known = self.known.lock();
        known.extend(self.receiver.lock().try_iter());
        known
    }

    /// The spooled segments that are pinned, each with its file, its synced size and whether it has only branches.
    pub fn pinned_files(&self) -> Vec<(u32, Arc<dyn DiskFile>, u32, bool)> {
        let known = self.known();
        let pinned = known.iter().filter(|it| !it.is_borrowed && Arc::strong_count(it) > 1);
        pinned.map(|it| (it.number, it.file.clone(), it.synced.load(SeqCst), it.has_only_branches)).collect()
    }

    /// Notes which borrowed segments the latest commit uses. Nothing may change the others, which a later one can take back.
    pub fn watch_unused(&self, latest: &Manifest) {
        for spooled in self.known().iter().filter(|it| it.is_borrowed) {
            if latest.segments.contains_key(&spooled.number) {
                spooled.set_version(IN_USE);
            } else if spooled.version.load(SeqCst) == IN_USE {
                spooled.file.version().into_iter().for_each(|version| spooled.set_version(version));
            }
        }
    }

    /// The segments that a spool has made or borrowed, and that something still holds.
    pub fn pinned(&self) -> BTreeSet<u32> {
        self.known().iter().filter(|it| Arc::strong_count(it) > 1).map(|it| it.number).collect()
    }

    /// Makes every check of a segment fail.
    pub fn lose(&self, number: u32) {
        self.known().iter().filter(|it| it.number == number).for_each(|it| it.lose());
    }

    /// Empties the spooled files that nothing holds and no commit has used. The next commit removes them.
    pub fn empty_abandoned(&self) -> io::Result<()> {
        let is_abandoned = |it: &&Arc<Spooled>| Arc::strong_count(it) == 1 && it.is_only_staged();
        let abandoned = Vec::from_iter(self.known().iter().filter(is_abandoned).cloned());
        abandoned.iter().try_for_each(|it| {
            it.synced.store(0, SeqCst);
            it.empty().map(drop)
        })
    }

    /// Whether no spool has made or borrowed a segment that the store still has to deal with.
    pub fn is_empty(&self) -> bool {
        self.known().is_empty()
    }

    /// Adds the spooled segments to those of a commit, as far as they are synced. `take_back` gives the size of one that an
    /// earlier commit has given up, if it is still there.
    pub fn offer_to(&self, segments: &mut Segments, take_back: impl Fn(u32) -> Option<u32>) -> Pinned {
        let (mut known, mut abandoned) = (self.known(), Vec::new());
        known.retain(|spooled| {
            // In this order: once it is no longer pinned, it does not grow.
            let (is_pinned, size) = (Arc::strong_count(spooled) > 1, spooled.synced.load(SeqCst));
            let Spooled { number, file, has_only_branches, is_borrowed, .. } = &**spooled;
            if is_pinned
                && *is_borrowed
                && size == 0
                && let Some(size) = take_back(*number)
            {
                // No checkpoint knows any more what it has to sync of it.
                let usage = Usage { size, live: 0 };
                segments.all.insert(
                    *number,
                    Segment { file: file.clone(), usage, synced: 0, has_only_branches: false },
                );
            }
            // A borrowed one is missing while no commit uses it, or if it was removed before it was pinned.
            if *is_borrowed && (size == 0 || segments.all.contains_key(number)) {
                spooled
                    .synced
                    .store(segments.all.get(number).map_or(0, |segment| segment.usage.size), SeqCst);
                return is_pinned;
            }
            let segment = segments.all.entry(spooled.number).or_insert_with(|| Segment {
                file: file.clone(),
                usage: Usage::default(),
                synced: 0,
                has_only_branches: *has_only_branches,
            });
            (segment.usage.size, segment.synced) = (size, size);
            abandoned.extend((!is_pinned).then(|| spooled.clone()));
            is_pinned
        });
        Pinned { held: known.iter().map(|spooled| (spooled.number, spooled.clone())).collect(), abandoned }
    }
}

impl Pinned {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.abandoned.is_empty()
    }

    /// Whether the segment must stay as it is.
    pub fn contains(&self, number: u32) -> bool {
        self.held.contains_key(&number)
    }

    /// Notes that a commit takes up records of a segment, and refuses that if it was changed.
    pub fn adopt(&self, number: u32) -> Result<()> {
        let Some(spooled) = self.held.get(&number) else { return Ok(()) };
        spooled.was_adopted.store(true, SeqCst);
        spooled.check()
    }

    /// Empties spooled files that no commit has used, the latest first, until they have freed so many bytes. That frees
    /// them whoever holds them, and those find them changed.
    pub fn revoke(&self, mut bytes: u64) -> Result<()> {
        for spooled in self.abandoned.iter().chain(self.held.values().rev()).filter(|it| it.is_only_staged())
        {
            if bytes == 0 {
                break;
            }
            spooled.lose();
            bytes = bytes.saturating_sub(spooled.empty()?);
        }
        Ok(())
    }
}
