//! What every request passes, whatever its route: the checks of its host and its viewer, its lane and its checkpoint.
//!
//! These are one middleware, because every layer clones all those inside it for each request.

use crate::{
    App,
    access::{Peer, Viewer, audience, public_problem},
    checkpoints,
    hosts::Hosts,
    limits::{self, Origin},
    refusal::Refusal,
};
use axum::{
    Router,
    extract::{MatchedPath, Request, State},
    http::header,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use std::sync::Arc;
use stepwise_host::panics;
use stepwise_types::api::Problem;

struct Gate {
    app: Arc<App>,
    hosts: Hosts,
}

/// Puts the gate in front of all routes. None may be added after this.
pub fn around(router: Router<Arc<App>>, app: &Arc<App>, hosts: Hosts) -> Router {
    let gate = Arc::new(Gate { app: app.clone(), hosts });
    router.layer(middleware::from_fn_with_state(gate, pass)).with_state(app.clone())
}

async fn pass(State(gate): State<Arc<Gate>>, mut request: Request, next: Next) -> Response {
    let known = request.extensions().get::<Viewer>().zip(request.extensions().get::<Origin>());
    let (&viewer, &origin) = known.expect("its connection has named both");
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("other", MatchedPath::as_str);
    let mut visit = gate.app.access_log.visit(&mut request, route, (viewer, origin.address));
    let audience = audience(request.method(), route);
    let allowed = gate.hosts.check(request.headers()).and_then(|()| viewer.belongs_to(audience));
    let peer = request.extensions().get::<Arc<Peer>>().filter(|_| allowed.is_ok()).cloned();
    // A browser keeps a challenge from the dashboard's script while it asks for a password.
    let is_script = request.headers().contains_key("x-requested-with");
    let answer = async {
        match allowed
            .map(|()| gate.app.limits.lane_of(request.method(), checkpoints::lane_route(&request, route)))
        {
            Ok(None) => next.run(request).await,
            Ok(Some(lane)) if !checkpoints::apply_to(route, lane) => {
                lane.pass(origin, request, |request| next.run(request)).await.into_response()
            }
            Ok(Some(lane)) => {
                let handler = |request| {
                    checkpoints::exchange(&gate.app, request, next).map(IntoResponse::into_response)
                };
                lane.pass(origin, request, handler).await.into_response()
            }
            Err(problem) => {
                limits::discard(request.into_body().into_data_stream());
                Refusal(problem).into_response()
            }
        }
    };
    let answer = std::pin::pin!(answer);
    let answer = panics::contain_task(answer).map(|it| it.map_err(Refusal::from).into_response());
    // A request may wait for its body or for a block. It takes no step after its certificate is withdrawn.
    let mut response = tokio::select! {
        biased;
        Some(reason) = async { Some(peer?.barred().await) } => {
            Refusal(reason.problem()).into_response()
        }
        response = answer => response,
    };
    if let Some(problem) =
        response.extensions_mut().remove::<Problem>().filter(|_| viewer != Viewer::Operator)
    {
        *response.body_mut() = Refusal(public_problem(problem)).into_response().into_body();
        response.headers_mut().remove(header::CONTENT_LENGTH);
    }
    if is_script {
        response.headers_mut().remove(header::WWW_AUTHENTICATE);
    }
    visit.status = Some(response.status());
    gate.app.metrics.count_answer(route.to_owned(), response.status().as_u16());
    response
}
