//! Executed blocks that are not final yet, and the sweep steps run ahead on each.

use crate::{ahead::Ahead, job::Executed};
use std::collections::BTreeMap;
use stepwise_engine::State;
use stepwise_types::Hash;

/// The forks kept beside the ancestors of the newest one.
const MAX_SIDE_FORKS: usize = 4;

pub struct Fork {
    pub state: State,
    /// The commit takes it.
    pub executed: Option<Executed>,
    /// A job that works on it has it meanwhile.
    pub ahead: Option<Ahead>,
    /// Orders forks by age.
    number: u64,
}

/// The committed block and its executed descendants, by header hash.
#[derive(Default)]
pub struct Forks {
    committed: Hash,
    forks: BTreeMap<Hash, Fork>,
    next_number: u64,
    /// Freeing a fork takes long, and can remove files. So a job does it.
    pub dropped: Vec<Fork>,
}

impl Forks {
    /// Forgets everything, and starts from a durable state.
    pub fn reset(&mut self, state: State) {
        self.dropped.extend(std::mem::take(&mut self.forks).into_values());
        self.committed = state.header().hash();
        self.forks.insert(self.committed, Fork { state, executed: None, ahead: None, number: 0 });
    }

    pub fn committed(&self) -> Option<&State> {
        self.state(&self.committed)
    }

    pub fn state(&self, hash: &Hash) -> Option<&State> {
        self.forks.get(hash).map(|fork| &fork.state)
    }

    /// The steps of all the blocks that are not committed yet.
    pub fn uncommitted_steps(&self) -> u32 {
        let uncommitted = self.forks.iter().filter(|(hash, _)| **hash != self.committed);
        uncommitted.map(|(_, fork)| fork.state.header().sweep_steps).sum()
    }

    pub fn get_mut(&mut self, hash: &Hash) -> Option<&mut Fork> {
        self.forks.get_mut(hash)
    }

    /// Keeps the result of a block, if its parent is here.
    pub fn insert(&mut self, executed: Executed) {
        let state = executed.applied.state.clone();
        let hash = state.header().hash();
        self.next_number += 1;
        let fork = Fork { state, executed: Some(executed), ahead: None, number: self.next_number };
        self.forks.entry(hash).or_insert(fork);

        let line: Vec<Hash> = self.line(hash).collect();
        let sides = self.forks.iter().filter(|(hash, _)| !line.contains(hash));
        let mut sides: Vec<(u64, Hash)> = sides.map(|(hash, fork)| (fork.number, *hash)).collect();
        sides.sort_unstable();
        // The newest go first, since the oldest are the nearest to being final.
        for (_, hash) in sides.iter().skip(MAX_SIDE_FORKS) {
            self.dropped.extend(self.forks.remove(hash));
        }
        self.drop_orphans();
    }

    /// Makes an executed child of the committed block the committed one, and drops its rivals.
    pub fn advance(&mut self, hash: Hash) {
        self.committed = hash;
        self.drop_orphans();
    }

    /// A block and its ancestors that are here.
    fn line(&self, hash: Hash) -> impl Iterator<Item = Hash> {
        std::iter::successors(Some(hash), |hash| {
            Some(self.state(hash)?.header().parent).filter(|parent| self.forks.contains_key(parent))
        })
    }

    fn drop_orphans(&mut self) {
        let descends = |hash: Hash| self.line(hash).any(|ancestor| ancestor == self.committed);
        let orphans: Vec<Hash> = self.forks.keys().copied().filter(|&hash| !descends(hash)).collect();
        for hash in orphans {
            self.dropped.extend(self.forks.remove(&hash));
        }
    }
}
