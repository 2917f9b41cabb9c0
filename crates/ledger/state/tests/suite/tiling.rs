//! A store of an earlier format gets tiles when a writer opens it, or works unchanged.

use std::sync::Arc;

use rand::RngExt;
use stepwise_state::{Disk, Fault, Importer, MemDisk, Range, Spans, Store};

use crate::{
    faults::{commit_each, recover},
    model::{Version, new_store, old_store, random},
    tiles::{block, ledger, pay},
};

fn open(disk: &MemDisk) -> Store {
    Store::open(Arc::new(disk.clone())).unwrap()
}

/// A closed store without tiles, after payments of which some `percent` moved their pages.
fn used(count: usize, percent: u32) -> (MemDisk, Version) {
    let (random, (disk, store)) = (&mut random(0), old_store());
    let mut version = ledger(&store, random, count, &[7; 3]);
    for _ in 0..3 {
        version = block(&version, random, count / 20, percent, &[]);
        store.commit(&version.tree, b"").unwrap();
    }
    (disk, version)
}

#[test]
fn any_history_without_tiles_has_the_same_roots_and_goes_on_with_them() {
    for seed in 0..20 {
        let (random, (disk, store)) = (&mut random(seed), old_store());
        let mut version = Version::filled(&store, random, seed as usize * 30);
        for _ in 0..12 {
            version = version.step(random, 200).nudge(random, Range::Headers);
            store.commit_unsynced(&version.tree, b"note").unwrap();
        }
        assert!(!store.has_tiles());
        version.check();
        drop(store);
        let store = open(&disk);
        assert!(store.has_tiles() && disk.read("manifest").unwrap()[14] == 5 && store.latest().1 == b"note");
        version.tree = store.latest().0;
        for _ in 0..3 {
            store.audit().unwrap();
            version.check();
            version = version.step(random, 50).nudge(random, Range::Headers);
            store.commit(&version.tree, b"").unwrap();
        }
    }
}

#[test]
fn a_store_gives_up_its_tiles_for_the_format_and_the_records_of_one_that_never_had_any() {
    let [(_, old), (disk, new)] = [old_store(), new_store()];
    let [_, version] = [&old, &new].map(|store| ledger(store, &mut random(0), 12_000, &[7; 3]));
    assert!(new.set_tiles(false).unwrap() && !new.set_tiles(false).unwrap());
    assert_eq!((disk.read("manifest").unwrap()[14], new.live_bytes()), (3, old.live_bytes()));
    new.audit().unwrap();
    version.check_tree(&new.latest().0);
}

#[test]
fn pages_that_lie_in_order_are_not_copied() {
    let (disk, version) = used(20_000, 0);
    let (before, writes) = (disk.used_bytes(), disk.list().unwrap());
    let store = open(&disk);
    let new = disk.list().unwrap().into_iter().filter(|name| !writes.contains(name));
    assert!(new.map(|name| disk.read(&name).unwrap().len() as u64).sum::<u64>() < before / 15);
    assert!(store.has_tiles() && disk.used_bytes() < before);
    version.check_tree(&store.latest().0);
    store.audit().unwrap();
}

#[test]
fn a_kill_or_a_power_loss_at_every_write_leaves_a_store_that_gets_its_tiles() {
    let (clean, version) = used(2000, 30);
    for (writes, loses_power) in (0..).flat_map(|writes| [(writes, false), (writes, true)]) {
        let disk = clean.copy();
        disk.fail_after(Some(writes));
        let is_done = Store::open(Arc::new(disk.clone())).is_ok_and(|store| store.has_tiles());
        disk.fail_after(None);
        if loses_power {
            disk.crash(writes);
        }
        version.check_tree(&Store::open_read_only(Arc::new(disk.clone())).unwrap().latest().0);
        let store = recover(&disk, std::slice::from_ref(&version), 0);
        assert!(store.has_tiles());
        let segments = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".segment"));
        assert_eq!(
            segments.map(|name| disk.read(&name).unwrap().len() as u64).sum::<u64>(),
            store.disk_bytes()
        );
        if is_done && loses_power {
            return assert!(writes > 10);
        }
    }
}

