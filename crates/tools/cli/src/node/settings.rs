//! Flags and environment variables that stand in for the lines of `config.toml`.

use std::{net::SocketAddr, num::NonZeroU32, path::Path};
use stepwise_home::{Config, Home, HomeError};

pub const HEADING: &str = "Settings (a flag beats the environment, which beats config.toml)";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = HEADING)]
pub struct Settings {
    /// Where the HTTP API listens
    #[arg(long, env = "STEPWISE_API", value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// Let that listener answer without the token in the home's api.token
    #[arg(long, env = "STEPWISE_API_OPEN", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    api_open: Option<bool>,
    /// Where the API listens for clients with certificates. It needs the home's folder tls
    #[arg(long, env = "STEPWISE_TLS_API", value_name = "IP:PORT")]
    tls_api: Option<SocketAddr>,
    /// The public names by which clients may address the API
    #[arg(long, env = "STEPWISE_API_HOSTS", value_delimiter = ',', value_name = "NAME")]
    api_hosts: Option<Vec<String>>,
    /// Where a validator listens for its peers
    #[arg(long, env = "STEPWISE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The new address of a validator that has moved, which it tells its peers
    #[arg(long, env = "STEPWISE_ADDRESS", value_name = "HOST:PORT")]
    address: Option<String>,
    /// Keep the chain from raising its protocol by itself, on a validator
    #[arg(long, env = "STEPWISE_KEEP_PROTOCOL", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    keep_protocol: Option<bool>,
    /// The nodes that a follower reads from and relays to
    #[arg(
        long,
        env = "STEPWISE_UPSTREAM",
        hide_env_values = true,
        value_delimiter = ',',
        value_name = "URL"
    )]
    upstream: Option<Vec<String>>,
    /// Keep every block and the state before each migration, on a follower
    #[arg(long, env = "STEPWISE_FOR_AUDITS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    for_audits: Option<bool>,
    /// Its name until 0.8.0
    #[arg(long, hide = true, env = "STEPWISE_ARCHIVE", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    archive: Option<bool>,
    /// Index every posting on a follower, for statements, past balances and the search for payments
    #[arg(long, env = "STEPWISE_STATEMENTS", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    statements: Option<bool>,
    /// Copy every block to this folder or s3://BUCKET/PREFIX before pruning it, on a follower
    #[arg(long, env = "STEPWISE_HISTORY_ARCHIVE", value_name = "LOCATION", value_parser = stepwise_admin::archive::absolute)]
    history_archive: Option<String>,
    /// The most disk that finalized blocks take
    #[arg(long, env = "STEPWISE_HISTORY_GIB", value_name = "GIB")]
    history_gib: Option<u64>,
    /// The most disk for what is converted before an upgrade's height. 0 converts nothing before it
    #[arg(long, env = "STEPWISE_STAGING_GIB", value_name = "GIB")]
    staging_gib: Option<u64>,
    /// The threads that run blocks. 0 means one for each core
    #[arg(long, env = "STEPWISE_THREADS", value_name = "N")]
    threads: Option<usize>,
    /// The requests of each kind that one address may make in a second
    #[arg(long, env = "STEPWISE_REQUESTS_PER_SECOND", value_name = "N")]
    requests_per_second: Option<NonZeroU32>,
    /// The most disk that the access log takes. 0 turns it off
    #[arg(long, env = "STEPWISE_ACCESS_LOG_MIB", value_name = "MIB")]
    access_log_mib: Option<u64>,
    /// Log one JSON object a line
    #[arg(long, env = "STEPWISE_LOG_JSON", num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    log_json: Option<bool>,
}

impl Settings {
    /// Opens a home with these settings in force. Its file stays as it is.
    pub fn open(self, dir: &Path) -> Result<Home, HomeError> {
        Home::open_with(dir, |file| self.apply(file))
    }

    pub fn apply(self, file: Config) -> Config {
        Config {
            api: self.api.unwrap_or(file.api),
            api_open: self.api_open.unwrap_or(file.api_open),
            tls_api: self.tls_api.or(file.tls_api),
            api_hosts: self.api_hosts.unwrap_or(file.api_hosts),
            listen: self.listen.unwrap_or(file.listen),
            address: self.address.or(file.address),
            keep_protocol: self.keep_protocol.unwrap_or(file.keep_protocol),
            upstream: self.upstream.unwrap_or(file.upstream),
            archive: self.for_audits.or(self.archive).unwrap_or(file.archive),
            statements: self.statements.unwrap_or(file.statements),
            history_archive: self.history_archive.or(file.history_archive),
            history_gib: self.history_gib.unwrap_or(file.history_gib),
            staging_gib: self.staging_gib.or(file.staging_gib),
            threads: self.threads.unwrap_or(file.threads),
            requests_per_second: self.requests_per_second.or(file.requests_per_second),
            access_log_mib: self.access_log_mib.or(file.access_log_mib),
            log_json: self.log_json.or(file.log_json),
            ..file
        }
    }
}
