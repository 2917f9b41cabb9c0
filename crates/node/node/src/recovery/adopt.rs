//! Takes the operators' word on how a stopped chain goes on.
//!
//! Until its term has sealed a block, a recovery is a proposal. Only validators take it, each after weighing it
//! against what it knows, and only with its basis and its blocks. That is the same whether an operator or a peer
//! brings it. A refusal changes nothing.

use super::{files::RecoveryFiles, losses::Losses, testimony::Testifier};
use crate::{
    chain::{Chain, check_void, check_votable},
    clock::Clock,
    env::Env,
    health::{Refused, Unavailable},
    life::Life,
    priority::aside,
    voting::Voting,
};
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Epochs, Error, Handover, Peers};
use stepwise_consensus::Term;
use stepwise_engine::{ApplyError, State};
use stepwise_host::panics;
use stepwise_trust::{Basis, Objection, Recovery, RecoveryFile};
use stepwise_types::Block;

/// How long a recovery waits for the blocks that only it can vouch for. They are fetched after that too.
const LEVEL_PATIENCE: Duration = Duration::from_secs(20);

/// How far a kept block's stamp may be ahead of this validator's clock.
const STAMP_SLACK_MS: u64 = 60_000;

fn rejected(reason: impl ToString) -> Refused {
    Refused::Rejected(reason.to_string())
}

/// Weighs and adopts the recoveries that operators and peers bring.
pub struct Recoveries {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub clock: Arc<Clock>,
    pub voting: Arc<Voting>,
    pub files: Arc<RecoveryFiles>,
    pub losses: Arc<Losses>,
    pub testifier: Arc<Testifier>,
}

impl Recoveries {
    /// Refuses a recovery that the operators have not signed for this chain. It needs none of the blocks.
    pub async fn check(&self, file: RecoveryFile) -> Result<(), Refused> {
        let data = self.chain.data().ok_or(Unavailable::Syncing)?;
        let basis = file.basis().map_err(rejected)?.clone();
        let handovers = [Handover::Recovery(file.signed)];
        let epochs = data.continued_by(&handovers);
        self.env.host.blocking(move || check_signed(&epochs, &handovers, &basis).map(drop)).await
    }

    /// Ends the present term as the operators have signed, unless this node objects. A repeat does nothing.
    pub async fn recover(self: &Arc<Self>, file: RecoveryFile) -> Result<(), Refused> {
        let basis = file.basis().map_err(rejected)?.clone();
        self.take(vec![Handover::Recovery(file.signed)], basis, async { Ok(file.blocks) }).await
    }

    /// Learns of the terms that peers have sealed blocks in, and weighs the recoveries that they propose.
    pub async fn hear_of_terms(self: &Arc<Self>, peers: &Peers) -> stepwise_chain::Result<()> {
        for proposal in peers.proposals().await?.iter().filter(|_| self.env.identity.is_some()) {
            let taken = async {
                let basis = peers.basis(proposal).await.map_err(rejected)?;
                let blocks = async { peers.kept_blocks(proposal).await.map_err(rejected) };
                self.take(proposal.handovers.clone(), basis, blocks).await
            };
            match taken.await {
                Ok(()) => break,
                Err(reason) => tracing::warn!(%reason, "did not take a peer's recovery"),
            }
        }
        let files = self.files.clone();
        let note = move |kept, live: &Epochs| {
            live.losses().pop().map_or(Ok(()), |loss| files.note_given_up(kept, loss.hash()))
        };
        if peers.leave_lost_terms(note).await? {
            self.losses.forget_above(self.life.height(), peers);
        }
        self.losses.forget_lost(peers);
        Ok(())
    }

