//! A follower's upstream nodes, to which it passes its clients' submissions.

use super::{BATCHES_PER_TICK, outgoing};
use crate::{Node, driver::Head};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_types::{Height, Transaction, governance::Message};

/// What is still waiting after this many blocks is sent again, to the next upstream node.
const RESEND_BLOCKS: Height = 2;

/// How much sooner an upstream node is asked whether it is ready than the one after it.
const HEAD_START: Duration = Duration::from_millis(250);

/// A node that a follower reads from and relays to. A call fails only if it is worth repeating.
pub trait Upstream: Source {
    /// Fails unless the node answers clients, and so is up to date.
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>>;

    /// Hands over all these transactions, even if some are refused.
    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<(), SourceError>>;

    /// Hands over a governance message.
    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>>;
}

/// An upstream node as a source. A node shows peers its latest block even while it is far behind, and a
/// follower has no quorum to make up for that. So it takes a tip only from a node that is ready.
pub struct Vouching(pub Arc<dyn Upstream>);

impl Source for Vouching {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            if let Request::Tip = request {
                self.0.ready().await?;
            }
            self.0.ask(request).await
        }
        .boxed()
    }

    fn name(&self) -> String {
        self.0.name()
    }
}

/// The upstream nodes, and whose turn it is. The turn passes with each round, and whenever a node fails or refuses.
struct Turns<'a> {
    node: &'a Node,
    upstream: &'a [Arc<dyn Upstream>],
    turn: usize,
    chosen: Option<&'a Arc<dyn Upstream>>,
}

/// One pass over all that waits.
#[derive(Default)]
struct Round {
    number: u64,
    sent_messages: u64,
    /// The batches that were not taken in full. One is offered again at each tick, and later ones do not wait for it.
    refused: VecDeque<Vec<Transaction>>,
}

impl<'a> Turns<'a> {
    async fn target(&mut self) -> Option<&'a Arc<dyn Upstream>> {
        if self.chosen.is_none() {
            self.chosen = self.node.first_ready(self.upstream, self.turn).await;
        }
        self.chosen
    }

    fn pass(&mut self) {
        (self.turn, self.chosen) = (self.turn + 1, None);
    }

    /// Hands something to the node whose turn it is, and says whether that took it.
    async fn hand(
        &mut self,
        send: impl FnOnce(&'a dyn Upstream) -> BoxFuture<'a, Result<(), SourceError>>,
    ) -> bool {
        let Some(target) = self.target().await else { return false };
        let Err(SourceError(error)) = send(&**target).await else { return true };
        tracing::debug!(upstream = target.name(), error, "could not relay");
        self.pass();
        false
    }
}

impl Round {
    async fn submit(&mut self, turns: &mut Turns<'_>, batch: Vec<Transaction>) {
        if !batch.is_empty() && !turns.hand(|upstream| upstream.submit(batch.clone())).await {
            self.refused.push_back(batch);
        }
    }
}

impl Node {
    /// Relays everything until it is final or expired. Each round starts over, with the next upstream node.
    pub(crate) async fn relay(&self, upstream: &[Arc<dyn Upstream>]) -> Infallible {
        let (mut turns, mut round) =
            (Turns { node: self, upstream, turn: 0, chosen: None }, Round::default());
        loop {
            self.host.sleep(self.tick()).await;
            let Some(head) = self.head.borrow().clone() else { continue };
            let number = head.state.height() / RESEND_BLOCKS;
            if number > round.number {
                round = Round { number, ..Round::default() };
                turns.pass();
            }
            if turns.target().await.is_some() {
                self.relay_messages(&mut turns, &mut round).await;
                self.relay_transactions(&mut turns, &mut round, head).await;
            }
        }
    }

    /// If one is refused, its batch is sent again at the next tick. Transactions do not wait for that.
    async fn relay_messages(&self, turns: &mut Turns<'_>, round: &mut Round) {
        let (messages, next) = self.unsent_messages(round.sent_messages);
        for message in messages {
            if !turns.hand(|upstream| upstream.govern(message)).await {
                return;
            }
        }
        round.sent_messages = next;
    }

    async fn relay_transactions(&self, turns: &mut Turns<'_>, round: &mut Round, head: Head) {
        if let Some(batch) = round.refused.pop_front() {
            round.submit(turns, batch).await;
        }
        for _ in 0..BATCHES_PER_TICK {
            let (head, number) = (head.clone(), round.number);
            let (transactions, has_more) = (self.pool.ask(move |owner, _| {
                owner.queue.turn_to(number);
                let batch = outgoing(&mut owner.queue, &head, number, false);
                (Vec::from_iter(batch.transactions().map(|(_, it)| Transaction::clone(it))), batch.has_more)
            }))
            .await;
            round.submit(turns, transactions).await;
            if !has_more {
                break;
            }
        }
    }

    /// An upstream node that answers clients, by preference the one whose turn it is. A submission to one that is
    /// silent would hold up all payments until it timed out.
    async fn first_ready<'a>(
        &self,
        upstream: &'a [Arc<dyn Upstream>],
        turn: usize,
    ) -> Option<&'a Arc<dyn Upstream>> {
        let in_turn = upstream.iter().cycle().skip(turn % upstream.len().max(1)).take(upstream.len());
        let ask = |(node, place): (&'a Arc<dyn Upstream>, u32)| async move {
            self.host.sleep(HEAD_START * place).await;
            node.ready().await.ok().map(|()| node)
        };
        FuturesUnordered::from_iter(in_turn.zip(0..).map(ask)).filter_map(ready).next().await
    }
}
