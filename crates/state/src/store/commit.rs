//! Writing a fork to disk.
//!
//! The order is what makes a commit atomic: append the new records, sync them, replace the
//! manifest, and only then remove the segments that nothing uses. A crash before the manifest's
//! rename leaves the old commit whole, with some bytes after it that the next open drops.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rayon::prelude::*;

use super::{
    Store,
    files::Files,
    manifest::Manifest,
    record::{self, Location},
    segment::{self, Segments, Stream},
    space::{Cleaning, Tally},
};
use crate::{
    Fault, Range, Result, Tree,
    trie::{
        Trie,
        link::{Heat, Link, Node, Stored},
        tidy::Mover,
    },
};

/// The nodes to write and their places. Each stream's are in key order, children first.
type Plan = BTreeMap<Stream, Vec<(Location, Link)>>;

impl Store {
    /// The steps of [`Store::commit`]. After a failure `segments` no longer matches the disk.
    pub(super) fn write_commit(&self, segments: &mut Segments, tree: &Tree, note: &[u8]) -> Result<()> {
        let disk = &*self.shared.disk;
        let written = self.count_stored_records(segments, tree)?;
        let mut plan = Plan::new();
        let full_size = segment::full_size(Range::ALL.map(|range| tree.totals(range).bytes).iter().sum());
        for range in Range::ALL {
            if let Some(top) = written.top(range) {
                self.reserve(range, top, full_size, segments, &mut plan)?;
            }
        }
        let plan: Vec<_> = plan.into_values().flatten().collect();
        segments.write(&plan, |link, buffer| self.encode(link, buffer))?;
        for run in plan.chunk_by(|(a, _), (b, _)| a.segment == b.segment) {
            let segment = segments.all.get_mut(&run[0].0.segment).expect("room was reserved there");
            segment.usage.live += run.iter().map(|(location, _)| location.size).sum::<u32>();
        }

        let unused: Vec<_> = segments.all.extract_if(.., |_, segment| segment.usage.live == 0).collect();
        segments.heads.retain(|_, number| segments.all.contains_key(number));
        segments.sync(disk)?;
        let manifest = Manifest {
            tops: written
                .tops
                .each_ref()
                .map(|top| top.as_ref().map(|top| (top.summary.clone(), destination(top)))),
            segments: segments.all.iter().map(|(&number, segment)| (number, segment.usage)).collect(),
            heads: segments.heads.clone(),
            next_segment: self.next_segment(),
            cursor: tree.cursor.clone(),
            note: note.to_vec(),
        };
        manifest.save(disk)?;

        let files = segments.files(&self.shared.cache);
        settle(plan, tree, &manifest, &files);
        *tree.origin.write() = Cleaning::after(&manifest);
        let _previous = std::mem::replace(
            &mut *self.shared.latest.write(),
            super::Commit { tree: tree.clone(), manifest, files },
        );
        unused.iter().try_for_each(|(number, _)| Ok(disk.remove(&segment::file_name(*number))?))
    }

    /// Updates the live counts for the records of `tree` that are already on disk, and returns the
    /// tree to write. That is `tree` itself, unless it branched off before the latest commit and
    /// uses a segment that has been removed since. Those records are then written again.
    fn count_stored_records(&self, segments: &mut Segments, tree: &Tree) -> Result<Tree> {
        let mut written = tree.clone();
        let mut changes = self.tally(segments, &written)?;
        if changes.is_none() {
            let mover = Mover::new(|number| !segments.all.contains_key(&number));
            for (range, top) in Range::ALL.into_iter().zip(&mut written.tops) {
                if let Some(top) = top
                    && let Some(moved) = mover.evacuate(Trie::cold(range), top)?
                {
                    *top = moved;
                }
            }
            changes = self.tally(segments, &written)?;
        }
        for (segment, change) in segments.all.values_mut().zip(changes.ok_or_else(miscounted)?) {
            let live = u32::try_from(i64::from(segment.usage.live) + change).ok();
            segment.usage.live = live.filter(|live| *live <= segment.usage.size).ok_or_else(miscounted)?;
        }
        Ok(written)
    }

    fn tally(&self, segments: &Segments, tree: &Tree) -> Result<Option<Vec<i64>>> {
        let latest = self.shared.latest.read().tree.clone();
        let tally = Tally::new(segments.all.keys().copied(), &self.shared.cache);
        for range in Range::ALL {
            tally.compare(range, latest.top(range).as_slice(), tree.top(range).as_slice())?;
        }
        Ok(tally.finish())
    }

    /// Gives a place to each node under `link` that is still in memory.
    fn reserve(
        &self,
        range: Range,
        link: &Link,
        full_size: u32,
        segments: &mut Segments,
        plan: &mut Plan,
    ) -> Result<()> {
        let Some(slot) = link.slot() else { return Ok(()) };
        let size = match link.node() {
            Node::Stored(_) => return Ok(()),
            Node::Page(page) => page.len(),
            Node::Branch(children) => {
                children
                    .iter()
                    .try_for_each(|child| self.reserve(range, child, full_size, segments, plan))?;
                record::branch_size(children.iter().map(|child| &child.summary))
            }
        };
        let stream = Stream::of(range, range.is_page(link.summary.totals), slot.heat);
        let location =
            segments.reserve(&*self.shared.disk, stream, size, full_size, || self.claim_segment())?;
        slot.destination.set(location).expect("a node is written once");
        plan.entry(stream).or_default().push((location, link.clone()));
        Ok(())
    }

    /// Appends a node's record, and caches it if the next block is likely to read it.
    fn encode(&self, link: &Link, buffer: &mut Vec<u8>) {
        let is_hot = link.slot().is_some_and(|slot| slot.heat == Heat::Hot);
        let start = buffer.len();
        let record = match link.node() {
            Node::Page(page) => {
                buffer.extend_from_slice(&page);
                is_hot.then_some(page)
            }
            Node::Branch(children) => {
                let children = children.iter().map(|child| (&child.summary, destination(child)));
                record::put_branch(buffer, &link.summary.hash, children);
                is_hot.then(|| Bytes::copy_from_slice(&buffer[start..]))
            }
            Node::Stored(_) => unreachable!("only one commit runs at a time"),
        };
        if let Some(record) = record {
            self.shared.cache.insert(destination(link), record);
        }
    }
}

/// The fault for counts that cannot be right.
pub fn miscounted() -> Fault {
    Fault::Damaged("the counts of live bytes do not match the tree".into())
}

/// Where a node is, or will be after this commit.
fn destination(link: &Link) -> Location {
    link.location()
        .or_else(|| link.slot()?.destination.get().copied())
        .expect("every node has a place by now")
}

/// Points the written nodes and the tree's tops at the new commit, which frees their memory.
fn settle(plan: Vec<(Location, Link)>, tree: &Tree, manifest: &Manifest, files: &Arc<Files>) {
    let settle = |location: Location, link: &Link| {
        link.slot().expect("new nodes and tops have slots").settle(Stored { location, files: files.clone() });
    };
    plan.into_par_iter().with_min_len(4096).for_each(|(location, link)| settle(location, &link));
    for (top, (_, location)) in tree.tops.iter().flatten().zip(manifest.tops.iter().flatten()) {
        settle(*location, top);
    }
}
