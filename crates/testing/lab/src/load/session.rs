//! What the tasks of one load run share.

use super::Packing;
use crate::record::{Answer, Micros, Recorder, longest_rest};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use stepwise_client::{Client, Error};
use stepwise_types::{Hash, Header, Height, Params, PublicKey, SecretKey, Transaction, Void, api::Cause};
use tokio::sync::{Notify, Semaphore, watch};
use tokio_util::task::TaskTracker;

/// Requests of one kind in flight to one node, which bounds the sockets that a paused node can hold.
const REQUESTS_PER_NODE: usize = 64;

pub struct Session {
    pub chain_id: Hash,
    founded: Params,
    /// The changes of the block time that are in the record.
    pub block_times: Mutex<Vec<stepwise_types::BlockTimeChange>>,
    pub void: Option<Void>,
    pub nodes: Vec<Target>,
    pub recorder: Recorder,
    /// The keys that may be asked to sign.
    pub keys: OnceLock<HashMap<PublicKey, SecretKey>>,
    /// Set before anything is sent, if at all.
    pub packing: OnceLock<Packing>,
    /// Transactions that are neither final nor expired.
    pub open: Mutex<HashMap<Hash, Open>>,
    /// Those that wait for any node to serve, oldest first.
    pub stranded: Mutex<BTreeMap<(Micros, Hash), Arc<Signed>>>,
    /// Told when there are more of them.
    pub stranding: Notify,
    /// The threads that follow a schedule.
    pub players: TaskTracker,
    /// Submissions and reads that are under way.
    pub requests: TaskTracker,
    /// The highest block that any node has shown.
    pub tip: watch::Sender<Tip>,
    /// The last block whose order is in the record.
    pub ordered: watch::Sender<Height>,
    /// The highest block that any answer has named.
    pub named: AtomicU64,
    /// The last block seen with an upgrade pending or a sweep to finish, or else the run's first.
    pub upgrading_at: AtomicU64,
    /// The queries for the accounts and holds that are parked.
    pub parked: Mutex<BTreeSet<String>>,
    pub reads: AtomicU64,
    pub stopping: AtomicBool,
    began: Instant,
    turn: AtomicUsize,
}

/// The latest block, and the longest that a node has said it took.
#[derive(Clone, Debug)]
pub struct Tip {
    /// Its header.
    pub header: Header,
    /// Milliseconds of wall time.
    pub work_ms: Option<f64>,
    /// When a node first showed it.
    pub seen: Instant,
}

pub struct Target {
    client: Mutex<Client>,
    /// The last validator to take its seat, if it has been replaced.
    pub successor: Mutex<Option<Client>>,
    /// The highest block that it has shown.
    pub floor: AtomicU64,
    /// Whether it answered the last request for a block.
    pub serving: AtomicBool,
    /// How often it has failed to. Each time, it may have lost its pool.
    pub outages: AtomicU64,
    /// Whether it has taken a transaction since it was last found to be away.
    pub has_taken: AtomicBool,
    /// For submissions, and for reads, so that neither waits for the other.
    pub slots: Semaphore,
    pub read_slots: Semaphore,
}

impl Target {
    pub fn client(&self) -> Client {
        self.client.lock().clone()
    }

    /// Moves over to the successor, if it has reached the floor that it will be held to. The floor must not rise
    /// meanwhile.
    pub async fn hand_over(&self) -> bool {
        let Some(next) = self.successor.lock().clone().filter(|next| next.url() != self.client().url())
        else {
            return false;
        };
        let is_level = next.status().await.is_ok_and(|status| status.height >= self.floor.load(Relaxed));
        if is_level {
            *self.client.lock() = next;
            self.outages.fetch_add(1, Relaxed);
        }
        is_level
    }

    /// Whether it serves, and a request would not queue behind others that it has left unanswered.
    fn is_free(&self) -> bool {
        self.serving.load(Relaxed)
            && [&self.slots, &self.read_slots].iter().all(|it| it.available_permits() > 0)
    }
}

