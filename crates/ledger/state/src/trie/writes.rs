//! Write sets: what one edit of a tree changed, as the edit itself found it.
//!
//! A write set is a statement about two roots, so it is true whichever fork made it. A fork carries those of its edits until a
//! commit hands them to the store's [log](crate::store::write_log). An edit that leaves none only breaks the chain of roots.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use stepwise_types::Hash;

use super::{difference::Difference, spans::Spans};
use crate::{
    ChangeRef, Range, Result, Tree,
    format::varint,
    store::write_log::{Sets, WriteLog},
};

/// About what a share takes beside its items.
const SHARE_BYTES: usize = 64;

/// A key, with its value before and after.
type Write<'a> = (&'a [u8], [Option<&'a [u8]>; 2]);

/// All that differs between two versions of a range.
pub struct WriteSet {
    pub range: Range,
    /// The roots before and after.
    pub roots: [Hash; 2],
    /// The memory that it takes.
    pub bytes: usize,
    /// Whether a commit has handed it to the log.
    pub is_logged: AtomicBool,
    /// In no order. No key is in two.
    shares: Vec<Share>,
    /// The keys of which it says nothing.
    unlisted: Spans,
}

/// The writes to some leaves, in key order and end to end.
#[derive(Default)]
struct Share {
    encoded: Vec<u8>,
    /// Where the last one starts, and how many there are.
    last: usize,
    count: usize,
}

/// Collects the writes of one edit from all its threads, if they are wanted.
pub struct Notes(Option<Mutex<Vec<Share>>>);

/// One thread's part of that, which it hands in when it is dropped.
pub struct Noter<'a>(Option<(&'a Mutex<Vec<Share>>, Share)>);

/// What a tree knows of the edits that led to it.
#[derive(Clone, Default)]
pub struct Trail {
    pub log: Arc<WriteLog>,
    /// Those that the log may lack. A tree that no block builds on has no such list, and its edits note nothing.
    own: Option<Arc<Sets>>,
}

impl Tree {
    /// The same as [`Self::differences_in`] for a `later` version of this tree, from the write sets in between if it has those.
    ///
    /// It compares the trees too for a sample, and always in a small ledger. If they disagree, the store gives up all staged
    /// work and uses no write set again. [`crate::Store::check_write_sets`] tells of that.
    pub fn changes_in(&self, later: &Self, range: Range, spans: &Spans) -> Result<Vec<Difference>> {
        self.sampled_in(later, range, spans)?.map_or_else(|| self.differences_in(later, range, spans), Ok)
    }

    /// The same if the write sets may reach back only to a `middle` version, such as the one at which the store was opened. It
    /// then compares no further than that.
    pub fn changes_past(
        &self,
        middle: &Self,
        later: &Self,
        range: Range,
        spans: &Spans,
    ) -> Result<Vec<Difference>> {
        let Some(written) = middle.sampled_in(later, range, spans)? else {
            return self.changes_in(later, range, spans);
        };
        let compared = self.differences_in(middle, range, spans)?;
        let both = compared.iter().chain(&written);
        Ok(net(both.map(|it| (&it.key[..], [it.ours.as_deref(), it.theirs.as_deref()])).collect()))
    }

    /// [`Self::written_in`], which is checked if that is due.
    fn sampled_in(&self, later: &Self, range: Range, spans: &Spans) -> Result<Option<Vec<Difference>>> {
        if self.root(range) == later.root(range) {
            return Ok(Some(Vec::new()));
        }
        let (Some(written), log) = (self.written_in(later, range, spans), &later.trail.log) else {
            return Ok(None);
        };
        if log.wants_sample(later.totals(range).bytes)
            && written != self.differences_in(later, range, spans)?
        {
            return Err(log.refute());
        }
        Ok(Some(written))
    }

