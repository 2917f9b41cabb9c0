//! Commits that wait for no sync, and the checkpoints that make them durable.
//!
//! Such a commit leaves the manifest and every segment that it names alone. It writes its own manifest to another file,
//! with a checksum of each run of bytes that has not been synced. Opening takes that commit if every checksum holds, as
//! after a kill or most power cuts, and otherwise the last checkpoint.

use super::{
    Shared, Store,
    copy::remove,
    losses,
    manifest::Manifest,
    open_segments,
    owners::{Owners, Unused, hash_of},
    record::Location,
    saved,
    segment::{self, Segment},
};
use crate::{Disk, DiskFile, Fault, Result, Unreadable};
use borsh::{BorshDeserialize, BorshSerialize};
use crc32fast::Hasher;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    ops::Range,
    sync::Arc,
};
use stepwise_types::{Hash, encode};

/// The file for the latest commit that may not be durable.
const LATEST: &str = "manifest.latest";

/// What it starts with, for a commit without tiles and for one with them.
const MAGIC: [&[u8]; 2] = [b"stepwise-latest-v1", b"stepwise-latest-v2"];

/// Some bytes of a segment, and their CRC-32.
pub type Run = (Location, u32);

/// What [`LATEST`] holds, between [`MAGIC`] and a hash.
#[derive(BorshSerialize, BorshDeserialize)]
struct Latest {
    /// The hashes of the durable manifests that it can follow: the last checkpoint's, and that of one under way.
    follows: Vec<Hash>,
    manifest: Manifest,
    runs: Vec<Run>,
}

/// What the next checkpoint has to do.
pub struct Unsynced {
    /// By segment, the file and what has been written to it, in order.
    written: BTreeMap<u32, (Arc<dyn DiskFile>, Vec<Run>)>,
    pub owners: Owners,
    /// The segments among `written` that a spool has filled, and whether they must stay out of memory.
    staged: BTreeMap<u32, bool>,
    /// The runs that a checkpoint has read, in spooled segments of which commits may have adopted only a part.
    pub checked: BTreeMap<u32, Vec<Run>>,
    latest: Option<Arc<dyn DiskFile>>,
    /// The manifest of the latest commit, unless a checkpoint has taken it.
    newest: Option<Manifest>,
    /// How the syncs of checkpoints have gone. It is held while one lasts.
    syncs: Arc<Mutex<Result<()>>>,
}

/// Bytes that were written ahead of the commit that uses them.
struct StagedRun {
    file: Arc<dyn DiskFile>,
    run: Run,
    is_bulk: bool,
}

impl StagedRun {
    /// Fails if they have changed since. The next start then finds the same, goes back to the last checkpoint, and
    /// runs the blocks again.
    fn check(&self, store: &Shared, buffer: &mut Vec<u8>) -> Result<()> {
        let (at, checksum) = self.run;
        buffer.resize(at.size as usize, 0);
        match self.file.read_at(at.offset.into(), buffer) {
            Err(error) if Unreadable::is(&error) || error.kind() == io::ErrorKind::UnexpectedEof => {
                return Err(store.lose(at.segment));
            }
            read => read?,
        }
        if self.is_bulk {
            self.file.uncache(at.offset.into(), at.size.into());
        }
        let is_whole = crc32fast::hash(buffer) == checksum;
        is_whole.then_some(()).ok_or_else(|| store.lose(at.segment))
    }
}

impl Unsynced {
    /// That of a store whose latest commit is durable.
    pub fn after(manifest: &Manifest) -> Self {
        let (written, staged, checked, latest, newest) = Default::default();
        let syncs = Arc::new(Mutex::new(Ok(())));
        Self { written, owners: Owners::after(manifest), staged, checked, latest, newest, syncs }
    }

    pub fn note(&mut self, file: &Arc<dyn DiskFile>, run: Run) {
        self.written.entry(run.0.segment).or_insert_with(|| (file.clone(), Vec::new())).1.push(run);
    }

