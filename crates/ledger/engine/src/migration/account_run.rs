//! Many small accounts in two buffers, and their conversion for those who check it.
//!
//! It takes the sweep's fast ways through the modules, and keeps no tree.

use crate::{
    Converter, Fault, LIGHT_WEIGHT, RUN_ITEMS,
    item::{ENTRY_PREFIX_BYTES, Item},
};
use std::ops::Range as Span;
use stepwise_state::{Batch, Range};
use stepwise_types::Layout;

/// What goes into the modules together ends at about this many bytes, so that the output fits too.
const RUN_BYTES: u64 = 48 << 10;

/// In a fold it also ends at this many accounts.
const RUN_ACCOUNTS: usize = 256;

/// Whole accounts, in order of key.
#[derive(Default)]
pub struct AccountRun {
    headers: Batch,
    entries: Batch,
    /// Where each account's live entries are.
    spans: Vec<Span<usize>>,
}

impl AccountRun {
    /// The accounts of some `headers`. The `entries` may have others too, which are left out.
    pub fn of(headers: &Batch, entries: &Batch) -> Result<Self, Fault> {
        let room = |batch: &Batch| Batch::with_capacity(batch.totals(0..batch.len()).bytes as usize);
        let mut run = Self { headers: room(headers), entries: room(entries), spans: Vec::new() };
        let mut entries = entries.iter().peekable();
        for (key, value) in headers.iter() {
            let start = Item::parse(Range::Headers, key, value)?.entry_start(0)?;
            run.push_header(key, value);
            while let Some((key, value)) =
                entries.next_if(|(key, _)| key.get(..ENTRY_PREFIX_BYTES) <= Some(&start))
            {
                if key.starts_with(&start) {
                    run.push_entry(key, value);
                }
            }
        }
        Ok(run)
    }

    /// Begins another account.
    #[inline]
    pub fn push_header(&mut self, key: &[u8], value: &[u8]) {
        self.headers.push(key, value);
        self.spans.push(self.entries.len()..self.entries.len());
    }

    /// Adds to the last account.
    #[inline]
    pub fn push_entry(&mut self, key: &[u8], value: &[u8]) {
        self.entries.push(key, value);
        self.spans.last_mut().expect("a header comes first").end += 1;
    }

    /// Removes every account, and keeps the memory.
    pub fn clear(&mut self) {
        self.headers.clear();
        self.entries.clear();
        self.spans.clear();
    }

    /// The same accounts but the last.
    pub fn without_last(&self) -> Self {
        let mut run = Self::default();
        (0..self.len().saturating_sub(1)).for_each(|account| run.push_account(self, account));
        run
    }

    /// The number of accounts.
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// The number of headers and entries.
    pub fn items(&self) -> u64 {
        (self.headers.len() + self.entries.len()) as u64
    }

    /// The size of their keys and values.
    pub fn bytes(&self) -> u64 {
        [&self.headers, &self.entries].iter().map(|it| it.totals(0..it.len()).bytes).sum()
    }

    /// One account's keys and values, the header first.
    #[inline]
    pub fn stored(&self, account: usize) -> impl Iterator<Item = (Range, &[u8], &[u8])> {
        let entries = self.spans[account].clone();
        std::iter::once((Range::Headers, self.headers.key(account), self.headers.value(account)))
            .chain(entries.map(|at| (Range::Entries, self.entries.key(at), self.entries.value(at))))
    }

    /// The same, taken apart.
    #[inline]
    pub fn account(&self, account: usize) -> impl Iterator<Item = Result<Item<'_>, Fault>> {
        self.stored(account).map(|(range, key, value)| Item::parse(range, key, value))
    }

    /// One account's header.
    #[inline]
    pub fn header(&self, account: usize) -> Result<Item<'_>, Fault> {
        Item::parse(Range::Headers, self.headers.key(account), self.headers.value(account))
    }

    /// One account's first entry whose sub-key is not below this one.
    pub fn entry_from(&self, account: usize, sub_key: &[u8]) -> Result<Option<Item<'_>>, Fault> {
        let (entries, span) = (&self.entries, &self.spans[account]);
        let at = entries.partition_point(span.clone(), |key| &key[ENTRY_PREFIX_BYTES..] < sub_key);
        span.contains(&at)
            .then(|| Item::parse(Range::Entries, entries.key(at), entries.value(at)))
            .transpose()
    }

    /// Whether every item of an account has this layout.
    #[inline]
    pub fn has_layout(&self, account: usize, layout: Layout) -> bool {
        self.stored(account).all(|(.., value)| value.starts_with(&layout.to_be_bytes()))
    }

    fn push_account(&mut self, other: &Self, account: usize) {
        self.push_header(other.headers.key(account), other.headers.value(account));
        other.stored(account).skip(1).for_each(|(_, key, value)| self.push_entry(key, value));
    }
}

