//! The way to the pool's owner.

use super::{
    intake::Intake,
    messages::Messages,
    offer::{Cursor, Offered, OrderingCost},
    outcomes::{OUTCOME_BYTES, Outcomes},
    owner::{Gauges, Owner},
    statuses::{Progress, Statuses},
};
use crate::{
    blocks::{News, NewsFeed},
    health::TransactionStatus,
    priority::on_idle_cores,
};
use parking_lot::{Mutex, MutexGuard};
use std::{
    future::pending,
    mem,
    sync::{Arc, Weak},
};
use stepwise_chain::Epochs;
use stepwise_engine::{Signatures, State};
use stepwise_host::panics::contain;
use stepwise_pool::Volume;
use stepwise_types::Hash;
use tokio::sync::{Notify, oneshot, watch};

/// Work for the owner.
pub type Job = Box<dyn FnOnce(&mut Owner) + Send>;

/// Only [`Self::status`] can block its thread.
///
/// Whoever uses the pool first takes in the news of blocks that has come. So no job and no answer is older than a
/// state that the node has served, although a commit never calls the pool.
pub struct Pool {
    pub intake: Intake,
    pub ordering: OrderingCost,
    messages: Arc<Messages>,
    news: Arc<NewsFeed>,
    /// Unbounded, but short: each loop waits for its job's answer before it sends another, and a block brings two.
    jobs: Mutex<Vec<Job>>,
    gauges: watch::Sender<Gauges>,
    /// The last loss after which the pool was emptied.
    emptied: Mutex<Option<Hash>>,
    pub(super) statuses: Arc<Statuses>,
    /// For the queue.
    pub(super) salt: u64,
    /// Told when peers have sent a whole batch.
    pub(super) batch_due: Arc<Notify>,
}

impl Pool {
    pub fn new(messages: Arc<Messages>, news: Arc<NewsFeed>, salt: [u8; 16]) -> Self {
        Self {
            intake: Intake::default(),
            ordering: OrderingCost::default(),
            messages,
            news,
            jobs: Mutex::default(),
            gauges: watch::Sender::default(),
            emptied: Mutex::default(),
            statuses: Arc::new(Statuses::new(Outcomes::new(salt, OUTCOME_BYTES))),
            salt: u64::from_le_bytes(Hash::of(&salt).0.as_chunks().0[0]),
            batch_due: Arc::default(),
        }
    }

    pub fn gauges(&self) -> Gauges {
        self.gauges.borrow().clone()
    }

    /// The transactions that a block might take now.
    pub fn waiting(&self) -> usize {
        let gauges = self.gauges();
        gauges.transactions + gauges.unchecked
    }

    /// What had become of a transaction by the `served` state.
    pub fn status(&self, id: &Hash, served: &State) -> TransactionStatus {
        drop(self.take_news());
        self.statuses.status(id, served)
    }

    /// The transactions from `cursor` on, in order, with all that peers have sent so far.
    pub async fn offer(&self, cursor: Cursor) -> Offered {
        self.ask(move |owner| owner.offer(cursor)).await.unwrap_or_default()
    }

    /// Moves to a state whose blocks were not seen one by one, before it is served. The `volumes` are its last calm blocks'.
    pub fn jump(&self, state: State, outcomes: Outcomes, volumes: Vec<Volume>) {
        drop(self.take_news());
        self.statuses.note(state.height(), Progress::Jump(outcomes));
        self.tell(move |owner| owner.jump(state, &volumes));
    }

    /// Drops the transactions and messages that waited when the operators accepted a loss. In the lost blocks a payment
    /// may have expired and been signed afresh, and a motion may have been decided and undone.
    pub fn empty_after_loss(&self, epochs: &Epochs) {
        let loss = epochs.losses().last().map(|loss| loss.hash());
        if mem::replace(&mut *self.emptied.lock(), loss) != loss {
            self.tell(Owner::empty);
            self.messages.empty();
        }
    }

    /// Sets aside transactions that this node's own proposal could not run.
    pub fn set_aside(&self, ids: Vec<Hash>) {
        self.tell(move |owner| owner.queue.set_aside(ids.into_iter().map(|id| (id, false))));
    }

