//! Bringing records into the kernel's cache before they are needed, and taking them out of it.

use std::sync::Arc;

use super::{
    Trie,
    link::{Heat, Link, Stored},
    walk::Walk,
};
use crate::{
    MAX_KEY_BYTES, Range, Result, Spans, Tree,
    store::{files::Files, record::Location, segment::RUN_BYTES},
};

/// Records with no more than this between them are read together.
const GAP_BYTES: u32 = 4 << 10;

/// A cloud disk reads about this much in a row in the time of one random read.
const RANDOM_READ_BYTES: u64 = 40 << 10;

/// Fewer random reads than this are not worth avoiding.
const FEW_READS: usize = 32;

/// The kernel starts on no more than this for one hint, unless it is set to read further ahead. Shorter runs are left alone.
const HINT_BYTES: u32 = 128 << 10;

type Records = Vec<(Location, Arc<Files>)>;

impl Tree {
    /// Says that `count` pages are about to be read among these keys, which have about so many `bytes`. If the device would be
    /// quicker to read all in order, it starts on that.
    pub fn expect_reads(&self, range: Range, (keys, bytes): (&Spans, u64), count: usize) -> Result<()> {
        if count < FEW_READS || bytes > count as u64 * RANDOM_READ_BYTES {
            return Ok(());
        }
        let pieces = self.trie(range).cut(self.top(range).as_slice(), keys, true)?;
        for (run, files) in self.trie(range).long_runs(&pieces)? {
            let (file, end) = (files.file(run)?, run.offset + run.size);
            for offset in (run.offset..end).step_by(HINT_BYTES as usize) {
                file.start_reading(offset.into(), HINT_BYTES.min(end - offset).into());
            }
        }
        Ok(())
    }

    /// Says that the pages of a range will not be read soon. Those that the device has yet to take stay in the cache.
    pub fn uncache(&self, range: Range) -> Result<()> {
        for (run, files) in self.trie(range).long_runs(self.top(range).as_slice())? {
            // The kernel frees only whole pieces, which may have begun earlier.
            let start = run.offset - run.offset % RUN_BYTES;
            files.file(run)?.uncache(start.into(), (run.offset + run.size - start).into());
        }
        Ok(())
    }

    /// Reads the records that have or would have the entries under each prefix, unless those take over `most_bytes`. The device gets
    /// a whole level of the trie at once. Gives how many reads had to wait for it.
    pub fn read_ahead(&self, prefixes: &[impl AsRef<[u8]>], most_bytes: u64) -> Result<u64> {
        let mut waited = 0;
        self.each_level_under(prefixes, most_bytes, |pages, branches| {
            waited += read_together([pages, branches].concat())?;
            Ok(())
        })?;
        Ok(waited)
    }

    /// The same, but it only has the device start on the pages, and does not wait for them.
    pub fn expect_under(&self, prefixes: &[impl AsRef<[u8]>], most_bytes: u64) -> Result<()> {
        self.each_level_under(prefixes, most_bytes, |pages, branches| {
            for (page, files) in pages {
                files.file(page)?.start_reading(page.offset.into(), page.size.into());
            }
            read_together(branches).map(drop)
        })
    }

    /// Goes down to the entries under each prefix, and first shows `read` each level's pages and uncached branches.
    fn each_level_under(
        &self,
        prefixes: &[impl AsRef<[u8]>],
        most_bytes: u64,
        mut read: impl FnMut(Records, Records) -> Result<()>,
    ) -> Result<()> {
        let (trie, top) = (self.trie(Range::Entries).hot(), self.top(Range::Entries));
        let prefixes = prefixes.iter().map(AsRef::as_ref).filter(|prefix| prefix.len() <= MAX_KEY_BYTES);
        let mut level = Vec::from_iter(prefixes.map(|prefix| (prefix, Vec::from_iter(top.clone()))));
        while !level.is_empty() {
            let (mut pages, mut branches) = (Vec::new(), Vec::new());
            for link in level.iter().flat_map(|(_, links)| links) {
                let is_needed = |it: &Stored| trie.is_leaf(link) || it.files.cache().lacks(it.address);
                if let Some(Stored { address, files, .. }) = link.stored().filter(is_needed) {
                    let records = if trie.is_leaf(link) { &mut pages } else { &mut branches };
                    records.extend(address.locations().map(|location| (location, files.clone())));
                }
            }
            read(pages, branches)?;
            for (prefix, links) in &mut level {
                *links = trie.children_under(links, prefix)?;
                let inside = links.iter().filter(|link| link.summary.prefix.lowest().starts_with(prefix));
                if inside.map(|link| link.summary.totals.bytes).sum::<u64>() > most_bytes {
                    links.clear();
                }
            }
            level.retain(|(_, links)| !links.is_empty());
        }
        Ok(())
    }
}

impl Trie {
    /// Where many of the pages under `links` lie close together on disk. It reads branches and no page.
    fn long_runs(self, links: &[Link]) -> Result<Vec<(Location, Arc<Files>)>> {
        let leaves = Walk::over(self, links).leaves()?;
        let mut pages = Vec::from_iter(leaves.iter().filter_map(Link::borrow_stored));
        pages.sort_by_key(|page| page.address.location.id());
        let runs = pages.chunk_by(|a, b| {
            a.address.location.is_shortly_before(b.address.location, RANDOM_READ_BYTES as u32)
        });
        let runs = runs.map(|run| {
            (run[0].address.location.through(run[run.len() - 1].address.location), run[0].files.clone())
        });
        Ok(runs.filter(|(run, _)| run.size >= HINT_BYTES).collect())
    }

    /// The children of the branches among `links` that may have keys which start with `prefix`.
    fn children_under(self, links: &[Link], prefix: &[u8]) -> Result<Vec<Link>> {
        let (mut highest, mut children) = (prefix.to_vec(), Vec::new());
        highest.resize(MAX_KEY_BYTES, u8::MAX);
        for link in links.iter().filter(|link| !self.is_leaf(link)) {
            let branch = link.branch(Heat::Hot)?;
            let due = branch.children().take_while(|child| !child.encoded.is_above(&highest));
            let due = due.filter(|child| child.encoded.covers(prefix) || child.encoded.is_above(prefix));
            children.extend(due.map(|child| child.link()));
        }
        Ok(children)
    }
}

/// Gives how many reads waited for the device. Neighbours make one read.
fn read_together(mut records: Records) -> Result<u64> {
    records.sort_by_key(|(location, _)| (location.segment, location.offset));
    records.dedup_by_key(|(location, _)| *location);
    let (mut absent, mut buffer) = (Vec::new(), Vec::new());
    for run in records.chunk_by(|a, b| a.0.is_shortly_before(b.0, GAP_BYTES)) {
        let (span, files) = (run[0].0.through(run[run.len() - 1].0), &run[0].1);
        buffer.resize(buffer.len().max(span.size as usize), 0);
        files.file(span)?.start_reading(span.offset.into(), span.size.into());
        if !files.read_at_once(span, &mut buffer[..span.size as usize])? {
            absent.push((span, files));
        }
    }
    // What the kernel has seen read twice outlasts the files that a sweep reads and writes once.
    for (span, files) in absent.iter().chain(&absent) {
        files.read_into(*span, &mut buffer[..span.size as usize])?;
    }
    Ok(absent.len() as u64)
}
