//! A crash, a full disk or a damaged byte may cost the latest commit or stop the store. None gives a
//! wrong answer.

use std::{io, sync::Arc};

use rand::RngExt;
use stepwise_state::{Disk, Extent, Fault, Limit, MemDisk, OsDisk, Range, Result, Store, Tree};

use crate::model::{Resize, Version, new_store, random};

fn open(disk: &MemDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()))
}

fn is_disk_error<T>(result: Result<T>, kind: io::ErrorKind) -> bool {
    matches!(result, Err(Fault::Disk(error)) if error.kind() == kind)
}

/// Commits eight versions, which fill, clean and remove segments. Returns all that were tried, and
/// how many were acknowledged.
fn commit_until_failure(store: &Store, seed: u64) -> (Vec<Version>, usize) {
    commit_each(store, seed, |tree, note| store.commit(tree, note).map(drop))
}

/// The same with another way to `commit`. A note is as long as its version's number.
pub fn commit_each(
    store: &Store,
    seed: u64,
    mut commit: impl FnMut(&Tree, &[u8]) -> Result<()>,
) -> (Vec<Version>, usize) {
    let random = &mut random(seed);
    let mut versions = vec![Version::empty(store)];
    for number in 1..=8 {
        let last = &versions[number - 1];
        let nudged = last.tidy().nudge(random, Range::Headers).nudge(random, Range::Entries);
        let next = nudged.churn(random, Range::Headers, 300).churn(random, Range::Entries, 40);
        let result = commit(&next.tree, &vec![0; number]);
        versions.push(next);
        if result.is_err() {
            return (versions, number - 1);
        }
    }
    (versions, 8)
}

/// Opens the store, which must be at the last acknowledged commit or the one that was under way.
pub fn recover(disk: &MemDisk, versions: &[Version], acknowledged: usize) -> Store {
    let store = open(disk).unwrap();
    let (tree, note) = store.latest();
    assert!(note.len() >= acknowledged, "commit {acknowledged} was lost");
    versions[note.len()].check_tree(&tree);
    store.audit().unwrap();
    store
}

#[test]
fn power_loss_at_every_write_keeps_every_acknowledged_commit() {
    for seed in 0..2 {
        let (disk, store) = new_store();
        let before = disk.writes();
        commit_until_failure(&store, seed);
        for writes in 0..=disk.writes() - before {
            for crash in 0..2 {
                let (disk, store) = new_store();
                disk.fail_after(Some(writes));
                let (versions, acknowledged) = commit_until_failure(&store, seed);
                disk.crash(writes * 2 + crash);
                let store = recover(&disk, &versions, acknowledged);

                let (tree, note) = store.latest();
                let next = Version { tree, ..versions[note.len()].clone() }.step(&mut random(writes), 20);
                store.commit(&next.tree, b"").unwrap();
                disk.crash(crash);
                recover(&disk, &[next], 0);
            }
        }
    }
}

#[test]
fn what_a_restart_has_shown_survives_a_later_power_loss() {
    for writes in 0..90 {
        let (disk, store) = new_store();
        disk.fail_after(Some(writes));
        let (versions, acknowledged) = commit_until_failure(&store, 0);
        drop(store);
        disk.fail_after(None);
        let shown = recover(&disk, &versions, acknowledged).latest().1.len();
        disk.crash(writes);
        recover(&disk, &versions, shown);
    }
}

#[test]
fn a_full_disk_retires_the_store_and_loses_nothing() {
    for capacity in (10_000..100_000).step_by(10_000) {
        let (disk, store) = new_store();
        disk.set_capacity(Some(capacity));
        let (versions, acknowledged) = commit_until_failure(&store, 1);
        assert!(acknowledged < 8);
        disk.set_capacity(None);
        assert!(matches!(store.commit(&store.empty(), b""), Err(Fault::Retired(_))));
        versions.iter().for_each(Version::check);
        versions[acknowledged].check_tree(&store.latest().0);
        drop(store);
        let store = recover(&disk, &versions, acknowledged);
        store.commit(&store.latest().0, b"").unwrap();
    }
}

