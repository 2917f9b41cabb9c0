//! Records: the pieces of a trie as they are on disk. Nothing here affects a root.
//!
//! A page's record is the page, and its hash checks it. A branch record stands for about four
//! levels of the binary trie. It lists the summary and location of each subtree below those levels,
//! and ends with a checksum, since no Merkle hash covers locations.

use std::{ops::Range as Span, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::format::{
    Prefix, Range, Summary, Totals, bit_at, first_difference,
    varint::{self, take_array},
};

const LOCATION_BYTES: usize = 12;

/// The length of the checksum that ends a branch record.
pub const CHECKSUM_BYTES: usize = 4;

/// Few branch records are longer.
pub const USUAL_BYTES: usize = 1 << 10;

/// The bytes of a record, in one allocation with their reference count.
pub type Record = Arc<[u8]>;

/// Where a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// The number of its segment file.
    pub segment: u32,
    /// Where it starts in that file.
    pub offset: u32,
    /// Its length.
    pub size: u32,
}

/// The size class of a subtree: 0 for a page, then one more for each factor of sixteen.
///
/// A branch shares its parent's record exactly when they are in the same tier. Counting from the
/// bottom keeps the many lowest records full, whatever the depth of the trie.
pub fn tier(range: Range, totals: Totals) -> u32 {
    if range.is_page(totals) { 0 } else { ((totals.bytes - 1) / range.page_bytes()).ilog2() / 4 + 1 }
}

impl Location {
    /// Which bytes of `outer` these are, if they are all inside it.
    pub fn within(self, outer: Self) -> Option<Span<usize>> {
        let start = self.offset.checked_sub(outer.offset)? as usize;
        let end = start + self.size as usize;
        (self.segment == outer.segment && end <= outer.size as usize).then_some(start..end)
    }

    fn encode(self) -> [[u8; 4]; 3] {
        [self.segment, self.offset, self.size].map(u32::to_le_bytes)
    }
}

/// One child in a branch record. Its fields are decoded only when they are asked for.
pub struct Encoded<'a> {
    /// Its summary and location.
    pub bytes: &'a [u8],
    /// Where those bytes end in the record.
    pub end: usize,
    /// Its size.
    pub totals: Totals,
    lowest: &'a [u8],
    bits: u16,
    hash: &'a [u8; 32],
    location: &'a [u8; LOCATION_BYTES],
}

impl Encoded<'_> {
    /// Whether `key` starts with its prefix.
    pub fn covers(&self, key: &[u8]) -> bool {
        first_difference(self.lowest, key) >= self.bits
    }

    /// Whether every key that it covers is above `key`.
    pub fn is_above(&self, key: &[u8]) -> bool {
        let position = first_difference(self.lowest, key);
        position < self.bits && !bit_at(key, position)
    }

    /// What its parent's hash covers.
    #[inline]
    pub fn summary(&self) -> Summary {
        Summary {
            prefix: Prefix::from_fields(self.lowest, self.bits),
            totals: self.totals,
            hash: Hash(*self.hash),
        }
    }

    /// Where the record says it is.
    #[inline]
    pub fn location(&self) -> Location {
        let field = |index: usize| u32::from_le_bytes(self.location.as_chunks().0[index]);
        Location { segment: field(0), offset: field(1), size: field(2) }
    }
}

/// The record of the branch whose hash is `hash`.
pub fn branch(hash: &Hash, children: &[(Summary, Location)]) -> Vec<u8> {
    let mut record = Vec::with_capacity(USUAL_BYTES);
    for (summary, location) in children {
        put_child(&mut record, summary, *location);
    }
    record.extend(checksum(hash, &record));
    record
}

/// Appends one child to a branch record.
#[inline]
pub fn put_child(out: &mut Vec<u8>, summary: &Summary, location: Location) {
    summary.put(out);
    out.extend_from_slice(location.encode().as_flattened());
}

/// Sets the location of some children, each named by where it ends, and then the checksum.
pub fn seal(record: &mut [u8], hash: &Hash, locations: impl Iterator<Item = (usize, Location)>) {
    let (body, sum) = record.split_at_mut(record.len() - CHECKSUM_BYTES);
    for (end, location) in locations {
        body[end - LOCATION_BYTES..end].copy_from_slice(location.encode().as_flattened());
    }
    sum.copy_from_slice(&checksum(hash, body));
}

/// Whether `record` is undamaged and belongs to the branch whose hash is `hash`.
pub fn is_branch(record: &[u8], hash: &Hash) -> bool {
    record.split_last_chunk().is_some_and(|(body, stored)| *stored == checksum(hash, body))
}

/// The children in a checked branch record.
#[inline]
pub fn children(record: &[u8]) -> impl Iterator<Item = Encoded<'_>> {
    let (body, mut end) = (&record[..record.len() - CHECKSUM_BYTES], 0);
    std::iter::from_fn(move || child_at(body, end).inspect(|child| end = child.end))
}

#[inline(always)]
fn child_at(body: &[u8], start: usize) -> Option<Encoded<'_>> {
    let mut rest = &body[start..];
    let [low, high, length] = take_array(&mut rest)?;
    let (lowest, bits) = (rest.split_off(..usize::from(length))?, u16::from_le_bytes([low, high]));
    let totals = Totals { items: varint::take(&mut rest)?, bytes: varint::take(&mut rest)? };
    let (hash, rest) = rest.split_first_chunk()?;
    let (location, rest) = rest.split_first_chunk()?;
    let end = body.len() - rest.len();
    Some(Encoded { bytes: &body[start..end], end, totals, lowest, bits, hash, location })
}

fn checksum(hash: &Hash, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, d, ..] = hash.0;
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes([a, b, c, d]));
    checksum.update(body);
    checksum.finalize().to_le_bytes()
}
