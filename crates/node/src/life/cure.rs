//! Removes consensus storage that keeps making the library panic.

use crate::{Node, Unavailable};
use stepwise_chain::{Error, Result};
use stepwise_consensus::{Discard, Network};

impl Node {
    /// Discards nothing until the chain has moved without this validator. The panics may have a cause
    /// that all validators share, and the chain could never restart if all of them discarded.
    pub(super) async fn cure(&self, network: &Network, failed_runs: u32) -> Result<()> {
        let what = match failed_runs {
            0..2 => return Ok(()),
            2..4 => Discard::Blocks,
            4.. => Discard::Everything,
        };
        let stalled = async {
            while self.level().err() != Some(Unavailable::Stale) {
                self.host.sleep(self.tick()).await;
            }
        };
        tokio::select! {
            biased;
            () = self.follow_a_while() => {
                tracing::warn!(?what, "discarding consensus storage");
                network.discard(what).await.map_err(|error| Error::Fault(error.to_string()))
            }
            () = stalled => {
                tracing::warn!("keeping consensus storage, since the chain does not move without this validator");
                Ok(())
            }
        }
    }
}
