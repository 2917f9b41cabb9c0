//! Counting the bytes in use, and choosing the segments to clean.

use std::{
    cmp::min_by_key,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed},
};

use rayon::prelude::*;

use super::{
    cache::{Cache, prefetch},
    manifest::Manifest,
    record::{Address, Location, tier},
    segment::Usage,
};
use crate::{
    Range, Result,
    format::Prefix,
    trie::{
        branch::Branch,
        link::{Heat, Link, Node, Slot},
        tidy::Round,
    },
};

/// Dead bytes are left alone up to this percentage of the live ones.
pub const TOLERATED_PERCENT: u64 = 15;

/// The part of that for branch records. They die fast, so their files are cheap to empty.
const BRANCH_PERCENT: u64 = 4;

/// Subtrees in this tier and above are worth a thread each.
const PARALLEL_TIER: u32 = 3;

/// How a record counts in the old tree and in the new.
const SIGNS: [i64; 2] = [-1, 1];

/// What one round of the cleaner should do.
#[derive(Clone, Default)]
pub struct Cleaning {
    /// The segments to empty, sorted.
    pub segments: Vec<u32>,
    /// How much of the trie to go through for each commit.
    pub share_per_million: u64,
}

impl Cleaning {
    /// The work of each round after a commit.
    pub fn after(manifest: &Manifest) -> [Self; 2] {
        Round::ALL.map(|round| Self::of(round, manifest))
    }

    /// Picks the emptiest closed segments, until the dead bytes in the others are tolerable.
    ///
    /// The pace grows with the square of the excess. A large store is then walked seldom, and a
    /// backlog raises the pace until it is gone.
    fn of(round: Round, manifest: &Manifest) -> Self {
        let (tolerated_percent, pace) = match round {
            Round::Pages => (TOLERATED_PERCENT - BRANCH_PERCENT, 4),
            Round::Branches => (BRANCH_PERCENT, 128),
        };
        let dead = |usage: &Usage| u64::from(usage.size - usage.live);
        let live: u64 = manifest.segments.values().map(|usage| u64::from(usage.live)).sum();
        let mut closed: Vec<_> = manifest
            .segments
            .iter()
            .filter(|(number, _)| !manifest.heads.values().any(|head| head == *number))
            .filter(|(number, _)| manifest.branch_segments.contains(number) == (round == Round::Branches))
            .collect();
        closed.sort_by_key(|(_, usage)| (u64::from(usage.live) << 20) / u64::from(usage.size).max(1));
        let excess = closed
            .iter()
            .map(|(_, usage)| dead(usage))
            .sum::<u64>()
            .saturating_sub(live * tolerated_percent / 100);

        let (mut segments, mut freed) = (Vec::new(), 0);
        for (&number, usage) in closed {
            if freed >= excess {
                break;
            }
            segments.push(number);
            freed += dead(usage);
        }
        segments.sort_unstable();
        let excess_per_thousand = (excess * 1000).div_ceil(live.max(1)).min(1000);
        Self { segments, share_per_million: (pace * excess_per_thousand.pow(2)).min(1_000_000) }
    }
}

/// How the live bytes of each segment change from one tree to another.
///
/// It compares the trees and skips the records that they share, so no edit has to report what it replaced.
/// Where a node does say so, the two are not opened. Records that are still in memory are not counted.
pub struct Tally<'a> {
    /// Sorted by segment number.
    changes: Vec<(u32, AtomicI64)>,
    met_removed_segment: AtomicBool,
    cache: &'a Cache,
}

impl<'a> Tally<'a> {
    /// Starts at zero for each of the sorted `segments`. Dead branches are dropped from `cache`.
    pub fn new(segments: impl Iterator<Item = u32>, cache: &'a Cache) -> Self {
        let changes = segments.map(|number| (number, AtomicI64::new(0))).collect();
        Self { changes, met_removed_segment: AtomicBool::new(false), cache }
    }

    /// The change for each segment, or `None` if a tree uses a segment that is not among them.
    pub fn finish(self) -> Option<Vec<i64>> {
        let changes = self.changes.into_iter().map(|(_, change)| change.into_inner());
        (!self.met_removed_segment.into_inner()).then(|| changes.collect())
    }