    /// Notes a run that a commit may take up much later, so that its checkpoint has to read it again.
    pub fn note_staged(&mut self, file: &Arc<dyn DiskFile>, run: Run, is_bulk: bool) {
        self.note(file, run);
        self.staged.insert(run.0.segment, is_bulk);
    }

    fn staged_runs_of(&self, manifest: &Manifest) -> Vec<StagedRun> {
        let staged = |run: Run| {
            let is_bulk = *self.staged.get(&run.0.segment)?;
            Some(StagedRun { file: self.written[&run.0.segment].0.clone(), run, is_bulk })
        };
        self.runs_of(manifest).filter_map(staged).collect()
    }

    /// Whether a spool wrote this record, and a checkpoint has yet to read it again.
    pub fn has_yet_to_check(&self, record: Location) -> bool {
        let runs = self.written.get(&record.segment).filter(|_| self.staged.contains_key(&record.segment));
        runs.is_some_and(|(_, runs)| {
            runs.iter().any(|(at, _)| (at.offset..at.offset + at.size).contains(&record.offset))
        })
    }

    /// Has the next checkpoint read these bytes of a spooled segment once more, since a commit adopts from them.
    pub fn check_again(&mut self, number: u32, file: &Arc<dyn DiskFile>, bytes: Range<u32>) {
        let Some(runs) = self.checked.get_mut(&number) else { return };
        let overlaps = |(at, _): &mut Run| at.offset < bytes.end && bytes.start < at.offset + at.size;
        for run in Vec::from_iter(runs.extract_if(.., overlaps)) {
            self.note(file, run);
            self.staged.entry(number).or_default();
        }
    }

    /// Forgets what a checkpoint has made durable, but for the staged runs that later commits may adopt from.
    fn end_checkpoint(&mut self, manifest: &Manifest, pinned: &BTreeSet<u32>) {
        let Self { written, staged, checked, owners, .. } = self;
        owners.end_checkpoint();
        written.retain(|number, (_, runs)| {
            let durable = Vec::from_iter(runs.extract_if(.., |run| is_within(run, manifest)));
            if staged.contains_key(number) && !durable.is_empty() {
                checked.entry(*number).or_default().extend(durable);
            }
            !runs.is_empty()
        });
        staged.retain(|number, _| written.contains_key(number));
        checked.retain(|number, _| pinned.contains(number));
    }

    /// The runs that lie within a commit.
    pub fn runs_of<'a>(&'a self, manifest: &'a Manifest) -> impl Iterator<Item = Run> + 'a {
        self.written.values().flat_map(|(_, runs)| runs).copied().filter(|run| is_within(run, manifest))
    }

    /// A segment's runs, with short neighbours joined.
    pub fn long_runs(&self, number: u32) -> Vec<Run> {
        let mut runs = self.written.get(&number).map(|(_, runs)| runs.clone()).unwrap_or_default();
        runs.sort_by_key(|(at, _)| at.offset);
        runs.dedup_by(|(next, next_sum), (at, sum)| {
            let joins = at.offset + at.size == next.offset && at.size + next.size <= segment::RUN_BYTES;
            if joins {
                let mut hasher = Hasher::new_with_initial(*sum);
                hasher.combine(&Hasher::new_with_initial_len(*next_sum, next.size.into()));
                (at.size, *sum) = (at.size + next.size, hasher.finalize());
            }
            joins
        });
        runs
    }
}

fn is_within((at, _): &Run, manifest: &Manifest) -> bool {
    manifest.segments.get(&at.segment).is_some_and(|usage| at.offset < usage.size)
}

impl Store {
    /// Makes the latest commit durable, and removes the segments that it does not use. Commits may go on meanwhile.
    /// After a failure the store takes no more writes.
    pub fn checkpoint(&self) -> Result<()> {
        let _turn = self.shared.checkpointing.lock();
        let disk = &*self.writable_disk()?;
        self.save_newest(disk).inspect_err(|fault| {
            *self.shared.segments.lock() = Err(Fault::Retired(Box::new(fault.clone())));
        })
    }

    /// The bytes that the next checkpoint syncs.
    pub fn unsynced_bytes(&self) -> u64 {
        let unsynced = self.shared.unsynced.lock();
        unsynced.newest.iter().flat_map(|it| unsynced.runs_of(it)).map(|(at, _)| u64::from(at.size)).sum()
    }

