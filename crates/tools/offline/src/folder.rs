//! Output and scratch folders, which are removed unless their job ends well.

use crate::{Error, meter::note, resume};
use indicatif::DecimalBytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::Snapshot;
use stepwise_client::files;
use stepwise_state::{Disk, OsDisk};
use tokio::signal::unix::{SignalKind, signal};

/// Marks a folder as taken, so that two runs never share one.
const MARKER: &str = "unfinished";

/// How a scratch folder's name starts.
const SCRATCH: &str = "stepwise-scratch-";

/// A file in each, which its run keeps locked.
const LOCK: &str = "lock";

/// The folders being written, and whether each existed before.
static UNFINISHED: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());

/// A folder that is emptied when dropped, unless it was kept.
pub struct Folder(PathBuf, #[expect(dead_code, reason = "it holds the lock")] Option<File>);

impl Folder {
    /// Takes a folder that is missing or empty.
    pub fn output(path: &Path) -> Result<Self, Error> {
        let failed = || Error::io(format!("cannot write to {}", path.display()));
        // An interruption must wait until the folder is on the list.
        let (mut unfinished, existed) = (UNFINISHED.lock(), path.exists());
        fs::create_dir_all(path).map_err(failed())?;
        if path.join(MARKER).exists() {
            let cause = "holds the work of a run that is going on or was killed; delete it or name another";
            return Err(Error::Refused(format!("{} {cause}", path.display())));
        }
        files::require_empty(path, &[])
            .map_err(|error| Error::Refused(format!("{}: {error}", path.display())))?;
        File::create_new(path.join(MARKER)).map_err(failed())?;
        unfinished.insert(path.to_owned(), existed);
        Ok(Self(path.to_owned(), None))
    }

    /// Makes a new folder inside `parent`, and says where it is. It clears away the folders of killed runs, and takes over their notes.
    pub fn scratch(parent: &Path, about_bytes: u64) -> Result<Self, Error> {
        let mut unfinished = UNFINISHED.lock();
        let made = tempfile::Builder::new().prefix(SCRATCH).tempdir_in(parent);
        let path =
            made.map_err(Error::io(format!("cannot make scratch space in {}", parent.display())))?.keep();
        unfinished.insert(path.clone(), false);
        // It is locked before it has its name.
        let lock = File::create(path.join(MARKER)).and_then(|file| {
            file.lock().and_then(|()| fs::rename(path.join(MARKER), path.join(LOCK))).map(|()| file)
        });
        drop(unfinished);
        let (folder, size) = (Self(path, lock.ok()), DecimalBytes(about_bytes));
        let others = fs::read_dir(parent).into_iter().flatten().flatten();
        others
            .filter(|it| it.file_name().to_string_lossy().starts_with(SCRATCH))
            .for_each(|it| _ = folder.take_over(&it.path()));
        folder.require_space(about_bytes)?;
        note(format_args!(
            "using about {size} of scratch space in {}, removed at the end",
            folder.0.display()
        ));
        Ok(folder)
    }

    /// Fails if the `other` folder is in use, or is another user's.
    fn take_over(&self, other: &Path) -> io::Result<()> {
        let (user, lock) = (self.0.metadata()?.uid(), other.join(LOCK));
        let is_own =
            |path: &Path| path.symlink_metadata().is_ok_and(|it| it.uid() == user && !it.is_symlink());
        if !is_own(other) || !is_own(&lock) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let lock = File::open(lock)?;
        lock.try_lock()?;
        notes_in(other)
            .filter(|it| is_own(&it.path()))
            .try_for_each(|it| fs::rename(it.path(), self.0.join(it.file_name())))?;
        fs::remove_dir_all(other)
    }

    /// [`Self::scratch`] in the `chosen` folder, or else in the one that holds `snapshot`. The system's temporary folder
    /// is often small, or in memory where a sync costs nothing, so it serves only if that cannot be written.
    pub fn beside(snapshot: &Snapshot, chosen: Option<&Path>, about_bytes: u64) -> Result<Self, Error> {
        let writable = || {
            let parent = snapshot.dir().canonicalize().ok()?.parent()?.to_owned();
            tempfile::tempfile_in(&parent).is_ok().then_some(parent)
        };
        Self::scratch(
            &chosen.map(Path::to_owned).or_else(writable).unwrap_or_else(std::env::temp_dir),
            about_bytes,
        )
    }

    /// Says that a job needs more scratch space than was known at its start, and refuses it if there is not so much.
    pub fn grow(&self, about_bytes: u64) -> Result<(), Error> {
        if about_bytes > 0 {
            self.require_space(about_bytes)?;
            note(format_args!(
                "this migration takes about {} more of scratch space",
                DecimalBytes(about_bytes)
            ));
        }
        Ok(())
    }

    /// Refuses a job that cannot fit, before it fills a disk that others use.
    pub fn require_space(&self, bytes: u64) -> Result<(), Error> {
        let free =
            OsDisk::new(&self.0).free_bytes().map_err(Error::io("cannot measure the free disk space"))?;
        if free < bytes {
            let (path, bytes, free) = (self.0.display(), DecimalBytes(bytes), DecimalBytes(free));
            return Err(Error::Refused(format!("{path} needs about {bytes}, and its disk has {free} free")));
        }
        Ok(())
    }

    /// A new subfolder.
    pub fn disk(&self, name: &str) -> Result<Arc<dyn Disk>, Error> {
        Ok(Arc::new(
            OsDisk::create_folder(self.0.join(name)).map_err(Error::io("cannot make a scratch folder"))?,
        ))
    }

    /// Gives back a subfolder's space.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        fs::remove_dir_all(self.0.join(name)).map_err(Error::io("cannot remove a scratch folder"))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Keeps what was written.
    pub fn keep(self) -> Result<(), Error> {
        let mut unfinished = UNFINISHED.lock();
        let removed = fs::remove_file(self.0.join(MARKER)).and_then(|()| File::open(&self.0)?.sync_all());
        removed.map_err(Error::io(format!("cannot finish {}", self.0.display())))?;
        unfinished.remove(&self.0);
        Ok(())
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let existed = UNFINISHED.lock().remove(&self.0);
        if let Some(existed) = existed {
            discard(&self.0, existed, false);
        }
    }
}

/// A file that goes with its last handle. It is in the job's scratch or output folder if there is one, since the system's
/// temporary folder is often small or in memory.
pub fn unnamed_file() -> Result<File, Error> {
    let own = UNFINISHED.lock().keys().find_map(|folder| tempfile::tempfile_in(folder).ok());
    own.map_or_else(tempfile::tempfile, Ok).map_err(Error::io("cannot make a scratch file"))
}

/// A scratch folder of this process.
pub fn scratch_in_use() -> Option<PathBuf> {
    UNFINISHED.lock().keys().find(|folder| folder.join(LOCK).exists()).cloned()
}

fn notes_in(folder: &Path) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter(is_note)
}

