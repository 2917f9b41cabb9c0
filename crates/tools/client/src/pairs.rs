//! With two nodes, more than a third is one, which may be the liar. So both decide, unless the user trusts either.

use crate::{Client, Error, Nodes, witnesses::PAUSE};
use futures::future::pending;
use std::time::Duration;
use stepwise_types::{Hash, api::Cause, lag::STALE_BLOCKS};
use tokio::time::{Instant, sleep};

/// A node is stuck once it has shown no new block for this long, and for [`STALE_BLOCKS`].
const STUCK_AFTER: Duration = Duration::from_secs(5);

impl Nodes {
    /// Runs `ask`, which takes the witnesses' word, so that it needs as many nodes as a read.
    pub async fn deciding<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(Self) -> F,
    ) -> Result<T, Error> {
        self.seconded(None, ask, |_| true).await
    }

    /// Runs `ask` so that it needs both of two nodes. If either is trusted and one is out of service, the other's answer
    /// counts if it `may_stand_alone`. Any other number of nodes has its usual witnesses.
    pub(crate) async fn seconded<T, F: Future<Output = Result<T, Error>>>(
        &self,
        chain_id: Option<Hash>,
        ask: impl Fn(Self) -> F,
        may_stand_alone: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let [first, second] = self.clients() else { return ask(self.clone()).await };
        if !self.trusts_either {
            return Box::pin(ask(self.needing_all())).await;
        }
        let alone = async |own: &Client, other: &Client| {
            let other = chain_id.map_or(other.clone(), |id| other.on_chain(id));
            if self.deadline.limit(out_of_service(other)).await.is_some()
                && let Ok(answer) = Box::pin(ask(self.only(own))).await
                && may_stand_alone(&answer)
            {
                return own.believed().map(|()| answer);
            }
            pending().await
        };
        let error = tokio::select! {
            result = Box::pin(ask(self.needing_all())) => match result {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            },
            answer = alone(first, second) => return answer,
            answer = alone(second, first) => return answer,
        };
        // One of them may never be able to answer, as when it has pruned the block, or alone has withdrawn the certificate.
        let is_its_own = |error: &Error| error.rules_out_node() || error.is(Cause::Forbidden);
        match tokio::join!(Box::pin(ask(self.only(first))), Box::pin(ask(self.only(second)))) {
            (Ok(answer), Err(other)) if is_its_own(&other) && may_stand_alone(&answer) => {
                first.believed().map(|()| answer)
            }
            (Err(other), Ok(answer)) if is_its_own(&other) && may_stand_alone(&answer) => {
                second.believed().map(|()| answer)
            }
            (Err(one), Err(other)) if !one.is_retryable() && !other.is_retryable() => Err(one),
            _ => Err(error),
        }
    }
}

impl Client {
    /// Its answer counts alone, and so does its checkpoint.
    fn believed(&self) -> Result<(), Error> {
        self.seen.iter().try_for_each(|seen| seen.trust(self.url()))
    }
}

/// Returns once the node gives no status, or is stuck.
async fn out_of_service(client: Client) {
    // A node that lacks the checkpoint may be in service all the same.
    let client = client.having_seen(None);
    let mut progress = (None, Instant::now());
    while let Ok(status) = client.status().await {
        let patience = Duration::from_millis(status.block_time_ms).saturating_mul(STALE_BLOCKS);
        if progress.0 != Some(status.height) {
            progress = (Some(status.height), Instant::now());
        } else if progress.1.elapsed() > patience.max(STUCK_AFTER) {
            return;
        }
        sleep(PAUSE.max(patience / 20)).await;
    }
}
