//! A fixed rate between two assets, at which calls may turn one into the other.

use crate::totals::Sum;
use crate::wire::is_name;
use crate::{Holding, MAX_NAME_BYTES};
use core::fmt;

/// The custom section that holds the [`Rate`]. It counts only in a module that is [located](crate::Manifest::is_located).
pub const RATE_SECTION: &str = "stepwise-rate";

/// The asset in which rounding is booked. It counts the last decimal place of the rate.
pub const ROUNDING: &[u8] = b"rounding";

/// Its buckets: what the holders of converted amounts have lost, and what they have gained, which counts as negative.
const DOWN: &[u8] = b"down";
const UP: &[u8] = b"up";

const MAX_DIGITS: u8 = 18;

/// What one smallest unit of a new asset is worth in smallest units of an old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    /// The old and the new asset, padded with zeros.
    names: [[u8; MAX_NAME_BYTES]; 2],
    /// The rate without its decimal point.
    digits: u64,
    decimals: u8,
}

impl Rate {
    /// The size of the section.
    pub const SECTION_BYTES: usize = 2 * MAX_NAME_BYTES + 9;

    /// As in `Rate::new("HRK", "EUR", "7.53450")`. The rate has at most 18 digits.
    pub const fn new(old: &str, new: &str, rate: &str) -> Self {
        const MALFORMED: &str = "a rate is a positive decimal number of at most 18 digits";
        let (mut text, mut digits, mut count, mut whole) = (rate.as_bytes(), 0, 0, None);
        while let [first, rest @ ..] = text {
            match first {
                b'0'..=b'9' if count < MAX_DIGITS => {
                    (digits, count) = (digits * 10 + (*first - b'0') as u64, count + 1)
                }
                b'.' if whole.is_none() => whole = Some(count),
                _ => panic!("{}", MALFORMED),
            }
            text = rest;
        }
        assert!(digits > 0, "{}", MALFORMED);
        let decimals = if let Some(whole) = whole { count - whole } else { 0 };
        Self { names: [padded(old), padded(new)], digits, decimals }
    }

    /// The nearest amount of the new asset, with a half rounded up. It gives nothing if a figure passes 128 bits.
    pub fn convert(&self, old: u128) -> Option<u128> {
        let (value, unit) = (old.checked_mul(self.scale().into())?, u128::from(self.digits));
        Some(value / unit + u128::from(value % unit * 2 >= unit))
    }

    /// What rounding has left over, once `old` units have become `new` ones.
    pub fn rounding(&self, old: u128, new: u128) -> Option<Holding<'static>> {
        let (given, got) = (old.checked_mul(self.scale().into())?, new.checked_mul(self.digits.into())?);
        Some(Holding {
            asset: ROUNDING,
            bucket: if got > given { UP } else { DOWN },
            amount: got.abs_diff(given),
        })
    }

    /// Both padded names, the digits and the number of decimals. Without a rate it is all zeros.
    pub const fn encode(rate: Option<Self>) -> [u8; Self::SECTION_BYTES] {
        let mut bytes = [0; Self::SECTION_BYTES];
        if let Some(Self { names, digits, decimals }) = rate {
            let (front, rest) = bytes.split_at_mut(2 * MAX_NAME_BYTES);
            front.copy_from_slice(names.as_flattened());
            rest.split_at_mut(8).0.copy_from_slice(&digits.to_le_bytes());
            rest[8] = decimals;
        }
        bytes
    }

    /// Reads a section, or says what is wrong with it.
    pub fn decode(section: &[u8]) -> Result<Option<Self>, &'static str> {
        const MALFORMED: &str =
            "a rate needs a positive number, and two different assets other than `rounding`";
        if section.iter().all(|&byte| byte == 0) {
            return Ok(None);
        }
        let (&[old, new], &[ref digits @ .., decimals]) = section.as_chunks() else { return Err(MALFORMED) };
        let digits = u64::from_le_bytes(digits.try_into().map_err(|_| MALFORMED)?);
        let rate = Self { names: [old, new], digits, decimals };
        let [old, new] = rate.assets();
        let has_names = old != new && [old, new].iter().all(|name| is_name(name) && *name != ROUNDING);
        let has_number = (1..10u64.pow(MAX_DIGITS.into())).contains(&digits) && decimals <= MAX_DIGITS;
        if has_names && has_number { Ok(Some(rate)) } else { Err(MALFORMED) }
    }

    /// The old and the new asset.
    pub fn assets(&self) -> [&[u8]; 2] {
        self.names.each_ref().map(|name| name.split(|&byte| byte == 0).next().unwrap_or_default())
    }

    /// Whether `asset` is one of the two, or their rounding.
    pub fn covers(&self, asset: &[u8]) -> bool {
        asset == ROUNDING || self.assets().contains(&asset)
    }

    /// Whether a call keeps the joint value exactly, and takes the rounding less than one new unit further from zero
    /// for each amount that it converts. `money` has the holdings that count towards a total, with -1 for those before
    /// the call and 1 for those after it. `vanished` is by how many the old asset's amounts have become fewer.
    pub(crate) fn is_kept<'a>(&self, money: impl Iterator<Item = (Holding<'a>, i64)>, vanished: i64) -> bool {
        let ([old, new], scale, unit) = (self.assets(), self.scale() as i64, self.digits as i64);
        let (mut value, mut old_total, mut roundings) = <(Sum, Sum, [Sum; 2])>::default();
        for (Holding { asset, bucket, amount }, sign) in money {
            if asset == old {
                value.add(amount, sign * scale);
                old_total.add(amount, sign);
            } else if asset == new {
                value.add(amount, sign * unit);
            } else if asset == ROUNDING {
                let factor = if bucket == UP { -1 } else { 1 };
                value.add(amount, sign * factor);
                roundings[usize::from(sign > 0)].add(amount, factor);
            }
        }
        let ([before, after], mut excess) = (roundings, Sum::default());
        excess.merge(&after, after.sign());
        excess.merge(&before, -before.sign());
        if old_total.sign() < 0 {
            excess.add(vanished.max(1) as u128, 1 - unit);
        }
        value.sign() == 0 && excess.sign() <= 0
    }

    fn scale(&self) -> u64 {
        10u64.pow(self.decimals.into())
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [old, new] = self.assets().map(|name| str::from_utf8(name).unwrap_or_default());
        write!(f, "{}", self.digits / self.scale())?;
        if self.decimals > 0 {
            write!(f, ".{:01$}", self.digits % self.scale(), self.decimals.into())?;
        }
        write!(f, " {old} to 1 {new}")
    }
}

