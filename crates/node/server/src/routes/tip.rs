//! How far the chain is, as a quorum says after the request has come. Only that shows a node to be up to date with no clock.

use super::Shared;
use crate::{App, extract::Parameters, refusal::Refusal};
use axum::{Json, extract::State};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use stepwise_host::panics::contain_task;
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

/// The latest round of questions. All requests that came before it share it.
#[derive(Default)]
pub struct LastRound(Arc<Mutex<Option<Round>>>);

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    hops: u8,
    found: Found,
}

impl LastRound {
    /// What a round finds that begins after this call. If there is none to share, it will `ask`.
    async fn find(&self, hops: u8, ask: impl Future<Output = Found> + Send + 'static) -> Found {
        let came = Instant::now();
        let mut last = self.0.clone().lock_owned().await;
        // A round with fewer hops may fail where this one would not.
        if let Some(round) = last.filter(|it| it.began >= came && (it.found.is_some() || it.hops >= hops)) {
            return round.found;
        }
        // Others may wait for it, so it goes on if this client hangs up.
        let round = tokio::spawn(async move {
            sleep_until(last.map_or(came, |it| it.began + PAUSE)).await;
            let began = Instant::now();
            let found = timeout(PATIENCE, contain_task(ask)).await.ok().and_then(|it| it.ok()?);
            *last = Some(Round { began, hops, found });
            found
        });
        round.await.ok()?
    }
}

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
    let node = app.node.clone();
    let height = app.tip.find(hops, async move { node.ask_tip(hops).await }).await;
    let unconfirmed =
        || Problem::new(Cause::NotYet, "it may be behind, since no quorum has told it how far the chain is");
    height.ok_or_else(unconfirmed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::ready;

    #[tokio::test]
    async fn a_round_with_no_hops_fails_nobody_who_waits_beside_it() {
        let rounds = LastRound::default();
        assert_eq!(
            tokio::join!(rounds.find(0, ready(None)), rounds.find(1, ready(Some(7)))),
            (None, Some(7))
        );
    }

    #[tokio::test]
    async fn a_round_serves_the_others_after_its_client_has_hung_up() {
        let rounds = LastRound::default();
        let [mut first, mut second] = [Some(7), None].map(|found| Box::pin(rounds.find(1, ready(found))));
        assert!(futures::poll!(&mut first).is_pending() && futures::poll!(&mut second).is_pending());
        drop(first);
        assert_eq!(second.await, Some(7));
    }
}
