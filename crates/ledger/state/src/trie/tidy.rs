//! The cleaner.
//!
//! A segment file is removed only when nothing in it is live, and random updates leave a few live
//! records in every file. The cleaner goes round the trie in key order and copies the records that
//! lie in the emptiest segments. It works on a fork like any other edit, so it needs no locks and
//! no recovery of its own, and the copies land in key order.
//!
//! Payments kill mostly branch records. Finding those takes a sixteenth of the reading that finding
//! pages does, so they have a faster round of their own.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::{
    Trie,
    link::{Link, Node},
    revise::Revision,
    splice::Graft,
};
use crate::{Range, Result, Tree, store::record::Location};

/// How many parts run between two looks at the limits.
const WAVE_PARTS: usize = 64;
/// One round looks at no more records than this in a call, which bounds what it reads.
const MAX_LOOKS: u64 = 1 << 20;

/// The records that the cleaner looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Round {
    /// Any, in the segments that may hold pages.
    Pages,
    /// Those in the segments that hold only branches.
    Branches,
}

impl Round {
    /// Both rounds.
    pub const ALL: [Self; 2] = [Self::Pages, Self::Branches];

    /// The lowest tier that it looks at.
    fn tier(self) -> u32 {
        self as u32
    }

    /// The most that one worker takes at once.
    fn part_bytes(self) -> u64 {
        256 << 10 << (4 * self.tier())
    }

    /// Roughly how many records of its tier hold this much.
    fn looks(self, trie: Trie, bytes: u64) -> u64 {
        bytes.div_ceil(trie.floor(self.tier() + 1))
    }
}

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
        let cleanings = self.origin.read().clone();
        let mut tree = self.clone();
        for (round, cleaning) in Round::ALL.into_iter().zip(cleanings) {
            // The share is of the pages. A tile takes one look and more of it dies at once, so tiles are gone through sooner.
            let looks = |range| round.looks(Trie::of(range, false), self.totals(range).bytes);
            let all: u64 = Range::ALL.map(looks).iter().sum();
            let mut looks_left = (all * cleaning.share_per_million).div_ceil(1_000_000).min(MAX_LOOKS);
            let is_leaving = |segment| cleaning.segments.binary_search(&segment).is_ok();
            let mover = Mover { room: cleaning.moved_bytes, ..Mover::new(round, is_leaving) };
            // The first range comes up twice if the round began in its middle.
            for _ in 0..=Range::ALL.len() {
                if looks_left > 0 && mover.has_room() {
                    tree = tree.tidy_range(&mover, &mut looks_left)?;
                }
            }
        }
        Ok(tree)
    }

    /// Goes on from the cursor until a limit or the end of the range.
    fn tidy_range(&self, mover: &Mover<impl Fn(u32) -> bool + Sync>, looks_left: &mut u64) -> Result<Self> {
        let round = mover.round;
        let Cursor { range, ref key } = self.cursors[round as usize];
        let trie = self.trie(range);
        let mut walk = self.walk(range, key);
        let mut grafts = Vec::new();
        while *looks_left > 0 && mover.has_room() && walk.peek().is_some() {
            let mut wave = Vec::new();
            while wave.len() < WAVE_PARTS
                && *looks_left > 0
                && let Some(part) = walk.next_subtree(round.part_bytes())?
            {
                *looks_left = looks_left.saturating_sub(round.looks(trie, part.summary.totals.bytes));
                wave.push(part);
            }
            // An unchanged part is grafted too, which renews the few records above it.
            let moved = wave.into_par_iter().map(|part| {
                let prefix = part.summary.prefix.clone();
                Ok(Graft { prefix, subtree: Some(mover.evacuate(trie, &part)?.unwrap_or(part)) })
            });
            grafts.extend(moved.collect::<Result<Vec<_>>>()?);
        }
        let mut tree = self.with_top(range, trie.splice(self.top(range).as_slice(), &grafts)?)?;
        tree.cursors[round as usize] = match walk.peek() {
            Some(next) => Cursor { range, key: next.summary.prefix.lowest().to_vec() },
            None => {
                let ranges = Range::ALL.len() - usize::from(self.top(Range::Cells).is_none());
                Cursor { range: Range::ALL[(range as usize + 1).min(ranges) % ranges], key: Vec::new() }
            }
        };
        Ok(tree)
    }
}

/// Brings the records of some segments back into memory, so that a commit writes them elsewhere.
pub struct Mover<F> {
    round: Round,
    is_leaving: F,
    moved_bytes: AtomicU64,
    /// The cleaner stops once it has moved this much.
    room: u64,
}

impl<F: Fn(u32) -> bool> Mover<F> {
    /// Moves records out of the segments that `is_leaving` names.
    pub fn new(round: Round, is_leaving: F) -> Self {
        Self { round, is_leaving, moved_bytes: AtomicU64::new(0), room: u64::MAX }
    }

    /// An equal subtree with no record in those segments, or `None` if `link` already is one.
    pub fn evacuate(&self, trie: Trie, link: &Link) -> Result<Option<Link>> {
        let must_move = link.location().is_some_and(|location| self.leaves(location));
        let moved = match trie.is_leaf(link) {
            true if must_move => Link::shared(link.summary.clone(), Node::Page(link.leaf(trie)?), trie.heat),
            true => return Ok(None),
            false => match self.evacuate_branch(trie, link, must_move)? {
                Some(moved) => moved,
                None => return Ok(None),
            },
        };
        self.moved_bytes.fetch_add(moved.slot().map_or(0, |slot| slot.size.into()), Relaxed);
        Ok(Some(moved))
    }

    fn evacuate_branch(&self, trie: Trie, link: &Link, must_move: bool) -> Result<Option<Link>> {
        let (mut branch, mut positions, mut children) = (link.branch(trie.heat)?, Vec::new(), Vec::new());
        branch.expect(usize::MAX);
        for (position, child) in branch.children().enumerate() {
            let stays = trie.tier(child.encoded.totals) <= self.round.tier()
                && child.address().is_some_and(|address| !address.locations().any(|it| self.leaves(it)));
            if !stays && let Some(moved) = self.evacuate(trie, &child.link())? {
                positions.push(position);
                children.push(Some(moved));
            }
        }
        if branch.base().is_some_and(|base| self.leaves(base)) {
            branch = branch.without_base();
        } else if !must_move && children.is_empty() {
            return Ok(None);
        }
        let (branch, mut moved) = (branch.indexed(), None);
        trie.revise(vec![Revision { link, branch, positions: &positions, children: &children }], |it| {
            moved = it.ok()
        });
        Ok(Some(moved.expect("no child has changed its size")))
    }

    fn leaves(&self, location: Location) -> bool {
        (self.is_leaving)(location.segment)
    }

    fn has_room(&self) -> bool {
        self.moved_bytes.load(Relaxed) < self.room
    }
}
