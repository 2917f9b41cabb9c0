//! Whole statements and searches, put together from their pages.

use crate::{Client, Error, Nodes};
use stepwise_types::api::{
    BalanceRequest, Balances, PaymentsRequest, PeriodCalls, Statement, StatementRequest,
};

impl Client {
    /// A page of an account's statement.
    pub async fn statement(&self, request: &StatementRequest) -> Result<Statement, Error> {
        self.ask("/v1/statement", request).await
    }

    /// An account's balances after a block.
    pub async fn balance(&self, request: &BalanceRequest) -> Result<Balances, Error> {
        self.ask("/v1/balance", request).await
    }

    /// A page of the calls with an id or a reference.
    pub async fn payments(&self, request: &PaymentsRequest) -> Result<PeriodCalls, Error> {
        self.ask("/v1/payments", request).await
    }
}

/// Every page of a statement, or nothing. `nodes` gives each page a deadline of its own.
pub async fn whole_statement(
    nodes: impl Fn() -> Result<Nodes, Error>,
    mut request: StatementRequest,
) -> Result<Statement, Error> {
    let mut calls = Vec::new();
    loop {
        let mut last = nodes()?.retry(async |client: Client| client.statement(&request).await).await?;
        calls.append(&mut last.page.calls);
        request.after = last.page.next.take();
        if request.after.is_none() {
            last.page.calls = calls;
            return Ok(last);
        }
    }
}
