//! Founds a network, or joins one, without any private key leaving its operator's machine.

use crate::{
    certificates::Listener,
    files::{read_json, read_list, write_json},
    founding::Terms,
    seeding::{check_genesis, open_genesis, seed},
};
use anyhow::{Context, bail, ensure};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::{Path, PathBuf},
};
use stepwise_client::{
    Client, Signer,
    files::{MAX_FILE_BYTES, read_text},
    keys,
};
use stepwise_home::{self as home, Card, CeremonyError, Charter, Config, Home};
use stepwise_signer::Keys;
use stepwise_types::{Genesis, Hash, PublicKey};
use stepwise_witness::{Memory, note_new_key, pass_first_mark};

/// The public file in a folder of keys.
pub const CARD: &str = "card.json";
const OPERATOR: &str = "operator";

/// Puts the cards into a charter.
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

/// Checks a charter.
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

/// Checks a charter, and writes a founder's home.
#[derive(clap::Args)]
pub struct Join {
    #[command(flatten)]
    check: Check,
    /// The home
    #[command(flatten)]
    pub seat: Seat,
}

/// Where a validator's keys are, and how its home is to be written.
#[derive(clap::Args)]
pub struct Seat {
    /// The folder that `ceremony card` wrote. Its operator key is not needed
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Where the HTTP API listens
    #[arg(long, default_value_t = Config::default().api, value_name = "IP:PORT")]
    api: SocketAddr,
    /// A node of yours in another region that holds the validator's mark, so that a power cut needs no person
    #[arg(long, value_name = "URL", requires = "witness_key")]
    pub witness: Option<Client>,
    /// The key that `node witness` printed for it
    #[arg(long, value_name = "HEX", requires = "witness")]
    witness_key: Option<PublicKey>,
    #[command(flatten)]
    listener: Listener,
}

/// Writes an operator's keys and card. The validator's first mark stays in this machine's memory. It makes the
/// operator's key too, unless the file of an `existing` one is named.
pub fn card(name: &str, address: &str, existing: Option<&Path>, out: &Path) -> anyhow::Result<Card> {
    let (operator, validator, memory) = (keys::generate(), Keys::generate(), Memory::own()?);
    let card = match existing {
        Some(path) => Card::new(name, address, &Signer::read_file(path)?, &validator)?,
        None => Card::new(name, address, &operator, &validator)?,
    };
    home::write_keys(out, &validator)?;
    home::write_token(out)?;
    note_new_key(&memory, &validator.identity)?;
    if existing.is_none() {
        keys::write_folder(&out.join(OPERATOR), &[operator])?;
    }
    write_json(&out.join(CARD), &card).map(|()| card)
}

/// Gives a home the names on its chain's charter.
pub fn add_names(home: &Home, charter: &Charter) -> anyhow::Result<()> {
    charter.cards.iter().try_for_each(Card::check)?;
    let is_of_this_chain = |card: &Card| home.genesis().validators.contains(&card.validator);
    ensure!(charter.cards.iter().all(is_of_this_chain), "the charter is another chain's");
    Ok(home.add_names(&charter.names())?)
}

fn fault(reason: String) -> CeremonyError {
    CeremonyError(vec![reason])
}

impl Seat {
    /// Writes the home of a validator of a running chain. `peers` is a file with a table of that name.
    pub fn join_running(&self, genesis: &Genesis, peers: &Path) -> anyhow::Result<Home> {
        let card = self.card()?;
        let listed = Config::parse(&read_text(peers, MAX_FILE_BYTES)?).map_err(anyhow::Error::msg);
        let mut listed = listed.with_context(|| peers.display().to_string())?.peers;
        ensure!(!listed.is_empty(), "{} has no [peers]", peers.display());
        listed.insert(card.validator.identity, card.address.clone());
        Ok(self.write(&card, genesis, listed)?.0)
    }

    fn card(&self) -> anyhow::Result<Card> {
        read_json(&self.keys.join(CARD), "a card")
    }

