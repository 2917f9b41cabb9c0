//! Whether a home holds its validator's latest votes.
//!
//! Birthmarks show a copy. A whole disk image keeps them true, so two things outside the disk are asked too: the
//! machine's memory, which holds the name of the latest mark until it reboots, and else the clock.

use super::{
    Home, HomeError, at,
    birthmarks::{Folder, sync, vote_in},
};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{MetadataExt, lchown, symlink},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use stepwise_consensus::Provenance;
use stepwise_types::Hash;

/// A home whose marks are older than this may be a disk image, unless the machine remembers them.
pub const MAX_AGE: Duration = Duration::from_secs(600);

const MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// What a validator's home and its machine know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Findings {
    /// Whether the home is an original.
    pub provenance: Provenance,
    /// The view of the last vote to finalize that either knows of, or zero.
    pub last_vote: u64,
    /// Whether the machine has seen a later vote than the home's marks name.
    pub is_behind: bool,
}

/// A link in a memory-backed folder, whose target is the name of a home's latest mark. It is written only once that
/// mark is synced. Where there is none, nothing follows.
struct MemoryMark {
    path: PathBuf,
    /// Anybody may write to the folder, so only a link of the home's owner or of our own user counts.
    owner: u32,
}

impl MemoryMark {
    fn of(home: &Home) -> io::Result<Self> {
        let (boot, dir) = (fs::read(BOOT_ID)?, home.dir.canonicalize()?);
        let identity = home.identity().map_or([0; 32], |key| key.0);
        let place = dir.as_os_str().as_encoded_bytes();
        let key = Hash::of_parts(&[&boot, &home.genesis.chain_id().0, &identity, place]);
        Ok(Self {
            path: Path::new(MEMORY).join(format!("stepwise-{key:.32}")),
            owner: fs::metadata(dir)?.uid(),
        })
    }

    fn read(self) -> Option<String> {
        let trusted = [self.owner, fs::metadata("/proc/self").ok()?.uid()];
        fs::symlink_metadata(&self.path).ok().filter(|link| trusted.contains(&link.uid()))?;
        fs::read_link(self.path).ok()?.into_os_string().into_string().ok()
    }

    fn write(self, name: &str) -> io::Result<()> {
        let new = self.path.with_extension("new");
        let _ = fs::remove_file(&new);
        symlink(name, &new)?;
        // A link that root kept could not be replaced by the node.
        let _ = lchown(&new, Some(self.owner), None);
        fs::rename(new, self.path)
    }
}

fn touch(path: &Path) -> io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    File::create(path)?;
    path.canonicalize()?.parent().map_or(Ok(()), sync)
}

impl Home {
    /// This file says that the keys have served on this chain. It outlasts the consensus folder.
    fn served(&self) -> PathBuf {
        self.dir.join("served")
    }

    /// What a validator's home and its machine know.
    pub fn examine(&self) -> Result<Findings, HomeError> {
        let (provenance, marks) = Folder::of(&self.consensus_dir()).read().map_err(at(&self.dir))?;
        let remembered = MemoryMark::of(self).ok().and_then(MemoryMark::read);
        let marked = marks.iter().map(|mark| vote_in(&mark.name)).max().unwrap_or(0);
        let last_vote = remembered.as_deref().map_or(0, vote_in).max(marked);
        let is_behind = last_vote > marked;
        let age = |time: SystemTime| time.elapsed().unwrap_or_else(|ahead| ahead.duration());
        let is_recent =
            marks.iter().any(|mark| Some(&mark.name) == remembered.as_ref() || age(mark.written) <= MAX_AGE);
        let provenance = match provenance {
            Provenance::Unmarked if self.served().exists() || is_behind => Provenance::Replacement,
            Provenance::Original if is_behind => Provenance::Copy,
            Provenance::Original if !is_recent => Provenance::Aged,
            provenance => provenance,
        };
        Ok(Findings { provenance, last_vote, is_behind })
    }

    /// Durably marks the home as the one that holds the validator's latest votes, the last of them in this view.
    pub fn mark_original(&self, last_vote: u64) -> Result<(), HomeError> {
        let remember = |name: &str| drop(MemoryMark::of(self).and_then(|mark| mark.write(name)));
        Folder::of(&self.consensus_dir()).renew(last_vote, remember).map_err(at(&self.dir))
    }

