//! A branch that changes little stays on disk, and only its changed children are written.

use std::sync::Arc;

use rand::{RngExt, seq::IteratorRandom};
use stepwise_state::{Disk, Fault, MemDisk, Range, Spans, Store};

use crate::model::{Random, Version, bytes, new_store, random};

/// Headers under three levels of branch records, committed.
fn committed(store: &Store, random: &mut Random) -> Version {
    let headers = (0..4000).map(|_| (bytes(random, 8), Some(bytes(random, 344))));
    let headers = std::collections::BTreeMap::from_iter(headers).into_iter().collect();
    let version = Version::empty(store).apply(Range::Headers, headers);
    store.commit(&version.tree, b"").unwrap();
    version
}

/// Changes one byte of a few values, and makes some of them longer or far longer.
fn pay(version: &Version, random: &mut Random, count: usize) -> Version {
    let mut items = version.items[0].iter().sample(random, count);
    items.sort();
    let change = |(key, value): (&Vec<u8>, &Vec<u8>)| {
        let mut value = value.clone();
        value[0] ^= 1;
        value.resize(value.len() + [0, 0, 0, 1, 800][random.random_range(0..5)], 1);
        (key.clone(), Some(value))
    };
    version.apply(Range::Headers, items.into_iter().map(change).collect())
}

fn check_from_disk(disk: &MemDisk, version: &Version) {
    let reader = Store::open_read_only(Arc::new(disk.copy())).unwrap();
    reader.audit().unwrap();
    version.check_tree(&reader.latest().0);
}

#[test]
fn a_payment_writes_less_than_one_whole_branch_record() {
    let (disk, store) = new_store();
    let version = committed(&store, &mut random(0));
    let (key, value) = version.items[0].iter().next().unwrap();
    let paid = version.apply(Range::Headers, vec![(key.clone(), Some([&[!value[0]], &value[1..]].concat()))]);
    let before = store.disk_bytes();
    store.commit(&paid.tree, b"").unwrap();
    assert!(store.disk_bytes() - before < 500);
    check_from_disk(&disk, &paid);
}

#[test]
fn payments_on_any_recent_fork_can_be_committed_cleaned_and_reopened() {
    for seed in 0..4 {
        let (random, (disk, mut store)) = (&mut random(seed), new_store());
        let mut versions = vec![committed(&store, random)];
        for round in 1..=120 {
            let recent = |random: &mut Random, versions: &[Version]| {
                versions[versions.len()
                    - 1
                    - random.random_range(0..9usize).saturating_sub(5).min(versions.len() - 1)]
                .clone()
            };
            let (parent, count) = (recent(random, &versions).tidy(), random.random_range(1..20));
            versions.push(pay(&parent, random, count));
            let chosen = recent(random, &versions);
            store.commit(&chosen.tree, b"").unwrap();
            store.audit().unwrap();
            if round % 40 == 0 {
                versions.iter().step_by(8).for_each(Version::check);
                drop(store);
                disk.crash(round);
                store = Store::open(Arc::new(disk.clone())).unwrap();
                versions = vec![Version { tree: store.latest().0, ..chosen }];
            }
        }
        versions[0].check();
    }
}

#[test]
fn a_fork_whose_bases_are_gone_is_written_whole() {
    let (random, (disk, store)) = (&mut random(0), new_store());
    let paid = pay(&committed(&store, random), random, 10);
    store.commit(&paid.tree, b"").unwrap();
    let fork = pay(&paid, random, 10);
    store.commit(&store.empty(), b"").unwrap();
    assert_eq!(disk.list().unwrap(), ["manifest"]);
    store.commit(&fork.tree, b"").unwrap();
    check_from_disk(&disk, &fork);
}

#[test]
fn a_branch_with_a_delta_can_become_the_whole_range() {
    for is_committed in [false, true] {
        let (random, (disk, store)) = (&mut random(0), new_store());
        let mut version = pay(&committed(&store, random), random, 40);
        if is_committed {
            store.commit(&version.tree, b"").unwrap();
        }
        let others = version.items[0].keys().filter(|key| key[0] >= 8).map(|key| (key.clone(), None));
        version = version.apply(Range::Headers, others.collect());
        store.commit(&version.tree, b"").unwrap();
        check_from_disk(&disk, &version);
    }
}

#[test]
fn an_excerpt_needs_no_base() {
    let (random, (disk, store)) = (&mut random(0), new_store());
    let parent = committed(&store, random);
    let paid = pay(&parent, random, 40);
    let excerpt = paid.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
    let mut spool = store.spool().unwrap();
    let _seal = spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    store.commit(&parent.tree.overlaid(&excerpt).unwrap(), b"").unwrap();
    check_from_disk(&disk, &paid);
}

#[test]
fn a_flipped_byte_in_a_delta_or_its_base_is_never_a_wrong_answer() {
    let (random, (clean, store)) = (&mut random(0), new_store());
    let first = committed(&store, random);
    let (old_files, paid) = (clean.copy(), pay(&first, random, 12));
    store.commit(&paid.tree, b"").unwrap();
    let keys = Vec::from_iter(paid.items[0].keys());
    for name in clean.list().unwrap().into_iter().filter(|name| name != "manifest") {
        let (bytes, old) = (clean.read(&name).unwrap(), old_files.read(&name).map_or(0, |it| it.len()));
        for offset in (0..bytes.len()).step_by(if is_of_pages(&first, &bytes) { 9973 } else { 41 }) {
            let disk = clean.copy();
            assert!(disk.flip(&name, offset as u64));
            let (tree, _) = Store::open(Arc::new(disk)).unwrap().latest();
            match tree.get_many(Range::Headers, &keys) {
                // Only what the second commit replaced is not read.
                Ok(found) => assert!(offset < old && found.iter().flatten().eq(paid.items[0].values())),
                Err(fault) => assert!(matches!(fault, Fault::Damaged(_))),
            }
        }
    }
}

/// Whether a file holds the end of any header.
fn is_of_pages(version: &Version, file: &[u8]) -> bool {
    let ends = std::collections::BTreeSet::from_iter(version.items[0].values().map(|value| &value[40..80]));
    file.windows(40).any(|bytes| ends.contains(bytes))
}

#[test]
fn an_edit_of_cached_branches_changes_neither_its_parent_nor_a_rival() {
    let ((disk, store), mut random) = (new_store(), random(3));
    let mut parent = committed(&store, &mut random);
    for round in 0..6 {
        let rivals = std::thread::scope(|scope| {
            let parent = &parent;
            let rival = |seed| scope.spawn(move || pay(parent, &mut crate::model::random(seed), 150));
            let rivals = [2 * round, 2 * round + 1].map(rival);
            for (key, value) in &parent.items[0] {
                assert_eq!(parent.tree.get(Range::Headers, key).unwrap().unwrap(), value);
            }
            rivals.map(|it| it.join().unwrap())
        });
        let [winner, loser] = rivals;
        store.commit(&winner.tree, b"").unwrap();
        [&parent, &loser, &winner].into_iter().for_each(|it| it.check_tree(&it.tree));
        check_from_disk(&disk, &winner);
        parent = winner;
    }
}
