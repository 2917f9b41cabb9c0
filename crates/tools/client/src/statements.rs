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

impl Nodes {
    /// An account's balances after a block.
    pub async fn balance(&self, request: &BalanceRequest) -> Result<Balances, Error> {
        let ask = async |client: Client| client.balance(request).await;
        Ok(self.read(ask, |it| (it.height, it.clone())).await?.swap_remove(0))
    }

    /// A page of the calls with an id or a reference.
    pub async fn payments(&self, request: &PaymentsRequest) -> Result<PeriodCalls, Error> {
        // A node that finds an id names the period in which it happened to look.
        let place = |page: &PeriodCalls| Some(request.id.and(page.calls.first())?.height);
        let key = |page: &PeriodCalls| match place(page) {
            Some(height) => (height, PeriodCalls { from: height, to: height, ..page.clone() }),
            None => (page.to, page.clone()),
        };
        let mut alike = self.read(async |client: Client| client.payments(request).await, key).await?;
        Ok(if alike.iter().all(|it| *it == alike[0]) { alike.swap_remove(0) } else { key(&alike[0]).1 })
    }
}

/// Every page of a statement, or nothing. `nodes` gives each page a deadline of its own.
pub async fn whole_statement(
    nodes: impl Fn() -> Result<Nodes, Error>,
    mut request: StatementRequest,
) -> Result<Statement, Error> {
    let mut calls = Vec::new();
    loop {
        let ask = async |client: Client| client.statement(&request).await;
        let mut last = nodes()?.read(ask, |it| (it.page.to, it.clone())).await?.swap_remove(0);
        calls.append(&mut last.page.calls);
        request.after = last.page.next.take();
        if request.after.is_none() {
            last.page.calls = calls;
            return Ok(last);
        }
    }
}
