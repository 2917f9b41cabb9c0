//! The clock and the disk on which a rehearsal runs the node's jobs.

use super::calls::{check_twins, twins};
use crate::Error;
use parking_lot::Mutex;
use std::time::{Duration, Instant};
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
    chain_id: Hash,
    /// The clock's reading when it last stopped, and since when it runs.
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
            chain_id,
            clock,
            twins: Vec::new(),
            noted: Mutex::default(),
        }
    }

    /// Lets the clock run for as long as `work` takes.
    pub fn running<T>(&self, work: impl FnOnce() -> T) -> T {
        self.clock.lock().1 = Instant::now();
        let result = work();
        let now = self.now();
        self.clock.lock().0 = now;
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
        let (reading, since) = *self.clock.lock();
        reading + since.elapsed()
    }

    /// A rehearsal leads every block, and a leader checks no signature. All other validators do, so the block
    /// and the pace are charged with that here.
    fn charge(&self, effort: Effort) {
        if let Effort::Roots(calls) = effort {
            let started = Instant::now();
            let checked = check_twins(&self.chain_id, &self.twins[..calls as usize]);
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
