//! Prepares for an authorized upgrade, protocol or block time, and tells the chain whether this validator is ready.

use super::leave::Leave;
use crate::{
    blocks::Jobs,
    chain::Chain,
    env::Env,
    life::Life,
    pool::Messages,
    priority::in_background,
    protocols::{Protocols, rosters},
    trials::{Trials, try_repair},
};
use std::{collections::BTreeSet, convert::Infallible, sync::Arc};
use stepwise_engine::{Fault, Growth, Scheduled, State};
use stepwise_trial::{
    Log,
    notice::{self, Report},
};
use stepwise_types::{Epoch, Protocol, PublicKey, SecretKey, governance::Action, quorum};

/// Finds what would keep this node from a pending change.
pub struct Preparation {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub jobs: Arc<Jobs>,
    pub protocols: Arc<Protocols>,
    pub messages: Arc<Messages>,
    pub leave: Arc<Leave>,
    pub trials: Arc<Trials>,
}

impl Preparation {
    /// Tries each authorized module once it is stored. A follower has no key, so what it finds is only advice.
    pub async fn prepare_upgrades(&self, identity: Option<&SecretKey>) -> Infallible {
        self.trials.recall().await;
        together!(self.report(identity), self.trials.run())
    }

    async fn report(&self, identity: Option<&SecretKey>) -> Infallible {
        let mut heights = self.life.heights();
        let mut tried: Option<((u64, u64), Option<String>)> = None;
        let mut growth = Growth::default();
        loop {
            // The node holds the sender, so this never fails.
            let _ = heights.changed().await;
            let state = self.life.state();
            if !state.as_ref().is_some_and(notice::has_trial) {
                self.trials.follow(None);
            }
            let Some(state) = state else { continue };
            if let (Some(identity), Some(change)) = (identity, state.system().protocols.pending())
                && !change.reports.is_ready(&identity.public())
            {
                let obstacle = self.protocol_obstacle(&state, change).await.or_else(|| self.leave.leaving());
                let report = self.messages.report(&self.env.chain_id, identity, change.sequence, obstacle);
                let _ = self.messages.admit(&state, report, true);
            }
            if let (Some(identity), Some(change)) = (identity, state.system().timing.pending())
                && !change.reports.is_ready(&identity.public())
            {
                let obstacle = self.timing_obstacle(&state, change.to.block_time_ms).await;
                let report = self.messages.report(&self.env.chain_id, identity, change.sequence, obstacle);
                let _ = self.messages.admit(&state, report, true);
            }
            if let (Some(identity), Some(change)) = (identity, state.system().capacity.pending())
                && !change.reports.is_ready(&identity.public())
            {
                let obstacle = self.capacity_obstacle(&state, identity, change.to.capacity);
                let report = self.messages.report(&self.env.chain_id, identity, change.sequence, obstacle);
                let _ = self.messages.admit(&state, report, true);
            }
            let Some(pending) = state.system().pending.clone().filter(|pending| pending.code_stored) else {
                continue;
            };
            // A repair is tried again whenever more items are parked.
            let subject = (pending.sequence, state.header().migration.parked);
            if tried.as_ref().is_none_or(|(earlier, _)| *earlier != subject) {
                let state = state.clone();
                let trial = self.env.blocking(&self.life, move |life| {
                    let trial = || match state.trial()? {
                        None => Ok((state.growth()?, try_repair(&state)?)),
                        obstacle => Ok::<_, Fault>((Growth::default(), obstacle)),
                    };
                    in_background(trial).map_err(|fault| life.refuse(fault))
                });
                let Ok((sampled, obstacle)) = trial.await else { continue };
                growth = sampled;
                tracing::info!(code = %pending.upgrade.code_hash, ?obstacle, "tried the authorized code");
                tried = Some((subject, obstacle));
            }
            let goes_on = matches!(tried, Some((_, None))) && self.life.serving().is_ok();
            self.trials.follow(goes_on.then_some(&state));
            if let (Some(identity), Some((_, obstacle)), Ok(_)) = (identity, &tried, self.life.serving()) {
                // The trial has compiled the code.
                let Ok(held) = state.obstacle_of_holds().map_err(|fault| self.life.refuse(fault)) else {
                    continue;
                };
                let log = self.trials.log(&pending).unwrap_or_else(|| Log::new(&pending));
                let obstacle = log.objection().or(obstacle.clone()).or(held);
                let obstacle = obstacle.or_else(|| self.disk_obstacle(&state, &pending, growth));
                let is_ready = pending.reports.is_ready(&identity.public());
                let obstacle = match (obstacle, notice::report(&state, &log, is_ready)) {
                    (_, Report::Objection(late)) => log.objection().or(Some(late)),
                    (Some(obstacle), _) => Some(obstacle),
                    (None, Report::Ready) => None,
                    (None, Report::Nothing) => continue,
                };
                let report = self.messages.report(&self.env.chain_id, identity, pending.sequence, obstacle);
                // The engine refuses a report that adds nothing to what is on chain.
                let _ = self.messages.admit(&state, report, true);
            }
        }
    }

