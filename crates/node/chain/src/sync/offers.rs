//! Finding a finalized state that peers will serve.

use super::{
    Offer, Peers, Request, Response,
    peers::{Attempt, Miss, Peer},
};
use crate::{Error, Result};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream,
};
use std::time::Duration;
use stepwise_state::ledger_root_of;
use stepwise_types::Height;

/// The most peers that are asked for a lease at once. Over 180 ms, Linux's default TCP window lets each
/// send about 20 MiB a second.
const LEASED_PEERS: usize = 12;

/// How long a node downloads from very few holders before it asks whether more have a later state.
const LAST_RESORT_TIME: Duration = Duration::from_secs(60);

/// A checked offer, and the peers that made it.
pub(super) struct Lease {
    pub offer: Offer,
    pub holders: Vec<Peer>,
    /// Whether no more than a third of the peers asked hold it.
    is_last_resort: bool,
    /// The peers that were connected when it was sought, and the time by the steady clock.
    sought: (usize, Duration),
    /// Whether to give it up when one with more holders may be had.
    pub is_provisional: bool,
}

impl Lease {
    /// The same lease, to be given up now and then for one with more holders.
    pub fn into_last_resort(self) -> Self {
        Self { is_last_resort: true, is_provisional: true, ..self }
    }
}

impl Peers {
    /// Leases the state at `preferred` if over a third of the peers asked have it, and otherwise the
    /// latest at `least` or above that so many have. Fewer may all be liars, who would offer a height for
    /// ever and never serve it, so theirs is the last resort.
    pub(super) async fn lease(&self, preferred: Option<Height>, least: Height) -> Result<Lease> {
        let mut reason = String::from("there is no peer to ask");
        let (sought, mut candidates) =
            ((self.reachable(), self.host().elapsed()), self.ranked(self.everyone()));
        candidates.sort_by_cached_key(|&peer| !self.is_reachable(peer));
        for peers in candidates.chunks(LEASED_PEERS) {
            // Validators that have left may be off for good.
            let third = peers.iter().filter(|&&it| self.is_witness(it) || self.is_reachable(it)).count() / 3;
            let mut offers = match preferred {
                Some(_) => self.offers(peers, preferred, &mut reason).await,
                None => Vec::new(),
            };
            if offers.len() <= third {
                let mut latest = self.offers(peers, None, &mut reason).await;
                latest.retain(|(_, offer)| offer.height() >= least);
                if !latest.is_empty() {
                    offers = latest;
                }
            }
            let answered: Vec<Peer> = offers.iter().map(|(peer, _)| *peer).collect();
            let mut last_resort = None;
            while let Some(latest) = offers.iter().map(|(_, offer)| offer).max_by_key(|it| it.height()) {
                let (offer, height) = (latest.clone(), latest.height());
                let level = offers.extract_if(.., |(_, it)| it.height() == height);
                let mut holders: Vec<Peer> = level.map(|(peer, _)| peer).collect();
                // Those that were a block behind have often caught up by now, and those ahead keep two states.
                let others: Vec<Peer> =
                    answered.iter().copied().filter(|peer| !holders.contains(peer)).collect();
                holders.extend(
                    self.offers(&others, Some(height), &mut reason).await.iter().map(|(peer, _)| peer),
                );
                let is_last_resort = holders.len() <= third;
                let lease = Lease { offer, holders, is_last_resort, sought, is_provisional: false };
                if !is_last_resort {
                    return Ok(lease);
                }
                last_resort.get_or_insert(lease);
            }
            if let Some(lease) = last_resort {
                return Ok(lease);
            }
        }
        Err(Error::Retry(format!("no peer offers a state at height {least} or later ({reason})")))
    }

    /// Whether over a third of the peers asked offer a state at `height` or above. A tip does not show that: a node
    /// that was put back still gives the highest block that it ever held.
    pub async fn offer_state_from(&self, height: Height) -> bool {
        self.lease(None, height).await.is_ok_and(|lease| !lease.is_last_resort)
    }

    /// The same for over a third of all whose word counts, so that an honest peer has such a state.
    pub(super) async fn honestly_offer_state_from(&self, height: Height) -> bool {
        let (mut peers, enough) = (self.ranked(self.everyone()), self.witnesses());
        peers.retain(|&peer| self.is_reachable(peer) && self.is_witness(peer));
        let holds = |peer| async move {
            let offers = self.offers(&[peer], None, &mut String::new()).await;
            offers.iter().any(|(_, offer)| offer.height() >= height)
        };
        // It may take hundreds, and a silent one must not hold up the others.
        let answers = stream::iter(peers).map(holds).buffer_unordered(LEASED_PEERS.max(enough / 2));
        answers.filter(|holds| ready(*holds)).take(enough).boxed().count().await == enough
    }

    /// Whether far more peers could serve a download than hold `lease`. A node that has just started takes
    /// one from the first peer to connect, which alone would set its speed.
    pub(super) fn can_improve_on(&self, lease: &Lease) -> bool {
        let (connected, at) = lease.sought;
        2 * self.reachable().min(LEASED_PEERS) >= 3 * connected.max(lease.holders.len())
            || lease.is_last_resort && self.host().elapsed() > at + LAST_RESORT_TIME
    }

    async fn offers(
        &self,
        peers: &[Peer],
        height: Option<Height>,
        reason: &mut String,
    ) -> Vec<(Peer, Offer)> {
        let attempts = join_all(peers.iter().map(|&peer| self.offer(peer, height))).await;
        let mut offers = Vec::new();
        for (&peer, attempt) in peers.iter().zip(attempts) {
            let verdict = self.judge(peer, &attempt);
            *reason =
                attempt.as_ref().map_or(verdict, |offer| format!("one offered height {}", offer.height()));
            offers.extend(attempt.map(|offer| (peer, offer)));
        }
        offers
    }

    async fn offer(&self, peer: Peer, height: Option<Height>) -> Attempt<Offer> {
        let offer = match self.ask(peer, Request::Lease(height)).await? {
            Response::Offer(offer) if height.is_none_or(|height| height == offer.height()) => *offer,
            other => return Err(Miss::of(other, 0)),
        };
        const LIE: &str = "it offered a state that was not finalized";
        let (ledger, [_, _, system, _]) = (ledger_root_of(&offer.roots), &offer.roots);
        match &offer.sealed {
            // Only a seal vouches for the system state, which has the records that such a chain has taken over.
            None if self.genesis().payment_ids.is_some() => return Err(Miss::Behind),
            None if ledger == self.genesis().ledger_root => {}
            Some(sealed) if (ledger, *system) == (sealed.header.ledger_root, sealed.header.system_root) => {
                self.check_not_outlived(&sealed.header).await?;
                self.check_seals(peer, vec![sealed.clone()], LIE).await?;
                // Validators that have left can seal any state of their epoch but the last.
                if self.end_of_epoch(sealed.header.height + 1).is_some()
                    && self.signed_end().as_ref() != Some(&sealed.header)
                {
                    return Err(Miss::Behind);
                }
            }
            _ => return Err(Miss::False(LIE)),
        }
        Ok(offer)
    }
}
