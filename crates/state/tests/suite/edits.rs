//! Whatever the edits and their order, a tree has the model's items and the from-scratch root.

use std::sync::Arc;

use proptest::prelude::{ProptestConfig, proptest};
use rand::RngExt;
use stepwise_state::{Range, Store};

use crate::model::{Version, new_store, random};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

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
}
