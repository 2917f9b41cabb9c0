//! Patches: how a leaf differs from an earlier one that is already on disk. Nothing here affects a root.
//!
//! A transfer changes a few bytes of a page. The page's parent has to be written anyway, so it takes
//! those bytes along, and the old record stays where it is as the page's *base*.
//!
//! A patch is the base's CRC-32 and then a list of edits. Each is three LEB128 numbers (how many bytes
//! of the base to keep, how many to drop, how many to add) and the added bytes. The rest is kept.

use std::cmp::Ordering;

use smallvec::SmallVec;

use crate::format::{Range, Totals, page::Reader, shared_bytes, varint};

/// A patch, or nothing. That of a few payments needs no allocation.
pub type Patch = SmallVec<[u8; 32]>;

/// One edit, without its bytes.
#[derive(Clone, Copy)]
pub struct Edit {
    /// Where it starts among the old bytes.
    start: usize,
    dropped: usize,
    added: usize,
}

/// Edits that ascend and do not overlap.
pub type Edits = SmallVec<[Edit; 8]>;

/// An edit's three numbers take this much, so it is no dearer to repeat as many equal bytes.
const GAP: usize = 3;

/// A tile's patch may have this much, and room for so many changes like the latest. Payments then keep the parents short, and
/// larger changes do not write the tile each time.
const TILE_PATCH_BYTES: usize = 160;
const TILE_CHANGES: usize = 4;

/// Items of this size on average are mostly bulk.
const BULKY_ITEM_BYTES: u64 = 256;

/// A sweep's patch is at most this part of its page.
const BULK_PART: usize = 8;

/// The longest patch of a call. A parent is written whenever any of its pages changes, so beyond this it is
/// cheaper to write the page.
const fn max_bytes(range: Range) -> usize {
    match range {
        Range::Cells => 256,
        Range::Headers | Range::Entries | Range::System => 512,
    }
}

/// The patch that turns `base` into `page`, unless it would be too long. `patch` is room to work in.
pub fn between(range: Range, base: &[u8], page: &[u8], patch: &mut Vec<u8>) -> Option<Patch> {
    within(max_bytes(range), base, page, patch)
}

/// The same, unless it would have more than `most` bytes.
#[inline]
pub fn within(most: usize, base: &[u8], page: &[u8], patch: &mut Vec<u8>) -> Option<Patch> {
    patch.clear();
    patch.extend(crc32fast::hash(base).to_le_bytes());
    put_edits(most, base, page, patch).map(|()| Patch::from_slice(patch))
}

/// Appends the edits that turn `base` into `page`, unless the patch would have more than `most` bytes.
#[inline]
fn put_edits(most: usize, base: &[u8], page: &[u8], patch: &mut Vec<u8>) -> Option<()> {
    let (start, mut end) = (patch.len(), 0);
    let mut fits = |Edit { start, added, .. }| {
        let fits = patch.len() + added <= most;
        fits.then(|| put(patch, start - end, added, &page[start..][..added]));
        end = start + added;
        fits && patch.len() <= most
    };
    if base.len() == page.len() && overwrites(base, page, 0).all(&mut fits) {
        return Some(());
    }
    patch.truncate(start);
    let (mut old, mut new, mut kept) = (Reader::new(base), Reader::new(page), 0);
    loop {
        let equal = shared_bytes(old.rest(), new.rest());
        if equal == old.rest().len() && equal == new.rest().len() {
            return Some(());
        }
        kept += old.skip_beside(&mut new, equal);
        let [mut past_old, mut past_new] = [old.clone(), new.clone()];
        let [old_key, new_key] = [&mut past_old, &mut past_new].map(|it| it.next_item().map(|(key, _)| key));
        let order = (old_key.is_none(), old_key).cmp(&(new_key.is_none(), new_key));
        let dropped = if order == Ordering::Greater { &[] } else { take(&mut old, past_old) };
        let added = if order == Ordering::Less { &[] } else { take(&mut new, past_new) };
        let start = shared_bytes(dropped, added);
        let (dropped, added) = (&dropped[start..], &added[start..]);
        let end = dropped.iter().rev().zip(added.iter().rev()).take_while(|(a, b)| a == b).count();
        for number in [kept + start, dropped.len() - end, added.len() - end] {
            varint::put(patch, number as u64);
        }
        if patch.len() + added.len() - end > most {
            return None;
        }
        patch.extend_from_slice(&added[..added.len() - end]);
        kept = end;
    }
}

