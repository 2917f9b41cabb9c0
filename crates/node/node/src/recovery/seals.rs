//! Keeps a node from serving a history that lacks a block which somebody holds the seal of.
//!
//! The node stops serving at once, and passes the seal on. It halts over a conflict only after the next round of
//! questions about the tip, which shows that the seal's term has not ended.

use crate::{
    chain::Chain,
    env::Env,
    life::{Event, Life},
};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use stepwise_chain::{Data, Dispute, Peers};
use stepwise_trust::{Relation, Sealed};
use stepwise_types::Height;

/// Weighs the seals that others show, and shows its own.
pub struct Seals {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    /// Keeps the lifecycle's events in the order of the findings. Only blocking work takes it.
    reviewing: Mutex<()>,
    is_disputed: AtomicBool,
}

impl Seals {
    pub fn new(env: Arc<Env>, chain: Arc<Chain>, life: Arc<Life>) -> Self {
        Self { env, chain, life, reviewing: Mutex::default(), is_disputed: AtomicBool::new(false) }
    }

    /// Says where the node's history stands against a seal from anybody. It blocks.
    pub fn weigh(&self, sealed: Sealed) -> Option<Relation> {
        let relation = self.chain.data()?.show(sealed).map_err(|error| self.life.fault(error)).ok()?;
        self.review();
        Some(relation)
    }

    fn review(&self) -> Option<Dispute> {
        let _reviewing = self.reviewing.lock();
        let dispute = self.chain.data()?.dispute().map_err(|error| self.life.fault(error)).ok()?;
        self.is_disputed.store(dispute.is_some(), Ordering::SeqCst);
        self.life.tell(Event::Disputed(dispute.is_some()));
        dispute
    }

    async fn dispute(self: &Arc<Self>) -> Option<Dispute> {
        self.is_disputed.load(Ordering::SeqCst).then_some(())?;
        self.env.blocking(self, |this| this.review()).await
    }

    /// Serves again once a block that was shown has come, and passes its seal on until then.
    pub async fn watch(self: &Arc<Self>, peers: &Peers) -> Infallible {
        let settle = async {
            let mut heights = self.life.heights();
            loop {
                self.dispute().await;
                heights.changed().await.expect("the node holds the sender");
            }
        };
        let pass_on = async {
            loop {
                self.env.host.sleep(self.env.block_time()).await;
                if let Some(dispute) = self.dispute().await {
                    peers.show(&dispute.sealed).await;
                }
            }
        };
        let (never, _): (Infallible, Infallible) = futures::join!(settle, pass_on);
        never
    }

    /// Keeps showing a follower's block to its upstream nodes, which never ask it for blocks. Each block is a block time
    /// old by then, so a node that keeps up has it.
    pub async fn show_upstream(&self, data: &Data, peers: &Peers) -> Infallible {
        loop {
            let held = data.sealed();
            self.env.host.sleep(self.env.block_time()).await;
            if let Some(sealed) = held {
                peers.show(&sealed).await;
            }
        }
    }

    /// Shows peers both sides of the fork at `height`, so that each halts whichever side it is on.
    pub async fn show_fork(self: &Arc<Self>, peers: &Peers, height: Height) {
        let own = self.env.blocking(self, move |this| this.chain.data()?.sealed_from(height).ok()?).await;
        for sealed in self.dispute().await.map(|dispute| dispute.sealed).into_iter().chain(own) {
            peers.show(&sealed).await;
        }
    }
}
