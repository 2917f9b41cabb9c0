//! Validators whose true costs the pace does not know, with 6 s slots and a budget of 2 s.

use std::{collections::VecDeque, time::Duration};
use stepwise_producer::{
    Work,
    pace::{
        Capacity, Chunk, FULL_SPEED_BLOCKS, Limiter, MAX_STEPS, Measured, Pace, Peers, Plan, Probe, Rate,
        Report, Staged, Standing, Step, Swept, staging_time,
    },
};
use stepwise_types::{Hash, Height, Params, PublicKey};

pub const BUDGET: Duration = Duration::from_secs(2);
const SLOT: Duration = Duration::from_secs(6);

/// The calls that the engine runs whatever the time.
const UNTIMED_CALLS: u32 = 500;

/// The most steps in a block, and the most that a machine stages ahead.
const ALLOWANCE: usize = 192;
const LOOKAHEAD: u32 = 400;

/// How a validator takes part.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Honest,
    /// Its report comes after the leader has chosen.
    Late,
    /// It misses blocks, and catches up on them once it has another role.
    Away,
    /// It asks the sweep to ease for ever.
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
    /// What an adopted step adds to the commit.
    pub link_us: u32,
    /// A block's steps from this one on take these instead.
    pub hard: Option<(u32, u32, u32)>,
    pub disk_mib_s: u32,
    pub sync_ms: u32,
    /// Added to the next block's execution, or to its commit.
    pub pause_ms: u32,
    pub stall_ms: u32,
    pace: Pace,
    /// In thousandths of a step.
    staged: u32,
    work: Work,
    standing: Standing,
    /// The blocks that it has missed, and the time that it has put into the first.
    backlog: VecDeque<(Height, Work)>,
    replayed: Duration,
    calls: u32,
    rate: Rate,
}

pub struct Network {
    pub machines: Vec<Machine>,
    /// Only the leader's matter.
    peers: Peers,
    pub leader: usize,
    pub height: Height,
    pub lag: u64,
    pub is_enactment: bool,
    /// Whether new code begins a fold.
    pub folds: bool,
    pub is_awaited: bool,
    /// Whether the next block's leader lies, and takes no steps.
    pub is_withheld: bool,
    /// The earlier proposals of each height.
    pub failed: u32,
    /// Block H, once there has been one. Until then the sweep stays at full speed.
    enacted_at: Option<Height>,
    draws: u64,
}

