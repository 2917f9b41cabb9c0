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
