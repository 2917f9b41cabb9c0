//! Brings a node level with its peers.

use super::{
    backlog::{Backlog, Replay},
    open::Opener,
    tip::Tips,
};
use crate::{
    blocks::{Finalizer, Heads, Jobs},
    env::Env,
    life::{Event, Life},
    pool::Pool,
    recovery::{Recoveries, Stranded},
    voting::Voting,
};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use stepwise_chain::{Data, Error, Peers, Result, Supply, Transfer};
use stepwise_types::{Header, Height, lag::stale_after};

/// The least time between two lines about a state sync's progress.
const LOG_PAUSE: Duration = Duration::from_secs(5);

/// Why no more blocks were applied.
enum Stop {
    /// The peers have no more, or this node cannot take them.
    AtEnd,
    NewTerm,
    /// Taking the state at about this height is faster.
    ForState(Height),
}

/// Says how a state sync goes, now and then.
struct SyncLog<'a> {
    env: &'a Env,
    logged: Mutex<Duration>,
}

impl<'a> SyncLog<'a> {
    fn new(env: &'a Env) -> Self {
        Self { env, logged: env.host.elapsed().into() }
    }

    fn is_due(&self) -> bool {
        let (now, mut logged) = (self.env.host.elapsed(), self.logged.lock());
        (now > *logged + LOG_PAUSE).then(|| *logged = now).is_some()
    }

    fn progress(&self, Transfer { done_bytes, total_bytes, height }: Transfer) {
        if self.is_due() {
            tracing::info!(height, done_mib = done_bytes >> 20, total_mib = total_bytes >> 20, "syncing");
        }
    }

    /// What an attempt gave, or nothing if it is worth repeating.
    fn unless_waiting<T>(&self, attempt: Result<T>) -> Result<Option<T>> {
        match attempt {
            Err(error @ (Error::Retry(_) | Error::Pruned(_))) => {
                if self.is_due() {
                    tracing::warn!("waiting for a state to fetch: {error}");
                }
                Ok(None)
            }
            attempt => attempt.map(Some),
        }
    }
}

/// Fetches the blocks, or the state, that consensus does not bring.
pub struct CatchUp {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub finalizer: Arc<Finalizer>,
    pub pool: Arc<Pool>,
    pub recoveries: Arc<Recoveries>,
    pub stranded: Arc<Stranded>,
    pub tips: Arc<Tips>,
    pub opener: Arc<Opener>,
    pub backlog: Arc<Backlog>,
}