pub struct Signed {
    pub id: Hash,
    /// When the schedule wanted it sent, or the first call of its envelope.
    pub due: Micros,
    pub transaction: Transaction,
    /// How often a node has refused it.
    pub refusals: AtomicU64,
}

pub struct Open {
    pub signed: Arc<Signed>,
    /// The node that took it, and that node's outages at the time.
    pub holder: Option<(usize, u64)>,
}

impl Session {
    /// The terms of the latest block that has been followed.
    pub fn params(&self) -> Params {
        self.founded.at_height(&self.block_times.lock(), Height::MAX)
    }

    pub fn new(
        chain_id: Hash,
        params: Params,
        clients: &[Client],
        recorder: Recorder,
        opening: Height,
        tip: Header,
        void: Option<Void>,
    ) -> Arc<Self> {
        let target = |client: &Client| Target {
            client: Mutex::new(client.clone()),
            successor: Mutex::default(),
            floor: AtomicU64::new(0),
            serving: AtomicBool::new(true),
            outages: AtomicU64::new(0),
            has_taken: AtomicBool::new(false),
            slots: Semaphore::new(REQUESTS_PER_NODE),
            read_slots: Semaphore::new(REQUESTS_PER_NODE),
        };
        Arc::new(Self {
            chain_id,
            founded: params,
            block_times: Mutex::default(),
            void,
            nodes: clients.iter().map(target).collect(),
            recorder,
            keys: OnceLock::new(),
            packing: OnceLock::new(),
            open: Mutex::default(),
            stranded: Mutex::default(),
            stranding: Notify::new(),
            players: TaskTracker::new(),
            requests: TaskTracker::new(),
            named: AtomicU64::new(tip.height),
            upgrading_at: AtomicU64::new(tip.height),
            tip: watch::Sender::new(Tip { header: tip, work_ms: None, seen: Instant::now() }),
            ordered: watch::Sender::new(opening),
            parked: Mutex::default(),
            reads: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
            began: Instant::now(),
            turn: AtomicUsize::new(0),
        })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn height(&self) -> Height {
        self.tip.borrow().header.height
    }

    /// The next node in turn that is free, or just the next if none is.
    pub fn pick(&self) -> usize {
        let turn = || self.turn.fetch_add(1, Relaxed) % self.nodes.len();
        let free = self.nodes.iter().map(|_| turn()).find(|&node| self.nodes[node].is_free());
        free.unwrap_or_else(turn)
    }

    /// The node to try after `node` has failed.
    pub fn after(&self, node: usize) -> usize {
        let count = self.nodes.len();
        let mut others = (1..=count).map(|step| (node + step) % count);
        others.find(|&next| self.nodes[next].is_free()).unwrap_or((node + 1) % count)
    }

    /// Rests once each node has had a try: a second after the first `round`, and then longer, so that retries do
    /// not add to an overload.
    pub async fn rest(&self, round: usize) {
        let doubled = Duration::from_secs(1 << round.min(16));
        tokio::time::sleep(doubled.min(longest_rest(&self.params()))).await;
    }

    /// The node to try after `node` has failed for the `attempt`th time, after a rest if each has had a try.
    pub async fn fail_over(&self, node: usize, attempt: usize) -> usize {
        if attempt.is_multiple_of(self.nodes.len()) {
            self.rest(attempt / self.nodes.len() - 1).await;
        }
        self.after(node)
    }

    /// How long the run waits for the next block before it gives up.
    pub fn patience(&self) -> Duration {
        (self.params().block_time() * 20).max(Duration::from_secs(90))
    }

    pub fn is_stalled(&self) -> bool {
        self.tip.borrow().seen.elapsed() >= self.patience()
    }
}

/// The record's word for a request that failed.
pub fn failure<T>(error: &Error) -> Answer<T> {
    match error {
        // A retry that arrives after its expiry was valid when it was signed.
        Error::Refused(problem) if problem.is_retryable() || problem.is(Cause::Expired) => {
            Answer::Refused(error.to_string())
        }
        Error::Unreachable { .. } => Answer::Silent(error.to_string()),
        _ => Answer::Rejected(error.to_string()),
    }
}
