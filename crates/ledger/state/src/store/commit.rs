//! Writing a fork to disk.
//!
//! The order is what makes a commit atomic. It appends the new records. A checkpoint then syncs them, replaces the
//! manifest, and only then removes the segments that nothing uses. A crash before the manifest's rename leaves the old
//! commit whole.

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;

use super::{
    Store,
    cache::prefetch,
    files::Files,
    manifest::Manifest,
    pins::Pinned,
    record::{Address, Location, USUAL_BYTES},
    segment::{self, Segments, Stream},
    space::Cleaning,
    tally::Tally,
};
use crate::{
    Fault, Range, Result, Tree,
    tile::resident::Resident,
    trie::{
        Trie,
        link::{Link, Node, Slot},
        tidy::{Mover, Round},
    },
};

/// Fewer nodes than this are not worth handing to another thread.
const PARALLEL_NODES: usize = 4096;

/// The waits for the memory of this many nodes overlap.
const SETTLED_AT_ONCE: usize = 32;

/// If a segment of pages in key order loses this much in one commit, a sweep or the cleaner is going through it.
const SWEPT_BYTES: i64 = 4 << 20;

/// The children of this many levels of branch records are listed in parallel.
const PARALLEL_DEPTH: usize = 3;

/// The nodes in memory with the sizes of their records: for each stream, lists that are in key order
/// when put end to end.
type Unwritten = BTreeMap<Stream, Vec<Vec<(u32, Arc<Slot>)>>>;

/// The nodes to write, and where.
type Plan = Vec<(Location, Arc<Slot>)>;

/// The new records of a commit.
pub(super) struct Placed {
    pub plan: Plan,
    /// The segments that get swept entries, which must not push the headers out of memory.
    pub bulk: Vec<u32>,
    /// The size of the pages that calls wrote.
    pub page_bytes: u64,
}

impl Store {
    /// The steps of [`Store::commit`]. After a failure `segments` no longer matches the disk.
    pub(super) fn write_commit(&self, segments: &mut Segments, tree: &Tree, note: &[u8]) -> Result<()> {
        let pinned = self
            .shared
            .spooled
            .offer_to(segments, |number| self.shared.unsynced.lock().owners.take_back(number));
        let written = self.count_stored_records(segments, tree, &pinned)?;
        // A build has no checksums, so it cannot be left to a checkpoint.
        segments.sync(&*self.shared.disk)?;
        let full_size = segment::full_size(Range::ALL.map(|range| tree.totals(range).bytes).iter().sum());
        let Placed { plan, bulk, page_bytes } = self.place_new_records(segments, &written, full_size)?;
        let (waiting, unused): (Vec<_>, Vec<_>) = (segments.all)
            .extract_if(.., |_, segment| segment.usage.live == 0)
            .partition(|(number, _)| pinned.contains(*number));
        segments.heads.retain(|_, number| segments.all.contains_key(number));
        segments.hot.retain(|number| segments.all.contains_key(number));
        self.take_room(plan.iter().map(|(at, _)| u64::from(at.size)).sum(), &pinned)?;
        segments.write(
            &plan,
            &bulk,
            |few| self.expect(few),
            |slot, buffer| slot.put(buffer, &self.shared.cache),
            |start, bytes| {
                let run = (Location { size: bytes.len() as u32, ..start }, crc32fast::hash(bytes));
                self.shared.unsynced.lock().note(&segments.all[&start.segment].file, run)
            },
        )?;
        segments.count_as_synced();

        let [page_cursor, branch_cursor] = tree.cursors.clone();
        let manifest = Manifest {
            tops: written
                .tops
                .each_ref()
                .map(|top| top.as_ref().map(|top| (top.summary.clone(), top_slot(top).destination()))),
            segments: segments.all.iter().map(|(&number, segment)| (number, segment.usage)).collect(),
            heads: segments.heads.clone(),
            next_segment: self.next_segment(),
            page_cursor,
            note: note.to_vec(),
            branch_cursor,
            branch_segments: segments
                .all
                .iter()
                .filter(|(_, segment)| segment.has_only_branches)
                .map(|(&number, _)| number)
                .collect(),
            has_tiles: tree.has_tiles,
        };

        self.shared.cache.tiles().map(Resident::trim);
        let files = segments.files(&self.shared.cache, self.weak());
        settle(plan, tree, &manifest, &files);
        let mut cleanable = manifest.clone();
        cleanable.segments.retain(|number, _| !pinned.contains(*number));
        super::scratch::discount(&mut cleanable, segments);
        *tree.origin.write() = Cleaning::after(&cleanable, page_bytes);
        self.shared.spooled.watch_unused(&manifest);
        let spooled_bytes = waiting.iter().map(|(_, segment)| u64::from(segment.usage.size)).sum();
        self.note_commit(manifest.clone(), unused);
        tree.trail.commit();
        let previous = std::mem::replace(
            &mut *self.shared.latest.write(),
            super::Commit { tree: tree.clone(), manifest, files, spooled_bytes },
        );
        previous.files.supersede();
        Ok(())
    }

