//! The compression function of SHA-256 for several messages at once, on x86-64.

#![allow(unsafe_code)]

use std::{arch::x86_64::*, array, mem::transmute};

use super::{Block, Kernel, State};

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

/// Sixteen lanes of AVX-512, which take the time of about six messages on the SHA instructions.
/// A state's words are in `self.0[word][lane]`.
pub struct Wide([[u32; 16]; 8]);

impl Kernel<16> for Wide {
    const FEWEST: usize = 7;

    fn detect() -> Option<Self> {
        let is_there = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
        is_there.then_some(Self([[0; 16]; 8]))
    }

    #[inline(always)]
    fn get(&self, lane: usize) -> State {
        array::from_fn(|word| self.0[word][lane])
    }

    #[inline(always)]
    fn set(&mut self, lane: usize, state: State) {
        self.0.iter_mut().zip(state).for_each(|(words, word)| words[lane] = word);
    }

    #[inline(always)]
    fn compress(&mut self, blocks: [&Block; 16]) {
        // SAFETY: only `detect` makes a `Wide`.
        unsafe { compress_wide(&mut self.0, blocks) }
    }
}

#[inline(always)]
fn vector(words: [u32; 16]) -> __m512i {
    // SAFETY: both are 64 bytes, and any bytes are a value of either.
    unsafe { transmute(words) }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn compress_wide(states: &mut [[u32; 16]; 8], blocks: [&Block; 16]) {
    let add = |a, b| _mm512_add_epi32(a, b);
    let xor = |a, b, c| _mm512_ternarylogic_epi32::<0x96>(a, b, c);
    let big_endian = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let mut w = [_mm512_setzero_si512(); 16];
    for (words, block) in w.iter_mut().zip(blocks) {
        // SAFETY: a block has the 64 bytes that this reads, at any alignment.
        *words = _mm512_shuffle_epi8(unsafe { _mm512_loadu_si512(block.as_ptr().cast()) }, big_endian);
    }
    // Four perfect shuffles turn a vector for each lane into a vector for each word.
    let [low, high] = [0, 8].map(|half| vector(array::from_fn(|at| (half + at / 2 + at % 2 * 16) as u32)));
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
        *words = unsafe { transmute::<__m512i, [u32; 16]>(add(vector(*words), sum)) };
    }
}

/// Two messages on the SHA instructions. Each round waits for the one before, so one message leaves that unit half idle.
/// A state's words are in the order that the instructions want.
pub struct Pair([State; 2]);

const PAIR_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];

impl Kernel<2> for Pair {
    const FEWEST: usize = 2;

    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then_some(Self([[0; 8]; 2]))
    }

    #[inline(always)]
    fn get(&self, lane: usize) -> State {
        let mut state = [0; 8];
        PAIR_ORDER.into_iter().zip(self.0[lane]).for_each(|(at, word)| state[at] = word);
        state
    }

    #[inline(always)]
    fn set(&mut self, lane: usize, state: State) {
        self.0[lane] = PAIR_ORDER.map(|at| state[at]);
    }

    #[inline(always)]
    fn compress(&mut self, blocks: [&Block; 2]) {
        // SAFETY: only `detect` makes a `Pair`.
        unsafe { compress_pair(&mut self.0, blocks) }
    }
}

#[target_feature(enable = "sha,ssse3")]
fn compress_pair(states: &mut [State; 2], blocks: [&Block; 2]) {
    // SAFETY: in each of the three, both types have the same size, and any bytes are a value of either.
    let (before, mut w, constants) = unsafe {
        (
            transmute::<[State; 2], [[__m128i; 2]; 2]>(*states),
            transmute::<[Block; 2], [[__m128i; 4]; 2]>([*blocks[0], *blocks[1]]),
            transmute::<[[u32; 16]; 4], [__m128i; 16]>(ROUNDS),
        )
    };
    let big_endian = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let mut now = before;
    // Written out, so that the words stay in registers.
    macro_rules! four_rounds {
        ($($at:literal)*) => {$(
            for ([abef, cdgh], w) in now.iter_mut().zip(&mut w) {
                let (first, second, third, last) = (w[$at % 4], w[($at + 1) % 4], w[($at + 2) % 4], w[($at + 3) % 4]);
                w[$at % 4] = if $at < 4 {
                    _mm_shuffle_epi8(first, big_endian)
                } else {
                    let partial = _mm_add_epi32(_mm_sha256msg1_epu32(first, second), _mm_alignr_epi8::<4>(last, third));
                    _mm_sha256msg2_epu32(partial, last)
                };
                let words = _mm_add_epi32(w[$at % 4], constants[$at]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, words);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(words));
            }
        )*};
    }
    four_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (now, before) in now.as_flattened_mut().iter_mut().zip(before.as_flattened()) {
        *now = _mm_add_epi32(*now, *before);
    }
    // SAFETY: as above.
    *states = unsafe { transmute::<[[__m128i; 2]; 2], [State; 2]>(now) };
}
