//! Rewriting a stretch of items in key order, up to a limit.
//!
//! Where the stretch ends depends on the weight of every item before that point, which is known
//! only after the work is done. So workers first run ahead on small subtrees, until the finished
//! ones alone reach the limit. One thread then adds up their results in key order. It does again
//! any subtree that crosses the limit or failed, this time knowing the exact sum before it. The
//! result is that of one thread going item by item.

mod worker;

use std::ops::Range as Span;

use parking_lot::Mutex;
use rayon::prelude::*;

use super::{link::Link, splice::Graft, walk::Walk};
use crate::{Fault, Range, Result, Tree, store::spool::CACHED_STORE_BYTES};
use worker::{Part, Worker};

/// The most that a worker takes at once, unless one page is larger.
const PART_BYTES: u64 = 256 << 10;

/// Less than this is not worth another thread.
const THREAD_BYTES: u64 = 32 << 10;

/// A part is sized so that what is left would give each thread this many. So parts shrink towards the
/// limit, where threads wait for each other and one part runs twice.
const PARTS_PER_THREAD: u64 = 4;

/// Decides what becomes of each item. Each worker thread has its own.
pub trait Rewriter {
    /// What is reported about a flagged item.
    type Note: Send;
    /// Why a rewrite can fail.
    type Error: From<Fault> + Send;

    /// The weight of visiting one item, and what to do with it. `out` starts empty.
    ///
    /// This must depend on the item alone. It may be called twice for an item, or for one past the
    /// limit, so only the counts in [`Rewritten`] say what was visited.
    fn item(
        &mut self,
        key: &[u8],
        value: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<(u64, Verdict<Self::Note>), Self::Error>;

    /// Decides on any number of the coming items at once, from the first on, exactly as [`Self::item`] would.
    fn ahead<'a>(
        &mut self,
        _coming: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        _decided: &mut Decided<Self::Note>,
    ) {
    }
}

/// What becomes of some items in a row.
pub struct Decided<N> {
    /// The new values, end to end, after those of earlier items.
    pub values: Vec<u8>,
    /// Each item's weight, and where its new value is if it has one.
    items: Vec<(u64, Option<Span<usize>>)>,
    /// The notes of the flagged ones, each with its place in `items`.
    notes: Vec<(usize, N)>,
}

impl<N> Decided<N> {
    /// What a rewriter makes of some items that need not be neighbours: for each its weight, its verdict and its new value.
    pub fn each_of<R: Rewriter<Note = N>>(
        items: &[(&[u8], &[u8])],
        rewriter: &mut R,
    ) -> Result<impl Iterator<Item = (u64, Verdict<N>, Vec<u8>)> + use<N, R>, R::Error> {
        let (mut all, mut room) =
            (Self { values: Vec::new(), items: Vec::new(), notes: Vec::new() }, Vec::new());
        while all.items.len() < items.len() {
            all.add_next(rewriter, &items[all.items.len()..], &mut room)?;
        }
        let mut notes = all.notes.into_iter().peekable();
        Ok(all.items.into_iter().enumerate().map(move |(at, (weight, value))| {
            let verdict = match (&value, notes.next_if(|(place, _)| *place == at)) {
                (None, None) => Verdict::Keep,
                (Some(_), None) => Verdict::Replace,
                (None, Some((_, note))) => Verdict::Flag(note),
                (Some(_), Some((_, note))) => Verdict::ReplaceAndFlag(note),
            };
            (weight, verdict, all.values[value.unwrap_or_default()].to_vec())
        }))
    }

    /// Adds one or more of the `coming` items, from the first on.
    #[inline]
    fn add_next<R: Rewriter<Note = N>>(
        &mut self,
        rewriter: &mut R,
        coming: &[(&[u8], &[u8])],
        room: &mut Vec<u8>,
    ) -> Result<(), R::Error> {
        let (before, (key, value)) = (self.items.len(), coming[0]);
        rewriter.ahead(coming.iter().copied(), self);
        if self.items.len() == before {
            room.clear();
            let ((weight, verdict), start) = (rewriter.item(key, value, room)?, self.values.len());
            self.values.extend_from_slice(room);
            self.push(weight, verdict, start..start + room.len());
        }
        Ok(())
    }

