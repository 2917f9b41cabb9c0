//! Operators' routes: send governance messages, and see what they did.

use super::Shared;
use crate::{
    extract::{self, MinHeight, Parameters, Segment},
    refusal::Refusal,
    reports::views,
};
use axum::{
    Json,
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use serde_json::json;
use stepwise_engine::Fault;
use stepwise_types::{
    Hash,
    api::{Accepted, CallCheck, Cause, DraftCall, Governance, ParkedItem, ParkedItems, Problem},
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
    let id = app.limits.messages.run(async move { node.govern(message).await }).await??;
    Ok((StatusCode::ACCEPTED, Json(Accepted { id })))
}

/// Try a call with the operators' authority, before they sign it. Nothing changes
#[utoipa::path(post, path = "/v1/governance/check", request_body = DraftCall,
    responses((status = 200, description = "What would become of it", body = CallCheck)))]
pub async fn check_call(State(app): Shared, body: Bytes) -> Result<Json<CallCheck>, Refusal> {
    let (DraftCall { call }, state) = (extract::json(&body)?, app.node.serving()?);
    let refusal = app.limits.system.read(&app.node, move || state.draft()?.refusal_of(&call)).await?;
    Ok(Json(CallCheck { refusal: refusal.map(stepwise_types::reason::in_words) }))
}

/// Get the open motions, the pending upgrade, who is ready for it, and the latest decisions
#[utoipa::path(get, path = "/v1/upgrade", params(MinHeight),
    responses((status = 200, description = "The state of governance", body = Governance)))]
pub async fn upgrade(
    State(app): Shared,
    Parameters(wanted): Parameters<MinHeight>,
) -> Result<Json<Governance>, Refusal> {
    let state = app.state_from(wanted.min_height)?;
    let chain = views::governance(&app, &state);
    app.limits.system.read(&app.node, move || with_decisions(chain, &state).map(Json)).await
}

/// Adds what takes the disk.
pub fn with_decisions(mut chain: Governance, state: &stepwise_engine::State) -> Result<Governance, Fault> {
    let latest = (0..state.system().ballots.sequence).rev().take(LISTED_DECISIONS);
    chain.decisions = latest.filter_map(|it| state.decision(it).transpose()).collect::<Result<_, _>>()?;
    for upgrade in chain.pending.iter_mut().chain(chain.ended.as_mut().map(|it| &mut it.upgrade)) {
        upgrade.approvals = state.decision(upgrade.sequence)?.map(|it| it.approvals.len());
    }
    Ok(chain)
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
    Ok(Json(app.limits.system.read(&app.node, move || state.decision(sequence)).await?.ok_or(absent)?))
}

/// Get a module that the chain stores, such as the one that it runs
#[utoipa::path(get, path = "/v1/code/{hash}", params(("hash" = Hash, Path)),
    responses((status = 200, description = "The module", content_type = "application/wasm")))]
pub async fn code(State(app): Shared, Segment(hash): Segment<Hash>) -> Result<impl IntoResponse, Refusal> {
    let state = app.node.serving()?;
    let code = app.limits.copies.read(&app.node, move || state.code(&hash)).await?;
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
    app.limits.system.read(&app.node, move || list_parked(&state).map(Json)).await
}

fn list_parked(state: &stepwise_engine::State) -> Result<ParkedItems, Fault> {
    let (mut items, mut module) = (Vec::new(), state.runtime()?.instance()?);
    for parked in state.parked().take(LISTED_PARKED) {
        let parked = parked?;
        let (account, key) = (parked.account, parked.entry.as_deref());
        let mut item = String::new();
        // Only the module knows what a key stands for, so it is asked where the hold with that number would be.
        if let Some(id) = key.and_then(|key| key.last_chunk()).copied().map(u64::from_be_bytes) {
            let call = json!({"release_hold": {"account": account, "hold": id.to_string()}}).to_string();
            if module
                .prepare(&call)?
                .result
                .is_ok_and(|places| places.names().any(|it| it == (account.as_bytes(), key)))
            {
                item = format!("hold {id}");
            }
        }
        let listed = ParkedItem { account, entry: key.map(hex::encode), item, reason: parked.reason };
        items.push(ParkedItem { item: listed.in_words(), ..listed });
    }
    Ok(ParkedItems { height: state.height(), items })
}
