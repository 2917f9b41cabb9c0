//! Has a leader's block built, so that it is ready at the slot.

use super::Head;
use crate::Node;
use stepwise_engine::State;
use stepwise_producer::{Answer, Built, Offer, Request};
use stepwise_types::{Block, Transaction};

impl Node {
    /// Gives a block on an executed parent, no earlier than its slot.
    pub(super) async fn lead(&self, parent: State) -> Option<Block> {
        let (height, parent_ms) = (parent.height() + 1, parent.header().time_ms);
        let enacts = parent.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.follow(Head::new(parent.clone()));
        let until_slot = || self.read_clocks(parent_ms).until_slot();
        self.wait_out(|| {
            let waiting = self.pool.waiting() as u64;
            until_slot().saturating_sub(self.producer(|it| it.pace().building_time(waiting, enacts)))
        })
        .await;
        let offer = self.offer(parent).await;
        let Answer::Built(built) = self.ask(Request::Build(offer)).await else { return None };
        let Built { block, state, set_aside } = *built;
        self.pool.set_aside(set_aside);
        self.wait_out(until_slot).await;
        self.accept_stamp(block.header.time_ms);
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    async fn offer(&self, parent: State) -> Offer {
        // More than fit show that the block is full.
        let most = self.producer(|it| it.pace().capacity(&[]).transactions) as usize * 5 / 4;
        let checked = self.pool.offer(parent.clone(), most).await;
        let gather = move |node: &Node| {
            (node.messages.lock().candidates(), checked.iter().map(|it| Transaction::clone(it)).collect())
        };
        let (governance, transactions) = self.blocking(gather).await;
        let time_ms = self.read_clocks(parent.header().time_ms).stamp(parent.rules().stamps_return);
        Offer { parent: parent.header().hash(), time_ms, governance, transactions }
    }
}
