//! Runs of blocks that the history could not continue: peers had pruned the next block, or a late one was damaged.
//!
//! Their files are renamed to `earlier-RUN-NAME`, and are only read and pruned from then on. They may have any
//! damage, and may overlap each other and the present run.

use super::{
    Kind,
    log::{Cache, remove_if_present},
    segment::MAX_RECORDS,
};
use crate::{Error, Result};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_state::Disk;
use stepwise_types::Height;

/// The files that have been set aside.
pub struct Earlier {
    disk: Arc<dyn Disk>,
    /// The size of each, in the order in which they are pruned.
    files: Mutex<BTreeMap<File, u64>>,
    cache: Mutex<Cache>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct File {
    first: Height,
    run: u32,
    kind: Kind,
}

impl File {
    fn name(self) -> String {
        format!("earlier-{}-{}", self.run, self.kind.file_name(self.first))
    }

    fn parse(name: &str) -> Option<Self> {
        let (run, rest) = name.strip_prefix("earlier-")?.split_once('-')?;
        Self::of_present(rest, run.parse().ok()?).filter(|file| file.name() == name)
    }

    /// What a file of the present run becomes in `run`.
    fn of_present(name: &str, run: u32) -> Option<Self> {
        Kind::ALL.into_iter().find_map(|kind| Some(Self { first: kind.first_of(name)?, run, kind }))
    }
}

/// Exists while files are renamed, with the number of their run in its name.
const MOVING: &str = "moving-to-earlier-";

impl Earlier {
    /// Lists the files.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let earlier = Self { disk, files: Mutex::default(), cache: Mutex::default() };
        earlier.list().map(|()| earlier)
    }

    /// Lists them again.
    pub fn list(&self) -> Result<()> {
        let files = self.disk.list()?.into_iter().filter_map(|name| File::parse(&name));
        let sized = files.map(|file| Ok((file, self.disk.open_read_only(&file.name())?.size()?)));
        *self.files.lock() = sized.collect::<Result<_>>()?;
        *self.cache.lock() = Cache::default();
        Ok(())
    }

    /// Decides, durably, that the present run's files become an earlier run. [`Earlier::finish_move`] does it.
    pub fn begin_move(disk: &dyn Disk) -> Result<()> {
        Self::finish_move(disk)?;
        let last = disk.list()?.iter().filter_map(|name| File::parse(name)).map(|file| file.run).max();
        disk.create(&format!("{MOVING}{}", last.unwrap_or(0).saturating_add(1)))?;
        Ok(disk.sync()?)
    }

    /// Renames the files, if that has been decided.
    pub fn finish_move(disk: &dyn Disk) -> Result<()> {
        let names = disk.list()?;
        let moving = |name: &String| Some((name.clone(), name.strip_prefix(MOVING)?.parse().ok()?));
        let Some((marker, run)) = names.iter().find_map(moving) else { return Ok(()) };
        for name in &names {
            File::of_present(name, run).map_or(Ok(()), |file| disk.rename(name, &file.name()))?;
        }
        remove_if_present(disk, super::UNSYNCED)?;
        disk.sync()?;
        disk.remove(&marker)?;
        Ok(disk.sync()?)
    }

    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        self.files.lock().values().sum()
    }

    /// The size of those that hold headers.
    pub fn header_bytes(&self) -> u64 {
        self.files.lock().iter().filter(|(file, _)| file.kind == Kind::Headers).map(|(_, bytes)| bytes).sum()
    }

    /// The highest height that has a header, as far as the last file of headers can be read.
    pub fn last(&self) -> Option<Height> {
        let last = self.files.lock().keys().rfind(|file| file.kind == Kind::Headers).copied()?;
        self.cache.lock().segment(&*self.disk, last.name(), last.first).ok()?.next().checked_sub(1)
    }

    /// The lowest height above `height` that a file of bodies may hold.
    pub fn next_bodies(&self, height: Height) -> Option<Height> {
        let goes_on = |file: File| match self.cache.lock().segment(&*self.disk, file.name(), file.first) {
            Ok(segment) => segment.next() > height + 1,
            Err(error) => !matches!(error, Error::Damaged(_)),
        };
        if self.holders(Kind::Bodies, height + 1).into_iter().any(goes_on) {
            return Some(height + 1);
        }
        let files = self.files.lock();
        files.keys().find(|file| file.kind == Kind::Bodies && file.first > height).map(|file| file.first)
    }

    /// The file of each run that may hold `height`, with the latest run last.
    fn holders(&self, kind: Kind, height: Height) -> Vec<File> {
        let lowest = File { first: height.saturating_sub(MAX_RECORDS as u64), run: 0, kind: Kind::Bodies };
        let (files, mut runs) = (self.files.lock(), BTreeSet::new());
        let near = files.range(lowest..=File { first: height, run: u32::MAX, kind }).map(|(file, _)| *file);
        let mut holders =
            Vec::from_iter(near.rev().filter(|file| file.kind == kind && runs.insert(file.run)));
        drop(files);
        holders.sort_by_key(|file| file.run);
        holders
    }

    /// The payload at `height` in the latest run that has one which passes its checksum.
    pub fn read(&self, kind: Kind, height: Height) -> Result<Option<Vec<u8>>> {
        for file in self.holders(kind, height).into_iter().rev() {
            let segment = self.cache.lock().segment(&*self.disk, file.name(), file.first);
            match segment.and_then(|segment| segment.read_intact(height)) {
                Ok(None) | Err(Error::Damaged(_)) => {}
                read => return read,
            }
        }
        Ok(None)
    }

    /// Removes the oldest file, and says whether there was one. Headers go last, and only if `with_headers`.
    pub fn prune_oldest(&self, with_headers: bool) -> Result<bool> {
        let mut files = self.files.lock();
        let oldest = files.keys().find(|file| file.kind != Kind::Headers);
        let Some(&oldest) = oldest.or(files.keys().next().filter(|_| with_headers)) else { return Ok(false) };
        files.remove(&oldest);
        drop(files);
        self.cache.lock().forget(&oldest.name());
        remove_if_present(&*self.disk, &oldest.name()).map(|()| true)
    }
}
