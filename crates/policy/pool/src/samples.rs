//! How much dearer a lane's new calls are than their size suggests. Only running a call shows that, so a few are tried.

use std::collections::VecDeque;
use stepwise_types::Hash;

/// About one call in so many is tried.
const ONE_IN: u64 = 32;

/// The trials that are remembered.
const KEPT: usize = 8;

/// The room has a margin for calls that weigh under this percent of what their size suggests.
const COMMON_PERCENT: u64 = 150;

#[derive(Default)]
pub struct Samples {
    /// What a byte of a common call weighs.
    byte_weight: u64,
    /// A sum over ids, so that no pattern in the traffic can step around the trials.
    draw: u64,
    /// Each tried call's weight in percent of what its size suggests, newest first.
    percents: VecDeque<u64>,
    /// Their mean, or zero if that is common.
    percent: u64,
}

impl Samples {
    pub fn expect(&mut self, byte_weight: u64) {
        self.byte_weight = byte_weight;
    }

    /// Whether the next call, which has this id, is to be tried. The first two are, and the one after a surprise.
    pub fn picks(&mut self, id: &Hash) -> bool {
        self.draw = (self.draw + u64::from(id.0[0])) % ONE_IN;
        let is_surprise = |last: &u64| *last > 2 * self.percent.max(100);
        self.draw == 0 || self.percents.len() < 2 || self.percents.front().is_some_and(is_surprise)
    }

    /// Learns from a trial. The highest is left out, since it may stand for no other call.
    pub fn observe(&mut self, size: usize, weight: u64) {
        self.percents.push_front(weight.saturating_mul(100) / (size as u64 * self.byte_weight).max(1));
        self.percents.truncate(KEPT);
        let rest = self.percents.iter().sum::<u64>() - self.percents.iter().max().unwrap_or(&0);
        let mean = rest.checked_div(self.percents.len() as u64 - 1);
        self.percent = mean.filter(|mean| *mean >= COMMON_PERCENT).unwrap_or(0);
    }

    pub fn forget(&mut self) {
        self.percents.clear();
        self.percent = 0;
    }

    /// The room that a new call of this size takes.
    pub fn load(&self, size: usize) -> usize {
        size.max(size * self.percent as usize / 100)
    }
}
