//! Reads, and asks what became of transactions.

use super::session::{Session, failure};
use crate::record::{Answer, Event, Micros, Reading, Status};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use stepwise_client::Error;
use stepwise_types::{
    Hash,
    api::{Cause, Fate, TransactionStatus},
};

/// How long a read is retried.
const READ_PATIENCE: Micros = 20_000_000;

/// Asks one node after another until one answers.
pub async fn read(session: Arc<Session>, request: String) {
    let number = session.reads.fetch_add(1, Relaxed);
    let deadline = session.now() + READ_PATIENCE;
    let mut node = session.pick();
    for attempt in 1.. {
        let target = &session.nodes[node];
        let slot = target.read_slots.acquire().await;
        let floor = target.floor.load(Relaxed);
        let result = match session.now() < deadline {
            true => target.client().query(&request, 0).await,
            false => Err(Error::Unreachable {
                url: target.client().url().into(),
                reason: "the read timed out".into(),
            }),
        };
        drop(slot);
        let retry = result.as_ref().is_err_and(|error| error.is_retryable() && !error.is(Cause::Parked));
        let answer = match result {
            Ok(answer) => {
                session.named.fetch_max(answer.height, Relaxed);
                let result =
                    serde_json::from_str(answer.result.get()).unwrap_or_else(|_| answer.result.get().into());
                Answer::Given(Reading { height: answer.height, result })
            }
            Err(error) => failure(&error),
        };
        let (at, request) = (session.now(), request.clone());
        session.recorder.add(Event::Read { number, at, node, floor, request, answer });
        if !retry || at >= deadline {
            return;
        }
        node = session.fail_over(node, attempt).await;
    }
}

/// Asks a node what became of a transaction.
pub async fn status(session: &Session, node: usize, id: Hash) {
    let target = &session.nodes[node];
    let floor = target.floor.load(Relaxed);
    let answer = word_on(target.client().transaction(&id, Duration::ZERO).await);
    session.recorder.add(Event::Status { at: session.now(), node, floor, id, answer });
}

/// A node's answer about a transaction, as the record has it.
pub fn word_on(answer: Result<TransactionStatus, Error>) -> Answer<Status> {
    match answer {
        Ok(status) => match (status.status, status.height) {
            (Fate::Succeeded, Some(height)) => Answer::Given(Status::Succeeded(height)),
            (Fate::Failed, Some(height)) => Answer::Given(Status::Failed(height)),
            (Fate::Succeeded | Fate::Failed, None) => Answer::Rejected("a final status has no height".into()),
            (Fate::Expired, _) => Answer::Given(Status::Expired),
            (Fate::Pending | Fate::Unknown, _) => Answer::Given(Status::Open),
        },
        Err(error) => failure(&error),
    }
}
