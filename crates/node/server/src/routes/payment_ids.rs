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
use stepwise_engine::Fault;
use stepwise_types::{
    BadEnvelope, Height, PublicKey,
    api::{PaymentRecord, PaymentStatus, TransactionStatus},
    limits::MAX_PAYMENT_ID_BYTES,
};

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Asked {
    /// Whose id it is. A member's certificate makes this needless.
    member: Option<PublicKey>,
    /// Seconds to hold the request until every call has run. More than 60 counts as 60.
    #[serde(default)]
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Wait,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    min_height: Option<Height>,
}

/// Ask what has run under a payment id
///
/// Every node has the record, for three days and 43,200 blocks after its last call ran.
#[utoipa::path(get, path = "/v1/payment-ids/{id}", params(("id" = String, Path), Asked),
    responses((status = 200, description = "Its record, if it has one", body = PaymentStatus)))]
pub async fn payment_id(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Segment(payment_id): Segment<String>,
    Parameters(Asked { member, wait, min_height }): Parameters<Asked>,
) -> Result<Response, Refusal> {
    let member = member.or(viewer.member()).ok_or_else(|| malformed("name the id's member, as ?member="))?;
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
            let record = record_in(&state, &member, &id)?;
            let is_whole = record.as_ref().is_some_and(|it| it.calls.iter().all(Option::is_some));
            Ok::<_, Fault>((is_whole, Json(PaymentStatus { height, member, record }).into_response()))
        };
        let (is_whole, answer) = app.limits.queries.read(&app.node, read).await?;
        let has_next = || Ok::<_, Refusal>((app.node.serving()?.height() > height).then_some(()));
        if is_whole || app.until(deadline, has_next).await?.is_none() {
            return Ok(answer);
        }
    }
}

fn record_in(
    state: &stepwise_engine::State,
    member: &PublicKey,
    id: &str,
) -> Result<Option<PaymentRecord>, Fault> {
    Ok(state.payment(member, id)?.map(|record| {
        let status = |index| {
            record.ran(index).map(|(id, height, outcome)| TransactionStatus::ran(id, height, outcome))
        };
        let calls = (0..record.count()).map(status).collect();
        PaymentRecord { digest: record.digest, envelope: record.envelope(), nonce: record.nonce, calls }
    }))
}
