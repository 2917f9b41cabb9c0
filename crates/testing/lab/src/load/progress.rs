//! The live line on stderr: items, percent, time left, and block time against the budget.

use super::{Tip, session::Session};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use stepwise_types::{Header, Phase, api::TimeLeft};
use tokio::{sync::watch::Receiver, task::JoinHandle, time::timeout};

/// The least time between two lines when stderr is not a terminal.
const PLAIN_INTERVAL: Duration = Duration::from_millis(1900);

/// Shows each new block until it is dropped.
pub struct ProgressLine {
    bar: ProgressBar,
    task: JoinHandle<()>,
}

impl ProgressLine {
    pub(super) fn start(mut tips: Receiver<Tip>, session: Arc<Session>) -> Self {
        let style = ProgressStyle::with_template("{wide_msg}").expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style);
        let line = bar.clone();
        let task = tokio::spawn(async move {
            let mut shown = None;
            let mut printed: Option<(Instant, Phase)> = None;
            while tips.changed().await.is_ok() {
                // The other nodes report within moments, and the line shows the slowest.
                tokio::time::sleep(session.params().budget() / 2).await;
                let Tip { header, work_ms, .. } = tips.borrow_and_update().clone();
                let (is_new, phase) = (shown < Some(header.height), header.migration.phase);
                let left = if phase == Phase::Migrating { time_left(&session).await } else { None };
                let text = describe(&header, left, work_ms, session.params().budget_ms);
                if !line.is_hidden() {
                    line.set_message(text);
                } else if is_new
                    && printed.is_none_or(|(at, was)| at.elapsed() >= PLAIN_INTERVAL || was != phase)
                {
                    eprintln!("{text}");
                    printed = Some((Instant::now(), phase));
                }
                shown = Some(header.height);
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

fn describe(header: &Header, left: Option<TimeLeft>, work_ms: Option<f64>, budget_ms: u64) -> String {
    let items = header.migration;
    let mut parts = vec![format!("#{}", header.height)];
    if items.total > 0 {
        let percent = (items.done() as f64 * 1000.0 / items.total as f64).floor() / 10.0;
        parts.push(format!("{}/{} items  {percent:.1}%", HumanCount(items.done()), HumanCount(items.total)));
        parts.extend((items.phase != Phase::Migrating).then(|| items.phase.to_string()));
    }
    parts.extend(left.map(|left| left.to_string()));
    parts.extend((items.parked > 0).then(|| format!("{} parked", items.parked)));
    parts.extend(work_ms.map(|ms| format!("block {ms:.0}/{budget_ms} ms")));
    parts.join("  ")
}

/// What the first node that serves projects, unless it is slow to say.
async fn time_left(session: &Session) -> Option<TimeLeft> {
    let client = session.nodes.iter().find(|target| target.serving.load(Relaxed))?.client();
    timeout(session.params().budget() / 2, client.status()).await.ok()?.ok()?.migration.time_left
}
