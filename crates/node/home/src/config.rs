//! A node's local settings. None of them can change a state root.

use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
    num::NonZeroU32,
};
use stepwise_chain::Retention;
use stepwise_types::{PublicKey, limits::EXPIRY_WINDOW};

/// The content of `config.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    /// Where the HTTP API listens.
    pub api: SocketAddr,
    /// Whether that listener answers without the home's token.
    pub api_open: bool,
    /// Where the API listens for clients with certificates.
    pub tls_api: Option<SocketAddr>,
    /// The public names by which clients may address the API.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub api_hosts: Vec<String>,
    /// Where a validator listens for its peers.
    pub listen: SocketAddr,
    /// The `host:port` of a validator that has moved, which it tells its peers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// The URL of the node that holds a validator's mark. By default its own machine's memory does.
    pub witness: Option<String>,
    /// That node's key. The validator trusts no other.
    pub witness_key: Option<PublicKey>,
    /// Whether this validator keeps the chain from raising its protocol by itself. That leaves the way back to the
    /// release before open, and the old protocol's bugs too. See `journal/decisions/protocol-raises-itself.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keep_protocol: bool,
    /// The URLs of the nodes that a follower reads from and relays to.
    pub upstream: Vec<String>,
    /// Whether to keep snapshots for audits in `archive/`, and every block too unless `history_archive` has those.
    pub archive: bool,
    /// The manual's name for `archive`. [`Config::parse`] moves it there, where earlier releases look.
    #[serde(skip_serializing)]
    pub for_audits: bool,
    /// Whether to index every posting, for statements.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub statements: bool,
    /// The folder or `s3://BUCKET/PREFIX` to which a follower copies every block before it prunes it.
    pub history_archive: Option<String>,
    /// The most disk that finalized blocks take, in GiB.
    pub history_gib: u64,
    /// The most disk for what is converted before an upgrade's height, in GiB. By default it is half of what the migration leaves free.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staging_gib: Option<u64>,
    /// The threads that execute blocks. Zero means one for each core.
    pub threads: usize,
    /// The requests of each kind that one address may make in a second, if not [`Config::REQUESTS_PER_SECOND`].
    pub requests_per_second: Option<NonZeroU32>,
    /// Whether the log is one JSON object a line. By default it is text.
    pub log_json: Option<bool>,
    /// The most disk that the access log takes, in MiB, if not [`Config::ACCESS_LOG_MIB`]. Zero turns it off.
    pub access_log_mib: Option<u64>,
    /// Each validator's `host:port`, by its identity.
    pub peers: BTreeMap<PublicKey, String>,
}

impl Config {
    /// Twice the highest load that a node is built for, sent singly through one proxy.
    pub const REQUESTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(30_000).expect("it is above zero");

    /// It has some hours of a thousand reads a second.
    pub const ACCESS_LOG_MIB: u64 = 512;

    /// Where this machine can listen for peers. `[::]` means every address, also on a machine without IPv6.
    pub fn listen_here(&self) -> SocketAddr {
        let everywhere = Ipv6Addr::UNSPECIFIED;
        match self.listen.ip() == everywhere && TcpListener::bind((everywhere, 0)).is_err() {
            true => (Ipv4Addr::UNSPECIFIED, self.listen.port()).into(),
            false => self.listen,
        }
    }

    /// Reads `config.toml`. A line added at its end lands in the table of peers, so the error explains that.
    pub fn parse(text: &str) -> Result<Self, String> {
        let merged = |it: Self| Self { archive: it.archive || it.for_audits, for_audits: false, ..it };
        toml::from_str(text).map(merged).map_err(|error: toml::de::Error| {
            let above = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let hint = "Every line under [peers] is IDENTITY = \"host:port\". Put other settings above it";
            format!("{error}{}", if above.contains("[peers]") { hint } else { "" }).trim_end().to_owned()
        })
    }
}

impl Config {
    /// How much history the node keeps. Only a block's body tells which of its outcomes a member may see, so a node that
    /// serves members keeps whole every block whose outcomes it promises.
    pub(crate) fn retention(&self) -> Retention {
        let for_members = if self.tls_api.is_some() { EXPIRY_WINDOW } else { 0 };
        Retention {
            max_bytes: self.history_gib.saturating_mul(1 << 30),
            min_blocks: Retention::default().min_blocks + for_members,
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            api: ([127, 0, 0, 1], 7700).into(),
            api_open: false,
            tls_api: None,
            api_hosts: Vec::new(),
            listen: ([127, 0, 0, 1], 7701).into(),
            address: None,
            witness: None,
            witness_key: None,
            keep_protocol: false,
            upstream: Vec::new(),
            archive: false,
            for_audits: false,
            statements: false,
            history_archive: None,
            history_gib: Retention::default().max_bytes >> 30,
            staging_gib: None,
            threads: 0,
            requests_per_second: None,
            log_json: None,
            access_log_mib: None,
            peers: BTreeMap::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_serves_members_keeps_whole_the_blocks_whose_outcomes_it_keeps() {
        let plain = Config { history_gib: 0, ..Config::default() };
        let for_members = Config { tls_api: Some(plain.api), ..plain.clone() };
        assert_eq!([plain, for_members].map(|it| it.retention().min_blocks), [16, 116]);
    }
}
