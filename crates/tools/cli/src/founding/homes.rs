//! The subcommands of `node` that write a home.

use super::terms::Founding;
use crate::{
    arguments::{NodeUrls, served_genesis},
    files::read_json,
    output::Output,
};
use anyhow::Context;
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf};
use stepwise_chain::Snapshot;
use stepwise_client::{
    Client,
    files::{MAX_FILE_BYTES, read_text},
};
use stepwise_engine::Runtimes;
use stepwise_home::{Card, Charter, Config, Home, read_keys, split_address};
use stepwise_types::Hash;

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
    /// Say that a stopped validator's home holds its latest votes, although it was copied or made again
    ///
    /// It is for a home that was moved, or whose chain has never begun. Vouching for a backup can revert final payments.
    Vouch {
        /// The node's folder
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
    },
    /// Write the home of a validator that a motion adds, or has added, to a running chain
    Join(Join),
    /// Write the home of a follower, which serves clients and does not vote
    Follow(Follow),
    /// Give a home the names on a charter's cards, which it shows from its next start
    Names {
        /// The node's folder
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// The file that `ceremony assemble` wrote
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Init {
    /// Where each validator's peers reach it
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    hosts: Vec<String>,
    /// The folder for the homes, which are named node0, node1 and so on
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    founding: Founding,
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

#[derive(clap::Args)]
pub struct Join {
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// The folder that `ceremony card` wrote
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The validators' addresses: a file with a [peers] table, such as any validator's config.toml
    #[arg(long, value_name = "FILE")]
    peers: PathBuf,
    /// The chain to join, from a source that you trust
    #[arg(long)]
    chain_id: Hash,
    #[command(flatten)]
    nodes: NodeUrls,
    /// Where the HTTP API listens
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let homes = match command {
        Command::Init(arguments) => init(arguments)?,
        Command::Follow(arguments) => vec![follow(arguments).await?],
        Command::Join(arguments) => vec![join(arguments).await?],
        Command::Vouch { home } => {
            let home = Home::open(&home)?;
            home.vouch()?;
            vec![home]
        }
        Command::Names { home, charter } => {
            let (home, charter) = (Home::open(&home)?, read_json::<Charter>(&charter, "a charter")?);
            charter.cards.iter().try_for_each(Card::check)?;
            let is_of_this_chain = |card: &Card| home.genesis().validators.contains(&card.validator);
            anyhow::ensure!(charter.cards.iter().all(is_of_this_chain), "the charter is another chain's");
            home.add_names(&charter.names())?;
            vec![home]
        }
        Command::Seed { home, genesis } => {
            let home = Home::open(&home)?;
            stepwise_admin::seeding::seed(&[&home], &Snapshot::open(&genesis, Runtimes::default())?)?;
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

fn init(Init { hosts, out, founding }: Init) -> anyhow::Result<Vec<Home>> {
    let sites = founding.sites(&hosts, |index, _| out.join(format!("node{index}")))?;
    founding.found(&sites, &Config::default())
}

async fn join(Join { home, keys, peers, chain_id, nodes, api }: Join) -> anyhow::Result<Home> {
    let card: Card = read_json(&keys.join(super::ceremony::CARD), "a card")?;
    let listed = Config::parse(&read_text(&peers, MAX_FILE_BYTES)?).map_err(anyhow::Error::msg);
    let mut listed = listed.with_context(|| peers.display().to_string())?.peers;
    anyhow::ensure!(!listed.is_empty(), "{} has no [peers]", peers.display());
    let (_, listen) = split_address(&card.address).map_err(anyhow::Error::msg)?;
    listed.insert(card.validator.identity, card.address);
    let genesis = served_genesis(&nodes.for_reading(None)?, Some(chain_id)).await?;
    let config = Config { api, listen, peers: listed, ..Config::default() };
    let home = Home::create(&home, &config, &genesis, Some(&read_keys(&keys)?))?;
    // It may be the second home of these keys, so it has to earn its birthmarks from the running chain.
    home.note_join(&keys)?;
    Ok(home)
}

async fn follow(arguments: Follow) -> anyhow::Result<Home> {
    let nodes = NodeUrls { clients: arguments.upstream.clone() }.for_reading(None)?;
    let genesis = served_genesis(&nodes, Some(arguments.chain_id)).await?;
    let upstream = arguments.upstream.iter().map(|client| client.secret_url().to_owned()).collect();
    let config = Config { api: arguments.api, upstream, archive: arguments.archive, ..Config::default() };
    Ok(Home::create(&arguments.home, &config, &genesis, None)?)
}
