//! Counting the bytes in use.

use std::{
    cmp::min_by_key,
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
};

use rayon::prelude::*;

use super::{
    cache::{Cache, prefetch},
    index::Index,
    record::{self, Address, Location},
    segment::RUN_BYTES,
};
use crate::{
    Result,
    format::Prefix,
    trie::{
        Trie,
        branch::different_children,
        link::{Heat, Link, Node, Place, Slot},
    },
};

/// Subtrees in this tier and above are worth a thread each.
const PARALLEL_TIER: u32 = 3;

/// How a record counts in the old tree and in the new.
const SIGNS: [i64; 2] = [-1, 1];

/// How the live bytes of each segment change from one tree to another.
///
/// It compares the trees and skips the records that they share, so no edit has to report what it replaced.
/// Where a node does say so, the two are not opened. Records that are still in memory are not counted.
pub struct Tally<'a> {
    /// Sorted by segment number.
    changes: Vec<(u32, AtomicI64)>,
    /// For some of them, the change in each [`RUN_BYTES`] of the file.
    parts: BTreeMap<u32, Vec<AtomicI64>>,
    met_removed_segment: AtomicBool,
    cache: &'a Cache,
}

/// Adds up the records that come in a row from one part of a segment, before it touches what the threads share.
struct Counter<'a> {
    tally: &'a Tally<'a>,
    /// The segment and the part of it, and their change.
    run: Option<((u32, u32), i64)>,
}

/// A node on disk, in whose place the new tree has one in memory.
struct Replaced {
    old: Address,
    is_page: bool,
    /// The one of its records that the new node goes on using.
    base: Option<Location>,
}

impl<'a> Tally<'a> {
    /// Starts at zero for each of the sorted `segments`. Dead branches are dropped from `cache`.
    pub fn new(segments: impl Iterator<Item = u32>, cache: &'a Cache) -> Self {
        let changes = segments.map(|number| (number, AtomicI64::new(0))).collect();
        Self { changes, parts: BTreeMap::new(), met_removed_segment: AtomicBool::new(false), cache }
    }

    /// Also finds where this segment of so many bytes gains.
    pub fn watch(&mut self, number: u32, size: u32) {
        self.parts.insert(number, (0..size.div_ceil(RUN_BYTES)).map(|_| AtomicI64::new(0)).collect());
    }

    /// The parts of those segments that have more live bytes than before.
    pub fn gains(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        self.parts.iter().flat_map(|(&number, parts)| {
            let gained = (0..).zip(parts).filter(|(_, change)| change.load(Relaxed) > 0);
            gained.map(move |(part, _)| (number, part * RUN_BYTES..(part + 1) * RUN_BYTES))
        })
    }

    /// The change for each segment, or `None` if a tree uses a segment that is not among them.
    pub fn finish(self) -> Option<Vec<i64>> {
        let changes = self.changes.into_iter().map(|(_, change)| change.into_inner());
        (!self.met_removed_segment.into_inner()).then(|| changes.collect())
    }

