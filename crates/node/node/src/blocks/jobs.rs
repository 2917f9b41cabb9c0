//! Owns the producer: tells it of events, runs its jobs on threads, and hands out its answers.

use super::{
    commit::Commits,
    head::Heads,
    news::{News, NewsFeed},
    work::WorkLog,
};
use crate::{
    env::Env,
    life::{self, Life},
    priority::{on_staging_threads, wait_while},
};
use parking_lot::{Mutex, RwLock};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use stepwise_engine::{Signatures, State};
use stepwise_producer::{
    Answer, Commit, Effort, Event, GiveWay, Job, Machine, Output, Producer, Request, Ticket, Work,
    pace::{Limiter, Update},
};
use stepwise_types::{Height, PublicKey};
use tokio::sync::{broadcast, oneshot};

/// The updates for peers that may wait to be sent.
const UNSENT_UPDATES: usize = 12;

/// Fewer signatures than this are checked in a few milliseconds anyway.
const FORESEEN_SIGNATURES: usize = 1024;

/// The longest that the pool waits for a large block. Under a smaller budget it never does, since a payment that
/// waited could miss the next block.
const POOL_PATIENCE: Duration = Duration::from_millis(1500);

/// How far the validators have staged a migration, as far as this node has heard.
#[derive(Clone, Debug, Default)]
pub struct Staging {
    /// What limits the pace of a running sweep, if this node can tell.
    pub limiter: Option<Limiter>,
    /// The steps beyond the cursor, this node's included, by the reports that stand.
    pub staged: Vec<(PublicKey, u32)>,
}

type Costs = Box<dyn Fn(Effort) -> Duration + Send + Sync>;

struct Owned {
    producer: Producer,
    next_ticket: Ticket,
    askers: BTreeMap<Ticket, Asker>,
}

struct Asker {
    sender: oneshot::Sender<Answer>,
    /// Whether it wants a block run or committed.
    has_block: bool,
}

impl Owned {
    fn new(env: &Env) -> Self {
        Self { producer: Producer::new(&env.genesis, env.identity), next_ticket: 0, askers: BTreeMap::new() }
    }
}

/// The producer, and the ways out of it.
pub struct Jobs {
    env: Arc<Env>,
    life: Arc<Life>,
    heads: Arc<Heads>,
    work: Arc<WorkLog>,
    commits: Arc<Commits>,
    news: Arc<NewsFeed>,
    /// It is never held over work, a wait or another lock, so any thread may take it.
    owned: Mutex<Owned>,
    /// A job on a block holds it for writing, and staging waits to read it.
    right_of_way: RwLock<()>,
    /// The same for reads that waiting payments need. Levelling does not wait for those: the longer it did, the more it would read.
    right_to_disk: RwLock<()>,
    updates: broadcast::Sender<Update>,
    costs: Mutex<Option<Costs>>,
}

impl Jobs {
    pub fn new(
        env: Arc<Env>,
        life: Arc<Life>,
        heads: Arc<Heads>,
        work: Arc<WorkLog>,
        commits: Arc<Commits>,
        news: Arc<NewsFeed>,
    ) -> Self {
        Self {
            owned: Mutex::new(Owned::new(&env)),
            env,
            life,
            heads,
            work,
            commits,
            news,
            right_of_way: RwLock::default(),
            right_to_disk: RwLock::default(),
            updates: broadcast::Sender::new(UNSENT_UPDATES),
            costs: Mutex::default(),
        }
    }

    /// Reads the producer.
    pub fn producer<T>(&self, read: impl FnOnce(&Producer) -> T) -> T {
        read(&self.owned.lock().producer)
    }

    /// How far the validators have staged.
    pub fn staging(&self) -> Staging {
        self.producer(|producer| Staging { limiter: producer.limiter(), staged: producer.staged() })
    }

    /// What the producer has to tell peers.
    pub fn updates(&self) -> broadcast::Receiver<Update> {
        self.updates.subscribe()
    }

