//! `query`, `feed` and `status`.

use crate::{
    arguments::Connection,
    output::{Output, status, text},
};
use std::time::Duration;
use stepwise_types::{Height, api::Cursor};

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
    #[command(flatten)]
    connection: Connection,
}

impl Feed {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (from, limit) = (self.from, self.limit);
        let nodes = self.connection.for_reading()?;
        let page =
            nodes.retry(|client| async move { client.feed(from, limit, Duration::ZERO).await }).await?;
        let lines = page.calls.iter().map(|it| {
            let outcome =
                it.error.as_ref().map_or("succeeded".to_owned(), |error| format!("failed: {error}"));
            text::plain(&format!("{}.{} {} {} {outcome}", it.height, it.index, it.id, it.call)) + "\n"
        });
        let end = format!("next: --from {} (the latest block is {})", page.next, page.height);
        output.print(&page, lines.chain([end]).collect::<String>())
    }
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    /// Asks each node once, since a refusal is itself the news that an operator wants.
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let nodes = self.connection.for_reading()?;
        let mut clients = nodes.clients().iter().peekable();
        while let Some(client) = clients.next() {
            match client.status().await {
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
