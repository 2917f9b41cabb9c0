//! A branch record as it is kept in memory: with the binary trie over its children, and that trie's summaries.
//!
//! So a key finds its child without decoding the others, and an edit hashes only its own path. It is one run of
//! bytes, which is edited in place: a head, a row for each child, the record, room for that to grow, and the *sums*.
//!
//! Between each child and the next lies one branch of the binary trie, called a *fork* here. It has the number
//! of the child before it, and shares that child's row. Its sum is its encoded summary, once an edit has computed it.

use std::ops::Range as Span;

use smallvec::SmallVec;

use super::record::{self, CHECKSUM_BYTES, Encoded, Record};
use crate::format::{Prefix, Totals, bit_at, first_difference, varint};

/// The record's length (u32), the number of children (u16), the top fork (u16), and the room for a sum (u16).
const HEAD_BYTES: usize = 10;

/// Where the child starts (u32), the fork's bit and its two sides (u16 each), and the lengths of the child's summary
/// and of the fork's sum (u8 each). The last is zero until the sum is there.
type Row = [u8; 12];

/// In a child's start: it differs from the one in the branch's [base](super::delta).
const CHANGED: u32 = 1 << 31;

/// In a fork's side: this is a child's number, and no fork's.
pub const CHILD: u16 = 1 << 15;

/// The room that a record is given to grow in. A payment's patch takes about ten bytes.
const SPARE_BYTES: usize = 96;

const HASH_BYTES: usize = 32;

/// So many bytes follow the last sum, which can then be copied with a fixed size.
const TAIL_BYTES: usize = 8;

/// The parts of an indexed record.
#[derive(Clone, Copy)]
pub struct Index<'a> {
    /// The branch's whole record.
    pub record: &'a [u8],
    rows: &'a [Row],
    /// The fork above all children.
    pub top: u16,
    sum_bytes: u16,
    /// Where the sums start.
    sums: u32,
}

/// Indexes a checked record, whose children at the `changed` positions differ from its base's.
pub fn indexed(record: &[u8], changed: &[usize]) -> Record {
    let mut rows = SmallVec::<[(u32, [u16; 4]); 32]>::new();
    // The forks that still lack their right side, from the top down.
    let (mut open, mut previous) = (SmallVec::<[u16; 16]>::new(), &[][..]);
    let (mut deepest, mut size) = (0, Totals::default());
    for (child, number) in record::children(record).zip(0u16..) {
        if let Some(fork) = number.checked_sub(1) {
            let (bit, mut left) = (first_difference(previous, child.lowest), CHILD | fork);
            while let Some(&deeper) = open.last().filter(|it| rows[usize::from(**it)].1[0] > bit) {
                left = deeper;
                open.pop();
            }
            if let Some(&above) = open.last() {
                rows[usize::from(above)].1[2] = fork;
            }
            rows[usize::from(fork)].1[..3].copy_from_slice(&[bit, left, CHILD | number]);
            open.push(fork);
            deepest = deepest.max(bit);
        }
        rows.push((child.start as u32, [0, 0, 0, child.summary_bytes() as u16]));
        (previous, size) = (child.lowest, size + child.totals);
    }
    changed.iter().for_each(|position| rows[*position].0 |= CHANGED);
    // Within its tier a branch grows at most sixteenfold, and it has no more items than bytes.
    let sum_bytes =
        Prefix::most_bytes(deepest) + 2 * varint::length(size.bytes.saturating_mul(16)) + HASH_BYTES;
    let start = HEAD_BYTES + rows.len() * size_of::<Row>();
    with_spare(start + record.len() + (rows.len() - 1) * sum_bytes + TAIL_BYTES, |bytes| {
        bytes[..4].copy_from_slice(&(record.len() as u32).to_le_bytes());
        let head = [rows.len() as u16, open[0], sum_bytes as u16].map(u16::to_le_bytes);
        bytes[4..HEAD_BYTES].copy_from_slice(head.as_flattened());
        for (row, (start, rest)) in rows_mut(bytes).iter_mut().zip(rows) {
            row[..4].copy_from_slice(&start.to_le_bytes());
            row[4..].copy_from_slice(rest.map(u16::to_le_bytes).as_flattened());
        }
        bytes[start..][..record.len()].copy_from_slice(record);
    })
}

