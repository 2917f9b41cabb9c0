//! Keeping a base, and making the state before a migration from it. All of this runs beside the node's commits.

use super::{check_room, folder, header_of, heights, make_room_for, owed, parity, set_aside};
use crate::{Data, Error, HistoryArchive, Result, Snapshot, disks::committed_state, snapshot::Writer};
use std::{fs, path::Path};
use stepwise_engine::State;
use stepwise_state::{Disk, OsDisk, Store};
use stepwise_types::{Height, encode};

/// The folder in which a snapshot is made, until it is whole.
const UNFINISHED: &str = "unfinished";

/// A replay frees the files that it has outdated after so many blocks.
const CHECKPOINT_BLOCKS: Height = 64;

impl Data {
    /// Makes each snapshot before a migration that the archive lacks, and then a base if there is none. It may take
    /// hours. An [`Error::Damaged`] may be of the node's own state.
    pub fn archive_snapshots(&self) -> Result<()> {
        self.add_snapshots()
            .inspect_err(|error| self.raise_alarm(format!("A snapshot cannot be made: {error}.")))
    }

    /// What the archive's snapshots lack, in whole sentences.
    pub(crate) fn snapshot_alarm(&self) -> Option<String> {
        self.0.snapshot_alarm.lock().clone()
    }

    fn raise_alarm(&self, words: String) {
        if self.0.snapshot_alarm.lock().replace(words.clone()).as_ref() != Some(&words) {
            tracing::error!("{words}");
        }
    }

    fn add_snapshots(&self) -> Result<()> {
        let Some((dir, archive)) = self.0.snapshot_dir.as_deref().zip(self.history_archive()) else {
            return Ok(());
        };
        let Ok(present) = self.current() else { return Ok(()) };
        let (height, latest) = (present.state.height(), before_migration(&present.state));
        // It would keep the files of an old state.
        let store = { present }.store;
        let from = owed::from(dir, height)?;
        // It is not known yet which of the blocks before the node's own the archive has.
        if self.0.history.first() > Some(self.0.history.kept_from()) {
            return Ok(());
        }
        let mut lost = None;
        // A commit is about to finish the copy of a state that has no seal yet.
        if let Some(latest) =
            latest.filter(|it| *it >= from && self.sealed().map(|it| it.header.height) >= Some(*it))
        {
            lost = self.add_owed(dir, archive, from, latest)?;
            if lost.is_none() {
                owed::note(dir, latest + 1)?;
            }
        }
        if let Some(lost) = lost {
            self.raise_alarm(format!(
                "An audit of the upgrade at height {} needs the snapshot of height {lost}, and no sound snapshot leads to \
                 it. Copy that or an earlier one into {}, in a folder that is named after its height.",
                lost + 1,
                dir.display()
            ));
        }
        match self.base_for(dir, archive, height)? {
            Some(base) => parity::add(&folder(dir, base))?,
            None => self.copy_present(dir, &store)?,
        }
        self.0.snapshot_alarm.lock().take_if(|_| lost.is_none());
        Ok(())
    }

    /// Makes the snapshots that are owed, from the `latest` back. A state names only the migration before it, so this
    /// ends at the first that cannot be made, and gives its height.
    fn add_owed(
        &self,
        dir: &Path,
        archive: &HistoryArchive,
        from: Height,
        latest: Height,
    ) -> Result<Option<Height>> {
        let mut wanted = Some(latest);
        while let Some(height) = wanted.filter(|it| *it >= from) {
            let Some(base) = self.base_for(dir, archive, height)? else { return Ok(Some(height)) };
            if base < height {
                self.raise_alarm(format!("The snapshot of height {height} is missing, and is being made."));
                self.open_checked(dir, base)?.map_or(Ok(()), |base| self.replay_from(dir, &base, height))?;
            } else if let Some(kept) =
                unless_damaged(dir, height, |folder| Snapshot::open(folder, self.runtimes()))?
            {
                wanted = before_migration(kept.state());
            }
        }
        Ok(None)
    }

    /// Reads all of the base, and sets it aside if it is damaged.
    pub fn check_base(&self) -> Result<()> {
        let Some((dir, archive)) = self.0.snapshot_dir.as_deref().zip(self.history_archive()) else {
            return Ok(());
        };
        let base = self.base_for(dir, archive, self.0.history.last().unwrap_or(0))?;
        base.map_or(Ok(()), |base| self.open_checked(dir, base).map(drop))
    }

