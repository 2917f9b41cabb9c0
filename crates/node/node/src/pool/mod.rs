//! What waits for a block, and what became of it. `docs/pool.md` explains the design.
//!
//! One task, the `owner`, holds the `queue`. It takes clients' transactions from the `intake` and peers' from
//! `forwarded`, and is told of each finalized block. Clients read `statuses`. Governance `messages` have a pool of their own.
//! A follower has a validator `confirm` each new transaction.

mod admit;
mod confirm;
mod forwarded;
mod intake;
mod messages;
mod offer;
mod outcomes;
mod owner;
mod queue;
mod shares;
mod statuses;
mod waits;

pub use messages::{MESSAGE_BATCH, Messages};
pub use offer::Cursor;
pub use outcomes::{OUTCOME_BYTES, OUTCOME_COUNT, Outcomes};
pub use owner::{Owner, can_follow};
pub use queue::{BATCH_COUNT, Batch, Queue, Recipient};

use crate::{Node, TransactionStatus, gossip::Turns, priority::on_idle_cores};
use intake::Intake;
use owner::{Gauges, Job};
use statuses::{Progress, Statuses};
use std::{convert::Infallible, future::pending, sync::Arc};
use stepwise_engine::{Applied, Signatures, State};
use stepwise_types::{Hash, Height, Receipt};
use tokio::sync::{Mutex, Notify, mpsc, oneshot, watch};

/// Fewer signatures than this are checked in a few milliseconds anyway.
const FORESEEN_SIGNATURES: usize = 1024;

/// The way to the pool's owner. Only [`Self::status`] can block its thread.
pub struct Pool {
    pub intake: Intake,
    /// Unbounded, but short: each loop waits for its job's answer before it sends another, and a block sends
    /// two.
    jobs: mpsc::UnboundedSender<Job>,
    mailbox: Mutex<mpsc::UnboundedReceiver<Job>>,
    gauges: watch::Sender<Gauges>,
    statuses: Statuses,
    /// Told when peers have sent a whole batch.
    batch_due: Notify,
    salt: [u8; 16],
}

impl Pool {
    pub fn new(salt: [u8; 16]) -> Self {
        let (jobs, mailbox) = mpsc::unbounded_channel();
        Self {
            intake: Intake::default(),
            jobs,
            mailbox: Mutex::new(mailbox),
            gauges: watch::Sender::default(),
            statuses: Statuses::new(Outcomes::new(salt, OUTCOME_BYTES)),
            batch_due: Notify::new(),
            salt,
        }
    }

    pub fn gauges(&self) -> Gauges {
        *self.gauges.borrow()
    }

    /// The transactions that a block might take now.
    pub fn waiting(&self) -> usize {
        let gauges = self.gauges();
        gauges.transactions + gauges.unchecked
    }

    /// What had become of a transaction by the block at `served`.
    pub fn status(&self, id: &Hash, served: Height) -> TransactionStatus {
        self.statuses.lock().status(id, served)
    }

    /// Takes in the next finalized block, before its state is served. The network's coming blocks may each hold
    /// `calls_per_block` common calls.
    pub fn finalized(&self, applied: &Applied, calls_per_block: u32) {
        let (state, receipts) = (applied.state.clone(), Arc::<[Receipt]>::from(&*applied.receipts));
        self.statuses.note(state.height(), Progress::Block(receipts.clone()));
        let calls = calls_per_block as usize;
        self.tell(move |owner, node| owner.finalized(&node.pool.statuses, state, &receipts, calls));
    }

    /// Moves to a state whose blocks were not seen one by one, before it is served.
    pub fn jump(&self, state: State, outcomes: Outcomes, calls_per_block: usize) {
        self.statuses.note(state.height(), Progress::Jump(outcomes));
        self.tell(move |owner, node| owner.jump(&node.pool.statuses, state, calls_per_block));
    }

    /// Forgets every transaction that waits. Their status becomes unknown.
    pub fn empty(&self) {
        self.tell(|owner, node| owner.empty(&node.pool.statuses));
    }

    /// Passes those of a block's signatures that the pool has checked, and has idle cores start on the others.
    pub fn foresee(&self, signatures: &Arc<Signatures>) {
        let (count, signatures) = (signatures.count(), Arc::downgrade(signatures));
        if count < FORESEEN_SIGNATURES {
            return;
        }
        self.tell(move |owner, _| {
            // Clients' oldest come first, so a long backlog need not be looked through.
            signatures.upgrade().inspect(|it| it.recognize(owner.queue.transactions().take(2 * count)));
            on_idle_cores(move || drop(signatures.upgrade().inspect(|it| it.check_ahead())));
        });
    }

    /// Rests transactions that this node's own proposal could not run.
    pub fn set_aside(&self, ids: Vec<Hash>) {
        self.tell(move |owner, _| owner.queue.set_aside(&ids));
    }

    /// Has the owner do `work`, after all that it was told before. It is done even if the future is dropped.
    pub fn ask<T: Send + 'static, F: FnOnce(&mut Owner, &Node) -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (answer, answered) = oneshot::channel();
        let job = move |owner: &mut Owner, node: &Node| {
            let output = work(owner, node);
            node.pool.gauges.send_replace(owner.gauges());
            // The caller may have stopped waiting.
            let _ = answer.send(output);
        };
        self.jobs.send(Box::new(job)).expect("the pool holds the mailbox");
        async {
            // Only the end of the run drops a job, and that drops the caller too.
            let Ok(output) = answered.await else { return pending().await };
            output
        }
    }

    fn tell(&self, work: impl FnOnce(&mut Owner, &Node) + Send + 'static) {
        drop(self.ask(work));
    }
}

impl Node {
    /// Runs the pool for as long as the node runs. A follower gives its `upstream` nodes.
    pub(crate) async fn keep_pool(&self, upstream: Option<&Turns<'_>>) -> Infallible {
        tokio::select! {
            biased;
            never = self.own_pool() => never,
            never = self.answer_clients(upstream) => never,
        }
    }
}
