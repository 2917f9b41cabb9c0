//! The subcommands of `node` that write a home.

use crate::{
    arguments::{Checkpoint, NodeUrls, served_genesis},
    files::read_json,
    node::settings::Settings,
    output::Output,
};
use serde_json::json;
use std::{net::SocketAddr, path::PathBuf};
use stepwise_admin::snapshot::home_on_history_of;
use stepwise_admin::{
    ceremony::{self, Seat},
    certificates::Listener,
    founding::Founding,
    marks::{self, LastWitness},
};
use stepwise_chain::Snapshot;
use stepwise_client::Client;
use stepwise_engine::Runtimes;
use stepwise_home::{Config, Home, WitnessHome, witness_key};
use stepwise_types::{Hash, PublicKey};
use stepwise_witness::Wards;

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
    /// Say that a validator's home holds its latest votes, after its witness has lost its mark
    ///
    /// It is needed only if over a third of the validators have lost their marks at once. The node must be running.
    /// Never vouch for a backup or a disk image: that can revert final payments.
    Vouch {
        /// The node's folder
        #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        last_witness: LastWitness,
        /// How long the chain has stood, to within 5 minutes, such as "2h 10m". Go by a clock that did not reboot
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        outage: Option<std::time::Duration>,
        #[command(flatten)]
        settings: Box<Settings>,
    },
    /// Erase a stopped validator's mark from its last witness, so that a home left behind cannot vote
    Release {
        /// The node's folder
        #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
        home: PathBuf,
        #[command(flatten)]
        last_witness: LastWitness,
        #[command(flatten)]
        settings: Box<Settings>,
    },
    /// Make a node the witness of some validators, and print its key
    Witness {
        /// The node's folder
        #[arg(long, value_name = "DIR")]
        home: PathBuf,
        /// Write a new home, of a node that is only a witness and listens here
        #[arg(long, value_name = "IP:PORT")]
        api: Option<SocketAddr>,
        /// The identities of validators that it is to serve too. A running node needs no restart
        #[arg(long = "validator", value_delimiter = ',', value_name = "HEX")]
        validators: Vec<PublicKey>,
    },
    /// Write the home of a validator that a motion adds, or has added, to a running chain
    Join(Box<Join>),
    /// Write the home of a follower, which serves clients and does not vote
    Follow(Box<Follow>),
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
    #[command(flatten)]
    known: Checkpoint,
    /// Where the HTTP API listens
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
    /// Keep every block and the state before each migration, for an audit
    #[arg(long, alias = "archive")]
    for_audits: bool,
    /// Index every posting, for statements, past balances and the search for payments
    #[arg(long)]
    statements: bool,
    #[command(flatten)]
    listener: Listener,
    /// Copy every block to this folder or s3://BUCKET/PREFIX before pruning it
    #[arg(long, value_name = "LOCATION", value_parser = stepwise_admin::archive::absolute)]
    history_archive: Option<String>,
}

#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    seat: Seat,
    /// The validators' addresses: a file with a [peers] table, such as any validator's config.toml
    #[arg(long, value_name = "FILE")]
    peers: PathBuf,
    /// The chain to join, from a source that you trust
    #[arg(long)]
    chain_id: Hash,
    #[command(flatten)]
    known: Checkpoint,
    #[command(flatten)]
    nodes: NodeUrls,
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let homes = match command {
        Command::Init(arguments) => init(arguments)?,
        Command::Follow(arguments) => vec![follow(*arguments).await?],
        Command::Join(arguments) => vec![join(*arguments).await?],
        Command::Vouch { home, last_witness, outage, settings } => {
            let home = settings.open(&home)?;
            let had_mark = marks::vouch_in_person(&home, &last_witness, outage).await?;
            let text = match had_mark {
                true => {
                    "The witness still holds this validator's mark, and this home lacks none of its votes."
                }
                false => {
                    "You have vouched that this home is the validator's latest. It votes once a quorum runs with marks."
                }
            };
            let nodes = [json!({ "home": home.dir(), "api": home.config().api })];
            let chain_id = home.genesis().chain_id();
            return output
                .print(&json!({ "chain_id": chain_id, "nodes": nodes, "had_mark": had_mark }), text);
        }
        Command::Release { home, last_witness, settings } => {
            let receipt = marks::release(&settings.open(&home)?, &last_witness).await?;
            let text = receipt.as_ref().map_or(
                "A recovery may give this validator a new mark. That holds for one run of its node."
                    .to_owned(),
                |receipt| format!("The mark is erased. The next home may ask for --receipt {receipt}"),
            );
            return output.print(&json!({ "receipt": receipt }), text);
        }
        Command::Witness { home, api, validators } => {
            let api = match (api, WitnessHome::open(&home)?) {
                (Some(api), _) => WitnessHome::create(&home, api)?.config.api,
                (None, Some(witness)) => witness.config.api,
                (None, None) => {
                    let node = Home::open(&home)?;
                    node.check_owner()?;
                    node.config().api
                }
            };
            let key = witness_key(&home)?.public();
            validators.into_iter().try_for_each(|identity| Wards::of(&home).admit(identity))?;
            let text = format!(
                "witness key {key}\nRun it with `stepwise node --home {}`, and give its URL and this key to \
                 `ceremony join` or `node join`, as --witness and --witness-key. A home that exists takes them in its \
                 config.toml.",
                home.display()
            );
            return output.print(&json!({ "home": home, "api": api, "witness_key": key }), text);
        }
        Command::Names { home, charter } => {
            let home = Home::open(&home)?;
            ceremony::add_names(&home, &read_json(&charter, "a charter")?)?;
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

async fn join(Join { seat, peers, chain_id, known, nodes }: Join) -> anyhow::Result<Home> {
    let genesis = served_genesis(&nodes.for_reading(None)?, Some(chain_id)).await?;
    let home = home_on_history_of(&genesis, known.checkpoint, &nodes.clients, || {
        seat.join_running(&genesis, &peers)
    })
    .await?;
    super::ceremony::ask_for_witness(&seat);
    Ok(home)
}

async fn follow(arguments: Follow) -> anyhow::Result<Home> {
    let nodes = NodeUrls { clients: arguments.upstream.clone() }.for_reading(None)?;
    let genesis = served_genesis(&nodes, Some(arguments.chain_id)).await?;
    let upstream = arguments.upstream.iter().map(|client| client.url_with_token().to_owned()).collect();
    let config = Config {
        api: arguments.api,
        upstream,
        archive: arguments.for_audits,
        statements: arguments.statements,
        history_archive: arguments.history_archive,
        ..Config::default()
    };
    let create = || {
        let home = arguments
            .listener
            .set_up(config, |config| Ok(Home::create(&arguments.home, config, &genesis, None)?))?;
        stepwise_client::Certificates::from_env().keep_in(home.dir())?;
        Ok(home)
    };
    home_on_history_of(&genesis, arguments.known.checkpoint, &arguments.upstream, create).await
}
