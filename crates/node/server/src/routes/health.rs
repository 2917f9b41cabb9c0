//! What people and monitors watch.

use super::Shared;
use crate::{
    access::{Viewer, public_status},
    earlier::At,
    extract::{self, MinHeight, Parameters},
    refusal::Refusal,
    reports::{metrics::CONTENT_TYPE, overview},
};
use axum::{Extension, Json, extract::State, http::header, response::IntoResponse};
use bytes::Bytes;
use stepwise_types::{
    Genesis,
    api::{Cause, LeaveRequest, NodeStatus, Problem, Status},
};

/// Get the latest finalized block, the migration's progress and the pending upgrade
///
/// A node that is syncing, stale or halted refuses, and describes itself in the problem's `node`.
#[utoipa::path(get, path = "/v1/status", params(MinHeight, At),
    responses((status = 200, description = "The chain", body = Status)))]
pub async fn status(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(wanted): Parameters<MinHeight>,
    at: At,
) -> Result<Json<Status>, Refusal> {
    let state = app
        .state_from(wanted.min_height)
        .map_err(|Refusal(problem)| Problem { node: Some(Box::new(overview::node(&app))), ..problem })?;
    let status = overview::status(&app, &app.earlier.choose(at, wanted.min_height, state));
    Ok(Json(if viewer == Viewer::Operator { status } else { public_status(status) }))
}

/// Get this node's condition, notices, lag, memory and disk, and who votes, whether or not it serves
#[utoipa::path(get, path = "/v1/node", responses((status = 200, description = "The node", body = NodeStatus)))]
pub async fn node(State(app): Shared) -> Json<NodeStatus> {
    let node =
        app.node.serving().map_or_else(|_| overview::node(&app), |state| overview::status(&app, &state).node);
    Json(NodeStatus { memory_room_bytes: stepwise_node::memory_room_bytes(), ..node })
}

/// Ask for leave to stop this validator
///
/// It asks the others whether they vote and stay. If `voters.may_stop` or `leave.may_stop` is true, none of them counts on
/// this one for the next two minutes, or until it has started again.
#[utoipa::path(post, path = "/v1/node/leave", request_body = LeaveRequest,
    responses((status = 200, description = "The node, with only those that stay as voters", body = NodeStatus)))]
pub async fn leave(State(app): Shared, body: Bytes) -> Result<Json<NodeStatus>, Refusal> {
    let request: LeaveRequest = extract::json(&body)?;
    if !app.node.health().identity.is_some_and(|own| request.is_from(&app.node.chain_id(), &own)) {
        return Err(
            Problem::new(Cause::BadSignature, "only this validator's key may ask for its leave").into()
        );
    }
    Ok(Json(overview::after_asking_leave(&app, request.dry_run).await))
}

/// Get the document that founded the chain
#[utoipa::path(get, path = "/v1/genesis", responses((status = 200, description = "The document", body = Genesis)))]
pub async fn genesis(State(app): Shared) -> impl IntoResponse {
    Json(app.node.genesis()).into_response()
}

/// Check that the process answers
///
/// A halted node is live, since a restart would not help it.
#[utoipa::path(get, path = "/livez", responses((status = 200, description = "It does", body = String)))]
pub async fn live() -> &'static str {
    "ok\n"
}

/// Check that the node answers clients
///
/// A migrating node is ready. One that is syncing, stale or halted refuses, and says why. So does a
/// validator that has lost its vote record, until it votes again: a rolling restart must wait for it.
#[utoipa::path(get, path = "/readyz", responses((status = 200, description = "It does", body = String)))]
pub async fn ready(State(app): Shared) -> Result<&'static str, Refusal> {
    app.node.serving()?;
    if app.node.is_rejoining() {
        let detail = "it answers clients, but cannot vote yet; stop no other validator";
        return Err(Problem::new(Cause::Syncing, detail).into());
    }
    Ok("ok\n")
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text")))]
pub async fn metrics(State(app): Shared) -> impl IntoResponse {
    let status = app.node.serving().ok().map(|state| overview::status(&app, &state));
    let node = status.as_ref().map_or_else(|| overview::node(&app), |status| status.node.clone());
    let page = app.metrics.encode(&node, status.as_ref(), app.node.traffic());
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], page)
}
