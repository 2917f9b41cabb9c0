//! Checking an archive against nothing but the chain's id.

use super::{
    HistoryArchive,
    file::{self, File},
};
use crate::{Epochs, Error, Handover, Result};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeSet;
use stepwise_types::{Genesis, Hash, Header, Height};

/// The files that are checked at once.
const PARALLEL_FILES: usize = 64;

/// An unbroken run of final blocks that an archive holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CheckedArchive {
    /// Their chain.
    pub chain_id: Hash,
    /// The first height.
    pub first_height: Height,
    /// The last height. Nothing in an archive shows whether the chain went on.
    pub last_height: Height,
    /// That block's hash.
    pub last_hash: Hash,
    /// That block's timestamp, in Unix milliseconds.
    pub last_time_ms: u64,
    /// The files that hold them.
    pub files: usize,
    /// That block's header.
    #[serde(skip)]
    pub last: Header,
}

impl HistoryArchive {
    /// Checks every byte of the files with the blocks `from` one height `until` another, by default all that the archive
    /// has ever had. `progress` is told how many files are done, and of how many.
    pub fn check(
        &self,
        chain_id: Hash,
        (from, until): (Option<Height>, Option<Height>),
        progress: &dyn Fn(usize, usize),
    ) -> Result<CheckedArchive> {
        let mut spans = self.list("")?;
        self.note(spans.iter().copied());
        let last = self.last_file()?;
        let epochs = self.epochs(&last, chain_id)?;
        let lowest = spans.first().map_or(1, |span| span.first.min(last.index.archive_first));
        let wants_all = from.is_none();
        let from = from.unwrap_or(lowest.min(until.unwrap_or(lowest))).max(1);
        let until = until.unwrap_or(last.span.last).max(from);
        spans.retain(|span| span.last >= from && span.first <= until);
        let missing =
            spans.iter().fold(from, |next, it| if it.first <= next { next.max(it.last + 1) } else { next });
        if missing <= until {
            return Err(self.gap(missing));
        }

        let (mut furthest, mut chain_files) = (None::<File>, BTreeSet::new());
        for (round, some) in spans.chunks(PARALLEL_FILES).enumerate() {
            progress(round * PARALLEL_FILES, spans.len());
            let files = some.par_iter().map(|&span| {
                let file = File::open(self.objects(), span)?;
                file.check_seals(self.objects(), &epochs, span.first)?;
                (span.first..=span.last)
                    .try_for_each(|height| file.block(self.objects(), height).map(drop))?;
                Ok(file)
            });
            for file in files.collect::<Vec<Result<_>>>() {
                let file = file?;
                if wants_all && (1..from).contains(&file.index.archive_first) {
                    return Err(self.gap(file.index.archive_first));
                }
                if chain_files.insert(file.index.chain_file) {
                    self.chain(file.index.chain_file)?;
                }
                if let Some(earlier) = &furthest {
                    let shared = earlier.span.last.min(file.span.last);
                    if earlier.hash_at(shared) != file.hash_at(shared) {
                        let reason = format!("is of another history than {}", earlier.span.name());
                        return Err(file::refuse(self.objects(), &file.span.name(), reason));
                    }
                }
                furthest = furthest.into_iter().chain([file]).max_by_key(|file| file.span.last);
            }
        }
        let header = furthest.expect("some file holds `until`").entry(until).header.clone();
        Ok(CheckedArchive {
            chain_id,
            first_height: from,
            last_height: until,
            last_hash: header.hash(),
            last_time_ms: header.time_ms,
            files: spans.len(),
            last: header,
        })
    }

    /// Checks the blocks that follow `header`, if the archive has come that far.
    pub fn check_after(
        &self,
        chain_id: Hash,
        header: &Header,
        progress: &dyn Fn(usize, usize),
    ) -> Result<Option<CheckedArchive>> {
        self.note(self.list("")?);
        if self.around(Height::MAX)?[0].is_none() && self.is_begun_for(chain_id)? {
            return Ok(None);
        }
        let (last, height) = (self.last_file()?, header.height);
        if last.span.last <= height {
            return self.epochs(&last, chain_id).map(|_| None);
        }
        let checked = self.check(chain_id, (Some(height + 1), None), progress)?;
        // A genesis folder has another header than the chain that adopts it, and no branch.
        match self.file_at(height + 1)?.filter(|file| height > 0 && file.hash_at(height) != header.hash()) {
            Some(file) => {
                let reason = format!("is of another branch than block {height}, which it should follow");
                Err(file::refuse(self.objects(), &file.span.name(), reason))
            }
            None => Ok(Some(checked)),
        }
    }

    /// Checks that a node which knows these `handovers` would take the archive's last block.
    pub fn check_fits(&self, chain_id: Hash, handovers: &[Handover]) -> Result<()> {
        let last = self.last_file()?;
        let known = self.epochs(&last, chain_id)?.extended(handovers);
        if known.is_ok_and(|known| last.check_seals(self.objects(), &known, last.span.last).is_ok()) {
            return Ok(());
        }
        let reason = "is of another branch than the node's home, or ends in blocks that a recovery gave up";
        Err(file::refuse(self.objects(), &last.span.name(), reason))
    }

    /// Checks that the last file can be opened and ends in a final block. Every reader begins with that.
    pub fn check_end(&self) -> Result<()> {
        let last = self.last_file()?;
        last.check_last_seal(self.objects(), &self.epochs(&last, last.index.chain_id)?)
    }

    /// The validators of every height up to the end of `file`, from the chain's id, and the later terms that any chain
    /// file shows. One of those may have given up its blocks.
    fn epochs(&self, file: &File, chain_id: Hash) -> Result<Epochs> {
        let (handovers, genesis) = self.chain(file.index.chain_file)?;
        let refuse = |reason| file::refuse(self.objects(), &file.span.name(), reason);
        if genesis.chain_id() != chain_id {
            return Err(refuse(format!("is of chain {}, not {chain_id}", genesis.chain_id())));
        }
        let epochs = Epochs::new(&genesis).and_then(|first| first.extended(&handovers));
        let mut epochs = epochs.map_err(|error| refuse(format!("names false validators: {error}")))?;
        for hash in self.chain_files()? {
            match self.chain(hash) {
                Ok((handovers, _)) => epochs = later(epochs, &genesis, &handovers),
                Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(epochs)
    }
}

/// The terms that follow from `known` and another chain file's `handovers`. Where they part, the branch that has had
/// all of the other's losses and one more is the later.
fn later(known: Epochs, genesis: &Genesis, handovers: &[Handover]) -> Epochs {
    let known = known.extended(handovers).unwrap_or(known);
    let losses = |handovers: &mut dyn Iterator<Item = &Handover>| {
        let recoveries = handovers.filter_map(|it| Some(&it.recovery()?.recovery));
        Vec::from_iter(recoveries.filter(|it| it.may_lose_payments).cloned())
    };
    let (ours, theirs) = (losses(&mut known.handovers()), losses(&mut handovers.iter()));
    if theirs.len() > ours.len() && theirs.starts_with(&ours) {
        return Epochs::new(genesis).and_then(|first| first.extended(handovers)).unwrap_or(known);
    }
    known
}
