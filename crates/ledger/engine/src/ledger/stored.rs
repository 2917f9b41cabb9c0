//! Reads stored items, and brings old ones to the current layout.

use super::{Account, Id, Shared, account::Slot, leading, unmoved::Unmoved};
use crate::{
    Conversion, Converter, Fault,
    item::{self, EntryPrefix, Item},
    migration::fold::{Obstacle, OldEntry, Restructured, no_longer_folds},
    migration::stager::Census,
    registers::CellList,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use stepwise_state::{Range, Tree, hash_each};
use stepwise_types::{Hash, Layout};

/// Fewer items than this are not worth handing to another thread.
const PARALLEL_ITEMS: usize = 64;

/// A thread reads so many headers before it weighs any: the heavier they usually are, the fewer. Each may have 64 KiB.
const FEWEST_HEADERS: usize = 32;
const MOST_HEADERS: usize = 1024;

/// A thread reads the entries of so many accounts, and folds them while they are in its processor's cache.
const FOLDED_TOGETHER: usize = 32;

/// No call has been weighed for the accounts that are folded together, so this bounds that work and its memory.
const FOLDED_AHEAD: u64 = 1 << 26;

/// Stored accounts, and the means to bring them to the current layout.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub tree: &'a Tree,
    pub layout: Layout,
    pub conversion: Option<&'a Conversion>,
    /// The most that one conversion weighs.
    pub step_weight: u64,
    /// Whether the block's protocol lets a fold's entries wait for the sweep.
    pub defers_entries: bool,
    /// It spares reads in a fold. No result depends on it.
    pub census: Option<&'a Census>,
}

/// What is stored of an account.
#[derive(Default)]
struct Read {
    key: Hash,
    header: Option<Bytes>,
    /// In a fold, the start of the keys of the entries that its header is made from, if it may have any.
    prefix: Option<EntryPrefix>,
    /// Those entries, unless they fill more than a page.
    entries: Option<Vec<OldEntry>>,
}

/// One thread's means to convert, which it makes when it first meets an old item.
pub(super) type Converting = Option<(Converter, Vec<u8>)>;

