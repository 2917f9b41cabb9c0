//! Sends upstream what waits on a follower, since the validator that took it may stop or be cut off.

use crate::{
    blocks::{Head, Heads},
    chain::Chain,
    env::Env,
    links::Turns,
    pool::{BATCHES_PER_TICK, Messages, Pool},
};
use std::{convert::Infallible, sync::Arc};
use stepwise_chain::Epochs;
use stepwise_types::{Height, Transaction};

/// Once in so many blocks, what is overdue is sent again, to the next upstream node.
const RESEND_BLOCKS: Height = 2;

/// One pass over all that waits.
#[derive(Default)]
struct Round {
    number: u64,
    sent_messages: u64,
}

/// Connects a follower's pool to its upstream nodes.
pub struct Relay {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub heads: Arc<Heads>,
    pub messages: Arc<Messages>,
    pub pool: Arc<Pool>,
}

impl Relay {
    /// Relays everything until it is final or expired. Each round starts over, with the next upstream node.
    pub async fn relay(&self, turns: &Turns<'_>) -> Infallible {
        let mut round = Round::default();
        loop {
            self.env.host.sleep(self.env.tick()).await;
            let Some(head) = self.heads.get() else { continue };
            let number = head.state.height() / RESEND_BLOCKS;
            if number > round.number {
                round = Round { number, sent_messages: 0 };
                turns.pass();
            }
            if turns.choose().await
                && let Ok(epochs) = self.chain.epochs()
            {
                // So nothing that is relayed has waited through a loss that these terms hold.
                self.pool.empty_after_loss(&epochs);
                self.relay_messages(turns, &mut round, &epochs).await;
                self.relay_transactions(turns, round.number, head, &epochs).await;
            }
        }
    }

    /// If one is refused, its batch is sent again at the next tick. Transactions do not wait for that.
    async fn relay_messages(&self, turns: &Turns<'_>, round: &mut Round, epochs: &Epochs) {
        let (messages, next) = self.messages.unsent(round.sent_messages);
        if messages.is_empty() || turns.govern(messages, epochs).await {
            round.sent_messages = next;
        }
    }

    /// A validator has taken each of them before, so one that is refused now waits for the next round.
    async fn relay_transactions(&self, turns: &Turns<'_>, round: u64, head: Head, epochs: &Epochs) {
        for _ in 0..BATCHES_PER_TICK {
            let head = head.clone();
            let Some(batch) = self.pool.ask(move |owner| owner.resends(round, &head)).await else { break };
            let transactions = Vec::<&Transaction>::from_iter(batch.transactions().map(|(_, it)| &***it));
            turns.submit(&transactions, Some(epochs)).await;
            if !batch.has_more {
                break;
            }
        }
    }
}
