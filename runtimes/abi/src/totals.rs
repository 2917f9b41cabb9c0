//! How buckets add up to an asset's total, and whether a call has kept every total.

use crate::{Holding, MAX_NAME_BYTES, Rate, read_short};
use alloc::vec::Vec;
use core::fmt;

/// The buckets that a module can describe.
const MAX_BUCKETS: usize = 8;

/// The finest bucket. Sums stay within 128 bits up to here.
const MAX_DECIMALS: u8 = 18;

const BUCKET_BYTES: usize = 2 + MAX_NAME_BYTES;

/// How a bucket counts. One that is not described is money in whole units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bucket {
    role: Role,
    decimals: u8,
    length: usize,
    name: [u8; MAX_NAME_BYTES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Money = 1,
    Sum = 2,
    Detail = 3,
}

impl Bucket {
    /// The size of the section that describes a module's buckets.
    pub const SECTION_BYTES: usize = MAX_BUCKETS * BUCKET_BYTES;

    /// Money that no other bucket repeats.
    pub const fn money(name: &str) -> Self {
        Self::new(Role::Money, name.as_bytes())
    }

    /// Money that the [detail](Self::detail) buckets list once more, such as an account's sum of holds.
    pub const fn sum(name: &str) -> Self {
        Self::new(Role::Sum, name.as_bytes())
    }

    /// A part of what the [sum](Self::sum) buckets hold, such as one hold. It adds nothing to the total,
    /// and a call must change the details by as much as the sums.
    pub const fn detail(name: &str) -> Self {
        Self::new(Role::Detail, name.as_bytes())
    }

    /// The same bucket, counting a finer unit: 10^`decimals` of those make one of the asset's.
    pub const fn finer_by(self, decimals: u8) -> Self {
        assert!(decimals <= MAX_DECIMALS, "a bucket has at most 18 decimals");
        Self { decimals, ..self }
    }

    /// Whether it has this name, and is a sum or a detail, whose money another bucket repeats.
    pub fn repeats(&self, name: &[u8]) -> bool {
        matches!(self.role, Role::Sum | Role::Detail) && self.name[..self.length] == *name
    }

    /// Whether it counts a [finer unit](Self::finer_by).
    pub const fn is_finer(&self) -> bool {
        self.decimals > 0
    }

    const fn new(role: Role, text: &[u8]) -> Self {
        assert!(!text.is_empty() && text.len() <= MAX_NAME_BYTES, "a bucket's name has 1 to 32 bytes");
        let mut name = [0; MAX_NAME_BYTES];
        name.split_at_mut(text.len()).0.copy_from_slice(text);
        Self { role, decimals: 0, length: text.len(), name }
    }

    /// Each bucket's role, decimals and padded name, and then zeros.
    pub const fn encode(buckets: &[Self]) -> [u8; Self::SECTION_BYTES] {
        assert!(buckets.len() <= MAX_BUCKETS, "a layout describes at most 8 buckets");
        let (mut bytes, mut index) = ([0; Self::SECTION_BYTES], 0);
        while index < buckets.len() {
            let Self { role, decimals, name, .. } = &buckets[index];
            let (fields, rest) = bytes.split_at_mut(index * BUCKET_BYTES).1.split_at_mut(2);
            fields.copy_from_slice(&[*role as u8, *decimals]);
            rest.split_at_mut(MAX_NAME_BYTES).0.copy_from_slice(name);
            index += 1;
        }
        bytes
    }

    /// Accepts only what [`Bucket::encode`] gives.
    pub fn decode(section: &[u8]) -> Option<Vec<Self>> {
        let read = |[role, decimals, padded @ ..]: &[u8; BUCKET_BYTES]| {
            let role = [Role::Money, Role::Sum, Role::Detail].into_iter().find(|it| *it as u8 == *role)?;
            let name = padded.split(|&byte| byte == 0).next().filter(|name| crate::wire::is_name(name))?;
            (*decimals <= MAX_DECIMALS).then(|| Self::new(role, name).finer_by(*decimals))
        };
        let buckets: Vec<_> = section.as_chunks().0.iter().take(MAX_BUCKETS).map_while(read).collect();
        (Self::encode(&buckets) == section).then_some(buckets)
    }
}

