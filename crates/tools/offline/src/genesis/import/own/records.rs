//! Has the module turn rows into records, and checks that nothing is lost on the way.

use super::Row;
use crate::{
    Error,
    genesis::import::{
        owners::Owners,
        row::{members, shown},
    },
};
use ethnum::U256;
use serde_json::Value;
use std::collections::BTreeMap;
use stepwise_abi::{Bucket, Holding};
use stepwise_engine::item;
use stepwise_inspect::{Description, Item};
use stepwise_types::{Hash, PublicKey};
use stepwise_vm::{Imported, Instance, Runtime};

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
    /// The rows that made no entry, with their lines.
    own_rows: Vec<(u64, String)>,
    /// For the invariants, until they are too many.
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    entry_bytes: usize,
}

/// Takes rows in the order of their accounts.
pub struct Importer<'a> {
    instance: Instance,
    description: Option<&'a Description>,
    owners: &'a Owners,
    /// The fields that the module's `import` does not take. Its export must still give them back.
    derived: Vec<String>,
    open: Option<Open>,
    made: Made,
}

impl<'a> Importer<'a> {
    pub fn new(
        runtime: &Runtime,
        description: Option<&'a Description>,
        owners: &'a Owners,
    ) -> Result<Self, Error> {
        let instance = runtime.instance()?;
        Ok(Self { instance, description, owners, derived: Vec::new(), open: None, made: Made::default() })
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
        let mut open = self.open.take().unwrap_or_else(|| Open {
            id: account.to_owned(),
            key: item::account_key(account),
            first_line: line,
            header: Vec::new(),
            own_rows: Vec::new(),
            entries: BTreeMap::new(),
            entry_bytes: 0,
        });
        open.header = header;
        match entry {
            None if open.own_rows.iter().any(|(_, earlier)| earlier == json) => {
                return Err(Error::line(line, format!("account {} has the same row twice", shown(account))));
            }
            None => open.own_rows.push((line, json.to_owned())),
            Some((key, body)) => {
                let exported = self.inspect(line, account, Some(&key), &body)?;
                self.compare(line, json, &exported)?;
                let value = item::entry_value(self.instance.runtime().manifest().layout, &body);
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
        let Some(Open { id, key, first_line, header, own_rows, entries, entry_bytes }) = self.open.take()
        else {
            return Ok(());
        };
        let exported = self.inspect(first_line, &id, None, &header)?;
        own_rows.iter().try_for_each(|(line, json)| self.compare(*line, json, &exported))?;
        let runtime = self.instance.runtime();
        let marked = runtime.owner_place().and_then(|place| place.key_in(&header)).map(|key| PublicKey(*key));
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
        loop {
            let given = (!self.derived.is_empty()).then(|| {
                let fields = members(json).expect("the row was checked");
                let taken = fields.iter().filter(|(name, _)| !self.derived.iter().any(|it| it == name));
                let taken =
                    Vec::from_iter(taken.map(|(name, value)| format!("{}:{value}", Value::from(&**name))));
                format!("{{{}}}", taken.join(","))
            });
            let header = self.open.as_ref().map(|open| &open.header[..]);
            let cause = match self.instance.import(header, given.as_deref().unwrap_or(json))?.result {
                Ok(imported) => return Ok(imported),
                Err(failure) => failure.to_string(),
            };
            let unknown = cause.strip_prefix("unknown field `").and_then(|it| it.strip_suffix('`'));
            match unknown.filter(|name| !self.derived.iter().any(|it| it == name)) {
                Some(name) => self.derived.push(name.to_owned()),
                None => {
                    let first =
                        self.open.as_ref().map(|it| format!(", whose first row is line {}", it.first_line));
                    let (id, first) = (shown(account), first.unwrap_or_default());
                    return Err(Error::line(
                        line,
                        format!(
                            "the module refuses this row of account {id}{first}: {cause}. It was given {}",
                            cut(json)
                        ),
                    ));
                }
            }
        }
    }

    /// Counts a record's money, and gives its row.
    fn inspect(&mut self, line: u64, account: &str, key: Option<&[u8]>, body: &[u8]) -> Result<Value, Error> {
        let unread = |cause: &dyn std::fmt::Display| {
            Error::line(line, format!("the module cannot read the record that it made: {cause}"))
        };
        let (layout, mut holdings) = (self.instance.runtime().manifest().layout, Vec::new());
        self.instance.holdings(layout, key, false, body, &mut holdings)?.result.map_err(|it| unread(&it))?;
        let mut rest = &holdings[..];
        while let Some(Holding { asset, bucket, amount }) = Holding::read(&mut rest) {
            *self.made.money.entry([asset, bucket].map(Vec::from)).or_default() += U256::from(amount);
        }
        let row = self.instance.export(account, key, body)?.result.map_err(|it| unread(&it))?;
        if row.is_empty() { Ok(Value::Null) } else { serde_json::from_str(&row).map_err(|it| unread(&it)) }
    }

    /// Fails if the record's row differs from the imported one, or lacks a field that the import did not take.
    fn compare(&self, line: u64, json: &str, exported: &Value) -> Result<(), Error> {
        for (name, given) in members(json).expect("the row was checked") {
            let (is_taken, given) = (!self.derived.iter().any(|it| *it == name), given.get());
            let cause = match exported.get(&*name) {
                _ if given == "null" => continue,
                Some(found) if is_same(given, found) => continue,
                None if is_taken => continue,
                None => format!(
                    "the module imports no field {}; in a sheet, map its column to another, or list it under `ignore`",
                    shown(&name)
                ),
                Some(found) if is_taken => format!(
                    "`{name}` is {}, but the module would store {}. The account has another row, or the module's `import` loses this value",
                    cut(given),
                    cut(&found.to_string())
                ),
                Some(_) => {
                    format!("`{name}` is {}, and the module's `import` does not take that field", cut(given))
                }
            };
            return Err(Error::line(line, cause));
        }
        Ok(())
    }
}

/// A number is the same with or without quotes and leading zeros, and a key in either case.
fn is_same(given: &str, found: &Value) -> bool {
    let text = found.to_string();
    let [one, other] = [given, &text].map(|it| it.trim_matches('"'));
    let is_key = one.len() == 2 * size_of::<PublicKey>() && one.eq_ignore_ascii_case(other);
    one == other
        || is_key
        || one.parse::<u128>().is_ok_and(|number| number.to_string() == other)
        || serde_json::from_str::<Value>(given).is_ok_and(|given| given == *found)
}

fn cut(json: &str) -> &str {
    &json[..json.floor_char_boundary(300)]
}
