//! The options that say which nodes to ask, and for how long.

use crate::node_urls::NodeUrls;
use std::time::Duration;
use stepwise_client::{Error, Nodes};

/// Short enough that a read moves on from a frozen node well within its patience.
const READ_ATTEMPT: Duration = Duration::from_secs(5);
const READ_PATIENCE: Duration = Duration::from_secs(15);
const WRITE_PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Connection {
    #[command(flatten)]
    pub nodes: NodeUrls,
    /// How long to keep trying [default: 15s for a read, 2m to wait for a block]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    timeout: Option<Duration>,
}

impl Connection {
    pub fn for_reading(&self) -> Result<Nodes, Error> {
        let clients = self.nodes.clients.iter().map(|client| client.clone().with_timeout(READ_ATTEMPT));
        Nodes::new(clients.collect(), self.timeout.unwrap_or(READ_PATIENCE))
    }

    pub fn for_writing(&self) -> Result<Nodes, Error> {
        Nodes::new(self.nodes.clients.clone(), self.timeout.unwrap_or(WRITE_PATIENCE))
    }
}

/// Reads `90s` or `2m`. A bare number is seconds, as in the API.
pub fn duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}
