//! Reads that need no trust in this node.

use super::{
    Shared,
    ledger::{Freshness, raw},
};
use crate::{
    access::Viewer,
    extract::{self, Parameters, Wait},
    refusal::Refusal,
};
use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use stepwise_types::{
    Height,
    api::{Cause, Problem, ProofForm, ProvenAnswer, SignedAnswer},
};

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Proving {
    /// As for `/v1/query`.
    #[param(value_type = Option<u64>)]
    #[serde(default)]
    min_height: Height,
    /// As for `/v1/query`.
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Option<Wait>,
    /// The default is `full`. A member's certificate gets only `signed`.
    #[param(inline)]
    form: Option<ProofForm>,
}

/// Read finalized state, with a proof and the block's finality certificate
///
/// It takes the same queries as `/v1/query`. `stepwise proof check` verifies the answer.
#[utoipa::path(post, path = "/v1/proof", params(Proving), request_body = crate::openapi::Query,
    responses((status = 200, description = "The answer and its proof", body = ProvenAnswer)))]
pub async fn proof(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(Proving { min_height, wait, form }): Parameters<Proving>,
    body: Bytes,
) -> Result<Json<ProvenAnswer>, Refusal> {
    let (query, only) = (extract::json::<&RawValue>(&body)?.get().to_owned(), viewer.member());
    let form = form.unwrap_or(if only.is_some() { ProofForm::Signed } else { ProofForm::Full });
    if only.is_some() && form != ProofForm::Signed {
        let detail = "a Merkle proof shows other members' records, so ask for the form `signed`";
        return Err(Problem::new(Cause::Forbidden, detail).into());
    }
    let (state, shared) = (Freshness { min_height, wait }.reach(&app).await?, app.clone());
    let prove = move || {
        let (node, height, header) = (&shared.node, state.height(), state.header().clone());
        let seal = node.history()?.seal(height).map_err(|fault| node.fault(fault))?;
        let seal = seal
            .ok_or_else(|| Problem::new(Cause::NotYet, format!("block {height} has no seal of its own")))?;
        let proven = match form {
            ProofForm::Full => state.prove_query(&query),
            ProofForm::Compact => state.prove_query_without_code(&query),
            ProofForm::Signed => {
                let lack = || Problem::new(Cause::NotFound, "a follower signs no answers; ask validators");
                let identity = shared.identity.as_ref().ok_or_else(lack)?;
                state.query_as(only, &query).map(|result| {
                    let signed =
                        SignedAnswer::sign(identity, state.chain_id(), &header, &query, result.clone());
                    (result, signed.to_proof())
                })
            }
        };
        let (result, proof) = proven.map_err(|error| node.unanswered(&state, error))?;
        let handovers = node.epochs()?.encoded();
        Ok(Json(ProvenAnswer { height, result: raw(result)?, query, header, seal, proof, handovers }))
    };
    app.limits.proofs.quick_read(prove).await?
}
