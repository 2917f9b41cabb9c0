//! `query`, `feed` and `status`.

use crate::{
    arguments::Connection,
    output::{Output, postings, status, text},
};
use futures::future::join_all;
use stepwise_client::{Client, Error};
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{self, Cause, Cursor, FeedRequest},
};

#[derive(clap::Args)]
pub struct Query {
    /// The query as JSON, such as '{"account": {"account": "DE02"}}'
    pub request: String,
    /// Read at this height or later, such as that of your last write
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    pub min_height: Height,
    #[command(flatten)]
    pub connection: Connection,
}

impl Query {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let answer = self.connection.for_reading()?.query(&self.request, self.min_height).await?;
        output.print(&answer, format!("at height {}: {}", answer.height, text::plain(answer.result.get())))
    }
}

#[derive(clap::Args)]
pub struct Feed {
    /// The first block's height, or the `next` of the page before
    #[arg(long, value_name = "CURSOR")]
    from: Cursor,
    /// The most calls to print, up to 10,000
    #[arg(long, value_name = "N", default_value_t = 1000)]
    limit: usize,
    /// Read no other chain than this. A height needs it on a chain that has replaced another
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    /// Only the calls that post to this account
    #[arg(long, value_name = "ID", conflicts_with = "owner")]
    account: Option<String>,
    /// Only the calls that post to this member's accounts, or that it signed
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    /// Read on through a change of owner, or a correction or fold before protocol 4, although the feed does not show what that changes
    #[arg(long)]
    past_corrections: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Feed {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let Self { from, limit, account, owner, past_corrections, .. } = self;
        let nodes = self.connection.for_reading()?;
        let page = nodes
            .feed(self.chain_id, &FeedRequest { from, limit, account, owner, until: None, past_corrections })
            .await?;
        let lines = page.calls.iter().map(postings::call);
        let end = format!("next: --from {} (the latest block is {})", page.next, page.height);
        output.print(&page, lines.chain([end]).collect::<String>())
    }
}

/// How often `status` asks an address that is busy, as a balancer with a dead node is. The next try may reach another.
const TRIES: usize = 4;

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let nodes = self.connection.for_reading()?;
        let answer = match nodes.clients() {
            [own] => first_answer(own).await,
            _ => nodes.status().await,
        };
        let error = match answer {
            Ok(status) => return output.print(&status, status::status(&status)),
            Err(error) => error,
        };
        if let [_, _, ..] = nodes.clients() {
            let words = nodes.clients().iter().map(async |client| match first_answer(client).await {
                Ok(status) => format!("{} alone says that it is at height {}", client.url(), status.height),
                Err(error) => format!("{}: {error}", client.url()),
            });
            join_all(words).await.iter().for_each(|word| eprintln!("{}", text::plain(word)));
        } else if let Some(node) = error.problem().and_then(|problem| problem.node.as_ref()) {
            eprintln!("{}", status::node(node));
        }
        Err(error.into())
    }
}

/// It waits for no better one, since a refusal is itself the news that an operator wants.
async fn first_answer(client: &Client) -> Result<api::Status, Error> {
    for _ in 1..TRIES {
        match client.status().await {
            Err(error) if error.is(Cause::Busy) => {}
            answer => return answer,
        }
    }
    client.status().await
}
