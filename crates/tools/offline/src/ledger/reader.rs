//! Reads stored items as rows, in the meaning that the ledger gives them.

use crate::{
    Error,
    ledger::{
        large::Cursor,
        scan::{Stored, Unit, run_of},
    },
};
use bytes::Bytes;
use std::borrow::Cow;
use stepwise_engine::{
    AccountRun, Conversion, Converter, Folded, LIGHT_WEIGHT, Migration, RUN_ITEMS, State, Unfolded,
    item::{ENTRY_PREFIX_BYTES, Item},
};
use stepwise_state::{Batch, Range, Tree};
use stepwise_types::Layout;
use stepwise_vm::{Abort, Block, Failure, Ledger, Manifest, PlaceRef, Runtime, Stop, Viewer};

/// The headers that [`Names`] passes before it looks one up from the root instead.
const NEAR_HEADERS: usize = 128;

/// From so many items on, a second compilation of a module pays.
const HASTENED_ITEMS: u64 = 100_000;

/// The code that gives a state's items their meaning.
pub struct Logic {
    /// The code that runs.
    pub current: Runtime,
    /// While a migration is open: the code of the old layout, and the way out of it.
    pub migration: Option<(Runtime, Conversion)>,
    /// The modules that define the cells of the layout in force, if it has registers.
    pub definers: Vec<Runtime>,
    /// If the next conversion must keep owners: the modules that read them in the old layout and in the one in force.
    pub owner_readers: Option<[Runtime; 2]>,
}

impl Logic {
    pub fn of(state: &State) -> Result<Self, Error> {
        Self::with(state, state.system().open_migration())
    }

    fn with(state: &State, migration: Option<&Migration>) -> Result<Self, Error> {
        let reader = state.system().owner_reader();
        let old_reader = migration.map_or(reader, |it| it.ownership.old_reader.unwrap_or(it.old_code));
        // A genesis folder founds a chain on the newest protocol.
        let checks_owners = state.rules().checks_owners || state.genesis_document().validators.is_empty();
        let owner_readers =
            if checks_owners { Some([state.compiled(&old_reader)?, state.compiled(&reader)?]) } else { None };
        let migration = match migration {
            Some(migration) => Some((state.compiled(&migration.old_code)?, state.conversion_of(migration)?)),
            None => None,
        };
        Ok(Self { current: state.runtime()?, migration, definers: state.definers()?, owner_readers })
    }

    /// The logic of the next block, even if that begins a migration which has nothing to convert.
    pub fn of_next_block(state: &State) -> Result<Self, Error> {
        let next = state.as_enacted()?;
        let begins = next.system().layout != state.system().layout;
        Self::with(&next, next.system().migration.as_ref().filter(|it| begins || it.is_open()))
    }

    /// The logic once `next` is enacted: a new migration, a repair of the open one, or only new rules.
    pub fn upgraded(self, next: Runtime) -> Result<Self, Error> {
        let (layout, Manifest { layout: to, converts_from, .. }) =
            (self.current.manifest().layout, next.manifest());
        let mut definers = self.definers;
        let owner_readers =
            self.owner_readers.map(|[old, new]| if *to == layout { [old, new] } else { [new, next.clone()] });
        // No block lists what it hands over, so the height does not matter.
        let checked = |conversion: Conversion| match owner_readers.clone() {
            Some(readers) => conversion.checking_owners(readers, &[0]),
            None => conversion,
        };
        let migration = match self.migration {
            None if *to == layout => None,
            None if *to > layout && *converts_from == Some(layout) => {
                let old_definers = std::mem::replace(&mut definers, vec![next.clone()]);
                Some((
                    self.current.clone(),
                    checked(Conversion::new(self.current, next.clone()).counted_by(old_definers)),
                ))
            }
            Some((old, conversion)) if *to == layout && *converts_from == Some(conversion.from()) => {
                conversion.takes_repair(next.manifest()).map_err(Error::Refused)?;
                definers.push(next.clone());
                Some((old, checked(conversion.repaired_by(next.clone()))))
            }
            Some(open) if *to == layout => Some(open),
            Some(_) => {
                let cause =
                    format!("the module stores layout {to}, but a migration to layout {layout} is open");
                return Err(Error::Refused(cause));
            }
            None => {
                let cause =
                    format!("the module stores layout {to}, and does not convert from layout {layout}");
                return Err(Error::Refused(cause));
            }
        };
        definers.retain(|module| !module.manifest().registers.is_empty());
        Ok(Self { current: next, migration, definers, owner_readers })
    }

