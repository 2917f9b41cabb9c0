//! The latest blocks, kept for the dashboard's plot and for projecting the time left.

use crate::{App, views};
use parking_lot::Mutex;
use std::collections::VecDeque;
use stepwise_types::{Height, Phase, api::RecentBlock};

const KEPT_BLOCKS: u64 = 120;

/// Enough to even out the leaders' different paces, and few enough to follow a new ceiling.
const PACE_BLOCKS: usize = 10;

#[derive(Default)]
pub struct Recent(Mutex<VecDeque<RecentBlock>>);

/// How fast the migration has been going.
#[derive(Debug, PartialEq)]
pub struct Projection {
    pub items_per_block: u64,
    pub seconds_left: Option<u64>,
}

/// Records each block that the node applies. It returns only if the node is gone.
pub async fn follow(app: &App) {
    let mut heights = app.node.heights();
    let mut next = 0;
    loop {
        let tip: Height = *heights.borrow_and_update();
        app.node.stored().await;
        if let Ok(history) = app.node.history() {
            let unseen = next.max(tip.saturating_sub(KEPT_BLOCKS))..=tip;
            let headers = app.system.read(&app.node, move || {
                unseen.map(|height| history.header(height)).collect::<Result<Vec<_>, _>>()
            });
            for header in headers.await.unwrap_or_default().into_iter().flatten() {
                let work = app.node.work(header.height);
                work.iter().for_each(|work| app.metrics.observe_block(work));
                let (height, time_ms, migration) = (header.height, header.time_ms, header.migration);
                app.recent.push(RecentBlock { height, time_ms, migration, work: work.map(views::work) });
                let limiter = (migration.phase == Phase::Migrating).then(|| app.node.staging().held_by);
                app.limiter.note(
                    limiter.flatten().filter(|_| height == tip),
                    app.node.genesis().params.block_time(),
                );
                next = height + 1;
            }
        }
        if heights.changed().await.is_err() {
            return;
        }
    }
}

impl Recent {
    fn push(&self, block: RecentBlock) {
        let mut blocks = self.0.lock();
        if blocks.back().is_some_and(|last| last.height + 1 != block.height) {
            blocks.clear();
        }
        if blocks.len() as u64 == KEPT_BLOCKS {
            blocks.pop_front();
        }
        blocks.push_back(block);
    }

    /// Oldest first, with no gaps.
    pub fn blocks(&self) -> Vec<RecentBlock> {
        self.0.lock().iter().copied().collect()
    }

    /// The pace since the sweep last started or resumed, once it has run for two blocks. Parked items are
    /// not progress, but work that is left.
    pub fn projection(&self) -> Option<Projection> {
        let blocks = self.0.lock();
        // A return begins anew, with another total.
        let sweep = (Phase::Migrating, blocks.back()?.migration.total);
        let mut running =
            blocks.iter().rev().take_while(|it| (it.migration.phase, it.migration.total) == sweep);
        let (last, first) = (running.next()?, running.take(PACE_BLOCKS).last()?);
        let items = last.migration.done().saturating_sub(first.migration.done());
        let elapsed_ms = last.time_ms.saturating_sub(first.time_ms);
        let left_ms = (u128::from(last.migration.remaining + last.migration.parked) * u128::from(elapsed_ms))
            .checked_div(items.into());
        Some(Projection {
            items_per_block: items.div_ceil(last.height - first.height),
            seconds_left: left_ms.and_then(|left_ms| left_ms.div_ceil(1000).try_into().ok()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::Progress;

    fn projection(blocks: &[(Phase, u64)]) -> Option<Projection> {
        let recent = Recent::default();
        for (height, &(phase, remaining)) in (1..).zip(blocks) {
            let migration = Progress { phase, remaining, swept: 1000 - remaining, ..Progress::default() };
            recent.push(RecentBlock { height, time_ms: height * 6000, migration, work: None });
        }
        recent.projection()
    }

    #[test]
    fn time_left_ignores_a_pause_and_is_not_guessed() {
        use Phase::{Migrating, Paused};
        let resumed = [(Migrating, 900), (Paused, 500), (Paused, 500), (Migrating, 400), (Migrating, 300)];
        assert_eq!(projection(&resumed), Some(Projection { items_per_block: 100, seconds_left: Some(18) }));
        assert_eq!(projection(&resumed[..4]), None);
        assert_eq!(projection(&resumed[..3]), None);
        assert_eq!(
            projection(&[(Migrating, 7); 200]),
            Some(Projection { items_per_block: 0, seconds_left: None })
        );
    }

    #[test]
    fn a_sweep_that_only_parks_has_no_time_left() {
        let recent = Recent::default();
        for height in 1..5 {
            let (parked, remaining) = (10 * height, 1000 - 10 * height);
            let migration = Progress { phase: Phase::Migrating, parked, remaining, ..Progress::default() };
            recent.push(RecentBlock { height, time_ms: height * 6000, migration, work: None });
        }
        assert_eq!(recent.projection(), Some(Projection { items_per_block: 0, seconds_left: None }));
    }
}
