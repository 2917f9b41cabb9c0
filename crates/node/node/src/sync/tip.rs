//! Finds out how far the chain is.

use crate::{
    blocks::Heads,
    chain::{Chain, handed_over},
    env::Env,
    life::{Event, Life},
    links::Upstream,
    recovery::Losses,
    voting::Voting,
};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};
use stepwise_chain::{Data, Peers, Sealed};
use stepwise_types::{
    Hash, Height,
    lag::{stale_after, tip_period},
    quorum,
};

/// Asks peers how far the chain is, and tells the lifecycle.
pub struct Tips {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    heads: Arc<Heads>,
    losses: Arc<Losses>,
    /// The peers, for as long as it watches them. A run that has ended must not keep its upstream nodes.
    peers: Mutex<Weak<Peers>>,
    /// A follower's upstream nodes.
    upstream: Mutex<Vec<Weak<dyn Upstream>>>,
}

impl Tips {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        voting: Arc<Voting>,
        heads: Arc<Heads>,
        losses: Arc<Losses>,
    ) -> Self {
        Self { env, chain, life, voting, heads, losses, peers: Mutex::default(), upstream: Mutex::default() }
    }

    /// Takes a follower's upstream nodes.
    pub fn ask_through(&self, upstream: &[Arc<dyn Upstream>]) {
        *self.upstream.lock() = upstream.iter().map(Arc::downgrade).collect();
    }

    /// The peers that it watches, if it does.
    pub fn peers(&self) -> Option<Arc<Peers>> {
        self.peers.lock().upgrade()
    }

    /// One round with the peers that it watches, if it does and enough answer.
    pub async fn ask_now(self: &Arc<Self>, hops: u8) -> Option<Height> {
        if self.env.identity.is_some() {
            let peers = self.peers()?;
            let tip = self.ask(&peers).await.ok()?;
            // Where too few know what they have run, only all together know what any has shown as final.
            let tip = if self.has_settled(&peers).await {
                tip
            } else {
                self.ask_so_many(&peers, |all| all).await.ok()?
            };
            return Some(tip.max(self.life.height()));
        }
        // An upstream node that is cut off still serves for a while, so its own tip will not do.
        let (hops, upstream) =
            (hops.checked_sub(1)?, Vec::from_iter(self.upstream.lock().iter().filter_map(Weak::upgrade)));
        let answers = FuturesUnordered::from_iter(upstream.iter().map(|node| node.ask_tip(hops)));
        answers.filter_map(ready).next().await
    }

    /// Waits until this node has applied every block that it and a quorum have run. Any of those may be final
    /// elsewhere already. A peer that names too high a block is only not counted.
    async fn has_settled(&self, peers: &Peers) -> bool {
        let own = usize::from(self.voting.has_outlived_earlier_votes() && self.voting.abstention().is_none());
        let enough = quorum(peers.epochs().latest().committee.members().len()) - own;
        let reach = |height| {
            let mut heights = self.life.heights();
            async move { drop(heights.wait_for(|own| *own >= height).await) }
        };
        let others = peers.heights_run().map(reach).buffer_unordered(usize::MAX).take(enough).count();
        futures::join!(reach(self.heads.height()), others).1 == enough
    }

    /// The highest sealed height that enough peers show now, and the time at which they were asked. It starts no
    /// round of questions after `patience`.
    pub async fn fresh(self: &Arc<Self>, peers: &Peers, patience: Duration) -> Option<(Height, Duration)> {
        let deadline = self.env.host.elapsed() + patience;
        loop {
            let asked = self.env.host.elapsed();
            if let Ok(tip) = self.ask(peers).await {
                return Some((tip, asked));
            }
            self.env.host.sleep(self.life.retry_pause()).await;
            if self.env.host.elapsed() >= deadline {
                return None;
            }
        }
    }

    /// One round, which fails with what the node waits for. A validator needs a quorum of the latest term, with
    /// itself unless its witness is down. A follower has to trust an upstream node that says it is up to date.
    pub async fn ask(self: &Arc<Self>, peers: &Peers) -> Result<Height, String> {
        self.ask_so_many(peers, quorum).await
    }

    async fn ask_so_many(
        self: &Arc<Self>,
        peers: &Peers,
        needed: fn(usize) -> usize,
    ) -> Result<Height, String> {
        let (asked, latest) = (self.env.host.elapsed(), peers.epochs().latest().clone());
        let (term, validators) = (latest.committee.term(), latest.committee.members().len());
        let enough = match self.env.identity {
            Some(_) if self.voting.abstention().is_some() => (needed(validators) - 1).max(quorum(validators)),
            Some(_) => needed(validators) - 1,
            None => 1,
        };
        self.life.tell(Event::HeardFinal(handed_over(&latest)));
        self.losses.forget_lost(peers);
        let wait = |reason: String| match self.env.identity {
            Some(_) => format!(
                "{enough} other validators, of the {validators} in epoch {}, must say how far the chain is: {reason}",
                term.epoch
            ),
            None => format!("an upstream node that is up to date must say how far the chain is: {reason}"),
        };
        let tip = peers.tip(enough).await.map_err(|error| wait(error.to_string()))?;
        // A recovery may have given up a block that was shown before it.
        if peers.epochs().latest().committee.id() != latest.committee.id() {
            return Err(wait("a new term has begun".to_owned()));
        }
        let height = self.env.blocking(self, move |this| this.weigh_tip(tip.sealed)).await;
        self.life.tell(Event::HeardFinal(height));
        if tip.answers < enough {
            return Err(wait(format!("only {} did", tip.answers)));
        }
        let term = latest.committee.id();
        let height =
            height.max(self.env.blocking(self, move |this| this.believe_shown(term)).await.unwrap_or(0));
        self.life.tell(Event::HeardFinal(height));
        self.life.tell(Event::TipShown { asked, tip: height });
        Ok(height)
    }

    /// The height of the peers' tip, or of a later block that this node has held or that ended a term. It halts if
    /// the tip contradicts its own history.
    fn weigh_tip(&self, shown: Option<Sealed>) -> Height {
        let data = self.chain.data();
        if let Some((data, shown)) = data.zip(shown.as_ref())
            && let Err(error) = data.check_agrees(&shown.header)
        {
            self.life.stop_for(error);
        }
        let own = data.and_then(Data::reached);
        let heights = shown.into_iter().chain(own).map(|sealed| sealed.header.height);
        heights.chain(data.map(|data| handed_over(data.epochs().latest()))).max().unwrap_or(0)
    }

    /// The height of a seal that the node was shown and lacks, now that its term is known not to have ended. It halts if
    /// that contradicts its own history.
    fn believe_shown(&self, term: Hash) -> Option<Height> {
        self.chain.data()?.believe_shown(term).map_err(|error| self.life.stop_for(error)).ok()?
    }

    /// Keeps asking how far the chain is, and says so if nobody tells. The blocks that come cannot, and nor can
    /// consensus: on a slow disk or link, both fall behind.
    pub async fn watch(self: &Arc<Self>, peers: &Peers) -> Infallible {
        let peers = &Arc::new(peers.clone());
        *self.peers.lock() = Arc::downgrade(peers);
        let period = || match self.env.identity {
            Some(_) => tip_period(self.env.block_time()),
            None => self.env.block_time(),
        };
        let (mut asked, mut quiet_since) = (self.env.host.elapsed(), self.env.host.elapsed());
        loop {
            self.env.rest((asked + period()).saturating_sub(self.env.host.elapsed())).await;
            asked = self.env.host.elapsed();
            while let Err(wait) = self.ask(peers).await {
                if self.env.host.elapsed() > quiet_since + stale_after(self.env.block_time()) {
                    tracing::warn!("waiting: {wait}");
                    quiet_since = self.env.host.elapsed();
                }
                self.env.rest(self.life.retry_pause().max(period() / 5)).await;
            }
            quiet_since = self.env.host.elapsed();
        }
    }

    /// Keeps a follower from waiting on an upstream node that is itself waiting, while another has blocks.
    pub async fn survey_upstream(&self, peers: &Peers, count: usize) -> Infallible {
        if count > 1 {
            while peers.survey().await.map_err(|error| self.life.stop_for(error)).is_ok() {
                self.env.rest(self.env.block_time()).await;
            }
        }
        std::future::pending().await
    }
}
