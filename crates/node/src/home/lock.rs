//! Keeps a second process out of a home, and says which process is in it.

use super::{Home, HomeError, at};
use std::{
    fs::{File, OpenOptions, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    process, thread,
    time::Duration,
};

const FILE: &str = "node.pid";

/// A killed process, or a caller of [`running_pid`], may hold the lock a moment longer.
const ATTEMPTS: u32 = 40;
const PAUSE: Duration = Duration::from_millis(50);

/// This process's claim on a home. It ends when dropped, or with the process.
pub struct Lock(#[expect(dead_code, reason = "held for its lock")] File);

impl Home {
    /// Claims the home for this process.
    pub fn lock(&self) -> Result<Lock, HomeError> {
        let path = self.dir.join(FILE);
        let file =
            OpenOptions::new().write(true).create(true).truncate(false).open(&path).map_err(at(&path))?;
        for _ in 0..ATTEMPTS {
            match file.try_lock() {
                Ok(()) => {
                    // A fixed width overwrites in place, which a full disk allows.
                    file.write_all_at(format!("{:<10}\n", process::id()).as_bytes(), 0).map_err(at(&path))?;
                    return Ok(Lock(file));
                }
                Err(TryLockError::WouldBlock) => thread::sleep(PAUSE),
                Err(TryLockError::Error(error)) => return Err(HomeError::new(&path, error)),
            }
        }
        Err(HomeError::new(&self.dir, "another process is using this home"))
    }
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
