//! Looking up keys.

use bytes::Bytes;

use super::{Trie, link::Link};
use crate::{Fault, Range, Result, Tree, format::page::Reader};

/// Fewer keys than this are not worth handing to another thread.
const PARALLEL_KEYS: usize = 32;

impl Tree {
    /// The value of `key`.
    pub fn get(&self, range: Range, key: &[u8]) -> Result<Option<Bytes>> {
        let mut value = [None];
        Trie::hot(range).get(self.top(range).as_slice(), &[key], &mut value)?;
        Ok(value[0].take())
    }

    /// The value of each of the sorted `keys`, on all cores. It visits each record once.
    pub fn get_many(&self, range: Range, keys: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Bytes>>> {
        let keys: Vec<_> = keys.iter().map(AsRef::as_ref).collect();
        if !keys.is_sorted() {
            return Err(Fault::Misuse("the keys to get must be sorted".into()));
        }
        let mut values = vec![None; keys.len()];
        Trie::hot(range).get(self.top(range).as_slice(), &keys, &mut values)?;
        Ok(values)
    }
}

impl Trie {
    /// Fills in the values of those `keys` that are under `links`.
    fn get(self, links: &[Link], keys: &[&[u8]], values: &mut [Option<Bytes>]) -> Result<()> {
        match links {
            _ if links.is_empty() || keys.is_empty() => Ok(()),
            [link] if keys.len() > 1 && !self.is_page(link) => {
                self.get(&link.children(self.heat)?, keys, values)
            }
            [link] => {
                let Some(page) = link.page_for(self.range, keys[0])? else { return Ok(()) };
                for (key, value) in keys.iter().zip(values) {
                    *value = Reader::new(&page).find(key).map(|value| page.slice_ref(value));
                }
                Ok(())
            }
            _ => {
                let links = links.split_at(links.len() / 2);
                let middle = keys.partition_point(|key| *key < links.1[0].summary.prefix.lowest());
                let (keys, values) = (keys.split_at(middle), values.split_at_mut(middle));
                if keys.0.len().min(keys.1.len()) < PARALLEL_KEYS {
                    self.get(links.0, keys.0, values.0)?;
                    return self.get(links.1, keys.1, values.1);
                }
                let (left, right) = rayon::join(
                    || self.get(links.0, keys.0, values.0),
                    || self.get(links.1, keys.1, values.1),
                );
                left.and(right)
            }
        }
    }
}
