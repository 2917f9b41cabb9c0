//! Cells in memory: lists of additions, and how they are sorted, added up and packed.

use super::Tagged;
use crate::weight;
use rayon::prelude::*;
use std::sync::Arc;
use stepwise_vm::abi::{read_short, write_short};

/// What a cell holds. No ledger has enough records to overflow it.
pub type Amount = ethnum::I256;

/// Fewer cells than this are not worth handing to another thread.
const PARALLEL_CELLS: usize = 4096;

/// The bytes of a key that one round of sorting looks at.
const LEAD_BYTES: usize = 7;

/// Appends a stored amount: two's complement, little-endian, and as short as can be.
#[inline]
pub fn encode_amount(amount: Amount, out: &mut Vec<u8>) {
    let magnitude = if amount.is_negative() { !amount } else { amount };
    let end = out.len() + 32 - (magnitude.leading_zeros() as usize - 1) / 8;
    out.extend_from_slice(&amount.to_le_bytes());
    out.truncate(end);
}

/// Reads a stored amount.
#[inline]
pub fn decode_amount(bytes: &[u8]) -> Amount {
    if let [ref low @ .., top] = *bytes
        && low.len() < 8
    {
        return low.iter().rfold(i64::from(top as i8), |high, byte| high << 8 | i64::from(*byte)).into();
    }
    let mut whole = [if bytes.last().is_some_and(|top| *top >= 0x80) { 0xff } else { 0 }; 32];
    whole.iter_mut().zip(bytes).for_each(|(to, from)| *to = *from);
    Amount::from_le_bytes(whole)
}

/// Additions to cells, in any order. Each is a key and a stored amount, both after a byte of length.
#[derive(Clone, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct CellList(pub(crate) Vec<u8>);

impl CellList {
    /// Each key and stored amount.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some((read_short(&mut rest)?, read_short(&mut rest)?)))
    }

    /// Forgets the cells, and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// What they add to a conversion's weight.
    #[inline]
    pub(crate) fn weight(&self) -> u64 {
        self.iter().count() as u64 * weight::NEW_CELL + weight::of_bytes(self.0.len())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds to the cell whose key is these parts.
    #[inline]
    pub(crate) fn push(&mut self, key: &[&[u8]], amount: Amount) {
        self.0.push(key.iter().map(|part| part.len()).sum::<usize>() as u8);
        key.iter().for_each(|part| self.0.extend_from_slice(part));
        let length = self.0.len();
        self.0.push(0);
        encode_amount(amount, &mut self.0);
        self.0[length] = (self.0.len() - length - 1) as u8;
    }

    #[inline]
    pub(crate) fn push_stored(&mut self, key: &[u8], amount: &[u8]) {
        write_short(key, &mut self.0);
        write_short(amount, &mut self.0);
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }

    pub(crate) fn subtract(&mut self, other: &Self) {
        other.iter().for_each(|(key, amount)| self.push(&[key], decode_amount(amount).wrapping_neg()));
    }

    #[inline]
    fn at(&self, start: u32) -> (&[u8], &[u8]) {
        let key = self.key_at(start);
        (key, self.key_at(start + 1 + key.len() as u32))
    }

    #[inline]
    fn key_at(&self, start: u32) -> &[u8] {
        &self.0[start as usize + 1..][..self.0[start as usize].into()]
    }
}

/// A list that can be sorted. Its additions may have tags, and those of different tags stay apart.
#[derive(Default)]
pub(crate) struct Cells {
    pub list: CellList,
    order: Vec<Place>,
    /// The bytes of the list that `order` covers.
    tagged: u32,
}

#[derive(Clone, Copy)]
struct Place {
    /// The part of the key that is being compared.
    lead: u64,
    start: u32,
    tag: u32,
}

impl Cells {
    pub fn clear(&mut self) {
        self.list.clear();
        self.order.clear();
        self.tagged = 0;
    }

    /// Tags the additions that have no tag yet.
    pub fn tag(&mut self, tag: u32) {
        while (self.tagged as usize) < self.list.0.len() {
            let (key, amount) = self.list.at(self.tagged);
            self.order.push(Place { lead: lead(key), start: self.tagged, tag });
            self.tagged += (2 + key.len() + amount.len()) as u32;
        }
    }

    /// Shows `visit` each key and tag in order, with its stored total unless that is zero.
    pub fn add_up(&mut self, visit: impl FnMut(&[u8], u32, &[u8])) {
        self.tag(0);
        Self::add_up_some(&self.list, &mut self.order, visit);
    }

    /// Sorts and packs the cells of each `width` tags apart, on all cores. The tags must ascend.
    pub fn into_parts(mut self, width: u32) -> Vec<Arc<Tagged>> {
        self.tag(0);
        let parts = Vec::from_iter(self.order.chunk_by_mut(|a, b| a.tag / width == b.tag / width));
        let pack = |part: &mut [Place]| {
            let mut tagged = Tagged::new(part[0].tag..=part[part.len() - 1].tag, part.len());
            Self::add_up_some(&self.list, part, |key, tag, amount| tagged.push(key, tag, amount));
            Arc::new(tagged.shrunk())
        };
        parts.into_par_iter().map(pack).collect()
    }

