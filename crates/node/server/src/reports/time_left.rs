//! Projects the time that a migration has left. Every surface shows what [`Pace::projection`] says.
//!
//! A conversion costs something for each item and something for each byte, and no node knows the mix. But whatever it
//! is, the truth lies between the projection by items and the one by bytes. The range spans both, each at the pace of
//! a long and a short window.

use parking_lot::Mutex;
use std::collections::VecDeque;
use stepwise_engine::{Backlog, Fault, State};
use stepwise_types::{Height, Phase, api::TimeLeft, governance::Ceiling};

/// Enough blocks to even out the leaders' different paces.
const LONG_WINDOW: usize = 10;

/// Few enough to follow a change of pace. With fewer there is no projection.
const SHORT_WINDOW: usize = 3;

/// The latest blocks since the sweep started, resumed or got another ceiling.
#[derive(Default)]
pub struct Pace(Mutex<VecDeque<Sample>>);

/// A running sweep after one block.
#[derive(Clone, Copy)]
pub struct Sample {
    height: Height,
    time_ms: u64,
    enacted_at: Height,
    ceiling: Ceiling,
    backlog: Backlog,
}

/// How fast the migration has been going.
#[derive(Debug, PartialEq)]
pub struct Projection {
    pub items_per_block: u64,
    pub time_left: Option<TimeLeft>,
}

impl Sample {
    /// `None` unless the sweep runs.
    pub fn of(state: &State) -> Result<Option<Self>, Fault> {
        let running = state.system().migration.as_ref().filter(|it| it.progress.phase == Phase::Migrating);
        let Some(migration) = running else { return Ok(None) };
        Ok(state.backlog()?.map(|backlog| Self {
            height: state.height(),
            time_ms: state.header().time_ms,
            enacted_at: migration.enacted_at,
            ceiling: migration.ceiling,
            backlog,
        }))
    }
}

impl Pace {
    pub fn note(&self, sample: Option<Sample>) {
        let mut samples = self.0.lock();
        let Some(new) = sample else { return samples.clear() };
        samples.retain(|old| {
            old.height < new.height && (old.enacted_at, old.ceiling) == (new.enacted_at, new.ceiling)
        });
        if samples.len() > LONG_WINDOW {
            samples.pop_front();
        }
        samples.push_back(new);
    }

    pub fn projection(&self) -> Option<Projection> {
        let mut samples = self.0.lock();
        let samples = &*samples.make_contiguous();
        let (first, last) = (samples.first()?, samples.last()?);
        let items = first.backlog.items.saturating_sub(last.backlog.items);
        (samples.len() > 1).then(|| Projection {
            items_per_block: items.div_ceil(last.height - first.height),
            time_left: time_left(samples),
        })
    }
}

/// `None` if a window shows no progress.
fn time_left(samples: &[Sample]) -> Option<TimeLeft> {
    let (last, recent) = (samples.last()?, samples.iter().rev().nth(SHORT_WINDOW)?);
    let Backlog { items, bytes, unseen_bytes, units } = last.backlog;
    let fewest = last.ceiling.items.map_or(1, |ceiling| units.div_ceil(ceiling.max(1)).max(1));
    let mut blocks = Vec::new();
    for Sample { height, backlog, .. } in [&samples[0], recent] {
        let (done_items, done_bytes) = (backlog.items.checked_sub(items)?, backlog.bytes.checked_sub(bytes)?);
        // Headers say little of what entries cost, which may be next to nothing.
        for (left, done) in [(items, done_items), (bytes, done_bytes), (bytes - unseen_bytes, done_bytes)] {
            let needed = (done > 0).then(|| left.saturating_mul(last.height - height).div_ceil(done))?;
            blocks.push(needed.max(fewest));
        }
    }
    // The median, since one stall of the chain says nothing of the blocks to come.
    let interval =
        |pair: &[Sample]| pair[1].time_ms.saturating_sub(pair[0].time_ms) / (pair[1].height - pair[0].height);
    let mut intervals = Vec::from_iter(samples.windows(2).map(interval));
    intervals.sort_unstable();
    let seconds = |blocks: &u64| blocks.saturating_mul(intervals[intervals.len() / 2]).div_ceil(1000);
    Some(TimeLeft { min_seconds: seconds(blocks.iter().min()?), max_seconds: seconds(blocks.iter().max()?) })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(height: Height, items: u64, bytes: u64) -> Sample {
        let backlog = Backlog { items, bytes, unseen_bytes: 0, units: items };
        Sample { height, time_ms: height * 6000, enacted_at: 1, ceiling: Ceiling::default(), backlog }
    }

    /// Each block converts 100 items of 10 bytes.
    fn steady(height: Height) -> Sample {
        sample(height, 2000 - 100 * height, 20_000 - 1000 * height)
    }

    fn range(samples: impl IntoIterator<Item = impl Into<Option<Sample>>>) -> Option<(u64, u64)> {
        let pace = Pace::default();
        samples.into_iter().for_each(|sample| pace.note(sample.into()));
        pace.projection()?.time_left.map(|left| (left.min_seconds, left.max_seconds))
    }

    #[test]
    fn nothing_is_projected_from_the_first_blocks_after_a_start_a_pause_or_a_new_ceiling() {
        assert_eq!(range((1..=3).map(steady)), None);
        assert_eq!(range((1..=4).map(steady)), Some((96, 96)));
        assert_eq!(range((1..=9).map(|height| (height != 6).then(|| steady(height)))), None);
        let ceiling = |height| Ceiling { steps: (height > 6).then_some(5), items: None };
        assert_eq!(range((1..=9).map(|height| Sample { ceiling: ceiling(height), ..steady(height) })), None);
    }

    #[test]
    fn neither_conversions_on_access_nor_parking_are_taken_for_a_pace() {
        assert_eq!(range((1..=9).map(|height| sample(height, 2000 - height, 20_000))), None);
        assert_eq!(range((1..=9).map(|height| sample(height, 2000, 20_000 - 1000 * height))), None);
    }

    #[test]
    fn the_range_spans_a_change_of_pace() {
        let left = |height: u64| 2000 - 100 * height.min(8) - 10 * height.saturating_sub(8);
        assert_eq!(
            range((1..=11).map(|height| sample(height, left(height), left(height)))),
            Some((102, 702))
        );
    }

    #[test]
    fn small_headers_do_not_speak_for_large_entries() {
        let among_headers = (1..=10).map(|height| {
            let mut sample = sample(height, 3000 - 100 * height, 120_000 - 1000 * height);
            sample.backlog.unseen_bytes = 100_000;
            sample
        });
        assert_eq!(range(among_headers), Some((60, 660)));
    }

    #[test]
    fn a_job_in_demand_does_not_hide_the_ceiling() {
        let ceiling = Ceiling { steps: None, items: Some(10) };
        assert_eq!(range((1..=10).map(|height| Sample { ceiling, ..steady(height) })), Some((600, 600)));
    }

    #[test]
    fn a_stall_of_the_chain_is_not_projected() {
        let time_ms = |height| height * 6000 + if height > 8 { 600_000 } else { 0 };
        assert_eq!(
            range((1..=10).map(|height| Sample { time_ms: time_ms(height), ..steady(height) })),
            Some((60, 60))
        );
    }
}
