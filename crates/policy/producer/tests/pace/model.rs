//! Validators with modelled costs, 6 s slots and a budget of 2 s.
//!
//! Weights are honest: a full block takes the slowest machine that founds the network half the budget.

use std::{collections::VecDeque, time::Duration};
use stepwise_engine::Kept;
use stepwise_producer::{
    Work,
    pace::{
        Calls, Limiter, Next, Plan, Rate, Report, Reports, Saved, Staged, Standing, fuse, most_spliced,
        stays_empty, sweep_fuse,
    },
};
use stepwise_types::{Hash, Height, Leg, Params, Position, PublicKey};

pub const BUDGET: Duration = Duration::from_secs(2);
const SLOT: Duration = Duration::from_secs(6);

/// The calls that the engine runs whatever the time.
const UNTIMED_CALLS: u32 = 500;

/// The most steps in a block, and the most that a machine has room to stage ahead.
const ALLOWANCE: u32 = 384;
const ROOM: u32 = 3 * ALLOWANCE;

/// Steps that cannot be staged weigh an eighth of a full block, so they take the minimum machine this long.
const UNSTAGED_TIME: Duration = Duration::from_millis(125);

/// How a validator takes part.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Honest,
    /// Its report comes after the leader has chosen.
    Late,
    /// It misses blocks, and catches up on them once it has another role.
    Away,
    /// It says for ever that it is catching up.
    LyingBehind,
    LyingLow,
    LyingHigh,
}

#[derive(Clone)]
pub struct Machine {
    pub role: Role,
    /// Multiplies every cost of the processor, in percent.
    pub slowness: u32,
    /// Each part of each block takes up to this percent more or less, at random.
    pub noise: u32,
    /// What a call and its part of the roots take, and what it takes outside blocks.
    pub call_us: u32,
    pub admission_us: u32,
    /// What a call adds to the commit.
    pub call_bytes: u32,
    /// What sweeping a step takes and writes.
    pub step_ms: u32,
    pub step_mib: u32,
    /// What adopting a staged one takes. With zero, nothing can be staged.
    pub adopt_us: u32,
    /// What bringing staged work level with one call takes. Only a machine that replays a block does that inside it.
    pub level_us: u32,
    /// What an adopted step adds to the commit.
    pub link_us: u32,
    /// A block's steps from this one on take these instead.
    pub hard: Option<(u32, u32, u32)>,
    pub disk_mib_s: u32,
    pub sync_ms: u32,
    /// Added to the next block's execution, or to its commit.
    pub pause_ms: u32,
    pub stall_ms: u32,
    /// In thousandths of a step.
    staged: u32,
    work: Work,
    standing: Standing,
    /// The blocks that it has missed, and the time that it has put into the first.
    backlog: VecDeque<(Height, Work)>,
    replayed: Duration,
    calls: u32,
    rate: Rate,
    /// The calls of the migration since it last staged, and of the block before.
    unlevelled: u32,
}

pub struct Network {
    pub machines: Vec<Machine>,
    /// Only the leader's matter.
    reports: Reports,
    /// The slowness of the minimum machine.
    pub minimum: u32,
    /// The calls in a full block, if the operators have not chosen them by that machine.
    pub limit: Option<u32>,
    pub leader: usize,
    pub height: Height,
    pub is_enactment: bool,
    pub is_awaited: bool,
    /// Whether the next block's leader lies, and takes no steps.
    pub is_withheld: bool,
    /// The earlier proposals of each height.
    pub failed: u32,
    /// The ancestors of each block that are not final.
    pub lag: u64,
    /// Whether blocks name where their staged steps end, as from protocol 6 on.
    names_ends: bool,
    /// The steps of the whole migration, if it has an end.
    pub ledger: Option<u32>,
    /// So many steps at its start are turns of a large account.
    pub turns: u32,
    /// The steps that blocks have taken since H.
    cursor: u32,
    enacted_at: Height,
    draws: u64,
}

