//! Following changes of validators, and checking seals against them.

use super::{
    Peers, Request, Response, Sealed,
    peers::{Attempt, Miss, Peer},
};
use crate::{Error, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use stepwise_consensus::Term;

/// The most peers that are asked for handovers at once. One honest one is enough.
const ASKED_PEERS: usize = 16;

/// How long the others have, once one peer has answered.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(1);

impl Peers {
    /// Asks several peers for later terms than those known. Checking a seal asks only its sender, and only if
    /// it fails. This also finds a recovery that no block has followed, and a change that one peer hides.
    pub async fn learn_terms(&self) -> Result<()> {
        let asked = self.ranked(self.everyone()).into_iter().filter(|&peer| self.is_reachable(peer));
        let ask = |peer| async move { (peer, self.learn_from(peer).await) };
        let mut answers = FuturesUnordered::from_iter(asked.take(ASKED_PEERS).map(ask));
        let mut patience = self.large_patience();
        while let Some(Some((peer, learnt))) = self.host().timeout(patience, answers.next()).await {
            match learnt {
                Ok(()) => patience = STRAGGLER_PATIENCE,
                Err(Miss::Final(error)) => return Err(error),
                Err(Miss::False(_)) => drop(self.judge(peer, &learnt)),
                // A peer of 0.4.0 does not know the question.
                Err(_) => {}
            }
        }
        Ok(())
    }

    async fn learn_from(&self, peer: Peer) -> Attempt<()> {
        loop {
            let known @ Term { epoch, recoveries } = self.epochs().term();
            let request = Request::Handovers { epoch, recoveries };
            let handovers = match self.ask(peer, request).await? {
                Response::Handovers(handovers) if handovers.is_empty() => return Ok(()),
                Response::Handovers(handovers) => handovers,
                other => return Err(Miss::of(other, 0)),
            };
            match self.blocking(move |peers| peers.learn(&handovers)).await {
                Ok(()) if self.epochs().term() > known => {}
                Ok(()) | Err(Error::Refused(_)) => {
                    return Err(Miss::False("its handovers do not follow from the known validators"));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Checks that a peer's blocks are final, and fails with `lie` if not. They may be of a term that only the
    /// peer knows yet.
    pub(super) async fn check_seals(
        &self,
        peer: Peer,
        blocks: Vec<Sealed>,
        lie: &'static str,
    ) -> Attempt<()> {
        let blocks = Arc::new(blocks);
        let check = || {
            let blocks = blocks.clone();
            self.blocking(move |peers| {
                let epochs = peers.epochs();
                blocks.iter().all(|sealed| epochs.verify(&sealed.header, &sealed.seal))
            })
        };
        let known = self.epochs().term();
        if check().await {
            return Ok(());
        }
        if let Err(Miss::Final(error)) = self.learn_from(peer).await {
            return Err(error.into());
        }
        if self.epochs().term() > known && check().await { Ok(()) } else { Err(Miss::False(lie)) }
    }
}
