//! What a parent commits to about each of its two children.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BufMut;
use stepwise_types::Hash;

use super::{MAX_KEY_BYTES, Prefix, Totals, bit_at, first_difference, varint};

pub(super) const BRANCH_TAG: u8 = 1;
pub(super) const MAX_ENCODED_BYTES: usize = 3 + MAX_KEY_BYTES + 2 * 10 + 32;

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

    /// The size that an encoded summary gives.
    #[inline]
    pub fn totals_in(encoded: &[u8]) -> Option<Totals> {
        let mut rest = encoded.get(3 + usize::from(*encoded.get(2)?)..)?;
        Some(Totals { items: varint::take(&mut rest)?, bytes: varint::take(&mut rest)? })
    }

    /// Appends the pinned encoding.
    #[inline]
    pub fn put(&self, out: &mut impl BufMut) {
        self.prefix.put(out);
        varint::put(out, self.totals.items);
        varint::put(out, self.totals.bytes);
        out.put_slice(&self.hash.0);
    }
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
