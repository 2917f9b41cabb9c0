//! Owns the producer: tells it of events, runs its jobs on threads, and hands out its answers.

use crate::{Node, priority::on_staging_threads};
use parking_lot::{Mutex, RwLock};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use stepwise_engine::Signatures;
use stepwise_producer::{
    Answer, Commit, Effort, Event, GiveWay, Job, Machine, Output, Producer, Request, Ticket, pace::Update,
};
use stepwise_types::{Genesis, PublicKey};
use tokio::sync::{broadcast, oneshot};

/// The updates for peers that may wait to be sent.
const UNSENT_UPDATES: usize = 8;

/// It is in the home only while the probe times the disk.
const PROBE_FILE: &str = "probe";

/// The producer, and the ways out of it.
pub struct Driver {
    /// It is never held over work, a wait or another lock, so any thread may take it.
    owned: Mutex<Owned>,
    /// A job on a block holds it for writing, and staging waits to read it.
    right_of_way: RwLock<()>,
    pub(super) updates: broadcast::Sender<Update>,
    costs: Mutex<Option<Costs>>,
}

type Costs = Box<dyn Fn(Effort) -> Duration + Send + Sync>;

struct Owned {
    producer: Producer,
    next_ticket: Ticket,
    askers: BTreeMap<Ticket, oneshot::Sender<Answer>>,
}

impl Driver {
    pub fn new(genesis: &Genesis, identity: Option<PublicKey>) -> Self {
        let producer = Producer::new(genesis, identity);
        let owned = Mutex::new(Owned { producer, next_ticket: 0, askers: BTreeMap::new() });
        Self {
            owned,
            costs: Mutex::default(),
            right_of_way: RwLock::default(),
            updates: broadcast::Sender::new(UNSENT_UPDATES),
        }
    }
}

impl Node {
    /// Reads the producer.
    pub(crate) fn producer<T>(&self, read: impl FnOnce(&Producer) -> T) -> T {
        read(&self.driver.owned.lock().producer)
    }

    /// Forgets the state unless it has reached `height`, and says whether the node has none now. It may block.
    pub(crate) fn forget_state_below(&self, height: u64) -> bool {
        let held = self.driver.owned.lock().producer.give_up_below(height);
        held.is_some()
    }

    /// Has the producer serve a request. It does so even if the future is dropped.
    pub(super) async fn ask(&self, request: Request) -> Answer {
        let (asker, answer) = oneshot::channel();
        let ticket = {
            let mut owned = self.driver.owned.lock();
            owned.next_ticket += 1;
            let ticket = owned.next_ticket;
            owned.askers.insert(ticket, asker);
            ticket
        };
        self.tell(Event::Asked(ticket, request));
        answer.await.unwrap_or(Answer::Unknown)
    }

    /// Tells the producer of an event, and acts on what follows.
    pub(crate) fn tell(&self, event: Event) {
        let outputs = self.driver.owned.lock().producer.handle(self.host.elapsed(), event);
        for output in outputs {
            match output {
                Output::Job(job) => self.start(job),
                Output::Answer(ticket, answer) => {
                    let asker = self.driver.owned.lock().askers.remove(&ticket);
                    // It may have stopped waiting.
                    if let Some(asker) = asker {
                        drop(asker.send(answer));
                    }
                }
                // A follower has nobody to tell.
                Output::Say(update) => drop(self.driver.updates.send(update)),
                Output::StagingFailed(fault) => {
                    tracing::warn!(%fault, "staging failed, and starts again")
                }
                Output::Committed { state, transactions, work } => self.account(state, transactions, work),
                Output::Disagrees(block, disagreement) => self.disagree(&block.header, *disagreement),
                Output::Fault(fault) => drop(self.fault(fault)),
            }
        }
    }

    fn start(&self, job: Job) {
        let (node, is_background) = (self.clone(), job.is_background());
        drop(self.host.blocking(move || {
            let machine = OnNode { node: &node, modelled: Mutex::default() };
            let right_of_way = (!is_background).then(|| node.driver.right_of_way.write());
            let done = Event::Done(job.run(&machine));
            drop(right_of_way);
            match machine.modelled.into_inner() {
                Duration::ZERO => node.tell(done),
                time => {
                    drop(node.host.spawn("modelled job", node.clone().take_time(time, is_background, done)))
                }
            }
        }));
    }

    /// Has each piece of work on blocks take the time that `cost` gives. It is for simulations, where work takes none.
    pub fn model_costs(&self, cost: impl Fn(Effort) -> Duration + Send + Sync + 'static) {
        *self.driver.costs.lock() = Some(Box::new(cost));
    }

    /// Ends a job after its modelled time, in which staging stands still for blocks.
    async fn take_time(self, time: Duration, is_background: bool, done: Event) {
        self.host.sleep(time).await;
        if is_background {
            self.between_blocks(self.block_time()).await;
        }
        self.tell(done);
    }
}

/// A node, as the machine for one job.
struct OnNode<'a> {
    node: &'a Node,
    /// What the job has cost so far, if costs are modelled.
    modelled: Mutex<Duration>,
}

impl Machine for OnNode<'_> {
    fn now(&self) -> Duration {
        self.node.host.elapsed() + *self.modelled.lock()
    }

    fn charge(&self, effort: Effort) {
        if let Some(cost) = &*self.node.driver.costs.lock() {
            *self.modelled.lock() += cost(effort);
        }
    }

    fn in_background(&self, work: &mut (dyn FnMut(GiveWay<'_>) + Send)) -> Duration {
        let spent = on_staging_threads(|| work(&|| drop(self.node.driver.right_of_way.read())));
        if self.node.driver.costs.lock().is_some() { *self.modelled.lock() } else { spent }
    }

    fn foresee(&self, signatures: &Arc<Signatures>) {
        self.node.pool.foresee(signatures);
    }

    /// A disk that fails here is for the next commit to find.
    fn sync_disk(&self) {
        let home = &self.node.storage.home;
        drop(home.replace(PROBE_FILE, &[0]).and_then(|()| home.remove(PROBE_FILE)));
    }

    fn commit(&self, commit: Commit<'_>) -> Option<Duration> {
        self.node.store(commit)
    }
}
