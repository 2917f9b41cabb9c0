//! `stepwise deploy`: one party's network on many machines.

use super::terms::Founding;
use crate::output::Output;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::{
    env, fs,
    net::Ipv6Addr,
    path::{Path, PathBuf},
};
use stepwise_admin::machine::Machine;
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_home::Config;
use stepwise_offline::{Profile, Recipe};

/// Several times the largest network that has been run.
const MAX_VALIDATORS: usize = 4096;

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
        /// The folder to write
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        founding: Founding,
    },
    /// Start this machine's validators. Those with no state are seeded, or else fetch it from their peers
    Up(Up),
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
        Command::Init { hosts, peer_port, out, founding } => init(&hosts, peer_port, &out, &founding, output),
        Command::Up(arguments) => up(arguments, output).await,
        Command::Down { dir } => {
            let stopped = Machine::open(&dir)?.stop()?;
            output.print(&json!({ "stopped": stopped }), format_args!("Stopped {stopped} nodes."))
        }
    }
}

fn init(hosts: &Path, peer_port: u16, out: &Path, founding: &Founding, output: Output) -> Result<()> {
    let text = read_text(hosts, MAX_FILE_BYTES)?;
    let machines = parse_hosts(&text).with_context(|| hosts.display().to_string())?;
    let addresses: Vec<String> = machines
        .iter()
        .flat_map(|(host, count)| {
            (0..*count).map(move |it| format!("{host}:{}", usize::from(peer_port) + it))
        })
        .collect();
    let sites = founding.sites(&addresses, |index, host| out.join(host).join(format!("node{index}")))?;
    let shared = machines.iter().any(|(_, count)| *count > 1);
    let threads = if shared { founding.terms.cores as usize } else { 0 };
    let chain_id = founding.found(&sites, &Config { threads, ..Config::default() })?[0].genesis().chain_id();

    let hosts = machines.iter().flat_map(|(host, count)| std::iter::repeat_n(host, *count));
    let urls: Vec<_> =
        hosts.zip(&sites).map(|(host, it)| format!("http://{host}:{}", it.api.port())).collect();
    let list = out.join("urls.txt");
    fs::write(&list, urls.join("\n") + "\n")?;
    let text = format!(
        "chain {chain_id}\n{} validators on {} hosts. {} lists their APIs.\n\
         Move each host's folder to that host, since it holds private keys, and run `stepwise deploy up` there.",
        sites.len(),
        machines.len(),
        list.display()
    );
    output.print(&json!({ "chain_id": chain_id, "urls": urls }), text)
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

/// Each host, as it is written in a URL, with its number of validators.
fn parse_hosts(text: &str) -> Result<Vec<(String, usize)>> {
    let mut hosts: Vec<(String, usize)> = Vec::new();
    let mut total = 0;
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let content = line.split('#').next().unwrap_or_default();
        let words: Vec<&str> = content.split([' ', '\t', ',', ';']).filter(|word| !word.is_empty()).collect();
        let (name, count) = match words[..] {
            [] => continue,
            [name] => (name, Some(1)),
            [name, count] => (name, count.parse().ok().filter(|count| (1..=MAX_VALIDATORS).contains(count))),
            _ => bail!("line {number}: expected a host and at most one number, not {line:?}"),
        };
        let count =
            count.with_context(|| format!("line {number}: {line:?} has no usable number of validators"))?;
        let is_name = name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it));
        let host = match name.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
            Ok(address) => format!("[{address}]"),
            Err(_) if is_name => name.to_ascii_lowercase(),
            Err(_) => bail!("line {number}: {name:?} is not a host name or address; ports are options"),
        };
        ensure!(hosts.iter().all(|(other, _)| *other != host), "line {number}: {host} is listed twice");
        total += count;
        ensure!(total <= MAX_VALIDATORS, "line {number}: more than {MAX_VALIDATORS} validators");
        hosts.push((host, count));
    }
    Ok(hosts)
}

#[cfg(test)]
mod tests {
    use super::parse_hosts;

    #[test]
    fn a_list_as_people_save_it_gives_the_clean_one() {
        let clean = parse_hosts("a.example 2\n10.0.0.1\n::1 3\n").unwrap();
        assert_eq!(clean, [("a.example".into(), 2), ("10.0.0.1".into(), 1), ("[::1]".into(), 3)]);
        let saved = "\u{feff}# east\r\nA.Example;2\r\n\r\n 10.0.0.1,\r\n[::1]\t3 # spare\r\n";
        assert_eq!(parse_hosts(saved).unwrap(), clean);
    }

    #[test]
    fn a_bad_line_is_named() {
        for bad in ["host count", "a 0", "a 5000", "../b", "b:7701", "b 1 2", "A", "b 4096"] {
            let error = parse_hosts(&format!("a\n{bad}\n")).unwrap_err().to_string();
            assert!(error.starts_with("line 2: "), "{bad}: {error}");
        }
    }
}
