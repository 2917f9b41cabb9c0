//! How many calls and sweep steps a block takes. No clock, no I/O.
//!
//! Each validator adopts the steps that it has staged before the proposal comes, and times them. So only calls
//! and the commit are predicted. Its [`Pace`] turns that into a [`Capacity`], which it reports, and the leader's
//! [`Peers`] choose a block that fits those who are present. `docs/internals/pace.md` has the rules for operators.

mod catch_up;
mod cost;
mod limiter;
mod limits;
mod peers;
mod rate;
mod update;
mod work;

pub use catch_up::{FULL_SPEED_BLOCKS, RECOVERY_BLOCKS, Standing, staging_time};
pub use limiter::Limiter;
pub use limits::{Limits, Plan};
pub use peers::{CARRIED_BLOCKS, Chunk, Peers, STALL_BLOCKS, Swept};
pub use rate::Rate;
pub use update::{Capacity, MAX_STEPS, Report, Staged, Update};
pub use work::{Measured, Probe, Step};

use cost::{Cost, Filling};
use std::time::Duration;
use stepwise_engine::{
    WriteLimit,
    weight::{TYPICAL_TRANSACTION, TYPICAL_WRITTEN_BYTES},
};
use stepwise_types::{Params, rescaled};

/// The percent of the budget that a block is planned to take. The rest is for noise.
const TARGET_PERCENT: u32 = 75;

/// The same calls can take twice as long from one block to the next. So beyond the calls that a chain needs for each
/// second of its budget, they get only this percent. That need is a payday's, which is over twice the standard traffic.
const SAFE_PERCENT: u32 = 45;
const NEEDED_CALLS_PER_SECOND: u64 = 21_000;

/// Calls that are dearer than planned may take it to this percent.
const CUTOFF_PERCENT: u32 = 90;

/// The percent that the sweep gets however busy a block is, so that a migration ends. One step always fits.
const FLOOR_PERCENT: u32 = 5;

/// The floor for steps that payments wait for.
const AWAITED_PERCENT: u32 = 45;

/// The percent that staged steps may take in the first block of new code.
const ENACTMENT_PERCENT: u32 = 25;

/// The percent for steps that nobody can stage. A slower validator that is away offers nothing, yet must run them too.
const UNSTAGEABLE_PERCENT: u32 = 25;

/// Staged steps usually take less than the first percent. Dearer ones, such as those of an index, would fill every
/// block to the target, where a short stall is an overrun. So they fill it only to the second.
const ADOPTING_PERCENT: u32 = 15;
const FILLING_PERCENT: u32 = 60;

/// A block that took less than this percent says little about a large one.
const SMALL_PERCENT: u32 = 25;

/// However slow a machine is, a block may hold this many calls. One with under half as many shows no cost.
const MIN_CALLS: u32 = 500;

/// A call adds as much to a commit's time as this much of a sweep. It writes less, but scattered.
const CALL_BYTES: u64 = 4 << 10;

/// An adopted step writes next to nothing, but the commit must link its pages in. That counts as so many calls for
/// each second of the budget, since a step's size follows that.
const STEP_CALLS_PER_SECOND: u64 = 64;

/// A sweep may write so many times what the last one did, and so much for each millisecond of the budget.
const GROWTH: u64 = 4;
const UNPROVEN_BYTES_PER_MS: u64 = 8 << 10;

/// Scheduled calls get one of this many parts of a block, however many payments wait.
pub const DUE_PARTS: u32 = 10;

/// A stager rests once it is so many slots ahead of the cursor, at its own rate or the median's if that is higher.
pub const LOOKAHEAD_SLOTS: u32 = 2;

/// How long before the slot a node adopts its steps and reports them.
///
/// A leader starts a budget before the slot at the earliest, and the report must reach it.
pub fn preparing_time(params: &Params) -> Duration {
    params.budget() * 5 / 4
}

/// How long before the slot it adds what it has staged since. Most leaders start later than this.
pub fn topping_up_time(params: &Params) -> Duration {
    preparing_time(params) / 2
}

/// One node's model of its own speed.
#[derive(Clone, Debug)]
pub struct Pace {
    budget: Duration,
    /// A call's signature, running and part of the roots.
    call: Cost,
    /// Its running alone, which is as far as a leader's deadline reaches.
    running: Cost,
    /// The commit of a call, or of [`CALL_BYTES`] of a sweep.
    writing: Cost,
    /// The bytes that a call wrote, in the blocks that those costs come from.
    written: Cost,
    /// The last signature check, since a leader times none.
    signature_ns: u64,
    /// The calls of the last two blocks, what the last one's sweep wrote, and what one of its calls weighed.
    calls: [u64; 2],
    sweep_bytes: u64,
    call_weight: u64,
    /// The last commit, if it wrote too little to show a cost. The next takes as long, whatever it adds.
    bare_commit: Duration,
    /// Whether calls beyond a payday's get only [`SAFE_PERCENT`].
    keeps_margin: bool,
}

