//! Measures how payments fare, now and before an upgrade.
//!
//! Waits are timed on a sample: the calls with the lowest ids of each block time. Ids are hashes, so the
//! sample does not depend on when in that time a call came.

use crate::App;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};
use stepwise_engine::{Ending, State};
use stepwise_node::TransactionStatus;
use stepwise_types::{
    Hash, Height, Outcome,
    api::{self, Cause, Flow, Problem},
};
use tokio::time::Instant;

/// The blocks that one [`Flow`] covers.
const FLOW_BLOCKS: u64 = 10;

/// The calls whose wait is timed, in each block time.
const SAMPLE: usize = 32;

/// How long the comparison stays after a migration, or after an upgrade that had none.
const COMPARED_BLOCKS: Height = 120;

#[derive(Default)]
pub struct Payments {
    arrivals: Mutex<Arrivals>,
    latest: Mutex<api::Payments>,
}

/// What clients have sent since the last block.
#[derive(Default)]
struct Arrivals {
    accepted: u64,
    refused: u64,
    sample: BTreeMap<Hash, Instant>,
}

/// One block, and what this node's clients met meanwhile if it ran then.
#[derive(Clone, Default)]
struct Tally {
    height: Height,
    calls: usize,
    failed: usize,
    clients: Option<Clients>,
}

#[derive(Clone, Default)]
struct Clients {
    accepted: u64,
    refused: u64,
    held_back: usize,
    waits: Vec<Duration>,
}

/// The sampled calls that have not run, with when and after which block each was accepted.
type Waiting = BTreeMap<Hash, (Instant, Height)>;

impl Payments {
    /// Notes the answers that a client gets for its submissions: their calls' ids, or a problem with the number of calls.
    pub fn note<'a>(&self, answers: impl IntoIterator<Item = Result<&'a [Hash], (&'a Problem, usize)>>) {
        let (now, mut arrivals) = (Instant::now(), self.arrivals.lock());
        for answer in answers {
            match answer {
                Ok(ids) => ids.iter().for_each(|id| arrivals.accept(*id, now)),
                Err((problem, calls)) => arrivals.refused += u64::from(is_put_off(problem)) * calls as u64,
            }
        }
    }

    pub fn latest(&self) -> api::Payments {
        *self.latest.lock()
    }
}

impl Arrivals {
    fn accept(&mut self, id: Hash, now: Instant) {
        self.accepted += 1;
        if self.sample.len() < SAMPLE || self.sample.last_key_value().is_some_and(|(last, _)| id < *last) {
            self.sample.entry(id).or_insert(now);
            if self.sample.len() > SAMPLE {
                self.sample.pop_last();
            }
        }
    }
}

/// A node that is catching up, stale or halted says so itself, and other nodes take the call. A hold has its own notice.
fn is_put_off(problem: &Problem) -> bool {
    problem.is_retryable()
        && ![Cause::Syncing, Cause::Stale, Cause::Halted, Cause::Held].into_iter().any(|it| problem.is(it))
}

/// Measures after each block that the node serves. It returns only if the node is gone.
pub async fn follow(app: &App) {
    let (mut heights, block_time) = (app.node.heights(), app.node.params().block_time());
    let (mut tallies, mut waiting) = (VecDeque::<Tally>::new(), Waiting::new());
    let mut before: Option<(Height, Option<Flow>)> = None;
    while heights.changed().await.is_ok() {
        let Ok(state) = app.node.serving() else { continue };
        let (height, last) = (state.height(), tallies.back().map_or(0, |tally| tally.height));
        if height <= last {
            continue;
        }
        let Arrivals { accepted, refused, sample } = mem::take(&mut *app.payments.arrivals.lock());
        for (id, since) in sample {
            waiting.entry(id).or_insert((since, last));
        }
        let (waits, held_back) = (settle(app, &mut waiting), app.node.calls_held_back());
        for height in last.max(height.saturating_sub(FLOW_BLOCKS)) + 1..=height {
            let tally = read(app, height).await.unwrap_or(Tally { height, ..Tally::default() });
            tallies.push_back(Tally { clients: (last > 0).then(Clients::default), ..tally });
        }
        if let Some(tally) = tallies.back_mut() {
            tally.clients = Some(Clients { accepted, refused, held_back, waits });
        }

        let upgrade = upgrade_height(&state);
        if upgrade != before.map(|(height, _)| height) {
            before = match upgrade {
                Some(height) => Some((height, flow_before(app, &tallies, height).await)),
                None => None,
            };
        }
        tallies.retain(|tally| tally.height + FLOW_BLOCKS > height);
        let overdue = waiting.values().map(|(since, _)| since.elapsed()).filter(|age| *age > block_time);
        let now = flow(tallies.make_contiguous(), overdue.collect());
        let (before, weight) = (before.and_then(|(_, flow)| flow), app.node.calls_weight());
        *app.payments.latest.lock() = api::Payments { now, before, weight };
    }
}

