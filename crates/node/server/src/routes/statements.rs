//! Statements, past balances and the search for a payment, on a node that keeps the index.

use super::{
    Shared,
    feed::{Filter, Subject},
};
use crate::{
    App,
    access::Viewer,
    extract::{self, NEXT_BLOCK_WAIT, Parameters},
    indexing,
    refusal::Refusal,
};
use axum::{Extension, Json, extract::State};
use std::sync::Arc;
use stepwise_statements::{Error, Index, NodeChain, Reader};
use stepwise_types::api::{
    BalanceRequest, Balances, Cause, PaymentsRequest, PeriodCalls, Problem, Statement, StatementRequest,
};
use tokio::time::timeout_at;

/// Get an account's postings in a period, with its opening and closing balances
///
/// It needs a node that keeps the index of statements. A period that the index lacks any part of is refused.
#[utoipa::path(get, path = "/v1/statement", params(StatementRequest),
    responses((status = 200, description = "A page of the statement", body = Statement)))]
pub async fn statement(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(request): Parameters<StatementRequest>,
) -> Result<Json<Statement>, Refusal> {
    let account = Some(request.account.clone());
    ask(app, viewer, account, move |index, chain, reader| index.statement(chain, &request, reader)).await
}

/// Get an account's balances after a past block
///
/// It needs a node that keeps the index of statements.
#[utoipa::path(get, path = "/v1/balance", params(BalanceRequest),
    responses((status = 200, description = "The balances", body = Balances)))]
pub async fn balance(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(request): Parameters<BalanceRequest>,
) -> Result<Json<Balances>, Refusal> {
    ask(app, viewer, Some(request.account.clone()), move |index, chain, _| {
        let owner = chain.state.owner_of(&request.account)?;
        Ok(Balances { owner, ..index.balance(chain, request)? })
    })
    .await
}

/// Find final calls by their id or a reference
///
/// It needs a node that keeps the index of statements. An empty answer holds for the whole period.
#[utoipa::path(get, path = "/v1/payments", params(PaymentsRequest),
    responses((status = 200, description = "A page of the calls", body = PeriodCalls)))]
pub async fn payments(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(request): Parameters<PaymentsRequest>,
) -> Result<Json<PeriodCalls>, Refusal> {
    ask(app, viewer, None, move |index, chain, reader| index.payments(chain, &request, reader)).await
}

/// Puts a question to the index, which may need a moment for the latest block.
async fn ask<T: Send + 'static>(
    app: Arc<App>,
    viewer: Viewer,
    account: Option<String>,
    question: impl FnOnce(&Index, &NodeChain, Reader<'_>) -> Result<T, Error> + Clone + Send + 'static,
) -> Result<Json<T>, Refusal> {
    let (index, chain, shared) = (app.indexing.index()?, Arc::new(indexing::chain(&app.node)?), app.clone());
    let answer = move || {
        let subject = Subject { account: account.clone(), owner: None, reader: viewer.member() };
        let mut filter = Filter::new(subject, &chain.state, &shared.feed_cache)??;
        if account.map(|account| chain.state.has_account(&account)).transpose()? == Some(false) {
            return Err(extract::malformed("no account has this id").into());
        }
        question(&index, &chain, &mut |call| Ok(filter.keeps(call)??))
    };
    let read = move || match answer() {
        Ok(answer) => Ok(Ok(answer)),
        Err(Error::Refused(problem)) => Ok(Err(problem)),
        Err(error @ Error::Store(_)) => {
            Ok(Err(Problem::new(Cause::Pruned, format!("{error}; ask another node"))))
        }
        Err(Error::Chain(fault)) => Err(fault),
    };
    let (mut steps, deadline) = (app.indexing.steps(), NEXT_BLOCK_WAIT.deadline());
    loop {
        let answer = app.statements.read(&app.node, read.clone()).await?;
        let is_early =
            answer.as_ref().is_err_and(|problem| problem.is(Cause::NotYet)) && deadline.elapsed().is_zero();
        if !is_early || timeout_at(deadline, steps.changed()).await.is_err() {
            return Ok(Json(answer?));
        }
    }
}
