//! The route by which a node is a validator's witness, and a server that has only that route.

use crate::{
    App,
    access::Door,
    limits::{self, Lane, bounds},
    listener::{self, Site},
    refusal::Refusal,
};
use axum::{
    Router,
    extract::State,
    http::StatusCode,
    middleware,
    routing::{get, post},
};
use bytes::Bytes;
use std::{io, num::NonZeroU32, sync::Arc};
use stepwise_types::api::Problem;
use tokio::net::TcpListener;

/// Answers the body of a request, without waiting for the node.
pub type Desk = Arc<dyn Fn(&[u8]) -> Result<Vec<u8>, Problem> + Send + Sync>;

/// Keep a validator's mark
///
/// Both bodies are Borsh, and signed. Validators whose witness this node is use the route, and so does `deploy found`.
/// It answers in every condition of the node.
#[utoipa::path(post, path = "/v1/witness", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The answer", content_type = "application/octet-stream")))]
pub async fn witness(State(app): State<Arc<App>>, body: Bytes) -> Result<Vec<u8>, Refusal> {
    Ok((app.desk)(&body)?)
}

/// Serves a node that is only a witness, until the future is dropped. It is ready once it `has_wards`.
pub async fn serve_witness(
    desk: Desk,
    has_wards: impl Fn() -> bool + Clone + Send + Sync + 'static,
    listener: TcpListener,
    requests_per_second: NonZeroU32,
) -> io::Result<()> {
    let lane =
        middleware::from_fn_with_state(Lane::new(bounds::WITNESSING, requests_per_second), limits::admit);
    let advice =
        "this witness has no validator: run `stepwise node witness --home DIR --validator IDENTITY`\n";
    let ready = async move || has_wards().then_some("ok\n").ok_or((StatusCode::SERVICE_UNAVAILABLE, advice));
    let router = Router::new()
        .route("/v1/witness", post(async move |body: Bytes| desk(&body).map_err(Refusal)).route_layer(lane))
        .route("/livez", get("ok\n"))
        .route("/readyz", get(ready));
    listener::accept(listener, Door::Open, Site::new(router, None), bounds::connections()).await;
    Ok(())
}