/// Takes out the calls that no longer wait, and gives how long they did.
fn settle(app: &App, waiting: &mut Waiting) -> Vec<Duration> {
    let (now, mut waits) = (Instant::now(), Vec::new());
    waiting.retain(|id, (since, after)| {
        match app.node.transaction(id) {
            Ok(TransactionStatus::Pending) | Err(_) => return true,
            // A repeat of a call that ran earlier has not waited.
            Ok(TransactionStatus::Succeeded { height } | TransactionStatus::Failed { height, .. })
                if height <= *after => {}
            Ok(TransactionStatus::Unknown) => {}
            Ok(_) => waits.push(now - *since),
        }
        false
    });
    waits
}

async fn read(app: &App, height: Height) -> Option<Tally> {
    let history = app.node.history().ok()?;
    let receipts = app.limits.system.read(&app.node, move || history.receipts(height)).await.ok()??;
    let failed = receipts.iter().filter(|receipt| receipt.outcome != Outcome::Succeeded).count();
    Some(Tally { height, calls: receipts.len(), failed, clients: None })
}

/// The enactment that payments are compared across. A repair keeps its migration's.
fn upgrade_height(state: &State) -> Option<Height> {
    let (system, is_recent) = (state.system(), |height| state.height() < height + COMPARED_BLOCKS);
    let migration = system.migration.as_ref().filter(|it| it.finished_at.is_none_or(is_recent));
    let enacted = system.ended.as_ref().filter(|it| it.ending == Ending::Enacted && is_recent(it.height));
    migration.map(|it| it.enacted_at).or(enacted.map(|it| it.height))
}

/// A node that started later finds the calls in its history.
async fn flow_before(app: &App, seen: &VecDeque<Tally>, upgrade: Height) -> Option<Flow> {
    let mut tallies = Vec::new();
    for height in upgrade.saturating_sub(FLOW_BLOCKS).max(1)..upgrade {
        match seen.iter().find(|tally| tally.height == height) {
            Some(tally) => tallies.push(tally.clone()),
            None => tallies.extend(read(app, height).await),
        }
    }
    (!tallies.is_empty()).then(|| flow(&tallies, Vec::new()))
}

/// `waits` are those of calls that are still waiting.
fn flow(tallies: &[Tally], mut waits: Vec<Duration>) -> Flow {
    let clients = Vec::from_iter(tallies.iter().filter_map(|tally| tally.clients.as_ref()));
    waits.extend(clients.iter().flat_map(|it| &it.waits));
    waits.sort_unstable();
    Flow {
        calls_per_block: mean(tallies.iter().map(|it| it.calls as u64)).unwrap_or(0.0),
        failed_per_block: mean(tallies.iter().map(|it| it.failed as u64)).unwrap_or(0.0),
        wait_ms: waits.get(waits.len() / 2).map(|wait| wait.as_millis() as u64),
        accepted_per_block: mean(clients.iter().map(|it| it.accepted)),
        refused_per_block: mean(clients.iter().map(|it| it.refused)),
        held_back: clients.last().map(|it| it.held_back),
    }
}

fn mean(counts: impl ExactSizeIterator<Item = u64>) -> Option<f64> {
    let blocks = counts.len();
    (blocks > 0).then(|| counts.sum::<u64>() as f64 / blocks as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_bounded_and_only_calls_that_are_put_off_count_as_refused() {
        let (payments, id) = (Payments::default(), |index: u32| Hash::of(&index.to_le_bytes()));
        payments.note([Ok(&Vec::from_iter((0..1000).map(id))[..])]);
        payments.note(
            [Cause::PoolFull, Cause::Syncing, Cause::BadCall, Cause::Held]
                .map(|it| Problem::new(it, ""))
                .iter()
                .map(|it| Err((it, 1))),
        );
        let (arrivals, mut lowest) = (payments.arrivals.lock(), Vec::from_iter((0..1000).map(id)));
        lowest.sort();
        assert_eq!((arrivals.accepted, arrivals.refused), (1000, 1));
        assert!(arrivals.sample.keys().eq(&lowest[..SAMPLE]));
    }

    #[test]
    fn calls_that_never_run_lengthen_the_wait() {
        let seconds = |waits: &[u64]| Vec::from_iter(waits.iter().copied().map(Duration::from_secs));
        let clients = Clients { accepted: 8, refused: 2, held_back: 5, waits: seconds(&[1, 2]) };
        let tallies = [Tally::default(), Tally { height: 2, calls: 6, failed: 1, clients: Some(clients) }];
        let expected = Flow {
            calls_per_block: 3.0,
            failed_per_block: 0.5,
            wait_ms: Some(40_000),
            accepted_per_block: Some(8.0),
            refused_per_block: Some(2.0),
            held_back: Some(5),
        };
        assert_eq!(flow(&tallies, seconds(&[40, 50, 60])), expected);
        assert_eq!(flow(&tallies[..1], Vec::new()), Flow::default());
    }
}
