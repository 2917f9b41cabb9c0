//! `query`, `feed` and `status`.

use crate::{
    arguments::Connection,
    output::{Output, postings, status, text},
};
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{Cause, Cursor, FeedRequest},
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
        let (request, min_height) = (&self.request, self.min_height);
        let nodes = self.connection.for_reading()?;
        let answer = nodes.retry(|client| async move { client.query(request, min_height).await }).await?;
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
    /// Takes each node's first answer, since a refusal is itself the news that an operator wants.
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let nodes = self.connection.for_reading()?;
        let mut clients = nodes.clients().iter().peekable();
        while let Some(client) = clients.next() {
            let mut answer = client.status().await;
            for _ in 1..TRIES {
                if answer.as_ref().is_err_and(|error| error.is(Cause::Busy)) {
                    answer = client.status().await;
                }
            }
            match answer {
                Ok(status) => return output.print(&status, status::status(&status)),
                Err(error) if clients.peek().is_some() => eprintln!("{}", text::plain(&error.to_string())),
                Err(error) => {
                    if let Some(node) = error.problem().and_then(|problem| problem.node.as_ref()) {
                        eprintln!("{}", status::node(node));
                    }
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }
}