    /// Whether accounts convert whole.
    pub fn folds(&self) -> bool {
        self.migration.as_ref().is_some_and(|(_, conversion)| conversion.folds())
    }

    /// Prepares for reading every item of `tree`.
    pub fn hasten_for(&self, tree: &Tree) -> Result<(), Error> {
        if super::scan::ledger_items(tree) >= HASTENED_ITEMS {
            self.current.hasten()?;
        }
        Ok(())
    }

    /// The instances that one thread needs to read `tree`.
    pub fn reader<'a>(&self, tree: &'a Tree) -> Result<Reader<'a>, Error> {
        let old = match &self.migration {
            Some((old, conversion)) => Some((old.viewer()?, conversion.converter()?, conversion.clone())),
            None => None,
        };
        let (layout, current) = (self.current.manifest().layout, self.current.viewer()?);
        Ok(Reader { names: Names::new(tree), layout, current, old, converted: None })
    }
}

/// Converts an old unit. Gives the work done, and the result or why the last converter failed.
pub fn convert(converter: &mut Converter, unit: &Unit) -> Result<(u64, Result<Unit, String>), Error> {
    let Unit { range, first: (key, value), entries } = unit;
    let first = Item::parse(*range, key, value)?;
    let Some(entries) = entries else {
        let mut out = Vec::with_capacity(value.len() + 64);
        let converted = converter.convert(&first, &mut out)?;
        let new = || Ok(Unit::item(*range, (key.clone(), out.into())));
        return Ok((converted.weight, converted.failure.map_or_else(new, |it| Err(converter.explain(it)))));
    };
    let (weight, result) = converter.fold(&first, entries, u64::MAX)?;
    let result = match result {
        Ok(Folded { header, entries }) => {
            Ok(Unit { range: *range, first: (key.clone(), header.into()), entries: Some(entries) })
        }
        Err(Unfolded::Failed(reason)) => Err(stepwise_types::reason::in_words(reason)),
        Err(Unfolded::Large) => unreachable!("there is no limit"),
    };
    Ok((weight, result))
}

/// Converts whole accounts in runs, as the validators' trial does. It gives nothing for one that keeps an old item.
pub fn convert_accounts<'u>(
    converter: &mut Converter,
    to: Layout,
    accounts: impl IntoIterator<Item = &'u Unit>,
) -> Result<Vec<Option<Unit>>, Error> {
    let (_, new) = converter.convert_accounts(&run_of(accounts))?;
    Ok((0..new.len()).map(|account| new.has_layout(account, to).then(|| Unit::of(&new, account))).collect())
}

/// Converts a unit's old items, together in a fold, and else one by one.
pub fn convert_whole(
    converter: &mut Converter,
    conversion: &Conversion,
    unit: &Unit,
) -> Result<Result<Unit, String>, Error> {
    if conversion.folds() || unit.entries.is_none() {
        return Ok(convert(converter, unit)?.1);
    }
    let old = unit.stored().map(|(range, (key, value))| (range, &key[..], &value[..]));
    let (new, failure) = convert_items(converter, conversion.from(), old)?;
    let mut items = new.into_items();
    let first = items.next().expect("a unit has an item");
    Ok(failure.map_or_else(|| Ok(Unit { range: unit.range, first, entries: Some(items.collect()) }), Err))
}

