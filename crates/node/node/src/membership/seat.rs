//! Keeps a validator in the term that its state has reached, and says what consensus reports.

use crate::{
    clock::Clock,
    driver::Driver,
    env::Env,
    health::Unavailable,
    life::{Event, Life},
    pool::Pool,
    recovery::{RecoveryFiles, Testifier},
    voting::{Part, Voting},
};
use std::{convert::Infallible, sync::Arc, time::Duration};
use stepwise_chain::{Data, Error, Handover, History, Result, Sealed, Tenure};
use stepwise_consensus::{Committee, Network, SealedRun, Seat, StartingPoint, Status, Voter, Wait};
use stepwise_engine::State;
use stepwise_types::Height;
use tokio::sync::{Mutex, watch};

/// The least time between two lines about whom the validator waits for.
const LOG_PAUSE: Duration = Duration::from_secs(2);

/// The block times after a start in which an operator's word waits for seals. A follower shows its block once in each,
/// and the node that is shown it passes it on in the next.
const HEARING_BLOCKS: u32 = 3;

/// The least time for that. A follower's last request may have gone to a silent machine, and must first time out.
const LEAST_HEARING: Duration = Duration::from_secs(8);

/// Joins each term, and passes on what the validator's voter reports.
pub struct Seating {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub clock: Arc<Clock>,
    pub pool: Arc<Pool>,
    pub driver: Arc<Driver>,
    pub files: Arc<RecoveryFiles>,
    pub testifier: Arc<Testifier>,
}

impl Seating {
    /// Joins each term as soon as the state has reached it, and lets the validator sign once the node has
    /// caught up. `is_seated` says whether blocks come through consensus.
    pub async fn vote(
        &self,
        network: &Network,
        data: &Data,
        is_seated: &watch::Sender<bool>,
    ) -> Result<Infallible> {
        let (mut heights, mut joined) = (self.life.heights(), None);
        // With whether an informed quorum showed it.
        let mut first_tip: Option<(Height, bool)> = None;
        let mut logged = (None, self.env.host.elapsed());
        // The height, and since when the node has been at it.
        let mut idle = (None, self.env.host.elapsed());
        let heard_at = self.env.host.elapsed() + LEAST_HEARING.max(HEARING_BLOCKS * self.env.block_time());
        let mut defers_word = false;
        // Whether consensus has a new starting block. It delivers no later one until it holds that, and would ask its peers.
        let (mut owes_block, handing_in) = (false, Arc::default());
        loop {
            let unavailable = self.life.serving().err();
            if unavailable.is_none() {
                self.voting.claims.forget();
            }
            let may_lack_block = self.env.host.elapsed() < heard_at
                || unavailable == Some(Unavailable::Disputed)
                || self.voting.claims.refusal().is_some();
            if std::mem::replace(&mut defers_word, may_lack_block) != defers_word {
                network.defer_word(defers_word);
            }
            let height = self.life.state().map(|state| state.height());
            let tenure = height.map(|height| data.epochs().after(height).clone());
            // Another branch uses the same numbers.
            let is_new = |it: &Committee| joined.is_none_or(|(term, id)| it.term() >= term && it.id() != id);
            if let Some(tenure) = tenure.filter(|tenure| is_new(&tenure.committee)) {
                (joined, first_tip) = (Some((tenure.committee.term(), tenure.committee.id())), None);
                self.join(network, data, &tenure).await?;
                owes_block = true;
            }
            let seated = self.voting.voter().map(|voter| (voter.status(), voter));
            // Consensus may be held up for as long as a witness does not answer.
            let gets_blocks =
                seated.as_ref().is_some_and(|(it, _)| !matches!(it.wait, Some(Wait::Witness(_))));
            is_seated.send_if_modified(|was| std::mem::replace(was, gets_blocks) != *was);
            if let Some((status, voter)) = seated {
                if let Some(wait @ (Wait::Superseded | Wait::MarkLost)) = status.wait {
                    return Err(Error::Fault(wait.to_string()));
                }
                if first_tip.is_none_or(|(_, was_current)| !was_current && status.is_current) {
                    first_tip = status.tip.map(|tip| (tip, status.is_current));
                }
                owes_block |= self.heed(&voter, status, first_tip.map(|(tip, _)| tip), data);
                let is_stuck =
                    height == idle.0 && self.env.host.elapsed() >= idle.1 + 2 * self.env.block_time();
                if is_stuck || height != idle.0 {
                    idle = (height, self.env.host.elapsed());
                }
                if let Some(height) = height.filter(|_| is_stuck) {
                    hand_in_seals(&voter, data, height);
                }
                if is_stuck || owes_block {
                    owes_block = !self.hand_in_block(voter, data, &handing_in);
                }
            }
            // A wait that is over within a moment is part of any start.
            let wait = self.life.status().wait().cloned().or(self.voting.abstention());
            if wait != logged.0 && self.env.host.elapsed() >= logged.1 + LOG_PAUSE {
                wait.iter().for_each(|wait| tracing::warn!("{}", wait.naming(&self.env.names)));
                logged = (wait, self.env.host.elapsed());
            }
            self.env.host.timeout(self.env.tick(), heights.changed()).await;
        }
    }

