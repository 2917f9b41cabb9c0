//! The file that holds a validator's private keys.

use crate::{Home, HomeError, at, check_unused, read, write};
use std::{
    fs::{self, File, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
};
use stepwise_signer::Keys;

pub(super) const KEYS: &str = "validator.key";

/// Writes keys, durably, into a missing or empty folder.
pub fn write_keys(dir: &Path, keys: &Keys) -> Result<(), HomeError> {
    check_unused(dir)?;
    fs::create_dir_all(dir).map_err(at(dir))?;
    write(&dir.join(KEYS), 0o600, &keys.reveal())?;
    File::open(dir).and_then(|folder| folder.sync_all()).map_err(at(dir))
}

/// Reads the keys in a folder.
pub fn read_keys(dir: &Path) -> Result<Keys, HomeError> {
    let path = dir.join(KEYS);
    read(&path)?.parse().map_err(at(&path))
}

impl Home {
    /// Takes away the access of all other users, which releases before 0.7.0 gave a home. Its group keeps any.
    pub fn close_to_others(&self) -> Result<(), HomeError> {
        let mode = fs::metadata(&self.dir).map_err(at(&self.dir))?.permissions().mode();
        if mode & 0o007 == 0 {
            return Ok(());
        }
        fs::set_permissions(&self.dir, Permissions::from_mode(mode & !0o007)).map_err(at(&self.dir))
    }

    /// Fails if a copy has left the keys open to other users.
    pub fn check_keys_are_private(&self) -> Result<(), HomeError> {
        let path = self.dir.join(KEYS);
        if self.keys.is_some() && fs::metadata(&path).map_err(at(&path))?.permissions().mode() & 0o077 != 0 {
            return Err(HomeError::new(&path, "it is open to other users: run `chmod 600` on it"));
        }
        Ok(())
    }
}
