//! A node's part in recovering a stopped chain: it testifies, and then takes the operators' word.
//!
//! Until its term has sealed a block, a recovery is a proposal. Only validators take it, each after weighing it
//! against what it knows, and only with its basis and its blocks. That is the same whether an operator or a peer
//! brings it. A refusal changes nothing.

use super::tip::handed_over;
use crate::{Node, Refused, Unavailable, condition::stale_after};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use stepwise_chain::{Data, Epochs, Error, Handover, Peers, ProposalPart, Response, Sealed, Tenure};
use stepwise_consensus::{
    Basis, Network, NextRoster, Objection, Recovery, RecoveryFile, Term, Testimony, Voter, Votes, Wait,
};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, Void, encode};

/// The files in a home that hold the latest recovery's blocks, and its basis.
const BLOCKS: &str = "kept-blocks";
const BASIS: &str = "recovery-basis";

/// The file in a home that names a recovery and the last term which it kept, until the votes of the later ones are gone.
const GIVEN_UP_AFTER: &str = "given-up-after";

/// How long a recovery waits for the blocks that only it can vouch for. They are fetched after that too.
const LEVEL_PATIENCE: Duration = Duration::from_secs(20);

/// What a process remembers for recoveries.
#[derive(Default)]
pub(crate) struct Recovering {
    /// As in [`Testimony::run`].
    run: OnceLock<Hash>,
    /// The last block that it has testified to, and [`Testimony::asked_ms`].
    asked: Mutex<(Hash, u64)>,
    /// The last recovery whose lost heights have been forgotten.
    forgotten: Mutex<Hash>,
    /// What the vote record says, while consensus cannot start.
    pub recorded: Mutex<Option<Votes>>,
    /// Whether the vote record is of a later term than the state, so that consensus has no use for it.
    pub has_later_record: AtomicBool,
    /// Whether consensus has failed in so many runs that the vote record is read without it.
    pub keeps_failing: AtomicBool,
    /// The last loss after which the pool was emptied.
    emptied: Mutex<Option<Hash>>,
}

/// What a node holds above its last block. The fields are those of a [`Testimony`].
#[derive(Default)]
struct Branch {
    view: u64,
    held_view: u64,
    blocks: Vec<Arc<Block>>,
    lacks_kept: bool,
}

fn rejected(reason: impl ToString) -> Refused {
    Refused::Rejected(reason.to_string())
}

impl Node {
    /// What this node knows of the end of the chain. It answers once it has a state, and a validator once it has
    /// read its consensus storage or halted.
    pub async fn testify(&self) -> Result<Testimony, Unavailable> {
        Ok(self.testify_with_vote().await?.0)
    }