    /// Adds the next item. `value` says where its new value is, if the verdict gives it one.
    #[inline(always)]
    pub fn push(&mut self, weight: u64, verdict: Verdict<N>, value: Span<usize>) {
        let is_replaced = matches!(verdict, Verdict::Replace | Verdict::ReplaceAndFlag(_));
        if let Verdict::Flag(note) | Verdict::ReplaceAndFlag(note) = verdict {
            self.notes.push((self.items.len(), note));
        }
        self.items.push((weight, is_replaced.then_some(value)));
    }
}

/// What becomes of one item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict<N> {
    /// It stays as it is.
    Keep,
    /// Its value becomes what was written to `out`.
    Replace,
    /// It stays as it is, and is reported.
    Flag(N),
    /// Its value becomes what was written to `out`, and it is reported.
    ReplaceAndFlag(N),
}

/// An item is visited if the weight and the count of those visited before it are both below these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    /// The limit on the sum of the weights.
    pub weight: u64,
    /// The limit on the number of items.
    pub items: u64,
}

/// The items that a rewrite may visit.
#[derive(Clone, Copy, Debug)]
pub struct Extent<'a> {
    /// Their range.
    pub range: Range,
    /// The lowest key.
    pub from: &'a [u8],
    /// The key at which it stops, whatever the limit.
    pub until: Option<&'a [u8]>,
    /// Asks for a [`Mark`] at the first item, and then at least once for about this much weight.
    pub mark_every: Option<u64>,
}

/// A visited item, and the sums over those that were visited before it. Which items are marked depends on
/// the threads.
#[derive(Clone, Debug)]
pub struct Mark {
    /// Its key.
    pub key: Vec<u8>,
    /// Their weight.
    pub weight: u64,
    /// Their number.
    pub visited: u64,
    /// How many of them got a new value.
    pub replaced: u64,
}

/// The result of [`Tree::rewrite`].
#[derive(Debug)]
pub struct Rewritten<N> {
    /// The fork with the new values.
    pub tree: Tree,
    /// The first key that was not visited, or `None` at the end of the range.
    pub next: Option<Vec<u8>>,
    /// The weight of the visited items.
    pub weight: u64,
    /// How many items were visited.
    pub visited: u64,
    /// How many of them got a new value.
    pub replaced: u64,
    /// The bytes of those items' keys and new values.
    pub bytes: u64,
    /// The flagged items, in key order.
    pub flagged: Vec<(Vec<u8>, N)>,
    /// In key order, if the extent asked for them.
    pub marks: Vec<Mark>,
}

impl<'a> Extent<'a> {
    /// All items of a range from a key on.
    pub fn from(range: Range, from: &'a [u8]) -> Self {
        Self { range, from, until: None, mark_every: None }
    }
}

impl Limit {
    /// Whether it allows no further item.
    pub fn is_spent(self) -> bool {
        self.weight == 0 || self.items == 0
    }

    /// What is left after some items.
    pub fn after(self, weight: u64, items: u64) -> Self {
        Self { weight: self.weight.saturating_sub(weight), items: self.items.saturating_sub(items) }
    }
}

/// What the workers share while they run ahead.
struct Ahead<N> {
    walk: Walk,
    /// The limit less the finished parts. It is never below what is really left for the next one.
    left: Limit,
    /// How many parts should be left.
    parts_left: u64,
    /// The size that would have given the last part its share. The first parts are single pages.
    part_bytes: u64,
    /// Each subtree that was taken, and its result if it got through without failing.
    parts: Vec<(Link, Option<Part<N>>)>,
}

