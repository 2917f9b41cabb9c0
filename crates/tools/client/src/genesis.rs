//! Gets the genesis document from a node, which cannot forge it once the chain id is known.

use crate::{Client, Error, Nodes};
use anyhow::{Result, bail};
use stepwise_chain::{Request, Response};
use stepwise_types::{
    Genesis, Hash,
    api::{Cause, Problem},
};

/// The genesis document of the first node that answers and is on the expected chain.
pub async fn served_genesis(nodes: &Nodes, expected: Option<Hash>) -> Result<Genesis> {
    let attempt = |client: Client| async move {
        let reason = match (client.sync(&Request::Genesis).await?, expected) {
            (Response::Genesis(genesis), Some(expected)) if genesis.chain_id() != expected => {
                format!("is on chain {}, not {expected}", genesis.chain_id())
            }
            (Response::Genesis(genesis), _) => return Ok(*genesis),
            (Response::Unavailable, _) => {
                return Err(Problem::new(Cause::Syncing, "it has not opened its data").into());
            }
            _ => "did not give its genesis document".to_owned(),
        };
        // This error moves on to the next node.
        Err(Error::FalseProof { url: client.url().to_owned(), reason })
    };
    match nodes.retry(attempt).await {
        Err(Error::FalseProof { url, reason }) => bail!("{url} {reason}"),
        result => Ok(result?),
    }
}
