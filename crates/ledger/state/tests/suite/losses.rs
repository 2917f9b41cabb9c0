//! Staged work is a cache: damage to it costs only that work, once, and a commit takes its room.

use crate::model::*;
use std::sync::Arc;
use stepwise_state::{Disk, Excerpt, Fault, MemDisk, Range, SavedExcerpt, Spans, Store};

/// Writes a tree's worth of items with a spool of its own, so that it shares no file with another.
fn stage(store: &Store, seed: u64) -> SavedExcerpt {
    let tree = Version::filled(store, &mut random(seed), 300).tree;
    let excerpt = tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
    let mut spool = store.spool().unwrap();
    let (_, seal) = spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    SavedExcerpt { excerpt, seal, base: None }
}

/// A store that has saved two excerpts, the first of them, and its files.
fn saved() -> (MemDisk, Store, Excerpt, Vec<String>) {
    let (disk, store) = new_store();
    let first = stage(&store, 1);
    let (excerpt, files) = (first.excerpt.clone(), store.staged_files());
    store.save(vec![first, stage(&store, 2)], b"note".to_vec()).unwrap();
    (disk, store, excerpt, files)
}

/// Which of them a start after a power cut takes up. The state must be sound.
fn resumed(disk: &MemDisk) -> Vec<bool> {
    disk.crash(1);
    let store = Store::open(Arc::new(disk.clone())).unwrap();
    store.audit().unwrap();
    store.saved().excerpts.iter().map(Option::is_some).collect()
}

#[test]
fn work_in_a_damaged_file_is_not_taken_up_again_whoever_found_the_damage() {
    let damages: [fn(&MemDisk, &str); 2] =
        [|disk, name| assert!(disk.flip(name, 20)), |disk, name| disk.lose_sector(name, 20).unwrap()];
    for (damage, file) in damages.into_iter().flat_map(|it| (0..saved().3.len()).map(move |file| (it, file)))
    {
        for finder in ["fork", "commit", "checkpoint"] {
            let (disk, store, excerpt, files) = saved();
            let adopted = store.empty().overlaid(&excerpt).unwrap();
            if finder != "fork" {
                store.commit_unsynced(&adopted, &[]).unwrap();
            }
            damage(&disk, &files[file]);
            let found = if finder == "checkpoint" { store.checkpoint() } else { adopted.check(&|_| ()) };
            assert!(
                matches!(&found, Err(Fault::Unstaged(name)) if *name == files[file]),
                "{finder}: {found:?}"
            );
            assert_eq!([resumed(&disk), resumed(&disk)], [[false, true]; 2], "{finder}, {}", files[file]);
        }
    }
}

#[test]
fn a_flip_in_the_part_of_a_file_that_is_not_adopted_yet_does_not_reach_the_state() {
    for restarts in [false, true] {
        let (disk, mut store, mut excerpt, files) = saved();
        let low = excerpt.tree.nth(Range::Entries, 100).unwrap().unwrap().0;
        store
            .commit(&store.empty().overlaid(&excerpt.within(&Spans::between(&[], Some(&low)))).unwrap(), &[])
            .unwrap();
        if restarts {
            store
                .save(Vec::from_iter(store.saved().excerpts.into_iter().flatten()), b"note".to_vec())
                .unwrap();
            disk.crash(1);
            store = Store::open(Arc::new(disk.clone())).unwrap();
            excerpt = store.saved().excerpts[0].clone().unwrap().excerpt;
        }
        let all = store.latest().0.overlaid(&excerpt).unwrap();
        // A byte that the state has the file of, and does not use.
        let staged = store.staged_files();
        let harms_nothing = |name: &&String| {
            let (copy, last) = (disk.copy(), disk.open(name).unwrap().size().unwrap() - 1);
            let is_harmless =
                copy.flip(name, last) && Store::open_read_only(Arc::new(copy)).unwrap().audit().is_ok();
            is_harmless && disk.flip(name, last)
        };
        assert!(files.iter().filter(|it| !staged.contains(it)).filter(harms_nothing).count() > 0);
        assert!(matches!(store.commit(&all, &[]), Err(Fault::Unstaged(_))));
        assert_eq!(resumed(&disk), [false, true]);
    }
}