/// A block, and how it went.
pub struct Block {
    pub steps: u32,
    pub calls: u32,
    /// The time of the slowest validator that is present and does not lie, with its wait for staging.
    pub slowest: Duration,
    pub held_by: Option<usize>,
    /// The validators that have blocks to catch up on.
    pub behind: usize,
    /// What it takes the slowest of those, apart from staging.
    pub slowest_replay: Duration,
    /// The same with its wait for staging.
    pub longest_wait: Duration,
    /// Whether it left calls waiting.
    pub is_full: bool,
}

fn params() -> Params {
    Params::for_devnet(SLOT, 2)
}

fn key(index: usize) -> PublicKey {
    PublicKey(Hash::of(&index.to_le_bytes()).0)
}

impl Machine {
    fn new(slowness: u32) -> Self {
        Self {
            role: Role::Honest,
            slowness,
            noise: 0,
            call_us: 20,
            admission_us: 0,
            call_bytes: 1500,
            step_ms: 30,
            step_mib: 0,
            adopt_us: 0,
            level_us: 0,
            link_us: 0,
            hard: None,
            disk_mib_s: 400,
            sync_ms: 5,
            pause_ms: 0,
            stall_ms: 0,
            staged: 0,
            work: Work::default(),
            standing: Standing::default(),
            backlog: VecDeque::new(),
            replayed: Duration::ZERO,
            calls: 0,
            rate: Rate::default(),
            unlevelled: 0,
        }
    }

    /// Forgets what it has measured and staged.
    pub fn restart(&mut self) {
        (self.staged, self.rate) = (0, Rate::default());
    }

    /// What it tells the others of its saved work.
    fn saved(&self, kept: Kept) -> Saved {
        let levelling_rate = SLOT.as_nanos().checked_div(self.time(self.level_us).as_nanos());
        let (rate, levelling_rate) =
            (self.rate.steps_in(SLOT, 1000), levelling_rate.map_or(u32::MAX, |it| it as u32));
        match self.role {
            Role::LyingLow | Role::LyingBehind => Saved { kept: Kept::default(), rate: 1, levelling_rate: 1 },
            _ => Saved { kept, rate, levelling_rate },
        }
    }

    fn time(&self, micros: u32) -> Duration {
        Duration::from_micros(micros.into()) * self.slowness / 100
    }

    fn stages(&self) -> bool {
        self.adopt_us > 0
    }

    /// Stages in the time that the last block has left, and gives its rate.
    fn stage(&mut self) -> u32 {
        let idle = SLOT.saturating_sub(self.work.total() + self.work.recovery);
        let (own, each) =
            (idle.saturating_sub(self.time(self.admission_us * self.calls)), self.time(1000 * self.step_ms));
        if self.stages() {
            let steps = (1000 * own.as_nanos() / each.as_nanos()) as u32;
            self.staged = (self.staged + steps).min(1000 * ROOM);
            self.rate.observe(steps.into(), SLOT, SLOT);
        }
        self.rate.steps_in(SLOT, 1000)
    }

    /// Spends a slot on the blocks that it has missed, and says whether it tells the leader that it is behind.
    fn catch_up(&mut self, tip: Height) -> bool {
        self.standing.start(self.backlog[0].0 - 1);
        self.replayed += SLOT;
        let time = |work: &Work| work.total() + work.recovery;
        while let Some((height, work)) = self.backlog.pop_front_if(|(_, work)| time(work) <= self.replayed) {
            self.replayed -= time(&work);
            self.standing.committed(height, &work, false, &params());
        }
        if self.backlog.is_empty() {
            self.work =
                Work { recovery: SLOT.saturating_sub(std::mem::take(&mut self.replayed)), ..Work::default() };
        }
        self.standing.says_behind(tip - self.backlog.len() as Height, tip, SLOT * (tip as u32 + 1), &params())
    }

    /// A step's time, and what it writes.
    fn step(&self, index: u32) -> (Duration, u64) {
        let hard = self.hard.filter(|(from, ..)| index >= *from);
        let (ms, mib) = hard.map_or((self.step_ms, self.step_mib), |(_, ms, mib)| (ms, mib));
        let (micros, mib) = if self.stages() { (self.adopt_us, 0) } else { (1000 * ms, mib) };
        (self.time(micros), u64::from(mib) << 20)
    }

