//! A branch record as it is kept in memory: with the binary trie over its children, and that trie's hashes.
//!
//! So a key finds its child without decoding the others, and an edit hashes only its own path. It is one run of
//! bytes: a head, a row for each child, the record, and the *sums* once an edit has computed them.
//!
//! Between each child and the next lies one branch of the binary trie, called a *fork* here. It has the number
//! of the child before it, and shares that child's row. A fork of two children has no sum: it is as cheap to hash
//! again as to carry along.

use std::ops::Range as Span;

use smallvec::SmallVec;
use stepwise_types::Hash;

use super::record::{self, CHECKSUM_BYTES, Encoded, Record};
use crate::format::{Levels, Range, Side, Totals, bit_at, first_difference};

/// The record's length (u32), the number of children (u16), and the top fork (u16).
const HEAD_BYTES: usize = 8;

/// Where the child starts (u32), then the fork's bit, its two sides and the number of its sum (u16 each). The last
/// child has no fork, so its row gives the count of sums.
type Row = [u8; 12];

/// A fork's hash, items and bytes.
type Sum = [u8; 48];

/// In a child's start: it differs from the one in the branch's [base](super::delta).
const CHANGED: u32 = 1 << 31;

/// In a fork's side: this is a child's number, and no fork's.
const CHILD: u16 = 1 << 15;

/// In place of the number of a fork's sum.
const NO_SUM: u16 = u16::MAX;

/// The parts of an indexed record.
#[derive(Clone, Copy)]
pub struct Index<'a> {
    /// The branch's whole record.
    pub record: &'a [u8],
    rows: &'a [Row],
    top: u16,
    sums: &'a [Sum],
}

/// Indexes a checked record, whose children at the `changed` positions differ from its base's.
pub fn indexed(record: &[u8], changed: &[usize]) -> Record {
    let mut rows = SmallVec::<[(u32, [u16; 3]); 32]>::new();
    // The forks that still lack their right side, from the top down.
    let (mut open, mut previous) = (SmallVec::<[u16; 16]>::new(), &[][..]);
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
            rows[usize::from(fork)].1 = [bit, left, CHILD | number];
            open.push(fork);
        }
        rows.push((child.start as u32, [0; 3]));
        previous = child.lowest;
    }
    changed.iter().for_each(|position| rows[*position].0 |= CHANGED);
    let mut bytes = Vec::with_capacity(HEAD_BYTES + rows.len() * size_of::<Row>() + record.len());
    bytes.extend((record.len() as u32).to_le_bytes());
    bytes.extend_from_slice([rows.len() as u16, open[0]].map(u16::to_le_bytes).as_flattened());
    let mut sums = 0..;
    for ((start, [bit, left, right]), number) in rows.into_iter().zip(0..) {
        let sum = (left & right & CHILD == 0 || number == open[0]).then(|| sums.next()).flatten();
        bytes.extend(start.to_le_bytes());
        bytes.extend_from_slice(
            [bit, left, right, sum.unwrap_or(NO_SUM)].map(u16::to_le_bytes).as_flattened(),
        );
    }
    bytes.extend_from_slice(record);
    bytes.into()
}

/// Where the record is among the bytes of an indexed one.
#[inline(always)]
pub fn record_span(bytes: &[u8]) -> Span<usize> {
    let start = HEAD_BYTES + usize::from(short(bytes, 4)) * size_of::<Row>();
    start..start + long(bytes) as usize
}

/// Marks no child as changed, for a branch that is to be written whole.
pub fn forget_changes(bytes: &mut [u8]) {
    rows_mut(bytes).iter_mut().for_each(|row| change_long(row, |start| start & !CHANGED));
}

