//! The cleaner.
//!
//! A segment file is removed only when nothing in it is live, and random updates leave a few live
//! records in every file. The cleaner goes round the trie in key order and copies the records that
//! lie in the emptiest segments. It works on a fork like any other edit, so it needs no locks and
//! no recovery of its own, and the copies land in key order.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::{
    Trie,
    link::{Link, Node, Place, Slot},
    splice::Graft,
};
use crate::{Range, Result, Tree};

/// The most that one worker takes at once.
const PART_BYTES: u64 = 256 << 10;
/// How many parts run between two looks at the limits.
const WAVE_PARTS: usize = 64;
/// One call stops once it has copied this much.
const MAX_MOVED_BYTES: u64 = 96 << 20;
/// One call looks at no more pages than this, which bounds the branch records that it reads.
const MAX_PAGES: u64 = 1 << 20;

/// Where the cleaner goes on.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    range: Range,
    key: Vec<u8>,
}

impl Default for Cursor {
    fn default() -> Self {
        Self { range: Range::Headers, key: Vec::new() }
    }
}

impl Tree {
    /// A fork with the same items, whose commit does a bounded share of freeing disk space.
    ///
    /// Call it once for each commit. It costs nothing while little space is wasted.
    pub fn tidy(&self) -> Result<Self> {
        let cleaning = self.cleaning();
        let mut tree = self.clone();
        if cleaning.segments.is_empty() {
            return Ok(tree);
        }
        let all_pages: u64 = Range::ALL.map(|range| pages(range, self.totals(range).bytes)).iter().sum();
        let mut pages_left = (all_pages * cleaning.share_per_million).div_ceil(1_000_000).min(MAX_PAGES);
        let mover = Mover::new(|segment| cleaning.segments.binary_search(&segment).is_ok());
        // The first range comes up twice if the round began in its middle.
        for _ in 0..=Range::ALL.len() {
            if pages_left > 0 && mover.has_room() {
                tree = tree.tidy_range(&mover, &mut pages_left)?;
            }
        }
        Ok(tree)
    }

    /// Goes on from the cursor until a limit or the end of the range.
    fn tidy_range(&self, mover: &Mover<impl Fn(u32) -> bool + Sync>, pages_left: &mut u64) -> Result<Self> {
        let range = self.cursor.range;
        let trie = Trie::cold(range);
        let mut walk = self.walk(range, &self.cursor.key);
        let mut grafts = Vec::new();
        while *pages_left > 0 && mover.has_room() && walk.peek().is_some() {
            let mut wave = Vec::new();
            while wave.len() < WAVE_PARTS
                && *pages_left > 0
                && let Some(part) = walk.next_subtree(PART_BYTES)?
            {
                *pages_left = pages_left.saturating_sub(pages(range, part.summary.totals.bytes));
                wave.push(part);
            }
            // An unchanged part is grafted too, which renews the few records above it.
            let moved = wave.into_par_iter().map(|part| {
                let prefix = part.summary.prefix.clone();
                Ok(Graft { prefix, subtree: Some(mover.evacuate(trie, &part)?.unwrap_or(part)) })
            });
            grafts.extend(moved.collect::<Result<Vec<_>>>()?);
        }
        let mut tree = self.with_top(range, trie.splice(self.top(range).as_slice(), &grafts)?);
        tree.cursor = match walk.peek() {
            Some(next) => Cursor { range, key: next.summary.prefix.lowest().to_vec() },
            None => Cursor { range: Range::ALL[(range as usize + 1) % Range::ALL.len()], key: Vec::new() },
        };
        Ok(tree)
    }
}

/// Roughly how many pages hold this much.
fn pages(range: Range, bytes: u64) -> u64 {
    bytes.div_ceil(range.page_bytes())
}

/// Brings the records of some segments back into memory, so that a commit writes them elsewhere.
pub struct Mover<F> {
    is_leaving: F,
    moved_bytes: AtomicU64,
}

impl<F: Fn(u32) -> bool> Mover<F> {
    /// Moves records out of the segments that `is_leaving` names.
    pub fn new(is_leaving: F) -> Self {
        Self { is_leaving, moved_bytes: AtomicU64::new(0) }
    }

    /// An equal subtree with no record in those segments, or `None` if `link` already is one.
    pub fn evacuate(&self, trie: Trie, link: &Link) -> Result<Option<Link>> {
        let slot = self.moved(trie, link)?;
        Ok(slot.map(|slot| Link { summary: link.summary.clone(), place: Place::Shared(slot) }))
    }

    fn moved(&self, trie: Trie, link: &Link) -> Result<Option<Arc<Slot>>> {
        let location = link.location();
        let must_move = location.is_some_and(|location| (self.is_leaving)(location.segment));
        let node = if trie.is_page(link) {
            must_move.then(|| link.page(trie.heat)).transpose()?.map(Node::Page)
        } else {
            let branch = link.branch(trie.heat)?;
            let changed = branch.with_moved(|child| {
                let stays = trie.range.is_page(child.encoded.totals)
                    && child.location().is_some_and(|location| !(self.is_leaving)(location.segment));
                if stays { Ok(None) } else { self.moved(trie, &child.link()) }
            })?;
            changed.or(must_move.then_some(branch)).map(|branch| Node::Branch(link.summary.hash, branch))
        };
        Ok(node.map(|node| {
            self.moved_bytes.fetch_add(location.map_or(0, |location| location.size.into()), Relaxed);
            Slot::new(node, trie.heat)
        }))
    }

    fn has_room(&self) -> bool {
        self.moved_bytes.load(Relaxed) < MAX_MOVED_BYTES
    }
}