fn needed_calls(budget: Duration) -> u64 {
    NEEDED_CALLS_PER_SECOND * budget.as_millis() as u64 / 1000
}

/// How many calls a validator must be able to take [without its margin](Pace::without_margin), to offer so many.
pub fn room_to_offer(calls: u32, budget: Duration) -> u32 {
    if u64::from(calls) <= needed_calls(budget) {
        calls
    } else {
        calls.saturating_mul(TARGET_PERCENT) / SAFE_PERCENT
    }
}

/// How a leader builds its block.
#[derive(Clone, Copy, Debug)]
pub struct Orders {
    /// The most that it holds.
    pub plan: Plan,
    /// The weight to keep free of the sweep, for the calls.
    pub weight: u64,
    /// How long it runs calls before it leaves the rest for the next block.
    pub deadline: Duration,
    /// How much those may write, since the roots and the commit come after the deadline.
    pub write_limit: WriteLimit,
    /// Its scheduled calls may weigh as much as this many transfers.
    pub due_calls: u64,
    /// They may take this much of the deadline.
    pub due_time: Duration,
    /// They may take this much of the write limit.
    pub due_bytes: u64,
}

impl Pace {
    /// A model that has measured nothing, and takes a call to cost its weight on one core.
    pub fn new(params: &Params) -> Self {
        let assumed = Cost::new(TYPICAL_TRANSACTION);
        Self {
            budget: params.budget(),
            call: assumed.clone(),
            running: assumed.clone(),
            writing: assumed,
            written: Cost::new(TYPICAL_WRITTEN_BYTES),
            signature_ns: 0,
            calls: [0; 2],
            sweep_bytes: 0,
            call_weight: TYPICAL_TRANSACTION,
            bare_commit: Duration::ZERO,
            keeps_margin: true,
        }
    }

    /// One whose capacity is in proportion to the machine's speed, so that a rehearsal can scale it to another's.
    pub fn without_margin(params: &Params) -> Self {
        Self { keeps_margin: false, ..Self::new(params) }
    }

    /// Plans the coming blocks for this budget. The calls that arrive for each change in proportion.
    pub fn set_budget(&mut self, budget: Duration) {
        if budget != self.budget {
            self.calls = self.calls.map(|calls| rescaled(calls, nanos(self.budget), nanos(budget)));
            self.sweep_bytes = rescaled(self.sweep_bytes, nanos(self.budget), nanos(budget));
            self.budget = budget;
        }
    }

    /// Takes what a probe of this machine has shown, until blocks show more. Cold caches differ too much from
    /// one moment and one machine to the next, so they count twice.
    pub fn calibrate(&mut self, probe: Probe, is_cold: bool) {
        let (signature, account) = (nanos(probe.signature), nanos(probe.account));
        // The probe runs no module and writes nothing.
        let running = (account + account / 2).max(TYPICAL_TRANSACTION / 5) << u8::from(is_cold);
        self.signature_ns = signature;
        self.running.assume(running);
        self.call.assume(signature + running);
        self.writing.assume(running / 2);
        self.bare_commit = probe.commit;
    }

    /// Learns from a committed block.
    pub fn observe(&mut self, block: Measured) {
        let (calls, spent) =
            (block.transactions, block.signatures.unwrap_or_default() + block.execution + block.commit);
        let filling = Filling {
            units: nanos(self.share(SMALL_PERCENT).saturating_sub(spent))
                / (self.call.assumed() + self.writing.assumed()),
            percent: (100 * block.written_bytes / calls.max(1)).div_ceil(self.written.assumed()).max(100),
        };
        // The commit's time is shared out over calls and adopted steps. Some steps cost it nothing, so their
        // count is capped: they can at most halve what a call seems to cost.
        let adopted = block.adopted_steps.min(calls / self.step_calls());
        let (units, least) =
            (calls + self.commit_units(adopted, block.sweep_bytes), u64::from(MIN_CALLS / 2));
        (self.calls, self.sweep_bytes) = ([calls - block.due, self.calls[0]], block.sweep_bytes);
        self.bare_commit = if units < least { block.commit } else { Duration::ZERO };
        if block.is_enactment {
            // The disk is the same under new code.
            [&mut self.call, &mut self.running].into_iter().for_each(Cost::warm_again);
        }
        if units >= least {
            // A sweep's long commit is the disk's own speed.
            let is_bulk = units > 2 * calls && block.commit > self.share(FLOOR_PERCENT);
            self.writing.observe(
                units,
                nanos(block.commit),
                if is_bulk { Filling::default() } else { filling },
            );
        }
        if calls >= least {
            self.signature_ns = block.signatures.map_or(self.signature_ns, |time| nanos(time) / calls);
            self.call.observe(calls, nanos(block.execution) + self.signature_ns * calls, filling);
            self.running.observe(calls, nanos(block.running.unwrap_or(block.execution * 3 / 4)), filling);
            self.observe_writes(&block, filling);
            self.call_weight = block.weight / calls;
        }
    }