    fn sweep(&self, steps: u32) -> Duration {
        (0..steps).map(|index| self.step(index).0).sum()
    }

    fn is_absent(&self) -> bool {
        self.role == Role::Away || !self.backlog.is_empty()
    }

    /// The steps that it runs ahead.
    fn ready(&self, most_unstaged: u32) -> u32 {
        let most = if self.stages() { ALLOWANCE.min(self.staged / 1000) } else { most_unstaged };
        let mut spent = Duration::ZERO;
        let fits = |index: &u32| {
            spent += self.step(*index).0;
            *index == 0 || spent <= sweep_fuse(&params())
        };
        (0..most).take_while(fits).count() as u32
    }

    fn execution(&self, calls: u32) -> Duration {
        self.time(3000 + self.call_us * calls)
    }

    /// The part of the execution that comes before the roots.
    fn running(&self, calls: u32) -> Duration {
        self.execution(calls) * 6 / 10
    }

    fn written_bytes(&self, calls: u32) -> u64 {
        u64::from(self.call_bytes) * u64::from(calls)
    }

    /// Runs a block whose steps, apart from so many `turns`, pass this part of the ledger, in thousandths.
    fn run(
        &mut self,
        height: Height,
        [steps, turns, part, calls]: [u32; 4],
        mut draw: impl FnMut() -> u32,
    ) -> Duration {
        let noise = self.noise;
        let mut noisy = |time: Duration| time * (100 - noise + (draw() + draw()) * noise / 255) / 100;
        let sweep_bytes: u64 = (0..steps).map(|index| self.step(index).1).sum();
        let once = |ms: &mut u32| Duration::from_millis(std::mem::take(ms).into());
        let execution = noisy(self.execution(calls)) + once(&mut self.pause_ms);
        let writing = (sweep_bytes + self.written_bytes(calls)) / u64::from(self.disk_mib_s);
        let commit =
            noisy(Duration::from_micros(1000 * u64::from(self.sync_ms) + writing)) + once(&mut self.stall_ms);
        let commit = commit + self.time(self.link_us) * steps;
        let missing = if self.stages() { (1000 * steps).saturating_sub(self.staged) } else { 0 };
        let missing = if self.is_absent() { missing.max(1000 * turns) } else { missing };
        let levelling = self.time(self.level_us) * self.unlevelled * part / 1000 * self.is_absent().into();
        let (sweep, recovery) = (self.sweep(steps) + levelling, self.time(self.step_ms) * missing);
        self.unlevelled = calls + if self.is_absent() { self.unlevelled } else { 0 };
        self.work =
            Work { sweep, execution, commit, recovery, catching_up: self.is_absent(), ..Work::default() };
        (self.staged, self.calls) = (self.staged.saturating_sub(1000 * steps), calls);
        if self.is_absent() {
            self.backlog.push_back((height, self.work));
            return Duration::ZERO;
        }
        self.standing.committed(height, &self.work, true, &params());
        self.work.total() + recovery
    }
}

impl Network {
    pub fn new(slowness: impl Iterator<Item = u32>, names_ends: bool) -> Self {
        let machines = Vec::from_iter(slowness.map(Machine::new));
        Self {
            reports: Reports::new(Some(key(0)), (0..machines.len()).map(key)),
            minimum: machines.iter().map(|it| it.slowness).max().unwrap(),
            limit: None,
            machines,
            leader: 0,
            height: 0,
            is_enactment: false,
            is_awaited: false,
            is_withheld: false,
            failed: 0,
            lag: 0,
            names_ends,
            ledger: None,
            turns: 0,
            cursor: 0,
            enacted_at: 1,
            draws: 0,
        }
    }

    /// Has a leader take over that has heard nobody.
    pub fn lead(&mut self, leader: usize) {
        (self.leader, self.reports) =
            (leader, Reports::new(Some(key(leader)), (0..self.machines.len()).map(key)));
    }

