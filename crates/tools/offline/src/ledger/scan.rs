//! Reads a whole range on all cores, in bounded memory, and hands over the results in key order.

use crate::{
    Error,
    ledger::parallel::{PART_BYTES, in_order},
};
use bytes::Bytes;
use stepwise_engine::{
    AccountRun, Fault,
    item::{ENTRY_PREFIX_BYTES, Item, SETTINGS, account_key},
};
use stepwise_state::{Batch, Range, Tree};

/// Bounds the list of parts. Only a range of hundreds of gigabytes gets larger ones.
const MAX_PARTS: u64 = 1 << 20;

/// The key of an account's header, and the start of its entries' keys.
pub type Key = [u8; 32];

/// A key and its value.
pub type Stored = (Vec<u8>, Bytes);

/// The two ranges that hold accounts.
pub const LEDGER: [Range; 2] = [Range::Headers, Range::Entries];

/// The headers and entries in a tree.
pub fn ledger_items(tree: &Tree) -> u64 {
    LEDGER.iter().map(|range| tree.totals(*range).items).sum()
}

/// The bytes of a tree's headers and entries.
pub fn ledger_bytes(tree: &Tree) -> u64 {
    LEDGER.iter().map(|range| tree.totals(*range).bytes).sum()
}

/// Counts the headers and entries that are stored in `layout`.
pub fn items_of_layout(tree: &Tree, layout: stepwise_types::Layout) -> Result<u64, Error> {
    let count = |stretch: Stretch| {
        let has_it = |(key, value)| Ok(u64::from(Item::parse(stretch.range, key, value)?.layout == layout));
        let items = stretch.read()?;
        items.iter().map(has_it).sum()
    };
    let mut total = 0;
    scan_stretches(tree, count, |items: u64| {
        total += items;
        Ok(())
    })?;
    Ok(total)
}

/// What converts together: one item or, in a fold, an account.
pub struct Unit {
    /// The range of `first`.
    pub range: Range,
    /// The item, or the account's header.
    pub first: Stored,
    /// The account's live entries.
    pub entries: Option<Vec<Stored>>,
}

impl Unit {
    pub fn item(range: Range, first: Stored) -> Self {
        Self { range, first, entries: None }
    }

    /// A copy of one of some accounts.
    pub fn of(run: &AccountRun, account: usize) -> Self {
        let mut stored =
            run.stored(account).map(|(_, key, value)| (key.to_vec(), Bytes::copy_from_slice(value)));
        let first = stored.next().expect("an account has a header");
        Self { range: Range::Headers, first, entries: Some(stored.collect()) }
    }

    /// Its keys and values, the entries last.
    pub fn stored(&self) -> impl Iterator<Item = (Range, &Stored)> {
        let entries = self.entries.iter().flatten().map(|entry| (Range::Entries, entry));
        [(self.range, &self.first)].into_iter().chain(entries)
    }

    /// The same, taken apart.
    pub fn items(&self) -> impl Iterator<Item = Result<Item<'_>, Fault>> {
        self.stored().map(|(range, (key, value))| Item::parse(range, key, value))
    }

    /// The number of its items.
    pub fn len(&self) -> usize {
        1 + self.entries.as_ref().map_or(0, Vec::len)
    }

    pub fn has_header(&self) -> bool {
        self.range == Range::Headers
    }

    /// Names it within its account.
    pub fn part(&self) -> String {
        match &self.entries {
            Some(entries) => whole_account(entries.len()),
            None => part((!self.has_header()).then(|| &self.first.0[ENTRY_PREFIX_BYTES..])),
        }
    }
}

/// Whole accounts in one buffer.
pub fn run_of<'u>(accounts: impl IntoIterator<Item = &'u Unit>) -> AccountRun {
    let mut run = AccountRun::default();
    for Unit { first: (key, value), entries, .. } in accounts {
        run.push_header(key, value);
        entries.iter().flatten().for_each(|(key, value)| run.push_entry(key, value));
    }
    run
}

/// Names all the items of an account.
pub fn whole_account(entries: usize) -> String {
    format!("header and {entries} entries")
}

/// Names an item within its account, by its sub-key if it has one.
pub fn part(entry: Option<&[u8]>) -> String {
    entry.map_or("header".to_owned(), |key| format!("entry {}", hex::encode(key)))
}

/// An item's sub-key, if it is an entry, and what the runtime stores.
pub type Body = (Option<Vec<u8>>, Bytes);

pub fn owned_body(range: Range, (key, value): &Stored) -> Result<Body, Error> {
    let item = Item::parse(range, key, value)?;
    Ok((item.entry.map(<[u8]>::to_vec), value.slice_ref(item.body)))
}

/// The keys of the runtime's settings. In the middle of a fold, one may come twice.
pub fn setting_keys(tree: &Tree) -> Result<Vec<Vec<u8>>, Error> {
    let (account, mut keys) = (account_key(SETTINGS).0, Vec::new());
    tree.scan(Range::Entries, &account, |key, _| {
        let is_setting = key.starts_with(&account);
        keys.extend(is_setting.then(|| key[ENTRY_PREFIX_BYTES..].to_vec()));
        Ok::<_, Error>(is_setting)
    })?;
    Ok(keys)
}

/// The items in some units.
pub fn items_in(units: &[Unit]) -> u64 {
    units.iter().map(|unit| unit.len() as u64).sum()
}

