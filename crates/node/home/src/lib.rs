//! A node's folder: settings, keys, the genesis document and its data. Also the ceremony that founds a network.

mod ceremony;
mod config;
mod founding;
mod keys;
mod lock;
mod names;
mod secrets;
mod witness;

pub use ceremony::{Card, CeremonyError, Charter};
pub use config::Config;
pub use founding::{Site, found, split_address};
pub use keys::{read_keys, write_keys};
pub use lock::{Lock, running_chains, running_pid};
pub use secrets::write_token;
pub use witness::{WitnessHome, witness_key};

use keys::KEYS;
use std::{
    fmt::Display,
    fs::{self, File, OpenOptions},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::{Data, Disks, HistoryArchive, Options, Snapshot, Storage};
use stepwise_engine::Runtimes;
use stepwise_signer::Keys;
use stepwise_state::{Disk, OsDisk};
use stepwise_types::{Genesis, PublicKey};

/// The folder of a validator's home in which consensus keeps its votes and recent blocks.
pub const CONSENSUS_FOLDER: &str = "consensus";
const ARCHIVE_FOLDER: &str = "archive";

const CONFIG: &str = "config.toml";
const GENESIS: &str = "genesis.json";

/// What is wrong with a home, and with which file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {reason}", path.display())]
pub struct HomeError {
    path: PathBuf,
    reason: String,
}

impl HomeError {
    fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Names the file in an error.
fn at<E: Display>(path: &Path) -> impl Fn(E) -> HomeError {
    move |error| HomeError::new(path, error)
}

/// A node's folder.
#[derive(Clone)]
pub struct Home {
    dir: PathBuf,
    config: Config,
    genesis: Genesis,
    keys: Option<Keys>,
}

impl Home {
    /// Writes a home without any state, in a missing or empty folder. A follower has no keys.
    pub fn create(
        dir: &Path,
        config: &Config,
        genesis: &Genesis,
        keys: Option<&Keys>,
    ) -> Result<Self, HomeError> {
        let home = Self {
            dir: dir.to_owned(),
            config: config.clone(),
            genesis: genesis.clone(),
            keys: keys.cloned(),
        };
        home.check()?;
        home.save()
    }

    fn save(self) -> Result<Self, HomeError> {
        let Self { dir, config, genesis, keys } = &self;
        check_unused(dir)?;
        fs::create_dir_all(dir).map_err(at(dir))?;
        if let Some(keys) = keys {
            write_keys(dir, keys)?;
        }
        write(&dir.join(GENESIS), 0o644, &serde_json::to_string_pretty(genesis).map_err(at(dir))?)?;
        self.required_token()?;
        // Last, so that a half-written home never opens.
        write(&dir.join(CONFIG), 0o644, &toml::to_string(config).map_err(at(dir))?)?;
        File::open(dir).and_then(|folder| folder.sync_all()).map_err(at(dir))?;
        Ok(self)
    }

    /// Reads a home. It creates nothing.
    pub fn open(dir: &Path) -> Result<Self, HomeError> {
        Self::open_with(dir, |config| config)
    }

    /// Reads a home, and lets `adjust` change the settings for this run.
    pub fn open_with(dir: &Path, adjust: impl FnOnce(Config) -> Config) -> Result<Self, HomeError> {
        let (config, genesis, keys) = (dir.join(CONFIG), dir.join(GENESIS), dir.join(KEYS));
        if !config.exists() {
            return Err(HomeError::new(
                dir,
                "this is not a node's home: `stepwise ceremony join`, `node init` or `node follow` makes one",
            ));
        }
        let home = Self {
            dir: dir.to_owned(),
            config: adjust(Config::parse(&read(&config)?).map_err(at(&config))?),
            genesis: serde_json::from_str(&read(&genesis)?).map_err(at(&genesis))?,
            keys: keys.exists().then(|| read_keys(dir)).transpose()?,
        };
        home.check()?;
        Ok(home)
    }

    /// Fills a home that has no state from a genesis folder, or from a snapshot of its own chain.
    pub fn seed(&self, snapshot: &Snapshot) -> Result<(), HomeError> {
        let (_lock, data) = (self.lock_as_owner()?, self.data()?);
        self.note_inherited_height()?;
        let seeded =
            if snapshot.state().height() == 0 { data.found(snapshot) } else { data.restore(snapshot, false) };
        seeded.map(drop).map_err(at(&self.dir))
    }

    /// Whether a stopped node has a state or blocks, which a seed would erase. It mends damaged ones by itself.
    pub fn has_begun(&self) -> Result<bool, HomeError> {
        let _lock = self.lock()?;
        let Storage { disks, options, runtimes, .. } = self.storage()?;
        match Data::open(disks, &self.genesis, runtimes, options) {
            Err(stepwise_chain::Error::Damaged(_)) => Ok(true),
            data => Ok(data.map_err(at(&self.dir))?.has_begun()),
        }
    }

    fn data(&self) -> Result<Data, HomeError> {
        let Storage { disks, options, runtimes, .. } = self.storage()?;
        Data::open(disks, &self.genesis, runtimes, options).map_err(at(&self.dir))
    }

    /// Replaces the settings on disk.
    pub fn configure(&mut self, config: Config) -> Result<(), HomeError> {
        let text = toml::to_string(&config).map_err(at(&self.dir))?;
        OsDisk::new(&self.dir).replace(CONFIG, text.as_bytes()).map_err(at(&self.dir))?;
        self.config = config;
        Ok(())
    }

    /// The folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The local settings.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The document that founded the chain.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// A validator's keys.
    pub fn keys(&self) -> Option<&Keys> {
        self.keys.as_ref()
    }

    /// A validator's identity.
    pub fn identity(&self) -> Option<PublicKey> {
        self.keys.as_ref().map(|keys| keys.identity.public())
    }

    /// Where consensus keeps its votes and recent blocks.
    pub fn consensus_dir(&self) -> PathBuf {
        self.dir.join(CONSENSUS_FOLDER)
    }

    /// Where it is written what the upgrades before protocol 6 did to owners.
    pub fn owners_dir(&self) -> PathBuf {
        self.dir.join("owners")
    }

    /// Notes once which blocks an earlier release has left in a locked home. Only those before protocol 5 need that.
    pub fn note_inherited_height(&self) -> Result<(), HomeError> {
        if self.genesis.params.protocol.rules().is_ok_and(|rules| rules.lists_changes_of_owner) {
            return Ok(());
        }
        let (folder, disks) = (self.owners_dir(), Disks::at(&self.dir).map_err(at(&self.dir))?);
        stepwise_chain::note_inherited_height(&folder, &self.genesis.chain_id(), &disks).map_err(at(&folder))
    }

    /// Where it keeps snapshots for audits, if it does.
    pub fn snapshots_dir(&self) -> Option<PathBuf> {
        self.config.archive.then(|| self.dir.join(ARCHIVE_FOLDER))
    }

    /// The disks that a node in this home runs on.
    pub fn storage(&self) -> Result<Storage, HomeError> {
        let snapshots = self.snapshots_dir();
        snapshots
            .iter()
            .try_for_each(|folder| OsDisk::create_folder(folder).map(drop).map_err(at(folder)))?;
        let location =
            self.config.history_archive.as_deref().or(self.config.archive.then_some(ARCHIVE_FOLDER));
        let objects = location.map(|it| stepwise_objects::open(it, &self.dir));
        Ok(Storage {
            home: Arc::new(OsDisk::new(&self.dir)),
            disks: Disks::at(&self.dir).map_err(at(&self.dir))?,
            runtimes: Runtimes::default(),
            options: Options {
                retention: self.config.retention(),
                snapshots,
                history_archive: objects.transpose().map_err(at(&self.dir))?.map(HistoryArchive::new),
                staging_bytes: self.config.staging_gib.map(|gib| gib.saturating_mul(1 << 30)),
            },
        })
    }

    fn check(&self) -> Result<(), HomeError> {
        self.genesis.check().map_err(at(&self.dir.join(GENESIS)))?;
        let refuse = |file: &str, reason: String| Err(HomeError::new(&self.dir.join(file), reason));
        let Some(keys) = &self.keys else {
            if self.config.upstream.is_empty() {
                return refuse(CONFIG, format!("a home without {KEYS} is a follower, and needs `upstream`"));
            }
            if self.config.witness.is_some() {
                return refuse(
                    CONFIG,
                    "`witness` is for validators. A node needs no setting to be one".to_owned(),
                );
            }
            return Ok(());
        };
        // Whether a newcomer has a seat shows only in the state.
        let own = keys.validator();
        let founder = self.genesis.validators.iter().find(|validator| validator.identity == own.identity);
        if founder.map_or(!self.config.peers.contains_key(&own.identity), |founder| *founder != own) {
            return refuse(KEYS, "these keys are not a validator's of this chain".to_owned());
        }
        if self.config.archive || self.config.history_archive.is_some() || !self.config.upstream.is_empty() {
            return refuse(
                CONFIG,
                "`history_archive`, `for_audits` (or `archive`) and `upstream` are for followers".to_owned(),
            );
        }
        Ok(())
    }
}

fn check_unused(dir: &Path) -> Result<(), HomeError> {
    stepwise_files::require_empty(dir, &[]).map_err(at(dir))
}

/// The text of a file of a home, which somebody may have saved in an editor.
fn read(path: &Path) -> Result<String, HomeError> {
    let text = File::open(path).and_then(|file| stepwise_files::decode(file, stepwise_files::MAX_FILE_BYTES));
    text.map_err(at(path))
}

/// The same, unless there is no such file.
fn read_if_present(path: &Path) -> Result<Option<String>, HomeError> {
    path.try_exists().map_err(at(path))?.then(|| read(path)).transpose()
}

fn write(path: &Path, mode: u32, text: &str) -> Result<(), HomeError> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path).map_err(at(path))?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).map_err(at(path))
}
