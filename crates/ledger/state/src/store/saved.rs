//! Spooled excerpts that outlive the process.
//!
//! One file beside the manifest names them, the commits that they were made from, and every segment that either uses. It
//! is replaced only once those segments are durable, and none of them is removed or cut while it names them. So it
//! depends on no checkpoint. Whatever fails a check when the store opens is left out.

use super::{
    Store,
    cache::Cache,
    checkpoint::{Run, remove_uncommitted},
    copy::remove,
    files::Files,
    owners::{Lease, Unused},
    pins::{Seal, Written},
    record::Location,
    segment::{Segments, file_name},
    stored_tops,
};
use crate::{Disk, DiskFile, Excerpt, Fault, Range, Result, Spans, Tree, format::Summary};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_types::encode;

/// The name of that file.
pub const SAVED_NAME: &str = "staged";
const MAGIC: &[u8] = b"stepwise-staged-v1";

type Opened = BTreeMap<u32, Arc<dyn DiskFile>>;

/// A tree that is on disk.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Tops {
    has_tiles: bool,
    tops: [Option<(Summary, Location)>; Range::ALL.len()],
}

/// The ledger of a commit. Its segments keep their names for as long as it is held, whatever later commits use.
#[derive(Clone)]
pub struct Base {
    tree: Tree,
    segments: Lease,
}

/// An excerpt that a spool has written.
#[derive(Clone)]
pub struct SavedExcerpt {
    /// None of it is in memory.
    pub excerpt: Excerpt,
    /// Every segment that it uses.
    pub seal: Seal,
    /// The commit to keep with it.
    pub base: Option<Base>,
}

/// What a store has saved.
#[derive(Clone, Default)]
pub struct Saved {
    /// In the order in which they were given. One that was lost since is `None`.
    pub excerpts: Vec<Option<SavedExcerpt>>,
    /// The caller's own bytes.
    pub note: Arc<[u8]>,
    /// How much of each segment is durable.
    sizes: BTreeMap<u32, u32>,
}

/// What the file holds, between [`MAGIC`] and a CRC-32. [`Checks`] follow it, except in a file of 0.9.0.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    segments: BTreeMap<u32, Named>,
    bases: Vec<(Tops, BTreeSet<u32>)>,
    excerpts: Vec<Entry>,
    note: Vec<u8>,
}

/// What else shows that a segment is intact.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Checks {
    /// The version of each that is not a spool's, as a commit has last left it. No read checks a borrowed page before a commit
    /// takes it back, so one that has another version by then is lost.
    versions: BTreeMap<u32, u64>,
    /// The runs that a checkpoint has read, of those that commits may have adopted only a part of.
    runs: BTreeMap<u32, Vec<Run>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Named {
    size: u32,
    /// Whether its pages are the headers', if that is known.
    has_headers: Option<bool>,
    /// If a spool has made it: its content, and the runs that a checkpoint has yet to read again.
    spooled: Option<(Written, Vec<Run>)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    tops: Tops,
    spans: [Spans; Range::ALL.len()],
    segments: Vec<u32>,
    base: Option<u32>,
}

/// An index, and those of its segments that are as it says.
#[derive(Default)]
pub(super) struct Found {
    index: Index,
    checks: Checks,
    files: Opened,
}

impl Base {
    /// It is [detached](Tree::detached).
    pub fn tree(&self) -> &Tree {
        &self.tree
    }
}

impl Store {
    /// Holds the ledger of a committed tree. `None` unless this open store has committed it, and so can keep its files.
    pub fn base(&self, tree: &Tree) -> Option<Base> {
        let is_own = Arc::ptr_eq(&tree.origin, &self.shared.latest.read().tree.origin);
        let tree = tree.detached().filter(|_| is_own)?;
        let tops = tree.tops.iter().flatten().filter_map(|top| top.stored());
        let segments = tops.flat_map(|top| Vec::from_iter(top.files.numbers())).collect();
        Some(self.hold(tree, segments))
    }

