//! A follower's upstream nodes, and how transactions are handed to them.

use crate::Refused;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all, ready},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_consensus::Term;
use stepwise_host::Host;
use stepwise_types::{Hash, Transaction, api::MAX_BATCH, governance::Message};

/// How much sooner an upstream node is asked whether it is ready than the one after it.
const HEAD_START: Duration = Duration::from_millis(250);

/// A node that takes this long to say whether it is ready counts as cut off. Clients may wait for it twice, and the
/// Python client leaves a node after 5 seconds.
const SILENCE: Duration = Duration::from_millis(1500);

/// A request is closed at this size, so that it stays within the API's limit even if every byte must be escaped.
const REQUEST_BYTES: usize = 512 << 10;

/// A node that a follower reads from and relays to. A call fails only if it is worth repeating.
pub trait Upstream: Source {
    /// Fails unless the node answers clients, and so is up to date.
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>>;

    /// Hands over transactions in one request, and gives a reply for each.
    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>>;

    /// Hands over a governance message.
    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>>;
}

/// What an upstream node did with a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It has run, or a validator holds it.
    Taken,
    /// It was not taken, for lack of room.
    Full,
    /// Any other answer, or none. The follower found nothing wrong with it, so it passes no other refusal on.
    Unsure,
}

impl From<Result<Hash, Refused>> for Reply {
    fn from(verdict: Result<Hash, Refused>) -> Self {
        match verdict {
            Ok(_) => Self::Taken,
            Err(Refused::Full) => Self::Full,
            Err(_) => Self::Unsure,
        }
    }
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

/// The upstream nodes, and whose turn it is. The turn passes whenever a node fails or refuses.
pub struct Turns<'a> {
    host: &'a Host,
    upstream: &'a [Arc<dyn Upstream>],
    /// A node's index, and whether it has been found ready in this turn.
    turn: Mutex<(usize, bool)>,
}

impl<'a> Turns<'a> {
    pub fn new(host: &'a Host, upstream: &'a [Arc<dyn Upstream>]) -> Self {
        Self { host, upstream, turn: Mutex::default() }
    }

    /// Waits until the node whose turn it is has been found ready, and says whether any is.
    pub async fn choose(&self) -> bool {
        self.target(&[]).await.is_some()
    }

    /// Gives the turn to the next node.
    pub fn pass(&self) {
        let index = self.turn.lock().0;
        self.pass_from(index);
    }

    /// Whether the node whose turn it is has a recovery after this term, or is silent. If so, the turn passes.
    pub async fn may_have_recovery_after(&self, Term { epoch, recoveries }: Term) -> bool {
        let Some(index) = self.target(&[]).await else { return true };
        let may_have = match self.upstream[index].ask(Request::Handovers { epoch, recoveries }).await {
            Ok(Response::Handovers(later)) => later.iter().any(|handover| handover.recovery().is_some()),
            // A node of 0.4.0 does not know the question.
            _ => self.upstream[index].ready().await.is_err(),
        };
        if may_have {
            self.pass_from(index);
        }
        may_have
    }

    /// Hands over a governance message, and says whether that is done with.
    pub async fn govern(&self, message: Message) -> bool {
        let Some(index) = self.target(&[]).await else { return false };
        self.upstream[index].govern(message).await.inspect_err(|error| self.failed(index, error)).is_ok()
    }

    /// Hands over transactions, and gives a reply for each.
    pub async fn submit(&self, transactions: &[&Transaction]) -> Vec<Reply> {
        let (mut count, mut bytes) = (0, 0);
        let requests = transactions.split_inclusive(|transaction| {
            (count, bytes) = (count + 1, bytes + transaction.encoded_size());
            let is_full = count == MAX_BATCH || bytes >= REQUEST_BYTES;
            (count, bytes) = if is_full { (0, 0) } else { (count, bytes) };
            is_full
        });
        let requests = Vec::from_iter(requests.map(|request| self.submit_in_turn(request)));
        join_all(requests).await.concat()
    }

    /// What one node leaves unsure goes to the next. That may be full, but the first may still have taken it.
    async fn submit_in_turn(&self, transactions: &[&Transaction]) -> Vec<Reply> {
        let mut replies = vec![Reply::Unsure; transactions.len()];
        let (mut open, mut asked) = (Vec::from_iter(0..transactions.len()), Vec::new());
        while !open.is_empty()
            && let Some(Some(index)) = self.host.timeout(SILENCE, self.target(&asked)).await
        {
            let request = open.iter().map(|&place| transactions[place].clone()).collect();
            let mut answer = self.ask(index, request).await.into_iter();
            open.retain(|&place| {
                let reply = answer.next().unwrap_or(Reply::Unsure);
                if reply == Reply::Taken || asked.is_empty() {
                    replies[place] = reply;
                }
                reply == Reply::Unsure
            });
            asked.push(index);
        }
        replies
    }

    /// One node's replies, or none if it fails.
    async fn ask(&self, index: usize, transactions: Vec<Transaction>) -> Vec<Reply> {
        let answer = tokio::select! {
            biased;
            answer = self.upstream[index].submit(transactions) => answer,
            error = self.falls_silent(index) => Err(error),
        };
        let replies = answer.inspect_err(|error| self.failed(index, error)).unwrap_or_default();
        if replies.iter().any(|reply| *reply != Reply::Taken) {
            self.pass_from(index);
        }
        replies
    }

    /// A busy node or a slow link may need long for a large request, so a small one tells those from a silent node.
    async fn falls_silent(&self, index: usize) -> SourceError {
        loop {
            self.host.sleep(HEAD_START).await;
            if self.host.timeout(SILENCE, self.upstream[index].ready()).await.is_none() {
                return SourceError("it is silent".to_owned());
            }
        }
    }

    /// A node that answers clients and was not `asked` yet, by preference the one whose turn it is.
    async fn target(&self, asked: &[usize]) -> Option<usize> {
        let (turn, is_ready) = *self.turn.lock();
        if is_ready && !asked.contains(&turn) {
            return Some(turn);
        }
        let count = self.upstream.len();
        let in_turn = (turn..turn + count).map(|it| it % count).filter(|index| !asked.contains(index));
        let ask = |(index, place): (usize, u32)| async move {
            self.host.sleep(HEAD_START * place).await;
            self.upstream[index].ready().await.ok().map(|()| index)
        };
        let answers = FuturesUnordered::from_iter(in_turn.zip(0..).map(ask));
        let first = answers.filter_map(ready).next().await?;
        *self.turn.lock() = (first, true);
        Some(first)
    }

    fn failed(&self, index: usize, SourceError(error): &SourceError) {
        tracing::debug!(upstream = self.upstream[index].name(), error, "could not relay");
        self.pass_from(index);
    }

    /// Several requests may meet the same trouble, and only the first passes the turn.
    fn pass_from(&self, index: usize) {
        let mut turn = self.turn.lock();
        if turn.0 == index {
            *turn = ((index + 1) % self.upstream.len().max(1), false);
        }
    }
}
