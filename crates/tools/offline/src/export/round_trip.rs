//! Finds the records that an import of the rows would lose or change without a word.
//!
//! Only the module knows what its rows leave out. So each account's rows go through its `import` again, which must
//! give the stored bytes.

use super::members::Members;
use crate::{
    Error,
    genesis::import::{
        own::translator::Translator,
        row::{members, shown, text_field},
    },
    ledger::{
        large::Large,
        reader::{Logic, Opened, Reader, Record},
        scan::{Stored, Unit, part},
    },
};
use serde_json::Value;
use stepwise_engine::item::SETTINGS;
use stepwise_state::Range;

/// Takes the records of one account after another, each header first. It tells `members` of each account's owner.
pub struct Trip<'a> {
    module: Translator,
    members: &'a Members<'a>,
    account: Account,
}

/// What an account's records have shown so far.
#[derive(Default)]
struct Account {
    id: String,
    /// The stored header and its row, unless it is parked.
    stored: Option<(Vec<u8>, String)>,
    /// The header that the rows give.
    remade: Option<Vec<u8>>,
    loss: Option<String>,
    /// An import names such an account itself.
    is_refused: bool,
}

impl<'a> Trip<'a> {
    pub fn new(logic: &Logic, members: &'a Members<'a>) -> Result<Self, Error> {
        Ok(Self { module: Translator::new(&logic.current)?, members, account: Account::default() })
    }

    /// Takes the next records, and gives their rows.
    pub fn add(&mut self, mut opened: Opened) -> Result<Vec<String>, Error> {
        let records = self.add_records(&mut opened)?;
        opened.rows_of(records)
    }

    /// Takes one whose row is not wanted now.
    pub fn add_item(&mut self, reader: &mut Reader, range: Range, item: Stored) -> Result<(), Error> {
        self.add_records(&mut reader.open(&Unit::item(range, item))?).map(drop)
    }

    /// Takes a whole account that need not fit in memory.
    pub fn add_large(&mut self, reader: &mut Reader, account: &Large) -> Result<(), Error> {
        self.add_item(reader, Range::Headers, account.excerpt(Vec::new()).first)?;
        for parts in account.shares() {
            account.read(parts)?.into_items().try_for_each(|it| self.add_item(reader, Range::Entries, it))?;
        }
        Ok(())
    }

    fn add_records<'o>(&mut self, opened: &mut Opened<'o>) -> Result<Vec<Record<'o>>, Error> {
        opened.account.clone_into(&mut self.account.id);
        let records = opened.records()?;
        records.iter().try_for_each(|record| self.add_record(record, opened.is_parked))?;
        Ok(records)
    }

    /// A parked record has the old layout's bytes, so only its row can be missed.
    fn add_record(
        &mut self,
        record @ &Record { entry, body, .. }: &Record,
        is_parked: bool,
    ) -> Result<(), Error> {
        let fields = record.row().and_then(|row| members(row).ok()).unwrap_or_default();
        let field = |name| text_field(&fields, name);
        if self.account.id == SETTINGS {
            // An import refuses a setting's row, unless that passes for an account's.
            if entry.is_some() && (record.row().is_none() || field("account").is_some()) {
                self.lose(entry, "has no row of its own");
            }
            return Ok(());
        }
        if entry.is_none() {
            let marked = self.module.marked_owner(body).filter(|_| !is_parked);
            self.members.note(marked.or_else(|| field("owner")?.parse().ok()));
        }
        let Some(row) = record.row() else {
            self.lose(entry, "has no row");
            return Ok(());
        };
        let Ok(remade) = self.module.import(self.account.remade.as_deref(), row)? else {
            self.account.is_refused = true;
            return Ok(());
        };
        self.account.remade = Some(remade.header);
        if field("account").is_some_and(|id| id != self.account.id) {
            self.lose(entry, "has a row with another id");
        }
        match (entry, &remade.entry) {
            (None, None) => self.account.stored = (!is_parked).then(|| (body.to_vec(), row.to_owned())),
            (Some(key), Some(made)) if is_parked || (key, body) == (&made.0[..], &made.1[..]) => {}
            (Some(_), Some((key, body))) => self.differs(entry, row, (Some(key), body))?,
            _ => self.lose(entry, "comes back from its row as another kind of record"),
        }
        Ok(())
    }

    /// What the latest account would lose.
    pub fn end_account(&mut self) -> Result<Option<String>, Error> {
        if let Some(((stored, row), remade)) = self.account.stored.take().zip(self.account.remade.take())
            && stored != remade
        {
            self.differs(None, &row, (None, &remade))?;
        }
        let Account { loss, is_refused, .. } = std::mem::take(&mut self.account);
        Ok(loss.filter(|_| !is_refused))
    }

    /// Notes that a record's row gives another record, which an import sees only if that has another row.
    fn differs(
        &mut self,
        entry: Option<&[u8]>,
        row: &str,
        (key, body): (Option<&[u8]>, &[u8]),
    ) -> Result<(), Error> {
        let again = self.module.export(&self.account.id, key, body)?;
        let is_seen = |again: Value| self.module.unshown(row, &again).is_err();
        self.account.is_refused |= again.map_or(true, is_seen);
        self.lose(entry, "stores something that its row does not give back");
        Ok(())
    }

    fn lose(&mut self, entry: Option<&[u8]>, cause: &str) {
        let Account { id, loss, .. } = &mut self.account;
        loss.get_or_insert_with(|| {
            let whose =
                if id == SETTINGS { "the settings".to_owned() } else { format!("account {}", shown(id)) };
            format!("the {} of {whose} {cause}", part(entry))
        });
    }
}
