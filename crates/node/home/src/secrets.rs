//! The secrets that a node makes for itself, and where its certificates are.

use crate::{Home, HomeError, at, read_if_present};
use std::path::{Path, PathBuf};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::Hash;

const TOKEN: &str = "api.token";

/// The 32 random bytes in a file of `dir`. The first call makes it.
pub(crate) fn secret(dir: &Path, name: &str) -> Result<Hash, HomeError> {
    if let Some(stored) = stored(dir, name)? {
        return Ok(stored);
    }
    let made = Hash(rand::random());
    store(dir, name, made).map(|()| made)
}

fn store(dir: &Path, name: &str, secret: Hash) -> Result<(), HomeError> {
    OsDisk::new(dir).replace(name, format!("{secret}\n").as_bytes()).map_err(at(&dir.join(name)))
}

fn stored(dir: &Path, name: &str) -> Result<Option<Hash>, HomeError> {
    let path = dir.join(name);
    read_if_present(&path)?.map(|text| text.trim().parse().map_err(at(&path))).transpose()
}

/// Makes a token in a folder of keys, for every home that is made from it.
pub fn write_token(keys: &Path) -> Result<(), HomeError> {
    secret(keys, TOKEN).map(drop)
}

impl Home {
    /// Takes the token in a folder of keys, if that has one. Clients of an earlier home then need no new one.
    pub fn take_token(&self, keys: &Path) -> Result<(), HomeError> {
        stored(keys, TOKEN)?.map_or(Ok(()), |token| store(&self.dir, TOKEN, token))
    }

    /// The token that the plain listener is to ask for, unless it is open. One is made if there is none.
    pub fn required_token(&self) -> Result<Option<String>, HomeError> {
        (!self.config.api_open).then(|| Ok(secret(&self.dir, TOKEN)?.to_string())).transpose()
    }

    /// The token for a command that asks this home's node, which may run with other settings than the file's.
    pub fn token(&self) -> Result<Option<String>, HomeError> {
        Ok(stored(&self.dir, TOKEN)?.map(|token| token.to_string()))
    }

    /// The folder with the TLS listener's certificates.
    pub fn tls_dir(&self) -> PathBuf {
        self.dir.join("tls")
    }

    /// The file that shows that this folder has had a list of withdrawn certificates.
    pub fn withdrawals_note(&self) -> PathBuf {
        self.dir.join("withdrawn.seen")
    }
}
