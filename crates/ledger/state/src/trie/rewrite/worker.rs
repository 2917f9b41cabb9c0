//! One thread's part of a rewrite: a subtree's pages are read, decided on and made anew in long runs.

use std::ops::Range as Span;

use super::{Decided, Extent, Limit, Mark, Rewriter};
use crate::{
    Range, Result,
    format::{
        check_item,
        run::{self, Run},
    },
    store::patch,
    trie::{
        Trie,
        link::{Link, Stored},
        pages::on_disk,
        totals,
    },
};

/// A worker reads, decides on and hashes up to this many leaves in a row together.
const RUN_PAGES: usize = 128;

/// The result for one subtree.
pub struct Part<N> {
    /// What it becomes, unless it stays.
    pub subtree: Option<Link>,
    pub next: Option<Vec<u8>>,
    pub weight: u64,
    pub visited: u64,
    pub replaced: u64,
    pub bytes: u64,
    pub flagged: Vec<(Vec<u8>, N)>,
    pub marks: Vec<Mark>,
}

pub struct Worker<'a, R: Rewriter> {
    trie: Trie,
    /// Whether the pages that it has passed should leave the kernel's cache.
    uncaches: bool,
    visitor: Visitor<'a, R>,
    /// Room for a run's records, and for its keys.
    records: Vec<u8>,
    keys: Vec<u8>,
}

/// Decides on the items of a run.
struct Visitor<'a, R: Rewriter> {
    extent: Extent<'a>,
    rewriter: R,
    decided: Decided<R::Note>,
    /// Room for the value of an item that is decided alone.
    value: Vec<u8>,
}

/// A subtree, opened down to the pages that may have items of the extent.
#[derive(Default)]
struct Opened {
    /// Those pages in key order.
    pages: Vec<Link>,
    /// The subtrees below and above the extent.
    outside: [Vec<Link>; 2],
    /// The opened branches, parents first. Each has its span among the lower subtrees, the pages and the higher ones.
    branches: Vec<(Link, Span<usize>)>,
}

/// What becomes of some old pages.
#[derive(Default)]
struct Made {
    pages: Vec<Link>,
    /// How many of those replace each old one. It is zero for one that stays.
    counts: Vec<usize>,
}

impl<'a, R: Rewriter> Worker<'a, R> {
    pub fn new(trie: Trie, extent: Extent<'a>, uncaches: bool, rewriter: R) -> Self {
        let decided = Decided { values: Vec::new(), items: Vec::new(), notes: Vec::new() };
        let visitor = Visitor { extent, rewriter, decided, value: Vec::new() };
        Self { trie, uncaches, visitor, records: Vec::new(), keys: Vec::new() }
    }

    pub fn run(&mut self, top: &Link, limit: Limit) -> Result<Part<R::Note>, R::Error> {
        let (subtree, next, weight, visited, replaced, bytes, flagged, marks) = Default::default();
        let mut part = Part { subtree, next, weight, visited, replaced, bytes, flagged, marks };
        let (mut opened, mut made) = (Opened::default(), Made::default());
        opened.add(self.trie, top.clone(), &self.visitor.extent)?;
        made.counts.resize(opened.outside[0].len(), 0);
        let runs = opened.pages.len().div_ceil(RUN_PAGES).max(1);
        for run in opened.pages.chunks(opened.pages.len().div_ceil(runs).max(1)) {
            if part.next.is_none() {
                self.rewrite(run, limit, &mut part, &mut made)?;
            }
        }
        if !made.pages.is_empty() {
            part.subtree = self.trie.join(&opened.pieces(made))?;
        }
        Ok(part)
    }

    /// Adds to `made` what some pages in a row become.
    fn rewrite(
        &mut self,
        run: &[Link],
        limit: Limit,
        part: &mut Part<R::Note>,
        made: &mut Made,
    ) -> Result<(), R::Error> {
        let (trie, read) = (self.trie, self.trie.read_leaves(run, &mut self.records)?);
        let mut items = run::items(read.iter().map(|page| &*page.content), totals(run), &mut self.keys);
        let (visited, decided) = (self.visitor.visit(&items, limit, part)?, &self.visitor.decided);
        for ((_, value), (_, new)) in items[visited.clone()].iter_mut().zip(&decided.items) {
            *value = new.clone().map_or(value, |new| &decided.values[new]);
        }
        let is_replaced =
            |index| visited.contains(&index) && decided.items[index - visited.start].1.is_some();
        let (items, mut page) = (Run::new(items), 0..0);
        // For each new page, the record that it can be a patch of.
        let (mut spans, mut bases) = (Vec::with_capacity(2 * run.len()), Vec::with_capacity(2 * run.len()));
        for (link, read) in run.iter().zip(&read) {
            page = page.end..page.end + link.summary.totals.items as usize;
            if page.start > visited.end {
                break;
            }
            let stored = on_disk(link).filter(|_| trie.range == Range::Entries);
            if let Some(stored) = stored.filter(|_| self.uncaches) {
                stored.files.sweep_past(stored.address.location)?;
            }
            // One patched page would keep a whole file of the old layout on the disk.
            if page.clone().any(is_replaced) || link.stored().is_some_and(|stored| !stored.patch.is_empty()) {
                trie.split(&items, page.clone(), &mut spans);
            }
            made.counts.push(spans.len() - bases.len());
            let is_patched = spans.len() == bases.len() + 1 && patch::is_bulky(link.summary.totals);
            bases.resize(spans.len(), stored.filter(|_| is_patched).map(|stored| (stored, read.record)));
        }
        made.pages.extend(trie.leaves(&items, &spans, |index, page| {
            let (stored, base) = bases[index]?;
            Some(Stored { patch: patch::around_bulk(base, page)?.into(), ..stored.clone() })
        }));
        Ok(())
    }
}

