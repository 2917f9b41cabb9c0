//! Has a leader's block built, so that it is ready at the slot.
//!
//! A payment that just misses a block waits for all that follows, and then for a whole slot. So a leader also takes
//! what arrives while it builds, and shows its block as soon as it can. Voters run it, and then wait for its stamp.

use super::Head;
use crate::{Node, pool::Cursor};
use std::{
    convert::Infallible,
    future::pending,
    sync::mpsc::{self, Sender},
    time::Duration,
};
use stepwise_engine::State;
use stepwise_producer::{Answer, Built, Late, Offer, Request};
use stepwise_types::{Block, Transaction};

/// How often a leader that is building looks for more transactions.
const LATE_PAUSE: Duration = Duration::from_millis(20);

impl Node {
    /// Gives a block on an executed parent. Before its slot, it leaves no more time than the block took to build.
    pub(super) async fn lead(&self, parent: State) -> Option<Block> {
        let (height, parent_ms) = (parent.height() + 1, parent.header().time_ms);
        let enacts = parent.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.follow(Head::new(parent.clone()));
        let until_slot = || self.read_clocks(parent_ms).until_slot();
        let building_time = |enacts| {
            let calls = self.pool.waiting().min(self.most_calls()) as u64;
            self.producer(|it| it.pace().building_time(calls, enacts))
        };
        self.wait_out(|| until_slot().saturating_sub(building_time(enacts))).await;

        let start = self.host.elapsed();
        let Built { block, state, set_aside } = self.build(parent, building_time(false)).await?;
        self.pool.set_aside(set_aside);
        let head_start = (self.host.elapsed() - start).min(self.genesis.params.budget() / 2);
        self.wait_out(|| until_slot().saturating_sub(head_start)).await;
        self.accept_stamp_in(block.header.time_ms, until_slot());
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    /// The calls that this node could take in a block.
    pub(crate) fn most_calls(&self) -> usize {
        self.producer(|it| it.pace().capacity(&[]).transactions) as usize
    }

    /// Builds the block, which should take about so much `time`.
    async fn build(&self, parent: State, time: Duration) -> Option<Built> {
        let time_ms = self.read_clocks(parent.header().time_ms).stamp(parent.rules().stamps_return);
        let void = self.void_at(parent.height() + 1, time_ms);
        // A quarter more calls are asked for than fit, so that the producer can tell when the block is full.
        let cursor = Cursor::new(parent.clone(), void, self.most_calls() * 5 / 4);
        let (transactions, cursor) = self.pool.offer(cursor).await;
        let governance = self.blocking(|node| node.messages.lock().candidates()).await;
        // Running the calls takes about half of the time, and others arrive as these have.
        let expected = transactions.len() as u128 * time.as_micros() / (2 * self.block_time().as_micros());
        let (sender, batches) = mpsc::channel();
        let late = Some(Late { expected: expected as u32, batches });
        let offer = Offer { parent: parent.header().hash(), time_ms, governance, transactions, late };
        tokio::select! {
            biased;
            answer = self.ask(Request::Build(offer)) => match answer {
                Answer::Built(built) => Some(*built),
                _ => None,
            },
            never = self.pass_late(cursor, sender) => match never {},
        }
    }

    /// Passes on what reaches the pool after `cursor`, for as long as the block takes it.
    async fn pass_late(&self, mut cursor: Option<Cursor>, block: Sender<Vec<Transaction>>) -> Infallible {
        while let Some(from) = cursor {
            self.host.sleep(LATE_PAUSE).await;
            let (batch, next) = self.pool.offer(from).await;
            cursor = next;
            if block.send(batch).is_err() {
                break;
            }
        }
        pending().await
    }
}