impl Stored<'_> {
    #[inline]
    pub fn folds(&self) -> bool {
        self.conversion.is_some_and(Conversion::folds)
    }

    /// Fills new `accounts` with the headers of these distinct ids, on all cores. It ends once they weigh about the `most`,
    /// but fills the first `least` in any case. Gives the number and the weight of those that it has filled in a row.
    pub(super) fn headers(
        &self,
        ids: &[Id],
        accounts: &mut [Shared],
        least: usize,
        [most, usual]: [u64; 2],
    ) -> Result<(usize, u64), Fault> {
        let worth_reading = ids.len().min((most / usual.max(1)) as usize);
        let size = (worth_reading / (2 * rayon::current_num_threads())).clamp(FEWEST_HEADERS, MOST_HEADERS);
        let spent = AtomicU64::new(0);
        // A share starts from what the earlier ones have spent so far, so that later ones never cut it short.
        let shares = ids.chunks(size).zip(accounts.chunks_mut(size)).zip((0..).step_by(size));
        let shares = shares.map(|((ids, accounts), start)| (start, spent.load(Relaxed), ids, accounts));
        let mut shares = shares.filter(|(start, before, ..)| *start < least || *before <= most);
        let fill = |converting: &mut _,
                    (start, before, ids, accounts): (usize, u64, &[Id], &mut [Shared])| {
            let (mut end, mut own) = (start, 0);
            let (mut read, mut places) = (self.read(ids)?, ids.iter().zip(accounts));
            let mut rest = &mut read[..];
            'share: while !rest.is_empty() {
                let group;
                (group, rest) = self.read_entries(rest)?;
                for (read, (id, Shared(account))) in group.iter_mut().zip(&mut places) {
                    if end >= least && before + own > most {
                        break 'share;
                    }
                    self.account(account.get_mut(), id, std::mem::take(read), converting)?;
                    (end, own) = (end + 1, own + account.get_mut().header.load_weight());
                }
            }
            spent.fetch_add(own, Relaxed);
            Ok((start, end, own))
        };
        let mut filled: Vec<_> = match ids.len() <= size {
            true => shares.by_ref().map(|share| fill(&mut None, share)).collect::<Result<_, Fault>>(),
            false => shares.par_bridge().map_init(|| None, fill).collect(),
        }?;
        filled.sort_unstable();
        let join = |(count, weight), (start, end, own)| {
            if start == count { (end, weight + own) } else { (count, weight) }
        };
        Ok(filled.into_iter().fold((0, 0), join))
    }

    /// Each account's stored header.
    fn read(&self, ids: &[Id]) -> Result<Vec<Read>, Fault> {
        let keys = hash_each(ids.len(), |index, out| out.extend_from_slice(&ids[index]));
        let mut order = Vec::from_iter(keys.iter().map(leading).zip(0..));
        order.sort_unstable_by(|a: &(u64, usize), b| a.0.cmp(&b.0).then_with(|| keys[a.1].cmp(&keys[b.1])));
        let sorted = Vec::from_iter(order.iter().map(|(_, index)| &keys[*index].0));
        let mut read = Vec::from_iter(keys.iter().map(|&key| Read {
            key,
            entries: Some(Vec::new()),
            ..Read::default()
        }));
        for ((_, index), value) in order.into_iter().zip(self.tree.get_many(Range::Headers, &sorted)?) {
            if let Some(value) = value.as_ref().filter(|_| self.folds())
                && let header = Item::parse(Range::Headers, &keys[index].0, value)?
                && header.latest().layout != self.layout
                && !self.census.is_some_and(|census| census.is_empty(&keys[index]))
            {
                read[index].prefix = Some(header.entry_start(0)?);
            }
            read[index].header = value;
        }
        self.expect_entries(&Vec::from_iter(read.iter().filter_map(|it| it.prefix)))?;
        Ok(read)
    }

    /// Reads the entries that the first of these accounts need, and parts those accounts from the rest.
    fn read_entries<'r>(&self, read: &'r mut [Read]) -> Result<(&'r mut [Read], &'r mut [Read]), Fault> {
        let wanted = read.iter().enumerate().filter_map(|(index, it)| Some((it.prefix?, index)));
        let mut wanted = Vec::from_iter(wanted.take(FOLDED_TOGETHER));
        let end = wanted.get(FOLDED_TOGETHER - 1).map_or(read.len(), |(_, last)| last + 1);
        wanted.sort_unstable();
        let found = self.tree.few_under(Range::Entries, &Vec::from_iter(wanted.iter().map(|it| it.0)))?;
        for ((_, index), entries) in wanted.into_iter().zip(found) {
            read[index].entries = entries;
        }
        Ok(read.split_at_mut(end))
    }

    /// Folds the accounts with these sorted keys and old headers, which have been folded before, on all cores. It starts none
    /// once they weigh [`FOLDED_AHEAD`].
    pub(super) fn folds_of(&self, accounts: &[(&Hash, &[u8])]) -> Result<Vec<Option<Restructured>>, Fault> {
        let spent = AtomicU64::new(0);
        let share = |accounts: &[(&Hash, &[u8])]| {
            let headers = accounts.iter().map(|(key, value)| Item::parse(Range::Headers, &key.0, value));
            let headers = headers.collect::<Result<Vec<_>, _>>()?;
            let prefixes = headers.iter().map(|it| it.entry_start(0)).collect::<Result<Vec<_>, _>>()?;
            self.expect_entries(&prefixes)?;
            let mut converting = None;
            let fold = |(header, entries)| {
                if spent.load(Relaxed) > FOLDED_AHEAD {
                    return Ok(None);
                }
                let (weight, folded) =
                    self.restructure(&mut self.converter(&mut converting)?.0, header, entries)?;
                spent.fetch_add(weight, Relaxed);
                folded.map(|(_, fold)| Some(fold)).map_err(|_| no_longer_folds())
            };
            headers.iter().zip(self.tree.few_under(Range::Entries, &prefixes)?).map(fold).collect()
        };
        if accounts.len() <= FOLDED_TOGETHER {
            return share(accounts);
        }
        let shares: Vec<Vec<_>> =
            accounts.par_chunks(FOLDED_TOGETHER).map(share).collect::<Result<_, Fault>>()?;
        Ok(shares.into_iter().flatten().collect())
    }

    /// Reads and converts the entries under sorted `keys`, on all cores. Each list is one thread's work.
    pub(super) fn entries(&self, keys: &[&[u8]]) -> Result<Vec<Vec<Slot>>, Fault> {
        let values = self.tree.get_many(Range::Entries, keys)?;
        let load = |converting: &mut _, (keys, values): (&[&[u8]], &[Option<Bytes>])| {
            keys.iter()
                .zip(values)
                .map(|(key, value)| self.entry(key, value.as_deref(), converting))
                .collect()
        };
        keys.par_chunks(PARALLEL_ITEMS)
            .zip(values.par_chunks(PARALLEL_ITEMS))
            .map_init(|| None, load)
            .collect()
    }

    /// One entry, converted if it is old.
    pub(super) fn entry(
        &self,
        key: &[u8],
        value: Option<&[u8]>,
        converting: &mut Converting,
    ) -> Result<Slot, Fault> {
        let mut slot = Slot::default();
        slot.begin([&self.layout.to_be_bytes(), &[]]);
        if let Some(value) = value {
            slot.read_bytes = Some(value.len() as u32);
            self.fill(
                &mut slot,
                (Range::Entries, key),
                &Item::parse(Range::Entries, key, value)?,
                converting,
            )?;
        }
        Ok(slot)
    }

    /// Fills a new account from its stored header. A fold converts all of an old one, unless it is amended.
    #[inline]
    fn account(
        &self,
        account: &mut Account,
        id: &[u8],
        read: Read,
        converting: &mut Converting,
    ) -> Result<(), Fault> {
        let (Read { key, header: value, entries, .. }, slot) = (read, &mut account.header);
        let header = value.as_ref().map(|value| Item::parse(Range::Headers, &key.0, value)).transpose()?;
        let is_folded = header.is_some_and(|header| header.layout != self.layout) && self.folds();
        // No old entry is stored in the next generation, so none is ever loaded on its own.
        account.generation = header.map_or(Ok(0), |it| it.generation())?.wrapping_add(is_folded.into());
        account.key = key;
        slot.begin([&item::header_start(self.layout, account.generation, id), id]);
        let Some((header, value)) = header.zip(value.as_ref()) else { return Ok(()) };
        slot.read_bytes = Some(value.len() as u32);
        if !is_folded {
            return self.fill(slot, (Range::Headers, &key.0), &header, converting);
        }
        let unmoved = |may_stay, fold: Option<_>| {
            let (body_bytes, is_paid) = (header.body.len(), fold.is_some());
            Some(Unmoved { header: value.clone(), body_bytes, may_stay, fold, is_paid })
        };
        if let Some((_, body)) = header.amendment() {
            slot.set(Some(body));
            account.entries.get_or_insert_default().unmoved = unmoved(true, None);
            return Ok(());
        }
        let (converter, _) = self.converter(converting)?;
        let (weight, folded) = self.restructure(converter, &header, entries)?;
        (slot.is_old, slot.converted) = (true, weight);
        let (new, fold) = match folded {
            Ok(folded) => folded,
            Err(obstacle) => {
                (account.obstacle, slot.obstacle) = (Some(obstacle), Some(obstacle));
                return Ok(());
            }
        };
        slot.set(Some(Item::parse(Range::Headers, &key.0, &new)?.body));
        slot.entering = boxed(converter.entering_by_fold(&header, &new)?);
        if fold.is_empty() {
            converter.recycle(fold.entries);
        } else if self.defers_entries {
            slot.read_bytes = Some(value.len() as u32 + fold.old_bytes as u32);
            account.entries.get_or_insert_default().unmoved =
                unmoved(self.may_stay(converter, &header)?, None);
            converter.recycle(fold.entries);
        } else {
            account.entries.get_or_insert_default().unmoved = unmoved(false, Some(fold));
        }
        Ok(())
    }

    /// Gives a slot the body of a stored item, converted if it is old.
    #[inline]
    fn fill(
        &self,
        slot: &mut Slot,
        (range, key): (Range, &[u8]),
        item: &Item<'_>,
        converting: &mut Converting,
    ) -> Result<(), Fault> {
        if item.layout == self.layout {
            slot.set(Some(item.body));
            return Ok(());
        }
        let (converter, new) = self.converter(converting)?;
        new.clear();
        let converted = converter.convert(item, new)?;
        (slot.is_old, slot.converted) = (true, converted.weight.min(self.step_weight));
        if converted.failure.is_some() {
            slot.obstacle = Some(Obstacle::Parked);
        } else {
            slot.set(Some(Item::parse(range, key, new)?.body));
            slot.entering = boxed(converter.entering().clone());
        }
        Ok(())
    }

    fn converter<'c>(&self, converting: &'c mut Converting) -> Result<&'c mut (Converter, Vec<u8>), Fault> {
        match (converting, self.conversion) {
            (Some(made), _) => Ok(made),
            (none, Some(conversion)) => Ok(none.insert((conversion.converter()?, Vec::new()))),
            (_, None) => Err(Fault::Inconsistent("an old item outside a migration".into())),
        }
    }
}

fn boxed(cells: CellList) -> Option<Box<CellList>> {
    (!cells.is_empty()).then(|| cells.into())
}