impl Tree {
    /// Visits the items of `extent` in key order and up to `limit`, on all cores.
    pub fn rewrite<R: Rewriter>(
        &self,
        extent: Extent<'_>,
        limit: Limit,
        worker: impl Fn() -> Result<R, R::Error> + Sync,
    ) -> Result<Rewritten<R::Note>, R::Error> {
        let Extent { range, from, .. } = extent;
        let (trie, bytes) = (self.trie(range), Range::ALL.map(|range| self.totals(range).bytes));
        let uncaches = range == Range::Entries && bytes.iter().sum::<u64>() > CACHED_STORE_BYTES;
        let start = || worker().map(|rewriter| Worker::new(trie, extent, uncaches, rewriter));
        let threads = (self.totals(range).bytes / THREAD_BYTES).clamp(1, rayon::current_num_threads() as u64);
        let ahead = Mutex::new(Ahead {
            walk: self.walk(range, from),
            left: limit,
            parts_left: threads * PARTS_PER_THREAD,
            part_bytes: 0,
            parts: Vec::new(),
        });
        if threads > 1 {
            (0..threads as usize)
                .into_par_iter()
                .with_max_len(1)
                .try_for_each(|_| run_ahead(&ahead, start))?;
        }
        let Ahead { mut walk, parts, .. } = ahead.into_inner();
        let untouched = std::iter::from_fn(|| walk.next_subtree(PART_BYTES).transpose());
        let parts = parts.into_iter().map(Ok).chain(untouched.map(|link| link.map(|link| (link, None))));

        let mut worker = start()?;
        let mut grafts = Vec::new();
        let mut sum = Rewritten {
            tree: self.clone(),
            next: None,
            weight: 0,
            visited: 0,
            replaced: 0,
            bytes: 0,
            flagged: Vec::new(),
            marks: Vec::new(),
        };
        for taken in parts {
            let (link, part) = taken?;
            let left = limit.after(sum.weight, sum.visited);
            let mut part = match part {
                Some(part) if !left.after(part.weight, part.visited).is_spent() => part,
                _ => worker.run(&link, left)?,
            };
            sum.marks.extend(part.marks.into_iter().map(|mark| Mark {
                weight: sum.weight.saturating_add(mark.weight),
                visited: sum.visited + mark.visited,
                replaced: sum.replaced + mark.replaced,
                ..mark
            }));
            sum.weight = sum.weight.saturating_add(part.weight);
            sum.visited += part.visited;
            sum.replaced += part.replaced;
            sum.bytes += part.bytes;
            sum.flagged.append(&mut part.flagged);
            sum.next = part.next;
            if part.subtree.is_some() {
                grafts.push(Graft { prefix: link.summary.prefix, subtree: part.subtree });
            }
            if sum.next.is_some() {
                break;
            }
        }
        let fork = self.with_top(range, trie.splice(self.top(range).as_slice(), &grafts)?)?;
        sum.tree = self.with_unlisted(fork, range, || crate::Spans::between(from, sum.next.as_deref()));
        Ok(sum)
    }
}

/// Takes subtrees until the limit is surely reached. A failure only ends the running ahead: it
/// counts if the exact pass gets that far and meets it again.
fn run_ahead<'a, R: Rewriter>(
    ahead: &Mutex<Ahead<R::Note>>,
    start: impl Fn() -> Result<Worker<'a, R>, R::Error>,
) -> Result<(), R::Error> {
    if ahead.lock().left.is_spent() {
        return Ok(());
    }
    let mut worker = start()?;
    let mut shared = ahead.lock();
    while !shared.left.is_spent()
        && let part_bytes = shared.part_bytes
        && let Ok(Some(link)) = shared.walk.next_subtree(part_bytes)
    {
        let (index, left) = (shared.parts.len(), shared.left);
        shared.parts.push((link.clone(), None));
        drop(shared);
        let part = worker.run(&link, left).ok();
        shared = ahead.lock();
        shared.left = match &part {
            Some(part) if part.next.is_none() => shared.left.after(part.weight, part.visited),
            _ => Limit { weight: 0, items: 0 },
        };
        if let Some(part) = &part {
            let share = shared.left.weight / shared.parts_left;
            let scaled = link.summary.totals.bytes.saturating_mul(share) / part.weight.max(1);
            shared.part_bytes = scaled.min(PART_BYTES);
        }
        shared.parts[index].1 = part;
    }
    Ok(())
}