    /// Has the owner do `work`, after all that it was told before. It is done even if the future is dropped.
    /// It gives nothing if the work panics.
    pub fn ask<T: Send + 'static, F: FnOnce(&mut Owner) -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (job, answered) = self.job(work);
        self.take_news().push(job);
        self.news.ring();
        async {
            // Only the end of the run drops a job, and that drops the caller too.
            let Ok(output) = answered.await else { return pending().await };
            output
        }
    }

    /// Waits for jobs, and gives all that have come.
    pub(super) async fn next_jobs(&self) -> Vec<Job> {
        loop {
            let jobs = mem::take(&mut *self.take_news());
            if !jobs.is_empty() {
                return jobs;
            }
            self.news.rung().await;
        }
    }

    /// Turns the news that has come into jobs, and gives all jobs. Their lock keeps the news in order.
    fn take_news(&self) -> MutexGuard<'_, Vec<Job>> {
        let mut jobs = self.jobs.lock();
        for news in self.news.take() {
            let (job, _) = match news {
                News::Coming { signatures, count } => {
                    self.job(move |owner| foresee(owner, signatures, count))
                }
                News::Final { state, receipts, volume } => {
                    self.statuses.note(state.height(), Progress::Block(receipts.clone()));
                    self.statuses.note(state.height(), Progress::Block(state.receipts_by_identity().clone()));
                    self.job(move |owner| owner.finalized(state, &receipts, &volume))
                }
            };
            jobs.push(job);
        }
        jobs
    }

    fn tell(&self, work: impl FnOnce(&mut Owner) + Send + 'static) {
        drop(self.ask(work));
    }

    /// A job that does `work`, and the way to its answer.
    fn job<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Owner) -> T + Send + 'static,
    ) -> (Job, oneshot::Receiver<Option<T>>) {
        let ((answer, answered), gauges) = (oneshot::channel(), self.gauges.clone());
        let job = move |owner: &mut Owner| {
            let output = contain(|| work(owner)).map_err(|_| owner.start_over()).ok();
            gauges.send_replace(owner.gauges());
            // The caller may have stopped waiting.
            let _ = answer.send(output);
        };
        (Box::new(job), answered)
    }
}

/// Passes those of a block's signatures that the pool has checked, and has idle cores start on the others.
fn foresee(owner: &Owner, signatures: Weak<Signatures>, count: usize) {
    // Copies and clients' oldest come first, so a long backlog need not be looked through.
    signatures.upgrade().inspect(|it| it.recognize(owner.queue.transactions().take(2 * count)));
    on_idle_cores(move || drop(signatures.upgrade().inspect(|it| it.check_ahead())));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Storage, env::Env, wiring::Parts};
    use stepwise_fixtures::ledger::{Chain, accounts, transfer};
    use stepwise_host::{Host, panics::is_contained};

    #[tokio::test]
    async fn a_job_that_panics_empties_the_pool_and_the_next_block_revives_it() {
        let mut chain = Chain::new(&accounts(2, 0));
        let (transaction, state) = (chain.sign(&transfer("a0", "a1", 1)), chain.state.clone());
        let checked = Arc::new(state.admit(vec![transaction.clone()]).unwrap().remove(0).ok().unwrap());
        let (genesis, disks) =
            (state.genesis_document().clone(), stepwise_fixtures::chain::Machine::default().disks());
        let (options, runtimes, names) = Default::default();
        let storage = Storage { home: disks.state.clone(), disks, options, runtimes };
        let (chain_id, params) = (genesis.chain_id(), watch::Sender::new(genesis.params));
        let Parts { pool, keeper, .. } = Parts::new(Env {
            chain_id,
            params,
            host: Host::current(),
            genesis,
            identity: None,
            storage,
            names,
        });
        let offered = async || pool.offer(Cursor::new(state.clone(), None)).await.transactions;
        let test = async {
            for _ in 0..2 {
                let (next, call) = (state.clone(), checked.clone());
                pool.tell(move |owner| {
                    owner.finalized(next, &[], &Volume::default());
                    owner
                        .statuses
                        .lock()
                        .accepted(vec![(call.id(), super::super::statuses::sure_expiry(&call))]);
                    owner.queue.insert(call, || None);
                });
                assert_eq!(offered().await, std::slice::from_ref(&transaction));
                assert_eq!(pool.status(&checked.id(), &state), TransactionStatus::Pending);
                assert_eq!(pool.ask(|_| crate::priority::aside(usize::MAX, is_contained)).await, Some(true));
                assert_eq!(pool.ask(|_| panic!("a bug")).await, None::<()>);
                assert_eq!(
                    (offered().await, pool.status(&checked.id(), &state)),
                    (Vec::new(), TransactionStatus::Unknown)
                );
            }
        };
        tokio::select! {
            () = test => {}
            never = keeper.keep(None) => match never {},
        }
    }
}
