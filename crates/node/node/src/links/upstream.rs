//! A follower's upstream nodes, and how transactions are handed to them.

use crate::health::Refused;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::{mem, sync::Arc, time::Duration};
use stepwise_chain::{Epochs, Handover, Request, Response, Source, SourceError};
use stepwise_consensus::Term;
use stepwise_host::Host;
use stepwise_trust::Recovery;
use stepwise_types::{
    Hash, Transaction,
    api::{MAX_BATCH, SentBytes},
    governance::Message,
};

/// How much sooner an upstream node is asked whether it is ready than the one after it.
const HEAD_START: Duration = Duration::from_millis(250);

/// A node that takes this long to say whether it is ready counts as cut off. Clients may wait for it twice, and the
/// Python client leaves a node after 5 seconds.
const SILENCE: Duration = Duration::from_millis(1500);

/// The time from the start within which further nodes may be tried. Those may be followers, which try others in turn.
const DETOURS: Duration = Duration::from_millis(3500);

/// A request is closed at this size, so that it stays within the API's limit even if every byte must be escaped.
const REQUEST_BYTES: usize = 512 << 10;

/// A node that a follower reads from and relays to. A call fails only if it is worth repeating.
pub trait Upstream: Source {
    /// Fails unless the node answers clients, and so is up to date.
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>>;

    /// Has it ask a quorum of validators how far the chain is, through at most `hops` further nodes.
    fn ask_tip(&self, _hops: u8) -> BoxFuture<'_, Option<stepwise_types::Height>> {
        futures::future::ready(None).boxed()
    }

    /// Hands over transactions in one request, and gives a reply for each.
    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>>;

    /// Hands over a governance message.
    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>>;
}

/// What an upstream node did with a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It has run, or a validator has accepted it.
    Taken,
    /// A validator keeps it until its member's turn.
    Queued,
    /// It was not taken, for lack of room.
    Full,
    /// Any other answer, or none. The follower found nothing wrong with it, so it passes no other refusal on.
    Unsure,
}

impl From<Result<Hash, Refused>> for Reply {
    fn from(verdict: Result<Hash, Refused>) -> Self {
        match verdict {
            Ok(_) => Self::Taken,
            Err(Refused::Queued) => Self::Queued,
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

/// Transactions on their way upstream.
struct Errand<'a> {
    transactions: &'a [&'a Transaction],
    /// If they have waited on this node, the terms in which they did.
    waited_in: Option<&'a Epochs>,
    replies: Vec<Reply>,
    /// The places of those that another node is to be asked about.
    open: Vec<usize>,
    /// The nodes that have been asked.
    asked: Vec<usize>,
}

impl Errand<'_> {
    fn note(&mut self, place: usize, reply: Reply) {
        match reply {
            Reply::Unsure => self.open.push(place),
            // An earlier node may have taken it.
            Reply::Full if !self.asked.is_empty() => {}
            Reply::Full | Reply::Taken | Reply::Queued => self.replies[place] = reply,
        }
    }
}

