//! A node's run, from opening its data to a halt.
//!
//! There is one way to recover: start again. A halt ends the run, and the next run reads why.

mod catch_up;
mod cure;
mod halt;
mod open;
mod warm;

pub use halt::{MIN_FREE_BYTES, recorded_differences, remove_record};

use crate::{
    Halt, Node, Upstream,
    gossip::{Exchange, Vouching},
};
use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_chain::{Data, Error, Peers, Result, Sealed, Source};
use stepwise_consensus::{Floor, Keys, Links, Network, Voter};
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

/// A validator's keys and connections.
pub struct Validator {
    /// Its private keys.
    pub keys: Keys,
    /// From `Network::start`.
    pub network: Network,
    /// From `Network::start`.
    pub links: Links,
    /// How many runs in a row consensus has ended by a panic. After a few, its storage counts as damaged.
    pub failed_runs: u32,
}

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

impl Node {
    /// Runs the node. It returns only after a fault of this machine, when the time has come to make a
    /// new node on the same storage. After a disagreement it goes on answering peers, and never returns.
    pub async fn run(&self, role: Role) -> Halt {
        match role {
            Role::Follower(upstream) => {
                let sources =
                    upstream.iter().map(|node| Arc::new(Vouching(node.clone())) as Arc<dyn Source>).collect();
                let work = async |data: Data, peers: Peers| {
                    together!(
                        self.keep_up(&data, &peers, self.tick()),
                        self.watch_tip(&peers),
                        self.sweep_ahead(|_, _| ()),
                        self.relay(&upstream),
                        self.prepare_upgrades(None),
                    )
                };
                let peers = Peers::new(self.host.clone(), &self.genesis, sources);
                together!(self.live(peers, work, || ()), self.keep_door())
            }
            Role::Validator(validator) => {
                let exchange = Exchange::new(validator.links.sync.clone(), self.host.random());
                let committee = validator.network.committee().clone();
                // Neighbours in the genesis document often share a site, and would fail together.
                let others = committee.members().iter().filter(|other| Some(**other) != self.identity);
                let sources = others.map(|other| exchange.source(*other)).collect();
                let peers = Peers::with_committee(self.host.clone(), &self.genesis, committee, sources);
                let voter = OnceLock::new();
                let work = |data, peers| self.validate(*validator, data, peers, &voter);
                let stop = || voter.get().into_iter().for_each(Voter::stop);
                together!(self.live(Ok(peers), work, stop), self.keep_door(), exchange.serve(self))
            }
        }
    }

    /// Opens the data and does `work` until a halt. Then it calls `stop`, and waits.
    async fn live<Work: Future<Output = Result<Infallible>>>(
        &self,
        peers: Result<Peers>,
        work: impl FnOnce(Data, Peers) -> Work,
        stop: impl FnOnce(),
    ) -> Halt {
        let earlier = self.read_record().map(|record| record.halt);
        if let Some(disagreement @ Halt::Disagreement { .. }) = earlier {
            self.halt(disagreement);
            if let Err(error) = self.open().await {
                tracing::warn!(%error, "could not open the data");
            }
            return pending().await;
        }
        let run = async {
            let peers = peers.clone()?;
            if let Some(Halt::Fault { height, damaged: true, .. }) = earlier {
                self.drop_damaged(&peers, height).await?;
            }
            self.wait_for_room().await;
            together!(work(self.open().await?, peers), self.forget_fault(), self.keep_warm())
        };
        tokio::select! {
            biased;
            Err(error) = run => drop(self.fault(error)),
            () = self.halted() => {}
        }
        stop();
        let halt = self.condition.lock().halt.clone().expect("the node has halted");
        let pause = self.write_record(halt.clone());
        if let Halt::Disagreement { .. } = halt {
            if let Ok(peers) = &peers {
                self.record_differences(peers).await;
            }
            return pending().await;
        }
        self.host.sleep(pause).await;
        halt
    }

    async fn validate(
        &self,
        validator: Validator,
        data: Data,
        peers: Peers,
        voter: &OnceLock<Voter>,
    ) -> Result<Infallible> {
        let Validator { keys, network, links, failed_runs } = validator;
        let committee = network.committee().clone();
        let patience = 2 * self.block_time() + Duration::from_secs(1);
        let voting = async {
            self.cure(&network, failed_runs).await?;
            self.vote(network, &data, voter).await
        };
        let leading = async {
            tokio::select! {
                biased;
                result = voting => result,
                result = self.keep_up(&data, &peers, patience) => result,
            }
        };
        together!(
            leading,
            self.sweep_ahead(|height, capacity| self.report(&committee, &links.pace, height, &capacity)),
            self.receive_reports(&links.pace),
            self.receive_messages(&links.governance),
            self.receive_transactions(&links.transactions),
            self.admit_due(),
            self.forward(&committee, &links.transactions, &links.governance),
            self.prepare_upgrades(Some(&keys.identity)),
        )
    }

    /// Joins consensus as soon as there is a state, and lets it sign once the node has caught up.
    async fn vote(&self, network: Network, data: &Data, voter: &OnceLock<Voter>) -> Result<Infallible> {
        while self.condition.lock().state.is_none() {
            self.host.sleep(self.tick()).await;
        }
        let floor = match data.sealed() {
            Some(Sealed { header, seal }) => Floor::Sealed(header, seal),
            None => {
                Floor::Genesis(data.history().header(0)?.ok_or(Error::Fault("no block has a seal".into()))?)
            }
        };
        let started = network
            .vote(Arc::new(self.clone()), floor)
            .await
            .map_err(|error| Error::Fault(error.to_string()))?;
        let voter = voter.get_or_init(|| started);
        let mut first_tip = None;
        loop {
            let status = voter.status();
            first_tip = first_tip.or(status.tip);
            self.hear(status.tip.unwrap_or(0));
            let (is_level, has_fetched) = {
                let mut condition = self.condition.lock();
                (condition.voting, condition.peers) = (status.signing, status.peers);
                condition.dependable = status.dependable;
                condition.view = condition.view.max(status.view);
                let is_level =
                    condition.caught_up.is_some() && first_tip.is_some_and(|tip| condition.height() >= tip);
                (is_level, std::mem::take(&mut condition.has_fetched))
            };
            if has_fetched && let Some(Sealed { header, seal }) = data.sealed() {
                voter.raise_floor(header, seal);
            }
            if is_level {
                voter.caught_up();
            }
            self.host.sleep(self.tick()).await;
        }
    }

    /// Waits until the node has caught up, and has committed a few blocks since.
    async fn follow_a_while(&self) {
        // The node holds the sender, so these never fail.
        let mut heights = self.heights();
        while self.serving().is_err() && heights.changed().await.is_ok() {}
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
