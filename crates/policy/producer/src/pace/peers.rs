//! What every validator can take, whether or not it has reported, and the block that fits them all.

use super::{Capacity, Report, Staged};
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::{Height, PublicKey, faults};

/// For this long a silent validator is taken to be as fast as when it last reported, and then as it usually was.
pub const MEMORY_BLOCKS: Height = 32;

/// A validator's usual speed is the median of so many of its last blocks. The very last may show what stopped it.
const USUAL_BLOCKS: usize = 12;

/// A node is recovering for this long after a fault. After its start, it takes those that it has not heard for slow at calls.
pub const RECOVERY_BLOCKS: Height = 10;

/// A wait of more block times than this is a stall, and as many blocks after it take in its backlog.
pub const STALL_BLOCKS: u32 = 3;

/// The percent that is trusted of a silent validator's steps, and of everybody's speed after a stall.
const DOUBT_PERCENT: u64 = 80;

/// The percent that is trusted of a silent validator's calls.
const SILENT_PERCENT: u64 = 95;

/// A slow validator and a liar look alike. So the lowest f reports are raised to at least the next lowest one's
/// calls and steps, divided by these. But an honest one may have nothing staged, so never to more steps than it could sweep.
const CALLS_BOUND: u32 = 2;
const STEPS_BOUND: u32 = 4;

/// A block may hold one part in so many more calls than fit, if that leaves none waiting. Behind a backlog it
/// may hold as many as such a block did, so that the chain carries the traffic that it carried before.
const STRETCH: u32 = 8;

/// A leader remembers so many of its blocks that left no call waiting.
pub const CARRIED_BLOCKS: usize = 4;

/// With this many unfinalized ancestors, a block is left empty.
const MAX_LAG: u64 = 8;

/// Each validator's usual speed at calls, in percent of this node's.
pub type Speeds = BTreeMap<PublicKey, u64>;

/// The reports of every validator, this one included.
pub struct Peers {
    identity: Option<PublicKey>,
    own: Report,
    own_staged: Staged,
    /// The steps that this node would convert in the floor's time, however few the rules and the migration leave.
    full_floor: u32,
    /// What it could take with nothing staged.
    unstaged: Capacity,
    /// The steps of the block before, unless what was staged for that one is of no use in this one.
    parent_steps: Option<u32>,
    others: BTreeMap<PublicKey, Peer>,
    /// The height of this node's first report.
    first: Option<Height>,
    /// The last block that came after a stall.
    stalled: Option<Height>,
    /// The calls of this node's last blocks that left none waiting, newest first.
    carried: VecDeque<u32>,
}

#[derive(Default)]
struct Peer {
    report: Option<Report>,
    staged: Option<Staged>,
    /// The block that this node was preparing when it last heard from it.
    heard: Option<Height>,
    /// How its calls and its staging last compared with this node's.
    calls_percent: Option<u64>,
    rate_percent: Option<u64>,
    /// The first of those in each of its last blocks, newest first.
    calls_percents: VecDeque<(Height, u64)>,
}

/// What a leader puts in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Sweep steps. The caller lowers it to what the migration has left.
    pub steps: u32,
    /// The most transactions.
    pub transactions: u32,
    /// The transactions that the slowest validator could take beside those steps.
    pub room: u32,
    /// Those that it could take beside the floor.
    pub full: u32,
}

/// What each validator can take in one block. The first is this node.
pub struct Limits<'a> {
    validators: Vec<Limit<'a>>,
    faults: usize,
    carried: u32,
    full_floor: u32,
    /// What this node could take with nothing staged.
    unstaged: &'a Capacity,
}

/// What one validator can take: a capacity, at some percent of its speed.
struct Limit<'a> {
    identity: Option<PublicKey>,
    capacity: &'a Capacity,
    percent: u64,
    /// The steps that it stages in a slot.
    rate: u32,
    basis: Basis,
    /// For one that has not said what it has staged for this block.
    unheard: Option<Unheard<'a>>,
}

/// A silent validator may be paused, so it is not counted on to have staged anything since its last report.
#[derive(Clone, Copy)]
struct Unheard<'a> {
    /// The steps that are left of those that it reported.
    reserve: u32,
    /// What this node could take with nothing staged, and the percent of that speed at which it converts.
    unstaged: &'a Capacity,
    percent: u64,
}

#[derive(PartialEq)]
enum Basis {
    Reported,
    Assumed,
}

static NOTHING: Capacity = Capacity { transactions: 0, floor: 0, beside_step: Vec::new() };