/// The edits between two runs of equal length that start at `offset`, with every byte left in its place.
#[inline]
pub fn overwrites(old: &[u8], new: &[u8], offset: usize) -> impl Iterator<Item = Edit> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = Some(end + shared_start(&old[end..], &new[end..])).filter(|start| *start < new.len())?;
        end = start + 1;
        while let Some(gap) = old[end..].iter().zip(&new[end..]).take(GAP + 1).position(|(a, b)| a != b) {
            end += gap + 1;
        }
        Some(Edit { start: offset + start, dropped: end - start, added: end - start })
    })
}

/// Adds the edits between two versions of some pages that start at `offset`. `room` is to work in.
pub fn edits_between(old: &[u8], new: &[u8], mut offset: usize, room: &mut Vec<u8>, edits: &mut Edits) {
    room.clear();
    put_edits(usize::MAX, old, new, room);
    for [kept, dropped, added] in numbers(room) {
        edits.push(Edit { start: offset + kept, dropped, added });
        offset += kept + dropped;
    }
}

/// The patch that does what `patch` does and then `edits`, which have made `tile`, unless it would be too long.
/// It needs only the `checksum` of the base.
#[inline]
pub fn followed_by(
    checksum: u32,
    patch: &[u8],
    edits: &[Edit],
    tile: &[u8],
    room: &mut Vec<u8>,
) -> Option<Patch> {
    // Both kinds as spans of the bytes in between, with their lengths in the base and in the tile.
    let mut end = 0;
    let earlier = numbers(patch.get(4..).unwrap_or_default()).map(|[kept, dropped, added]| {
        end += kept + added;
        (end - added, added, [dropped, added])
    });
    let later = edits.iter().map(|edit| (edit.start, edit.dropped, [edit.dropped, edit.added]));
    let (mut earlier, mut later) = (earlier.peekable(), later.peekable());
    let mut next_up_to = |most: usize| {
        let limit = later.peek().map_or(most, |next| next.0.min(most));
        earlier.next_if(|next| next.0 <= limit).or_else(|| later.next_if(|next| next.0 <= most))
    };
    let (mut passed, mut rest) = (0, tile);
    let most = max_bytes(Range::Headers)
        .min(TILE_PATCH_BYTES + TILE_CHANGES * edits.iter().map(|it| it.added).sum::<usize>());
    room.clear();
    room.extend(checksum.to_le_bytes());
    while let Some((start, length, [mut dropped, mut added])) = next_up_to(usize::MAX) {
        let (mut end, mut covered) = (start + length, length);
        while let Some((next, length, [in_base, in_tile])) = next_up_to(end + GAP) {
            (end, covered) = (end.max(next + length), covered + length);
            (dropped, added) = (dropped + in_base, added + in_tile);
        }
        let [dropped, added] = [dropped, added].map(|length| length + (end - start) - covered);
        let bytes = &rest.split_off(..start - passed + added)?[start - passed..];
        (room.len() + added <= most).then(|| put(room, start - passed, dropped, bytes))?;
        passed = end;
    }
    (room.len() <= most).then(|| Patch::from_slice(room))
}

/// Sets `undo` to a patch without a checksum that takes back `edits`, given the bytes before them.
#[inline]
pub fn undo(edits: &[Edit], old: &[u8], undo: &mut Patch) {
    let mut end = 0;
    *undo = Patch::new();
    for &Edit { start, dropped, added } in edits {
        [start - end, added, dropped]
            .into_iter()
            .for_each(|it| varint::encode(it as u64, |byte| undo.push(byte)));
        end = start + dropped;
        undo.extend_from_slice(&old[start..end]);
    }
}

#[inline(always)]
fn put(patch: &mut Vec<u8>, kept: usize, dropped: usize, added: &[u8]) {
    [kept, dropped, added.len()]
        .into_iter()
        .for_each(|number| varint::encode(number as u64, |byte| patch.push(byte)));
    patch.extend_from_slice(added);
}

/// The three numbers of each edit.
#[inline(always)]
fn numbers(mut edits: &[u8]) -> impl Iterator<Item = [usize; 3]> {
    std::iter::from_fn(move || {
        let mut number = || usize::try_from(varint::take(&mut edits)?).ok();
        let numbers @ [.., added] = [number()?, number()?, number()?];
        edits.split_off(..added).map(|_| numbers)
    })
}

/// Whether a page's items are so long that a sweep tries [`around_bulk`] on it.
pub fn is_bulky(totals: Totals) -> bool {
    totals.bytes >= BULKY_ITEM_BYTES * totals.items.max(4)
}

