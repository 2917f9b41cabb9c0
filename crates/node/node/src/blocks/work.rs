//! The time that this process has spent on recent blocks.

use super::gauge::{Gauge, Load};
use crate::life::Life;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use stepwise_producer::Work;
use stepwise_types::Height;

/// The blocks whose [`Work`] is remembered.
const WORK_BLOCKS: usize = 10_000;

pub struct WorkLog {
    life: Arc<Life>,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    work: BTreeMap<Height, Work>,
    over_budget_blocks: u64,
    blown_fuses: u64,
    /// The block that is durable in the history only, and whose state is still being written.
    storing: Option<Height>,
    /// That block's, or the last one's.
    load: Load,
    gauge: Gauge,
}

impl WorkLog {
    pub fn new(life: Arc<Life>) -> Self {
        Self { life, log: Mutex::default() }
    }

    /// Notes the block whose state is being written, or that none is.
    pub(super) fn set_storing(&self, height: Option<Height>) {
        self.log.lock().storing = height;
    }

    /// Notes how full the block is whose state is being written.
    pub(super) fn set_load(&self, load: Load) {
        self.log.lock().load = load;
    }

    /// The capacity that this machine carries, once its blocks have been busy enough to tell.
    pub fn carries(&self) -> Option<u64> {
        self.log.lock().gauge.carries()
    }

    /// Records a block whose state is written.
    pub(super) fn record(&self, height: Height, work: Work, budget: Duration) {
        let mut log = self.log.lock();
        log.over_budget_blocks += u64::from(work.overruns(budget));
        log.blown_fuses += u64::from(work.blew_fuse);
        log.work.insert(height, work);
        if log.work.len() > WORK_BLOCKS {
            log.work.pop_first();
        }
        let load = log.load;
        log.gauge.record(height, load, work.total() - work.sweep, budget);
        log.storing = None;
        drop(log);
        self.life.wake();
    }

    pub fn of(&self, height: Height) -> Option<Work> {
        self.log.lock().work.get(&height).copied()
    }

    /// The work on the last block whose state is written.
    pub fn latest(&self) -> Option<Work> {
        let (height, log) = (self.life.height(), self.log.lock());
        log.work.get(&log.storing.map_or(height, |storing| storing - 1)).copied()
    }

    /// The blocks that have [overrun](Work::overruns).
    pub fn over_budget_blocks(&self) -> u64 {
        self.log.lock().over_budget_blocks
    }

    /// The blocks that this node stopped building at its fuse.
    pub fn blown_fuses(&self) -> u64 {
        self.log.lock().blown_fuses
    }

    /// Waits until the latest block's state is written.
    pub async fn stored(&self) {
        let (mut heights, height) = (self.life.heights(), self.life.height());
        let is_storing = || self.log.lock().storing.is_some_and(|storing| storing <= height);
        while is_storing() && heights.changed().await.is_ok() {}
    }
}
