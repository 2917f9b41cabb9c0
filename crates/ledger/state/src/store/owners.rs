//! Who keeps a segment that the latest commit does not use.
//!
//! There are two owners. A checkpoint keeps what a power cut would go back to. Staging keeps what it has a *lease* on: its own
//! files, those that it borrows pages from, and those of its bases, whether or not it has saved them. Any other such file goes.

use super::manifest::Manifest;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};
use stepwise_types::{Hash, encode};

/// Keeps some segments for as long as anything has it.
pub type Lease = Arc<BTreeSet<u32>>;

/// The one table that decides whether a file may be removed.
pub struct Owners {
    /// The last checkpoint's manifest and that of one under way: their hashes, and the segments that they name.
    checkpoints: Vec<(Hash, BTreeSet<u32>)>,
    leases: Vec<Weak<BTreeSet<u32>>>,
    unused: BTreeMap<u32, Unused>,
}

/// A segment that the latest commit does not use.
#[derive(Clone, Copy)]
pub struct Unused {
    pub size: u32,
    /// Its file's version when a commit last used it, if that is known. Nothing may change it from then on.
    pub version: Option<u64>,
}

/// What names a manifest in the file of a later commit.
pub fn hash_of(manifest: &Manifest) -> Hash {
    Hash::of(&encode(manifest))
}

impl Owners {
    /// Those of a store whose latest commit is durable.
    pub fn after(manifest: &Manifest) -> Self {
        let mut owners = Self { checkpoints: Vec::new(), leases: Vec::new(), unused: BTreeMap::new() };
        owners.begin_checkpoint(manifest);
        owners
    }

    pub fn begin_checkpoint(&mut self, manifest: &Manifest) {
        self.checkpoints.push((hash_of(manifest), manifest.segments.keys().copied().collect()));
    }

    /// Lets go of the checkpoint before the one that has just become durable.
    pub fn end_checkpoint(&mut self) {
        self.checkpoints.remove(0);
    }

    /// The manifests that may be the durable one.
    pub fn checkpoints(&self) -> Vec<Hash> {
        self.checkpoints.iter().map(|(hash, _)| *hash).collect()
    }

    pub fn is_in_last_checkpoint(&self, number: u32) -> bool {
        self.checkpoints[0].1.contains(&number)
    }

    pub fn lease(&mut self, segments: BTreeSet<u32>) -> Lease {
        let lease = Arc::new(segments);
        self.leases.retain(|it| it.strong_count() > 0);
        self.leases.push(Arc::downgrade(&lease));
        lease
    }

    /// Notes segments that the latest commit does not use.
    pub fn note_unused(&mut self, unused: impl IntoIterator<Item = (u32, Unused)>) {
        self.unused.extend(unused);
    }

    pub fn unused(&self, number: u32) -> Option<Unused> {
        self.unused.get(&number).copied()
    }

    /// Lets a commit use such a segment again, and gives its size.
    pub fn take_back(&mut self, number: u32) -> Option<u32> {
        self.unused.remove(&number).map(|it| it.size)
    }

    /// The size of the unused segments that staging has a lease on, or of the others.
    pub fn unused_bytes(&self, are_leased: bool) -> u64 {
        let leases = self.leases();
        let counts = |(number, _): &(&u32, _)| leases.iter().any(|it| it.contains(number)) == are_leased;
        self.unused.iter().filter(counts).map(|(_, it)| u64::from(it.size)).sum()
    }

    /// Takes out the unused segments that have no owner.
    pub fn take_removable(&mut self) -> Vec<(u32, Unused)> {
        let leases = self.leases();
        let owned = self.checkpoints.iter().map(|(_, named)| named).chain(leases.iter().map(Arc::as_ref));
        self.unused.extract_if(.., |number, _| owned.clone().all(|it| !it.contains(number))).collect()
    }

    fn leases(&self) -> Vec<Lease> {
        self.leases.iter().filter_map(Weak::upgrade).collect()
    }
}