/// How a call failed to keep an asset's money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Imbalance<'a> {
    /// The total rose.
    Created(&'a str),
    /// The total fell.
    Destroyed(&'a str),
    /// The details and their sums changed by different amounts.
    Unlisted(&'a str),
    /// The two assets of this rate changed their joint value, or too much was booked as rounding.
    OffRate(&'a Rate),
}

impl fmt::Display for Imbalance<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created(asset) => write!(f, "the call would create {asset}, and does not declare it"),
            Self::Destroyed(asset) => write!(f, "the call would destroy {asset}, and does not declare it"),
            Self::OffRate(rate) => write!(f, "the call would not keep to the rate of {rate}"),
            Self::Unlisted(asset) => {
                write!(f, "the call would change the details of {asset} by another amount than their sums")
            }
        }
    }
}

/// The first asset, by name, that the written items do not hold as much of `after` a call as `before` it.
/// Both are sequences of [`Holding`]. `declared` is the output of `execute`: the assets that may change, as shorts.
/// The assets of a `rate` count together, unless the call declares one of them. A module with a rate has no finer bucket.
pub fn imbalance<'a>(
    buckets: &[Bucket],
    rate: Option<&'a Rate>,
    [before, after]: [&'a [u8]; 2],
    mut declared: &[u8],
) -> Option<Imbalance<'a>> {
    let mut holdings = Vec::with_capacity(8);
    for (sign, mut side) in [(-1i64, before), (1, after)] {
        holdings.extend(core::iter::from_fn(|| Holding::read(&mut side)).map(|holding| (holding, sign)));
    }
    holdings.sort_unstable_by_key(|(holding, _)| holding.asset);
    let mut declared = Vec::from_iter(core::iter::from_fn(|| read_short(&mut declared)));
    declared.sort_unstable();
    let finest = buckets.iter().map(|bucket| bucket.decimals).max().unwrap_or(0);
    let describe = |bucket: &[u8]| {
        let described = buckets.iter().find(|it| it.name[..it.length] == *bucket);
        described.map_or((Role::Money, 0), |it| (it.role, it.decimals))
    };

    let rate = rate.filter(|rate| !declared.iter().any(|asset| rate.covers(asset)));
    if let Some(rate) = rate {
        let but = |role| holdings.iter().copied().filter(move |(it, _)| describe(it.bucket).0 != role);
        let old_amounts = but(Role::Sum).filter(|(it, _)| it.asset == rate.assets()[0]);
        if !rate.is_kept(but(Role::Detail), old_amounts.map(|(_, sign)| -sign).sum()) {
            return Some(Imbalance::OffRate(rate));
        }
    }

    holdings.chunk_by(|one, other| one.0.asset == other.0.asset).find_map(|of_asset| {
        let (mut total, mut unlisted) = (Sum::default(), Sum::default());
        for (Holding { bucket, amount, .. }, sign) in of_asset {
            let (role, decimals) = describe(bucket);
            let factor = sign * 10i64.pow((finest - decimals).into());
            if role != Role::Detail {
                total.add(*amount, factor);
            }
            if role != Role::Money {
                unlisted.add(*amount, if role == Role::Sum { factor } else { -factor });
            }
        }
        let asset = of_asset[0].0.asset;
        let change = if rate.is_some_and(|rate| rate.covers(asset)) { 0 } else { total.sign() };
        let imbalance = match (change, unlisted.sign()) {
            (0, 0) => return None,
            (0, _) => Imbalance::Unlisted,
            (1, _) => Imbalance::Created,
            _ => Imbalance::Destroyed,
        };
        declared.binary_search(&asset).is_err().then(|| imbalance(str::from_utf8(asset).unwrap_or_default()))
    })
}

