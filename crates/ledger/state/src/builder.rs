//! Building a trie from scratch, from sorted items, in one pass and bounded memory.
//!
//! Edits work from the top down, by splitting. This works from the bottom up, from the *seams*: the
//! first bit in which each key differs from the one before. A run of items is a subtree exactly when
//! every seam inside it is deeper than the seams at its two ends. The two algorithms share only the
//! encodings, so an offline build that matches a live root is a real check.

use std::{ops::Range as Span, sync::Arc};

use bytes::Bytes;
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::{
    Disk, Fault, Range, Result, Revised, Roots, Store, Tree,
    format::{
        self, Summary, check_item, first_difference,
        page::{self, Batch, Sorted},
    },
    store::{
        record::{self, Location},
        segment::{self, Segments, Stream},
    },
    trie::{Trie, link::Heat},
};

/// How much is collected before it is hashed, and before it is written.
const BATCH_BYTES: u64 = 8 << 20;

/// The pages of such a batch that one thread hashes at once.
const PAGES_TOGETHER: usize = 64;

/// The seam before the first key and after the last. Real seams are counted from one.
const EDGE: u16 = 0;

/// Writes a new tree to a store.
///
/// Nothing is visible until the finished tree is committed.
pub struct Builder {
    ranges: [RangeBuilder; Range::ALL.len()],
    /// The first failed write ends the build.
    output: Result<Output>,
}

/// Computes the roots of a set of items, and stores nothing.
pub struct RootBuilder {
    ranges: [RangeBuilder; Range::ALL.len()],
}

/// Items in a row, with the pages made that no item outside them can change. That is most of a build's work, so any
/// thread may do it.
pub struct Pages {
    range: Range,
    /// The items before those pages, and after them, each with the seam on that side.
    ends: [(Batch, u16); 2],
    inner: Vec<Page>,
}

/// The seam before a page, its summary and its record.
type Page = (u16, Summary, Bytes);

impl Pages {
    /// The keys must ascend.
    pub fn of(range: Range, batch: Batch) -> Result<Self> {
        let mut previous = &[][..];
        let seams = batch.iter().map(|(key, value)| seam(std::mem::replace(&mut previous, key), key, value));
        let run = RangeBuilder { seams: seams.collect::<Result<_>>()?, batch, ..RangeBuilder::new(range) };
        let mut edges = (1..run.batch.len()).filter(|index| run.must_split_at(*index));
        let Some((first, last)) = edges.next().zip(edges.next_back()) else {
            return Ok(Self { range, ends: [(run.batch, EDGE), Default::default()], inner: Vec::new() });
        };
        let end = |span: Span<usize>, edge: usize| {
            let mut items = Batch::default();
            span.for_each(|index| items.push(run.batch.key(index), run.batch.value(index)));
            (items, run.seams[edge])
        };
        let spans = Vec::from_iter(run.spans(first, None).take_while(|span| span.end <= last));
        // The last pages stay open if their ends can be found only by looking past the run.
        let last = spans.last().map_or(first, |span| span.end);
        Ok(Self {
            range,
            ends: [end(0..first, first), end(last..run.batch.len(), last)],
            inner: run.pages(&spans),
        })
    }
}

/// Checks an item, and gives the seam before it.
#[inline]
fn seam(previous: &[u8], key: &[u8], value: &[u8]) -> Result<u16> {
    check_item(previous, key, value)?;
    Ok(if previous.is_empty() { EDGE } else { first_difference(previous, key) + 1 })
}

impl Builder {
    pub(crate) fn new(store: Store) -> Self {
        let output = store.writable_disk().map(|disk| Output {
            store,
            disk,
            segments: Segments::default(),
            full_size: segment::full_size(0),
            records: Vec::new(),
            unwritten_bytes: 0,
        });
        Self { ranges: Range::ALL.map(RangeBuilder::new), output }
    }

    /// Adds an item. Ranges may take turns, and the keys of each must ascend.
    pub fn push(&mut self, range: Range, key: &[u8], value: &[u8]) -> Result<()> {
        self.feed(range, |builder, output| builder.push(key, value, output))
    }

    /// Adds many items.
    pub fn add(&mut self, pages: Pages) -> Result<()> {
        self.feed(pages.range, |builder, output| builder.add(pages, output))
    }