/// A copy in which the record can grow by `growth` bytes.
pub fn copied(bytes: &[u8], growth: usize) -> Record {
    let (front, sums) = (&bytes[..record_span(bytes).end], &bytes[sums_start(bytes)..]);
    with_spare(front.len() + growth + sums.len(), |copy| {
        let (start, end) = copy.split_at_mut(copy.len() - sums.len());
        start[..front.len()].copy_from_slice(front);
        end.copy_from_slice(sums);
    })
}

/// By how much the record can grow in place.
#[inline(always)]
pub fn room(bytes: &[u8]) -> usize {
    sums_start(bytes) - record_span(bytes).end
}

#[inline(always)]
fn sums_start(bytes: &[u8]) -> usize {
    bytes.len() - TAIL_BYTES - (usize::from(short(bytes, 4)) - 1) * usize::from(short(bytes, 8))
}

fn with_spare(length: usize, fill: impl FnOnce(&mut [u8])) -> Record {
    let mut bytes = Record::from_iter(std::iter::repeat_n(0, length + SPARE_BYTES));
    fill(Record::get_mut(&mut bytes).expect("it is new"));
    bytes
}

/// Where the record is among the bytes of an indexed one.
#[inline(always)]
pub fn record_span(bytes: &[u8]) -> Span<usize> {
    let head: &[u8; HEAD_BYTES] = bytes.first_chunk().expect("an index has a head");
    let start = HEAD_BYTES + usize::from(short(head, 4)) * size_of::<Row>();
    start..start + long(head) as usize
}

/// Marks no child as changed, for a branch that is to be written whole.
pub fn forget_changes(bytes: &mut [u8]) {
    rows_mut(bytes).iter_mut().for_each(|row| change_long(row, |start| start & !CHANGED));
}

/// Puts an encoded `child` in place of the one at `position`. The record must have room to grow. Its checksum and
/// the sums are left as they were.
#[inline]
pub fn replace(bytes: &mut [u8], position: usize, child: &[u8], summary_bytes: usize) {
    let (record, old) = (record_span(bytes), Index::of(bytes).span(position));
    let (start, shift) = (record.start + old.start, child.len().wrapping_sub(old.len()) as u32);
    if shift != 0 {
        bytes.copy_within(start + old.len()..record.end, start + child.len());
        change_long(bytes, |length| length.wrapping_add(shift));
        rows_mut(bytes)[position + 1..]
            .iter_mut()
            .for_each(|row| change_long(row, |it| it.wrapping_add(shift)));
    }
    bytes[start..][..child.len()].copy_from_slice(child);
    let row = &mut rows_mut(bytes)[position];
    change_long(row, |start| start | CHANGED);
    row[10] = summary_bytes as u8;
}

/// Writes all of a fork's sum but the hash, unless the fork has outgrown the room for that.
pub fn put_size(bytes: &mut [u8], fork: usize, totals: Totals) -> Option<()> {
    let (index, mut sum) = (Index::of(bytes), SmallVec::<[u8; 64]>::new());
    Prefix::encode(index.child(fork).lowest, short(&index.rows[fork], 4), |byte| sum.push(byte));
    [totals.items, totals.bytes].into_iter().for_each(|number| varint::encode(number, |byte| sum.push(byte)));
    let length = Some(sum.len() + HASH_BYTES).filter(|length| *length <= index.sum_bytes.into())?;
    let start = index.summary(fork as u16).start;
    bytes[start..][..sum.len()].copy_from_slice(&sum);
    rows_mut(bytes)[fork][11] = length as u8;
    Some(())
}

