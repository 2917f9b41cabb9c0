//! Headers in tiles: in memory or not, in any version, they give the answers and the roots of the plain trie.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, seq::IteratorRandom};
use stepwise_state::{Disk, Importer, MemDisk, Range, Store, Tree};

use crate::model::{Random, Version, bytes, new_store, random};

/// Headers of 100 bytes, a part of whose keys start with the `crowded` bytes. They are committed.
pub fn ledger(store: &Store, random: &mut Random, count: usize, crowded: &[u8]) -> Version {
    let item = |at| (account(random, if at % 3 == 0 { crowded } else { &[] }), Some(bytes(random, 68)));
    let headers = BTreeMap::from_iter((0..count).map(item)).into_iter().collect();
    let version = Version::empty(store).apply(Range::Headers, headers);
    store.commit(&version.tree, b"").unwrap();
    version
}

fn account(random: &mut Random, start: &[u8]) -> Vec<u8> {
    [start, &bytes(random, 32 - start.len())].concat()
}

/// Changes a few bytes in each of some headers.
pub fn pay(version: &Version, random: &mut Random, count: usize) -> Version {
    block(version, random, count, 0, &[])
}

/// The same, but some `percent` of the changes resize a header, delete it, or open an account.
pub fn block(version: &Version, random: &mut Random, count: usize, percent: u32, crowded: &[u8]) -> Version {
    let (mut changes, mut items) = (BTreeMap::new(), version.items.clone());
    for (key, value) in version.items[0].iter().sample(random, count) {
        let (mut key, mut value) = (key.clone(), value.clone());
        value[random.random_range(0..4)] ^= 1;
        let kind = if random.random_ratio(percent, 100) { random.random_range(0..4) } else { 4 };
        match kind {
            0 => value.resize(random.random_range(4..200), 9),
            1 => key = account(random, &[]),
            2 => key = account(random, crowded),
            _ => {}
        }
        changes.insert(key, (kind != 3).then_some(value));
    }
    for (key, value) in changes.clone() {
        match value {
            Some(value) => items[0].insert(key, value),
            None => items[0].remove(&key),
        };
    }
    Version { tree: version.tree.apply(Range::Headers, changes.into_iter().collect()).unwrap(), items }
}

/// Looks every header up, as calls do.
fn check_lookups(Version { tree, items }: &Version) {
    let found = tree.get_many(Range::Headers, &Vec::from_iter(items[0].keys())).unwrap();
    assert!(found.iter().map(|it| it.as_deref()).eq(items[0].values().map(|it| Some(&it[..]))));
}

fn load(tree: &Tree) {
    let mut from = Some(Vec::new());
    while let Some(key) = from {
        from = tree.load_headers(&key).unwrap();
    }
}

fn files(disk: &MemDisk) -> Vec<(Vec<u8>, String)> {
    disk.list().unwrap().into_iter().map(|name| (disk.read(&name).unwrap(), name)).collect()
}

#[test]
fn any_fork_has_the_tries_root_and_writes_the_same_files_whatever_is_in_memory() {
    for (seed, crowded) in [(0, &[][..]), (1, &[7; 3]), (2, &[0xff; 20])] {
        let run = |limit: u64| {
            let (random, (disk, store)) = (&mut random(seed), new_store());
            store.limit_header_memory(limit);
            let mut versions = vec![ledger(&store, random, 1500, crowded)];
            for round in 0..60 {
                let back = random.random_range(0..7usize).saturating_sub(3).min(versions.len() - 1);
                let (parent, count) =
                    (versions[versions.len() - 1 - back].tidy(), random.random_range(1..300));
                let next = block(&parent, random, count, [0, 5, 60][round % 3], crowded);
                assert_eq!(next.tree.roots(), next.roots_from_scratch());
                [&parent, &next, versions.iter().choose(random).unwrap()].into_iter().for_each(check_lookups);
                if random.random_bool(0.7) {
                    store.commit(&next.tree, b"").unwrap();
                }
                assert!(store.header_memory_bytes() <= limit);
                versions.push(next);
            }
            store.audit().unwrap();
            versions.iter().step_by(7).for_each(Version::check);
            files(&disk)
        };
        let all = run(u64::MAX);
        assert!(all == run(0) && all == run(300 << 10));
    }
}

