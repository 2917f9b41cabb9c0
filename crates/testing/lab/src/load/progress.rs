//! The live line on stderr: items, percent, time left, and block time against the budget.

use super::Tip;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};
use stepwise_types::{Header, Params, Phase};
use tokio::{sync::watch::Receiver, task::JoinHandle};

/// The blocks whose pace gives the time left.
const PACE_BLOCKS: usize = 8;

/// The least time between two lines when stderr is not a terminal.
const PLAIN_INTERVAL: Duration = Duration::from_millis(1900);

/// Shows each new block until it is dropped.
pub struct ProgressLine {
    bar: ProgressBar,
    task: JoinHandle<()>,
}

impl ProgressLine {
    pub(super) fn start(mut tips: Receiver<Tip>, params: Params) -> Self {
        let style = ProgressStyle::with_template("{wide_msg}").expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style);
        let line = bar.clone();
        let task = tokio::spawn(async move {
            let mut recent: VecDeque<Header> = VecDeque::new();
            let mut printed: Option<(Instant, Phase)> = None;
            while tips.changed().await.is_ok() {
                // The other nodes report within moments, and the line shows the slowest.
                tokio::time::sleep(params.budget() / 2).await;
                let Tip { header, work_ms, .. } = tips.borrow_and_update().clone();
                let is_new = recent.back().is_none_or(|last| last.height < header.height);
                recent.retain(|old| {
                    old.height < header.height && old.height + PACE_BLOCKS as u64 > header.height
                });
                // Blocks from before the migration would dilute its pace.
                while recent.get(1).is_some_and(|next| !next.migration.phase.is_open()) {
                    recent.pop_front();
                }
                let text = describe(&header, recent.front(), work_ms, params.budget_ms);
                let phase = header.migration.phase;
                if !line.is_hidden() {
                    line.set_message(text);
                } else if is_new
                    && printed.is_none_or(|(at, was)| at.elapsed() >= PLAIN_INTERVAL || was != phase)
                {
                    eprintln!("{text}");
                    printed = Some((Instant::now(), phase));
                }
                recent.push_back(header);
            }
        });
        Self { bar, task }
    }

    /// Prints a lasting line above the live one.
    pub fn say(&self, text: impl std::fmt::Display) {
        self.bar.suspend(|| eprintln!("{text}"));
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        self.task.abort();
        self.bar.finish_and_clear();
    }
}

fn describe(header: &Header, earlier: Option<&Header>, work_ms: Option<f64>, budget_ms: u64) -> String {
    let items = header.migration;
    let mut parts = vec![format!("#{}", header.height)];
    if items.total > 0 {
        let percent = (items.done() as f64 * 1000.0 / items.total as f64).floor() / 10.0;
        parts.push(format!("{}/{} items  {percent:.1}%", HumanCount(items.done()), HumanCount(items.total)));
        parts.extend((items.phase != Phase::Migrating).then(|| items.phase.to_string()));
    }
    if let Some(seconds) = earlier.and_then(|earlier| seconds_left(earlier, header)) {
        parts.push(format!("{} left", humantime::format_duration(Duration::from_secs(seconds))));
    }
    parts.extend((items.parked > 0).then(|| format!("{} parked", items.parked)));
    parts.extend(work_ms.map(|ms| format!("block {ms:.0}/{budget_ms} ms")));
    parts.join("  ")
}

/// A projection from the pace since `earlier`, if the sweep is advancing.
fn seconds_left(earlier: &Header, header: &Header) -> Option<u64> {
    let (before, now) = (earlier.migration, header.migration);
    let before = if before.phase.is_open() { before.done() } else { 0 };
    let done = now.done().checked_sub(before).filter(|done| *done > 0 && now.phase == Phase::Migrating)?;
    let ms_per_item = header.time_ms.saturating_sub(earlier.time_ms) as f64 / done as f64;
    Some((now.remaining as f64 * ms_per_item / 1000.0).ceil() as u64)
}
