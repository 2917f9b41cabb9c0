//! Sends upstream what waits on a follower, since the validator that took it may stop or be cut off.

use super::{BATCHES_PER_TICK, Turns};
use crate::{Node, driver::Head};
use std::convert::Infallible;
use stepwise_types::{Height, Transaction};

/// What is still waiting after this many blocks is sent again, to the next upstream node.
const RESEND_BLOCKS: Height = 2;

/// One pass over all that waits.
#[derive(Default)]
struct Round {
    number: u64,
    sent_messages: u64,
}

impl Node {
    /// Relays everything until it is final or expired. Each round starts over, with the next upstream node.
    pub(crate) async fn relay(&self, turns: &Turns<'_>) -> Infallible {
        let (mut round, mut was_stale) = (Round::default(), false);
        loop {
            self.host.sleep(self.tick()).await;
            let Some(head) = self.head.borrow().clone() else { continue };
            let number = head.state.height() / RESEND_BLOCKS;
            if number > round.number {
                round = Round { number, sent_messages: 0 };
                turns.pass();
            }
            let is_chosen = turns.choose().await;
            was_stale |= self.condition.lock().is_stale(self.host.elapsed(), self.block_time());
            if is_chosen && was_stale {
                was_stale = self.may_lack_a_recovery(turns).await;
            }
            if is_chosen && !was_stale {
                self.relay_messages(turns, &mut round).await;
                self.relay_transactions(turns, round.number, head).await;
            }
        }
    }

    /// After a silence the operators may have accepted a loss, and then nothing that waited may be relayed. It is
    /// dropped once this node has the recovery.
    async fn may_lack_a_recovery(&self, turns: &Turns<'_>) -> bool {
        let Ok(epochs) = self.epochs() else { return false };
        self.empty_pool_after_loss(&epochs);
        turns.may_have_recovery_after(epochs.term()).await
    }

    /// If one is refused, its batch is sent again at the next tick. Transactions do not wait for that.
    async fn relay_messages(&self, turns: &Turns<'_>, round: &mut Round) {
        let (messages, next) = self.unsent_messages(round.sent_messages);
        for message in messages {
            if !turns.govern(message).await {
                return;
            }
        }
        round.sent_messages = next;
    }

    /// A validator has taken each of them before, so one that is refused now waits for the next round.
    async fn relay_transactions(&self, turns: &Turns<'_>, round: u64, head: Head) {
        for _ in 0..BATCHES_PER_TICK {
            let head = head.clone();
            let batch = self.pool.ask(move |owner, _| owner.resends(round, &head)).await;
            turns.submit(&Vec::<&Transaction>::from_iter(batch.transactions().map(|(_, it)| &**it))).await;
            if !batch.has_more {
                break;
            }
        }
    }
}
