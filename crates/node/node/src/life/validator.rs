//! What a validator does beyond following the chain.

use super::roster::Contacts;
use crate::Node;
use futures::FutureExt;
use std::{convert::Infallible, time::Duration};
use stepwise_chain::{Data, Peers, Result};
use stepwise_consensus::{Committee, Keys, Links, Network, Vet};
use tokio::sync::watch;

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

/// After a loss that 0.5.0 signed, an old home's certificates may be valid, so consensus must not hear it.
fn vet(peers: Peers) -> Vet {
    Box::new(move |validator| {
        peers.epochs().branchless_loss()?;
        let peers = peers.clone();
        Some(async move { peers.shares_branch(validator).await }.boxed())
    })
}

impl Node {
    /// The validators of the term that this one has joined or follows.
    pub(crate) fn committee(&self) -> Option<Committee> {
        self.condition.lock().committee.clone()
    }

    /// How many validators the next block has, as far as this node knows.
    pub fn validators(&self) -> usize {
        let condition = self.condition.lock();
        condition.state.as_ref().map_or(&self.genesis.validators, |state| &state.epoch().validators).len()
    }

    pub(super) async fn validate(
        &self,
        validator: &Validator,
        contacts: &Contacts<'_>,
        data: Data,
    ) -> Result<Infallible> {
        let Validator { keys, network, links, failed_runs } = validator;
        let is_seated = watch::Sender::new(true);
        self.condition.lock().is_coming_back = true;
        contacts.peers.attach(&data);
        network.vet_peers(vet(contacts.peers.clone()));
        self.return_if_stranded(network, &data).await?;
        let voting = async {
            self.cure(network, &data, *failed_runs).await?;
            self.vote(network, &data, &is_seated).await
        };
        let keeping_up = async {
            let mut is_seated = is_seated.subscribe();
            loop {
                let patience = match *is_seated.borrow_and_update() {
                    true => 2 * self.block_time() + Duration::from_secs(1),
                    false => self.tick(),
                };
                tokio::select! {
                    biased;
                    _ = is_seated.changed() => {}
                    result = self.keep_up(&data, contacts.peers, patience) => break result,
                }
            }
        };
        let leading = async {
            tokio::select! {
                biased;
                result = voting => result,
                result = keeping_up => result,
                result = self.follow_roster(contacts, keys, links) => result,
            }
        };
        together!(
            leading,
            self.watch_tip(contacts.peers),
            self.watch_laggards(contacts.exchange),
            self.send_reports(&links.pace),
            self.sweep_ahead(),
            self.show_clock(&links.pace),
            self.receive_reports(&links.pace),
            self.keep_speeds(),
            self.advertise(&links.governance),
            self.receive_messages(&links.governance),
            self.receive_transactions(&links.transactions),
            self.admit_due(),
            self.forward(&links.transactions, &links.governance),
            self.prepare_upgrades(Some(&keys.identity)),
        )
    }
}
