//! Filling the cache of branches ahead of the payments that will need them.

use super::{
    Trie,
    link::{Heat, Link},
};
use crate::{
    Range, Result, Tree,
    store::{index::Rehash, record::tier},
};

/// One call takes the branches over this much of the headers, in a few milliseconds.
const PART_BYTES: u64 = 16 << 20;

/// The cache holds the branches over about this much.
const MOST_BYTES: u64 = 3 << 30;

impl Tree {
    /// Reads, indexes and hashes some committed branches of the headers from the key `from` on, so that the first
    /// payment under each does not. Gives the key to go on from, unless all are done or they would not fit.
    pub fn preload(&self, from: &[u8]) -> Result<Option<Vec<u8>>> {
        let (trie, mut walk) = (Trie::hot(Range::Headers), self.walk(Range::Headers, from));
        if self.totals(trie.range).bytes > MOST_BYTES {
            return Ok(None);
        }
        if let Some(part) = walk.next_subtree(PART_BYTES)? {
            trie.preload(&[part], &mut Rehash::default(), &mut Vec::new())?;
        }
        Ok(walk.peek().map(|next| next.summary.prefix.lowest().to_vec()))
    }
}

impl Trie {
    fn preload(self, links: &[Link], rehash: &mut Rehash, buffer: &mut Vec<u8>) -> Result<()> {
        let (mut made, mut upper) = (Vec::new(), Vec::new());
        buffer.clear();
        for (link, stored) in links.iter().filter_map(|link| Some((link, link.stored()?))) {
            let tier @ 1.. = tier(self.range, link.summary.totals) else { continue };
            let (branch, start) = (link.branch(Heat::Cold)?.indexed(), buffer.len());
            branch.index().copy(&[], buffer, |_, _, _| ());
            rehash.add((self.range, tier), buffer, start, &[]);
            made.push((stored, start..buffer.len()));
            upper.extend((tier > 1).then_some(branch));
        }
        rehash.finish(buffer);
        for (stored, bytes) in made {
            stored.files.cache().insert(stored.address, buffer[bytes].into());
        }
        upper.iter().try_for_each(|branch| {
            self.preload(&Vec::from_iter(branch.children().map(|child| child.link())), rehash, buffer)
        })
    }
}