impl Peers {
    /// Has heard nobody yet. A follower has no identity.
    pub fn new(identity: Option<PublicKey>, validators: impl Iterator<Item = PublicKey>) -> Self {
        Self {
            identity,
            own: Report { height: 0, time_ms: 0, capacity: Capacity::default() },
            own_staged: Staged { steps: 0, rate: u32::MAX },
            full_floor: 0,
            unstaged: Capacity::default(),
            parent_steps: None,
            others: validators
                .filter(|key| Some(*key) != identity)
                .map(|key| (key, Peer::default()))
                .collect(),
            first: None,
            stalled: None,
            carried: VecDeque::new(),
        }
    }

    /// Follows a change of validators, and keeps what it knows of those who stay.
    pub fn set_validators(&mut self, validators: impl Iterator<Item = PublicKey>) {
        let others = validators.filter(|key| Some(*key) != self.identity);
        self.others = others.map(|key| (key, self.others.remove(&key).unwrap_or_default())).collect();
    }

    /// Keeps this node's own report. Plans are for its block.
    pub fn set_own(&mut self, report: Report, staged: Staged) {
        self.first.get_or_insert(report.height);
        (self.own, self.own_staged) = (report, staged);
        self.others.values_mut().for_each(|peer| peer.compare(&self.own, self.own_staged));
    }

    /// Keeps how many steps this node converts in the floor's time.
    pub fn set_full_floor(&mut self, steps: u32) {
        self.full_floor = steps;
    }

    /// Keeps what this node could take with nothing staged. `parent_steps` are those of the block before, unless
    /// what was staged for that one is of no use in this one.
    pub fn set_unstaged(&mut self, unstaged: Capacity, parent_steps: Option<u32>) {
        (self.unstaged, self.parent_steps) = (unstaged, parent_steps);
    }

    /// This node's last report.
    pub fn own(&self) -> &Report {
        &self.own
    }

    /// Keeps another validator's report.
    pub fn hear(&mut self, from: PublicKey, report: Report) {
        self.update(from, |peer| peer.report = Some(report));
    }

    /// Keeps how far another validator has staged.
    pub fn hear_staged(&mut self, from: PublicKey, staged: Staged) {
        self.update(from, |peer| peer.staged = Some(staged));
    }

    fn update(&mut self, from: PublicKey, change: impl FnOnce(&mut Peer)) {
        if let Some(peer) = self.others.get_mut(&from) {
            change(peer);
            peer.heard = self.first.map(|_| self.own.height);
            peer.compare(&self.own, self.own_staged);
        }
    }

    /// What is to be kept of the other validators through a restart.
    pub fn speeds(&self) -> Speeds {
        self.others.iter().filter_map(|(key, peer)| Some((*key, peer.usual_percent()?))).collect()
    }

    /// Takes what was kept, for those that it has not heard since.
    pub fn recall(&mut self, speeds: &Speeds) {
        for (key, peer) in self.others.iter_mut().filter(|(_, peer)| peer.calls_percents.is_empty()) {
            peer.calls_percents.extend(speeds.get(key).map(|percent| (0, *percent)));
        }
    }

    /// Notes a block that took all of the `calls` that waited for it.
    pub fn carry(&mut self, calls: u32) {
        self.carried.push_front(calls);
        self.carried.truncate(CARRIED_BLOCKS);
    }

    /// The most calls that one of the last such blocks took.
    pub fn carried(&self) -> u32 {
        self.carried.iter().copied().max().unwrap_or(0)
    }

    /// Notes that the block at `height` comes after a stall.
    pub fn stall(&mut self, height: Height) {
        self.stalled = Some(height);
    }

