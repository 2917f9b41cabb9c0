//! Finds and reads the parts of a record in its stored bytes.

use crate::{Shape, shape::MAX_VALUES};
use std::collections::BTreeSet;

/// Passes over some stored values, and refuses what the decoder refuses.
#[derive(Clone, Debug, Default)]
pub struct Skip(Vec<Step>);

#[derive(Clone, Debug)]
enum Step {
    Fixed(usize),
    Bool,
    Integer,
    /// Bytes after their count.
    Counted,
    List(Option<u32>, Skip),
    Enum(Vec<(u8, Skip)>),
    /// The tag of this variant, and of no other.
    Tag(u8),
}

impl Skip {
    /// The shape must be part of a [`Record`].
    pub fn of(shape: &Shape) -> Self {
        Self::default().then(shape)
    }

    pub fn then(mut self, shape: &Shape) -> Self {
        let step = match shape {
            Shape::Bool => Step::Bool,
            Shape::Unsigned(bytes) | Shape::Signed(bytes) => Step::Fixed((*bytes).into()),
            Shape::Integer => Step::Integer,
            Shape::List(Some(length), _) if shape.is_bytes() => Step::Fixed(*length as usize),
            Shape::List(None, _) if shape.is_bytes() => Step::Counted,
            Shape::List(length, element) => Step::List(*length, Self::of(element)),
            Shape::Struct(fields) => return fields.iter().fold(self, |skip, (_, field)| skip.then(field)),
            Shape::Enum(variants) => {
                Step::Enum(variants.iter().map(|(tag, _, content)| (*tag, Self::of(content))).collect())
            }
        };
        match (self.0.last_mut(), step) {
            (Some(Step::Fixed(bytes)), Step::Fixed(more)) => *bytes = bytes.saturating_add(more),
            (_, step) => self.0.push(step),
        }
        self
    }

    pub fn then_tag(mut self, tag: u8) -> Self {
        self.0.push(Step::Tag(tag));
        self
    }

    /// What follows those values.
    #[inline]
    pub fn over<'a>(&self, mut bytes: &'a [u8]) -> Option<&'a [u8]> {
        for step in &self.0 {
            bytes = match step {
                Step::Fixed(length) => bytes.get(*length..)?,
                Step::Integer => &bytes[bytes.iter().take(19).position(|byte| *byte < 0x80)? + 1..],
                Step::Counted => text(None, bytes)?.1,
                _ => step.over_rarer(bytes)?,
            };
        }
        Some(bytes)
    }

    /// Those values' own bytes.
    #[inline]
    pub fn span<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        Some(&bytes[..bytes.len() - self.over(bytes)?.len()])
    }
}

impl Step {
    /// It keeps the recursion out of [`Skip::over`], which can then be inlined.
    #[inline(never)]
    fn over_rarer<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        if let Self::List(length, element) = self {
            let (count, rest) = count(*length, bytes)?;
            return (0..count).try_fold(rest, |rest, _| element.over(rest));
        }
        let (first, rest) = bytes.split_first()?;
        match self {
            Self::Enum(variants) => variants.iter().find(|(tag, _)| tag == first)?.1.over(rest),
            Self::Tag(tag) => (first == tag).then_some(rest),
            _ => (*first < 2).then_some(rest),
        }
    }
}

/// A type of record that has one meaning, and whose lists cannot be longer than its bytes.
#[derive(Clone, Debug)]
pub struct Record {
    skip: Skip,
    /// A longer body may have more values than the decoder takes.
    most_bytes: usize,
}

impl Record {
    pub fn of(shape: &Shape) -> Option<Self> {
        Some(Self { most_bytes: (MAX_VALUES / plain_parts(shape)?).checked_sub(1)?, skip: Skip::of(shape) })
    }

    /// The body, if it surely decodes.
    #[inline]
    pub fn checked<'a>(&self, body: &'a [u8]) -> Option<&'a [u8]> {
        self.skip.over(self.bounded(body)?)?.is_empty().then_some(body)
    }

    /// The body, if it is not too long. The caller must read all of it.
    #[inline]
    pub fn bounded<'a>(&self, body: &'a [u8]) -> Option<&'a [u8]> {
        (body.len() <= self.most_bytes).then_some(body)
    }
}

/// The number of a shape's parts, unless one is of a kind that no Rust type gives.
fn plain_parts(shape: &Shape) -> Option<usize> {
    fn are_distinct<T: Ord>(mut names: impl Iterator<Item = T>) -> bool {
        let mut seen = BTreeSet::new();
        names.all(|name| seen.insert(name))
    }
    let inner = match shape {
        Shape::Bool | Shape::Integer | Shape::Unsigned(1..=16) | Shape::Signed(1..=16) => 0,
        Shape::List(_, element) if takes_bytes(element) => plain_parts(element)?,
        Shape::Struct(fields) if are_distinct(fields.iter().map(|it| &it.0)) => {
            fields.iter().map(|it| plain_parts(&it.1)).sum::<Option<_>>()?
        }
        Shape::Enum(all)
            if are_distinct(all.iter().map(|it| it.0)) && are_distinct(all.iter().map(|it| &it.1)) =>
        {
            all.iter().map(|it| plain_parts(&it.2)).sum::<Option<_>>()?
        }
        _ => return None,
    };
    Some(1 + inner)
}

fn takes_bytes(shape: &Shape) -> bool {
    match shape {
        Shape::List(Some(length), element) => *length > 0 && takes_bytes(element),
        Shape::Struct(fields) => fields.iter().any(|it| takes_bytes(&it.1)),
        _ => true,
    }
}

/// How a number is stored.
#[derive(Clone, Copy, Debug)]
pub enum Width {
    Unsigned(u8),
    Signed(u8),
    Integer,
}

impl Width {
    pub fn of(shape: &Shape) -> Option<Self> {
        match *shape {
            Shape::Unsigned(bytes) => Some(Self::Unsigned(bytes)),
            Shape::Signed(bytes) => Some(Self::Signed(bytes)),
            Shape::Integer => Some(Self::Integer),
            _ => None,
        }
    }

    /// The number, and what follows it.
    #[inline]
    pub fn read(self, bytes: &[u8]) -> Option<(i128, &[u8])> {
        let fixed = |length: u8| {
            let (own, rest) = bytes.split_at_checked(length.into())?;
            Some((own.iter().rfold(0, |high, byte| high << 8 | u128::from(*byte)), rest))
        };
        match self {
            Self::Unsigned(length) => fixed(length).and_then(|(it, rest)| Some((it.try_into().ok()?, rest))),
            Self::Signed(length) => {
                let unused = 128 - 8 * u32::from(length);
                fixed(length).map(|(it, rest)| ((it << unused).cast_signed() >> unused, rest))
            }
            Self::Integer => {
                let (own, rest) = bytes.split_at(bytes.iter().take(18).position(|byte| *byte < 0x80)? + 1);
                Some((own.iter().rfold(0, |high, byte| high << 7 | i128::from(byte & 0x7f)), rest))
            }
        }
    }
}

/// The length of a list, which is stored unless it is fixed, and what follows that.
#[inline]
pub fn count(fixed: Option<u32>, bytes: &[u8]) -> Option<(usize, &[u8])> {
    let stored = || bytes.split_first_chunk().map(|(count, rest)| (u32::from_le_bytes(*count), rest));
    fixed.map(|count| (count, bytes)).or_else(stored).map(|(count, rest)| (count as usize, rest))
}

/// A list of bytes, and what follows it.
#[inline]
pub fn text(fixed: Option<u32>, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    count(fixed, bytes).and_then(|(length, rest)| rest.split_at_checked(length))
}
