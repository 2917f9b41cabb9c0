//! Finding out that a node is on a branch which a recovery gave up.
//!
//! If its own terms went past that recovery's place, nothing that its peers seal holds for it, and their handovers do
//! not follow from its own. Only their whole chain of trust shows why. Former keys could forge one, so it takes the word
//! of the node's own validators too.

use super::{Peers, Request, Response, Sealed, peers::Peer};
use crate::{Epochs, Error, Handover, Result};
use futures::future::join_all;
use stepwise_trust::{Relation, Side, Term};

impl Peers {
    /// Fails with [`Error::Conflict`] if the chain has gone on in a branch that can never have `last`, the node's last
    /// sealed block, or terms that [`Self::leave_lost_terms`] cannot give up.
    pub async fn check_branch(&self, last: Option<Sealed>) -> Result<()> {
        let own = last.clone();
        let ours = self.blocking(move |peers| peers.epochs().without_proposals(own.as_ref())).await;
        // A new node may have learnt the terms of a branch before it got any seal.
        let handed_over = || Some(ours.latest().handover.as_ref()?.last().clone());
        let Some(last) = last.map(|sealed| sealed.header).or_else(handed_over) else { return Ok(()) };
        let Some((peer, tip)) = self.abandoned(&ours).await else { return Ok(()) };
        if let Some(kept) = self.binding_terms().await {
            let Some(theirs) = self.all_terms_of(peer).await else { return Ok(()) };
            if self.graft(kept, theirs, tip.clone()).await.is_some() {
                return Ok(());
            }
        }
        Err(Error::Conflict {
            height: last.height,
            ours: last.hash(),
            theirs: None,
            is_given_up: true,
            evidence: tip.header.into(),
        })
    }

    /// Moves a node that knows only terms of an abandoned branch, and none of its blocks, to the live one. It first calls
    /// `before` with the last term that stays and all the new ones. It says whether it moved.
    pub async fn leave_lost_terms(
        &self,
        before: impl FnOnce(Term, &Epochs) -> Result<()> + Send + 'static,
    ) -> Result<bool> {
        let Some((kept, data)) = self.binding_terms().await.zip(self.data().cloned()) else {
            return Ok(false);
        };
        let Some((peer, tip)) = self.abandoned(&self.epochs()).await else { return Ok(false) };
        let (term, Some(theirs)) = (kept.term(), self.all_terms_of(peer).await) else { return Ok(false) };
        let Some(live) = self.graft(kept, theirs, tip).await else { return Ok(false) };
        if self.confirm_terms_of(peer, live.clone(), &[]).await.is_err() {
            return Ok(false);
        }
        self.blocking(move |_| data.change_branch(term, live.clone(), || before(term, &live))).await?;
        Ok(true)
    }

    /// The terms that the node keeps whatever its peers say, if it knows others too.
    async fn binding_terms(&self) -> Option<Epochs> {
        let data = self.data()?.clone();
        let kept = self.blocking(move |peers| {
            let height = data.bound_through();
            let reached = match peers.are_named() {
                // Upstream nodes may all lie, and have a former epoch's keys. So a follower goes back to no earlier epoch.
                true => peers.epochs().without_proposals(data.sealed().as_ref()),
                // A newcomer has cast no vote in a recovery, so only a block of that term binds it.
                false if peers.is_outsider(&peers.epochs()) => {
                    peers.epochs().reached_at(height).without_proposals(data.sealed().as_ref())
                }
                false => peers.epochs().reached_at(height),
            };
            match &reached.latest().handover {
                // But a loss may keep an epoch's last block, and then begins the next epoch anew.
                Some(Handover::Epoch { last, .. }) if last.header.height == height => {
                    reached.reached_at(height.saturating_sub(1))
                }
                _ => reached,
            }
        });
        Some(kept.await).filter(|kept| kept.term() < self.epochs().term())
    }

    /// `kept` with those of `theirs` that lead to `tip`, if they follow from it and leave out none of the node's blocks.
    async fn graft(&self, kept: Epochs, theirs: Epochs, tip: Sealed) -> Option<Epochs> {
        self.blocking(move |peers| {
            let handovers = Vec::from_iter(theirs.handovers().cloned());
            let live = kept.extended(kept.settled(&handovers, Some(&tip)).ok()?).ok()?;
            peers.data()?.check_terms_after(kept.term(), &live).ok()?;
            live.verify(&tip.header, &tip.seal).then_some(live)
        })
        .await
    }

    /// A peer and its latest block, if enough show that the branch of `ours` was abandoned.
    async fn abandoned(&self, ours: &Epochs) -> Option<(Peer, Sealed)> {
        let peers = Vec::from_iter(self.everyone().into_iter().filter(|&peer| self.is_witness(peer)));
        // All nodes of a stalled chain ask this, so one peer is tried first.
        let choice = usize::from(u16::from_le_bytes(self.host().random())) % peers.len().max(1);
        let &first = peers.get(choice)?;
        let (side, tip) = self.abandons(first, ours).await??;
        let answers = join_all(peers.iter().map(|&peer| self.abandons(peer, ours))).await;
        let answers = Vec::from_iter(answers.into_iter().flatten());
        let needed = match self.identity(first) {
            // An upstream node may be off for good.
            None => answers.len().max(1),
            Some(_) if side == Side::Either => self.epochs().latest().committee.quorum(),
            Some(_) => self.witnesses(),
        };
        if answers.iter().flatten().filter(|(it, _)| [side, Side::Ours].contains(it)).count() < needed {
            tracing::warn!("a peer is on another branch: a recovery gave up either its home or this one");
            return None;
        }
        Some((first, tip))
    }

    /// A peer's latest block, if its history shows that ours was abandoned, or may have been. The outer `None` means that
    /// it shows no block.
    async fn abandons(&self, peer: Peer, ours: &Epochs) -> Option<Option<(Side, Sealed)>> {
        let Ok(Response::Tip(Some(tip))) = self.ask(peer, Request::Tip).await else { return None };
        match self.relate_branches(peer, ours.clone(), (*tip).clone()).await {
            Relation::Abandoned(side @ (Side::Ours | Side::Either)) => Some(Some((side, *tip))),
            _ => Some(None),
        }
    }

    async fn relate_branches(&self, peer: Peer, ours: Epochs, tip: Sealed) -> Relation {
        let shown = tip.clone();
        if self.blocking(move |peers| peers.epochs().verify(&shown.header, &shown.seal)).await {
            let relation = self.compare_timestamps(peer, &tip.header).await;
            if relation == Relation::Abandoned(Side::Ours) || !self.shows_unknown_loss(peer).await {
                return relation;
            }
        }
        let Some(theirs) = self.all_terms_of(peer).await else { return Relation::Unknown };
        self.blocking(move |_| ours.compare_branches(&theirs, &tip)).await
    }

    /// A peer's chain of trust from the genesis document on, if it holds.
    pub(super) async fn all_terms_of(&self, peer: Peer) -> Option<Epochs> {
        self.terms_of(peer, self.epochs().first()).await
    }

    /// The same from the end of these terms on.
    pub(super) async fn terms_of(&self, peer: Peer, mut theirs: Epochs) -> Option<Epochs> {
        loop {
            let (known @ Term { epoch, recoveries }, so_far) = (theirs.term(), theirs);
            let Ok(Response::Handovers(more)) =
                self.ask(peer, Request::Handovers { epoch, recoveries }).await
            else {
                return None;
            };
            theirs = self.blocking(move |_| so_far.extended(&more)).await.ok()?;
            if theirs.term() == known {
                return Some(theirs);
            }
        }
    }
}
