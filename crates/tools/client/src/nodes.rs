//! Retry and failover over the nodes of one chain.

use crate::{Client, Error, flow::Deadline};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};
use stepwise_types::{
    Hash, Height,
    api::{Cause, Governance, Problem},
};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The rest for a node that could not be reached, and so gave no `Retry-After`.
pub(crate) const REST: Duration = Duration::from_millis(500);

/// How long one node may hold a request before we look at the others again.
pub(crate) const POLL: Duration = Duration::from_secs(10);

/// How long a survey waits for a silent node.
pub(crate) const SURVEY: Duration = Duration::from_secs(1);

/// Several nodes of one chain, and a deadline for everything that is asked of them.
#[derive(Clone, Debug)]
pub struct Nodes {
    clients: Arc<[Client]>,
    witnesses: usize,
    pub(crate) trusts_either: bool,
    /// The node that answered last, which is asked first.
    preferred: Arc<AtomicUsize>,
    /// The highest height at which the witnesses have shown governance.
    governed: Arc<AtomicU64>,
    /// The chain whose governance they have shown. No other is asked about governance.
    chain_id: Arc<OnceLock<Hash>>,
    patience: Duration,
    pub(crate) deadline: Deadline,
}

impl Nodes {
    /// Nodes that are tried until `patience` has passed from now. One that is named twice counts once.
    pub fn new(mut clients: Vec<Client>, patience: Duration) -> Result<Self, Error> {
        if clients.is_empty() {
            return Err(Error::Address("no node was named".to_owned()));
        }
        let mut named = BTreeSet::new();
        clients.retain(|client| named.insert(client.url().to_owned()));
        // Instants overflow long before durations do.
        let patience = patience.min(Duration::from_secs(u32::MAX.into()));
        let deadline = Deadline::after(patience, clients.iter().map(|client| &client.flow));
        Ok(Self { patience, ..Self::until(clients.into(), deadline) }.trusting_either(false))
    }

    fn until(clients: Arc<[Client]>, deadline: Deadline) -> Self {
        Self {
            witnesses: clients.len() / 3 + 1,
            trusts_either: false,
            clients,
            preferred: Arc::default(),
            governed: Arc::default(),
            chain_id: Arc::default(),
            patience: Duration::ZERO,
            deadline,
        }
    }

    /// Of two nodes, one may then show a success or a read while the other is out of service. It could fake them.
    pub fn trusting_either(self, trusts_either: bool) -> Self {
        let mut clients = self.clients.to_vec();
        let deciding = if clients.len() == 2 { 2 } else { self.witnesses };
        clients.iter_mut().flat_map(|client| &mut client.seen).for_each(|seen| seen.deciding = deciding);
        Self { trusts_either, clients: clients.into(), ..self }
    }

    /// The same nodes as if they were made now, with all that is known of them.
    pub fn renewed(&self) -> Self {
        let deadline = Deadline::after(self.patience, self.clients.iter().map(|client| &client.flow));
        Self { deadline, ..self.clone() }
    }

    /// Each node by itself, with the same deadline.
    pub(crate) fn one_by_one(&self) -> impl Iterator<Item = Self> {
        self.clients.iter().map(|client| Self::until([client.clone()].into(), self.deadline.clone()))
    }

    /// One of them, with all that is known of the chain.
    pub(crate) fn only(&self, client: &Client) -> Self {
        Self { clients: [client.clone()].into(), witnesses: 1, preferred: Arc::default(), ..self.clone() }
    }

    /// The same nodes, all of which are witnesses.
    pub(crate) fn needing_all(&self) -> Self {
        Self { witnesses: self.clients.len(), ..self.clone() }
    }

    /// More than a third of the nodes, so that one of them is honest unless over a third lie.
    pub fn witnesses(&self) -> usize {
        self.witnesses
    }

