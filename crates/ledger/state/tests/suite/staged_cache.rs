//! What the store keeps in memory of a staged tree, judged by what it reads.

use std::sync::Arc;

use stepwise_state::{Change, Excerpt, MemDisk, Range, Seal, Spans, Spool, Store};

use crate::{model::*, tiles::ledger};

/// A store with a ledger, and another ledger that is staged in it.
struct Staged {
    disk: MemDisk,
    store: Store,
    spool: Spool,
    excerpt: Excerpt,
    seal: Seal,
    keys: Vec<Vec<u8>>,
}

impl Staged {
    fn new() -> Self {
        let (disk, store) = new_store();
        let old = ledger(&store, &mut random(0), 20_000, &[]);
        let new = old.apply(Range::Headers, Self::paid(old.items[0].keys(), 0));
        let excerpt = new.tree.excerpt(Range::ALL.map(|_| Spans::between(&[], None))).unwrap();
        let mut spool = store.spool().unwrap();
        let (_, seal) = spool.write(&excerpt, 0).unwrap();
        let keys = old.items[0].keys().step_by(100).cloned().collect();
        Self { disk, store, spool, excerpt, seal, keys }
    }

    fn paid<'a>(keys: impl Iterator<Item = &'a Vec<u8>>, balance: u8) -> Vec<Change> {
        keys.map(|key| (key.clone(), Some([&[0; 67][..], &[balance]].concat()))).collect()
    }

    fn level(&mut self, balance: u8) {
        self.excerpt.tree =
            self.excerpt.tree.apply(Range::Headers, Self::paid(self.keys.iter(), balance)).unwrap();
        (_, self.seal) = self.spool.write_after(&self.excerpt, &self.seal, 0).unwrap();
        self.spool.sync().unwrap();
    }

    /// The bytes that are read to find where all staged tiles are.
    fn branch_reads(&self) -> u64 {
        let before = self.disk.read_bytes();
        self.excerpt.tree.cuts(Range::Headers, 0).unwrap();
        self.disk.read_bytes() - before
    }
}

#[test]
fn levelled_branches_stay_in_memory_only_if_that_is_wanted_and_until_the_work_is_dropped() {
    let mut staged = Staged::new();
    staged.level(1);
    let uncached = staged.branch_reads();
    let tile_bytes = staged.store.header_memory_bytes();
    staged.spool.cache_branches(true);
    (2..5).for_each(|balance| staged.level(balance));
    assert!(staged.branch_reads() < uncached / 10);
    assert_eq!(staged.store.header_memory_bytes(), tile_bytes, "the ledger's tiles stay");

    staged.store.forget_saved().unwrap();
    assert!(staged.branch_reads() > uncached / 2);
}

#[test]
fn a_block_reads_an_adopted_tile_once_and_commits_what_was_levelled() {
    let mut staged = Staged::new();
    staged.spool.cache_branches(true);
    (1..3).for_each(|balance| staged.level(balance));
    let Staged { disk, store, excerpt, keys, .. } = &mut staged;
    excerpt.tree = excerpt.tree.for_adoption();
    let adopted = store.latest().0.overlaid(excerpt).unwrap();
    let balances = adopted.get_many(Range::Headers, keys).unwrap();
    assert!(balances.iter().all(|it| it.as_ref().unwrap().ends_with(&[2])));

    let before = disk.read_bytes();
    let paid = adopted.apply(Range::Headers, Staged::paid(keys.iter(), 3)).unwrap();
    assert_eq!(disk.read_bytes(), before);
    store.commit(&paid, &[]).unwrap();
    let reopened = Store::open_read_only(Arc::new(disk.copy())).unwrap();
    reopened.audit().unwrap();
    assert_eq!(reopened.latest().0.roots(), paid.roots());
}
