//! Has a leader's block built, so that it is ready at the slot.

use super::Head;
use crate::Node;
use std::time::Duration;
use stepwise_engine::State;
use stepwise_producer::{Answer, Built, Offer, Request};
use stepwise_types::{Block, limits::MAX_TRANSACTIONS_BYTES};

impl Node {
    /// Gives a block on an executed parent, no earlier than its slot.
    pub(super) async fn lead(&self, parent: State) -> Option<Block> {
        let (height, parent_ms) = (parent.height() + 1, parent.header().time_ms);
        let enacts = parent.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.follow(Head::new(parent.clone()));
        let until_slot = || self.read_clocks(parent_ms).until_slot();
        self.wait_out(|| {
            let waiting = self.pool.lock().queue.count() as u64;
            until_slot().saturating_sub(self.producer(|it| it.pace().building_time(waiting, enacts)))
        })
        .await;
        let offer = self.blocking(move |node| node.offer(&parent)).await;
        let Answer::Built(built) = self.ask(Request::Build(offer)).await else { return None };
        let Built { block, state, set_aside } = *built;
        let node = self.clone();
        drop(self.host.blocking(move || node.pool.lock().queue.set_aside(&set_aside)));
        self.wait_out(until_slot).await;
        self.accept_stamp(block.header.time_ms);
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    fn offer(&self, parent: &State) -> Offer {
        self.admit_forwarded();
        let (mut transactions, mut bytes, mut checking) = (Vec::new(), 0, Duration::ZERO);
        for admitted in self.pool.lock().queue.in_block_order(|admitted| admitted.can_follow(parent)) {
            bytes += admitted.transaction.encoded_size();
            if bytes > MAX_TRANSACTIONS_BYTES {
                break;
            }
            transactions.push(admitted.transaction.clone());
            checking += admitted.checking;
        }
        tracing::debug!(?checking, "admitted the offered transactions");
        let governance = self.messages.lock().candidates();
        let time_ms = self.read_clocks(parent.header().time_ms).stamp(parent.rules().stamps_return);
        Offer { parent: parent.header().hash(), time_ms, governance, transactions }
    }
}
