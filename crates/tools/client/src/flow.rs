//! Time limits that end a silence, and never an answer that keeps arriving.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};
use tokio::time::Instant;

/// An answer that is slower than this, in bytes a second, counts as partly silent. Otherwise one could last for ever.
const SLOWEST_ANSWER: f64 = 4096.0;

/// A request's own bytes show no progress, and get the time that they need at this speed.
const SLOWEST_UPLOAD: f64 = 131_072.0;

/// For how long one node's answers have been arriving, in all. Clones share it.
#[derive(Clone, Debug)]
pub struct Flow(Arc<Mutex<(Duration, Instant)>>);

impl Flow {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Duration::ZERO, Instant::now()))))
    }

    pub fn total(&self) -> Duration {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).0
    }

    /// Adds up to `earned` of the time `since` then. Answers that arrive side by side count once.
    fn add(&self, since: Instant, earned: Duration) {
        let (total, until) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        (*total, *until) = (*total + earned.min(now - since.max(*until)), now);
    }
}

/// How much longer one request may take.
pub struct Allowance<'a> {
    flow: &'a Flow,
    silence: Duration,
    left: Duration,
    since: Instant,
}

impl<'a> Allowance<'a> {
    pub fn new(flow: &'a Flow, silence: Duration, sent_bytes: usize) -> Self {
        let left = silence.saturating_add(Duration::from_secs_f64(sent_bytes as f64 / SLOWEST_UPLOAD));
        Self { flow, silence, left, since: Instant::now() }
    }

    pub fn left(&self) -> Duration {
        self.left
    }

    /// Notes that the answer has begun.
    pub fn begin(&mut self) {
        (self.left, self.since) = (self.silence, Instant::now());
    }

    /// Notes that more of it has come.
    pub fn extend(&mut self, bytes: usize) {
        let earned = Duration::from_secs_f64(bytes as f64 / SLOWEST_ANSWER);
        self.flow.add(self.since, earned);
        self.left = self.left.saturating_sub(self.since.elapsed()).saturating_add(earned).min(self.silence);
        self.since = Instant::now();
    }
}

/// The end of a client's patience. It moves on while the answers of enough nodes are arriving, since the link is then
/// what is slow. One node of several cannot move it.
#[derive(Clone, Debug)]
pub struct Deadline {
    at: Instant,
    /// Each node's flow, and its total at the start.
    flows: Arc<[(Flow, Duration)]>,
}

impl Deadline {
    pub fn after<'a>(patience: Duration, flows: impl Iterator<Item = &'a Flow>) -> Self {
        Self {
            at: Instant::now() + patience,
            flows: flows.map(|flow| (flow.clone(), flow.total())).collect(),
        }
    }

    pub fn get(&self) -> Instant {
        let mut spent = Vec::from_iter(self.flows.iter().map(|(flow, start)| flow.total() - *start));
        spent.sort_unstable();
        let enough = (spent.len() / 3 + 1).max(2).min(spent.len());
        self.at + spent[spent.len() - enough]
    }

    /// The result of `work`, if it comes in time.
    pub async fn limit<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.limit_to(None, work).await
    }

    /// The same, and by `end` at the latest.
    pub async fn limit_to<T>(&self, end: Option<Instant>, work: impl Future<Output = T>) -> Option<T> {
        let (mut work, limit) = (std::pin::pin!(work), || end.into_iter().fold(self.get(), Instant::min));
        loop {
            match tokio::time::timeout_at(limit(), &mut work).await {
                Ok(result) => return Some(result),
                Err(_) if limit() <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }
}
