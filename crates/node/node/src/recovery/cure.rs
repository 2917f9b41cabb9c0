//! Removes consensus storage that keeps making the library panic.

use super::Testifier;
use crate::{clock::Clock, env::Env, life::Life};
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Error, Result};
use stepwise_consensus::{Discard, Network};
use stepwise_lifecycle::{FailedRuns, Suspect};

/// The time that peers have to show that their consensus works.
const INQUIRY: Duration = Duration::from_secs(2);

/// What a validator does before it joins consensus again, after runs that consensus has ended.
pub struct Cure {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub clock: Arc<Clock>,
    pub testifier: Arc<Testifier>,
}

impl Cure {
    /// Discards nothing until the chain has moved without this validator, or enough others keep its blocks. The panics
    /// may have a cause that all validators share, and the chain could never restart if all of them discarded.
    pub async fn cure(&self, network: &Network, data: &Data, failed_runs: u32) -> Result<()> {
        let failed_runs = FailedRuns(failed_runs);
        self.testifier.set_keeps_failing(failed_runs.recovery_wait().is_some());
        let what = match failed_runs.suspect() {
            None => return Ok(()),
            Some(Suspect::Blocks) => Discard::Blocks,
            Some(Suspect::Everything) => Discard::Everything,
        };
        let may_discard = tokio::select! {
            biased;
            () = self.see_new_blocks(data) => true,
            has_keepers = self.is_replaceable_in_stall(network, data, what, failed_runs) => has_keepers,
        };
        self.testifier.set_recorded(None);
        if may_discard {
            tracing::warn!(?what, "discarding consensus storage");
            network.discard(what).await.map_err(|error| Error::Fault(error.to_string()))?;
        }
        Ok(())
    }

    /// Waits until the chain has stalled, and says whether others then hold `what` this validator would discard.
    async fn is_replaceable_in_stall(
        &self,
        network: &Network,
        data: &Data,
        what: Discard,
        failed_runs: FailedRuns,
    ) -> bool {
        while !self.life.status().is_stale(self.env.host.elapsed()) {
            self.env.host.sleep(self.env.tick()).await;
        }
        // Without a mark, only its vote record can bring it back to a stalled chain.
        let is_replaceable = async {
            self.find_keepers(network, data).await;
            while what == Discard::Everything && !network.has_mark() {
                self.env.host.sleep(self.env.tick()).await;
            }
        };
        let give_up = async {
            self.env.host.sleep(INQUIRY).await;
            tracing::warn!("keeping consensus storage, since the chain does not move without this validator");
            if let Some(wait) = failed_runs.recovery_wait() {
                self.await_recovery(network, data, wait).await;
            }
        };
        tokio::select! {
            biased;
            () = is_replaceable => true,
            () = give_up => false,
        }
    }

    /// Waits until the validators whose consensus works hold every recent block.
    async fn find_keepers(&self, network: &Network, data: &Data) {
        let committee = || data.epochs().latest().committee.clone();
        let mut inquiry = network.inquire(&committee());
        while !inquiry.has_keepers() {
            self.env.host.sleep(self.life.retry_pause()).await;
            if committee().id() != inquiry.committee().id() {
                inquiry = network.inquire(&committee());
            }
        }
    }

    /// Waits for blocks that were made after this call. Older ones can come at any time, on a stalled chain too.
    async fn see_new_blocks(&self, data: &Data) {
        let began = self.env.host.elapsed() + self.env.block_time();
        let is_new = || {
            // It has joined no term yet, so the clock still counts the founders.
            let height = self.life.height();
            self.clock.set_committee(&data.epochs().after(height).committee);
            let stamp = self.life.anchor().map_or(0, |anchor| anchor.time_ms);
            let age = Duration::from_millis(self.clock.read(stamp).now().saturating_sub(stamp));
            began.saturating_add(age) <= self.env.host.elapsed()
        };
        self.life.follow_a_while().await;
        while !is_new() {
            self.env.host.sleep(self.env.tick()).await;
        }
    }

    /// Testifies from the vote record alone, for `wait` or until a new term, which needs none of the old one's storage.
    async fn await_recovery(&self, network: &Network, data: &Data, wait: Duration) {
        let tenure = || {
            let height = self.life.height();
            data.epochs().after(height).clone()
        };
        let committee = tenure().committee.clone();
        let Some(votes) = network.recorded_votes(&committee).await else { return };
        self.testifier.set_recorded(Some(votes));
        tracing::warn!(
            "consensus keeps failing, and the chain does not move. It waits {} s for a recovery, and then tries \
             again: see docs/operate/disaster-recovery.md",
            wait.as_secs()
        );
        let new_term = async {
            while tenure().committee.term() == committee.term() {
                self.env.host.sleep(self.env.tick()).await;
            }
        };
        self.env.host.timeout(wait, new_term).await;
    }
}