    fn hold(&self, tree: Tree, segments: BTreeSet<u32>) -> Base {
        Base { tree, segments: self.shared.unsynced.lock().owners.lease(segments) }
    }

    /// What was saved last, by this process or an earlier one.
    pub fn saved(&self) -> Saved {
        self.shared.saved.lock().clone()
    }

    /// Makes `excerpts` and `note` durable in place of what was saved. Their spool must not write meanwhile. One whose base has
    /// lost a file before it was held is left out. Gives the size of the index, which every call writes whole.
    pub fn save(&self, excerpts: Vec<SavedExcerpt>, note: Vec<u8>) -> Result<u64> {
        let (disk, earlier) = (&*self.shared.disk, self.shared.saved.lock().sizes.clone());
        let present =
            BTreeSet::from_iter(disk.list()?.iter().filter_map(|it| super::segment::file_number(it)));
        let mut index = Index { note, ..Index::default() };
        let (mut bases, mut all) = (Vec::<Base>::new(), Seal::default());
        for SavedExcerpt { excerpt, seal, base } in &excerpts {
            let base = base.as_ref().map(|base| {
                bases.iter().rposition(|it| Arc::ptr_eq(&it.segments, &base.segments)).unwrap_or_else(|| {
                    bases.push(base.clone());
                    bases.len() - 1
                }) as u32
            });
            let (spans, segments) = (excerpt.spans.clone(), seal.numbers().collect());
            index.excerpts.push(Entry { tops: tops_of(&excerpt.tree)?, spans, segments, base });
            all.include(seal);
        }
        all.check()?;
        let mut numbers = BTreeSet::from_iter(all.numbers());
        for Base { tree, segments } in bases {
            numbers.extend(&*segments);
            index.bases.push((tops_of(&tree)?, BTreeSet::clone(&segments)));
        }
        let (mut grown, mut checks) = (Opened::new(), Checks::default());
        for &number in numbers.intersection(&present) {
            // A failed sync is reported once to each handle, and the store's must not miss it.
            let file = disk.open(&file_name(number))?;
            let spooled = all.written(number).map(|it| (it, self.shared.unsynced.lock().long_runs(number)));
            let size = file.size()? as u32;
            if spooled.is_none() {
                let unused = self.shared.unsynced.lock().owners.unused(number);
                let version = unused.map_or_else(|| file.version().ok(), |it| it.version);
                checks.versions.extend(version.map(|it| (number, it)));
            }
            let runs = self.shared.unsynced.lock().checked.get(&number).cloned();
            checks.runs.extend(runs.map(|it| (number, it)));
            let has_headers = self.shared.has_headers.lock().get(&number).copied();
            index.segments.insert(number, Named { size, has_headers, spooled });
            grown.extend((earlier.get(&number) != Some(&size)).then_some((number, file)));
        }
        disk.sync_files(&Vec::from_iter(grown.values().cloned()))
            .map_err(Fault::from)
            .and_then(|()| self.check_syncs())
            .inspect_err(|fault| self.distrust(&all, &grown, fault))?;
        if grown.keys().any(|number| !earlier.contains_key(number)) {
            disk.sync()?;
        }
        let mut bytes = [MAGIC, &encode(&index), &encode(&checks)].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        disk.replace(SAVED_NAME, &bytes)?;
        let (sizes, excerpts) = (index.sizes(), excerpts.into_iter().map(Some).collect());
        self.replace_saved(Saved { excerpts, note: index.note.into(), sizes })?;
        Ok(bytes.len() as u64)
    }

    /// The disk that staged work takes beside the latest commit, with the files that only its bases use.
    pub fn staged_bytes(&self) -> u64 {
        let spooled = self.shared.latest.read().spooled_bytes;
        spooled + self.held_bytes()
    }

    /// Lets go of what was saved. The next commit removes the spooled segments that nothing else holds.
    pub fn forget_saved(&self) -> Result<()> {
        self.forget_staged_branches();
        if !self.shared.saved.lock().note.is_empty() {
            remove(&*self.shared.disk, SAVED_NAME)?;
        }
        self.replace_saved(Saved::default())
    }

