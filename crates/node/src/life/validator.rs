//! What a validator does beyond following the chain.

use crate::Node;
use std::{
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_chain::{Data, Error, Peers, Result, Sealed};
use stepwise_consensus::{Floor, Keys, Links, Network, Seat, Voter};

/// The least time between two lines about whom the validator waits for.
const LOG_PAUSE: Duration = Duration::from_secs(2);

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

impl Node {
    pub(super) async fn validate(
        &self,
        validator: Validator,
        data: Data,
        peers: Peers,
        voter: &OnceLock<Voter>,
    ) -> Result<Infallible> {
        let Validator { keys, network, links, failed_runs } = validator;
        let committee = network.committee().clone();
        let patience = 2 * self.block_time() + Duration::from_secs(1);
        self.condition.lock().is_coming_back = true;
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
            self.sweep_ahead(|height, capacity| self.report(&committee, &links.pace, height, capacity)),
            self.show_clock(&committee, &links.pace),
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
                Floor::Anchor(data.history().header(0)?.ok_or(Error::Fault("no block has a seal".into()))?)
            }
        };
        let started = network
            .vote(Arc::new(self.clone()), Seat::new(network.committee().clone(), floor))
            .await
            .map_err(|error| Error::Fault(error.to_string()))?;
        let started = started.ok_or(Error::Fault("the vote record is of a later epoch".into()))?;
        let voter = voter.get_or_init(|| started);
        let (mut first_tip, mut logged) = (None, (None, self.host.elapsed()));
        loop {
            let status = voter.status();
            first_tip = first_tip.or(status.tip);
            self.hear(status.tip.unwrap_or(0));
            let (is_level, has_fetched, has_changed) = {
                let mut condition = self.condition.lock();
                (condition.voting, condition.peers) = (status.signing, status.connected.len());
                (condition.connected, condition.voters) = (status.connected, status.voters);
                condition.dependable = status.dependable;
                condition.view = condition.view.max(status.view);
                let is_level =
                    condition.caught_up.is_some() && first_tip.is_some_and(|tip| condition.height() >= tip);
                let has_changed = condition.wait != status.wait || condition.is_coming_back && is_level;
                condition.is_coming_back &= !is_level;
                condition.wait = status.wait.clone();
                (is_level, std::mem::take(&mut condition.has_fetched), has_changed)
            };
            if has_changed {
                self.heights.send_modify(|_| ());
            }
            // A wait that is over within a moment is part of any start.
            if status.wait != logged.0 && self.host.elapsed() >= logged.1 + LOG_PAUSE {
                status.wait.iter().for_each(|wait| tracing::warn!("{wait}"));
                logged = (status.wait, self.host.elapsed());
            }
            if has_fetched && let Some(Sealed { header, seal }) = data.sealed() {
                voter.raise_floor(header, seal);
            }
            if is_level {
                voter.caught_up();
            }
            self.host.sleep(self.tick()).await;
        }
    }
}