    /// Waits until the node is not sweeping, running or committing a block, or for `patience` at most.
    pub async fn between_blocks(&self, patience: Duration) {
        wait_while(&self.env.host, patience, || self.producer(Producer::is_busy)).await
    }

    /// The same for work that can be put off, which also lets a block's wait for the stager pass.
    pub async fn in_spare_time(&self, patience: Duration) {
        let is_taken = || self.producer(|it| it.is_busy() || it.awaits_staging());
        wait_while(&self.env.host, patience, is_taken).await
    }

    /// Has a validator's pool wait while a block is run or committed, if the last one took over a third of the budget.
    /// It does not wait for a leader that builds, which still wants transactions. No block is sized for a follower.
    pub async fn after_large_block(&self) {
        let budget = self.env.params().budget();
        let is_loaded = || self.work.latest().is_some_and(|work| work.total() > budget / 3);
        let is_running = || {
            let owned = self.owned.lock();
            owned.producer.is_busy() && owned.askers.values().any(|asker| asker.has_block)
        };
        if self.env.identity.is_some() && budget >= POOL_PATIENCE && is_loaded() {
            wait_while(&self.env.host, POOL_PATIENCE, is_running).await
        }
    }

    /// Does `work` once no block is worked on, while staging stands still. It may block.
    pub fn before_staging<T>(&self, work: impl FnOnce() -> T) -> T {
        drop(self.right_of_way.read());
        let _first = self.right_to_disk.write();
        work()
    }

    /// Forgets the state unless it has reached `height`, and says whether the node has none now. It may block.
    pub fn forget_state_below(&self, height: u64) -> bool {
        let held = self.owned.lock().producer.give_up_below(height);
        held.is_some()
    }

    /// Has the producer serve a request. It does so even if the future is dropped.
    pub async fn ask(self: &Arc<Self>, request: Request) -> Answer {
        let (sender, answer) = oneshot::channel();
        let asker =
            Asker { sender, has_block: matches!(request, Request::Verify(_) | Request::Commit { .. }) };
        let ticket = {
            let mut owned = self.owned.lock();
            owned.next_ticket += 1;
            let ticket = owned.next_ticket;
            owned.askers.insert(ticket, asker);
            ticket
        };
        self.tell(Event::Asked(ticket, request));
        answer.await.unwrap_or(Answer::Unknown)
    }

    /// Tells the producer of an event, and acts on what follows.
    pub fn tell(self: &Arc<Self>, event: Event) {
        let outputs = self.owned.lock().producer.handle(self.env.host.elapsed(), event);
        for output in outputs {
            match output {
                Output::Job(job) => self.start(job),
                Output::Answer(ticket, answer) => {
                    let asker = self.owned.lock().askers.remove(&ticket);
                    // It may have stopped waiting.
                    if let Some(asker) = asker {
                        drop(asker.sender.send(answer));
                    }
                }
                // A follower has nobody to tell.
                Output::Say(update) => drop(self.updates.send(update)),
                // No block is sized for a follower, so it serves until it is stale.
                Output::FellBehind if self.env.identity.is_none() => {}
                Output::FellBehind => drop(self.life.tell(life::Event::FellBehind)),
                Output::StagingFailed(fault) => {
                    tracing::warn!(%fault, "staging failed, and starts again")
                }
                Output::Committed { state, transactions, work } => self.committed(state, transactions, work),
                Output::Disagrees(block, disagreement) => self.commits.disagree(&block.header, *disagreement),
                Output::Fault(fault) => drop(self.life.fault(fault)),
            }
        }
    }

    /// Counts the time of a check that a block had to pass before it could run.
    pub fn note_check(&self, height: Height, time: Duration) {
        self.work.note_check(height, time);
    }

