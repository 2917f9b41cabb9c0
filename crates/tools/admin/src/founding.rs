//! The options and steps that `node init`, `deploy init` and `ceremony` share.

use crate::files::read_list;
use crate::seeding::open_genesis;
use anyhow::{Context, ensure};
use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_client::Client;
use stepwise_home::{self as home, Config, Home, Site};
use stepwise_types::{
    Genesis, Params, PublicKey,
    capacity::{DEFAULT_CORES, minimum_machine},
};
use stepwise_witness::{Memory, note_new_key};

/// What one party needs to found a whole network.
#[derive(clap::Args)]
pub struct Founding {
    /// The genesis folder with the first accounts
    #[arg(long, value_name = "DIR")]
    genesis: PathBuf,
    /// The operators' public keys, one a line, as `keys new` writes them
    #[arg(long, value_name = "FILE")]
    operators: PathBuf,
    /// Where each node's HTTP API listens. A host's second node takes the next port, and so on
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
    /// Nodes on other machines that hold the validators' marks, so that a power cut needs no person. They are used in turn
    #[arg(long = "witness", value_delimiter = ',', value_name = "URL")]
    witnesses: Vec<Client>,
    /// The keys that `node witness` printed for them, in the same order
    #[arg(long = "witness-key", value_delimiter = ',', value_name = "HEX")]
    witness_keys: Vec<PublicKey>,
    /// The network's parameters
    #[command(flatten)]
    pub terms: Terms,
}

/// What sets a network's [`Params`].
#[derive(clap::Args)]
pub struct Terms {
    /// The least time between two blocks. The budget is a third of it
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    block_time: Duration,
    /// The standard transfers a second that blocks hold. Every validator must run six times as many [default: 3333 for each of --cores]
    #[arg(long, value_name = "R")]
    capacity: Option<u64>,
    /// The cores of the smallest validator, which set the capacity unless that is given
    #[arg(long, default_value_t = DEFAULT_CORES, value_parser = clap::value_parser!(u64).range(1..=1024))]
    pub cores: u64,
    /// The least number of blocks from an upgrade's authorization to its enactment
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(5..))]
    notice_blocks: u64,
}

impl Terms {
    /// The parameters.
    pub fn params(&self) -> anyhow::Result<Params> {
        crate::upgrade::block_time_ms(self.block_time)?;
        // A repair is urgent, so its notice is short.
        let repair_notice_blocks = (self.notice_blocks / 2 + 1).min(20);
        let params = Params {
            notice_blocks: self.notice_blocks,
            repair_notice_blocks,
            lead_blocks: (repair_notice_blocks / 2).max(2),
            ..Params::for_devnet(self.block_time, self.cores)
        };
        let params =
            self.capacity.map_or(Ok(params), |it| params.with_capacity(it)).map_err(anyhow::Error::msg)?;
        eprintln!("{}.", minimum_machine(params.capacity()));
        Ok(params)
    }
}

impl Founding {
    /// Writes a home for each site.
    pub fn found(&self, sites: &[Site], template: &Config) -> anyhow::Result<Vec<Home>> {
        ensure!(self.witnesses.len() == self.witness_keys.len(), "give one --witness-key for each --witness");
        let params = self.terms.params()?;
        let snapshot = open_genesis(&self.genesis)?;
        let mut homes = found(
            snapshot.genesis(),
            params.adopting(snapshot.genesis()),
            read_operators(&self.operators)?,
            sites,
            template,
        )?;
        for (home, (witness, key)) in
            homes.iter_mut().zip(self.witnesses.iter().zip(&self.witness_keys).cycle())
        {
            home.configure(Config {
                witness: Some(witness.secret_url().to_owned()),
                witness_key: Some(*key),
                ..home.config().clone()
            })?;
        }
        Ok(homes)
    }

    /// A site for each `HOST:PORT`. `home` names a validator's folder from its number and its host.
    pub fn sites(
        &self,
        addresses: &[String],
        home: impl Fn(usize, &str) -> PathBuf,
    ) -> anyhow::Result<Vec<Site>> {
        let mut sites: Vec<Site> = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let (host, listen) = home::split_address(address).map_err(anyhow::Error::msg)?;
            ensure!(sites.iter().all(|site| site.address != *address), "{address} is listed twice");
            let prefix = format!("{host}:");
            let neighbours = sites.iter().filter(|site| site.address.starts_with(&prefix)).count();
            let api_port =
                u16::try_from(usize::from(self.api.port()) + neighbours).context("--api is too high")?;
            // Hosts on different loopback addresses can then share a machine.
            let both_loopback = listen.ip().is_loopback() && self.api.ip().is_loopback();
            let api = (if both_loopback { listen.ip() } else { self.api.ip() }, api_port).into();
            sites.push(Site { home: home(index, host), api, listen, address: address.clone() });
        }
        Ok(sites)
    }
}

/// Writes a home with new keys for each site, and keeps their first marks in this machine's memory.
pub fn found(
    accounts: &Genesis,
    params: Params,
    operators: Vec<PublicKey>,
    sites: &[Site],
    template: &Config,
) -> anyhow::Result<Vec<Home>> {
    let memory = Memory::own()?;
    let homes = home::found(accounts, params, operators, sites, template)?;
    homes.iter().filter_map(Home::keys).try_for_each(|keys| note_new_key(&memory, &keys.identity))?;
    Ok(homes)
}

fn read_operators(path: &Path) -> anyhow::Result<Vec<PublicKey>> {
    let parse = |(line, number): (String, usize)| {
        line.parse().with_context(|| format!("{}:{number}", path.display()))
    };
    read_list(path)?.into_iter().map(parse).collect()
}
