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
        scan::{Key, Stored, Unit, items_in, ledger_items, part, scan_units},
    },
    meter::Meter,
};
use serde_json::Value;
use std::borrow::Cow;
use stepwise_engine::item::SETTINGS;
use stepwise_state::{Range, Tree};

/// Names what would be lost, if anything. It tells `members` of each account's owner.
pub fn lost_records(tree: &Tree, logic: &Logic, members: &Members) -> Result<Option<String>, Error> {
    let meter = Meter::new("checking the rows", ledger_items(tree), "items");
    let (mut first, mut accounts) = (None, 0);
    let work = |units: Vec<Unit>| {
        let (mut reader, mut trip) = (logic.reader(tree)?, Trip::new(logic, members)?);
        let mut lost = Vec::new();
        for unit in &units {
            if logic.folds() {
                trip.add(reader.open(unit)?)?;
            } else {
                unit.stored()
                    .try_for_each(|(range, item)| trip.add_item(&mut reader, range, item.clone()))?;
            }
            lost.extend(trip.end_account()?);
        }
        meter.add(items_in(&units));
        Ok(lost)
    };
    scan_units(tree, true, work, |large, following: Vec<String>| {
        let large = large.map(|key| of_large(tree, logic, members, key, &meter)).transpose()?;
        for loss in large.flatten().into_iter().chain(following) {
            accounts += 1;
            first.get_or_insert(loss);
        }
        Ok(())
    })?;
    Ok(first.map(|loss| format!("{loss} (such accounts: {accounts})")))
}

/// The same for an account that need not fit in memory.
fn of_large(
    tree: &Tree,
    logic: &Logic,
    members: &Members,
    key: &Key,
    meter: &Meter,
) -> Result<Option<String>, Error> {
    let stored = Large::open(tree, key)?;
    let folded = if logic.folds() { stored.meant_by(logic)?.converted } else { None };
    let account = folded.as_ref().unwrap_or(&stored);
    let (mut reader, mut trip) = (logic.reader(tree)?, Trip::new(logic, members)?);
    trip.add_item(&mut reader, Range::Headers, account.excerpt(Vec::new()).first)?;
    for parts in account.shares() {
        account
            .read(parts)?
            .into_items()
            .try_for_each(|it| trip.add_item(&mut reader, Range::Entries, it))?;
    }
    meter.add(1 + stored.entries as u64);
    trip.end_account()
}

/// Takes the records of one account after another, each header first.
struct Trip<'a> {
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
    fn new(logic: &Logic, members: &'a Members<'a>) -> Result<Self, Error> {
        Ok(Self { module: Translator::new(&logic.current)?, members, account: Account::default() })
    }

    fn add_item(&mut self, reader: &mut Reader, range: Range, item: Stored) -> Result<(), Error> {
        self.add(reader.open(&Unit::item(range, item))?)
    }

    fn add(&mut self, mut opened: Opened) -> Result<(), Error> {
        opened.account.clone_into(&mut self.account.id);
        opened.records()?.iter().try_for_each(|record| self.add_record(record, opened.is_parked))
    }

    /// A parked record has the old layout's bytes, so only its row can be missed.
    fn add_record(
        &mut self,
        record @ &Record { entry, body, .. }: &Record,
        is_parked: bool,
    ) -> Result<(), Error> {
        if self.account.id == SETTINGS {
            // An import refuses a setting's row, unless that passes for an account's.
            if entry.is_some() && record.row().is_none_or(|row| field(row, "account").is_some()) {
                self.lose(entry, "has no row of its own");
            }
            return Ok(());
        }
        if entry.is_none() {
            let marked = self.module.marked_owner(body).filter(|_| !is_parked);
            self.members.note(marked.or_else(|| field(record.row()?, "owner")?.parse().ok()));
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
        if field(row, "account").is_some_and(|id| id != self.account.id) {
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
    fn end_account(&mut self) -> Result<Option<String>, Error> {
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

/// A row's field, if that is a string.
fn field<'a>(row: &'a str, name: &str) -> Option<Cow<'a, str>> {
    text_field(&members(row).ok()?, name)
}
