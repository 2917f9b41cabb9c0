//! What a leader takes each validator to be capable of, whether or not it has reported.
//!
//! One that is away must run the block later. Its last report is about other data, but how it compared with
//! the others still holds. So it is given their present capacity, scaled by that.

use super::{Capacity, Report};
use std::collections::BTreeMap;
use stepwise_types::{Height, PublicKey};

/// Blocks are sized for a silent validator for this long. Then it counts as gone.
pub const MEMORY_BLOCKS: usize = 32;

/// A report describes the present for this many blocks after the one that it was made for.
const FRESH_BLOCKS: Height = 2;

/// A silent validator is judged by so many of its last reports.
const COMPARED_REPORTS: usize = 4;

/// The percent of its speed that it is trusted with. Its calls had a margin already, but its steps had none,
/// and it has not timed these.
const SILENT_CALLS_PERCENT: u64 = 95;
const SILENT_STEPS_PERCENT: u64 = 80;

/// For this many blocks after its start, a node takes one that it cannot compare to have this percent of the
/// median's speed.
const STRANGER_BLOCKS: Height = 10;
const STRANGER_PERCENT: u64 = 60;

/// For this many blocks after a stall, every validator is trusted with this percent of its speed. Their
/// estimates are from before, and now all take in a backlog at once.
const AFTERMATH_BLOCKS: Height = 3;
const AFTERMATH_PERCENT: u64 = 85;

/// The reports of every validator, this one included.
pub struct Peers {
    own: Option<PublicKey>,
    others: Vec<PublicKey>,
    /// The height of this node's first report.
    first: Option<Height>,
    /// The last block that came after a long wait.
    stalled: Option<Height>,
    heard: BTreeMap<PublicKey, Heard>,
}

struct Heard {
    latest: Report,
    speeds: BTreeMap<Height, Speed>,
}

/// What would fit in a block that held nothing else, as far as a report shows it.
#[derive(Clone, Copy)]
struct Speed {
    transactions: Option<u64>,
    /// In thousandths.
    steps: Option<u64>,
}

impl Speed {
    fn of(capacity: &Capacity) -> Self {
        let steps = match capacity.beside_step[..] {
            [first, ref between @ .., last] if first > last => {
                Some(1000 + 1000 * (between.len() as u64 + 1) * u64::from(first) / u64::from(first - last))
            }
            _ => None,
        };
        Self { transactions: Some(capacity.transactions.into()), steps }
    }
}

impl Peers {
    /// Has heard nobody yet. A follower has no key of its own.
    pub fn new(own: Option<PublicKey>, validators: impl Iterator<Item = PublicKey>) -> Self {
        let others = validators.filter(|key| Some(*key) != own).collect();
        Self { own, others, first: None, stalled: None, heard: BTreeMap::new() }
    }

    /// Keeps a report.
    pub fn hear(&mut self, from: PublicKey, report: Report) {
        if Some(from) == self.own {
            self.first.get_or_insert(report.height);
        }
        let mut speeds = self.heard.remove(&from).map(|it| it.speeds).unwrap_or_default();
        speeds.insert(report.height, Speed::of(&report.capacity));
        if speeds.len() > MEMORY_BLOCKS + COMPARED_REPORTS {
            speeds.pop_first();
        }
        self.heard.insert(from, Heard { latest: report, speeds });
    }

    /// Notes that the block at `height` comes after a long wait.
    pub fn stall(&mut self, height: Height) {
        self.stalled = Some(height);
    }