    /// Updates the live counts for the records of `tree` that are already on disk, and returns the
    /// tree to write. That is `tree` itself, unless it branched off before the latest commit and
    /// uses a segment that has been removed since. Those records are then written again.
    fn count_stored_records(&self, segments: &mut Segments, tree: &Tree, pinned: &Pinned) -> Result<Tree> {
        let mut written = tree.clone();
        let mut changes = self.tally(segments, &written)?;
        if changes.is_none() {
            let mover = Mover::new(Round::Pages, |number| !segments.all.contains_key(&number));
            for (range, top) in Range::ALL.into_iter().zip(&mut written.tops) {
                if let Some(top) = top
                    && let Some(moved) = mover.evacuate(tree.trie(range), top)?
                {
                    *top = moved.into_root(tree.trie(range))?;
                }
            }
            changes = self.tally(segments, &written)?;
        }
        for ((&number, segment), change) in segments.all.iter_mut().zip(changes.ok_or_else(miscounted)?) {
            let live = u32::try_from(i64::from(segment.usage.live) + change).ok();
            segment.usage.live = live.filter(|live| *live <= segment.usage.size).ok_or_else(miscounted)?;
            if change > 0 {
                pinned.adopt(number)?;
            }
            if pinned.contains(number) {
                continue;
            }
            // The new records then go to memory that was just in use. Some virtual machines take idle
            // memory back, and writing to that costs ten times as much. A sweep empties a segment of
            // pages from its start.
            let is_in_order = !segment.has_only_branches && !segments.hot.contains(&number);
            if segment.usage.live == 0 || is_in_order && change <= -SWEPT_BYTES {
                segment.file.uncache_later((segment.usage.size - segment.usage.live).into());
            }
        }
        Ok(written)
    }

    fn tally(&self, segments: &Segments, tree: &Tree) -> Result<Option<Vec<i64>>> {
        let latest = self.shared.latest.read().tree.clone();
        let mut tally = Tally::new(segments.all.keys().copied(), &self.shared.cache);
        for number in self.shared.unsynced.lock().checked.keys() {
            segments.all.get(number).into_iter().for_each(|it| tally.watch(*number, it.usage.size));
        }
        for range in Range::ALL {
            let [(was, old), (trie, new)] =
                [&latest, tree].map(|it| (it.trie(range), it.top(range).as_slice()));
            if was.leaf_bytes == trie.leaf_bytes {
                tally.compare(trie, old, new)?;
            } else {
                tally.compare(was, old, &[]).and_then(|()| tally.compare(trie, &[], new))?;
            }
        }
        for (number, bytes) in tally.gains() {
            self.shared.unsynced.lock().check_again(number, &segments.all[&number].file, bytes);
        }
        Ok(tally.finish())
    }