    /// The steps that each validator has staged, but for those that have fallen silent.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        self.current().map(|(key, staged)| (key, staged.steps)).collect()
    }

    /// The steps that this node stages before all else, going by what the others have staged. It would hold the sweep
    /// up with fewer. It is zero while they are within the floor.
    ///
    /// Every block takes one step, and that may weigh two. So where one fills the floor's time, it is always owed.
    pub fn owed(&self) -> u32 {
        let mut steps = Vec::from_iter(self.current().map(|(_, staged)| staged.steps.min(staged.rate)));
        steps.sort_unstable();
        let trusted = steps.get(faults(self.others.len() + 1)).or(steps.last());
        trusted
            .map(|steps| steps.div_ceil(STEPS_BOUND))
            .filter(|&owed| owed > self.full_floor.max(1))
            .unwrap_or(u32::from(self.full_floor <= 1))
    }

    fn current(&self) -> impl Iterator<Item = (PublicKey, Staged)> {
        let others = self.others.iter().filter(|(_, peer)| peer.is_current(&self.own));
        let others = others.filter_map(|(key, peer)| Some((*key, peer.staged?)));
        self.identity.map(|key| (key, self.own_staged)).into_iter().chain(others)
    }

    /// What each validator can take in the block that this node last reported for.
    pub fn limits(&self) -> Limits<'_> {
        let (height, own, own_rate) = (self.own.height, &self.own.capacity, self.own_staged.rate);
        let started_within =
            |blocks| self.identity.and(self.first).is_some_and(|first| height < first + blocks);
        let is_shaken = self.stalled.is_some_and(|stalled| height < stalled + Height::from(STALL_BLOCKS));
        let trust = if is_shaken { DOUBT_PERCENT } else { 100 };
        let mut validators = vec![Limit {
            identity: self.identity,
            capacity: own,
            percent: 100,
            rate: own_rate,
            basis: Basis::Reported,
            unheard: None,
        }];
        for (key, peer) in &self.others {
            let mut add = |capacity, percent: u64, rate, basis, unheard| {
                validators.push(Limit {
                    identity: Some(*key),
                    capacity,
                    percent: percent * trust / 100,
                    rate,
                    basis,
                    unheard,
                })
            };
            let rate = peer.staged.map_or(u32::MAX, |it| it.rate);
            let is_remembered = peer.heard.is_some_and(|heard| height <= heard + MEMORY_BLOCKS);
            let unheard = Some(self.unheard(peer));
            match &peer.report {
                Some(report) if report.height == height => {
                    add(&report.capacity, 100, rate, Basis::Reported, None)
                }
                // Its last report is about other data, but how it compared with this node still holds.
                report if is_remembered && (peer.calls_percent.is_some() || rate == 0) => {
                    let percent = peer.calls_percent.unwrap_or(100).min(100) * SILENT_PERCENT / 100;
                    add(own, percent, rate, Basis::Assumed, unheard);
                    // One that has just slowed down is the one that reports late.
                    if let Some(late) = report.as_ref().filter(|it| it.height == height - 1) {
                        add(&late.capacity, 100, rate, Basis::Assumed, None);
                    }
                }
                _ if started_within(RECOVERY_BLOCKS) => add(&NOTHING, 100, 0, Basis::Assumed, unheard),
                // However long it has been away, it may come back and replay this block.
                _ if self.identity.is_some() => match peer.usual_percent() {
                    Some(percent) => add(own, percent, 0, Basis::Assumed, unheard),
                    None => add(&NOTHING, 100, 0, Basis::Assumed, unheard),
                },
                _ => {}
            }
        }
        // Costs are least known in the first blocks after a start or a stall.
        let carried = if started_within(STALL_BLOCKS.into()) || is_shaken { 0 } else { self.carried() };
        let (full_floor, unstaged) = (self.full_floor, &self.unstaged);
        Limits { validators, faults: faults(self.others.len() + 1), carried, full_floor, unstaged }
    }

    fn unheard(&self, peer: &Peer) -> Unheard<'_> {
        let is_recent = peer.report.as_ref().is_some_and(|report| report.height == self.own.height - 1);
        let left = peer.staged.filter(|_| is_recent).zip(self.parent_steps);
        let percents = [peer.calls_percent, peer.rate_percent].into_iter().flatten();
        Unheard {
            reserve: left.map_or(0, |(staged, taken)| staged.steps.saturating_sub(taken)),
            unstaged: &self.unstaged,
            percent: percents.min().unwrap_or(100 / u64::from(CALLS_BOUND)).min(100) * SILENT_PERCENT / 100,
        }
    }
}

impl Peer {
    /// Whether its report is for the same block as this node's, or the one before or after.
    fn is_current(&self, own: &Report) -> bool {
        self.report.as_ref().is_some_and(|report| report.height.abs_diff(own.height) <= 1)
    }

    /// Its usual speed at calls, in percent of this node's.
    fn usual_percent(&self) -> Option<u64> {
        let mut percents = Vec::from_iter(self.calls_percents.iter().map(|(_, percent)| *percent));
        percents.sort_unstable();
        percents.get(percents.len() / 2).map(|percent| (*percent).min(100))
    }

