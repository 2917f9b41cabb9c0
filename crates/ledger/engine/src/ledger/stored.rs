//! Reads stored items, and brings old ones to the current layout.

use super::{Account, Entries, Id, Slot, leading};
use crate::{
    Conversion, Converter, Fault,
    item::Item,
    migration::fold::{Obstacle, OldEntry},
    migration::stager::Census,
    weight,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{
    mem::replace,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};

/// Fewer items than this are not worth handing to another thread.
const PARALLEL_ITEMS: usize = 64;

/// This many headers are read before any is weighed, and a batch ends once they have this size or
/// weight. Small ones never do, but each may have 64 KiB.
const HEADERS_PER_READ: usize = 1024;
const MAX_HEADERS_BYTES: usize = 32 << 20;
const MAX_HEADERS_WEIGHT: u64 = 1 << 28;

/// In a fold, the entries of an old account, if they have been read.
type OldEntries = Option<Vec<OldEntry>>;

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

/// Accounts as they are stored, each with its header read and converted. Each list is one thread's work.
pub(crate) struct Headers(pub(super) Vec<Vec<(Account, Slot)>>);

/// What is stored of an account.
struct Read<'i> {
    id: &'i [u8],
    key: Hash,
    header: Option<Bytes>,
    entries: OldEntries,
}

impl Headers {
    pub fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

impl Stored<'_> {
    pub fn folds(&self) -> bool {
        self.conversion.is_some_and(Conversion::folds)
    }

