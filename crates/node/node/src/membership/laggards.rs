//! Finds out which validators keep up. One that has fallen behind still sends votes, but cannot finalize a block.

use crate::{env::Env, life::Life, links::Exchange, voting::Voting};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use stepwise_chain::{Request, Response};
use stepwise_types::{
    Height, PublicKey,
    lag::{STALE_BLOCKS, peer_period},
};

/// Watches how far the other validators are.
pub struct Laggards {
    env: Arc<Env>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    /// The blocks by which each one that answered was behind this node.
    lags: Mutex<BTreeMap<PublicKey, u64>>,
}

impl Laggards {
    pub fn new(env: Arc<Env>, life: Arc<Life>, voting: Arc<Voting>) -> Self {
        Self { env, life, voting, lags: Mutex::default() }
    }

    /// The blocks by which a peer was behind this node, if it answered when it was last asked.
    pub fn lag_of(&self, peer: &PublicKey) -> Option<u64> {
        self.lags.lock().get(peer).copied()
    }

    /// The other validators that vote and keep up.
    pub fn voters(&self) -> BTreeSet<PublicKey> {
        let (voters, lags) = (self.voting.voters(), self.lags.lock());
        voters.into_iter().filter(|peer| keeps_up(lags.get(peer).copied())).collect()
    }

    /// Asks each connected validator for its latest block: once a period while it keeps up, and more often otherwise.
    pub async fn watch(&self, exchange: &Arc<Exchange>) -> Infallible {
        // When each peer last answered, or failed to. It has no time while it is being asked.
        let (mut answered, mut asking) = (BTreeMap::<_, Option<Duration>>::new(), FuturesUnordered::new());
        loop {
            let period = peer_period(self.env.block_time(), self.life.validators());
            let connected = self.voting.connected();
            self.lags.lock().retain(|peer, _| connected.contains(peer));
            answered.retain(|peer, at| connected.contains(peer) || at.is_none());
            for peer in connected {
                let pause = if keeps_up(self.lag_of(&peer)) { period } else { period / 10 };
                if answered
                    .get(&peer)
                    .is_none_or(|at| at.is_some_and(|at| at + pause <= self.env.host.elapsed()))
                {
                    answered.insert(peer, None);
                    asking.push(async move { (peer, self.ask_lag(exchange, peer, period).await) });
                }
            }
            let note_answers = async {
                while let Some((peer, lag)) = asking.next().await {
                    answered.insert(peer, Some(self.env.host.elapsed()));
                    match lag {
                        Some(lag) => self.lags.lock().insert(peer, lag),
                        None => self.lags.lock().remove(&peer),
                    };
                }
                std::future::pending::<()>().await;
            };
            self.env.host.timeout(self.life.retry_pause(), note_answers).await;
        }
    }

    async fn ask_lag(&self, exchange: &Arc<Exchange>, peer: PublicKey, patience: Duration) -> Option<u64> {
        let ours = self.life.height();
        Some(ours.saturating_sub(self.env.host.timeout(patience, height_of(exchange, peer)).await??))
    }

    /// Whether a peer applies, within `patience`, a block that neither it nor this node has now.
    pub async fn advances(&self, exchange: &Arc<Exchange>, peer: PublicKey, patience: Duration) -> bool {
        let ours = self.life.height();
        let wait = async {
            let start = height_of(exchange, peer).await?.max(ours);
            loop {
                self.env.rest(self.env.block_time() / 4).await;
                if height_of(exchange, peer).await? > start {
                    return Some(());
                }
            }
        };
        self.env.host.timeout(patience, wait).await.flatten().is_some()
    }
}

fn keeps_up(lag: Option<u64>) -> bool {
    lag.is_some_and(|blocks| blocks <= u64::from(STALE_BLOCKS))
}

/// A peer's word is taken unchecked: a Byzantine validator could as well vote now, and stop later.
async fn height_of(exchange: &Arc<Exchange>, peer: PublicKey) -> Option<Height> {
    let Response::Tip(tip) = exchange.source(peer).ask(Request::Tip).await.ok()? else { return None };
    Some(tip.map_or(0, |tip| tip.header.height))
}
