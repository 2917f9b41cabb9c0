//! Writing records ahead of the commit that may use them.
//!
//! A spool appends to segments of its own, beside the commits and without their lock. Such a segment enters
//! the manifest with the first commit that uses a record of it. Until then a crash removes it, unless
//! it was [saved](super::saved). It is [pinned](super::pins), and so is a segment of the store's own whose pages a spooled record
//! has patches for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak, atomic::Ordering::SeqCst},
};

use crc32fast::Hasher;
use parking_lot::Mutex;

use super::{
    Shared, Store,
    cache::Cache,
    commit::{Placed, settle_all},
    files::Files,
    pins::{BEING_WRITTEN, SPOILED, Seal, Spooled},
    record::Location,
    segment::{self, Segment, Segments},
};
use crate::{DiskFile, Excerpt, Result, Tree};

/// The kernel may keep all pages of a store up to this size in memory.
pub const CACHED_STORE_BYTES: u64 = 6 << 30;

/// Writes excerpts to a store's folder. Dropping it, and all that it wrote, frees what no commit has used.
pub struct Spool {
    store: Store,
    /// The segments that it appends to, and those that wait for a sync.
    open: Segments,
    pins: BTreeMap<u32, Arc<Spooled>>,
    /// The segments of entries that wait for a sync, and where their new bytes start.
    bulk: Vec<(u32, u32)>,
    made: Vec<Weak<Spooled>>,
    /// Where the branches go that edits have made.
    cache: Arc<Cache>,
}

/// Writes the versions of one growing tree beside the latest commit, which stays as it is. A crash loses them.
pub struct Beside {
    spool: Spool,
    /// The version that was written last, and every segment that it may use.
    written: Excerpt,
    seal: Seal,
}

impl Store {
    /// Starts writing ahead of the commits.
    pub fn spool(&self) -> Result<Spool> {
        if self.shared.lock.is_none() {
            return Err(super::read_only());
        }
        let (open, pins, bulk, made) = Default::default();
        Ok(Spool { store: self.clone(), open, pins, bulk, made, cache: Cache::off() })
    }

    /// Frees the cached branches that were staged and never adopted.
    pub(super) fn forget_staged_branches(&self) {
        if self.shared.staged_cache.lock().take().is_some() {
            let used = self.shared.latest.read().manifest.segments.clone();
            self.shared.cache.retain(|number| used.contains_key(&number));
        }
    }

    /// Starts a tree beside the latest commit, from that commit's items.
    pub fn beside(&self) -> Result<Beside> {
        let written = self.write(|segments| {
            let borrowed = segments.all.iter().map(|(&number, it)| (number, it.file.clone())).collect();
            Ok(Excerpt { tree: self.latest().0, spans: Default::default(), borrowed })
        })?;
        Ok(Beside { spool: self.spool()?, written, seal: Seal::default() })
    }
}

impl Beside {
    /// The version that was written last.
    pub fn tree(&self) -> &Tree {
        &self.written.tree
    }

    /// The store whose folder it writes to.
    pub fn store(&self) -> &Store {
        &self.spool.store
    }

    /// Writes a descendant of [`Self::tree`], which frees its memory. The store can then commit it cheaply.
    pub fn write(&mut self, tree: &Tree) -> Result<()> {
        self.written.tree = tree.clone();
        (_, self.seal) = self.spool.write_after(&self.written, &self.seal, self.store().live_bytes())?;
        self.spool.sync()
    }
}

impl Spool {
    /// Says whether the excerpts that it writes from now on will soon be edited again. The branches that edits make of them then
    /// stay in memory, as far as the ledger's leave room.
    pub fn cache_branches(&mut self, is_wanted: bool) {
        let Shared { cache, staged_cache, .. } = &*self.store.shared;
        let staged = || staged_cache.lock().get_or_insert_with(|| cache.for_stager()).clone();
        self.cache = if is_wanted { staged() } else { Cache::off() };
    }

    /// Writes an excerpt's records, which frees their memory. No tree that is to be committed may take
    /// them before [`Self::sync`]. `store_bytes` sizes the files. Gives the bytes written.
    ///
    /// After a failure of either, the spool must be dropped.
    pub fn write(&mut self, excerpt: &Excerpt, store_bytes: u64) -> Result<(u64, Seal)> {
        self.write_after(excerpt, &Seal::default(), store_bytes)
    }