    fn feed(
        &mut self,
        range: Range,
        step: impl FnOnce(&mut RangeBuilder, &mut Output) -> Result<()>,
    ) -> Result<()> {
        let output = self.output.as_mut().map_err(|fault| fault.clone())?;
        let fed = step(&mut self.ranges[range as usize], output)
            .and_then(|()| if output.unwritten_bytes >= BATCH_BYTES { output.write() } else { Ok(()) });
        // A refused item leaves the build as it was.
        if let Some(fault) = fed.as_ref().err().filter(|fault| !matches!(fault, Fault::Misuse(_))) {
            self.output = Err(fault.clone());
        }
        fed
    }

    /// The tree of all items. Commit it, or a fork of it, before any other tree: a commit removes the
    /// files that it does not use, and a later one would have to copy them through memory.
    pub fn finish(self) -> Result<Tree> {
        let mut output = self.output?;
        let [headers, entries, system, cells] = self.ranges.map(|builder| builder.finish(&mut output));
        let tops = [headers?, entries?, system?, cells?];
        output.write()?;
        output.store.adopt(std::mem::take(&mut output.segments), tops)
    }
}

impl RootBuilder {
    /// Starts without items.
    pub fn new() -> Self {
        Self { ranges: Range::ALL.map(RangeBuilder::new) }
    }

    /// Adds an item. Ranges may take turns, and the keys of each must ascend.
    pub fn push(&mut self, range: Range, key: &[u8], value: &[u8]) -> Result<()> {
        self.ranges[range as usize].push(key, value, &mut Discard)
    }

    /// Adds many items.
    pub fn add(&mut self, pages: Pages) -> Result<()> {
        self.ranges[pages.range as usize].add(pages, &mut Discard)
    }

    /// Adds a stretch of a revised trie, whose earlier one must come from a [`Builder`]. It says whether the subtrees
    /// that are kept can be part of the trie of these items, and if not the build is spoiled.
    pub fn add_revised(&mut self, Revised { range, items: [_, items], kept }: Revised) -> bool {
        let (builder, mut kept) = (&mut self.ranges[range as usize], kept.into_iter().peekable());
        let added = (0..=items.len()).try_for_each(|index| {
            while let Some((_, summary)) = kept.next_if(|(before, _)| *before == index) {
                builder.keep(summary)?;
            }
            if index < items.len() {
                builder.push(items.key(index), items.value(index), &mut Discard)
            } else {
                Ok(())
            }
        });
        added.is_ok()
    }

    /// The root of each range, unless the last subtrees that were kept do not fit.
    pub fn finish_revised(self) -> Option<Roots> {
        let [headers, entries, system, cells] = self.ranges.map(|builder| {
            let top = builder.finish(&mut Discard).ok()?;
            Some(top.map_or_else(format::empty_root, |(summary, _)| summary.hash))
        });
        Some([headers?, entries?, system?, cells?])
    }

    /// The root of each range.
    pub fn finish(self) -> Roots {
        self.finish_revised().expect("only a kept subtree can fail")
    }
}

impl Default for RootBuilder {
    fn default() -> Self {
        Self::new()
    }
}

/// Where finished records go.
trait Sink {
    /// Takes a record that comes in parts.
    fn add(&mut self, stream: Stream, parts: &[Bytes]) -> Result<Location>;
}

struct Discard;

impl Sink for Discard {
    fn add(&mut self, _: Stream, _: &[Bytes]) -> Result<Location> {
        Ok(Location::default())
    }
}

struct Output {
    store: Store,
    disk: Arc<dyn Disk>,
    segments: Segments,
    full_size: u32,
    /// Records that have a place, and are not yet written.
    records: Vec<(Location, Bytes)>,
    unwritten_bytes: u64,
}

impl Sink for Output {
    fn add(&mut self, stream: Stream, parts: &[Bytes]) -> Result<Location> {
        let record = if let [whole] = parts { whole.clone() } else { parts.concat().into() };
        let files = self.segments.all.len();
        let location = self
            .segments
            .reserve(&*self.disk, stream, record.len(), self.full_size, || self.store.claim_segment())?;
        if self.segments.all.len() > files {
            // The final size is unknown, so files grow with the build, and somewhat ahead of it.
            self.full_size = segment::full_size(4 * self.segments.size());
        }
        self.unwritten_bytes += record.len() as u64;
        self.records.push((location, record));
        Ok(location)
    }
}

impl Output {
    fn write(&mut self) -> Result<(), Fault> {
        self.records.sort_by_key(|(location, _)| location.segment);
        self.segments.write(
            &self.records,
            &[],
            |_| (),
            |record, buffer| buffer.extend_from_slice(record),
            |_, _| (),
        )?;
        self.records.clear();
        self.unwritten_bytes = 0;
        Ok(())
    }
}

