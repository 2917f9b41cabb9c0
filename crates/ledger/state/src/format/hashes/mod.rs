//! SHA-256 of many messages at once.
//!
//! Several messages in the lanes of one kernel go two or three times as fast as one after another. The
//! libraries' kernels need messages of one length, which pages never have.

#[cfg(target_arch = "x86_64")]
mod x86;

use std::{array::from_fn, cmp::Reverse, iter::Chain, num::NonZero, vec};

use sha2::block_api::compress256;
use stepwise_types::Hash;

const INITIAL: State =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// The most messages that [`padded`] takes.
pub const AT_ONCE: usize = 16;

/// Messages whose lengths differ by less are not worth sorting.
const ALIKE_BYTES: usize = 1536;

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
    let mut order = Vec::from_iter(0..bodies.len());
    // With the longest first, the lanes end at about the same time.
    order.sort_by_key(|index| Reverse(bodies[*index].len() / ALIKE_BYTES));
    let mut hashes = vec![Hash::default(); bodies.len()];
    let left = order.into_iter().map(|index| (Lane::new(index, tag, bodies[index]), INITIAL));
    #[cfg(target_arch = "x86_64")]
    let left = in_lanes::<2, x86::Pair, _>(in_lanes::<16, x86::Wide, _>(left, &mut hashes), &mut hashes);
    left.for_each(|(lane, state)| hashes[lane.index] = lane.finish(state));
    hashes
}

/// The hash of each of `count` short messages, which `write` appends. Those with as many blocks share the lanes.
#[inline]
pub fn hash_each(count: usize, mut write: impl FnMut(usize, &mut Vec<u8>)) -> Vec<Hash> {
    let (mut bytes, mut messages) = (Vec::with_capacity(128 + 64 * count), Vec::with_capacity(count));
    for index in 0..count {
        let start = bytes.len();
        write(index, &mut bytes);
        let length = bytes.len() - start;
        bytes.extend_from_slice(&[0; 72]);
        let blocks = pad(&mut bytes[start..], length);
        bytes.truncate(start + 64 * blocks);
        messages.push((blocks, start / 64, index));
    }
    messages.sort_unstable_by_key(|(blocks, ..)| *blocks);
    let (all, mut hashes) = (bytes.as_chunks().0, vec![Hash::default(); count]);
    for alike in messages.chunk_by(|a, b| a.0 == b.0).flat_map(|alike| alike.chunks(AT_ONCE)) {
        let hashed = padded(alike.len(), |at| &all[alike[at].1..][..alike[at].0]);
        alike.iter().zip(hashed).for_each(|((.., index), hash)| hashes[*index] = hash);
    }
    hashes
}

/// Pads the first `length` of `bytes`, which has 72 more, and gives the length in blocks.
#[inline(always)]
pub fn pad(bytes: &mut [u8], length: usize) -> usize {
    pad_end(bytes, length, length)
}

/// The same for the last `length` bytes of a message of `whole` bytes.
#[inline(always)]
fn pad_end(bytes: &mut [u8], length: usize, whole: usize) -> usize {
    let blocks = (length + 9).div_ceil(64);
    bytes[length] = 0x80;
    bytes[length + 1..][..64].fill(0);
    bytes[64 * blocks - 8..][..8].copy_from_slice(&(8 * whole as u64).to_be_bytes());
    blocks
}

/// The hashes of up to [`AT_ONCE`] padded messages of one length.
#[inline]
pub fn padded<'a>(count: usize, message: impl Fn(usize) -> &'a [Block]) -> [Hash; AT_ONCE] {
    let (mut hashes, mut done) = ([Hash::default(); AT_ONCE], 0);
    #[cfg(target_arch = "x86_64")]
    {
        done += in_step::<16, x86::Wide>(&mut hashes[..count], &message);
        done += in_step::<2, x86::Pair>(&mut hashes[done..count], |at| message(done + at));
    }
    for (at, hash) in hashes.iter_mut().enumerate().take(count).skip(done) {
        let mut state = INITIAL;
        compress256(&mut state, message(at));
        *hash = digest(state);
    }
    hashes
}