#[test]
fn a_power_loss_at_every_write_of_a_store_without_tiles_keeps_every_acknowledged_commit() {
    for writes in (0..).step_by(3) {
        let (disk, store) = old_store();
        disk.fail_after(Some(writes));
        let (versions, acknowledged) = commit_each(&store, 0, |tree, note| store.commit(tree, note));
        disk.crash(writes);
        assert!(recover(&disk, &versions, acknowledged).has_tiles());
        if acknowledged == versions.len() - 1 {
            break;
        }
    }
}

#[test]
fn a_store_that_is_short_of_room_works_unchanged_and_gets_its_tiles_later() {
    let (disk, version) = used(2000, 30);
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    let store = open(&disk);
    let version = block(&Version { tree: store.latest().0, ..version }, &mut random(1), 100, 30, &[]);
    store.commit(&version.tree, b"").unwrap();
    assert!(!store.has_tiles() && disk.read("manifest").unwrap()[14] == 3);
    drop(store);
    disk.set_capacity(None);
    assert!(recover(&disk, &[version], 0).has_tiles());
}

#[test]
fn damage_from_before_the_tiles_is_still_found_and_never_a_wrong_answer() {
    let ((clean, version), random) = (used(2000, 10), &mut random(0));
    let keys = Vec::from_iter(version.items[0].keys());
    for name in clean.list().unwrap().into_iter().filter(|name| name.ends_with(".segment")) {
        for _ in 0..10 {
            let disk = clean.copy();
            assert!(disk.flip(&name, random.random_range(0..clean.read(&name).unwrap().len() as u64)));
            let was_sound = Store::open_read_only(Arc::new(disk.clone())).unwrap().audit().is_ok();
            match open(&disk).latest().0.get_many(Range::Headers, &keys) {
                Ok(found) => assert!(was_sound && found.iter().flatten().eq(version.items[0].values())),
                Err(fault) => assert!(!was_sound && matches!(fault, Fault::Damaged(_))),
            }
        }
    }
}

#[test]
fn stores_with_and_without_tiles_give_each_other_proofs_differences_and_chunks() {
    let [(_, old), (_, new)] = [old_store(), new_store()];
    let [without, with] = [&old, &new].map(|store| ledger(store, &mut random(0), 12_000, &[7; 3]));
    for key in with.items[0].keys().step_by(500) {
        let prove = |it: &Version| it.tree.prove(|view| view.get(Range::Headers, key).unwrap()).unwrap();
        assert_eq!(prove(&without), prove(&with));
    }
    for (source, store) in [(&with, &old), (&without, &new)] {
        let (local, target) = (store.latest().0, pay(source, &mut random(1), 30));
        let found = local.differences_in(&target.tree, Range::Headers, &Spans::between(&[], None)).unwrap();
        let mut importer = Importer::new(local, target.tree.roots());
        while let Some(id) = importer.wanted(1).pop() {
            let held = importer.tree().held(&id).unwrap();
            let chunk = target.tree.chunk_without(&id, &held.marks().unwrap_or_default()).unwrap().unwrap();
            importer.take(&id, chunk.unpack(&id, &held)).unwrap();
        }
        assert!(found.len() == 30 && importer.received_bytes() <= 30 * Range::Headers.page_bytes());
        store.commit(importer.tree(), b"").unwrap();
        store.audit().unwrap();
        target.check_tree(&store.latest().0);
    }
}

#[test]
fn a_store_without_tiles_takes_a_build_and_an_excerpt_that_have_them() {
    let (random, (_, store)) = (&mut random(0), old_store());
    let old = ledger(&store, random, 2000, &[]);
    let mut builder = store.builder();
    old.items[0].iter().for_each(|(key, value)| builder.push(Range::Headers, key, value).unwrap());
    let built = Version { tree: builder.finish().unwrap(), ..old.clone() };
    store.commit(&built.tree, b"").unwrap();
    assert!(store.has_tiles() && store.audit().is_ok());
    let paid = pay(&built, random, 50);
    let excerpt = paid.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
    store.commit(&old.tree.overlaid(&excerpt).unwrap(), b"").unwrap();
    assert!(!store.has_tiles() && store.audit().is_ok());
    paid.check_tree(&store.latest().0);
}