    /// The latest snapshot of this chain from which the blocks that the node has lead to `height`.
    fn base_for(&self, dir: &Path, archive: &HistoryArchive, height: Height) -> Result<Option<Height>> {
        let history = self.whole_history();
        for base in heights(dir)?.into_iter().rev().filter(|base| *base <= height) {
            let lacked = archive.first_lacked(base + 1)?;
            if lacked <= height && history.first().is_none_or(|first| first > lacked) {
                return Ok(None);
            }
            let ours = match history.header(base + 1)? {
                Some(child) => Some(child.parent),
                None => history.header(base)?.map(|header| header.hash()),
            };
            let header = header_of(dir, base).or_else(|| mend(dir, base).then(|| header_of(dir, base))?);
            if header.is_some_and(|header| Some(header.hash()) == ours) {
                return Ok(Some(base));
            }
        }
        Ok(None)
    }

    fn open_checked(&self, dir: &Path, height: Height) -> Result<Option<Snapshot>> {
        unless_damaged(dir, height, |folder| {
            let snapshot = Snapshot::open(folder, self.runtimes())?;
            snapshot.check(&|_| {}).map(|()| snapshot)
        })
    }

    /// Adds the snapshot that `finish` makes of a checked copy of `source`. A failure leaves nothing.
    fn add(&self, dir: &Path, source: &Store, finish: impl FnOnce(Writer) -> Result<()>) -> Result<()> {
        let unfinished = dir.join(UNFINISHED);
        let clear = || if unfinished.exists() { fs::remove_dir_all(&unfinished) } else { Ok(()) };
        clear()?;
        // A full disk would stop the node. It keeps no state meanwhile, since that would keep old files.
        self.current().and_then(|it| check_room(dir, source.disk_bytes(), (&it.state, &it.store)))?;
        let added = Writer::checked_copy(&unfinished, source).and_then(finish).and_then(|()| {
            let header = crate::Disks::peek(&unfinished)?.1;
            parity::add(&unfinished)?;
            if make_room_for(dir, &header)? {
                Writer::replace(&folder(dir, header.height), &unfinished)?;
            }
            tracing::info!(height = header.height, "archived a snapshot");
            Ok(OsDisk::new(dir).sync()?)
        });
        clear()?;
        added
    }

    /// Adds a snapshot of the node's own state.
    fn copy_present(&self, dir: &Path, store: &Store) -> Result<()> {
        self.add(dir, store, |copy| {
            let ((tree, header), history) = (committed_state(copy.store())?, self.whole_history());
            let state = history.open_state(self.runtimes(), tree, header)?;
            let sealed = history.sealed_from(state.height())?;
            copy.finish_copy(&state, sealed, |_| &history, &self.epochs())
        })
    }

    /// Adds a snapshot at `height`, by running the blocks after `base`.
    fn replay_from(&self, dir: &Path, base: &Snapshot, height: Height) -> Result<()> {
        let (history, start) = (self.whole_history(), base.state().height());
        tracing::warn!(height, start, "making the state before the migration from an earlier snapshot");
        self.add(dir, base.store(), |copy| {
            let (store, mut state) = (copy.store(), base.state_in(copy.store(), self.genesis())?);
            for height in start + 1..=height {
                let lacked = || Error::Retry(format!("the archive lacks block {height}"));
                state =
                    crate::data::run_on(&state, store, &history.block(height)?.ok_or_else(lacked)?)?.state;
                store.commit_unsynced(state.tree(), &encode(state.header()))?;
                if height.is_multiple_of(CHECKPOINT_BLOCKS) {
                    store.checkpoint()?;
                }
            }
            store.checkpoint()?;
            let source = |height| if height <= start { base.history() } else { &history };
            copy.finish_copy(&state, history.sealed_from(height)?, source, &self.epochs())
        })
    }
}

/// The last height before the state's latest migration.
fn before_migration(state: &State) -> Option<Height> {
    state.system().migration.as_ref().map(|it| it.enacted_at - 1)
}

/// Says whether the snapshot had a sector that could be mended.
fn mend(dir: &Path, height: Height) -> bool {
    let has_mended = parity::mend(&folder(dir, height));
    if has_mended {
        tracing::error!(
            height,
            "a snapshot of the archive had bad sectors, which are mended; check the disk"
        );
    }
    has_mended
}

/// Mends a damaged snapshot, or else sets it aside. If an audit needs it, it is owed again.
fn unless_damaged(
    dir: &Path,
    height: Height,
    open: impl Fn(&Path) -> Result<Snapshot>,
) -> Result<Option<Snapshot>> {
    let folder = folder(dir, height);
    let mut opened = open(&folder);
    if opened.is_err() && mend(dir, height) {
        opened = open(&folder);
    }
    match opened {
        Err(Error::Damaged(reason)) => {
            tracing::error!(height, "a snapshot of the archive is damaged, and is set aside: {reason}");
            owed::reopen(dir, height).and_then(|()| set_aside(dir, height, "damaged")).map(|()| None)
        }
        opened => opened.map(Some),
    }
}
