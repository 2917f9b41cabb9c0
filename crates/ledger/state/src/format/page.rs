//! The leaves of the trie.
//!
//! A page is its items in key order. Each is: how many bytes its key shares with the one before
//! (one byte), how many follow (one byte), the value's length (LEB128), those key bytes, the value.

use std::ops::Range as Span;

use bytes::Bytes;
use smallvec::SmallVec;
use stepwise_types::Hash;

use super::{ChangeRef, MAX_KEY_BYTES, Prefix, Range, Totals, hashes, prefix::shared_bytes, varint};

const PAGE_TAG: u8 = 0;

/// The hash of an encoded page.
pub fn hash(page: &[u8]) -> Hash {
    Hash::of_parts(&[&[PAGE_TAG], page])
}

/// The hash of each of several encoded pages.
pub fn hash_all(pages: &[&[u8]]) -> Vec<Hash> {
    hashes::tagged(PAGE_TAG, pages)
}

/// Reads a page's items in order, without allocating. It stops early at malformed bytes.
#[derive(Clone)]
pub struct Reader<'a> {
    rest: &'a [u8],
    /// The last key, or as much of it as the next one can share.
    key: [u8; MAX_KEY_BYTES],
    key_bytes: usize,
}

impl<'a> Reader<'a> {
    /// Starts before the first item.
    pub fn new(page: &'a [u8]) -> Self {
        Self { rest: page, key: [0; MAX_KEY_BYTES], key_bytes: 0 }
    }

    /// The next key and value.
    #[inline]
    pub fn next_item(&mut self) -> Option<(&[u8], &'a [u8])> {
        let (shared, added, value) = take_item(&mut self.rest)?;
        self.key_bytes = shared + added.len();
        let key = self.key.get_mut(..self.key_bytes)?;
        key[shared..].copy_from_slice(added);
        Some((key, value))
    }

    /// Passes the items below `wanted` in a checked page or tile, without putting their keys together, and gives
    /// their bytes. No item that was read may be as high as `wanted`.
    pub fn skip_below(&mut self, wanted: &[u8]) -> &'a [u8] {
        let (start, mut rest) = (self.rest, self.rest);
        // How many bytes the last key shares with `wanted`.
        let mut matched = shared_bytes(&self.key[..self.key_bytes], wanted);
        while let Some((shared, added, _)) = take_item(&mut rest) {
            // A tile's next page spells its first key out, whatever that shares with the last.
            if shared <= matched {
                let common = shared_bytes(added, &wanted[shared..]);
                if added.get(common) >= wanted.get(shared + common) {
                    break;
                }
                matched = shared + common;
            }
            self.rest = rest;
        }
        self.key[..matched].copy_from_slice(&wanted[..matched]);
        self.key_bytes = matched;
        &start[..start.len() - self.rest.len()]
    }

    /// The bytes that have not been read.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// Passes the items within the next `equal` bytes, which `other` has too, in both readers. Gives their
    /// length. The two must have read the same key last, or `other`'s next keys will be wrong.
    pub fn skip_beside(&mut self, other: &mut Self, equal: usize) -> usize {
        let mut run = Self { rest: &self.rest[..equal], ..self.clone() };
        let mut skipped = 0;
        while run.next_item().is_some() {
            skipped = equal - run.rest.len();
        }
        if skipped > 0 {
            *other = Self { rest: &other.rest[skipped..], ..run.clone() };
            *self = Self { rest: &self.rest[skipped..], ..run };
        }
        skipped
    }

    /// Appends what is left to a page whose last key is `previous`. Only one item is encoded again.
    fn append_to(mut self, page: &mut Vec<u8>, previous: &[u8]) {
        if let Some((key, value)) = self.next_item() {
            put_item(page, previous, key, value);
            page.extend_from_slice(self.rest);
        }
    }
}

/// The value of `wanted` in a checked page or tile.
pub fn find<'a>(page: &'a [u8], wanted: &[u8]) -> Option<&'a [u8]> {
    let mut reader = Reader::new(page);
    reader.skip_below(wanted);
    reader.next_item().filter(|(key, _)| *key == wanted).map(|(_, value)| value)
}