    /// Leaders size all of a block's work to its budget, apart from the syncs.
    async fn timing_obstacle(&self, state: &State, block_time_ms: u64) -> Option<String> {
        let budget = self.env.genesis.params.at_block_time(block_time_ms).budget();
        let syncs = self.env.blocking(&self.env, |env| env.probe_disk()).await;
        (budget < state.params().budget() && syncs > budget / 2).then(|| {
            let (syncs, budget) = (syncs.as_millis(), budget.as_millis());
            format!(
                "its disk takes {syncs} ms for an empty block, which is over half of a budget of {budget} ms"
            )
        })
    }

    /// The operators may choose more than the minimum machines carry, but not blocks that would pass the whole budget.
    fn capacity_obstacle(&self, state: &State, identity: &SecretKey, capacity: u64) -> Option<String> {
        let carries = self.protocols.carries(&identity.public())?;
        (capacity > state.capacity() && carries < capacity / 2).then(|| {
            format!("its machine carries {carries} transfers a second, so full blocks would pass the budget")
        })
    }

    /// A Byzantine leader takes the motion whoever lacks the protocol. It then lapses, unless it leaves those behind.
    async fn protocol_obstacle(&self, state: &State, change: &Scheduled<Protocol>) -> Option<String> {
        if let Err(lack) = change.to.rules() {
            return Some(lack.to_string());
        }
        let first = *self.protocols.lacking(state, change.to)?.first()?;
        let action = state.decision(change.sequence).ok().flatten().map(|decision| decision.motion.action);
        if !matches!(action, Some(Action::Protocol(terms)) if terms.leave_behind) {
            return Some(has_not_said(first, change.to));
        }
        // The chain counts only the present validators' reports.
        let next = rosters(state).nth(1)?;
        self.too_few_have(&next, change.to).await
    }

    /// What keeps this node from a change of roster, for the sake of other changes. A newcomer has no say on an upgrade
    /// yet, and would have to carry it out.
    pub async fn roster_obstacle(&self, state: &State, next: &Epoch, has_seat: bool) -> Option<String> {
        let lack = match has_seat {
            true => self.lack_of_protocol(state, next).await,
            false => self.newcomers_obstacle(state).await,
        };
        self.leave.leaving().or(lack)
    }

    /// Why the `next` epoch might not run the pending protocol, or else the one that the chain has changed to. A ready
    /// newcomer proves neither: it may have reported before that change.
    async fn lack_of_protocol(&self, state: &State, next: &Epoch) -> Option<String> {
        let protocols = &state.system().protocols;
        let changed = (!protocols.earlier.is_empty()).then_some(protocols.current);
        let protocol = protocols.pending().map(|change| change.to).or(changed)?;
        let newcomer = self
            .protocols
            .lacking_among(next, protocol)
            .into_iter()
            .find(|key| !state.epoch().has_validator(key));
        match newcomer {
            Some(key) => Some(has_not_said(key, protocol)),
            None => self.too_few_have(next, protocol).await,
        }
    }

    /// If some are left behind, the others are asked. Neither change's reports show which of those have leave.
    async fn too_few_have(&self, next: &Epoch, protocol: Protocol) -> Option<String> {
        let lacking = self.protocols.lacking_among(next, protocol);
        if lacking.is_empty() {
            return None;
        }
        let all = BTreeSet::from_iter(next.validators.iter().map(|it| it.identity));
        let (able, needed) = (self.leave.count_staying(&all - &lacking).await, quorum(all.len()));
        (able < needed).then(|| {
            format!(
                "{able} of the next roster stay and have said that they have {protocol}, and {needed} must"
            )
        })
    }
}

fn has_not_said(validator: PublicKey, protocol: Protocol) -> String {
    format!("validator {validator} has not said that it has {protocol}")
}
