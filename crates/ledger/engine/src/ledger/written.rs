//! Stores a block's writes.

use super::{Account, Entries, Ledger, Slot, Stored, leading};
use crate::{
    Fault,
    fold::Restructured,
    item::{self, ENTRY_PREFIX_BYTES},
    registers::CellList,
};
use rayon::prelude::*;
use smallvec::SmallVec;
use stepwise_state::{Change, Range, Tree};

/// The accounts that a thread takes at a time.
const SHARE: usize = 1024;

/// A block's writes.
pub(crate) struct Written {
    pub tree: Tree,
    pub old: Vec<Replaced>,
    /// What the conversions of those add to the registers that are being built.
    pub entering: CellList,
}

/// An old item that a write replaced. In a fold it is a header, and stands for its account.
pub(crate) struct Replaced {
    pub key: SmallVec<[u8; 32]>,
    pub items: u64,
    pub is_deleted: bool,
}

/// The writes to some accounts, in key order.
#[derive(Default)]
struct Changes {
    headers: Vec<Change>,
    entries: Vec<Change>,
    old: Vec<Replaced>,
    entering: CellList,
}

impl Ledger<'_> {
    /// Stores the writes, on all cores.
    pub fn finish(self) -> Result<Written, Fault> {
        let Self { stored, mut accounts, slots, books, .. } = self;
        let is_written = |it: &&mut Account| {
            slots[it.header as usize].is_written()
                || it.entries.as_ref().is_some_and(|it| !it.written.is_empty())
        };
        let written = accounts.par_iter_mut().with_min_len(SHARE).filter(is_written);
        let mut written: Vec<_> = written.map(|account| (leading(&account.key), account)).collect();
        written.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.key.cmp(&b.1.key)));
        let share = |accounts: &mut [(u64, &mut Account)]| {
            let mut changes = Changes { headers: Vec::with_capacity(accounts.len()), ..Changes::default() };
            accounts.iter_mut().for_each(|(_, account)| changes.add(stored, account, &slots));
            changes
        };
        let mut all = Changes { headers: Vec::with_capacity(written.len()), ..Changes::default() };
        for Changes { headers, entries, old, entering } in
            written.par_chunks_mut(SHARE).map(share).collect::<Vec<_>>()
        {
            all.headers.extend(headers);
            all.entries.extend(entries);
            all.old.extend(old);
            all.entering.add(&entering);
        }
        let Changes { headers, entries, old, entering } = all;
        let apply =
            || books.finish(stored.tree.apply(Range::Headers, headers)?.apply(Range::Entries, entries)?);
        let (tree, _) = rayon::join(apply, || rayon::join(|| drop(accounts), || drop(slots)));
        Ok(Written { tree: tree?, old, entering })
    }
}

impl Changes {
    fn add(&mut self, stored: Stored<'_>, account: &mut Account, slots: &[Slot]) {
        let Self { headers, entries, old, entering } = self;
        let mut change = |key: Vec<u8>, slot: &Slot, items: usize, value: Option<Vec<u8>>| {
            if slot.is_old {
                slot.entering.iter().for_each(|cells| entering.add(cells));
                old.push(Replaced {
                    key: SmallVec::from_slice(&key),
                    items: items as u64,
                    is_deleted: value.is_none(),
                });
            }
            (key, value)
        };
        let (layout, slot) = (stored.layout, &slots[account.header as usize]);
        let Entries { written, restructured, .. } =
            account.entries.take().map(|boxed| *boxed).unwrap_or_default();
        let Restructured { entries: made, old_keys } = restructured;
        if slot.is_written() || slot.is_old && stored.folds() {
            let id = str::from_utf8(&account.id).expect("the vm checks ids");
            let value =
                slot.body.as_ref().map(|body| item::header_value(layout, account.generation, id, body));
            headers.push(change(account.key.0.to_vec(), slot, 1 + old_keys.len(), value));
        }
        let start = entries.len();
        let kept = made.iter().filter(|(key, _)| !written.contains_key(&key[ENTRY_PREFIX_BYTES..]));
        entries.extend(old_keys.into_iter().map(|key| (key, None)));
        entries.extend(kept.map(|(key, value)| (key.to_vec(), Some(value.to_vec()))));
        for (sub_key, slot) in &written {
            let (key, slot) =
                (item::entry_key(&account.key, account.generation, sub_key), &slots[*slot as usize]);
            let value = slot.body.as_ref().map(|body| item::entry_value(layout, body));
            entries.push(change(key, slot, 1, value));
        }
        entries[start..].sort();
    }
}