    fn compare(&mut self, own: &Report, own_staged: Staged) {
        let percent = |theirs: u32, ours: u32| (u64::from(theirs) * 100).checked_div(ours.into());
        let Some(report) = self.report.as_ref().filter(|_| self.is_current(own)) else { return };
        // One that is a block behind when this node moves on has been compared for its own block already.
        if report.height >= own.height || self.heard == Some(own.height) {
            self.heard = Some(own.height);
            self.calls_percent = percent(report.capacity.transactions, own.capacity.transactions);
            if let Some(percent) = self.calls_percent {
                self.calls_percents.retain(|(height, _)| *height != report.height);
                self.calls_percents.push_front((report.height, percent));
                self.calls_percents.truncate(USUAL_BLOCKS);
            }
            let is_timed = |rate: &u32| *rate > 0 && own_staged.rate.max(*rate) < u32::MAX;
            let rate = self.staged.map(|it| it.rate).filter(is_timed);
            self.rate_percent = rate.and_then(|rate| percent(rate, own_staged.rate)).or(self.rate_percent);
        }
    }
}

impl Limits<'_> {
    /// Plans the block. `waiting` calls go first, and the sweep takes what is left. `lag` counts unfinalized ancestors.
    pub fn plan(&self, waiting: u32, lag: u64) -> Plan {
        if lag >= MAX_LAG {
            return Plan { steps: 0, transactions: 0, room: 0, full: 0 };
        }
        let (most, lowest) = (self.most_calls(), self.lowest_calls(self.floor()));
        let stretched = lowest.saturating_add(lowest / STRETCH);
        let transactions =
            if waiting <= stretched { waiting } else { waiting.min(most.max(self.carried.min(stretched))) };
        // A full block leaves a slow machine little time to stage, so its bound is twice as wide.
        let steps = self.steps(transactions, if waiting > most { 2 * STEPS_BOUND } else { STEPS_BOUND });
        // One unfinalized ancestor is usual when blocks are short. Each further one halves the sweep.
        let steps = (steps >> lag.saturating_sub(1)).max(1);
        Plan { steps, transactions, room: self.calls(steps).max(waiting.min(most)), full: most }
    }

    /// The calls that a full block holds.
    pub fn most_calls(&self) -> u32 {
        self.calls(self.floor())
    }

    /// The validator that allows the fewest steps beside these calls, if it is well below the median.
    pub fn held_by(&self, calls: u32) -> Option<PublicKey> {
        let mut steps = Vec::from_iter(self.validators.iter().map(|it| (it.steps(calls), it.identity)));
        steps.sort_unstable();
        let (lowest, identity) = steps[0];
        identity.filter(|_| lowest < part(steps[steps.len() / 2].0, DOUBT_PERCENT))
    }

    /// The steps that a block takes however many calls wait.
    fn floor(&self) -> u32 {
        self.steps(u32::MAX, 2 * STEPS_BOUND)
    }

    fn calls(&self, steps: u32) -> u32 {
        // A machine that much slower also takes that much longer over the floor.
        let least = self
            .trusted(|it| it.calls(steps.saturating_mul(CALLS_BOUND).min(it.capacity.floor).max(steps)))
            / CALLS_BOUND;
        self.lowest_calls(steps).max(least).min(self.validators[0].calls(steps))
    }

    fn lowest_calls(&self, steps: u32) -> u32 {
        self.validators.iter().map(|it| it.calls(steps)).min().unwrap_or(0)
    }

    /// The steps that the slowest validator within the bound sweeps in its budget, if it has staged none.
    fn harmless_steps(&self, calls: u32) -> u32 {
        let own = self.validators[0].capacity.transactions;
        let trusted = self.trusted(|it| it.capacity.transactions).min(own);
        let percent = (u64::from(trusted) * 100).checked_div(u64::from(own) * u64::from(CALLS_BOUND));
        doubted_steps(self.unstaged, percent.unwrap_or(0), calls)
    }

    /// Fast validators pile up staged steps, so the bound goes by what they stage in a slot.
    fn steps(&self, calls: u32, bound: u32) -> u32 {
        let least = (self.trusted(|it| it.steps(calls).min(it.rate)) / bound).min(self.harmless_steps(calls));
        // Under a ceiling or at the end, reports stop short of the floor. It is the floor that may be cut, and not they.
        let least = least.max(self.full_floor.div_ceil(bound));
        let heeded =
            |(index, it): (usize, &Limit<'_>)| it.steps(calls).max(if index == 0 { 1 } else { least });
        self.validators.iter().enumerate().map(heeded).min().unwrap_or(0)
    }

    /// The lowest that is left of the reports once the lowest f are set aside.
    fn trusted(&self, read: impl Fn(&Limit<'_>) -> u32) -> u32 {
        let mut values =
            Vec::from_iter(self.validators.iter().filter(|it| it.basis != Basis::Assumed).map(read));
        let rank = self.faults.min(values.len() - 1);
        *values.select_nth_unstable(rank).1
    }
}

impl Limit<'_> {
    fn calls(&self, steps: u32) -> u32 {
        part(self.capacity.beside(steps), self.percent)
    }

    fn steps(&self, calls: u32) -> u32 {
        if self.basis != Basis::Assumed {
            return scaled_steps(self.capacity, self.percent, calls);
        }
        let steps = doubted_steps(self.capacity, self.percent, calls);
        self.unheard.map_or(steps, |Unheard { reserve, unstaged, percent }| {
            steps.min(part(reserve, DOUBT_PERCENT)).max(doubted_steps(unstaged, percent, calls))
        })
    }
}

