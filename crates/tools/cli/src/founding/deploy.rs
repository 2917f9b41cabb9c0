//! `stepwise deploy`: one party's network on many machines.

use crate::output::{Exit, Output};
use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use std::{env, path::PathBuf};
use stepwise_admin::{
    deploy::{self, URLS},
    files::read_list,
    founding::Founding,
    machine::Machine,
};
use stepwise_client::Client;
use stepwise_offline::{Profile, Recipe};
use stepwise_witness::{Delivery, Memory, deliver_first_mark};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a folder for each host, with its validators' keys and settings but no state
    Init {
        /// A line for each machine: its name or address, then its number of validators if more than one
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// Where a host's first validator listens for peers. Its second takes the next port, and so on
        #[arg(long, default_value_t = 8700)]
        peer_port: u16,
        /// Let whoever reaches a validator's API read the whole ledger, with no token
        #[arg(long)]
        api_open: bool,
        /// The folder to write
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        founding: Founding,
    },
    /// Start this machine's validators. Those with no state are seeded, or else fetch it from their peers
    Up(Up),
    /// Hand running validators their first marks, from the machine and the user that made their keys
    ///
    /// A validator that runs there needs no such step. Each mark is given once, and the command may be repeated.
    Found {
        /// The folder that `deploy init` wrote. Only its urls.txt is read
        #[arg(long, value_name = "DIR", required_unless_present = "node", conflicts_with = "node")]
        dir: Option<PathBuf>,
        /// The validators' APIs
        #[arg(long, value_delimiter = ',', value_name = "URL")]
        node: Vec<Client>,
    },
    /// Stop this machine's validators, and keep their data
    Down {
        /// This host's folder
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Up {
    /// This host's folder
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Seed from this genesis folder
    #[arg(long, value_name = "DIR", conflicts_with = "accounts")]
    genesis: Option<PathBuf>,
    /// Seed from this many accounts, generated here as `genesis generate` would
    #[arg(long, value_name = "N")]
    accounts: Option<u64>,
    /// Their shape
    #[arg(long, default_value = "standin", requires = "accounts")]
    profile: Profile,
    /// Their seed
    #[arg(long, value_name = "S", default_value_t = 0, requires = "accounts")]
    seed: u64,
    /// Only seed, so that all machines can then start together
    #[arg(long)]
    no_start: bool,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Init { hosts, peer_port, api_open, out, founding } => {
            let (chain_id, urls) = deploy::init(&hosts, peer_port, api_open, &out, &founding)?;
            let text = format!(
                "chain {chain_id}\n{} validators. {} lists their APIs, with the tokens that they ask for.\n\
                 Move each host's folder to that host, since it holds private keys, and run `stepwise deploy up` there.\n\
                 Then run `stepwise deploy found --dir {}` here, before this machine reboots.",
                urls.len(),
                out.join(URLS).display(),
                out.display()
            );
            output.print(&json!({ "chain_id": chain_id, "urls": urls }), text)
        }
        Command::Found { dir: None, node } => found(&node, output).await,
        Command::Found { dir: Some(dir), .. } => {
            let urls = read_list(&dir.join(URLS))?;
            found(&urls.iter().map(|(url, _)| url.parse()).collect::<Result<Vec<_>, _>>()?, output).await
        }
        Command::Up(arguments) => up(arguments, output).await,
        Command::Down { dir } => {
            let stopped = Machine::open(&dir)?.stop()?;
            output.print(&json!({ "stopped": stopped }), format_args!("Stopped {stopped} nodes."))
        }
    }
}

async fn found(nodes: &[Client], output: Output) -> Result<()> {
    let memory = Memory::own()?;
    let results: Vec<_> =
        stream::iter(nodes).map(|it| deliver_first_mark(&memory, it)).buffered(64).collect().await;
    let (mut rows, mut lines) = (Vec::new(), Vec::new());
    for (node, result) in nodes.iter().zip(&results) {
        let detail = match result {
            Ok(Delivery::Delivered) => "took its first mark".to_owned(),
            Ok(Delivery::NotNeeded) => "has a mark already".to_owned(),
            Ok(Delivery::Missing) => "has no mark, and this machine has none to give it".to_owned(),
            Err(error) => error.to_string(),
        };
        lines.push(format!("{}  {detail}", node.url()));
        rows.push(json!({ "api": node.url(), "first_mark": result.as_ref().ok(), "detail": detail }));
    }
    output.print(&json!({ "nodes": rows }), lines.join("\n"))?;
    ensure!(results.iter().all(Result::is_ok), Exit::Retryable("not every validator answered".to_owned()));
    let missing = "a first mark is missing: another machine or user made the key, this machine has rebooted since, or \
                   the mark was given before. Such a validator joins by itself once over two-thirds have marks. If \
                   too few do and the chain has not begun, found it again with new keys";
    ensure!(!results.contains(&Ok(Delivery::Missing)), Exit::CheckFailed(missing.to_owned()));
    Ok(())
}

async fn up(arguments: Up, output: Output) -> Result<()> {
    let Up { dir, genesis, accounts, profile, seed, no_start } = arguments;
    let mut machine = Machine::open(&dir)?;
    if let Some(genesis) = genesis {
        machine.seed(&genesis)?;
    } else if let Some(accounts) = accounts {
        machine.generate(Recipe { profile, accounts, seed })?;
    }
    if !no_start {
        machine.start(&env::current_exe()?).await?;
    }
    let state = if no_start { "seeded" } else { "running. They are ready once two-thirds of the network is" };
    let nodes: String =
        machine.nodes.iter().map(|it| format!("\n  {}  {}", it.api, it.log().display())).collect();
    let text = format!("{} validators are {state}.{nodes}", machine.nodes.len());
    output.print(&json!({ "nodes": machine.nodes }), text)
}
