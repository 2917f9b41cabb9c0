//! Blocks that only the seals of former validators support, who could have sealed others afterwards.
//!
//! They may be the last copy, so they are kept, in files that no reader lists. They join the archive once their hashes
//! lead to a header that the node trusts.

use super::{
    HistoryArchive, Run,
    file::{Entry, File, Index, Span},
};
use crate::{Data, Error, Result};
use stepwise_types::{Hash, Height};

/// A file of such blocks. Its name has its last hash, so that a forgery takes no true file's place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Unproven {
    pub last: Height,
    pub first: Height,
    pub last_hash: Hash,
}

impl Unproven {
    fn name(self) -> String {
        format!("{:020}-{:020}-{}.unproven", self.first, self.last, self.last_hash)
    }

    fn parse(name: &str) -> Option<Self> {
        let (heights, hash) = name.strip_suffix(".unproven")?.rsplit_once('-')?;
        let Span { first, last } = Span::parse(&format!("{heights}.blocks"))?;
        Some(Self { first, last, last_hash: hash.parse().ok()? })
    }
}

impl Data {
    /// The files of unproven blocks that the archive still lacks, the highest first.
    pub(crate) fn unproven_files(&self) -> Result<Vec<Unproven>> {
        let Some(archive) = self.history_archive() else { return Ok(Vec::new()) };
        let mut files = Vec::from_iter(archive.names("")?.iter().filter_map(|name| Unproven::parse(name)));
        files.retain(|file| archive.first_lacked(file.first).is_ok_and(|lacked| lacked <= file.last));
        files.sort_unstable_by(|a, b| b.cmp(a));
        Ok(files)
    }

    /// Archives as many of these blocks as the node can prove, and keeps the others apart. It gives the last height.
    pub(crate) fn archive_unproven(&self, mut run: Run) -> Result<Option<Height>> {
        let Some((archive, Span { first, last })) = self.history_archive().zip(run.end_by(Height::MAX))
        else {
            return Ok(None);
        };
        let proven = self.last_proven(archive, &run.entries)?;
        if proven != Some(last) {
            let Run { entries, packed, .. } = run.clone();
            let name = Unproven { first, last, last_hash: entries[entries.len() - 1].header.hash() }.name();
            let (chain_id, chain_file) = (self.genesis().chain_id(), Hash::default());
            let index = Index { chain_id, chain_file, archive_first: first, before: Vec::new(), entries };
            archive.create(&name, index.file(&packed.concat()))?;
            tracing::warn!(
                first,
                last,
                "only former validators' seals support these blocks, so they are kept apart"
            );
        }
        if proven.and_then(|proven| run.end_by(proven)).is_some() {
            self.archive_run(run)?;
        }
        Ok(Some(last))
    }

    /// Archives what the node can now prove of a file, or all of it if peers' headers show that it `is_proven`. It says
    /// whether that was all.
    pub(crate) fn release(&self, unproven: Unproven, is_proven: bool) -> Result<bool> {
        let Some(archive) = self.history_archive() else { return Ok(true) };
        let Unproven { first, last, last_hash } = unproven;
        let file = File::open_named(archive.objects(), &unproven.name(), Span { first, last })?;
        let proven = match is_proven && file.hash_at(last) == last_hash {
            true => Some(last),
            false => self.last_proven(archive, &file.index.entries)?,
        };
        let sealed = proven.and_then(|proven| (first..=proven).rfind(|it| file.entry(*it).seal.is_some()));
        let lacked = archive.first_lacked(first)?;
        if let Some(sealed) = sealed.filter(|sealed| lacked <= *sealed) {
            file.check_seals(archive.objects(), &self.epochs(), first)?;
            self.archive_run(Run::copy(archive.objects(), &file, sealed)?)?;
        }
        Ok(proven == Some(last))
    }

    /// The height of the last of these linked blocks whose hash the node knows from elsewhere.
    fn last_proven(&self, archive: &HistoryArchive, entries: &[Entry]) -> Result<Option<Height>> {
        for Entry { header, .. } in entries.iter().rev() {
            if self.trusted_hash(archive, header.height)? == Some(header.hash()) {
                return Ok(Some(header.height));
            }
        }
        Ok(None)
    }

    /// The hash of a block, if a handover, the node's own headers, its state or a later file names it.
    fn trusted_hash(&self, archive: &HistoryArchive, height: Height) -> Result<Option<Hash>> {
        let (epochs, history) = (self.epochs(), self.history());
        let named = epochs.handovers().map(|it| it.last()).find(|last| last.height == height).cloned();
        let known = named.or(history.own_header(height)?).map(|header| header.hash());
        let known = known.or(history.own_header(height + 1)?.map(|child| child.parent));
        if let Some(hash) = known.or(self.state().map_or(Ok(None), |state| state.link(height))?) {
            return Ok(Some(hash));
        }
        let [below, above] = archive.around(height + 1)?;
        let Some(later) = below.filter(|span| span.last > height).or(above) else { return Ok(None) };
        match archive
            .open(later)
            .and_then(|file| file.check_last_seal(archive.objects(), &epochs).map(|()| file))
        {
            Ok(file) => Ok(file.headers().find(|it| it.height == height + 1).map(|child| child.parent)),
            // One damaged file must not cost the blocks before it.
            Err(Error::Damaged(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
