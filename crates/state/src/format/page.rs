//! The leaves of the trie.
//!
//! A page is its items in key order. Each is: how many bytes its key shares with the one before
//! (one byte), how many follow (one byte), the value's length (LEB128), those key bytes, the value.

use std::{cmp::Ordering, ops::Range as Span};

use stepwise_types::Hash;

use super::{MAX_KEY_BYTES, Prefix, Summary, Totals, prefix::shared_bytes, varint};

const PAGE_TAG: u8 = 0;

/// The hash of an encoded page.
pub fn hash(page: &[u8]) -> Hash {
    Hash::of_parts(&[&[PAGE_TAG], page])
}

/// Reads a page's items in order, without allocating. It stops early at malformed bytes.
pub struct Reader<'a> {
    rest: &'a [u8],
    key: [u8; MAX_KEY_BYTES],
}

impl<'a> Reader<'a> {
    /// Starts before the first item.
    pub fn new(page: &'a [u8]) -> Self {
        Self { rest: page, key: [0; MAX_KEY_BYTES] }
    }

    /// The next key and value.
    #[inline]
    pub fn next_item(&mut self) -> Option<(&[u8], &'a [u8])> {
        let (shared, added, value) = take_item(&mut self.rest)?;
        let key = self.key.get_mut(..shared + added.len())?;
        key[shared..].copy_from_slice(added);
        Some((key, value))
    }
}

/// The value of `wanted` in a checked page, found without putting any key together.
pub fn find<'a>(mut page: &'a [u8], wanted: &[u8]) -> Option<&'a [u8]> {
    // How many bytes the last key, which is below `wanted`, shares with it.
    let mut matched = 0;
    loop {
        let (shared, added, value) = take_item(&mut page)?;
        if shared < matched {
            return None;
        }
        if shared == matched {
            let common = shared_bytes(added, &wanted[matched..]);
            matched += common;
            match added.get(common).cmp(&wanted.get(matched)) {
                Ordering::Less => {}
                Ordering::Equal => return Some(value),
                Ordering::Greater => return None,
            }
        }
    }
}

/// Takes how many bytes a key shares with the one before, its further bytes, and the value.
#[inline]
pub fn take_item<'a>(page: &mut &'a [u8]) -> Option<(usize, &'a [u8], &'a [u8])> {
    let [shared, added] = varint::take_array(page)?.map(usize::from);
    let value_bytes = usize::try_from(varint::take(page)?).ok()?;
    Some((shared, page.split_off(..added)?, page.split_off(..value_bytes)?))
}

/// Items in key order, packed into one reusable buffer on their way into pages.
#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// Where each item's key and value start.
    starts: Vec<(usize, usize)>,
}

impl Batch {
    /// Adds an item at the end.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        self.starts.push((self.bytes.len(), self.bytes.len() + key.len()));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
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
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// The key of one item.
    pub fn key(&self, index: usize) -> &[u8] {
        let (key, value) = self.starts[index];
        &self.bytes[key..value]
    }

    /// The last key, or nothing.
    pub fn last_key(&self) -> &[u8] {
        self.len().checked_sub(1).map_or(&[], |last| self.key(last))
    }

    /// The value of one item.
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
        let mut previous: &[u8] = &[];
        for index in span {
            let (key, value) = (self.key(index), self.value(index));
            let shared = shared_bytes(previous, key);
            page.extend_from_slice(&[shared as u8, (key.len() - shared) as u8]);
            varint::put(&mut page, value.len() as u64);
            page.extend_from_slice(&key[shared..]);
            page.extend_from_slice(value);
            previous = key;
        }
        page
    }

    /// Encodes and hashes a run of one or more items.
    pub fn page(&self, span: Span<usize>) -> (Summary, Vec<u8>) {
        let prefix = Prefix::spanning(self.key(span.start), self.key(span.end - 1));
        let page = self.encode(span.clone());
        (Summary { prefix, totals: self.totals(span), hash: hash(&page) }, page)
    }

    fn start(&self, index: usize) -> usize {
        self.starts.get(index).map_or(self.bytes.len(), |&(key, _)| key)
    }
}
