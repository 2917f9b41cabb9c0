//! Looking up keys.

use bytes::Bytes;
use rayon::prelude::*;

use super::{Trie, link::Link};
use crate::{Fault, Range, Result, Tree, format::page};

/// Fewer keys than this are not worth handing to another thread.
const PARALLEL_KEYS: usize = 64;

impl Tree {
    /// The value of `key`.
    pub fn get(&self, range: Range, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.get_many(range, &[key])?.pop().flatten())
    }

    /// The value of each of the sorted `keys`, on all cores. It visits each record once.
    pub fn get_many(&self, range: Range, keys: &[impl AsRef<[u8]>]) -> Result<Vec<Option<Bytes>>> {
        let keys: Vec<_> = keys.iter().map(AsRef::as_ref).collect();
        if !keys.is_sorted() {
            return Err(Fault::Misuse("the keys to get must be sorted".into()));
        }
        let mut values = vec![None; keys.len()];
        if let Some(top) = self.top(range) {
            Trie::hot(range).get(top, &keys, &mut values)?;
        }
        Ok(values)
    }
}

impl Trie {
    /// Fills in the values of those `keys` that are under `link`.
    fn get(self, link: &Link, mut keys: &[&[u8]], mut values: &mut [Option<Bytes>]) -> Result<()> {
        if self.is_page(link) {
            let page = link.page(self.heat)?;
            for (key, value) in keys.iter().zip(values) {
                *value = page::find(&page, key).map(Bytes::copy_from_slice);
            }
            return Ok(());
        }
        let is_parallel = keys.len() >= PARALLEL_KEYS;
        let mut shares = Vec::new();
        let branch = link.branch(self.heat)?;
        for child in branch.children() {
            let absent = keys.iter().take_while(|key| child.encoded.is_above(key)).count();
            let end = absent + keys[absent..].iter().take_while(|key| child.encoded.covers(key)).count();
            let share;
            (share, values) = std::mem::take(&mut values).split_at_mut(end);
            if end > absent && is_parallel {
                shares.push((child.link(), &keys[absent..end], &mut share[absent..]));
            } else if end > absent {
                self.get(&child.link(), &keys[absent..end], &mut share[absent..])?;
            }
            keys = &keys[end..];
            if keys.is_empty() {
                break;
            }
        }
        if shares.is_empty() {
            return Ok(());
        }
        shares.into_par_iter().try_for_each(|(child, keys, values)| self.get(&child, keys, values))
    }
}
