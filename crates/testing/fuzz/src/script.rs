//! The inputs of `scripts/fuzz --check`: changed copies of the seeds, the same in every run.
//!
//! Coverage cannot choose them, since it varies with threads, addresses and hash keys.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Bytes at which lengths, numbers and text tend to go wrong.
const NOTABLE: &[u8] = b"\x00\x01\x02\x7f\x80\xff0019-.e\"\\,:{}[] \r\n";

/// The input with this number.
pub fn input(seeds: &[Vec<u8>], number: u64) -> Vec<u8> {
    let random = &mut ChaCha8Rng::seed_from_u64(number);
    let mut input = seeds.choose(random).expect("a target has seeds").clone();
    for _ in 0..=random.random::<u8>().leading_zeros() {
        let start = random.random_range(0..=input.len());
        let new = match random.random_range(0..5) {
            0 => Vec::new(),
            1 => vec![random.random()],
            2 => Vec::from_iter(input.get(start).map(|byte| byte ^ 1 << random.random_range(0..8))),
            3 => vec![*NOTABLE.choose(random).expect("there are some"); run(random)],
            _ => {
                let other = seeds.choose(random).expect("a target has seeds");
                other
                    .iter()
                    .skip(random.random_range(0..=other.len()))
                    .take(4 * run(random))
                    .copied()
                    .collect()
            }
        };
        // Overwriting keeps a binary format's lengths true.
        let replaced = *[new.len(), new.len(), 0, run(random)].choose(random).expect("there are some");
        input.splice(start..input.len().min(start + replaced), new);
    }
    input
}

/// A length that is usually 1, and at most 32.
fn run(random: &mut ChaCha8Rng) -> usize {
    1 << random.random::<u8>().leading_zeros().min(5)
}
