//! The simulated disk must be as cruel as a real one, or the crash tests prove nothing.

use std::collections::BTreeSet;

use stepwise_state::{Disk, MemDisk};

fn after_crashes(prepare: impl Fn(&MemDisk)) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |seed| {
        let disk = MemDisk::new();
        prepare(&disk);
        disk.crash(seed);
        disk.read("file").ok()
    };
    (0..100).map(outcome).collect()
}

#[test]
fn unsynced_bytes_are_lost_kept_or_torn_and_synced_ones_stay() {
    let outcomes = after_crashes(|disk| {
        disk.replace("file", &[1; 100]).unwrap();
        disk.open("file").unwrap().write_at(100, &[2; 2000]).unwrap();
    });
    assert!(outcomes.iter().all(|bytes| bytes.as_ref().unwrap().starts_with(&[1; 100])));
    assert!(outcomes.contains(&Some(vec![1; 100])));
    assert!(outcomes.contains(&Some([&[1; 100][..], &[2; 2000]].concat())));
    assert!(outcomes.iter().flatten().any(|bytes| bytes.contains(&0) && bytes.ends_with(&[2])));
}

#[test]
fn a_name_is_durable_only_once_the_folder_is_synced() {
    let outcomes = after_crashes(|disk| disk.create("file").unwrap().sync().unwrap());
    assert_eq!(outcomes, [None, Some(Vec::new())].into());
}

#[test]
fn a_crash_ends_old_handles_and_frees_the_lock() {
    let disk = MemDisk::new();
    let (file, _lock) = (disk.create("file").unwrap(), disk.lock().unwrap());
    assert!(disk.lock().is_err());
    disk.crash(0);
    assert!(file.write_at(0, b"late").is_err());
    assert!(disk.lock().is_ok());
}

#[test]
fn bytes_whose_sync_failed_stay_readable_and_are_saved_only_by_writing_them_again() {
    let outcomes = after_crashes(|disk| {
        disk.replace("file", &[1; 4]).unwrap();
        let file = disk.open("file").unwrap();
        file.write_at(2, &[2; 6]).unwrap();
        disk.fail_after(Some(0));
        assert!(file.sync().is_err());
        disk.fail_after(None);
        file.write_at(5, &[2]).unwrap();
        file.sync().unwrap();
        assert_eq!(disk.read("file").unwrap(), [1, 1, 2, 2, 2, 2, 2, 2]);
    });
    assert_eq!(outcomes, [Some(vec![1, 1, 1, 1, 0, 2, 0, 0])].into());
}
