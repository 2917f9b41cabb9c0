//! The conversions of a fork's accounts. Each is kept until a call writes what it was made from.

use crate::{
    account::{Account, Parent},
    candidate::{Extent, Stored, Worker, copied, item, records_in},
    fork::{Fork, Stopped},
};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_engine::{AccountRun, Fault};
use stepwise_inspect::{Item as Record, Problem};
use stepwise_state::Range;
use stepwise_vm::Place;

/// So many of the accounts that the block has read are converted together, when a call needs the first.
const ACCOUNTS_AHEAD: usize = 128;

/// What a record takes in memory beside its value.
const RECORD_BYTES: usize = 150;

/// What is converted of one account: in a fold all or nothing, and otherwise the bodies of some records.
#[derive(Default)]
pub struct Converted {
    whole: Option<Whole>,
    header: Option<Bytes>,
    entries: BTreeMap<Vec<u8>, Bytes>,
    /// The most memory that its fold has taken.
    folded_bytes: usize,
}

/// A folded account, as its place in a run.
#[derive(Clone)]
pub struct Whole(Arc<AccountRun>, usize);

/// An account's conversion at one moment, as far as a call can have changed it.
pub enum Excerpt<'a> {
    Whole(Whole),
    Bodies(Vec<(Option<&'a [u8]>, Bytes)>),
}

impl Excerpt<'_> {
    pub fn records(&self) -> Result<Vec<Record<'_>>, Fault> {
        match self {
            Self::Whole(Whole(run, account)) => records_in(run, *account),
            Self::Bodies(bodies) => Ok(bodies.iter().map(|(key, body)| Record { key: *key, body }).collect()),
        }
    }
}

impl Converted {
    pub fn body(&self, sub_key: Option<&[u8]>) -> Result<Option<&[u8]>, Fault> {
        Ok(match (&self.whole, sub_key) {
            (Some(Whole(run, account)), None) => Some(run.header(*account)?.body),
            (Some(Whole(run, account)), Some(key)) => {
                run.entry_from(*account, key)?.filter(|it| it.entry == sub_key).map(|it| it.body)
            }
            (None, _) => self.single(sub_key).map(|body| &body[..]),
        })
    }

    /// In a fold, the sub-key and the body of the first entry `after` this sub-key.
    pub fn next_entry(&self, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Fault> {
        let Some(Whole(run, account)) = &self.whole else { return Ok(None) };
        let next = run.entry_from(*account, &[after, &[0]].concat())?;
        Ok(next.and_then(|it| Some((it.entry?.to_vec(), Bytes::copy_from_slice(it.body)))))
    }

    fn single(&self, sub_key: Option<&[u8]>) -> Option<&Bytes> {
        sub_key.map_or(self.header.as_ref(), |key| self.entries.get(key))
    }

    /// Forgets what was made from a record.
    pub fn outdate(&mut self, sub_key: Option<&[u8]>) {
        self.whole = None;
        match sub_key {
            Some(key) => _ = self.entries.remove(key),
            None => self.header = None,
        }
    }

    fn has(&self, sub_key: Option<&[u8]>) -> bool {
        self.whole.is_some() || self.single(sub_key).is_some()
    }
}

impl Fork {
    /// What the candidate would read at some sorted `places` of one account or, in a fold, at all. If it is to collect the
    /// `undeclared` differences, it converts them anew.
    pub fn converted<'a>(
        &mut self,
        worker: &mut Worker,
        places: &[&'a Place],
        undeclared: Option<&mut Vec<Problem>>,
    ) -> Result<Excerpt<'a>, Stopped> {
        let keys = places.iter().map(|it| it.entry.as_deref());
        let converted = self.convert(worker, &places[0].account, keys.clone(), undeclared)?;
        let bodies =
            || Excerpt::Bodies(keys.filter_map(|it| Some((it, converted.single(it)?.clone()))).collect());
        Ok(converted.whole.clone().map_or_else(bodies, Excerpt::Whole))
    }

