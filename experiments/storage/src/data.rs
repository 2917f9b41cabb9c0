//! Settings, the synthetic state, the item encoding and the migration rule.
use rayon::prelude::*;
use std::{collections::HashMap, sync::LazyLock};

/// 16-byte account hash, then an 8-byte sub-key (all zero for the header).
pub type Key = [u8; 24];
pub type Hash = [u8; 32];

pub struct Cfg {
    pub dir: String,
    pub store: String,
    pub accounts: u64,
    pub marrow: bool,
    /// Page threshold in bytes.
    pub t: usize,
    /// If not 0, headers live in their own half of the key space with this threshold.
    pub hot: usize,
    /// If not 0, subtrees of up to this many items are kept in memory as one hash.
    pub group: u32,
    pub n: u64,
    pub cold: u64,
    pub blake: bool,
}
pub fn env(k: &str, d: u64) -> u64 {
    std::env::var(k).map_or(d, |v| v.parse().unwrap())
}
pub static C: LazyLock<Cfg> = LazyLock::new(|| Cfg {
    dir: std::env::var("DIR").unwrap_or("db".into()),
    store: std::env::var("STORE").unwrap_or("rocks".into()),
    accounts: env("ACCOUNTS", 5_000_000),
    marrow: env("MARROW", 0) == 1,
    t: env("T", 4096) as usize,
    hot: env("HOT", 0) as usize,
    group: env("GROUP", 0) as u32,
    n: env("N", 250_000),
    cold: env("COLD", 0),
    blake: env("BLAKE", 0) == 1,
});
pub fn mix(x: u64) -> u64 {
    let mut z = x.wrapping_add(0x9e3779b97f4a7c15);
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d049bb133111eb);
    z ^ (z >> 31)
}
fn unit(x: u64) -> f64 {
    ((x >> 11) + 1) as f64 / (1u64 << 53) as f64
}
pub fn key(h: u64, sub: u64) -> Key {
    let top = if C.hot > 0 { h >> 1 | ((sub > 0) as u64) << 63 } else { h };
    let mut k = [0; 24];
    k[..8].copy_from_slice(&top.to_be_bytes());
    k[8..16].copy_from_slice(&mix(h).to_be_bytes());
    k[16..].copy_from_slice(&sub.to_be_bytes());
    k
}
pub fn is_hot(k: &Key) -> bool {
    C.hot > 0 && k[0] < 128
}
pub fn pad(k: &[u8]) -> Key {
    let mut o = [0; 24];
    if k.len() == 24 {
        o.copy_from_slice(k)
    } else {
        o[..16].copy_from_slice(k)
    }
    o
}
/// Item: key length (1), value length (2), key, value. Returns key, value, next offset.
#[inline]
pub fn item(b: &[u8], p: usize) -> (&[u8], &[u8], usize) {
    let (k, v) = (b[p] as usize, u16::from_le_bytes([b[p + 1], b[p + 2]]) as usize);
    (&b[p + 3..p + 3 + k], &b[p + 3 + k..p + 3 + k + v], p + 3 + k + v)
}
pub fn items(b: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut p = 0;
    std::iter::from_fn(move || {
        (p < b.len()).then(|| {
            let (k, v, n) = item(b, p);
            p = n;
            (k, v)
        })
    })
}
#[inline]
fn head(o: &mut Vec<u8>, k: &[u8], vlen: usize) {
    o.extend_from_slice(&[k.len() as u8, vlen as u8, (vlen >> 8) as u8]);
    o.extend_from_slice(k);
}
pub fn push(o: &mut Vec<u8>, k: &[u8], v: &[u8]) {
    head(o, k, v.len());
    o.extend_from_slice(v);
}
#[inline]
fn fill(o: &mut Vec<u8>, mut s: u64, n: usize) {
    let end = o.len() + n;
    while o.len() < end {
        s = mix(s);
        o.extend_from_slice(&s.to_le_bytes());
    }
    o.truncate(end);
}
pub fn credit(v: &mut [u8], d: i64) {
    let b = i64::from_le_bytes(v[..8].try_into().unwrap()).wrapping_add(d);
    v[..8].copy_from_slice(&b.to_le_bytes());
}
/// Every value grows by 30%. Not idempotent, so a skipped or repeated item changes the root.
pub fn migrate(b: &[u8]) -> Vec<u8> {
    let mut o = Vec::with_capacity(b.len() * 13 / 10 + 16);
    for (k, v) in items(b) {
        let extra = (v.len() * 3 + 5) / 10;
        head(&mut o, k, v.len() + extra);
        o.extend_from_slice(v);
        fill(&mut o, u64::from_le_bytes(v[8..16].try_into().unwrap()), extra);
    }
    o
}
fn subs(h: u64) -> u64 {
    if h == mix(7) {
        return C.accounts / 10;
    }
    let scale = if C.marrow { 15.2 } else { 1.15 };
    ((scale * (unit(mix(h ^ 1)).powf(-1.0 / 1.5) - 1.0)) as u64).min(50_000)
}
pub fn sorted_accounts() -> Vec<u64> {
    let mut a: Vec<u64> = (0..C.accounts).into_par_iter().map(mix).collect();
    a.par_sort_unstable();
    a
}
pub fn shards() -> u64 {
    if C.hot > 0 { 512 } else { 256 }
}
/// The encoded items of one key-prefix shard, with `paid` added to balances.
pub fn shard(all: &[u64], s: u64, paid: &HashMap<u64, i64>) -> Vec<u8> {
    let a = &all[all.partition_point(|h| h >> 56 < s % 256)..all.partition_point(|h| h >> 56 <= s % 256)];
    let mut o = vec![];
    for &h in a {
        if s < 256 {
            let n = 24 + (mix(h ^ 2) % 61) as usize;
            head(&mut o, &key(h, 0)[..16], n);
            let p = o.len();
            fill(&mut o, h ^ 3, n);
            credit(&mut o[p..], paid.get(&h).copied().unwrap_or(0));
        }
        if C.hot == 0 || s >= 256 {
            for j in 1..=subs(h) {
                let r = mix(h ^ (j << 8));
                let n = if C.marrow { 196 } else { 16 } + (r % 61) as usize;
                head(&mut o, &key(h, j), n);
                fill(&mut o, r, n);
            }
        }
    }
    o
}
/// 18,000 transfers as net changes per account, sorted.
pub fn transfers(block: u64, zipf: bool) -> Vec<(u64, i64)> {
    let sweep_only = env("BONLY", 0) == 1 && block >= 2 * env("ABLOCKS", 10);
    let mut v: Vec<(u64, i64)> = (0..if sweep_only { 0 } else { 36_000u64 })
        .map(|i| {
            let r = mix(mix(block) ^ i);
            let id = if zipf {
                (((C.accounts + 1) as f64).powf(unit(r)) as u64 - 1).min(C.accounts - 1)
            } else {
                r % C.accounts
            };
            (mix(id), (1 + (i / 2) as i64) * if i % 2 == 0 { 1 } else { -1 })
        })
        .collect();
    v.sort_unstable();
    v.dedup_by(|b, a| {
        a.0 == b.0 && {
            a.1 += b.1;
            true
        }
    });
    v
}
pub fn hash(tag: &[u8], b: &[u8]) -> Hash {
    use sha2::Digest;
    if C.blake {
        // Keyed rather than prefixed, so that whole 1 KiB chunks stay aligned for SIMD.
        let mut k = [0; 32];
        k[..tag.len()].copy_from_slice(tag);
        *blake3::keyed_hash(&k, b).as_bytes()
    } else {
        sha2::Sha256::new().chain_update(tag).chain_update(b).finalize().into()
    }
}