    /// What each other validator can take in the block at `height`, but for those that are gone.
    pub fn capacities(&self, height: Height) -> Vec<Capacity> {
        // Short blocks can outrun most reports, so only one that is behind most others is missing.
        let fresh = self.heard.values().filter(|it| it.is_fresh(height));
        let Some(usual_height) = median(fresh.map(|it| it.latest.height.min(height))) else { return vec![] };
        let is_present = |it: &Heard| it.is_fresh(height) && it.latest.height >= usual_height;
        let present: Vec<&Heard> = self.heard.values().filter(|it| is_present(it)).collect();

        let usual = median_capacity(&present);
        let mut calls = Comparison::new(&present, |speed| speed.transactions);
        let mut steps = Comparison::new(&present, |speed| speed.steps);
        let is_new = self.first.is_none_or(|first| height < first + STRANGER_BLOCKS);
        let stranger = || is_new.then(|| usual.stand_in(STRANGER_PERCENT, STRANGER_PERCENT));
        let capacity = |key| match self.heard.get(key) {
            Some(heard) if is_present(heard) => Some(heard.latest.capacity.clone()),
            Some(heard) if heard.latest.height.abs_diff(height) <= MEMORY_BLOCKS as u64 => {
                let Some(calls) = calls.percent(heard, height) else { return stranger() };
                Some(usual.stand_in(calls, steps.percent(heard, height).unwrap_or(calls)))
            }
            _ => stranger(),
        };
        let is_aftermath = self.stalled.is_some_and(|stalled| height < stalled + AFTERMATH_BLOCKS);
        let percent = if is_aftermath { AFTERMATH_PERCENT } else { 100 };
        self.others.iter().filter_map(capacity).map(|it| it.slowed(percent, percent)).collect()
    }
}

impl Heard {
    fn is_fresh(&self, height: Height) -> bool {
        self.latest.height.abs_diff(height) <= FRESH_BLOCKS
    }
}

/// Compares silent validators with the present ones, at heights for which both reported.
struct Comparison<'a> {
    present: &'a [&'a Heard],
    read: fn(&Speed) -> Option<u64>,
    medians: BTreeMap<Height, Option<u64>>,
}

impl<'a> Comparison<'a> {
    fn new(present: &'a [&'a Heard], read: fn(&Speed) -> Option<u64>) -> Self {
        Self { present, read, medians: BTreeMap::new() }
    }

    /// Its speed in the block at `height`, as a percent of their median. A fresh report is not outvoted by
    /// older ones, since a validator that has just slowed down is the one that reports late.
    fn percent(&mut self, silent: &Heard, height: Height) -> Option<u64> {
        let usual = self.over(silent, COMPARED_REPORTS)?;
        let latest = self.over(silent, 1).filter(|_| silent.is_fresh(height));
        Some(usual.min(latest.unwrap_or(usual)))
    }

    /// The median of that over its last `reports`.
    fn over(&mut self, silent: &Heard, reports: usize) -> Option<u64> {
        let Self { present, read, medians } = self;
        median(silent.speeds.iter().rev().take(reports).filter_map(|(height, speed)| {
            let theirs = || median(present.iter().filter_map(|it| read(it.speeds.get(height)?)));
            (100 * read(speed)?).checked_div((*medians.entry(*height).or_insert_with(theirs))?)
        }))
    }
}

impl Capacity {
    /// That of a silent validator which has these percents of the speed, at calls and at steps. The margin
    /// leaves its floor alone, since payments may wait for those steps.
    fn stand_in(&self, calls: u64, steps: u64) -> Self {
        let floor = (u64::from(self.floor) * steps.min(100)).div_ceil(100) as u32;
        Self { floor, ..self.slowed(calls * SILENT_CALLS_PERCENT / 100, steps * SILENT_STEPS_PERCENT / 100) }
    }
}

fn median_capacity(heard: &[&Heard]) -> Capacity {
    let middle = |read: &dyn Fn(&Capacity) -> Option<u32>| {
        median(heard.iter().map(|it| read(&it.latest.capacity))).flatten()
    };
    Capacity {
        transactions: middle(&|it| Some(it.transactions)).unwrap_or(0),
        floor: middle(&|it| Some(it.floor)).unwrap_or(0),
        beside_step: (0..).map_while(|step| middle(&|it| it.beside_step.get(step).copied())).collect(),
    }
}

fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(middle).1)
}
