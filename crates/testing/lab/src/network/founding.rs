//! Makes a devnet's folder.

use super::{Devnet, FORMAT, KEYS, OPERATORS, Validator, home, ports};
use anyhow::{Context, Result, ensure};
use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_admin::seeding::{open_genesis, seed};
use stepwise_client::keys;
use stepwise_home::{self as homes, Config, Site};
use stepwise_offline::{DEFAULT_BLOCK_TIME, Profile, Recipe};
use stepwise_types::{Genesis, Params, Protocol, SecretKey, capacity::DEFAULT_CORES};

/// The fewest validators that survive a fault.
const DEFAULT_VALIDATORS: usize = 4;

/// The accounts of a devnet that is given no genesis.
const DEFAULT_ACCOUNTS: u64 = 10_000;

const OPERATOR_COUNT: usize = 4;
const GENESIS: &str = "genesis";

/// What a devnet is to be. Whatever is left out has its default.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Validators, each its own process [default: 4]
    #[arg(long, value_name = "N")]
    pub validators: Option<usize>,
    /// A genesis folder [default: generated accounts]
    #[arg(long, value_name = "DIR")]
    pub genesis: Option<PathBuf>,
    /// Private keys of members or of members-to-be [default: the genesis folder's]
    #[arg(long, value_name = "DIR", requires = "genesis")]
    pub keys: Option<PathBuf>,
    /// The time between blocks. A third of it is the budget [default: 6s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub block_time: Option<Duration>,
    /// The standard transfers a second that blocks hold [default: 6666, or 3333 for each of --cores]
    #[arg(long, value_name = "R")]
    pub capacity: Option<u64>,
    /// Each validator's cores, which set its threads, and the capacity unless that is given [default: an equal share]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub cores: Option<u16>,
    /// The protocol version to found the chain with, which its validators then keep until a motion changes it [default: the newest]
    #[arg(long, value_name = "N", value_parser = known_protocol)]
    pub protocol: Option<Protocol>,
    /// Give each validator a remote witness, which is a small process of its own
    #[arg(long)]
    pub witnesses: bool,
    /// The accounts to generate if there is no genesis folder.
    #[arg(skip)]
    pub recipe: Option<Recipe>,
}

impl Plan {
    /// The terms with blocks of this time.
    pub(crate) fn params(&self, block_time: Duration) -> Result<Params> {
        let params = Params::for_devnet(block_time, self.cores.map_or(DEFAULT_CORES, u64::from));
        self.capacity
            .map_or(Ok(params), |capacity| params.with_capacity(capacity))
            .map_err(anyhow::Error::msg)
    }
}

fn known_protocol(version: &str) -> Result<Protocol> {
    Protocol::numbered(version.parse()?).context("this binary has no such protocol")
}

impl Devnet {
    /// Opens the devnet in `dir` if it fits `plan`, and otherwise makes one there.
    pub fn open_or_create(dir: &Path, plan: &Plan) -> Result<Self> {
        if !Self::exists(dir) {
            return Self::create(dir, plan);
        }
        let devnet = Self::open(dir)?;
        let refuse = |what: &str| format!("{} holds a devnet with {what}; use another folder", dir.display());
        let validators = devnet.nodes.len();
        ensure!(
            plan.validators.is_none_or(|count| count == validators),
            refuse(&format!("{validators} validators"))
        );
        ensure!(
            plan.block_time.is_none_or(|time| time == devnet.params.block_time()),
            refuse("another block time")
        );
        let is_sized_alike =
            plan.params(devnet.params.block_time())?.block_weight == devnet.params.block_weight;
        ensure!(is_sized_alike || plan.capacity.is_none(), refuse("another capacity"));
        ensure!(is_sized_alike || plan.cores.is_none(), refuse("other cores"));
        ensure!(plan.protocol.is_none_or(|it| it == devnet.params.protocol), refuse("another protocol"));
        ensure!(!plan.witnesses || !devnet.witnesses.is_empty(), refuse("no remote witnesses"));
        if let Some(genesis) = &plan.genesis {
            let founded_on = homes::Home::open(&devnet.nodes[0].home)?.genesis().ledger_root;
            ensure!(open_genesis(genesis)?.genesis().ledger_root == founded_on, refuse("another genesis"));
        }
        if let Some(given) = &plan.keys {
            let held: BTreeSet<_> = keys::read(&devnet.keys)?.iter().map(SecretKey::public).collect();
            ensure!(keys::read(given)?.iter().all(|key| held.contains(&key.public())), refuse("other keys"));
        }
        Ok(devnet)
    }

