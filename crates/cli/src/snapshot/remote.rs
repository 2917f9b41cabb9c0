//! Asking nodes, and what a command trusts instead of them.

use anyhow::bail;
use serde::Serialize;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_chain::{Error, Source, fetch_genesis};
use stepwise_types::{Genesis, Hash};

/// How often a download is tried. Each attempt goes on from the one before.
const ATTEMPTS: u32 = 10;

/// Says which chain is meant, so that no node need be trusted.
#[derive(clap::Args)]
pub struct Anchor {
    /// The chain's genesis.json. Without this or --chain-id, the first node's word is taken for it
    #[arg(long, value_name = "FILE", conflicts_with = "chain_id")]
    genesis: Option<PathBuf>,
    /// The chain's id, which is the hash of its genesis document
    #[arg(long, value_name = "HEX")]
    chain_id: Option<Hash>,
}

/// Where the list of validators came from.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trusted {
    GenesisFile,
    ChainId,
    Node,
}

impl Trusted {
    pub fn describe(self) -> &'static str {
        match self {
            Self::GenesisFile => "the genesis file, and no node",
            Self::ChainId => "the chain id, and no node",
            Self::Node => {
                "the node, for the genesis document (give --chain-id or --genesis to trust no node)"
            }
        }
    }
}

impl Anchor {
    /// The genesis document, from the first node that has one that fits.
    pub async fn genesis(&self, sources: &[Arc<dyn Source>]) -> anyhow::Result<(Genesis, Trusted)> {
        let (expected, trusted) = match (&self.genesis, self.chain_id) {
            (Some(path), _) => (Some(read_genesis(path)?.chain_id()), Trusted::GenesisFile),
            (None, Some(chain_id)) => (Some(chain_id), Trusted::ChainId),
            (None, None) => (None, Trusted::Node),
        };
        Ok((served_genesis(sources, expected).await?, trusted))
    }
}

pub fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    crate::client::read_json(path, "a genesis document")
}

/// The genesis document of the first node that is on the expected chain.
pub async fn served_genesis(sources: &[Arc<dyn Source>], expected: Option<Hash>) -> anyhow::Result<Genesis> {
    let mut failure = None;
    for source in sources {
        match (fetch_genesis(&**source).await, expected) {
            (Ok(genesis), Some(expected)) if genesis.chain_id() != expected => {
                let (name, theirs) = (source.name(), genesis.chain_id());
                failure = Some(Error::Refused(format!("{name} is on chain {theirs}, not {expected}")));
            }
            (Ok(genesis), _) => return Ok(genesis),
            (Err(error), _) => failure = Some(error),
        }
    }
    match failure {
        Some(failure) => Err(failure.into()),
        None => bail!("no node was given"),
    }
}

/// Repeats `attempt` a few times while it may still work.
pub async fn persevere<T>(attempt: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error @ (Error::Retry(_) | Error::Pruned(_))) => eprintln!("{error}; trying again"),
            result => return result,
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    attempt().await
}
