//! Keeps a node that has never had a seat from taking blocks, states or terms of an abandoned branch.
//!
//! It takes them only while a quorum of that history's last term has lately answered its [`Challenge`]. A validator that
//! has had a seat is exempt: when a chain has stopped and the marks are gone, it must still gather the last blocks.

use super::{
    Peers, Request, Response,
    handovers::UNRELATED,
    peers::{Attempt, Miss, Peer},
};
use crate::{Epochs, Error, Handover, Result};
use futures::{FutureExt, StreamExt, future::ready, stream::FuturesUnordered};
use std::{collections::VecDeque, convert::Infallible, time::Duration};
use stepwise_trust::{Attestation, Challenge, Committee, Tenure, Term};
use stepwise_types::{
    Hash, PublicKey,
    lag::{stale_after, tip_period},
};

/// The most validators that are asked in turn to gather a quorum's answers. Nodes that were named are all asked.
const GATHERERS: usize = 4;

/// So many challenges are remembered, so that one does not go round among followers.
const REMEMBERED: usize = 256;

/// The age of the youngest block that validators of 0.8.0 can show in place of a quorum's answer.
const YOUNG_MS: u64 = 3_600_000;

const WAIT: &str = "no quorum of validators has confirmed that the peers' history is the chain's. The chain has stopped, a \
    recovery gave up the peers' branch, or an upstream node or too many validators have yet to be updated from 0.8.0";

/// What a node knows of the answers. The times are those of the steady clock.
#[derive(Default)]
pub(super) struct Freshness {
    /// Tools demand nothing, since they must read a stopped chain too.
    is_demanded: bool,
    identity: Option<PublicKey>,
    /// The term of the last challenge that was met, and when that was put. It says nothing for terms that do not lead
    /// through that one: their blocks may be those that it gave up.
    confirmed: Option<(Hash, Duration)>,
    /// When a challenge last failed, if none was met since.
    failed: Option<Duration>,
    /// When such failures began, or were last logged.
    quiet_since: Option<Duration>,
    passed_on: VecDeque<Challenge>,
}

impl Peers {
    /// Makes these the peers of a follower, or of the validator with this key.
    pub fn demand_quorum(&self, identity: Option<PublicKey>) {
        let mut freshness = self.freshness();
        (freshness.is_demanded, freshness.identity) = (true, identity);
    }

    /// Whether the node has had no seat in these terms, and so has cast no vote there.
    pub(super) fn is_outsider(&self, epochs: &Epochs) -> bool {
        let Freshness { is_demanded, identity, .. } = *self.freshness();
        is_demanded && identity.is_none_or(|own| !epochs.tenures().any(|it| it.committee.has(&own)))
    }

    fn block_time(&self) -> Duration {
        let state = self.data().and_then(|data| data.state());
        state.map_or(self.genesis().params, |state| *state.params()).block_time()
    }

    fn needs_confirmation(&self, epochs: &Epochs) -> bool {
        let (confirmed, lifetime) = (self.freshness().confirmed, stale_after(self.block_time()));
        let covers = |(term, asked): (Hash, Duration)| {
            self.host().elapsed() <= asked + lifetime && epochs.tenures().any(|it| it.committee.id() == term)
        };
        self.data().is_some() && self.is_outsider(epochs) && !confirmed.is_some_and(covers)
    }

    /// Fails with [`Error::Retry`] unless the node may take what the known terms have sealed. It may learn later ones.
    pub async fn confirm(&self) -> Result<()> {
        let needs = || self.needs_confirmation(&self.epochs());
        let (failed, block_time) = (self.freshness().failed, self.block_time());
        if needs() && failed.is_none_or(|at| self.host().elapsed() >= at + block_time / 2) {
            self.challenge().await;
            if needs() {
                self.learn_terms().await?;
                self.freshness().failed = Some(self.host().elapsed());
            }
        }
        if !needs() {
            return Ok(());
        }
        let (now, mut freshness) = (self.host().elapsed(), self.freshness());
        if now > *freshness.quiet_since.get_or_insert(now) + stale_after(block_time) {
            tracing::warn!("waiting: {WAIT}");
            freshness.quiet_since = Some(now);
        }
        Err(Error::Retry(WAIT.to_owned()))
    }

