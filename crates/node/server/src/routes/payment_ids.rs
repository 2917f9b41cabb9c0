//! What has run under a member's payment id.

use super::Shared;
use crate::{
    access::Viewer,
    extract::{Parameters, Segment, Wait, malformed},
    refusal::Refusal,
};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use stepwise_engine::{Fault, PaymentRecord as Stored};
use stepwise_types::{
    BadEnvelope, Height, PublicKey,
    api::{PaymentRecord, PaymentStatus, PaymentSummary, TransactionStatus},
    limits::MAX_PAYMENT_ID_BYTES,
    payment_key,
    payment_list::{Mark, id_at},
};

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// Whose id it is. A member's certificate makes this needless.
    member: Option<PublicKey>,
    /// Seconds to hold the request until every call of this envelope has run. More than 60 counts as 60.
    #[serde(default)]
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Wait,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    min_height: Option<Height>,
}

/// Ask what has run under a payment id
///
/// Every node has the record, for three days and 43,200 blocks after its last call ran. A file of several envelopes
/// has been paid only once `summary.unknown` is 0.
#[utoipa::path(get, path = "/v1/payment-ids/{id}", params(("id" = String, Path), Asked),
    responses((status = 200, description = "Its record, if it has one", body = PaymentStatus)))]
pub async fn payment_id(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Segment(payment_id): Segment<String>,
    Parameters(Asked { member, wait, min_height }): Parameters<Asked>,
) -> Result<Response, Refusal> {
    let Some(member) = member.or(viewer.member()) else {
        let state = app.node.serving()?;
        let users = app.limits.queries.read(&app.node, move || users_of(&state, &payment_id)).await?;
        return Err(
            malformed(format!("name the id's member, as ?member=. These have used it: [{users}]")).into()
        );
    };
    viewer.acts_for(&member)?;
    if payment_id.len() > MAX_PAYMENT_ID_BYTES {
        return Err(malformed(BadEnvelope::PaymentId).into());
    }
    app.reach(min_height).await?;
    let deadline = wait.deadline();
    loop {
        let (state, id) = (app.node.serving()?, payment_id.clone());
        let height = state.height();
        // A file's sender asks for hundreds of long answers at once, and writing them would stall this thread's other clients.
        let read = move || {
            let first = state.payment(&member, &id)?;
            let summary = first.as_ref().map(|first| summary_of(&state, &member, &id, first)).transpose()?;
            let (record, key) = (first.as_deref().map(shown), Some(payment_key(&member, &id)));
            let is_whole = record.as_ref().is_some_and(|it| it.calls.iter().all(Option::is_some));
            Ok::<_, Fault>((
                is_whole,
                Json(PaymentStatus { height, member, record, key, summary }).into_response(),
            ))
        };
        let (is_whole, answer) = app.limits.queries.read(&app.node, read).await?;
        let has_next = || Ok::<_, Refusal>((app.node.serving()?.height() > height).then_some(()));
        if is_whole || app.until(deadline, has_next).await?.is_none() {
            return Ok(answer);
        }
    }
}

/// The members that have a record under this id, for an operator.
fn users_of(state: &stepwise_engine::State, id: &str) -> Result<String, Fault> {
    let mut users = Vec::new();
    for member in state.members().iter() {
        users.extend(state.payment(member, id)?.map(|_| member.to_string()));
    }
    Ok(users.join(", "))
}

fn shown(record: &Stored) -> PaymentRecord {
    let status =
        |index| record.ran(index).map(|(id, height, outcome)| TransactionStatus::ran(id, height, outcome));
    let calls = (0..record.count()).map(status).collect();
    PaymentRecord { digest: record.digest, envelope: record.envelope(), nonce: record.nonce, calls }
}

fn summary_of(
    state: &stepwise_engine::State,
    member: &PublicKey,
    id: &str,
    first: &Stored,
) -> Result<PaymentSummary, Fault> {
    let mark = Mark::begun_by(first.nonce, &first.digest);
    let mut summary = PaymentSummary { envelopes: mark.map_or(1, Mark::envelopes), ..Default::default() };
    for place in 0..summary.envelopes {
        let record = state.payment(member, &id_at(id, place))?;
        let Some(record) = record.filter(|it| place == 0 || mark == Some(Mark::leading(it.nonce))) else {
            summary.unknown += 1;
            continue;
        };
        let (ran, failed) = record.ran_and_failed();
        summary.succeeded += (ran - failed) as u64;
        summary.failed += failed as u64;
        summary.unknown += (record.count() - ran) as u64;
    }
    Ok(summary)
}
