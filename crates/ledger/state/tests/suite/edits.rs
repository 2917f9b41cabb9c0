//! Whatever the edits and their order, a tree has the model's items and the from-scratch root.

use std::sync::Arc;

use proptest::prelude::{ProptestConfig, proptest};
use rand::RngExt;
use stepwise_state::{Extent, Fault, Limit, MAX_VALUE_BYTES, Range, Rewriter, RootBuilder, Store, Verdict};

use crate::model::{Resize, Version, key, new_store, random};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn revisions_give_the_differences_and_the_root_of_a_fresh_build(seed: u64, inserts in 1..300usize) {
        let random = &mut random(seed);
        let earlier = Version::filled(&new_store().1, random, 1500);
        let later = (0..3).fold(earlier.clone(), |version, _| version.step(random, inserts));
        let mut hasher = RootBuilder::new();
        for range in Range::ALL {
            let mut expected = earlier.tree.differences(&later.tree, range).map(Result::unwrap);
            for revision in later.tree.revisions(&earlier.tree, range) {
                let revised = revision.unwrap().read().unwrap();
                for found in revised.differences() {
                    let next = expected.next().unwrap();
                    assert_eq!(found, (&next.key[..], [next.ours.as_deref(), next.theirs.as_deref()]));
                }
                assert!(hasher.add_revised(revised));
            }
            assert!(expected.next().is_none());
        }
        assert_eq!(hasher.finish_revised(), Some(later.roots_from_scratch()));
    }

    #[test]
    fn any_edits_commits_and_restarts_give_the_root_of_a_fresh_build(seed: u64, inserts in 1..600usize) {
        let random = &mut random(seed);
        let (disk, mut store) = new_store();
        let mut version = Version::empty(&store);
        for _ in 0..25 {
            version = version.step(random, inserts);
            version.check();
            if random.random_bool(0.5) {
                store.commit(&version.tree, b"").unwrap();
                store.audit().unwrap();
                if random.random_bool(0.3) {
                    disk.crash(seed);
                    store = Store::open(Arc::new(disk.clone())).unwrap();
                    version.tree = store.latest().0;
                }
            }
        }
        version.check();
    }

    #[test]
    fn any_fork_can_be_committed_at_any_time_and_all_stay_readable(seed: u64) {
        let random = &mut random(seed);
        let (disk, store) = new_store();
        let mut forks = vec![Version::filled(&store, random, 100)];
        for _ in 0..40 {
            let index = if random.random_bool(0.6) { forks.len() - 1 } else { random.random_range(0..forks.len()) };
            if random.random_bool(0.6) {
                forks.push(forks[index].step(random, 100));
            } else {
                store.commit(&forks[index].tree, b"").unwrap();
                let copy = Store::open(Arc::new(disk.copy())).unwrap();
                copy.audit().unwrap();
                forks[index].check_tree(&copy.latest().0);
            }
        }
        forks.iter().for_each(Version::check);
    }

    #[test]
    fn a_built_tree_equals_an_edited_one_and_can_be_edited(seed: u64, count in 0..1500usize) {
        let random = &mut random(seed);
        let (_, edited_store) = new_store();
        let mut version = Version::filled(&edited_store, random, count);
        edited_store.commit(&version.tree, b"").unwrap();

        let (_, store) = new_store();
        let mut builder = store.builder();
        for (range, items) in Range::ALL.into_iter().zip(&version.items) {
            items.iter().for_each(|(key, value)| builder.push(range, key, value).unwrap());
        }
        version.tree = builder.finish().unwrap();
        version.check();
        store.commit(&version.tree, b"").unwrap();
        assert_eq!(store.live_bytes(), edited_store.live_bytes(), "both group records alike");

        let version = version.step(random, 50).step(random, 50);
        store.commit(&version.tree, b"").unwrap();
        store.audit().unwrap();
        version.check();
    }

    #[test]
    fn reads_agree_with_the_model(seed: u64, count in 0..800usize) {
        let random = &mut random(seed);
        let (_, store) = new_store();
        let committed = Version::filled(&store, random, count);
        store.commit(&committed.tree, b"").unwrap();
        let Version { tree, items } = committed.step(random, 30);
        for (range, items) in Range::ALL.into_iter().zip(&items) {
            for (index, (key, value)) in items.iter().enumerate().step_by(7) {
                assert_eq!(tree.get(range, key).unwrap().unwrap(), value);
                assert_eq!(tree.nth(range, index as u64).unwrap(), Some((key.clone(), value.clone().into())));
            }
            assert_eq!(tree.nth(range, items.len() as u64).unwrap(), None);
            let mut keys: Vec<_> = items.keys().filter(|_| random.random_bool(0.4)).cloned().collect();
            keys.extend((0..100).map(|_| key(random)));
            assert!(matches!(tree.get_many(range, &keys), Err(Fault::Misuse(_))));
            keys.sort();
            let expected: Vec<_> = keys.iter().map(|key| items.get(key).cloned().map(Into::into)).collect();
            assert_eq!(tree.get_many(range, &keys).unwrap(), expected);
            for _ in 0..30 {
                let mut probe = key(random);
                probe.resize([probe.len(), random.random_range(0..200), 9000][random.random_range(0..3)], 0);
                assert_eq!(tree.get(range, &probe).unwrap().as_deref(), items.get(&probe).map(Vec::as_slice));
                let expected: Vec<_> = items.range(probe.clone()..).take(20).map(|(key, _)| key.clone()).collect();
                assert!(tree.items(range, &probe).take(20).map(|item| item.unwrap().0).eq(expected.clone()));
                let mut scanned = Vec::new();
                let visit = |key: &[u8], _: &[u8]| {
                    scanned.push(key.to_vec());
                    Ok::<_, Fault>(scanned.len() < 20)
                };
                tree.scan(range, &probe, visit).unwrap();
                assert_eq!(scanned, expected);
                let under = items.keys().filter(|key| key.starts_with(&probe)).count();
                assert_eq!(tree.totals_under(range, &probe).unwrap().items, under as u64);
                let prefix = &probe[..random.random_range(0..=probe.len().min(130))];
                let mut scanned = Vec::new();
                let visit = |key: &[u8], _: &[u8]| {
                    scanned.push(key.to_vec());
                    scanned.len() < 50
                };
                tree.scan_under(range, prefix, visit).unwrap();
                assert!(scanned.iter().eq(items.keys().filter(|key| key.starts_with(prefix)).take(50)));
            }
            for _ in 0..8 {
                let mut prefixes = Vec::from_iter(keys.iter().map(|key| &key[..random.random_range(1..=key.len())]));
                prefixes.retain(|_| random.random_bool(0.5));
                prefixes.sort();
                prefixes.dedup_by(|later, earlier| later.starts_with(earlier));
                for (prefix, found) in prefixes.iter().zip(tree.few_under(range, &prefixes).unwrap()) {
                    let under = items.iter().filter(|(key, _)| key.starts_with(prefix));
                    let bytes: usize = under.clone().map(|(key, value)| key.len() + value.len()).sum();
                    let expected = under.map(|(key, value)| (key.clone(), value.clone().into())).collect();
                    assert_eq!(found, (bytes as u64 <= range.page_bytes()).then_some(expected));
                }
            }
            assert!(matches!(tree.few_under(range, &["a", "ab"]), Err(Fault::Misuse(_))));
            let cuts = tree.cuts(range, 4 * range.page_bytes()).unwrap();
            assert!(cuts[0].is_empty() && cuts.is_sorted_by(|a, b| a < b));
            assert!(cuts.len() as u64 >= tree.totals(range).bytes / (4 * range.page_bytes()));
        }
    }

    #[test]
    fn a_sweep_in_any_steps_equals_one_pass(seed: u64, percent in 0..250usize, weight in 1..9000u64) {
        let (_, store) = new_store();
        let start = Version::filled(&store, &mut random(seed), 700);
        let (range, resize) = (Range::ALL[seed as usize % 2], Resize { percent });
        let (mut tree, mut cursor, mut visited) = (start.tree.clone(), Some(Vec::new()), 0);
        while let Some(from) = cursor {
            let step = tree.rewrite(Extent::from(range, &from), Limit { weight, items: u64::MAX }, || Ok(resize)).unwrap();
            (tree, cursor, visited) = (step.tree, step.next, visited + step.visited);
        }
        assert_eq!(visited, start.tree.totals(range).items);
        start.rewrite(range, &[], Limit { weight: u64::MAX, items: u64::MAX }, resize).check_tree(&tree);
    }
}