    /// Why the node takes nothing from its peers, if [`Peers::confirm`] has failed since they last gave a quorum's answer.
    pub fn unconfirmed(&self) -> Option<&'static str> {
        self.freshness().quiet_since.map(|_| WAIT)
    }

    /// Renews the confirmation ahead of need, so that no block waits for it, not even a chain's last.
    pub async fn stay_confirmed(&self) -> Infallible {
        loop {
            self.host().sleep(tip_period(self.block_time())).await;
            if self.is_outsider(&self.epochs()) {
                self.challenge().await;
            }
        }
    }

    async fn challenge(&self) {
        let (epochs, most) = (&self.epochs(), if self.are_named() { usize::MAX } else { GATHERERS });
        let reachable = self.ranked(self.everyone()).into_iter().filter(|&peer| self.is_reachable(peer));
        let attempt = |peer| self.challenge_through(peer, epochs).boxed();
        drop(self.require_in_order(reachable.take(most).collect(), attempt).await);
    }

    /// Checks that the node may take a peer's `handovers`, which go on from `known`.
    pub(super) async fn confirm_terms_of(
        &self,
        peer: Peer,
        known: Epochs,
        handovers: &[Handover],
    ) -> Attempt<()> {
        if !self.needs_confirmation(&known) {
            return Ok(());
        }
        let handovers = handovers.to_vec();
        let offered =
            self.blocking(move |_| known.extended(&handovers)).await.map_err(|_| Miss::False(UNRELATED))?;
        let theirs = self.terms_of(peer, offered).await.ok_or(Miss::Behind)?;
        if self.is_outsider(&theirs) { self.challenge_through(peer, &theirs).await } else { Ok(()) }
    }

    async fn challenge_through(&self, peer: Peer, epochs: &Epochs) -> Attempt<()> {
        let (asked, committee) = (self.host().elapsed(), &epochs.latest().committee);
        let challenge = Challenge { term: committee.id(), nonce: Hash(self.host().random()) };
        if let Err(miss) = self.have_gathered(peer, challenge, committee).await {
            let is_confirmed = match self.are_named() {
                true => self.speaks_for_0_8_0(peer, epochs).await,
                false => self.is_among_quorum(epochs).await,
            };
            is_confirmed.then_some(()).ok_or(miss)?;
        }
        let mut freshness = self.freshness();
        freshness.confirmed = Some((challenge.term, asked));
        (freshness.failed, freshness.quiet_since) = (None, None);
        Ok(())
    }

    async fn have_gathered(
        &self,
        peer: Peer,
        challenge: Challenge,
        committee: &Committee,
    ) -> Attempt<Vec<Attestation>> {
        let Ok(Response::Attestations(answers)) = self.ask(peer, Request::Gather(challenge)).await else {
            return Err(Miss::Behind);
        };
        let committee = committee.clone();
        let checked = self.blocking(move |_| challenge.is_met(&committee, &answers).then_some(answers)).await;
        checked.ok_or(Miss::False("its attestations are not a quorum's"))
    }

    /// Whether a quorum of the last term says that it knows no other. A recovery needs the newcomers' testimony too, when no
    /// marks are left. They have their own links to the validators, so they need no signatures.
    async fn is_among_quorum(&self, epochs: &Epochs) -> bool {
        let Tenure { committee, handover, .. } = &**epochs.latest();
        let earlier = epochs.tenures().map(|it| it.committee.term()).filter(|it| *it < committee.term());
        let Term { epoch, recoveries } = earlier.last().unwrap_or_default();
        let agrees = |peer| async move {
            match (self.ask(peer, Request::Handovers { epoch, recoveries }).await, handover) {
                (Ok(Response::Handovers(theirs)), Some(ours)) => {
                    theirs.last().is_some_and(|it| it.agrees_with(ours))
                }
                (Ok(Response::Handovers(theirs)), None) => theirs.is_empty(),
                _ => false,
            }
        };
        let answers = FuturesUnordered::from_iter(self.linked_members(committee).into_iter().map(agrees));
        answers.filter(|agrees| ready(*agrees)).take(committee.quorum()).boxed().count().await
            == committee.quorum()
    }

    fn linked_members(&self, committee: &Committee) -> Vec<Peer> {
        let is_member = |peer| self.identity(peer).is_some_and(|identity| committee.has(&identity));
        self.everyone().into_iter().filter(|&peer| is_member(peer) && self.is_reachable(peer)).collect()
    }

    /// Validators of 0.8.0 attest nothing. So a follower whose own blocks show that the chain may have some goes on if an
    /// upstream node shows a young tip, which it does only while it hears a quorum. One without blocks waits.
    async fn speaks_for_0_8_0(&self, peer: Peer, epochs: &Epochs) -> bool {
        let state = self.data().and_then(|data| data.state());
        if state.is_none_or(|state| state.height() == 0 || state.rules().attests_terms) {
            return false;
        }
        let Ok(Response::Tip(Some(tip))) = self.ask(peer, Request::Tip).await else { return false };
        let epochs = epochs.clone();
        tip.header.time_ms.saturating_add(YOUNG_MS) > self.host().now_ms()
            && self.blocking(move |_| epochs.verify(&tip.header, &tip.seal)).await
    }

    /// A quorum's answers to another node's challenge, if that names the latest known term. A validator asks the others, and
    /// adds its `own`. A follower passes the challenge on, once.
    pub async fn gather(&self, challenge: Challenge, own: Option<Attestation>) -> Option<Vec<Attestation>> {
        let committee = &self.epochs().latest().committee.clone();
        if challenge.term != committee.id() || !self.is_new(challenge) {
            return None;
        }
        if self.are_named() {
            let attempt = |peer| self.have_gathered(peer, challenge, committee).boxed();
            return self.require(self.everyone(), attempt).await.ok();
        }
        let ask = |peer| async move {
            let Ok(Response::Attestations(mut answers)) = self.ask(peer, Request::Attest(challenge)).await
            else {
                return None;
            };
            let validator = self.identity(peer)?;
            answers.pop().filter(|answer| challenge.is_attested_by(&validator, answer))
        };
        let others = FuturesUnordered::from_iter(self.linked_members(committee).into_iter().map(ask))
            .filter_map(ready);
        let answers: Vec<_> =
            futures::stream::iter(own).chain(others).take(committee.quorum()).collect().await;
        (answers.len() == committee.quorum()).then_some(answers)
    }

    fn is_new(&self, challenge: Challenge) -> bool {
        let seen = &mut self.freshness().passed_on;
        let is_new = !seen.contains(&challenge);
        seen.push_front(challenge);
        seen.truncate(REMEMBERED);
        is_new
    }
}
