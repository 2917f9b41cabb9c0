//! Looking up keys.
//!
//! A thread does not wait for a record that is only on the device. It asks for it, puts those keys off
//! and goes on with others. So a state larger than memory costs a block a few waits with thousands of
//! reads in each, and not thousands of waits.

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Trie,
    fetch::Fetched,
    link::{Heat, Link},
};
use crate::{Fault, Range, Result, Tree, format::page};

/// Some keys, the subtree that would hold them, and where what is found for each goes.
pub struct Search<'a, T> {
    pub link: Link,
    pub keys: &'a [&'a [u8]],
    pub values: &'a mut [T],
}

/// What a kind of search finds for each key.
pub trait Found: Send + Sized {
    /// Whether a page that was waited for is cached.
    const HEAT: Heat;

    /// Adds a search for each child of a branch that some of the keys need.
    fn share_out<'a>(trie: Trie, search: Search<'a, Self>, below: &mut Vec<Search<'a, Self>>) -> Result<()>;

    /// Fills in the values from a page, and says whether that is worth caching.
    fn read(trie: Trie, page: &[u8], keys: &[&[u8]], values: &mut [Self]) -> bool;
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
        self.search(range, &keys, &mut values)?;
        Ok(values)
    }

    /// Runs a search from the top, then those that it put off, and so on.
    pub(super) fn search<T: Found>(&self, range: Range, keys: &[&[u8]], values: &mut [T]) -> Result<()> {
        let mut searches = Vec::from_iter(self.top(range).clone().map(|link| Search { link, keys, values }));
        while !searches.is_empty() {
            let later = Mutex::default();
            Trie::hot(range).descend(searches, true, &later)?;
            searches = later.into_inner();
        }
        Ok(())
    }
}

impl Trie {
    /// Fills in the values, going down a level at a time. Unless it `waits` for this level, it leaves the
    /// searches that need the device in `later`.
    fn descend<'a, T: Found>(
        self,
        mut searches: Vec<Search<'a, T>>,
        waits: bool,
        later: &Mutex<Vec<Search<'a, T>>>,
    ) -> Result<()> {
        let keys = searches.iter().map(|search| search.keys.len()).sum::<usize>();
        if searches.len() > 1 && keys > self.group_keys() {
            let right = searches.split_off(searches.len() / 2);
            let (left, right) =
                rayon::join(|| self.descend(searches, waits, later), || self.descend(right, waits, later));
            return left.and(right);
        }
        let (links, mut wanted): (Vec<_>, Vec<_>) =
            searches.iter_mut().map(|Search { link, keys, values }| (&*link, (*keys, values))).unzip();
        let fetched = self.fetch(&links, |at, page| T::read(self, page, wanted[at].0, wanted[at].1))?;
        let mut below = Vec::new();
        for (search, fetched) in searches.into_iter().zip(fetched) {
            match fetched {
                Fetched::Shown => {}
                Fetched::OnDevice if !waits => later.lock().push(search),
                _ if self.is_page(&search.link) => {
                    search.link.with_page(T::HEAT, |page| T::read(self, page, search.keys, search.values))?;
                }
                _ => {
                    below.reserve(keys.min(self.group_keys()).saturating_sub(below.len()));
                    T::share_out(self, search, &mut below)?;
                }
            }
        }
        if below.is_empty() { Ok(()) } else { self.descend(below, false, later) }
    }
}

impl Found for Option<Bytes> {
    const HEAT: Heat = Heat::Hot;

    fn share_out<'a>(trie: Trie, search: Search<'a, Self>, below: &mut Vec<Search<'a, Self>>) -> Result<()> {
        let Search { link, mut keys, mut values } = search;
        for child in link.branch(trie.heat)?.children() {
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

    fn read(_: Trie, page: &[u8], keys: &[&[u8]], values: &mut [Self]) -> bool {
        for (key, value) in keys.iter().zip(values) {
            *value = page::find(page, key).map(Bytes::copy_from_slice);
        }
        true
    }
}
