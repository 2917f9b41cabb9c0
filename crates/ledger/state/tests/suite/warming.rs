//! The order in which a cold store's files are worth reading.

use std::sync::Arc;

use stepwise_state::{Disk, Need, Range, Store, Tree};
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

#[test]
fn files_are_needed_in_order_whether_they_were_made_or_found() {
    let (disk, store) = new_store();
    let mut keys = Vec::from_iter((0..4000u32).map(|index| Hash::of(&index.to_le_bytes()).0.to_vec()));
    keys.sort();
    let filled = |tree: &stepwise_state::Tree, byte| {
        let items = || keys.iter().map(|key| (key.clone(), Some(vec![byte; 100]))).collect();
        tree.apply_bulk(Range::Headers, items()).unwrap().apply_bulk(Range::Entries, items()).unwrap()
    };
    let needs =
        |store: &Store| Vec::from_iter(store.needed_files().unwrap().iter().map(|it| (it.need, it.number)));
    let kinds = |store: &Store| Vec::from_iter(needs(store).chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0));
    store.commit(&filled(&store.empty(), 7), &[]).unwrap();
    assert_eq!(kinds(&store), [Need::Branches, Need::Headers, Need::Entries]);
    assert_eq!(needs(&Store::open_read_only(Arc::new(disk.copy())).unwrap()), needs(&store));

    let mut beside = store.beside().unwrap();
    beside.write(&filled(beside.tree(), 8)).unwrap();
    assert_eq!(
        kinds(&store),
        [Need::Branches, Need::Headers, Need::StagedHeaders, Need::Entries, Need::StagedEntries]
    );
}

#[test]
fn reading_an_earlier_commit_fills_no_cache() {
    let (disk, store) = new_store();
    let mut keys = Vec::from_iter((0..4000u32).map(|index| Hash::of(&index.to_le_bytes()).0.to_vec()));
    keys.sort();
    let trees = [1, 2, 3].map(|byte| {
        let items = keys.iter().map(|key| (key.clone(), Some(vec![byte; 100]))).collect();
        let tree = store.latest().0.apply(Range::Headers, items).unwrap();
        store.commit(&tree, &[]).unwrap();
        tree
    });
    let read_bytes = |tree: &stepwise_state::Tree| {
        let before = disk.read_bytes();
        assert!(tree.get_many(Range::Headers, &keys).unwrap().iter().all(Option::is_some));
        disk.read_bytes() - before
    };
    let [_, first, again, latest] = [2, 0, 0, 2].map(|index| read_bytes(&trees[index]));
    assert!(first > 400_000 && again == first && latest == 0, "{first}, {again}, {latest}");
}

/// A file's first bytes are dead ones only if a sweep is going through it.
#[test]
fn pages_that_calls_wrote_stay_cached_when_others_in_their_file_die() {
    let [by_calls, by_sweep] = [Tree::apply, Tree::apply_bulk].map(|apply| {
        let (key, (disk, store)) = (|index: u32| index.to_be_bytes().to_vec(), new_store());
        let items = (0..5000).map(|index| (key(index), Some(vec![7; 20_000]))).collect();
        let tree = apply(&store.empty(), Range::Entries, items).unwrap();
        store.commit(&tree, &[]).unwrap();
        let before = disk.uncached_bytes();
        let deleted = (0..5000).filter(|index| index % 5 > 0).map(|index| (key(index), None)).collect();
        store.commit(&tree.apply(Range::Entries, deleted).unwrap(), &[]).unwrap();
        disk.uncached_bytes() - before
    });
    assert!(by_calls < 1 << 20 && by_sweep > 40 << 20, "{by_calls} and {by_sweep}");
}

#[test]
fn pages_that_were_rewritten_in_any_order_are_scattered() {
    let (_, store) = new_store();
    let keys = Vec::from_iter((0..2000u32).map(|index| Hash::of(&index.to_le_bytes()).0.to_vec()));
    let write = |keys: &[Vec<u8>], byte| {
        let mut items = Vec::from_iter(keys.iter().map(|key| (key.clone(), Some(vec![byte; 9000]))));
        items.sort();
        store.commit(&store.latest().0.apply(Range::Entries, items).unwrap(), &[]).unwrap();
        store.latest().0
    };
    let percent =
        |tree: &Tree| 100 * tree.scattered_bytes(Range::Entries).unwrap() / tree.totals(Range::Entries).bytes;
    assert!(percent(&write(&keys, 1)) < 15);
    for keys in keys.chunks(100) {
        write(keys, 2);
    }
    assert!(percent(&store.latest().0) > 75);
}
