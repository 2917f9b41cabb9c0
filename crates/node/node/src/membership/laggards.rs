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
    /// The validators whose latest answer showed a block near this node's.
    keeping_up: Mutex<BTreeSet<PublicKey>>,
}

impl Laggards {
    pub fn new(env: Arc<Env>, life: Arc<Life>, voting: Arc<Voting>) -> Self {
        Self { env, life, voting, keeping_up: Mutex::default() }
    }

    /// The other validators that vote and keep up.
    pub fn voters(&self) -> BTreeSet<PublicKey> {
        &self.voting.voters() & &*self.keeping_up.lock()
    }

    /// Asks each connected validator for its latest block: once a period while it keeps up, and more often otherwise.
    pub async fn watch(&self, exchange: &Arc<Exchange>) -> Infallible {
        let (mut due, mut asking) = (BTreeMap::new(), FuturesUnordered::new());
        loop {
            let period = peer_period(self.env.block_time(), self.life.validators());
            let connected = self.voting.connected();
            self.keeping_up.lock().retain(|peer| connected.contains(peer));
            due.retain(|peer, at| connected.contains(peer) || *at == Duration::MAX);
            for peer in connected {
                if due.get(&peer).is_none_or(|at| *at <= self.env.host.elapsed()) {
                    due.insert(peer, Duration::MAX);
                    asking.push(async move { (peer, self.keeps_up(exchange, peer, period).await) });
                }
            }
            let note_answers = async {
                while let Some((peer, keeps_up)) = asking.next().await {
                    due.insert(peer, self.env.host.elapsed() + if keeps_up { period } else { period / 10 });
                    let mut keeping_up = self.keeping_up.lock();
                    if keeps_up {
                        keeping_up.insert(peer);
                    } else {
                        keeping_up.remove(&peer);
                    }
                }
                std::future::pending::<()>().await;
            };
            self.env.host.timeout(self.life.retry_pause(), note_answers).await;
        }
    }

    async fn keeps_up(&self, exchange: &Arc<Exchange>, peer: PublicKey, patience: Duration) -> bool {
        let least = self.life.height().saturating_sub(Height::from(STALE_BLOCKS));
        self.env.host.timeout(patience, height_of(exchange, peer)).await.flatten() >= Some(least)
    }

    /// Whether a peer applies, within `patience`, a block that neither it nor this node has now.
    pub async fn advances(&self, exchange: &Arc<Exchange>, peer: PublicKey, patience: Duration) -> bool {
        let ours = self.life.height();
        let wait = async {
            let start = height_of(exchange, peer).await?.max(ours);
            loop {
                self.env.host.sleep(self.env.block_time() / 4).await;
                if height_of(exchange, peer).await? > start {
                    return Some(());
                }
            }
        };
        self.env.host.timeout(patience, wait).await.flatten().is_some()
    }
}

/// A peer's word is taken unchecked: a Byzantine validator could as well vote now, and stop later.
async fn height_of(exchange: &Arc<Exchange>, peer: PublicKey) -> Option<Height> {
    let Response::Tip(tip) = exchange.source(peer).ask(Request::Tip).await.ok()? else { return None };
    Some(tip.map_or(0, |tip| tip.header.height))
}
