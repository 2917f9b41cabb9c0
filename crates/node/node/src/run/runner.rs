//! Starts a run as the last halt demands, and ends it at the next.

use super::{
    damage::Damage,
    record::{recorded_halt, remove_record, write_differences, write_record},
};
use crate::{
    blocks::{Commits, Warmth},
    chain::Chain,
    env::Env,
    life::{Event, Life},
    recovery::Seals,
    sync::{Answerer, Opener},
    voting::Voting,
};
use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};
use stepwise_chain::{Data, Differences, Error, Peers, Result};
use stepwise_engine::{MIN_FREE_BYTES, State};
use stepwise_lifecycle::Halt;
use stepwise_state::Store;

/// The most keys that are recorded of a disagreement.
const LISTED_DIFFERENCES: usize = 1000;

/// How often peers are asked for the disputed state, half a block time apart. They may not have it yet.
const COMPARISONS: u32 = 6;

/// How long a node with a full disk leaves its archive alone after a failure.
const ARCHIVE_REST: Duration = Duration::from_secs(10);

/// Wraps a role's work in a start and a halt.
pub struct Runner {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub commits: Arc<Commits>,
    pub warmth: Arc<Warmth>,
    pub opener: Arc<Opener>,
    pub answerer: Arc<Answerer>,
    pub damage: Arc<Damage>,
    pub seals: Arc<Seals>,
}

impl Runner {
    /// Opens the data and does `work` until a halt. Then it stops voting, and waits. While damage keeps the
    /// data shut, `seek` connects to those who could replace it.
    pub async fn live<Work: Future<Output = Result<Infallible>>>(
        &self,
        peers: Result<Peers>,
        seek: impl Future<Output = Result<Infallible>>,
        work: impl FnOnce(Data, Peers) -> Work,
    ) -> Halt {
        let earlier = recorded_halt(&*self.env.storage.home);
        if let Some(disagreement @ Halt::Disagreement { .. }) = earlier {
            self.life.halt(disagreement);
            if let Err(error) = self.opener.open().await {
                tracing::warn!(%error, "could not open the data");
            }
            return self.stay_halted(peers.as_ref().ok()).await;
        }
        if let Some(halt) = earlier.clone() {
            self.life.tell(Event::Restarted(halt));
        }
        let run = async {
            let peers = peers.clone()?;
            peers.demand_quorum(self.env.identity);
            if let Some(Halt::Fault { height, damaged: true, .. }) = earlier {
                tokio::select! {
                    biased;
                    dropped = self.answerer.serving_history(self.damage.drop_damaged(&peers, height)) => dropped?,
                    Err(error) = seek => return Err(error),
                }
            }
            self.wait_for_room().await;
            let data = self.opener.open().await?;
            // It would halt only once peers bring the block, and they may all have halted there.
            data.state().iter().try_for_each(State::check_next_protocol)?;
            together!(work(data, peers), self.forget_fault(), self.warmth.keep_warm())
        };
        tokio::select! {
            biased;
            Err(error) = run => self.life.stop_for(error),
            () = self.life.halted() => {}
        }
        self.voting.stop();
        let halt = self.life.status().halt().cloned().expect("the node has halted");
        let pause = write_record(&*self.env.storage.home, halt.clone());
        if let Halt::Disagreement { .. } = halt {
            if let Ok(peers) = &peers {
                self.record_differences(peers).await;
            }
            return self.stay_halted(peers.as_ref().ok()).await;
        }
        self.env.host.sleep(pause).await;
        halt
    }

    async fn forget_fault(&self) -> Infallible {
        self.life.follow_a_while().await;
        if let Err(error) = self.env.on_disk(|storage| remove_record(&*storage.home)).await {
            tracing::warn!(%error, "could not remove the record of the last halt");
        }
        pending().await
    }

    /// Stays halted. What looked like a fork may turn out to be a branch that was given up, since an old home can meet
    /// one block of the live chain before it has heard enough peers.
    pub async fn stay_halted(&self, peers: Option<&Peers>) -> Halt {
        let halt = || self.life.status().halt().cloned().expect("the node has halted");
        while let Some((data, peers)) = self.chain.data().zip(peers)
            && halt().is_fork()
            && !halt().is_given_up()
        {
            peers.attach(data);
            self.seals.show_fork(peers, halt().height()).await;
            if let Err(error) = peers.check_branch(data.sealed()).await {
                self.life.stop_for(error);
                write_record(&*self.env.storage.home, halt());
            }
            self.env.rest(2 * self.env.block_time()).await;
        }
        std::future::pending().await
    }

    /// Records the keys on which this node's result differs from the finalized one. It cannot wait for an
    /// operator: the result is only in memory, and peers keep a state for two blocks.
    pub async fn record_differences(&self, peers: &Peers) {
        let Some(ours) = self.commits.take_disputed() else { return };
        let compare = async {
            for _ in 1..COMPARISONS {
                match peers.differences_at(ours.tree(), ours.height(), LISTED_DIFFERENCES).await {
                    Err(Error::Retry(_)) => self.env.rest(self.env.block_time() / 2).await,
                    result => return result,
                }
            }
            peers.differences_at(ours.tree(), ours.height(), LISTED_DIFFERENCES).await
        };
        let write = |found: Differences| Ok(write_differences(&*self.env.storage.home, &found)?);
        if let Err(error) = compare.await.and_then(write) {
            tracing::warn!(%error, "could not record the keys that differ");
        }
    }

    /// Stays halted while the disk is full.
    pub async fn wait_for_room(&self) {
        if self.env.free_bytes() < MIN_FREE_BYTES
            && let Err(error) =
                self.env.on_disk(|storage| Store::discard_saved(storage.disks.state.clone())).await
        {
            tracing::warn!(%error, "could not free the room of staged work");
        }
        if self.env.free_bytes() >= MIN_FREE_BYTES {
            return;
        }
        let reason = format!("its disk has less than {} MiB free", MIN_FREE_BYTES >> 20);
        tracing::error!("waiting: {reason}");
        let height = recorded_halt(&*self.env.storage.home).map_or(0, |halt| halt.height());
        self.life.tell(Event::Obstructed(Halt::Fault { height, reason, damaged: false, unlinked: false }));
        while self.env.free_bytes() < MIN_FREE_BYTES {
            if self.env.storage.options.history_archive.is_some() {
                let genesis = self.env.genesis.clone();
                if let Err(error) =
                    self.env.on_disk(move |storage| Data::make_room(storage.clone(), &genesis)).await
                {
                    tracing::error!("blocks cannot be archived, and so are not pruned: {error}");
                    self.env.host.sleep(ARCHIVE_REST).await;
                }
            }
            self.env.host.sleep(Duration::from_secs(1)).await;
        }
        self.life.tell(Event::Cleared);
    }
}
