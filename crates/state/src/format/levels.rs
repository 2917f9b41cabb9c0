//! Hashes many branches at once.
//!
//! A changed record has all its ten or so branches hashed again, which makes this the store's hottest loop.

use stepwise_types::Hash;

use super::{
    Prefix, Summary, Totals, hashes,
    summary::{BRANCH_TAG, MAX_ENCODED_BYTES},
    varint,
};

/// The longest padded message, and room for a fixed-size copy to run past its end.
const ROOM: usize = (1 + 2 * MAX_ENCODED_BYTES).next_multiple_of(64) + 128;

/// Branches of the binary trie. It gives what [`Summary::parent`] does for each, without decoding a summary.
///
/// Each branch's message is laid out padded, with gaps for the hashes that are not known yet. Then the
/// branches of one height are hashed together, from the lowest up.
#[derive(Default)]
pub struct Levels {
    /// Those up to `used` are messages, and the rest is room.
    bytes: Vec<u8>,
    used: usize,
    /// Where each branch's hash goes in `bytes`.
    gaps: Vec<u32>,
    /// By height, then by length in blocks: the start of each message, and which branch it is.
    messages: Vec<[Vec<(u32, u32)>; ROOM / 64]>,
}

/// A subtree, as one side of a branch.
#[derive(Clone, Copy)]
pub struct Side<'a> {
    /// Its size.
    pub totals: Totals,
    /// The lowest key that its first known subtree covers.
    lowest: &'a [u8],
    top: Top<'a>,
}

#[derive(Clone, Copy)]
enum Top<'a> {
    /// The length of an encoded summary, and bytes that start with it.
    Known(u16, &'a [u8]),
    Joined {
        index: u32,
        bits: u16,
        height: u16,
    },
}

impl<'a> Side<'a> {
    /// A subtree whose encoded summary is the first `length` of `bytes`.
    #[inline(always)]
    pub fn known(bytes: &'a [u8], length: usize, lowest: &'a [u8], totals: Totals) -> Self {
        Self { totals, lowest, top: Top::Known(length as u16, bytes) }
    }
}

impl Levels {
    /// Adds the branch over two subtrees, whose keys share their first `bits`.
    #[inline(always)]
    pub fn join<'a>(&mut self, left: &Side<'a>, right: &Side<'a>, bits: u16) -> Side<'a> {
        let start = self.claim();
        let message = self.bytes[start..].first_chunk_mut::<ROOM>().expect("there is room");
        let (mut length, mut height) = (1, 0);
        message[0] = BRANCH_TAG;
        for Side { totals, lowest, top } in [left, right] {
            match *top {
                Top::Known(known, bytes) => {
                    let known = usize::from(known);
                    // A copy of a fixed size is no call.
                    match bytes.first_chunk::<48>().filter(|_| known <= 48) {
                        Some(chunk) => message[length..][..48].copy_from_slice(chunk),
                        None => message[length..][..known].copy_from_slice(&bytes[..known]),
                    }
                    length += known;
                }
                Top::Joined { index, bits, height: below } => {
                    let mut push = |byte| {
                        message[length] = byte;
                        length += 1;
                    };
                    Prefix::encode(lowest, bits, &mut push);
                    varint::encode(totals.items, &mut push);
                    varint::encode(totals.bytes, &mut push);
                    self.gaps[index as usize] = (start + length) as u32;
                    (length, height) = (length + size_of::<Hash>(), height.max(below + 1));
                }
            }
        }
        let blocks = hashes::pad(message, length);
        self.used += 64 * blocks;
        if self.messages.len() <= height.into() {
            self.messages.push(Default::default());
        }
        let index = self.gaps.len() as u32;
        self.messages[usize::from(height)][blocks].push((start as u32, index));
        // Until a parent gives it a place, its hash overwrites its own message.
        self.gaps.push(start as u32);
        Side {
            totals: left.totals + right.totals,
            lowest: left.lowest,
            top: Top::Joined { index, bits, height },
        }
    }

    /// Hashes the branches so far and forgets them. Adds the summary of each joined one of `tops` to `out`.
    pub fn finish<'a>(
        &mut self,
        tops: impl Iterator<Item = Option<Side<'a>>>,
        out: &mut Vec<Option<Summary>>,
    ) {
        let Self { bytes, used, gaps, messages } = self;
        for (blocks, alike) in messages.iter_mut().flat_map(|level| level.iter_mut().enumerate()) {
            for alike in alike.chunks(hashes::AT_ONCE) {
                let message = |at: usize| &bytes[alike[at].0 as usize..].as_chunks().0[..blocks];
                for (hash, (_, index)) in hashes::padded(alike.len(), message).iter().zip(alike) {
                    bytes[gaps[*index as usize] as usize..][..32].copy_from_slice(&hash.0);
                }
            }
            alike.clear();
        }
        out.extend(tops.map(|top| {
            let Side { totals, lowest, top: Top::Joined { index, bits, .. } } = top? else { return None };
            let hash = Hash(*bytes[gaps[index as usize] as usize..].first_chunk()?);
            Some(Summary { prefix: Prefix::new(lowest, bits), totals, hash })
        }));
        *used = 0;
        gaps.clear();
    }

    /// Where the next message starts, with [`ROOM`] after that.
    #[inline(always)]
    fn claim(&mut self) -> usize {
        if self.bytes.len() < self.used + ROOM {
            self.bytes.resize(2 * self.used + 4 * ROOM, 0);
        }
        self.used
    }
}
