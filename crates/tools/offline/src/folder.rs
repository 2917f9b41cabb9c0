//! Output and scratch folders, which are removed unless their job ends well.

use crate::{Error, meter::note};
use indicatif::DecimalBytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::Snapshot;
use stepwise_state::{Disk, OsDisk};
use tokio::signal::unix::{SignalKind, signal};

/// Marks a folder as taken, so that two runs never share one.
const MARKER: &str = "unfinished";

/// The folders being written, and whether each existed before.
static UNFINISHED: Mutex<BTreeMap<PathBuf, bool>> = Mutex::new(BTreeMap::new());

/// A folder that is emptied when dropped, unless it was kept.
pub struct Folder(PathBuf);

impl Folder {
    /// Takes a folder that is missing or empty.
    pub fn output(path: &Path) -> Result<Self, Error> {
        let failed = || Error::io(format!("cannot write to {}", path.display()));
        // An interruption must wait until the folder is on the list.
        let (mut unfinished, existed) = (UNFINISHED.lock(), path.exists());
        fs::create_dir_all(path).map_err(failed())?;
        if fs::read_dir(path).map_err(failed())?.next().is_some() {
            let cause = match path.join(MARKER).exists() {
                true => "holds the work of a run that is going on or was killed; delete it or name another",
                false => "is not empty; name a new or empty folder",
            };
            return Err(Error::Refused(format!("{} {cause}", path.display())));
        }
        File::create_new(path.join(MARKER)).map_err(failed())?;
        unfinished.insert(path.to_owned(), existed);
        Ok(Self(path.to_owned()))
    }

    /// Makes a new folder inside `parent`, and says where it is.
    pub fn scratch(parent: &Path, about_bytes: u64) -> Result<Self, Error> {
        let mut unfinished = UNFINISHED.lock();
        let made = tempfile::Builder::new().prefix("stepwise-scratch-").tempdir_in(parent);
        let path =
            made.map_err(Error::io(format!("cannot make scratch space in {}", parent.display())))?.keep();
        unfinished.insert(path.clone(), false);
        drop(unfinished);
        let (folder, size) = (Self(path), DecimalBytes(about_bytes));
        folder.require_space(about_bytes)?;
        note(format_args!(
            "using about {size} of scratch space in {}, removed at the end",
            folder.0.display()
        ));
        Ok(folder)
    }

    /// The same in the `chosen` folder, or else in the one that holds `snapshot`. The system's temporary folder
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
            discard(&self.0, existed);
        }
    }
}

/// Has an interruption remove every unfinished output and scratch folder. It needs a tokio runtime's context.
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
    unfinished.iter().for_each(|(path, existed)| discard(path, *existed));
    std::process::exit(code)
}

fn discard(path: &Path, existed: bool) {
    let remove = || -> io::Result<()> {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())
            } else {
                fs::remove_file(entry.path())
            }?;
        }
        if existed { Ok(()) } else { fs::remove_dir(path) }
    };
    // After a signal, a worker may still add a file behind the first attempt.
    if let Err(error) = remove().or_else(|_| remove()) {
        note(format_args!("could not remove {}: {error}", path.display()));
    }
}
