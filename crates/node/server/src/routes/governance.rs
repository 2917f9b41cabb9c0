//! Operators' routes: send governance messages, and see what they did.

use super::Shared;
use crate::{
    extract::{self, MinHeight, Parameters, Segment},
    refusal::Refusal,
    views,
};
use axum::{
    Json,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use stepwise_types::{
    Hash,
    api::{Accepted, Cause, Governance, ParkedItem, ParkedItems, Problem},
    governance::{Decision, Message},
};

const LISTED_DECISIONS: usize = 16;

/// Twice the count at which the sweep pauses itself. The counters in `/v1/status` give the total.
const LISTED_PARKED: usize = 2000;

/// Send an approval, the authorized module, or a readiness report
#[utoipa::path(post, path = "/v1/governance", request_body = Message,
    responses((status = 202, description = "Taken. /v1/upgrade shows when it is on chain", body = Accepted)))]
pub async fn govern(State(app): Shared, body: Bytes) -> Result<(StatusCode, Json<Accepted>), Refusal> {
    let (node, message) = (app.node.clone(), extract::json::<Message>(&body)?);
    let id = app.messages.run(async move { node.govern(message).await }).await??;
    Ok((StatusCode::ACCEPTED, Json(Accepted { id })))
}

/// Get the open motions, the pending upgrade, who is ready for it, and the latest decisions
#[utoipa::path(get, path = "/v1/upgrade", params(MinHeight),
    responses((status = 200, description = "The state of governance", body = Governance)))]
pub async fn upgrade(
    State(app): Shared,
    Parameters(wanted): Parameters<MinHeight>,
) -> Result<Json<Governance>, Refusal> {
    let state = app.state_from(wanted.min_height)?;
    let (latest, source) = ((0..state.system().ballots.sequence).rev().take(LISTED_DECISIONS), state.clone());
    let decisions = app.system.read(&app.node, move || {
        latest.filter_map(|it| source.decision(it).transpose()).collect::<Result<_, _>>()
    });
    Ok(Json(views::governance(&app, &state, decisions.await?)))
}

/// Get a decided motion with its approvals
#[utoipa::path(get, path = "/v1/decisions/{sequence}", params(("sequence" = u64, Path), MinHeight),
    responses((status = 200, description = "The decision", body = Decision)))]
pub async fn decision(
    State(app): Shared,
    Segment(sequence): Segment<u64>,
    Parameters(wanted): Parameters<MinHeight>,
) -> Result<Json<Decision>, Refusal> {
    let state = app.state_from(wanted.min_height)?;
    let absent =
        Problem::new(Cause::NotFound, format!("motion {sequence} is undecided at height {}", state.height()));
    Ok(Json(app.system.read(&app.node, move || state.decision(sequence)).await?.ok_or(absent)?))
}

/// Get a module that the chain stores, such as the one that it runs
#[utoipa::path(get, path = "/v1/code/{hash}", params(("hash" = Hash, Path)),
    responses((status = 200, description = "The module", content_type = "application/wasm")))]
pub async fn code(State(app): Shared, Segment(hash): Segment<Hash>) -> Result<impl IntoResponse, Refusal> {
    let state = app.node.serving()?;
    let code = app.copies.read(&app.node, move || state.code(&hash)).await?;
    let code =
        code.ok_or_else(|| Problem::new(Cause::NotFound, format!("the chain stores no module {hash}")))?;
    Ok(([(CONTENT_TYPE, "application/wasm")], code))
}

/// List the items whose conversion failed, up to 2,000
#[utoipa::path(get, path = "/v1/parked", params(MinHeight),
    responses((status = 200, description = "The items", body = ParkedItems)))]
pub async fn parked(
    State(app): Shared,
    Parameters(wanted): Parameters<MinHeight>,
) -> Result<Json<ParkedItems>, Refusal> {
    let state = app.state_from(wanted.min_height)?;
    let height = state.height();
    let parked = app
        .system
        .read(&app.node, move || state.parked().take(LISTED_PARKED).collect::<Result<Vec<_>, _>>())
        .await?;
    let items = parked.into_iter().map(|it| ParkedItem {
        account: it.account,
        entry: it.entry.map(hex::encode),
        reason: it.reason,
    });
    Ok(Json(ParkedItems { height, items: items.collect() }))
}
