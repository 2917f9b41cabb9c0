//! The least pace of a migration: a straight line, which no slow or lying validator may hold the sweep below.

use crate::{State, System};
use stepwise_types::{Height, Phase};

/// The line starts so many blocks after H. The sweep never owes more than it rises in as many.
const GRACE_BLOCKS: u64 = 10;

/// In each block it rises by this part of the block weight.
const SCHEDULE_PART: u64 = 2;

impl System {
    /// The steps by which the line rises in block `height`. It stands still with the sweep.
    fn rise(&self, height: Height, step_weight: u64) -> i64 {
        let running = self.open_migration().filter(|migration| {
            migration.progress.phase == Phase::Migrating && height >= migration.enacted_at + GRACE_BLOCKS
        });
        running.map_or(0, |migration| {
            let steps = (self.block_weight / SCHEDULE_PART / step_weight).max(1);
            steps.min(migration.ceiling.steps.unwrap_or(u32::MAX).into()) as i64
        })
    }

    /// Counts the `steps` of block `height`, before its phase is settled.
    pub(crate) fn keep_schedule(&mut self, height: Height, step_weight: u64, steps: u32) {
        let rise = self.rise(height, step_weight);
        if let Some(migration) = self.open_migration_mut() {
            migration.behind = (migration.behind + rise - i64::from(steps)).min(rise * GRACE_BLOCKS as i64);
        }
    }
}

impl State {
    /// The steps that would bring the next block's sweep up to its schedule. Before protocol 6 the state does not count
    /// them, and each block owes its own share.
    pub fn scheduled_steps(&self) -> u32 {
        let Ok(system) = self.next_system() else { return 0 };
        let behind = system.open_migration().map_or(0, |migration| migration.behind);
        (behind + system.rise(self.height() + 1, self.params().step_weight)).clamp(0, u32::MAX.into()) as u32
    }
}
