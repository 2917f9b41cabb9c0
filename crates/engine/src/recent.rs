//! The ids that have run and have not expired, so that none runs twice.

use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::{Hash, Height, Receipt};

/// Sorted ids by expiry, one list for each block that ran some. An id covers its expiry, so a lookup
/// needs only those lists, and a fork shares them all with its parent.
#[derive(Clone, Default)]
pub(crate) struct Recent(BTreeMap<Height, Vec<Arc<[Hash]>>>);

impl Recent {
    pub fn contains(&self, id: &Hash, expires: Height) -> bool {
        self.0.get(&expires).is_some_and(|lists| lists.iter().any(|ids| ids.binary_search(id).is_ok()))
    }

    /// Adds the receipts of block `height`, and forgets what no later block could run.
    pub fn add(&mut self, height: Height, receipts: &[Receipt]) {
        let mut ids: Vec<_> = receipts.iter().map(|receipt| (receipt.expires, receipt.id)).collect();
        ids.par_sort_unstable();
        for run in ids.chunk_by(|a, b| a.0 == b.0) {
            self.0.entry(run[0].0).or_default().push(run.iter().map(|(_, id)| *id).collect());
        }
        self.0.retain(|expires, _| *expires > height);
    }
}