#[test]
fn a_build_of_many_batches_equals_edits() {
    let (_, store) = new_store();
    let version = Version::filled(&store, &mut random(0), 50_000);
    assert!(version.tree.totals(Range::Entries).bytes > 32 << 20);
    version.check();
}

#[test]
fn the_deepest_possible_trie_works() {
    let (_, store) = new_store();
    let flipped = (0..1024)
        .map(|bit| (0..128).map(|byte| if byte == bit / 8 { 0x80 >> (bit % 8) } else { 0 }).collect());
    let mut keys: Vec<Vec<u8>> = (1..=128).map(|length| vec![0; length]).chain(flipped).collect();
    keys.sort();
    let version = Version::empty(&store)
        .apply(Range::Headers, keys.into_iter().map(|key| (key, Some(vec![0; 2000]))).collect());
    store.commit(&version.tree, b"").unwrap();
    let read = |tree: stepwise_state::Tree| tree.get(Range::Headers, &[0; 128]).unwrap();
    let (_, proof) = version.tree.prove(read).unwrap();
    assert!(read(proof.open(version.tree.roots()).unwrap()).is_some());
    version.churn(&mut random(0), Range::Headers, 100).check();
}

struct FailAt(u16);

impl Rewriter for FailAt {
    type Note = ();
    type Error = Fault;

