//! Keeps a second process out of a home, and says which process is in it.

use crate::{GENESIS, Home, HomeError, at};
use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    process, thread,
    time::Duration,
};
use stepwise_types::{Genesis, Hash};

const FILE: &str = "node.pid";

/// A killed process, or a caller of [`running_pid`], may hold the lock a moment longer.
const ATTEMPTS: u32 = 40;
const PAUSE: Duration = Duration::from_millis(50);

/// This process's claim on a home. It ends when dropped, or with the process.
pub struct Lock(#[expect(dead_code, reason = "held for its lock")] File);

impl Home {
    /// Claims the home for a command that writes files which the node must then write too. So it refuses any user
    /// but the home's, even root.
    pub fn lock_as_owner(&self) -> Result<Lock, HomeError> {
        self.check_owner().and_then(|()| self.lock())
    }

    /// Fails unless this process runs as the home's user.
    pub fn check_owner(&self) -> Result<(), HomeError> {
        let path = self.dir.join(GENESIS);
        check_owner(fs::metadata(&path).map_err(at(&path))?.uid(), rustix::process::geteuid().as_raw())
            .map_err(|reason| HomeError::new(&self.dir, reason))
    }

    /// Claims the home for this process.
    pub fn lock(&self) -> Result<Lock, HomeError> {
        Lock::take(&self.dir)
    }
}

impl Lock {
    pub(crate) fn take(dir: &Path) -> Result<Self, HomeError> {
        let path = dir.join(FILE);
        // A fixed width overwrites in place, which a full disk allows.
        let line = format!("{:<10}\n", process::id());
        // A node that starts again keeps its id, and its disk may take no writes for now.
        let is_written = || fs::read(&path).is_ok_and(|held| held == line.as_bytes());
        let file = match is_written() {
            true => File::open(&path),
            false => OpenOptions::new().write(true).create(true).truncate(false).open(&path),
        };
        let file = file.map_err(at(&path))?;
        for _ in 0..ATTEMPTS {
            match file.try_lock() {
                Ok(()) if is_written() => return Ok(Lock(file)),
                Ok(()) => {
                    return file.write_all_at(line.as_bytes(), 0).map(|()| Lock(file)).map_err(at(&path));
                }
                Err(TryLockError::WouldBlock) => thread::sleep(PAUSE),
                Err(TryLockError::Error(error)) => return Err(HomeError::new(&path, error)),
            }
        }
        Err(HomeError::new(dir, "another process is using this home"))
    }
}

fn check_owner(owner: u32, caller: u32) -> Result<(), String> {
    (owner == caller).then_some(()).ok_or_else(|| {
        format!(
            "it belongs to user {owner}, whose node could not use the files of user {caller}. Run the command as \
             that user, with `sudo -u '#{owner}'`"
        )
    })
}

/// The process that holds a home, if one does.
pub fn running_pid(dir: &Path) -> io::Result<Option<u32>> {
    let file = match File::open(dir.join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::WouldBlock) => Ok(io::read_to_string(file)?.trim().parse().ok()),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// The chains of the nodes that run on this machine, as far as this user may look into their processes.
pub fn running_chains() -> Vec<Hash> {
    let entries = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let open_files = entries("/proc".into()).flat_map(|process| entries(process.join("fd")));
    let locks = open_files.filter_map(|file| file.read_link().ok()).filter(|file| file.ends_with(FILE));
    let documents = locks.filter_map(|lock| fs::read(lock.with_file_name(GENESIS)).ok());
    documents.filter_map(|text| Some(serde_json::from_slice::<Genesis>(&text).ok()?.chain_id())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_may_not_write_the_files_of_another_users_node() {
        assert_eq!(check_owner(998, 998), Ok(()));
        assert!(check_owner(998, 0).unwrap_err().contains("sudo -u '#998'"));
    }
}
