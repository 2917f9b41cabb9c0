//! What a machine knows of a validator until it reboots, whatever becomes of its disks.

use super::Home;
use std::{
    env, fs, io,
    os::unix::fs::{MetadataExt, lchown, symlink},
    path::PathBuf,
    time::SystemTime,
};
use stepwise_types::Hash;

const FOLDER: &str = "/dev/shm";
/// Names another folder, for copies of one network that share a machine and never meet.
const FOLDER_VARIABLE: &str = "STEPWISE_MEMORY_DIR";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The name of the latest mark that one user's homes of the validator have had.
pub struct Recollection {
    pub name: String,
    pub written: SystemTime,
    /// Anybody may write to the folder, so this holds only for the home's owner, our own user and root.
    pub is_trusted: bool,
}

/// Links in a memory-backed folder, whose targets name a validator's latest mark, wherever its home was. One is
/// written only once that mark is synced. No user can replace another's link, so each has their own.
pub struct Memory {
    folder: PathBuf,
    prefix: String,
    owner: u32,
}

impl Memory {
    pub fn of(home: &Home) -> io::Result<Self> {
        let identity = home.identity().map_or([0; 32], |key| key.0);
        let key = Hash::of_parts(&[&fs::read(BOOT_ID)?, &home.genesis.chain_id().0, &identity]);
        Ok(Self {
            folder: env::var_os(FOLDER_VARIABLE).map_or(FOLDER.into(), PathBuf::from),
            prefix: format!("stepwise-{key:.32}-"),
            owner: fs::metadata(&home.dir)?.uid(),
        })
    }

    /// The link of the home's owner.
    pub fn path(&self) -> PathBuf {
        self.folder.join(format!("{}{}", self.prefix, self.owner))
    }

    pub fn read(&self) -> io::Result<Vec<Recollection>> {
        let trusted = [self.owner, fs::metadata("/proc/self")?.uid(), 0];
        let recall = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.ok()?;
            entry.file_name().to_str()?.strip_prefix(&self.prefix)?;
            let link = entry.metadata().ok()?;
            Some(Recollection {
                name: fs::read_link(entry.path()).ok()?.into_os_string().into_string().ok()?,
                written: link.modified().ok()?,
                is_trusted: trusted.contains(&link.uid()),
            })
        };
        Ok(fs::read_dir(&self.folder)?.filter_map(recall).collect())
    }

    pub fn write(&self, name: &str) -> io::Result<()> {
        let new = self.path().with_extension("new");
        let _ = fs::remove_file(&new);
        symlink(name, &new)?;
        // A link that root kept could not be replaced by the node.
        let _ = lchown(&new, Some(self.owner), None);
        fs::rename(new, self.path())
    }
}
