//! How far the chain is, as a quorum says after the request has come. Only that shows a node to be up to date with no clock.

use super::Shared;
use crate::{App, extract::Parameters, refusal::Refusal};
use axum::{Json, extract::State};
use serde::Deserialize;
use std::time::Duration;
use stepwise_types::{
    Height,
    api::{Cause, ConfirmedTip, MAX_HOPS, Problem},
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

/// The time that the peers have to answer.
const PATIENCE: Duration = Duration::from_secs(3);

/// The least time between two rounds, so that no client can have this node flood its peers.
const PAUSE: Duration = Duration::from_millis(100);

/// The tip, unless too few peers answered.
type Found = Option<Height>;

/// When the latest round of questions began, and what it found if it has ended. All requests that came before it share it.
#[derive(Default)]
pub struct LastRound(Mutex<Option<(Instant, Option<Found>)>>);

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Reach {
    /// How many times followers may pass the question on. More than 8, the default, counts as 8.
    #[param(maximum = 255)]
    hops: Option<u8>,
}

/// Have the node ask a quorum of validators how far the chain is
///
/// A read with this `min_height` shows every block that was final before this request.
#[utoipa::path(post, path = "/v1/tip", params(Reach),
    responses((status = 200, description = "Their highest block", body = ConfirmedTip)))]
pub async fn tip(
    State(app): Shared,
    Parameters(Reach { hops }): Parameters<Reach>,
) -> Result<Json<ConfirmedTip>, Refusal> {
    app.node.serving()?;
    Ok(Json(ConfirmedTip { height: confirmed_tip(&app, hops.unwrap_or(MAX_HOPS).min(MAX_HOPS)).await? }))
}

/// The tip, from a round of questions that begins after this call.
pub async fn confirmed_tip(app: &App, hops: u8) -> Result<Height, Problem> {
    let came = Instant::now();
    let mut last = app.tip.0.lock().await;
    // A round is dropped if its client hangs up.
    if last.is_none_or(|(began, found)| began < came || found.is_none()) {
        sleep_until(last.map_or(came, |(began, _)| began + PAUSE)).await;
        let (_, found) = last.insert((Instant::now(), None));
        *found = Some(timeout(PATIENCE, app.node.ask_tip(hops)).await.ok().flatten());
    }
    let height = last.and_then(|(_, found)| found?);
    let unconfirmed =
        || Problem::new(Cause::NotYet, "it may be behind, since no quorum has told it how far the chain is");
    height.ok_or_else(unconfirmed)
}
