//! One thread's part of a rewrite: a subtree's pages are read, decided on and made anew in long runs.

use std::{collections::VecDeque, ops::Range as Span};

use super::{Decided, Extent, Limit, Mark, Rewriter, Verdict};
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

/// A worker reads, decides on and hashes up to this many pages in a row together.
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
    /// The index of each item that gets a new value, and where in `decided` that is.
    replaced: Vec<(usize, Span<usize>)>,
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
    pub fn new(extent: Extent<'a>, uncaches: bool, rewriter: R) -> Self {
        let decided = Decided { values: Vec::new(), items: VecDeque::new() };
        let visitor = Visitor { extent, rewriter, decided, replaced: Vec::new(), value: Vec::new() };
        Self { trie: Trie::cold(extent.range), uncaches, visitor, records: Vec::new(), keys: Vec::new() }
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
        let (trie, read) = (self.trie, self.trie.read_pages(run, &mut self.records)?);
        let mut items = run::items(read.iter().map(|page| &*page.content), totals(run), &mut self.keys);
        let stop = self.visitor.visit(&items, limit, part)?;
        let mut replaced = &self.visitor.replaced[..];
        for (index, value) in replaced {
            items[*index].1 = &self.visitor.decided.values[value.clone()];
        }
        let (items, mut page) = (Run::new(items), 0..0);
        // For each new page, the record that it can be a patch of.
        let (mut spans, mut bases) = (Vec::with_capacity(2 * run.len()), Vec::with_capacity(2 * run.len()));
        for (link, read) in run.iter().zip(&read) {
            page = page.end..page.end + link.summary.totals.items as usize;
            if page.start > stop {
                break;
            }
            let stored = on_disk(link).filter(|_| trie.range == Range::Entries);
            if let Some(stored) = stored.filter(|_| self.uncaches) {
                stored.files.sweep_past(stored.address.location)?;
            }
            let changes = replaced.iter().take_while(|(index, _)| *index < page.end).count();
            replaced = &replaced[changes..];
            // One patched page would keep a whole file of the old layout on the disk.
            if changes > 0 || link.stored().is_some_and(|stored| !stored.patch.is_empty()) {
                trie.split(&items, page.clone(), &mut spans);
            }
            made.counts.push(spans.len() - bases.len());
            let is_patched = spans.len() == bases.len() + 1 && patch::is_bulky(link.summary.totals);
            bases.resize(spans.len(), stored.filter(|_| is_patched).map(|stored| (stored, read.record)));
        }
        made.pages.extend(trie.pages(&items, &spans, |index, page| {
            let (stored, base) = bases[index]?;
            Some(Stored { patch: patch::around_bulk(base, page)?.into(), ..stored.clone() })
        }));
        Ok(())
    }
}

impl<R: Rewriter> Visitor<'_, R> {
    /// Visits those of a run's items that are due. Gives the index at which it stopped.
    fn visit(
        &mut self,
        items: &[(&[u8], &[u8])],
        limit: Limit,
        part: &mut Part<R::Note>,
    ) -> Result<usize, R::Error> {
        let Extent { from, until, mark_every, .. } = self.extent;
        self.decided.values.clear();
        self.decided.items.clear();
        self.replaced.clear();
        let place = |edge: &[u8]| items.partition_point(|(key, _)| *key < edge);
        let (mut index, end) = (place(from), until.map_or(items.len(), place));
        while index < end && part.weight < limit.weight && part.visited < limit.items {
            let key = items[index].0;
            if let Some(every) = mark_every
                && part.marks.last().is_none_or(|last| part.weight - last.weight >= every)
            {
                let Part { weight, visited, replaced, .. } = *part;
                part.marks.push(Mark { key: key.to_vec(), weight, visited, replaced });
            }
            if self.decided.items.is_empty() {
                self.decide(&items[index..end])?;
            }
            let (weight, verdict, new) = self.decided.items.pop_front().expect("one at least is decided");
            part.weight = part.weight.saturating_add(weight);
            part.visited += 1;
            if let Verdict::Replace | Verdict::ReplaceAndFlag(_) = verdict {
                check_item(&[], key, &self.decided.values[new.clone()])?;
                part.replaced += 1;
                part.bytes += (key.len() + new.len()) as u64;
                self.replaced.push((index, new));
            }
            if let Verdict::Flag(note) | Verdict::ReplaceAndFlag(note) = verdict {
                part.flagged.push((key.to_vec(), note));
            }
            index += 1;
        }
        part.next = items.get(index).map(|(key, _)| key.to_vec());
        Ok(index)
    }

    /// Decides on one or more of the coming items.
    fn decide(&mut self, coming: &[(&[u8], &[u8])]) -> Result<(), R::Error> {
        self.rewriter.ahead(coming.iter().copied(), &mut self.decided);
        if self.decided.items.is_empty() {
            let (Decided { values, items }, (key, value)) = (&mut self.decided, coming[0]);
            self.value.clear();
            let (weight, verdict) = self.rewriter.item(key, value, &mut self.value)?;
            items.push_back((weight, verdict, values.len()..values.len() + self.value.len()));
            values.extend_from_slice(&self.value);
        }
        Ok(())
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
        } else if trie.is_page(&link) {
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
