//! The work that a migration has left. No block's result depends on it.

use crate::{
    Cursor, Fault, Migration, State, Unit,
    item::{Item, account_key},
    migration::fold::Giant,
    records,
};
use std::collections::BTreeSet;
use stepwise_state::{Range, Totals, Tree};

/// What is left to convert. Unlike the counters, it falls with every turn of a large account's job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The old items that neither the sweep nor a job has passed, and the parked ones.
    pub items: u64,
    /// About how many bytes are still to be passed.
    pub bytes: u64,
    /// Those of them that lie in entries, while the sweep has seen only headers.
    pub unseen_bytes: u64,
    /// At least this many will count against a ceiling on items.
    pub units: u64,
}

impl State {
    /// What the open migration has left, from the sizes that the tree keeps.
    pub fn backlog(&self) -> Result<Option<Backlog>, Fault> {
        let Some(migration) = self.system().open_migration() else { return Ok(None) };
        let (tree, remaining) = (self.tree(), migration.progress.remaining);
        let position = migration.cursor.position();
        let ahead = position.map_or(Ok(Totals::default()), |(range, key)| tree.totals_from(range, key))?;
        let mut backlog = Backlog {
            items: remaining + migration.progress.parked,
            bytes: ahead.bytes,
            unseen_bytes: 0,
            units: remaining,
        };
        if self.conversion_of(migration)?.unit() == Unit::Account {
            backlog.units = remaining.min(ahead.items);
            backlog.add_folded_entries(tree, migration, &self.giants()?)?;
        } else if let Cursor::Headers(_) = migration.cursor {
            backlog.unseen_bytes = tree.totals(Range::Entries).bytes;
            backlog.bytes += backlog.unseen_bytes;
        }
        Ok(Some(backlog))
    }
}

impl Backlog {
    /// Counts the entries ahead of the cursor, except that a large account may be done or left wherever it lies.
    fn add_folded_entries(
        &mut self,
        tree: &Tree,
        migration: &Migration,
        giants: &[Giant],
    ) -> Result<(), Fault> {
        let cursor = migration.cursor.position().map(|(_, key)| key);
        self.bytes +=
            cursor.map_or(Ok(Totals::default()), |key| tree.totals_from(Range::Entries, key))?.bytes;

        let jobs = migration.jobs.all().iter().map(|job| account_key(&job.account).0.to_vec());
        for key in BTreeSet::from_iter(giants.iter().map(|(key, _)| key.clone()).chain(jobs)) {
            if cursor.is_some_and(|cursor| cursor <= &key[..]) {
                self.bytes -= tree.totals_under(Range::Entries, &key)?.bytes;
            }
            let Some(value) = tree.get(Range::Headers, &key)? else { continue };
            let header = Item::parse(Range::Headers, &key, &value)?;
            if header.layout == migration.from {
                let prefix = header.entry_prefix(0)?;
                let bookmark = records::bookmark(tree, &key)?;
                let first = tree.totals_from(Range::Entries, &prefix)?;
                let next = tree.totals_from(Range::Entries, bookmark.next_key().unwrap_or(&prefix))?;
                self.items -= first.items - next.items;
                self.bytes += tree.totals_under(Range::Entries, &prefix)?.bytes - (first.bytes - next.bytes);
            }
        }
        Ok(())
    }
}
