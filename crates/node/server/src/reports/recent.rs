//! The latest blocks, kept for the dashboard's plot and for projecting the time left.

use crate::{
    App,
    reports::{
        time_left::{Pace, Sample},
        views,
    },
};
use parking_lot::Mutex;
use std::collections::VecDeque;
use stepwise_types::{Height, api::RecentBlock};

const KEPT_BLOCKS: u64 = 120;

#[derive(Default)]
pub struct Recent {
    blocks: Mutex<VecDeque<RecentBlock>>,
    pub pace: Pace,
}

/// Records each block that the node applies. It returns only if the node is gone.
pub async fn follow(app: &App) {
    let mut heights = app.node.heights();
    let mut next = 0;
    loop {
        let tip: Height = *heights.borrow_and_update();
        app.node.stored().await;
        if let Ok(state) = app.node.serving() {
            let sample = app.limits.system.read(&app.node, move || Sample::of(&state)).await;
            app.recent.pace.note(sample.unwrap_or_default());
        }
        if let Ok(history) = app.node.history().map(|it| it.without_archive()) {
            let unseen = next.max(tip.saturating_sub(KEPT_BLOCKS))..=tip;
            let headers = app.limits.system.read(&app.node, move || {
                unseen.map(|height| history.header(height)).collect::<Result<Vec<_>, _>>()
            });
            for header in headers.await.unwrap_or_default().into_iter().flatten() {
                let work = app.node.work(header.height);
                work.iter().for_each(|work| app.metrics.observe_block(work));
                let (height, time_ms, migration) = (header.height, header.time_ms, header.migration);
                app.recent.push(RecentBlock { height, time_ms, migration, work: work.map(views::work) });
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
        let mut blocks = self.blocks.lock();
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
        self.blocks.lock().iter().copied().collect()
    }
}
