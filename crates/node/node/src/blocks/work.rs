//! The time that this process has spent on recent blocks.

use super::gauge::{Gauge, Load};
use crate::life::Life;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use stepwise_engine::Applied;
use stepwise_producer::Work;
use stepwise_types::{Height, api::CallsWeight};

/// The blocks whose [`Work`] is remembered.
const WORK_BLOCKS: usize = 10_000;

/// The blocks that a [`CallsWeight`] covers.
const WEIGHED_BLOCKS: usize = 10;

/// Hints count for so many blocks beyond the final one.
const HINTED_BLOCKS: Height = 16;

/// Checking its calls' signatures adds up to this part to the time of a block.
const SIGNATURES_PART: u32 = 5;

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
    /// For the blocks that are not written yet.
    ahead: BTreeMap<Height, Ahead>,
    delays: BTreeMap<Height, Delays>,
    /// The latest first.
    weighed: VecDeque<Weighed>,
}

/// What has gone on the hints for one block.
#[derive(Clone, Copy, Default)]
struct Ahead {
    time: Duration,
    /// The [part](super::gauge::slack) of that time which the block would not have taken.
    slack: Duration,
    bytes: u64,
}

/// What has held one block up before the producer had it.
#[derive(Clone, Copy, Default)]
struct Delays {
    wait: Duration,
    checks: Duration,
}

/// One block's calls, their weight and their room.
struct Weighed {
    calls: u64,
    weight: u64,
    room: u64,
    is_full: bool,
}

impl Log {
    fn delay(&mut self, height: Height, change: impl FnOnce(&mut Delays)) {
        change(self.delays.entry(height).or_default());
    }

    fn completed(&self, height: Height, work: Work) -> Work {
        let Ahead { time, bytes, .. } = self.ahead.get(&height).copied().unwrap_or_default();
        let Delays { wait, checks } = self.delays.get(&height).copied().unwrap_or_default();
        let (recovery, signatures) = (work.recovery + wait, work.signatures + checks);
        Work { ahead: time, ahead_bytes: bytes, recovery, signatures, ..work }
    }

    fn record(&mut self, height: Height, work: Work, budget: Duration) {
        self.over_budget_blocks += u64::from(work.overruns(budget));
        self.blown_fuses += u64::from(work.blew_fuse);
        self.work.insert(height, work);
        if self.work.len() > WORK_BLOCKS {
            self.work.pop_first();
        }
        // A block whose leader gives no hints has to do their work too, and no live block is spared its signatures.
        let slack = self.ahead.get(&height).map_or(Duration::ZERO, |it| it.slack);
        let time = work.total() - work.sweep + work.ahead.saturating_sub(slack);
        let spared = if work.trusted_seal { time / SIGNATURES_PART } else { Duration::ZERO };
        self.gauge.record(height, self.load, time + spared, budget);
        self.ahead.retain(|later, _| *later > height);
        self.delays.retain(|later, _| *later > height);
        self.storing = None;
    }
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

    /// Notes some time and bytes that have gone on hints for a block.
    pub(super) fn note_ahead(&self, height: Height, time: Duration, bytes: usize) {
        self.change_ahead(height, |it| (it.time, it.bytes) = (it.time + time, it.bytes + bytes as u64));
    }

    /// Notes a part of that time which the gauge leaves out.
    pub(super) fn note_slack(&self, height: Height, slack: Duration) {
        self.change_ahead(height, |it| it.slack += slack);
    }

    fn change_ahead(&self, height: Height, change: impl FnOnce(&mut Ahead)) {
        let last = self.life.height();
        if (last + 1..=last + HINTED_BLOCKS).contains(&height) {
            change(self.log.lock().ahead.entry(height).or_default());
        }
    }

    /// Notes that a block has waited so long for warm caches. Several requests for one block wait side by side.
    pub(super) fn note_wait(&self, height: Height, time: Duration) {
        self.log.lock().delay(height, |it| it.wait = it.wait.max(time));
    }

    /// Notes the time of a check that a block had to pass before it could run.
    pub(super) fn note_check(&self, height: Height, time: Duration) {
        self.log.lock().delay(height, |it| it.checks += time);
    }

    /// Adds all those notes to the producer's `work` on a block.
    pub(super) fn completed(&self, height: Height, work: Work) -> Work {
        self.log.lock().completed(height, work)
    }

    /// Notes what a final block's calls have weighed.
    pub(super) fn note_weight(&self, applied: &Applied) {
        let (calls, weight, room) = (applied.calls(), applied.calls_weight, applied.calls_room);
        let mut log = self.log.lock();
        log.weighed.push_front(Weighed { calls, weight, room, is_full: applied.is_full() });
        log.weighed.truncate(WEIGHED_BLOCKS);
    }

    /// What the calls of the latest blocks have weighed, if they took a tenth of their room. Fewer calls share less, and so
    /// weigh more each.
    pub fn calls_weight(&self, block_time: Duration) -> Option<CallsWeight> {
        let log = self.log.lock();
        let sum = |of: fn(&Weighed) -> u64| log.weighed.iter().map(|it| u128::from(of(it))).sum::<u128>();
        let (calls, weight, room) = (sum(|it| it.calls), sum(|it| it.weight), sum(|it| it.room));
        let milliseconds = block_time.as_millis().max(1) * log.weighed.len() as u128;
        (calls > 0 && 10 * weight > room).then(|| CallsWeight {
            per_call: (weight / calls) as u64,
            capacity: (1000 * calls * room / weight / milliseconds) as u64,
            are_blocks_full: 2 * log.weighed.iter().filter(|it| it.is_full).count() > log.weighed.len(),
        })
    }

    /// The capacity that this machine carries, once its blocks have been busy enough to tell.
    pub fn carries(&self) -> Option<u64> {
        self.log.lock().gauge.carries()
    }

    /// Records a block whose state is written.
    pub(super) fn record(&self, height: Height, work: Work, budget: Duration) {
        self.log.lock().record(height, work, budget);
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

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Duration = Duration::from_secs(2);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn a_wait_and_a_check_before_a_block_count_against_its_budget() {
        let mut log = Log::default();
        log.delay(2, |it| (it.wait, it.checks) = (ms(700), ms(400)));
        for height in 1..=3 {
            let work = log.completed(height, Work { execution: ms(1000), ..Work::default() });
            log.record(height, work, BUDGET);
        }
        let times = Vec::from_iter(log.work.values().map(|it| (it.total(), it.recovery)));
        assert_eq!(times, [(ms(1000), ms(0)), (ms(1400), ms(700)), (ms(1000), ms(0))]);
        assert_eq!(log.over_budget_blocks, 1);
    }

    #[test]
    fn a_machine_that_only_replays_is_gauged_as_if_it_checked_signatures() {
        let carries = |execution, trusted_seal| {
            let mut log =
                Log { load: Load { weight: 4_000_000_000, limit: 4_000_000_000 }, ..Log::default() };
            let work = Work { execution, trusted_seal, ..Work::default() };
            (1..=5).for_each(|height| log.record(height, work, BUDGET));
            log.gauge.carries().unwrap()
        };
        assert_eq!(carries(ms(1000), true), carries(ms(1200), false));
    }
}
