//! Rewriting a stretch of items in key order, up to a limit.
//!
//! Where the stretch ends depends on the weight of every item before that point, which is known
//! only after the work is done. So workers first run ahead on small subtrees, until the finished
//! ones alone reach the limit. One thread then adds up their results in key order. It does again
//! any subtree that crosses the limit or failed, this time knowing the exact sum before it. The
//! result is that of one thread going item by item.

use std::{collections::VecDeque, ops::Range as Span};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    Trie,
    link::{Link, Stored},
    pages::on_disk,
    splice::Graft,
    walk::Walk,
};
use crate::{
    Fault, Range, Result, Tree,
    format::{check_item, page::Batch},
    store::{patch, spool::CACHED_STORE_BYTES},
};

/// The most that a worker takes at once, unless one page is larger.
const PART_BYTES: u64 = 256 << 10;

/// A worker reads, decides on and hashes up to this many pages in a row together.
const RUN_PAGES: usize = 32;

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
    /// The new values, end to end.
    pub values: Vec<u8>,
    /// Each item's weight and verdict, and where its new value is.
    pub items: VecDeque<(u64, Verdict<N>, Span<usize>)>,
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

/// The result for one subtree.
struct Part<N> {
    subtree: Option<Link>,
    /// How many of its pages are to be written.
    pages: u64,
    next: Option<Vec<u8>>,
    weight: u64,
    visited: u64,
    replaced: u64,
    bytes: u64,
    flagged: Vec<(Vec<u8>, N)>,
    marks: Vec<Mark>,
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

struct Worker<'a, R: Rewriter> {
    trie: Trie,
    extent: Extent<'a>,
    /// Whether the pages that it has passed should leave the kernel's cache.
    uncaches: bool,
    rewriter: R,
    /// The items of some pages in a row, what becomes of the next few, and those so far as they should be.
    coming: Batch,
    decided: Decided<R::Note>,
    batch: Batch,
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
        let (trie, bytes) = (Trie::cold(range), Range::ALL.map(|range| self.totals(range).bytes));
        let uncaches = range == Range::Entries && bytes.iter().sum::<u64>() > CACHED_STORE_BYTES;
        let start = || {
            worker().map(|rewriter| Worker {
                trie,
                extent,
                uncaches,
                rewriter,
                batch: Batch::default(),
                coming: Default::default(),
                decided: Decided { values: Vec::new(), items: VecDeque::new() },
            })
        };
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
            if part.pages > 0 {
                grafts.push(Graft { prefix: link.summary.prefix, subtree: part.subtree });
            }
            if sum.next.is_some() {
                break;
            }
        }
        sum.tree = self.with_top(range, trie.splice(self.top(range).as_slice(), &grafts)?)?;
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

