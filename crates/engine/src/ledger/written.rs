//! Stores a block's writes.

use super::{Account, Ledger, Slot, leading};
use crate::{
    Fault,
    fold::Restructured,
    item::{self, ENTRY_PREFIX_BYTES},
};
use rayon::prelude::*;
use stepwise_state::{Change, Range, Tree};
use stepwise_types::Layout;

/// The accounts that a thread takes at a time.
const SHARE: usize = 1024;

/// A block's writes.
pub(crate) struct Written {
    pub tree: Tree,
    pub old: Vec<Replaced>,
}

/// An old item that a write replaced. In a fold it is a header, and stands for its account.
pub(crate) struct Replaced {
    pub key: Vec<u8>,
    pub items: u64,
    pub is_deleted: bool,
}

/// The writes to some accounts, in key order.
#[derive(Default)]
struct Changes {
    headers: Vec<Change>,
    entries: Vec<Change>,
    old: Vec<Replaced>,
}

impl Ledger<'_> {
    /// Stores the writes, on all cores.
    pub fn finish(self) -> Result<Written, Fault> {
        let Self { stored, mut accounts, slots, .. } = self;
        let is_written = |it: &&mut Account| slots[it.header].is_written || !it.written_entries.is_empty();
        let written = accounts.par_iter_mut().with_min_len(SHARE).filter(is_written);
        let mut written: Vec<_> = written.map(|account| (leading(&account.key), account)).collect();
        written.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.key.cmp(&b.1.key)));
        let share = |accounts: &mut [(u64, &mut Account)]| {
            let mut changes = Changes { headers: Vec::with_capacity(accounts.len()), ..Changes::default() };
            accounts.iter_mut().for_each(|(_, account)| changes.add(stored.layout, account, &slots));
            changes
        };
        let mut all = Changes { headers: Vec::with_capacity(written.len()), ..Changes::default() };
        for Changes { headers, entries, old } in written.par_chunks_mut(SHARE).map(share).collect::<Vec<_>>()
        {
            all.headers.extend(headers);
            all.entries.extend(entries);
            all.old.extend(old);
        }
        let Changes { headers, entries, old } = all;
        let apply = || stored.tree.apply(Range::Headers, headers)?.apply(Range::Entries, entries);
        let (tree, _) = rayon::join(apply, || rayon::join(|| drop(accounts), || drop(slots)));
        Ok(Written { tree: tree?, old })
    }
}

impl Changes {
    fn add(&mut self, layout: Layout, account: &mut Account, slots: &[Slot]) {
        let Self { headers, entries, old } = self;
        let mut change = |key: Vec<u8>, slot: &Slot, items: usize, value: Option<Vec<u8>>| {
            if slot.is_old {
                old.push(Replaced { key: key.clone(), items: items as u64, is_deleted: value.is_none() });
            }
            (key, value)
        };
        let (slot, restructured) = (&slots[account.header], account.restructured.take());
        if slot.is_written || restructured.is_some() {
            let value = slot.body.as_ref();
            let value = value.map(|body| item::header_value(layout, account.generation, &account.id, body));
            let items = 1 + restructured.as_ref().map_or(0, |it| it.old_keys.len());
            headers.push(change(account.key.0.to_vec(), slot, items, value));
        }
        let start = entries.len();
        if let Some(Restructured { folded, old_keys }) = restructured.map(|boxed| *boxed) {
            let is_kept = |key: &[u8]| !account.written_entries.contains_key(&key[ENTRY_PREFIX_BYTES..]);
            let kept = folded.entries.into_iter().filter(|(key, _)| is_kept(key));
            entries.extend(old_keys.into_iter().map(|key| (key, None)));
            entries.extend(kept.map(|(key, value)| (key, Some(value))));
        }
        for (sub_key, slot) in &account.written_entries {
            let (key, slot) = (item::entry_key(&account.key, account.generation, sub_key), &slots[*slot]);
            let value = slot.body.as_ref().map(|body| item::entry_value(layout, body));
            entries.push(change(key, slot, 1, value));
        }
        entries[start..].sort();
    }
}
