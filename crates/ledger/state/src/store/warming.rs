//! Which files to read first, when none is in memory and the device takes long over them all.
//!
//! Every payment goes through branches to a page of headers, and few go on to entries. The manifest does not say
//! which range a segment's pages belong to, so a sample of the trie has to.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{Store, segment::file_name};
use crate::{
    Range, Result,
    trie::{
        Trie,
        link::{Heat, Link},
    },
};

/// About this many pages are looked up. That misses hardly any file of a state that fits in memory.
const SAMPLES: u64 = 4096;

impl Store {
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
        let mut hits = BTreeMap::new();
        if let Some(top) = tree.top(Range::Headers) {
            sample(
                tree.trie(Range::Headers),
                top,
                0,
                top.summary.totals.bytes.div_ceil(SAMPLES).max(1),
                &mut hits,
            )?;
        }
        let size = |number| segments.get(&number).map_or(0, |usage| u64::from(usage.size)).max(1);
        let mut files = Vec::from_iter(hits);
        files.sort_by_key(|&(number, hits)| Reverse((hits << 32) / size(number)));
        Ok(files.into_iter().map(|(number, _)| file_name(number)).collect())
    }
}

/// Counts, by segment, the pages under `link` that hold a multiple of `stride`, if its bytes start at `start`.
fn sample(trie: Trie, link: &Link, mut start: u64, stride: u64, hits: &mut BTreeMap<u32, u64>) -> Result<()> {
    let totals = link.summary.totals;
    if start.next_multiple_of(stride) >= start + totals.bytes {
        return Ok(());
    }
    if trie.fits_leaf(totals) {
        link.location().inspect(|location| *hits.entry(location.segment).or_default() += 1);
        return Ok(());
    }
    for child in link.children(Heat::Cold)? {
        sample(trie, &child, start, stride, hits)?;
        start += child.summary.totals.bytes;
    }
    Ok(())
}