    /// Takes an operator's word that a stopped validator's home is its latest, unless the machine knows better.
    pub fn vouch(&self) -> Result<(), HomeError> {
        let (_lock, findings) = (self.lock()?, self.examine()?);
        if findings.is_behind {
            return Err(HomeError::new(
                &self.dir,
                "this is not the validator's latest home: this machine has seen it cast a vote that the home \
                 lacks. Put back the latest home, or see docs/disaster-recovery.md",
            ));
        }
        self.mark_original(findings.last_vote)
    }

    /// Notes that the chain has begun, so that this home never founds it again.
    pub fn mark_served(&self) -> Result<(), HomeError> {
        touch(&self.served()).map_err(at(&self.dir))
    }

    /// Tells a new home what the folder that its keys came from knows of their earlier homes. A copy of that
    /// folder knows nothing, and neither does one that cannot be written to. It gives the home's provenance.
    pub fn inherit_from(&self, keys: &Path) -> Result<Provenance, HomeError> {
        let joined = keys.join(format!("joined-{:.16}", self.genesis.chain_id()));
        if joined.exists() || self.examine()?.is_behind {
            self.mark_served()?;
        } else if touch(&joined).is_ok()
            && Folder::of(keys).read().map_err(at(keys))?.0 == Provenance::Original
        {
            self.mark_original(0)?;
        }
        Ok(self.examine()?.provenance)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use std::process::Command;
    use stepwise_consensus::Keys;
    use stepwise_types::{Genesis, Params};

    fn home(dir: PathBuf, block_seconds: u64) -> Home {
        let genesis = Genesis {
            ledger_root: Hash::default(),
            code_hash: Hash::default(),
            members: Vec::new(),
            operators: Vec::new(),
            validators: Vec::new(),
            params: Params::for_devnet(Duration::from_secs(block_seconds), 1),
        };
        Home { dir, config: Config::default(), genesis, keys: None }.save().unwrap()
    }

    fn shell(dir: &Path, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap().success());
    }

    fn reboot(home: &Home) {
        fs::remove_file(MemoryMark::of(home).unwrap().path).unwrap();
    }

    #[test]
    fn only_the_first_home_from_the_original_keys_may_found_a_chain() {
        let dir = tempfile::tempdir().unwrap();
        let (keys, backup) = (dir.path().join("keys"), dir.path().join("backup"));
        crate::write_new_keys(&keys, &Keys::generate()).unwrap();
        shell(dir.path(), "sleep 0.02; cp -a keys backup; cp -a keys other");
        let join = |name: &str, keys: &Path, block_seconds| {
            home(dir.path().join(name), block_seconds).inherit_from(keys).unwrap()
        };
        assert_eq!(join("first", &keys, 6), Provenance::Original);
        assert_eq!(join("again", &keys, 6), Provenance::Replacement);
        assert_eq!(join("restored", &backup, 6), Provenance::Unmarked);
        assert_eq!(join("another-chain", &keys, 5), Provenance::Original);

        // The machine remembers that a home in this place has voted, although the keys' backup does not.
        home(dir.path().join("voted"), 6).mark_original(7).unwrap();
        shell(dir.path(), "rm -r voted");
        assert_eq!(join("voted", &dir.path().join("other"), 6), Provenance::Replacement);
    }

    #[test]
    fn a_disk_that_goes_back_under_a_running_machine_is_known_and_cannot_be_vouched_for() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        home.mark_original(3).unwrap();
        // A file keeps its creation time when it is moved, as it does in an image.
        shell(dir.path(), "mv home/consensus image");
        home.mark_original(4).unwrap();
        shell(dir.path(), "rm -r home/consensus; mv image home/consensus");
        let behind = Findings { provenance: Provenance::Copy, last_vote: 4, is_behind: true };
        assert_eq!(home.examine().unwrap(), behind);
        assert!(home.vouch().unwrap_err().to_string().contains("not the validator's latest home"));
        assert_eq!(home.examine().unwrap(), behind);
        reboot(&home);
    }

    #[test]
    fn an_old_home_is_an_original_only_while_its_machine_remembers_it_or_an_operator_vouches() {
        let dir = tempfile::tempdir().unwrap();
        let home = home(dir.path().join("home"), 6);
        let provenance = || home.examine().unwrap().provenance;
        for time in ["-9 minutes", "-11 minutes", "+11 minutes"] {
            home.vouch().unwrap();
            shell(dir.path(), &format!("touch -d '{time}' home/consensus/birthmarks/*"));
            assert_eq!(provenance(), Provenance::Original);
            reboot(&home);
            assert_eq!(
                provenance(),
                if time.contains("11") { Provenance::Aged } else { Provenance::Original }
            );
        }
    }
}
