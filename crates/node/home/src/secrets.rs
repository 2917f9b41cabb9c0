//! The secrets that a node makes for itself, and where its certificates are.

use crate::{Home, HomeError, at};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::Hash;

const TOKEN: &str = "api.token";

/// The 32 random bytes in a file of `dir`. The first call makes it.
pub(crate) fn secret(dir: &Path, name: &str) -> Result<Hash, HomeError> {
    if let Some(stored) = stored(dir, name)? {
        return Ok(stored);
    }
    let made = Hash(rand::random());
    OsDisk::new(dir).replace(name, format!("{made}\n").as_bytes()).map_err(at(&dir.join(name)))?;
    Ok(made)
}

fn stored(dir: &Path, name: &str) -> Result<Option<Hash>, HomeError> {
    let path = dir.join(name);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => text.map_err(at(&path))?.trim().parse().map(Some).map_err(at(&path)),
    }
}

impl Home {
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
}
