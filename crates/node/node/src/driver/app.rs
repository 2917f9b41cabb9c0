//! Answers consensus: proposes, verifies and commits blocks.

use super::propose::Leader;
use crate::{
    blocks::{Finalizer, Head, Heads, Jobs, Warmth},
    chain::{Chain, check_votable},
    clock::Clock,
    env::Env,
    life::Life,
    priority::wait_while,
    protocols::Protocols,
    voting::Voting,
};
use futures::{FutureExt, future::BoxFuture};
use std::{future::pending, sync::Arc};
use stepwise_consensus::{Ancestors, App};
use stepwise_engine::State;
use stepwise_producer::{Answer, Request, is_migrating};
use stepwise_types::{
    Block, Hash, Header, Height, Seal,
    governance::{Action, Message},
};

/// The ancestors that a node fetches to reach one that it has run. Past this it waits to catch up.
const MAX_MISSING: usize = 64;

/// Why a block has no result here.
enum NoResult {
    Invalid(String),
    /// The node has halted, is too far behind, or has finalized a rival.
    Unknown,
}

/// The node, as consensus sees it.
#[derive(Clone)]
pub struct Driver {
    /// If it has one, it builds and accepts no block of another epoch.
    pub epoch: Option<u64>,
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub voting: Arc<Voting>,
    pub protocols: Arc<Protocols>,
    pub clock: Arc<Clock>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub warmth: Arc<Warmth>,
    pub finalizer: Arc<Finalizer>,
    pub leader: Arc<Leader>,
}

impl Driver {
    /// The node as one epoch's consensus sees it.
    pub fn in_epoch(&self, epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..Self::clone(self) }
    }

    /// The height of the epoch's last block, if that is settled on the branch that the node follows.
    pub fn last_height(&self) -> Option<Height> {
        let head = self.heads.get()?;
        let next = self.epoch? + 1;
        let system = head.state.system();
        let next = system.next_epoch.iter().chain([&system.epoch]).find(|it| it.number == next);
        Some(next?.first_height - 1)
    }

    async fn propose_on(&self, ancestors: Ancestors, parent: Hash) -> Option<Block> {
        let (parent, _) = self.state_after(Vec::new(), parent, ancestors).await.ok()?;
        if self.epoch.is_some_and(|epoch| epoch != parent.epoch().number) {
            // Consensus learns from the head that it has to propose this block again.
            self.heads.follow(Head::new(parent));
            return None;
        }
        self.leader.lead(parent).await
    }

    /// Waits until a proposal's steps are staged, and those of the blocks before it, unless that would take too long.
    async fn has_staged(&self, header: &Header) -> bool {
        let is_behind = || {
            let is_caught_up = self.life.status().is_caught_up();
            self.jobs.producer(|it| {
                let is_catching_up =
                    it.has_waited() || !is_caught_up && it.committed().is_some_and(is_migrating);
                is_catching_up && it.state(&header.parent).is_none()
            })
        };
        wait_while(&self.env.host, self.env.block_time(), is_behind).await;
        let screen = || self.jobs.ask(Request::Screen(header.clone()));
        !is_behind() && (header.sweep_steps == 0 || !matches!(screen().await, Answer::Screened(false)))
    }

    async fn verdict(&self, block: Arc<Block>, ancestors: Ancestors) -> bool {
        match self.judge(block.clone(), ancestors).await {
            Ok(()) => true,
            Err(NoResult::Invalid(reason)) => {
                tracing::warn!(height = block.header.height, reason, "refused a proposal");
                false
            }
            Err(NoResult::Unknown) => pending().await,
        }
    }

    async fn judge(&self, block: Arc<Block>, ancestors: Ancestors) -> Result<(), NoResult> {
        let (hash, header) = (block.header.hash(), &block.header);
        let result = async {
            let (state, parent_ms) = self.state_after(vec![block.clone()], header.parent, ancestors).await?;
            if self.epoch.is_some_and(|epoch| epoch != state.system().epoch.number) {
                return Err(NoResult::Invalid("it belongs to another epoch".to_owned()));
            }
            if let Some(parent_ms) = parent_ms {
                self.clock.await_stamp(header, parent_ms).await;
            }
            self.heads.follow(Head { hash, state });
            Ok(())
        };
        match result.await {
            _ if self.life.is_halted() => Err(NoResult::Unknown),
            // The block may have been committed meanwhile, which drops its parent.
            Err(NoResult::Unknown) if self.has_committed(block.header.height, hash).await => Ok(()),
            result => result,
        }
    }

    async fn has_committed(&self, height: u64, hash: Hash) -> bool {
        let held = self.env.blocking(&self.chain, move |chain| chain.history().ok()?.header(height).ok()?);
        held.await.is_some_and(|header| header.hash() == hash)
    }

    /// The state after the newest block of a line, running what has not run yet. The line is `missing`,
    /// newest first, and then `ancestors`, whose first is `wanted`. It comes with its parent's stamp, unless it is final.
    async fn state_after(
        &self,
        mut missing: Vec<Arc<Block>>,
        mut wanted: Hash,
        mut ancestors: Ancestors,
    ) -> Result<(State, Option<u64>), NoResult> {
        let mut heights = self.life.heights();
        loop {
            // Commits go on meanwhile, so any of them may be here by now.
            let line: Vec<Hash> = missing.iter().map(|block| block.header.hash()).chain([wanted]).collect();
            let (found, committed, parent_ms) = self.jobs.producer(|producer| {
                let here = |(index, hash)| Some((index, producer.state(hash)?.clone()));
                let parent_ms = line.get(1).and_then(|parent| Some(producer.state(parent)?.header().time_ms));
                (line.iter().enumerate().find_map(here), producer.committed().map(State::height), parent_ms)
            });
            match found {
                Some((0, state)) => return Ok((state, parent_ms)),
                Some((index, parent)) => match self.execute(parent, missing[index - 1].clone()).await {
                    Ok(state) if index == 1 => return Ok((state, parent_ms)),
                    Ok(_) => {}
                    // A commit or a rival has dropped the parent. Consensus asks only once, so giving up
                    // would leave the view without this node's verdict for ever.
                    Err(NoResult::Unknown) if !self.life.is_halted() => {}
                    Err(error) => return Err(error),
                },
                None if missing.last().is_some_and(|oldest| Some(oldest.header.height) <= committed) => {
                    return Err(NoResult::Unknown);
                }
                None if missing.len() < MAX_MISSING && committed.is_some() => {
                    // One that peers have pruned never comes, but the node may catch up past it.
                    let block = tokio::select! {
                        biased;
                        block = ancestors.next() => block,
                        _ = heights.changed() => continue,
                    };
                    let block =
                        block.filter(|block| block.header.hash() == wanted).ok_or(NoResult::Unknown)?;
                    wanted = block.header.parent;
                    missing.push(block);
                }
                None => heights.changed().await.map_err(|_| NoResult::Unknown)?,
            }
        }
    }

    async fn execute(&self, parent: State, block: Arc<Block>) -> Result<State, NoResult> {
        let epochs = self.chain.epochs().expect("a node with a state has opened its data");
        check_votable(&epochs, &parent, &block).map_err(|reason| NoResult::Invalid(reason.to_owned()))?;
        drop(parent);
        self.warmth.warm_before(&block).await;
        match self.jobs.ask(Request::Verify(block)).await {
            Answer::Ran(state) => Ok(state),
            Answer::Invalid(reason) => Err(NoResult::Invalid(reason)),
            _ => Err(NoResult::Unknown),
        }
    }
}