    /// The earlier bases may have held a whole ledger, and no commit should have to remove that.
    fn replace_saved(&self, saved: Saved) -> Result<()> {
        let earlier = std::mem::replace(&mut *self.shared.saved.lock(), saved);
        drop(earlier);
        let removable = self.shared.unsynced.lock().owners.take_removable();
        self.remove_segments(removable)
    }

    /// Frees the room of all that no commit uses in a folder whose store is not open, whether it was saved or not.
    pub fn discard_saved(disk: Arc<dyn Disk>) -> Result<()> {
        if Self::exists(&*disk)? {
            let lock = disk.lock()?;
            remove(&*disk, SAVED_NAME)?;
            remove_uncommitted(&*disk)?;
            Self::recover(disk, lock)?;
        }
        Ok(())
    }

    /// After a failed sync, bytes may be readable that the device will never get. No commit may rest on those.
    fn distrust(&self, seal: &Seal, files: &Opened, fault: &Fault) {
        seal.spoil_spooled(|number| files.contains_key(&number));
        let manifest = self.shared.latest.read().manifest.clone();
        if self.shared.unsynced.lock().runs_of(&manifest).any(|(at, _)| files.contains_key(&at.segment)) {
            *self.shared.segments.lock() = Err(Fault::Retired(Box::new(fault.clone())));
        }
    }

    /// Takes up what an earlier process has saved, in a store that has just been opened.
    pub(super) fn resume(&self, Found { index, mut checks, files }: Found) {
        let (tree, manifest) = (self.empty(), self.shared.latest.read().manifest.clone());
        let borrowed = BTreeSet::from_iter(index.excerpts.iter().flat_map(|it| &it.segments));
        let mut pins = BTreeMap::new();
        for (&number, file) in &files {
            let (Named { size, has_headers, spooled }, unsynced) =
                (&index.segments[&number], &self.shared.unsynced);
            self.shared.has_headers.lock().extend(has_headers.map(|it| (number, it)));
            let committed = manifest.segments.get(&number).map(|usage| usage.size);
            let mut checked = checks.runs.remove(&number).unwrap_or_default();
            checked.extend(spooled.iter().filter(|_| committed >= Some(*size)).flat_map(|(_, runs)| runs));
            unsynced.lock().checked.extend((!checked.is_empty()).then_some((number, checked)));
            let spooled = spooled.as_ref().filter(|_| committed < Some(*size));
            for run in spooled.iter().flat_map(|(_, runs)| runs) {
                unsynced.lock().note_staged(file, *run, false);
            }
            if borrowed.contains(&number) {
                pins.insert(number, self.pin_saved(number, file, *size, spooled.map(|(written, _)| written)));
            } else if committed.is_none() {
                let unused = Unused { size: *size, version: checks.versions.get(&number).copied() };
                unsynced.lock().owners.note_unused([(number, unused)]);
            }
        }
        self.shared.spooled.watch_unused(&manifest);
        let open = |numbers: &mut dyn Iterator<Item = &u32>| {
            numbers.map(|number| Some((*number, files.get(number)?.clone()))).collect::<Option<Vec<_>>>()
        };
        let bases = Vec::from_iter(index.bases.iter().map(|(tops, numbers)| {
            let files = Files::new(open(&mut numbers.iter())?, Cache::off(), self.weak());
            Some(self.hold(tops.open(&files, &tree), numbers.clone()))
        }));
        let excerpts = index.excerpts.iter().map(|Entry { tops, spans, segments, base }| {
            let base = base.map_or(Some(None), |base| bases.get(base as usize)?.clone().map(Some))?;
            let (segments, mut seal) = (open(&mut segments.iter())?, Seal::default());
            segments.iter().for_each(|(number, _)| seal.include(&pins[number]));
            let files = Files::pinning(segments, Cache::off(), seal.clone(), self.weak());
            let tree = tops.open(&files, &tree);
            Some(SavedExcerpt {
                excerpt: Excerpt { tree, spans: spans.clone(), borrowed: BTreeMap::new() },
                seal,
                base,
            })
        });
        let (excerpts, sizes) = (excerpts.collect(), index.sizes());
        *self.shared.saved.lock() = Saved { excerpts, note: index.note.into(), sizes };
    }
}

