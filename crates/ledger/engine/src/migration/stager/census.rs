//! Which old accounts have no entries, in a fold.
//!
//! A call that meets an old account needs all its entries. Where most accounts have none, finding that out is a
//! read and a hash of a whole page for each. One pass over the entries answers it, and brings the other accounts'
//! pages into the kernel's cache, from which an earlier sweep has dropped them.
//!
//! The pass starts early enough to end before H. Until then it also notes the entries that each block adds. An old
//! account never changes after that.

use crate::{Fault, State};
use rayon::prelude::*;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use stepwise_state::{Range, Spans, Tree};
use stepwise_types::{Hash, Header, Height};

/// There is no census of entries that take more than this, and more than the headers. Most accounts then have
/// some, and reading them would push the headers out of memory.
const MOST_BYTES: u64 = 2 << 30;

/// It starts this many blocks before H, and earlier by what the pass takes at this many bytes a millisecond.
const LEAD_BLOCKS: u64 = 3;
const SLOW_BYTES_PER_MS: u64 = 50_000;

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
    /// H of its fold.
    enactment: Height,
    /// One for each equal span of keys. It is set if an account there has entries.
    bits: Arc<[AtomicU64]>,
    /// The parts that were passed. Those before them were behind the cursor.
    parts: std::ops::Range<usize>,
    /// The latest block whose state was read.
    after: Header,
    /// That state, while later blocks can still change old accounts.
    base: Option<Tree>,
}

impl State {
    /// Whether a fold is open, or so near that a stager has work before it.
    pub fn needs_census(&self) -> bool {
        self.census_enactment().is_some()
    }

    fn census_enactment(&self) -> Option<Height> {
        let [headers, entries] =
            [Range::Headers, Range::Entries].map(|range| self.tree().totals(range).bytes);
        let lead = LEAD_BLOCKS + entries / SLOW_BYTES_PER_MS / self.params().block_time_ms;
        let open = self.system().open_migration().map(|it| (it.enacted_at, it.converters[0]));
        let pending = self
            .system()
            .pending
            .as_ref()
            .filter(|it| it.code_stored && it.upgrade.layout > self.system().layout);
        let (height, code) = open.or(pending.map(|it| (it.upgrade.height, it.upgrade.code_hash)))?;
        let is_due = entries <= MOST_BYTES.max(headers) && height <= self.height() + lead;
        (is_due && self.runtimes.get(&code)?.manifest().folds).then_some(height)
    }
}

impl Census {
    /// What `census` becomes with `state`: a new one, one that has the entries added since, or none if no fold is near.
    pub(super) fn following(
        census: Option<&Self>,
        state: &State,
        give_way: &(dyn Fn() + Sync),
    ) -> Result<Option<Self>, Fault> {
        let Some(enactment) = state.census_enactment() else { return Ok(None) };
        // Past H, a comparison would list all that the sweep has rewritten.
        let is_usable =
            |it: &&Self| it.enactment == enactment && (it.base.is_none() || state.height() < enactment);
        let census = census.filter(is_usable).cloned();
        let is_behind =
            census.as_ref().is_none_or(|it| it.base.is_some() && it.after.height < state.height());
        let Some(tree) = is_behind.then(|| state.tree().detached()).flatten() else { return Ok(census) };
        let census = census.unwrap_or_else(|| Self::new(state, enactment));
        if let Some(base) = &census.base {
            let part = |part: usize| {
                give_way();
                let changed =
                    base.differences_in(&tree, Range::Entries, &Spans::under([&[part as u8][..]]))?;
                changed.iter().filter(|it| it.ours.is_none()).for_each(|it| census.note(&it.key));
                Ok::<_, Fault>(())
            };
            census.parts.clone().into_par_iter().try_for_each(part)?;
        }
        let base = (state.height() + 1 < enactment).then_some(tree);
        Ok(Some(Self { after: state.header().clone(), base, ..census }))
    }

    /// One that knows nothing yet, and starts at the cursor.
    fn new(state: &State, enactment: Height) -> Self {
        let [headers, entries] = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range));
        let words = headers.items.min(entries.items) * BITS_PER_ACCOUNT / 64 + 1;
        let cursor = state.system().open_migration().and_then(|it| it.cursor.position()?.1.first());
        let first = cursor.map_or(0, |byte| usize::from(*byte));
        Self {
            enactment,
            bits: (0..words).map(|_| AtomicU64::new(0)).collect(),
            parts: first..first,
            after: state.header().clone(),
            base: None,
        }
    }

    /// This one after another piece of the pass, and about the bytes that it read. `None` if there is no
    /// more, or `state` is not committed.
    pub(super) fn further(
        &self,
        state: &State,
        give_way: &(dyn Fn() + Sync),
    ) -> Result<Option<(Self, u64)>, Fault> {
        let is_due = self.parts.end < PARTS && self.holds_after(state);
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
    pub(super) fn holds_after(&self, state: &State) -> bool {
        let is_in_fold = state.system().open_migration().is_some_and(|it| it.enacted_at == self.enactment);
        *state.header() == self.after
            || self.base.is_none() && is_in_fold && state.height() > self.after.height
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
            self.note(key);
            Ok(key[0] == part)
        })
    }

    /// Notes that the account of this key has entries.
    fn note(&self, key: &[u8]) {
        let (word, bit) = self.bit(key);
        if word.load(Relaxed) & bit == 0 {
            word.fetch_or(bit, Relaxed);
        }
    }

    /// The word and the bit of an account's key, or of one of its entries'.
    fn bit(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let leading = key.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
        let index = ((u128::from(leading) * (self.bits.len() * 64) as u128) >> 64) as usize;
        (&self.bits[index / 64], 1 << (index % 64))
    }
}
