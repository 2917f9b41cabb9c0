//! Bringing many nodes to hand at once.
//!
//! A block's records are all over memory and the disk. Asked for together, their waits overlap, and the
//! pages are checked sixteen at a time.

use std::ops::Range as Span;

use super::{
    Trie,
    branch::Branch,
    link::{Heat, Link, Place, Stored},
};
use crate::{
    Result,
    format::Range,
    store::{cache::prefetch, files::check_hashes},
};

/// The processor loads this many pages ahead of the one that is being copied.
const AHEAD: usize = 4;

/// Some pages, in the order in which they were asked for.
#[derive(Default)]
pub struct Fetched {
    records: Vec<u8>,
    /// The pages that are not simply their records.
    others: Vec<u8>,
    pages: Vec<Page>,
}

#[derive(Clone, Default)]
struct Page {
    source: Source,
    /// Absent if it was still in a fork's memory.
    record: Option<Span<usize>>,
    other: Option<Span<usize>>,
}

/// Where a page came from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Source {
    /// A fork's memory, or the cache.
    Memory,
    /// The cache, which is about to drop it.
    Fading,
    /// A file.
    Read,
    /// Nowhere yet. The device has started reading it.
    #[default]
    OnDevice,
}

impl Fetched {
    /// A page, unless it needs a wait for the device.
    pub fn page(&self, at: usize) -> Option<&[u8]> {
        let Page { source, other, .. } = &self.pages[at];
        let page = other.clone().map_or(self.record(at), |span| Some(&self.others[span]));
        page.filter(|_| *source != Source::OnDevice)
    }

    /// The record of a page that was on disk when it was fetched. A commit may have written others since.
    pub fn record(&self, at: usize) -> Option<&[u8]> {
        self.pages[at].record.clone().map(|span| &self.records[span])
    }

    /// Has the cache hold a page for a while, given its link.
    pub fn keep(&self, at: usize, link: &Link) {
        if matches!(self.pages[at].source, Source::Read | Source::Fading)
            && let Some((stored, record)) = link.borrow_stored().zip(self.record(at))
            && let Some(ring) = stored.ring(&link.summary)
        {
            ring.lock().insert(stored.address.location, record);
        }
    }

    /// The memory that it holds.
    pub fn capacity(&self) -> usize {
        self.records.capacity() + self.others.capacity()
    }

    /// Reads and checks some pages. Unless it `waits`, it leaves out those that need the device.
    pub fn fetch(&mut self, trie: Trie, links: &[&Link], waits: bool) -> Result<()> {
        let Self { records, others, pages } = self;
        records.clear();
        others.clear();
        pages.clear();
        pages.resize(links.len(), Page::default());
        let stored = Vec::from_iter(links.iter().map(|link| link.borrow_stored()));
        let on_disk =
            || (0..links.len()).filter_map(|at| Some((at, &links[at].summary, stored[at].as_deref()?)));
        let mut held = Vec::with_capacity(links.len());
        held.extend(
            on_disk().filter_map(|(at, summary, it)| Some((it.ring(summary)?, it.address.location, at))),
        );
        for run in held.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let ring = run[0].0.lock();
            run.iter().for_each(|(_, location, _)| ring.expect(*location));
            let found = Vec::from_iter(run.iter().map(|(_, location, _)| ring.get(*location)));
            let mut ahead = found.iter().flatten().map(|(record, _)| prefetch(*record));
            ahead.by_ref().take(AHEAD).for_each(drop);
            for (&(.., at), found) in run.iter().zip(&found) {
                let Some((record, is_fading)) = *found else { continue };
                ahead.next();
                let (start, source) =
                    (records.len(), if is_fading { Source::Fading } else { Source::Memory });
                records.extend_from_slice(record);
                pages[at] = Page { source, record: Some(start..records.len()), other: None };
            }
        }
        for (at, _, stored) in on_disk() {
            if pages[at].record.is_none() {
                let (location, start) = (stored.address.location, records.len());
                records.resize(start + location.size as usize, 0);
                let is_read = stored.files.read_at_once(location, &mut records[start..])?;
                let source = if is_read { Source::Read } else { Source::OnDevice };
                pages[at] = Page { source, record: Some(start..records.len()), other: None };
            }
        }
        for ((page, link), stored) in pages.iter_mut().zip(links).zip(&stored) {
            let (start, record) = (others.len(), &mut records[page.record.clone().unwrap_or_default()]);
            let Some(stored) = stored else {
                others.extend_from_slice(&link.leaf(trie)?);
                (page.source, page.other) = (Source::Memory, Some(start..others.len()));
                continue;
            };
            let location = stored.address.location;
            if page.source == Source::OnDevice && waits {
                stored.files.read_into(location, record)?;
                page.source = Source::Read;
            }
            if page.source == Source::Read {
                stored.files.check_base(location, &stored.patch, record)?;
            }
            if page.source != Source::OnDevice && !stored.patch.is_empty() {
                stored.files.patch_into(location, &stored.patch, record, others)?;
                page.other = Some(start..others.len());
            }
        }
        let read = on_disk().filter(|(at, ..)| self.pages[*at].source == Source::Read);
        check_hashes(trie, read.filter_map(|(at, ..)| Some((links[at], self.page(at)?))))
    }
}

impl Trie {
    /// The keys that one thread takes down the trie together. Their records fit its own cache.
    pub(super) fn group_keys(self) -> usize {
        match self.range {
            Range::Headers => 128,
            Range::Cells => 64,
            Range::Entries | Range::System => 32,
        }
    }

    /// Each branch, indexed, given with the key that will be looked for in it if there is only one. Unless it `waits`, it
    /// leaves out those that need the device. Those up to `taken_tier` leave the cache, to be edited without a copy.
    pub(super) fn open_branches(
        self,
        wanted: &[(&Link, Option<&[u8]>)],
        waits: bool,
        taken_tier: u32,
    ) -> Result<Vec<Option<Branch>>> {
        let stored = wanted.iter().enumerate().filter_map(|(at, (link, _))| match &link.place {
            Place::Stored(stored) if self.heat == Heat::Hot => Some((at, &link.summary, stored)),
            _ => None,
        });
        stored.clone().for_each(|(.., stored)| stored.files.cache().expect(stored.address));
        let (mut branches, mut on_device) = (vec![None; wanted.len()], Vec::new());
        for (at, summary, Stored { address, files, .. }) in stored {
            let is_taken = self.tier(summary.totals) <= taken_tier;
            let mut bytes = is_taken.then(|| files.cache().take(*address)).flatten();
            if bytes.is_none() && files.cache().lacks(*address) {
                bytes = files.branch_at_once(*address, &summary.hash)?;
                on_device.extend((bytes.is_none() && !waits).then_some(at));
            }
            branches[at] = bytes.map(|bytes| Branch::stored(bytes, true, *address, files.clone()));
        }
        for (at, ((link, _), branch)) in wanted.iter().zip(&mut branches).enumerate() {
            if branch.is_none() && on_device.binary_search(&at).is_err() {
                *branch = Some(link.branch(self.heat)?.indexed());
            }
        }
        for ((_, key), branch) in wanted.iter().zip(&branches) {
            let Some(index) = branch.as_ref().map(Branch::index) else { continue };
            prefetch(key.map_or(index.record, |key| &index.record[index.span(index.route(key))]));
        }
        Ok(branches)
    }
}
