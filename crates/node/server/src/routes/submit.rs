//! Takes members' transactions and envelopes.

use super::Shared;
use crate::{
    App,
    access::{Viewer, public_problem},
    extract::{self, Calls},
    limits,
    refusal::Refusal,
};
use axum::{
    Extension, Json,
    extract::State,
    http::{StatusCode, header},
    response::{AppendHeaders, IntoResponse, Response},
};
use bytes::Bytes;
use std::sync::Arc;
use stepwise_node::Refused;
use stepwise_types::{
    Envelope, Hash, Transaction,
    api::{Problem, SentBytes, Submission, Submitted, Taken},
    limits::MAX_CALL_BYTES,
};

/// The least that a submission counts as, since the node also bounds the number of those that wait.
const REQUEST_BYTES: usize = 3 << 10;

/// The two forms of a submission, for the document.
#[derive(serde::Deserialize, utoipa::ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "handlers read the two forms separately, for better errors")]
enum Posted<'a> {
    One(Box<Submission<'a>>),
    Many(Vec<Submission<'a>>),
}

/// The answer, in the form of the submission.
#[derive(serde::Serialize, utoipa::ToSchema)]
#[serde(untagged)]
enum Submissions {
    One(Taken),
    Many(Vec<Submitted>),
}

/// Send a transaction, an envelope, or an array of them
///
/// Sending the same transaction again, to any node, is safe. An array is answered with an id or a
/// problem for each element, in order.
#[utoipa::path(post, path = "/v1/transactions", request_body = Posted,
    responses((status = 202, description = "Taken, now or earlier", body = Submissions)))]
pub async fn submit(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    body: Bytes,
) -> Result<Response, Refusal> {
    let room = |calls| app.limits.array_elements.take(calls).ok_or_else(|| limits::busy("array elements"));
    if !body.trim_ascii_start().starts_with(b"[") {
        let calls = parse(&app, body, extract::transaction).await?;
        let _room = (calls.len() > 1).then(|| room(calls.len())).transpose()?;
        let taken = submit_all(&app, viewer, vec![Ok(calls)]).await.remove(0)?;
        return Ok((StatusCode::ACCEPTED, Json(Submissions::One(taken))).into_response());
    }
    app.node.serving()?;
    let elements = parse(&app, body, extract::transactions).await?;
    let _room = room(elements.iter().map(|it| it.as_ref().map_or(1, Vec::len)).sum())?;
    let results = submit_all(&app, viewer, elements).await;
    let retry_after = results.iter().filter_map(|result| result.as_ref().err()?.retry_after).max();
    let answers = results.into_iter().map(|it| it.map_or_else(Submitted::Refused, Submitted::Accepted));
    let headers = AppendHeaders(retry_after.map(|seconds| (header::RETRY_AFTER, seconds)));
    Ok((StatusCode::ACCEPTED, headers, Json(Submissions::Many(answers.collect()))).into_response())
}

/// Reads a body, on another thread if that could stall the one that serves.
async fn parse<T: Send + 'static>(
    app: &App,
    body: Bytes,
    read: fn(&[u8]) -> Result<T, Problem>,
) -> Result<T, Refusal> {
    Ok(if body.len() <= MAX_CALL_BYTES {
        read(&body)
    } else {
        app.limits.parsing.blocking(move || read(&body)).await?
    }?)
}

/// Gives one result for each element, in order.
async fn submit_all(
    app: &App,
    viewer: Viewer,
    elements: Vec<Result<Calls, Problem>>,
) -> Vec<Result<Taken, Problem>> {
    let (mut transactions, chain_id) = (Vec::new(), app.node.chain_id());
    let mut take = |calls: Calls| {
        viewer.acts_for(&calls[0].signer)?;
        if let Some(member) = viewer.member() {
            calls.iter().for_each(|call| app.sent.note(&member, &call.id(&chain_id)));
        }
        let slot = (calls.len(), calls[0].envelope().cloned());
        transactions.extend(calls);
        Ok(slot)
    };
    let slots: Vec<_> = elements.into_iter().map(|element| element.and_then(&mut take)).collect();
    let mut verdicts = hand_in(app, viewer, transactions).await.into_iter();
    let answer = |slot: Result<(usize, Option<Arc<Envelope>>), Problem>| {
        let (count, envelope) = slot.map_err(|problem| (problem, 1))?;
        let calls = joined(verdicts.by_ref().take(count).collect()).map_err(|problem| (problem, count))?;
        Ok(match envelope {
            Some(envelope) => Taken { id: envelope.id(&chain_id), calls },
            None => Taken { id: calls[0], calls: Vec::new() },
        })
    };
    let answers = Vec::from_iter(slots.into_iter().map(answer));
    app.payments.note(answers.iter().map(|answer| match answer {
        Ok(Taken { id, calls }) if calls.is_empty() => Ok(std::slice::from_ref(id)),
        Ok(Taken { calls, .. }) => Ok(&calls[..]),
        Err((problem, count)) => Err((problem, *count)),
    }));
    let shown = |(problem, _)| if viewer == Viewer::Operator { problem } else { public_problem(problem) };
    answers.into_iter().map(|answer| answer.map_err(shown)).collect()
}

/// The calls' ids if each has a reserved place or has run. Otherwise the refusal that asks most of the client.
fn joined(verdicts: Vec<Result<Hash, Refused>>) -> Result<Vec<Hash>, Problem> {
    let refusals = || verdicts.iter().filter_map(|verdict| verdict.as_ref().err());
    let urgency = |refused: &&Refused| match refused {
        Refused::Queued => 0,
        Refused::Invalid(_) | Refused::Void(_) => 2,
        _ => 1,
    };
    let Some(worst) = refusals().max_by_key(urgency) else {
        return Ok(verdicts.into_iter().flatten().collect());
    };
    let Refusal(problem) = worst.clone().into();
    if *worst == Refused::Full && refusals().filter(|it| *it == worst).count() < verdicts.len() {
        return Err(Problem {
            detail: "some of its calls were not taken; send the same bytes again".into(),
            ..problem
        });
    }
    Err(problem)
}

/// Gives transactions to the pool. A member's take room until they are judged, even if it hangs up.
async fn hand_in(app: &App, viewer: Viewer, transactions: Vec<Transaction>) -> Vec<Result<Hash, Refused>> {
    if viewer == Viewer::Operator {
        return app.node.submit(transactions).await;
    }
    let (node, count) = (app.node.clone(), transactions.len());
    let bytes = SentBytes::of_all(&transactions).max(REQUEST_BYTES);
    let Some(room) = app.limits.intake.take(bytes) else { return vec![Err(Refused::Full); count] };
    let verdicts = tokio::spawn(async move {
        let _room = room;
        node.submit(transactions).await
    });
    verdicts.await.unwrap_or_else(|_| vec![Err(Refused::Unconfirmed); count])
}
