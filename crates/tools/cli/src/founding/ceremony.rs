//! `ceremony`: founds a network without any private key leaving its operator's machine.

use super::terms::Terms;
use crate::{
    files::{read_json, read_list, write_json},
    output::{Exit, Output},
};
use anyhow::{Context, bail, ensure};
use serde_json::json;
use std::{
    collections::BTreeSet,
    net::SocketAddr,
    path::{Path, PathBuf},
};
use stepwise_admin::seeding::{check_genesis, open_genesis, seed};
use stepwise_client::keys;
use stepwise_consensus::{Keys, Provenance};
use stepwise_home::{self as home, Card, Charter, Config, Home};
use stepwise_types::{Genesis, Hash};

pub const CARD: &str = "card.json";
const OPERATOR: &str = "operator";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make your private keys, and a public card to send to the others
    Card {
        /// Your name, as the roster has it
        #[arg(long)]
        name: String,
        /// Where the other validators reach yours
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// A new folder, for validator.key, operator/0.key and card.json
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Put everyone's cards into a charter. It needs no key, and nobody need trust who does it
    Assemble(Assemble),
    /// Check a charter, and print its terms and chain id
    Check(Check),
    /// Check a charter, find your own card in it, and write your validator's home
    ///
    /// It needs --genesis, or --chain-id from an operator who has it. Else the assembler could choose the balances.
    #[command(group = clap::ArgGroup::new("accounts").args(["genesis", "chain_id"]).required(true).multiple(true))]
    Join(Join),
}

#[derive(clap::Args)]
pub struct Assemble {
    /// Every operator's card
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// The agreed operators' names, one a line
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The genesis folder with the first accounts
    #[arg(long, value_name = "DIR")]
    genesis: PathBuf,
    /// The charter to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct Check {
    /// The file that `ceremony assemble` wrote
    charter: PathBuf,
    /// Your own copy of the agreed operators' names, one a line
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// Your own copy of the genesis folder, which the charter must name
    #[arg(long, value_name = "DIR")]
    genesis: Option<PathBuf>,
    /// The chain id that the others got
    #[arg(long, value_name = "HEX")]
    chain_id: Option<Hash>,
}

#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    check: Check,
    /// The folder that `ceremony card` wrote. Its operator key is not needed
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The folder to write. With --genesis it gets the accounts; without, the node fetches them from its peers
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Where the HTTP API listens
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let (charter, genesis) = match command {
        Command::Card { name, address, out } => return card(&name, &address, &out, output),
        Command::Assemble(assemble) => assemble.run()?,
        Command::Check(check) => check.run()?,
        Command::Join(join) => join.run()?,
    };
    let Genesis { ledger_root, code_hash, params, members, .. } = &genesis;
    let describe = |Card { name, address, operator, validator, .. }: &Card| {
        format!("{name} at {address}\n  operator   {operator}\n  validator  {}", validator.identity)
    };
    let mut lines: Vec<_> = charter.cards.iter().map(describe).collect();
    lines.extend([
        format!("operators    {}", charter.cards.len()),
        format!("members      {}", members.len()),
        format!("ledger root  {ledger_root}"),
        format!("code         {code_hash}"),
        format!("terms        {}", serde_json::to_string(params)?),
        format!("chain        {}", genesis.chain_id()),
    ]);
    output.print(&json!({ "chain_id": genesis.chain_id(), "charter": charter }), lines.join("\n"))
}

fn card(name: &str, address: &str, out: &Path, output: Output) -> anyhow::Result<()> {
    let (operator, validator) = (keys::generate(), Keys::generate());
    let card = Card::new(name, address, &operator, &validator)?;
    home::write_new_keys(out, &validator)?;
    keys::write_folder(&out.join(OPERATOR), &[operator])?;
    write_json(&out.join(CARD), &card)?;
    let text = format!("Send {} to the others. The keys beside it are private.", out.join(CARD).display());
    output.print(&card, text)
}

impl Assemble {
    fn run(self) -> anyhow::Result<(Charter, Genesis)> {
        let (mut cards, mut faults) = (Vec::new(), Vec::new());
        for path in &self.cards {
            let checked = read_json::<Card>(path, "a card")
                .and_then(|card| card.check().with_context(|| path.display().to_string()).map(|()| card));
            match checked {
                Ok(card) => cards.push(card),
                Err(error) => faults.push(format!("{error:#}")),
            }
        }
        ensure!(faults.is_empty(), Exit::CheckFailed(faults.join("\n")));
        let accounts = open_genesis(&self.genesis)?;
        check_genesis(&accounts)?;
        let charter = Charter::new(accounts.genesis(), self.terms.params()?, cards);
        let genesis = check_against(&charter, &self.roster)?;
        write_json(&self.out, &charter)?;
        Ok((charter, genesis))
    }
}

impl Check {
    fn run(&self) -> anyhow::Result<(Charter, Genesis)> {
        let charter: Charter = read_json(&self.charter, "a charter")?;
        let genesis = check_against(&charter, &self.roster)?;
        if let Some(dir) = &self.genesis {
            let founding =
                |it: &Genesis| (it.ledger_root, it.code_hash, it.members.clone(), it.params.epoch_blocks);
            let differs = format!("the charter has other accounts, code or members than {}", dir.display());
            let accounts = open_genesis(dir)?;
            ensure!(founding(accounts.genesis()) == founding(&genesis), Exit::CheckFailed(differs));
            check_genesis(&accounts)?;
        }
        if let Some(expected) = self.chain_id.filter(|&expected| expected != genesis.chain_id()) {
            bail!(Exit::CheckFailed(format!(
                "the charter founds chain {}, not {expected}",
                genesis.chain_id()
            )));
        }
        Ok((charter, genesis))
    }
}

impl Join {
    fn run(self) -> anyhow::Result<(Charter, Genesis)> {
        let (charter, genesis) = self.check.run()?;
        let (own, keys) = (read_json::<Card>(&self.keys.join(CARD), "a card")?, home::read_keys(&self.keys)?);
        let replaced = format!("the charter does not hold the card in {}", self.keys.display());
        ensure!(charter.cards.contains(&own), Exit::CheckFailed(replaced));
        let (_, listen) = home::split_address(&own.address).map_err(anyhow::Error::msg)?;
        let config = Config { api: self.api, listen, peers: charter.peers(), ..Config::default() };
        let home = Home::create(&self.home, &config, &genesis, Some(&keys))?;
        home.add_names(&charter.names())?;
        if let Some(dir) = &self.check.genesis {
            seed(&[&home], &open_genesis(dir)?)?;
        }
        let doubt = match home.inherit_from(&self.keys)? {
            Provenance::Replacement => "have joined this chain before",
            Provenance::Unmarked => {
                "are a copy, which cannot know whether they have joined this chain before"
            }
            _ => return Ok((charter, genesis)),
        };
        eprintln!(
            "These keys {doubt}, so this home does not show that the chain is new. Only if no earlier home of \
             theirs ever ran, say so with `stepwise node vouch --home {}`",
            self.home.display()
        );
        Ok((charter, genesis))
    }
}

fn check_against(charter: &Charter, roster: &Path) -> anyhow::Result<Genesis> {
    let names: Vec<String> = read_list(roster)?.into_iter().map(|(name, _)| name).collect();
    let mut seen = BTreeSet::new();
    if let Some(twice) = names.iter().find(|name| !seen.insert(name.to_lowercase())) {
        bail!("{} names {twice:?} twice", roster.display());
    }
    Ok(charter.check(&names).map_err(|error| Exit::CheckFailed(error.to_string()))?)
}
