//! What a command trusts in place of a node.

use crate::files::read_genesis;
use anyhow::Result;
use serde::Serialize;
use std::path::PathBuf;
use stepwise_types::Hash;

/// Says which chain is meant, so that no node need be trusted.
#[derive(clap::Args)]
pub struct Trust {
    /// The chain's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE", conflicts_with = "chain_id")]
    pub genesis: Option<PathBuf>,
    /// The chain's id, from a source that you trust. It is the hash of the genesis document
    #[arg(long, value_name = "HEX")]
    pub chain_id: Option<Hash>,
}

/// Says which validators are meant, so that no former ones need be trusted.
#[derive(clap::Args)]
pub struct Checkpoint {
    /// A recent checkpoint from `stepwise status`, from a source that you trust. Validators that had left by then cannot fool this command
    #[arg(long, value_name = "HEX", env = "STEPWISE_CHECKPOINT")]
    pub checkpoint: Option<Hash>,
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

impl Trust {
    /// The id that the user has named in either way.
    pub fn expected(&self) -> Result<(Option<Hash>, Trusted)> {
        Ok(match (&self.genesis, self.chain_id) {
            (Some(path), _) => (Some(read_genesis(path)?.chain_id()), Trusted::GenesisFile),
            (None, Some(chain_id)) => (Some(chain_id), Trusted::ChainId),
            (None, None) => (None, Trusted::Node),
        })
    }
}