    /// The size of the segments that the next checkpoint removes.
    pub fn reclaimable_bytes(&self) -> u64 {
        self.shared.unsynced.lock().owners.unused_bytes(false)
    }

    /// The size of the segments that stay only because a [`Base`](super::saved::Base) holds them.
    pub fn held_bytes(&self) -> u64 {
        self.shared.unsynced.lock().owners.unused_bytes(true)
    }

    fn save_newest(&self, disk: &dyn Disk) -> Result<()> {
        let mut unsynced = self.shared.unsynced.lock();
        let Some(manifest) = unsynced.newest.take() else { return Ok(()) };
        let dirty = BTreeSet::from_iter(unsynced.runs_of(&manifest).map(|(at, _)| at.segment));
        let files = Vec::from_iter(dirty.iter().map(|number| unsynced.written[number].0.clone()));
        let has_new_files = !dirty.iter().all(|number| unsynced.owners.is_in_last_checkpoint(*number));
        let (staged, mut buffer) = (unsynced.staged_runs_of(&manifest), Vec::new());
        unsynced.owners.begin_checkpoint(&manifest);
        let syncs = unsynced.syncs.clone();
        drop(unsynced);

        let mut outcome = syncs.lock();
        disk.sync_files(&files).map_err(Fault::from).inspect_err(|fault| *outcome = Err(fault.clone()))?;
        drop(outcome);
        staged
            .iter()
            .filter(|run| !run.file.is_packed())
            .try_for_each(|run| run.check(&self.shared, &mut buffer))?;
        if has_new_files {
            disk.sync()?;
        }
        manifest.save(disk)?;

        let pinned = self.shared.spooled.pinned();
        let mut unsynced = self.shared.unsynced.lock();
        unsynced.end_checkpoint(&manifest, &pinned);
        let removable = unsynced.owners.take_removable();
        drop(unsynced);
        self.remove_segments(removable)
    }

    /// Fails if a checkpoint's sync has. A handle that is opened after such a failure is not told of it.
    pub(super) fn check_syncs(&self) -> Result<()> {
        let syncs = self.shared.unsynced.lock().syncs.clone();
        syncs.lock().clone()
    }

    /// Notes a commit whose records are written, and which has left these segments `unused`.
    pub(super) fn note_commit(&self, manifest: Manifest, unused: Vec<(u32, Segment)>) {
        let note = |it: &Segment| Unused { size: it.usage.size, version: it.file.version().ok() };
        let unused = BTreeMap::from_iter(unused.iter().map(|(number, it)| (*number, note(it))));
        let mut unsynced = self.shared.unsynced.lock();
        unsynced.written.retain(|number, _| !unused.contains_key(number));
        unsynced.owners.note_unused(unused);
        unsynced.newest = Some(manifest);
    }

    /// Lets whoever opens the folder find the latest commit, though no checkpoint has saved it.
    pub(super) fn publish_commit(&self) -> Result<()> {
        let (manifest, mut unsynced) =
            (self.shared.latest.read().manifest.clone(), self.shared.unsynced.lock());
        let magic = MAGIC[usize::from(manifest.has_tiles)];
        let follows = unsynced.owners.checkpoints();
        let body = encode(&Latest { follows, runs: unsynced.runs_of(&manifest).collect(), manifest });
        let file = mem::take(&mut unsynced.latest).map_or_else(|| self.shared.disk.create(LATEST), Ok)?;
        unsynced.latest = Some(file.clone());
        let removable = unsynced.owners.take_removable();
        drop(unsynced);
        file.write_at(0, &[magic, &encode(&(&body, Hash::of(&body)))].concat())?;
        self.remove_segments(removable)
    }

    /// Those that a failure leaves stay on the list, for the next time.
    pub(super) fn remove_segments(&self, removable: Vec<(u32, Unused)>) -> Result<()> {
        removable.iter().enumerate().try_for_each(|(done, (number, _))| {
            self.remove_segment(*number).inspect_err(|_| {
                self.shared.unsynced.lock().owners.note_unused(removable[done..].iter().copied())
            })
        })
    }

