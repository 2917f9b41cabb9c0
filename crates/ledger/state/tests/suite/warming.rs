//! The order in which a cold store's files are worth reading.

use std::sync::Arc;

use stepwise_state::{Disk, Range, Store};
use stepwise_types::Hash;

use crate::model::*;

#[test]
fn the_files_of_branches_and_headers_hold_every_header_and_no_entry() {
    let (disk, store) = new_store();
    assert!(store.branch_files().is_empty() && store.header_files().unwrap().is_empty());
    let mut keys = Vec::from_iter((0..4000u32).map(|index| Hash::of(&index.to_le_bytes()).0.to_vec()));
    keys.sort();
    let items = || keys.iter().map(|key| (key.clone(), Some(vec![7; 100]))).collect();
    let tree = store.empty().apply(Range::Headers, items()).unwrap().apply(Range::Entries, items()).unwrap();
    store.commit(&tree, &[]).unwrap();

    let first = [store.branch_files(), store.header_files().unwrap()].concat();
    let disk = disk.copy();
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".segment") && !first.contains(name))
    {
        let file = disk.open(name).unwrap();
        file.write_at(0, &vec![0; file.size().unwrap() as usize]).unwrap();
    }
    let (tree, _) = Store::open_read_only(Arc::new(disk)).unwrap().latest();
    assert!(tree.get_many(Range::Headers, &keys).unwrap().iter().all(Option::is_some));
    assert!(keys.iter().all(|key| tree.get(Range::Entries, key).is_err()));
}

#[test]
fn reading_ahead_reads_what_a_scan_under_the_prefix_does_unless_that_is_large() {
    let (disk, store) = new_store();
    let account = |index: u32| Hash::of(&index.to_le_bytes()).0;
    let entries = |index: u32| {
        (0..[2000, 150].get(index as usize).copied().unwrap_or(3u32)).map(move |entry| (index, entry))
    };
    let item = |(index, entry): (u32, u32)| {
        ([&account(index)[..], &entry.to_be_bytes()].concat(), Some(vec![7; 500]))
    };
    let mut items = Vec::from_iter((0..1000).flat_map(entries).map(item));
    items.sort();
    store.commit(&store.empty().apply(Range::Entries, items).unwrap(), &[]).unwrap();
    let bytes_of = |work: &dyn Fn(&stepwise_state::Tree)| {
        let disk = disk.copy();
        let (tree, before) =
            (Store::open_read_only(Arc::new(disk.clone())).unwrap().latest().0, disk.read_bytes());
        work(&tree);
        disk.read_bytes() - before
    };
    for index in [0, 1, 2, 3, 5000] {
        let key = account(index);
        let ahead = bytes_of(&|tree| _ = tree.read_ahead(&[&key[..6]], 200_000).unwrap());
        let scanned = bytes_of(&|tree| tree.scan_under(Range::Entries, &key, |_, _| true).unwrap());
        let expected = if index == 0 { 0..=200_000 } else { scanned..=scanned + 20_000 };
        assert!(
            expected.contains(&ahead) && (index != 0 || scanned > 1_000_000),
            "{index}: {ahead} beside {scanned}"
        );
    }
}
