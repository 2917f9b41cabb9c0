//! A local network: one process for each validator, each with its own copy of the state.

mod founding;
mod operators;
mod ports;
mod recovery;
mod replacement;
mod running;

pub use founding::Plan;
pub use stepwise_admin::processes::{Lifetime, Processes, Validator};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_client::{Client, Nodes, keys};
use stepwise_home::Home;
use stepwise_types::{Hash, Params, SecretKey};

const MANIFEST: &str = "devnet.json";
const OPERATORS: &str = "operators";
const KEYS: &str = keys::MEMBERS_FOLDER;
const FORMAT: u32 = 1;

/// A devnet's folder. Its JSON form is `devnet.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Devnet {
    format: u32,
    /// The chain.
    pub chain_id: Hash,
    /// Its timing and limits.
    pub params: Params,
    /// The genesis folder that it was founded on.
    pub genesis: PathBuf,
    /// The members' private keys that it holds.
    pub keys: PathBuf,
    /// The operators' private keys.
    pub operators: PathBuf,
    /// The validators.
    pub nodes: Vec<Validator>,
    /// Each validator's remote witness, if they have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<Validator>,
    #[serde(skip)]
    attached_witnesses: Option<Processes>,
    /// While a validator is being replaced: its place, and the other node that may hold its seat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rival: Option<(usize, Validator)>,
    #[serde(skip)]
    dir: PathBuf,
    /// Keeps other users' devnets off a new one's ports until its nodes listen.
    #[serde(skip)]
    _claims: Vec<ports::Claim>,
}

impl Devnet {
    /// Whether `dir` holds a devnet.
    pub fn exists(dir: &Path) -> bool {
        dir.join(MANIFEST).exists()
    }

    /// Reads a devnet's folder, running or not.
    pub fn open(dir: &Path) -> Result<Self> {
        ensure!(Self::exists(dir), "{} holds no devnet: `stepwise devnet up` makes one", dir.display());
        let dir = dir.canonicalize()?;
        let path = dir.join(MANIFEST);
        let mut devnet: Self = serde_json::from_slice(&fs::read(&path)?)
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(devnet.format == FORMAT, "{} has format {}, not {FORMAT}", path.display(), devnet.format);
        // The folder may have been moved or copied, and a copy must never stop the original's nodes.
        for node in devnet
            .nodes
            .iter_mut()
            .chain(&mut devnet.witnesses)
            .chain(devnet.rival.as_mut().map(|(_, node)| node))
        {
            node.home = dir.join(node.home.file_name().context("a node in devnet.json has no home")?);
            node.identity = node.identity.or_else(|| Home::open(&node.home).ok()?.identity());
        }
        Ok(Self { keys: dir.join(KEYS), operators: dir.join(OPERATORS), dir, ..devnet })
    }

    /// The folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A client for each validator.
    pub fn clients(&self) -> Result<Vec<Client>> {
        Ok(self.nodes.iter().map(|node| Client::new(&node.api)).collect::<Result<_, _>>()?)
    }

    /// The validators, with time for a step of governance. Fails at once if none is running.
    pub fn connect(&self) -> Result<Nodes> {
        ensure!(!self.running()?.is_empty(), "the devnet in {} is not running", self.dir.display());
        self.connect_when_up()
    }

    /// The same for validators that were just started, and may not hold their homes yet.
    fn connect_when_up(&self) -> Result<Nodes> {
        let patience = (self.params.block_time() * 30).max(Duration::from_secs(120));
        Ok(Nodes::new(self.clients()?, patience)?)
    }

    /// The operators' keys.
    pub fn operator_keys(&self) -> Result<Vec<SecretKey>> {
        Ok(keys::read_folder(&self.operators)?)
    }

    fn save(&self) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.as_file().sync_all()?;
        file.persist(self.dir.join(MANIFEST))?;
        Ok(())
    }
}

fn home(dir: &Path, index: usize) -> PathBuf {
    dir.join(format!("node{index}"))
}
