//! Retry and failover over the nodes of one chain.

use crate::{Client, Error};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};
use stepwise_types::{
    Height,
    api::{Cause, Governance, Problem},
};
use tokio::time::{Instant, sleep_until, timeout_at};

/// The rest for a node that could not be reached, and so gave no `Retry-After`.
const REST: Duration = Duration::from_millis(500);

/// How long one node may hold a request before we look at the others again.
pub(crate) const POLL: Duration = Duration::from_secs(10);

/// How long a survey waits for a silent node.
const SURVEY: Duration = Duration::from_secs(1);

/// Several nodes of one chain, and a deadline for everything that is asked of them.
#[derive(Clone, Debug)]
pub struct Nodes {
    clients: Arc<[Client]>,
    /// The node that answered last, which is asked first.
    preferred: Arc<AtomicUsize>,
    /// The highest height at which any node has shown governance.
    governed: Arc<AtomicU64>,
    deadline: Instant,
}

impl Nodes {
    /// Nodes that are tried until `patience` has passed from now.
    pub fn new(clients: Vec<Client>, patience: Duration) -> Result<Self, Error> {
        if clients.is_empty() {
            return Err(Error::Address("no node was named".to_owned()));
        }
        // Instants overflow long before durations do.
        let deadline = Instant::now() + patience.min(Duration::from_secs(u32::MAX.into()));
        Ok(Self { clients: clients.into(), preferred: Arc::default(), governed: Arc::default(), deadline })
    }

    /// The nodes, in the order given.
    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// Repeats `attempt` until it succeeds or fails for good, moving on to the next node after each
    /// retryable error. No node is asked before its `Retry-After`. At the deadline it gives the last error.
    pub async fn retry<T, F>(&self, attempt: impl Fn(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let count = self.clients.len();
        let mut free_at = vec![Instant::now(); count];
        let mut index = self.preferred.load(Ordering::Relaxed);
        let mut last = None;
        loop {
            let client = &self.clients[index];
            let error = match timeout_at(self.deadline, attempt(client.clone())).await {
                Ok(Err(error)) if error.is_retryable() || error.rules_out_node() => error,
                Ok(result) => {
                    self.preferred.store(index, Ordering::Relaxed);
                    return result;
                }
                Err(_) => {
                    let (url, reason) =
                        (client.name.to_string(), "none was final before the deadline".to_owned());
                    return Err(last.unwrap_or(Error::Unreachable { url, reason }));
                }
            };
            let now = Instant::now();
            let rest =
                if error.rules_out_node() { Duration::MAX } else { error.retry_after().unwrap_or(REST) };
            free_at[index] = now.checked_add(rest).unwrap_or(self.deadline);
            index =
                (1..=count).map(|step| (index + step) % count).min_by_key(|&next| free_at[next]).unwrap_or(0);
            if free_at[index].max(now) >= self.deadline {
                return Err(error);
            }
            last = Some(error);
            sleep_until(free_at[index]).await;
        }
    }

    /// One node's view of governance. It is refused if a node has shown a later one, since a step that
    /// went back in time would take what the last step did for undone.
    pub(crate) async fn governance(&self, client: &Client) -> Result<Governance, Error> {
        let chain = client.governance().await?;
        let seen = self.governed.fetch_max(chain.height, Ordering::Relaxed);
        if chain.height < seen {
            return Err(not_yet(format!("it is at {}, not {seen}", chain.height)));
        }
        Ok(chain)
    }

    /// Asks every node for governance, so that later steps pass over those that are behind.
    pub(crate) async fn survey(&self) {
        let views = self.clients.iter().map(|client| self.governance(client));
        // The nodes that have answered by then have left their heights.
        let _ = timeout_at(Instant::now() + SURVEY, futures::future::join_all(views)).await;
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