/// Converts each of some items that has layout `from`, outside a fold. One that fails stays, and the first such failure comes too.
pub fn convert_items<'a>(
    converter: &mut Converter,
    from: Layout,
    stored: impl Iterator<Item = (Range, &'a [u8], &'a [u8])>,
) -> Result<(Batch, Option<String>), Error> {
    let stored = Vec::from_iter(stored);
    let items = stored
        .iter()
        .map(|(range, key, value)| Item::parse(*range, key, value))
        .collect::<Result<Vec<_>, _>>()?;
    let bytes: usize = stored.iter().map(|(_, key, value)| key.len() + value.len()).sum();
    let (mut new, mut values, mut failure, mut is_light) =
        (Batch::with_capacity(bytes + bytes / 4), Vec::new(), None, true);
    while let Some(item) = items.get(new.len()) {
        let coming = &items[new.len()..];
        // A run gives up on a heavy item.
        let old = coming.iter().take(RUN_ITEMS).take_while(|item| is_light && item.layout == from).count();
        values.clear();
        let run =
            if old > 0 { converter.convert_run(&coming[..old], &mut values, |_| ()) } else { Vec::new() };
        run.iter().for_each(|(_, span)| new.push(stored[new.len()].1, &values[span.clone()]));
        if run.is_empty() {
            let (_, key, mut value) = stored[new.len()];
            values.clear();
            if item.layout == from {
                let converted = converter.convert(item, &mut values)?;
                is_light = converted.weight <= LIGHT_WEIGHT;
                match converted.failure {
                    Some(reason) => _ = failure.get_or_insert_with(|| converter.explain(reason)),
                    None => value = &values,
                }
            }
            new.push(key, value);
        }
    }
    Ok((new, failure))
}

/// Turns items into rows on one thread.
pub struct Reader<'a> {
    names: Names<'a>,
    layout: Layout,
    current: Viewer,
    old: Option<(Viewer, Converter, Conversion)>,
    converted: Option<Unit>,
}

/// A unit in the layout that gives it its meaning, with the code that reads that layout.
pub struct Opened<'a> {
    pub account: &'a str,
    pub unit: &'a Unit,
    instance: &'a mut Viewer,
    /// Whether it is old and was not converted.
    pub is_parked: bool,
    /// All of the account, if the unit has only some of its entries.
    whole: Option<&'a Cursor<'a>>,
    /// Whether another excerpt has the header's row.
    skips_header: bool,
}

impl Reader<'_> {
    /// Converts many accounts faster than [`Self::open`] would. It gives nothing outside a migration.
    pub fn convert_ahead(&mut self, accounts: &AccountRun) -> Result<Option<AccountRun>, Error> {
        let converted = self.old.as_mut().map(|(_, converter, _)| converter.convert_accounts(accounts));
        Ok(converted.transpose()?.map(|(_, run)| run))
    }

    /// What reads the items that are converted.
    pub fn viewer(&mut self) -> &mut Viewer {
        &mut self.current
    }

    /// Converts a unit if it is old and can be. In a fold, no single item can but an amended header.
    pub fn open<'a>(&'a mut self, unit: &'a Unit) -> Result<Opened<'a>, Error> {
        let item = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
        let account = self.names.of(&item)?;
        let current = Opened {
            account,
            unit,
            instance: &mut self.current,
            is_parked: false,
            whole: None,
            skips_header: false,
        };
        if unit.items().all(|item| item.is_ok_and(|item| item.layout == self.layout)) {
            return Ok(current);
        }
        let stray = || Error::Fault(format!("account {account:?} has an item of layout {}", item.layout));
        let (old, converter, conversion) = self.old.as_mut().ok_or_else(stray)?;
        self.converted = if !conversion.folds() || unit.entries.is_some() {
            convert_whole(converter, conversion, unit)?.ok()
        } else {
            item.amended_value()?.map(|value| Unit::item(unit.range, (unit.first.0.clone(), value.into())))
        };
        Ok(match &self.converted {
            Some(unit) => Opened { unit, ..current },
            None => Opened { instance: old, is_parked: true, ..current },
        })
    }

    /// Takes an excerpt of an account as it is. Only one of them `has_header` among its rows.
    pub fn open_excerpt<'a>(
        &'a mut self,
        unit: &'a Unit,
        whole: &'a Cursor<'a>,
        has_header: bool,
    ) -> Result<Opened<'a>, Error> {
        let header = Item::parse(unit.range, &unit.first.0, &unit.first.1)?;
        let is_parked = header.layout != self.layout;
        let instance = self.old.as_mut().filter(|_| is_parked).map_or(&mut self.current, |(old, ..)| old);
        Ok(Opened {
            account: self.names.of(&header)?,
            unit,
            instance,
            is_parked,
            whole: Some(whole),
            skips_header: !has_header,
        })
    }

    /// One item's row. Empty if the runtime gives none for it.
    pub fn row(&mut self, range: Range, key: &[u8], value: &Bytes) -> Result<String, Error> {
        let unit = Unit::item(range, (key.to_vec(), value.clone()));
        Ok(self.open(&unit)?.records()?.pop().and_then(|record| record.exported.ok()).unwrap_or_default())
    }
}

