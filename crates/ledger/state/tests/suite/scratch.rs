//! What the offline tools build on: shared files, predicted pages, and pages that are made apart.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use proptest::prelude::*;
use stepwise_state::{
    Batch, Disk, DiskFile, DiskLock, Importer, MemDisk, OsDisk, Pages, Predictor, Range, RootBuilder,
    Scratch, Store, Tree, Writing,
};
use stepwise_types::Hash;

fn filled(disk: Arc<dyn Disk>, range: Range, count: u32, value_bytes: usize) -> Store {
    let store = Store::create(disk).unwrap();
    let mut changes = Vec::from_iter(
        (0..count).map(|n| (Hash::of(&n.to_be_bytes()).0.to_vec(), Some(vec![n as u8; value_bytes]))),
    );
    changes.sort();
    store.commit(&store.empty().apply_bulk(range, changes).unwrap(), &[]).unwrap();
    store
}

fn all(tree: &Tree, range: Range) -> Vec<(Vec<u8>, Vec<u8>)> {
    tree.items(range, &[]).map(|item| item.map(|(key, value)| (key, value.to_vec())).unwrap()).collect()
}

fn room(disk: &dyn Disk) -> u64 {
    disk.list().unwrap().iter().map(|name| disk.open_read_only(name).unwrap().size().unwrap()).sum()
}

/// A tree with every byte of its values changed.
struct Inverted(Tree);

impl Predictor for Inverted {
    fn items(&self, range: Range, from: &[u8], count: usize) -> io::Result<Batch> {
        let mut items = Batch::default();
        for (key, value) in self.0.batch(range, from, None, count).unwrap().iter() {
            items.push(key, &Vec::from_iter(value.iter().map(|byte| !byte)));
        }
        Ok(items)
    }
}

#[test]
fn a_scratch_store_gives_back_what_was_written_and_keeps_only_what_was_not_predicted() {
    for (range, writing, every) in [
        (Range::Headers, Writing::Least, 97),
        (Range::Entries, Writing::LikeNode, 97),
        (Range::Entries, Writing::Least, 3),
    ] {
        let (base, folder) = (filled(Arc::new(MemDisk::new()), range, 20_000, 100), Arc::new(MemDisk::new()));
        let scratch = Scratch::new(folder.clone(), Some(&base), writing).unwrap();
        scratch.predict_by(Arc::new(Inverted(base.latest().0))).unwrap();
        let predicted = Inverted(base.latest().0).items(range, &[], usize::MAX).unwrap();
        let changes =
            Vec::from_iter(predicted.iter().enumerate().flat_map(|(index, (key, value))| {
                match index % every {
                    0 => vec![(key.to_vec(), None)],
                    1 => vec![(key.to_vec(), Some(key.repeat(4))), ([key, b"+"].concat(), Some(vec![1]))],
                    _ => vec![(key.to_vec(), Some(value.to_vec()))],
                }
            }));
        let written = Vec::from_iter(changes.iter().cloned().filter_map(|(key, value)| Some((key, value?))));
        scratch.store.commit(&scratch.store.latest().0.apply_bulk(range, changes).unwrap(), &[]).unwrap();
        scratch.pack(0).unwrap();
        scratch.store.audit().unwrap();
        assert!(all(&scratch.store.latest().0, range) == written);
        assert_eq!(
            room(&*folder) < base.disk_bytes() / 7,
            every > 3,
            "{} of {}",
            room(&*folder),
            base.disk_bytes()
        );
        base.audit().unwrap();
    }
}

/// The same, which counts its predictions.
struct Counted(Inverted, AtomicUsize);

impl Predictor for Counted {
    fn items(&self, range: Range, from: &[u8], count: usize) -> io::Result<Batch> {
        self.1.fetch_add(1, Relaxed);
        self.0.items(range, from, count)
    }
}

#[test]
fn a_scratch_store_predicts_no_packed_page_again_to_commit_it() {
    let base = filled(Arc::new(MemDisk::new()), Range::Headers, 5000, 100);
    let scratch = Scratch::new(Arc::new(MemDisk::new()), Some(&base), Writing::LikeNode).unwrap();
    let predictor = Arc::new(Counted(Inverted(base.latest().0), AtomicUsize::new(0)));
    scratch.predict_by(predictor.clone()).unwrap();
    let items = predictor.items(Range::Headers, &[], usize::MAX).unwrap();
    let (staged, mut beside) =
        (scratch.store.empty().insert_bulk(Range::Headers, &items).unwrap(), scratch.store.beside().unwrap());
    beside.write(&staged).unwrap();
    scratch.pack(0).unwrap();
    let before = predictor.1.load(Relaxed);
    scratch.store.commit(&staged, &[]).unwrap();
    assert_eq!(predictor.1.load(Relaxed), before);
    scratch.store.audit().unwrap();
    assert!(predictor.1.load(Relaxed) > before);
}