/// The steps of a capacity at some percent of its speed. A slower machine takes longer over the calls too.
fn scaled_steps(capacity: &Capacity, percent: u64, calls: u32) -> u32 {
    let calls = (u64::from(calls) * 100 / percent.max(1)).try_into().unwrap_or(u32::MAX);
    part(capacity.steps(calls), percent)
}

/// The part of those that is trusted. The floor is not discounted, since payments may be waiting for those steps.
fn doubted_steps(capacity: &Capacity, percent: u64, calls: u32) -> u32 {
    let steps = u64::from(scaled_steps(capacity, percent, calls)) * DOUBT_PERCENT / 100;
    part(capacity.floor, percent).max(steps as u32)
}

/// That percent of a value, rounded up.
fn part(value: u32, percent: u64) -> u32 {
    u64::from(value).saturating_mul(percent).div_ceil(100).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_that_has_staged_nothing_owes_a_quarter_and_is_given_only_what_it_could_sweep() {
        let keys = [0, 1, 2, 3].map(|index| PublicKey([index; 32]));
        let owed_and_taken = |me: usize, staged: [u32; 4]| {
            let mut peers = Peers::new(Some(keys[me]), keys.into_iter());
            let report = |steps: u32| {
                let capacity =
                    Capacity { transactions: 500, floor: 1, beside_step: vec![500; steps as usize] };
                Report { height: 1, time_ms: 0, capacity }
            };
            peers.set_own(report(staged[me]), Staged { steps: staged[me], rate: 100 });
            peers.set_full_floor(3);
            peers.set_unstaged(report(20).capacity, None);
            for (key, steps) in keys.into_iter().zip(staged) {
                peers.hear(key, report(steps));
                peers.hear_staged(key, Staged { steps, rate: 100 });
            }
            (peers.owed(), peers.limits().plan(0, 0).steps)
        };
        for (staged, steps) in [([0, 40, 60, 60], 10), ([0, 900, 900, 900], 25)] {
            assert_eq!((owed_and_taken(0, staged).0, owed_and_taken(3, staged).1), (steps, 8));
        }
        // Neither the floor nor one liar draws it away from the giants.
        assert_eq!(owed_and_taken(0, [0, 12, 12, 12]).0, 0);
        assert_eq!(owed_and_taken(0, [0, 0, 0, 900]).0, 0);
    }

    #[test]
    fn a_step_that_fills_the_floor_or_was_never_timed_is_always_owed() {
        let owed = |full_floor| {
            let mut peers = Peers::new(None, [].into_iter());
            peers.set_full_floor(full_floor);
            peers.owed()
        };
        assert_eq!([0, 1, 2].map(owed), [1, 1, 0]);
    }

    #[test]
    fn an_unheard_validator_cuts_the_last_steps_only_to_a_quarter_of_the_floor() {
        let keys = [0, 1, 2, 3].map(|index| PublicKey([index; 32]));
        let steps = |left: u32, full_floor| {
            let mut peers = Peers::new(Some(keys[0]), keys.into_iter());
            let capacity = Capacity { transactions: 500, floor: left, beside_step: vec![500; left as usize] };
            peers.set_own(Report { height: 1, time_ms: 0, capacity }, Staged { steps: left, rate: 1000 });
            peers.set_full_floor(full_floor);
            peers.limits().plan(0, 0).steps
        };
        assert_eq!([steps(2, 3), steps(2, 16), steps(8, 16), steps(40, 16)], [1, 2, 4, 4]);
    }
}
