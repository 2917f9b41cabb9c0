//! Brings back a validator that took a recovery which the others went on without.
//!
//! It has given up its votes in their term, so it returns as after a lost disk. Its storage can be removed only while
//! consensus is not running, so one run writes down the term to return to, and the next one returns.

use crate::Node;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::ErrorKind;
use stepwise_chain::{Data, Error, Peers, Result};
use stepwise_consensus::{Discard, Network, Term};
use stepwise_types::encode;

/// The file in a home that names the term to return to.
const FILE: &str = "return-to-term";

impl Node {
    /// Ends the run if so many validators have gone on in an earlier term that this one's can never seal a block.
    pub(super) async fn check_not_stranded(&self, peers: &Peers) -> Result<()> {
        let Some((data, _)) = self.opened.get() else { return Ok(()) };
        let (Some(voter), Some(limit)) = (self.condition.lock().voter.clone(), self.given_up_through(data))
        else {
            return Ok(());
        };
        let Some(term) = peers.term_that_went_on(data.sealed(), limit).await else {
            return Ok(());
        };
        // A vote to finalize shows that a quorum did take the recovery.
        if voter.votes().await.view > 0 {
            return Ok(());
        }
        self.blocking(move |node| node.write_note(FILE, term, ())).await?;
        Err(Error::Fault(
            "it took a recovery that the others went on without, and starts again in their term".into(),
        ))
    }

    /// Returns to the term that the last run wrote down, if it did.
    pub(super) async fn return_if_stranded(&self, network: &Network, data: &Data) -> Result<()> {
        let data = data.clone();
        self.settle_note(FILE, async |term, ()| {
            network.discard(Discard::Everything).await.map_err(|error| Error::Fault(error.to_string()))?;
            self.blocking(move |_| data.withdraw_after(term)).await
        })
        .await
    }

    /// Notes a term and its `cause` in a file of the home, for work that a crash must not leave half done.
    pub(super) fn write_note(
        &self,
        file: &str,
        Term { epoch, recoveries }: Term,
        cause: impl BorshSerialize,
    ) -> Result<()> {
        Ok(self.storage.home.replace(file, &encode(&(epoch, recoveries, cause)))?)
    }

    /// Does that work if the file is there, and then removes the file.
    pub(super) async fn settle_note<T: BorshDeserialize>(
        &self,
        file: &'static str,
        work: impl AsyncFnOnce(Term, T) -> Result<()>,
    ) -> Result<()> {
        let bytes = match self.storage.home.read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        if let Ok((epoch, recoveries, cause)) = borsh::from_slice(&bytes) {
            work(Term { epoch, recoveries }, cause).await?;
        }
        Ok(self
            .blocking(move |node| node.storage.home.remove(file).and_then(|()| node.storage.home.sync()))
            .await?)
    }
}
