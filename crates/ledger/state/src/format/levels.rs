//! Hashes many branches at once.

use stepwise_types::Hash;

use super::{
    Prefix, Summary, Totals, hashes,
    parents::{ROOM, copy_start},
    summary::BRANCH_TAG,
    varint,
};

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
    hashes: Vec<Hash>,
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
                    copy_start(bytes, known.into(), &mut message[length..]);
                    length += usize::from(known);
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
                    height = height.max(below + 1);
                    length += size_of::<Hash>();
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

    /// Hashes the branches so far.
    pub fn hash_all(&mut self) {
        let Self { bytes, gaps, hashes: made, messages, .. } = self;
        made.resize(gaps.len(), Hash::default());
        for (blocks, alike) in messages.iter_mut().flat_map(|level| level.iter_mut().enumerate()) {
            for alike in alike.chunks(hashes::AT_ONCE) {
                let message = |at: usize| &bytes[alike[at].0 as usize..].as_chunks().0[..blocks];
                for (hash, (_, index)) in hashes::padded(alike.len(), message).iter().zip(alike) {
                    bytes[gaps[*index as usize] as usize..][..32].copy_from_slice(&hash.0);
                    made[*index as usize] = *hash;
                }
            }
            alike.clear();
        }
    }

    /// The summary of a joined branch, once all are hashed.
    pub fn summary(&self, side: &Side) -> Option<Summary> {
        let Side { totals, lowest, top: Top::Joined { index, bits, .. } } = *side else { return None };
        Some(Summary { prefix: Prefix::new(lowest, bits), totals, hash: self.hashes[index as usize] })
    }

    /// Forgets the hashed branches, and keeps the memory.
    pub fn clear(&mut self) {
        self.used = 0;
        self.gaps.clear();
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
