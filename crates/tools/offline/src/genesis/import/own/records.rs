//! Has the module turn rows into records, and checks that nothing is lost on the way.

use super::{
    Row,
    translator::{Translator, cut, is_same},
};
use crate::{
    Error,
    genesis::import::{owners::Owners, row::shown},
};
use ethnum::U256;
use serde_json::Value;
use std::collections::BTreeMap;
use stepwise_abi::{Bucket, Holding};
use stepwise_engine::item;
use stepwise_inspect::{Description, Item};
use stepwise_types::Hash;
use stepwise_vm::{Imported, Runtime};

/// An account's invariants are checked if its entries fit in this.
const MAX_CHECKED_BYTES: usize = 64 << 20;

/// The most decimals that a bucket can have.
const FINEST: u8 = 18;

/// The records of some rows.
#[derive(Default)]
pub struct Made {
    /// In order.
    pub headers: Vec<(Hash, Vec<u8>)>,
    /// Each with its key and its line.
    pub entries: Vec<(Vec<u8>, u64, Vec<u8>)>,
    /// The accounts whose invariants were not checked.
    pub too_large: u64,
    /// By asset and bucket.
    money: BTreeMap<[Vec<u8>; 2], U256>,
}

impl Made {
    /// Adds the counts of others.
    pub fn count(&mut self, other: &Self) {
        self.too_large += other.too_large;
        other.money.iter().for_each(|(name, amount)| *self.money.entry(name.clone()).or_default() += amount);
    }

    /// Each asset's money, with none counted twice. A bucket in a finer unit stands apart, as `ASSET/BUCKET`.
    pub fn totals(&self, runtime: &Runtime) -> BTreeMap<String, String> {
        let (mut totals, buckets) = (BTreeMap::<_, U256>::new(), runtime.buckets().unwrap_or_default());
        for (name, amount) in &self.money {
            let [asset, bucket] = name.each_ref().map(|it| String::from_utf8_lossy(it));
            let decimals = |role: Bucket| (0..=FINEST).find(|it| buckets.contains(&role.finer_by(*it)));
            if decimals(Bucket::detail(&bucket)).is_none() {
                let is_finer = decimals(Bucket::money(&bucket)).or(decimals(Bucket::sum(&bucket))) > Some(0);
                *totals
                    .entry(if is_finer { format!("{asset}/{bucket}") } else { asset.into() })
                    .or_default() += amount;
            }
        }
        totals.into_iter().map(|(asset, total)| (asset, total.to_string())).collect()
    }
}

/// An account that may get more rows.
struct Open {
    id: String,
    key: Hash,
    first_line: u64,
    header: Vec<u8>,
    own_rows: Vec<OwnRow>,
    /// The fields in the rows of entries that only the header can have, each with its value and its first line.
    header_fields: BTreeMap<String, (String, u64)>,
    /// For the invariants, until they are too many.
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    entry_bytes: usize,
}

/// A row that made no entry.
struct OwnRow {
    line: u64,
    json: String,
    /// The header that it was applied to.
    before: Option<Vec<u8>>,
}

/// Takes rows in the order of their accounts.
pub struct Importer<'a> {
    module: Translator,
    description: Option<&'a Description>,
    owners: &'a Owners,
    open: Option<Open>,
    made: Made,
}

impl<'a> Importer<'a> {
    pub fn new(
        runtime: &Runtime,
        description: Option<&'a Description>,
        owners: &'a Owners,
    ) -> Result<Self, Error> {
        Ok(Self { module: Translator::new(runtime)?, description, owners, open: None, made: Made::default() })
    }

    /// All that is finished.
    pub fn take(&mut self) -> Made {
        std::mem::take(&mut self.made)
    }

    pub fn add(&mut self, row @ Row { account, line, json }: Row) -> Result<(), Error> {
        if self.open.as_ref().is_some_and(|open| open.id != account) {
            self.close()?;
        }
        let Imported { header, entry } = self.import(&row)?;
        let before = self.open.as_mut().map(|open| std::mem::take(&mut open.header));
        let mut open = self.open.take().unwrap_or_else(|| Open {
            id: account.to_owned(),
            key: item::account_key(account),
            first_line: line,
            header: Vec::new(),
            own_rows: Vec::new(),
            header_fields: BTreeMap::new(),
            entries: BTreeMap::new(),
            entry_bytes: 0,
        });
        open.header = header;
        match entry {
            None if open.own_rows.iter().any(|earlier| earlier.json == json) => {
                return Err(Error::line(line, format!("account {} has the same row twice", shown(account))));
            }
            None => open.own_rows.push(OwnRow { line, json: json.to_owned(), before }),
            Some((key, body)) => {
                self.check_entry(&mut open, &row, before.as_deref(), (&key, &body))?;
                let value = item::entry_value(self.module.instance.runtime().manifest().layout, &body);
                self.made.entries.push((item::entry_key(&open.key, 0, &key), line, value));
                open.entry_bytes += key.len() + body.len() + 2 * size_of::<Vec<u8>>();
                if open.entry_bytes <= MAX_CHECKED_BYTES && open.entries.insert(key, body).is_some() {
                    return Err(Error::line(
                        line,
                        format!("it is a duplicate of an earlier entry of account {}", shown(account)),
                    ));
                }
            }
        }
        self.open = Some(open);
        Ok(())
    }

