//! Write sets, judged against the maps whose differences they claim to know.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, seq::IndexedRandom};
use stepwise_state::{Batch, Difference, MAX_VALUE_BYTES, Range, Spans, Store, Tree, WRITE_LOG_BYTES};

use crate::{model::*, spool::spans};

const STAGED_RANGES: [Range; 2] = [Range::Headers, Range::Entries];

fn differences([was, is]: [&Version; 2], range: Range, keys: &Spans) -> Vec<Difference> {
    let sides = [was, is].map(|it| &it.items[range as usize]);
    let all = BTreeSet::from_iter(sides.iter().flat_map(|it| it.keys()).filter(|key| keys.contains(key)));
    let difference = |key: &Vec<u8>| {
        let [ours, theirs] = sides.map(|it| it.get(key).cloned().map(Into::into));
        Difference { key: key.clone(), ours, theirs }
    };
    all.into_iter().map(difference).filter(|it| it.ours != it.theirs).collect()
}

/// `onto` with some of a rival's items, which a spool has written.
fn spliced(store: &Store, onto: &Version, rival: &Version, random: &mut Random) -> Version {
    let excerpt = rival.tree.excerpt(Range::ALL.map(|_| spans(random).and(&spans(random)))).unwrap();
    let (mut spool, mut items) = (store.spool().unwrap(), onto.items.clone());
    spool.write(&excerpt, 0).unwrap();
    spool.sync().unwrap();
    for ((items, taken), spans) in items.iter_mut().zip(&rival.items).zip(&excerpt.spans) {
        items.retain(|key, _| !spans.contains(key));
        items.extend(taken.clone().into_iter().filter(|(key, _)| spans.contains(key)));
    }
    Version { tree: onto.tree.overlaid(&excerpt).unwrap(), items }
}

/// An edit of any kind that a tree has.
fn edited(store: &Store, version: &Version, random: &mut Random) -> Version {
    let range = *STAGED_RANGES.choose(random).unwrap();
    let with_range = |tree: Tree, own: Items| {
        let mut items = version.items.clone();
        items[range as usize] = own;
        Version { tree, items }
    };
    match random.random_range(0..20) {
        0 | 1 => spliced(store, version, &version.churn(random, range, 20), random),
        2 => version.replace(random, range),
        3 => {
            let (mut batch, mut items, start) =
                (Batch::default(), version.items[range as usize].clone(), bytes(random, 3));
            for last in 0..5 {
                let (key, value) = ([&start[..], &[last]].concat(), value(random, range));
                batch.push(&key, &value);
                items.insert(key, value);
            }
            with_range(version.tree.insert_bulk(range, &batch).unwrap(), items)
        }
        4 | 5 => {
            let [mut ours, theirs] = STAGED_RANGES.map(|range| version.nudge(random, range));
            ours.items[Range::Entries as usize].clone_from(&theirs.items[Range::Entries as usize]);
            Version { tree: ours.tree.with_range_of(Range::Entries, &theirs.tree), ..ours }
        }
        6 if random.random_bool(0.2) => with_range(version.tree.cleared(range), Items::new()),
        6..12 => version.nudge(random, range),
        _ => version.step(random, 60),
    }
}

