//! When a stretch follows the blocks. Heights say when to [look](super::correct), and no result depends on them.

use super::{stretch::Stretch, table::Table};
use crate::{Migration, State, migration::unit::Unit};
use stepwise_types::Height;

/// A stretch is brought level once its lag is this part of the blocks that are left before H. An hour's notice then costs
/// about four conversions, and no block more than the changes of one or two.
const LAG_PART: u64 = 2;

/// A [cold](super::cached) stretch may lag by so many blocks, which is longer than most sweeps of staged work take.
/// So may any in a pause, which is meant to leave the machine to the payments.
const COLD_LAG: u64 = 32;

/// A block brings stretches level itself until it has corrected so many units. Each may cost it two reads of the disk.
const LEVELLED_IN_BLOCK: u64 = 256;

impl Table {
    /// The same without the stretches from which the block after `state` would have too much to bring level. It goes on over
    /// so many changed units as the stager can `still` level before that block.
    pub(super) fn nearly_level(&self, unit: Unit, state: &State, migration: &Migration, still: u64) -> Self {
        let mut table = self.clone();
        let Some((range, key)) = migration.cursor.position() else { return table };
        let (ahead, first) = (self.stretches_from(range, key), self.passed(range, key));
        let exposure = |it: &Stretch| it.sums().visited * it.level_at.abs_diff(state.height());
        let (mut end, mut changed, mut exposed) = (0, 0, 0);
        while let Some(stretch) = ahead.get(end).filter(|_| changed < LEVELLED_IN_BLOCK) {
            // What blocks have adopted differs too.
            let rest = stretch.part(if end == 0 { stretch.group_of(key) } else { 0 }..stretch.groups.len());
            let own = rest.changes(unit, state.tree()).map_or(LEVELLED_IN_BLOCK.max(still), |changes| {
                changes.units.iter().filter(|it| end > 0 || &it.key[..] >= key).count() as u64
            });
            (end, changed, exposed) = (end + 1, changed + own, exposed + exposure(&rest));
        }
        // Comparing is a third of levelling. Keys are hashes, so the others have changed about as much for their size and lag.
        let mut room = still.saturating_sub(changed).saturating_mul(exposed) / changed.max(1);
        let cold = self.cold();
        while let Some(stretch) = ahead.get(end).filter(|_| room > 0 && !cold.contains(&(first + end)))
            && let Some(left) = room.checked_sub(exposure(stretch))
        {
            (end, room) = (end + 1, left);
        }
        if end < ahead.len() {
            table.stretches.truncate(first + end);
        }
        table
    }

    /// The stretches that should be brought level with the state at `height`, when so many blocks are `left` before H. Those
    /// that have waited longest come first, or else those that the next block needs.
    pub(super) fn due(&self, height: Height, left: u64) -> Vec<usize> {
        let lag = |index: &usize| self.stretches[*index].level_at.abs_diff(height);
        let cold = self.cold();
        let least = |index: &usize| if self.is_paused || cold.contains(index) { COLD_LAG } else { 1 };
        let is_due = |index: &usize| lag(index) >= left.div_ceil(LAG_PART).max(least(index));
        let mut due = Vec::from_iter((0..self.stretches.len()).filter(is_due));
        due.sort_by_key(|index| std::cmp::Reverse(lag(index).min(left)));
        due
    }

    /// All that are not level with it. Their bases keep removed files on the disk.
    pub(super) fn stale(&self, height: Height) -> Vec<usize> {
        (0..self.stretches.len()).filter(|index| self.stretches[*index].level_at != height).collect()
    }

    /// Whether less has been brought level at that height than must be in each block, for all to be level at H.
    pub(super) fn owes_levelling(&self, height: Height, left: u64) -> bool {
        let level = self.stretches.iter().filter(|it| it.level_at == height).count() as u64;
        level.saturating_mul(left) < self.stretches.len() as u64 * LAG_PART
            && !self.due(height, left).is_empty()
            || self.count.as_ref().is_some_and(|count| count.is_due(height, left))
    }
}
