//! The synthetic state: a map of accounts and a double map of their sub-entries.

use codec::{Decode, Encode};
use sp_crypto_hashing::{blake2_128, blake2_256, twox_128};

pub const OLD_LEN: usize = 50;
pub const NEW_LEN: usize = 65;

#[derive(Encode, Decode)]
pub struct Old {
    pub nonce: u32,
    pub free: u128,
    reserved: u128,
    frozen: u64,
    flags: u32,
    class: u16,
}

#[derive(Encode, Decode)]
pub struct New {
    version: u8,
    currency: u32,
    decimals: u16,
    limit: u64,
    pub record: Old,
}

impl From<Old> for New {
    fn from(record: Old) -> Self {
        New { version: 2, currency: record.class.into(), decimals: 2, limit: record.frozen, record }
    }
}

/// SplitMix64.
pub struct Rng(pub u64);

impl Rng {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    }

    /// Uniform in (0, 1].
    fn unit(&mut self) -> f64 {
        ((self.next() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    /// Values differ from each other, since ParityDB stores equal values only once.
    fn value(&mut self) -> Vec<u8> {
        let bits = self.next();
        Old {
            nonce: bits as u32 % 1000,
            free: 1_000_000 + self.next() as u128,
            reserved: (bits >> 32) as u128,
            frozen: bits >> 48,
            flags: 0,
            class: (bits % 7) as u16,
        }
        .encode()
    }
}

pub fn accounts_prefix() -> Vec<u8> {
    [twox_128(b"Ledger"), twox_128(b"Accounts")].concat()
}

pub fn entries_prefix() -> Vec<u8> {
    [twox_128(b"Ledger"), twox_128(b"Entries")].concat()
}

pub fn account_id(index: u64) -> [u8; 32] {
    blake2_256(&index.to_le_bytes())
}

/// Appends one `Blake2_128Concat` key part.
pub fn map_key(prefix: &[u8], part: &[u8]) -> Vec<u8> {
    [prefix, &blake2_128(part), part].concat()
}

/// Emits every item, one map after the other, each in key order.
///
/// Account 0 has `accounts / 10` sub-entries (2 million of 20 million). The others draw theirs
/// from a Pareto tail (shape 1.5, mean 1.9), so the whole averages about 2.
pub fn generate(accounts: u64, mut emit: impl FnMut(Vec<u8>, Vec<u8>)) {
    let mut order: Vec<_> = (0..accounts).map(|i| (blake2_128(&account_id(i)), i)).collect();
    order.sort_unstable();
    let mut rng = Rng(1);
    let prefix = accounts_prefix();
    for &(_, index) in &order {
        emit(map_key(&prefix, &account_id(index)), rng.value());
    }
    let prefix = entries_prefix();
    for &(_, index) in &order {
        let drawn = (0.95 * (rng.unit().powf(-1.0 / 1.5) - 1.0) + rng.unit()) as u64;
        let count = if index == 0 { accounts / 10 } else { drawn.min(accounts / 10) };
        let owner = map_key(&prefix, &account_id(index));
        let mut keys: Vec<_> = (0..count as u32).map(|n| map_key(&owner, &n.encode())).collect();
        keys.sort_unstable();
        keys.into_iter().for_each(|key| emit(key, rng.value()));
    }
}
