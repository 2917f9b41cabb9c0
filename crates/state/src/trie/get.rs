//! Looking up keys.
//!
//! A thread does not wait for a record that is only on the device. It asks for it, puts those keys off
//! and goes on with others. So a state larger than memory costs a block a few waits with thousands of
//! reads in each, and not thousands of waits.

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{
    Trie,
    link::{Heat, Link},
};
use crate::{Fault, MAX_KEY_BYTES, Range, Result, Tree, format::page};

/// Fewer keys than this are not worth handing to another thread.
const PARALLEL_KEYS: usize = 64;

/// Some keys, the subtree that would hold them, and where their values go.
struct Search<'a> {
    link: Link,
    keys: &'a [&'a [u8]],
    values: &'a mut [Option<Bytes>],
}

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
        let search = self.top(range).clone().map(|link| Search { link, keys: &keys, values: &mut values });
        let mut searches = Vec::from_iter(search);
        while !searches.is_empty() {
            let later = Mutex::default();
            let wave = searches.into_par_iter().with_min_len(PARALLEL_KEYS);
            wave.try_for_each(|search| Trie::hot(range).get(search, &later))?;
            searches = later.into_inner();
        }
        drop(searches);
        Ok(values)
    }

    /// Shows `visit` the items whose keys start with `prefix`, until it returns false. For a few items it
    /// is cheaper than a walk, since it uses the cached branches that lookups do.
    pub fn scan_under(
        &self,
        range: Range,
        prefix: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let mut highest = prefix.to_vec();
        highest.resize(MAX_KEY_BYTES.max(prefix.len()), u8::MAX);
        let scan = |top| Trie::hot(range).scan_under(top, prefix, &highest, &mut visit).map(drop);
        self.top(range).as_ref().map_or(Ok(()), scan)
    }
}

impl Trie {
    /// Says whether the scan goes on.
    fn scan_under(
        self,
        link: &Link,
        prefix: &[u8],
        highest: &[u8],
        visit: &mut impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool> {
        if self.is_page(link) {
            let page = link.page(Heat::Cold)?;
            let mut reader = page::Reader::new(&page);
            while let Some((key, value)) = reader.next_item() {
                if key >= prefix && !(key.starts_with(prefix) && visit(key, value)) {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let branch = link.branch(self.heat)?;
        for child in branch.children().take_while(|child| !child.encoded.is_above(highest)) {
            let is_due = child.encoded.covers(prefix) || child.encoded.is_above(prefix);
            if is_due && !self.scan_under(&child.link(), prefix, highest, visit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Fills in the values, or leaves searches for them in `later`.
    fn get<'a>(self, search: Search<'a>, later: &Mutex<Vec<Search<'a>>>) -> Result<()> {
        let Search { link, mut keys, mut values } = search;
        if self.is_page(&link) {
            let page = link.page(self.heat)?;
            for (key, value) in keys.iter().zip(values) {
                *value = page::find(&page, key).map(Bytes::copy_from_slice);
            }
            return Ok(());
        }
        let go_on = |search: Search<'a>| {
            if search.link.fetch(self.is_page(&search.link))? {
                return self.get(search, later);
            }
            later.lock().push(search);
            Ok(())
        };
        let is_parallel = keys.len() >= PARALLEL_KEYS;
        let mut shares = Vec::new();
        let branch = link.branch(self.heat)?;
        for child in branch.children() {
            let absent = keys.iter().take_while(|key| child.encoded.is_above(key)).count();
            let end = absent + keys[absent..].iter().take_while(|key| child.encoded.covers(key)).count();
            let share;
            (share, values) = std::mem::take(&mut values).split_at_mut(end);
            if end > absent {
                let search =
                    Search { link: child.link(), keys: &keys[absent..end], values: &mut share[absent..] };
                if is_parallel { shares.push(search) } else { go_on(search)? }
            }
            keys = &keys[end..];
            if keys.is_empty() {
                break;
            }
        }
        if shares.is_empty() {
            return Ok(());
        }
        shares.into_par_iter().try_for_each(go_on)
    }
}