    /// Calls that write much more are of another kind, whose higher costs are no stall to be ignored.
    fn observe_writes(&mut self, block: &Measured, filling: Filling) {
        let usual = self.written.expected();
        self.written.observe(block.transactions, block.written_bytes, filling);
        if self.written.has_jumped_from(usual) {
            let Self { call, running, writing, written, .. } = self;
            [call, running, writing, written].into_iter().for_each(Cost::keep_last);
        }
    }

    /// The calls that a pool may count on, where a block is planned for so many. The probe runs no module, so
    /// until a block has shown what calls cost, that is half, and no more than a busy chain `carried` before.
    pub fn assured(&self, calls: u32, carried: u32) -> u32 {
        let before = if carried >= MIN_CALLS { carried } else { u32::MAX };
        if self.call.is_measured() { calls } else { calls.div_ceil(2).min(before) }
    }

    /// Whether one more step like the last would be within the floor.
    pub fn floor_wants_step(&self, done: &[Step]) -> bool {
        done.len() < MAX_STEPS
            && done
                .last()
                .is_none_or(|last| self.floor(done.iter().chain([last])).steps as usize > done.len())
    }

    /// Whether it would be within the floor, or fit beside the calls of one of the last two blocks.
    pub fn wants_step(&self, done: &[Step]) -> bool {
        let room = |last| self.beside_each(done.iter().chain([last])).get(done.len()).copied();
        let fits = done
            .last()
            .and_then(room)
            .is_some_and(|room| u64::from(room) >= self.calls[0].min(self.calls[1]));
        // The first step's time includes starting the converters, so after an adopted first step a second is
        // always tried.
        matches!(done, [first] if first.is_adopted)
            || self.floor_wants_step(done)
            || fits && done.len() < MAX_STEPS
    }

    /// What this node can take, given the steps that it has run.
    pub fn capacity(&self, done: &[Step]) -> Capacity {
        let floor = self.floor(done.iter());
        // However slow a step is, calls keep a share.
        let floor = Sweep { time: floor.time.min(self.share(AWAITED_PERCENT)), ..floor };
        Capacity {
            transactions: self.room(TARGET_PERCENT)(floor).unwrap_or(0).max(MIN_CALLS),
            floor: floor.steps,
            beside_step: self.beside_each(done.iter()),
        }
    }

    /// How long before the slot a leader starts on this many calls. New code gets half the budget at least.
    pub fn building_time(&self, calls: u64, is_enactment: bool) -> Duration {
        let each_ns = self.call.expected().saturating_sub(self.signature_ns);
        let least = if is_enactment { self.budget / 2 } else { Duration::ZERO };
        Duration::from_nanos(each_ns.saturating_mul(calls + u64::from(MIN_CALLS))).clamp(least, self.budget)
    }

    /// Turns a plan into a leader's orders.
    ///
    /// Calls that are dearer than expected here are as much dearer everywhere. So the slowest validator has spent its
    /// room when this one has run for as long as so many usually take, or written as much. Each is a limit of its own,
    /// since that validator may have a slow processor or a slow disk.
    ///
    /// A leader goes on to the cutoff, since a slow moment of its own must not leave payments waiting. But what the
    /// first calls of a fold cost differs too much from one machine to the next.
    pub fn orders(&self, plan: Plan, begins_fold: bool) -> Orders {
        let spare =
            u64::from(plan.full) * u64::from(CUTOFF_PERCENT - TARGET_PERCENT) / u64::from(TARGET_PERCENT);
        let calls = u64::from(plan.room) + if begins_fold { 0 } else { spare };
        // A plan has room for `MIN_CALLS` however dear they are, but the budget may not.
        let affordable = nanos(self.share(CUTOFF_PERCENT)) / (self.call.expected() + self.writing.expected());
        // Scheduled calls also get half of the room that payments and the sweep leave.
        let due_calls = u64::from(plan.full / DUE_PARTS + plan.room.saturating_sub(plan.transactions) / 2);
        Orders {
            plan,
            due_calls,
            due_time: Duration::from_nanos(self.running.expected().saturating_mul(due_calls)),
            due_bytes: self.written.expected().saturating_mul(due_calls),
            weight: (self.call_weight + self.call_weight / 8).saturating_mul(plan.transactions.into()),
            deadline: Duration::from_nanos(self.running.expected().saturating_mul(calls.min(affordable))),
            write_limit: WriteLimit {
                bytes: self.written.expected().saturating_mul(calls),
                least_calls: MIN_CALLS as usize,
            },
        }
    }

