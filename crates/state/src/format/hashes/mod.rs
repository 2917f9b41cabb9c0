//! SHA-256 of many messages at once.
//!
//! Several messages in the lanes of one kernel go two or three times as fast as one after another. The
//! libraries' kernels need messages of one length, which pages never have.

#[cfg(target_arch = "x86_64")]
mod x86;

use sha2::block_api::compress256;
use stepwise_types::Hash;

const INITIAL: State =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

type Block = [u8; 64];
type State = [u32; 8];

/// The states of `LANES` messages, and a way to add a block to all of them at once.
trait Kernel<const LANES: usize>: Sized {
    /// With fewer lanes in use, it is not worth running.
    const FEWEST: usize;

    /// One, if the processor has its instructions.
    fn detect() -> Option<Self>;
    fn get(&self, lane: usize) -> State;
    fn set(&mut self, lane: usize, state: State);
    fn compress(&mut self, blocks: [&Block; LANES]);
}

/// The hash of `tag` followed by each of `bodies`.
pub fn tagged(tag: u8, bodies: &[&[u8]]) -> Vec<Hash> {
    #[cfg(target_arch = "x86_64")]
    if let Some(hashes) =
        in_lanes::<16, x86::Wide>(tag, bodies).or_else(|| in_lanes::<2, x86::Pair>(tag, bodies))
    {
        return hashes;
    }
    bodies.iter().map(|body| Lane::new(0, tag, body).finish(INITIAL)).collect()
}

/// A lane that ends takes the next message. Once too few are left, each is finished alone.
fn in_lanes<const LANES: usize, K: Kernel<LANES>>(tag: u8, bodies: &[&[u8]]) -> Option<Vec<Hash>> {
    let mut kernel = K::detect().filter(|_| bodies.len() >= K::FEWEST)?;
    let (mut hashes, mut waiting) = (vec![Hash::default(); bodies.len()], bodies.iter().enumerate());
    let mut lanes =
        Vec::from_iter(waiting.by_ref().take(LANES).map(|(index, body)| Lane::new(index, tag, body)));
    (0..LANES).for_each(|at| kernel.set(at, INITIAL));
    while lanes.len() >= K::FEWEST {
        kernel.compress(std::array::from_fn(|at| lanes.get(at).unwrap_or(&lanes[0]).block()));
        for at in (0..lanes.len()).rev() {
            if lanes[at].advance() {
                continue;
            }
            hashes[lanes[at].index] = digest(kernel.get(at));
            if let Some((index, body)) = waiting.next() {
                lanes[at] = Lane::new(index, tag, body);
                kernel.set(at, INITIAL);
            } else {
                lanes.swap_remove(at);
                kernel.set(at, kernel.get(lanes.len()));
            }
        }
    }
    lanes.iter().enumerate().for_each(|(at, lane)| hashes[lane.index] = lane.finish(kernel.get(at)));
    Some(hashes)
}

fn digest(state: State) -> Hash {
    Hash(state.map(u32::to_be_bytes).as_flattened().try_into().expect("eight words"))
}

/// What is left of one padded message. Only its first and last blocks are copied.
struct Lane<'a> {
    index: usize,
    /// The first block, and one or two that follow `middle`.
    ends: [Block; 3],
    middle: &'a [Block],
    /// Which of `ends` are left.
    left: std::ops::Range<usize>,
}

impl<'a> Lane<'a> {
    #[inline(always)]
    fn new(index: usize, tag: u8, body: &'a [u8]) -> Self {
        let (first, rest) = body.split_at(body.len().min(63));
        let (middle, last) = rest.as_chunks();
        let mut ends = [[0; 64]; 3];
        let (bytes, used) = (ends.as_flattened_mut(), 1 + first.len() + last.len());
        let blocks = (used + 9).div_ceil(64);
        bytes[0] = tag;
        bytes[1..][..first.len()].copy_from_slice(first);
        bytes[1 + first.len()..used].copy_from_slice(last);
        bytes[used] = 0x80;
        bytes[64 * blocks - 8..][..8].copy_from_slice(&(8 * (1 + body.len() as u64)).to_be_bytes());
        Self { index, ends, middle, left: 0..blocks }
    }

    #[inline(always)]
    fn block(&self) -> &Block {
        self.middle.first().filter(|_| self.left.start > 0).unwrap_or(&self.ends[self.left.start])
    }

    /// Passes a block, and says whether any is left.
    #[inline(always)]
    fn advance(&mut self) -> bool {
        if self.left.start == 0 || self.middle.split_off_first().is_none() {
            self.left.start += 1;
        }
        !self.left.is_empty()
    }

    fn finish(&self, mut state: State) -> Hash {
        let split = if self.middle.is_empty() { self.left.end } else { 1 };
        for blocks in [&self.ends[self.left.start..split], self.middle, &self.ends[split..self.left.end]] {
            if !blocks.is_empty() {
                compress256(&mut state, blocks);
            }
        }
        digest(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_messages_of_any_lengths_hash_as_each_does_alone() {
        let bytes = Vec::from_iter((0..3000u32).map(|at| (at * at / 7) as u8));
        for count in (0..40).chain([300]) {
            for stride in [0, 1, 63, 64, 701] {
                let bodies =
                    Vec::from_iter((0..count).map(|at| &bytes[at..][..(count + at * stride) % 2500]));
                let alone = Vec::from_iter(bodies.iter().map(|body| Hash::of_parts(&[&[7], body])));
                assert_eq!(tagged(7, &bodies), alone, "{count} messages, {stride} apart");
                #[cfg(target_arch = "x86_64")]
                assert!(in_lanes::<2, x86::Pair>(7, &bodies).is_none_or(|hashes| hashes == alone));
            }
        }
    }
}