    /// Counts the records under `old`, which must all be on disk, as dead and those under `new` as live, unless under both.
    pub fn compare<'b>(&self, range: Range, mut old: &'b [Link], mut new: &'b [Link]) -> Result<()> {
        let mut large = Vec::new();
        new.iter().filter_map(Link::slot).for_each(|slot| prefetch(&**slot));
        let mut replaced = Vec::new();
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
            if tier(range, widest.totals) >= PARALLEL_TIER {
                large.push((widest, sides));
                continue;
            }
            let known = replaced.len();
            let is_listed = matches!(sides, [[old], [new]] if new.slot().is_some_and(|slot| {
                slot.replaces == old.address() && list_replaced(range, slot, &mut replaced)
            }));
            if !is_listed {
                replaced.truncate(known);
                self.open(range, &widest.prefix, sides)?;
            }
        }
        self.count_replaced(&replaced);
        if large.is_empty() {
            return Ok(());
        }
        large.into_par_iter().try_for_each(|(widest, sides)| self.open(range, &widest.prefix, sides))
    }

    /// Counts the records that have the widest prefix here, and compares what is below them. A
    /// record's descendants all have narrower prefixes, so the other side cannot share these two.
    fn open(&self, range: Range, widest: &Prefix, mut sides: [&[Link]; 2]) -> Result<()> {
        let mut branches = [None, None];
        for ((side, branch), sign) in sides.iter_mut().zip(&mut branches).zip(SIGNS) {
            if let [link] = *side
                && link.summary.prefix.contains(widest)
            {
                *side = &[];
                if !range.is_page(link.summary.totals) {
                    *branch = Some(link.branch(Heat::Cold)?);
                }
                match link.address() {
                    Some(address) => self.count_node(address, branch.is_none(), sign),
                    None => self.count(link.slot().and_then(|slot| slot.base), sign),
                }
            }
        }
        let children = self.count_pages(range, &branches);
        let [old, new] =
            [0, 1].map(|side| if branches[side].is_some() { &children[side] } else { sides[side] });
        if old.is_empty() && new.is_empty() { Ok(()) } else { self.compare(range, old, new) }
    }

    /// Counts the children that are pages and returns the others, less what both have in the same
    /// position. A page that both trees have elsewhere is counted twice, which cancels out.
    fn count_pages(&self, range: Range, branches: &[Option<Branch>; 2]) -> [Vec<Link>; 2] {
        let [mut old, mut new] = branches.each_ref().map(|branch| branch.as_ref().map(Branch::children));
        let mut others = [Vec::new(), Vec::new()];
        loop {
            let pair = match [old.as_mut().and_then(Iterator::next), new.as_mut().and_then(Iterator::next)] {
                [None, None] => return others,
                [Some(old), Some(new)] if old.address() == new.address() => continue,
                pair => pair,
            };
            for ((child, others), sign) in pair.into_iter().zip(&mut others).zip(SIGNS) {
                match child {
                    Some(page) if range.is_page(page.encoded.totals) => {
                        page.address().into_iter().for_each(|it| self.count_node(it, true, sign))
                    }
                    branch => others.extend(branch.map(|branch| branch.link())),
                }
            }
        }
    }

    fn count_node(&self, address: Address, is_page: bool, sign: i64) {
        if sign < 0 && !is_page {
            self.cache.remove(address);
        }
        address.locations().for_each(|location| self.count(Some(location), sign));
    }

    fn count_replaced(&self, replaced: &[Replaced]) {
        let branches = replaced.iter().filter(|it| !it.is_page);
        branches.clone().for_each(|it| self.cache.expect(it.old));
        let dead = Vec::from_iter(branches.filter_map(|it| self.cache.remove(it.old)));
        dead.iter().for_each(|record| prefetch(&record[..0]));
        for Replaced { old, base, .. } in replaced {
            old.locations().filter(|it| Some(*it) != *base).for_each(|it| self.count(Some(it), SIGNS[0]));
        }
    }

    fn count(&self, location: Option<Location>, sign: i64) {
        let Some(location) = location else { return };
        match self.changes.binary_search_by_key(&location.segment, |(number, _)| *number) {
            Ok(index) => _ = self.changes[index].1.fetch_add(sign * i64::from(location.size), Relaxed),
            Err(_) => self.met_removed_segment.store(true, Relaxed),
        }
    }
}

/// A node on disk, in whose place the new tree has one in memory.
struct Replaced {
    old: Address,
    is_page: bool,
    /// The one of its records that the new node goes on using.
    base: Option<Location>,
}

/// Lists what a node and those under it replace, and says whether that is all that differs.
fn list_replaced(range: Range, slot: &Slot, out: &mut Vec<Replaced>) -> bool {
    let Some(old) = slot.replaces else { return false };
    out.push(Replaced { old, is_page: range.is_page(slot.totals), base: slot.base });
    match &*slot.node() {
        Node::Page(_) => true,
        Node::Branch(_, branch) => {
            branch.slots().for_each(|slot| prefetch(&**slot));
            branch.slots().all(|slot| list_replaced(range, slot, out))
        }
        Node::Stored(_) | Node::Exhibit(_) => false,
    }
}