/// An item, and what its runtime's `export` makes of it.
pub struct Record<'a> {
    pub entry: Option<&'a [u8]>,
    pub body: &'a [u8],
    /// The row, which may be empty, or the runtime's failure.
    pub exported: Result<String, String>,
}

impl Record<'_> {
    pub fn row(&self) -> Option<&str> {
        self.exported.as_deref().ok().filter(|row| !row.is_empty())
    }
}

impl<'a> Opened<'a> {
    /// The rows of those items for which the runtime has one.
    pub fn rows(&mut self) -> Result<Vec<String>, Error> {
        let records = self.records()?;
        self.rows_of(records)
    }

    /// The same, given its [records](Self::records).
    pub fn rows_of(&self, records: Vec<Record>) -> Result<Vec<String>, Error> {
        let account = self.account;
        let failed = |failure| {
            let account = stepwise_types::account_in_words(account);
            Error::Fault(format!(
                "the ledger's code cannot export an item of {account}: {failure}. An upgrade that changes only \
                 the rules can mend its `export`"
            ))
        };
        let rows = records.into_iter().map(|record| record.exported.map_err(failed));
        rows.filter(|row| !row.as_ref().is_ok_and(String::is_empty)).collect()
    }

    /// Every item's sub-key and body.
    pub fn items(&self) -> Result<Vec<stepwise_inspect::Item<'a>>, Error> {
        let mut items = Vec::with_capacity(self.unit.len());
        for item in self.unit.items() {
            items.push(item.map(|item| stepwise_inspect::Item { key: item.entry, body: item.body })?);
        }
        Ok(items)
    }

    /// Every item, exported.
    pub fn records(&mut self) -> Result<Vec<Record<'a>>, Error> {
        self.records_where(|_| true)
    }

    /// The same for the items whose sub-key is wanted.
    pub fn records_where(
        &mut self,
        is_wanted: impl Fn(Option<&[u8]>) -> bool,
    ) -> Result<Vec<Record<'a>>, Error> {
        let (unit, account) = (self.unit, self.account);
        let export = |item: Result<Item<'a>, _>| {
            let Item { entry, body, .. } = item?;
            let exported = self.instance.export(account, entry, body, text)?;
            Ok(Record { entry, body, exported })
        };
        unit.items()
            .skip(self.skips_header.into())
            .filter(|item| item.as_ref().map_or(true, |item| is_wanted(item.entry)))
            .map(export)
            .collect()
    }

    /// The answer to a query that reads this unit alone, which saves looking it up again. Nothing if the
    /// query needs more.
    pub fn answer(&mut self, request: &str, block: Block) -> Result<Option<Result<String, String>>, Error> {
        let answer = match &mut self.whole {
            Some(whole) => self.instance.query(request, whole, text),
            None => self.instance.query(
                request,
                &mut OneUnit { account: self.account, unit: self.unit, block },
                text,
            ),
        };
        match answer {
            Ok(answer) => Ok(Some(answer)),
            Err(Stop::Aborted) => Ok(None),
            Err(Stop::Fault(fault)) => Err(fault.into()),
        }
    }
}