    /// Writes the homes and keys of a new devnet. If it fails, it leaves nothing behind.
    pub fn create(dir: &Path, plan: &Plan) -> Result<Self> {
        let validators = plan.validators.unwrap_or(DEFAULT_VALIDATORS);
        let block_time = plan.block_time.unwrap_or(DEFAULT_BLOCK_TIME);
        ensure!(
            (4..=1000).contains(&validators),
            "a devnet has from 4 to 1,000 validators, not {validators}"
        );
        let allowed = Duration::from_millis(50)..=Duration::from_secs(600);
        ensure!(allowed.contains(&block_time), "the block time must be from 50ms to 10m");

        let is_new = !dir.exists();
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let dir = dir.canonicalize()?;
        let mut folders: Vec<PathBuf> = (0..validators).map(|index| home(&dir, index)).collect();
        folders.extend([dir.join(OPERATORS), dir.join(KEYS), dir.join(ports::FOLDER)]);
        folders.extend((0..validators).filter(|_| plan.witnesses).map(|index| witness_home(&dir, index)));
        folders.extend(plan.genesis.is_none().then(|| dir.join(GENESIS)));
        if let Some(taken) = folders.iter().find(|folder| folder.exists()) {
            anyhow::bail!("{} is in the way of a new devnet; use another folder", taken.display());
        }
        // Of two commands that race for the folder, only one gets past this.
        let operators: Vec<SecretKey> = (0..OPERATOR_COUNT).map(|_| keys::generate()).collect();
        keys::write_folder(&dir.join(OPERATORS), &operators)?;

        found(&dir, plan, validators, block_time, &operators).inspect_err(|_| {
            folders.iter().for_each(|folder| drop(fs::remove_dir_all(folder)));
            if is_new {
                let _ = fs::remove_dir(&dir);
            }
        })
    }
}

fn found(
    dir: &Path,
    plan: &Plan,
    validators: usize,
    block_time: Duration,
    operators: &[SecretKey],
) -> Result<Devnet> {
    let genesis = plan.genesis.clone().unwrap_or_else(|| dir.join(GENESIS));
    if plan.genesis.is_none() {
        let small = Recipe { profile: Profile::Standin, accounts: DEFAULT_ACCOUNTS, seed: 1 };
        stepwise_offline::generate(plan.recipe.unwrap_or(small), &genesis)?;
    }
    let snapshot = open_genesis(&genesis)?;
    let member_keys = member_keys(plan, &genesis)?;
    keys::write_folder(&dir.join(KEYS), &member_keys)?;
    let mut members = snapshot.genesis().members.clone();
    let mut known: BTreeSet<_> = members.iter().copied().collect();
    members.extend(member_keys.iter().map(SecretKey::public).filter(|key| known.insert(*key)));

    let claims = ports::claim(dir, (2 + usize::from(plan.witnesses)) * validators)?;
    let (pairs, witness_ports) = claims.split_at(2 * validators);
    let site = |(index, pair): (usize, &[ports::Claim])| Site {
        home: home(dir, index),
        api: pair[0].address,
        listen: pair[1].address,
        address: pair[1].address.to_string(),
    };
    let sites: Vec<Site> = pairs.chunks(2).enumerate().map(site).collect();
    let share = (std::thread::available_parallelism()?.get() / validators).max(1);
    let threads = plan.cores.map_or(share, usize::from);
    let params = plan.params(block_time)?.adopting(snapshot.genesis());
    let params = Params { protocol: plan.protocol.unwrap_or(params.protocol), ..params };
    let accounts = Genesis { members, ..snapshot.genesis().clone() };
    if !accounts.held_calls.is_empty() {
        eprintln!("The genesis suspends {}", accounts.held_calls);
    }
    let operators = operators.iter().map(SecretKey::public).collect();
    let mut homes = stepwise_admin::founding::found(
        &accounts,
        params,
        operators,
        &sites,
        &Config {
            threads,
            api_open: true,
            keep_protocol: params.protocol != Protocol::newest(),
            ..Config::default()
        },
    )?;
    let mut witnesses = Vec::new();
    for (index, (home, port)) in homes.iter_mut().zip(witness_ports).enumerate() {
        let witness = homes::WitnessHome::create(&witness_home(dir, index), port.address)?;
        let api = format!("http://{}", port.address);
        let witness_key = Some(homes::witness_key(&witness.dir)?.public());
        home.configure(Config { witness: Some(api.clone()), witness_key, ..home.config().clone() })?;
        witnesses.push(Validator { home: witness.dir, api, pid: None, identity: None });
    }
    eprintln!("Copying the state to {validators} validators");
    seed(&Vec::from_iter(&homes), &snapshot)?;

    let devnet = Devnet {
        format: FORMAT,
        chain_id: homes[0].genesis().chain_id(),
        params,
        genesis: genesis.canonicalize()?,
        keys: dir.join(KEYS),
        operators: dir.join(OPERATORS),
        nodes: homes.iter().map(Validator::new).collect(),
        witnesses,
        attached_witnesses: None,
        rival: None,
        dir: dir.to_owned(),
        _claims: claims,
    };
    devnet.save()?;
    Ok(devnet)
}

fn witness_home(dir: &Path, index: usize) -> PathBuf {
    dir.join(format!("witness{index}"))
}

/// An imported genesis has no private keys, so a devnet on it gets one member of its own.
fn member_keys(plan: &Plan, genesis: &Path) -> Result<Vec<SecretKey>> {
    let beside = genesis.join(KEYS);
    match plan.keys.as_ref().or(beside.exists().then_some(&beside)) {
        Some(path) => Ok(keys::read(path)?),
        None => Ok(vec![keys::generate()]),
    }
}
