//! Reads, which count once the deciding nodes say the same of one block.

use crate::{
    Client, Error, Nodes,
    witnesses::{PAUSE, REMEMBERED},
};
use futures::future::select_all;
use serde_json::Value;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Mutex, PoisonError},
    time::Duration,
};
use stepwise_types::{
    Height,
    api::{Answer, Status},
};
use tokio::time::{sleep, timeout};

/// How long the nodes get to agree on a checkpoint that covers an answer.
const COVER: Duration = Duration::from_secs(2);

/// What `/v1/status` says of the chain at its height, in any release and to any reader. The rest is the answering node's own view.
const STATUS_FACTS: [(&str, &str); 9] = [
    (
        "",
        "chain_id time_ms state_root ledger_root code_hash layout block_time_ms budget_ms protocol void held_calls overdue",
    ),
    (
        "/migration",
        "phase total swept on_access deleted parked remaining is_return enactment_height finish_height",
    ),
    ("/upgrade", "sequence stage lock_height"),
    ("/upgrade/terms", "code_hash height layout ceiling skip_trial mode replaces"),
    ("/provisional", "enactment_height old_code_hash old_layout closes_at_height"),
    ("/protocol_change", "to height lock_height ending"),
    ("/block_time_change", "to height lock_height ending"),
    ("/capacity_change", "to height lock_height ending"),
    ("/roster_change", "height lock_height ending"),
];

impl Nodes {
    /// Runs a query, given as JSON text, on finalized state at `min_height` or later.
    pub async fn query(&self, request: &str, min_height: Height) -> Result<Answer, Error> {
        let ask = async |client: Client| client.query(request, min_height).await;
        Ok(self.read(ask, |answer| (answer.height, answer.result.get().to_owned())).await?.swap_remove(0))
    }

    /// The chain, with the own view of the first node that agrees.
    pub async fn status(&self) -> Result<Status, Error> {
        let facts = |status: &Status| {
            let whole = serde_json::to_value(status).expect("it has only text keys");
            let paths = STATUS_FACTS
                .iter()
                .flat_map(|(part, names)| names.split(' ').map(move |name| format!("{part}/{name}")));
            let facts: Vec<Option<Value>> = paths.map(|path| whole.pointer(&path).cloned()).collect();
            (status.height, facts)
        };
        let mut alike = self.read(async |client: Client| client.status().await, facts).await?;
        // Release 0.8.0 gives none, and must still count for the rest.
        let checkpoint =
            alike[0].checkpoint.filter(|_| alike.iter().all(|it| it.checkpoint == alike[0].checkpoint));
        Ok(Status { checkpoint, ..alike.swap_remove(0) })
    }

    /// The answers of the deciding nodes, once they have one `key`, which is the block's height and what is said of it.
    pub(crate) async fn read<T: Clone, K: PartialEq, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(Client) -> F,
        key: impl Fn(&T) -> (Height, K),
    ) -> Result<Vec<T>, Error> {
        if let [_] = self.clients() {
            return Ok(vec![self.retry(ask).await?]);
        }
        let heights = Mutex::new(Heights::default());
        let heights = || heights.lock().unwrap_or_else(PoisonError::into_inner);
        let aimed = async |client: Client| {
            let at = heights().next_for(client.url());
            let answer = ask(client.clone().at(at)).await?;
            heights().note(client.url(), key(&answer).0);
            Ok(answer)
        };
        let concur = async |nodes: Self| nodes.concur(&aimed, &key, false).await;
        let alike = self.deciding(concur).await?.swap_remove(0);
        self.cover(key(&alike[0]).0).await;
        Ok(alike)
    }

    /// Has the checkpoint reach a block that the deciding nodes have shown. They may have been at different heights,
    /// and then gave different checkpoints.
    pub(crate) async fn cover(&self, height: Height) {
        let poll = async |client: &Client| {
            let is_short = || client.seen.as_ref().is_some_and(|seen| seen.is_short_of(height));
            while is_short() {
                drop(client.status().await);
                if is_short() {
                    sleep(PAUSE).await;
                }
            }
        };
        let _ = timeout(COVER, select_all(self.clients().iter().map(|client| Box::pin(poll(client))))).await;
    }
}

/// The blocks from which each node has answered one read, the last first.
#[derive(Default)]
struct Heights(BTreeMap<String, VecDeque<Height>>);

impl Heights {
    fn note(&mut self, url: &str, height: Height) {
        let own = self.0.entry(url.to_owned()).or_default();
        own.retain(|it| *it != height);
        own.push_front(height);
        own.truncate(REMEMBERED);
    }

    /// Nodes meet at a later block and never at an earlier one, or a liar could choose an old answer.
    fn next_for(&self, url: &str) -> Option<Height> {
        let own = *self.0.get(url)?.iter().max()?;
        // A node refuses a height that no chain can have.
        let is_later = |height: &Height| *height > own && i64::try_from(*height).is_ok();
        self.0.values().flatten().copied().filter(is_later).min().or(Some(own))
    }
}
