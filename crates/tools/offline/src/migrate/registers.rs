//! The reference for registers: indexes and sums counted from the records alone, and pots.
//!
//! It shares the call to a module's `cells` with the live chain, and neither its runs nor its updates.

use crate::{
    Error,
    genesis::import::sorter::ItemSorter,
    ledger::{
        reader::{Logic, Names},
        scan::{LEDGER, Stretch, ledger_items, scan_stretches},
    },
    meter::Meter,
    migrate::totals::Sums,
};
use stepwise_engine::{
    AccountRun,
    item::Item,
    registers::{CellList, Counter, PotCell, decode_amount, encode_amount, is_gift_record, visit_pots},
};
use stepwise_state::{Batch, Range, Store, Tree};
use stepwise_types::account_in_words;
use stepwise_vm::{Runtime, abi::Register};

/// The headers, and the entries, from which the size of all cells is estimated.
const SAMPLE_ITEMS: usize = 2048;

/// Cells on their way into key order.
pub struct Recount<'a> {
    logic: &'a Logic,
    sorter: ItemSorter,
    /// The money that was in pots already.
    pub in_pots: Sums,
    /// The money that the old headers give them.
    pub given: Sums,
}

impl<'a> Recount<'a> {
    /// Starts with no cells.
    pub fn new(logic: &'a Logic) -> Result<Self, Error> {
        let sorter = ItemSorter::new(ItemSorter::LEDGER_BYTES)?;
        Ok(Self { logic, sorter, in_pots: Sums::default(), given: Sums::default() })
    }

    /// Starts with the pots and the record of gifts, as they are once all of `tree` is converted.
    pub fn of_pots(tree: &Tree, logic: &'a Logic) -> Result<Self, Error> {
        let (registers, mut sorter) =
            (&logic.current.manifest().registers, ItemSorter::new(ItemSorter::LEDGER_BYTES)?);
        let (mut in_pots, mut given) = (Sums::default(), Sums::default());
        let mut add =
            |money: &mut Sums, key: &[u8], amount: &[u8]| match PotCell::read(registers, key, amount) {
                Some(cell) => {
                    money.add_to(cell.asset, cell.bucket, cell.amount);
                    sorter.push(key, amount)
                }
                None if is_gift_record(key) => sorter.push(key, amount),
                None => Ok(()),
            };
        visit_pots(tree, registers, |key, amount| add(&mut in_pots, key, amount))?;
        if let Some((_, conversion)) = logic.migration.as_ref().filter(|(_, it)| it.gives()) {
            let convert = |stretch: Stretch| {
                let (mut converter, mut cells) = (conversion.converter()?, Vec::new());
                for (key, value) in read_if(stretch.range == Range::Headers, &stretch)?.iter() {
                    let header = Item::parse(Range::Headers, key, value)?;
                    if header.layout == conversion.from() {
                        converter.convert(&header, &mut Vec::new())?;
                        cells.push(converter.entering().clone());
                    }
                }
                Ok(cells)
            };
            scan_stretches(tree, convert, |cells: Vec<CellList>| {
                cells
                    .iter()
                    .flat_map(CellList::iter)
                    .try_for_each(|(key, amount)| add(&mut given, key, amount))
            })?;
        }
        Ok(Self { logic, sorter, in_pots, given })
    }

    /// Adds the cells of all records.
    pub fn add_records(&mut self, tree: &Tree) -> Result<(), Error> {
        let (logic, meter) =
            (self.logic, Meter::new("counting indexes and sums", ledger_items(tree), "items"));
        let count = |stretch: Stretch| {
            let items =
                read_if(Counter::new(&logic.definers)?.counts(stretch.range == Range::Entries), &stretch)?;
            meter.add(items.len() as u64);
            logic.cells_of(tree, stretch.range, &items)
        };
        scan_stretches(tree, count, |cells| self.add(&cells, false))
    }

    /// Adds the cells of some records, or takes them away if those are `gone`.
    pub fn add(&mut self, cells: &CellList, gone: bool) -> Result<(), Error> {
        let registers = self.logic.registers();
        let mut cells = cells.iter().filter(|(key, _)| registers.iter().any(|it| it.number == key[0]));
        cells.try_for_each(|(key, amount)| self.push(key, amount, gone))
    }

    /// Sets stored cells that have come or `gone` against those of records, so that nothing is left if they agree.
    /// A pot's cells have no record, and count as `money`. Says whether all are stored as a recount would store them.
    pub fn offset(&mut self, stored: &Batch, gone: bool, money: &mut Sums) -> Result<bool, Error> {
        let (mut is_canonical, mut again) = (true, Vec::new());
        for (key, amount) in stored.iter() {
            again.clear();
            encode_amount(decode_amount(amount), &mut again);
            is_canonical &= again == amount && decode_amount(amount) != 0;
            match PotCell::read(self.logic.registers(), key, amount) {
                Some(cell) => money.add_to(cell.asset, cell.bucket, cell.amount),
                None => self.push(key, amount, !gone)?,
            }
        }
        Ok(is_canonical)
    }