impl<'a> Index<'a> {
    /// Reads what [`indexed`] made.
    #[inline(always)]
    pub fn of(bytes: &'a [u8]) -> Self {
        let record = &bytes[record_span(bytes)];
        let rows = &bytes[HEAD_BYTES..].as_chunks().0[..usize::from(short(bytes, 4))];
        Self {
            record,
            rows,
            top: short(bytes, 6),
            sum_bytes: short(bytes, 8),
            sums: sums_start(bytes) as u32,
        }
    }

    /// How many children it has.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// The position of the only child that may cover `key`.
    #[inline(always)]
    pub fn route(&self, key: &[u8]) -> usize {
        let mut at = self.top;
        while at & CHILD == 0 {
            let row = &self.rows[usize::from(at)];
            at = short(row, 6 + 2 * usize::from(bit_at(key, short(row, 4))));
        }
        usize::from(at & !CHILD)
    }

    /// Which bytes of the record a child takes.
    #[inline(always)]
    pub fn span(&self, position: usize) -> Span<usize> {
        let start = |row: &Row| (long(row) & !CHANGED) as usize;
        start(&self.rows[position])
            ..self.rows.get(position + 1).map_or(self.record.len() - CHECKSUM_BYTES, start)
    }

    /// One child.
    #[inline(always)]
    pub fn child(&self, position: usize) -> Encoded<'a> {
        let start = long(&self.rows[position]) & !CHANGED;
        record::child_at(self.record, start as usize).expect("the record was checked")
    }

    /// The positions of the children that differ from the base's.
    pub fn changed(&self) -> impl Iterator<Item = usize> + 'a {
        self.rows
            .iter()
            .enumerate()
            .filter(|(_, row)| long(*row) & CHANGED != 0)
            .map(|(position, _)| position)
    }

    /// The length of those children, with some `more` for each position.
    #[inline]
    pub fn changed_bytes(&self, more: impl Fn(usize) -> usize) -> usize {
        let (mut end, mut sum) = (self.record.len() - CHECKSUM_BYTES, 0);
        for (position, row) in self.rows.iter().enumerate().rev() {
            let start = (long(row) & !CHANGED) as usize;
            sum += std::hint::select_unpredictable(long(row) & CHANGED != 0, end - start + more(position), 0);
            end = start;
        }
        sum
    }

    /// The two sides of a fork.
    #[inline(always)]
    pub fn sides(&self, fork: u16) -> [u16; 2] {
        let row = &self.rows[usize::from(fork)];
        [short(row, 6), short(row, 8)]
    }

    /// Where the encoded summary of a side is among all the bytes. It is empty for a fork without a sum.
    #[inline(always)]
    pub fn summary(&self, side: u16) -> Span<usize> {
        let (number, is_child) = (usize::from(side & !CHILD), side & CHILD != 0);
        let row = &self.rows[number];
        let child = HEAD_BYTES + size_of_val(self.rows) + (long(row) & !CHANGED) as usize;
        let sum = self.sums as usize + number * usize::from(self.sum_bytes);
        let start = std::hint::select_unpredictable(is_child, child, sum);
        start..start + usize::from(row[11 - usize::from(is_child)])
    }
}

#[inline(always)]
fn rows_mut(bytes: &mut [u8]) -> &mut [Row] {
    let count = usize::from(short(bytes, 4));
    &mut bytes[HEAD_BYTES..].as_chunks_mut().0[..count]
}

#[inline(always)]
fn short(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes([bytes[at], bytes[at + 1]])
}

#[inline(always)]
fn long(bytes: &[u8]) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[0])
}

#[inline(always)]
fn change_long(bytes: &mut [u8], change: impl FnOnce(u32) -> u32) {
    let number = change(long(bytes));
    bytes[..4].copy_from_slice(&number.to_le_bytes());
}
