//! Brings back a validator that took a recovery which the others went on without.
//!
//! It has given up its votes in their term, so it returns as after a lost disk. Its storage can be removed only while
//! consensus is not running, so one run writes down the term to return to, and the next one returns.

use super::files::RecoveryFiles;
use crate::{chain::Chain, env::Env, voting::Voting};
use std::sync::Arc;
use stepwise_chain::{Data, Error, Peers, Result};
use stepwise_consensus::{Discard, Network};

/// The file in a home that names the term to return to.
const FILE: &str = "return-to-term";

/// Finds that a validator is stranded, and brings it back.
pub struct Stranded {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub voting: Arc<Voting>,
    pub files: Arc<RecoveryFiles>,
}

impl Stranded {
    /// Ends the run if so many validators have gone on in an earlier term that this one's can never seal a block.
    pub async fn check(&self, peers: &Peers) -> Result<()> {
        let Some(data) = self.chain.data() else { return Ok(()) };
        let (Some(voter), Some(limit)) = (self.voting.voter(), self.files.given_up_through(data)) else {
            return Ok(());
        };
        let Some(term) = peers.term_that_went_on(data.sealed(), limit).await else {
            return Ok(());
        };
        // A vote to finalize shows that a quorum did take the recovery.
        if voter.votes().await.view > 0 {
            return Ok(());
        }
        self.env.blocking(&self.files, move |files| files.write_note(FILE, term, ())).await?;
        Err(Error::Fault(
            "it took a recovery that the others went on without, and starts again in their term".into(),
        ))
    }

    /// Returns to the term that the last run wrote down, if it did.
    pub async fn return_if_noted(&self, network: &Network, data: &Data) -> Result<()> {
        let data = data.clone();
        self.files
            .settle_note(FILE, async |term, ()| {
                network
                    .discard(Discard::Everything)
                    .await
                    .map_err(|error| Error::Fault(error.to_string()))?;
                self.env.host.blocking(move || data.withdraw_after(term)).await
            })
            .await
    }
}
