//! Building a trie from scratch, from sorted items, in one pass and bounded memory.
//!
//! Edits work from the top down, by splitting. This works from the bottom up, from the *seams*: the
//! first bit in which each key differs from the one before. A run of items is a subtree exactly when
//! every seam inside it is deeper than the seams at its two ends. The two algorithms share only the
//! encodings, so an offline build that matches a live root is a real check.

use std::{ops::Range as Span, sync::Arc};

use rayon::prelude::*;

use crate::{
    Disk, Fault, Range, Result, Roots, Store, Tree,
    format::{self, Summary, check_item, first_difference, page::Batch},
    store::{
        record::{self, Location, tier},
        segment::{self, Segments, Stream},
    },
    trie::link::Heat,
};

/// How much of a range is collected before it is hashed and written.
const BATCH_BYTES: u64 = 16 << 20;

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

impl Builder {
    pub(crate) fn new(store: Store) -> Self {
        let output = store.writable_disk().map(|disk| Output {
            store,
            disk,
            segments: Segments::default(),
            full_size: segment::full_size(0),
            records: Vec::new(),
        });
        Self { ranges: Range::ALL.map(RangeBuilder::new), output }
    }

    /// Adds an item. Ranges may take turns, and the keys of each must ascend.
    pub fn push(&mut self, range: Range, key: &[u8], value: &[u8]) -> Result<()> {
        let output = self.output.as_mut().map_err(|fault| fault.clone())?;
        let builder = &mut self.ranges[range as usize];
        builder.push(key, value)?;
        if builder.is_full()
            && let Err(fault) = builder.flush(false, output).and_then(|()| output.write())
        {
            self.output = Err(fault.clone());
            return Err(fault);
        }
        Ok(())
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
        let builder = &mut self.ranges[range as usize];
        builder.push(key, value)?;
        if builder.is_full() { builder.flush(false, &mut Discard) } else { Ok(()) }
    }

    /// The root of each range.
    pub fn finish(self) -> Roots {
        self.ranges.map(|builder| {
            let top = builder.finish(&mut Discard).expect("discarding cannot fail");
            top.map_or_else(format::empty_root, |(summary, _)| summary.hash)
        })
    }
}

impl Default for RootBuilder {
    fn default() -> Self {
        Self::new()
    }
}

/// Where finished records go.
trait Sink {
    fn add(&mut self, stream: Stream, record: Vec<u8>) -> Result<Location>;
}

struct Discard;

impl Sink for Discard {
    fn add(&mut self, _: Stream, _: Vec<u8>) -> Result<Location> {
        Ok(Location::default())
    }
}

struct Output {
    store: Store,
    disk: Arc<dyn Disk>,
    segments: Segments,
    full_size: u32,
    /// Records that have a place, and are not yet written.
    records: Vec<(Location, Vec<u8>)>,
}

impl Sink for Output {
    fn add(&mut self, stream: Stream, record: Vec<u8>) -> Result<Location> {
        let files = self.segments.all.len();
        let location = self
            .segments
            .reserve(&*self.disk, stream, record.len(), self.full_size, || self.store.claim_segment())?;
        if self.segments.all.len() > files {
            // The final size is unknown, so files grow with the build, and somewhat ahead of it.
            self.full_size = segment::full_size(4 * self.segments.size());
        }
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
}

struct Subtree {
    /// The seam before its first key.
    seam: u16,
    summary: Summary,
    body: Body,
}

enum Body {
    Written(Location),
    /// A branch's children. Whether it gets a record of its own depends on its parent.
    Open(Vec<(Summary, Location)>),
}

impl RangeBuilder {
    fn new(range: Range) -> Self {
        Self { range, batch: Batch::default(), seams: Vec::new(), spine: Vec::new() }
    }

    fn push(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let previous = self.batch.last_key();
        check_item(previous, key, value)?;
        self.seams.push(if previous.is_empty() { EDGE } else { first_difference(previous, key) + 1 });
        self.batch.push(key, value);
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.batch.totals(0..self.batch.len()).bytes >= BATCH_BYTES
    }

    /// Makes every page that later items cannot change. That leaves at least one item, until the end.
    fn flush(&mut self, at_end: bool, sink: &mut impl Sink) -> Result<()> {
        let mut spans: Vec<Span<usize>> = Vec::new();
        let mut start = 0;
        while let Some(end) = self.page_end(start, at_end) {
            spans.push(start..end);
            start = end;
        }
        let pages: Vec<_> =
            spans.par_iter().with_min_len(16).map(|span| self.batch.page(span.clone())).collect();
        for (span, (summary, page)) in spans.into_iter().zip(pages) {
            let seam = self.seams[span.start];
            self.close_deeper_than(seam, sink)?;
            let location = sink.add(Stream::of(self.range, 0, Heat::Cold, false), page)?;
            self.spine.push(Subtree { seam, summary, body: Body::Written(location) });
        }
        self.batch.remove_first(start);
        self.seams.drain(..start);
        Ok(())
    }

    /// Where the page that begins at `start` ends: after the longest run that is a subtree and fits.
    fn page_end(&self, start: usize, at_end: bool) -> Option<usize> {
        let opening = *self.seams.get(start)?;
        let (mut page_end, mut shallowest_inside) = (start + 1, u16::MAX);
        for end in start + 1.. {
            if !self.range.is_page(self.batch.totals(start..end)) {
                break;
            }
            let closing = self.seams.get(end).copied().or(at_end.then_some(EDGE))?;
            if closing < shallowest_inside {
                (page_end, shallowest_inside) = (end, closing);
            }
            if closing <= opening {
                break;
            }
        }
        Some(page_end)
    }

    /// Joins the siblings that are complete now that a shallower seam follows them.
    fn close_deeper_than(&mut self, seam: u16, sink: &mut impl Sink) -> Result<()> {
        while let Some(right) = self.spine.pop_if(|right| right.seam > seam) {
            let left = self.spine.pop().expect("the first subtree begins at the edge");
            let (seam, summary) = (left.seam, Summary::parent(&left.summary, &right.summary));
            let mut children = Vec::new();
            for side in [left, right] {
                let shares_record = tier(self.range, side.summary.totals) == tier(self.range, summary.totals);
                match side.body {
                    Body::Open(below) if shares_record && children.is_empty() => children = below,
                    Body::Open(below) if shares_record => children.extend(below),
                    _ => children.push(self.seal(side, sink)?),
                }
            }
            self.spine.push(Subtree { seam, summary, body: Body::Open(children) });
        }
        Ok(())
    }

    fn seal(&self, subtree: Subtree, sink: &mut impl Sink) -> Result<(Summary, Location)> {
        let location = match subtree.body {
            Body::Written(location) => location,
            Body::Open(children) => {
                let record = record::branch(&subtree.summary.hash, &children);
                sink.add(
                    Stream::of(self.range, tier(self.range, subtree.summary.totals), Heat::Cold, false),
                    record,
                )?
            }
        };
        Ok((subtree.summary, location))
    }

    fn finish(mut self, sink: &mut impl Sink) -> Result<Option<(Summary, Location)>> {
        self.flush(true, sink)?;
        self.close_deeper_than(EDGE, sink)?;
        self.spine.pop().map(|top| self.seal(top, sink)).transpose()
    }
}
