//! Members' routes: check transactions, follow them, and read state.

use super::Shared;
use crate::{
    App,
    access::Viewer,
    earlier::At,
    extract::{self, MinHeight, NEXT_BLOCK_WAIT, Parameters, Segment, Wait, Waiting},
    openapi::Query,
    refusal::Refusal,
    reports::views,
};
use axum::{Extension, Json, extract::State, http::StatusCode};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::ops::RangeInclusive;
use stepwise_node::Refused;
use stepwise_types::{
    Hash, Height, Transaction,
    api::{Answer, Cause, Fate, Problem, Submission, TransactionStatus, Unsigned, WaitReason},
};

/// Check a transaction before its signature leaves the sender
///
/// It refuses what sending would, apart from the signature and the room, and an envelope with any malformed call. Nothing is taken.
#[utoipa::path(post, path = "/v1/check", params(Freshness), request_body = Unsigned,
    responses((status = 204, description = "Nothing is wrong with it at this height")))]
pub async fn check(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(freshness): Parameters<Freshness>,
    body: Bytes,
) -> Result<StatusCode, Refusal> {
    let calls = extract::json::<Unsigned>(&body)?.with_blanks().into_calls()?;
    viewer.acts_for(&calls[0].signer)?;
    let state = freshness.reach(&app).await?;
    let has_calls = calls[0].part.is_some();
    let Some((index, rejection)) =
        app.limits.queries.read(&app.node, move || state.flaw_before_signing(&calls)).await?
    else {
        return Ok(StatusCode::NO_CONTENT);
    };
    let Refusal(problem) = Refused::Invalid(rejection).into();
    Err(if has_calls && problem.is(Cause::BadCall) { problem.of_call(index) } else { problem }.into())
}

/// Ask what became of a transaction
#[utoipa::path(get, path = "/v1/transactions/{id}", params(("id" = Hash, Path), Waiting),
    responses((status = 200, description = "Its status", body = TransactionStatus)))]
pub async fn transaction(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Segment(id): Segment<Hash>,
    Parameters(Waiting { wait, min_height }): Parameters<Waiting>,
) -> Result<Json<TransactionStatus>, Refusal> {
    app.reach(min_height).await?;
    let look = || Ok::<_, Refusal>(views::transaction(id, app.node.transaction(&id)?));
    if look()?.status == Fate::Unknown && names_envelope(&app, viewer, &id).await? {
        let detail =
            "this is the id of an envelope of several calls, which may have run; ask for each call's id";
        return Err(extract::malformed(detail).into());
    }
    let settled = app.until(wait.deadline(), || Ok(Some(look()?).filter(|it| it.status.is_final()))).await?;
    let status = settled.map_or_else(look, Ok)?;
    let mut status = match viewer.member() {
        Some(member) => app.own_status(member, status).await?,
        None => status,
    };
    if status.status == Fate::Pending {
        // A call that the pool has just let go is in the block that the node is about to serve.
        let (reason, height) = app.node.outlook(id).await.unwrap_or((WaitReason::NextBlock, Some(0)));
        let next = app.node.serving()?.height() + 1;
        (status.reason, status.expected_height) = (Some(reason), height.map(|it| it.max(next)));
    }
    Ok(Json(status))
}

/// Whether the viewer may know of a first call under this envelope's id. No block lists such an id, so `unknown` would
/// lead a client to a search that finds nothing.
async fn names_envelope(app: &App, viewer: Viewer, id: &Hash) -> Result<bool, Refusal> {
    let first = stepwise_types::call_id(id, 0, 2);
    let status = views::transaction(first, app.node.transaction(&first)?);
    Ok(Fate::Unknown
        != match viewer.member() {
            Some(member) => app.own_status(member, status).await?.status,
            None => status.status,
        })
}

/// Ask what became of a payment, whichever start it was signed with
///
/// Any node knows a long-lived transaction's outcome until as long after its expiry as its life lasted.
/// Nothing is taken.
#[utoipa::path(post, path = "/v1/outcome", params(MinHeight, Place), request_body = Submission,
    responses((status = 200, description = "Its status", body = TransactionStatus)))]