    fn item(&mut self, key: &[u8], _: &[u8], _: &mut Vec<u8>) -> Result<(u64, Verdict<()>), Fault> {
        if key == self.0.to_be_bytes() {
            Err(Fault::Misuse("planted".into()))
        } else {
            Ok((1, Verdict::Replace))
        }
    }
}

#[test]
fn a_rewriter_error_counts_only_before_the_cut() {
    let (_, store) = new_store();
    let items = (0..5000u16).map(|key| (key.to_be_bytes().to_vec(), Some(vec![0; 100])));
    let tree = store.empty().apply(Range::Headers, items.collect()).unwrap();
    for failing in 2990..3010 {
        let result =
            tree.rewrite(Extent::from(Range::Headers, &[]), Limit { weight: 3000, items: u64::MAX }, || {
                Ok(FailAt(failing))
            });
        assert_eq!(result.is_err(), failing < 3000);
    }
}

#[test]
fn input_past_the_limits_is_refused() {
    let (_, store) = new_store();
    let item = |key: &[u8], length| (key.to_vec(), Some(vec![0; length]));
    for changes in [
        vec![item(b"", 1)],
        vec![item(&[1; 129], 1)],
        vec![item(b"a", MAX_VALUE_BYTES + 1)],
        vec![item(b"b", 1), item(b"a", 1)],
        vec![item(b"a", 1), item(b"a", 1)],
    ] {
        let mut builder = store.builder();
        let pushed = changes
            .iter()
            .try_for_each(|(key, value)| builder.push(Range::System, key, value.as_ref().unwrap()));
        assert!(matches!(pushed, Err(Fault::Misuse(_))));
        assert!(matches!(store.empty().apply(Range::System, changes), Err(Fault::Misuse(_))));
    }

    let largest = store.empty().apply(Range::System, vec![item(&[1; 120], MAX_VALUE_BYTES)]).unwrap();
    let grown = largest.rewrite(Extent::from(Range::System, &[]), Limit { weight: 1, items: 1 }, || {
        Ok(Resize { percent: 101 })
    });
    assert!(matches!(grown, Err(Fault::Misuse(_))));
    assert!(matches!(new_store().1.commit(&largest, b""), Err(Fault::Misuse(_))));
    store.commit(&largest, b"").unwrap();
}

