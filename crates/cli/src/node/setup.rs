//! Writes and seeds homes for separate machines.

use crate::output::Output;
use anyhow::{Context, bail, ensure};
use serde_json::json;
use std::{
    fs,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_chain::Snapshot;
use stepwise_client::Client;
use stepwise_engine::Runtimes;
use stepwise_node::home::{self, Config, Home, Site};
use stepwise_types::{Hash, Params, PublicKey};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a network: write a home for each host, with keys and settings but no state
    Init(Init),
    /// Fill a home with the accounts of a genesis folder, so that it need not fetch them
    Seed {
        /// The node's folder
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The genesis folder that the network was founded on
        #[arg(long, value_name = "DIR")]
        genesis: PathBuf,
    },
    /// Write the home of a follower, which serves clients and does not vote
    Follow(Follow),
}

#[derive(clap::Args)]
pub struct Init {
    /// The genesis folder with the first accounts
    #[arg(long, value_name = "DIR")]
    genesis: PathBuf,
    /// The operators' public keys, one a line, as `keys new` writes them
    #[arg(long, value_name = "FILE")]
    operators: PathBuf,
    /// Where each validator's peers reach it
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    hosts: Vec<String>,
    /// The folder for the homes, which are named node0, node1 and so on
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where each node's HTTP API listens. A host's second node takes the next port, and so on
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
    /// The least time between two blocks. The budget is a third of it
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    block_time: Duration,
    /// The cores of the smallest validator, which set the limit on a block's weight
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=1024))]
    cores: u64,
    /// The least number of blocks from an upgrade's authorization to its enactment
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(5..))]
    notice_blocks: u64,
}

#[derive(clap::Args)]
pub struct Follow {
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The nodes to read from and relay to
    #[arg(long, required = true, value_delimiter = ',', value_name = "URL")]
    upstream: Vec<Client>,
    /// The chain to follow, from a source that you trust
    #[arg(long)]
    chain_id: Hash,
    /// Where the HTTP API listens
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
    /// Keep the state before each migration, and its blocks, for an audit
    #[arg(long)]
    archive: bool,
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let homes = match command {
        Command::Init(arguments) => init(arguments)?,
        Command::Follow(arguments) => vec![follow(arguments)?],
        Command::Seed { home, genesis } => {
            let home = Home::open(&home)?;
            home.seed(&Snapshot::open(&genesis, Runtimes::default())?)?;
            vec![home]
        }
    };
    let chain_id = homes[0].genesis().chain_id();
    let nodes: Vec<_> =
        homes.iter().map(|home| json!({ "home": home.dir(), "api": home.config().api })).collect();
    let lines: String = homes
        .iter()
        .map(|home| format!("\n{}  API on {}", home.dir().display(), home.config().api))
        .collect();
    output.print(&json!({ "chain_id": chain_id, "nodes": nodes }), format_args!("chain {chain_id}{lines}"))
}

fn init(arguments: Init) -> anyhow::Result<Vec<Home>> {
    let block_times = Duration::from_millis(100)..=Duration::from_secs(600);
    ensure!(block_times.contains(&arguments.block_time), "the block time must be from 100ms to 10min");
    let snapshot = Snapshot::open(&arguments.genesis, Runtimes::default())?;
    ensure!(snapshot.state().height() == 0, "{} is not a genesis folder", arguments.genesis.display());
    // A repair is urgent, so its notice is short.
    let repair_notice_blocks = (arguments.notice_blocks / 2 + 1).min(20);
    let params = Params {
        notice_blocks: arguments.notice_blocks,
        repair_notice_blocks,
        lead_blocks: (repair_notice_blocks / 2).max(2),
        ..Params::for_devnet(arguments.block_time, arguments.cores)
    };
    let (operators, sites) = (read_operators(&arguments.operators)?, sites(&arguments)?);
    Ok(home::found(snapshot.genesis(), params, operators, &sites, &Config::default())?)
}

fn sites(arguments: &Init) -> anyhow::Result<Vec<Site>> {
    let mut sites: Vec<Site> = Vec::new();
    for (index, address) in arguments.hosts.iter().enumerate() {
        let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let Some((host, port @ 1..)) = parts.filter(|(host, _)| !host.is_empty()) else {
            bail!("{address:?} is not HOST:PORT");
        };
        ensure!(sites.iter().all(|site| site.address != *address), "{address} is listed twice");
        let neighbours = sites.iter().filter(|site| site.address.starts_with(&format!("{host}:"))).count();
        let api_port =
            u16::try_from(usize::from(arguments.api.port()) + neighbours).context("--api is too high")?;
        let listen = match address.parse::<SocketAddr>() {
            Ok(literal) if literal.ip().is_loopback() => literal,
            Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        };
        let (home, api) = (arguments.out.join(format!("node{index}")), (arguments.api.ip(), api_port).into());
        sites.push(Site { home, api, listen, address: address.clone() });
    }
    Ok(sites)
}

fn read_operators(path: &Path) -> anyhow::Result<Vec<PublicKey>> {
    let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
    lines
        .map(|(line, number)| line.trim().parse().with_context(|| format!("{}:{number}", path.display())))
        .collect()
}

fn follow(arguments: Follow) -> anyhow::Result<Home> {
    let genesis = tokio::runtime::Runtime::new()?.block_on(arguments.upstream[0].genesis())?;
    let (served, expected) = (genesis.chain_id(), arguments.chain_id);
    ensure!(served == expected, "{} serves chain {served}, not {expected}", arguments.upstream[0].url());
    let upstream = arguments.upstream.iter().map(|client| client.url().to_owned()).collect();
    let config = Config { api: arguments.api, upstream, archive: arguments.archive, ..Config::default() };
    Ok(Home::create(&arguments.home, &config, &genesis, None)?)
}
