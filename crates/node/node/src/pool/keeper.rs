//! The pool's tasks. They run its jobs, and feed it what clients and peers have sent.

use super::{
    admit::Admission,
    handle::Pool,
    intake::{Judged, Submission},
    messages::Messages,
    owner::Owner,
};
use crate::{
    blocks::{Heads, Jobs},
    chain::Chain,
    clock::Clock,
    env::Env,
    health::{Refused, Unavailable},
    life::Life,
    links::{Reply, Turns},
    voting::Voting,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    collections::VecDeque, convert::Infallible, iter::repeat, mem, pin::pin, sync::Arc, time::Duration,
};
use stepwise_host::panics::Panicked;
use stepwise_pool::Queue;
use stepwise_types::{Transaction, api::are_sent_together};

/// The requests that are checked together.
const BATCH_REQUESTS: usize = 2048;

/// The transactions that one job checks and pools.
const CHECKED_AT_ONCE: usize = 1024;

/// While requests overlap, each batch waits this long for more. A lone client never waits.
const LINGER: Duration = Duration::from_millis(5);

/// Keeps the pool.
pub struct Keeper {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub clock: Arc<Clock>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub messages: Arc<Messages>,
    pub pool: Arc<Pool>,
}

impl Keeper {
    /// Runs the pool for as long as the node runs. A follower gives its `upstream` nodes.
    pub async fn keep(&self, upstream: Option<&Turns<'_>>) -> Infallible {
        together!(self.run_jobs(), self.answer_clients(upstream))
    }

    /// Runs the jobs in order, on a thread that may block.
    async fn run_jobs(&self) -> Infallible {
        let mut owner = Owner {
            env: self.env.clone(),
            chain: self.chain.clone(),
            life: self.life.clone(),
            voting: self.voting.clone(),
            clock: self.clock.clone(),
            heads: self.heads.clone(),
            messages: self.messages.clone(),
            statuses: self.pool.statuses.clone(),
            batch_due: self.pool.batch_due.clone(),
            queue: Queue::new(self.pool.salt),
            busiest: Default::default(),
            forwarded: Default::default(),
            waits: Default::default(),
            asked: Default::default(),
            state: None,
        };
        loop {
            let (jobs, shown) = (self.pool.next_jobs().await, self.life.height());
            // The pool hears of a final block before its state is written.
            if self.jobs.producer(|it| it.committed().is_some_and(|state| state.height() < shown)) {
                self.jobs.after_large_block().await;
            }
            let run = move || {
                jobs.into_iter().for_each(|job| job(&mut owner));
                owner
            };
            owner = self.env.host.blocking(run).await;
        }
    }

    /// Has the pool's owner check what clients submit, a batch at a time. On a follower, the next batch does not wait
    /// for the replies of `upstream` nodes.
    async fn answer_clients(&self, upstream: Option<&Turns<'_>>) -> Infallible {
        let (mut receiver, mut asking) = (self.pool.intake.receiver.lock().await, FuturesUnordered::new());
        loop {
            let mut batch = Vec::new();
            beside(&mut asking, receiver.recv_many(&mut batch, BATCH_REQUESTS)).await;
            batch.retain(|submission| !submission.answer.is_closed());
            let (started, is_shared) = (self.env.host.elapsed(), batch.len() > 1 || !asking.is_empty());
            let open = beside(&mut asking, self.answer_batch(batch)).await;
            if let Some(turns) = upstream {
                // Two followers that list each other would never answer, if each took its own clients' along.
                let (round, others) = open.into_iter().partition(Judged::may_have_come_round);
                let groups = [round, others].into_iter().filter(|group: &Vec<_>| !group.is_empty());
                asking.extend(groups.map(|group| self.ask_upstream(turns, group)));
            }
            if is_shared {
                let rest = (started + LINGER).saturating_sub(self.env.host.elapsed());
                beside(&mut asking, self.env.host.sleep(rest)).await;
            }
        }
    }

    /// Gives the submissions on which an upstream node decides. Each slice is a job of its own, so a leader's call
    /// for transactions waits for one at most.
    async fn answer_batch(&self, mut batch: Vec<Submission>) -> Vec<Judged> {
        self.jobs.after_large_block().await;
        let counts = Vec::from_iter(batch.iter().map(|submission| submission.transactions.len()));
        let lists =
            Vec::from_iter(batch.iter_mut().map(|submission| mem::take(&mut submission.transactions)));
        let (mut transactions, mut admissions) = (lists.into_iter().flatten().peekable(), VecDeque::new());
        let mut open = Vec::new();
        for (submission, count) in batch.into_iter().zip(counts) {
            while admissions.len() < count {
                // What is taken now waits for several blocks anyway, and refused clients often return at once.
                if self.pool.gauges().is_backlogged {
                    self.jobs.between_blocks(self.env.short_patience()).await;
                }
                let mut slice = Vec::from_iter(transactions.by_ref().take(CHECKED_AT_ONCE));
                // An envelope is not cut, so that its signature is checked once.
                while let Some(next) =
                    transactions.next_if(|next| are_sent_together(&slice[slice.len() - 1], next))
                {
                    slice.push(next);
                }
                let length = slice.len();
                let admitted =
                    self.pool.ask(|owner| owner.admit(slice)).await.unwrap_or_else(|| Err(Panicked.into()));
                let refuse = |it: Unavailable| vec![Admission::Decided(Err(it.into())); length];
                admissions.extend(admitted.unwrap_or_else(refuse));
            }
            match Judged::new(submission, admissions.drain(..count)) {
                judged if judged.new.is_empty() => judged.answer(),
                judged => open.push(judged),
            }
        }
        open
    }

    /// Asks upstream about the new transactions of some submissions, and answers their clients.
    async fn ask_upstream(&self, turns: &Turns<'_>, submissions: Vec<Judged>) {
        let new = Vec::from_iter(submissions.iter().flat_map(|it| &it.new).map(|(_, it)| it.clone()));
        let replies = turns.submit(&Vec::<&Transaction>::from_iter(new.iter().map(|it| &***it)), None).await;
        let settle = move |owner: &mut Owner| {
            owner.settle(&new, &replies);
            replies
        };
        let mut replies = self.pool.ask(settle).await.into_iter().flatten().chain(repeat(Reply::Unsure));
        for mut submission in submissions {
            for ((place, _), reply) in submission.new.iter().zip(&mut replies) {
                match reply {
                    Reply::Taken => {}
                    Reply::Queued => submission.verdicts[*place] = Err(Refused::Queued),
                    Reply::Full => submission.verdicts[*place] = Err(Refused::Full),
                    Reply::Unsure => submission.verdicts[*place] = Err(Refused::Unconfirmed),
                }
            }
            submission.answer();
        }
    }

    /// Checks each batch that is due, in a gap between blocks.
    pub async fn admit_due(&self) -> Infallible {
        loop {
            self.pool.batch_due.notified().await;
            self.jobs.between_blocks(self.env.params().budget()).await;
            let check = |owner: &mut Owner| {
                if owner.forwarded.is_due() {
                    owner.check_forwarded();
                }
                if owner.forwarded.is_due() {
                    owner.batch_due.notify_one();
                }
            };
            self.pool.ask(check).await;
        }
    }
}

/// Drives `others` until `work` is done.
async fn beside<T>(
    others: &mut FuturesUnordered<impl Future<Output = ()>>,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            biased;
            Some(()) = others.next() => {}
            output = &mut work => return output,
        }
    }
}