    /// What the write sets alone say of that, if they lead from this tree's root to the later one's and list those keys.
    pub fn written_in(&self, later: &Self, range: Range, spans: &Spans) -> Option<Vec<Difference>> {
        let Trail { log, own } = &later.trail;
        let chain = log.chain(own.as_deref(), range, [self, later].map(|it| it.root(range)))?;
        let mut writes = Vec::new();
        for set in &chain {
            (!set.unlisted.meets(spans)).then_some(())?;
            let shares = set.shares.iter().filter(|share| spans.has_any_within(share.ends()));
            writes.extend(shares.flat_map(Share::writes).filter(|(key, _)| spans.contains(key)));
        }
        Some(net(writes))
    }

    /// Starts on the writes of an edit of this tree.
    pub(super) fn notes(&self, range: Range) -> Notes {
        Notes(self.trail.notes(range).then(Mutex::default))
    }

    /// `fork`, which so many changes have made of this tree, with their write set.
    pub(super) fn with_writes(&self, fork: Self, range: Range, notes: Notes, changes: usize) -> Self {
        let shares = notes.0.map(Mutex::into_inner);
        let whole = shares.filter(|shares| shares.iter().map(|it| it.count).sum::<usize>() == changes);
        self.with_set(fork, range, whole.map(|shares| (shares, Spans::default())))
    }

    /// `fork`, with a write set which says that it differs from this tree in these keys at most.
    pub(super) fn with_unlisted(&self, fork: Self, range: Range, keys: impl FnOnce() -> Spans) -> Self {
        self.with_set(fork, range, self.trail.notes(range).then(|| (Vec::new(), keys())))
    }

    fn with_set(&self, mut fork: Self, range: Range, content: Option<(Vec<Share>, Spans)>) -> Self {
        let roots = [self.root(range), fork.root(range)];
        let set = content.filter(|_| roots[0] != roots[1]).map(|(shares, unlisted)| {
            let listed = shares.iter().map(|it| it.encoded.capacity() + SHARE_BYTES).sum::<usize>();
            let bytes = size_of::<WriteSet>() + listed + unlisted.memory_bytes();
            Arc::new(WriteSet { range, roots, bytes, is_logged: false.into(), shares, unlisted })
        });
        fork.trail = fork.trail.with(fork.trail.unlogged().chain(&set));
        fork
    }
}

impl Trail {
    /// That of a store's latest commit.
    pub fn new(log: WriteLog) -> Self {
        Self { log: Arc::new(log), own: Some(Arc::default()) }
    }

    /// The same for a tree that no block builds on.
    pub fn aside(&self) -> Self {
        Self { log: self.log.clone(), own: None }
    }

    /// That of a tree which takes one range from an `other`.
    pub fn with_range_of(&self, range: Range, other: &Self) -> Self {
        let theirs = other.unlogged().filter(|it| it.range == range);
        self.with(self.unlogged().filter(|it| it.range != range).chain(theirs))
    }

    /// Hands its write sets to the log.
    pub fn commit(&self) {
        self.log.extend(self.unlogged());
    }

    /// Only the headers and the entries are staged.
    fn notes(&self, range: Range) -> bool {
        matches!(range, Range::Headers | Range::Entries) && self.own.is_some() && self.log.is_on()
    }

    fn unlogged(&self) -> impl Iterator<Item = &Arc<WriteSet>> {
        self.own.iter().flat_map(|own| own.iter()).filter(|it| !it.is_logged.load(Relaxed))
    }

    fn with<'a>(&self, sets: impl Iterator<Item = &'a Arc<WriteSet>>) -> Self {
        Self { log: self.log.clone(), own: self.own.as_ref().map(|_| Arc::new(sets.cloned().collect())) }
    }
}

impl Notes {
    /// Starts one thread's part.
    #[inline]
    pub fn noter(&self) -> Noter<'_> {
        Noter(self.0.as_ref().map(|all| (all, Share::default())))
    }
}

impl Noter<'_> {
    /// Notes the changes that a leaf is about to get, given the way to its values. Leaves must come in key order.
    #[inline]
    pub fn note<'v>(&mut self, changes: &[ChangeRef], old: impl Fn(&[u8]) -> Option<&'v [u8]>) {
        if let Some((_, share)) = &mut self.0 {
            changes.iter().for_each(|&(key, new)| share.push((key, [old(key), new])));
        }
    }
}

