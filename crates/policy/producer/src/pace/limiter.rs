//! Says what limits the pace of a sweep.
//!
//! Among equal machines one always makes the lowest offer, and the others then pile up staged steps. So a low offer
//! alone names nobody: the validator must also be slow, over several blocks.

use super::{Limits, Swept, limits::Offer};
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::PublicKey;

/// The blocks that are judged. A slow validator must have limited half of them, and at least so many.
const BLOCKS: usize = 6;
const LEAST_BLOCKS: usize = 2;

/// A validator is slow if it averages under this percent of the median's speed.
pub(super) const SLOW_PERCENT: u64 = 70;

/// It has limited a block if the block and its own offer were under this percent of the median's pace.
const LIMITED_PERCENT: u64 = 90;

/// What limits the pace of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limiter {
    /// The operators' ceiling.
    Ceiling,
    /// The weight that the protocol allows a block's steps.
    Allowance,
    /// A validator that has been much slower than the others.
    Slow(PublicKey),
    /// A validator for which the sweep eases, so that it can catch up.
    CatchingUp(PublicKey),
    /// The speed that the validators have in common.
    Nobody,
}

/// How the validators did in the last blocks.
#[derive(Default)]
pub(super) struct History {
    /// Newest first.
    blocks: VecDeque<BTreeMap<PublicKey, Mark>>,
    limiter: Option<Limiter>,
}

struct Mark {
    speed_percent: u64,
    has_limited: bool,
}

impl History {
    pub fn limiter(&self) -> Option<Limiter> {
        self.limiter
    }

    /// Notes a block, with the offers for it if this node has heard a quorum's.
    pub fn note(&mut self, swept: Swept, limits: Option<&Limits<'_>>) {
        if let Some(limits) = limits {
            self.blocks.push_front(marks(swept, limits));
            self.blocks.truncate(BLOCKS);
        }
        let by_speed = || self.slowest().map_or(Limiter::Nobody, Limiter::Slow);
        self.limiter = swept
            .bound
            .or(limits.map(|it| it.behind.first().copied().map_or_else(by_speed, Limiter::CatchingUp)));
    }

    /// Only one that is still present counts.
    fn slowest(&self) -> Option<PublicKey> {
        let judge = |key: &PublicKey| {
            let marks = Vec::from_iter(self.blocks.iter().filter_map(|block| block.get(key)));
            let limited = marks.iter().filter(|mark| mark.has_limited).count();
            let speed = marks.iter().map(|mark| mark.speed_percent).sum::<u64>() / marks.len() as u64;
            (speed < SLOW_PERCENT && limited >= LEAST_BLOCKS.max(self.blocks.len().div_ceil(2)))
                .then_some((speed, *key))
        };
        Some(self.blocks.front()?.keys().filter_map(judge).min()?.1)
    }
}

fn marks(Swept { steps, calls, bound }: Swept, limits: &Limits<'_>) -> BTreeMap<PublicKey, Mark> {
    let middle = limits.offers.len() / 2;
    let (pace, rate) =
        (limits.ranked(middle, |it| it.pace(calls)), limits.ranked(middle, |it| it.staged.rate));
    let mark = |it: &Offer<'_>| {
        let offered = percent(it.steps(calls), pace);
        // One that offers all that it has staged may only lack the others' reserve, so that counts half.
        let by_offer = if it.steps(calls) < it.staged.steps { offered } else { 2 * offered };
        let by_rate = if rate == u32::MAX { 100 } else { percent(it.staged.rate, rate) };
        let has_limited = bound.is_none() && offered.max(percent(steps, pace)) < LIMITED_PERCENT;
        Some((it.identity?, Mark { speed_percent: by_offer.min(by_rate), has_limited }))
    };
    limits.offers.iter().filter_map(mark).collect()
}

/// At most 100.
pub(super) fn percent(part: u32, whole: u32) -> u64 {
    (u64::from(part) * 100).checked_div(whole.into()).map_or(100, |percent| percent.min(100))
}
