//! Looking up keys.
//!
//! A thread does not wait for a record that is only on the device. It asks for it, puts those keys off
//! and goes on with others. So a state larger than memory costs a block a few waits with thousands of
//! reads in each, and not thousands of waits.

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Trie, link::Link};
use crate::{Fault, Range, Result, Tree, format::page};

/// Fewer keys than this are not worth handing to another thread.
pub const PARALLEL_KEYS: usize = 64;

/// Some keys, the subtree that would hold them, and where what is found for each goes.
pub struct Search<'a, T> {
    pub link: Link,
    pub keys: &'a [&'a [u8]],
    pub values: &'a mut [T],
}

/// The searches that wait for the device.
pub type Later<'a, T> = Mutex<Vec<Search<'a, T>>>;

/// Runs a search, then those that it put off, and so on.
pub fn in_waves<'a, T: Send>(
    first: Option<Search<'a, T>>,
    run: impl Fn(Search<'a, T>, &Later<'a, T>) -> Result<()> + Sync,
) -> Result<()> {
    let mut searches = Vec::from_iter(first);
    while !searches.is_empty() {
        let later = Mutex::default();
        searches.into_par_iter().with_min_len(PARALLEL_KEYS).try_for_each(|search| run(search, &later))?;
        searches = later.into_inner();
    }
    Ok(())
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
        in_waves(search, |search, later| Trie::hot(range).get(vec![search], true, later))?;
        Ok(values)
    }
}

impl Trie {
    /// Fills in the values, going down a level at a time. Unless it `waits` for this level, it leaves the
    /// searches that need the device in `later`.
    fn get<'a>(
        self,
        mut searches: Vec<Search<'a, Option<Bytes>>>,
        waits: bool,
        later: &Later<'a, Option<Bytes>>,
    ) -> Result<()> {
        let keys = searches.iter().map(|search| search.keys.len()).sum::<usize>();
        if searches.len() > 1 && keys > self.group_keys() {
            let right = searches.split_off(searches.len() / 2);
            let (left, right) =
                rayon::join(|| self.get(searches, waits, later), || self.get(right, waits, later));
            return left.and(right);
        }
        let links = Vec::from_iter(searches.iter().map(|search| &search.link));
        let is_ready = if waits { vec![true; links.len()] } else { self.fetch(&links)? };
        let mut below = Vec::new();
        for (search, is_ready) in searches.into_iter().zip(is_ready) {
            if !is_ready {
                later.lock().push(search);
            } else if self.is_page(&search.link) {
                search.link.with_page(self.heat, |page| {
                    for (key, value) in search.keys.iter().zip(search.values) {
                        *value = page::find(page, key).map(Bytes::copy_from_slice);
                    }
                })?;
            } else {
                below.reserve(keys.min(self.group_keys()).saturating_sub(below.len()));
                self.share_out(search, &mut below)?;
            }
        }
        if below.is_empty() { Ok(()) } else { self.get(below, false, later) }
    }

    /// Adds a search for each child of a branch that would hold some of the keys.
    fn share_out<'a, T>(self, search: Search<'a, T>, below: &mut Vec<Search<'a, T>>) -> Result<()> {
        let Search { link, mut keys, mut values } = search;
        for child in link.branch(self.heat)?.children() {
            let absent = keys.iter().take_while(|key| child.encoded.is_above(key)).count();
            let end = absent + keys[absent..].iter().take_while(|key| child.encoded.covers(key)).count();
            let share;
            (share, values) = std::mem::take(&mut values).split_at_mut(end);
            if end > absent {
                below.push(Search {
                    link: child.link(),
                    keys: &keys[absent..end],
                    values: &mut share[absent..],
                });
            }
            keys = &keys[end..];
            if keys.is_empty() {
                break;
            }
        }
        Ok(())
    }
}