impl App for Driver {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        self.propose_on(ancestors, parent).boxed()
    }

    fn screens(&self) -> bool {
        true
    }

    fn can_take<'a>(&'a self, header: &'a Header) -> BoxFuture<'a, bool> {
        async { self.clock.is_plausible(header) && self.has_staged(header).await }.boxed()
    }

    /// Besides a raise, this concerns only what an earlier protocol allows and the newest forbids.
    fn is_harmless<'a>(&'a self, block: &'a Arc<Block>) -> BoxFuture<'a, bool> {
        async {
            if self.chain.has_void_transaction(block) {
                return false;
            }
            let parent = self.jobs.producer(|it| it.state(&block.header.parent).cloned());
            let latest = parent.clone().or_else(|| Some(self.heads.get()?.state));
            if let Some(state) = latest.clone().filter(State::lets_older_copies_run) {
                let search =
                    |(state, block): &(State, Arc<Block>)| state.finds_older_copy(&block.body.transactions);
                let start = self.env.host.elapsed();
                if self.env.blocking(&(state, block.clone()), search).await.unwrap_or(true) {
                    return false;
                }
                self.jobs.note_check(block.header.height, self.env.host.elapsed().saturating_sub(start));
            }
            let rules = latest.as_ref().map(State::rules).or(self.env.genesis.params.protocol.rules().ok());
            let mut is_guarded = true;
            for message in &block.body.governance {
                match message {
                    Message::Raise(to)
                        if !latest.as_ref().is_some_and(|it| self.protocols.all_consent(it, *to)) =>
                    {
                        return false;
                    }
                    Message::Raise(_) => is_guarded &= rules.is_some_and(|rules| rules.keeps_upgrade_terms),
                    Message::Approval(approval) => {
                        is_guarded &= rules.is_some_and(|rules| match approval.motion.action {
                            Action::Call(_) => rules.voids_twin_calls,
                            _ => rules.guards_corrections,
                        })
                    }
                    _ => {}
                }
            }
            let judge = |(parent, block): &(State, Arc<Block>)| parent.draft()?.is_harmless(block);
            match parent.filter(|_| !is_guarded) {
                Some(parent) => self.env.blocking(&(parent, block.clone()), judge).await.unwrap_or(false),
                None => is_guarded,
            }
        }
        .boxed()
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.verdict(block, ancestors).boxed()
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        async move {
            let mut heights = self.life.heights();
            while !self.finalizer.finalize(block.clone(), seal.clone()).await {
                // The node holds the sender, so this never fails.
                let _ = heights.changed().await;
            }
            seal.inspect(|seal| self.voting.applied(&block.header, seal));
        }
        .boxed()
    }

    fn entered(&self, view: u64) {
        self.voting.entered(view);
    }

    /// Repairs wait until a replay ends, or has no block to run.
    fn before_repair(&self) -> BoxFuture<'_, ()> {
        async move {
            while self.finalizer.is_replaying() {
                self.env.host.sleep(self.env.tick()).await;
            }
        }
        .boxed()
    }
}
