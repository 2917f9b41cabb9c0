//! Comparing peers with each other, for a caller that has no history of its own yet.
//!
//! A former quorum's history and an abandoned branch both verify from the genesis document. So the first peer to answer
//! must not decide. One honest peer among those named is enough to expose either.

use super::{Peers, Request, Response, Sealed, peers::Peer};
use crate::{Epochs, Error, Result};
use futures::future::join_all;
use stepwise_trust::{Outline, Relation, Side, compare};

/// A peer's latest block, and the terms that lead to it.
struct Shown {
    name: String,
    tip: Sealed,
    epochs: Epochs,
}

impl Shown {
    fn outline(&self) -> Outline {
        Outline::ending_in(&self.tip.header).with_cuts(self.epochs.cuts())
    }

    /// Refuses a peer whose terms or block do not fit into this one's terms.
    fn check_includes(&self, other: &Self) -> Result<()> {
        let terms = self.epochs.extended(other.epochs.handovers());
        let finding = match compare(&self.outline(), &other.outline()) {
            Relation::Abandoned(Side::Ours) => "a recovery gave up the first one's",
            Relation::Abandoned(Side::Theirs) => "a recovery gave up the second one's",
            Relation::Abandoned(Side::Either) => "a recovery gave up one of those",
            Relation::Forked => "both are sealed",
            _ if terms.is_ok_and(|it| it.verify(&other.tip.header, &other.tip.seal)) => return Ok(()),
            _ => "former validators may have made up one of those",
        };
        Err(Error::Refused(format!(
            "{} and {} are on two histories, and {finding}. Ask the operators which is the chain's, and name only its \
             nodes",
            self.name, other.name
        )))
    }
}

impl Peers {
    /// Refuses peers that serve another genesis document. It is for a caller that took the document from one of them.
    pub async fn agree_on_chain(&self) -> Result<()> {
        let (peers, ours) = (self.everyone(), self.genesis().chain_id());
        let answers = join_all(peers.iter().map(|&peer| self.ask(peer, Request::Genesis))).await;
        peers.into_iter().zip(answers).try_for_each(|(peer, answer)| match answer {
            Ok(Response::Genesis(theirs)) if theirs.chain_id() != ours => Err(Error::Refused(format!(
                "{} is on chain {}, and another node on {ours}",
                self.name(peer),
                theirs.chain_id()
            ))),
            _ => Ok(()),
        })
    }

    /// Learns the terms of the peer that knows the most, unless another that answers is on a different history.
    pub async fn agree_on_terms(&self) -> Result<()> {
        let shown = join_all(self.everyone().into_iter().map(|peer| self.history_of(peer))).await;
        self.blocking(move |peers| {
            let Some(furthest) = shown.iter().flatten().max_by_key(|it| it.epochs.term()) else {
                return Ok(());
            };
            shown.iter().flatten().try_for_each(|other| furthest.check_includes(other))?;
            peers.learn(&Vec::from_iter(furthest.epochs.handovers().cloned()))
        })
        .await
    }

    async fn history_of(&self, peer: Peer) -> Option<Shown> {
        let Ok(Response::Tip(Some(tip))) = self.ask(peer, Request::Tip).await else { return None };
        let (name, terms) = (self.name(peer), self.all_terms_of(peer).await?);
        self.blocking(move |_| {
            let epochs = terms.without_proposals(Some(&tip));
            epochs.verify(&tip.header, &tip.seal).then_some(Shown { name, tip: *tip, epochs })
        })
        .await
    }
}