impl Converter {
    /// The same accounts as a sweep would leave them, and the weight of that. What fails keeps its old layout.
    pub fn convert_accounts(&mut self, old: &AccountRun) -> Result<(u64, AccountRun), Fault> {
        if self.attempts.first().is_some_and(|it| it.instance.runtime().manifest().folds) {
            return self.fold_accounts(old);
        }
        let (of_headers, headers) = self.convert_batch(Range::Headers, &old.headers)?;
        let (of_entries, entries) = self.convert_batch(Range::Entries, &old.entries)?;
        Ok((of_headers + of_entries, AccountRun { headers, entries, spans: old.spans.clone() }))
    }

    /// The same for some items, outside a fold.
    pub fn convert_batch(&mut self, range: Range, old: &Batch) -> Result<(u64, Batch), Fault> {
        let items = old.iter().map(|(key, value)| Item::parse(range, key, value));
        let (items, bytes) = (items.collect::<Result<Vec<_>, _>>()?, old.totals(0..old.len()).bytes as usize);
        let (mut new, mut values) = (Batch::with_capacity(bytes + bytes / 4), Vec::new());
        let (mut weight, mut most) = (0, RUN_ITEMS);
        while let Some(item) = items.get(new.len()) {
            let first = new.len();
            let joins =
                |at: &usize| items[*at].layout == self.from && old.totals(first..*at).bytes < RUN_BYTES;
            let count = (first..items.len()).take(most).take_while(joins).count();
            values.clear();
            for (own, value) in self.convert_by_length(&items[first..first + count], &mut values) {
                weight += own;
                new.push(old.key(new.len()), &values[value]);
            }
            // A run gives up on an item that is heavy or fails, and the work on the later ones is lost.
            most = if new.len() == first + count { RUN_ITEMS.min(2 * most + 1) } else { new.len() - first };
            if new.len() == first {
                values.clear();
                if item.layout == self.from {
                    let converted = self.convert(item, &mut values)?;
                    weight += converted.weight;
                    most = usize::from(converted.weight <= LIGHT_WEIGHT);
                }
                new.push(old.key(first), if values.is_empty() { old.value(first) } else { &values });
            }
        }
        Ok((weight, new))
    }

    fn fold_accounts(&mut self, old: &AccountRun) -> Result<(u64, AccountRun), Fault> {
        let room = |batch: &Batch| Batch::with_capacity(batch.totals(0..batch.len()).bytes as usize * 3 / 2);
        let mut new =
            AccountRun { headers: room(&old.headers), entries: room(&old.entries), spans: Vec::new() };
        let (mut weight, mut headers) = (0, Vec::new());
        while let Some(start) = old.spans.get(new.len()).map(|span| span.start) {
            let (mut accounts, mut end) = (Vec::with_capacity(RUN_ACCOUNTS), start);
            for (at, span) in old.spans.iter().enumerate().skip(new.len()).take(RUN_ACCOUNTS) {
                let header = old.header(at)?;
                if header.layout != self.from || old.entries.totals(start..end).bytes > RUN_BYTES {
                    break;
                }
                accounts.push((header, span.start - start..span.end - start));
                end = span.end;
            }
            if accounts.is_empty() {
                new.push_account(old, new.len());
                continue;
            }
            let entries = Vec::from_iter((start..end).map(|at| (old.entries.key(at), old.entries.value(at))));
            headers.clear();
            let run = self.fold_run(&accounts, &entries, u64::MAX, &mut headers)?;
            for (own, folded) in run.accounts {
                weight += own;
                let Ok(placed) = folded else {
                    new.push_account(old, new.len());
                    continue;
                };
                new.push_header(old.headers.key(new.len()), &headers[placed.header]);
                placed.entries.for_each(|at| new.push_entry(run.entries.key(at), run.entries.value(at)));
            }
        }
        Ok((weight, new))
    }
}
