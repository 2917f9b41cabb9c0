//! A follower's upstream nodes, to which it passes its clients' submissions.

use super::{BATCHES_PER_TICK, outgoing};
use crate::{Node, driver::Head};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use std::{convert::Infallible, sync::Arc, time::Duration};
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

    /// Hands over transactions.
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

impl Node {
    /// Relays everything until it is final or expired. Each round starts over, with the next upstream node.
    pub(crate) async fn relay(&self, upstream: &[Arc<dyn Upstream>]) -> Infallible {
        let (mut round, mut period, mut sent_messages) = (0, 0, 0);
        let mut chosen = None;
        loop {
            self.host.sleep(self.tick()).await;
            let Some(head) = self.head.borrow().clone() else { continue };
            if head.state.height() / RESEND_BLOCKS != period {
                (round, period, sent_messages) = (round + 1, head.state.height() / RESEND_BLOCKS, 0);
            }
            if chosen.is_none_or(|(of, _)| of != round) {
                chosen = self.first_ready(upstream, round).await.map(|target| (round, target));
            }
            let Some((_, target)) = chosen else { continue };
            if let Err(SourceError(error)) =
                self.relay_unsent(&**target, head, round, &mut sent_messages).await
            {
                tracing::debug!(upstream = target.name(), error, "could not relay");
                (round, sent_messages) = (round + 1, 0);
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

    async fn relay_unsent(
        &self,
        upstream: &dyn Upstream,
        head: Head,
        round: usize,
        sent_messages: &mut u64,
    ) -> Result<(), SourceError> {
        let (messages, next) = self.unsent_messages(*sent_messages);
        for message in messages {
            upstream.govern(message).await?;
        }
        *sent_messages = next;
        for _ in 0..BATCHES_PER_TICK {
            let head = head.clone();
            let (transactions, has_more) = (self.pool.ask(move |owner, _| {
                owner.queue.turn_to(round as u64);
                let batch = outgoing(&mut owner.queue, &head, round as u64, false);
                (Vec::from_iter(batch.transactions().map(|(_, it)| Transaction::clone(it))), batch.has_more)
            }))
            .await;
            if !transactions.is_empty() {
                upstream.submit(transactions).await?;
            }
            if !has_more {
                break;
            }
        }
        Ok(())
    }
}