const fn padded(text: &str) -> [u8; MAX_NAME_BYTES] {
    assert!(!text.is_empty() && text.len() <= MAX_NAME_BYTES, "an asset's name has 1 to 32 bytes");
    let mut name = [0; MAX_NAME_BYTES];
    name.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
    name
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bucket, Imbalance, imbalance, totals::tests::encoded};
    use alloc::string::ToString;

    const RATE: Rate = Rate::new("HRK", "EUR", "7.53450");

    #[track_caller]
    fn check(sides: [&[(&str, &str, u128)]; 2], declared: &[u8], expected: Option<Imbalance>) {
        let ([before, after], buckets) = (sides.map(encoded), [Bucket::sum("held"), Bucket::detail("hold")]);
        assert_eq!(imbalance(&buckets, Some(&RATE), [&before, &after], declared), expected);
    }

    #[test]
    fn amounts_round_to_the_nearest_unit() {
        assert_eq!([3, 4, 10_000, 753_450].map(|it| RATE.convert(it).unwrap()), [0, 1, 1327, 100_000]);
        assert_eq!(Rate::new("A", "B", "10").convert(15), Some(2));
        assert_eq!(Rate::new("A", "B", "0.01").convert(3), Some(300));
        assert_eq!(RATE.convert(u128::MAX), None);
    }

    #[test]
    fn a_conversion_must_book_its_rounding_exactly() {
        let (kuna, off) = ([("HRK", "free", 10_000)], Some(Imbalance::OffRate(&RATE)));
        check([&kuna, &[("EUR", "free", 1327), ("rounding", "down", 171_850)]], b"", None);
        check([&kuna, &[("EUR", "free", 1328), ("rounding", "up", 581_600)]], b"", None);
        check([&kuna, &[("EUR", "free", 1327), ("rounding", "down", 171_849)]], b"", off);
        check([&kuna, &[("EUR", "free", 1327), ("rounding", "up", 171_850)]], b"", off);
        check([&kuna, &[("EUR", "free", 1327)]], b"", off);
    }

    #[test]
    fn rounding_hides_neither_another_rate_nor_new_money() {
        let (kuna, off) = ([("HRK", "free", 10_000)], Some(Imbalance::OffRate(&RATE)));
        check([&kuna, &[("EUR", "free", 1326), ("rounding", "down", 925_300)]], b"", off);
        check([&kuna, &[("HRK", "free", 10_001), ("rounding", "up", 100_000)]], b"", off);
        check([&[], &[("EUR", "free", 1), ("rounding", "up", 753_450)]], b"", off);
        check([&[("rounding", "up", 5)], &[("rounding", "down", 5)]], b"", off);
        check([&[("rounding", "down", 753_451)], &[("EUR", "free", 1), ("rounding", "down", 1)]], b"", None);
    }

    #[test]
    fn the_other_checks_still_apply() {
        let (held, left) = ([("HRK", "held", 8), ("HRK", "hold", 8)], ("rounding", "down", 46_550));
        check([&held, &[("EUR", "held", 1), ("EUR", "hold", 1), left]], b"", None);
        check([&held, &[("EUR", "held", 1), left]], b"", Some(Imbalance::Unlisted("EUR")));
        check([&[], &[("USD", "free", 1)]], b"", Some(Imbalance::Created("USD")));
        check([&[], &[("EUR", "free", 1)]], b"\x03EUR", None);
        check([&[], &[("HRK", "free", 1)]], b"\x03EUR", Some(Imbalance::Created("HRK")));
    }

    #[test]
    fn only_a_sound_section_decodes() {
        let section = Rate::encode(Some(RATE));
        assert_eq!(Rate::decode(&section).unwrap().unwrap().to_string(), "7.53450 HRK to 1 EUR");
        assert_eq!(Rate::decode(&Rate::encode(None)), Ok(None));
        assert!(Rate::decode(&section[1..]).is_err());
        assert!(Rate::decode(&Rate::encode(Some(Rate::new("A", "A", "2")))).is_err());
    }
}
