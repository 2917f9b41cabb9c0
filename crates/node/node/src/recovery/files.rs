//! The files in a home that carry a recovery through a crash.

use crate::env::Env;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io::ErrorKind, sync::Arc};
use stepwise_chain::{Data, Epochs, Error, Handover, ProposalPart, Response, Result, Tenure};
use stepwise_consensus::{Network, Term};
use stepwise_trust::{Basis, Recovery};
use stepwise_types::{Block, Hash, Height, encode};

/// The files in a home that hold the latest recovery's blocks, and its basis.
const BLOCKS: &str = "kept-blocks";
const BASIS: &str = "recovery-basis";

/// The file in a home that names the last recovery which the validator took while its mark rested on an unchecked word.
const TAKEN_ON_WORD: &str = "recovery-on-word";

/// The file in a home that names a recovery and the last term which it kept, until the votes of the later ones are gone.
const GIVEN_UP_AFTER: &str = "given-up-after";

/// Reads and writes those files.
pub struct RecoveryFiles {
    pub env: Arc<Env>,
}

impl RecoveryFiles {
    /// Stores what the term after a recovery needs.
    pub fn keep(&self, basis: &Basis, blocks: &[Arc<Block>]) -> Result<()> {
        self.env.storage.home.replace(BLOCKS, &encode(&Vec::from_iter(blocks.iter().map(Arc::as_ref))))?;
        Ok(self.env.storage.home.replace(BASIS, &encode(basis))?)
    }

    /// Notes that only this recovery ends the wait of the validator's word.
    pub fn note_taken_on_word(&self, recovery: &Recovery) -> Result<()> {
        Ok(self.env.storage.home.replace(TAKEN_ON_WORD, &recovery.hash().0)?)
    }

    /// Whether it may have noted that of the recovery which begins a term.
    pub fn was_taken_on_word(&self, tenure: &Tenure) -> bool {
        match self.env.storage.home.read(TAKEN_ON_WORD) {
            Ok(noted) => tenure.recovery().is_some_and(|recovery| noted == recovery.hash().0),
            Err(error) => error.kind() != ErrorKind::NotFound,
        }
    }

    /// Notes that a recovery gives up the terms after `kept`, for [`Self::forget_given_up_votes`].
    pub fn note_given_up(&self, kept: Term, recovery: Hash) -> Result<()> {
        self.write_note(GIVEN_UP_AFTER, kept, recovery)
    }

    /// The basis of the recovery that begins a term, if this node took that as a proposal.
    pub fn basis(&self, tenure: &Tenure) -> Option<Basis> {
        let recovery = tenure.recovery()?;
        let basis: Basis = borsh::from_slice(&self.env.storage.home.read(BASIS).ok()?).ok()?;
        (basis.missing(recovery, &tenure.epoch.operators) == 0).then_some(basis)
    }

    /// The hashes with which a term must begin, each with its block if this node was given that.
    pub fn kept_blocks(&self, tenure: &Tenure) -> Vec<(Hash, Option<Arc<Block>>)> {
        let Some(recovery) = tenure.recovery() else { return Vec::new() };
        let file = self.env.storage.home.read(BLOCKS).ok();
        let blocks: Vec<Block> = file.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default();
        let intact = blocks.into_iter().filter(|block| block.body.hash() == block.header.body_hash);
        let blocks = Vec::from_iter(intact.map(Arc::new));
        let block = |hash: &Hash| blocks.iter().find(|block| block.header.hash() == *hash).cloned();
        recovery.kept.iter().map(|hash| (*hash, block(hash))).collect()
    }

    /// The height up to which the latest recovery keeps or gives up blocks, if one began the term and that is known.
    pub fn given_up_through(&self, data: &Data) -> Option<Height> {
        let latest = data.epochs().latest().clone();
        let recovery = latest.recovery()?;
        let known = if recovery.may_lose_payments { self.basis(&latest)?.known_height } else { 0 };
        Some(recovery.end().max(known))
    }

    /// Gives a peer a piece of the latest recovery's blocks, or of its basis.
    pub fn proposal_piece(&self, part: ProposalPart, index: u32) -> Response {
        let file = self.env.storage.home.open_read_only(match part {
            ProposalPart::Basis => BASIS,
            ProposalPart::Blocks => BLOCKS,
        });
        file.and_then(|file| Response::piece_of(&*file, index)).unwrap_or(Response::Unavailable)
    }

    /// Removes the votes of the terms that a recovery has given up, if that is still to do. The note is written first, so
    /// after a crash it may name a recovery that was never taken.
    pub async fn forget_given_up_votes(&self, network: &Network, epochs: Epochs) -> Result<()> {
        let forget = async |term, recovery: Hash| {
            if !epochs.handovers().filter_map(Handover::recovery).any(|it| it.recovery.hash() == recovery) {
                return Ok(());
            }
            network.forget_after(term).await.map_err(|error| Error::Fault(error.to_string()))
        };
        self.settle_note(GIVEN_UP_AFTER, forget).await
    }

    /// Notes a term and its `cause` in a file of the home, for work that a crash must not leave half done.
    pub fn write_note(
        &self,
        file: &str,
        Term { epoch, recoveries }: Term,
        cause: impl BorshSerialize,
    ) -> Result<()> {
        Ok(self.env.storage.home.replace(file, &encode(&(epoch, recoveries, cause)))?)
    }

    /// Does that work if the file is there, and then removes the file.
    pub async fn settle_note<T: BorshDeserialize>(
        &self,
        file: &'static str,
        work: impl AsyncFnOnce(Term, T) -> Result<()>,
    ) -> Result<()> {
        let bytes = match self.env.storage.home.read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        if let Ok((epoch, recoveries, cause)) = borsh::from_slice(&bytes) {
            work(Term { epoch, recoveries }, cause).await?;
        }
        Ok(self
            .env
            .on_disk(move |storage| storage.home.remove(file).and_then(|()| storage.home.sync()))
            .await?)
    }
}