    fn add_up_some(list: &CellList, order: &mut [Place], mut visit: impl FnMut(&[u8], u32, &[u8])) {
        let mut total = Vec::new();
        sort(list, order, 0);
        let is_same = |a: &Place, b: &Place| {
            (a.lead, a.tag) == (b.lead, b.tag) && list.key_at(a.start) == list.key_at(b.start)
        };
        for same in order.chunk_by(is_same) {
            let (key, mut amount) = list.at(same[0].start);
            if same.len() > 1 {
                let amounts = same.iter().map(|place| decode_amount(list.at(place.start).1));
                total.clear();
                encode_amount(amounts.fold(Amount::ZERO, Amount::wrapping_add), &mut total);
                amount = &total;
            }
            if amount != [0] {
                visit(key, same[0].tag, amount);
            }
        }
    }

    /// The same additions, one for each key.
    pub fn added_up(mut self) -> CellList {
        let mut list = CellList::default();
        self.add_up(|key, _, amount| list.push_stored(key, amount));
        list
    }

    /// Whether the additions cancel out.
    pub fn is_zero(&mut self) -> bool {
        let mut is_zero = true;
        self.add_up(|_, _, _| is_zero = false);
        is_zero
    }
}

impl From<CellList> for Cells {
    fn from(list: CellList) -> Self {
        Self { list, ..Self::default() }
    }
}

/// The first bytes of a key and then its length, as a number that has the keys' order.
#[inline]
fn lead(key: &[u8]) -> u64 {
    match key.first_chunk() {
        Some(first) => u64::from_be_bytes(*first) | 0xff,
        None => key.iter().rev().fold(0, |lead, byte| lead >> 8 | u64::from(*byte) << 56) | key.len() as u64,
    }
}

/// Sorts keys that agree in `depth` bytes. Many share long starts, so it compares numbers, a few bytes at a time.
fn sort(list: &CellList, places: &mut [Place], depth: usize) {
    let rank = |place: &Place| (place.lead, place.tag);
    let refine = |tied: &mut [Place]| {
        if tied.len() > 1 && tied[0].lead as u8 == 0xff {
            let rest = |place: &Place| &list.key_at(place.start)[depth + LEAD_BYTES..];
            let shared =
                tied[1..].iter().fold(rest(&tied[0]), |all, it| &all[..shared_bytes(all, rest(it))]).len();
            tied.iter_mut().for_each(|place| place.lead = lead(&rest(place)[shared..]));
            sort(list, tied, depth + LEAD_BYTES + shared);
        }
    };
    if places.len() < PARALLEL_CELLS {
        places.sort_unstable_by_key(rank);
        places.chunk_by_mut(|a, b| a.lead == b.lead).for_each(refine);
    } else {
        places.par_sort_unstable_by_key(rank);
        places.par_chunk_by_mut(|a, b| a.lead == b.lead).for_each(refine);
    }
}

#[inline]
pub(super) fn shared_bytes(a: &[u8], b: &[u8]) -> usize {
    let words = 8 * a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    words + a[words..].iter().zip(&b[words..]).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::{super::Entering, *};
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeMap;

    #[test]
    fn amounts_are_pinned() {
        let most = [&[0xff; 16][..], &[0]].concat();
        let cases = [
            (Amount::new(1), &[1][..]),
            (Amount::new(-1), &[0xff]),
            (Amount::new(128), &[0x80, 0]),
            (Amount::new(-129), &[0x7f, 0xff]),
        ];
        for (amount, stored) in cases.into_iter().chain([(Amount::from(u128::MAX), &most[..])]) {
            let mut out = Vec::new();
            encode_amount(amount, &mut out);
            assert_eq!((&out[..], decode_amount(stored)), (stored, amount));
        }
    }

    proptest! {
        #[test]
        fn cells_add_up_and_pack_as_a_map_does(additions in vec((0..20usize, vec(0..2u8, 0..10), 0..5u32, -2..3i128), 0..200)) {
            let (mut cells, mut loose, mut map) = (Cells::default(), CellList::default(), BTreeMap::<_, Amount>::new());
            for (zeros, end, tag, amount) in additions {
                let key = [vec![0; zeros], end].concat();
                if tag == 4 { &mut loose } else { &mut cells.list }.push(&[&key], amount.into());
                cells.tag(tag);
                *map.entry(key).or_default() += if tag % 3 == 0 { 0 } else { amount };
            }
            let (mut entering, mut found) = (Entering::from(loose), Vec::new());
            entering.staged.extend(cells.into_parts(9).into_iter().map(|part| (part, 1..=2)));
            entering.add_up(|key, amount| found.push((key.to_vec(), decode_amount(amount))));
            prop_assert_eq!(found, Vec::from_iter(map.into_iter().filter(|(_, amount)| *amount != 0)));
        }
    }
}
