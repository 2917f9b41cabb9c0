//! A page that changes little stays on disk, and its parent holds the difference.

use std::sync::Arc;

use stepwise_state::{
    Disk, Excerpt, Extent, Fault, Limit, MemDisk, Range, Rewriter, Seal, Spans, Spool, Store, Verdict,
};

use crate::model::{Version, bytes, new_store, random};

/// 256 headers of 100 bytes, committed: 8 tiles under one branch record.
fn committed(store: &Store) -> Version {
    let headers = (0..=255).map(|key| (vec![key], Some(vec![key; 99]))).collect();
    let version = Version::empty(store).apply(Range::Headers, headers);
    store.commit(&version.tree, b"").unwrap();
    version
}

fn with_first_byte(version: &Version, key: u8, byte: u8) -> Version {
    version.apply(Range::Headers, vec![(vec![key], Some([&[byte][..], &[key; 98]].concat()))])
}

/// The file that holds the pages, and where the value of `key` starts in it.
fn place_of(disk: &MemDisk, key: u8) -> (String, u64) {
    let find = |name: String| {
        let start = disk.read(&name).unwrap().windows(100).position(|bytes| bytes == [key; 100])?;
        Some((name, start as u64 + 1))
    };
    disk.list().unwrap().into_iter().find_map(find).unwrap()
}

#[test]
fn small_changes_write_no_page_and_large_ones_do() {
    let (disk, store) = new_store();
    let mut version = committed(&store);
    let (pages, _) = place_of(&disk, 7);
    let size = || disk.read(&pages).unwrap().len();
    let before = size();
    for round in 0..40 {
        version = with_first_byte(&version, round * 5, !round);
        store.commit(&version.tree, b"").unwrap();
    }
    assert_eq!(size(), before);
    version = version.apply(Range::Headers, (0..8).map(|key| (vec![key], Some(vec![9; 99]))).collect());
    store.commit(&version.tree, b"").unwrap();
    assert!(size() > before);
    version.check();
    store.audit().unwrap();
}

#[test]
fn damage_under_a_patch_never_reaches_a_tree_without_that_patch() {
    let (disk, store) = new_store();
    committed(&store);
    drop(store);
    let store = Store::open(Arc::new(disk.clone())).unwrap();
    let old = store.latest().0;
    let value = [&[1][..], &[7; 98]].concat();
    let new = old.apply(Range::Headers, vec![(vec![7], Some(value))]).unwrap();
    store.commit(&new, b"").unwrap();

    // The new page does not use this byte, so its hash holds.
    let (name, offset) = place_of(&disk, 7);
    assert!(disk.flip(&name, offset));
    let reader = Store::open_read_only(Arc::new(disk)).unwrap();
    assert!(matches!(reader.latest().0.get(Range::Headers, &[7]), Err(Fault::Damaged(_))));
    assert!(matches!(reader.audit(), Err(Fault::Damaged(_))));
}

#[test]
fn a_patched_page_can_become_the_whole_range() {
    let (disk, store) = new_store();
    let patched = with_first_byte(&committed(&store), 7, 1);
    store.commit(&patched.tree, b"").unwrap();
    let alone = patched.apply(Range::Headers, (8..=255).map(|key| (vec![key], None)).collect());
    store.commit(&alone.tree, b"").unwrap();
    alone.check_tree(&Store::open_read_only(Arc::new(disk)).unwrap().latest().0);
    store.audit().unwrap();
}

#[test]
fn an_old_fork_keeps_its_patches_when_their_pages_are_gone() {
    let (disk, store) = new_store();
    let fork = committed(&store).nudge(&mut random(0), Range::Headers);
    store.commit(&store.empty(), b"").unwrap();
    assert_eq!(disk.list().unwrap(), ["manifest"]);
    store.commit(&fork.tree, b"").unwrap();
    fork.check_tree(&Store::open_read_only(Arc::new(disk)).unwrap().latest().0);
    store.audit().unwrap();
}

#[test]
fn a_patched_fork_can_follow_a_sibling_that_wrote_the_page() {
    let (_, store) = new_store();
    let parent = committed(&store);
    let sibling = parent.apply(Range::Headers, (0..8).map(|key| (vec![key], Some(vec![9; 90]))).collect());
    store.commit(&sibling.tree, b"").unwrap();
    let fork = with_first_byte(&parent, 7, 1);
    store.commit(&fork.tree, b"").unwrap();
    store.audit().unwrap();
    fork.check();
}

/// Replaces the values that do not start with a zero.
struct Convert;

impl Rewriter for Convert {
    type Note = ();
    type Error = Fault;

    fn item(&mut self, _: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<()>), Fault> {
        out.extend([0; 900]);
        Ok((1, if value[0] == 0 { Verdict::Keep } else { Verdict::Replace }))
    }
}

