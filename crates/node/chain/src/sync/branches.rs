//! Finding out that a node is on a branch which a recovery gave up.
//!
//! If its own terms went past that recovery's place, nothing that its peers seal holds for it, and their handovers do
//! not follow from its own. Only their whole chain of trust shows why. Former keys could forge one, so it takes the word
//! of the node's own validators too.

use super::{Peers, Request, Response, Sealed, peers::Peer};
use crate::{Epochs, Error, Result};
use futures::future::join_all;
use stepwise_trust::Term;
use stepwise_types::Header;

/// A peer's branch, which began with a recovery that the node's own lacks.
struct Rival {
    tip: Header,
    /// Whether the node's own began with a recovery that the peer lacks. Neither then says which was given up.
    is_mutual: bool,
}

impl Peers {
    /// Fails with [`Error::Conflict`] if the chain has gone on in a branch that can never have `last`, the node's last
    /// sealed block, or the terms that it leads to.
    pub async fn check_branch(&self, last: Option<Sealed>) -> Result<()> {
        let own = last.clone();
        let ours = self.blocking(move |peers| peers.epochs().without_proposals(own.as_ref())).await;
        // A new node may have learnt the terms of a branch before it got any seal.
        let handed_over = || Some(ours.latest().handover.as_ref()?.last().clone());
        let Some(last) = last.map(|sealed| sealed.header).or_else(handed_over) else { return Ok(()) };
        let peers = Vec::from_iter(self.everyone().into_iter().filter(|&peer| self.is_witness(peer)));
        // All nodes of a stalled chain ask this, so one peer is tried first.
        let choice = usize::from(u16::from_le_bytes(self.host().random())) % peers.len().max(1);
        let Some(&first) = peers.get(choice) else { return Ok(()) };
        let Some(Rival { tip, is_mutual }) = self.rival(first, &ours).await else { return Ok(()) };
        let needed = match self.identity(first) {
            None => peers.len(),
            Some(_) if is_mutual => self.epochs().latest().committee.quorum(),
            Some(_) => self.witnesses(),
        };
        let rivals = join_all(peers.iter().map(|&peer| self.rival(peer, &ours))).await;
        if rivals.iter().flatten().filter(|rival| is_mutual || !rival.is_mutual).count() < needed {
            tracing::warn!("a peer is on another branch: a recovery gave up either its home or this one");
            return Ok(());
        }
        Err(Error::Conflict { height: last.height, ours: last.hash(), theirs: None, evidence: tip.into() })
    }

    async fn rival(&self, peer: Peer, ours: &Epochs) -> Option<Rival> {
        let Ok(Response::Tip(Some(tip))) = self.ask(peer, Request::Tip).await else { return None };
        let (shown, ours) = (tip.clone(), ours.clone());
        let is_valid = self.blocking(move |peers| peers.epochs().verify(&shown.header, &shown.seal)).await;
        if is_valid && self.is_outlived_by(peer, &tip.header).await {
            return Some(Rival { tip: tip.header, is_mutual: false });
        }
        if is_valid && !self.shows_unknown_loss(peer).await {
            return None;
        }
        let theirs = self.all_terms_of(peer).await?;
        self.blocking(move |_| {
            let leads_there = |epochs: &Epochs| epochs.verify(&tip.header, &tip.seal);
            let can_follow = ours.extended(theirs.handovers()).is_ok_and(|extended| leads_there(&extended));
            let (own_cuts, cuts) = (ours.cuts(), theirs.cuts());
            let has_left = cuts.iter().any(|cut| cut.end < tip.header.height && !own_cuts.contains(cut));
            let is_mutual = own_cuts.iter().any(|cut| !cuts.contains(cut));
            (has_left && leads_there(&theirs) && !can_follow).then_some(Rival { tip: tip.header, is_mutual })
        })
        .await
    }

    /// A peer's chain of trust from the genesis document on, if it holds.
    async fn all_terms_of(&self, peer: Peer) -> Option<Epochs> {
        let mut theirs = self.epochs().first();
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