    /// The calls in a full block. They weigh what they cost most machines, on the slowest disk.
    fn full(&self) -> u32 {
        let call_us = self.machines.iter().map(|it| it.call_us).min().unwrap();
        let writing_ns = self.machines.iter().map(|it| 1000 * it.call_bytes / it.disk_mib_s).max().unwrap();
        self.limit.unwrap_or(BUDGET.as_nanos() as u32 / 2 / (10 * call_us * self.minimum + writing_ns))
    }

    /// The steps that a block may have if they cannot be staged: one at least.
    fn most_unstaged(&self) -> u32 {
        let (minimum, mut spent) =
            (Machine { slowness: self.minimum, ..self.machines[0].clone() }, Duration::ZERO);
        let fits = |index: &u32| {
            let (time, bytes) = minimum.step(*index);
            spent += time + Duration::from_micros(bytes / u64::from(minimum.disk_mib_s));
            *index == 0 || spent <= UNSTAGED_TIME
        };
        (0..ALLOWANCE).take_while(fits).count() as u32
    }

    /// Has all convert so many steps in the notice of a migration that the next block enacts, and say so.
    pub fn give_notice(&mut self, steps: u32) {
        (self.enacted_at, self.cursor) = (self.height + 1, 0);
        for index in 0..self.machines.len() {
            self.machines[index].staged = 1000 * steps;
            let kept = Kept { reach: Position::default(), but_for_turns: self.at(steps) };
            self.reports.hear_saved(key(index), self.machines[index].saved(kept));
        }
    }

    /// The position after so many steps from the cursor. A migration with no end has no headers that calls change.
    fn at(&self, steps: u32) -> Position {
        let steps = self.cursor.saturating_add(steps);
        let (leg, key) = match self.ledger {
            Some(all) if steps >= all => (Leg::Done, 0),
            Some(all) => (
                Leg::Headers,
                u64::MAX / u64::from(all - self.turns) * u64::from(steps.saturating_sub(self.turns)),
            ),
            None => (Leg::Entries, steps.into()),
        };
        let done = u64::MAX - u64::from(self.turns.saturating_sub(steps));
        Position { enacted_at: self.enacted_at, converters: 1, leg, key: key.to_be_bytes().into(), done }
    }

    /// What one machine says before the block at this height, unless it is away. The leader hears a late one afterwards.
    fn hear(&mut self, index: usize) {
        let (height, most_unstaged) = (self.height, self.most_unstaged());
        let machine = &mut self.machines[index];
        if machine.role != Role::Away && machine.is_absent() && machine.catch_up(height - 1) {
            self.reports.hear_staged(key(index), Staged::BEHIND);
        }
        if machine.is_absent() {
            return;
        }
        let (rate, ready) = (machine.stage(), machine.ready(most_unstaged));
        let (machine, from) = (&self.machines[index], key(index));
        let (staged, reach) = (Staged { steps: machine.staged / 1000, rate }, self.at(machine.staged / 1000));
        let splices = self.names_ends && machine.stages();
        // The model's splices take as long as their steps, and all machines have timed one.
        let splice = most_spliced(None, (ALLOWANCE, machine.sweep(ALLOWANCE)), &params());
        let saved = machine.saved(Kept { reach: reach.clone(), but_for_turns: reach.clone() });
        let (staged, ready, reach, splice) = match machine.role {
            _ if index == self.leader => {
                let (enacted_at, is_awaited) = (Some(self.enacted_at), self.is_awaited && self.has_turns());
                let next = Next { height, enacted_at, is_awaited, can_be_staged: machine.stages() };
                self.reports.set_own(next, ready, staged, splices.then_some(reach));
                self.reports.set_own_splice(splice);
                self.reports.set_own_levelling_rate(saved.levelling_rate);
                self.reports.set_cursor(splices.then(|| self.at(0)));
                return;
            }
            Role::Honest | Role::Late | Role::Away => (staged, ready, reach, splice),
            Role::LyingBehind => (Staged::BEHIND, 0, Position::default(), u32::MAX),
            Role::LyingLow => (Staged { steps: 0, rate: 1 }, 0, Position::default(), 0),
            Role::LyingHigh => {
                (Staged { steps: u32::MAX, rate: u32::MAX }, u32::MAX, Position::HIGHEST, u32::MAX - 1)
            }
        };
        if splices {
            self.reports.hear_saved(from, saved);
            self.reports.hear_reach(from, reach, splice);
        }
        self.reports.hear_staged(from, staged);
        if staged != Staged::BEHIND {
            self.reports.hear(from, &Report::new(height, ready, 0));
        }
    }