impl Drop for Output {
    /// Gives back the space of an unfinished build. If that fails, the next open does it.
    fn drop(&mut self) {
        for &number in self.segments.all.keys() {
            let _ = self.disk.remove(&segment::file_name(number));
        }
    }
}

struct RangeBuilder {
    range: Range,
    /// The items that are in no page yet.
    batch: Batch,
    /// The seam before each of them.
    seams: Vec<u16>,
    /// Finished subtrees that wait for their right siblings. Their seams get deeper towards the end.
    spine: Vec<Subtree>,
    /// The lowest key of the subtree that was kept last, if any was.
    kept: Vec<u8>,
}

struct Subtree {
    /// The seam before its first key.
    seam: u16,
    summary: Summary,
    body: Body,
}

enum Body {
    Written(Location),
    /// The pages of a leaf, which may yet turn out to be part of a larger one.
    Pages(SmallVec<[Bytes; 1]>),
    /// A branch's children. Whether it gets a record of its own depends on its parent.
    Open(Vec<(Summary, Location)>),
}

impl Subtree {
    /// Gives it a record of its own, unless it has one.
    fn write(&self, trie: Trie, sink: &mut impl Sink) -> Result<Location> {
        let stream = Stream::of(trie.range, trie.tier(self.summary.totals), Heat::Cold, false);
        match &self.body {
            Body::Written(location) => Ok(*location),
            Body::Pages(pages) => sink.add(stream, pages),
            Body::Open(children) => sink.add(stream, &[record::branch(&self.summary.hash, children).into()]),
        }
    }

    fn seal(self, trie: Trie, sink: &mut impl Sink) -> Result<(Summary, Location)> {
        self.write(trie, sink).map(|location| (self.summary, location))
    }
}

impl RangeBuilder {
    fn new(range: Range) -> Self {
        Self { range, batch: Batch::default(), seams: Vec::new(), spine: Vec::new(), kept: Vec::new() }
    }

    fn previous(&self) -> &[u8] {
        if self.batch.is_empty() { &self.kept } else { self.batch.last_key() }
    }

    /// Adds a finished subtree, without its items.
    fn keep(&mut self, summary: Summary) -> Result<()> {
        let seam = seam(self.previous(), summary.prefix.lowest(), &[])?;
        summary.prefix.lowest().clone_into(&mut self.kept);
        self.flush(Some(seam), &mut Discard)?;
        self.close_deeper_than(seam, &mut Discard)?;
        self.spine.push(Subtree { seam, summary, body: Body::Written(Location::default()) });
        Ok(())
    }

    fn push(&mut self, key: &[u8], value: &[u8], sink: &mut impl Sink) -> Result<()> {
        self.seams.push(seam(self.previous(), key, value)?);
        self.batch.push(key, value);
        if self.batch.totals(0..self.batch.len()).bytes >= BATCH_BYTES {
            self.flush(None, sink)
        } else {
            Ok(())
        }
    }

    fn add(&mut self, pages: Pages, sink: &mut impl Sink) -> Result<()> {
        let Pages { ends: [(before, opening), (after, closing)], inner, .. } = pages;
        let mut after = after.iter();
        before.iter().try_for_each(|(key, value)| self.push(key, value, sink))?;
        if let Some((key, value)) = after.next() {
            self.flush(Some(opening), sink)?;
            self.append(inner, sink)?;
            self.seams.push(closing);
            self.batch.push(key, value);
        }
        after.try_for_each(|(key, value)| self.push(key, value, sink))
    }

