//! A node's part in recovering a stopped chain: it testifies, and then takes the operators' word.

use crate::{Node, Refused, Unavailable};
use std::sync::Arc;
use stepwise_chain::{Error, Handover, Tenure};
use stepwise_consensus::{RecoveryFile, SignedRecovery, Testimony, Voter, Wait};
use stepwise_types::{Block, Hash, Height, encode};

/// The file in a home that holds the blocks which the latest recovery keeps.
const FILE: &str = "kept-blocks";

impl Node {
    /// What this node knows of the end of the chain. It answers once it has a state, and a validator once it has
    /// read its consensus storage or halted.
    pub async fn testify(&self) -> Result<Testimony, Unavailable> {
        let (data, _) = self.opened.get().ok_or(Unavailable::Syncing)?;
        let (voter, has_no_seat) = {
            let condition = self.condition.lock();
            (condition.voter.clone(), condition.wait == Some(Wait::NoSeat))
        };
        let is_unread = self.identity.is_some() && voter.is_none() && !has_no_seat;
        if is_unread && !matches!(self.serving(), Err(Unavailable::Halted(_))) {
            return Err(Unavailable::Syncing);
        }
        let may_know_more = is_unread || voter.as_ref().is_some_and(Voter::has_later_certificate);
        let votes = match voter.filter(|_| !self.is_halted()) {
            Some(voter) => Some(voter.votes().await),
            None => None,
        };
        let state = self.condition.lock().state.clone().ok_or(Unavailable::Syncing)?;
        let (epochs, last) = (data.epochs(), state.header().clone());
        let Tenure { committee, epoch, .. } = &**epochs.after(last.height);
        let later =
            votes.iter().flat_map(|votes| &votes.blocks).filter(|block| block.header.height > last.height);
        Ok(Testimony {
            chain_id: self.chain_id,
            identity: self.identity.filter(|identity| committee.has(identity)),
            epoch: epoch.number,
            recoveries: committee.term().recoveries,
            validators: committee.members().len(),
            operators: epoch.operators.clone(),
            is_stopped: matches!(
                self.serving(),
                Err(Unavailable::Stale
                    | Unavailable::Waiting(
                        Wait::LostRecords(_) | Wait::Silent(_) | Wait::Doubtful(_) | Wait::SecondHomes(_)
                    ))
            ),
            known_height: self.known_height().max(last.height),
            may_know_more,
            is_intact: votes
                .as_ref()
                .is_some_and(|it| it.is_intact && (it.is_whole || it.view <= it.final_view)),
            view: votes.as_ref().map_or(0, |votes| votes.view),
            blocks: later.map(|block| Block::clone(block)).collect(),
            last,
        })
    }

    /// The highest height that peers or this node's consensus storage have shown to be final.
    fn known_height(&self) -> Height {
        let (heard, voter) = {
            let condition = self.condition.lock();
            (condition.network_height, condition.voter.clone())
        };
        heard.max(voter.as_ref().map_or(0, Voter::known_height))
    }

    /// Refuses a recovery that the operators have not signed for this chain. It needs none of the blocks.
    pub async fn check_recovery(&self, signed: SignedRecovery) -> Result<(), Refused> {
        self.blocking(move |node| {
            let (data, _) = node.opened.get().ok_or(Unavailable::Syncing)?;
            let next = data.epochs().extended([&Handover::Recovery(signed.clone())]);
            let next = next.map_err(|error| Refused::Rejected(error.to_string()))?;
            // One that names a past term is not checked there, so it must be one that this node has taken.
            let is_signed =
                next.handovers().filter_map(Handover::recovery).any(|it| it.recovery == signed.recovery);
            is_signed
                .then_some(())
                .ok_or_else(|| Refused::Rejected("the recovery names a past term".to_owned()))
        })
        .await
    }

    /// Ends the present term as the operators have signed, unless this node knows of a later final block.
    pub async fn recover(&self, file: RecoveryFile) -> Result<(), Refused> {
        self.blocking(move |node| {
            let (data, _) = node.opened.get().ok_or(Unavailable::Syncing)?;
            let RecoveryFile { signed, blocks, .. } = file;
            let (recovery, known) = (signed.recovery.clone(), node.known_height());
            let epochs = data.epochs();
            let next = epochs.extended([&Handover::Recovery(signed.clone())]);
            let next = next.map_err(|error| Refused::Rejected(error.to_string()))?;
            let end = recovery.last.height + recovery.kept.len() as u64;
            if next.term() > epochs.term() && known > end {
                return Err(Refused::Rejected(format!(
                    "block {known} is final, and the recovery ends at {end}"
                )));
            }
            let is_named = |(block, hash): (&Block, &Hash)| {
                block.header.hash() == *hash && block.body.hash() == block.header.body_hash
            };
            if blocks.len() != recovery.kept.len() || !blocks.iter().zip(&recovery.kept).all(is_named) {
                return Err(Refused::Rejected("the blocks are not those that the recovery keeps".to_owned()));
            }
            if next
                .latest()
                .handover
                .as_ref()
                .and_then(Handover::recovery)
                .is_some_and(|it| it.recovery == recovery)
            {
                node.storage
                    .home
                    .replace(FILE, &encode(&blocks))
                    .map_err(|error| node.fault(Error::from(error)))?;
            }
            match data.adopt(signed) {
                Err(Error::Refused(reason)) => Err(Refused::Rejected(reason)),
                adopted => Ok(adopted.map_err(|error| node.fault(error))?),
            }
        })
        .await
    }

    /// The hashes with which a term must begin, each with its block if this node was given that.
    pub(super) fn kept_blocks(&self, tenure: &Tenure) -> Vec<(Hash, Option<Arc<Block>>)> {
        let Some(signed) = tenure.handover.as_ref().and_then(Handover::recovery) else { return Vec::new() };
        let file = self.storage.home.read(FILE).ok();
        let blocks: Vec<Block> = file.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default();
        let block =
            |hash: &Hash| blocks.iter().find(|block| block.header.hash() == *hash).cloned().map(Arc::new);
        signed.recovery.kept.iter().map(|hash| (*hash, block(hash))).collect()
    }
}
