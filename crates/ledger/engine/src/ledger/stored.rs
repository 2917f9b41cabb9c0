//! Reads stored items, and brings old ones to the current layout.

use super::{Account, Id, Shared, account::Slot, leading};
use crate::{
    Conversion, Converter, Fault,
    item::{self, Item},
    migration::fold::{Obstacle, OldEntry},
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

/// Stored accounts, and the means to bring them to the current layout.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub tree: &'a Tree,
    pub layout: Layout,
    pub conversion: Option<&'a Conversion>,
    /// The most that one conversion weighs.
    pub step_weight: u64,
    /// It spares reads in a fold. No result depends on it.
    pub census: Option<&'a Census>,
}

/// What is stored of an account.
struct Read {
    key: Hash,
    header: Option<Bytes>,
    /// In a fold, the entries of an old account, if they have been read.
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
            for ((id, read), Shared(account)) in ids.iter().zip(self.read(ids)?).zip(accounts) {
                if end >= least && before + own > most {
                    break;
                }
                self.account(account.get_mut(), id, read, converting)?;
                (end, own) = (end + 1, own + account.get_mut().header.load_weight());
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

    /// Each account's stored header. In a fold, also the entries of an old one unless they fill more than a page.
    fn read(&self, ids: &[Id]) -> Result<Vec<Read>, Fault> {
        let keys = hash_each(ids.len(), |index, out| out.extend_from_slice(&ids[index]));
        let mut order = Vec::from_iter(keys.iter().map(leading).zip(0..));
        order.sort_unstable_by(|a: &(u64, usize), b| a.0.cmp(&b.0).then_with(|| keys[a.1].cmp(&keys[b.1])));
        let sorted = Vec::from_iter(order.iter().map(|(_, index)| &keys[*index].0));
        let mut read =
            Vec::from_iter(keys.iter().map(|&key| Read { key, header: None, entries: Some(Vec::new()) }));
        let (mut old, mut prefixes) = (Vec::new(), Vec::new());
        for ((_, index), value) in order.into_iter().zip(self.tree.get_many(Range::Headers, &sorted)?) {
            if let Some(value) = value.as_ref().filter(|_| self.folds())
                && let header = Item::parse(Range::Headers, &keys[index].0, value)?
                && header.layout != self.layout
                && !self.census.is_some_and(|census| census.is_empty(&keys[index]))
            {
                old.push(index);
                prefixes.push(header.entry_start(0)?);
            }
            read[index].header = value;
        }
        if !old.is_empty() {
            for (index, entries) in old.into_iter().zip(self.tree.few_under(Range::Entries, &prefixes)?) {
                read[index].entries = entries;
            }
        }
        Ok(read)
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

    /// Fills a new account from its stored header. A fold converts all of an old one.
    #[inline]
    fn account(
        &self,
        account: &mut Account,
        id: &[u8],
        read: Read,
        converting: &mut Converting,
    ) -> Result<(), Fault> {
        let (Read { key, header: value, entries }, slot) = (read, &mut account.header);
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
        let (converter, _) = self.converter(converting)?;
        let (weight, folded) = self.restructure(converter, &header, entries)?;
        (slot.is_old, slot.converted) = (true, weight);
        match folded {
            Ok((new, restructured)) => {
                slot.set(Some(Item::parse(Range::Headers, &key.0, &new)?.body));
                slot.entering = boxed(converter.entering_by_fold(&header, &new)?);
                if !restructured.is_empty() {
                    account.entries.get_or_insert_default().restructured = restructured;
                }
            }
            Err(obstacle) => (account.obstacle, slot.obstacle) = (Some(obstacle), Some(obstacle)),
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
