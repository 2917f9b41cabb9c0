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

/// What became of a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fetched {
    /// It can be read without waiting.
    AtHand,
    /// It is a page that has just been read.
    Shown,
    /// The device has started reading it.
    OnDevice,
}

impl Trie {
    /// The keys that one thread takes down the trie together. Their records fit its own cache.
    pub(super) fn group_keys(self) -> usize {
        match self.range {
            Range::Headers => 192,
            Range::Entries | Range::System => 48,
        }
    }

    /// Caches each node if that needs no wait for the device. A page that it reads goes to `show` with its
    /// index, and is cached only if that says so.
    pub(super) fn fetch(
        self,
        links: &[&Link],
        mut show: impl FnMut(usize, &[u8]) -> bool,
    ) -> Result<Vec<Fetched>> {
        let stored = links.iter().enumerate().filter_map(|(index, link)| match &link.place {
            Place::Stored(stored) => Some((index, &link.summary, stored)),
            Place::Shared(_) => None,
        });
        stored.clone().for_each(|(.., stored)| stored.files.cache().expect(stored.location));
        let lacking =
            Vec::from_iter(stored.filter(|(.., stored)| stored.files.cache().lacks(stored.location)));
        let (mut fetched, mut pages) =
            (vec![Fetched::AtHand; links.len()], Vec::with_capacity(lacking.len()));
        for (index, summary, stored) in lacking {
            match stored.files.read_at_once(stored.location)? {
                None => fetched[index] = Fetched::OnDevice,
                Some(base) if self.range.is_page(summary.totals) => pages.push((index, stored, base)),
                Some(record) => {
                    check_branch(stored.location, &summary.hash, &record)?;
                    stored.files.cache().insert(stored.location, record);
                }
            }
        }
        let read = pages
            .iter()
            .map(|(index, it, base)| (it.location, it.patch(), &links[*index].summary.hash, &**base));
        for ((index, stored, base), page) in pages.iter().zip(check_pages(&Vec::from_iter(read))?) {
            fetched[*index] = Fetched::Shown;
            if show(*index, &page) {
                stored.files.cache().insert(stored.location, base.clone());
            }
        }
        Ok(fetched)
    }
}