impl CatchUp {
    /// Applies the peers' blocks until they have no more, or takes their state if that is the only way, or the faster.
    /// It returns with a state, however long that takes.
    pub async fn fetch(self: &Arc<Self>, data: &Data, peers: &Peers) -> Result<()> {
        let (before, log) = (self.life.height(), SyncLog::new(&self.env));
        loop {
            let header = self.life.state().map(|state| state.header().clone());
            let mut supply = Supply::Offered;
            if let Some(header) = header {
                peers.note_final(self.life.status().network_height());
                match self.apply_blocks(header, data, peers).await {
                    Ok(Stop::AtEnd) => break,
                    Ok(Stop::ForState(tip)) if self.give_up_state_below(tip).await => {}
                    Ok(Stop::NewTerm | Stop::ForState(_)) => continue,
                    Err(Error::Pruned(height)) => {
                        let secured = peers.secure(data, height, &|transfer| log.progress(transfer)).await;
                        let Some(secured) = log.unless_waiting(secured)? else { break };
                        if !self.give_up_state_below(height).await {
                            continue;
                        }
                        tracing::warn!(height, "peers have pruned the next block");
                        supply = secured;
                    }
                    Err(Error::Retry(reason)) => {
                        tracing::debug!(reason, "could not fetch blocks");
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
            self.sync(data, peers, supply).await?;
        }
        if self.life.height() > before {
            self.voting.note_fetched();
        }
        Ok(())
    }

    async fn apply_blocks(&self, after: Header, data: &Data, peers: &Peers) -> Result<Stop> {
        let (term, mut replay) = (data.epochs().term(), Replay::default());
        // Seals that were checked before a handover was known may be those of a former set.
        let is_same_term = || data.epochs().term() == term;
        let mut blocks = peers.blocks(after).map_ok(|(block, seal)| (Arc::new(block), seal));
        let mut next = blocks.next().await;
        while let Some((block, seal)) = next.transpose()? {
            peers.confirm().await?;
            if !is_same_term() {
                break;
            }
            let header = block.header.clone();
            self.life.tell(Event::HeardFinal(header.height));
            // The stream fetches and checks later blocks only while it is polled.
            match self.finalizer.replay(block, seal, blocks.next()).await {
                Some(fetched) => next = fetched,
                None => break,
            }
            if next.is_some()
                && let Some(tip) = self.backlog.tip_to_skip_to(&mut replay, &header, data, peers).await?
            {
                return Ok(Stop::ForState(tip));
            }
        }
        Ok(if is_same_term() { Stop::AtEnd } else { Stop::NewTerm })
    }

    /// Gives up the state, unless consensus has brought the block at `height` meanwhile. A sync would
    /// then wait for a later state, on a chain that may be waiting for this validator.
    async fn give_up_state_below(self: &Arc<Self>, height: Height) -> bool {
        let forget = move |this: &Arc<Self>| {
            if !this.jobs.forget_state_below(height) {
                return false;
            }
            this.heads.reset(None);
            this.life.drop_state();
            true
        };
        let is_forgotten = self.env.blocking(self, forget).await;
        if is_forgotten {
            // Whatever holds a state keeps its files on the disk, which may have no room for a second.
            self.pool.ask(|owner| owner.let_go()).await;
        }
        is_forgotten
    }

    async fn sync(&self, data: &Data, peers: &Peers, supply: Supply) -> Result<()> {
        tracing::info!("fetching the state from peers");
        let log = SyncLog::new(&self.env);
        let state = match supply {
            Supply::Fetched(fetched) => peers.adopt(data, *fetched).await?,
            Supply::Offered => loop {
                let synced = peers.sync(data, &|transfer| log.progress(transfer)).await;
                if let Some(state) = log.unless_waiting(synced)? {
                    break state;
                }
                self.env.host.sleep(self.life.retry_pause()).await;
            },
        };
        tracing::info!(height = state.height(), "fetched the state");
        let data = data.clone();
        self.env.blocking(&self.opener, move |opener| opener.install(&data, state)).await
    }

    /// Catches up to a fresh tip, and then lets clients in. It does the same whenever the node falls
    /// far behind, and fetches blocks whenever none has come for `patience`.
    pub async fn keep_up(
        self: &Arc<Self>,
        data: &Data,
        peers: &Peers,
        patience: Duration,
    ) -> Result<Infallible> {
        peers.attach(data);
        // An earlier call may have been dropped in mid-fetch, as it is when the block time changes.
        self.voting.note_fetched();
        tokio::select! {
            biased;
            result = self.stay_level(data, peers, patience) => result,
            result = self.watch_terms(data, peers) => result,
            never = peers.stay_confirmed() => Ok(never),
        }
    }

    /// Asks for new terms while no block comes. A recovery is applied on one node, and spreads this way.
    async fn watch_terms(&self, data: &Data, peers: &Peers) -> Result<Infallible> {
        loop {
            let before = self.life.height();
            self.env.rest(2 * self.env.block_time()).await;
            if self.life.height() == before {
                self.recoveries.hear_of_terms(peers).await?;
                self.stranded.check(peers).await?;
                peers.check_branch(data.sealed()).await?;
            }
        }
    }

    async fn stay_level(
        self: &Arc<Self>,
        data: &Data,
        peers: &Peers,
        patience: Duration,
    ) -> Result<Infallible> {
        'asking: loop {
            // Fetching may take long, so the tip that counts is one asked for after it.
            self.fetch(data, peers).await?;
            let Some((tip, asked)) = self.tips.fresh(peers, patience).await else { continue };
            let fetched = self.life.height();
            let is_behind = || {
                let status = self.life.status();
                status.height() < tip || status.is_far_behind()
            };
            while is_behind() {
                self.fetch(data, peers).await?;
                self.env.host.sleep(self.env.tick()).await;
                // An accepted loss may have given that tip up.
                if self.life.status().network_height() < tip {
                    continue 'asking;
                }
                if self.env.host.elapsed() - asked > stale_after(self.env.block_time()) {
                    if self.life.height() == fetched {
                        tracing::warn!(
                            "waiting: blocks {} to {tip} are final, but no peer in reach has them, or the link is slow. Start a \
                             node that has them; if none is left, see docs/operate/disaster-recovery.md",
                            fetched + 1
                        );
                    }
                    continue 'asking;
                }
            }
            self.life.tell(Event::CaughtUp { asked });
            tracing::info!(height = self.life.height(), "caught up");

            let mut heights = self.life.heights();
            while self.life.status().is_caught_up() {
                tokio::select! {
                    biased;
                    _ = heights.changed() => {}
                    () = self.env.host.sleep(patience) => self.fetch(data, peers).await?,
                }
            }
        }
    }
}