    /// The first steps that fit in the floor's share with their commit.
    fn floor<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> Sweep {
        let writing_ns = self.writing.expected();
        let fits = |sum: &Sweep| {
            let percent = if sum.last.is_awaited { AWAITED_PERCENT } else { FLOOR_PERCENT };
            self.cost_ns(sum, writing_ns) <= nanos(self.share(percent)) && sum.bytes <= self.proven_bytes()
        };
        sums(steps).take_while(|sum| sum.steps == 1 || fits(sum)).last().unwrap_or_default()
    }

    /// No block shows yet what calls cost under new code, so its first one leaves them twice their room.
    fn beside_each<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> Vec<u32> {
        let is_modest = |sum: &Sweep| {
            sum.last.is_adopted
                && self.cost_ns(sum, self.writing.expected()) <= nanos(self.share(ENACTMENT_PERCENT))
                && self.room(TARGET_PERCENT)(*sum).is_some_and(|room| u64::from(room) >= 2 * self.calls[0])
        };
        let is_safe =
            |sum: &Sweep| (!sum.last.is_enactment || is_modest(sum)) && sum.bytes <= self.proven_bytes();
        let leaves_commit = |sum: &Sweep| sum.time + self.bare_commit <= self.share(TARGET_PERCENT);
        let spares_absent = |sum: &Sweep| sum.unstageable <= self.share(UNSTAGEABLE_PERCENT);
        let (room, spare_room) = (self.room(TARGET_PERCENT), self.room(FILLING_PERCENT));
        let is_dear = |sum: &Sweep| {
            sum.last.is_adopted && !sum.last.is_awaited && sum.time > self.share(ADOPTING_PERCENT)
        };
        sums(steps)
            .take_while(is_safe)
            .take_while(leaves_commit)
            .take_while(spares_absent)
            .map_while(|sum| if is_dear(&sum) { spare_room(sum) } else { room(sum) })
            .collect()
    }

    /// Gives the calls that fit beside a sweep in this percent of the budget, if the sweep itself fits.
    fn room(&self, percent: u32) -> impl Fn(Sweep) -> Option<u32> {
        let (target, writing_ns) = (nanos(self.share(percent)), self.writing.expected());
        let call_ns = self.call.expected() + writing_ns;
        let needed = if self.keeps_margin { needed_calls(self.budget) } else { u64::MAX };
        let safe = needed.max(nanos(self.share(SAFE_PERCENT)) / call_ns);
        move |sweep| {
            let calls = target.checked_sub(self.cost_ns(&sweep, writing_ns))? / call_ns;
            Some(u32::try_from(calls.min(safe)).unwrap_or(u32::MAX))
        }
    }

    /// A sweep's time with its part of the commit.
    fn cost_ns(&self, sweep: &Sweep, writing_ns: u64) -> u64 {
        nanos(sweep.time)
            .saturating_add(writing_ns.saturating_mul(self.commit_units(sweep.adopted, sweep.bytes)))
    }

    /// The calls that add as much to a commit as a sweep.
    fn commit_units(&self, adopted_steps: u64, bytes: u64) -> u64 {
        adopted_steps * self.step_calls() + bytes / CALL_BYTES
    }

    fn step_calls(&self) -> u64 {
        // The steps of short blocks are up to four times as large for their budget.
        let size = self.budget.max((4 * self.budget).min(Duration::from_secs(2)));
        (STEP_CALLS_PER_SECOND * size.as_millis() as u64).div_ceil(1000)
    }

    fn share(&self, percent: u32) -> Duration {
        self.budget * percent / 100
    }

    /// The most that a sweep may write.
    fn proven_bytes(&self) -> u64 {
        self.sweep_bytes * GROWTH + self.budget.as_millis() as u64 * UNPROVEN_BYTES_PER_MS
    }
}

/// The first step, the first two together, and so on.
fn sums<'a>(steps: impl Iterator<Item = &'a Step>) -> impl Iterator<Item = Sweep> {
    steps.scan(Sweep::default(), |sum, step| {
        *sum = Sweep {
            steps: sum.steps + 1,
            adopted: sum.adopted + u64::from(step.is_adopted),
            time: sum.time + step.time,
            unstageable: sum.unstageable + step.time * u32::from(step.is_unstageable),
            bytes: sum.bytes + step.bytes,
            last: *step,
        };
        Some(*sum)
    })
}

/// Some first steps of a block.
#[derive(Clone, Copy, Default)]
struct Sweep {
    steps: u32,
    adopted: u64,
    time: Duration,
    /// The part of that in steps that nobody can stage.
    unstageable: Duration,
    bytes: u64,
    last: Step,
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}
