//! Statements, past balances and the search for a payment, on a node that keeps the index.

use super::{
    Shared,
    feed::{Filter, Subject},
};
use crate::{
    App,
    access::Viewer,
    earlier::At,
    extract::{self, NEXT_BLOCK_WAIT, Parameters},
    indexing,
    refusal::Refusal,
};
use axum::{Extension, Json, extract::State};
use std::sync::Arc;
use stepwise_statements::{Error, Index, NodeChain, Numbering, PastOwners};
use stepwise_types::api::{
    BalanceRequest, Balances, Cause, PaymentsRequest, PeriodCalls, Statement, StatementRequest,
};
use stepwise_types::{Height, PublicKey};
use tokio::time::timeout_at;

/// Get an account's postings in a period, with its opening and closing balances
///
/// It needs a node that keeps the index of statements. A period that the index lacks any part of is refused.
#[utoipa::path(get, path = "/v1/statement", params(StatementRequest, At),
    responses((status = 200, description = "A page of the statement", body = Statement)))]
pub async fn statement(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(mut request): Parameters<StatementRequest>,
    at: At,
) -> Result<Json<Statement>, Refusal> {
    app.reach(request.min_height).await?;
    request.to = request.to.or(end_named(&app, at, request.min_height));
    ask(app, viewer, Some(request.clone()), move |index, chain, filter| {
        let numbering = Numbering { index, chain, member: viewer.member() };
        let request = StatementRequest { after: numbering.stored(request.after, filter)?, ..request };
        let statement = index.statement(chain, &request, &mut |call| Ok(filter.keeps(call)??))?;
        filter.covers(statement.page.from)??;
        Ok(Statement { page: numbering.shown(statement.page, filter)?, ..statement })
    })
    .await
}

/// Get an account's balances after a past block
///
/// It needs a node that keeps the index of statements.
#[utoipa::path(get, path = "/v1/balance", params(BalanceRequest, At),
    responses((status = 200, description = "The balances", body = Balances)))]
pub async fn balance(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(mut request): Parameters<BalanceRequest>,
    at: At,
) -> Result<Json<Balances>, Refusal> {
    app.reach(request.min_height).await?;
    request.at = request.at.or(end_named(&app, at, request.min_height));
    let BalanceRequest { account, at: to, .. } = request.clone();
    let about = StatementRequest { account, from: "1".to_owned(), to, ..Default::default() };
    ask(app, viewer, Some(about), move |index, chain, filter| {
        let balances = index.balance(chain, request)?;
        filter.covers(balances.height + 1)??;
        let [now, returned] = chain.state.owners()?.now_and_after_return(&balances.account)?;
        Ok(Balances { owner: now.filter(|_| now == returned), ..balances })
    })
    .await
}

/// Find final calls by their id or a reference
///
/// It needs a node that keeps the index of statements. An empty answer holds for the whole period.
#[utoipa::path(get, path = "/v1/payments", params(PaymentsRequest, At),
    responses((status = 200, description = "A page of the calls", body = PeriodCalls)))]
pub async fn payments(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(mut request): Parameters<PaymentsRequest>,
    at: At,
) -> Result<Json<PeriodCalls>, Refusal> {
    app.reach(request.min_height).await?;
    request.to = request.to.or(end_named(&app, at, request.min_height));
    ask(app, viewer, None, move |index, chain, filter| {
        let numbering = Numbering { index, chain, member: viewer.member() };
        let request = PaymentsRequest { after: numbering.stored(request.after, filter)?, ..request };
        let page = index.payments(chain, &request, &mut |call| Ok(filter.keeps(call)??))?;
        // No other block can have a call with an id that is found.
        filter.covers(request.id.and(page.calls.first()).map_or(page.from, |call| call.height))??;
        numbering.shown(PeriodCalls { member: viewer.member(), ..page }, filter)
    })
    .await
}

impl PastOwners for Filter<'_> {
    fn of(&mut self, height: Height, account: &str) -> Result<[Option<PublicKey>; 2], Error> {
        Ok(self.owners_in(height, account)?)
    }
}

/// Where a period ends in place of the latest block.
fn end_named(app: &App, at: At, min_height: Option<Height>) -> Option<String> {
    Some(at.within(min_height.unwrap_or(0), app.node.serving().ok()?.height())?.to_string())
}

/// Puts a question to the index, which may need a moment for the latest block. It may be `about` an account in a period.
async fn ask<T: Send + 'static>(
    app: Arc<App>,
    viewer: Viewer,
    about: Option<StatementRequest>,
    question: impl FnOnce(&Index, &NodeChain, &mut Filter<'_>) -> Result<T, Error> + Clone + Send + 'static,
) -> Result<Json<T>, Refusal> {
    let account = about.as_ref().map(|it| it.account.clone());
    let asked = Subject { account, owner: None, reader: viewer.member() };
    let (shared, epochs) = (app.clone(), app.node.epochs()?);
    let answer = move |index: Index, chain: NodeChain| {
        let is_absent =
            asked.account.as_ref().map(|it| chain.state.has_account(it)).transpose()? == Some(false);
        let upgrades = asked.upgrades(&shared, (&chain.state, &chain.history, &epochs), 0)?;
        let denial = match Filter::new(asked, &chain.state, &upgrades, &shared.feed_cache)? {
            Ok(_) if is_absent => extract::malformed("no account has this id"),
            Ok(mut filter) => {
                return index.or_retired(|index| question.clone()(index, &chain, &mut filter));
            }
            Err(problem) => problem,
        };
        // The account may be opened in a block of the period that the node has yet to get.
        match about.map(|it| index.check_period(&chain, &it.from, it.to.as_deref(), it.after.as_deref())) {
            Some(Err(Error::Refused(early))) if early.is(Cause::NotYet) => Err(early.into()),
            _ => Err(denial.into()),
        }
    };
    let shared = app.clone();
    let read = move |index, chain| match answer(index, chain) {
        Ok(answer) => Ok(Ok(answer)),
        Err(Error::Refused(problem)) => Ok(Err(problem)),
        Err(error @ Error::Store(_)) => Ok(Err(shared.indexing.fail(error.to_string()))),
        Err(Error::Chain(fault)) => Err(fault),
    };
    let (mut steps, deadline) = (app.indexing.steps(), NEXT_BLOCK_WAIT.deadline());
    loop {
        let (index, chain, read) = (app.indexing.index()?, indexing::chain(&app.node)?, read.clone());
        let answer = app.limits.statements.read(&app.node, move || read(index, chain)).await?;
        let is_early =
            answer.as_ref().is_err_and(|problem| problem.is(Cause::NotYet)) && deadline.elapsed().is_zero();
        if !is_early || timeout_at(deadline, steps.changed()).await.is_err() {
            return Ok(Json(answer?));
        }
    }
}