    /// Counts the records under `old`, which must all be on disk, as dead and those under `new` as live, unless under both.
    pub fn compare<'b>(&self, trie: Trie, mut old: &'b [Link], mut new: &'b [Link]) -> Result<()> {
        let (mut large, mut replaced, mut lowest) = (Vec::new(), Vec::new(), [Vec::new(), Vec::new()]);
        new.iter().filter_map(Link::slot).for_each(|slot| prefetch(&**slot));
        loop {
            let widest = match (old.first(), new.first()) {
                (None, None) => break,
                (Some(a), Some(b)) if a.location() == b.location() => {
                    (old, new) = (&old[1..], &new[1..]);
                    continue;
                }
                (Some(a), Some(b)) => min_by_key(&a.summary, &b.summary, |summary| &summary.prefix),
                (Some(only), None) | (None, Some(only)) => &only.summary,
            };
            let sides = [&mut old, &mut new].map(|links| {
                let inside =
                    links.iter().take_while(|link| widest.prefix.contains(&link.summary.prefix)).count();
                links.split_off(..inside).expect("counted within the slice")
            });
            if trie.tier(widest.totals) >= PARALLEL_TIER {
                large.push((widest, sides));
                continue;
            }
            let known = replaced.len();
            if let [[old], [new]] = sides
                && let Some(slot) = new.slot().filter(|slot| slot.replaces == old.address())
                && list_replaced(trie, slot, &mut replaced)
            {
                continue;
            }
            replaced.truncate(known);
            if sides.iter().copied().flatten().all(|link| trie.tier(link.summary.totals) <= 1) {
                lowest.iter_mut().zip(sides).for_each(|(lowest, side)| lowest.extend(side));
            } else {
                self.open(trie, &widest.prefix, sides)?;
            }
        }
        self.count_replaced(&replaced);
        lowest.iter().zip(SIGNS).try_for_each(|(links, sign)| self.count_lowest(trie, links, sign))?;
        if large.is_empty() {
            return Ok(());
        }
        large.into_par_iter().try_for_each(|(widest, sides)| self.open(trie, &widest.prefix, sides))
    }

    /// Counts the records that have the widest prefix here, and compares what is below them. A
    /// record's descendants all have narrower prefixes, so the other side cannot share these two.
    fn open(&self, trie: Trie, widest: &Prefix, mut sides: [&[Link]; 2]) -> Result<()> {
        let mut branches = [None, None];
        for ((side, branch), sign) in sides.iter_mut().zip(&mut branches).zip(SIGNS) {
            if let [link] = *side
                && link.summary.prefix.contains(widest)
            {
                *side = &[];
                if !trie.fits_leaf(link.summary.totals) {
                    *branch = Some(link.branch(Heat::Cold)?).inspect(|it| it.expect(usize::MAX));
                    link.address().filter(|_| sign < 0).map(|address| self.cache.remove(address));
                }
                self.counter().add_node(link, sign);
            }
        }
        let children = different_children(&branches, |old, new| old.address() == new.address());
        let [old, new] =
            [0, 1].map(|side| if branches[side].is_some() { &children[side] } else { sides[side] });
        self.compare(trie, old, new)
    }

    /// Counts all records of some pages and branches of pages. A page that both trees have cancels out.
    fn count_lowest(&self, trie: Trie, links: &[&Link], sign: i64) -> Result<()> {
        let (mut counter, mut cached, mut unread) = (self.counter(), Vec::new(), Vec::new());
        for link in links {
            counter.add_node(link, sign);
            link.address().filter(|_| sign < 0).inspect(|address| self.cache.expect(*address));
        }
        for link in links.iter().filter(|link| !trie.fits_leaf(link.summary.totals)) {
            let Place::Stored(stored) = &link.place else {
                let branch = link.branch(Heat::Cold)?;
                link.address().filter(|_| sign < 0).map(|address| self.cache.remove(address));
                branch.children().filter_map(|it| it.address()).for_each(|it| counter.add(it.location, sign));
                continue;
            };
            match (sign < 0).then(|| self.cache.remove(stored.address)).flatten() {
                Some(bytes) => {
                    prefetch(&*bytes);
                    cached.push(bytes);
                }
                None => unread.push((&stored.files, (stored.address, &link.summary.hash))),
            }
        }
        let mut add_pages = |record: &[u8]| {
            record::children(record).for_each(|page| counter.add(page.address().location, sign))
        };
        cached.iter().for_each(|bytes| add_pages(Index::of(bytes).record));
        unread.chunk_by(|(a, _), (b, _)| a.is_same_commit(b)).try_for_each(|run| {
            run[0].0.branches(&Vec::from_iter(run.iter().map(|(_, branch)| *branch)), &mut add_pages)
        })
    }

    fn count_replaced(&self, replaced: &[Replaced]) {
        let (mut counter, branches) = (self.counter(), replaced.iter().filter(|it| !it.is_page));
        branches.clone().for_each(|it| self.cache.expect(it.old));
        for Replaced { old, base, .. } in replaced {
            old.locations().filter(|it| Some(*it) != *base).for_each(|it| counter.add(it, SIGNS[0]));
        }
        let dead = Vec::from_iter(branches.filter_map(|it| self.cache.remove(it.old)));
        dead.iter().for_each(|record| prefetch(&record[..0]));
    }

    fn counter(&self) -> Counter<'_> {
        Counter { tally: self, run: None }
    }
}

impl Counter<'_> {
    /// Counts a node's own records. One in memory has none, but may use a base.
    fn add_node(&mut self, link: &Link, sign: i64) {
        match link.address() {
            Some(address) => address.locations().for_each(|location| self.add(location, sign)),
            None => link.slot().and_then(|slot| slot.base).into_iter().for_each(|base| self.add(base, sign)),
        }
    }

    #[inline]
    fn add(&mut self, location: Location, sign: i64) {
        let place = (location.segment, location.offset / RUN_BYTES);
        if self.run.is_some_and(|(last, _)| last != place) {
            self.flush();
        }
        self.run.get_or_insert((place, 0)).1 += sign * i64::from(location.size);
    }

    fn flush(&mut self) {
        let Some(((segment, part), change)) = self.run.take() else { return };
        if let Some(part) = self.tally.parts.get(&segment).and_then(|parts| parts.get(part as usize)) {
            part.fetch_add(change, Relaxed);
        }
        match self.tally.changes.binary_search_by_key(&segment, |(number, _)| *number) {
            Ok(index) => _ = self.tally.changes[index].1.fetch_add(change, Relaxed),
            Err(_) => self.tally.met_removed_segment.store(true, Relaxed),
        }
    }
}

impl Drop for Counter<'_> {
    fn drop(&mut self) {
        self.flush();
    }
}

/// Lists what a node and those under it replace, and says whether that is all that differs.
fn list_replaced(trie: Trie, slot: &Slot, out: &mut Vec<Replaced>) -> bool {
    let Some(old) = slot.replaces else { return false };
    out.push(Replaced { old, is_page: trie.fits_leaf(slot.totals), base: slot.base });
    match &*slot.node() {
        Node::Page(_) => true,
        Node::Branch(_, branch) => {
            branch.slots().for_each(|slot| prefetch(&**slot));
            branch.slots().all(|slot| list_replaced(trie, slot, out))
        }
        Node::Stored(_) | Node::Exhibit(_) => false,
    }
}
