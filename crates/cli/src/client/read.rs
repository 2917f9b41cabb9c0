//! `query` and `status`.

use super::{connection::Connection, text};
use crate::output::Output;
use stepwise_types::Height;

#[derive(clap::Args)]
pub struct Query {
    /// The query as JSON, such as '{"account": {"account": "DE02"}}'
    request: String,
    /// Read at this height or later, such as that of your last write
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    min_height: Height,
    #[command(flatten)]
    connection: Connection,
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
                Ok(status) => return output.print(&status, text::status(&status)),
                Err(error) if clients.peek().is_some() => eprintln!("{}", text::plain(&error.to_string())),
                Err(error) => {
                    if let Some(node) = error.problem().and_then(|problem| problem.node.as_ref()) {
                        eprintln!("{}", text::node(node));
                    }
                    return Err(error.into());
                }
            }
        }
        Ok(())
    }
}
