//! Bringing many nodes to hand at once.
//!
//! A block's records are all over memory and the disk. Asked for together, their waits overlap, and the
//! pages are checked sixteen at a time.

use super::{
    Trie,
    link::{Link, Place},
};
use crate::{
    Result,
    format::Range,
    store::files::{check_branch, check_pages},
};

impl Trie {
    /// The keys that one thread takes down the trie together. Their records fit its own cache.
    pub(super) fn group_keys(self) -> usize {
        match self.range {
            Range::Headers => 192,
            Range::Entries | Range::System => 48,
        }
    }

    /// Caches each node if that needs no wait for the device, and says which can be read without one. The
    /// device starts reading the others.
    pub(super) fn fetch(self, links: &[&Link]) -> Result<Vec<bool>> {
        let stored = links.iter().enumerate().filter_map(|(index, link)| match &link.place {
            Place::Stored(stored) => Some((index, &link.summary, stored)),
            Place::Shared(_) => None,
        });
        stored.clone().for_each(|(.., stored)| stored.files.cache().expect(stored.location));
        let lacking =
            Vec::from_iter(stored.filter(|(.., stored)| stored.files.cache().lacks(stored.location)));
        let (mut is_ready, mut pages) = (vec![true; links.len()], Vec::with_capacity(lacking.len()));
        for (index, summary, stored) in lacking {
            match stored.files.read_at_once(stored.location)? {
                None => is_ready[index] = false,
                Some(base) if self.range.is_page(summary.totals) => pages.push((&summary.hash, stored, base)),
                Some(record) => {
                    check_branch(stored.location, &summary.hash, &record)?;
                    stored.files.cache().insert(stored.location, record);
                }
            }
        }
        if !pages.is_empty() {
            check_pages(&Vec::from_iter(
                pages.iter().map(|(hash, it, base)| (it.location, it.patch(), *hash, &**base)),
            ))?;
        }
        pages.into_iter().for_each(|(_, stored, base)| stored.files.cache().insert(stored.location, base));
        Ok(is_ready)
    }
}
