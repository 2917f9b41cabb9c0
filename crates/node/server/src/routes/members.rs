//! A member's signing keys.

use super::Shared;
use crate::{
    access::Viewer,
    extract::{self, MinHeight, Parameters, Segment},
    refusal::Refusal,
};
use axum::{Extension, Json, extract::State, http::StatusCode};
use bytes::Bytes;
use stepwise_engine::{Rejection, SigningKeys};
use stepwise_node::Refused;
use stepwise_types::{
    KeyChange, PublicKey,
    api::{Accepted, Member},
    governance::Message,
};

/// Get the keys that sign for a member
#[utoipa::path(get, path = "/v1/members/{id}", params(("id" = PublicKey, Path), MinHeight),
    responses((status = 200, description = "Its keys", body = Member)))]
pub async fn member(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Segment(member): Segment<PublicKey>,
    Parameters(wanted): Parameters<MinHeight>,
) -> Result<Json<Member>, Refusal> {
    viewer.acts_for(&member)?;
    let state = app.state_from(wanted.min_height)?;
    if !state.is_member(&member) {
        return Err(Refused::Invalid(Rejection::NotMember(member)).into());
    }
    let (SigningKeys { sequence, keys }, branch) =
        (state.system().keyring.of(&member), app.node.present_branch());
    Ok(Json(Member { chain_id: *state.chain_id(), height: state.height(), member, keys, sequence, branch }))
}

/// Send a member's signed change of its keys
#[utoipa::path(post, path = "/v1/keys", request_body = KeyChange,
    responses((status = 202, description = "Taken. /v1/members/{id} shows when it is on chain", body = Accepted)))]
pub async fn change_keys(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    body: Bytes,
) -> Result<(StatusCode, Json<Accepted>), Refusal> {
    let (node, change) = (app.node.clone(), extract::json::<KeyChange>(&body)?);
    viewer.acts_for(&change.to.member)?;
    let id = app.limits.key_changes.run(async move { node.govern(Message::Keys(change)).await }).await??;
    Ok((StatusCode::ACCEPTED, Json(Accepted { id })))
}
