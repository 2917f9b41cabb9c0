//! The routes of `stepwise recover`, which a node answers in every condition.

use super::Shared;
use crate::{extract, refusal::Refusal};
use axum::{Json, extract::State, http::StatusCode};
use bytes::Bytes;
use stepwise_node::{RecoveryFile, Testimony};

/// Get this node's last final block, and the later ones that it has voted to finalize
#[utoipa::path(get, path = "/v1/recovery",
    responses((status = 200, description = "What `recover draft` reads", body = Object)))]
pub async fn testify(State(app): Shared) -> Result<Json<Testimony>, Refusal> {
    Ok(Json(app.node.testify().await?))
}

/// Send a recovery that the operators have signed
#[utoipa::path(post, path = "/v1/recovery", request_body = Object,
    responses((status = 204, description = "The node has taken it")))]
pub async fn recover(State(app): Shared, body: Bytes) -> Result<StatusCode, Refusal> {
    app.node.recover(extract::json::<RecoveryFile>(&body)?).await?;
    Ok(StatusCode::NO_CONTENT)
}