fn text(output: Result<&[u8], Failure>) -> Result<String, String> {
    output.and_then(stepwise_vm::line).map(str::to_owned).map_err(|failure| failure.to_string())
}

struct OneUnit<'a> {
    account: &'a str,
    unit: &'a Unit,
    block: Block,
}

impl OneUnit<'_> {
    /// The account's first entry whose sub-key is not `skipped`, if the unit has all its entries.
    fn entry(
        &self,
        account: &str,
        skipped: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<(Item<'_>, &Bytes)>, Abort> {
        let entries = self.unit.entries.as_ref().filter(|_| account == self.account).ok_or(Abort)?;
        let index = entries.partition_point(|(key, _)| skipped(&key[ENTRY_PREFIX_BYTES..]));
        let Some((key, value)) = entries.get(index) else { return Ok(None) };
        Ok(Some((Item::parse(Range::Entries, key, value).map_err(|_| Abort)?, value)))
    }
}

impl Ledger for OneUnit<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        let first = self.unit.items().next().and_then(Result::ok).ok_or(Abort)?;
        if place.account == self.account && place.entry == first.entry {
            return Ok(Some(first.body.into()));
        }
        let wanted = place.entry.ok_or(Abort)?;
        let found =
            self.entry(place.account, |key| key < wanted)?.filter(|(item, _)| item.entry == place.entry);
        Ok(found.map(|(item, _)| item.body.into()))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        let found = self.entry(account, |key| key <= after)?;
        Ok(found.map(|(item, value)| (item.entry.unwrap_or_default().to_vec(), value.slice_ref(item.body))))
    }

    fn block(&self) -> Block {
        self.block
    }
}

/// Finds the account id of an item. Only headers store it.
pub struct Names<'a> {
    tree: &'a Tree,
    key: Option<[u8; 32]>,
    id: String,
    /// The headers after `key`. A scan of entries wants them in that order.
    following: Box<dyn Iterator<Item = stepwise_state::Result<Stored>> + Send>,
}

impl<'a> Names<'a> {
    pub fn new(tree: &'a Tree) -> Self {
        Self { tree, key: None, id: String::new(), following: Box::new(std::iter::empty()) }
    }

    pub fn of(&mut self, item: &Item) -> Result<&str, Error> {
        if item.entry.is_none() {
            item.account()?.0.clone_into(&mut self.id);
        } else if self.key != Some(*item.account_key) {
            let header = self.header(item.account_key)?;
            Item::parse(Range::Headers, item.account_key, &header)?.account()?.0.clone_into(&mut self.id);
        }
        self.key = Some(*item.account_key);
        Ok(&self.id)
    }

    /// The stored header of an account.
    pub fn header(&mut self, wanted: &[u8]) -> Result<Bytes, Error> {
        let mut near = self.following.by_ref().take(NEAR_HEADERS);
        let near = near.find(|it| it.as_ref().map_or(true, |(key, _)| key[..] >= *wanted)).transpose()?;
        if let Some((_, header)) = near.filter(|(key, _)| key == wanted) {
            return Ok(header);
        }
        self.following = Box::new(self.tree.items(Range::Headers, wanted));
        let found = self.following.next().transpose()?.filter(|(key, _)| key == wanted);
        found.map(|(_, header)| header).ok_or_else(|| Error::Fault("an entry has no header".to_owned()))
    }
}
