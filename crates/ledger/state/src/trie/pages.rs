//! Reading and making many leaves at once, so that they are hashed side by side.

use std::{borrow::Cow, ops::Range as Span};

use stepwise_types::Hash;

use super::{
    Trie,
    link::{Link, Node, Place, Stored},
};
use crate::{
    Result,
    format::{
        Prefix, Summary, Totals, bit_at, first_difference,
        page::{self, Sorted},
    },
    store::files::check_hashes,
    tile,
};

/// Records with no more than this between them are read together.
const GAP_BYTES: u32 = 2 << 10;

/// A leaf, read and checked.
pub struct ReadPage<'a> {
    /// What is stored, to which its patch applies if it has one.
    pub record: &'a [u8],
    /// The leaf itself.
    pub content: Cow<'a, [u8]>,
}

/// A leaf that was reached through a stored branch.
pub fn on_disk(link: &Link) -> Option<&Stored> {
    if let Place::Stored(stored) = &link.place { Some(stored) } else { None }
}

impl Trie {
    /// Reads leaves past the cache, over whatever is in `buffer`.
    pub fn read_leaves<'a>(self, links: &[Link], buffer: &'a mut Vec<u8>) -> Result<Vec<ReadPage<'a>>> {
        let is_near = |a: &Link, b: &Link| {
            let [a, b] = [a, b].map(|link| on_disk(link).map(|stored| stored.address.location));
            a.zip(b).is_some_and(|(a, b)| a.is_shortly_before(b, GAP_BYTES))
        };
        let (mut spans, mut end) = (Vec::with_capacity(links.len()), 0);
        let mut claim = |buffer: &mut Vec<u8>, bytes: usize| {
            end += bytes;
            buffer.resize(buffer.len().max(end), 0);
            end - bytes..end
        };
        for run in links.chunk_by(is_near) {
            let Some((first, last)) = on_disk(&run[0]).zip(on_disk(&run[run.len() - 1])) else {
                let page = run[0].leaf(self)?;
                let room = claim(buffer, page.len());
                buffer[room.clone()].copy_from_slice(&page);
                spans.push(room);
                continue;
            };
            let all = first.address.location.through(last.address.location);
            let room = claim(buffer, all.size as usize);
            first.files.read_into(all, &mut buffer[room.clone()])?;
            let span = |link: &Link| link.location().and_then(|it| it.within(all)).expect("it is in its run");
            spans.extend(run.iter().map(span).map(|it| room.start + it.start..room.start + it.end));
        }
        let mut read = Vec::with_capacity(links.len());
        for (link, span) in links.iter().zip(spans) {
            let record = &buffer[span];
            let content = on_disk(link).map_or(Ok(record.into()), |stored| {
                stored.files.check_base(stored.address.location, &stored.patch, record)?;
                stored.page(record)
            })?;
            read.push(ReadPage { record, content });
        }
        check_hashes(
            self,
            links.iter().zip(&read).filter_map(|(link, page)| on_disk(link).map(|_| (link, &*page.content))),
        )?;
        Ok(read)
    }

    /// Adds to `spans` the items of each leaf that a run of items makes.
    pub fn split(self, items: &impl Sorted, run: Span<usize>, spans: &mut Vec<Span<usize>>) {
        split(items, run, &|totals| self.fits_leaf(totals), &mut |span| spans.push(span));
    }

    /// Appends the pages that a run of items makes, end to end.
    pub fn encode_pages(self, items: &impl Sorted, run: Span<usize>, out: &mut Vec<u8>) {
        split(items, run, &|totals| self.range.is_page(totals), &mut |span| items.encode_into(span, out));
    }

    /// The hash of each of several encoded leaves.
    pub fn hash_leaves(self, leaves: &[&[u8]]) -> Vec<Hash> {
        if self.range.page_bytes() < self.leaf_bytes.into() {
            tile::hash_all(leaves)
        } else {
            page::hash_all(leaves)
        }
    }

    /// Encodes and hashes the leaf of each span. `place` may keep one on disk, given its index and its bytes.
    pub fn leaves(
        self,
        items: &impl Sorted,
        spans: &[Span<usize>],
        place: impl Fn(usize, &[u8]) -> Option<Stored>,
    ) -> Vec<Link> {
        let size = |span: &Span<usize>| items.size(span.clone()).bytes as usize + 5 * span.len();
        let (mut bytes, mut ends) = (Vec::with_capacity(spans.iter().map(size).sum()), vec![0]);
        ends.extend(spans.iter().map(|span| {
            self.encode_pages(items, span.clone(), &mut bytes);
            bytes.len()
        }));
        let pages = Vec::from_iter(ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]));
        let link = |(index, (span, hash)): (usize, (&Span<usize>, _))| {
            let (first, last) = items.ends(span);
            let prefix = Prefix::spanning(first, last);
            let summary = Summary { prefix, totals: items.size(span.clone()), hash };
            match place(index, pages[index]) {
                Some(stored) => Link { summary, place: Place::Stored(stored) },
                None => Link::shared(summary, Node::Page(pages[index].into()), self.heat),
            }
        };
        spans.iter().zip(self.hash_leaves(&pages)).enumerate().map(link).collect()
    }
}

/// Gives `take` the largest subtrees of a run of items that `fit`.
fn split(
    items: &impl Sorted,
    run: Span<usize>,
    fit: &impl Fn(Totals) -> bool,
    take: &mut impl FnMut(Span<usize>),
) {
    if !fit(items.size(run.clone())) {
        halves(items, run).into_iter().for_each(|half| split(items, half, fit, take));
    } else if !run.is_empty() {
        take(run);
    }
}

/// Splits two or more items at the first bit in which they differ.
pub fn halves(items: &impl Sorted, run: Span<usize>) -> [Span<usize>; 2] {
    let (first, last) = items.ends(&run);
    let position = first_difference(first, last);
    let middle = items.partition_point(run.clone(), |key| !bit_at(key, position));
    [run.start..middle, middle..run.end]
}