    /// It comes with the highest view of the [`Votes`] that it rests on.
    async fn testify_with_vote(&self) -> Result<(Testimony, u64), Unavailable> {
        let (data, _) = self.opened.get().ok_or(Unavailable::Syncing)?;
        let (voter, has_no_seat) = {
            let condition = self.condition.lock();
            (condition.voter.clone(), condition.wait == Some(Wait::NoSeat))
        };
        let votes = match &voter {
            _ if self.is_halted() => None,
            Some(voter) => Some(voter.votes().await),
            None => self.recovering.recorded.lock().clone(),
        };
        let is_unread = self.identity.is_some() && voter.is_none() && votes.is_none() && !has_no_seat;
        let stays_unread = self.recovering.has_later_record.load(Ordering::SeqCst)
            || matches!(self.serving(), Err(Unavailable::Halted(_)));
        if is_unread && !stays_unread {
            return Err(Unavailable::Syncing);
        }
        let sealed = data.sealed();
        // A node may put its state aside to fetch a later one, and then learn that its epoch has ended. It takes none
        // until a recovery names one, so it must testify from the state that is still on its disk.
        let put_aside = || data.state().filter(|state| state.epoch().number < data.epochs().term().epoch);
        let state = self.condition.lock().state.clone();
        let state = state.or_else(put_aside).ok_or(Unavailable::Syncing)?;
        let (tenure, last) = (data.epochs().after(state.height()).clone(), state.header().clone());
        let Tenure { committee, epoch, .. } = &*tenure;
        // It is about to join the term, or to publish the block.
        if votes.as_ref().is_some_and(|votes| votes.term != committee.term())
            || sealed.as_ref().is_some_and(|sealed| sealed.header.height > last.height)
        {
            return Err(Unavailable::Syncing);
        }
        let sealed_view = sealed.and_then(|Sealed { header, seal }| committee.sealed_view(&header, &seal));
        let (of, above, own) = (tenure.clone(), last.clone(), votes.clone());
        let Branch { view, held_view, blocks, lacks_kept } =
            self.blocking(move |node| node.branch(&of, &above, sealed_view.unwrap_or(0), own)).await;

        let final_view = votes.as_ref().filter(|it| it.final_view > 0);
        let final_view = final_view.map_or(0, |votes| committee.chain_view(votes.final_view));
        // The validators of a later term may all be gone, and then no round of questions ends to note these.
        let reached =
            data.reached().map_or(0, |it| it.header.height).max(handed_over(data.epochs().latest()));
        let heard = self.condition.lock().network_height.max(reached);
        let known_height = heard.max(voter.as_ref().map_or(0, Voter::known_height)).max(last.height);
        let is_level = known_height == last.height && final_view <= held_view;
        let is_failing = self.is_failing();
        let testimony = Testimony {
            chain_id: self.chain_id,
            identity: self.identity.filter(|identity| committee.has(identity)),
            run: Some(*self.recovering.run.get_or_init(|| Hash(self.host.random()))),
            epoch: epoch.number,
            recoveries: committee.term().recoveries,
            recovery: tenure.recovery().map(Recovery::hash),
            term: Some(committee.id()),
            cuts: data.epochs().cuts(),
            validators: committee.members().len() as u32,
            operators: epoch.operators.clone(),
            next_roster: state.system().proposed_epoch().filter(|next| next.number > epoch.number).map(
                |next| NextRoster {
                    first_height: next.first_height,
                    validators: next.validators.iter().map(|validator| validator.identity).collect(),
                },
            ),
            notice_blocks: state.params().notice_blocks.min(state.params().repair_notice_blocks),
            asked_ms: self.first_asked_at(&last),
            is_stopped: self.is_stopped(is_level),
            known_height,
            knows_later_epoch: data.epochs().term().epoch > epoch.number,
            may_know_more: is_unread
                || final_view > sealed_view.unwrap_or(0)
                || voter.as_ref().is_some_and(Voter::has_later_certificate),
            is_failing,
            is_intact: votes.as_ref().is_some_and(|votes| votes.is_intact)
                && view <= held_view
                && !lacks_kept,
            is_inherited: votes.as_ref().is_some_and(|votes| votes.is_inherited),
            view,
            final_view,
            held_view,
            blocks,
            last,
        };
        Ok((testimony, votes.map_or(0, |votes| votes.view.max(votes.final_view))))
    }

    fn first_asked_at(&self, last: &Header) -> u64 {
        let mut asked = self.recovering.asked.lock();
        if asked.0 != last.hash() {
            *asked = (last.hash(), self.host.now_ms());
        }
        asked.1
    }

    /// A node that knows of a later final block than its own first gets the time to fetch that.
    fn is_stopped(&self, is_level: bool) -> bool {
        let (condition, now) = (self.condition.lock(), self.host.elapsed());
        let is_idle = condition.anchor.is_some_and(|it| now > it.seen + stale_after(self.block_time()));
        let is_held_up = !matches!(condition.wait, None | Some(Wait::Briefly(_) | Wait::NoSeat));
        is_idle || is_held_up && is_level
    }

    /// The blocks that this node voted to finalize, or those that its term has yet to keep if they go further.
    fn branch(&self, tenure: &Tenure, last: &Header, sealed_view: u64, votes: Option<Votes>) -> Branch {
        let mut branch = Branch { held_view: sealed_view, ..Branch::default() };
        if let Some(Votes { view, is_whole, mut blocks, .. }) = votes.filter(|votes| votes.view > 0) {
            branch.view = tenure.committee.chain_view(view);
            blocks.retain(|block| block.header.height > last.height);
            let follows = blocks.first().is_none_or(|first| first.header.parent == last.hash());
            if branch.view > sealed_view && is_whole && follows {
                (branch.held_view, branch.blocks) = (branch.view, blocks);
            }
        }
        let Some(recovery) = tenure.recovery() else { return branch };
        let kept_view = self.basis(tenure).map(|basis| basis.view);
        if recovery.end() <= last.height + branch.blocks.len() as u64 {
            branch.held_view = branch.held_view.max(kept_view.unwrap_or(0));
            return branch;
        }
        // Without its basis, all that is known of a recovery is that it came after every earlier vote.
        let kept_view = kept_view.unwrap_or(tenure.committee.chain_view(0));
        branch.view = branch.view.max(kept_view);
        let owed = self.kept_blocks(tenure).into_iter().skip((last.height - recovery.last.height) as usize);
        match owed.map(|(_, block)| block).collect() {
            Some(blocks) => Branch { held_view: branch.held_view.max(kept_view), blocks, ..branch },
            None => Branch { held_view: sealed_view, blocks: Vec::new(), lacks_kept: true, ..branch },
        }
    }

