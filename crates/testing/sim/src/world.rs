//! What the clients, the operators, the liars and the faults share.

use crate::{Final, Record, Scenario, founding::Founding, scan::scanned};
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_engine::{Applied, ApplyError, State};
use stepwise_host::Host;
use stepwise_node::Node;
use stepwise_types::{Block, Height, governance::Message};
use tokio::sync::watch;

/// A running node, as others reach it.
#[derive(Clone)]
pub struct Process {
    pub host: Host,
    pub node: Node,
    /// The least height that it may serve.
    pub least: Height,
}

pub struct World {
    pub host: Host,
    pub scenario: Scenario,
    pub founding: Founding,
    /// The state after the latest finalized block, on a disk of its own.
    pub latest: watch::Sender<State>,
    pub processes: Mutex<Vec<Option<Process>>>,
    /// How long each machine sits on a block that it has built or executed.
    pub slowness: Mutex<Vec<Duration>>,
    /// The last height at which each machine counts as hit by a fault. It is open until the machine has caught up.
    pub hit_until: Mutex<Vec<Height>>,
    /// The highest block that any leader has built.
    pub proposed: Mutex<Height>,
    pub record: Mutex<Record>,
    random: Mutex<ChaCha8Rng>,
    began: Duration,
}

impl World {
    pub fn new(host: Host, scenario: Scenario, founding: Founding, random: ChaCha8Rng) -> Self {
        Self {
            latest: watch::Sender::new(founding.state.clone()),
            processes: Mutex::new(vec![None; scenario.cast.len()]),
            slowness: Mutex::new(vec![Duration::ZERO; scenario.cast.len()]),
            hit_until: Mutex::new(vec![0; scenario.cast.len()]),
            proposed: Mutex::new(0),
            record: Mutex::new(Record::new(scenario.clone(), founding.state.clone(), founding.books.clone())),
            random: Mutex::new(random),
            began: host.elapsed(),
            host,
            scenario,
            founding,
        }
    }

    /// The time since the run began.
    pub fn now(&self) -> Duration {
        self.host.elapsed() - self.began
    }

    pub fn block_time(&self) -> Duration {
        self.scenario.params.block_time()
    }

    pub fn latest(&self) -> State {
        self.latest.borrow().clone()
    }

    /// The run's randomness. The guard must be dropped before the next call.
    pub fn random(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.random.try_lock().expect("a run has one thread")
    }

    pub fn below(&self, limit: usize) -> usize {
        self.random().random_range(0..limit)
    }

    pub fn one_in(&self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn up_to(&self, longest: Duration) -> Duration {
        self.random().random_range(Duration::ZERO..=longest)
    }

    pub fn count(&self, event: &'static str) {
        *self.record.lock().counts.entry(event).or_default() += 1;
    }

    pub fn is_hit(&self, site: usize, height: Height) -> bool {
        height <= self.hit_until.lock()[site]
    }

    /// Makes a request on a machine. Gives nothing if it is off, or goes off meanwhile.
    pub async fn request<F>(&self, site: usize, request: impl FnOnce(Node) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        // Only the machine's own tasks may hold the node, so that its locks end with it.
        let Process { host, node, .. } = self.processes.lock()[site].clone()?;
        let task = host.spawn("request", request(node));
        drop(host);
        task.await
    }

    /// Notes a block that consensus hands to a machine as final, and runs it if it is new.
    pub fn finalized(&self, site: usize, block: &Block) {
        let (parent, mut record) = (self.latest(), self.record.lock());
        record.held.push((site, block.header.clone()));
        if block.header.height != parent.height() + 1 {
            return;
        }
        match run(&parent, block) {
            Ok((applied, weight_with_next_step)) => {
                let is_disturbed =
                    (0..self.scenario.validators).any(|site| self.is_hit(site, block.header.height));
                let entry = scanned(&parent, block, applied.receipts, &applied.state);
                record.chain.push(Final { weight_with_next_step, is_disturbed, ..entry });
                if parent.system().layout != applied.state.system().layout {
                    record.before_earlier_migration = record.before_migration.replace(parent);
                }
                for _ in block
                    .body
                    .governance
                    .iter()
                    .filter(|it| matches!(it, Message::Demand(_) | Message::Urge(_)))
                {
                    *record.counts.entry("demands").or_default() += 1;
                }
                self.latest.send_replace(applied.state);
            }
            Err(error) => record.invalid.push(format!("block {}: {error}", block.header.height)),
        }
    }
}

/// Runs a block, and weighs its sweep with one more step if it could have had one.
fn run(parent: &State, block: &Block) -> Result<(Applied, Option<u64>), ApplyError> {
    let mut draft = parent.draft()?;
    let applied = draft.apply(block)?;
    let can_step = draft.can_step();
    draft.step()?;
    Ok((applied, can_step.then(|| draft.unstaged_weight())))
}
