//! Where a sweep stands, as a [`Position`].

use crate::{
    Cursor, Fault, Migration, State,
    item::{Item, account_key},
    migration::fold::Bookmark,
    migration::sweep::Stage,
    migration::unit::stored,
    records,
};
use std::collections::BTreeMap;
use stepwise_state::{Range, Tree};
use stepwise_types::{Leg, Position};

impl Migration {
    /// The position on a leg that has no keys, with so much `left` to do on it.
    pub(crate) fn on_leg(&self, leg: Leg, left: u64) -> Position {
        Position {
            enacted_at: self.enacted_at,
            converters: self.converters.len() as u32,
            leg,
            key: Vec::new(),
            done: u64::MAX - left,
        }
    }

    /// The position among the items, while the open jobs have so much `left`.
    pub(crate) fn at_item(&self, retry: Option<&[u8]>, cursor: &Cursor, left: u64) -> Position {
        let (leg, key) = match (retry, cursor) {
            (Some(key), _) => (Leg::Retries, key),
            (None, Cursor::Headers(key)) => (Leg::Headers, &key[..]),
            (None, Cursor::Entries(key)) => (Leg::Entries, &key[..]),
            (None, Cursor::End) => (Leg::Passed, &[][..]),
        };
        Position { key: key.to_vec(), ..self.on_leg(leg, left) }
    }

    /// The position once the work on registers has begun.
    pub(crate) fn in_filing(&self, tree: &Tree) -> Position {
        if let Some(whole) = self.whole() {
            return Position { key: whole.next.clone(), ..self.on_leg(Leg::Merging, 0) };
        }
        match self.filing.as_ref().map(|filing| filing.waiting) {
            None => self.on_leg(Leg::Done, 0),
            Some(0) => self.on_leg(Leg::Deleting, tree.totals(Range::Cells).items),
            Some(waiting) => self.on_leg(Leg::Merging, waiting),
        }
    }

    /// The most old items that the job on the account with this key may still read. Every turn lowers it.
    pub(crate) fn left_of_job(&self, tree: &Tree, key: &[u8], bookmark: &Bookmark) -> Result<u64, Fault> {
        let value = stored(tree, Range::Headers, key)?;
        let prefix = Item::parse(Range::Headers, key, &value)?.entry_prefix(0)?;
        let items = 1 + tree.totals_under(Range::Entries, &prefix)?.items;
        let ahead = |key: &[u8]| tree.totals_from(Range::Entries, key).map(|totals| totals.items);
        let read =
            bookmark.next_key().map_or(Ok(0), |next| Ok::<_, Fault>(ahead(&prefix)? - ahead(next)?))?;
        Ok((self.converters.len() - bookmark.converter()) as u64 * items - read)
    }
}

impl Stage {
    /// Brings its position up to date.
    pub(crate) fn locate(&mut self) -> Result<(), Fault> {
        let Some(migration) = &self.system.migration else { return Ok(()) };
        if self.has_begun_filing || !migration.is_open() {
            self.position = migration.in_filing(&self.tree);
            return Ok(());
        }
        let mut left = BTreeMap::new();
        for job in migration.jobs.all() {
            let key = account_key(&job.account).0;
            let count = || migration.left_of_job(&self.tree, &key, &records::bookmark(&self.tree, &key)?);
            left.insert(key, self.left_of_jobs.get(&key).copied().map_or_else(count, Ok)?);
        }
        self.position = migration.at_item(migration.retry.as_deref(), &migration.cursor, left.values().sum());
        self.left_of_jobs = left;
        Ok(())
    }
}

impl State {
    /// Where the next block's sweep starts, if it has a migration.
    pub fn position(&self) -> Result<Option<Position>, Fault> {
        let system = self.with_giants(self.next_system()?)?;
        let is_open = system.open_migration().is_some();
        is_open.then(|| Ok(Stage::new(self.tree().clone(), system)?.position)).transpose()
    }
}