    /// Peers keep one connection for each key, so a home whose branch was given up must leave that to its successor.
    pub async fn hang_up_once_abandoned(&self, network: &Network) -> Infallible {
        self.life.halted().await;
        while !self.life.status().halt().is_some_and(|halt| halt.is_given_up()) {
            self.env.host.sleep(self.env.tick()).await;
        }
        network.connect(&Default::default()).expect("no peer is malformed");
        std::future::pending().await
    }

    async fn join(&self, network: &Network, data: &Data, tenure: &Tenure) -> Result<()> {
        let (committee, epoch) = (&tenure.committee, tenure.epoch.number);
        // The wait ends with the old term, and the new one has yet to show how far the chain got.
        if self.life.status().wait().is_some() {
            self.life.tell(Event::Unseated);
        }
        self.voting.rereads_record();
        self.files.forget_given_up_votes(network, data.epochs()).await?;
        if tenure.recovery().is_some() {
            self.voting.forget_voters();
        }
        self.pool.empty_after_loss(&data.epochs());
        let has_seat = self.env.identity.is_some_and(|identity| committee.has(&identity));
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
        self.voting.joins(committee);
        let voter = if has_seat {
            let app = self.driver.in_epoch(epoch);
            let (last_height, env, heads) = (app.clone(), app.env.clone(), app.heads.clone());
            let seat = Seat {
                committee: committee.clone(),
                start: start(data, tenure)?,
                last_height: Arc::new(move || last_height.last_height()),
                params: Arc::new(move || heads.patient_params(&env)),
                kept: self.files.kept_blocks(tenure),
                is_named: self.testifier.is_named(tenure),
            };
            network.vote(Arc::new(app), seat).await.map_err(|error| Error::Fault(error.to_string()))?
        } else {
            network.leave();
            network.follow(committee);
            None
        };
        let idle = if has_seat { Part::LaterRecord } else { Part::None };
        self.voting.joined(voter.clone().map_or(idle, Part::Voter));
        if voter.is_none() {
            self.life.tell(Event::Unseated);
            self.life.tell(Event::Waits((!has_seat).then_some(Wait::NoSeat)));
            self.life.wake();
        }
        Ok(())
    }

    /// Lets consensus go on from a block that only the history has. `turn` is held meanwhile, and it says whether it got that.
    fn hand_in_block(&self, voter: Voter, data: &Data, turn: &Arc<Mutex<()>>) -> bool {
        let Ok(turn) = turn.clone().try_lock_owned() else { return false };
        let Some(Sealed { header, seal }) = data.sealed() else { return true };
        let (host, history, last) = (self.env.host.clone(), data.history(), header.height);
        self.env.host.spawn("last block", async move {
            voter
                .restore(&header, &seal, |base| host.blocking(move || sealed_run(&history, base, last)))
                .await;
            drop(turn);
        });
        true
    }

    /// Says whether it has moved the block from which consensus starts.
    fn heed(&self, voter: &Voter, status: Status, first_tip: Option<Height>, data: &Data) -> bool {
        self.life.tell(Event::HeardFinal(status.tip.unwrap_or(0)));
        let (wait, is_current) = (status.wait.clone().filter(|_| !status.only_abstains), status.is_current);
        let lacks_witness = matches!(status.wait, Some(Wait::Witness(_)));
        self.voting.reported(status);
        self.life.tell(Event::Waits(wait));
        let (status, state) = self.life.snapshot();
        let is_level = status.is_caught_up() && first_tip.is_some_and(|tip| status.height() >= tip);
        if is_level {
            self.life.tell(Event::Rejoined);
        }
        let end = state.zip(self.voting.committee()).map(|(state, committee)| end_of(&committee, &state));
        let has_fetched = self.voting.take_fetched();
        if has_fetched && let Some(Sealed { header, seal }) = data.sealed() {
            // Consensus enters no view while it waits for the witness, but clients' transactions must find the leader.
            if lacks_witness
                && let Some(view) = self.voting.committee().and_then(|it| it.sealed_view(&header, &seal))
            {
                self.voting.entered(view + 1);
            }
            voter.raise_floor(header, seal);
        }
        // A node that is fetching a state cannot say that a change is off.
        if let Some(end) = end {
            voter.expect_end(end);
        }
        if is_level && is_current {
            voter.caught_up();
        }
        has_fetched
    }
}

/// Gives consensus a seal that was shown, and the one in the next handover. Their blocks may be in no validator's history,
/// and nobody who knows that a block is final votes for it again.
fn hand_in_seals(voter: &Voter, data: &Data, height: Height) {
    if let Ok(Some(shown)) = data.dispute() {
        voter.deliver_if_voted_for(&shown.sealed.header, &shown.sealed.seal);
    }
    let epochs = data.epochs();
    if let Some(Handover::Epoch { last, .. }) = epochs.handovers().find(|it| it.last().height > height) {
        voter.deliver_if_voted_for(&last.header, &last.seal);
    }
}

/// The sealed block at `last`, and those before it that have no seal, in a term that follows `base`.
fn sealed_run(history: &History, base: Height, last: Height) -> Option<SealedRun> {
    let mut blocks = Vec::new();
    for height in (base..last).rev() {
        blocks.insert(0, history.block(height + 1).ok()??);
        let before = history.header_and_seal(height).ok()??;
        if before.1.is_some() || height == base {
            return Some(SealedRun { before, blocks });
        }
    }
    None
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
