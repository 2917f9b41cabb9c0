//! Has a leader's block built, so that it is ready at the slot.
//!
//! A payment that just misses a block waits for all that follows, and then for a whole slot. So a leader also takes
//! what arrives while it builds, and shows its block as soon as it can. Voters run it, and then wait for its stamp.

use crate::{
    blocks::{Head, Heads, Hints, Jobs, Read, Reader},
    chain::Chain,
    clock::Clock,
    env::Env,
    life::Life,
    pool::{Cursor, Messages, Offered, Pool},
    protocols::Protocols,
};
use std::{
    convert::Infallible,
    future::pending,
    sync::Arc,
    sync::mpsc::{self, Sender},
    time::Duration,
};
use stepwise_engine::{CALLS_PER_THREAD, State};
use stepwise_producer::{Answer, Built, Offer, Request};
use stepwise_types::{Block, Transaction};

/// How often a leader that is building looks for more transactions.
const LATE_PAUSE: Duration = Duration::from_millis(20);

/// Validators turn to the next leader an eighth of a block time after a slot that brought no proposal. Their
/// transactions have reached it by the block time over this.
const TAKEOVER_DIVISOR: u64 = 5;

/// A leader gives hints so many times in a block time, for so many calls at most.
const HINT_ROUNDS: u32 = 24;
const HINTED_AT_ONCE: usize = 16_384;

/// Builds this validator's proposals.
pub struct Leader {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub protocols: Arc<Protocols>,
    pub clock: Arc<Clock>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub reader: Arc<Reader>,
    pub hints: Arc<Hints>,
    pub messages: Arc<Messages>,
    pub pool: Arc<Pool>,
}

impl Leader {
    /// Gives a block on an executed parent. Before its slot, it leaves no more time than the block took to build.
    pub async fn lead(&self, parent: State) -> Option<Block> {
        let (height, parent_ms) = (parent.height() + 1, parent.header().time_ms);
        let enacts = parent.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.heads.follow(Head::new(parent.clone()));
        self.clock.await_time().await;
        let params = *parent.params();
        let until_slot = || self.clock.read(parent_ms).for_blocks_of(params.block_time_ms).until_slot();
        let limits = parent.limits();
        let building_time = || {
            let pool = self.pool.gauges();
            let calls = (pool.common_calls + pool.unchecked) as u64;
            self.jobs.producer(|it| it.building_time(calls, &limits, enacts))
        };
        let ordering_time = || self.pool.ordering.time(self.pool.waiting()).min(params.budget());
        if until_slot().is_zero() && self.life.height() == parent.height() {
            let gathered_ms =
                parent_ms.saturating_add(params.block_time_ms + params.block_time_ms / TAKEOVER_DIVISOR);
            let wait = self.clock.until(gathered_ms).min(params.budget() / 4);
            let end = self.env.host.elapsed() + wait;
            self.env.wait_out(|| end.saturating_sub(self.env.host.elapsed())).await;
        }
        let idle_time = || until_slot().saturating_sub(building_time() + ordering_time());
        let build = async {
            let mut read = self.reader.begin(&parent).await;
            tokio::select! {
                biased;
                () = self.env.wait_out(idle_time) => {}
                never = self.read_ahead(&parent, read.as_mut()) => match never {},
            }
            (self.env.host.elapsed(), self.build(parent.clone(), read).await)
        };
        // The first hints need the pool in order too, and must not make the block late.
        let (start, built) = tokio::select! {
            biased;
            built = build => built,
            never = self.give_hints(&parent), if idle_time() > ordering_time() => match never {},
        };
        let Built { block, state, set_aside, bug } = built?;
        if let Some(reason) = bug {
            tracing::error!(%reason, "left work that met a bug out of its block");
        }
        self.pool.set_aside(set_aside);
        let head_start = (self.env.host.elapsed() - start).min(params.budget() / 2);
        self.env.wait_out(|| until_slot().saturating_sub(head_start)).await;
        self.clock.accept_stamp_in(block.header.time_ms, until_slot());
        self.heads.follow(Head::new(state));
        (!self.life.is_halted()).then_some(block)
    }

    async fn build(&self, parent: State, read: Option<Read>) -> Option<Built> {
        let time_ms = self
            .clock
            .read(parent.header().time_ms)
            .for_blocks_of(parent.params().block_time_ms)
            .stamp(parent.rules().stamps_return);
        let cursor = self.cursor(&parent);
        let (asked_at, waiting) = (self.env.host.elapsed(), self.pool.waiting());
        let Offered { mut transactions, owed, rest: mut cursor } = self.pool.offer(cursor).await;
        self.pool.ordering.observe(waiting, self.env.host.elapsed() - asked_at);
        if let Some(read) = read {
            self.reader.keep_read(&parent, read, &mut transactions).await;
            cursor = None;
        }
        let branch = self.chain.bound_branch(&parent);
        let mut governance =
            self.env.blocking(&self.messages, move |messages| messages.candidates(branch)).await;
        // It comes last, so that it voids no motion that this block could pass.
        governance.extend(self.protocols.raise(&parent));
        let (sender, late) = mpsc::channel();
        let offer = Offer {
            parent: parent.header().hash(),
            time_ms,
            governance,
            transactions,
            owed,
            late: Some(late),
        };
        tokio::select! {
            biased;
            answer = self.jobs.ask(Request::Build(offer)) => match answer {
                Answer::Built(built) => Some(*built),
                _ => None,
            },
            never = self.pass_late(cursor, sender) => match never {},
        }
    }

    fn cursor(&self, parent: &State) -> Cursor {
        let void = self.chain.void_at(parent.height() + 1, parent.rules());
        Cursor::new(parent.clone(), void)
    }

    /// Reads for the calls that wait, if the block has to.
    async fn read_ahead(&self, parent: &State, read: Option<&mut Read>) -> Infallible {
        let Some(read) = read else { return pending().await };
        self.reader
            .read_for(parent, read, || async { self.pool.offer(self.cursor(parent)).await.transactions })
            .await
    }

    /// Gives hints for the calls that reach the pool, until they would fill the block. A few are not worth a message.
    async fn give_hints(&self, parent: &State) -> Infallible {
        let (mut cursor, mut calls) = (Some(self.cursor(parent)), Vec::new());
        let mut room = parent.limits().transfers() as usize;
        let pause = self.env.tick().max(parent.params().block_time() / HINT_ROUNDS);
        while room > 0 && (cursor.is_some() || !calls.is_empty()) {
            if let Some(from) = cursor.take() {
                let Offered { transactions, rest, .. } = self.pool.offer(from).await;
                calls.extend(transactions);
                cursor = rest;
            }
            if calls.len() >= CALLS_PER_THREAD || cursor.is_none() {
                let round = Vec::from_iter(calls.drain(..calls.len().min(room).min(HINTED_AT_ONCE)));
                room -= round.len();
                self.hints.give(parent, round).await;
            }
            self.env.host.sleep(if calls.len() < CALLS_PER_THREAD { pause } else { self.env.tick() }).await;
            self.jobs.after_large_block().await;
        }
        pending().await
    }

    /// Passes on what reaches the pool after `cursor`, for as long as the block takes it.
    async fn pass_late(&self, mut cursor: Option<Cursor>, block: Sender<Vec<Transaction>>) -> Infallible {
        while let Some(from) = cursor {
            self.env.host.sleep(LATE_PAUSE).await;
            let Offered { transactions: batch, rest: next, .. } = self.pool.offer(from).await;
            cursor = next;
            if block.send(batch).is_err() {
                break;
            }
        }
        pending().await
    }
}
