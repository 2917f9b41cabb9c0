//! The [write sets](crate::trie::writes) of the latest commits, which spare the stager a comparison of trees.
//!
//! A wrong one would stage the same stale balance on every validator, under sound hashes. So the comparison goes on for a
//! sample, and one disagreement ends all trust in them.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::RwLock;
use stepwise_types::Hash;

use super::{Shared, Store};
use crate::{Fault, Range, Result, trie::writes::WriteSet};

/// The log keeps at most so much, which is about thirty blocks of standard traffic. A fork keeps no more of its own.
pub const WRITE_LOG_BYTES: usize = 128 << 20;
const MOST_SETS: usize = 1024;

/// One use in so many is checked. It is a prime, so that the sample moves through the stretches.
const SAMPLE_USES: u64 = 37;

/// In a range up to this size every use is checked. That costs little, and has every test of a ledger check them.
const CHECKED_RANGE_BYTES: u64 = 32 << 20;

/// One store's log. It is off at first.
#[derive(Default)]
pub struct WriteLog {
    store: Weak<Shared>,
    sets: RwLock<Sets>,
    /// For how many of the latest commits they are wanted.
    wanted_commits: AtomicU64,
    uses: AtomicU64,
    is_refuted: AtomicBool,
    /// Whether nobody has been told of that yet.
    has_news: AtomicBool,
}

/// Write sets in the order in which they were made. The oldest go when they exceed the bounds.
#[derive(Default)]
pub struct Sets {
    /// Each with the number of its commit.
    sets: VecDeque<(u64, Arc<WriteSet>)>,
    commits: u64,
    bytes: usize,
}

impl Store {
    /// Keeps the write sets of so many of the latest commits, for [`crate::Tree::changes_in`]. With none, edits note nothing.
    pub fn keep_writes(&self, commits: u64) {
        let log = self.write_log();
        log.wanted_commits.store(commits, SeqCst);
        log.sets.write().trim(commits);
    }

    /// The memory that the write sets of its commits take.
    pub fn write_set_bytes(&self) -> usize {
        self.write_log().sets.read().bytes
    }

    /// Fails once, after a comparison has found a write set wrong.
    pub fn check_write_sets(&self) -> Result<()> {
        if self.write_log().has_news.swap(false, SeqCst) { Err(Fault::Miswritten) } else { Ok(()) }
    }

    fn write_log(&self) -> Arc<WriteLog> {
        self.shared.latest.read().tree.trail.log.clone()
    }
}

impl WriteLog {
    pub(super) fn new(store: Weak<Shared>) -> Self {
        Self { store, ..Self::default() }
    }

    /// Whether write sets are made and used.
    pub fn is_on(&self) -> bool {
        self.wanted_commits.load(SeqCst) > 0 && !self.is_refuted.load(SeqCst)
    }

    /// Takes in those of a commit.
    pub fn extend<'a>(&self, committed: impl Iterator<Item = &'a Arc<WriteSet>>) {
        let mut sets = self.sets.write();
        sets.commits += 1;
        for set in committed {
            if self.is_on() {
                sets.push(set.clone());
            }
            set.is_logged.store(true, SeqCst);
        }
        sets.trim(self.wanted_commits.load(SeqCst));
    }

    /// The write sets that lead from one root to another, among the log's and a fork's `own`.
    pub fn chain(
        &self,
        own: Option<&Sets>,
        range: Range,
        [from, to]: [Hash; 2],
    ) -> Option<Vec<Arc<WriteSet>>> {
        self.is_on().then_some(())?;
        let (logged, mut root, mut chain) = (self.sets.read(), to, Vec::new());
        let mut earlier = logged.iter().chain(own.into_iter().flat_map(Sets::iter)).rev();
        while root != from {
            let set = earlier.find(|it| it.range == range && it.roots[1] == root)?;
            root = set.roots[0];
            chain.push(set.clone());
        }
        chain.reverse();
        Some(chain)
    }

    /// Counts a use in a range of this size, and says whether it must be checked.
    pub fn wants_sample(&self, range_bytes: u64) -> bool {
        range_bytes <= CHECKED_RANGE_BYTES || self.uses.fetch_add(1, SeqCst).is_multiple_of(SAMPLE_USES)
    }

    /// Ends the use of write sets, and gives up all staged work, now and after a restart.
    pub fn refute(&self) -> Fault {
        if !self.is_refuted.swap(true, SeqCst) {
            if let Some(store) = self.store.upgrade() {
                store.spooled.pinned().into_iter().for_each(|number| drop(store.lose(number)));
            }
            *self.sets.write() = Sets::default();
            self.has_news.store(true, SeqCst);
        }
        Fault::Miswritten
    }
}

impl Sets {
    /// The oldest comes first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<WriteSet>> {
        self.sets.iter().map(|(_, set)| set)
    }

    fn push(&mut self, set: Arc<WriteSet>) {
        self.bytes += set.bytes;
        self.sets.push_back((self.commits, set));
        self.trim(u64::MAX);
    }

    /// Keeps those of so many commits at most.
    fn trim(&mut self, commits: u64) {
        while let Some((commit, oldest)) = self.sets.front()
            && (self.commits - commit >= commits
                || self.bytes > WRITE_LOG_BYTES
                || self.sets.len() > MOST_SETS)
        {
            self.bytes -= oldest.bytes;
            self.sets.pop_front();
        }
    }
}

impl FromIterator<Arc<WriteSet>> for Sets {
    fn from_iter<I: IntoIterator<Item = Arc<WriteSet>>>(all: I) -> Self {
        let mut sets = Self::default();
        all.into_iter().for_each(|set| sets.push(set));
        sets
    }
}