    /// It also says whether this machine has a mark for the home.
    fn write(
        &self,
        card: &Card,
        genesis: &Genesis,
        peers: BTreeMap<PublicKey, String>,
    ) -> anyhow::Result<(Home, bool)> {
        let (_, listen) = home::split_address(&card.address).map_err(anyhow::Error::msg)?;
        let witness = self.witness.as_ref().map(|it| it.secret_url().to_owned());
        let config = Config {
            api: self.api,
            listen,
            peers,
            witness,
            witness_key: self.witness_key,
            ..Config::default()
        };
        let keys = home::read_keys(&self.keys)?;
        let home = self
            .listener
            .set_up(config, |config| Ok(Home::create(&self.home, config, genesis, Some(&keys))?))?;
        home.take_token(&self.keys)?;
        let has_mark = pass_first_mark(&self.keys, &home)?;
        Ok((home, has_mark))
    }
}

impl Assemble {
    /// Writes the charter.
    pub fn run(self) -> anyhow::Result<(Charter, Genesis)> {
        let (mut cards, mut faults) = (Vec::new(), Vec::new());
        for path in &self.cards {
            let checked = read_json::<Card>(path, "a card")
                .and_then(|card| card.check().with_context(|| path.display().to_string()).map(|()| card));
            match checked {
                Ok(card) => cards.push(card),
                Err(error) => faults.push(format!("{error:#}")),
            }
        }
        ensure!(faults.is_empty(), fault(faults.join("\n")));
        let accounts = open_genesis(&self.genesis)?;
        check_genesis(&accounts)?;
        let charter = Charter::new(accounts.genesis(), self.terms.params()?, cards);
        let genesis = check_against(&charter, &self.roster)?;
        write_json(&self.out, &charter)?;
        Ok((charter, genesis))
    }
}

impl Check {
    /// Gives the charter, if it passes.
    pub fn run(&self) -> anyhow::Result<(Charter, Genesis)> {
        let charter: Charter = read_json(&self.charter, "a charter")?;
        let genesis = check_against(&charter, &self.roster)?;
        if let Some(dir) = &self.genesis {
            let founding = |it: &Genesis| {
                (
                    it.ledger_root,
                    it.code_hash,
                    it.members.clone(),
                    it.member_keys.clone(),
                    it.held_calls.clone(),
                    it.payment_ids,
                    it.params.epoch_blocks,
                )
            };
            let differs = format!(
                "the charter has other accounts, code, members or suspended calls than {}",
                dir.display()
            );
            let accounts = open_genesis(dir)?;
            ensure!(founding(accounts.genesis()) == founding(&genesis), fault(differs));
            check_genesis(&accounts)?;
        }
        if let Some(expected) = self.chain_id.filter(|&expected| expected != genesis.chain_id()) {
            bail!(fault(format!("the charter founds chain {}, not {expected}", genesis.chain_id())));
        }
        Ok((charter, genesis))
    }
}

impl Join {
    /// Writes the home. It also says whether this machine has a mark for it.
    pub fn run(&self) -> anyhow::Result<(Charter, Genesis, bool)> {
        let ((charter, genesis), own) = (self.check.run()?, self.seat.card()?);
        let replaced = format!("the charter does not hold the card in {}", self.seat.keys.display());
        ensure!(charter.cards.contains(&own), fault(replaced));
        let (home, has_mark) = self.seat.write(&own, &genesis, charter.peers())?;
        home.add_names(&charter.names())?;
        if let Some(dir) = &self.check.genesis {
            seed(&[&home], &open_genesis(dir)?)?;
        }
        Ok((charter, genesis, has_mark))
    }
}

fn check_against(charter: &Charter, roster: &Path) -> anyhow::Result<Genesis> {
    let names: Vec<String> = read_list(roster)?.into_iter().map(|(name, _)| name).collect();
    let mut seen = BTreeSet::new();
    if let Some(twice) = names.iter().find(|name| !seen.insert(name.to_lowercase())) {
        bail!("{} names {twice:?} twice", roster.display());
    }
    Ok(charter.check(&names)?)
}