/// Makes `changes` in a checked page if each only replaces a value by one as long, as a payment does. Then its
/// prefix and size stay. Says whether that was so; if not, the page is left half changed.
pub fn overwrite(page: &mut [u8], changes: &[ChangeRef]) -> bool {
    // Each is looked for from the page's start.
    changes.len() <= 4
        && changes.iter().all(|(key, value)| {
            let Some((old, new)) = find(page, key).zip(value.as_ref()) else { return false };
            let start = old.as_ptr().addr() - page.as_ptr().addr();
            let is_as_long = old.len() == new.len();
            is_as_long.then(|| page[start..][..new.len()].copy_from_slice(new)).is_some()
        })
}

/// Appends the items of a checked page after sorted `changes`, encoded as one page whatever their size.
pub fn edit(page: &[u8], changes: &[ChangeRef], edited: &mut Vec<u8>) {
    // As much of the last key in `edited` as the next one can share.
    let (mut reader, mut previous) = (Reader::new(page), &[][..]);
    for &(key, value) in changes {
        let kept = Reader { rest: &[], ..reader.clone() };
        let kept = Reader { rest: reader.skip_below(key), ..kept };
        if !kept.rest.is_empty() {
            kept.append_to(edited, previous);
            previous = &key[..reader.key_bytes];
        }
        let mut past = reader.clone();
        if past.next_item().is_some_and(|(next, _)| next == key) {
            reader = past;
        }
        if let Some(value) = value {
            put_item(edited, previous, key, value);
            previous = key;
        }
    }
    reader.append_to(edited, previous);
}

/// The prefix and the size of encoded items, if they are one page of `range`.
pub fn extent(range: Range, page: &[u8]) -> Option<(Prefix, Totals)> {
    let mut rest = page;
    let (_, first, value) = take_item(&mut rest)?;
    let mut totals = Totals { items: 1, bytes: (first.len() + value.len()) as u64 };
    // The last key that shares the least with the one before differs from the first where the last does.
    let mut widest = (first.len(), &[][..]);
    while let Some((shared, added, value)) = take_item(&mut rest) {
        totals.items += 1;
        totals.bytes += (shared + added.len() + value.len()) as u64;
        if shared <= widest.0 {
            widest = (shared, added);
        }
    }
    let last =
        SmallVec::<[u8; MAX_KEY_BYTES]>::from_iter(first[..widest.0].iter().chain(widest.1.first()).copied());
    range.is_page(totals).then(|| (Prefix::spanning(first, &last), totals))
}

#[inline(always)]
fn put_item(page: &mut Vec<u8>, previous: &[u8], key: &[u8], value: &[u8]) {
    let shared = shared_bytes(previous, key);
    page.extend_from_slice(&[shared as u8, (key.len() - shared) as u8]);
    varint::encode(value.len() as u64, |byte| page.push(byte));
    page.extend_from_slice(&key[shared..]);
    page.extend_from_slice(value);
}

/// Takes how many bytes a key shares with the one before, its further bytes, and the value.
#[inline(always)]
pub fn take_item<'a>(page: &mut &'a [u8]) -> Option<(usize, &'a [u8], &'a [u8])> {
    let [shared, added] = varint::take_array(page)?.map(usize::from);
    let value_bytes = usize::try_from(varint::take(page)?).ok()?;
    Some((shared, page.split_off(..added)?, page.split_off(..value_bytes)?))
}

/// Items in key order, of which pages can be made.
pub trait Sorted {
    /// One key and its value.
    fn item(&self, index: usize) -> (&[u8], &[u8]);

    /// The size of a run of items.
    fn size(&self, span: Span<usize>) -> Totals;

    /// The first item of `span` whose key fails `before`, which must hold for a leading run only.
    fn partition_point(&self, span: Span<usize>, before: impl Fn(&[u8]) -> bool) -> usize;

    /// The first and the last key of one or more items.
    #[inline]
    fn ends(&self, span: &Span<usize>) -> (&[u8], &[u8]) {
        (self.item(span.start).0, self.item(span.end - 1).0)
    }

    /// Appends a run of items, encoded as a page.
    fn encode_into(&self, span: Span<usize>, out: &mut Vec<u8>) {
        let mut previous: &[u8] = &[];
        for (key, value) in span.map(|index| self.item(index)) {
            put_item(out, previous, key, value);
            previous = key;
        }
    }
}

/// Items in key order, packed into one reusable buffer on their way into pages.
#[derive(Clone, Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Where each item's key and value start.
    starts: Vec<(usize, usize)>,
}

