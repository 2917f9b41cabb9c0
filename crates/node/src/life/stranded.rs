//! Brings back a validator that took a recovery which the others went on without.
//!
//! It has given up its votes in their term, so it returns as after a lost disk. Its storage can be removed only while
//! consensus is not running, so one run writes down the term to return to, and the next one returns.

use crate::Node;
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
        let Some(Term { epoch, recoveries }) = peers.term_that_went_on(data.sealed(), limit).await else {
            return Ok(());
        };
        // A vote to finalize shows that a quorum did take the recovery.
        if voter.votes().await.view > 0 {
            return Ok(());
        }
        self.blocking(move |node| node.storage.home.replace(FILE, &encode(&(epoch, recoveries)))).await?;
        Err(Error::Fault(
            "it took a recovery that the others went on without, and starts again in their term".into(),
        ))
    }

    /// Returns to the term that the last run wrote down, if it did.
    pub(super) async fn return_if_stranded(&self, network: &Network, data: &Data) -> Result<()> {
        let bytes = match self.storage.home.read(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes?,
        };
        if let Ok((epoch, recoveries)) = borsh::from_slice(&bytes) {
            network.discard(Discard::Everything).await.map_err(|error| Error::Fault(error.to_string()))?;
            let data = data.clone();
            self.blocking(move |_| data.withdraw_after(Term { epoch, recoveries })).await?;
        }
        Ok(self
            .blocking(|node| node.storage.home.remove(FILE).and_then(|()| node.storage.home.sync()))
            .await?)
    }
}
