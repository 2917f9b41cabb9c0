//! SHA-256 of many messages at once.
//!
//! With AVX-512, sixteen messages take about the time of six on the processor's own SHA instructions. The
//! libraries' wide kernels need messages of one length, which pages never have.

use sha2::block_api::compress256;
use stepwise_types::Hash;

const LANES: usize = 16;

/// With fewer lanes in use, one message at a time is faster.
const FEWEST_LANES: usize = 7;

const INITIAL: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

type Block = [u8; 64];

/// The hash of `tag` followed by each of `bodies`.
pub fn tagged(tag: u8, bodies: &[&[u8]]) -> Vec<Hash> {
    let mut hashes = vec![Hash::default(); bodies.len()];
    let mut lanes = Vec::with_capacity(bodies.len().min(LANES));
    let mut waiting = bodies.iter().enumerate();
    #[cfg(target_arch = "x86_64")]
    if let Some(wide) = wide::Wide::detect().filter(|_| bodies.len() >= FEWEST_LANES) {
        let mut states = INITIAL.map(|word| [word; LANES]);
        lanes.extend(waiting.by_ref().take(LANES).map(|(index, body)| Lane::new(index, tag, body)));
        while lanes.len() >= FEWEST_LANES {
            wide.compress(&mut states, std::array::from_fn(|at| lanes.get(at).unwrap_or(&lanes[0]).block()));
            for at in (0..lanes.len()).rev() {
                if lanes[at].advance() {
                    continue;
                }
                hashes[lanes[at].index] = digest(std::array::from_fn(|word| states[word][at]));
                if let Some((index, body)) = waiting.next() {
                    lanes[at] = Lane::new(index, tag, body);
                    states.iter_mut().zip(INITIAL).for_each(|(words, word)| words[at] = word);
                } else {
                    lanes.swap_remove(at);
                    states.iter_mut().for_each(|words| words[at] = words[lanes.len()]);
                }
            }
        }
        for (at, lane) in lanes.iter().enumerate() {
            hashes[lane.index] = lane.finish(std::array::from_fn(|word| states[word][at]));
        }
    }
    waiting.for_each(|(index, body)| hashes[index] = Lane::new(index, tag, body).finish(INITIAL));
    hashes
}

fn digest(state: [u32; 8]) -> Hash {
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

    fn finish(&self, mut state: [u32; 8]) -> Hash {
        let split = if self.middle.is_empty() { self.left.end } else { 1 };
        for blocks in [&self.ends[self.left.start..split], self.middle, &self.ends[split..self.left.end]] {
            if !blocks.is_empty() {
                compress256(&mut state, blocks);
            }
        }
        digest(state)
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod wide {
    use super::{Block, LANES};
    use std::{arch::x86_64::*, array, mem::transmute};

    /// The first 32 bits of the fractions of the first 64 primes' cube roots.
    #[rustfmt::skip]
    const ROUNDS: [[u32; 16]; 4] = [
        [
            0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
            0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
        ],
        [
            0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
            0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
        ],
        [
            0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
            0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
        ],
        [
            0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
            0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
        ],
    ];

    /// Proof that the processor has the instructions.
    #[derive(Clone, Copy)]
    pub struct Wide(());

    impl Wide {
        pub fn detect() -> Option<Self> {
            (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")).then_some(Self(()))
        }

        /// Adds one block to each lane. A state's words are in `states[word][lane]`.
        #[inline(always)]
        pub fn compress(self, states: &mut [[u32; LANES]; 8], blocks: [&Block; LANES]) {
            // SAFETY: only `detect` makes a `Wide`.
            unsafe { compress(states, blocks) }
        }
    }

    #[inline(always)]
    fn vector(words: [u32; LANES]) -> __m512i {
        // SAFETY: both are 64 bytes, and any bytes are a value of either.
        unsafe { transmute(words) }
    }

    #[target_feature(enable = "avx512f,avx512bw")]
    fn compress(states: &mut [[u32; LANES]; 8], blocks: [&Block; LANES]) {
        let add = |a, b| _mm512_add_epi32(a, b);
        let xor = |a, b, c| _mm512_ternarylogic_epi32::<0x96>(a, b, c);
        let big_endian = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
        let mut w = [_mm512_setzero_si512(); 16];
        for (words, block) in w.iter_mut().zip(blocks) {
            // SAFETY: a block has the 64 bytes that this reads, at any alignment.
            *words = _mm512_shuffle_epi8(unsafe { _mm512_loadu_si512(block.as_ptr().cast()) }, big_endian);
        }
        // Four perfect shuffles turn a vector for each lane into a vector for each word.
        let [low, high] =
            [0, 8].map(|half| vector(array::from_fn(|at| (half + at / 2 + at % 2 * 16) as u32)));
        for _ in 0..4 {
            let old = w;
            for at in 0..8 {
                w[2 * at] = _mm512_permutex2var_epi32(old[at], low, old[at + 8]);
                w[2 * at + 1] = _mm512_permutex2var_epi32(old[at], high, old[at + 8]);
            }
        }

        let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = states.map(vector);
        for (pass, constants) in ROUNDS.iter().enumerate() {
            // Written out, so that the sixteen words stay in registers.
            macro_rules! rounds {
                ($($at:literal)*) => {$(
                    if pass > 0 {
                        let (x, y) = (w[($at + 1) % 16], w[($at + 14) % 16]);
                        let x = xor(_mm512_ror_epi32::<7>(x), _mm512_ror_epi32::<18>(x), _mm512_srli_epi32::<3>(x));
                        let y = xor(_mm512_ror_epi32::<17>(y), _mm512_ror_epi32::<19>(y), _mm512_srli_epi32::<10>(y));
                        w[$at] = add(add(w[$at], x), add(w[($at + 9) % 16], y));
                    }
                    let of_e = xor(_mm512_ror_epi32::<6>(e), _mm512_ror_epi32::<11>(e), _mm512_ror_epi32::<25>(e));
                    let of_a = xor(_mm512_ror_epi32::<2>(a), _mm512_ror_epi32::<13>(a), _mm512_ror_epi32::<22>(a));
                    let (choice, majority) =
                        (_mm512_ternarylogic_epi32::<0xca>(e, f, g), _mm512_ternarylogic_epi32::<0xe8>(a, b, c));
                    let first = add(add(add(h, w[$at]), _mm512_set1_epi32(constants[$at] as i32)), add(of_e, choice));
                    (h, g, f, e, d, c, b, a) = (g, f, e, add(d, first), c, b, a, add(first, add(of_a, majority)));
                )*};
            }
            rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
        }
        for (words, sum) in states.iter_mut().zip([a, b, c, d, e, f, g, h]) {
            // SAFETY: as in `vector`.
            *words = unsafe { transmute::<__m512i, [u32; LANES]>(add(vector(*words), sum)) };
        }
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
            }
        }
    }
}
