//! Excerpts: taken from one fork, written ahead of the commits, and laid over another.

use std::{collections::BTreeSet, sync::Arc};

use rand::RngExt;
use stepwise_state::{Difference, Disk, MemDisk, Range, Spans, Store, Tree};

use crate::model::*;

pub fn spans(random: &mut Random) -> Spans {
    let mut ends = [key(random), key(random)];
    ends.sort();
    let from = if random.random() { &ends[0][..] } else { &[] };
    let hole = key(random);
    Spans::between(from, random.random_bool(0.7).then_some(&ends[1]))
        .without(&Spans::under([&hole[..random.random_range(1..=hole.len())]]))
}

#[test]
fn an_excerpt_gives_any_tree_its_items_and_needs_none_of_the_files_that_it_came_from() {
    for seed in 0..60 {
        let (random, (disk, store)) = (&mut random(seed), new_store());
        let base = Version::filled(&store, random, 300);
        store.commit(&base.tree, &[]).unwrap();
        let fork = (0..4).fold(base.clone(), |fork, _| fork.step(random, 40));
        let wanted = Range::ALL.map(|_| spans(random));
        let excerpt = fork.tree.excerpt(wanted.clone()).unwrap();
        let mut spool = store.spool().unwrap();
        spool.write(&excerpt, 0).unwrap();
        spool.sync().unwrap();

        let take = |onto: &Version, spans: &[Spans; Range::ALL.len()]| {
            let mut items = onto.items.clone();
            for ((items, taken), spans) in items.iter_mut().zip(&fork.items).zip(spans) {
                items.retain(|key, _| !spans.contains(key));
                items.extend(taken.clone().into_iter().filter(|(key, _)| spans.contains(key)));
            }
            Version { tree: onto.tree.overlaid(&excerpt).unwrap(), items }
        };
        // What it leaves out is unchanged.
        take(&base, &wanted).check();

        let other = Version::filled(&store, random, 100);
        store.commit(&other.tree, &[]).unwrap();
        let mixed = take(&other, &excerpt.spans);
        store.commit(&mixed.tree, &[]).unwrap();
        disk.crash(seed);
        let store = Store::open(Arc::new(disk)).unwrap();
        store.audit().unwrap();
        mixed.check_tree(&store.latest().0);
    }
}

#[test]
fn spooled_files_stay_while_they_are_held_and_go_afterwards() {
    let (random, (disk, store)) = (&mut random(1), new_store());
    let fork = Version::filled(&store, random, 300);
    let excerpt = fork.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
    drop(fork);
    let mut spool = store.spool().unwrap();
    let (bytes, _) = spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    let adopted = store.empty().overlaid(&excerpt).unwrap();
    drop((spool, excerpt));

    store.commit(&store.empty(), &[]).unwrap();
    assert_eq!((store.disk_bytes(), store.live_bytes()), (bytes, 0));
    drop(adopted);
    store.commit(&store.empty(), &[]).unwrap();
    assert_eq!(disk.list().unwrap(), ["manifest"]);
}

/// A store, and a tree for it whose records are all staged.
fn staged() -> (MemDisk, Store, Tree) {
    let (random, (disk, store)) = (&mut random(1), new_store());
    let all = Range::ALL.map(|_| Spans::between(&[], None));
    let excerpt = Version::filled(&store, random, 300).tree.excerpt(all).unwrap();
    let mut spool = store.spool().unwrap();
    spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    let adopted = store.empty().overlaid(&excerpt).unwrap();
    (disk, store, adopted)
}

/// What a check finds, if a staged page changes unseen before its commit or after it.
fn check_after_a_flip(is_before: bool) -> stepwise_state::Result<()> {
    let (disk, store, adopted) = staged();
    let flip = || assert!(disk.flip("0000000010.segment", 20));
    is_before.then(flip);
    // It would be right to refuse this commit.
    let _ = store.commit(&adopted, &[]);
    (!is_before).then(flip);
    Store::open_read_only(Arc::new(disk)).unwrap().latest().0.check(&|_| ())
}

#[test]
fn a_fault_from_an_unseen_flip_in_a_staged_file_is_no_damage_to_the_state() {
    let (disk, store, adopted) = staged();
    assert!(!store.has_lost_staged_file());
    for name in disk.list().unwrap().iter().filter(|name| *name != "manifest") {
        disk.flip(name, disk.open(name).unwrap().size().unwrap() / 2);
    }
    assert!(matches!(store.commit(&adopted, &[]), Err(stepwise_state::Fault::Unstaged(_))));
    assert!(store.has_lost_staged_file());
    Store::open_read_only(Arc::new(disk)).unwrap().audit().unwrap();
}

#[test]
fn a_bit_that_flips_unseen_in_a_staged_file_does_not_reach_the_state() {
    check_after_a_flip(true).unwrap();
}

#[test]
fn a_bit_that_flips_just_after_a_commit_is_found_as_damage() {
    let fault = check_after_a_flip(false).unwrap_err();
    assert!(matches!(fault, stepwise_state::Fault::Damaged { .. }), "{fault}");
}

#[test]
fn a_checkpoint_reads_each_staged_byte_once() {
    let (disk, store, adopted) = staged();
    store.commit_unsynced(&adopted, &[]).unwrap();
    let before = disk.read_bytes();
    (0..2).for_each(|_| store.checkpoint().unwrap());
    assert_eq!(disk.read_bytes() - before, store.disk_bytes());
}

#[test]
fn a_spooled_file_that_is_written_to_is_lost_only_if_its_bytes_change() {
    for (flipped, appended, is_lost) in [(0, 0, false), (1, 0, true), (0, 1, true)] {
        let (random, (disk, store)) = (&mut random(1), new_store());
        let mut spool = store.spool().unwrap();
        let mut write = || {
            let fork = Version::filled(&store, random, 30);
            let excerpt = fork.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
            spool.write(&excerpt, 0).unwrap().1
        };
        // The second is appended to the files of the first.
        let seals = [write(), write()];
        for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
            let (file, mut last) = (disk.open(name).unwrap(), [0]);
            let offset = file.size().unwrap() - 1;
            file.read_at(offset, &mut last).unwrap();
            file.write_at(offset + appended, &[last[0] ^ flipped]).unwrap();
        }
        assert!(seals.iter().all(|seal| seal.check().is_err() == is_lost));
        assert_eq!((spool.check().is_err(), store.has_lost_staged_file()), (is_lost, is_lost));
    }
}

#[test]
fn differences_in_spans_are_those_of_the_models() {
    for seed in 0..100 {
        let (random, (_, store)) = (&mut random(seed), new_store());
        let ours = Version::filled(&store, random, 300);
        let theirs = (0..3).fold(ours.clone(), |fork, _| fork.step(random, 40));
        for range in Range::ALL {
            let (spans, sides) = (spans(random), [&ours, &theirs].map(|it| &it.items[range as usize]));
            let keys = BTreeSet::from_iter(sides.iter().flat_map(|items| items.keys()));
            let expected = keys.into_iter().filter(|key| spans.contains(key)).filter_map(|key| {
                let [ours, theirs] = sides.map(|items| items.get(key).cloned().map(Into::into));
                (ours != theirs).then(|| Difference { key: key.clone(), ours, theirs })
            });
            assert_eq!(
                ours.tree.differences_in(&theirs.tree, range, &spans).unwrap(),
                Vec::from_iter(expected)
            );
        }
    }
}
