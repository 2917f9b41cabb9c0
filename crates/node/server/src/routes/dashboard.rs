//! The dashboard's files, and the routes that word things for it.

use super::{Shared, governance::with_decisions};
use crate::{
    extract,
    refusal::Refusal,
    reports::{
        briefing::{Briefing, SchemaDifference},
        validators::{Validators, table},
        views,
    },
};
use axum::{
    Json, Router,
    extract::State,
    http::header,
    response::{Html, IntoResponse},
    routing::get,
};
use bytes::Bytes;
use stepwise_engine::Fault;
use stepwise_types::Hash;

/// The page can reach nothing but this node, and runs no script but these files.
const POLICY: &str = "default-src 'none'; connect-src 'self'; img-src data:; script-src 'self'; style-src 'self'; \
    base-uri 'none'; form-action 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        [$((concat!("/dashboard/", $name), include_str!(concat!("../dashboard/", $name)))),*]
    };
}

/// The files that the page loads. They hold no data.
pub fn files<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files!(
        "style.css",
        "main.js",
        "api.js",
        "dom.js",
        "words.js",
        "list.js",
        "notices.js",
        "upgrade.js",
        "motions.js",
        "schema.js",
        "migration.js",
        "validators.js",
        "search.js",
        "health.js",
        "plot.js"
    );
    files.into_iter().fold(Router::new(), |router, (path, text)| {
        let kind =
            if path.ends_with(".css") { "text/css; charset=utf-8" } else { "text/javascript; charset=utf-8" };
        router.route(path, get(([(header::CONTENT_TYPE, kind), (header::CACHE_CONTROL, "no-cache")], text)))
    })
}

/// Get the dashboard
#[utoipa::path(get, path = "/", responses((status = 200, description = "A page", body = String, content_type = "text/html")))]
pub async fn dashboard() -> impl IntoResponse {
    ([(header::CONTENT_SECURITY_POLICY, POLICY)], Html(include_str!("../dashboard/page.html")))
}

/// Get a row for each validator, whether or not this node serves
///
/// It shows what the node has heard anyway, so it causes no traffic between validators.
#[utoipa::path(get, path = "/v1/validators",
    responses((status = 200, description = "The validators, those with a problem first", body = Validators)))]
pub async fn validators(State(app): Shared) -> Json<Validators> {
    Json(table(&app))
}

/// Get the upgrade's timeline and its go or no-go, and the open motions with the commands that sign them
#[utoipa::path(get, path = "/v1/briefing",
    responses((status = 200, description = "Governance in words", body = Briefing)))]
pub async fn briefing(State(app): Shared) -> Result<Json<Briefing>, Refusal> {
    let (state, shared) = (app.node.serving()?, app.clone());
    let chain = views::governance(&app, &state);
    let brief = move || {
        let chain = with_decisions(chain, &state)?;
        let latest = chain.pending.as_ref().or(chain.ended.as_ref().map(|it| &it.upgrade));
        let decision = latest.map(|it| state.decision(it.sequence)).transpose()?.flatten();
        shared.schemas.compare_stored(&state)?;
        let schema = |hash| shared.schemas.to(&state, hash);
        Ok::<_, Fault>(Json(Briefing::of(
            &chain,
            state.header().time_ms,
            decision.map(|it| it.height),
            schema,
        )))
    };
    app.limits.system.read(&app.node, brief).await
}

/// Show this node the module of an open motion, to learn how it changes the schema
///
/// The chain stores a module only once its motion is decided. This stores and runs nothing, but the node's briefing
/// has the difference from then on.
#[utoipa::path(post, path = "/v1/briefing/module", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The difference from the running module", body = SchemaDifference)))]
pub async fn compare_module(State(app): Shared, code: Bytes) -> Result<Json<SchemaDifference>, Refusal> {
    let (state, shared) = (app.node.serving()?, app.clone());
    let compare = move || {
        let unknown =
            || extract::malformed(format!("no open motion is for this module, {}", Hash::of(&code)));
        Ok::<_, Fault>(shared.schemas.compare(&state, &code)?.ok_or_else(unknown))
    };
    Ok(Json(app.limits.system.read(&app.node, compare).await??))
}