    /// The same for a later version of an excerpt that was written with the `earlier` seal.
    pub fn write_after(
        &mut self,
        excerpt: &Excerpt,
        earlier: &Seal,
        store_bytes: u64,
    ) -> Result<(u64, Seal)> {
        let (store, before) = (&self.store, self.open.size());
        let placed = store.place_new_records(&mut self.open, &excerpt.tree, segment::full_size(store_bytes));
        self.register();
        let Placed { plan, mut bulk, .. } = placed?;
        bulk.retain(|_| store_bytes > CACHED_STORE_BYTES);
        let runs = plan.chunk_by(|(a, _), (b, _)| a.segment == b.segment);
        let numbers = BTreeSet::from_iter(runs.map(|run| run[0].0.segment));
        let mut seal = Seal(numbers.iter().map(|number| self.pins[number].clone()).collect());
        seal.check()?;
        seal.0.iter().for_each(|spooled| spooled.set_version(BEING_WRITTEN));
        let runs = Mutex::new(BTreeMap::new());
        let sum = |start: Location, bytes: &[u8]| {
            let mut hasher = Hasher::new();
            hasher.update(bytes);
            let run = (Location { size: bytes.len() as u32, ..start }, hasher.clone().finalize());
            let (file, is_bulk) = (&self.open.all[&start.segment].file, bulk.contains(&start.segment));
            self.store.shared.unsynced.lock().note_staged(file, run, is_bulk);
            runs.lock().insert((start.segment, start.offset), (bytes.len() as u32, hasher));
        };
        // No commit takes out what an edit has left of the earlier version.
        let replaced = plan.iter().filter_map(|(_, slot)| slot.replaces);
        replaced.for_each(|address| drop(self.cache.remove(address)));
        let written = self.open.write(
            &plan,
            &[],
            |few| self.store.expect(few),
            |slot, buffer| slot.put(buffer, &self.cache),
            sum,
        );
        let runs = runs.into_inner();
        for spooled in &seal.0 {
            let own = runs.range((spooled.number, 0)..=(spooled.number, u32::MAX)).map(|(_, run)| run);
            spooled.set_version(spooled.grow(own).ok().filter(|_| written.is_ok()).unwrap_or(SPOILED));
        }
        written?;
        self.bulk.extend(bulk.into_iter().map(|number| (number, self.open.all[&number].synced)));
        seal.include(earlier);
        let missing = excerpt.borrowed.iter().filter(|(number, _)| seal.find(**number).is_err());
        let borrowed = Seal(missing.map(|(&number, file)| self.borrow(number, file)).collect());
        seal.include(&borrowed);
        let segments = seal.0.iter().map(|spooled| (spooled.number, spooled.file.clone())).collect();
        settle_all(plan, &Files::pinning(segments, self.cache.clone(), seal.clone(), self.store.weak()));
        Ok((self.open.size() - before, seal))
    }

    /// Waits until the device has taken all that was written, so that no commit queues behind it, and lets commits use it.
    pub fn sync(&mut self) -> Result<()> {
        self.open.drain()?;
        for (number, segment) in &self.open.all {
            self.pins[number].synced.store(segment.synced, SeqCst);
        }
        // As in a commit, swept entries must not push the headers out of memory.
        for (number, start) in self.bulk.drain(..) {
            let (segment, start) = (&self.open.all[&number], start - start % segment::RUN_BYTES);
            segment.file.uncache(start.into(), (segment.synced - start).into());
        }
        let Segments { all, heads, .. } = &mut self.open;
        all.retain(|number, _| heads.values().any(|head| head == number));
        self.pins.retain(|number, _| all.contains_key(number));
        Ok(())
    }

    /// Checks that no segment of this spool that is still pinned was changed or removed.
    pub fn check(&mut self) -> Result<()> {
        self.made.retain(|spooled| spooled.strong_count() > 1);
        Seal(self.made.iter().filter_map(Weak::upgrade).collect()).check()
    }

    /// The space left on the device.
    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.store.shared.disk.free_bytes()?)
    }

    /// Tells the store of new files, so that it removes them whatever happens here.
    fn register(&mut self) {
        for (number, Segment { file, has_only_branches, .. }) in self.open.all.clone() {
            if !self.pins.contains_key(&number) {
                let spooled = self.pin(number, file, has_only_branches, false);
                self.pins.insert(number, spooled);
            }
        }
    }

    fn borrow(&mut self, number: u32, file: &Arc<dyn DiskFile>) -> Arc<Spooled> {
        // One that only the store holds is about to be let go.
        let mut held =
            self.made.iter().rev().filter(|spooled| spooled.strong_count() > 1).filter_map(Weak::upgrade);
        held.find(|spooled| spooled.number == number)
            .unwrap_or_else(|| self.pin(number, file.clone(), false, true))
    }

    fn pin(
        &mut self,
        number: u32,
        file: Arc<dyn DiskFile>,
        has_only_branches: bool,
        is_borrowed: bool,
    ) -> Arc<Spooled> {
        let spooled = self.store.pin(number, file, has_only_branches, is_borrowed);
        self.made.push(Arc::downgrade(&spooled));
        spooled
    }
}
