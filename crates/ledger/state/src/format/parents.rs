//! Hashes a few branches side by side, from the encoded summaries of their children.

use stepwise_types::Hash;

use super::{
    hashes,
    summary::{BRANCH_TAG, MAX_ENCODED_BYTES},
};

/// The longest padded message, and room for a fixed-size copy to run past its end.
pub(super) const ROOM: usize = (1 + 2 * MAX_ENCODED_BYTES).next_multiple_of(64) + 128;

/// The messages of some branches. Their hashes are those of [`Summary::parent`](super::Summary::parent).
#[repr(align(64))]
pub struct Parents([[u8; ROOM]; Self::AT_ONCE]);

impl Default for Parents {
    fn default() -> Self {
        Self([[0; _]; _])
    }
}

impl Parents {
    /// How many it holds.
    pub const AT_ONCE: usize = hashes::AT_ONCE;

    /// The most that [`Self::blocks`] gives.
    pub const MOST_BLOCKS: usize = Self::blocks(2 * MAX_ENCODED_BYTES);

    /// The length of a message, if its two summaries have so many bytes.
    #[inline(always)]
    pub const fn blocks(bytes: usize) -> usize {
        (1 + bytes + 9).div_ceil(64)
    }

    /// Sets one message. Each side is bytes that start with a summary, and that summary's length.
    #[inline(always)]
    pub fn put(&mut self, lane: usize, sides: [(&[u8], u8); 2]) {
        let (message, mut length) = (&mut self.0[lane], 1);
        message[0] = BRANCH_TAG;
        for (bytes, count) in sides {
            copy_start(bytes, count.into(), &mut message[length..]);
            length += usize::from(count);
        }
        hashes::pad(message, length);
    }

    /// The hashes of the first `count` messages, which all have so many `blocks`.
    #[inline]
    pub fn hash(&self, count: usize, blocks: usize) -> [Hash; Self::AT_ONCE] {
        hashes::padded(count, |lane| &self.0[lane].as_chunks().0[..blocks])
    }
}

/// Copies the first `count` bytes, and perhaps a few more. A copy of a fixed size is no call.
#[inline(always)]
pub(super) fn copy_start(from: &[u8], count: usize, to: &mut [u8]) {
    match from.first_chunk::<48>().filter(|_| count <= 48) {
        Some(chunk) => *to.first_chunk_mut().expect("there is room") = *chunk,
        None => copy_long(&from[..count], to),
    }
}

/// Kept apart, or the compiler would merge the two copies into one call.
#[inline(never)]
fn copy_long(from: &[u8], to: &mut [u8]) {
    to[..from.len()].copy_from_slice(from);
}
