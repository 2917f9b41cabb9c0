//! Patches: how a page differs from an earlier one that is already on disk. Nothing here affects a root.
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

/// Items of this size on average are mostly bulk.
const BULKY_ITEM_BYTES: u64 = 256;

/// A sweep's patch is at most this part of its page.
const BULK_PART: usize = 8;

/// The longest patch of a call. A parent is written whenever any of its pages changes, so beyond this it is
/// cheaper to write the page.
const fn max_bytes(range: Range) -> usize {
    match range {
        Range::Headers => 128,
        Range::Cells => 256,
        Range::Entries | Range::System => 512,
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
    if base.len() == page.len() && overwrite(base, page, most, patch) {
        return Some(Patch::from_slice(patch));
    }
    patch.truncate(4);
    let (mut old, mut new, mut kept) = (Reader::new(base), Reader::new(page), 0);
    loop {
        let equal = shared_bytes(old.rest(), new.rest());
        if equal == old.rest().len() && equal == new.rest().len() {
            return Some(Patch::from_slice(patch));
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

/// Appends the edits for a page whose bytes have all stayed in place, as after a transfer, without decoding
/// it. Says whether the patch stays within `most`.
fn overwrite(mut base: &[u8], mut page: &[u8], most: usize, patch: &mut Vec<u8>) -> bool {
    /// An edit's three numbers take this much, so it is no dearer to repeat as many equal bytes.
    const GAP: usize = 3;
    loop {
        let kept = shared_start(base, page);
        (base, page) = (&base[kept..], &page[kept..]);
        if page.is_empty() {
            return true;
        }
        let mut length = 1;
        while let Some(gap) =
            base[length..].iter().zip(&page[length..]).take(GAP + 1).position(|(a, b)| a != b)
            && length <= most
        {
            length += gap + 1;
        }
        [kept, length, length].into_iter().for_each(|number| varint::put(patch, number as u64));
        patch.extend_from_slice(&page[..length]);
        if patch.len() > most {
            return false;
        }
        (base, page) = (&base[length..], &page[length..]);
    }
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
    let mut edit = |kept: usize, dropped: usize, added: &[u8]| {
        [kept, dropped, added.len()].into_iter().for_each(|number| varint::put(&mut patch, number as u64));
        patch.extend_from_slice(added);
    };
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
    patch.first_chunk().is_none_or(|checksum| *checksum == crc32fast::hash(base).to_le_bytes())
}

/// Appends the page that `patch` makes of `base`.
pub fn apply(patch: &[u8], mut base: &[u8], page: &mut Vec<u8>) -> Option<()> {
    let (_, mut edits) = patch.split_first_chunk::<4>()?;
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
