//! Validators whose true costs the pace does not know, with 6 s slots and a budget of 2 s.

use std::time::Duration;
use stepwise_producer::pace::{
    Capacity, MAX_STEPS, Measured, Pace, Peers, Plan, Probe, Rate, Report, Staged, Step,
};
use stepwise_types::{Hash, Height, Params, PublicKey};

pub const BUDGET: Duration = Duration::from_secs(2);
const SLOT: Duration = Duration::from_secs(6);

/// The calls that the engine runs whatever the time.
const FIRST_BATCH: u32 = 4096;

/// The most steps in a block, and the most that a machine stages ahead.
const ALLOWANCE: usize = 192;
const LOOKAHEAD: u32 = 400;

/// How a validator takes part.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Honest,
    /// Its report comes after the leader has chosen.
    Late,
    /// It reports nothing, and runs each block later, a fifth more slowly and with no time to stage more.
    Away,
    /// The same, and it says that it is replaying.
    Replaying,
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
    busy: Duration,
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
    /// Those of the last block.
    steps: u32,
    draws: u64,
}

/// A block, and how it went.
pub struct Block {
    pub plan: Plan,
    /// The time of the slowest validator that does not lie.
    pub slowest: Duration,
    pub held_by: Option<usize>,
    /// Whether it left calls waiting.
    pub is_full: bool,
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
            pace: Pace::new(&Params::for_devnet(SLOT, 2)),
            staged: 0,
            busy: Duration::ZERO,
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
    fn stage(&mut self) -> u32 {
        let idle = SLOT.saturating_sub(self.busy);
        let (own, each) =
            (idle.saturating_sub(self.time(self.admission_us * self.calls)), self.time(1000 * self.step_ms));
        if self.stages() && !self.is_absent() {
            let steps = (1000 * own.as_nanos() / each.as_nanos()) as u32;
            self.staged = (self.staged + steps).min(1000 * LOOKAHEAD);
            self.rate.observe(steps.into(), Some(idle));
            self.rate.keep(steps.max(self.staged).into());
        }
        self.rate.weight_in(idle).map_or(u32::MAX, |steps| steps as u32 / 1000)
    }

    fn step(&self, index: u32, kind: Step) -> Step {
        let hard = self.hard.filter(|(from, ..)| index >= *from);
        let (ms, mib) = hard.map_or((self.step_ms, self.step_mib), |(_, ms, mib)| (ms, mib));
        let is_staged = self.stages() && index < self.staged / 1000;
        let (micros, mib) = if is_staged { (self.adopt_us, 0) } else { (1000 * ms, mib) };
        Step { time: self.time(micros), bytes: u64::from(mib) << 20, is_adopted: is_staged, ..kind }
    }

    fn is_absent(&self) -> bool {
        matches!(self.role, Role::Away | Role::Replaying)
    }

    /// What it can take, and what it could with nothing staged.
    fn capacities(&self, kind: Step) -> (Capacity, Capacity) {
        let mut done = Vec::new();
        while done.len() < ALLOWANCE {
            let is_waiting = self.stages() && done.len() as u32 >= self.staged / 1000;
            if !if is_waiting { self.pace.floor_wants_step(&done) } else { self.pace.wants_step(&done) } {
                break;
            }
            done.push(self.step(done.len() as u32, kind));
        }
        let bare = Self { adopt_us: 0, ..self.clone() };
        let unstaged = Vec::from_iter((0..done.len() as u32).map(|index| bare.step(index, kind)));
        (self.pace.capacity(&done), self.pace.capacity(&unstaged))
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

    fn run(&mut self, plan: Plan, kind: Step, mut draw: impl FnMut() -> u32) -> Duration {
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
        self.busy = steps.iter().map(|step| step.time).sum::<Duration>() + execution + commit;
        (self.staged, self.calls) = (self.staged.saturating_sub(1000 * plan.steps), plan.transactions);
        if self.is_absent() { self.busy * 12 / 10 } else { self.busy }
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
            steps: 0,
            draws: 0,
        }
    }

