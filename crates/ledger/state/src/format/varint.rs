//! Unsigned LEB128 numbers, and cutting fields off the front of a slice.

use bytes::BufMut;

/// Appends a number in seven-bit groups, lowest first.
#[inline]
pub fn put(out: &mut impl BufMut, number: u64) {
    encode(number, |byte| out.put_u8(byte));
}

/// Gives `push` the bytes that [`put`] appends.
#[inline(always)]
pub fn encode(mut number: u64, mut push: impl FnMut(u8)) {
    while number >= 0x80 {
        push(number as u8 | 0x80);
        number >>= 7;
    }
    push(number as u8);
}

/// How many bytes [`put`] appends.
#[inline(always)]
pub fn length(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// Takes a number off the front of `input`.
#[inline(always)]
pub fn take(input: &mut &[u8]) -> Option<u64> {
    match **input {
        [only @ ..0x80, ref rest @ ..] => {
            *input = rest;
            return Some(only.into());
        }
        [low, high @ ..0x80, ref rest @ ..] => {
            *input = rest;
            return Some(u64::from(low & 0x7f) | u64::from(high) << 7);
        }
        _ => {}
    }
    let mut number = 0;
    for group in 0..10 {
        let byte = *input.split_off_first()?;
        number |= u64::from(byte & 0x7f) << (7 * group);
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Takes a fixed number of bytes off the front of `input`.
#[inline(always)]
pub fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