impl Batch {
    /// With room for `bytes` of keys and values.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), starts: Vec::new() }
    }

    /// Each key and value. The values are not copied, and share the one buffer.
    pub fn into_items(self) -> impl Iterator<Item = (Vec<u8>, Bytes)> {
        let (bytes, starts) = (Bytes::from(self.bytes), self.starts);
        (0..starts.len()).map(move |index| {
            let ((key, value), end) =
                (starts[index], starts.get(index + 1).map_or(bytes.len(), |next| next.0));
            (bytes[key..value].to_vec(), bytes.slice(value..end))
        })
    }

    /// Adds an item at the end.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.starts.push((self.bytes.len(), self.bytes.len() + key.len()));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
    }

    /// Adds an item whose key and value each come in two parts, and gives its size.
    #[inline]
    pub fn push_parts(&mut self, key: [&[u8]; 2], value: [&[u8]; 2]) -> usize {
        let (start, parts) = (self.bytes.len(), [key, value]);
        let size = parts.as_flattened().iter().map(|part| part.len()).sum();
        self.bytes.reserve(size);
        self.starts.push((start, start + key[0].len() + key[1].len()));
        parts.as_flattened().iter().for_each(|part| self.bytes.extend_from_slice(part));
        size
    }

    /// Sorts the items from the `first` on, if they were not added in key order.
    pub fn sort_from(&mut self, first: usize) {
        let items = (first..self.len()).map(|index| (self.key(index), self.value(index)));
        if items.clone().is_sorted() {
            return;
        }
        let mut items = Vec::from_iter(items.map(|(key, value)| (key.to_vec(), value.to_vec())));
        items.sort_unstable();
        self.bytes.truncate(self.start(first));
        self.starts.truncate(first);
        items.iter().for_each(|(key, value)| self.push(key, value));
    }

    /// Each key and value.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        (0..self.len()).map(|index| (self.key(index), self.value(index)))
    }

    /// Whether it has no item.
    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Adds the items of a page whose keys `keep` accepts.
    pub fn push_page(&mut self, page: &[u8], keep: impl Fn(&[u8]) -> bool) {
        let mut reader = Reader::new(page);
        while let Some((key, value)) = reader.next_item() {
            if keep(key) {
                self.push(key, value);
            }
        }
    }

    /// Removes the first `count` items, and keeps the memory.
    pub fn remove_first(&mut self, count: usize) {
        let removed = self.start(count);
        self.bytes.drain(..removed);
        self.starts.drain(..count);
        for (key, value) in &mut self.starts {
            (*key, *value) = (*key - removed, *value - removed);
        }
    }

    /// Removes every item, and keeps the memory.
    pub fn clear(&mut self) {
        self.remove_first(self.len());
    }

    /// How many items there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// The key of one item.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        let (key, value) = self.starts[index];
        &self.bytes[key..value]
    }

    /// The last key, or nothing.
    pub fn last_key(&self) -> &[u8] {
        self.len().checked_sub(1).map_or(&[], |last| self.key(last))
    }

    /// The value of one item.
    #[inline]
    pub fn value(&self, index: usize) -> &[u8] {
        &self.bytes[self.starts[index].1..self.start(index + 1)]
    }

    /// The size of a run of items.
    pub fn totals(&self, span: Span<usize>) -> Totals {
        Totals { items: span.len() as u64, bytes: (self.start(span.end) - self.start(span.start)) as u64 }
    }

    /// The first item of `span` whose key fails `before`, which must hold for a leading run only.
    pub fn partition_point(&self, span: Span<usize>, before: impl Fn(&[u8]) -> bool) -> usize {
        span.start + self.starts[span].partition_point(|&(key, value)| before(&self.bytes[key..value]))
    }

    /// Encodes a run of items as a page.
    pub fn encode(&self, span: Span<usize>) -> Vec<u8> {
        let mut page = Vec::with_capacity(self.totals(span.clone()).bytes as usize + 5 * span.len());
        self.encode_into(span, &mut page);
        page
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        self.starts.get(index).map_or(self.bytes.len(), |&(key, _)| key)
    }
}

impl Sorted for Batch {
    #[inline]
    fn item(&self, index: usize) -> (&[u8], &[u8]) {
        (self.key(index), self.value(index))
    }

    #[inline]
    fn size(&self, span: Span<usize>) -> Totals {
        self.totals(span)
    }

    fn partition_point(&self, span: Span<usize>, before: impl Fn(&[u8]) -> bool) -> usize {
        Batch::partition_point(self, span, before)
    }
}