    /// Has a leader take over that has heard nobody. Like a node that starts, it finds the last block's calls on disk.
    pub fn lead(&mut self, leader: usize) {
        (self.leader, self.peers) =
            (leader, Peers::new(Some(key(leader)), (0..self.machines.len()).map(key)));
        self.peers.carry(self.machines[leader].calls);
    }

    /// Starts the leader's process again, with the speeds that it has stored.
    pub fn resume(&mut self) {
        let speeds = self.peers.speeds();
        self.lead(self.leader);
        self.peers.recall(&speeds);
    }

    pub fn stall(&mut self) {
        self.peers.stall(self.height + 1);
    }

    pub fn block(&mut self, waiting: u32) -> Block {
        self.height += 1;
        let (height, is_enactment) = (self.height, std::mem::take(&mut self.is_enactment));
        let kind = Step { is_enactment, is_awaited: self.is_awaited, ..Step::default() };
        let mut late = Vec::new();
        let leader_first = (0..self.machines.len()).cycle().skip(self.leader).take(self.machines.len());
        for index in leader_first {
            let machine = &mut self.machines[index];
            let rate = machine.stage();
            let (capacity, unstaged) = machine.capacities(kind);
            let staged = Staged { steps: machine.staged / 1000, rate };
            let lie = |most: u32, steps| {
                let capacity = Capacity { transactions: most, floor: most, beside_step: vec![most; steps] };
                (Some(capacity), Some(Staged { steps: most, rate: most }))
            };
            let report = |capacity| Report { height, time_ms: 0, capacity };
            let (capacity, staged) = match machine.role {
                _ if index == self.leader => {
                    self.peers.set_own(report(capacity), staged);
                    self.peers.set_unstaged(unstaged, Some(self.steps));
                    continue;
                }
                Role::Late => {
                    late.push((index, report(capacity), staged));
                    continue;
                }
                Role::Honest => (Some(capacity), Some(staged)),
                Role::Away => (None, None),
                Role::Replaying => (None, Some(Staged { steps: 0, rate: 0 })),
                Role::LyingLow => lie(0, 0),
                Role::LyingHigh => lie(u32::MAX, MAX_STEPS),
            };
            staged.into_iter().for_each(|staged| self.peers.hear_staged(key(index), staged));
            capacity.into_iter().for_each(|capacity| self.peers.hear(key(index), report(capacity)));
        }

        let limits = self.peers.limits();
        let (leader, plan) = (&self.machines[self.leader], limits.plan(waiting, self.lag));
        let orders = leader.pace.orders(plan, is_enactment && self.folds);
        let cut = (0..plan.transactions).step_by(16).find(|&run| {
            run >= FIRST_BATCH && leader.running(run) >= orders.deadline
                || orders.write_limit.is_reached(run as usize, leader.written_bytes(run))
        });
        let plan = Plan { transactions: cut.unwrap_or(plan.transactions), ..plan };
        let held_by = limits.held_by(plan.transactions).and_then(|it| (0..).find(|&index| key(index) == it));
        if waiting <= plan.transactions {
            self.peers.carry(waiting);
        }
        for (index, report, staged) in late {
            self.peers.hear_staged(key(index), staged);
            self.peers.hear(key(index), report);
        }

        self.steps = plan.steps;

        let mut draw = || {
            self.draws += 1;
            u32::from(Hash::of(&self.draws.to_le_bytes()).0[0])
        };
        let times =
            self.machines.iter_mut().map(|machine| (machine.role, machine.run(plan, kind, &mut draw)));
        let honest = times.filter(|(role, _)| !matches!(role, Role::LyingLow | Role::LyingHigh));
        Block {
            plan,
            is_full: plan.transactions < waiting,
            slowest: honest.map(|(_, time)| time).max().unwrap(),
            held_by,
        }
    }
}