    /// Makes every page that later items cannot change. That leaves at least one item, unless a page is known to end at `last_seam`.
    fn flush(&mut self, last_seam: Option<u16>, sink: &mut impl Sink) -> Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let spans = Vec::from_iter(self.spans(0, last_seam));
        let pages: Vec<_> = spans.par_chunks(PAGES_TOGETHER).map(|spans| self.pages(spans)).collect();
        pages.into_iter().try_for_each(|pages| self.append(pages, sink))?;
        let done = spans.last().map_or(0, |span| span.end);
        self.batch.remove_first(done);
        self.seams.drain(..done);
        Ok(())
    }

    fn append(&mut self, pages: Vec<Page>, sink: &mut impl Sink) -> Result<()> {
        for (seam, summary, page) in pages {
            self.close_deeper_than(seam, sink)?;
            self.spine.push(Subtree { seam, summary, body: Body::Pages([page].into()) });
        }
        Ok(())
    }

    /// Encodes some pages, and hashes them side by side.
    fn pages(&self, spans: &[Span<usize>]) -> Vec<Page> {
        let records = Vec::from_iter(spans.iter().map(|span| self.batch.encode(span.clone())));
        let hashes = page::hash_all(&Vec::from_iter(records.iter().map(Vec::as_slice)));
        let page = |((span, hash), record): ((&Span<usize>, _), Vec<u8>)| {
            let (first, last) = self.batch.ends(span);
            let summary = Summary {
                prefix: format::Prefix::spanning(first, last),
                totals: self.batch.totals(span.clone()),
                hash,
            };
            (self.seams[span.start], summary, record.into())
        };
        spans.iter().zip(hashes).zip(records).map(page).collect()
    }

    /// Whether the subtree that splits before this item is too large for a page, whatever lies outside the batch.
    fn must_split_at(&self, index: usize) -> bool {
        let is_inside = |at: usize| self.seams.get(at).is_some_and(|seam| *seam > self.seams[index]);
        let mut span = index - 1..index + 1;
        while self.range.is_page(self.batch.totals(span.clone())) {
            match (is_inside(span.start), is_inside(span.end)) {
                (true, _) => span.start -= 1,
                (_, true) => span.end += 1,
                _ => return false,
            }
        }
        true
    }

    /// The items of each page from the one that begins at `start`, as far as they are settled.
    fn spans(&self, mut start: usize, last_seam: Option<u16>) -> impl Iterator<Item = Span<usize>> {
        std::iter::from_fn(move || {
            self.page_end(start, last_seam).map(|end| std::mem::replace(&mut start, end)..end)
        })
    }

    /// Where the page that begins at `start` ends: after the longest run that is a subtree and fits.
    fn page_end(&self, start: usize, last_seam: Option<u16>) -> Option<usize> {
        let opening = *self.seams.get(start)?;
        let (mut page_end, mut shallowest_inside) = (start + 1, u16::MAX);
        for end in start + 1.. {
            if !self.range.is_page(self.batch.totals(start..end)) {
                break;
            }
            let closing = self.seams.get(end).copied().or(last_seam)?;
            if closing < shallowest_inside {
                (page_end, shallowest_inside) = (end, closing);
            }
            if closing <= opening || end == self.seams.len() {
                break;
            }
        }
        Some(page_end)
    }

    /// Joins the siblings that are complete now that a shallower seam follows them.
    fn close_deeper_than(&mut self, seam: u16, sink: &mut impl Sink) -> Result<()> {
        let trie = Trie::of(self.range, true);
        while let Some(mut right) = self.spine.pop_if(|right| right.seam > seam) {
            let mut left = self.spine.pop().expect("the first subtree begins at the edge");
            let (seam, summary) = (left.seam, Summary::parent(&left.summary, &right.summary));
            if !self.kept.is_empty()
                && (self.range.is_page(summary.totals)
                    || !left.summary.prefix.precedes(&right.summary.prefix))
            {
                return Err(Fault::Misuse("a kept subtree is no part of the trie of these items".into()));
            }
            if let (Body::Pages(pages), Body::Pages(more)) = (&mut left.body, &mut right.body)
                && trie.fits_leaf(summary.totals)
            {
                pages.append(more);
                self.spine.push(Subtree { summary, ..left });
                continue;
            }
            // No earlier leaf can grow now, and leaves are written in key order.
            for earlier in self.spine.iter_mut().filter(|it| matches!(it.body, Body::Pages(_))) {
                earlier.body = Body::Written(earlier.write(trie, sink)?);
            }
            let mut children = Vec::new();
            for side in [left, right] {
                let shares_record = trie.tier(side.summary.totals) == trie.tier(summary.totals);
                match side.body {
                    Body::Open(below) if shares_record && children.is_empty() => children = below,
                    Body::Open(below) if shares_record => children.extend(below),
                    _ => children.push(side.seal(trie, sink)?),
                }
            }
            self.spine.push(Subtree { seam, summary, body: Body::Open(children) });
        }
        Ok(())
    }

    fn finish(mut self, sink: &mut impl Sink) -> Result<Option<(Summary, Location)>> {
        self.flush(Some(EDGE), sink)?;
        self.close_deeper_than(EDGE, sink)?;
        self.spine.pop().map(|top| top.seal(Trie::of(self.range, true), sink)).transpose()
    }
}