#[test]
fn a_flipped_byte_is_a_fault_and_never_a_wrong_answer() {
    let random = &mut random(0);
    let (clean, store) = new_store();
    let version = Version::filled(&store, random, 0).churn(random, Range::Headers, 900).churn(
        random,
        Range::Entries,
        60,
    );
    store.commit(&version.tree, b"note").unwrap();
    for name in clean.list().unwrap() {
        let size = clean.read(&name).unwrap().len() as u64;
        for _ in 0..60 {
            let disk = clean.copy();
            assert!(disk.flip(&name, random.random_range(0..size)));
            let store = match open(&disk) {
                Err(Fault::Damaged(_)) if name == "manifest" => continue,
                other => other.unwrap(),
            };
            assert!(matches!(store.audit(), Err(Fault::Damaged(_))));
            let (tree, mut refused) = (store.latest().0, 0);
            for (range, items) in Range::ALL.into_iter().zip(&version.items) {
                for (key, value) in items {
                    match tree.get(range, key) {
                        Ok(found) => assert_eq!(found.unwrap(), value),
                        Err(_) => refused += 1,
                    }
                }
            }
            assert!(refused > 0);
            let everything = Limit { weight: u64::MAX, items: u64::MAX };
            let sweep = |range| {
                tree.rewrite(Extent::from(range, &[]), everything, || Ok(Resize { percent: 100 })).map(drop)
            };
            assert!(Range::ALL.into_iter().try_for_each(sweep).is_err());
            assert!(
                Range::ALL.into_iter().flat_map(|range| tree.items(range, &[])).any(|item| item.is_err())
            );
        }
    }
}

#[test]
fn a_missing_or_short_file_is_refused_and_nothing_else_is_touched() {
    let (clean, store) = new_store();
    commit_until_failure(&store, 0);
    for name in clean.list().unwrap() {
        let disk = clean.copy();
        let file = disk.open(&name).unwrap();
        file.truncate(file.size().unwrap() - 1).unwrap();
        assert!(matches!(open(&disk), Err(Fault::Damaged(_))));
        disk.remove(&name).unwrap();
        assert!(open(&disk).is_err());
        assert_eq!(disk.list().unwrap().len(), clean.list().unwrap().len() - 1);
    }
}

#[test]
fn a_folder_without_its_manifest_is_not_mistaken_for_an_empty_store() {
    let disk = MemDisk::new();
    assert!(!Store::exists(&disk).unwrap());
    assert!(is_disk_error(open(&disk), io::ErrorKind::NotFound));
    assert_eq!(disk.list().unwrap(), [""; 0]);
}

#[test]
fn a_copy_cut_short_does_not_open_and_a_finished_one_is_whole() {
    let (_, store) = new_store();
    let (versions, acknowledged) = commit_until_failure(&store, 2);
    for writes in 0.. {
        let copy = MemDisk::new();
        copy.fail_after(Some(writes));
        let finished = store.copy_to(Arc::new(copy.clone())).is_ok();
        copy.crash(writes);
        if finished || Store::exists(&copy).unwrap() {
            recover(&copy, &versions, acknowledged);
        }
        if finished {
            break;
        }
    }
}

#[test]
fn a_failed_or_abandoned_build_leaves_no_files() {
    for capacity in [Some(1 << 20), None] {
        let (disk, store) = new_store();
        disk.set_capacity(capacity);
        let mut builder = store.builder();
        let pushed = (0..20u8).try_for_each(|key| builder.push(Range::Entries, &[key], &vec![0; 1 << 20]));
        if capacity.is_some() {
            assert!(is_disk_error(pushed, io::ErrorKind::StorageFull));
            assert!(builder.finish().is_err());
        } else {
            assert!(disk.list().unwrap().len() > 1);
            drop(builder);
        }
        assert_eq!(disk.list().unwrap(), ["manifest"]);
    }
}

#[test]
fn a_real_folder_has_one_writer_and_any_number_of_readers() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(OsDisk::create_folder(folder.path().join("a/b")).unwrap());
    let store = Store::create(disk.clone()).unwrap();
    let version = Version::filled(&store, &mut random(0), 300);
    store.commit(&version.tree, b"first").unwrap();
    assert!(is_disk_error(Store::open(disk.clone()), io::ErrorKind::WouldBlock));

    let reader = Store::open_read_only(disk.clone()).unwrap();
    assert!(matches!(reader.commit(&reader.empty(), b""), Err(Fault::Misuse(_))));
    assert!(reader.builder().finish().is_err());
    store.commit(&store.empty(), b"second").unwrap();
    assert_eq!(disk.list().unwrap(), ["manifest"]);
    version.check_tree(&reader.latest().0);

    drop(store);
    assert!(is_disk_error(Store::create(disk.clone()), io::ErrorKind::AlreadyExists));
    assert!(is_disk_error(reader.copy_to(disk.clone()), io::ErrorKind::AlreadyExists));
    assert_eq!(Store::open(disk).unwrap().latest().1, b"second");
}
