//! Finds what the index's files have lost, and keeps the runs from claiming it.
//!
//! The store takes damage in a journal for its torn end, and drops the rest of that journal from each keyspace that was not
//! flushed. So every write leaves a numbered *mark* in every keyspace, and only what came before the first lost mark is believed.

use crate::{
    Error, Index, Result,
    runs::{RUNS, Run},
    store::{RunId, missing},
};
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Keyspace, OwnedWriteBatch, PersistMode};
use std::{
    collections::BTreeMap,
    error::Error as _,
    fs::{self, File},
    io::{self, ErrorKind},
    iter::successors,
    path::{Path, PathBuf},
};
use stepwise_types::{Hash, Height, encode};

/// No run has this number.
const MARKS: [u8; 4] = [u8::MAX; 4];

/// A write to a run.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub run: RunId,
    /// The run's base and last block, if the write changed them.
    pub heights: Option<(Height, Height)>,
}

impl Index {
    /// Opens or starts the index of a chain, in a folder of its own under `dir`. Files that cannot be opened are moved to a
    /// folder beside it: first the journals, which have only the latest writes, and if that does not help, all.
    pub fn open(dir: &Path, chain_id: &Hash) -> Result<Self> {
        let folder = &dir.join(format!("v1-{chain_id}"));
        let open = || Self::open_files(folder).and_then(|index| index.check().map(|()| index));
        for set_aside in [move_journals, |from: &Path, to: &Path| fs::rename(from, to)] {
            match open() {
                Err(Error::Store(error)) if is_damage(&error) => {
                    let aside = unused_name(folder)?;
                    tracing::error!(%error, ?aside, "the index of statements is damaged, and sets files aside");
                    set_aside(folder, &aside)?;
                }
                opened => return opened,
            }
        }
        open()
    }

    /// Commits `batch` with the next mark.
    pub(crate) fn write(&self, mut batch: OwnedWriteBatch, mark: &Mark) -> Result<()> {
        let key = mark_key(next_mark(&self.blocks)?);
        self.keyspaces().into_iter().for_each(|keyspace| batch.insert(keyspace, &key[..], encode(mark)));
        Ok(batch.commit()?)
    }

    fn keyspaces(&self) -> [&Keyspace; 4] {
        [&self.calls, &self.names, &self.series, &self.blocks]
    }

    /// Cuts each run down to the heights that are whole. After a loss all are closed, so a new one fills the gap.
    fn check(&self) -> Result<()> {
        let mut written = 0;
        for keyspace in self.keyspaces() {
            written = written.max(next_mark(keyspace)?);
        }
        let (mut whole, mut begun, mut proven) = (written, 0, BTreeMap::new());
        for keyspace in self.keyspaces() {
            let mut next = 0;
            proven.clear();
            for record in keyspace.prefix(MARKS) {
                let (key, value) = record.into_inner()?;
                let Mark { run, heights } = borsh::from_slice(&value)?;
                begun = begun.max(run.0 + 1);
                if next < whole && *key == *mark_key(next) {
                    proven.extend(heights.map(|heights| (run.0, heights)));
                    next += 1;
                }
            }
            whole = next;
        }

        let (claimed, mut runs) = (self.runs()?, Vec::new());
        for run in &claimed {
            let run = run.within(self.stamped(run)?);
            runs.push(if whole < written { run.within(proven.get(&run.id.0).copied()) } else { run });
        }
        if whole == written && runs == claimed {
            return self.adopt(written, runs);
        }
        tracing::error!("the index of statements has lost records, and reads their blocks again if it can");
        // Records of a run that the list has lost must not pass for those of a new one.
        runs.extend(
            (claimed.len() as u32..begun).map(|id| Run::seeded(RunId(id), 0, Vec::new()).within(None)),
        );
        runs.iter_mut().for_each(|run| run.is_closed = true);
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        batch.insert(&self.blocks, RUNS, encode(&runs));
        // Blank marks fill the hole, so that the next check finds only a new loss.
        let blank = encode(&Mark { run: RunId(begun.saturating_sub(1)), heights: None });
        for keyspace in self.keyspaces() {
            (whole..=written).for_each(|number| batch.insert(keyspace, mark_key(number), &blank[..]));
        }
        batch.commit()?;
        self.adopt(written, runs)
    }

    /// Gives marks to the runs of an index that has `written` none.
    fn adopt(&self, written: u64, runs: Vec<Run>) -> Result<()> {
        runs.into_iter().filter(|_| written == 0).try_for_each(|run| self.commit(self.database.batch(), run))
    }

    /// The heights around a run's seed that all have their stamps. Release 0.7.0 wrote no marks, so only this shows its losses.
    fn stamped(&self, run: &Run) -> Result<Option<(Height, Height)>> {
        let mut stretch = None;
        for record in self.blocks.range(run.id.block(0)..=run.id.block(Height::MAX)) {
            let height = ending_number(&record.key()?)?;
            stretch = match stretch {
                Some((first, last)) if last + 1 == height => Some((first, height)),
                _ if height <= run.seed => Some((height, height)),
                _ => break,
            };
        }
        Ok(stretch.filter(|(_, last)| *last >= run.seed))
    }
}

fn mark_key(number: u64) -> Vec<u8> {
    [&MARKS[..], &number.to_be_bytes()].concat()
}

fn ending_number(key: &[u8]) -> Result<u64> {
    Ok(u64::from_be_bytes(*key.last_chunk().ok_or_else(missing)?))
}

fn next_mark(keyspace: &Keyspace) -> Result<u64> {
    keyspace.prefix(MARKS).next_back().map_or(Ok(0), |last| Ok(ending_number(&last.key()?)? + 1))
}

/// Whether the files are at fault. A full disk, a lack of rights or another process's lock may pass.
fn is_damage(error: &fjall::Error) -> bool {
    match successors(error.source(), |it| (*it).source()).find_map(|it| it.downcast_ref::<io::Error>()) {
        Some(io) => {
            io.raw_os_error().is_none() || matches!(io.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound)
        }
        None => !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    }
}

fn unused_name(folder: &Path) -> io::Result<PathBuf> {
    let mut names = (1..u32::MAX).map(|number| folder.with_extension(format!("damaged-{number}")));
    names.find(|name| !name.exists()).ok_or_else(|| ErrorKind::AlreadyExists.into())
}

/// Leaves empty ones in their place.
fn move_journals(folder: &Path, aside: &Path) -> io::Result<()> {
    fs::create_dir(aside)?;
    for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
        if entry.path().extension().is_some_and(|it| it == "jnl") {
            fs::rename(entry.path(), aside.join(entry.file_name()))?;
            File::create(entry.path())?;
        }
    }
    File::open(folder)?.sync_all()
}
