//! Keys as strings of bits.
//!
//! Each byte of a key counts as nine bits: a one, which says that the byte exists, then its own
//! eight. Zeros follow the last byte. So any two keys differ in some bit, even if one is a prefix of
//! the other, and the order of the bit strings is the order of the keys.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::BufMut;
use smallvec::SmallVec;

use super::MAX_KEY_BYTES;

const BITS_PER_BYTE: u16 = 9;

/// The bit of `key` at `position`.
#[inline]
pub fn bit_at(key: &[u8], position: u16) -> bool {
    let byte = key.get(usize::from(position / BITS_PER_BYTE));
    byte.is_some_and(|&byte| (0x100 | u16::from(byte)) & (0x100 >> (position % BITS_PER_BYTE)) != 0)
}

/// How many leading bytes two keys share.
#[inline(always)]
pub fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let mut shared = 0;
    for (a, b) in a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0) {
        match u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b) {
            0 => shared += 8,
            differing => return shared + differing.trailing_zeros() as usize / 8,
        }
    }
    shared + a[shared..].iter().zip(&b[shared..]).take_while(|(a, b)| a == b).count()
}

/// The position of the first bit in which two keys differ, or `u16::MAX` if there is none.
#[inline(always)]
pub fn first_difference(a: &[u8], b: &[u8]) -> u16 {
    let shared = shared_bytes(a, b);
    let start = shared as u16 * BITS_PER_BYTE;
    match (a.get(shared), b.get(shared)) {
        (Some(a), Some(b)) => start + 1 + (a ^ b).leading_zeros() as u16,
        (None, None) => u16::MAX,
        _ => start,
    }
}

/// The first `bits` bits of `key`: how many it has, the bytes that they reach, and which bits of the last count.
#[inline(always)]
fn cut(key: &[u8], bits: u16) -> (u16, &[u8], u8) {
    let bits = bits.min(key.len() as u16 * BITS_PER_BYTE + 1);
    let bytes = &key[..key.len().min(bits.div_ceil(BITS_PER_BYTE).into())];
    let is_partial = usize::from(bits / BITS_PER_BYTE) < bytes.len();
    (bits, bytes, if is_partial { !(0xff >> (bits % BITS_PER_BYTE - 1)) } else { 0xff })
}

/// All keys that start with the same bits. Two prefixes are nested or disjoint.
///
/// They sort in key order, and a prefix comes before those that it contains.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix {
    lowest: SmallVec<[u8; 16]>,
    bits: u16,
}

impl Clone for Prefix {
    /// Copies the bytes at once. The derived clone goes one by one.
    #[inline]
    fn clone(&self) -> Self {
        Self { lowest: SmallVec::from_slice(&self.lowest), bits: self.bits }
    }
}

impl Prefix {
    /// The first `bits` bits of `key`, or the key alone if it has fewer.
    #[inline]
    pub fn new(key: &[u8], bits: u16) -> Self {
        let (bits, bytes, mask) = cut(key, bits);
        let mut lowest = SmallVec::from_slice(bytes);
        lowest.last_mut().into_iter().for_each(|last| *last &= mask);
        Self { lowest, bits }
    }

    /// Gives `push` the pinned encoding of `Prefix::new(key, bits)`.
    #[inline(always)]
    pub fn encode(key: &[u8], bits: u16, mut push: impl FnMut(u8)) {
        let (bits, bytes, mask) = cut(key, bits);
        [bits as u8, (bits >> 8) as u8, bytes.len() as u8].into_iter().for_each(&mut push);
        (1..)
            .zip(bytes)
            .for_each(|(count, byte)| push(if count == bytes.len() { byte & mask } else { *byte }));
    }

    /// The longest encoding of a prefix of so many bits.
    pub fn most_bytes(bits: u16) -> usize {
        3 + usize::from(bits.div_ceil(BITS_PER_BYTE))
    }

    /// All keys that start with these whole bytes.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self::new(bytes, bytes.len() as u16 * BITS_PER_BYTE)
    }

    /// The narrowest prefix that covers both keys.
    pub fn spanning(first: &[u8], last: &[u8]) -> Self {
        Self::new(first, first_difference(first, last))
    }

    /// The narrowest prefix that contains both.
    pub fn union(&self, other: &Self) -> Self {
        Self::new(&self.lowest, first_difference(&self.lowest, &other.lowest).min(self.bits).min(other.bits))
    }

    /// The lowest key that this prefix covers.
    pub fn lowest(&self) -> &[u8] {
        &self.lowest
    }

    /// How many bits of the keys' own bytes it fixes.
    #[inline]
    pub fn key_bits(&self) -> u32 {
        (self.bits - self.bits.div_ceil(BITS_PER_BYTE)).into()
    }

    /// The lowest key above all that this prefix covers, if there is one.
    pub fn end(&self) -> Option<Vec<u8>> {
        let (mut key, whole) = (self.lowest.to_vec(), usize::from(self.bits / BITS_PER_BYTE));
        match key.get_mut(whole) {
            Some(partial) => *partial |= 0xff >> (self.bits % BITS_PER_BYTE - 1),
            // It covers one key alone.
            None if !self.bits.is_multiple_of(BITS_PER_BYTE) => return Some([&key[..], &[0]].concat()),
            None => {}
        }
        key.truncate(key.iter().rposition(|byte| *byte != u8::MAX)? + 1);
        *key.last_mut()? += 1;
        Some(key)
    }

    /// Whether `key` starts with this prefix.
    pub fn covers(&self, key: &[u8]) -> bool {
        first_difference(&self.lowest, key) >= self.bits
    }

    /// Whether this prefix covers every key that `other` does.
    pub fn contains(&self, other: &Self) -> bool {
        self.bits <= other.bits && self.covers(&other.lowest)
    }

    /// Whether every key that this prefix covers is below `key`.
    pub fn is_below(&self, key: &[u8]) -> bool {
        let position = first_difference(&self.lowest, key);
        position < self.bits && bit_at(key, position)
    }

    /// Whether every key that this prefix covers is below every key that `other` does.
    pub fn precedes(&self, other: &Self) -> bool {
        self.is_below(&other.lowest)
    }

    /// Appends the pinned encoding.
    #[inline]
    pub fn put(&self, out: &mut impl BufMut) {
        let [low, high] = self.bits.to_le_bytes();
        out.put_slice(&[low, high, self.lowest.len() as u8]);
        out.put_slice(&self.lowest);
    }

    /// A prefix that this node encoded, so that its fields need no check.
    #[inline]
    pub fn from_fields(lowest: &[u8], bits: u16) -> Self {
        Self { lowest: SmallVec::from_slice(lowest), bits }
    }
}

impl BorshSerialize for Prefix {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.bits, self.lowest()).serialize(writer)
    }
}

impl BorshDeserialize for Prefix {
    /// Accepts only what [`Prefix::new`] can make, since these bytes may come from a peer.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (bits, lowest) = <(u16, Vec<u8>)>::deserialize_reader(reader)?;
        (lowest.len() <= MAX_KEY_BYTES)
            .then(|| Self::new(&lowest, bits))
            .filter(|prefix| prefix.bits == bits && prefix.lowest() == lowest)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "malformed key prefix"))
    }
}
