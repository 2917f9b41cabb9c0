//! The options that say which nodes to ask, and for how long.

use super::duration;
use std::{sync::Arc, time::Duration};
use stepwise_chain::Source;
use stepwise_client::{Client, Error, Nodes, Seen};

/// Short enough that a read moves on from a frozen node well within its patience.
const READ_ATTEMPT: Duration = Duration::from_secs(5);
const READ_PATIENCE: Duration = Duration::from_secs(15);
const WRITE_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, clap::Args)]
pub struct NodeUrls {
    /// A node's URL. Of several, more than a third must agree, and both of two
    #[arg(
        long = "node",
        value_name = "URL",
        env = "STEPWISE_NODE",
        hide_env_values = true,
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7700"
    )]
    pub clients: Vec<Client>,
}

impl NodeUrls {
    pub fn for_reading(&self, patience: Option<Duration>) -> Result<Nodes, Error> {
        let clients = self.clients.iter().map(|client| client.clone().with_timeout(READ_ATTEMPT));
        Nodes::new(clients.collect(), patience.unwrap_or(READ_PATIENCE))
    }

    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        self.clients.iter().map(|client| Arc::new(client.clone()) as Arc<dyn Source>).collect()
    }
}

#[derive(Clone, clap::Args)]
pub struct Connection {
    #[command(flatten)]
    pub nodes: NodeUrls,
    /// How long to keep trying, apart from the time in which answers arrive [default: 15s for a read, 2m to wait for a block]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    timeout: Option<Duration>,
    /// Keep the latest block that the nodes have shown in this file, and take no answer from a history that lacks it
    #[arg(long, value_name = "FILE", env = "STEPWISE_SEEN", value_parser = |path: &str| Seen::in_file(path.as_ref()))]
    seen: Option<Seen>,
    /// With two nodes, take a success or a read from one while the other is out of service. Only if you run both
    #[arg(long, env = "STEPWISE_TRUST_EITHER")]
    trust_either: bool,
}

impl Connection {
    pub fn for_reading(&self) -> Result<Nodes, Error> {
        Ok(NodeUrls { clients: self.clients() }.for_reading(self.timeout)?.trusting_either(self.trust_either))
    }

    pub fn for_writing(&self) -> Result<Nodes, Error> {
        Ok(Nodes::new(self.clients(), self.timeout.unwrap_or(WRITE_PATIENCE))?
            .trusting_either(self.trust_either))
    }

    fn clients(&self) -> Vec<Client> {
        self.nodes.clients.iter().map(|client| client.clone().having_seen(self.seen.clone())).collect()
    }
}
