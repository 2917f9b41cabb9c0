//! Patches: how a page differs from an earlier one that is already on disk. Nothing here affects a root.
//!
//! A transfer changes a few bytes of a page. The page's parent has to be written anyway, so it takes
//! those bytes along, and the old record stays where it is as the page's *base*.
//!
//! A patch is the base's CRC-32 and then a list of edits. Each is three LEB128 numbers (how many bytes
//! of the base to keep, how many to drop, how many to add) and the added bytes. The rest is kept.

use std::{borrow::Cow, cmp::Ordering};

use crate::format::{MAX_KEY_BYTES, Range, page::take_item, shared_bytes, varint};

/// The longest patch. A parent is written whenever any of its pages changes, so beyond this it is
/// cheaper to write the page.
const fn max_bytes(range: Range) -> usize {
    match range {
        Range::Headers => 128,
        Range::Entries | Range::System => 512,
    }
}

/// The patch that turns `base` into `page`, unless it would be too long.
pub fn between(range: Range, base: &[u8], page: &[u8]) -> Option<Vec<u8>> {
    let mut patch = Vec::with_capacity(max_bytes(range));
    patch.extend(crc32fast::hash(base).to_le_bytes());
    let (mut old, mut new, mut kept) = (Items::new(base), Items::new(page), 0);
    while !old.item.is_empty() || !new.item.is_empty() {
        if old.item == new.item {
            kept += old.take().len();
            new.take();
            continue;
        }
        let order = (old.item.is_empty(), old.key()).cmp(&(new.item.is_empty(), new.key()));
        let dropped = if order == Ordering::Greater { &[] } else { old.take() };
        let added = if order == Ordering::Less { &[] } else { new.take() };
        let start = shared_bytes(dropped, added);
        let (dropped, added) = (&dropped[start..], &added[start..]);
        let end = dropped.iter().rev().zip(added.iter().rev()).take_while(|(a, b)| a == b).count();
        for number in [kept + start, dropped.len() - end, added.len() - end] {
            varint::put(&mut patch, number as u64);
        }
        if patch.len() + added.len() - end > max_bytes(range) {
            return None;
        }
        patch.extend_from_slice(&added[..added.len() - end]);
        kept = end;
    }
    Some(patch)
}

/// Whether `base` is the record that `patch` was made for. A page's hash says nothing of the bytes
/// that its patch drops, and another version of the page may need them.
pub fn fits(patch: &[u8], base: &[u8]) -> bool {
    patch.first_chunk().is_none_or(|checksum| *checksum == crc32fast::hash(base).to_le_bytes())
}

/// The page that `patch` makes of `base`. An empty patch changes nothing.
pub fn apply<'a>(patch: &[u8], mut base: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    let Some((_, mut edits)) = patch.split_first_chunk::<4>() else { return Some(base.into()) };
    let mut page = Vec::with_capacity(base.len() + edits.len());
    while !edits.is_empty() {
        let mut number = || usize::try_from(varint::take(&mut edits)?).ok();
        let (kept, dropped, added) = (number()?, number()?, number()?);
        page.extend_from_slice(base.split_off(..kept)?);
        base.split_off(..dropped)?;
        page.extend_from_slice(edits.split_off(..added)?);
    }
    page.extend_from_slice(base);
    Some(page.into())
}

/// A page's items as they are encoded.
struct Items<'a> {
    /// The next item. It is empty at the end.
    item: &'a [u8],
    key: [u8; MAX_KEY_BYTES],
    key_bytes: usize,
    rest: &'a [u8],
}

impl<'a> Items<'a> {
    fn new(page: &'a [u8]) -> Self {
        let mut items = Self { item: &[], key: [0; MAX_KEY_BYTES], key_bytes: 0, rest: page };
        items.take();
        items
    }

    fn key(&self) -> &[u8] {
        &self.key[..self.key_bytes]
    }

    fn take(&mut self) -> &'a [u8] {
        let before = self.rest;
        if let Some((shared, added, _)) = take_item(&mut self.rest) {
            self.key_bytes = shared + added.len();
            self.key[shared..self.key_bytes].copy_from_slice(added);
        }
        std::mem::replace(&mut self.item, &before[..before.len() - self.rest.len()])
    }
}
