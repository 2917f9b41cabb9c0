//! Bringing records into the kernel's cache before a block needs them.

use super::{
    Trie,
    link::{Heat, Link},
};
use crate::{MAX_KEY_BYTES, Range, Result, Tree, store::record::Location};

impl Tree {
    /// Reads the records that have or would have the entries under each prefix, unless those take over `most_bytes`. The device gets
    /// a whole level of the trie at once. Gives how many records had to wait for it.
    pub fn read_ahead(&self, prefixes: &[impl AsRef<[u8]>], most_bytes: u64) -> Result<u64> {
        let (trie, top) = (Trie::hot(Range::Entries), self.top(Range::Entries));
        let prefixes = prefixes.iter().map(AsRef::as_ref).filter(|prefix| prefix.len() <= MAX_KEY_BYTES);
        let mut level = Vec::from_iter(prefixes.map(|prefix| (prefix, Vec::from_iter(top.clone()))));
        let (mut waited, mut buffer) = (0, Vec::new());
        while !level.is_empty() {
            let mut absent = Vec::new();
            for link in level.iter().flat_map(|(_, links)| links) {
                let Some(stored) = link.stored() else { continue };
                let is_needed = trie.is_page(link) || stored.files.cache().lacks(stored.address);
                for location in stored.address.locations().filter(|_| is_needed) {
                    if !stored.files.read_at_once(location, room(&mut buffer, location))? {
                        absent.push((stored.files.clone(), location));
                    }
                }
            }
            for (files, location) in &absent {
                files.read_into(*location, room(&mut buffer, *location))?;
            }
            waited += absent.len() as u64;
            for (prefix, links) in &mut level {
                *links = trie.children_under(links, prefix)?;
                let inside = links.iter().filter(|link| link.summary.prefix.lowest().starts_with(prefix));
                if inside.map(|link| link.summary.totals.bytes).sum::<u64>() > most_bytes {
                    links.clear();
                }
            }
            level.retain(|(_, links)| !links.is_empty());
        }
        Ok(waited)
    }
}

impl Trie {
    /// The children of the branches among `links` that may have keys which start with `prefix`.
    fn children_under(self, links: &[Link], prefix: &[u8]) -> Result<Vec<Link>> {
        let (mut highest, mut children) = (prefix.to_vec(), Vec::new());
        highest.resize(MAX_KEY_BYTES, u8::MAX);
        for link in links.iter().filter(|link| !self.is_page(link)) {
            let branch = link.branch(Heat::Hot)?;
            let due = branch.children().take_while(|child| !child.encoded.is_above(&highest));
            let due = due.filter(|child| child.encoded.covers(prefix) || child.encoded.is_above(prefix));
            children.extend(due.map(|child| child.link()));
        }
        Ok(children)
    }
}

fn room(buffer: &mut Vec<u8>, location: Location) -> &mut [u8] {
    buffer.resize(buffer.len().max(location.size as usize), 0);
    &mut buffer[..location.size as usize]
}
