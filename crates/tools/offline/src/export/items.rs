//! The rows of all headers and entries, in their order.
//!
//! The [round trip](super::round_trip) needs each account whole, and its rows are printed as they pass. Outside a fold
//! the entries come after all headers, so only they are exported twice.

use super::{members::Members, round_trip::Trip};
use crate::{
    Error,
    ledger::{
        large::Large,
        parallel::in_order,
        reader::Logic,
        scan::{Key, Stored, Unit, items_in, ledger_items, scan, scan_units},
    },
    meter::Meter,
};
use stepwise_state::{Range, Tree};

struct Items<'a, R> {
    tree: &'a Tree,
    logic: &'a Logic,
    members: &'a Members<'a>,
    meter: Meter,
    render: R,
}

/// Has `write` take what any thread has `render`ed of each batch of rows. Names what an import of them would lose, if anything.
pub fn write_all<T: Send>(
    tree: &Tree,
    logic: &Logic,
    members: &Members,
    render: impl Fn(Vec<String>) -> Result<T, Error> + Sync,
    write: &mut impl FnMut(T) -> Result<(), Error>,
) -> Result<Option<String>, Error> {
    logic.hasten_for(tree)?;
    let meter = Meter::new("exporting", ledger_items(tree), "items");
    let items = Items { tree, logic, members, meter, render };
    let (mut first, mut accounts) = (None, 0);
    let work = |units: Vec<Unit>| items.of_accounts(&units);
    scan_units(tree, true, work, |large, (following, lost)| {
        let large = large.map(|key| items.write_large(key, write)).transpose()?;
        for loss in large.flatten().into_iter().chain(lost) {
            accounts += 1;
            first.get_or_insert(loss);
        }
        write(following)
    })?;
    if !logic.folds() {
        drop(items.meter);
        let meter = Meter::new("exporting the entries", tree.totals(Range::Entries).items, "items");
        let items = Items { meter, ..items };
        scan(tree, Range::Entries, |entries| items.of_entries(entries), write)?;
    }
    Ok(first.map(|loss| format!("{loss} (such accounts: {accounts})")))
}

impl<T: Send, R: Fn(Vec<String>) -> Result<T, Error> + Sync> Items<'_, R> {
    /// The rows of some accounts' headers, in a fold those of their entries too, and what each would lose.
    fn of_accounts(&self, units: &[Unit]) -> Result<(T, Vec<String>), Error> {
        let (mut reader, mut trip) = (self.logic.reader(self.tree)?, Trip::new(self.logic, self.members)?);
        let (mut rows, mut lost) = (Vec::new(), Vec::new());
        for unit in units {
            if self.logic.folds() {
                rows.extend(trip.add(reader.open(unit)?)?);
            } else {
                rows.extend(trip.add(reader.open(&Unit::item(Range::Headers, unit.first.clone()))?)?);
                for entry in unit.entries.iter().flatten() {
                    trip.add_item(&mut reader, Range::Entries, entry.clone())?;
                }
            }
            lost.extend(trip.end_account()?);
        }
        self.meter.add(items_in(units));
        Ok(((self.render)(rows)?, lost))
    }

    /// The same for an account that need not fit in memory, whose rows it writes itself.
    fn write_large(
        &self,
        key: &Key,
        write: &mut impl FnMut(T) -> Result<(), Error>,
    ) -> Result<Option<String>, Error> {
        let (stored, mut reader) = (Large::open(self.tree, key)?, self.logic.reader(self.tree)?);
        let items = 1 + stored.entries as u64;
        let folded = if self.logic.folds() { stored.meant_by(self.logic)?.converted } else { None };
        let account = folded.unwrap_or(stored);
        if self.logic.folds() {
            let work = |parts: Option<_>| {
                let (has_header, cursor) = (parts.is_none(), account.cursor(Default::default()));
                let entries = parts.map(|parts| account.read(parts)).transpose()?.unwrap_or_default();
                let excerpt = account.excerpt(entries.into_items().collect());
                (self.render)(
                    self.logic.reader(self.tree)?.open_excerpt(&excerpt, &cursor, has_header)?.rows()?,
                )
            };
            in_order([None].into_iter().chain(account.shares().map(Some)), work, write)?;
        } else {
            let header = Unit::item(Range::Headers, account.excerpt(Vec::new()).first);
            write((self.render)(reader.open(&header)?.rows()?)?)?;
        }
        let mut trip = Trip::new(self.logic, self.members)?;
        trip.add_large(&mut reader, &account)?;
        self.meter.add(items);
        trip.end_account()
    }

    fn of_entries(&self, entries: Vec<Stored>) -> Result<T, Error> {
        let (mut reader, mut rows) = (self.logic.reader(self.tree)?, Vec::new());
        self.meter.add(entries.len() as u64);
        for entry in entries {
            rows.extend(reader.open(&Unit::item(Range::Entries, entry))?.rows()?);
        }
        (self.render)(rows)
    }
}
