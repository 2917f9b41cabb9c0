//! Reading and making many pages at once, so that they are hashed side by side.

use std::{borrow::Cow, ops::Range as Span};

use super::{
    Trie,
    link::{Link, Node, Place, Stored},
};
use crate::{
    Result,
    format::{
        Prefix, Summary, bit_at, first_difference,
        page::{self, Batch},
    },
    store::{files::check_pages, record::Record},
};

/// Records with no more than this between them are read together.
const GAP_BYTES: u32 = 2 << 10;

/// Some pages, read and checked.
pub struct Pages {
    /// Each with its record: which of the buffers has it, and where.
    pages: Vec<(Link, usize, Span<usize>)>,
    buffers: Vec<Record>,
}

impl Pages {
    /// The pages in the order given, each with its record.
    pub fn iter(&self) -> impl Iterator<Item = (&Link, &[u8])> {
        self.pages.iter().map(|(link, buffer, span)| (link, &self.buffers[*buffer][span.clone()]))
    }

    /// The bytes of each page.
    pub fn contents(&self) -> impl Iterator<Item = Result<Cow<'_, [u8]>>> {
        self.iter()
            .map(|(link, record)| on_disk(link).map_or(Ok(record.into()), |stored| stored.page(record)))
    }
}

/// A page that was reached through a stored branch.
pub fn on_disk(link: &Link) -> Option<&Stored> {
    if let Place::Stored(stored) = &link.place { Some(stored) } else { None }
}

impl Trie {
    /// Reads pages past the cache.
    pub fn read_pages(self, links: &[Link]) -> Result<Pages> {
        let is_near = |a: &Link, b: &Link| {
            let [a, b] = [a, b].map(|link| on_disk(link).map(|stored| stored.address.location));
            a.zip(b).is_some_and(|(a, b)| a.is_shortly_before(b, GAP_BYTES))
        };
        let mut read = Pages { pages: Vec::with_capacity(links.len()), buffers: Vec::new() };
        for run in links.chunk_by(is_near) {
            let buffer = read.buffers.len();
            let Some((first, last)) = on_disk(&run[0]).zip(on_disk(&run[run.len() - 1])) else {
                read.buffers.push(run[0].page(self.heat)?);
                read.pages.push((run[0].clone(), buffer, 0..read.buffers[buffer].len()));
                continue;
            };
            let all = first.address.location.through(last.address.location);
            read.buffers.push(first.files.read(all)?);
            let span = |link: &Link| link.location().and_then(|it| it.within(all)).expect("it is in its run");
            read.pages.extend(run.iter().map(|link| (link.clone(), buffer, span(link))));
        }
        let stored = read.iter().filter_map(|(link, record)| {
            on_disk(link)
                .map(|stored| (stored.address.location, &stored.patch[..], &link.summary.hash, record))
        });
        check_pages(&Vec::from_iter(stored))?;
        Ok(read)
    }

    /// Adds to `spans` the items of each page that a run of items makes.
    pub fn split(self, batch: &Batch, run: Span<usize>, spans: &mut Vec<Span<usize>>) {
        if self.range.is_page(batch.totals(run.clone())) {
            return spans.extend((!run.is_empty()).then_some(run));
        }
        halves(batch, run).into_iter().for_each(|half| self.split(batch, half, spans));
    }

    /// Encodes and hashes the page of each span. `place` may keep one on disk, given its index and its bytes.
    pub fn pages(
        self,
        batch: &Batch,
        spans: &[Span<usize>],
        place: impl Fn(usize, &[u8]) -> Option<Stored>,
    ) -> Vec<Link> {
        let size = |span: &Span<usize>| batch.totals(span.clone()).bytes as usize + 5 * span.len();
        let (mut bytes, mut ends) = (Vec::with_capacity(spans.iter().map(size).sum()), vec![0]);
        ends.extend(spans.iter().map(|span| {
            batch.encode_into(span.clone(), &mut bytes);
            bytes.len()
        }));
        let pages = Vec::from_iter(ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]));
        let link = |(index, (span, hash)): (usize, (&Span<usize>, _))| {
            let prefix = Prefix::spanning(batch.key(span.start), batch.key(span.end - 1));
            let summary = Summary { prefix, totals: batch.totals(span.clone()), hash };
            match place(index, pages[index]) {
                Some(stored) => Link { summary, place: Place::Stored(stored) },
                None => Link::shared(summary, Node::Page(pages[index].into()), self.heat),
            }
        };
        spans.iter().zip(page::hash_all(&pages)).enumerate().map(link).collect()
    }
}

/// Splits two or more items at the first bit in which they differ.
pub fn halves(batch: &Batch, run: Span<usize>) -> [Span<usize>; 2] {
    let position = first_difference(batch.key(run.start), batch.key(run.end - 1));
    let middle = batch.partition_point(run.clone(), |key| !bit_at(key, position));
    [run.start..middle, middle..run.end]
}
