//! The ids of short-lived transactions that have run and have not expired, so that none runs twice.

use crate::ledger::leading;
use rayon::prelude::*;
use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};
use stepwise_types::{Hash, Height, Receipt, limits::EXPIRY_WINDOW};

/// Sorted ids by expiry, in a few lists for each. An id covers its expiry, so a lookup
/// needs only those lists, and a fork shares them all with its parent.
#[derive(Clone, Default)]
pub(crate) struct Recent(BTreeMap<Height, Vec<Arc<List>>>);

/// Ids are spread evenly, so their first bytes lead to a bucket of a few. A search of the whole list would wait
/// for memory a dozen times, and each transaction is looked up several times on its way to a block.
struct List {
    ids: Box<[Hash]>,
    /// Where each bucket starts, and where the last one ends.
    starts: Box<[u32]>,
}

const IDS_PER_BUCKET: usize = 4;

impl List {
    fn new(ids: Box<[Hash]>) -> Self {
        let buckets = ids.len().div_ceil(IDS_PER_BUCKET);
        let mut starts = vec![0; buckets + 1];
        ids.iter().for_each(|id| starts[bucket(id, buckets) + 1] += 1);
        (0..buckets).for_each(|index| starts[index + 1] += starts[index]);
        Self { ids, starts: starts.into() }
    }

    fn contains(&self, id: &Hash) -> bool {
        let index = bucket(id, self.starts.len() - 1);
        self.ids[self.starts[index] as usize..self.starts[index + 1] as usize]
            .binary_search_by(|it| order(it, id))
            .is_ok()
    }
}

fn bucket(Hash([a, b, c, d, ..]): &Hash, buckets: usize) -> usize {
    ((u64::from(u32::from_be_bytes([*a, *b, *c, *d])) * buckets as u64) >> 32) as usize
}

/// The order of ids, which their first bytes nearly always settle.
#[inline(always)]
fn order(a: &Hash, b: &Hash) -> Ordering {
    leading(a).cmp(&leading(b)).then_with(|| a.cmp(b))
}

impl Recent {
    pub fn contains(&self, id: &Hash, expires: Height) -> bool {
        self.0.get(&expires).is_some_and(|lists| lists.iter().any(|list| list.contains(id)))
    }

    /// A fork with those receipts [added](Self::add).
    pub fn after(&self, height: Height, receipts: &[Receipt]) -> Self {
        let mut fork = self.clone();
        fork.add(height, receipts);
        fork
    }

    /// Adds the receipts of block `height`, and forgets what no later block could run.
    pub fn add(&mut self, height: Height, receipts: &[Receipt]) {
        // Only a long-lived transaction expires later, and its outcome is in the state.
        let brief = receipts.iter().filter(|receipt| receipt.expires <= height + EXPIRY_WINDOW);
        let mut ids: Vec<_> = brief.map(|receipt| (receipt.expires, receipt.id)).collect();
        ids.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| order(&a.1, &b.1)));
        for run in ids.chunk_by(|a, b| a.0 == b.0) {
            let lists = self.0.entry(run[0].0).or_default();
            let mut ids = Vec::from_iter(run.iter().map(|(_, id)| *id));
            // In an overload, dozens of blocks run ids of one expiry. Each list is over twice the next, so they stay few.
            while let Some(last) = lists.pop_if(|last| last.ids.len() <= 2 * ids.len()) {
                ids.extend(&last.ids);
            }
            ids.sort_by(order);
            lists.push(List::new(ids.into()).into());
        }
        self.0.retain(|expires, _| *expires > height);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::Outcome;

    #[test]
    fn ids_of_one_expiry_from_many_blocks_stay_in_few_lists() {
        let id = |height: Height, index: u8| Hash::of(&[height as u8, index]);
        let mut recent = Recent::default();
        for height in 1..=64 {
            let receipt = |index| Receipt { id: id(height, index), expires: 99, outcome: Outcome::Succeeded };
            recent.add(height, &Vec::from_iter((0..10).map(receipt)));
            assert!(
                (1..=height).all(|earlier| (0..10).all(|index| recent.contains(&id(earlier, index), 99)))
            );
            assert!(!recent.contains(&id(height, 10), 99) && recent.0[&99].len() <= 6);
        }
    }

    #[test]
    fn only_the_expiries_of_short_lives_take_memory() {
        let id = |expires: Height| Hash::of(&expires.to_le_bytes());
        let receipt = |expires| Receipt { id: id(expires), expires, outcome: Outcome::Succeeded };
        let (mut recent, furthest) = (Recent::default(), 7 + EXPIRY_WINDOW);
        recent.add(7, &Vec::from_iter((7..5000).map(receipt)));
        assert!(recent.0.keys().copied().eq(8..=furthest) && recent.contains(&id(furthest), furthest));
    }

    #[test]
    fn a_list_finds_its_own_ids_however_they_are_spread() {
        let even = (0..1000u32).map(|number| Hash::of(&number.to_le_bytes()));
        let lumped = (0..=255).flat_map(|last| {
            [0, 255].map(|first| Hash(std::array::from_fn(|at| if at < 31 { first } else { last })))
        });
        let mut all = Vec::from_iter(even.chain(lumped));
        all.sort_unstable();
        for step in [1, 2, 7, all.len()] {
            let list = List::new(all.iter().copied().step_by(step).collect());
            assert!(all.iter().enumerate().all(|(index, id)| list.contains(id) == (index % step == 0)));
        }
    }
}