    fn remove_segment(&self, number: u32) -> Result<()> {
        remove(&*self.shared.disk, &segment::file_name(number))?;
        if self.shared.lost.lock().remove(&number) {
            // The record must outlast the file.
            self.shared.disk.sync()?;
            losses::forget(&*self.shared.disk, number)?;
        }
        Ok(())
    }
}

/// The latest commit that is whole in a folder. For a writer it is made durable.
pub fn latest_manifest(disk: &dyn Disk, is_writer: bool) -> Result<Manifest> {
    let durable = Manifest::load(disk)?;
    let later = whole_after(disk, &durable, is_writer);
    if is_writer {
        if let Some((manifest, files)) = &later {
            disk.sync_files(files)?;
            disk.sync()?;
            manifest.save(disk)?;
        }
        if disk.open_read_only(LATEST).is_ok() {
            disk.remove(LATEST)?;
        }
    }
    Ok(later.map_or(durable, |(manifest, _)| manifest))
}

/// Removes the segments that neither the last checkpoint nor a whole commit after it uses. Unlike opening, that writes nothing,
/// and so works on a full disk.
pub fn remove_uncommitted(disk: &dyn Disk) -> Result<()> {
    let kept = [Manifest::load(disk)?, latest_manifest(disk, false)?];
    // As in opening, a killed writer's manifest must be durable first.
    disk.sync()?;
    let is_unused = |number| kept.iter().all(|it| !it.segments.contains_key(&number));
    let mut names = disk.list()?.into_iter().filter(|name| segment::file_number(name).is_some_and(is_unused));
    Ok(names.try_for_each(|name| disk.remove(&name))?)
}

/// The commit after the `durable` one, with the files that it has written to, if nothing of it is lost.
///
/// A writer writes each run over itself. After a failed sync, Linux can keep bytes readable that it will never send to
/// the device, and let later syncs succeed without them. Saved work is durable already, and can be a whole ledger.
fn whole_after(
    disk: &dyn Disk,
    durable: &Manifest,
    is_writer: bool,
) -> Option<(Manifest, Vec<Arc<dyn DiskFile>>)> {
    let bytes = disk.read(LATEST).ok()?;
    let has_tiles = bytes.starts_with(MAGIC[1]);
    let (body, hash) =
        <(Vec<u8>, Hash)>::deserialize(&mut bytes.strip_prefix(MAGIC[usize::from(has_tiles)])?).ok()?;
    let Latest { follows, manifest, runs } =
        borsh::from_slice(&body).ok().filter(|_| Hash::of(&body) == hash)?;
    let manifest = Manifest { has_tiles, ..manifest };
    follows.contains(&hash_of(durable)).then_some(())?;
    let is_adopted =
        |number| manifest.segments.contains_key(number) && !durable.segments.contains_key(number);
    (!losses::recorded(disk).ok()?.iter().any(is_adopted)).then_some(())?;
    // A later commit may have removed a segment that has no run here, since an earlier checkpoint synced it.
    open_segments(disk, &manifest, false).ok()?;
    let (mut files, mut buffer, saved) = (Vec::new(), Vec::new(), saved::durable_sizes(disk));
    for runs in runs.chunk_by(|(one, _), (other, _)| one.segment == other.segment) {
        let name = segment::file_name(runs[0].0.segment);
        let file = if is_writer { disk.open(&name) } else { disk.open_read_only(&name) }.ok()?;
        for (at, checksum) in runs {
            buffer.resize(file.size().ok()?.min(at.size.into()) as usize, 0);
            file.read_at(at.offset.into(), &mut buffer).ok()?;
            (buffer.len() == at.size as usize && crc32fast::hash(&buffer) == *checksum).then_some(())?;
            if is_writer && saved.get(&at.segment).is_none_or(|size| at.offset + at.size > *size) {
                file.write_at(at.offset.into(), &buffer).ok()?;
            }
        }
        files.push(file);
    }
    Some((manifest, files))
}