    /// The nodes, in the order given.
    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// Repeats `attempt` until it succeeds or the [witnesses](Self::witnesses) refuse it for good, moving on to the
    /// next node after each error. No node is asked before its `Retry-After`. At the deadline it gives the last error.
    /// A node whose answer is long in arriving keeps its chance, while the next is asked as well.
    pub async fn retry<T, F>(&self, attempt: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let count = self.clients.len();
        // None while a node is being asked, and once it is ruled out.
        let mut free_at = vec![Some(Instant::now()); count];
        let mut misses = vec![0; count];
        let mut index = (self.preferred.load(Ordering::Relaxed) + count - 1) % count;
        let (mut last, mut refusals) = (None, 0);
        let (mut running, mut slow_at) = (FuturesUnordered::new(), None);
        loop {
            let order = (1..=count).map(|step| (index + step) % count);
            let next = order.filter_map(|next| Some((free_at[next]?, next))).min_by_key(|(at, _)| *at);
            let finished = match (next, slow_at.filter(|_| !running.is_empty())) {
                (Some((at, next)), None) if last.is_none() || at.max(Instant::now()) < self.deadline() => {
                    if last.is_some() {
                        sleep_until(at).await;
                    }
                    Err(next)
                }
                (_, None) => return Err(last.expect("an attempt has failed")),
                (Some((at, next)), Some(slow_at)) => {
                    let wait = self.deadline.limit(timeout_at(at.max(slow_at), running.next()));
                    wait.await.transpose().map(Option::flatten).map_err(|_| next)
                }
                (None, Some(_)) => Ok(self.deadline.limit(running.next()).await.flatten()),
            };
            let (asked, result): (usize, Result<T, Error>) = match finished {
                Ok(Some(finished)) => finished,
                Ok(None) => {
                    let url = self.clients[index].url().to_owned();
                    let reason = "none was final before the deadline".to_owned();
                    return Err(last.unwrap_or(Error::Unreachable { url, reason }));
                }
                Err(next) => {
                    let client = self.clients[next].clone();
                    (index, free_at[next]) = (next, None);
                    slow_at = Some(Instant::now() + client.timeout.min(POLL));
                    running.push(attempt(client).map(move |result| (next, result)));
                    continue;
                }
            };
            let error = match result {
                Err(error) if error.is_retryable() || error.rules_out_node() => error,
                Err(error) if refusals + 1 < self.must_refuse(&error) => {
                    refusals += 1;
                    error
                }
                result => {
                    self.preferred.store(asked, Ordering::Relaxed);
                    return result;
                }
            };
            let now = Instant::now();
            // A balancer at that URL may have another node that holds what this one lacks.
            let is_lacking = error.is(Cause::Pruned) || error.is(Cause::NotFound);
            misses[asked] += usize::from(is_lacking);
            free_at[asked] = match error.is_retryable() {
                true => now.checked_add(error.retry_after().unwrap_or(REST)),
                false => (is_lacking && misses[asked] < crate::source::TRIES).then_some(now),
            };
            if asked == index {
                slow_at = Some(now);
            }
            last = Some(error);
        }
    }

    /// Each node has its own list of withdrawn certificates, so one's word is not enough where there is another to ask.
    fn must_refuse(&self, error: &Error) -> usize {
        self.witnesses.max(if error.is(Cause::Forbidden) { self.clients.len().min(2) } else { 1 })
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.deadline.get()
    }

    /// Has [`Self::retry`] start with the node at this place.
    pub(crate) fn prefer(&self, index: usize) {
        self.preferred.store(index, Ordering::Relaxed);
    }

    /// Whether the witnesses have shown governance yet.
    pub(crate) fn has_chain(&self) -> bool {
        self.chain_id.get().is_some()
    }

    /// From now on, governance counts only from a node that has reached this height of this chain.
    pub(crate) fn pass_over_those_behind(&self, chain_id: Hash, height: Height) {
        self.chain_id.get_or_init(|| chain_id);
        self.governed.fetch_max(height, Ordering::Relaxed);
    }

    /// The same client, which takes no answer from another chain than the witnesses'.
    pub(crate) fn on_chain(&self, client: &Client) -> Client {
        self.chain_id.get().map_or(client.clone(), |id| client.on_chain(*id))
    }

    /// One node's view of governance. It is refused if the witnesses have shown a later one, since a step that
    /// went back in time would take what the last step did for undone.
    pub(crate) async fn governance(&self, client: &Client) -> Result<Governance, Error> {
        let chain = self.on_chain(client).governance().await?;
        let seen = self.governed.load(Ordering::Relaxed);
        if chain.height < seen {
            let detail = format!("{} is at {}, not {seen}", client.url(), chain.height);
            return Err(Problem::new(Cause::NotYet, detail).into());
        }
        Ok(chain)
    }

    /// Returns once a node has finalized `height`.
    pub async fn reach(&self, height: Height) -> Result<(), Error> {
        self.retry(|client| async move {
            let reached = client.status().await?.height;
            if reached >= height {
                return Ok(());
            }
            let next = client.block(reached + 1, POLL).await?.header.height;
            if next == height { Ok(()) } else { Err(not_yet(format!("it is at {next}, not {height}"))) }
        })
        .await
    }
}

/// Makes [`Nodes::retry`] go round again without a rest, after an attempt that has waited already.
pub(crate) fn not_yet(detail: String) -> Error {
    Problem { retry_after: Some(0), ..Problem::new(Cause::NotYet, detail) }.into()
}
