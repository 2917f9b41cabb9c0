//! `statement`, `balance` and `payment`.

use crate::{
    arguments::Connection,
    output::{Output, postings},
};
use std::io;
use stepwise_client::whole_statement;
use stepwise_types::{
    Hash,
    api::{BalanceRequest, MAX_STATEMENT_CALLS, PaymentsRequest, StatementRequest},
};

#[derive(clap::Args)]
pub struct Statement {
    /// The account's id
    account: String,
    /// The first height, the first day in UTC, or the RFC 3339 timestamp at which the period begins
    #[arg(long, value_name = "WHEN")]
    from: String,
    /// The last height, the last day, or the timestamp before which it ends [default: the latest block]
    #[arg(long, value_name = "WHEN")]
    to: Option<String>,
    /// Print CSV, with rows for the opening and closing balances
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Statement {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let Self { account, from, to, csv, connection } = self;
        let request = StatementRequest {
            account,
            from,
            to,
            after: None,
            limit: Some(MAX_STATEMENT_CALLS),
            min_height: None,
        };
        let statement = whole_statement(|| connection.for_reading(), request).await?;
        if csv && !output.json {
            return postings::write_csv(&statement, io::stdout().lock());
        }
        output.print(&statement, std::fmt::from_fn(|f| f.write_str(&postings::statement(&statement))))
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("name").required(true))]
pub struct Payment {
    /// The call's id
    #[arg(long, value_name = "HASH", group = "name")]
    id: Option<Hash>,
    /// A reference that it carries
    #[arg(long, value_name = "TEXT", group = "name")]
    reference: Option<String>,
    /// Where the search begins: a height, a day or a timestamp [default: block 1]
    #[arg(long, value_name = "WHEN")]
    from: Option<String>,
    /// Where it ends [default: the latest block]
    #[arg(long, value_name = "WHEN")]
    to: Option<String>,
    /// The `next` of the page before
    #[arg(long, value_name = "NEXT")]
    after: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Payment {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let Self { id, reference, from, to, after, connection } = self;
        let request = PaymentsRequest {
            id,
            reference,
            from,
            to,
            after,
            limit: Some(MAX_STATEMENT_CALLS),
            min_height: None,
        };
        let found = connection.for_reading()?.payments(&request).await?;
        output.print(&found, postings::payments(&found))
    }
}

#[derive(clap::Args)]
pub struct Balance {
    /// The account's id
    account: String,
    /// After this height or this day in UTC, or just before this RFC 3339 timestamp [default: the latest block]
    #[arg(long, value_name = "WHEN")]
    at: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Balance {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (nodes, request) = (
            self.connection.for_reading()?,
            BalanceRequest { account: self.account, at: self.at, min_height: None },
        );
        let balances = nodes.balance(&request).await?;
        output.print(&balances, postings::balances(&balances))
    }
}
