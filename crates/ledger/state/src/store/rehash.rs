//! Brings the sums of many [indexed](super::index) records up to date, after some of their children have changed.
//!
//! A payment changes no size, so it only moves hashes: each fork above it is two copies and one SHA-256.

use stepwise_types::Hash;

use super::index::{self, CHILD, Index};
use crate::{
    format::{Parents, Summary, Totals},
    trie::Trie,
};

/// The forks that wait for their hashes.
#[derive(Default)]
pub struct Rehash {
    /// By depth in their records, and then by the length of what is hashed.
    forks: Vec<[Vec<Fork>; Parents::MOST_BLOCKS + 1]>,
    parents: Parents,
}

/// Places among the bytes of one indexed record.
struct Fork {
    record: u32,
    /// The start and the length of each side's summary.
    sides: [(u32, u8); 2],
    /// The end of its own sum.
    end: u32,
}

impl Rehash {
    /// Adds the forks above the `changed` children of the record with this number. Their sizes must be right.
    #[inline]
    pub fn add(&mut self, record: usize, index: Index<'_>, changed: &[usize]) {
        let mut previous = None;
        for &position in changed {
            let (mut at, mut depth, mut beside) = (index.top, 0, previous.replace(position));
            while at & CHILD == 0 {
                let (sides, goes_right) = (index.sides(at), position > at.into());
                if beside.is_none() {
                    let sides =
                        sides.map(|side| index.summary(side)).map(|it| (it.start as u32, it.len() as u8));
                    self.add_fork(record, depth, sides, index.summary(at).end as u32);
                }
                // The child before has added the forks that the two share.
                beside = beside.filter(|other| (*other > at.into()) == goes_right);
                (at, depth) = (sides[usize::from(goes_right)], depth + 1);
            }
        }
    }

    /// Adds one fork of a record or a tile, given the start and length of each side's summary, and where its hash is to end.
    #[inline(always)]
    pub fn add_fork(&mut self, record: usize, depth: usize, sides: [(u32, u8); 2], end: u32) {
        if self.forks.len() == depth {
            self.forks.push(Default::default());
        }
        let blocks = Parents::blocks(usize::from(sides[0].1) + usize::from(sides[1].1));
        self.forks[depth][blocks].push(Fork { record: record as u32, sides, end });
    }

    /// Gives the index of a branch with these `totals` its sums, if it has none. Its first edit would do that otherwise.
    pub fn fill(&mut self, bytes: &mut [u8], trie: Trie, totals: Totals) {
        let index = Index::of(bytes);
        let all = Vec::from_iter(0..index.count());
        if index.summary(index.top).is_empty() && resize(bytes, trie, trie.tier(totals), &all).is_some() {
            self.add(0, Index::of(bytes), &all);
            self.finish(&mut [bytes]);
        }
    }

    /// Hashes all that was added, from the deepest forks up, and starts anew.
    pub fn finish(&mut self, records: &mut [&mut [u8]]) {
        for (blocks, alike) in self.forks.iter_mut().rev().flat_map(|level| level.iter_mut().enumerate()) {
            for forks in alike.chunks(Parents::AT_ONCE) {
                for (lane, Fork { record, sides: [left, right], .. }) in forks.iter().enumerate() {
                    let side =
                        |(start, length): (u32, u8)| (&records[*record as usize][start as usize..], length);
                    self.parents.put(lane, [side(*left), side(*right)]);
                }
                for (Fork { record, end, .. }, hash) in
                    forks.iter().zip(&self.parents.hash(forks.len(), blocks))
                {
                    *records[*record as usize][..*end as usize].last_chunk_mut().expect("a sum has a hash") =
                        hash.0;
                }
            }
            alike.clear();
        }
    }
}

/// The hash of a whole branch that has its sums.
pub fn hash(bytes: &[u8]) -> Hash {
    let index = Index::of(bytes);
    Hash(*bytes[index.summary(index.top)].last_chunk().expect("a sum has a hash"))
}

/// Works out the sizes of the forks above the `changed` children, and gives the branch's own. It gives none if the
/// children no longer belong in one record of this `tier`.
pub fn resize(bytes: &mut [u8], trie: Trie, tier: u32, changed: &[usize]) -> Option<Totals> {
    let top = Index::of(bytes).top;
    resize_side(bytes, trie.floor(tier), top, changed).filter(|it| trie.tier(*it) == tier)
}

/// No child may have more bytes than `floor`, and every fork must.
fn resize_side(bytes: &mut [u8], floor: u64, side: u16, changed: &[usize]) -> Option<Totals> {
    let (index, number) = (Index::of(bytes), usize::from(side & !CHILD));
    if changed.is_empty() {
        return Summary::totals_in(&bytes[index.summary(side)]);
    } else if side & CHILD != 0 {
        return Some(index.child(number)).filter(|it| it.splittable_bytes() <= floor).map(|it| it.totals);
    }
    let ([left, right], split) = (index.sides(side), changed.partition_point(|position| *position <= number));
    let totals = resize_side(bytes, floor, left, &changed[..split])?
        + resize_side(bytes, floor, right, &changed[split..])?;
    index::put_size(bytes, number, totals).and((totals.bytes > floor).then_some(totals))
}