#[test]
fn a_ledger_grows_from_nothing_and_shrinks_again_with_one_version_of_each_tile_in_memory() {
    let (random, (_, store)) = (&mut random(0), new_store());
    let mut version = Version::empty(&store);
    let commit = |version: &Version| {
        store.commit(&version.tree, b"").unwrap();
        check_lookups(version);
        assert_eq!(version.tree.roots(), version.roots_from_scratch());
        store.header_memory_bytes()
    };
    for count in (0..14).map(|doublings| 1 << doublings) {
        let new = BTreeMap::from_iter((0..count).map(|_| (account(random, &[]), Some(vec![1; 68]))));
        version = version.apply(Range::Headers, new.into_iter().collect());
        assert!(commit(&version) < 1000 + version.tree.totals(Range::Headers).bytes * 8 / 5);
    }
    let most = commit(&version);
    while !version.items[0].is_empty() {
        let half = version.items[0].keys().step_by(2).map(|key| (key.clone(), None)).collect();
        version = version.apply(Range::Headers, half);
        assert!(commit(&version) <= most);
    }
    store.audit().unwrap();
}

#[test]
fn loaded_tiles_serve_a_block_its_parent_and_its_rival_without_the_disk() {
    let (random, (disk, store)) = (&mut random(0), new_store());
    let items = ledger(&store, random, 20_000, &[7; 3]).items;
    drop(store);
    let store = Store::open(Arc::new(disk.clone())).unwrap();
    let parent = Version { tree: store.latest().0, items };
    load(&parent.tree);
    // The branches are another matter: a block takes those out of their cache.
    let branches = store.branch_files();
    for name in disk.list().unwrap().iter().filter(|it| it.ends_with(".segment") && !branches.contains(it)) {
        disk.open(name).unwrap().truncate(0).unwrap();
    }
    let first = pay(&parent, random, 2000);
    [&parent, &first].into_iter().for_each(check_lookups);
    let rival = pay(&parent, random, 2000);
    let next = pay(&rival, random, 2000);
    check_lookups(&rival);
    [first, rival, next].iter().for_each(|it| assert_eq!(it.tree.roots(), it.roots_from_scratch()));
}

#[test]
fn loading_stops_at_the_limit_and_a_lower_limit_frees_memory() {
    let (random, (_, store)) = (&mut random(0), new_store());
    let version = ledger(&store, random, 20_000, &[]);
    for limit in [2 << 20, 1 << 20, 0] {
        store.limit_header_memory(limit);
        load(&version.tree);
        assert!((limit / 2..=limit).contains(&store.header_memory_bytes()));
        check_lookups(&version);
    }
}

#[test]
fn final_state_stays_readable_while_later_blocks_run_and_are_committed() {
    let (random, (_, store)) = (&mut random(0), new_store());
    let mut last = ledger(&store, random, 3000, &[]);
    for _ in 0..15 {
        last = std::thread::scope(|scope| {
            let later = scope.spawn(|| {
                let first = block(&last, random, 400, 10, &[]);
                let second = block(&first, random, 400, 10, &[]);
                store.commit(&first.tree, b"").unwrap();
                second
            });
            while {
                check_lookups(&last);
                !later.is_finished()
            } {}
            later.join().unwrap()
        });
    }
    last.check();
}

#[test]
fn catching_up_fetches_only_the_changed_pages_of_a_tile_and_keeps_the_other_tiles() {
    let [(_, ours), (_, theirs)] = [new_store(), new_store()];
    ledger(&ours, &mut random(0), 8000, &[]);
    let target = pay(&ledger(&theirs, &mut random(0), 8000, &[]), &mut random(1), 20);
    let (mut importer, before) = (Importer::new(ours.latest().0, target.tree.roots()), ours.disk_bytes());
    while let Some(id) = importer.wanted(1).pop() {
        let held = importer.tree().held(&id).unwrap();
        let chunk = target.tree.chunk_without(&id, &held.marks().unwrap()).unwrap().unwrap();
        importer.take(&id, chunk.unpack(&id, &held)).unwrap();
    }
    assert!(importer.received_bytes() <= 20 * Range::Headers.page_bytes());
    ours.commit(importer.tree(), b"").unwrap();
    assert!(ours.disk_bytes() - before < before / 6);
    target.check_tree(&ours.latest().0);
}