/// A signed number in four digits of 32 bits, whose carries wait. No call has enough holdings to overflow one.
#[derive(Default)]
pub(crate) struct Sum([i128; 4]);

impl Sum {
    pub fn add(&mut self, amount: u128, factor: i64) {
        for (index, digit) in self.0.iter_mut().enumerate() {
            *digit += i128::from((amount >> (32 * index)) as u32) * i128::from(factor);
        }
    }

    /// Adds `other` times -1, 0 or 1.
    pub fn merge(&mut self, other: &Self, sign: i128) {
        self.0.iter_mut().zip(other.0).for_each(|(digit, other)| *digit += other * sign);
    }

    pub fn sign(&self) -> i128 {
        let (mut carry, mut has_rest) = (0, false);
        for digit in self.0 {
            has_rest |= (digit + carry) as u32 != 0;
            carry = (digit + carry) >> 32;
        }
        if carry == 0 { has_rest.into() } else { carry.signum() }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::{Imbalance::*, *};

    const BUCKETS: [Bucket; 3] =
        [Bucket::sum("held"), Bucket::detail("hold"), Bucket::money("dust").finer_by(3)];

    pub fn encoded(holdings: &[(&str, &str, u128)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &(asset, bucket, amount) in holdings {
            Holding { asset: asset.as_bytes(), bucket: bucket.as_bytes(), amount }.write(&mut bytes);
        }
        bytes
    }

    #[track_caller]
    fn check(sides: [&[(&str, &str, u128)]; 2], declared: &[u8], expected: Option<Imbalance>) {
        let [before, after] = sides.map(encoded);
        assert_eq!(imbalance(&BUCKETS, None, [&before, &after], declared), expected);
    }

    #[test]
    fn money_may_move_between_buckets_but_not_between_assets() {
        let before = [("A", "free", 9)];
        check([&before, &[("A", "free", 2), ("A", "held", 7), ("A", "hold", 7)]], b"", None);
        check([&before, &[("A", "free", 2), ("A", "held", 7)]], b"", Some(Unlisted("A")));
        check([&before, &[("A", "free", 9), ("A", "hold", 7)]], b"", Some(Unlisted("A")));
        check([&before, &[("B", "free", 9)]], b"", Some(Destroyed("A")));
        check([&before, &[("B", "free", 9)]], b"\x01A", Some(Created("B")));
        check([&before, &[("B", "free", 9)]], b"\x01B\x01A", None);
    }

    #[test]
    fn a_finer_bucket_counts_for_its_share() {
        let before = [("A", "free", 1)];
        check([&before, &[("A", "dust", 400), ("A", "dust", 600)]], b"", None);
        check([&before, &[("A", "dust", 999)]], b"", Some(Destroyed("A")));
    }

    #[test]
    fn sums_past_128_bits_do_not_wrap() {
        let most = ("A", "free", u128::MAX);
        check([&[("A", "free", 5)], &[most, ("A", "free", 6)]], b"", Some(Created("A")));
        check([&[most, ("A", "free", 6)], &[("A", "free", 5)]], b"", Some(Destroyed("A")));
        check([&[most, most], &[most, ("A", "free", u128::MAX - 1), ("A", "free", 1)]], b"", None);
    }

    #[test]
    fn only_a_whole_section_decodes() {
        let mut section = Bucket::encode(&BUCKETS);
        assert_eq!(section[..7], *b"\x02\0held\0");
        assert_eq!(Bucket::decode(&section).unwrap(), BUCKETS);
        assert_eq!(Bucket::decode(&section[1..]), None);
        section[1] = MAX_DECIMALS + 1;
        assert_eq!(Bucket::decode(&section), None);
    }
}
