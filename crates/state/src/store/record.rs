//! Records: the pieces of a trie as they are on disk. Nothing here affects a root.
//!
//! A page's record is the page, and its hash checks it. A branch record stands for about four
//! levels of the binary trie. It lists the summary and location of each subtree below those levels,
//! and ends with a checksum, since no Merkle hash covers locations.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BufMut;
use stepwise_types::Hash;

use crate::format::{
    Prefix, Range, Summary, Totals,
    varint::{self, take_array},
};

const LOCATION_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 4;

/// No child takes less room in a branch record.
pub const LEAST_CHILD_BYTES: usize = 3 + 2 + 32 + LOCATION_BYTES;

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

/// The length of a branch record, which does not depend on where its children are.
pub fn branch_size<'a>(children: impl Iterator<Item = &'a Summary>) -> usize {
    children.map(|child| child.encoded_size() + LOCATION_BYTES).sum::<usize>() + CHECKSUM_BYTES
}

/// Appends the record of the branch whose hash is `hash`.
pub fn put_branch<'a>(
    out: &mut Vec<u8>,
    hash: &Hash,
    children: impl Iterator<Item = (&'a Summary, Location)>,
) {
    let start = out.len();
    for (summary, location) in children {
        summary.put(out);
        for field in [location.segment, location.offset, location.size] {
            out.put_u32_le(field);
        }
    }
    out.extend(checksum(hash, &out[start..]));
}

/// Whether `record` is undamaged and belongs to the branch whose hash is `hash`.
pub fn is_branch(record: &[u8], hash: &Hash) -> bool {
    record.split_last_chunk().is_some_and(|(body, stored)| *stored == checksum(hash, body))
}

/// The children in a checked branch record.
pub fn children(record: &[u8]) -> impl Iterator<Item = (Summary, Location)> {
    let mut rest = &record[..record.len() - CHECKSUM_BYTES];
    std::iter::from_fn(move || take_child(&mut rest))
}

/// The child whose prefix covers `key`, found without decoding the others.
pub fn child_covering(record: &[u8], key: &[u8]) -> Option<(Summary, Location)> {
    let mut rest = &record[..record.len() - CHECKSUM_BYTES];
    loop {
        let mut child = rest;
        if Prefix::take_and_test(&mut rest, key)? {
            return take_child(&mut child);
        }
        let _totals = (varint::take(&mut rest)?, varint::take(&mut rest)?);
        rest = rest.get(32 + LOCATION_BYTES..)?;
    }
}

#[inline]
fn take_child(input: &mut &[u8]) -> Option<(Summary, Location)> {
    let summary = Summary::take(input)?;
    let mut field = || take_array(input).map(u32::from_le_bytes);
    Some((summary, Location { segment: field()?, offset: field()?, size: field()? }))
}

fn checksum(hash: &Hash, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, d, ..] = hash.0;
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes([a, b, c, d]));
    checksum.update(body);
    checksum.finalize().to_le_bytes()
}