#[test]
fn damage_to_the_state_is_called_so_beside_a_lost_staged_file() {
    let (disk, store) = new_store();
    store.commit(&Version::filled(&store, &mut random(3), 300).tree, &[]).unwrap();
    let (own, staged) = (disk.list().unwrap(), stage(&store, 1));
    for name in disk.list().unwrap().iter().filter(|it| it.ends_with(".segment")) {
        assert!(disk.flip(name, 20));
    }
    assert!(own.len() > 1 && matches!(staged.excerpt.tree.check(&|_| ()), Err(Fault::Unstaged(_))));
    assert!(matches!(store.audit(), Err(Fault::Damaged(_))));
}

#[test]
fn a_start_writes_adopted_work_over_itself_only_if_that_was_not_saved() {
    for is_saved in [false, true] {
        let (disk, store) = new_store();
        let (staged, files) = (stage(&store, 1), store.staged_files());
        store.save(Vec::from_iter(is_saved.then(|| staged.clone())), b"note".to_vec()).unwrap();
        store.commit_unsynced(&store.empty().overlaid(&staged.excerpt).unwrap(), b"block").unwrap();
        drop((store, staged));
        let versions = || Vec::from_iter(files.iter().map(|it| disk.open(it).unwrap().version().unwrap()));
        let before = versions();
        drop(Store::open(Arc::new(disk.clone())).unwrap());
        assert!(!files.is_empty() && (versions() == before) == is_saved);

        disk.crash(1);
        let store = Store::open(Arc::new(disk)).unwrap();
        assert_eq!(store.latest().1, b"block");
        store.audit().unwrap();
    }
}

#[test]
fn work_whose_bytes_a_checkpoint_failed_to_sync_is_not_saved() {
    let (disk, store) = new_store();
    let staged = stage(&store, 1);
    store.commit_unsynced(&store.empty().overlaid(&staged.excerpt).unwrap(), b"block").unwrap();
    disk.fail_after(Some(0));
    assert!(store.checkpoint().is_err());
    disk.fail_after(None);
    assert!(store.save(vec![staged], b"note".to_vec()).is_err());

    drop(store);
    drop(Store::open(Arc::new(disk.clone())).unwrap());
    assert!(resumed(&disk).is_empty());
}

/// Its node restarts, and runs the blocks since the last checkpoint again.
#[test]
#[should_panic(expected = "known issue: rotten-staged-bit-halts-again")]
fn known_issue_a_store_goes_on_after_damage_to_staged_work_that_a_commit_has_adopted() {
    let (disk, store, excerpt, files) = saved();
    store.commit_unsynced(&store.empty().overlaid(&excerpt).unwrap(), &[]).unwrap();
    assert!(disk.flip(&files[0], 20) && store.checkpoint().is_err());
    assert!(store.commit(&store.empty(), &[]).is_ok(), "known issue: rotten-staged-bit-halts-again");
}

#[test]
fn the_record_of_a_loss_goes_with_its_file() {
    let (disk, store, excerpt, files) = saved();
    assert!(disk.flip(&files[0], 20) && excerpt.tree.check(&|_| ()).is_err());
    drop(excerpt);
    store.forget_saved().unwrap();
    store.commit(&store.empty(), &[]).unwrap();
    assert_eq!(disk.list().unwrap(), ["manifest"]);
}

#[test]
fn a_commit_that_lacks_room_takes_it_from_the_latest_staged_work_and_keeps_what_it_adopts() {
    let (disk, store, first, _) = saved();
    let later = store.saved().excerpts[1].clone().unwrap();
    let item = (vec![7; 40], Some(vec![7; 2000]));
    let tree = store.empty().overlaid(&first).unwrap().apply(Range::Entries, vec![item]).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    store.commit(&tree, &[]).unwrap();
    assert!(later.seal.check().is_err());
    assert_eq!(resumed(&disk), [true, false]);
}

#[test]
fn a_commit_that_has_room_takes_none() {
    let (disk, store, ..) = saved();
    disk.set_capacity(Some(disk.used_bytes() + (32 << 20)));
    store.commit(&Version::filled(&store, &mut random(3), 300).tree, &[]).unwrap();
    assert_eq!(resumed(&disk), [true, true]);
}

#[test]
fn a_start_on_a_full_disk_frees_staged_files_that_were_never_saved() {
    let (disk, store) = new_store();
    store.commit_unsynced(&Version::filled(&store, &mut random(3), 300).tree, b"block").unwrap();
    let (before, _staged) = (disk.used_bytes(), stage(&store, 1));
    let disk = disk.copy();
    disk.set_capacity(Some(disk.used_bytes()));
    Store::discard_saved(Arc::new(disk.clone())).unwrap();
    assert!(disk.used_bytes() <= before);
    assert_eq!(Store::open(Arc::new(disk)).unwrap().latest().1, b"block");
}