#[test]
fn write_sets_give_the_true_differences_or_none_across_forks_splices_and_restarts() {
    let (mut told, mut declined) = (0, 0);
    for seed in 0..40 {
        let (random, (disk, mut store)) =
            (&mut random(seed), if seed % 8 == 0 { old_store() } else { new_store() });
        store.keep_writes(u64::MAX);
        let mut versions = vec![Version::filled(&store, random, 250)];
        // Those from this one on belong to the open store. The others are like a saved base.
        let mut first_own = 0;
        for _ in 0..40 {
            let recent =
                first_own.max(versions.len().saturating_sub(if random.random_bool(0.2) { 4 } else { 1 }));
            let mut next = edited(&store, versions[recent..].choose(random).unwrap(), random);
            match random.random_range(0..20) {
                0 => {
                    store.commit(&next.tree, &[]).unwrap();
                    drop(store);
                    store = Store::open_unchanged(Arc::new(disk.clone())).unwrap();
                    (next.tree, first_own) = (store.latest().0, versions.len());
                    store.keep_writes(u64::MAX);
                }
                1 => store.keep_writes([0, 2, u64::MAX][random.random_range(0..3)]),
                2..10 => store.commit(&next.tree, &[]).unwrap(),
                _ => {}
            }
            for earlier in versions.iter().rev().take(6) {
                let (range, keys) = (*STAGED_RANGES.choose(random).unwrap(), spans(random));
                let truth = differences([earlier, &next], range, &keys);
                let written = earlier.tree.written_in(&next.tree, range, &keys);
                assert!(written.as_ref().is_none_or(|written| *written == truth), "seed {seed}");
                assert_eq!(earlier.tree.changes_in(&next.tree, range, &keys).unwrap(), truth, "seed {seed}");
                let middle = &versions.choose(random).unwrap().tree;
                assert_eq!(
                    earlier.tree.changes_past(middle, &next.tree, range, &keys).unwrap(),
                    truth,
                    "seed {seed}"
                );
                *(if written.is_some() { &mut told } else { &mut declined }) +=
                    usize::from(!truth.is_empty());
            }
            versions.push(next);
        }
        store.check_write_sets().unwrap();
    }
    assert!(told > 1000 && declined > 1000, "{told} were told and {declined} declined");
}

#[test]
fn write_sets_reach_past_a_splice_elsewhere_and_are_kept_only_while_they_are_wanted() {
    let (random, (_, store), all) = (&mut random(1), new_store(), Spans::between(&[], None));
    let base = Version::filled(&store, random, 2000);
    store.commit(&base.tree, &[]).unwrap();
    let unnoted = base.nudge(random, Range::Headers);
    store.commit(&unnoted.tree, &[]).unwrap();
    assert_eq!(
        (store.write_set_bytes(), base.tree.written_in(&unnoted.tree, Range::Headers, &all)),
        (0, None)
    );

    store.keep_writes(u64::MAX);
    let (low, high) = (Spans::between(&[], Some(&[0x40])), Spans::between(&[0x40], None));
    let excerpt =
        unnoted.churn(random, Range::Headers, 500).tree.excerpt(Range::ALL.map(|_| low.clone())).unwrap();
    let paid = unnoted.nudge(random, Range::Headers).tidy();
    store.commit(&paid.tree, &[]).unwrap();
    let later = paid.nudge(random, Range::Headers);
    let swept = later.tree.overlaid(&excerpt).unwrap();
    let written = |keys| unnoted.tree.written_in(&swept, Range::Headers, keys);
    assert_eq!(
        (written(&high), written(&low)),
        (Some(differences([&unnoted, &later], Range::Headers, &high)), None)
    );
    assert_eq!(base.tree.written_in(&swept, Range::Headers, &high), None);

    store.commit(&later.tree, &[]).unwrap();
    store.keep_writes(1);
    assert!(written(&high).is_none() && paid.tree.written_in(&swept, Range::Headers, &high).is_some());
    store.keep_writes(0);
    assert_eq!((store.write_set_bytes(), written(&high)), (0, None));
}

#[test]
fn the_oldest_write_sets_go_when_they_take_too_much_memory() {
    let ((_, store), all) = (new_store(), Spans::between(&[], None));
    store.keep_writes(u64::MAX);
    let (mut trees, keys) = (vec![store.empty()], (WRITE_LOG_BYTES / 8 / MAX_VALUE_BYTES) as u32);
    for block in 0..6 {
        let changes = (0..keys).map(|key| (key.to_be_bytes().to_vec(), Some(vec![block; MAX_VALUE_BYTES])));
        trees.push(trees[usize::from(block)].apply(Range::Entries, changes.collect()).unwrap());
        store.commit(trees.last().unwrap(), &[]).unwrap();
        assert!(store.write_set_bytes() <= WRITE_LOG_BYTES);
    }
    let reaches = |from: &Tree| from.written_in(&trees[6], Range::Entries, &all).is_some();
    assert_eq!(Vec::from_iter(trees.iter().map(reaches)), [false, false, false, true, true, true, true]);
}
