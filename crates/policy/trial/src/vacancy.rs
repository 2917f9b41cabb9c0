//! Which accounts have no entries, for the shadow run of a fold.
//!
//! A call needs all entries of its accounts, and finding that one has none costs the read of a page. The full trial sees that
//! anyway, and marks the others. Each state that either run uses is first compared with the one before, and the accounts
//! whose entries differ are marked too. So an account that is passed and unmarked has no entry in any of those states.

use crate::scan::{Cursor, LANES, lane_of};
use rayon::prelude::*;
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use stepwise_engine::Fault;
use stepwise_state::{Range, Spans, Tree};
use stepwise_types::Hash;

/// Accounts share bits, and one that shares a marked bit only costs its read.
const BITS_PER_ACCOUNT: u64 = 4;

/// With more entries for each account, too few have none to pay for the comparisons.
const MOST_ENTRIES: u64 = 3;

/// The marks, and the keys that each lane has passed since they began.
#[derive(Clone)]
pub struct Vacancy {
    bits: Arc<[AtomicU64]>,
    from: [Cursor; LANES],
    until: [Cursor; LANES],
}

impl Vacancy {
    /// Notes that the account of this key, or of this entry's, has entries.
    #[inline]
    pub fn mark(&self, key: &[u8]) {
        let (word, bit) = self.bit(key);
        word.fetch_or(bit, Relaxed);
    }

    /// Whether an account certainly has no entries, in every state that has been [visited](Survey::visit).
    pub fn has(&self, account: &Hash) -> bool {
        let (lane, (word, bit)) = (lane_of(&account.0), self.bit(&account.0));
        let is_reached = |cursor: Cursor| cursor.is_some_and(|cursor| cursor <= account.0);
        is_reached(self.from[lane]) && !is_reached(self.until[lane]) && word.load(Relaxed) & bit == 0
    }

    fn bit(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let leading = key.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let index = ((u128::from(leading) * (self.bits.len() * 64) as u128) >> 64) as usize;
        (&self.bits[index / 64], 1 << (index % 64))
    }
}

/// Keeps a [`Vacancy`] true of more and more states.
pub struct Survey {
    pub vacancy: Vacancy,
    /// The state that was compared last, and the roots of the entries of all.
    last: Tree,
    visited: BTreeSet<Hash>,
}

impl Survey {
    /// One that begins at these `cursors` in this `tree`, unless it would not pay.
    pub fn new(tree: &Tree, cursors: [Cursor; LANES]) -> Option<Self> {
        let [accounts, entries] = [Range::Headers, Range::Entries].map(|range| tree.totals(range).items);
        (entries <= MOST_ENTRIES * accounts && cursors.iter().any(Option::is_some)).then(|| {
            let bits = (0..=accounts * BITS_PER_ACCOUNT / 64).map(|_| AtomicU64::new(0)).collect();
            let vacancy = Vacancy { bits, from: cursors, until: cursors };
            Self { vacancy, last: apart(tree), visited: [tree.root(Range::Entries)].into() }
        })
    }

    /// Makes the marks hold for this state too. No lane and no block may use one before that.
    pub fn visit(&mut self, tree: &Tree) -> Result<(), Fault> {
        let root = tree.root(Range::Entries);
        if !self.visited.contains(&root) {
            let tree = apart(tree);
            // The parts bound its memory.
            (0..=u8::MAX).into_par_iter().try_for_each(|part| {
                let changed =
                    self.last.differences_in(&tree, Range::Entries, &Spans::under([&[part][..]]))?;
                changed.iter().for_each(|it| self.vacancy.mark(&it.key));
                Ok::<_, Fault>(())
            })?;
            self.last = tree;
            self.visited.insert(root);
        }
        Ok(())
    }

    /// Notes that the lanes have marked all accounts before these `cursors`.
    pub fn pass(&mut self, cursors: [Cursor; LANES]) {
        self.vacancy.until = cursors;
    }
}

/// A tree whose reads leave the caches alone, if it is committed.
fn apart(tree: &Tree) -> Tree {
    tree.detached().unwrap_or_else(|| tree.clone())
}
