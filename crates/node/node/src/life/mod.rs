//! A node's run, from opening its data to a halt.
//!
//! There is one way to recover: start again. A halt ends the run, and the next run reads why.

/// Runs loops side by side until one of them ends. Most cannot.
macro_rules! together {
    ($first:expr, $($endless:expr),+ $(,)?) => {
        tokio::select! {
            biased;
            result = $first => result,
            $(never = $endless => match never {},)+
        }
    };
}

mod backlog;
mod catch_up;
mod cure;
mod halt;
mod laggards;
mod open;
mod recovery;
mod roster;
mod seat;
mod stranded;
mod tip;
mod validator;
mod warm;

pub use halt::{MIN_FREE_BYTES, recorded_differences, recorded_halt, remove_record};
pub(crate) use recovery::Recovering;
pub use validator::Validator;

use crate::{
    Halt, Node, Unavailable, Upstream,
    gossip::{Exchange, Turns, Vouching},
};
use roster::Contacts;
use std::{convert::Infallible, future::pending, sync::Arc};
use stepwise_chain::{Data, Peers, Result, Source};
use stepwise_consensus::Voter;
use stepwise_engine::State;
use stepwise_types::Height;

/// A node that commits this many blocks after catching up has recovered from its last fault.
const RECOVERED_BLOCKS: Height = 3;

/// What a node does, and whom it talks to.
pub enum Role {
    /// It votes.
    Validator(Box<Validator>),
    /// It reads finalized blocks from these nodes, and relays submissions to them.
    Follower(Vec<Arc<dyn Upstream>>),
}

impl Node {
    /// Runs the node. It returns only after a fault of this machine, when the time has come to make a
    /// new node on the same storage. After a disagreement it goes on answering peers, and never returns.
    pub async fn run(&self, role: Role) -> Halt {
        match role {
            Role::Follower(upstream) => {
                let sources =
                    upstream.iter().map(|node| Arc::new(Vouching(node.clone())) as Arc<dyn Source>).collect();
                // New transactions stay with a node that takes them, while the relay goes round them all.
                let [for_new, for_relay] = [(); 2].map(|()| Turns::new(&self.host, &upstream));
                let work = async |data: Data, peers: Peers| {
                    together!(
                        self.keep_up(&data, &peers, self.tick()),
                        self.watch_tip(&peers),
                        self.survey_upstream(&peers, upstream.len()),
                        self.sweep_ahead(),
                        self.relay(&for_relay),
                        self.prepare_upgrades(None),
                    )
                };
                let peers = Peers::new(self.host.clone(), &self.genesis, sources);
                together!(self.live(peers, pending(), work, || ()), self.keep_pool(Some(&for_new)))
            }
            Role::Validator(validator) => {
                let exchange = Exchange::new(validator.links.sync.clone(), self.host.random());
                let committee = validator.network.committee().clone();
                let peers = Peers::with_committee(self.host.clone(), &self.genesis, committee, Vec::new());
                let contacts = Contacts { network: &validator.network, exchange: &exchange, peers: &peers };
                self.recall_peers(&contacts);
                let work = |data, _| self.validate(&validator, &contacts, data);
                let stop = || self.condition.lock().voter.iter().for_each(Voter::stop);
                let seek = self.follow_roster(&contacts, &validator.keys, &validator.links);
                together!(
                    self.live(Ok(peers.clone()), seek, work, stop),
                    self.keep_moves(&validator.network),
                    self.keep_pool(None),
                    exchange.serve(self),
                )
            }
        }
    }

    /// Opens the data and does `work` until a halt. Then it calls `stop`, and waits. While damage keeps the
    /// data shut, `seek` connects to those who could replace it.
    async fn live<Work: Future<Output = Result<Infallible>>>(
        &self,
        peers: Result<Peers>,
        seek: impl Future<Output = Result<Infallible>>,
        work: impl FnOnce(Data, Peers) -> Work,
        stop: impl FnOnce(),
    ) -> Halt {
        let earlier = recorded_halt(&*self.storage.home);
        if let Some(disagreement @ Halt::Disagreement { .. }) = earlier {
            self.halt(disagreement);
            if let Err(error) = self.open().await {
                tracing::warn!(%error, "could not open the data");
            }
            return self.stay_halted(peers.as_ref().ok()).await;
        }
        self.condition.lock().was_unlinked = earlier.as_ref().is_some_and(Halt::is_unlinked);
        let run = async {
            let peers = peers.clone()?;
            if let Some(Halt::Fault { height, damaged: true, .. }) = earlier {
                tokio::select! {
                    biased;
                    dropped = self.serving_history(self.drop_damaged(&peers, height)) => dropped?,
                    Err(error) = seek => return Err(error),
                }
            }
            self.wait_for_room().await;
            let data = self.open().await?;
            // It would halt only once peers bring the block, and they may all have halted there.
            data.state().iter().try_for_each(State::check_next_protocol)?;
            together!(work(data, peers), self.forget_fault(), self.keep_warm())
        };
        tokio::select! {
            biased;
            Err(error) = run => self.stop_for(error),
            () = self.halted() => {}
        }
        stop();
        let halt = self.condition.lock().halt.clone().expect("the node has halted");
        let pause = self.write_record(halt.clone());
        if let Halt::Disagreement { .. } = halt {
            if let Ok(peers) = &peers {
                self.record_differences(peers).await;
            }
            return self.stay_halted(peers.as_ref().ok()).await;
        }
        self.host.sleep(pause).await;
        halt
    }

    /// Whether the node keeps up with the peers that answer, even if it may not serve yet.
    pub(crate) fn level(&self) -> std::result::Result<(), Unavailable> {
        self.condition.lock().level(self.host.elapsed(), self.block_time()).map(drop)
    }

    /// Waits until the node has caught up, and has committed a few blocks since.
    async fn follow_a_while(&self) {
        // The node holds the sender, so these never fail.
        let mut heights = self.heights();
        while self.level().is_err() && heights.changed().await.is_ok() {}
        let recovered = *heights.borrow() + RECOVERED_BLOCKS;
        drop(heights.wait_for(|&height| height >= recovered).await);
    }

    async fn forget_fault(&self) -> Infallible {
        self.follow_a_while().await;
        if let Err(error) = self.blocking(|node| remove_record(&*node.storage.home)).await {
            tracing::warn!(%error, "could not remove the record of the last halt");
        }
        pending().await
    }
}
