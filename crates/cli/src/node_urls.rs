//! The `--node` option.

use std::sync::Arc;
use stepwise_chain::Source;
use stepwise_client::Client;

#[derive(clap::Args)]
pub struct NodeUrls {
    /// A node's URL. Name several to fail over, or to download from all at once
    #[arg(
        long = "node",
        value_name = "URL",
        env = "STEPWISE_NODE",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7700"
    )]
    pub clients: Vec<Client>,
}

impl NodeUrls {
    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        self.clients.iter().map(|client| Arc::new(client.clone()) as Arc<dyn Source>).collect()
    }
}
