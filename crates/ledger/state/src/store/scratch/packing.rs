//! Pages as differences from predicted items.
//!
//! A *group* lists some pages. Each has its length, the number of predicted items that it starts from, a key just
//! below the first of those, and a [patch](crate::store::patch). With no items, the page stands in the patch's place.
//! Only the process that wrote a group reads it.

use std::{io, ops::Range as Span};

use super::Predictor;
use crate::{
    Batch, Range,
    format::{
        page::{Reader, Sorted, take_item},
        shared_bytes, varint,
    },
    store::patch,
};

/// A group ends at this size, since it is read whole for any of its pages.
const GROUP_BYTES: usize = 4 << 10;

/// The predicted items that were asked for last.
pub struct Guesses<'a> {
    predictor: &'a dyn Predictor,
    range: Range,
    from: Vec<u8>,
    items: Batch,
    are_last: bool,
    /// Whether they have served only one page, so that the next pages are probably elsewhere too.
    were_wasted: bool,
}

impl<'a> Guesses<'a> {
    pub fn new(predictor: &'a dyn Predictor, range: Range) -> Self {
        Self {
            predictor,
            range,
            from: Vec::new(),
            items: Batch::default(),
            are_last: false,
            were_wasted: false,
        }
    }

    /// Up to `count` items from a key on. The next pages will want `more`.
    fn find(&mut self, from: &[u8], count: usize, more: usize) -> io::Result<Span<usize>> {
        let mut start = self.items.partition_point(0..self.items.len(), |key| key < from);
        let lacks = from < &self.from[..] || start + count > self.items.len() && !self.are_last;
        if lacks {
            let wanted = count + if self.were_wasted { 0 } else { more };
            (self.items, self.from, start) =
                (self.predictor.items(self.range, from, wanted)?, from.to_vec(), 0);
            self.are_last = self.items.len() < wanted;
        }
        self.were_wasted = lacks;
        Ok(start..self.items.len().min(start + count))
    }
}

/// Cuts a run of pages before each key that is spelled out. Any cut would do, so it need not be right.
pub fn pages_in(mut bytes: &[u8]) -> Vec<&[u8]> {
    let (mut pages, mut rest) = (Vec::new(), bytes);
    while let (passed, Some((shared, ..))) = (bytes.len() - rest.len(), take_item(&mut rest)) {
        if shared == 0 && passed > 0 {
            pages.extend(bytes.split_off(..passed));
        }
    }
    pages.push(bytes);
    pages
}

/// Gives groups, each with the length of its pages.
pub fn pack(pages: &[&[u8]], guesses: &mut Guesses) -> io::Result<Vec<(u32, Vec<u8>)>> {
    let count = |mut page: &[u8]| std::iter::from_fn(|| take_item(&mut page)).count();
    let mut more: usize = pages.iter().copied().map(count).sum();
    let (mut groups, mut previous, mut last, mut base, mut room) =
        (vec![(0, Vec::new())], Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for &page in pages {
        let (mut reader, mut count) = (Reader::new(page), 0);
        std::mem::swap(&mut previous, &mut last);
        while let Some((key, _)) = reader.next_item() {
            key.clone_into(&mut last);
            count += 1;
        }
        more = more.saturating_sub(count);
        let first = take_item(&mut &*page).map_or(&[][..], |(_, key, _)| key);
        let (mut below, mut difference) = (&previous[..], Some(patch::Patch::new()));
        if count > 0 && !guesses.predictor.is_certain(first, &last) {
            // Calls may have removed a few.
            let found = guesses.find(first, count + count / 8 + 1, more + more / 8)?;
            let span = found.start..guesses.items.partition_point(found, |key| key <= &last[..]);
            below = span.start.checked_sub(1).map_or(&[], |index| guesses.items.key(index));
            count = span.len();
            base.clear();
            guesses.items.encode_into(span, &mut base);
            if base != page {
                difference = patch::within(page.len() * 3 / 4, &base, page, &mut room);
            }
        }
        let from = first.get(..shared_bytes(below, first) + 1).filter(|_| !below.is_empty()).unwrap_or(first);
        let (count, from, rest) =
            difference.as_ref().filter(|_| count > 0).map_or((0, &[][..], page), |it| (count, from, it));
        if groups.last().is_some_and(|(_, group)| group.len() >= GROUP_BYTES) {
            groups.push(Default::default());
        }
        let (length, group) = groups.last_mut().expect("there is one");
        *length += page.len() as u32;
        [page.len(), count, from.len(), rest.len()]
            .into_iter()
            .for_each(|number| varint::put(group, number as u64));
        group.extend_from_slice(from);
        group.extend_from_slice(rest);
    }
    Ok(groups)
}

/// One page of a group.
struct Packed<'a> {
    place: Span<usize>,
    count: usize,
    from: &'a [u8],
    rest: &'a [u8],
}

/// Fills `out` with the bytes of a group's pages that follow the `skipped` ones.
pub fn unpack(mut group: &[u8], skipped: usize, out: &mut [u8], guesses: &mut Guesses) -> io::Result<()> {
    let (mut end, wanted) = (0, skipped..skipped + out.len());
    let all = std::iter::from_fn(|| {
        let mut number = || varint::take(&mut group).map(|number| number as usize);
        let (length, count, from, rest) = (number()?, number()?, number()?, number()?);
        end += length;
        Some(Packed {
            place: end - length..end,
            count,
            from: group.split_off(..from)?,
            rest: group.split_off(..rest)?,
        })
    });
    let pages = Vec::from_iter(
        all.skip_while(|it| it.place.end <= wanted.start).take_while(|it| it.place.start < wanted.end),
    );
    let (mut more, mut base, mut patched) =
        (pages.iter().map(|it| it.count).sum::<usize>(), Vec::new(), Vec::new());
    for Packed { place, count, from, rest } in pages {
        let mut page = Some(rest);
        if count > 0 {
            more -= count;
            let span = guesses.find(from, count, more)?;
            base.clear();
            patched.clear();
            guesses.items.encode_into(span, &mut base);
            page = if rest.is_empty() {
                Some(&base)
            } else {
                patch::apply(rest, &base, &mut patched).map(|()| &patched[..])
            };
        }
        let page = page
            .filter(|page| page.len() == place.len())
            .ok_or_else(|| io::Error::other("a page in the scratch space cannot be made again"))?;
        let (start, end) = (place.start.max(wanted.start), place.end.min(wanted.end));
        out[start - skipped..end - skipped].copy_from_slice(&page[start - place.start..end - place.start]);
    }
    Ok(())
}
