//! Every route, and the lane in which it runs. `access::audience` says who may use it.

mod blocks;
mod dashboard;
mod feed;
mod governance;
mod health;
mod ledger;
mod members;
mod payment_ids;
mod proofs;
mod recovery;
mod statements;
mod submit;
mod tip;

pub use feed::Cache as FeedCache;
pub use recovery::LastTestimony;
pub use tip::{LastRound, confirmed_tip};

use crate::{
    App,
    limits::{self, Limits, bounds::*},
    openapi,
    refusal::Refusal,
    witness,
};
use axum::{
    Router,
    extract::{Request, State},
    http::header,
    routing::get,
};
use bytes::Bytes;
use std::sync::Arc;
use stepwise_types::api::{Cause, Problem};
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<App>>;
type Routes = OpenApiRouter<Arc<App>>;

pub fn router(limits: &mut Limits) -> Router<Arc<App>> {
    let (router, document) = routes(limits).split_for_parts();
    let document = Bytes::from(openapi::finish(document));
    router
        .merge(dashboard::files())
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .fallback(async |request| refuse(request, Cause::NotFound))
        .method_not_allowed_fallback(async |request| refuse(request, Cause::WrongMethod))
}

fn routes(limits: &mut Limits) -> Routes {
    let mut lane = |bounds: Bounds, routes: Vec<_>| {
        let routes = routes.into_iter().fold(Routes::new(), Routes::routes);
        limits.add_lane(bounds, &routes.get_openapi().paths);
        routes
    };
    let following = vec![
        routes!(ledger::transaction),
        routes!(payment_ids::payment_id),
        routes!(blocks::block),
        routes!(blocks::results),
    ];
    let watching = vec![
        routes!(health::status),
        routes!(health::node),
        routes!(health::metrics),
        routes!(health::genesis),
        routes!(blocks::recent),
        routes!(members::member),
        routes!(governance::upgrade),
        routes!(governance::decision),
        routes!(governance::parked),
        routes!(dashboard::validators),
        routes!(dashboard::briefing),
    ];
    Routes::with_openapi(openapi::start())
        .merge(lane(SUBMITTING, vec![routes!(submit::submit)]))
        .merge(lane(QUERYING, vec![routes!(ledger::query)]))
        .merge(lane(CHECKING, vec![routes!(ledger::check), routes!(ledger::outcome)]))
        .merge(lane(
            PROVING,
            vec![routes!(proofs::proof), routes!(blocks::seals), routes!(governance::check_call)],
        ))
        .merge(lane(FOLLOWING, following))
        .merge(lane(FEEDING, vec![routes!(feed::feed)]))
        .merge(lane(
            FEEDING,
            vec![routes!(statements::statement), routes!(statements::balance), routes!(statements::payments)],
        ))
        .merge(lane(COPYING, vec![routes!(blocks::sync), routes!(governance::code)]))
        .merge(lane(GOVERNING, vec![routes!(governance::govern), routes!(health::leave)]))
        .merge(lane(COMPARING, vec![routes!(dashboard::compare_module)]))
        .merge(lane(CHANGING_KEYS, vec![routes!(members::change_keys)]))
        .merge(lane(RECOVERING, vec![routes!(recovery::testify, recovery::recover)]))
        .merge(lane(WITNESSING, vec![routes!(witness::witness)]))
        .merge(lane(WATCHING, watching))
        .merge(lane(WATCHING, vec![routes!(tip::tip)]))
        // These take no memory and never wait, so nothing may refuse them.
        .routes(routes!(health::live))
        .routes(routes!(health::ready))
        .routes(routes!(dashboard::dashboard))
}

fn refuse(request: Request, cause: Cause) -> Refusal {
    let detail =
        format!("no route takes {} {}; /openapi.json lists them", request.method(), request.uri().path());
    limits::discard(request.into_body().into_data_stream());
    Problem::new(cause, detail).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_openapi_document_in_the_repository_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/openapi.json");
        let limits = &mut Limits::new(1, 1, std::num::NonZeroU32::MIN).unwrap();
        let document = openapi::finish(routes(limits).into_openapi()) + "\n";
        if std::env::var_os("UPDATE_OPENAPI").is_some() {
            std::fs::write(path, &document).unwrap();
        }
        let is_current = std::fs::read_to_string(path).unwrap() == document;
        assert!(is_current, "run `UPDATE_OPENAPI=1 cargo test --release -p stepwise-server openapi`");
    }
}
