//! Keeps a validator connected to those who vote, will vote or have just stopped, and tells the chain
//! whether it is ready for a change of them.

use super::readiness::Preparation;
use crate::{env::Env, life::Life, links::Exchange, pool::Messages, voting::Voting};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc};
use stepwise_chain::{Epochs, Peers, Result};
use stepwise_consensus::{Inquiry, Keys, Links, Network};
use stepwise_engine::State;
use stepwise_types::{
    Epoch, Height, PublicKey, encode, governance::Readiness, lag::stale_after, limits::ROLL_CALL_BLOCKS,
    quorum,
};

/// For this many blocks, those who have left still get and give blocks.
const PARTING_BLOCKS: Height = 16;

/// The blocks for which a newcomer waits for answers before it says so.
const INQUIRY_BLOCKS: Height = 5;

/// The blocks before the lock height in which a validator may take back its "ready".
const OBJECTING_BLOCKS: Height = 5;

/// The file in a home that lists the last peers, for a start without any state.
const FILE: &str = "peers";

/// The file in a home that holds the addresses that validators have announced.
const MOVES_FILE: &str = "moves";

/// Peers, each with its address if one is known.
type Addresses = BTreeMap<PublicKey, Option<String>>;

/// How far a newcomer has got towards standing by in one term.
struct Candidacy {
    inquiry: Inquiry,
    /// The height at which to say that it cannot report ready.
    warn_at: Option<Height>,
}

/// A validator's ways to reach its peers.
pub struct Contacts<'a> {
    pub network: &'a Network,
    pub exchange: &'a Arc<Exchange>,
    pub peers: &'a Peers,
}

/// Follows the changes of validators.
pub struct Roster {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub messages: Arc<Messages>,
    pub preparation: Arc<Preparation>,
}

impl Roster {
    /// Connects to the configured peers, and to those of the last run or else the founders.
    pub fn recall_peers(&self, contacts: &Contacts) {
        let last = self.env.storage.home.read(FILE).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        let founders = || contacts.network.committee().members().iter().map(|peer| (*peer, None)).collect();
        let mut addresses: Addresses = last.unwrap_or_else(founders);
        addresses.extend(contacts.network.addresses().iter().map(|(peer, at)| (*peer, Some(at.clone()))));
        self.connect(contacts, &addresses);
    }

    /// Keeps validators' announced addresses through restarts. Nobody may be left at an old one to tell them again.
    pub async fn keep_moves(&self, network: &Network) -> Infallible {
        let mut changes = network.recall_moves(&self.env.storage.home.read(MOVES_FILE).unwrap_or_default());
        loop {
            // The network holds the sender, so this never fails.
            let _ = changes.changed().await;
            let record = network.moves();
            if let Err(error) =
                self.env.on_disk(move |storage| storage.home.replace(MOVES_FILE, &record)).await
            {
                tracing::warn!(%error, "could not store the validators' addresses");
                changes.mark_changed();
                self.env.rest(stale_after(self.env.block_time())).await;
            }
        }
    }

    /// Connects to those that the handovers name, for a node whose state does not. Those who have just left may
    /// be the only ones to hold their epoch's last blocks.
    fn connect_ahead(&self, contacts: &Contacts, epochs: &Epochs) {
        let (latest, configured) = (&epochs.latest().epoch, contacts.network.addresses());
        let mut addresses: Addresses =
            configured.iter().map(|(peer, at)| (*peer, Some(at.clone()))).collect();
        let mut wanted = Vec::new();
        for epoch in [latest, &epochs.after(latest.first_height.saturating_sub(2)).epoch] {
            for peer in epoch.validators.iter().map(|validator| validator.identity) {
                addresses.entry(peer).or_insert_with(|| epoch.addresses.get(&peer).cloned());
            }
            wanted.push(addresses.clone());
        }
        // There may be room for the latest epoch alone.
        wanted.iter().rev().find(|addresses| self.connect(contacts, addresses).is_none());
    }

    /// Gives the obstacle, if there is one.
    fn connect(&self, contacts: &Contacts, addresses: &Addresses) -> Option<String> {
        let others = addresses.keys().filter(|peer| Some(**peer) != self.env.identity);
        contacts.peers.set_sources(others.map(|peer| contacts.exchange.source(*peer)).collect());
        let obstacle = contacts.network.connect(addresses).err()?.to_string();
        tracing::warn!("cannot connect to the validators: {obstacle}");
        Some(obstacle)
    }