impl Drop for Noter<'_> {
    fn drop(&mut self) {
        if let Some((all, share)) = self.0.take().filter(|(_, share)| share.count > 0) {
            // A copy has no room to spare.
            let share = Share { encoded: share.encoded.clone(), ..share };
            all.lock().push(share);
        }
    }
}

impl Share {
    /// Each part is its length plus one and its bytes, or zero if it is absent.
    fn push(&mut self, (key, [old, new]): Write) {
        (self.last, self.count) = (self.encoded.len(), self.count + 1);
        for part in [Some(key), old, new] {
            varint::encode(part.map_or(0, |it| it.len() as u64 + 1), |byte| self.encoded.push(byte));
            self.encoded.extend_from_slice(part.unwrap_or_default());
        }
    }

    fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || {
            Some((take_part(&mut rest)?, [take_part(&mut rest), take_part(&mut rest)]))
        })
    }

    /// Its first key and its last.
    fn ends(&self) -> [&[u8]; 2] {
        [0, self.last].map(|start| take_part(&mut &self.encoded[start..]).expect("a share has a write"))
    }
}

/// What some writes come to, of which those to one key are in their order.
fn net(mut writes: Vec<Write>) -> Vec<Difference> {
    writes.sort_by_key(|(key, _)| *key);
    let runs = writes.chunk_by(|a, b| a.0 == b.0);
    let changed =
        runs.map(|run| (run[0].0, [run[0].1[0], run[run.len() - 1].1[1]])).filter(|(_, [was, is])| was != is);
    let difference = |(key, values): Write| {
        let [ours, theirs] = values.map(|value| value.map(Bytes::copy_from_slice));
        Difference { key: key.to_vec(), ours, theirs }
    };
    changed.map(difference).collect()
}

fn take_part<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = varint::take(rest)?.checked_sub(1)?;
    rest.split_off(..length as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fault, MemDisk, SavedExcerpt, Store};

    #[test]
    fn a_wrong_write_set_costs_all_staged_work_and_none_is_used_again() {
        let (disk, all) = (MemDisk::new(), Spans::between(&[], None));
        let store = Store::create(Arc::new(disk.clone())).unwrap();
        let pay = |tree: &Tree, balance: &[u8]| {
            tree.apply(Range::Headers, vec![(b"alice".to_vec(), Some(balance.to_vec()))]).unwrap()
        };
        let base = pay(&store.empty(), b"10");
        store.commit(&base, &[]).unwrap();
        let excerpt = pay(&base, b"ten").excerpt(Range::ALL.map(|_| all.clone())).unwrap();
        let mut spool = store.spool().unwrap();
        let (_, seal) = spool.write(&excerpt, 0).unwrap();
        spool.sync().unwrap();
        store.save(vec![SavedExcerpt { excerpt, seal: seal.clone(), base: None }], vec![1]).unwrap();

        let (later, notes) = (pay(&base, b"7"), Notes(Some(Mutex::default())));
        notes.noter().note(&[(b"alice", Some(b"8"))], |_| Some(b"10"));
        store.keep_writes(1);
        let later = base.with_writes(later, Range::Headers, notes, 1);
        store.check_write_sets().unwrap();

        assert!(matches!(base.changes_in(&later, Range::Headers, &all), Err(Fault::Miswritten)));
        assert!(seal.check().is_err());
        assert!(store.check_write_sets().is_err() && store.check_write_sets().is_ok(), "it is told once");
        store.keep_writes(1);
        assert_eq!(base.changes_in(&later, Range::Headers, &all).unwrap()[0].theirs.as_ref().unwrap(), "7");

        drop((store, spool, seal, base, later));
        assert!(Store::open(Arc::new(disk)).unwrap().saved().excerpts[0].is_none());
    }
}
