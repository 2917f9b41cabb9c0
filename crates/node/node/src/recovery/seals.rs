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
    time::Duration,
};
use stepwise_chain::{Data, Dispute, Handover, Peers};
use stepwise_trust::{Relation, Sealed};
use stepwise_types::{Hash, Height, encode};

/// The file in a validator's home with the last seal that it lacked. A client does not show it again after a restart.
const SHOWN: &str = "shown-seal";

/// The longest that a follower waits before it shows its block to an upstream node again.
const SHOW_PAUSE: Duration = Duration::from_secs(2);

/// Weighs the seals that others show, and shows its own.
pub struct Seals {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    /// Keeps the lifecycle's events in the order of the findings. Only blocking work takes it. It holds the hash of the
    /// block in [`SHOWN`].
    reviewing: Mutex<Option<Hash>>,
    is_disputed: AtomicBool,
}

impl Seals {
    pub fn new(env: Arc<Env>, chain: Arc<Chain>, life: Arc<Life>) -> Self {
        Self { env, chain, life, reviewing: Mutex::default(), is_disputed: AtomicBool::new(false) }
    }

    /// Says where the node's history stands against a seal from anybody. It blocks.
    pub fn weigh(&self, recoveries: Vec<Handover>, sealed: Sealed) -> Option<Relation> {
        let relation =
            self.chain.data()?.show(recoveries, sealed).map_err(|error| self.life.fault(error)).ok()?;
        self.review();
        Some(relation)
    }

    fn review(&self) -> Option<Dispute> {
        let mut stored = self.reviewing.lock();
        let dispute = self.chain.data()?.dispute().map_err(|error| self.life.fault(error)).ok()?;
        self.is_disputed.store(dispute.is_some(), Ordering::SeqCst);
        self.life.tell(Event::Disputed(dispute.is_some()));
        if let Some(Dispute { recoveries, sealed, .. }) = &dispute
            && self.env.identity.is_some()
            && stored.replace(sealed.header.hash()) != *stored
            && let Err(error) = self.env.storage.home.replace(SHOWN, &encode(&(recoveries, sealed)))
        {
            tracing::warn!(%error, "could not store a seal that it was shown");
        }
        dispute
    }

    /// Weighs again what an earlier run was shown.
    fn recall(&self) -> Option<Relation> {
        let (recoveries, sealed) = borsh::from_slice(&self.env.storage.home.read(SHOWN).ok()?).ok()?;
        self.weigh(recoveries, sealed)
    }

    async fn dispute(self: &Arc<Self>) -> Option<Dispute> {
        self.is_disputed.load(Ordering::SeqCst).then_some(())?;
        self.env.blocking(self, |this| this.review()).await
    }

    /// Serves again once a block that was shown has come, and passes its seal on until then.
    pub async fn watch(self: &Arc<Self>, peers: &Peers) -> Infallible {
        self.env.blocking(self, |this| this.recall()).await;
        let settle = async {
            let mut heights = self.life.heights();
            loop {
                self.dispute().await;
                heights.changed().await.expect("the node holds the sender");
            }
        };
        let pass_on = async {
            loop {
                self.env.rest(self.env.block_time()).await;
                if let Some(dispute) = self.dispute().await {
                    peers.pass_on(&dispute).await;
                }
            }
        };
        let (never, _): (Infallible, Infallible) = futures::join!(settle, pass_on);
        never
    }

    /// Keeps showing a follower's block to its upstream nodes, which never ask it for blocks. Each block is a block time
    /// old by then, so a node that keeps up has it.
    pub async fn show_upstream(&self, data: &Data, peers: &Peers) -> Infallible {
        let aged = Mutex::new(data.sealed());
        let age = async {
            loop {
                let held = data.sealed();
                self.env.rest(self.env.block_time()).await;
                *aged.lock() = held;
            }
        };
        let show = peers.keep_showing(|| (aged.lock().clone(), self.env.block_time().min(SHOW_PAUSE)));
        let (never, _): (Infallible, Infallible) = futures::join!(age, show);
        never
    }

    /// Shows peers both sides of the fork at `height`, so that each halts whichever side it is on.
    pub async fn show_fork(self: &Arc<Self>, peers: &Peers, height: Height) {
        let own = self.env.blocking(self, move |this| this.chain.data()?.sealed_from(height).ok()?).await;
        for sealed in self.dispute().await.map(|dispute| dispute.sealed).into_iter().chain(own) {
            peers.show(&sealed).await;
        }
    }
}
