//! Commits that wait for no sync. A kill loses none of them, and a power cut none before the last checkpoint.

use crate::{
    faults::{commit_each, recover},
    model::{Version, new_store, old_store, random},
};
use stepwise_state::{Disk, MemDisk, Range};
use stepwise_types::Hash;

/// Every third commit is followed by a checkpoint.
const EVERY: usize = 3;

/// Gives `check` what a failure at each write leaves: the disk, the versions tried, and how many were acknowledged.
fn fail_at_every_write(check: impl Fn(u64, &MemDisk, &[Version], usize)) {
    for writes in 0.. {
        let (disk, store) = new_store();
        disk.fail_after(Some(writes));
        let (versions, acknowledged) = commit_each(&store, 0, |tree, note| {
            store.commit_unsynced(tree, note)?;
            if note.len() % EVERY == 0 { store.checkpoint() } else { Ok(()) }
        });
        drop(store);
        disk.fail_after(None);
        let latest = disk.read("manifest.latest");
        check(writes, &disk, &versions, acknowledged);
        if acknowledged == versions.len() - 1 {
            return assert!(latest.unwrap().starts_with(b"stepwise-latest-v2"));
        }
    }
}

#[test]
fn power_loss_at_every_write_leaves_a_whole_commit_no_older_than_the_last_checkpoint() {
    let lost = std::cell::Cell::new(0);
    fail_at_every_write(|writes, disk, versions, acknowledged| {
        disk.crash(writes);
        let kept = recover(disk, versions, acknowledged / EVERY * EVERY).latest().1.len();
        lost.set(lost.get() + acknowledged.saturating_sub(kept));
    });
    assert!(lost.get() > 0, "every commit was synced");
}

#[test]
fn a_kill_loses_no_commit_and_what_the_restart_has_shown_survives_a_power_loss() {
    fail_at_every_write(|writes, disk, versions, acknowledged| {
        let shown = recover(disk, versions, acknowledged).latest().1.len();
        disk.crash(writes);
        recover(disk, versions, shown);
    });
}

#[test]
fn a_power_loss_does_not_bring_back_a_commit_whose_staged_segment_has_been_removed() {
    let (disk, store) = new_store();
    let (empty, staged) = (Version::empty(&store), Version::filled(&store, &mut random(0), 300));
    let mut beside = store.beside().unwrap();
    beside.write(&staged.tree).unwrap();
    // One checkpoint syncs the staged segments, and the next does not name them.
    store.commit(&staged.tree, &[]).unwrap();
    store.commit(&empty.tree, &[]).unwrap();
    store.commit_unsynced(&staged.tree, &[0]).unwrap();
    let outdated = disk.read("manifest.latest").unwrap();
    drop((beside, staged));
    for note in [&[0; 2][..], &[0; 3]] {
        store.commit_unsynced(&empty.tree, note).unwrap();
    }
    drop(store);
    // The removals have reached the device, and the last two manifests have not.
    disk.replace("manifest.latest", &outdated).unwrap();
    recover(&disk, &[empty], 0);
}

#[test]
fn the_file_of_the_latest_commit_is_pinned() {
    for ((disk, store), pinned) in [
        (old_store(), "f069d6c0c1f4321bd40b1d534d98ccdbd21570174adc78e4e04a249bf9e730e4"),
        (new_store(), "be84230ebf7c64d24dea4509674522daea2a59cc4d9ea7c308c2ecf8eeff80cc"),
    ] {
        let tree = store.latest().0.apply(Range::Headers, vec![(vec![1], Some(vec![2]))]).unwrap();
        store.commit_unsynced(&tree, b"note").unwrap();
        assert_eq!(Hash::of(&disk.read("manifest.latest").unwrap()).to_string(), pinned);
    }
}