    pub async fn follow(&self, contacts: &Contacts<'_>, keys: &Keys, links: &Links) -> Result<Infallible> {
        let (mut heights, mut seen, mut obstacle) = (self.life.heights(), None, None);
        let mut candidacy = None;
        loop {
            let (state, epochs) = (self.life.state(), contacts.peers.epochs());
            let latest = &epochs.latest().epoch;
            if latest.number > state.as_ref().map_or(0, |state| state.epoch().number) {
                if seen.replace((epochs.term(), None, None)) != seen {
                    self.connect_ahead(contacts, &epochs);
                }
            } else if let Some(state) = state {
                let (epoch, change) = (state.epoch(), state.system().pending_roster());
                let change =
                    change.filter(|change| change.height > state.height() + 1).map(|change| change.sequence);
                let is_parting = epoch.number > 0 && state.height() < epoch.first_height + PARTING_BLOCKS;
                let next = change.and_then(|_| state.system().proposed_epoch());
                if seen.replace((epochs.term(), change, Some(is_parting))) != seen {
                    obstacle = self.prepare_roster(contacts, &state, next.clone(), is_parting).await?;
                    obstacle = obstacle.or_else(|| misnames(next.as_ref()?, keys));
                }
                let has_seat = epoch.has_validator(&keys.identity.public());
                if let Some((sequence, next)) = change.zip(next).filter(|_| self.life.keeps_up()) {
                    let may_be_ready = match has_seat {
                        true => self.voting.is_dependable(),
                        false => {
                            next.has_validator(&keys.identity.public())
                                && self.stand_by(contacts.network, &mut candidacy, &state, &next).await
                        }
                    };
                    let obstacle = match &obstacle {
                        None if is_awaited(&state, keys) => {
                            self.preparation.roster_obstacle(&state, &next, has_seat).await
                        }
                        None if has_seat && has_lost_quorum(&state, &next, keys, links) => {
                            Some(Readiness::objection("it no longer hears a quorum of the new validators"))
                        }
                        lasting => lasting.clone(),
                    };
                    if may_be_ready || obstacle.is_some() {
                        self.report_on_roster(keys, links, (&state, &next), sequence, &obstacle).await;
                    }
                }
            }
            // A peer may connect between two blocks.
            self.env.host.timeout(self.env.block_time() / 4, heights.changed()).await;
        }
    }

    /// Connects to the right peers, and gives the obstacle to the `next` epoch if there is one.
    async fn prepare_roster(
        &self,
        contacts: &Contacts<'_>,
        state: &State,
        next: Option<Epoch>,
        is_parting: bool,
    ) -> Result<Option<String>> {
        let (state, configured) = (state.clone(), contacts.network.addresses().clone());
        let present = contacts.peers.epochs().latest().committee.clone();
        let (addresses, committee) = self
            .env
            .on_disk(move |storage| {
                let committee = next.as_ref().map(|Epoch { number, first_height, validators, .. }| {
                    present.of_epoch(*number, *first_height, validators)
                });
                let addresses = addresses(&state, next, is_parting, &configured)?;
                // A chain that has never changed needs no file.
                if state.system().roster_change.is_some() {
                    storage.home.replace(FILE, &encode(&addresses))?;
                }
                Result::Ok((addresses, committee.transpose()))
            })
            .await?;
        let unlisted =
            addresses.iter().filter(|(peer, at)| at.is_none() && Some(**peer) != self.env.identity);
        for (validator, _) in unlisted {
            tracing::warn!(%validator, "no address for a validator: add it under [peers] in config.toml");
        }
        let obstacle = self.connect(contacts, &addresses);
        Ok(match committee {
            Ok(committee) => {
                committee.iter().for_each(|committee| contacts.network.expect(committee));
                obstacle
            }
            Err(error) => Some(error.to_string()),
        })
    }

    /// Says whether the next epoch can count on this newcomer. One that has lost its mark gets a new one, once the
    /// validators have told this run that their term goes on.
    async fn stand_by(
        &self,
        network: &Network,
        candidacy: &mut Option<Candidacy>,
        state: &State,
        next: &Epoch,
    ) -> bool {
        let Some(committee) = self.voting.committee().filter(|it| it.term().epoch == state.epoch().number)
        else {
            return false;
        };
        candidacy.take_if(|it| it.inquiry.committee().term() != committee.term());
        let Candidacy { inquiry, warn_at } = candidacy.get_or_insert_with(|| Candidacy {
            inquiry: network.inquire(&committee),
            warn_at: Some(state.height() + INQUIRY_BLOCKS),
        });
        let Err(cause) = network.stand_by(inquiry, next.first_height - 1).await else { return true };
        if warn_at.take_if(|height| *height <= state.height()).is_some() {
            tracing::warn!("not ready for the change of validators: {cause}");
        }
        false
    }

