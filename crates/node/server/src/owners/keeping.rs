//! Keeps the states around an upgrade on disk until they are compared, so that a restart costs only time.
//!
//! They are hard links to the node's own files, in a folder that is named after the upgrade's height.

use super::Comparisons;
use parking_lot::Mutex;
use std::{
    fmt,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_chain::{Disks, Error, Watcher};
use stepwise_engine::{Runtimes, State};
use stepwise_host::panics;
use stepwise_node::{MIN_FREE_BYTES, Node};
use stepwise_state::{OsDisk, Store};
use stepwise_types::{Height, limits::EXPIRY_WINDOW};

const BEFORE: &str = "before";
const AFTER: &str = "after";

/// How often the kept states are looked at.
const PAUSE: Duration = Duration::from_secs(1);

/// Starts a node's comparisons of owners, and starts them again until they end.
pub struct OwnerKeeper {
    pub(crate) comparisons: Arc<Comparisons>,
    runtimes: Runtimes,
    is_validator: bool,
    /// The stores that a power cut would still lose.
    unsynced: Mutex<Vec<PathBuf>>,
}

impl OwnerKeeper {
    /// Keeps states and results in `dir`.
    pub fn new(dir: PathBuf, runtimes: Runtimes, is_validator: bool) -> Self {
        Self { comparisons: Comparisons::new(dir).into(), runtimes, is_validator, unsynced: Mutex::default() }
    }

    pub(crate) async fn follow(self: Arc<Self>, node: Node) {
        loop {
            let (this, node) = (self.clone(), node.clone());
            let step = move || {
                this.tend(node.history().is_ok());
                node.serving().iter().for_each(|state| this.comparisons.read_pending_module(state));
            };
            _ = tokio::task::spawn_blocking(|| panics::contain(step)).await;
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Compares or removes whatever is kept and not in use. Until the node's data `is_open`, a replay may replace it.
    pub(crate) fn tend(&self, is_open: bool) {
        let comparisons = &self.comparisons;
        for entry in fs::read_dir(&comparisons.dir).into_iter().flatten().flatten() {
            let height = entry.file_name().to_str().and_then(|name| name.parse().ok());
            let Some(height) = height.filter(|height| !comparisons.is_running_at(*height)) else { continue };
            let is_kept = match (comparisons.has_ended_at(height), is_open) {
                (true, _) => Ok(false),
                (false, true) => self.resume(height).map(|()| true),
                _ if comparisons.free_bytes() < MIN_FREE_BYTES => {
                    Err(Error::Refused("the disk is full".into()))
                }
                _ => Ok(true),
            };
            let may_pass = |error| {
                tracing::warn!(height, %error, "cannot resume the comparison of owners");
                matches!(error, Error::Fault(_))
            };
            if !is_kept.unwrap_or_else(may_pass) {
                _ = fs::remove_dir_all(entry.path());
            }
        }
    }

    fn resume(&self, height: Height) -> Result<(), Error> {
        let open = |side| {
            let (tree, header) = Disks::peek(&self.comparisons.kept_states(height).join(side))?;
            // It runs no block, so it need not know which transactions have run.
            let window = (height.saturating_sub(EXPIRY_WINDOW)..=height).map(|it| (it, Default::default()));
            Ok::<_, Error>(State::open(self.runtimes.clone(), tree, header, window)?)
        };
        self.comparisons.begin([&open(BEFORE)?, &open(AFTER)?], self.is_validator);
        tracing::info!(height, "resumed the comparison of owners");
        Ok(())
    }

    /// Links the store's latest commit, in place of anything that is kept from that side on.
    fn keep(&self, height: Height, side: &str, store: &Store) {
        let both = self.comparisons.kept_states(height);
        _ = fs::remove_dir_all(if side == BEFORE { both.clone() } else { both.join(side) });
        let folder = both.join(side).join(Disks::FOLDERS[0]);
        let link = || {
            fs::create_dir_all(&folder)?;
            Ok::<_, Error>(store.link_into(&OsDisk::new(&folder))?)
        };
        match link() {
            Ok(()) => self.unsynced.lock().push(folder),
            Err(_) if self.comparisons.has_ended_at(height) => {}
            Err(error) => tracing::warn!(%error, "a restart would lose the comparison of owners"),
        }
    }

    fn sync(&self, folder: &Path) -> io::Result<()> {
        fs::read_dir(folder)?.try_for_each(|file| File::open(file?.path())?.sync_all())?;
        let own = folder.ancestors().take_while(|it| it.starts_with(&self.comparisons.dir));
        own.chain([&*self.comparisons.dir.join("..")]).try_for_each(|it| File::open(it)?.sync_all())
    }
}

impl Watcher for OwnerKeeper {
    fn before_commit(&self, around @ [_, state]: [&State; 2], store: &Store) {
        // It may read the module. A panic in that would stop every validator at this block, and again at each start.
        let needs_record = || panics::contain(|| self.comparisons.needs_record(around));
        if ends_upgrade(state) && !matches!(needs_record(), Ok(Ok(false))) {
            self.comparisons.begin(around, self.is_validator);
            self.keep(state.height(), BEFORE, store);
        }
    }

    fn after_commit(&self, state: &State, store: &Store) {
        if ends_upgrade(state) && self.comparisons.kept_states(state.height()).exists() {
            self.keep(state.height(), AFTER, store);
        }
    }

    fn before_checkpoint(&self) {
        let next = || self.unsynced.lock().pop();
        while let Some(folder) = next() {
            // One whose comparison has ended is gone.
            if let Some(error) = self.sync(&folder).err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
                tracing::warn!(%error, "a power cut may lose the comparison of owners");
            }
        }
    }
}

impl fmt::Debug for OwnerKeeper {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("OwnerKeeper").field(&self.comparisons.dir).finish()
    }
}

/// Whether the state's block has enacted or dropped an upgrade.
fn ends_upgrade(state: &State) -> bool {
    state.system().ended.as_ref().is_some_and(|ended| ended.height == state.height())
}
