//! What a parent commits to about each of its two children.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BufMut;
use stepwise_types::Hash;

use super::{MAX_KEY_BYTES, Prefix, Totals, bit_at, first_difference, varint};

const BRANCH_TAG: u8 = 1;
const MAX_ENCODED_BYTES: usize = 3 + MAX_KEY_BYTES + 2 * 10 + 32;

/// A subtree as its parent sees it. The parent's hash covers every field.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The narrowest prefix that covers its keys.
    pub prefix: Prefix,
    /// Its size.
    pub totals: Totals,
    /// The hash of its page, or of its two children's summaries.
    pub hash: Hash,
}

impl Summary {
    /// The parent of two subtrees.
    pub fn parent(left: &Self, right: &Self) -> Self {
        let mut buffer = [BRANCH_TAG; 1 + 2 * MAX_ENCODED_BYTES];
        let mut free = &mut buffer[1..];
        left.put(&mut free);
        right.put(&mut free);
        let used = 1 + 2 * MAX_ENCODED_BYTES - free.len();
        Self {
            prefix: left.prefix.union(&right.prefix),
            totals: left.totals + right.totals,
            hash: Hash::of(&buffer[..used]),
        }
    }

    /// Appends the pinned encoding.
    pub fn put(&self, out: &mut impl BufMut) {
        self.prefix.put(out);
        varint::put(out, self.totals.items);
        varint::put(out, self.totals.bytes);
        out.put_slice(&self.hash.0);
    }
}

/// Replaces the end of `stack` with the encoded summary of a branch. From `start` on it must hold one
/// spare byte, and then the encoded summaries of the branch's two children.
///
/// It gives what [`Summary::parent`] does, without decoding or moving anything.
pub fn join_encoded(stack: &mut Vec<u8>, start: usize, prefix: &Prefix, totals: Totals) -> Hash {
    stack[start] = BRANCH_TAG;
    let hash = hash_in_place(stack, start);
    stack.truncate(start);
    prefix.put(stack);
    varint::put(stack, totals.items);
    varint::put(stack, totals.bytes);
    stack.extend_from_slice(&hash.0);
    hash
}

/// SHA-256 of `bytes[start..]`, which it pads where they lie. The library's buffering would cost a
/// third as much again for inputs of two blocks.
fn hash_in_place(bytes: &mut Vec<u8>, start: usize) -> Hash {
    let length = bytes.len() - start;
    bytes.push(0x80);
    bytes.resize(start + (length + 9).next_multiple_of(64) - 8, 0);
    bytes.extend_from_slice(&(8 * length as u64).to_be_bytes());
    let mut state: [u32; 8] =
        [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
    sha2::block_api::compress256(&mut state, bytes[start..].as_chunks().0);
    Hash(state.map(u32::to_be_bytes).as_flattened().try_into().expect("eight words"))
}

impl AsRef<Self> for Summary {
    fn as_ref(&self) -> &Self {
        self
    }
}

/// Splits two or more sorted, disjoint subtrees at the first bit in which they differ.
pub fn halves<T: AsRef<Summary>>(subtrees: &[T]) -> (&[T], &[T]) {
    let lowest = |index: usize| subtrees[index].as_ref().prefix.lowest();
    let position = first_difference(lowest(0), lowest(subtrees.len() - 1));
    subtrees.split_at(subtrees.partition_point(|subtree| !bit_at(subtree.as_ref().prefix.lowest(), position)))
}
