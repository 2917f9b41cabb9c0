//! The disk stays in proportion to the data, and its bytes depend on the edits alone.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, seq::IndexedRandom};
use stepwise_state::{Disk, Extent, Limit, MemDisk, OsDisk, Range, Store, Tree};

use crate::model::{Random, Resize, Version, bytes, new_store, random};

/// Commits about 6 MB of headers, and returns their keys.
fn fill(store: &Store, random: &mut Random) -> Vec<Vec<u8>> {
    let keys: BTreeSet<_> = (0..50_000).map(|_| bytes(random, 32)).collect();
    let mut builder = store.builder();
    keys.iter().for_each(|key| builder.push(Range::Headers, key, &[0; 75]).unwrap());
    store.commit(&builder.finish().unwrap(), b"").unwrap();
    keys.into_iter().collect()
}

/// Updates of evenly spread keys: the worst case for a cleaner.
fn traffic(tree: &Tree, keys: &[Vec<u8>], updates: usize, random: &mut Random) -> Tree {
    let touched: BTreeSet<_> = keys.sample(random, updates).cloned().collect();
    tree.apply(Range::Headers, touched.into_iter().map(|key| (key, Some(bytes(random, 75)))).collect())
        .unwrap()
}

/// The worst ratio of disk to live bytes over 400 blocks, in percent. Each block is drafted before
/// its parent is committed.
fn worst_percent(updates: usize, tidy: bool) -> u64 {
    let random = &mut random(0);
    let (disk, store) = new_store();
    let keys = fill(&store, random);
    let (mut parent, mut worst) = (store.latest().0, 0);
    for _ in 0..400 {
        let drafted = if tidy { parent.tidy().unwrap() } else { parent.clone() };
        assert_eq!(drafted.roots(), parent.roots());
        let child = traffic(&drafted, &keys, updates, random);
        store.commit(&parent, b"").unwrap();
        worst = worst.max(disk.used_bytes() * 100 / store.live_bytes());
        parent = child;
    }
    store.audit().unwrap();
    worst
}

#[test]
fn the_cleaner_keeps_up_with_steady_traffic() {
    for (updates, most, uncleaned) in [(60, 140, 250), (120, 150, 300)] {
        let (with, without) = (worst_percent(updates, true), worst_percent(updates, false));
        assert!(with <= most, "at {updates} updates a block, the disk reached {with}% of the live bytes");
        assert!(without > uncleaned, "{updates} updates are too few to test the cleaner: {without}%");
    }
}

/// Each new entry is too large for a patch, so a block writes a fifth of the pages again.
#[test]
fn the_cleaner_keeps_up_with_large_entries_at_the_full_rate() {
    let (random, (disk, store)) = (&mut random(0), new_store());
    let mut builder = store.builder();
    for key in BTreeSet::from_iter((0..700_000).map(|_| bytes(random, 32))) {
        builder.push(Range::Entries, &key, &[0; 1000]).unwrap();
    }
    store.commit(&builder.finish().unwrap(), b"").unwrap();
    for block in 0..14 {
        let keys = BTreeSet::from_iter((0..18_000).map(|_| bytes(random, 32)));
        let entries = keys.into_iter().map(|key| (key, Some(vec![1; 600]))).collect();
        store.commit(&store.latest().0.tidy().unwrap().apply(Range::Entries, entries).unwrap(), b"").unwrap();
        let (used, live) = (disk.used_bytes(), store.live_bytes());
        assert!(
            used <= live + 500_000_000,
            "after block {block}, {used} bytes on disk hold {live} live ones"
        );
    }
}

#[test]
fn a_sweep_gives_back_the_old_files_as_it_goes() {
    let (disk, store) = new_store();
    fill(&store, &mut random(0));
    let mut cursor = Some(Vec::new());
    while let Some(from) = cursor {
        let limit = Limit { weight: u64::MAX, items: 1000 };
        let step = store
            .latest()
            .0
            .rewrite(Extent::from(Range::Headers, &from), limit, || Ok(Resize { percent: 120 }))
            .unwrap();
        assert_eq!(step.replaced, step.visited);
        store.commit(&step.tree, b"").unwrap();
        assert!(disk.used_bytes() * 100 <= store.live_bytes() * 125);
        cursor = step.next;
    }
}

#[test]
fn the_files_do_not_depend_on_the_number_of_threads() {
    let run = |threads: usize| -> Vec<_> {
        let disk = MemDisk::new();
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
            let random = &mut random(0);
            let store = Store::create(Arc::new(disk.clone())).unwrap();
            let keys = fill(&store, random);
            for _ in 0..40 {
                let limit = Limit { weight: random.random_range(0..600_000), items: u64::MAX };
                let tree = store.latest().0.tidy().unwrap();
                let from = keys.choose(random).unwrap();
                let step = tree
                    .rewrite(Extent::from(Range::Headers, from), limit, || Ok(Resize { percent: 100 }))
                    .unwrap();
                store.commit(&traffic(&step.tree, &keys, 120, random), b"").unwrap();
            }
        });
        disk.list().unwrap().into_iter().map(|name| (disk.read(&name).unwrap(), name)).collect()
    };
    assert!(run(1) == run(5));
}

/// How many files of `folder` this process keeps open although their names are gone.
#[cfg(target_os = "linux")]
fn removed_but_open(folder: &std::path::Path) -> usize {
    let targets =
        std::fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fd.ok()?.path().read_link().ok());
    targets
        .filter(|target| target.starts_with(folder) && target.to_string_lossy().ends_with("(deleted)"))
        .count()
}

#[cfg(target_os = "linux")]
#[test]
fn only_a_held_tree_keeps_removed_files_open() {
    let random = &mut random(0);
    let folder = tempfile::tempdir().unwrap();
    let store = Store::create(Arc::new(OsDisk::new(folder.path()))).unwrap();
    let lease = Version::filled(&store, random, 300);
    store.commit(&lease.tree, b"").unwrap();
    let mut parent = lease.clone();
    for _ in 0..15 {
        let child = parent.tidy().churn(random, Range::Headers, 600);
        store.commit(&parent.tree, b"").unwrap();
        parent = child;
    }
    store.commit(&parent.tree, b"").unwrap();
    assert!(removed_but_open(folder.path()) > 0);
    lease.check();
    drop(lease);
    assert_eq!(removed_but_open(folder.path()), 0);
    parent.check();
}