/// A block, and how it went.
pub struct Block {
    pub plan: Plan,
    /// The time of the slowest validator that is present and does not lie, with its wait for staging.
    pub slowest: Duration,
    pub held_by: Option<usize>,
    /// The validators that have blocks to catch up on.
    pub behind: usize,
    /// What it takes the slowest of those, apart from staging.
    pub slowest_replay: Duration,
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
            link_us: 0,
            hard: None,
            disk_mib_s: 400,
            sync_ms: 5,
            pause_ms: 0,
            stall_ms: 0,
            pace: Pace::new(&params()),
            staged: 0,
            work: Work::default(),
            standing: Standing::default(),
            backlog: VecDeque::new(),
            replayed: Duration::ZERO,
            calls: 0,
            rate: Rate::default(),
        }
    }

    /// Forgets what it has measured and staged, and probes itself. The probe sees two thirds of a call.
    pub fn restart(&mut self, is_cold: bool) {
        (self.pace, self.staged, self.rate) = (Self::new(0).pace, 0, Rate::default());
        self.pace.calibrate(
            Probe {
                signature: Duration::ZERO,
                account: self.time(self.call_us) * 2 / 3,
                commit: Duration::ZERO,
            },
            is_cold,
        );
    }

    fn time(&self, micros: u32) -> Duration {
        Duration::from_micros(micros.into()) * self.slowness / 100
    }

    fn stages(&self) -> bool {
        self.adopt_us > 0
    }

    /// Stages in the time that the last block has left, and gives its rate.
    fn stage(&mut self, age: Height) -> u32 {
        let idle = SLOT.saturating_sub(self.work.total() + self.work.recovery);
        let (own, each) =
            (idle.saturating_sub(self.time(self.admission_us * self.calls)), self.time(1000 * self.step_ms));
        if self.stages() {
            let steps = (1000 * own.as_nanos() / each.as_nanos()) as u32;
            self.staged = (self.staged + steps).min(1000 * LOOKAHEAD);
            self.rate.observe(steps.into(), Some(idle));
            self.rate.keep(steps.max(self.staged).into());
        }
        let time = staging_time(&params(), age, self.work.total() - self.work.sweep, self.work.sweep);
        self.rate.weight_in(time).map_or(u32::MAX, |steps| (steps as u32 / 1000).max(1))
    }

    /// Spends a slot on the blocks that it has missed, and says whether it asks the sweep to ease.
    fn catch_up(&mut self, tip: Height) -> bool {
        self.standing.start(self.backlog[0].0 - 1, SLOT * tip as u32);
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
        self.standing.asks_to_ease(
            tip - self.backlog.len() as Height,
            tip,
            SLOT * (tip as u32 + 1),
            &params(),
        )
    }

    fn step(&self, index: u32, kind: Step) -> Step {
        let hard = self.hard.filter(|(from, ..)| index >= *from);
        let (ms, mib) = hard.map_or((self.step_ms, self.step_mib), |(_, ms, mib)| (ms, mib));
        let is_staged = self.stages();
        let (micros, mib) = if is_staged { (self.adopt_us, 0) } else { (1000 * ms, mib) };
        Step { time: self.time(micros), bytes: u64::from(mib) << 20, is_adopted: is_staged, ..kind }
    }

    fn is_absent(&self) -> bool {
        self.role == Role::Away || !self.backlog.is_empty()
    }

    fn capacity(&self, kind: Step) -> Capacity {
        let (mut done, ready) =
            (Vec::new(), if self.stages() { self.staged as usize / 1000 } else { usize::MAX });
        while done.len() < ALLOWANCE.min(ready) && self.pace.wants_step(&done) {
            done.push(self.step(done.len() as u32, kind));
        }
        self.pace.capacity(&done)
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

    fn run(&mut self, height: Height, plan: Plan, kind: Step, mut draw: impl FnMut() -> u32) -> Duration {
        let noise = self.noise;
        let mut noisy = |time: Duration| time * (100 - noise + (draw() + draw()) * noise / 255) / 100;
        let steps = Vec::from_iter((0..plan.steps).map(|index| self.step(index, kind)));
        let (transactions, sweep_bytes) =
            (u64::from(plan.transactions), steps.iter().map(|it| it.bytes).sum());
        let once = |ms: &mut u32| Duration::from_millis(std::mem::take(ms).into());
        let execution = noisy(self.execution(plan.transactions)) + once(&mut self.pause_ms);
        let writing = (sweep_bytes + self.written_bytes(plan.transactions)) / u64::from(self.disk_mib_s);
        let commit =
            noisy(Duration::from_micros(1000 * u64::from(self.sync_ms) + writing)) + once(&mut self.stall_ms);
        let adopted_steps = steps.iter().filter(|step| step.is_adopted).count() as u64;
        let commit = commit + self.time(self.link_us) * adopted_steps as u32;
        self.pace.observe(Measured {
            due: 0,
            transactions,
            execution,
            running: Some(execution * 6 / 10),
            written_bytes: self.written_bytes(plan.transactions),
            adopted_steps,
            sweep_bytes,
            commit,
            is_enactment: kind.is_enactment,
            ..Measured::default()
        });
        let missing = if self.stages() { (1000 * plan.steps).saturating_sub(self.staged) } else { 0 };
        let (sweep, recovery) = (steps.iter().map(|step| step.time).sum(), self.time(self.step_ms) * missing);
        self.work =
            Work { sweep, execution, commit, recovery, catching_up: self.is_absent(), ..Work::default() };
        (self.staged, self.calls) = (self.staged.saturating_sub(1000 * plan.steps), plan.transactions);
        if self.is_absent() {
            self.backlog.push_back((height, self.work));
            return Duration::ZERO;
        }
        self.standing.committed(height, &self.work, true, &params());
        self.work.total() + recovery
    }
}

impl Network {
    pub fn new(slowness: impl Iterator<Item = u32>) -> Self {
        let machines = Vec::from_iter(slowness.map(Machine::new));
        let peers = Peers::new(Some(key(0)), (0..machines.len()).map(key));
        Self {
            machines,
            peers,
            leader: 0,
            height: 0,
            lag: 0,
            is_enactment: false,
            folds: false,
            is_awaited: false,
            is_withheld: false,
            failed: 0,
            enacted_at: None,
            draws: 0,
        }
    }