    /// Whether the cursor is at work that payments can wait for. All is, unless the script has said how much.
    fn has_turns(&self) -> bool {
        self.turns == 0 || self.cursor < self.turns
    }

    /// The steps that a leader's draft takes by this plan.
    fn steps_of(&self, plan: Plan) -> u32 {
        let ends = match plan {
            Plan::Steps(steps) => return steps,
            Plan::Ends(ends) => ends,
        };
        let (left, turns) =
            (self.ledger.map_or(u32::MAX, |all| all - self.cursor), self.turns.saturating_sub(self.cursor));
        ends.iter().fold(0, |taken, end| {
            let most =
                ALLOWANCE.min(left).min(end.steps).min(if end.turns < turns { end.turns } else { u32::MAX });
            (taken..most).find(|steps| self.at(*steps) >= end.position).unwrap_or(most.max(taken))
        })
    }

    pub fn block(&mut self, waiting: u32) -> Block {
        self.height += 1;
        let (height, full) = (self.height, self.full());
        if std::mem::take(&mut self.is_enactment) {
            (self.enacted_at, self.cursor) = (height, 0);
        }
        let leader_first = (0..self.machines.len()).cycle().skip(self.leader).take(self.machines.len());
        let (late, prompt): (Vec<_>, Vec<_>) =
            leader_first.partition(|index| self.machines[*index].role == Role::Late && *index != self.leader);
        prompt.into_iter().for_each(|index| self.hear(index));

        let steps = self.steps_of(self.reports.plan(self.failed, waiting.into()));
        let steps = if std::mem::take(&mut self.is_withheld) { 0 } else { steps };
        let (steps, waiting) = if stays_empty(self.lag) { (0, 0) } else { (steps, waiting) };
        let leader = &self.machines[self.leader];
        let allowed = fuse(&params()) - leader.sweep(steps).min(sweep_fuse(&params()));
        let mut batches = (UNTIMED_CALLS..waiting.min(full)).step_by(16);
        let calls = batches.find(|&run| leader.running(run) >= allowed).unwrap_or(waiting.min(full));
        let end = (steps > 0).then(|| self.at(steps));
        self.reports.committed(height, (steps, end.as_ref()), true, None);
        let held_by = match self.reports.limiter() {
            Some(Limiter::Slow(it) | Limiter::CatchingUp(it)) => (0..).find(|&index| key(index) == it),
            _ => None,
        };
        late.into_iter().for_each(|index| self.hear(index));
        let (count, follow_h) = (calls.into(), height >= self.enacted_at);
        self.reports.set_calls(Calls { count, weight: count, limit: full.into(), follow_h });
        let turns = steps.min(self.turns.saturating_sub(self.cursor));
        let part = self.ledger.map_or(0, |all| 1000 * (steps - turns) / (all - self.turns));
        self.cursor += steps;

        let mut draw = || {
            self.draws += 1;
            u32::from(Hash::of(&self.draws.to_le_bytes()).0[0])
        };
        let times = self
            .machines
            .iter_mut()
            .map(|it| (it.role, it.run(height, [steps, turns, part, calls], &mut draw)));
        let honest = times.filter(|(role, _)| !matches!(role, Role::LyingLow | Role::LyingHigh));
        let slowest = honest.map(|(_, time)| time).max().unwrap();
        let absent = || self.machines.iter().filter(|it| it.is_absent());
        Block {
            steps,
            calls,
            is_full: calls < waiting,
            slowest,
            held_by,
            slowest_replay: absent().map(|it| it.work.total()).max().unwrap_or_default(),
            longest_wait: absent().map(|it| it.work.total() + it.work.recovery).max().unwrap_or_default(),
            behind: absent().count(),
        }
    }
}
