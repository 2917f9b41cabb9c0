//! Ledger logic shared by the native baseline and the Wasm guest.
#![no_std]
extern crate alloc;
use alloc::{vec, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct V1 {
    pub owner: [u8; 16],
    pub nonce: u64,
    pub balance: u64,
    pub reserved: u32,
    pub memo: Vec<u8>,
}
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub currency: u32,
    pub free: u128,
    pub reserved: u128,
}
#[derive(BorshSerialize, BorshDeserialize)]
pub struct V2 {
    pub version: u8,
    pub owner: [u8; 16],
    pub nonce: u64,
    pub holdings: Vec<Holding>,
    pub memo: Vec<u8>,
}

/// Synthetic old record, 40 to 100 bytes.
pub fn sample(i: u64) -> Vec<u8> {
    let h = (i + 1).wrapping_mul(0x9E3779B97F4A7C15);
    let h = (h ^ (h >> 31)).wrapping_mul(0xBF58476D1CE4E5B9);
    let memo = vec![h as u8; (h >> 40) as usize % 61];
    borsh::to_vec(&V1 {
        owner: [i as u8; 16],
        nonce: i,
        balance: (h >> 24) + 1_000_000,
        reserved: h as u32,
        memo,
    })
    .unwrap()
}
/// Appends the new form of `old` to `out`; returns the bytes written.
pub fn migrate(old: &[u8], out: &mut [u8]) -> usize {
    let a = V1::try_from_slice(old).unwrap();
    let h =
        Holding { currency: 840, free: a.balance as u128 * 10_000, reserved: a.reserved as u128 * 10_000 };
    write(&V2 { version: 2, owner: a.owner, nonce: a.nonce, holdings: vec![h], memo: a.memo }, out)
}
fn write(v: &V2, mut out: &mut [u8]) -> usize {
    let n = out.len();
    v.serialize(&mut out).unwrap();
    n - out.len()
}
/// A page is a run of (length byte, record). `between` runs after each item.
pub fn migrate_page(mut page: &[u8], out: &mut [u8], between: impl Fn()) -> usize {
    let mut o = 0;
    while let [n, rest @ ..] = page {
        let (item, tail) = rest.split_at(*n as usize);
        let w = migrate(item, &mut out[o + 1..]);
        out[o] = w as u8;
        o += 1 + w;
        page = tail;
        between();
    }
    o
}
pub trait Kv {
    fn get(&mut self, k: u64, buf: &mut [u8]) -> usize;
    fn put(&mut self, k: u64, v: &[u8]);
}
pub fn migrate_one(kv: &mut impl Kv, k: u64) {
    let (mut a, mut b) = ([0; 160], [0; 160]);
    let n = kv.get(k, &mut a);
    let w = migrate(&a[..n], &mut b);
    kv.put(k, &b[..w]);
}
pub fn transfer(kv: &mut impl Kv, from: u64, to: u64, amount: u64) {
    let mut buf = [0; 160];
    let n = kv.get(from, &mut buf);
    let mut f = V2::try_from_slice(&buf[..n]).unwrap();
    let n = kv.get(to, &mut buf);
    let mut t = V2::try_from_slice(&buf[..n]).unwrap();
    let x = f.holdings.iter_mut().find(|h| h.currency == 840).unwrap();
    x.free = x.free.checked_sub(amount as u128).unwrap();
    f.nonce += 1;
    let x = t.holdings.iter_mut().find(|h| h.currency == 840).unwrap();
    x.free = x.free.checked_add(amount as u128).unwrap();
    let n = write(&f, &mut buf);
    kv.put(from, &buf[..n]);
    let n = write(&t, &mut buf);
    kv.put(to, &buf[..n]);
}
