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
    gate::Lanes,
    lanes::{self, Lane, Limits},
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
use std::{num::NonZeroU32, sync::Arc};
use stepwise_types::{
    api::{Cause, MAX_BODY_BYTES, MAX_RECOVERY_BYTES, Problem},
    limits::{MAX_CALL_BYTES, MAX_CODE_BYTES, MAX_ENVELOPE_BYTES},
};
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<App>>;
type Routes = OpenApiRouter<Arc<App>>;

const SUBMITTING: Limits =
    Limits { requests: 8192, body_bytes: MAX_BODY_BYTES, memory_bytes: 64 << 20, reserved: false };
const QUERYING: Limits = Limits { body_bytes: MAX_CALL_BYTES, ..SUBMITTING };
/// An envelope whose every byte is escaped fits.
const CHECKING: Limits = Limits { body_bytes: 6 * MAX_ENVELOPE_BYTES + 4096, ..SUBMITTING };
/// These mostly wait, at no cost but their connection.
const FOLLOWING: Limits =
    Limits { requests: 16_384, body_bytes: 0, memory_bytes: 128 << 20, reserved: false };
const PROVING: Limits = Limits { requests: 64, ..QUERYING };
const FEEDING: Limits = Limits { requests: 1024, ..FOLLOWING };
const COPYING: Limits = Limits { requests: 128, body_bytes: stepwise_chain::MAX_REQUEST_BYTES, ..FOLLOWING };
const GOVERNING: Limits = Limits { requests: 256, memory_bytes: 32 << 20, reserved: true, ..SUBMITTING };
const RECOVERING: Limits =
    Limits { requests: 4, body_bytes: MAX_RECOVERY_BYTES, memory_bytes: MAX_RECOVERY_BYTES, reserved: true };
const CHANGING_KEYS: Limits = Limits { body_bytes: 8 << 10, ..GOVERNING };
const COMPARING: Limits = Limits { requests: 8, body_bytes: MAX_CODE_BYTES, ..GOVERNING };
const WATCHING: Limits = Limits { requests: 1024, body_bytes: 0, ..GOVERNING };

pub fn router(requests_per_second: NonZeroU32, lanes: &mut Lanes) -> Router<Arc<App>> {
    let (router, document) = routes(requests_per_second, lanes).split_for_parts();
    let document = Bytes::from(openapi::finish(document));
    router
        .merge(dashboard::files())
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], document)))
        .fallback(async |request| refuse(request, Cause::NotFound))
        .method_not_allowed_fallback(async |request| refuse(request, Cause::WrongMethod))
}

fn routes(requests_per_second: NonZeroU32, lanes: &mut Lanes) -> Routes {
    let mut lane = |limits: Limits, routes: Vec<_>| {
        let routes = routes.into_iter().fold(Routes::new(), Routes::routes);
        lanes.add(Lane::new(limits, requests_per_second), &routes.get_openapi().paths);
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
        .merge(lane(witness::LIMITS, vec![routes!(witness::witness)]))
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
    lanes::discard(request.into_body().into_data_stream());
    Problem::new(cause, detail).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_openapi_document_in_the_repository_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/openapi.json");
        let document = openapi::finish(routes(NonZeroU32::MIN, &mut Lanes::new(0)).into_openapi()) + "\n";
        if std::env::var_os("UPDATE_OPENAPI").is_some() {
            std::fs::write(path, &document).unwrap();
        }
        let is_current = std::fs::read_to_string(path).unwrap() == document;
        assert!(is_current, "run `UPDATE_OPENAPI=1 cargo test --release -p stepwise-server openapi`");
    }
}