    /// Takes recoveries that have sealed no block, oldest first. The last one stands in for the others.
    async fn take(
        self: &Arc<Self>,
        handovers: Vec<Handover>,
        basis: Basis,
        blocks: impl Future<Output = Result<Vec<Arc<Block>>, Refused>>,
    ) -> Result<(), Refused> {
        let data = self.chain.data().ok_or(Unavailable::Syncing)?.clone();
        let (term, known) = (data.epochs().term(), data.continued_by(&handovers));
        let (kept_term, proposed, signed) = (known.term(), handovers.clone(), basis.clone());
        let Some(recovery) = self.env.host.blocking(move || check_signed(&known, &proposed, &signed)).await?
        else {
            return Ok(());
        };
        if let Err(halted @ Unavailable::Halted(_)) = self.life.serving() {
            return Err(halted.into());
        }
        let testify = || self.testifier.testify_with_vote(&handovers);
        if testify().await?.0.must_be_led_by(&recovery, &basis) {
            data.lead_to(recovery.last.clone());
            let is_level = async {
                while !testify().await.is_ok_and(|(it, _)| !it.must_be_led_by(&recovery, &basis)) {
                    self.env.host.sleep(self.env.tick()).await;
                }
            };
            if self.env.host.timeout(LEVEL_PATIENCE, is_level).await.is_none() {
                return Err(Refused::Early(format!("it is still fetching block {}", recovery.last.height)));
            }
        }
        let (testimony, voted) = testify().await?;
        testimony.weigh(&recovery, &basis).map_err(|objection| match objection {
            Objection::Behind(_) => Refused::Early(objection.to_string()),
            _ => rejected(objection),
        })?;
        let gives_up_terms = kept_term < term;
        if gives_up_terms && !basis.names(&testimony.run) {
            return Err(rejected("it knows of a later term, and the draft did not hear this run of it"));
        }
        let blocks = blocks.await?;
        self.env
            .blocking(self, move |this| {
                if !recovery.keeps(&blocks) {
                    return Err(rejected("the blocks are not those that the recovery keeps"));
                }
                let (earlier, last) = handovers.split_at(handovers.len() - 1);
                let before = data.continued_by(&handovers).extended(earlier).map_err(rejected)?;
                let after = before.extended(last).map_err(rejected)?;
                aside(usize::MAX, || this.check_valid(&before, &after, &blocks))?;
                let end_term = || {
                    this.end_term(&data, term, voted, &basis, &blocks)?;
                    if testimony.rests_on_word {
                        this.files.note_taken_on_word(&recovery)?;
                    }
                    if gives_up_terms { this.files.note_given_up(kept_term, recovery.hash()) } else { Ok(()) }
                };
                match panics::fatal(|| data.adopt(&handovers, end_term)) {
                    Err(Error::Refused(reason)) => Err(Refused::Rejected(reason)),
                    adopted => Ok(adopted.map_err(|error| this.life.fault(error))?),
                }
            })
            .await
    }

    /// Judges the kept blocks as a voter in the new term will. That term may begin with no others, so one that a Byzantine
    /// validator made up would stop the chain for good. Those voters ask no clock, and exempt what a loss keeps from the rule
    /// of the loss `before`, so both are checked here.
    fn check_valid(&self, before: &Epochs, epochs: &Epochs, blocks: &[Arc<Block>]) -> Result<(), Refused> {
        let held = self.life.state().ok_or(Unavailable::Syncing)?;
        let store = self.chain.data().and_then(|data| data.store()).ok_or(Unavailable::Syncing)?;
        let run = |state: State, block: &Arc<Block>| {
            let invalid = |reason: &str| {
                rejected(format!(
                    "the kept block {} is invalid: {reason}. Draft again without the validators that voted for it",
                    block.header.hash()
                ))
            };
            if state.epoch().number != epochs.term().epoch {
                return Err(invalid("it belongs to another epoch"));
            }
            check_votable(epochs, &state, block).map_err(invalid)?;
            check_void(before, &state, block).map_err(invalid)?;
            let slot_ms = state.header().time_ms.saturating_add(state.params().block_time_ms);
            if block.header.time_ms > slot_ms.max(self.clock.now_ms()).saturating_add(STAMP_SLACK_MS) {
                return Err(invalid("by this validator's clock, its stamp is in the future"));
            }
            let draft = state.draft().and_then(|draft| draft.stage_if_heavy(&block.header, &held, &store));
            match draft.map_err(|fault| self.life.refuse(fault))?.apply(block) {
                Ok(applied) => Ok(applied.state),
                Err(ApplyError::Fault(fault)) => Err(self.life.refuse(fault).into()),
                Err(error) => Err(invalid(&error.to_string())),
            }
        };
        blocks
            .iter()
            .filter(|block| block.header.height > held.height())
            .try_fold(held.clone(), run)
            .map(drop)
    }

    /// Stops signing in `term`, if the testimony that was weighed still stands, and stores what the next term needs.
    fn end_term(
        &self,
        data: &Data,
        term: Term,
        voted: u64,
        basis: &Basis,
        blocks: &[Arc<Block>],
    ) -> stepwise_chain::Result<()> {
        let voter = self.voting.voter();
        if data.epochs().term() != term || voter.is_some_and(|voter| !voter.stop_unless_voted_above(voted)) {
            return Err(Error::Refused("the chain has just moved on".to_owned()));
        }
        self.files.keep(basis, blocks)
    }
}

/// Checks the operators' signatures, and gives the last recovery unless it is one that the node has taken.
fn check_signed(known: &Epochs, handovers: &[Handover], basis: &Basis) -> Result<Option<Recovery>, Refused> {
    let next = known.extended(handovers).map_err(rejected)?;
    let recovery =
        &handovers.last().and_then(Handover::recovery).ok_or_else(|| rejected("it is empty"))?.recovery;
    // One that names a past term is not checked there, so it must be one that this node has taken.
    if !next.handovers().filter_map(Handover::recovery).any(|it| it.recovery == *recovery) {
        return Err(rejected("the recovery names a past term"));
    }
    if next.term() == known.term() {
        return Ok(None);
    }
    match basis.missing(recovery, &next.latest().epoch.operators) {
        0 => Ok(Some(recovery.clone())),
        missing => Err(rejected(format!("the recovery's basis lacks {missing} operators' signatures"))),
    }
}
