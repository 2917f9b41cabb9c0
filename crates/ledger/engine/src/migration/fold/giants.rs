//! The largest accounts, which a fold converts before any other.
//!
//! They are the likeliest to be busy, and the longest to wait for. A leader can ask for one only once a call has
//! waited, so with jobs that are open from the start, block H can already finish them.

use super::{Job, MAX_DEMANDED};
use crate::{Fault, State, System, item::Item, weight};
use std::{cmp::Reverse, sync::OnceLock};
use stepwise_state::{Range, Totals};
use stepwise_types::Hash;

/// An account is a giant if its size alone makes it weigh this many steps, and it has this part of all entries.
/// The second bounds the search. Both are protocol.
const GIANT_STEPS: u64 = 4;
const GIANT_PART: u64 = 1024;

/// An account's key, and the size of its entries.
pub(crate) type Giant = (Vec<u8>, Totals);

/// The giants that a state has found, with the root and the threshold of the search, since tools change their copies of a state.
pub(crate) type KnownGiants = OnceLock<((Hash, u64), Vec<Giant>)>;

impl State {
    /// The giants, largest first.
    pub(crate) fn giants(&self) -> Result<Vec<Giant>, Fault> {
        let by_weight = self.params().step_weight.saturating_mul(GIANT_STEPS) / weight::TYPICAL_ENTRY;
        let least_items = by_weight.max(self.tree.totals(Range::Entries).items / GIANT_PART).max(1);
        let search = (self.tree.root(Range::Entries), least_items);
        if let Some((_, giants)) = self.giants.get().filter(|(known, _)| *known == search) {
            return Ok(giants.clone());
        }
        let mut giants = self.tree.crowded(Range::Entries, size_of::<Hash>(), least_items)?;
        giants.sort_by_key(|(_, totals)| Reverse(totals.items));
        self.giants.get_or_init(|| (search, giants.clone()));
        Ok(giants)
    }

    /// Gives the giants their jobs, if the next block starts with `system` and begins a fold.
    pub(crate) fn with_giants(&self, mut system: System) -> Result<System, Fault> {
        let is_due = system.rules().giants_go_first;
        let opened = system.open_migration_mut().filter(|it| is_due && it.enacted_at > self.height());
        if let Some(migration) = opened
            && self.conversion_of(migration)?.folds()
        {
            for (key, _) in self.giants()?.iter().take(MAX_DEMANDED).rev() {
                if let Some(value) = self.tree.get(Range::Headers, key)? {
                    let account = Item::parse(Range::Headers, key, &value)?.account()?.0.to_owned();
                    migration.jobs.add(Job { account, is_demanded: false });
                }
            }
        }
        Ok(system)
    }
}
