//! Keeps a validator in the term that its state has reached, and says what consensus reports.

use crate::{Node, driver::InEpoch};
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use stepwise_chain::{Data, Error, Handover, Result, Sealed, Tenure};
use stepwise_consensus::{Committee, Network, Seat, StartingPoint, Status, Voter, Wait};
use stepwise_engine::State;
use stepwise_types::Height;
use tokio::sync::watch;

/// The least time between two lines about whom the validator waits for.
const LOG_PAUSE: Duration = Duration::from_secs(2);

impl Node {
    /// Joins each term as soon as the state has reached it, and lets the validator sign once the node has
    /// caught up. `is_seated` says whether blocks come through consensus.
    pub(super) async fn vote(
        &self,
        network: &Network,
        data: &Data,
        is_seated: &watch::Sender<bool>,
    ) -> Result<Infallible> {
        let (mut heights, mut joined, mut first_tip) = (self.heights(), None, None);
        let mut logged = (None, self.host.elapsed());
        // The height, and since when the node has been at it.
        let mut idle = (None, self.host.elapsed());
        loop {
            let height = self.condition.lock().state.as_ref().map(|state| state.height());
            let tenure = height.map(|height| data.epochs().after(height).clone());
            if let Some(tenure) = tenure.filter(|tenure| Some(tenure.committee.term()) > joined) {
                (joined, first_tip) = (Some(tenure.committee.term()), None);
                let voter = self.join(network, data, &tenure).await?;
                is_seated.send_if_modified(|was| std::mem::replace(was, voter.is_some()) != *was);
            }
            let voter = self.condition.lock().voter.clone();
            if let Some(voter) = voter {
                let status = voter.status();
                first_tip = first_tip.or(status.tip);
                self.heed(&voter, status, first_tip, data);
                let is_stuck = height == idle.0 && self.host.elapsed() >= idle.1 + 2 * self.block_time();
                if is_stuck || height != idle.0 {
                    idle = (height, self.host.elapsed());
                }
                if let Some(height) = height.filter(|_| is_stuck) {
                    end_by_handover(&voter, data, height);
                }
            }
            // A wait that is over within a moment is part of any start.
            let wait = self.condition.lock().wait.clone();
            if wait != logged.0 && self.host.elapsed() >= logged.1 + LOG_PAUSE {
                wait.iter().for_each(|wait| tracing::warn!("{wait}"));
                logged = (wait, self.host.elapsed());
            }
            self.host.timeout(self.tick(), heights.changed()).await;
        }
    }

    async fn join(&self, network: &Network, data: &Data, tenure: &Tenure) -> Result<Option<Voter>> {
        let (committee, epoch) = (&tenure.committee, tenure.epoch.number);
        self.recovering.has_later_record.store(false, Ordering::SeqCst);
        self.forget_given_up_votes(network, data.epochs()).await?;
        if tenure.recovery().is_some() {
            self.condition.lock().voters.clear();
        }
        self.empty_pool_after_loss(&data.epochs());
        let has_seat = self.identity.is_some_and(|identity| committee.has(&identity));
        if tenure.handover.is_some() {
            let (validators, from) = (committee.members().len(), committee.first_height());
            tracing::info!(
                epoch,
                recoveries = committee.term().recoveries,
                from,
                validators,
                has_seat,
                "in a new term"
            );
        }
        self.clock.set_committee(committee);
        {
            let mut condition = self.condition.lock();
            condition.committee = Some(committee.clone());
            condition.view = condition.view.max(committee.chain_view(0));
        }
        let voter = if has_seat {
            let app = InEpoch { node: self.clone(), epoch };
            let last_height = app.clone();
            let seat = Seat {
                committee: committee.clone(),
                start: start(data, tenure)?,
                last_height: Arc::new(move || last_height.last_height()),
                kept: self.kept_blocks(tenure),
                is_named: self.is_named(tenure),
            };
            network.vote(Arc::new(app), seat).await.map_err(|error| Error::Fault(error.to_string()))?
        } else {
            network.leave();
            network.follow(committee);
            None
        };
        self.recovering.has_later_record.store(has_seat && voter.is_none(), Ordering::SeqCst);
        let mut condition = self.condition.lock();
        condition.voter = voter.clone();
        if voter.is_none() {
            (condition.voting, condition.dependable, condition.is_coming_back) = (false, false, true);
            (condition.peers, condition.connected, condition.voters) = Default::default();
            condition.wait = (!has_seat).then_some(Wait::NoSeat);
            // Unlocked before listeners are woken: one may lock the condition while it holds the heights' lock,
            // which would deadlock.
            drop(condition);
            self.heights.send_modify(|_| ());
        }
        Ok(voter)
    }

    fn heed(&self, voter: &Voter, status: Status, first_tip: Option<Height>, data: &Data) {
        self.hear(status.tip.unwrap_or(0));
        let mut condition = self.condition.lock();
        (condition.voting, condition.peers) = (status.signing, status.connected.len());
        (condition.connected, condition.voters) = (status.connected, status.voters);
        condition.dependable = status.dependable;
        condition.view = condition.view.max(status.view);
        let is_level =
            condition.caught_up.is_some() && first_tip.is_some_and(|tip| condition.height() >= tip);
        let has_changed = condition.wait != status.wait || condition.is_coming_back && is_level;
        condition.is_coming_back &= !is_level;
        condition.wait = status.wait;
        let seated = condition.state.as_ref().zip(condition.committee.as_ref());
        let end = seated.map(|(state, committee)| end_of(committee, state));
        let has_fetched = std::mem::take(&mut condition.has_fetched);
        drop(condition);
        if has_changed {
            self.heights.send_modify(|_| ());
        }
        if has_fetched && let Some(Sealed { header, seal }) = data.sealed() {
            voter.raise_floor(header, seal);
        }
        // A node that is fetching a state cannot say that a change is off.
        if let Some(end) = end {
            voter.expect_end(end);
        }
        if is_level {
            voter.caught_up();
        }
    }
}

/// Gives consensus the seal in the next handover. Its block may be in no history that is left, and nobody who knows of
/// the handover votes for it again.
fn end_by_handover(voter: &Voter, data: &Data, height: Height) {
    let epochs = data.epochs();
    if let Some(Handover::Epoch { last, .. }) = epochs.handovers().find(|it| it.last().height > height) {
        voter.deliver_if_voted_for(&last.header, &last.seal);
    }
}

/// The last height of the committee's epoch, if a change is pending. It is zero once the state has left that epoch.
fn end_of(committee: &Committee, state: &State) -> Option<Height> {
    if state.epoch().number > committee.term().epoch {
        return Some(0);
    }
    Some(state.system().pending_roster()?.height - 1).filter(|end| *end > state.height())
}

fn start(data: &Data, tenure: &Tenure) -> Result<StartingPoint> {
    match data.sealed().filter(|sealed| tenure.committee.verify(&sealed.header, &sealed.seal)) {
        Some(Sealed { header, seal }) => Ok(StartingPoint::Sealed(header, seal)),
        None => Ok(StartingPoint::Anchor(match tenure.handover.as_ref().map(Handover::last) {
            Some(last) => last.clone(),
            None => data.history().header(0)?.ok_or(Error::Fault("no block has a seal".into()))?,
        })),
    }
}