impl<R: Rewriter> Visitor<'_, R> {
    /// Visits those of a run's items that are due, and says which those were.
    fn visit(
        &mut self,
        items: &[(&[u8], &[u8])],
        limit: Limit,
        part: &mut Part<R::Note>,
    ) -> Result<Span<usize>, R::Error> {
        let Extent { from, until, mark_every, .. } = self.extent;
        self.decided.values.clear();
        self.decided.items.clear();
        self.decided.notes.clear();
        let place = |edge: &[u8]| items.partition_point(|(key, _)| *key < edge);
        let (start, end) = (place(from), until.map_or(items.len(), place));
        let mut index = start;
        while index < end && part.weight < limit.weight && part.visited < limit.items {
            let key = items[index].0;
            if let Some(every) = mark_every
                && part.marks.last().is_none_or(|last| part.weight - last.weight >= every)
            {
                let Part { weight, visited, replaced, .. } = *part;
                part.marks.push(Mark { key: key.to_vec(), weight, visited, replaced });
            }
            if self.decided.items.len() == index - start {
                self.decide(&items[index..end])?;
            }
            let (weight, new) = &self.decided.items[index - start];
            part.weight = part.weight.saturating_add(*weight);
            part.visited += 1;
            if let Some(new) = new {
                check_item(&[], key, &self.decided.values[new.clone()])?;
                part.replaced += 1;
                part.bytes += (key.len() + new.len()) as u64;
            }
            index += 1;
        }
        let notes = self.decided.notes.drain(..).take_while(|(at, _)| start + at < index);
        part.flagged.extend(notes.map(|(at, note)| (items[start + at].0.to_vec(), note)));
        part.next = items.get(index).map(|(key, _)| key.to_vec());
        Ok(start..index)
    }

    /// Decides on one or more of the coming items.
    fn decide(&mut self, coming: &[(&[u8], &[u8])]) -> Result<(), R::Error> {
        self.decided.add_next(&mut self.rewriter, coming, &mut self.value)
    }
}

impl Opened {
    fn len(&self) -> usize {
        self.outside[0].len() + self.pages.len() + self.outside[1].len()
    }

    /// Adds the next subtree. The first page past the extent is opened too, since it has the key to go on from.
    fn add(&mut self, trie: Trie, link: Link, extent: &Extent<'_>) -> Result<()> {
        let last = self.pages.last().zip(extent.until);
        if link.summary.prefix.is_below(extent.from) {
            self.outside[0].push(link);
        } else if last.is_some_and(|(page, end)| page.summary.prefix.lowest() >= end.max(extent.from)) {
            self.outside[1].push(link);
        } else if trie.is_leaf(&link) {
            self.pages.push(link);
        } else {
            let (branch, index, start) = (link.branch(trie.heat)?, self.branches.len(), self.len());
            self.branches.push((link, start..start));
            branch.children().try_for_each(|child| self.add(trie, child.link(), extent))?;
            self.branches[index].1.end = self.len();
        }
        Ok(())
    }

    /// The new pages, among the largest subtrees that have none. So such a record stays, however the parts were cut.
    fn pieces(self, Made { pages, mut counts }: Made) -> Vec<Link> {
        counts.resize(self.len(), 0);
        if !counts.contains(&0) {
            return pages;
        }
        let ([below, above], mut new) = (self.outside, pages.into_iter());
        let stays = |(_, span): &(Link, Span<usize>)| counts[span.clone()].iter().all(|count| *count == 0);
        let (mut kept, mut kept_end) = (self.branches.into_iter().filter(stays).peekable(), 0);
        let mut pieces = Vec::new();
        for (index, old) in below.into_iter().chain(self.pages).chain(above).enumerate() {
            while let Some((branch, span)) = kept.next_if(|(_, span)| span.start == index) {
                pieces.extend((index >= kept_end).then_some(branch));
                kept_end = kept_end.max(span.end);
            }
            pieces.extend((index >= kept_end && counts[index] == 0).then_some(old));
            pieces.extend(new.by_ref().take(counts[index]));
        }
        pieces
    }
}
