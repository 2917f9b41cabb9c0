//! Which files to keep in the page cache, when not all fit or the device takes long over them.
//!
//! Every payment goes through branches to a page of headers, and few go on to entries. The manifest does not say
//! which range a segment's pages belong to, so after a start a sample of the trie has to.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use super::{
    Store,
    record::Location,
    segment::{Stream, file_name},
};
use crate::{
    DiskFile, Range, Result,
    trie::{
        Trie,
        link::{Heat, Link},
    },
};

/// About this many pages are looked up. That misses hardly any file of a state that fits in memory.
pub(super) const SAMPLES: u64 = 4096;

/// Fewer files than this are being made at once.
const RECENT_FILES: u32 = 1024;

/// Who reads a file at random. The most pressing comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Every payment, for branches.
    Branches,
    /// Every payment whose tile is not in memory.
    Headers,
    /// Whoever keeps staged branches and headers level with the payments, and the payments once those are adopted.
    StagedHeaders,
    /// The calls that go beyond a header.
    Entries,
    /// Those calls, once it is adopted.
    StagedEntries,
}

/// A file of the latest commit, or one that is staged for a later one.
#[derive(Clone)]
pub struct NeededFile {
    /// No other file of its store ever has this number.
    pub number: u32,
    /// The file.
    pub file: Arc<dyn DiskFile>,
    /// How much of it is written.
    pub bytes: u64,
    /// Who reads it.
    pub need: Need,
}

impl Store {
    /// The files that are worth caching, by their need and then their age.
    pub fn needed_files(&self) -> Result<Vec<NeededFile>> {
        let super::Commit { manifest, files, .. } = self.shared.latest.read().clone();
        let has_pages = |number: &&u32| !manifest.branch_segments.contains(number);
        let mut known = self.shared.has_headers.lock().clone();
        if manifest.segments.keys().filter(has_pages).any(|number| !known.contains_key(number)) {
            let (sampled, mut all) = (self.header_files()?, self.shared.has_headers.lock());
            for number in manifest.segments.keys().filter(has_pages) {
                all.entry(*number).or_insert_with(|| sampled.contains(&file_name(*number)));
            }
            known = all.clone();
        }
        let (has_headers, mut needed) = (|number| known.get(&number) == Some(&true), BTreeMap::new());
        for (&number, usage) in &manifest.segments {
            let pages = if has_headers(number) { Need::Headers } else { Need::Entries };
            let need = if has_pages(&&number) { pages } else { Need::Branches };
            let file = files.file(Location { segment: number, ..Location::default() })?.clone();
            needed.insert(number, NeededFile { number, file, bytes: usage.size.into(), need });
        }
        for (number, file, size, has_only_branches) in self.shared.spooled.pinned_files() {
            let is_first = has_only_branches || has_headers(number);
            let need = if is_first { Need::StagedHeaders } else { Need::StagedEntries };
            needed.entry(number).or_insert(NeededFile { number, file, bytes: 0, need }).bytes = size.into();
        }
        // A file that is being made is not listed yet.
        let newest = needed.last_key_value().map_or(0, |(number, _)| *number);
        let is_kept = |number: &u32| needed.contains_key(number) || number + RECENT_FILES > newest;
        self.shared.has_headers.lock().retain(|number, _| is_kept(number));
        let mut needed = Vec::from_iter(needed.into_values());
        needed.sort_by_key(|it| it.need);
        Ok(needed)
    }

    /// A number that has never been used, for a segment of `stream`.
    pub(super) fn claim_segment_for(&self, stream: Stream) -> u32 {
        let number = self.claim_segment();
        if let Stream::HotPages(range) | Stream::ColdPages(range) = stream {
            self.shared.has_headers.lock().insert(number, range == Range::Headers);
        }
        number
    }

    /// The files of the latest commit that hold only branches.
    pub fn branch_files(&self) -> Vec<String> {
        self.shared.latest.read().manifest.branch_segments.iter().copied().map(file_name).collect()
    }

    /// The files that hold pages of headers, those with most for their size first. It reads branches and no page.
    pub fn header_files(&self) -> Result<Vec<String>> {
        let (tree, segments) = {
            let latest = self.shared.latest.read();
            (latest.tree.clone(), latest.manifest.segments.clone())
        };
        let mut hits = BTreeMap::<u32, u64>::new();
        if let Some(top) = tree.top(Range::Headers) {
            let stride = top.summary.totals.bytes.div_ceil(SAMPLES).max(1);
            let mut count = |file, _| *hits.entry(file).or_default() += 1;
            sample(tree.trie(Range::Headers), top, 0, stride, &mut count)?;
        }
        let size = |number| segments.get(&number).map_or(0, |usage| u64::from(usage.size)).max(1);
        let mut files = Vec::from_iter(hits);
        files.sort_by_key(|&(number, hits)| Reverse((hits << 32) / size(number)));
        Ok(files.into_iter().map(|(number, _)| file_name(number)).collect())
    }
}

/// Shows `visit`, in order, the segment of each page under `link` that holds multiples of `stride`, and how many. The
/// link's bytes start at `start`.
pub(super) fn sample(
    trie: Trie,
    link: &Link,
    mut start: u64,
    stride: u64,
    visit: &mut dyn FnMut(u32, u64),
) -> Result<()> {
    let totals = link.summary.totals;
    if start.next_multiple_of(stride) >= start + totals.bytes {
        return Ok(());
    }
    if trie.fits_leaf(totals) {
        let hits = (start + totals.bytes).div_ceil(stride) - start.div_ceil(stride);
        link.location().inspect(|location| visit(location.segment, hits));
        return Ok(());
    }
    for child in link.children(Heat::Cold)? {
        sample(trie, &child, start, stride, visit)?;
        start += child.summary.totals.bytes;
    }
    Ok(())
}
