//! Released formats. A change here forks the chain or strands a node's disk.

use std::sync::Arc;

use stepwise_state::{Disk, Fault, Importer, MemDisk, OsDisk, Range, Store, Tree};
use stepwise_types::{Hash, encode};

use crate::model::{Version, new_store, old_store, random};

fn put(tree: &Tree, range: Range, items: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Tree {
    let mut changes: Vec<_> = items.into_iter().map(|(key, value)| (key, Some(value))).collect();
    changes.sort();
    tree.apply(range, changes).unwrap()
}

fn sample(store: &Store) -> Tree {
    let account = |number: u32| Hash::of(&number.to_be_bytes()).0.to_vec();
    let headers = (0..12_000).map(|number| (account(number), vec![number as u8; 75]));
    let entries =
        (0..3000u32).map(|number| ([&account(number % 7)[..], &number.to_be_bytes()].concat(), vec![1; 30]));
    let tree = put(&put(&store.empty(), Range::Headers, headers), Range::Entries, entries);
    put(&tree, Range::System, [(b"code".to_vec(), vec![2; 40_000]), (b"code2".to_vec(), Vec::new())])
}

#[test]
fn roots_follow_the_documented_rules() {
    let (_, store) = new_store();
    assert_eq!(store.empty().root(Range::Headers), Hash::of(&[0]));

    // 1,024 bytes of keys and values are one page.
    let items = |length| [(b"a".to_vec(), b"x".to_vec()), (b"ab".to_vec(), vec![7; length])];
    let page = Hash::of_parts(&[&[0], &[0, 1, 1], b"ax", &[1, 1, 0xfc, 7], b"b", &[7; 1020]]);
    assert_eq!(put(&store.empty(), Range::Headers, items(1020)).root(Range::Headers), page);

    // One more byte splits it.
    let left = Hash::of_parts(&[&[0], &[0, 1, 1], b"ax"]);
    let right = Hash::of_parts(&[&[0], &[0, 2, 0xfd, 7], b"ab", &[7; 1021]]);
    let branch = Hash::of_parts(&[
        &[1],
        &[10, 0, 1],
        b"a",
        &[1, 2],
        &left.0,
        &[19, 0, 2],
        b"ab",
        &[1, 0xff, 7],
        &right.0,
    ]);
    let tree = put(&store.empty(), Range::Headers, items(1021));
    assert_eq!(tree.root(Range::Headers), branch);
    assert_eq!(tree.ledger_root(), Hash::of_parts(&[b"stepwise-ledger-v1", &branch.0, &Hash::of(&[0]).0]));
}

#[test]
fn roots_chunks_and_proofs_are_pinned() {
    let (_, store) = new_store();
    let tree = sample(&store);
    assert_eq!(
        tree.ledger_root().to_string(),
        "eebc3ca8474b0e7290f88d393c5efac808220cfa4736e2a18f3bf738dd9710bc"
    );
    assert_eq!(
        tree.root(Range::System).to_string(),
        "32983cf7221a2535eaa04baf19b99df120ad4b871503e0a8a00e9b3c207a07b0"
    );

    let ids = Importer::new(store.empty(), tree.roots()).wanted(3);
    let chunks: Vec<_> = ids.iter().map(|id| tree.chunk(id).unwrap()).collect();
    let (_, proof) = tree.prove(|view| view.get(Range::Headers, &Hash::of(&[0; 4]).0)).unwrap();
    assert_eq!(
        Hash::of(&encode(&(ids, chunks))).to_string(),
        "dc5e30f463aa46884f1f17d7fb6fac0abdbd7ae2b2d2752c543627e1a777a317"
    );
    assert_eq!(
        Hash::of(&encode(&proof)).to_string(),
        "4a8deb9a1e534e659c966cc080980ac804f0a796a651a397afcb04fea69d4bf7"
    );
}

#[test]
fn the_files_are_pinned() {
    assert_eq!(
        hash_of_files(old_store()),
        "0a8e20f0f997579a41073c09c7d89467acb6b8c0f36558e762a2be3c64905eac"
    );
    assert_eq!(
        hash_of_files(new_store()),
        "fd6e40bb9aec0aab1fc9e9accac0d25fe4e5d480e3a37745a488fd175b7efae7"
    );
}

fn hash_of_files((disk, store): (MemDisk, Store)) -> String {
    let tree = sample(&store);
    store.commit(&tree, b"").unwrap();
    let patched =
        put(&tree, Range::Headers, [(Hash::of(&[0; 4]).0.to_vec(), [&[0; 70][..], b"patch"].concat())]);
    store.commit(&patched, b"note").unwrap();
    let files: Vec<_> =
        disk.list().unwrap().into_iter().map(|name| (disk.read(&name).unwrap(), name)).collect();
    Hash::of(&encode(&files)).to_string()
}

/// Version 0.1.0 wrote the folder.
#[test]
fn a_folder_of_format_1_opens_and_goes_on() {
    let released = OsDisk::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/suite/format-1"));
    let disk = Arc::new(MemDisk::new());
    for name in released.list().unwrap() {
        disk.replace(&name, &released.read(&name).unwrap()).unwrap();
    }
    assert_eq!(disk.read("manifest").unwrap()[14], 1);
    let (tree, note) = Store::open_read_only(disk.clone()).unwrap().latest();
    assert_eq!(
        tree.ledger_root().to_string(),
        "b6b0a0c078eca3adb219b5e9618ddc5f3422faea4bb03149bb738c67865a2a99"
    );
    assert_eq!(note, [0; 8]);

    let read = |range| {
        tree.items(range, &[]).map(Result::unwrap).map(|(key, value)| (key, value.to_vec())).collect()
    };
    let mut version = Version { items: Range::ALL.map(read), tree };
    let random = &mut random(0);
    for _ in 0..10 {
        let store = Store::open(disk.clone()).unwrap();
        store.audit().unwrap();
        version.tree = store.latest().0;
        version.check();
        version = version.tidy().nudge(random, Range::Headers).nudge(random, Range::Entries);
        store.commit(&version.tree, b"").unwrap();
    }
}

#[test]
fn a_later_format_is_refused_and_not_taken_for_damage() {
    let disk = MemDisk::new();
    let body = b"stepwise-state\x06\x00";
    disk.replace("manifest", &[&body[..], &Hash::of(body).0].concat()).unwrap();
    let Err(fault @ Fault::Disk(_)) = Store::open(Arc::new(disk)) else {
        panic!("the format was not refused")
    };
    assert!(fault.to_string().contains("format 6"));
}

#[test]
fn cells_join_the_root_and_the_manifest_only_while_there_are_some() {
    add_and_clear_cells(old_store(), [4, 3]);
    add_and_clear_cells(new_store(), [5, 5]);
}

fn add_and_clear_cells((disk, store): (MemDisk, Store), [with, without]: [u8; 2]) {
    let plain = sample(&store);
    let tree = put(&plain, Range::Cells, [(vec![1], vec![2])]);
    let [headers, entries, _, cells] = tree.roots();
    let rest = Hash::of_parts(&[b"stepwise-cells-v1", &entries.0, &cells.0]);
    assert_eq!(tree.ledger_root(), Hash::of_parts(&[b"stepwise-ledger-v1", &headers.0, &rest.0]));
    for (tree, format) in [(tree.clone(), with), (tree.cleared(Range::Cells), without)] {
        store.commit_unsynced(&tree, b"").unwrap();
        assert_eq!(Store::open_read_only(Arc::new(disk.clone())).unwrap().latest().0.roots(), tree.roots());
        store.checkpoint().unwrap();
        assert_eq!(disk.read("manifest").unwrap()[14], format);
        assert_eq!(Store::open_read_only(Arc::new(disk.clone())).unwrap().latest().0.roots(), tree.roots());
    }
    assert_eq!(store.latest().0.ledger_root(), plain.ledger_root());
}