    /// Refuses a recovery that the operators have not signed for this chain. It needs none of the blocks.
    pub async fn check_recovery(&self, file: RecoveryFile) -> Result<(), Refused> {
        let (data, _) = self.opened.get().ok_or(Unavailable::Syncing)?;
        let basis = file.basis().map_err(rejected)?.clone();
        let handovers = [Handover::Recovery(file.signed)];
        let epochs = data.continued_by(&handovers);
        self.blocking(move |_| check_signed(&epochs, &handovers, &basis).map(drop)).await
    }

    /// Ends the present term as the operators have signed, unless this node objects. A repeat does nothing.
    pub async fn recover(&self, file: RecoveryFile) -> Result<(), Refused> {
        let basis = file.basis().map_err(rejected)?.clone();
        self.take(vec![Handover::Recovery(file.signed)], basis, async { Ok(file.blocks) }).await
    }

    /// Learns of the terms that peers have sealed blocks in, and weighs the recoveries that they propose.
    pub(super) async fn hear_of_terms(&self, peers: &Peers) -> stepwise_chain::Result<()> {
        for proposal in peers.proposals().await?.iter().filter(|_| self.identity.is_some()) {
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
        self.forget_lost(peers);
        Ok(())
    }

    /// Takes recoveries that have sealed no block, oldest first. The last one stands in for the others.
    async fn take(
        &self,
        handovers: Vec<Handover>,
        basis: Basis,
        blocks: impl Future<Output = Result<Vec<Arc<Block>>, Refused>>,
    ) -> Result<(), Refused> {
        let data = self.opened.get().ok_or(Unavailable::Syncing)?.0.clone();
        let (term, known) = (data.epochs().term(), data.continued_by(&handovers));
        let (kept_term, proposed, signed) = (known.term(), handovers.clone(), basis.clone());
        let Some(recovery) = self.blocking(move |_| check_signed(&known, &proposed, &signed)).await? else {
            return Ok(());
        };
        if let Err(halted @ Unavailable::Halted(_)) = self.serving() {
            return Err(halted.into());
        }
        if self.testify().await?.must_be_led_by(&recovery, &basis) {
            data.lead_to(recovery.last.clone());
            let mut heights = self.heights();
            let is_level = async { drop(heights.wait_for(|height| *height >= recovery.last.height).await) };
            if self.host.timeout(LEVEL_PATIENCE, is_level).await.is_none() {
                return Err(Refused::Early(format!("it is still fetching block {}", recovery.last.height)));
            }
        }
        let (testimony, voted) = self.testify_with_vote().await?;
        testimony.weigh(&recovery, &basis).map_err(|objection| match objection {
            Objection::Behind(_) => Refused::Early(objection.to_string()),
            _ => rejected(objection),
        })?;
        let gives_up_terms = kept_term < term;
        if gives_up_terms && !testimony.run.is_some_and(|run| basis.names(&run)) {
            return Err(rejected("it knows of a later term, and the draft did not hear this run of it"));
        }
        let blocks = blocks.await?;
        self.blocking(move |node| {
            if !recovery.keeps(&blocks) {
                return Err(rejected("the blocks are not those that the recovery keeps"));
            }
            let end_term = || {
                node.end_term(&data, term, voted, &basis, &blocks)?;
                if gives_up_terms {
                    node.write_note(GIVEN_UP_AFTER, kept_term, recovery.hash())
                } else {
                    Ok(())
                }
            };
            match data.adopt(&handovers, end_term) {
                Err(Error::Refused(reason)) => Err(Refused::Rejected(reason)),
                adopted => Ok(adopted.map_err(|error| node.fault(error))?),
            }
        })
        .await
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
        let voter = self.condition.lock().voter.clone();
        if data.epochs().term() != term || voter.is_some_and(|voter| !voter.stop_unless_voted_above(voted)) {
            return Err(Error::Refused("the chain has just moved on".to_owned()));
        }
        self.storage.home.replace(BLOCKS, &encode(&Vec::from_iter(blocks.iter().map(Arc::as_ref))))?;
        Ok(self.storage.home.replace(BASIS, &encode(basis))?)
    }

    /// Removes the votes of the terms that a recovery has given up, if that is still to do. The note is written first, so
    /// after a crash it may name a recovery that was never taken.
    pub(super) async fn forget_given_up_votes(
        &self,
        network: &Network,
        epochs: Epochs,
    ) -> stepwise_chain::Result<()> {
        let forget = async |term, recovery: Hash| {
            if !epochs.handovers().filter_map(Handover::recovery).any(|it| it.recovery.hash() == recovery) {
                return Ok(());
            }
            network.forget_after(term).await.map_err(|error| Error::Fault(error.to_string()))
        };
        self.settle_note(GIVEN_UP_AFTER, forget).await
    }

    /// Keeps clients from a state that no new block has reached since the last recovery. Until then they would miss the
    /// payments of kept blocks and make them again, or act on a recovery that is never carried out.
    pub(crate) fn check_past_recovery(&self, height: Height) -> Result<(), Unavailable> {
        let epochs = self.epochs()?;
        let last = epochs.handovers().filter_map(Handover::recovery).last();
        let is_early = last.is_some_and(|signed| height <= signed.recovery.end());
        if is_early { Err(Unavailable::Syncing) } else { Ok(()) }
    }

    /// The transactions that an accepted loss keeps out of the block with this height and stamp.
    pub(crate) fn void_at(&self, height: Height, time_ms: u64) -> Option<Void> {
        self.epochs().ok()?.void_at(height, time_ms, self.genesis.params.block_time_ms)
    }

    /// Those that it keeps out of every block after this one.
    pub fn void_after(&self, header: &Header) -> Option<Void> {
        let height = header.height.max(self.epochs().ok()?.branch()?.end()) + 1;
        self.void_at(height, header.time_ms.saturating_add(self.genesis.params.block_time_ms))
    }

    /// Drops the transactions and messages that waited when the operators accepted a loss. In the lost blocks a payment
    /// may have expired and been signed afresh, and a motion may have been decided and undone.
    pub(crate) fn empty_pool_after_loss(&self, epochs: &Epochs) {
        let loss = epochs.losses().last().map(|loss| loss.hash());
        if std::mem::replace(&mut *self.recovering.emptied.lock(), loss) != loss {
            self.pool.empty();
            self.messages.lock().empty();
        }
    }

    /// Whether a validator may still hold those. One that votes in the recovery's term has dropped them.
    pub(crate) fn may_predate_loss(&self, peer: &PublicKey) -> bool {
        let is_after_loss =
            |epochs: Epochs| epochs.latest().recovery().is_some_and(|it| it.may_lose_payments);
        self.epochs().is_ok_and(is_after_loss) && !self.condition.lock().voters.contains(peer)
    }

    /// Stops waiting for the final blocks that the operators have given up.
    pub(super) fn forget_lost(&self, peers: &Peers) {
        self.empty_pool_after_loss(&peers.epochs());
        let latest = peers.epochs().latest().clone();
        let Some(recovery) = latest.recovery().filter(|it| it.may_lose_payments) else { return };
        let term = latest.committee.id();
        if std::mem::replace(&mut *self.recovering.forgotten.lock(), term) != term {
            let mut condition = self.condition.lock();
            condition.network_height = condition.network_height.min(recovery.end());
            peers.forget_final_above(recovery.end());
        }
    }

    /// The height up to which the latest recovery keeps or gives up blocks, if one began the term and that is known.
    pub(super) fn given_up_through(&self, data: &Data) -> Option<Height> {
        let latest = data.epochs().latest().clone();
        let recovery = latest.recovery()?;
        let known = if recovery.may_lose_payments { self.basis(&latest)?.known_height } else { 0 };
        Some(recovery.end().max(known))
    }

    /// The basis of the recovery that begins a term, if this node took that as a proposal.
    fn basis(&self, tenure: &Tenure) -> Option<Basis> {
        let recovery = tenure.recovery()?;
        let basis: Basis = borsh::from_slice(&self.storage.home.read(BASIS).ok()?).ok()?;
        (basis.missing(recovery, &tenure.epoch.operators) == 0).then_some(basis)
    }

    /// Whether the recovery that begins a term was drafted on the word of this very process.
    pub(super) fn is_named(&self, tenure: &Tenure) -> bool {
        self.basis(tenure).zip(self.recovering.run.get()).is_some_and(|(basis, run)| basis.names(run))
    }

    /// The hashes with which a term must begin, each with its block if this node was given that.
    pub(super) fn kept_blocks(&self, tenure: &Tenure) -> Vec<(Hash, Option<Arc<Block>>)> {
        let Some(recovery) = tenure.recovery() else { return Vec::new() };
        let file = self.storage.home.read(BLOCKS).ok();
        let blocks: Vec<Block> = file.and_then(|bytes| borsh::from_slice(&bytes).ok()).unwrap_or_default();
        let intact = blocks.into_iter().filter(|block| block.body.hash() == block.header.body_hash);
        let blocks = Vec::from_iter(intact.map(Arc::new));
        let block = |hash: &Hash| blocks.iter().find(|block| block.header.hash() == *hash).cloned();
        recovery.kept.iter().map(|hash| (*hash, block(hash))).collect()
    }

    /// Gives a peer a piece of the latest recovery's blocks, or of its basis.
    pub(crate) fn proposal_piece(&self, part: ProposalPart, index: u32) -> Response {
        let file = self.storage.home.open_read_only(match part {
            ProposalPart::Basis => BASIS,
            ProposalPart::Blocks => BLOCKS,
        });
        file.and_then(|file| Response::piece_of(&*file, index)).unwrap_or(Response::Unavailable)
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
