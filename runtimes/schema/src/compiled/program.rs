//! Compiled expressions, and what they give.

use super::stored::{Record, Skip, Width, count, text};
use crate::{Items, value::trimmed};
use std::borrow::Cow;
use stepwise_abi::MAX_BODY_BYTES;

/// There is room for three closures inside each other.
pub const SLOTS: usize = 10;

/// The bytes that the names of an expression stand for. Each record among them has been checked.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub slots: [Option<&'a [u8]>; SLOTS],
    pub entries: Items<'a>,
}

impl<'a> Frame<'a> {
    /// With a record in one slot, and its key in the next.
    #[inline]
    pub fn with(mut self, slot: usize, record: &'a [u8], key: &'a [u8]) -> Self {
        (self.slots[slot], self.slots[slot + 1]) = (Some(record), Some(key));
        self
    }
}

/// Where a stored value starts.
#[derive(Clone, Debug)]
pub struct At {
    pub slot: usize,
    pub before: Skip,
}

impl At {
    #[inline]
    pub fn get<'a>(&self, frame: &Frame<'a>) -> Option<&'a [u8]> {
        self.before.over(frame.slots[self.slot]?)
    }
}

/// What a closure goes through.
#[derive(Clone, Debug)]
pub enum List {
    Entries(Record),
    Stored(At, Option<u32>, Skip),
}

impl List {
    #[inline]
    pub fn len(&self, frame: &Frame) -> Option<usize> {
        match self {
            Self::Entries(_) => Some(frame.entries.len()),
            Self::Stored(at, length, _) => Some(count(*length, at.get(frame)?)?.0),
        }
    }

    /// Shows `visit` a frame for each element, which is in `slot`.
    #[inline]
    pub fn each(
        &self,
        frame: &Frame,
        slot: usize,
        mut visit: impl FnMut(&Frame) -> Option<()>,
    ) -> Option<()> {
        match self {
            Self::Entries(entry) => {
                frame.entries.try_for_each(|it| visit(&frame.with(slot, entry.checked(it.body)?, it.key?)))
            }
            Self::Stored(at, length, element) => {
                let (count, rest) = count(*length, at.get(frame)?)?;
                let next = |rest, _| visit(&frame.with(slot, rest, &[])).and_then(|()| element.over(rest));
                (0..count).try_fold(rest, next).map(drop)
            }
        }
    }
}

/// What gives a number, or a truth as 1 or 0.
#[derive(Clone, Debug)]
pub enum Number {
    Constant(i128),
    Stored(At, Width),
    If(Box<[Number; 3]>),
    Of(fn(i128, i128) -> Option<i128>, Box<[Number; 2]>),
    OfBytes(fn(&[u8], &[u8]) -> Option<i128>, Box<[Bytes; 2]>),
    Byte(Box<(Bytes, Number)>),
    Length(List),
    Sum(List, usize, Box<Number>),
}

impl Number {
    #[inline]
    pub fn holds(&self, frame: &Frame) -> Option<()> {
        (self.get(frame)? != 0).then_some(())
    }

    #[inline]
    pub fn get(&self, frame: &Frame) -> Option<i128> {
        match self {
            Self::Constant(value) => Some(*value),
            _ => self.compute(frame),
        }
    }

    fn compute(&self, frame: &Frame) -> Option<i128> {
        match self {
            Self::Constant(value) => Some(*value),
            Self::Stored(at, width) => Some(width.read(at.get(frame)?)?.0),
            Self::If(parts) => parts[if parts[0].get(frame)? != 0 { 1 } else { 2 }].get(frame),
            Self::Of(apply, parts) => apply(parts[0].get(frame)?, parts[1].get(frame)?),
            Self::OfBytes(apply, parts) => apply(&parts[0].get(frame)?, &parts[1].get(frame)?),
            Self::Byte(parts) => Some((*parts.0.get(frame)?.get(parts.1.size(frame)?)?).into()),
            Self::Length(list) => Some(list.len(frame)? as i128),
            Self::Sum(list, slot, body) => {
                let mut sum = 0i128;
                list.each(frame, *slot, |frame| sum.checked_add(body.get(frame)?).map(|it| sum = it))?;
                Some(sum)
            }
        }
    }

    fn size(&self, frame: &Frame) -> Option<usize> {
        self.get(frame)?.try_into().ok()
    }
}

/// What gives text, a key or other bytes.
#[derive(Clone, Debug)]
pub enum Bytes {
    Constant(Vec<u8>),
    Slot(usize),
    Stored(At, Option<u32>),
    If(Box<(Number, [Bytes; 2])>),
    Joined(Box<[Bytes; 2]>),
    Trimmed(Box<Bytes>),
    Skipped(Box<(Bytes, Number)>),
    Padded(Box<(Bytes, Number)>),
    BigEndian(Box<[Number; 2]>),
}

impl Bytes {
    #[inline]
    pub fn get<'a>(&'a self, frame: &Frame<'a>) -> Option<Cow<'a, [u8]>> {
        Some(Cow::Borrowed(match self {
            Self::Constant(bytes) => bytes,
            Self::Slot(slot) => frame.slots[*slot]?,
            Self::Stored(at, length) => text(*length, at.get(frame)?)?.0,
            _ => {
                let mut made = Vec::with_capacity(64);
                return self.append(frame, &mut made).map(|()| made.into());
            }
        }))
    }

    fn append(&self, frame: &Frame, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Constant(_) | Self::Slot(_) | Self::Stored(..) => out.extend_from_slice(&self.get(frame)?),
            Self::If(parts) => parts.1[usize::from(parts.0.get(frame)? == 0)].append(frame, out)?,
            Self::Joined(parts) => parts.iter().try_for_each(|part| part.append(frame, out))?,
            Self::Trimmed(padded) => out.extend_from_slice(trimmed(&padded.get(frame)?)),
            Self::Skipped(parts) => out.extend_from_slice(parts.0.get(frame)?.get(parts.1.size(frame)?..)?),
            Self::Padded(parts) => {
                let end = out.len() + parts.1.size(frame).filter(|length| *length <= MAX_BODY_BYTES)?;
                parts.0.append(frame, out)?;
                out.resize(end, 0);
            }
            Self::BigEndian(parts) => {
                let unused = size_of::<i128>().checked_sub(parts[1].size(frame)?)?;
                out.extend_from_slice(&parts[0].get(frame)?.to_be_bytes()[unused..]);
            }
        }
        Some(())
    }
}
