//! Which old accounts have no entries, in a fold.
//!
//! A call that meets an old account needs all its entries. Where most accounts have none, finding that out is a
//! read and a hash of a whole page for each. One pass over the entries answers it for the rest of the fold, since
//! an old account never changes after H.

use super::table::Terms;
use crate::{Fault, State};
use rayon::prelude::*;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Header};

/// With more bytes of entries than this, the pass would hold up staging for too long.
const MOST_BYTES: u64 = 2 << 30;

/// A piece of the pass reads about this much, or a step's weight if that is less. A block may have to wait for one.
const PIECE_BYTES: u64 = 64 << 20;

/// A thread offers to give way once for this many entries.
const GIVE_WAY_ENTRIES: u32 = 16 << 10;

/// So at most about one empty account in eight shares its bit with another's entries.
const BITS_PER_ACCOUNT: u64 = 8;

/// The keys are passed in parts, by their first byte.
const PARTS: usize = 256;

/// The accounts that have entries, and some more.
#[derive(Clone)]
pub(crate) struct Census {
    pub(super) terms: Option<Terms>,
    /// One for each equal span of keys. It is set if an account there has entries.
    bits: Arc<[AtomicU64]>,
    /// The parts that were passed. Those before them were behind the cursor.
    parts: std::ops::Range<usize>,
    /// The latest block whose state was read.
    after: Header,
}

impl Census {
    /// One that knows nothing yet, if a pass from the cursor is worth it.
    pub(super) fn new(state: &State, terms: Option<Terms>, cursor: &[u8]) -> Option<Self> {
        let [headers, entries] = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range));
        let words = headers.items.min(entries.items) * BITS_PER_ACCOUNT / 64 + 1;
        let first = cursor.first().map_or(0, |byte| usize::from(*byte));
        (entries.bytes <= MOST_BYTES).then(|| Self {
            terms,
            bits: (0..words).map(|_| AtomicU64::new(0)).collect(),
            parts: first..first,
            after: state.header().clone(),
        })
    }

    /// This one after another piece of the pass, and about the bytes that it read. `None` if there is no
    /// more, or `state` is not committed.
    pub(super) fn further(
        &self,
        state: &State,
        give_way: &(dyn Fn() + Sync),
    ) -> Result<Option<(Self, u64)>, Fault> {
        let is_due = self.parts.end < PARTS && self.holds_after(state.header());
        let Some(tree) = is_due.then(|| state.tree().detached()).flatten() else { return Ok(None) };
        let part_bytes = tree.totals(Range::Entries).bytes / PARTS as u64 + 1;
        let piece_bytes = PIECE_BYTES.min(state.params().step_weight);
        let piece = self.parts.end..PARTS.min(self.parts.end + piece_bytes.div_ceil(part_bytes) as usize);
        piece.clone().into_par_iter().try_for_each(|part| self.pass(&tree, part as u8, give_way))?;
        let further =
            Self { parts: self.parts.start..piece.end, after: state.header().clone(), ..self.clone() };
        Ok(Some((further, part_bytes * piece.len() as u64)))
    }

    /// Whether it speaks for the state after this block. An earlier one may have more old accounts.
    pub(super) fn holds_after(&self, header: &Header) -> bool {
        header.height > self.after.height || *header == self.after
    }

    /// Whether the old account with this key certainly has no entries.
    pub fn is_empty(&self, account: &Hash) -> bool {
        let (word, bit) = self.bit(&account.0);
        self.parts.contains(&account.0[0].into()) && word.load(Relaxed) & bit == 0
    }

    fn pass(&self, tree: &Tree, part: u8, give_way: &(dyn Fn() + Sync)) -> Result<(), Fault> {
        let mut seen = 0;
        tree.scan(Range::Entries, &[part], |key, _| {
            if seen % GIVE_WAY_ENTRIES == 0 {
                give_way();
            }
            seen += 1;
            let (word, bit) = self.bit(key);
            if word.load(Relaxed) & bit == 0 {
                word.fetch_or(bit, Relaxed);
            }
            Ok(key[0] == part)
        })
    }

    /// The word and the bit of an account's key, or of one of its entries'.
    fn bit(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let leading = key.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let index = ((u128::from(leading) * (self.bits.len() * 64) as u128) >> 64) as usize;
        (&self.bits[index / 64], 1 << (index % 64))
    }
}