impl<R: Rewriter> Worker<'_, R> {
    fn run(&mut self, subtree: &Link, limit: Limit) -> Result<Part<R::Note>, R::Error> {
        let mut part = Part {
            subtree: None,
            pages: 0,
            next: None,
            weight: 0,
            visited: 0,
            replaced: 0,
            bytes: 0,
            flagged: Vec::new(),
            marks: Vec::new(),
        };
        part.subtree = self.rewrite(subtree, limit, &mut part)?;
        Ok(part)
    }

    /// What `subtree` becomes. A record with no new page below it stays, however the parts were cut.
    fn rewrite(
        &mut self,
        subtree: &Link,
        limit: Limit,
        part: &mut Part<R::Note>,
    ) -> Result<Option<Link>, R::Error> {
        let (mut pieces, before) = (Vec::new(), part.pages);
        let mut walk = Walk::new(self.trie.range, Some(subtree.clone()), &[]);
        walk.descend()?;
        while let Some(child) = walk.skip() {
            if part.next.is_some() || child.summary.prefix.is_below(self.extent.from) {
                pieces.push(child);
            } else if !self.trie.is_page(&child) {
                pieces.extend(self.rewrite(&child, limit, part)?);
            } else {
                let (mut run, until) = (vec![child], self.extent.until);
                let is_due = |link: &&Link| {
                    self.trie.is_page(link) && until.is_none_or(|end| link.summary.prefix.lowest() < end)
                };
                while run.len() < RUN_PAGES && walk.peek().filter(is_due).is_some() {
                    run.extend(walk.skip());
                }
                self.rewrite_pages(&run, limit, part, &mut pieces)?;
            }
        }
        Ok(if part.pages == before { Some(subtree.clone()) } else { self.trie.join(&pieces)? })
    }

    /// Adds to `pieces` what some pages in a row become.
    fn rewrite_pages(
        &mut self,
        run: &[Link],
        limit: Limit,
        part: &mut Part<R::Note>,
        pieces: &mut Vec<Link>,
    ) -> Result<(), R::Error> {
        let (trie, read) = (self.trie, self.trie.read_pages(run)?);
        self.coming.clear();
        self.decided.items.clear();
        self.batch.clear();
        for page in read.contents() {
            self.coming.push_page(&page?, |_| true);
        }
        // For each new page, the record that it can be a patch of.
        let (mut spans, mut bases, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        for (link, record) in read.iter() {
            let (start, replaced) = (self.batch.len(), part.replaced);
            if part.next.is_some() {
                kept.push(link.clone());
                continue;
            }
            self.visit(start..start + link.summary.totals.items as usize, limit, part)?;
            let stored = on_disk(link).filter(|_| trie.range == Range::Entries);
            stored
                .filter(|_| self.uncaches)
                .map_or(Ok(()), |stored| stored.files.sweep_past(stored.address.location))?;
            // One patched page would keep a whole file of the old layout on the disk.
            if part.replaced == replaced && link.stored().is_none_or(|stored| stored.patch.is_empty()) {
                kept.push(link.clone());
                continue;
            }
            part.pages += 1;
            trie.split(&self.batch, start..self.batch.len(), &mut spans);
            let is_patched = spans.len() == bases.len() + 1 && patch::is_bulky(link.summary.totals);
            bases.resize(spans.len(), stored.filter(|_| is_patched).map(|stored| (stored, record)));
        }
        let made = trie.pages(&self.batch, &spans, |index, page| {
            let (stored, base) = bases[index]?;
            Some(Stored { patch: patch::around_bulk(base, page)?.into(), ..stored.clone() })
        });
        let (start, is_mixed) = (pieces.len(), !kept.is_empty());
        pieces.extend(made.into_iter().chain(kept));
        if is_mixed {
            pieces[start..].sort_by(|a, b| a.summary.prefix.cmp(&b.summary.prefix));
        }
        Ok(())
    }

    /// Visits the coming items of one page, and adds all of them to the batch as they should be.
    fn visit(&mut self, page: Span<usize>, limit: Limit, part: &mut Part<R::Note>) -> Result<(), R::Error> {
        let Self { extent: Extent { from, until, mark_every, .. }, coming, decided, .. } = self;
        for index in page {
            let (key, mut value) = (coming.key(index), coming.value(index));
            let is_due = part.next.is_none() && (part.visited > 0 || key >= *from);
            let is_past = |key| until.is_some_and(|until| key >= until);
            if is_due && (is_past(key) || limit.after(part.weight, part.visited).is_spent()) {
                part.next = Some(key.to_vec());
            } else if is_due {
                if let Some(every) = *mark_every
                    && part.marks.last().is_none_or(|last| part.weight - last.weight >= every)
                {
                    let Part { weight, visited, replaced, .. } = *part;
                    part.marks.push(Mark { key: key.to_vec(), weight, visited, replaced });
                }
                if decided.items.is_empty() {
                    decided.values.clear();
                    let items = (index..coming.len()).map(|index| (coming.key(index), coming.value(index)));
                    self.rewriter.ahead(items.take_while(|(key, _)| !is_past(key)), decided);
                }
                let (weight, verdict, new) = match decided.items.pop_front() {
                    Some(item) => item,
                    None => {
                        decided.values.clear();
                        let (weight, verdict) = self.rewriter.item(key, value, &mut decided.values)?;
                        (weight, verdict, 0..decided.values.len())
                    }
                };
                part.weight = part.weight.saturating_add(weight);
                part.visited += 1;
                if let Verdict::Replace | Verdict::ReplaceAndFlag(_) = verdict {
                    value = &decided.values[new];
                    check_item(&[], key, value)?;
                    part.replaced += 1;
                    part.bytes += (key.len() + value.len()) as u64;
                }
                if let Verdict::Flag(note) | Verdict::ReplaceAndFlag(note) = verdict {
                    part.flagged.push((key.to_vec(), note));
                }
            }
            self.batch.push(key, value);
        }
        Ok(())
    }
}