/// As many of these as one request holds.
fn next_request<'a>(transactions: impl Iterator<Item = &'a Transaction>) -> Vec<Transaction> {
    let (mut bytes, mut calls, mut size) = (0, 0, SentBytes::default());
    let fits = |it: &&Transaction| {
        let before = bytes;
        // The node is sent a whole envelope, and takes all its calls.
        let added = size.of(it);
        bytes += added;
        calls +=
            it.envelope().map_or(1, |whole| if added > whole.encoded_size() { whole.count() } else { 0 });
        before < REQUEST_BYTES && calls <= MAX_BATCH
    };
    transactions.take_while(fits).cloned().collect()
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

    /// Hands over governance messages that have waited in these terms, and says whether they are done with.
    pub async fn govern(&self, messages: Vec<Message>, waited_in: &Epochs) -> bool {
        let Some(index) = self.target(&[]).await else { return false };
        let send = async {
            self.check_terms(index, waited_in).await?;
            for message in messages {
                self.upstream[index].govern(message).await?;
            }
            Ok(())
        };
        send.await.inspect_err(|error| self.failed(index, error)).is_ok()
    }

    /// Hands over transactions that are new, or have waited in these terms, and gives a reply for each. What one node
    /// leaves unsure goes to the next.
    pub async fn submit(&self, transactions: &[&Transaction], waited_in: Option<&Epochs>) -> Vec<Reply> {
        let end = self.host.elapsed() + DETOURS;
        let (replies, open) = (vec![Reply::Unsure; transactions.len()], (0..transactions.len()).collect());
        let mut errand = Errand { transactions, waited_in, replies, open, asked: Vec::new() };
        if self.offer(&mut errand).await {
            let left = end.saturating_sub(self.host.elapsed());
            self.host.timeout(left, async { while self.offer(&mut errand).await {} }).await;
        }
        errand.replies
    }

    /// Offers what is open to one more node, if any is ready. The requests go one after another, so that it keeps the order.
    async fn offer(&self, errand: &mut Errand<'_>) -> bool {
        if errand.open.is_empty() {
            return false;
        }
        let Some(Some(index)) = self.host.timeout(SILENCE, self.target(&errand.asked)).await else {
            return false;
        };
        let mut unsent = &mem::take(&mut errand.open)[..];
        while !unsent.is_empty() {
            let request = next_request(unsent.iter().map(|&place| errand.transactions[place]));
            let count = request.len();
            let replies = self.ask(index, request, errand.waited_in).await;
            if replies.len() != count {
                break;
            }
            unsent.iter().zip(replies).for_each(|(&place, reply)| errand.note(place, reply));
            unsent = &unsent[count..];
        }
        errand.open.extend(unsent);
        errand.asked.push(index);
        true
    }

    /// One node's replies, or none if it fails.
    async fn ask(
        &self,
        index: usize,
        transactions: Vec<Transaction>,
        waited_in: Option<&Epochs>,
    ) -> Vec<Reply> {
        let send = async {
            if let Some(ours) = waited_in {
                self.check_terms(index, ours).await?;
            }
            self.upstream[index].submit(transactions).await
        };
        let answer = tokio::select! {
            biased;
            answer = send => answer,
            error = self.falls_silent(index) => Err(error),
        };
        let replies = answer.inspect_err(|error| self.failed(index, error)).unwrap_or_default();
        if replies.iter().any(|reply| matches!(reply, Reply::Full | Reply::Unsure)) {
            self.pass_from(index);
        }
        replies
    }

    /// Fails unless a node shows that it has no later term than `ours`, and no other loss. A payment that waited here
    /// may have expired in lost blocks, and been signed afresh.
    ///
    /// It asks from the first term on, since a loss may have given up the term that this node is in.
    async fn check_terms(&self, index: usize, ours: &Epochs) -> Result<(), SourceError> {
        let is_known = |loss: &Recovery| {
            ours.losses().iter().any(|own| *own == loss || own.last == loss.last && own.number > loss.number)
        };
        let mut term = Term { epoch: 0, recoveries: 0 };
        loop {
            let request = Request::Handovers { epoch: term.epoch, recoveries: term.recoveries };
            let Response::Handovers(handovers) = self.upstream[index].ask(request).await? else {
                return Err(SourceError("it did not give its handovers".to_owned()));
            };
            let Some(last) = handovers.last().map(Handover::term) else { return Ok(()) };
            let mut recoveries = handovers.iter().filter_map(Handover::recovery).map(|it| &it.recovery);
            if last <= term
                || last > ours.term()
                || recoveries.any(|it| it.may_lose_payments && !is_known(it))
            {
                return Err(SourceError("it has a term that this node lacks".to_owned()));
            }
            term = last;
        }
    }

    /// A busy node or a slow link may need long for a large request, so a small one tells those from a silent node.
    async fn falls_silent(&self, index: usize) -> SourceError {
        loop {
            self.host.sleep(HEAD_START).await;
            match self.host.timeout(SILENCE, self.upstream[index].ready()).await {
                Some(Ok(())) => {}
                Some(Err(error)) => return error,
                None => return SourceError("it is silent".to_owned()),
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
