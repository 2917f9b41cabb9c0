//! Following changes of validators, and checking seals against them.

use super::{
    Peers, ProposalPart, Request, Response, Sealed,
    peers::{Attempt, Miss, Peer},
};
use crate::{Epochs, Error, Handover, Result};
use borsh::BorshDeserialize;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use stepwise_trust::{Basis, Term};
use stepwise_types::{Block, Height, api::MAX_RECOVERY_BYTES};

/// The most peers that are asked for handovers at once. One honest one is enough.
const ASKED_PEERS: usize = 16;

/// How long the others have, once one peer has answered.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(1);

pub(super) const UNRELATED: &str = "its handovers do not follow from the known validators";

/// Signed recoveries that a peer has taken, and that it shows no sealed block of.
pub struct Proposal {
    peer: Peer,
    /// Oldest first. They follow the known terms.
    pub handovers: Vec<Handover>,
}

impl Peers {
    /// Asks several peers for later terms than those known. Checking a seal asks only its sender, and only if
    /// it fails. This also finds a change that one peer hides.
    pub async fn learn_terms(&self) -> Result<()> {
        self.proposals().await.map(drop)
    }

    /// The same, and gives the recoveries that it did not learn, since no block has followed them.
    pub async fn proposals(&self) -> Result<Vec<Proposal>> {
        let asked = self.ranked(self.everyone()).into_iter().filter(|&peer| self.is_reachable(peer));
        let ask = |peer| async move { (peer, self.learn_from(peer, None).await) };
        let mut answers = FuturesUnordered::from_iter(asked.take(ASKED_PEERS).map(ask));
        let (mut patience, mut proposals) = (self.large_patience(), Vec::new());
        while let Some(Some((peer, learnt))) = self.host().timeout(patience, answers.next()).await {
            match learnt {
                Ok(handovers) => {
                    patience = STRAGGLER_PATIENCE;
                    proposals.extend((!handovers.is_empty()).then_some(Proposal { peer, handovers }));
                }
                Err(Miss::Final(error)) => return Err(error),
                Err(_) => drop(self.judge(peer, &learnt)),
            }
        }
        Ok(proposals)
    }

    /// The last term before this node's recoveries that have sealed nothing, if a quorum of validators has gone on without
    /// those and holds blocks above `limit`. More than f of them are honest, and never take a recovery that leaves out
    /// such a block. `last` is the node's own last sealed block.
    pub async fn term_that_went_on(&self, last: Option<Sealed>, limit: Height) -> Option<Term> {
        let earlier = self.blocking(move |peers| peers.epochs().without_proposals(last.as_ref())).await;
        if earlier.term() == self.epochs().term() {
            return None;
        }
        let validators = self.everyone().into_iter().filter(|&peer| self.is_witness(peer));
        let answers = join_all(validators.map(|peer| self.has_gone_on(peer, &earlier, limit))).await;
        let count = answers.into_iter().filter(|has_gone_on| *has_gone_on).count();
        (count >= earlier.latest().committee.quorum()).then(|| earlier.term())
    }

    async fn has_gone_on(&self, peer: Peer, earlier: &Epochs, limit: Height) -> bool {
        let Sealed { header, seal } = match self.ask(peer, Request::Tip).await {
            Ok(Response::Tip(Some(tip))) if tip.header.height > limit => *tip,
            _ => return false,
        };
        let (Term { epoch, recoveries }, earlier) = (earlier.term(), earlier.clone());
        let Ok(Response::Handovers(theirs)) = self.ask(peer, Request::Handovers { epoch, recoveries }).await
        else {
            return false;
        };
        self.blocking(move |peers| {
            let leads_there =
                |known: Epochs| known.extended(&theirs).is_ok_and(|it| it.verify(&header, &seal));
            leads_there(earlier) && !leads_there(peers.epochs())
        })
        .await
    }

    /// The basis of a proposal's last recovery. The caller checks it.
    pub async fn basis(&self, proposal: &Proposal) -> Result<Basis> {
        self.part_of(proposal, ProposalPart::Basis, 0).await
    }

    /// The blocks that it keeps. The caller checks them.
    pub async fn kept_blocks(&self, proposal: &Proposal) -> Result<Vec<Arc<Block>>> {
        let blocks: Vec<Block> = self.part_of(proposal, ProposalPart::Blocks, MAX_RECOVERY_BYTES / 2).await?;
        Ok(blocks.into_iter().map(Arc::new).collect())
    }

    /// It takes one piece, and as many more as `more_bytes` fill.
    async fn part_of<T: BorshDeserialize + Send + 'static>(
        &self,
        &Proposal { peer, .. }: &Proposal,
        part: ProposalPart,
        more_bytes: usize,
    ) -> Result<T> {
        let fetch = async {
            let request = |index| Request::Proposal(part, index);
            let bytes = self.pieces(peer, request, 0, more_bytes, self.large_patience()).await?;
            let decoded = self.blocking(move |_| borsh::from_slice(&bytes).ok()).await;
            decoded.ok_or(Miss::Failed("its copy of the recovery is damaged".to_owned()))
        };
        let fetched = fetch.await;
        let reason = self.judge(peer, &fetched);
        fetched.map_err(|_| Error::Retry(reason))
    }

    /// Learns a peer's terms, as far as the block that it has `shown`, or else its tip, settles them. It gives the rest.
    async fn learn_from(&self, peer: Peer, mut shown: Option<Sealed>) -> Attempt<Vec<Handover>> {
        loop {
            let known @ Term { epoch, recoveries } = self.epochs().term();
            let request = Request::Handovers { epoch, recoveries };
            let mut handovers = match self.ask(peer, request).await? {
                Response::Handovers(handovers) if handovers.is_empty() => return Ok(handovers),
                Response::Handovers(handovers) => handovers,
                other => return Err(Miss::of(other, 0)),
            };
            self.check_shares_loss(peer, Height::MAX).await?;
            self.check_is_no_older(peer).await?;
            self.confirm_terms_of(peer, self.epochs(), &handovers).await?;
            if shown.is_none()
                && handovers.iter().any(|handover| handover.recovery().is_some())
                && let Ok(Response::Tip(tip)) = self.ask(peer, Request::Tip).await
            {
                shown = tip.map(|tip| *tip);
            }
            let evidence = shown.clone();
            let learn = move |peers: &Self| {
                let settled = peers.epochs().settled(&handovers, evidence.as_ref())?.len();
                peers.learn(&handovers[..settled])?;
                Ok(handovers.split_off(settled))
            };
            match self.blocking(learn).await {
                Ok(_) if self.epochs().term() > known => {}
                Ok(proposed) if !proposed.is_empty() => return Ok(proposed),
                Ok(_) | Err(Error::Refused(_)) => {
                    return Err(Miss::False(UNRELATED));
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
        let (blocks, known) = (Arc::new(blocks), self.epochs().term());
        let check = || {
            let blocks = blocks.clone();
            self.blocking(move |peers| {
                let epochs = peers.epochs();
                blocks.iter().all(|sealed| epochs.verify(&sealed.header, &sealed.seal))
            })
        };
        self.check_shares_loss(peer, blocks.last().map_or(0, |sealed| sealed.header.height)).await?;
        if check().await {
            return Ok(());
        }
        if let Err(miss @ (Miss::Final(_) | Miss::Behind)) =
            self.learn_from(peer, blocks.last().cloned()).await
        {
            return Err(miss);
        }
        if self.epochs().term() > known && check().await { Ok(()) } else { Err(Miss::False(lie)) }
    }
}
