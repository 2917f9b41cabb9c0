//! Sending a transaction so that no answer invites paying twice.
//!
//! A final error always means that no copy was taken. Once one may have been, the only results are a status, or
//! a retryable error that leaves the outcome unknown.

use crate::{
    Client, Error, Nodes,
    nodes::{POLL, not_yet},
};
use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};
use stepwise_types::{
    Hash, Height, Transaction,
    api::{Cause, Fate, TransactionStatus},
    limits::EXPIRY_WINDOW,
};

/// How far a sender follows its transaction.
#[derive(Clone, Copy, PartialEq)]
enum Until {
    Taken,
    Final,
}

impl Nodes {
    /// Sends a transaction until a node holds it, which is `pending`, or it turns out to be final already.
    pub async fn submit(&self, chain_id: &Hash, sent: &Transaction) -> Result<TransactionStatus, Error> {
        self.send(sent.id(chain_id), sent, Until::Taken).await
    }

    /// Sends a transaction and waits for its final status, sending it again wherever a node has lost it.
    pub async fn finalize(&self, chain_id: &Hash, sent: &Transaction) -> Result<TransactionStatus, Error> {
        self.send(sent.id(chain_id), sent, Until::Final).await
    }

    async fn send(&self, id: Hash, sent: &Transaction, until: Until) -> Result<TransactionStatus, Error> {
        let may_be_taken = &AtomicBool::new(false);
        // It gives no status if it is too late to send, and the node has no record.
        let attempt = |client: Client| async move {
            // A node that is down or not ready cannot take it, so a later refusal is still final.
            client.ready().await?;
            let is_first = !may_be_taken.swap(true, Ordering::Relaxed);
            let refusal = match client.submit(sent).await {
                Ok(_) if until == Until::Taken => {
                    return Ok(Some(TransactionStatus::not_run(id, Fate::Pending)));
                }
                Ok(_) => None,
                Err(error) if error.is_retryable() || error.problem().is_none() => return Err(error),
                // Another process may have sent it in time.
                Err(error) if !is_first || error.is(Cause::Expired) => Some(error),
                Err(error) => {
                    may_be_taken.store(false, Ordering::Relaxed);
                    return Err(error);
                }
            };
            let is_too_late = refusal.as_ref().is_some_and(|refusal| refusal.is(Cause::Expired));
            let status = client.transaction(&id, if is_too_late { Duration::ZERO } else { POLL }).await?;
            match refusal {
                _ if status.status.is_final() => Ok(Some(status)),
                _ if is_too_late => Ok(None),
                Some(refusal) => Err(not_yet(refusal.to_string())),
                None => Err(not_yet("the transaction is not final".to_owned())),
            }
        };
        let result = match self.retry(attempt).await {
            Ok(Some(status)) => Ok(status),
            Ok(None) => self.search(id, sent.expires).await,
            Err(error) => Err(error),
        };
        result.map_err(|error| match may_be_taken.load(Ordering::Relaxed) && !error.is_retryable() {
            true => not_yet(error.to_string()),
            false => error,
        })
    }

    /// Looks in every block that could have run it. One that is pruned leaves the others to tell.
    async fn search(&self, id: Hash, expires: Height) -> Result<TransactionStatus, Error> {
        let mut verdict = Ok(TransactionStatus::not_run(id, Fate::Expired));
        for height in expires.saturating_sub(EXPIRY_WINDOW).max(1)..=expires {
            match self.retry(|client| async move { client.results(height, POLL).await }).await {
                Ok(block) => {
                    if let Some(status) = block.results.into_iter().find(|status| status.id == id) {
                        return Ok(status);
                    }
                }
                Err(error) if error.is(Cause::Pruned) => verdict = Err(error),
                Err(error) => return Err(error),
            }
        }
        verdict
    }
}
