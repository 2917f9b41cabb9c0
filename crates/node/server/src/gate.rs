//! What every request passes, whatever its route: the checks of its host and its viewer, its lane and its checkpoint.
//!
//! These are one middleware, because every layer clones all those inside it for each request.

use crate::{
    App,
    access::{Peer, Viewer, audience, public_problem},
    checkpoints,
    connections::Origin,
    hosts::Hosts,
    lanes::{self, Lane},
    refusal::Refusal,
    shares::Room,
};
use axum::{
    Router,
    extract::{MatchedPath, Request, State},
    http::{Method, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_host::panics;
use stepwise_types::api::Problem;
use utoipa::openapi::Paths;

/// The lane of each route that has one, for reading and for posting.
#[derive(Clone)]
pub struct Lanes {
    by_route: BTreeMap<String, [Option<Lane>; 2]>,
    connections: Room,
}

impl Lanes {
    /// For listeners that each have so many `connections`.
    pub fn new(connections: usize) -> Self {
        Self { by_route: BTreeMap::new(), connections: Room::new(connections) }
    }

    pub fn add(&mut self, lane: Lane, routes: &Paths) {
        let lane = lane.sharing(&self.connections, self.by_route.len());
        for (route, methods) in &routes.paths {
            let places =
                self.by_route.entry(route.clone()).or_default().iter_mut().zip([&methods.get, &methods.post]);
            places
                .filter(|(_, operation)| operation.is_some())
                .for_each(|(place, _)| *place = Some(lane.clone()));
        }
    }

    fn of(&self, method: &Method, route: &str) -> Option<&Lane> {
        let [reading, posting] = self.by_route.get(route)?;
        match *method {
            Method::GET | Method::HEAD => reading.as_ref(),
            Method::POST => posting.as_ref(),
            _ => None,
        }
    }
}

struct Gate {
    lanes: Lanes,
    app: Arc<App>,
    hosts: Hosts,
}

/// Puts the gate in front of all routes. None may be added after this.
pub fn around(router: Router<Arc<App>>, app: &Arc<App>, lanes: &Lanes, hosts: Hosts) -> Router {
    let gate = Arc::new(Gate { app: app.clone(), lanes: lanes.clone(), hosts });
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
        match allowed.map(|()| gate.lanes.of(request.method(), checkpoints::lane_route(&request, route))) {
            Ok(None) => next.run(request).await,
            Ok(Some(lane)) if !checkpoints::apply_to(route, lane) => {
                lanes::pass(lane, origin, request, |request| next.run(request)).await.into_response()
            }
            Ok(Some(lane)) => {
                let handler = |request| {
                    checkpoints::exchange(&gate.app, request, next).map(IntoResponse::into_response)
                };
                lanes::pass(lane, origin, request, handler).await.into_response()
            }
            Err(problem) => {
                lanes::discard(request.into_body().into_data_stream());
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