#[test]
fn a_page_that_a_patch_has_converted_keeps_no_old_file_after_a_sweep() {
    let (disk, store) = new_store();
    let mut builder = store.builder();
    (1..=255).for_each(|key| builder.push(Range::Headers, &[key], &[key; 900]).unwrap());
    store.commit(&builder.finish().unwrap(), b"").unwrap();
    let (old_file, _) = place_of(&disk, 7);
    let change = (vec![7], Some([&[0][..], &[7; 899]].concat()));
    store.commit(&store.latest().0.apply(Range::Headers, vec![change]).unwrap(), b"").unwrap();

    let everything = Limit { weight: u64::MAX, items: u64::MAX };
    let swept =
        store.latest().0.rewrite(Extent::from(Range::Headers, &[]), everything, || Ok(Convert)).unwrap();
    assert_eq!(swept.replaced, 254);
    store.commit(&swept.tree, b"").unwrap();
    assert!(!disk.list().unwrap().contains(&old_file));
    store.audit().unwrap();
}

/// Changes both ends of each value, and keeps its middle.
struct Rewrap;

impl Rewriter for Rewrap {
    type Note = ();
    type Error = Fault;

    fn item(&mut self, _: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<()>), Fault> {
        out.extend(rewrapped(value));
        Ok((1, Verdict::Replace))
    }
}

fn rewrapped(value: &[u8]) -> Vec<u8> {
    [b"new", &value[2.min(value.len())..], b"!"].concat()
}

fn bulky(store: &Store, seed: u64) -> Version {
    let random = &mut random(seed);
    let item = |index: usize| (bytes(random, 32), Some(bytes(random, [0, 20, 700, 1500, 3000][index % 5])));
    let changes = std::collections::BTreeMap::from_iter((0..2000).map(item));
    let version = Version::empty(store).apply(Range::Entries, changes.into_iter().collect());
    store.commit(&version.tree, &[]).unwrap();
    Version { tree: store.latest().0, ..version }
}

fn rewrap(mut version: Version) -> Version {
    let (all, everything) = (Extent::from(Range::Entries, &[]), Limit { weight: u64::MAX, items: u64::MAX });
    version.tree = version.tree.rewrite(all, everything, || Ok(Rewrap)).unwrap().tree;
    version.items[Range::Entries as usize].values_mut().for_each(|value| *value = rewrapped(value));
    version
}

fn whole(version: &Version) -> Excerpt {
    version.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap()
}

/// A new spool that has written and synced the `excerpt`, and its seal.
fn spooled(store: &Store, excerpt: &Excerpt) -> (Spool, Seal) {
    let mut spool = store.spool().unwrap();
    let (_, seal) = spool.write(excerpt, 0).unwrap();
    spool.sync().unwrap();
    (spool, seal)
}

/// Cuts the largest of these files in the middle, or overwrites it there.
fn damage_largest(disk: &MemDisk, names: &[String], is_cut: bool) {
    let files = names.iter().filter(|it| it.ends_with(".segment")).filter_map(|it| disk.open(it).ok());
    let file = files.max_by_key(|it| it.size().unwrap()).unwrap();
    let middle = file.size().unwrap() / 2;
    if is_cut { file.truncate(middle) } else { file.write_at(middle, &[0x55; 64]) }.unwrap();
}

#[test]
fn a_sweep_that_keeps_the_bulk_of_its_items_writes_little() {
    let (disk, store) = new_store();
    let mut version = bulky(&store, 1);
    let first = disk.used_bytes();
    for _ in 0..2 {
        version = rewrap(version);
        store.commit(&version.tree, &[]).unwrap();
        store.audit().unwrap();
        version.check_tree(&store.latest().0);
    }
    assert!(disk.list().unwrap().contains(&"0000000003.segment".to_owned()));
    assert!(disk.used_bytes() < first + first / 4);
    version = version.nudge(&mut random(2), Range::Entries);
    store.commit(&version.tree, &[]).unwrap();
    version.check_tree(&Store::open(Arc::new(disk.copy())).unwrap().latest().0);
}

#[test]
fn spooled_patches_keep_their_pages_though_the_commits_meanwhile_use_none() {
    let (disk, store) = new_store();
    let swept = rewrap(bulky(&store, 1));
    let excerpt = whole(&swept);
    let (mut spool, first) = (store.spool().unwrap(), disk.used_bytes());
    let (bytes, seal) = spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    assert!(bytes < first / 8);
    for _ in 0..2 {
        store.commit(&store.empty(), &[]).unwrap();
    }
    seal.check().unwrap();
    let before = disk.used_bytes();
    store.commit(&store.empty().overlaid(&excerpt).unwrap(), &[]).unwrap();
    assert!(disk.used_bytes() < before + first / 50);
    disk.crash(1);
    let store = Store::open(Arc::new(disk)).unwrap();
    store.audit().unwrap();
    swept.check_tree(&store.latest().0);
}

