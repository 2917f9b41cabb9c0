//! Removes consensus storage that is damaged, or that keeps making the library panic, and answers roll calls meanwhile.

use super::Testifier;
use crate::{
    chain::Chain,
    clock::Clock,
    env::Env,
    life::{Event, Life},
};
use std::{convert::Infallible, sync::Arc, time::Duration};
use stepwise_chain::{Data, Epochs, Error, Result, Storage};
use stepwise_consensus::{Absentee, Discard, Network, Wait};
use stepwise_lifecycle::{FailedRuns, Suspect};
use tokio::sync::watch;

/// The time that peers have to show that their consensus works.
const INQUIRY: Duration = Duration::from_secs(2);

/// How far it is with finding validators whose consensus works, and who hold every recent block.
#[derive(Clone, Copy, PartialEq)]
enum Keepers {
    Unsought,
    Sought,
    Found,
}

/// What a validator does before it joins consensus, if its vote record is damaged or consensus has ended its last runs.
pub struct Cure {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub clock: Arc<Clock>,
    pub testifier: Arc<Testifier>,
}

impl Cure {
    /// Discards nothing until the chain has moved without this validator, or enough others keep its blocks. The panics
    /// may have a cause that all validators share, and the chain could never restart if all of them discarded.
    pub async fn cure(&self, network: &Network, data: &Data, failed_runs: u32) -> Result<()> {
        let mut failed_runs = FailedRuns(failed_runs);
        // After so many runs, it may be the very reading of the record that panics.
        let reads_record = failed_runs.suspect() != Some(Suspect::Everything);
        if reads_record && self.finds_damage(network).await {
            failed_runs = FailedRuns::DAMAGED_RECORD;
        }
        self.testifier.set_keeps_failing(failed_runs.recovery_wait().is_some());
        let what = match failed_runs.suspect() {
            None => return Ok(()),
            Some(Suspect::Blocks) => Discard::Blocks,
            Some(Suspect::Everything) => Discard::Everything,
        };
        let keepers = watch::Sender::new(Keepers::Unsought);
        let may_discard = tokio::select! {
            biased;
            never = self.attend(network, data, reads_record, &keepers) => match never {},
            () = self.see_new_blocks(data) => true,
            may_discard = self.is_replaceable_in_stall(network, data, what, failed_runs, &keepers) => may_discard,
        };
        self.testifier.set_recorded(None);
        if may_discard {
            tracing::warn!(?what, "discarding consensus storage");
            network.discard(what).await.map_err(|error| Error::Fault(error.to_string()))?;
        }
        self.life.tell(Event::Waits(None));
        Ok(())
    }

    /// Whether the vote record is damaged. The node then says so.
    async fn finds_damage(&self, network: &Network) -> bool {
        let Some(damage) = network.record_damage().await else { return false };
        tracing::warn!(damage, "{}", Wait::Damaged);
        self.life.tell(Event::Waits(Some(Wait::Damaged)));
        true
    }

    /// Waits until the chain has stalled, and says whether it can then do without `what` this validator would discard.
    async fn is_replaceable_in_stall(
        &self,
        network: &Network,
        data: &Data,
        what: Discard,
        failed_runs: FailedRuns,
        keepers: &watch::Sender<Keepers>,
    ) -> bool {
        while !self.life.status().is_stale(self.env.host.elapsed()) {
            self.env.host.sleep(self.env.tick()).await;
        }
        // Without a mark, only its vote record can bring it back to a stalled chain.
        let is_replaceable = async {
            keepers.send_replace(Keepers::Sought);
            drop(keepers.subscribe().wait_for(|it| *it == Keepers::Found).await);
            while what == Discard::Everything && !network.has_mark() {
                self.env.host.sleep(self.env.tick()).await;
            }
        };
        let give_up = async {
            self.env.host.sleep(INQUIRY).await;
            tracing::warn!("keeping consensus storage, since the chain does not move without this validator");
            let Some(wait) = failed_runs.recovery_wait() else { return false };
            self.await_recovery(network, data, wait).await
        };
        tokio::select! {
            biased;
            () = is_replaceable => true,
            is_spent = give_up => is_spent,
        }
    }

    /// Answers the others' roll calls, since their words wait for that, and looks for `keepers` once they are sought.
    async fn attend(
        &self,
        network: &Network,
        data: &Data,
        reads_record: bool,
        keepers: &watch::Sender<Keepers>,
    ) -> Infallible {
        let committee = || data.epochs().latest().committee.clone();
        loop {
            let mut absentee = network.excuse(&committee(), reads_record).await;
            while committee().id() == absentee.committee().id() {
                data.reached().iter().for_each(|sealed| absentee.holds(&sealed.header, &sealed.seal));
                absentee.answer();
                if *keepers.borrow() == Keepers::Sought && absentee.has_keepers() {
                    keepers.send_replace(Keepers::Found);
                }
                self.env.host.sleep(self.life.retry_pause()).await;
            }
        }
    }

    /// Answers roll calls for as long as a full disk keeps the data shut. It writes nothing, so the journal stays shut too.
    pub async fn attend_while_full(&self, network: &Network) -> Infallible {
        let is_shut = || self.life.status().is_obstructed() && self.chain.data().is_none();
        let mut absentee = None;
        loop {
            if is_shut() && absentee.is_none() {
                absentee = self.excuse_from_disk(network).await;
            }
            absentee.iter_mut().filter(|_| is_shut()).for_each(Absentee::answer);
            if self.chain.data().is_some() {
                return std::future::pending().await;
            }
            self.env.host.sleep(self.life.retry_pause()).await;
        }
    }

    async fn excuse_from_disk(&self, network: &Network) -> Option<Absentee> {
        let first = Epochs::starting(&self.env.genesis, network.committee().clone());
        let read = move |storage: &Storage| {
            Some((first.extended(&storage.disks.handovers().ok()?).ok()?, storage.disks.reached().ok()?))
        };
        let (epochs, reached) = self.env.on_disk(read).await?;
        let mut absentee = network.excuse(&epochs.latest().committee, false).await;
        reached.iter().for_each(|sealed| absentee.holds(&sealed.header, &sealed.seal));
        Some(absentee)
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
    /// A damaged record is not tried again, so it waits for as long as it takes, and says that the record can go.
    async fn await_recovery(&self, network: &Network, data: &Data, wait: Duration) -> bool {
        let tenure = || {
            let height = self.life.height();
            data.epochs().after(height).clone()
        };
        let committee = tenure().committee.clone();
        let Some(votes) = network.recorded_votes(&committee).await else { return false };
        self.testifier.set_recorded(Some(votes));
        let new_term = async {
            while tenure().committee.term() == committee.term() {
                self.env.host.sleep(self.env.tick()).await;
            }
        };
        if self.finds_damage(network).await {
            new_term.await;
            return true;
        }
        tracing::warn!(
            "consensus keeps failing, and the chain does not move. It waits {} s for a recovery, and then tries \
             again: see docs/operate/disaster-recovery.md",
            wait.as_secs()
        );
        self.env.host.timeout(wait, new_term).await;
        false
    }
}
