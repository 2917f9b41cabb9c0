//! How a folder knows that it is a copy.
//!
//! A birthmark is an empty file that is named after the moment of its own creation. No copying tool can keep
//! that moment, so in a copy the name is wrong. A running validator replaces one of its marks at every block.
//! So a backup that is put over the original, by a tool that skips or overwrites the files that both have,
//! still has to create one.

use super::{Home, HomeError, at};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};
use stepwise_consensus::Provenance;

const FOLDER: &str = "birthmarks";

/// This mark stays, so that a copy of a running home cannot miss them all.
const LASTING: &str = "first";
const CHANGING: &str = "last";
const UNNAMED: &str = "new";

/// The moment of a file's creation, or its inode on a filesystem that keeps no such time.
fn birth(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(created.map_or(metadata.ino().into(), |time| time.as_nanos()).to_string())
}

struct Mark {
    path: PathBuf,
    is_lasting: bool,
    is_true: bool,
}

fn list(dir: &Path) -> io::Result<Vec<Mark>> {
    let entries = match fs::read_dir(dir.join(FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut marks = Vec::new();
    for entry in entries {
        let entry = entry?;
        if let Some((kind, born)) = entry.file_name().to_string_lossy().split_once('-') {
            let path = entry.path();
            marks.push(Mark { is_lasting: kind == LASTING, is_true: birth(&path)? == born, path });
        }
    }
    Ok(marks)
}

fn read(dir: &Path) -> io::Result<Provenance> {
    let marks = list(dir)?;
    Ok(match (marks.is_empty(), marks.iter().all(|mark| mark.is_true)) {
        (true, _) => Provenance::Unmarked,
        (false, true) => Provenance::Original,
        (false, false) => Provenance::Copy,
    })
}

/// Makes `dir` an original. Nothing is synced: an earlier mark serves as well after a power loss.
pub(super) fn renew(dir: &Path) -> io::Result<()> {
    let (folder, mut old) = (dir.join(FOLDER), list(dir)?);
    fs::create_dir_all(&folder)?;
    let create = |kind: &str| {
        let unnamed = folder.join(UNNAMED);
        File::create(&unnamed)?;
        let path = folder.join(format!("{kind}-{}", birth(&unnamed)?));
        fs::rename(unnamed, &path).map(|()| path)
    };
    if old.extract_if(.., |mark| mark.is_lasting && mark.is_true).count() == 0 {
        create(LASTING)?;
    }
    // Two that are made within one tick of the clock have the same name.
    let new = create(CHANGING)?;
    old.iter().filter(|mark| mark.path != new).try_for_each(|mark| fs::remove_file(&mark.path))
}

fn touch(path: &Path) -> io::Result<()> {
    if path.exists() { Ok(()) } else { File::create(path).map(drop) }
}

impl Home {
    /// This file says that the keys have served on this chain. It outlasts the consensus folder.
    fn served(&self) -> PathBuf {
        self.dir.join("served")
    }

    /// What a validator's home knows about itself.
    pub fn provenance(&self) -> Result<Provenance, HomeError> {
        Ok(match read(&self.consensus_dir()).map_err(at(&self.dir))? {
            Provenance::Unmarked if self.served().exists() => Provenance::Replacement,
            provenance => provenance,
        })
    }

    /// Marks the home as the one that holds the validator's latest votes.
    pub fn mark_original(&self) -> Result<(), HomeError> {
        renew(&self.consensus_dir()).map_err(at(&self.dir))
    }

    /// Notes that the chain has begun, so that this home never founds it again.
    pub fn mark_served(&self) -> Result<(), HomeError> {
        touch(&self.served()).map_err(at(&self.dir))
    }

    /// Tells a new home what the folder that its keys came from knows of their earlier homes. A copy of that
    /// folder knows nothing, and neither does one that cannot be written to.
    pub fn inherit_from(&self, keys: &Path) -> Result<(), HomeError> {
        let joined = keys.join(format!("joined-{:.16}", self.genesis.chain_id()));
        if joined.exists() {
            self.mark_served()
        } else if touch(&joined).is_ok() && read(keys).map_err(at(keys))? == Provenance::Original {
            self.mark_original()
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use std::{process::Command, time::Duration};
    use stepwise_consensus::Keys;
    use stepwise_types::{Genesis, Hash, Params};

    #[test]
    fn only_the_first_home_from_the_original_keys_may_found_a_chain() {
        let dir = tempfile::tempdir().unwrap();
        let (keys, backup) = (dir.path().join("keys"), dir.path().join("backup"));
        crate::write_new_keys(&keys, &Keys::generate()).unwrap();
        assert!(
            Command::new("sh")
                .args(["-ec", "sleep 0.02; cp -a keys backup"])
                .current_dir(&dir)
                .status()
                .unwrap()
                .success()
        );
        let join = |name: &str, keys: &Path, block_seconds| {
            let genesis = Genesis {
                ledger_root: Hash::default(),
                code_hash: Hash::default(),
                members: Vec::new(),
                operators: Vec::new(),
                validators: Vec::new(),
                params: Params::for_devnet(Duration::from_secs(block_seconds), 1),
            };
            let home = Home { dir: dir.path().join(name), config: Config::default(), genesis, keys: None };
            let home = home.save().unwrap();
            home.inherit_from(keys).and_then(|()| home.provenance()).unwrap()
        };
        assert_eq!(join("first", &keys, 6), Provenance::Original);
        assert_eq!(join("again", &keys, 6), Provenance::Replacement);
        assert_eq!(join("restored", &backup, 6), Provenance::Unmarked);
        assert_eq!(join("another-chain", &keys, 5), Provenance::Original);
    }

    #[test]
    fn a_backup_is_known_however_it_is_put_back() {
        for restore in [
            "rm -r home; cp -a backup home",
            "cp -a backup/. home",
            "cp -rn backup/. home || true",
            "tar -C backup -c . | tar -C home -x",
        ] {
            let dir = tempfile::tempdir().unwrap();
            let home = dir.path().join("home");
            let shell = |script: &str| {
                // File times move in ticks of up to 10 ms.
                let script = format!("sleep 0.02; {script}; sleep 0.02");
                assert!(
                    Command::new("sh").args(["-ec", &script]).current_dir(&dir).status().unwrap().success()
                );
            };
            assert_eq!(read(&home).unwrap(), Provenance::Unmarked);
            renew(&home).unwrap();
            shell("cp -a home backup; chmod -R go-rwx home; mv home away; mv away home");
            assert_eq!(read(&home).unwrap(), Provenance::Original);
            renew(&home).unwrap();
            shell(restore);
            assert_eq!(read(&home).unwrap(), Provenance::Copy, "{restore}");
            renew(&home).unwrap();
            assert_eq!((read(&home).unwrap(), list(&home).unwrap().len()), (Provenance::Original, 2));
        }
    }
}