/// The patch between two pages with the same keys that keeps one long run in the middle of each item, as
/// a conversion that carries a memo along does. `None` unless it is a small part of the page.
pub fn around_bulk(base: &[u8], page: &[u8]) -> Option<Vec<u8>> {
    /// A run is found by this many bytes from its middle, which may have moved by up to `SHIFT`.
    const PROBE: usize = 16;
    const SHIFT: usize = 64;
    let mut patch = Vec::with_capacity(page.len() / BULK_PART);
    patch.extend(crc32fast::hash(base).to_le_bytes());
    let mut edit = |kept: usize, dropped: usize, added: &[u8]| put(&mut patch, kept, dropped, added);
    // Where the last run ends in each page, and its length.
    let (mut from, mut to, mut kept) = (0, 0, 0);
    let (mut old, mut new, mut moved) = (Reader::new(base), Reader::new(page), 0);
    while let (Some((_, was)), Some((_, is))) = (old.next_item(), new.next_item()) {
        let middle = was.len() / 2;
        let Some(probe) = was[middle..].first_chunk::<PROBE>() else { continue };
        let find = |centre: usize, reach: usize| {
            let start = centre.saturating_sub(reach);
            Some(start + is.get(start..)?.windows(PROBE).take(2 * reach).position(|bytes| bytes == probe)?)
        };
        // It has probably moved about as far as the last one.
        let likely = find(middle.saturating_add_signed(moved), 4);
        let Some(found) = likely.or_else(|| find(middle, SHIFT)) else { continue };
        moved = found as isize - middle as isize;
        let in_base = base.len() - old.rest().len() - was.len() + middle;
        let in_page = page.len() - new.rest().len() - is.len() + found;
        let Some((before, made)) = base.get(from..in_base).zip(page.get(to..in_page)) else { continue };
        let back = shared_end(before, made);
        edit(kept, before.len() - back, &made[..made.len() - back]);
        let forward = shared_start(&base[in_base..], &page[in_page..]);
        (from, to, kept) = (in_base + forward, in_page + forward, back + forward);
    }
    edit(kept, base.len() - from, &page[to..]);
    (patch.len() <= page.len() / BULK_PART).then_some(patch)
}

/// How many leading bytes two long runs share.
#[inline]
fn shared_start(a: &[u8], b: &[u8]) -> usize {
    let whole = 32 * a.as_chunks::<32>().0.iter().zip(b.as_chunks().0).take_while(|(a, b)| a == b).count();
    whole + shared_bytes(&a[whole..], &b[whole..])
}

/// How many trailing bytes two runs share.
fn shared_end(a: &[u8], b: &[u8]) -> usize {
    let mut whole = 0;
    for (a, b) in a.as_rchunks().1.iter().rev().zip(b.as_rchunks().1.iter().rev()) {
        match u128::from_le_bytes(*a) ^ u128::from_le_bytes(*b) {
            0 => whole += 16,
            differing => return whole + differing.leading_zeros() as usize / 8,
        }
    }
    let (a, b) = (&a[..a.len() - whole], &b[..b.len() - whole]);
    whole + a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count()
}

/// Moves `reader` on to `past`, and gives the bytes in between.
fn take<'a>(reader: &mut Reader<'a>, past: Reader<'a>) -> &'a [u8] {
    let before = std::mem::replace(reader, past).rest();
    &before[..before.len() - reader.rest().len()]
}

/// Whether `base` is the record that `patch` was made for. A page's hash says nothing of the bytes
/// that its patch drops, and another version of the page may need them.
pub fn fits(patch: &[u8], base: &[u8]) -> bool {
    base_checksum(patch).is_none_or(|checksum| checksum == crc32fast::hash(base))
}

/// The CRC-32 of a patch's base, unless there is no patch.
#[inline]
pub fn base_checksum(patch: &[u8]) -> Option<u32> {
    patch.first_chunk().copied().map(u32::from_le_bytes)
}

/// Appends the page that `patch` makes of `base`.
pub fn apply(patch: &[u8], base: &[u8], page: &mut Vec<u8>) -> Option<()> {
    apply_edits(patch.get(4..)?, base, page)
}

/// The same for a patch without its checksum.
pub fn apply_edits(mut edits: &[u8], mut base: &[u8], page: &mut Vec<u8>) -> Option<()> {
    while !edits.is_empty() {
        let mut number = || usize::try_from(varint::take(&mut edits)?).ok();
        let (kept, dropped, added) = (number()?, number()?, number()?);
        page.extend_from_slice(base.split_off(..kept)?);
        base.split_off(..dropped)?;
        page.extend_from_slice(edits.split_off(..added)?);
    }
    page.extend_from_slice(base);
    Some(())
}
