//! Has a finalized block run and committed, whether consensus or a peer brings it.

use super::{commit::Commits, jobs::Jobs, warm::Warmth};
use crate::{chain::Chain, env::Env, life::Life};
use futures::{FutureExt, future::join};
use std::{pin::pin, sync::Arc};
use stepwise_engine::{State, weight};
use stepwise_producer::{Answer, Disagreement, Request};
use stepwise_types::{Block, Seal, capacity::STANDARD_TRANSFER};

/// Downloading blocks of so many calls takes the processor from one that runs.
const LARGE_CALLS: u64 = 1024;

/// The next block from peers, unless they have no more.
type Fetched = Option<stepwise_chain::Result<(Arc<Block>, Option<Seal>)>>;

/// The way in for finalized blocks.
pub struct Finalizer {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    commits: Arc<Commits>,
    jobs: Arc<Jobs>,
    warmth: Arc<Warmth>,
    /// Held while a block that the node has fetched by itself is run and stored, and the next is fetched.
    replaying: tokio::sync::Mutex<()>,
}

impl Finalizer {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        commits: Arc<Commits>,
        jobs: Arc<Jobs>,
        warmth: Arc<Warmth>,
    ) -> Self {
        Self { env, chain, life, commits, jobs, warmth, replaying: tokio::sync::Mutex::default() }
    }

    /// Commits a finalized block, and says whether the node now holds its height durably. It does not
    /// if the node has halted, or lacks the blocks before, or the seal that an epoch's last block needs.
    pub async fn finalize(self: &Arc<Self>, block: Arc<Block>, seal: Option<Seal>) -> bool {
        self.warmth.warm_before(&block).await;
        self.commit(block, seal).await
    }

    async fn commit(self: &Arc<Self>, block: Arc<Block>, seal: Option<Seal>) -> bool {
        if seal.is_none() && self.ends_epoch_unproven(&block).await {
            return false;
        }
        let catching_up = !self.life.status().is_caught_up();
        let answer = self.jobs.ask(Request::Commit { block: block.clone(), seal, catching_up }).await;
        self.env
            .blocking(self, move |this| {
                let Some((data, server)) = this.chain.data().zip(this.chain.server()) else { return false };
                let is_held = match answer {
                    Answer::Stored => {
                        server.expire(this.env.host.now());
                        data.prune().map(|()| true)
                    }
                    Answer::Old => data.history().header(block.header.height).map(|ours| {
                        if let Some(ours) = ours.filter(|ours| *ours != block.header) {
                            let reason = "it holds another block".to_owned();
                            this.commits.disagree(
                                &block.header,
                                Disagreement { reason, ours: Some(ours), state: None },
                            );
                        }
                        !this.life.is_halted()
                    }),
                    _ => Ok(false),
                };
                is_held.map_err(|error| this.life.fault(error)).unwrap_or(false)
            })
            .await
    }

    /// Whether a block hands over to validators for whom the node has no evidence. Consensus may hold such a block
    /// without its seal after a crash, and the node then fetches both from its peers.
    async fn ends_epoch_unproven(&self, block: &Arc<Block>) -> bool {
        let is_next = |state: &State| {
            state
                .system()
                .next_epoch
                .as_ref()
                .is_some_and(|next| next.first_height == block.header.height + 1)
        };
        if !self.life.state().as_ref().is_some_and(is_next) {
            return false;
        }
        let Answer::Ran(state) = self.jobs.ask(Request::Verify(block.clone())).await else { return false };
        self.chain.epochs().is_ok_and(|epochs| epochs.through(&state, None).is_err())
    }

    /// The same as [`Self::finalize`] for a block that the node has fetched by itself. It gives the `next` if that
    /// block is then held. Consensus repairs none while it runs.
    ///
    /// Large blocks run in turn with the download. Consensus, which would fetch them again, then waits unless that stalls.
    /// If they wait for the disk and leave the processor idle, the next is fetched and read for meanwhile.
    pub async fn replay(
        self: &Arc<Self>,
        block: Arc<Block>,
        seal: Option<Seal>,
        next: impl Future<Output = Fetched>,
    ) -> Option<Fetched> {
        let replaying = self.replaying.lock().await;
        let mut next = pin!(next.inspect(|next| {
            next.iter().flatten().for_each(|(block, _)| self.warmth.expect(block));
        }));
        if block.body.transactions.iter().map(weight::least_of).sum::<u64>() < LARGE_CALLS * STANDARD_TRANSFER
        {
            let (is_held, fetched) =
                join(self.finalize(block, seal).inspect(|_| drop(replaying)), next).await;
            return is_held.then_some(fetched);
        }
        // This block's reads go before the next one's.
        self.warmth.warm_before(&block).await;
        let (mut finalize, mut fetched) = (pin!(self.commit(block, seal)), None);
        let is_held = loop {
            tokio::select! {
                biased;
                is_held = &mut finalize => break is_held,
                early = &mut next, if fetched.is_none() && self.warmth.leaves_some_on_disk() => fetched = Some(early),
            }
        };
        if !is_held || fetched.is_some() {
            return fetched.filter(|_| is_held);
        }
        let fetched = self.env.host.timeout(self.env.block_time(), &mut next).await;
        drop(replaying);
        match fetched {
            None => Some(next.await),
            fetched => fetched,
        }
    }

    /// Whether the node is fetching and running blocks by itself.
    pub fn is_replaying(&self) -> bool {
        self.replaying.try_lock().is_err()
    }
}