    /// Has a leader take over that has heard nobody. Like a node that starts, it finds the last block's calls on disk.
    pub fn lead(&mut self, leader: usize) {
        (self.leader, self.peers) =
            (leader, Peers::new(Some(key(leader)), (0..self.machines.len()).map(key)));
        self.peers.carry(self.machines[leader].calls);
    }

    pub fn stall(&mut self) {
        self.peers.stall(self.height + 1);
    }

    pub fn block(&mut self, waiting: u32) -> Block {
        self.height += 1;
        let (height, is_enactment) = (self.height, std::mem::take(&mut self.is_enactment));
        let kind = Step { is_enactment, is_awaited: self.is_awaited, ..Step::default() };
        self.enacted_at = is_enactment.then_some(height).or(self.enacted_at);
        let (age, mut late) = (self.enacted_at.map_or(0, |at| height - at), Vec::new());
        let leader_first = (0..self.machines.len()).cycle().skip(self.leader).take(self.machines.len());
        for index in leader_first {
            let machine = &mut self.machines[index];
            if machine.role != Role::Away && machine.is_absent() && machine.catch_up(height - 1) {
                self.peers.hear_staged(key(index), Staged::BEHIND);
            }
            if machine.is_absent() {
                continue;
            }
            let (rate, capacity) = (machine.stage(age), machine.capacity(kind));
            let staged = Staged { steps: machine.staged / 1000, rate };
            let lie = |most: u32, steps| {
                let capacity = Capacity { transactions: most, floor: most, beside_step: vec![most; steps] };
                (Some(capacity), Some(Staged { steps: most, rate: most.max(1) }))
            };
            let report = |capacity| Report { height, time_ms: 0, capacity };
            let (capacity, staged) = match machine.role {
                _ if index == self.leader => {
                    let chunk = Chunk { is_all: false, leaves_slack: age >= FULL_SPEED_BLOCKS };
                    self.peers.set_own(report(capacity), staged, chunk);
                    continue;
                }
                Role::Late => {
                    late.push((index, report(capacity), staged));
                    continue;
                }
                Role::Honest => (Some(capacity), Some(staged)),
                Role::Away => (None, None),
                Role::LyingBehind => (None, Some(Staged::BEHIND)),
                Role::LyingLow => lie(0, 0),
                Role::LyingHigh => lie(u32::MAX, MAX_STEPS),
            };
            staged.into_iter().for_each(|staged| self.peers.hear_staged(key(index), staged));
            capacity.into_iter().for_each(|capacity| self.peers.hear(key(index), report(capacity)));
        }

        let limits = self.peers.limits_to_lead();
        let (leader, plan) = (&self.machines[self.leader], limits.plan(waiting, self.lag, self.failed));
        let orders = leader.pace.orders(plan, is_enactment && self.folds);
        let cut = (0..plan.transactions).step_by(16).find(|&run| {
            run >= UNTIMED_CALLS && leader.running(run) >= orders.deadline
                || orders.write_limit.is_reached(run as usize, leader.written_bytes(run))
        });
        let steps = if std::mem::take(&mut self.is_withheld) { 0 } else { plan.steps };
        let plan = Plan { steps, transactions: cut.unwrap_or(plan.transactions), ..plan };
        self.peers
            .committed(height, Some(Swept { steps: plan.steps, calls: plan.transactions, bound: None }));
        let held_by = match self.peers.limiter() {
            Some(Limiter::Slow(it) | Limiter::CatchingUp(it)) => (0..).find(|&index| key(index) == it),
            _ => None,
        };
        if waiting <= plan.transactions {
            self.peers.carry(waiting);
        }
        for (index, report, staged) in late {
            self.peers.hear_staged(key(index), staged);
            self.peers.hear(key(index), report);
        }

        let mut draw = || {
            self.draws += 1;
            u32::from(Hash::of(&self.draws.to_le_bytes()).0[0])
        };
        let times = self
            .machines
            .iter_mut()
            .map(|machine| (machine.role, machine.run(height, plan, kind, &mut draw)));
        let honest = times.filter(|(role, _)| !matches!(role, Role::LyingLow | Role::LyingHigh));
        Block {
            plan,
            is_full: plan.transactions < waiting,
            slowest: honest.map(|(_, time)| time).max().unwrap(),
            held_by,
            slowest_replay: self
                .machines
                .iter()
                .filter(|it| it.is_absent())
                .map(|it| it.work.total())
                .max()
                .unwrap_or_default(),
            behind: self.machines.iter().filter(|it| it.is_absent()).count(),
        }
    }
}
