//! What every request passes, whatever its route.

use crate::{
    App,
    access::{Viewer, audience, public_problem},
    hosts::Hosts,
    lanes,
    refusal::Refusal,
};
use axum::{
    Extension, Router,
    extract::{MatchedPath, Request, State},
    http::{HeaderName, HeaderValue, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use std::sync::Arc;
use stepwise_types::api::{CHAIN_HEADER, Problem};

struct Gate {
    app: Arc<App>,
    hosts: Hosts,
    chain_id: HeaderValue,
}

/// Puts the gate in front of all routes. None may be added after this.
pub fn around(router: Router<Arc<App>>, app: &Arc<App>, hosts: Hosts) -> Router {
    let chain_id = app.node.chain_id().to_string().try_into().expect("it is hex");
    let gate = Arc::new(Gate { app: app.clone(), hosts, chain_id });
    router.layer(middleware::from_fn_with_state(gate, pass)).with_state(app.clone())
}

async fn pass(
    State(gate): State<Arc<Gate>>,
    Extension(viewer): Extension<Viewer>,
    request: Request,
    next: Next,
) -> Response {
    let matched = request.extensions().get::<MatchedPath>().cloned();
    let route = matched.as_ref().map_or("other", MatchedPath::as_str);
    let allowed = gate
        .hosts
        .check(request.headers())
        .and_then(|()| viewer.belongs_to(audience(request.method(), route)));
    let mut response = match allowed {
        Ok(()) => next.run(request).await,
        Err(problem) => {
            lanes::discard(request.into_body().into_data_stream());
            Refusal(problem).into_response()
        }
    };
    if let Some(problem) =
        response.extensions_mut().remove::<Problem>().filter(|_| viewer != Viewer::Operator)
    {
        *response.body_mut() = Refusal(public_problem(problem)).into_response().into_body();
        response.headers_mut().remove(header::CONTENT_LENGTH);
    }
    // A URL can come to serve another chain between two requests.
    response.headers_mut().insert(const { HeaderName::from_static(CHAIN_HEADER) }, gate.chain_id.clone());
    gate.app.metrics.count_answer(route.to_owned(), response.status().as_u16());
    response
}