impl<'a> Index<'a> {
    /// Reads what [`indexed`] or [`Self::copy`] made.
    #[inline(always)]
    pub fn of(bytes: &'a [u8]) -> Self {
        let record = record_span(bytes);
        let (rows, sums) = (bytes[HEAD_BYTES..record.start].as_chunks().0, bytes[record.end..].as_chunks().0);
        Self { record: &bytes[record], rows, top: short(bytes, 6), sums }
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

    /// Appends a copy in which `put` writes the children at the ascending `positions`. It is told which of those
    /// is next, and where the new record starts in `out`. The checksum and the sums are left as they were.
    pub fn copy(
        &self,
        positions: &[usize],
        out: &mut Vec<u8>,
        mut put: impl FnMut(usize, usize, &mut Vec<u8>),
    ) {
        let head = out.len();
        out.extend([0; 4]);
        out.extend_from_slice([self.rows.len() as u16, self.top].map(u16::to_le_bytes).as_flattened());
        out.extend_from_slice(self.rows.as_flattened());
        let (record, mut copied) = (out.len(), 0);
        for (index, &position) in positions.iter().enumerate() {
            let span = self.span(position);
            out.extend_from_slice(&self.record[copied..span.start]);
            put(index, record, out);
            copied = span.end;
            let shift = (out.len() - record).wrapping_sub(copied) as u32;
            let rows = rows_mut(&mut out[head..]);
            change_long(&mut rows[position], |start| start | CHANGED);
            let moved = positions.get(index + 1).map_or(rows.len(), |next| next + 1);
            rows[position + 1..moved]
                .iter_mut()
                .for_each(|row| change_long(row, |start| start.wrapping_add(shift)));
        }
        out.extend_from_slice(&self.record[copied..]);
        let length = (out.len() - record) as u32;
        change_long(&mut out[head..], |_| length);
        out.extend_from_slice(self.sums.as_flattened());
    }
}

/// Hashes the changed paths of many indexed records at once. They lie end to end in one buffer.
#[derive(Default)]
pub struct Rehash {
    levels: Levels,
    /// For each fork in `levels`: where its sum is in the buffer if it has one, and its size.
    forks: Vec<(Option<usize>, Totals)>,
}

/// The work on one record.
struct Paths<'a> {
    index: Index<'a>,
    /// Where its sums start in the buffer.
    sums: usize,
    is_summed: bool,
    largest_child: u64,
    smallest_fork: u64,
}

impl Rehash {
    /// Adds the paths to the `changed` children of the buffer's last record, which begins at `start` and was in
    /// `tier`. Gives where its own sum will be, unless its children no longer belong in one record of that tier.
    pub fn add(
        &mut self,
        (range, tier): (Range, u32),
        buffer: &mut Vec<u8>,
        start: usize,
        changed: &[usize],
    ) -> Option<usize> {
        let sums = start + record_span(&buffer[start..]).end;
        let is_summed = buffer.len() > sums;
        let count = Index::of(&buffer[start..]).rows.last().map_or(0, |row| short(row, 10));
        buffer.resize(sums + usize::from(count) * size_of::<Sum>(), 0);
        let index = Index::of(&buffer[start..]);
        let mut paths = Paths { index, sums, is_summed, largest_child: 0, smallest_fork: u64::MAX };
        let totals = self.side(&mut paths, index.top, changed).totals;
        let floor = record::floor(range, tier);
        (record::tier(range, totals) == tier && paths.largest_child <= floor && floor < paths.smallest_fork)
            .then(|| sums + usize::from(short(&index.rows[usize::from(index.top)], 10)) * size_of::<Sum>())
    }

    fn side<'a>(&mut self, paths: &mut Paths<'a>, at: u16, changed: &[usize]) -> Side<'a> {
        let (index, number) = (paths.index, usize::from(at & !CHILD));
        if at & CHILD != 0 {
            let child = index.child(number);
            paths.largest_child = paths.largest_child.max(child.splittable_bytes());
            return child.side(index.record);
        }
        let row = &index.rows[number];
        let kept = Some(short(row, 10)).filter(|sum| *sum != NO_SUM).map(usize::from);
        if let Some(sum) = kept.filter(|_| changed.is_empty() && paths.is_summed).map(|sum| &index.sums[sum])
        {
            let hash = sum.first_chunk().expect("a sum starts with its hash");
            return Side::hashed(index.child(number).lowest, short(row, 4), totals(sum), hash);
        }
        let (left, right) = changed.split_at(changed.partition_point(|position| *position <= number));
        let (left, right) = (self.side(paths, short(row, 6), left), self.side(paths, short(row, 8), right));
        let fork = self.levels.join(&left, &right, short(row, 4));
        self.forks.push((kept.map(|sum| paths.sums + sum * size_of::<Sum>()), fork.totals));
        paths.smallest_fork = paths.smallest_fork.min(fork.totals.bytes);
        fork
    }

    /// Fills in the sums of all that was added, and starts anew.
    pub fn finish(&mut self, buffer: &mut [u8]) {
        self.levels.hash_all();
        for (index, (at, totals)) in self.forks.drain(..).enumerate() {
            let Some(at) = at else { continue };
            let sum = &mut buffer[at..][..size_of::<Sum>()];
            sum[..32].copy_from_slice(self.levels.hash(index));
            sum[32..].copy_from_slice([totals.items, totals.bytes].map(u64::to_le_bytes).as_flattened());
        }
        self.levels.clear();
    }

    /// The sum at a place that [`Self::add`] gave, after [`Self::finish`].
    pub fn sum(buffer: &[u8], at: usize) -> (Hash, Totals) {
        let sum: &Sum = buffer[at..].first_chunk().expect("a sum is there");
        (Hash(*sum.first_chunk().expect("a sum starts with its hash")), totals(sum))
    }
}

#[inline(always)]
fn totals(sum: &Sum) -> Totals {
    let [items, bytes] = [4, 5].map(|word| u64::from_le_bytes(sum.as_chunks().0[word]));
    Totals { items, bytes }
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