    /// Gives a place to each node of `tree` that is still in memory, and counts it as live.
    pub(super) fn place_new_records(
        &self,
        segments: &mut Segments,
        tree: &Tree,
        full_size: u32,
    ) -> Result<Placed> {
        let mut unwritten = Unwritten::new();
        for range in Range::ALL {
            if let Some(top) = tree.top(range) {
                list_unwritten(tree.trie(range), top_slot(top), 0, &mut unwritten);
            }
        }
        let mut plan = Vec::with_capacity(unwritten.values().flatten().map(Vec::len).sum());
        let (mut bulk, mut page_bytes) = (Vec::new(), 0);
        for (stream, lists) in unwritten {
            // The branches above tiles are few and die fast, so a file of the usual size would be mostly waste.
            let is_over_tiles = tree.has_tiles
                && matches!(stream, Stream::Branches(Range::Headers) | Stream::Deltas(Range::Headers));
            let full_size = if is_over_tiles { full_size / 2 } else { full_size };
            for (size, slot) in lists.into_iter().flatten() {
                let location =
                    segments.reserve(&*self.shared.disk, stream, size as usize, full_size, || {
                        self.claim_segment_for(stream)
                    })?;
                if stream == Stream::ColdPages(Range::Entries) && bulk.last() != Some(&location.segment) {
                    bulk.push(location.segment);
                }
                page_bytes += if matches!(stream, Stream::HotPages(_)) { u64::from(size) } else { 0 };
                plan.push((location, slot));
            }
        }
        for run in plan.chunk_by(|(a, _), (b, _)| a.segment == b.segment) {
            let segment = segments.all.get_mut(&run[0].0.segment).expect("room was reserved there");
            segment.usage.live += run.iter().map(|(location, _)| location.size).sum::<u32>();
        }
        plan.par_iter().with_min_len(PARALLEL_NODES).for_each(|(location, slot)| {
            slot.planned.set(*location).expect("a node is written once");
        });
        Ok(Placed { plan, bulk, page_bytes })
    }

    /// Starts loading all that encoding these nodes will wait for.
    pub(super) fn expect(&self, nodes: &[(Location, Arc<Slot>)]) {
        nodes.iter().for_each(|(_, slot)| prefetch(&**slot));
        for (location, slot) in nodes {
            self.shared.cache.expect(Address { location: *location, base: slot.base });
            slot.expect(5 * USUAL_BYTES / 4);
        }
    }
}

/// Adds a node and those under it to `out` if they are still in memory, children first.
fn list_unwritten(trie: Trie, slot: &Arc<Slot>, depth: usize, out: &mut Unwritten) {
    match &*slot.node() {
        Node::Stored(_) | Node::Exhibit(_) => return,
        Node::Page(_) => {}
        Node::Branch(_, branch) if depth < PARALLEL_DEPTH => {
            let lists = Vec::from_iter(branch.slots()).into_par_iter().map(|child| {
                let mut list = Unwritten::new();
                list_unwritten(trie, child, depth + 1, &mut list);
                list
            });
            for (stream, lists) in lists.collect::<Vec<_>>().into_iter().flatten() {
                out.entry(stream).or_default().extend(lists);
            }
        }
        Node::Branch(_, branch) => {
            branch.slots().for_each(|child| prefetch(&**child));
            branch.slots().for_each(|child| list_unwritten(trie, child, depth + 1, out));
        }
    }
    let stream = Stream::of(trie.range, trie.tier(slot.totals), slot.heat, slot.base.is_some());
    let lists = out.entry(stream).or_default();
    match lists.last_mut() {
        Some(list) => list.push((slot.size, slot.clone())),
        None => lists.push(vec![(slot.size, slot.clone())]),
    }
}

/// The fault for counts that cannot be right.
pub fn miscounted() -> Fault {
    Fault::Damaged("the counts of live bytes do not match the tree".into())
}

fn top_slot(top: &Link) -> &Arc<Slot> {
    top.slot().expect("tops have slots")
}

/// Points the written nodes and the tree's tops at the new commit, which frees their memory.
fn settle(plan: Plan, tree: &Tree, manifest: &Manifest, files: &Arc<Files>) {
    settle_all(plan, files);
    for (top, (_, location)) in tree.tops.iter().flatten().zip(manifest.tops.iter().flatten()) {
        top_slot(top).settle(*location, files.clone());
    }
}

/// Points written nodes at their records.
pub(super) fn settle_all(plan: Plan, files: &Arc<Files>) {
    plan.into_par_iter()
        .chunks(SETTLED_AT_ONCE)
        .with_min_len(PARALLEL_NODES / SETTLED_AT_ONCE)
        .for_each_init(
            || Arc::new(Files::clone(files)),
            |files, nodes| {
                nodes.iter().for_each(|(_, slot)| prefetch(&**slot));
                nodes.iter().for_each(|(_, slot)| slot.expect(0));
                nodes.into_iter().for_each(|(location, slot)| slot.settle(location, files.clone()));
            },
        );
}