#[test]
fn a_scratch_store_predicts_a_page_once_for_reads_in_a_row() {
    let base = filled(Arc::new(MemDisk::new()), Range::Headers, 5000, 100);
    let scratch = Scratch::new(Arc::new(MemDisk::new()), None, Writing::Least).unwrap();
    let predictor = Arc::new(Counted(Inverted(base.latest().0), AtomicUsize::new(0)));
    scratch.predict_by(predictor.clone()).unwrap();
    let items = predictor.items(Range::Headers, &[], usize::MAX).unwrap();
    let tree = scratch.store.empty().insert_bulk(Range::Headers, &items).unwrap();
    scratch.store.commit(&tree, &[]).unwrap();
    let (stored, before) = (scratch.store.latest().0.detached().unwrap(), predictor.1.load(Relaxed));
    for (key, value) in items.iter() {
        assert_eq!(stored.get(Range::Headers, key).unwrap().as_deref(), Some(value));
    }
    let predictions = predictor.1.load(Relaxed) - before;
    assert!((1..items.len() / 10).contains(&predictions), "{predictions}");
}

#[test]
fn stores_that_share_a_snapshots_files_change_neither_it_nor_each_other() {
    let root = tempfile::tempdir().unwrap();
    let disk = |name: &str| Arc::new(OsDisk::create_folder(root.path().join(name)).unwrap());
    let sizes = |dir: &Path| {
        fs::read_dir(dir).unwrap().map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    drop(filled(disk("snapshot"), Range::Entries, 4_500, 16_000));
    let (snapshot, before) =
        (Store::open_read_only(disk("snapshot")).unwrap(), sizes(&root.path().join("snapshot")));
    assert_eq!(
        [&*disk("a") as &dyn Disk, &MemDisk::new()].map(|it| snapshot.room_to_share(it).unwrap()),
        [0, snapshot.disk_bytes()]
    );
    let stores = ["a", "b"].map(|name| {
        snapshot.share_with(disk(name)).unwrap();
        let store = Store::open(disk(name)).unwrap();
        assert_eq!(store.shared_bytes().unwrap(), snapshot.disk_bytes());
        let tree =
            store.latest().0.apply_bulk(Range::Entries, vec![(name.into(), Some(vec![7; 9000]))]).unwrap();
        store.commit(&tree, &[]).unwrap();
        store
    });

    // A copy over the links of a killed attempt must not write through them.
    snapshot.share_with(disk("c")).unwrap();
    disk("c").remove("manifest").unwrap();
    filled(Arc::new(MemDisk::new()), Range::Entries, 100, 100).copy_to(disk("c")).unwrap();
    assert_eq!(sizes(&root.path().join("snapshot")), before);
    stores.iter().chain([&snapshot]).for_each(|store| store.audit().unwrap());
}

proptest! {
    #[test]
    fn pages_that_are_made_apart_give_the_same_root(
        items in prop::collection::btree_map(prop::collection::vec(0..6u8, 1..6), prop_oneof![9 => 0..200usize, 1 => 900..1500usize], 0..400),
        lengths in prop::collection::vec(1..120usize, 1..5),
    ) {
        let changes = Vec::from_iter(items.iter().map(|(key, length)| (key.clone(), Some(vec![1; *length]))));
        let tree = Store::create(Arc::new(MemDisk::new())).unwrap().empty().apply(Range::Headers, changes).unwrap();
        let (mut builder, mut from) = (RootBuilder::new(), Vec::new());
        for length in lengths.iter().cycle() {
            let batch = tree.batch(Range::Headers, &from, None, *length).unwrap();
            prop_assert_eq!(batch.len(), items.range(from..).take(*length).count());
            if batch.is_empty() {
                break;
            }
            from = [batch.last_key(), &[0]].concat();
            builder.add(Pages::of(Range::Headers, batch).unwrap()).unwrap();
        }
        prop_assert_eq!(builder.finish(), tree.roots());
    }
}

/// A real folder on a device that is short of room.
struct Cramped(OsDisk);

impl Disk for Cramped {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open(name)
    }
    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_read_only(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn lock(&self) -> io::Result<DiskLock> {
        self.0.lock()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(200 << 20)
    }
}

#[test]
fn making_room_copies_no_file_that_another_folder_has_too() {
    let root = tempfile::tempdir().unwrap();
    let disk = |name: &str| OsDisk::create_folder(root.path().join(name)).unwrap();
    let store = Store::create(Arc::new(disk("snapshot"))).unwrap();
    for step in [1, 8] {
        let items =
            (0..4_500_u32).step_by(step).map(|it| (it.to_be_bytes().into(), Some(vec![step as u8; 16_000])));
        store.commit(&store.latest().0.apply_bulk(Range::Entries, items.collect()).unwrap(), &[]).unwrap();
    }
    drop(store);
    Store::open_read_only(Arc::new(disk("snapshot"))).unwrap().share_with(Arc::new(disk("node"))).unwrap();
    let store = Store::open(Arc::new(Cramped(disk("node")))).unwrap();
    let make_room = || {
        let tree = store.latest().0;
        let roots = tree.roots();
        Importer::new(tree, roots).make_room(&store, &[]).unwrap();
    };
    let bytes = store.disk_bytes();
    make_room();
    assert_eq!(store.shared_bytes().unwrap(), bytes);
    fs::remove_dir_all(root.path().join("snapshot")).unwrap();
    make_room();
    assert!(store.disk_bytes() < bytes);
}