/// Calls `work` on batches of items in parallel, and `collect` on its results in order. A giant account is
/// cut into batches like any other.
pub fn scan<T: Send>(
    tree: &Tree,
    range: Range,
    work: impl Fn(Vec<Stored>) -> Result<T, Error> + Sync,
    collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    in_parts(&cuts(tree, range)?, |start, end| work(between(tree, range, start, end)?.collect()), collect)
}

/// A run of one range's items, which are not read yet.
pub struct Stretch<'a> {
    tree: &'a Tree,
    pub range: Range,
    start: &'a [u8],
    end: Option<&'a [u8]>,
}

impl Stretch<'_> {
    /// Its items in one buffer. It allocates nothing for an item.
    pub fn read(&self) -> Result<Batch, Error> {
        Ok(self.tree.batch(self.range, self.start, self.end, usize::MAX)?)
    }
}

/// The same for all headers and then all entries, for work that keeps no item.
pub fn scan_stretches<T: Send>(
    tree: &Tree,
    work: impl Fn(Stretch) -> Result<T, Error> + Sync,
    mut collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    LEDGER.into_iter().try_for_each(|range| {
        in_parts(&cuts(tree, range)?, |start, end| work(Stretch { tree, range, start, end }), &mut collect)
    })
}

/// The same for the whole ledger: all headers and then all entries, or else account by account. A large account is
/// then in no batch, and `collect` is told of it before the accounts that follow it.
pub fn scan_units<T: Send>(
    tree: &Tree,
    by_account: bool,
    work: impl Fn(Vec<Unit>) -> Result<T, Error> + Sync,
    mut collect: impl FnMut(Option<&Key>, T) -> Result<(), Error>,
) -> Result<(), Error> {
    if !by_account {
        return LEDGER.into_iter().try_for_each(|range| {
            let units = |items: Vec<Stored>| items.into_iter().map(|item| Unit::item(range, item)).collect();
            scan(tree, range, |items| work(units(items)), |done| collect(None, done))
        });
    }
    super::parts::scan_accounts(tree, &super::large::large_accounts(tree)?, work, collect)
}

/// A key between an account's last item and the next account.
pub fn past(account: &[u8]) -> Vec<u8> {
    [account, &[u8::MAX; stepwise_state::MAX_KEY_BYTES - size_of::<Key>()]].concat()
}

/// One account with its entries.
pub fn account(tree: &Tree, name: &str) -> Result<Option<Unit>, Error> {
    account_at(tree, &account_key(name).0)
}

/// The same by its key.
pub fn account_at(tree: &Tree, &key: &Key) -> Result<Option<Unit>, Error> {
    let Some(header) = tree.get(Range::Headers, &key)? else { return Ok(None) };
    let prefix = Item::parse(Range::Headers, &key, &header)?.entry_prefix(0)?;
    let is_own =
        |item: &stepwise_state::Result<Stored>| item.as_ref().map_or(true, |it| it.0.starts_with(&prefix));
    let entries = tree.items(Range::Entries, &prefix).take_while(is_own).collect::<Result<_, _>>()?;
    Ok(Some(Unit { range: Range::Headers, first: (key.to_vec(), header), entries: Some(entries) }))
}

/// One account with only some of its entries.
pub fn excerpt(
    tree: &Tree,
    name: &str,
    sub_keys: &std::collections::BTreeSet<Option<Vec<u8>>>,
) -> Result<Option<Unit>, Error> {
    let key = account_key(name).0;
    let Some(header) = tree.get(Range::Headers, &key)? else { return Ok(None) };
    let prefix = Item::parse(Range::Headers, &key, &header)?.entry_prefix(0)?;
    let keys = Vec::from_iter(sub_keys.iter().flatten().map(|sub_key| [&prefix[..], sub_key].concat()));
    let values = tree.get_many(Range::Entries, &keys)?;
    let entries = keys.into_iter().zip(values).filter_map(|(key, value)| Some((key, value?))).collect();
    Ok(Some(Unit { range: Range::Headers, first: (key.to_vec(), header), entries: Some(entries) }))
}

/// A header with its entries, which come next. It leaves out those that an unfinished job has made.
pub fn take_account(
    (key, value): Stored,
    stored: &mut std::iter::Peekable<impl Iterator<Item = stepwise_state::Result<Stored>>>,
) -> Result<Unit, Error> {
    let (prefix, mut entries) = (Item::parse(Range::Headers, &key, &value)?.entry_prefix(0)?, Vec::new());
    while let Some(entry) = stored.next_if(|it| it.as_ref().map_or(true, |it| it.0.starts_with(&key))) {
        entries.extend(Some(entry?).filter(|(key, _)| key.starts_with(&prefix)));
    }
    Ok(Unit { range: Range::Headers, first: (key, value), entries: Some(entries) })
}

pub fn cuts(tree: &Tree, range: Range) -> Result<Vec<Vec<u8>>, Error> {
    Ok(tree.cuts(range, (PART_BYTES as u64).max(tree.totals(range).bytes / MAX_PARTS))?)
}

fn between(
    tree: &Tree,
    range: Range,
    start: &[u8],
    end: Option<&[u8]>,
) -> Result<impl Iterator<Item = Stored>, Error> {
    Ok(tree.batch(range, start, end, usize::MAX)?.into_items())
}

/// Calls `work` on the keys from each cut up to the next.
fn in_parts<T: Send>(
    cuts: &[Vec<u8>],
    work: impl Fn(&[u8], Option<&[u8]>) -> Result<T, Error> + Sync,
    collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    in_order(0..cuts.len(), |index| work(&cuts[index], cuts.get(index + 1).map(Vec::as_slice)), collect)
}