#[test]
fn a_branch_can_gather_pages_that_only_different_commits_can_read() {
    let (_, store) = new_store();
    let group = |first: u8, from: u8, value: Option<Vec<u8>>| -> Vec<_> {
        (from..12).map(|second| (vec![first, second], value.clone())).collect()
    };
    // Each item is a page and each group a branch record. Later commits do not append to a build's files.
    let mut builder = store.builder();
    (0..12).for_each(|second| builder.push(Range::Headers, &[1, second], &[7; 1000]).unwrap());
    let built = builder.finish().unwrap();
    store.commit(&built, b"").unwrap();
    let both = built.apply(Range::Headers, group(2, 0, Some(vec![7; 1000]))).unwrap();
    let fork = both.apply(Range::Headers, group(4, 11, Some(vec![7; 1000]))).unwrap();
    store.commit(&both, b"").unwrap();

    let merged = fork.apply(Range::Headers, [group(1, 4, None), group(2, 4, None)].concat()).unwrap();
    let values: Vec<_> = merged.items(Range::Headers, &[]).map(|item| item.unwrap().1).collect();
    assert_eq!(values, vec![vec![7; 1000]; 9]);
    store.commit(&merged, b"").unwrap();
    store.audit().unwrap();
}

#[test]
fn replacing_under_prefixes_and_scanning_them_agree_with_the_model() {
    for seed in 0..60 {
        let (random, (_, store)) = (&mut random(seed), new_store());
        let mut version = Version::filled(&store, random, seed as usize * 8);
        store.commit(&version.tree, &[]).unwrap();
        for range in Range::ALL {
            version = version.replace(random, range);
            let mut prefixes = Vec::from_iter((0..40).map(|_| key(random)));
            prefixes.iter_mut().for_each(|prefix| prefix.truncate(random.random_range(1..40)));
            prefixes[..30].sort();
            let mut scanner = version.tree.scanner(range);
            for prefix in prefixes {
                scanner.expect(&key(random));
                let (most, mut found) = (random.random_range(1..60), Vec::new());
                let visit = |key: &[u8], value: &[u8]| {
                    found.push((key.to_vec(), value.to_vec()));
                    found.len() < most
                };
                scanner.under(&prefix, visit).unwrap();
                let items = version.items[range as usize].clone().into_iter();
                assert_eq!(
                    found,
                    Vec::from_iter(items.filter(|(key, _)| key.starts_with(&prefix)).take(most))
                );
            }
        }
        version.check();
        store.commit(&version.tree, &[]).unwrap();
        store.audit().unwrap();
    }
}

#[test]
fn bulk_inserts_agree_with_the_model_among_stored_keys_and_apart_from_them() {
    for seed in 0..60 {
        let (random, (_, store)) = (&mut random(seed), new_store());
        let mut version = Version::filled(&store, random, seed as usize * 8);
        for range in Range::ALL {
            let mut prefix = key(random);
            prefix.truncate(random.random_range(0..6));
            for turn in 0..3 {
                let mut batch = stepwise_state::Batch::default();
                for last in 0..random.random_range(0..80) {
                    let (key, value) =
                        ([&prefix[..], &[turn * 80 + last]].concat(), crate::model::value(random, range));
                    batch.push(&key, &value);
                    version.items[range as usize].insert(key, value);
                }
                version.tree = version.tree.insert_bulk(range, &batch).unwrap();
            }
        }
        version.check();
    }
}

#[test]
fn crowded_starts_agree_with_the_model() {
    for seed in 0..40 {
        let (random, (_, store)) = (&mut random(seed), new_store());
        let version = Version::filled(&store, random, seed as usize * 20);
        for (range, (length, least)) in
            Range::ALL.into_iter().cycle().zip([(1, 1), (1, 9), (2, 3), (3, 2), (1, 60)])
        {
            let mut expected = std::collections::BTreeMap::<_, u64>::new();
            let starts = version.items[range as usize].keys().filter_map(|key| key.get(..length));
            starts.for_each(|start| *expected.entry(start.to_vec()).or_default() += 1);
            expected.retain(|_, items| *items >= least);
            let found = version.tree.crowded(range, length, least).unwrap();
            assert_eq!(
                Vec::from_iter(found.into_iter().map(|(start, totals)| (start, totals.items))),
                Vec::from_iter(expected)
            );
        }
    }
}