fn is_note(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().ends_with(resume::SUFFIX)
}

/// Has an interruption remove every unfinished output and scratch folder, but for the notes from which a later run goes on. It needs a tokio runtime's context.
pub fn discard_on_signals() -> io::Result<()> {
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = signal(kind)?;
        tokio::spawn(async move {
            if signals.recv().await.is_some() {
                discard_and_exit(128 + kind.as_raw_value());
            }
        });
    }
    Ok(())
}

fn discard_and_exit(code: i32) -> ! {
    // The lock is held to the end, so that no folder is kept after losing files.
    let unfinished = UNFINISHED.lock();
    unfinished.iter().for_each(|(path, existed)| discard(path, *existed, notes_in(path).next().is_some()));
    std::process::exit(code)
}

fn discard(path: &Path, existed: bool, keeps_notes: bool) {
    let remove = || -> io::Result<()> {
        for entry in files::contents(path)? {
            if keeps_notes && (is_note(&entry) || entry.file_name() == LOCK) {
                continue;
            }
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())
            } else {
                fs::remove_file(entry.path())
            }?;
        }
        if existed || keeps_notes { Ok(()) } else { fs::remove_dir(path) }
    };
    // After a signal, a worker may still add a file behind the first attempt.
    if let Err(error) = remove().or_else(|_| remove()) {
        note(format_args!("could not remove {}: {error}", path.display()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{thread, time::Duration};

    #[test]
    fn no_folder_is_made_while_an_interruption_holds_the_list() {
        let parent = tempfile::tempdir().unwrap();
        let count = || fs::read_dir(parent.path()).unwrap().count();
        thread::scope(|scope| {
            let interruption = UNFINISHED.lock();
            let output = scope.spawn(|| Folder::output(&parent.path().join("out")).unwrap());
            let scratch = scope.spawn(|| Folder::scratch(parent.path(), 0).unwrap());
            thread::sleep(Duration::from_millis(300));
            assert_eq!(count(), 0);
            drop(interruption);
            let _folders = [output.join().unwrap(), scratch.join().unwrap()];
            assert_eq!(count(), 2);
        });
    }
}