/// Fills in as many of the first `hashes` as the kernel is worth running for, and gives their number.
#[inline(always)]
fn in_step<'a, const LANES: usize, K: Kernel<LANES>>(
    hashes: &mut [Hash],
    message: impl Fn(usize) -> &'a [Block],
) -> usize {
    let (Some(mut kernel), mut done) = (K::detect(), 0) else { return 0 };
    for hashes in hashes.chunks_mut(LANES).take_while(|hashes| hashes.len() >= K::FEWEST) {
        let messages: [_; LANES] = std::array::from_fn(|at| message(done + at.min(hashes.len() - 1)));
        (0..LANES).for_each(|at| kernel.set(at, INITIAL));
        (0..messages[0].len()).for_each(|block| kernel.compress(messages.map(|blocks| &blocks[block])));
        hashes.iter_mut().enumerate().for_each(|(at, hash)| *hash = digest(kernel.get(at)));
        done += hashes.len();
    }
    done
}

/// A lane that ends takes the next message. Once too few are left for this kernel, it gives those with their states.
fn in_lanes<'a, const LANES: usize, K: Kernel<LANES>, W: Iterator<Item = (Lane<'a>, State)>>(
    mut waiting: W,
    hashes: &mut [Hash],
) -> Chain<vec::IntoIter<W::Item>, W> {
    let Some(mut kernel) = K::detect().filter(|_| waiting.size_hint().0 >= K::FEWEST) else {
        return Vec::new().into_iter().chain(waiting);
    };
    let mut lanes = Vec::with_capacity(LANES);
    for (at, (lane, state)) in waiting.by_ref().take(LANES).enumerate() {
        kernel.set(at, state);
        lanes.push(lane);
    }
    while lanes.len() >= K::FEWEST {
        // While all lanes are in the middle of their messages, there is nothing to keep track of.
        let mut counts = lanes.iter().map(|lane| NonZero::new(lane.left.start.min(1) * lane.middle.len()));
        if let Some(count) = counts.try_fold(usize::MAX, |least, count| Some(least.min(count?.get()))) {
            let middles: [_; LANES] = from_fn(|at| &lanes.get(at).unwrap_or(&lanes[0]).middle[..count]);
            (0..count).for_each(|block| kernel.compress(middles.map(|blocks| &blocks[block])));
            lanes.iter_mut().for_each(|lane| lane.middle = &lane.middle[count..]);
        }
        kernel.compress(from_fn(|at| lanes.get(at).unwrap_or(&lanes[0]).block()));
        for at in (0..lanes.len()).rev() {
            if lanes[at].advance() {
                continue;
            }
            hashes[lanes[at].index] = digest(kernel.get(at));
            if let Some((lane, state)) = waiting.next() {
                lanes[at] = lane;
                kernel.set(at, state);
            } else {
                lanes.swap_remove(at);
                kernel.set(at, kernel.get(lanes.len()));
            }
        }
    }
    Vec::from_iter(lanes.into_iter().enumerate().map(|(at, lane)| (lane, kernel.get(at))))
        .into_iter()
        .chain(waiting)
}

#[inline(always)]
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
        bytes[0] = tag;
        bytes[1..][..first.len()].copy_from_slice(first);
        bytes[1 + first.len()..used].copy_from_slice(last);
        let blocks = pad_end(bytes, used, 1 + body.len());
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
    fn padded_messages_hash_as_each_does_alone() {
        for (count, length) in
            (0..=AT_ONCE).flat_map(|count| [0, 55, 56, 64, 119, 120, 300].map(|it| (count, it)))
        {
            let mut messages = Vec::from_iter((0..count).map(|at| [at as u8 + 1; 384]));
            let alone = Vec::from_iter(messages.iter().map(|message| Hash::of(&message[..length])));
            let blocks = messages.iter_mut().map(|message| pad(message, length)).last().unwrap_or(0);
            assert_eq!(padded(count, |at| &messages[at].as_chunks().0[..blocks])[..count], alone);
        }
    }

    #[test]
    fn short_messages_of_mixed_lengths_hash_as_each_does_alone() {
        let messages = Vec::from_iter((0..600).map(|at| vec![at as u8; at * 7 % 200]));
        let hashes = hash_each(messages.len(), |at, out| out.extend_from_slice(&messages[at]));
        assert_eq!(hashes, Vec::from_iter(messages.iter().map(|message| Hash::of(message))));
    }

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
                {
                    let mut hashes = vec![Hash::default(); count];
                    let lanes = bodies.iter().enumerate().map(|(at, body)| (Lane::new(at, 7, body), INITIAL));
                    for (lane, state) in in_lanes::<2, x86::Pair, _>(lanes, &mut hashes) {
                        hashes[lane.index] = lane.finish(state);
                    }
                    assert_eq!(hashes, alone);
                }
            }
        }
    }
}
