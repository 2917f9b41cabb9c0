//! `wards/` in a witness's home: the validators that it serves. It holds no mark.

use crate::slot::Owner;
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
};
use stepwise_state::{Disk, OsDisk};
use stepwise_types::{Hash, PublicKey};

/// The validators whose witness a node is.
#[derive(Clone)]
pub struct Wards {
    home: PathBuf,
    folder: PathBuf,
}

impl Wards {
    /// Those of the node in `home`.
    pub fn of(home: &Path) -> Self {
        Self { home: home.to_owned(), folder: home.join("wards") }
    }

    /// Has the node serve this validator, at once if it runs.
    pub fn admit(&self, identity: PublicKey) -> io::Result<()> {
        self.write(&identity.to_string())
    }

    /// Whether it has been given any validator, or has served one.
    pub fn has_any(&self) -> bool {
        self.folder.exists()
    }

    /// The validators whose marks it has stored on a chain.
    pub fn served_on(&self, chain_id: Hash) -> Vec<PublicKey> {
        let (ending, entries) = (format!("-on-{chain_id}"), fs::read_dir(&self.folder).into_iter().flatten());
        entries.filter_map(|it| it.ok()?.file_name().to_str()?.strip_suffix(&ending)?.parse().ok()).collect()
    }

    /// Whether the validator was admitted, or has been served on that chain before.
    pub(crate) fn has(&self, owner: Owner) -> bool {
        [owner.identity.to_string(), owner.to_string()].iter().any(|name| self.folder.join(name).exists())
    }

    pub(crate) fn note_served(&self, owner: Owner) -> io::Result<()> {
        self.write(&owner.to_string())
    }

    fn write(&self, name: &str) -> io::Result<()> {
        if self.folder.join(name).exists() {
            return Ok(());
        }
        self.make_folder()
            .and_then(|()| OsDisk::new(&self.folder).replace(name, &[]))
            .map_err(|error| io::Error::other(format!("{}: {error}", self.folder.display())))
    }

    /// Root may do this in a service's home.
    fn make_folder(&self) -> io::Result<()> {
        let home = File::open(&self.home)?;
        match fs::create_dir(&self.folder) {
            Ok(()) => lchown(&self.folder, Some(home.metadata()?.uid()), None)?,
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            Err(_) => {}
        }
        home.sync_all()
    }
}