    /// Reads and converts the headers of these distinct accounts in their order, on all cores. It ends once
    /// those are heavy, which in a fold is more than `most`, but it reads the first `least` in any case.
    pub fn headers(&self, ids: &[&[u8]], least: usize, most: u64) -> Result<Headers, Fault> {
        let most = if self.folds() { most } else { MAX_HEADERS_WEIGHT };
        let is_due = |index: usize, spent: u64| index < least || spent <= most;
        let (mut headers, mut count, mut weight) = (Vec::new(), 0, 0);
        let mut bytes = 0;
        for ids in ids.chunks(HEADERS_PER_READ) {
            if !is_due(count, weight) || count >= least && bytes >= MAX_HEADERS_BYTES {
                break;
            }
            let (mut read, spent) = (self.read(ids)?, AtomicU64::new(weight));
            bytes += read.iter().filter_map(|it| it.header.as_ref()).map(Bytes::len).sum::<usize>();
            // A share starts from what earlier ones have spent so far, so it never ends before the cut.
            let load = |converter: &mut _, (start, before, share): (usize, u64, &mut [Read<'_>])| {
                let (mut loaded, mut own) = (Vec::with_capacity(share.len()), 0);
                for read in share {
                    if is_due(start + loaded.len(), before + own) {
                        let (account, slot) = self.account(read, converter)?;
                        own += slot.load_weight;
                        loaded.push((account, slot));
                    }
                }
                spent.fetch_add(own, Relaxed);
                Ok((start, loaded))
            };
            let (mut rest, mut start) = (&mut read[..], count);
            let shares = std::iter::from_fn(|| {
                let before = spent.load(Relaxed);
                let share = rest
                    .split_off_mut(..Self::share(rest))
                    .filter(|it| !it.is_empty() && is_due(start, before))?;
                start += share.len();
                Some((start - share.len(), before, share))
            });
            let mut shares = match ids.len() {
                1 => shares.map(|share| load(&mut None, share)).collect::<Result<Vec<_>, Fault>>(),
                _ => shares.fuse().par_bridge().map_init(|| None, load).collect(),
            }?;
            shares.sort_unstable_by_key(|(start, _)| *start);
            // Threads may have gone further, and the cut must not depend on them.
            for (_, mut loaded) in shares {
                loaded.retain(|(_, slot)| {
                    is_due(count, weight)
                        .then(|| (count, weight) = (count + 1, weight + slot.load_weight))
                        .is_some()
                });
                headers.push(loaded);
            }
        }
        Ok(Headers(headers))
    }

    /// How many of these accounts a thread takes at a time.
    fn share(read: &[Read<'_>]) -> usize {
        let mut items = 0;
        let fits = |it: &&Read<'_>| {
            let with_it = items + 1 + it.entries.as_ref().map_or(PARALLEL_ITEMS, Vec::len);
            replace(&mut items, with_it) < PARALLEL_ITEMS
        };
        read.iter().take_while(fits).count()
    }

    /// Each account's stored header. In a fold, also the entries of an old one unless they fill more than a page.
    fn read<'i>(&self, ids: &[&'i [u8]]) -> Result<Vec<Read<'i>>, Fault> {
        let unread = |&id: &&'i [u8]| Read { id, key: Hash::of(id), header: None, entries: Some(Vec::new()) };
        let mut read: Vec<_> = ids.par_iter().with_min_len(8 * PARALLEL_ITEMS).map(unread).collect();
        let mut order = Vec::from_iter(read.iter().map(|it| leading(&it.key)).zip(0..));
        order.sort_unstable_by(|a: &(u64, usize), b| {
            a.0.cmp(&b.0).then_with(|| read[a.1].key.cmp(&read[b.1].key))
        });
        let keys = Vec::from_iter(order.iter().map(|(_, index)| read[*index].key.0));
        let (mut old, mut prefixes) = (Vec::new(), Vec::new());
        for ((key, (_, index)), value) in
            keys.iter().zip(order).zip(self.tree.get_many(Range::Headers, &keys)?)
        {
            if let Some(value) = value.as_ref().filter(|_| self.folds())
                && let header = Item::parse(Range::Headers, key, value)?
                && header.layout != self.layout
                && !self.census.is_some_and(|census| census.is_empty(&Hash(*key)))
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

    /// Reads and converts the entries under sorted `keys`, on all cores.
    pub(super) fn entries(&self, keys: &[&Vec<u8>]) -> Result<Vec<Slot>, Fault> {
        let items =
            keys.par_iter().zip(self.tree.get_many(Range::Entries, keys)?).with_min_len(PARALLEL_ITEMS);
        let load = |converter: &mut _, (key, value): (&&Vec<u8>, _)| {
            self.slot(Range::Entries, key, value, converter)
        };
        items.map_init(|| None, load).collect()
    }

    /// An account, from its stored header. A fold converts all of an old one.
    fn account(
        &self,
        read: &mut Read<'_>,
        converter: &mut Option<Converter>,
    ) -> Result<(Account, Slot), Fault> {
        let (key, value) = (read.key, read.header.take());
        let mut account = Account { id: Id::from_slice(read.id), key, ..Account::default() };
        if let Some(value) = &value {
            let header = Item::parse(Range::Headers, &key.0, value)?;
            account.generation = header.generation()?;
            if header.layout != self.layout && self.folds() {
                let (weight, folded) =
                    self.restructure(self.converter(converter)?, &header, read.entries.take())?;
                let mut slot = Slot::default();
                match folded {
                    Ok((new, restructured)) => {
                        let cells = self.converter(converter)?.entering_by_fold(&header, &new)?;
                        slot = Slot::of(Item::parse(Range::Headers, &key.0, &new)?.body, 0).entering(cells);
                        account.entries = (!restructured.is_empty())
                            .then(|| Entries { restructured, ..Entries::default() }.into());
                    }
                    Err(obstacle) => (account.obstacle, slot.obstacle) = (Some(obstacle), Some(obstacle)),
                }
                // No old entry is stored in the next generation, so none is ever loaded on its own.
                account.generation = account.generation.wrapping_add(1);
                return Ok((
                    account,
                    Slot {
                        is_old: true,
                        load_weight: read_weight(value) + weight,
                        converted: weight,
                        ..slot
                    },
                ));
            }
        }
        Ok((account, self.slot(Range::Headers, &key.0, value, converter)?))
    }

    /// One stored item, converted if it is old.
    fn slot(
        &self,
        range: Range,
        key: &[u8],
        value: Option<Bytes>,
        converter: &mut Option<Converter>,
    ) -> Result<Slot, Fault> {
        let Some(value) = value else {
            return Ok(Slot::absent());
        };
        let (item, load_weight) = (Item::parse(range, key, &value)?, read_weight(&value));
        if item.layout == self.layout {
            return Ok(Slot::of(item.body, load_weight));
        }
        let mut new = Vec::with_capacity(2 * value.len());
        let converter = self.converter(converter)?;
        let converted = converter.convert(&item, &mut new)?;
        let weight = converted.weight.min(self.step_weight);
        let load_weight = load_weight + weight;
        let slot = match converted.failure {
            Some(_) => Slot { obstacle: Some(Obstacle::Parked), load_weight, ..Slot::default() },
            None => Slot::of(Item::parse(range, key, &new)?.body, load_weight)
                .entering(converter.entering().clone()),
        };
        Ok(Slot { is_old: true, converted: weight, ..slot })
    }

    /// A thread's converter, which it makes when it first meets an old item.
    fn converter<'c>(&self, converter: &'c mut Option<Converter>) -> Result<&'c mut Converter, Fault> {
        match (converter, self.conversion) {
            (Some(converter), _) => Ok(converter),
            (none, Some(conversion)) => Ok(none.insert(conversion.converter()?)),
            (_, None) => Err(Fault::Inconsistent("an old item outside a migration".into())),
        }
    }
}

fn read_weight(value: &[u8]) -> u64 {
    weight::RANDOM_READ + weight::of_bytes(value.len())
}
