//! Lists the records that calls write while a correction is prepared or runs.
//!
//! A correction takes a record that has its wrong bytes for untouched, though a call may have written those very bytes.
//! Its file marks the records that were written before the list began, and the chain marks the listed ones.

use crate::{
    Fault, State, System,
    records::{self, Changes},
};
use std::{borrow::Cow, collections::BTreeSet};
use stepwise_state::Tree;
use stepwise_types::{Hash, Height, correction::with_marks, encode};

/// A block forgets at most so many records of lists that have ended.
const FORGOTTEN_PER_BLOCK: usize = 4096;

/// The list, as one block adds to it.
pub(crate) struct WriteList {
    /// The list's first block.
    from: Height,
    added: BTreeSet<Hash>,
}

impl WriteList {
    /// Nothing unless `system` lists writes.
    pub fn of(system: &System) -> Option<Self> {
        system.writes_listed_from.map(|from| Self { from, added: BTreeSet::new() })
    }

    /// Stands for the record of this account and sub-key.
    pub fn name(account: &[u8], sub_key: Option<&[u8]>) -> Hash {
        Hash::of(&encode(&(account, sub_key)))
    }

    /// Whether the block has listed this record already.
    pub fn has_added(&self, name: &Hash) -> bool {
        self.added.contains(name)
    }

    pub fn add(&mut self, names: Vec<Hash>) {
        self.added.extend(names);
    }

    /// A correction's call, with a mark on each record that is listed in `tree` or by this block.
    pub fn mark<'c>(&self, tree: &Tree, call: &'c str) -> Result<Cow<'c, str>, Fault> {
        with_marks(call, |account, sub_key| {
            let name = Self::name(account.as_bytes(), sub_key);
            Ok(self.has_added(&name) || records::is_written(tree, self.from, &name)?)
        })
    }

    /// Ends a block that leaves `system`: stores what it has listed, and forgets some of an ended list.
    pub fn record(
        list: Option<Self>,
        changes: &mut Changes,
        tree: &Tree,
        system: &System,
    ) -> Result<(), Fault> {
        if let Some(Self { from, added }) = list.filter(|it| Some(it.from) == system.writes_listed_from) {
            added.iter().for_each(|name| changes.written(from, name));
        }
        changes.forget_written(tree, system.writes_listed_from.unwrap_or(Height::MAX), FORGOTTEN_PER_BLOCK)
    }
}

impl State {
    /// A correction's call as the next block would run it.
    pub fn marked<'c>(&self, call: &'c str) -> Result<Cow<'c, str>, Fault> {
        WriteList::of(&self.system).map_or(Ok(call.into()), |list| list.mark(&self.tree, call))
    }
}
