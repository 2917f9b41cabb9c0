//! A node's local settings. None of them can change a state root.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, net::SocketAddr};
use stepwise_chain::Retention;
use stepwise_types::PublicKey;

/// The content of `config.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    /// Where the HTTP API listens.
    pub api: SocketAddr,
    /// Where a validator listens for its peers.
    pub listen: SocketAddr,
    /// The URLs of the nodes that a follower reads from and relays to.
    pub upstream: Vec<String>,
    /// Whether to keep the state before each migration, and its blocks, for an audit.
    pub archive: bool,
    /// The most disk that finalized blocks take, in GiB.
    pub history_gib: u64,
    /// The threads that execute blocks. Zero means one for each core.
    pub threads: usize,
    /// Each validator's `host:port`, by its identity.
    pub peers: BTreeMap<PublicKey, String>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            api: ([127, 0, 0, 1], 7700).into(),
            listen: ([127, 0, 0, 1], 7701).into(),
            upstream: Vec::new(),
            archive: false,
            history_gib: Retention::default().max_bytes >> 30,
            threads: 0,
            peers: BTreeMap::new(),
        }
    }
}
