//! Looking up keys.
//!
//! A thread does not wait for a record that is only on the device. It asks for it, puts those keys off
//! and goes on with others. So a state larger than memory costs a block a few waits with thousands of
//! reads in each, and not thousands of waits.

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Trie, branch::Branch, desk::Desk, link::Link};
use crate::{Fault, Range, Result, Tree, format::page};

/// Up to this many headers are read by the calling thread alone.
const OWN_HEADERS: usize = 1024;

/// Some keys, the subtree that would hold them, and where what is found for each goes.
pub struct Search<'a, T> {
    pub link: Link,
    pub keys: &'a [&'a [u8]],
    pub values: &'a mut [T],
}

/// What a kind of search finds for each key.
pub trait Found: Send + Sized {
    /// Whether it is found in the one page that may hold the key.
    const IS_EXACT: bool;

    /// Adds a search for each child of its indexed branch that some of the keys need.
    fn share_out<'a>(branch: &Branch, search: Search<'a, Self>, below: &mut Vec<Search<'a, Self>>);

    /// Fills in the values from a leaf, and says whether that is worth caching.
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
        let top = self.top(range).clone().filter(|_| !keys.is_empty());
        let mut searches = Vec::from_iter(top.map(|link| Search { link, keys, values }));
        let shares = range != Range::Headers || keys.len() > OWN_HEADERS;
        while !searches.is_empty() {
            let later = Mutex::default();
            self.trie(range).hot().descend(searches, true, shares, &later)?;
            searches = later.into_inner();
        }
        Ok(())
    }
}

impl Trie {
    /// Fills in the values, going down a level at a time. Unless it `waits` for this level, it leaves the
    /// searches that need the device in `later`. If it `shares`, other threads help.
    fn descend<'a, T: Found>(
        self,
        mut searches: Vec<Search<'a, T>>,
        waits: bool,
        shares: bool,
        later: &Mutex<Vec<Search<'a, T>>>,
    ) -> Result<()> {
        let keys = searches.iter().map(|search| search.keys.len()).sum::<usize>();
        if searches.len() > 1 && keys > self.group_keys() {
            let right = searches.split_off(searches.len() / 2);
            let descend = |half| self.descend(half, waits, shares, later);
            let (left, right) = if shares {
                rayon::join(|| descend(searches), || descend(right))
            } else {
                (descend(searches), descend(right))
            };
            return left.and(right);
        }
        let pages = Vec::from_iter(searches.extract_if(.., |search| self.is_leaf(&search.link)));
        if self.range == Range::Headers && T::IS_EXACT && !pages.is_empty() {
            self.read_tiles(pages, waits, later)?;
        } else if !pages.is_empty() {
            Desk::with(|desk| self.read_found(pages, waits, later, desk))?;
        }
        let wanted = Vec::from_iter(
            searches.iter().map(|search| (&search.link, (search.keys.len() == 1).then(|| search.keys[0]))),
        );
        let branches = self.open_branches(&wanted, waits, 0)?;
        let mut below = Vec::with_capacity(if branches.is_empty() { 0 } else { keys.min(self.group_keys()) });
        for (search, branch) in searches.into_iter().zip(branches) {
            match branch {
                Some(branch) => T::share_out(&branch, search, &mut below),
                None => later.lock().push(search),
            }
        }
        if below.is_empty() { Ok(()) } else { self.descend(below, false, shares, later) }
    }

    fn read_found<'a, T: Found>(
        self,
        searches: Vec<Search<'a, T>>,
        waits: bool,
        later: &Mutex<Vec<Search<'a, T>>>,
        Desk { fetched, .. }: &mut Desk,
    ) -> Result<()> {
        fetched.fetch(self, &Vec::from_iter(searches.iter().map(|search| &search.link)), waits)?;
        for (at, search) in searches.into_iter().enumerate() {
            match fetched.page(at).map(|page| T::read(self, page, search.keys, search.values)) {
                Some(true) => fetched.keep(at, &search.link),
                Some(false) => {}
                None => later.lock().push(search),
            }
        }
        Ok(())
    }
}

impl Found for Option<Bytes> {
    const IS_EXACT: bool = true;

    fn share_out<'a>(branch: &Branch, search: Search<'a, Self>, below: &mut Vec<Search<'a, Self>>) {
        let Search { mut keys, mut values, .. } = search;
        while let Some(first) = keys.first() {
            let child = branch.child(branch.index().route(first));
            let covered = child.encoded.covered(keys, |key| key);
            let (own, share);
            (own, keys) = keys.split_at(covered.max(1));
            (share, values) = std::mem::take(&mut values).split_at_mut(own.len());
            if covered > 0 {
                below.push(Search { link: child.link(), keys: own, values: share });
            }
        }
    }

    fn read(_: Trie, page: &[u8], keys: &[&[u8]], values: &mut [Self]) -> bool {
        for (key, value) in keys.iter().zip(values) {
            *value = page::find(page, key).map(Bytes::copy_from_slice);
        }
        true
    }
}
