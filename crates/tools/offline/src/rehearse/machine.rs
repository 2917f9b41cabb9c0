//! The clock and the disk on which a rehearsal runs the node's jobs.

use super::calls::{check_twins, twins};
use crate::Error;
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use stepwise_chain::History;
use stepwise_engine::Applied;
use stepwise_producer::{Commit, Effort, Machine};
use stepwise_state::Store;
use stepwise_types::{Hash, Transaction};

/// One validator's machine. Its clock stands still between jobs, unless it is moved on.
pub struct Bench {
    pub store: Store,
    pub history: History,
    /// Whether blocks go into the history. One that is thrown away does not.
    pub keeps_blocks: bool,
    /// The nanoseconds that threads have spent on making packed pages again, and that are yet to be taken off the clock. A node reads its pages.
    pub predicting: Arc<AtomicU64>,
    chain_id: Hash,
    /// The clock's last reading, and when that was.
    clock: Mutex<(Duration, Instant)>,
    twins: Vec<Transaction>,
    noted: Mutex<Noted>,
}

/// What the jobs on one block have left behind.
#[derive(Default)]
pub struct Noted {
    /// The part of its execution that went on signatures.
    pub signatures: Duration,
    pub applied: Option<Applied>,
    pub error: Option<Error>,
}

impl Bench {
    pub fn new(store: Store, history: History, chain_id: Hash) -> Self {
        let clock = Mutex::new((Duration::ZERO, Instant::now()));
        Self {
            store,
            history,
            keeps_blocks: true,
            predicting: Arc::default(),
            chain_id,
            clock,
            twins: Vec::new(),
            noted: Mutex::default(),
        }
    }

    /// Lets the clock run for as long as `work` takes.
    pub fn running<T>(&self, work: impl FnOnce() -> T) -> T {
        self.predicting.store(0, Relaxed);
        self.clock.lock().1 = Instant::now();
        let result = work();
        self.now();
        result
    }

    /// The stopped clock's reading.
    pub fn reading(&self) -> Duration {
        self.clock.lock().0
    }

    /// Moves the stopped clock on to `time`, unless it is past that.
    pub fn skip_to(&self, time: Duration) {
        let (reading, _) = &mut *self.clock.lock();
        *reading = time.max(*reading);
    }

    /// Makes sure that each transaction has a twin: a copy signed with a stand-in key, on which signature
    /// checks are timed.
    pub fn sign_twins(&mut self, transactions: &[Transaction]) {
        if let Some(more) = transactions.get(self.twins.len()..) {
            self.twins.extend(twins(&self.chain_id, more));
        }
    }

    pub fn take_noted(&self) -> Noted {
        std::mem::take(&mut self.noted.lock())
    }
}

impl Machine for Bench {
    fn now(&self) -> Duration {
        let ((reading, since), now) = (&mut *self.clock.lock(), Instant::now());
        // If fewer threads shared that work, the clock errs on the slow side.
        let predicting =
            Duration::from_nanos(self.predicting.swap(0, Relaxed) / rayon::current_num_threads() as u64);
        *reading += (now - std::mem::replace(since, now)).saturating_sub(predicting);
        *reading
    }

    /// A rehearsal leads every block, and a leader checks no signature. All other validators do, so the block
    /// and the pace are charged with that here.
    fn charge(&self, effort: Effort) {
        if let Effort::Roots(calls) = effort {
            let started = Instant::now();
            // The count includes scheduled calls, which nobody signs.
            let checked = check_twins(&self.chain_id, &self.twins[..self.twins.len().min(calls as usize)]);
            let mut noted = self.noted.lock();
            (noted.signatures, noted.error) = (started.elapsed(), checked.err());
        }
    }

    fn commit(&self, Commit { block, applied, .. }: Commit<'_>) -> Option<Duration> {
        let write = || {
            if self.keeps_blocks {
                self.history.append(block, &applied.receipts, None)?;
            }
            self.store.commit(applied.state.tree(), &[])?;
            Ok::<_, Error>(())
        };
        let written = write().map_err(|error| self.noted.lock().error = Some(error));
        let started = Instant::now();
        self.noted.lock().applied = Some(applied.clone());
        written.ok().map(|()| started.elapsed())
    }
}
