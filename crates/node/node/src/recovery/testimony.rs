//! What a node reports of the end of the chain, for the draft of a recovery.

use super::files::RecoveryFiles;
use crate::{
    chain::{Chain, handed_over},
    env::Env,
    health::Unavailable,
    life::Life,
    voting::Voting,
};
use parking_lot::Mutex;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};
use stepwise_chain::{Data, Handover, Sealed, Tenure};
use stepwise_consensus::{Voter, Votes, Wait};
use stepwise_engine::State;
use stepwise_trust::{Heard, NextRoster, Recovery, Testimony};
use stepwise_types::{Block, Hash, Header, Params, lag::stale_after};

/// What a node holds above its last block. The fields are those of a [`Testimony`].
#[derive(Default)]
struct Branch {
    view: u64,
    held_view: u64,
    blocks: Vec<Arc<Block>>,
    lacks_kept: bool,
}

/// Gives testimony, and remembers what it has said in this process.
pub struct Testifier {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    files: Arc<RecoveryFiles>,
    /// As in [`Testimony::run`].
    run: OnceLock<Hash>,
    recorded: Mutex<Option<Votes>>,
    keeps_failing: AtomicBool,
}

impl Testifier {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        voting: Arc<Voting>,
        files: Arc<RecoveryFiles>,
    ) -> Self {
        Self {
            env,
            chain,
            life,
            voting,
            files,
            run: OnceLock::new(),
            recorded: Mutex::default(),
            keeps_failing: AtomicBool::new(false),
        }
    }

    /// What this node knows of the end of the chain. A validator answers once it has a state, and has read its
    /// consensus storage or halted.
    pub async fn testify(self: &Arc<Self>) -> Result<Testimony, Unavailable> {
        Ok(self.testify_with_vote(&[]).await?.0)
    }

    /// It comes with the highest view of the [`Votes`] that it rests on.
    ///
    /// If an `offered` recovery accepts a loss, no stored block is delivered for its sake, since it may give that up.
    pub async fn testify_with_vote(
        self: &Arc<Self>,
        offered: &[Handover],
    ) -> Result<(Testimony, u64), Unavailable> {
        let data = self.chain.data().ok_or(Unavailable::Syncing)?;
        // An empty node that knows that an epoch has ended takes no state of that epoch until a recovery names one.
        if !data.has_begun() && data.epochs().term().epoch > 0 {
            return Ok((self.without_state(data), 0));
        }
        let (voter, has_no_seat) = (self.voting.voter(), self.life.status().wait() == Some(&Wait::NoSeat));
        let may_be_stopped = self.is_stopped(true);
        let is_loss = offered.iter().filter_map(Handover::recovery).any(|it| it.recovery.may_lose_payments);
        let votes = match &voter {
            _ if self.life.is_halted() => None,
            Some(voter) if may_be_stopped && is_loss => {
                voter.suspend_votes();
                Some(voter.votes().await)
            }
            // A draft may rest on this word, so no later vote may complete a block that it lacks.
            Some(voter) if may_be_stopped => Some(voter.testify().await),
            Some(voter) => Some(voter.votes().await),
            None => self.recorded.lock().clone(),
        };
        let is_unread = self.env.identity.is_some() && voter.is_none() && votes.is_none() && !has_no_seat;
        let stays_unread =
            self.voting.has_later_record() || matches!(self.life.serving(), Err(Unavailable::Halted(_)));
        if is_unread && !stays_unread {
            return Err(Unavailable::Syncing);
        }
        let sealed = data.sealed();
        // A node may put its state aside to fetch a later one, and then learn that its epoch has ended. It takes none
        // until a recovery names one, so it must testify from the state that is still on its disk.
        let put_aside = || data.state().filter(|state| state.epoch().number < data.epochs().term().epoch);
        let state = self.life.state();
        let Some(state) = state.or_else(put_aside) else {
            // A follower takes no state without a quorum's answer, which a stopped chain may never give.
            let is_follower = self.env.identity.is_none();
            return is_follower.then(|| (self.without_state(data), 0)).ok_or(Unavailable::Syncing);
        };
        let (tenure, last) = (data.epochs().after(state.height()).clone(), state.header().clone());
        let Tenure { committee, epoch, .. } = &*tenure;
        // It is about to join the term, or to publish the block.
        if votes.as_ref().is_some_and(|votes| votes.term != committee.term())
            || sealed.as_ref().is_some_and(|sealed| sealed.header.height > last.height)
        {
            return Err(Unavailable::Syncing);
        }
        let begun = data.epochs().without_proposals(sealed.as_ref()).term();
        let unsealed =
            if begun < committee.term() { committee.term().recoveries - begun.recoveries } else { 0 };
        let sealed_view = sealed.and_then(|Sealed { header, seal }| committee.sealed_view(&header, &seal));
        let (of, above, own) = (tenure.clone(), last.clone(), votes.clone());
        let (Branch { view, held_view, blocks, lacks_kept }, is_renewed) = self
            .env
            .blocking(self, move |this| {
                (this.branch(&of, &above, sealed_view.unwrap_or(0), own), this.is_renewed(&of, unsealed))
            })
            .await;

        let final_view = votes.as_ref().filter(|it| it.final_view > 0);
        let final_view = final_view.map_or(0, |votes| committee.chain_view(votes.final_view));
        let common = self.of_term(data, &tenure);
        let known_height =
            common.known_height.max(voter.as_ref().map_or(0, Voter::known_height)).max(last.height);
        let is_level = known_height == last.height && final_view <= held_view;
        let is_failing = self.is_failing();
        let rests_on_word = votes.as_ref().is_some_and(|votes| votes.rests_on_word);
        let testimony = Testimony {
            identity: self.env.identity.filter(|identity| committee.has(identity)),
            next_roster: state.system().proposed_epoch().filter(|next| next.number > epoch.number).map(
                |next| NextRoster {
                    first_height: next.first_height,
                    validators: next.validators.iter().map(|validator| validator.identity).collect(),
                },
            ),
            notice_blocks: self.least_notice(&state),
            is_stopped: may_be_stopped && self.is_stopped(is_level),
            known_height,
            knows_later_epoch: data.epochs().term().epoch > epoch.number,
            may_know_more: is_unread
                || final_view > sealed_view.unwrap_or(0)
                || voter.as_ref().is_some_and(Voter::has_later_certificate),
            is_failing,
            is_intact: votes.as_ref().is_some_and(|votes| votes.is_intact)
                && view <= held_view
                && !lacks_kept,
            // A command of 0.9.0 reads only the first.
            is_renewed: is_renewed || rests_on_word,
            rests_on_word,
            join: Some(votes.as_ref().map_or(0, |votes| votes.join)),
            joins: votes.iter().flat_map(|votes| votes.joins.iter().copied()).collect(),
            view,
            final_view,
            held_view,
            blocks,
            last: Some(last),
            ..common
        };
        Ok((testimony, votes.map_or(0, |votes| votes.view.max(votes.final_view))))
    }

    /// The fewest blocks of notice that a decision in a later block can have. Longer blocks make for fewer.
    fn least_notice(&self, state: &State) -> u64 {
        let coming = state
            .system()
            .timing
            .pending()
            .map(|it| self.env.genesis.params.at_block_time(it.to.block_time_ms));
        let least = |params: &Params| params.notice_blocks.min(params.repair_notice_blocks);
        coming.iter().map(least).fold(least(state.params()), u64::min)
    }

    /// What it can say of a term from its handovers alone.
    fn of_term(&self, data: &Data, tenure: &Tenure) -> Testimony {
        let Tenure { committee, epoch, .. } = tenure;
        // The validators of a later term may all be gone, and then no round of questions ends to note these.
        let reached =
            data.reached().map_or(0, |it| it.header.height).max(handed_over(data.epochs().latest()));
        Testimony {
            chain_id: self.env.chain_id,
            run: *self.run.get_or_init(|| Hash(self.env.host.random())),
            epoch: epoch.number,
            recoveries: committee.term().recoveries,
            recovery: tenure.recovery().map(Recovery::hash),
            term: committee.id(),
            cuts: data.epochs().cuts(),
            validators: committee.members().len() as u32,
            operators: epoch.operators.clone(),
            known_height: self.life.status().network_height().max(reached),
            join: Some(0),
            ..Testimony::default()
        }
    }

    /// The word of a node that waits for the recovery to get a state, so that the draft must hear it as it is.
    fn without_state(&self, data: &Data) -> Testimony {
        let (epochs, identity) = (data.epochs(), self.env.identity);
        let seated =
            epochs.tenures().filter(|it| identity.is_some_and(|identity| it.committee.has(&identity)));
        Testimony {
            identity,
            seats: seated.map(|tenure| tenure.epoch.number).collect(),
            is_stopped: true,
            knows_later_epoch: epochs.term().epoch > 0,
            ..self.of_term(data, epochs.latest())
        }
    }

    /// A node that knows of a later final block than its own first gets the time to fetch that.
    fn is_stopped(&self, is_level: bool) -> bool {
        let (status, now) = (self.life.status(), self.env.host.elapsed());
        let is_idle = status.anchor().is_some_and(|it| now > it.seen + stale_after(self.env.block_time()));
        let is_held_up = !matches!(status.wait(), None | Some(Wait::Briefly(_) | Wait::NoSeat));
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
        let kept_view = self.files.basis(tenure).map(|basis| basis.view);
        if recovery.end() <= last.height + branch.blocks.len() as u64 {
            branch.held_view = branch.held_view.max(kept_view.unwrap_or(0));
            return branch;
        }
        // Without its basis, all that is known of a recovery is that it came after every earlier vote.
        let kept_view = kept_view.unwrap_or(tenure.committee.chain_view(0));
        branch.view = branch.view.max(kept_view);
        let owed =
            self.files.kept_blocks(tenure).into_iter().skip((last.height - recovery.last.height) as usize);
        match owed.map(|(_, block)| block).collect() {
            Some(blocks) => Branch { held_view: branch.held_view.max(kept_view), blocks, ..branch },
            None => Branch { held_view: sealed_view, blocks: Vec::new(), lacks_kept: true, ..branch },
        }
    }

    /// See [`Testimony::is_renewed`]. Of several `unsealed` recoveries in a row, only the last one's basis is at hand.
    fn is_renewed(&self, tenure: &Tenure, unsealed: u8) -> bool {
        let was_lost = |heard: &Heard| Some(heard.identity) == self.env.identity && !heard.is_intact;
        let had_no_mark = || self.files.basis(tenure).is_none_or(|basis| basis.heard.iter().any(was_lost));
        unsealed > 1 || unsealed == 1 && (had_no_mark() || self.files.was_taken_on_word(tenure))
    }

    /// Whether the recovery that begins a term was drafted on the word of this very process.
    pub fn is_named(&self, tenure: &Tenure) -> bool {
        self.files.basis(tenure).zip(self.run.get()).is_some_and(|(basis, run)| basis.names(run))
    }

    /// Notes whether consensus has failed in so many runs that the vote record is read without it.
    pub fn set_keeps_failing(&self, keeps_failing: bool) {
        self.keeps_failing.store(keeps_failing, Ordering::SeqCst);
    }

    /// Gives what the vote record says while consensus cannot start, or takes that back.
    pub fn set_recorded(&self, votes: Option<Votes>) {
        *self.recorded.lock() = votes;
    }

    /// See [`Testimony::is_failing`].
    fn is_failing(&self) -> bool {
        !self.keeps_failing.load(Ordering::SeqCst) && self.life.status().is_obstructed()
    }
}