    /// Records a block whose state is written, and moves the head on if it was a rival's.
    fn committed(&self, state: State, transactions: usize, work: Work) {
        let work = self.work.completed(state.height(), work);
        log(&state, transactions, &work);
        let (height, head) = (state.height(), self.heads.get().map(|head| head.hash));
        let budget = state.last_params().budget();
        if head.is_none_or(|head| self.producer(|it| it.state(&head).is_none())) {
            self.heads.reset(Some(state));
        }
        self.work.record(height, work, budget);
    }

    fn start(self: &Arc<Self>, job: Job) {
        let (jobs, is_background) = (self.clone(), job.is_background());
        drop(self.env.host.blocking(move || {
            let machine = OnNode { jobs: &jobs, modelled: Mutex::default() };
            let right_of_way = (!is_background).then(|| jobs.right_of_way.write());
            let done = Event::Done(job.run(&machine));
            drop(right_of_way);
            match machine.modelled.into_inner() {
                Duration::ZERO => jobs.tell(done),
                time => drop(
                    jobs.env.host.spawn("modelled job", jobs.clone().take_time(time, is_background, done)),
                ),
            }
        }));
    }

    /// Has each piece of work on blocks take the time that `cost` gives. It is for simulations, where work takes none.
    pub fn model_costs(&self, cost: impl Fn(Effort) -> Duration + Send + Sync + 'static) {
        *self.costs.lock() = Some(Box::new(cost));
    }

    /// Ends a job after its modelled time, in which staging stands still for blocks.
    async fn take_time(self: Arc<Self>, time: Duration, is_background: bool, done: Event) {
        self.env.host.sleep(time).await;
        if is_background {
            self.between_blocks(self.env.block_time()).await;
        }
        self.tell(done);
    }
}

/// A node, as the machine for one job.
struct OnNode<'a> {
    jobs: &'a Jobs,
    /// What the job has cost so far, if costs are modelled.
    modelled: Mutex<Duration>,
}

impl Machine for OnNode<'_> {
    fn now(&self) -> Duration {
        self.jobs.env.host.elapsed() + *self.modelled.lock()
    }

    fn charge(&self, effort: Effort) {
        if let Some(cost) = &*self.jobs.costs.lock() {
            *self.modelled.lock() += cost(effort);
        }
    }

    fn in_background(&self, is_levelling: bool, work: &mut (dyn FnMut(GiveWay<'_>) + Send)) -> Duration {
        let Jobs { right_of_way, right_to_disk, .. } = self.jobs;
        let spent = on_staging_threads(self.jobs.producer(Producer::awaits_staging), || {
            let rights = &[right_to_disk, right_of_way][is_levelling.into()..];
            work(&|| rights.iter().for_each(|it| drop(it.read())))
        });
        if self.jobs.costs.lock().is_some() { *self.modelled.lock() } else { spent }
    }

    fn foresee(&self, signatures: &Arc<Signatures>) {
        let count = signatures.count();
        if count >= FORESEEN_SIGNATURES {
            self.jobs.news.publish(News::Coming { signatures: Arc::downgrade(signatures), count });
        }
    }

    fn commit(&self, commit: Commit<'_>) -> Option<Duration> {
        self.jobs.commits.store(commit)
    }
}

fn log(state: &State, transactions: usize, work: &Work) {
    if work.blew_fuse {
        tracing::warn!(height = state.height(), "stopped building its block at half the budget");
    }
    tracing::info!(
        height = state.height(),
        transactions,
        steps = state.header().sweep_steps,
        total_ms = work.total().as_millis() as u64,
        sweep_ms = work.sweep.as_millis() as u64,
        signatures_ms = work.signatures.as_millis() as u64,
        execution_ms = work.execution.as_millis() as u64,
        commit_ms = work.commit.as_millis() as u64,
        discarded_ms = work.discarded.as_millis() as u64,
        staging_ms = work.staging.as_millis() as u64,
        recovery_ms = work.recovery.as_millis() as u64,
        ahead_ms = work.ahead.as_millis() as u64,
        ahead_bytes = work.ahead_bytes,
        led = work.led,
        "committed"
    );
}
