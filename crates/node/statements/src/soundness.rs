//! Finds what the index's files have lost, and keeps the runs from claiming it.
//!
//! The store takes damage in a journal for its torn end, and drops the rest of that journal from each keyspace that was not
//! flushed. So every write leaves a numbered *mark* in every keyspace, and only what came before the first lost mark is believed.
//! Now and then all keyspaces are flushed. That is a *floor*, below which no journal matters and no mark is read.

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
    thread,
    time::Duration,
};
use stepwise_types::{Hash, Height, api::Cause, encode};

/// No run has this number.
const MARKS: [u8; 4] = [u8::MAX; 4];

const RETIRED: &str = "retired";

const FLOOR: &[u8] = b"floor";

/// The marks from one floor to the next.
const FLOOR_MARKS: u64 = 8192;

/// How often, and how many times, a write looks whether the keyspaces are flushed. It does without a floor if they are not.
const FLUSH_PAUSE: Duration = Duration::from_millis(10);
const FLUSH_LOOKS: usize = 1000;

/// What the index was when all its writes were in tables.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Floor {
    next_mark: u64,
    runs: Vec<Run>,
}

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
        let folder = &folder_of(dir, chain_id);
        let index = Self::open_or_replace(folder)?;
        let retired = numbered(folder, RETIRED)
            .take_while(|it| it.exists())
            .filter_map(|it| Self::open_checked(&it).ok());
        Ok(Self { retired: retired.collect(), ..index })
    }

    /// The same after the files have failed. It reads every record, and if one is damaged it starts a new index.
    pub fn reopen(dir: &Path, chain_id: &Hash) -> Result<Self> {
        let (index, folder) = (Self::open(dir, chain_id)?, &folder_of(dir, chain_id));
        let unread =
            index.keyspaces().into_iter().flat_map(Keyspace::iter).find_map(|record| record.key().err());
        let Some(error) = unread.filter(is_damage) else { return Ok(index) };
        drop(index);
        let aside = unused_name(folder, RETIRED)?;
        tracing::error!(%error, ?aside, "the index of statements is damaged, and is made again");
        fs::rename(folder, aside)?;
        Self::open(dir, chain_id)
    }

    /// Puts a question to it, and if it lacks the blocks, to the damaged indexes that it has replaced.
    pub fn or_retired<T>(&self, mut question: impl FnMut(&Self) -> Result<T>) -> Result<T> {
        question(self).or_else(|error| match &error {
            Error::Refused(problem) if problem.is(Cause::Pruned) || problem.is(Cause::NotYet) => {
                self.retired.iter().find_map(|index| question(index).ok()).ok_or(error)
            }
            _ => Err(error),
        })
    }

    fn open_checked(folder: &Path) -> Result<Self> {
        check_lists(folder)?;
        Self::open_files(folder).and_then(|index| index.check().map(|()| index))
    }

    fn open_or_replace(folder: &Path) -> Result<Self> {
        let open = || Self::open_checked(folder);
        for set_aside in [move_journals, |from: &Path, to: &Path| fs::rename(from, to)] {
            match open() {
                Err(Error::Store(error)) if is_damage(&error) => {
                    let aside = unused_name(folder, "damaged")?;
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
        let next_mark = next_mark(&self.blocks)?;
        if next_mark % FLOOR_MARKS == FLOOR_MARKS - 1 && self.flush()? {
            batch.insert(&self.blocks, FLOOR, encode(&Floor { next_mark, runs: self.runs()? }));
        }
        let key = mark_key(next_mark);
        self.keyspaces().into_iter().for_each(|keyspace| batch.insert(keyspace, &key[..], encode(mark)));
        Ok(batch.commit()?)
    }

    /// Says whether every write is now in a table. The store's own wait would never end on a full disk.
    fn flush(&self) -> Result<bool> {
        self.keyspaces().into_iter().try_for_each(|keyspace| keyspace.rotate_memtable().map(drop))?;
        Ok((0..FLUSH_LOOKS).any(|_| {
            thread::sleep(FLUSH_PAUSE);
            self.keyspaces().iter().all(|keyspace| keyspace.sealed_memtable_count() == 0)
        }))
    }

    /// The last floor, if every keyspace reaches it.
    fn floor(&self) -> Result<Floor> {
        let Some(stored) = self.blocks.get(FLOOR)? else { return Ok(Floor::default()) };
        let floor: Floor = borsh::from_slice(&stored)?;
        for keyspace in self.keyspaces() {
            if !keyspace.contains_key(mark_key(floor.next_mark.saturating_sub(1)))? {
                return Ok(Floor::default());
            }
        }
        Ok(floor)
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
        let floor = self.floor()?;
        let flushed = BTreeMap::from_iter(floor.runs.iter().map(|run| (run.id.0, (run.base, run.last))));
        let (mut whole, mut begun, mut proven) = (written, floor.runs.len() as u32, BTreeMap::new());
        for keyspace in self.keyspaces() {
            let mut next = floor.next_mark;
            proven.clone_from(&flushed);
            for record in keyspace.range(mark_key(next)..=mark_key(u64::MAX)) {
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
            let run = run.within(self.stamped(run, flushed.get(&run.id.0).copied())?);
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

    /// Gives marks to the runs of an index that has `written` none. Nothing shows what those had lost before, so a new run
    /// reads every block that is left again, and they answer only for the rest.
    fn adopt(&self, written: u64, runs: Vec<Run>) -> Result<()> {
        for run in runs.iter().filter(|_| written == 0) {
            self.commit(self.database.batch(), run.clone())?;
        }
        for (number, run) in (0..).zip(runs) {
            // Only this gives a run heights in the mark with its own number.
            let mark =
                self.blocks.get(mark_key(number))?.map(|it| borsh::from_slice::<Mark>(&it)).transpose()?;
            let Some(Mark { heights: Some((base, last)), .. }) = mark.filter(|it| it.run == run.id) else {
                break;
            };
            if base < last && !self.blocks.contains_key(run.id.flaw())? {
                let mut batch = self.database.batch();
                batch.insert(&self.blocks, run.id.flaw(), []);
                self.commit(batch, Run { is_closed: true, ..run })?;
            }
        }
        Ok(())
    }

    /// The heights around a run's seed that all have their stamps. Release 0.7.0 wrote no marks, so only this shows its losses.
    /// The heights that were `flushed` are not read again.
    fn stamped(&self, run: &Run, flushed: Option<(Height, Height)>) -> Result<Option<(Height, Height)>> {
        let stamps = |from, until| {
            let records = self.blocks.range(run.id.block(from)..run.id.block(until));
            records.map(|record| ending_number(&record.key()?).map(|height| (height, height)))
        };
        let flushed = flushed.filter(|(base, last)| base <= last);
        let (below, above) = flushed.map_or((0, 0), |(base, last)| (base, last + 1));
        let mut stretch = None;
        for piece in stamps(0, below).chain(flushed.map(Ok)).chain(stamps(above, Height::MAX)) {
            let (from, to) = piece?;
            stretch = match stretch {
                Some((first, last)) if last + 1 == from => Some((first, to)),
                _ if from <= run.seed => Some((from, to)),
                _ => break,
            };
        }
        Ok(stretch.filter(|(_, last)| *last >= run.seed))
    }
}

/// The store writes a checksum for each keyspace's list of tables, but never compares it, and aborts at some damage.
fn check_lists(folder: &Path) -> io::Result<()> {
    for keyspace in fs::read_dir(folder.join("keyspaces")).into_iter().flatten() {
        let keyspace = keyspace?.path();
        let Ok(current) = fs::read(keyspace.join("current")) else { continue };
        let (number, checksum, _kind): (u64, u128, u8) = borsh::from_slice(&current)?;
        let list = keyspace.join(format!("v{number}"));
        if xxhash_rust::xxh3::xxh3_128(&fs::read(&list)?) != checksum {
            return Err(io::Error::other(format!("{} fails its checksum", list.display())));
        }
    }
    Ok(())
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
            io.raw_os_error().is_none()
                || matches!(
                    io.kind(),
                    ErrorKind::AlreadyExists | ErrorKind::NotFound | ErrorKind::InvalidInput
                )
        }
        None => !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    }
}

fn folder_of(dir: &Path, chain_id: &Hash) -> PathBuf {
    dir.join(format!("v1-{chain_id}"))
}

fn numbered(folder: &Path, kind: &str) -> impl Iterator<Item = PathBuf> {
    (1..u32::MAX).map(move |number| folder.with_extension(format!("{kind}-{number}")))
}

fn unused_name(folder: &Path, kind: &str) -> io::Result<PathBuf> {
    numbered(folder, kind).find(|name| !name.exists()).ok_or_else(|| ErrorKind::AlreadyExists.into())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_reads_no_mark_below_the_floor_and_finds_a_loss_above_it() {
        let (dir, id, last) = (tempfile::tempdir().unwrap(), RunId(0), FLOOR_MARKS + 9);
        let open = || Index::open(dir.path(), &Hash::default()).unwrap();
        let index = open();
        for height in 0..=last {
            let mut batch = index.database.batch();
            batch.insert(&index.blocks, id.block(height), []);
            batch.insert(
                &index.blocks,
                RUNS,
                encode(&vec![Run { last: height, ..Run::seeded(id, 0, Vec::new()) }]),
            );
            index.write(batch, &Mark { run: id, heights: Some((0, height)) }).unwrap();
        }
        assert!(index.keyspaces().iter().all(|keyspace| keyspace.table_count() > 0));
        index.names.insert(mark_key(7), "a start that read this would fail").unwrap();
        drop(index);
        let index = open();
        assert_eq!(index.runs().unwrap()[0].last, last);
        index.names.remove(mark_key(last - 3)).unwrap();
        drop(index);
        let run = open().runs().unwrap().remove(0);
        assert_eq!((run.base, run.last, run.is_closed), (0, last - 4, true));
    }

    #[test]
    fn a_mark_and_the_name_of_a_retired_index_are_pinned() {
        assert_eq!(mark_key(2), b"\xff\xff\xff\xff\0\0\0\0\0\0\0\x02");
        assert_eq!(encode(&Mark { run: RunId(3), heights: Some((4, 5)) }), encode(&(3u32, 1u8, [4u64, 5])));
        assert_eq!(numbered(Path::new("v1-ab"), RETIRED).next(), Some("v1-ab.retired-1".into()));
    }
}
