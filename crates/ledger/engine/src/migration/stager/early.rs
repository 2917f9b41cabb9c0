//! Staging before H: which upgrades get it, when, and how much of the disk it keeps.

use super::{
    table::Table,
    work::{Work, left_to_migration},
};
use crate::{Cursor, Fault, Migration, State, System, Unfolded, Unit, migration::unit::Units};
use stepwise_state::{Range, Tree};
use stepwise_types::{governance::Mode, limits::MAX_PARKED};
use stepwise_vm::limits::NATIVE_STACK_BYTES;

/// It stages into this many eighths of its room. The rest is for corrections, and for the files of its bases.
const FILLED_EIGHTHS: u64 = 7;

/// Once bases hold this part of what is staged, all stretches are brought level.
const HELD_PART: u64 = 4;

/// It starts on a lane of the trial that is ahead by as many bytes as so many steps weigh, about 500 MB. It stays with it down to a quarter of that. The kernel still has
/// those pages, so a large ledger is read once. With a smaller one it waits, and leaves the trial all cores.
const TRAILING_STEPS: u64 = 16;

/// The accounts that an unfinished trial has passed in one of its lanes.
#[derive(Clone, Debug)]
pub struct Tried {
    /// The lowest key.
    pub from: Vec<u8>,
    /// The first key that it has not passed, if there is one.
    pub until: Option<Vec<u8>>,
}

/// The disk that staged work has before H, and what it takes.
pub(super) struct Room {
    allowed: u64,
    staged: u64,
    /// The files that only its bases still use.
    held: u64,
}

impl State {
    /// Whether an upgrade is pending whose conversion can be staged already. A repair and a return cannot, since a sweep may be
    /// rewriting their input.
    pub fn has_early_staging(&self) -> bool {
        let system = self.system();
        let converts = system.pending.as_ref().is_some_and(|it| {
            it.code_stored && it.upgrade.layout > system.layout && it.upgrade.mode != Mode::Return
        });
        converts && system.open_migration().is_none() && system.rules().ends_chunks_at_keys
    }

    /// The system state whose migration a stager works on: that of the next block, or else that of H.
    pub(super) fn staged_system(&self, next: System) -> Result<System, Fault> {
        let mut system = self.with_giants(next)?;
        if let Some(pending) = system.pending.as_ref().filter(|_| self.has_early_staging()) {
            system.enact_code(pending.upgrade.height, u64::MAX);
        }
        Ok(system)
    }

    /// The blocks between this state and the H of a migration.
    pub(super) fn blocks_before(&self, migration: &Migration) -> u64 {
        migration.enacted_at.saturating_sub(self.height() + 1)
    }

    /// Whether the pending code has been compiled, and is sure not to overflow a thread's stack. Otherwise the trial objects.
    pub(super) fn can_run_early(&self, migration: &Migration) -> bool {
        let runtime = self.runtimes.get(&migration.converters[0]);
        runtime
            .is_some_and(|it| it.native_stack_bytes().is_none_or(|bytes| bytes <= NATIVE_STACK_BYTES as u64))
    }
}

impl Room {
    /// It leaves what the migration needs. Unless the operator has set a limit, it also leaves half of the rest.
    pub fn of(work: &Work, state: &State) -> Result<Self, Fault> {
        let (Work { table, store, copy_bytes, .. }, most) = (work, work.keeping.flatten());
        // The index takes no more than what it says does in memory.
        let (staged, held) = (table.seal().bytes() + table.memory(), store.held_bytes());
        let needed = left_to_migration(state.tree()) + copy_bytes;
        let spare = store.free_bytes()?.saturating_add(staged + held).saturating_sub(needed);
        Ok(Self { allowed: most.map_or(spare / 2, |most| most.min(spare)), staged, held })
    }

    /// How much more may be staged.
    pub fn left(&self) -> u64 {
        (self.allowed / 8 * FILLED_EIGHTHS).saturating_sub(self.staged + self.held)
    }

    /// Whether the bases must go, so that their files can.
    pub fn is_pressed(&self) -> bool {
        self.held > (self.staged / HELD_PART).min(self.allowed.saturating_sub(self.staged))
    }

    /// How much staged work must go.
    pub fn excess(&self) -> u64 {
        if self.staged > self.allowed { self.staged - self.allowed / 8 * FILLED_EIGHTHS } else { 0 }
    }
}

impl Table {
    /// The gap behind the trial that is due, if any is. It prefers the one at which it has `begun`.
    pub(super) fn gap_behind(
        &self,
        lanes: &[Tried],
        tree: &Tree,
        units: Units<'_>,
        begun: Option<&[u8]>,
    ) -> Result<Option<Cursor>, Fault> {
        let (unit, trailing) = (units.unit(), TRAILING_STEPS * units.step_weight);
        let passes: &[_] = match unit {
            Unit::Item => &[&[Range::Headers][..], &[Range::Entries]],
            Unit::Account => &[&[Range::Headers, Range::Entries][..]],
        };
        let mut due = Vec::new();
        for (Tried { from, until }, ranges) in
            lanes.iter().flat_map(|lane| passes.iter().map(move |it| (lane, it)))
        {
            let staged = self.stretches_from(ranges[0], from).last();
            let Some(gap) = staged.map_or(Some(from), |last| last.until.as_ref()) else { continue };
            let bytes_from = |key: &Vec<u8>| -> Result<u64, Fault> {
                ranges.iter().map(|range| Ok(tree.totals_from(*range, key)?.bytes)).sum()
            };
            let behind = bytes_from(gap)?.saturating_sub(until.as_ref().map_or(Ok(0), bytes_from)?);
            let is_begun = begun == Some(gap);
            if behind >= if is_begun { trailing / 4 } else { trailing } {
                due.push(((is_begun, behind), unit.cursor_after(ranges[0], Some(gap.clone()))));
            }
        }
        Ok(due.into_iter().max_by_key(|(rank, _)| *rank).map(|(_, cursor)| cursor))
    }

    /// Whether so many units have failed that the sweep would pause itself.
    pub(super) fn has_too_many_failures(&self) -> bool {
        let left = self.stretches.iter().flat_map(|stretch| &stretch.left);
        left.filter(|left| left.why != Unfolded::Large).nth(MAX_PARKED as usize).is_some()
    }
}