#[test]
fn no_commit_takes_back_pages_that_were_damaged_while_none_used_them() {
    for is_cut in [false, true] {
        let (disk, store) = new_store();
        let swept = rewrap(bulky(&store, 1));
        let former = disk.list().unwrap();
        let excerpt = whole(&swept);
        let (_spool, seal) = spooled(&store, &excerpt);
        let adopted = store.empty().overlaid(&excerpt).unwrap();
        store.commit(&store.empty(), &[]).unwrap();
        seal.check().unwrap();

        damage_largest(&disk, &former, is_cut);
        assert!(seal.check().is_err() && store.has_lost_staged_file());
        assert!(store.commit(&adopted, &[]).is_err());
        Store::open_read_only(Arc::new(disk)).unwrap().audit().unwrap();
    }
}

/// Spools patches for pages that a commit has just given up, and commits them. Gives what their seal said before that,
/// and the bytes that the commit added. A stager `holds` the commit that it converts, until it has a later one.
fn spool_after_the_pages_went(holds: bool) -> (stepwise_state::Result<()>, u64) {
    let (disk, store) = new_store();
    let swept = rewrap(bulky(&store, 1));
    let base = store.base(&store.latest().0).filter(|_| holds);
    let excerpt = whole(&swept);
    store.commit(&store.empty(), &[]).unwrap();
    let (_spool, seal) = spooled(&store, &excerpt);
    if base.is_some() {
        drop(base);
        store.commit(&store.empty(), &[]).unwrap();
    }
    let (checked, before) = (seal.check(), disk.used_bytes());
    store.commit(&store.empty().overlaid(&excerpt).unwrap(), &[]).unwrap();
    let added = disk.used_bytes().saturating_sub(before);
    disk.crash(1);
    let store = Store::open(Arc::new(disk)).unwrap();
    store.audit().unwrap();
    swept.check_tree(&store.latest().0);
    (checked, added)
}

#[test]
fn patches_that_were_spooled_after_their_pages_went_are_committed_whole() {
    assert!(spool_after_the_pages_went(false).1 > 1 << 20);
}

#[test]
fn a_stores_own_commit_spoils_nothing_that_is_staged() {
    let (checked, added) = spool_after_the_pages_went(true);
    assert!(checked.is_ok() && added < 1 << 14, "{checked:?}, and {added} bytes were copied");
}

/// A node commits one block while it runs the next, so a page can reach the disk in the middle of its edit.
#[test]
fn a_page_that_is_committed_during_its_edit_comes_out_right() {
    let (_, store) = new_store();
    let set = |key: u8, value: u8| (vec![key], Some(vec![value; 8]));
    for round in 0..200 {
        let parent = store.empty().apply(Range::Entries, vec![set(1, round), set(2, round)]).unwrap();
        std::thread::scope(|scope| {
            let commit = scope.spawn(|| store.commit(&parent, b"").unwrap());
            while !commit.is_finished() {
                let child = parent.apply(Range::Entries, vec![(vec![2], None)]).unwrap();
                let found = child.get_many(Range::Entries, &[[1], [2]]).unwrap();
                assert_eq!(found, [Some(vec![round; 8].into()), None]);
            }
        });
    }
}

#[test]
fn saved_work_is_lost_only_if_a_former_file_under_it_changed_while_the_store_was_closed() {
    for (is_saved_before, is_changed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, store) = new_store();
        let swept = rewrap(bulky(&store, 1));
        let former = disk.list().unwrap();
        let excerpt = whole(&swept);
        let (_spool, seal) = spooled(&store, &excerpt);
        let saved = stepwise_state::SavedExcerpt { excerpt, seal, base: None };
        let save = || store.save(vec![saved.clone()], b"note".to_vec()).unwrap();
        is_saved_before.then(save);
        store.commit(&store.empty(), &[]).unwrap();
        (!is_saved_before).then(save);
        disk.crash(1);
        is_changed.then(|| damage_largest(&disk, &former, false));
        assert_eq!(Store::open(Arc::new(disk)).unwrap().saved().excerpts[0].is_none(), is_changed);
    }
}

#[test]
fn a_former_file_that_changed_before_it_was_borrowed_is_not_taken_back() {
    let (disk, store) = new_store();
    let swept = rewrap(bulky(&store, 1));
    let (former, _base) = (disk.list().unwrap(), store.base(&store.latest().0));
    let excerpt = whole(&swept);
    store.commit(&store.empty(), &[]).unwrap();
    damage_largest(&disk, &former, false);
    assert!(store.spool().unwrap().write(&excerpt, 0).unwrap().1.check().is_err());
}