    /// Ends the latest account.
    pub fn close(&mut self) -> Result<(), Error> {
        let Some(Open { id, key, first_line, header, own_rows, header_fields, entries, entry_bytes }) =
            self.open.take()
        else {
            return Ok(());
        };
        let exported = self.inspect(first_line, &id, None, &header)?;
        self.check_header(&id, &own_rows, &exported)?;
        for (name, (given, line)) in &header_fields {
            if !exported.get(name).is_some_and(|found| is_same(given, found)) {
                return Err(not_stored(*line, name, given));
            }
        }
        let (runtime, marked) = (self.module.instance.runtime(), self.module.marked_owner(&header));
        let owner = marked.or_else(|| exported["owner"].as_str()?.parse().ok()).ok_or_else(|| {
            Error::line(first_line, "the module gives the account no owner: mark one with `#[stored(owner)]`")
        })?;
        self.owners.add(vec![(owner, first_line)])?;
        if let Some(description) = self.description.filter(|it| it.needs_entries()) {
            let entries = entries.iter().map(|(key, body)| Item { key: Some(key), body });
            let items = Vec::from_iter([Item { key: None, body: &header }].into_iter().chain(entries));
            let mut broken = None;
            match entry_bytes <= MAX_CHECKED_BYTES {
                true => description.check_invariants(&id, &items, &mut |it| _ = broken.get_or_insert(it)),
                false => self.made.too_large += 1,
            }
            if let Some(problem) = broken {
                return Err(Error::line(first_line, format!("account {} breaks {problem}", shown(&id))));
            }
        }
        self.made.headers.push((key, item::header_value(runtime.manifest().layout, 0, &id, &header)));
        Ok(())
    }

    /// The new header, and the row's entry.
    fn import(&mut self, &Row { account, line, json }: &Row) -> Result<Imported, Error> {
        let header = self.open.as_ref().map(|open| &open.header[..]);
        self.module.import(header, json)?.map_err(|cause| {
            let first = self.open.as_ref().map(|it| format!(", whose first row is line {}", it.first_line));
            let (id, first, json) = (shown(account), first.unwrap_or_default(), cut(json));
            Error::line(
                line,
                format!("the module refuses this row of account {id}{first}: {cause}. It was given {json}"),
            )
        })
    }

    /// Counts a record's money, and gives its row.
    fn inspect(&mut self, line: u64, account: &str, key: Option<&[u8]>, body: &[u8]) -> Result<Value, Error> {
        let unread = |cause: &dyn std::fmt::Display| {
            Error::line(line, format!("the module cannot read the record that it made: {cause}"))
        };
        let (layout, mut holdings) = (self.module.instance.runtime().manifest().layout, Vec::new());
        self.module
            .instance
            .holdings(layout, key, false, body, &mut holdings)?
            .result
            .map_err(|it| unread(&it))?;
        let mut rest = &holdings[..];
        while let Some(Holding { asset, bucket, amount }) = Holding::read(&mut rest) {
            *self.made.money.entry([asset, bucket].map(Vec::from)).or_default() += U256::from(amount);
        }
        self.module.export(account, key, body)?.map_err(|it| unread(&it))
    }

    /// Fails unless each field of a row is in the entry that it made, or is left for the header to show.
    fn check_entry(
        &mut self,
        open: &mut Open,
        &Row { account, line, json }: &Row,
        before: Option<&[u8]>,
        (key, body): (&[u8], &[u8]),
    ) -> Result<(), Error> {
        let exported = self.inspect(line, account, Some(key), body)?;
        for (name, given) in self.module.unshown(json, &exported).map_err(|it| Error::line(line, it))? {
            let other = self.module.replay_otherwise(before, (json, &name), &[])?;
            let is_in_entry = |other: &Imported| {
                other.entry.as_ref().is_none_or(|other| (&other.0[..], &other.1[..]) != (key, body))
            };
            if other.as_ref().is_some_and(is_in_entry) {
                continue;
            }
            // A text may repeat the account's, but a number that nothing reads may be more money.
            let is_read = other.is_some_and(|other| other.header != open.header);
            let is_number = given.trim_matches('"').parse::<i128>().is_ok();
            let (first, _) = open.header_fields.entry(name.to_string()).or_insert((given.to_owned(), line));
            if is_number && !is_read || first != given {
                return Err(not_stored(line, &name, given));
            }
        }
        Ok(())
    }

    /// Fails unless the finished header, whose row is `exported`, has each field of the account's own rows.
    fn check_header(&mut self, id: &str, rows: &[OwnRow], exported: &Value) -> Result<(), Error> {
        for (index, OwnRow { line, json, before }) in rows.iter().enumerate() {
            for (name, given) in self.module.unshown(json, exported).map_err(|it| Error::line(*line, it))? {
                let later = Vec::from_iter(rows[index + 1..].iter().map(|row| &row.json[..]));
                let made = self.module.replay(before.as_deref(), json, &later)?;
                let other = self.module.replay_otherwise(before.as_deref(), (json, &name), &later)?;
                let is_stored = match made.zip(other).filter(|(made, other)| made.header != other.header) {
                    // If these rows alone give a header that shows it, an entry's row has cleared it.
                    Some((made, _)) => {
                        self.module.export(id, None, &made.header)?.is_ok_and(|row| row.get(&*name).is_none())
                    }
                    None => false,
                };
                if !is_stored {
                    return Err(not_stored(*line, &name, given));
                }
            }
        }
        Ok(())
    }
}

fn not_stored(line: u64, name: &str, given: &str) -> Error {
    let cause = format!(
        "`{name}` is {}, and nothing that the module stores of this row shows it. Give an account and each of its \
         entries one row, with only that record's fields",
        cut(given)
    );
    Error::line(line, cause)
}
