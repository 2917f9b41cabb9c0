//! What a node needs on disk to be a witness: a key, and no mark.

use crate::{CONFIG, Config, GENESIS, HomeError, KEYS, Lock, at, check_unused, read, secrets::secret, write};
use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};
use stepwise_types::SecretKey;

const KEY: &str = "witness.key";

/// The key with which the node in `dir` signs as a witness. The first call makes it.
pub fn witness_key(dir: &Path) -> Result<SecretKey, HomeError> {
    secret(dir, KEY).map(|seed| SecretKey::from_seed(seed.0))
}

/// The folder of a node that is only a witness. It belongs to no chain, so it can exist before one is founded.
pub struct WitnessHome {
    /// The folder.
    pub dir: PathBuf,
    /// The settings, of which those for the API and the log apply.
    pub config: Config,
}

impl WitnessHome {
    /// Writes one, in a missing or empty folder.
    pub fn create(dir: &Path, api: SocketAddr) -> Result<Self, HomeError> {
        check_unused(dir)?;
        fs::create_dir_all(dir).map_err(at(dir))?;
        witness_key(dir)?;
        write(&dir.join(CONFIG), 0o600, &format!("api = \"{api}\"\n"))?;
        Ok(Self { dir: dir.to_owned(), config: Config { api, ..Config::default() } })
    }

    /// Reads the folder, unless it is another kind of home. A damaged home of a follower or validator is not taken for one.
    pub fn open(dir: &Path) -> Result<Option<Self>, HomeError> {
        let has = |name| dir.join(name).exists();
        if !has(KEY) || has(GENESIS) || has(KEYS) {
            return Ok(None);
        }
        let path = dir.join(CONFIG);
        let config = Config::parse(&read(&path)?).map_err(at(&path))?;
        Ok(config.upstream.is_empty().then(|| Self { dir: dir.to_owned(), config }))
    }

    /// Claims the folder for this process.
    pub fn lock(&self) -> Result<Lock, HomeError> {
        Lock::take(&self.dir)
    }
}