    /// An account's conversions, with the records under these `keys` among them.
    pub fn convert<'k>(
        &mut self,
        worker: &mut Worker,
        id: &str,
        keys: impl Iterator<Item = Option<&'k [u8]>> + Clone,
        undeclared: Option<&mut Vec<Problem>>,
    ) -> Result<&Converted, Stopped> {
        let (place, is_anew) = (self.place(id)?, undeclared.is_some());
        if self.converts_ahead && self.unconverted.contains(&place) {
            self.convert_ahead(worker, place)?;
        }
        let account = &mut self.accounts[place];
        if is_anew || !keys.clone().all(|key| account.converted.has(key)) {
            self.remembered_bytes += match worker.candidate.folds() {
                true => account.fold(worker, (&self.parent, id), self.room, undeclared)?,
                false => account.convert(worker, (&self.parent, id), keys, undeclared)?,
            };
        }
        Ok(&account.converted)
    }

    /// Converts the headers of some accounts in a run, from this place on. In a fold it takes those whose entries fit a
    /// page. A call that needs any other, or one that fails, converts that alone.
    fn convert_ahead(&mut self, worker: &mut Worker, first: usize) -> Result<(), Fault> {
        self.unconverted.start = self.unconverted.end.min(first + ACCOUNTS_AHEAD);
        let (candidate, accounts) = (worker.candidate, &mut self.accounts[first..self.unconverted.start]);
        let Some(conversion) = &candidate.conversion else { return Ok(()) };
        if conversion.folds() {
            read_few_entries(&self.parent, accounts)?;
        }
        let (mut old, start) = (AccountRun::default(), worker.weight);
        let mut accounts = Vec::from_iter(accounts);
        accounts.retain_mut(|it| (!conversion.folds() || it.fits(1)) && it.push_to(&mut old));
        let new = Arc::new(worker.convert_run(&old)?.unwrap_or_default());
        worker.weight_ahead += worker.weight - start;
        self.remembered_bytes += memory_of(&old, &new);
        for (at, account) in accounts.into_iter().enumerate() {
            match (new.has_layout(at, conversion.to()), conversion.folds()) {
                (true, true) => account.converted.whole = Some(Whole(new.clone(), at)),
                (true, false) => {
                    account.converted.header = Some(Bytes::copy_from_slice(new.header(at)?.body))
                }
                (false, _) => {}
            }
        }
        Ok(())
    }
}

/// Reads the entries of those `accounts` that have few, in order of key and with all reads under way together.
fn read_few_entries(parent: &Parent, accounts: &mut [Account]) -> Result<(), Fault> {
    let mut unread = Vec::new();
    for account in accounts {
        unread.extend(account.unread_prefix(parent, 1)?.map(|prefix| (prefix, account)));
    }
    unread.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    let found = parent.tree.few_under(Range::Entries, &Vec::from_iter(unread.iter().map(|it| &it.0)))?;
    for ((prefix, account), entries) in unread.into_iter().zip(found) {
        entries.into_iter().for_each(|entries| account.take_entries(&prefix, entries));
    }
    Ok(())
}

fn memory_of(old: &AccountRun, new: &AccountRun) -> usize {
    (old.bytes() + new.bytes()) as usize + RECORD_BYTES * old.items() as usize
}

impl Account {
    /// Converts the records under some `keys`, and gives the memory that those take.
    fn convert<'k>(
        &mut self,
        worker: &mut Worker,
        (parent, id): (&Parent, &str),
        keys: impl Iterator<Item = Option<&'k [u8]>>,
        undeclared: Option<&mut Vec<Problem>>,
    ) -> Result<usize, Stopped> {
        let due = keys.filter(|key| undeclared.is_some() || !self.converted.has(*key));
        let old =
            due.filter_map(|key| self.record(parent, key).transpose()).collect::<Result<Vec<_>, _>>()?;
        if old.is_empty() {
            return Ok(0);
        }
        let new = convert_alone(worker, id, &old)?;
        if let Some(undeclared) = undeclared {
            undeclared.extend(worker.candidate.undeclared(id, [&old, &new], Extent::Items)?);
        }
        for stored in &new {
            let converted = item(stored)?;
            let body = stored.1.slice_ref(converted.body);
            match converted.entry {
                Some(key) => _ = self.converted.entries.insert(key.to_vec(), body),
                None => self.converted.header = Some(body),
            }
        }
        Ok(new.iter().map(|it| RECORD_BYTES + it.1.len()).sum())
    }

    /// Folds all of it, unless it exceeds a room of this `size`. Gives how much more memory that takes than before.
    fn fold(
        &mut self,
        worker: &mut Worker,
        (parent, id): (&Parent, &str),
        size: usize,
        undeclared: Option<&mut Vec<Problem>>,
    ) -> Result<usize, Stopped> {
        if self.header()?.is_none() {
            return Ok(0);
        }
        self.read_entries(parent, size)?;
        if !self.fits(size) {
            return Err(Stopped::TooLarge);
        }
        let (mut old, candidate) = (AccountRun::default(), worker.candidate);
        self.push_to(&mut old);
        let mut new = worker.convert_run(&old)?.unwrap_or_default();
        if !new.has_layout(0, candidate.new.runtime.manifest().layout) {
            // That tells why.
            let alone = convert_alone(worker, id, &copied(&old, 0))?;
            new.clear();
            new.push_header(&alone[0].0, &alone[0].1);
            alone[1..].iter().for_each(|(key, value)| new.push_entry(key, value));
        }
        if let Some(undeclared) = undeclared {
            let sides = [&records_in(&old, 0)?[..], &records_in(&new, 0)?];
            undeclared.extend(candidate.differences(id, sides, Extent::Account)?);
        }
        let more = memory_of(&old, &new).saturating_sub(self.converted.folded_bytes);
        self.converted.folded_bytes += more;
        self.converted.whole = Some(Whole(Arc::new(new), 0));
        Ok(more)
    }
}

fn convert_alone(worker: &mut Worker, id: &str, old: &[Stored]) -> Result<Vec<Stored>, Stopped> {
    worker.convert(old)?.map_err(|failure| Stopped::Failed(id.to_owned(), failure))
}
