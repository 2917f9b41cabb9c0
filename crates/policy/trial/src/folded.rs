//! Compares the fold of a large account with the old account, part by part.

use crate::candidate::{Room, Stored, item, records};
use std::{cell::RefCell, collections::BTreeSet};
use stepwise_engine::{Fault, item::ENTRY_PREFIX_BYTES};
use stepwise_inspect::{Entries, Items, Problem, Upgrade, accepts};
use stepwise_state::{Range, Tree};

const GONE: &str = "entry-gone";

/// What the parts so far have left open.
#[derive(Default)]
pub struct Folded {
    /// The old entries without a successor, which a fold may still give.
    unpaired: Vec<Stored>,
    added: u64,
}

impl Folded {
    /// `old` is the header and the next entries, and `new` is what those became. The last part has the new header.
    pub fn compare(
        &mut self,
        upgrade: &Upgrade,
        (tree, id): (&Tree, &str),
        [old, new]: [&[Stored]; 2],
    ) -> Result<Vec<Problem>, Fault> {
        let entries = OldEntries::of(tree, &old[0])?;
        let whole = Items::Stored(Some(records(&old[..1])?[0]), &entries);
        let (header, new) = new.split_at(usize::from(new.first().is_some_and(|it| it.0 == old[0].0)));
        let old = [&std::mem::take(&mut self.unpaired), &old[1..]].concat();

        let mut problems = Vec::new();
        let sides = [&records(&old)?[..], &records(new)?[..]];
        self.added += upgrade.compare_entries(id, whole, sides, &mut |problem| problems.push(problem));
        match records(header)?.first() {
            Some(header) => {
                upgrade.compare_header(id, whole, *header, self.added, &mut |it| problems.push(it))
            }
            None => self.wait_for_successors(old, &mut problems),
        }
        problems.retain(|problem| !accepts(upgrade.accepted(), &problem.kind));
        entries.fault.take().map_or(Ok(problems), Err)
    }

    /// Keeps the entries that seem to be gone for the next part, unless they are more than a part.
    fn wait_for_successors(&mut self, mut old: Vec<Stored>, problems: &mut Vec<Problem>) {
        let gone = problems.iter().filter(|it| it.kind == GONE).filter_map(|it| it.key.as_deref());
        let (gone, mut room) = (BTreeSet::from_iter(gone), Room::times(2));
        old.retain(|(key, _)| gone.contains(&key[ENTRY_PREFIX_BYTES..]));
        if old.iter().all(|(_, value)| room.take(value)) {
            problems.retain(|it| it.kind != GONE);
            self.unpaired = old;
        }
    }
}

/// A sub-key and a body.
type Entry = (Vec<u8>, Vec<u8>);

type Following = Box<dyn Iterator<Item = stepwise_state::Result<Stored>>>;

/// All entries of the old account, for a declaration that reads `old_entries`.
struct OldEntries<'a> {
    tree: &'a Tree,
    prefix: Vec<u8>,
    /// The place of the first among all entries of the ledger.
    first: u64,
    count: usize,
    /// The entries from this place on. Declarations read them in order.
    following: RefCell<Option<(usize, Following)>>,
    fault: RefCell<Option<Fault>>,
}

impl<'a> OldEntries<'a> {
    fn of(tree: &'a Tree, header: &Stored) -> Result<Self, Fault> {
        let prefix = item(header)?.entry_prefix(0)?;
        let first = tree.totals(Range::Entries).items - tree.totals_from(Range::Entries, &prefix)?.items;
        let count = tree.totals_under(Range::Entries, &prefix)?.items as usize;
        Ok(Self { tree, prefix, first, count, following: None.into(), fault: None.into() })
    }

    fn read(&self, index: usize) -> Result<Option<Entry>, Fault> {
        let mut following: Following = match self.following.take().filter(|(next, _)| *next == index) {
            Some((_, following)) => following,
            None => match self.tree.nth(Range::Entries, self.first + index as u64)? {
                Some((key, _)) => Box::new(self.tree.items(Range::Entries, &key)),
                None => return Ok(None),
            },
        };
        let Some(stored) = following.next().transpose()? else { return Ok(None) };
        self.following.replace(Some((index + 1, following)));
        let entry = item(&stored)?;
        Ok(entry.entry.map(|key| (key.to_vec(), entry.body.to_vec())))
    }

    fn find(&self, sub_key: &[u8]) -> Result<Option<usize>, Fault> {
        let key = [&self.prefix, sub_key].concat();
        let below =
            self.tree.totals(Range::Entries).items - self.tree.totals_from(Range::Entries, &key)?.items;
        Ok(self.tree.get(Range::Entries, &key)?.map(|_| (below - self.first) as usize))
    }

    fn unless_faulty<T>(&self, read: Result<Option<T>, Fault>) -> Option<T> {
        read.map_err(|fault| self.fault.replace(Some(fault))).ok()?
    }
}

impl Entries for OldEntries<'_> {
    fn count(&self) -> usize {
        self.count
    }

    fn entry(&self, index: usize) -> Option<Entry> {
        (index < self.count).then(|| self.unless_faulty(self.read(index)))?
    }

    fn position(&self, key: &[u8]) -> Option<usize> {
        self.unless_faulty(self.find(key))
    }
}
