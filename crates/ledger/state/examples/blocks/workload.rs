//! The data and traffic of the benchmark: the stand-in ledger's shape, without signatures or logic.

use std::{collections::BTreeMap, fs};

use rayon::prelude::*;

/// Header lookups and updates in one block: 18,000 transfers with two accounts each.
const HEADER_TOUCHES: u64 = 36_000;
/// Entries inserted in one block. As many are deleted.
const ENTRY_INSERTS: u64 = 1_000;
const HEADER_BYTES: usize = 75;
const ENTRY_BYTES: usize = 30;
/// How much longer an item is in the new layout.
const GROWTH_BYTES: usize = 16;
const OLD_LAYOUT: u8 = 1;
const NEW_LAYOUT: u8 = 2;

fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(length + 8);
    while bytes.len() < length {
        bytes.extend(mix(seed ^ (bytes.len() as u64) << 56).to_be_bytes());
    }
    bytes.truncate(length);
    bytes
}

/// A number above 0 and at most 1.
fn fraction(seed: u64) -> f64 {
    ((mix(seed) >> 11) + 1) as f64 / (1u64 << 53) as f64
}

pub fn header_key(account: u64) -> Vec<u8> {
    noise(account, 32)
}

fn entry_key(account: u64, entry: u64) -> Vec<u8> {
    [&header_key(account)[..], &[0, 0], &entry.to_be_bytes()].concat()
}

/// A layout byte, then eight bytes of the key so that a wrong answer shows, then noise.
fn value(key: &[u8], seed: u64, length: usize) -> Vec<u8> {
    let mut value = noise(!seed, length);
    value[0] = OLD_LAYOUT;
    value[1..9].copy_from_slice(&key[..8]);
    value
}

/// Hands `push` every item in key order, with whether it is a header. Account 0 has a tenth of the
/// entries, and the others follow a Pareto law.
pub fn generate(accounts: u64, mut push: impl FnMut(bool, &[u8], &[u8])) {
    let mut order: Vec<u64> = (0..accounts).collect();
    order.par_sort_unstable_by_key(|&account| mix(account));
    for account in order {
        let key = header_key(account);
        push(true, &key, &value(&key, account, HEADER_BYTES));
        let entries =
            if account == 0 { accounts / 10 } else { (0.62 * fraction(!account).powf(-0.6)) as u64 };
        for entry in 0..entries {
            push(false, &entry_key(account, entry), &value(&key, account ^ entry << 32, ENTRY_BYTES));
        }
    }
}

/// Account `n` is picked about 1/(n+1) as often as account 0, which is also the largest.
pub fn zipf(accounts: u64, seed: u64) -> u64 {
    (((accounts + 1) as f64).powf(fraction(seed)) as u64 - 1).min(accounts - 1)
}

/// Every account is picked equally often.
pub fn uniform(accounts: u64, seed: u64) -> u64 {
    mix(seed) % accounts
}

/// The distinct headers that a block touches, sorted.
pub fn headers(accounts: u64, block: u64) -> Vec<Vec<u8>> {
    let mut keys: Vec<_> = (0..HEADER_TOUCHES).map(|n| header_key(zipf(accounts, block << 20 | n))).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

/// Checks a header that was read, and gives its next value.
pub fn update(key: &[u8], old: &[u8], block: u64) -> Vec<u8> {
    assert_eq!(old[1..9], key[..8], "read the wrong header");
    [&old[..9], &block.to_le_bytes(), &old[17..]].concat()
}

/// A block's new entries, and deletions of the previous block's.
pub fn entries(accounts: u64, block: u64) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
    let keys = |block: u64| {
        let seeds = (0..ENTRY_INSERTS).map(move |n| 1 << 50 | block << 20 | n);
        seeds.map(|seed| entry_key(zipf(accounts, seed), seed))
    };
    let mut changes: BTreeMap<_, _> = keys(block - 1).map(|key| (key, None)).collect();
    changes.extend(keys(block).map(|key| (key.clone(), Some(value(&key, block, ENTRY_BYTES)))));
    changes.into_iter().collect()
}

/// Appends an item in the new layout, unless it already has it.
pub fn convert(old: &[u8], out: &mut Vec<u8>) -> bool {
    if old[0] == OLD_LAYOUT {
        out.push(NEW_LAYOUT);
        out.extend_from_slice(&old[1..]);
        out.extend_from_slice(&old[9..9 + GROWTH_BYTES]);
    }
    old[0] == OLD_LAYOUT
}

/// A counter of this process from Linux, such as `("io", "wchar:")`.
pub fn counter(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    text.lines()
        .find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
        .unwrap_or(0)
}

/// The processor time of all threads of this process so far, from Linux.
pub fn processor_ms() -> u64 {
    let text = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    text.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<u64>().ok()).sum::<u64>() * 10
}

/// The median and the largest value.
pub fn median_and_worst(mut values: Vec<f64>) -> (f64, f64) {
    values.sort_by(f64::total_cmp);
    (values[values.len() / 2], values[values.len() - 1])
}