    fn push(&mut self, key: &[u8], amount: &[u8], is_negated: bool) -> Result<(), Error> {
        if !is_negated {
            return self.sorter.push(key, amount);
        }
        let mut negated = Vec::new();
        encode_amount(-decode_amount(amount), &mut negated);
        self.sorter.push(key, &negated)
    }

    /// Shows `visit` each cell's key and stored value, in order.
    pub fn finish(self, mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let mut sorted = self.sorter.finish()?.peekable();
        while let Some([key, mut value]) = sorted.next().transpose()? {
            let mut total = decode_amount(&value);
            while let Some(same) = sorted.next_if(|next| next.as_ref().is_ok_and(|[other, _]| *other == key))
            {
                total += decode_amount(&same?[1]);
            }
            value.clear();
            encode_amount(total, &mut value);
            if total != 0 {
                visit(&key, &value)?;
            }
        }
        Ok(())
    }

    /// Counts the records of `tree`, and gives it those cells in place of its own.
    pub fn store(mut self, tree: &Tree, store: &Store) -> Result<Tree, Error> {
        self.add_records(tree)?;
        self.store_counted(tree, store)
    }

    /// The same if they have been counted.
    pub fn store_counted(self, tree: &Tree, store: &Store) -> Result<Tree, Error> {
        let mut builder = store.builder();
        self.finish(|key, value| Ok(builder.push(Range::Cells, key, value)?))?;
        Ok(tree.with_range_of(Range::Cells, &builder.finish()?))
    }
}

impl Logic {
    pub fn registers(&self) -> &[Register] {
        &self.current.manifest().registers
    }

    /// The cells of some records of the accounts in `tree`. One that did not convert counts only in the registers that are carried on.
    pub fn cells_of(&self, tree: &Tree, range: Range, records: &Batch) -> Result<CellList, Error> {
        let mut cells = CellList::default();
        if self.registers().is_empty() {
            return Ok(cells);
        }
        let old_definers = self.migration.as_ref().map_or(&[][..], |(_, it)| it.old_definers());
        let (mut new, mut old) = (Counter::new(&self.definers)?, Counter::new(old_definers)?);
        for (key, value) in records.iter() {
            let item = Item::parse(range, key, value)?.latest();
            let counter = if item.layout == self.current.manifest().layout { &mut new } else { &mut old };
            if let Err(failure) = counter.count(&item, &mut cells)?.result {
                let account = account_in_words(Names::new(tree).of(&item)?);
                return Err(Error::Refused(format!(
                    "the code cannot give the cells of an item of {account}: {failure}"
                )));
            }
        }
        Ok(cells)
    }

    /// About the size of the cells that the records of `tree` have under it, from its first accounts.
    pub fn cell_bytes(&self, tree: &Tree) -> Result<u64, Error> {
        if self.registers().is_empty() {
            return Ok(0);
        }
        let [headers, entries] = LEDGER.map(|range| tree.batch(range, &[], None, SAMPLE_ITEMS));
        let mut run = AccountRun::of(&headers?, &entries?)?;
        if let Some((_, conversion)) = &self.migration {
            run = conversion.converter()?.convert_accounts(&run)?.1;
        }
        let (mut counter, mut sampled) = (Counter::new(&self.definers)?, [(0, 0); 2]);
        for item in (0..run.len()).flat_map(|account| run.account(account)) {
            let (item, mut cells) = (item?, CellList::default());
            if item.layout == self.current.manifest().layout
                && counter.count(&item, &mut cells)?.result.is_ok()
            {
                let (items, bytes) = &mut sampled[usize::from(item.entry.is_some())];
                *items += 1;
                *bytes += cells.iter().map(|(key, amount)| (key.len() + amount.len()) as u64).sum::<u64>();
            }
        }
        let scaled =
            |(range, (items, bytes)): (_, (u64, u64))| tree.totals(range).items * bytes / items.max(1);
        Ok(LEDGER.into_iter().zip(sampled).map(scaled).sum())
    }

    /// A converted `tree` as a new chain needs it. There, the code in force defines the cells alone.
    pub fn counted_for_genesis(&self, tree: Tree, store: &Store) -> Result<Tree, Error> {
        if self.definers.iter().map(Runtime::hash).all(|hash| hash == self.current.hash()) {
            return Ok(tree);
        }
        let alone = Self {
            current: self.current.clone(),
            migration: None,
            definers: vec![self.current.clone()],
            owner_readers: None,
        };
        Recount::of_pots(&tree, &alone)?.store(&tree, store)
    }
}

fn read_if(is_wanted: bool, stretch: &Stretch) -> Result<Batch, Error> {
    if is_wanted { stretch.read() } else { Ok(Default::default()) }
}