impl Tops {
    /// The tree, in the store of `any` other.
    fn open(&self, files: &Arc<Files>, any: &Tree) -> Tree {
        Tree { tops: stored_tops(self.tops.clone(), files), has_tiles: self.has_tiles, ..any.aside() }
    }
}

impl Index {
    fn load(disk: &dyn Disk) -> Option<(Self, Checks)> {
        let bytes = disk.read(SAVED_NAME).ok()?;
        let (body, _) =
            bytes.split_last_chunk().filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum)?;
        let mut rest = body.strip_prefix(MAGIC)?;
        Some((Self::deserialize(&mut rest).ok()?, borsh::from_slice(rest).unwrap_or_default()))
    }

    fn sizes(&self) -> BTreeMap<u32, u32> {
        self.segments.iter().map(|(number, it)| (*number, it.size)).collect()
    }
}

impl Found {
    /// Reads the index, and has the latest commit's `segments` include the later bytes that it names. It leaves
    /// out the `lost` ones.
    pub fn in_folder(disk: &dyn Disk, segments: &mut Segments, lost: &BTreeSet<u32>) -> Result<Self> {
        let Some((index, checks)) = Index::load(disk) else {
            remove(disk, SAVED_NAME)?;
            return Ok(Self::default());
        };
        let mut files = Opened::new();
        let adoptable = BTreeSet::from_iter(index.excerpts.iter().flat_map(|it| &it.segments));
        for (&number, Named { size, spooled, .. }) in index.segments.iter().filter(|it| !lost.contains(it.0))
        {
            let committed = segments.all.get_mut(&number);
            let file =
                committed.as_ref().map(|it| it.file.clone()).or_else(|| disk.open(&file_name(number)).ok());
            let Some(file) = file.filter(|file| file.size().is_ok_and(|found| found >= (*size).into()))
            else {
                continue;
            };
            let is_committed = committed.as_ref().is_some_and(|it| it.usage.size >= *size);
            let is_intact = match spooled {
                _ if is_committed => true,
                Some((written, _)) => written.is_in(&*file),
                None if committed.is_some() || !adoptable.contains(&number) => true,
                None => file.version().is_ok_and(|found| checks.versions.get(&number) == Some(&found)),
            };
            if is_intact {
                // They are dead to the store, which must not write over them.
                committed
                    .filter(|_| !is_committed)
                    .into_iter()
                    .for_each(|it| (it.usage.size, it.synced) = (*size, *size));
                files.insert(number, file);
            }
        }
        Ok(Self { index, checks, files })
    }

    pub fn has(&self, number: u32) -> bool {
        self.files.contains_key(&number)
    }

    /// Whether the index names a segment, whatever has become of it.
    pub fn names(&self, number: u32) -> bool {
        self.index.segments.contains_key(&number)
    }

    /// The lowest segment number above all that the index names.
    pub fn next_segment(&self) -> u32 {
        self.index.segments.keys().next_back().map_or(0, |number| number + 1)
    }
}

/// How much of each segment that a spool has made was durable when work was last saved in a folder.
pub(super) fn durable_sizes(disk: &dyn Disk) -> BTreeMap<u32, u32> {
    let segments = Index::load(disk).into_iter().flat_map(|(index, _)| index.segments);
    segments.filter(|(_, it)| it.spooled.is_some()).map(|(number, it)| (number, it.size)).collect()
}

fn tops_of(tree: &Tree) -> Result<Tops> {
    let mut tops = Tops { has_tiles: tree.has_tiles, ..Tops::default() };
    for (top, link) in tops.tops.iter_mut().zip(&tree.tops) {
        if let Some(link) = link {
            let location =
                link.location().ok_or_else(|| Fault::Misuse("only a written tree can be saved".into()))?;
            *top = Some((link.summary.clone(), location));
        }
    }
    Ok(tops)
}