    /// One that stays or joins is ready once it hears a quorum of the next epoch.
    async fn report_on_roster(
        &self,
        keys: &Keys,
        links: &Links,
        (state, next): (&State, &Epoch),
        sequence: u64,
        obstacle: &Option<String>,
    ) {
        let identity = keys.identity.public();
        let heard = next.validators.iter().filter(|it| links.sync.is_connected(&it.identity)).count();
        if obstacle.is_none() && next.has_validator(&identity) && heard + 1 < quorum(next.validators.len()) {
            return;
        }
        if obstacle.is_none() && !is_awaited(state, keys) {
            return;
        }
        let scope = state.system().report_scope(&self.env.chain_id, sequence, &identity);
        let report = self.messages.report(&scope, &keys.identity, sequence, obstacle.clone());
        if state.epoch().has_validator(&identity) {
            // The engine refuses a report that adds nothing to what is on chain.
            let state = state.clone();
            self.env
                .blocking(&self.messages, move |messages| drop(messages.admit(&state, report, true)))
                .await;
        } else if matches!(state.check_message(&report), Ok(Ok(()))) {
            // Without a seat, it does not know who leads.
            links.governance.broadcast(self.messages.encode_for_peers(vec![report]).into());
        }
    }
}

/// Whether it is time for this node's "ready". Under a protocol that never asks again, an early one would outlive the
/// node. An obstacle that may pass must wait too, since only a "ready" clears it.
fn is_awaited(state: &State, keys: &Keys) -> bool {
    let system = state.system();
    system.pending_roster().is_some_and(|change| {
        let is_early = state.height() + ROLL_CALL_BLOCKS < change.deadline && !system.rules().dates_readiness;
        !is_early && !change.reports.is_ready(&keys.identity.public())
    })
}

/// Whether the change is about to lock in on reports that this validator can see to be out of date. An objection is
/// final, so it waits for the last blocks.
fn has_lost_quorum(state: &State, next: &Epoch, keys: &Keys, links: &Links) -> bool {
    let is_quorum = |epoch: &Epoch, counts: &dyn Fn(&PublicKey) -> bool| {
        epoch.validators.iter().filter(|it| counts(&it.identity)).count() >= quorum(epoch.validators.len())
    };
    let hears = |it: &PublicKey| *it == keys.identity.public() || links.sync.is_connected(it);
    state.system().pending_roster().is_some_and(|change| {
        state.rules().roster_objections
            && state.height() + OBJECTING_BLOCKS >= change.deadline
            && is_quorum(next, &|it| change.reports.is_ready(it))
            // Otherwise the fault may be its own.
            && is_quorum(state.epoch(), &hears)
            && !is_quorum(next, &hears)
    })
}

fn misnames(next: &Epoch, keys: &Keys) -> Option<String> {
    let listed = next.validators.iter().find(|validator| validator.identity == keys.identity.public())?;
    (*listed != keys.validator())
        .then(|| "the change lists it with a vote key that it does not hold".to_owned())
}

/// A configured address comes before the chain's. A configured peer that no epoch has listed stays, since it may be
/// a validator of an epoch that this node has yet to reach.
fn addresses(
    state: &State,
    next: Option<Epoch>,
    is_parting: bool,
    configured: &BTreeMap<PublicKey, String>,
) -> Result<Addresses> {
    let (mut strangers, mut addresses) = (configured.clone(), Addresses::new());
    let current = state.epoch().number;
    let epochs = (0..=current).filter_map(|number| state.epoch_numbered(number).transpose());
    for epoch in epochs.chain(next.map(Ok)) {
        let epoch = epoch?;
        for peer in epoch.validators.iter().map(|validator| validator.identity) {
            strangers.remove(&peer);
            if epoch.number + u64::from(is_parting) >= current {
                addresses.insert(peer, configured.get(&peer).or(epoch.addresses.get(&peer)).cloned());
            }
        }
    }
    addresses.extend(strangers.into_iter().map(|(peer, address)| (peer, Some(address))));
    Ok(addresses)
}
