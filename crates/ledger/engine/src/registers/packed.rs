//! Cells in key order, packed, and how several such lists are merged.

use super::{CellList, Cells, cells::shared_bytes, decode_amount, encode_amount};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
    ops::RangeInclusive,
    sync::Arc,
};
use stepwise_vm::abi::read_short;

/// Most parts of a cell are no longer than this, and a copy of a fixed size is no call.
const SHORT: usize = 32;

/// Cells in key order. Each is how many bytes its key shares with the one before, and then the rest of the key and the
/// amount, both after a byte of length.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Packed {
    pub bytes: Vec<u8>,
    last: Vec<u8>,
}

impl Packed {
    #[inline]
    pub fn push(&mut self, key: &[u8], amount: &[u8]) {
        let shared = shared_bytes(&self.last, key);
        self.bytes.extend_from_slice(&[shared as u8, (key.len() - shared) as u8]);
        self.bytes.extend_from_slice(&key[shared..]);
        self.bytes.push(amount.len() as u8);
        match amount {
            [only] => self.bytes.push(*only),
            _ => self.bytes.extend_from_slice(amount),
        }
        key.clone_into(&mut self.last);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.last.clear();
    }
}

/// Reads packed cells. It stops early at malformed bytes.
pub(super) struct Unpacker<'a> {
    rest: &'a [u8],
    key: [u8; 2 << u8::BITS],
    key_bytes: usize,
    pub amount: &'a [u8],
}

impl<'a> Unpacker<'a> {
    /// Starts before the first cell.
    pub fn new(rest: &'a [u8]) -> Self {
        Self { rest, key: [0; _], key_bytes: 0, amount: &[] }
    }

    #[inline(always)]
    pub fn advance(&mut self) -> Option<()> {
        let (shared, ahead) = (usize::from(*self.rest.split_off_first()?), self.rest);
        let added = read_short(&mut self.rest)?;
        match ahead[1..].first_chunk::<SHORT>().filter(|_| added.len() <= SHORT) {
            Some(short) => self.key[shared..][..SHORT].copy_from_slice(short),
            None => self.key[shared..][..added.len()].copy_from_slice(added),
        }
        (self.key_bytes, self.amount) = (shared + added.len(), read_short(&mut self.rest)?);
        Some(())
    }

    #[inline(always)]
    pub fn key(&self) -> &[u8] {
        &self.key[..self.key_bytes]
    }
}

/// Packed cells, each with a tag.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tagged {
    cells: Packed,
    tags: Vec<u32>,
    /// It has all of those.
    pub span: RangeInclusive<u32>,
}

impl Tagged {
    pub(super) fn new(span: RangeInclusive<u32>, cells: usize) -> Self {
        Self {
            cells: Packed { bytes: Vec::with_capacity(cells * SHORT), last: Vec::new() },
            tags: Vec::with_capacity(cells),
            span,
        }
    }

    #[inline]
    pub(super) fn push(&mut self, key: &[u8], tag: u32, amount: &[u8]) {
        self.cells.push(key, amount);
        self.tags.push(tag);
    }

    pub(super) fn shrunk(mut self) -> Self {
        self.cells.bytes.shrink_to_fit();
        self.tags.shrink_to_fit();
        self
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        (self.cells.bytes.len() + size_of_val(&*self.tags)) as u64
    }
}

/// Sorted cells, of which those with these tags count.
pub(crate) type Sorted = (Arc<Tagged>, RangeInclusive<u32>);

/// What some units add to the registers that are being built. The stager has sorted most of it.
#[derive(Default)]
pub(crate) struct Entering {
    pub staged: Vec<Sorted>,
    pub loose: Cells,
}

impl From<CellList> for Entering {
    fn from(list: CellList) -> Self {
        Self { staged: Vec::new(), loose: list.into() }
    }
}

/// One sorted list in a merge.
struct Source<'a> {
    cells: Unpacker<'a>,
    tags: std::slice::Iter<'a, u32>,
    wanted: RangeInclusive<u32>,
}

impl Source<'_> {
    #[inline]
    fn advance(&mut self) -> Option<()> {
        loop {
            self.cells.advance()?;
            if self.wanted.contains(self.tags.next()?) {
                return Some(());
            }
        }
    }
}

/// The lowest key is the greatest, so it is at the top of a heap.
impl Ord for Source<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        other.cells.key().cmp(self.cells.key())
    }
}

impl PartialOrd for Source<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source<'_> {}

impl Entering {
    /// All of them as sorted lists.
    pub fn sorted(mut self) -> Vec<Sorted> {
        self.staged.extend(self.loose.into_parts(u32::MAX).into_iter().map(|part| (part, 0..=u32::MAX)));
        self.staged
    }

    pub fn is_empty(&self) -> bool {
        self.staged.is_empty() && self.loose.list.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        self.staged.extend(other.staged);
        self.loose.list.add(&other.loose.list);
    }

    /// Shows `visit` each key in order, with its stored total unless that is zero.
    pub fn add_up(self, mut visit: impl FnMut(&[u8], &[u8])) {
        let lists = self.sorted();
        let mut sources = Vec::from_iter(lists.iter().map(|(tagged, wanted)| Source {
            cells: Unpacker::new(&tagged.cells.bytes),
            tags: tagged.tags.iter(),
            wanted: wanted.clone(),
        }));
        sources.retain_mut(|source| source.advance().is_some());
        let (mut key, mut total) = (Vec::new(), vec![0]);
        let mut sources = BinaryHeap::from_iter(&mut sources);
        while let Some(mut lowest) = sources.peek_mut() {
            let cell = &lowest.cells;
            if cell.key() == key {
                let sum = decode_amount(&total).wrapping_add(decode_amount(cell.amount));
                total.clear();
                encode_amount(sum, &mut total);
            } else {
                if total != [0] {
                    visit(&key, &total);
                }
                cell.key().clone_into(&mut key);
                cell.amount.clone_into(&mut total);
            }
            if lowest.advance().is_none() {
                PeekMut::pop(lowest);
            }
        }
        if total != [0] {
            visit(&key, &total);
        }
    }
}