pub async fn outcome(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(MinHeight { min_height }): Parameters<MinHeight>,
    Parameters(Place { call }): Parameters<Place>,
    body: Bytes,
) -> Result<Json<TransactionStatus>, Refusal> {
    let calls = extract::transaction(&body)?;
    let transaction = call.or((calls.len() == 1).then_some(0)).and_then(|index| calls.into_iter().nth(index));
    let transaction =
        transaction.ok_or_else(|| extract::malformed("name one of its calls, from 0, as ?call="))?;
    let state = Freshness { min_height, wait: None }.reach(&app).await?;
    viewer.acts_for(&transaction.signer)?;
    if i64::try_from(transaction.expires.max(transaction.starts.unwrap_or(0))).is_err() {
        return Err(extract::malformed("a height may be 2^63-1 at most").into());
    }
    let (chain_id, short) = (state.chain_id(), Transaction { starts: None, ..transaction.clone() });
    let (id, identity) = (transaction.id(chain_id), transaction.identity(chain_id));
    let may_have_short_copy = !transaction.names_start(chain_id) && transaction.payment_key().is_none();
    // One of another chain, or a copy that was changed, has another id here. That would seem to have expired.
    let look =
        move || transaction.is_signed(state.chain_id()).then(|| state.ending_of(&transaction)).transpose();
    let detail =
        "these bytes were not signed for this chain, so it cannot tell what became of the transaction";
    match app
        .limits
        .queries
        .read(&app.node, look)
        .await?
        .ok_or_else(|| Problem::new(Cause::BadSignature, detail))?
    {
        Some(ending) if ending.status == Fate::Expired && may_have_short_copy => {
            Ok(Json(TransactionStatus { id, ..search(&app, identity, short.life()).await? }))
        }
        Some(ending) => Ok(Json(ending)),
        None => {
            let [own, short] =
                [id, identity].map(|name| app.node.transaction(&name).map(|it| views::transaction(id, it)));
            Ok(Json(short.ok().filter(|it| it.height.is_some()).map_or(own, Ok)?))
        }
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Place {
    /// The call's place in its envelope, from 0, if there are several.
    call: Option<usize>,
}

/// What the node's blocks show of a transaction whose `life` is over. It is `unknown` if one is missing.
async fn search(app: &App, id: Hash, life: RangeInclusive<Height>) -> Result<TransactionStatus, Refusal> {
    let history = app.node.history()?;
    let turns = app.limits.turns_for(&app.limits.blocks, &history, *life.start());
    let read = move || {
        let mut fate = Fate::Expired;
        for height in life {
            match history.receipts(height)?.map(|receipts| receipts.into_iter().find(|it| it.id == id)) {
                Some(Some(receipt)) => return Ok(TransactionStatus::ran(id, height, receipt.outcome)),
                Some(None) => {}
                None => fate = Fate::Unknown,
            }
        }
        Ok::<_, stepwise_chain::Error>(TransactionStatus::not_run(id, fate))
    };
    turns.read(&app.node, read).await
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Freshness {
    /// Refuse, retryably, rather than read a state older than this block.
    #[param(value_type = Option<u64>)]
    #[serde(default)]
    pub min_height: Height,
    /// Seconds to wait for that block. By default 2 if it is the next one, and otherwise none.
    #[param(value_type = Option<f64>, minimum = 0)]
    pub wait: Option<Wait>,
}

/// Read finalized state
///
/// The runtime defines the queries, such as `{"account": {"account": "DE02"}}`.
#[utoipa::path(post, path = "/v1/query", params(Freshness, At), request_body = Query,
    responses((status = 200, description = "The answer and its height", body = Answer)))]
pub async fn query(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(freshness): Parameters<Freshness>,
    at: At,
    body: Bytes,
) -> Result<Json<Answer>, Refusal> {
    let request = extract::json::<&RawValue>(&body)?.get().to_owned();
    let state = app.earlier.choose(at, freshness.min_height, freshness.reach(&app).await?);
    let (height, node) = (state.height(), app.node.clone());
    let answer =
        move || state.query_as(viewer.member(), &request).map_err(|error| node.unanswered(&state, error));
    let result = app.limits.queries.quick_read(answer).await??;
    Ok(Json(Answer { height, result: raw(result)? }))
}

impl Freshness {
    pub async fn reach(&self, app: &App) -> Result<stepwise_engine::State, Refusal> {
        let state = app.node.serving()?;
        if state.height() >= self.min_height {
            return Ok(state);
        }
        let is_next = state.height() + 1 == self.min_height;
        let wait = self.wait.unwrap_or(if is_next { NEXT_BLOCK_WAIT } else { Wait::default() });
        app.await_height(self.min_height, wait.deadline()).await?;
        app.state_from(self.min_height)
    }
}

impl App {
    /// Obeys a request's `min_height`, if it has one.
    pub(super) async fn reach(&self, min_height: Option<Height>) -> Result<(), Refusal> {
        let Some(min_height) = min_height else { return Ok(()) };
        Freshness { min_height, wait: None }.reach(self).await.map(drop)
    }
}

pub fn raw(answer: String) -> Result<Box<RawValue>, Problem> {
    RawValue::from_string(answer)
        .map_err(|error| Problem::new(Cause::BadQuery, format!("the runtime's answer is not JSON: {error}")))
}
