//! Stores a block's writes.

use super::{Account, Body, Entries, Ledger, Slot, Stored, leading};
use crate::{
    Fault,
    calls::former_owners::Rewritten,
    item::{self, ENTRY_PREFIX_BYTES},
    migration::fold::Restructured,
    registers::CellList,
};
use rayon::prelude::*;
use smallvec::SmallVec;
use stepwise_state::{Batch, Change, Range, Tree, prefetch};

/// The accounts that a thread takes at a time.
const SHARE: usize = 1024;

/// The processor loads this many accounts ahead.
const AHEAD: usize = 8;

/// Few headers are longer, with their keys.
const USUAL_HEADER_BYTES: usize = 128;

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
    headers: Batch,
    entries: Vec<Change>,
    old: Vec<Replaced>,
    entering: CellList,
}

impl Ledger<'_> {
    /// The headers that [`Self::watch_owners`] has noted.
    pub fn rewritten(&self) -> Vec<Rewritten> {
        let header = |(index, (old, is_corrected)): (&u32, &(Body, bool))| {
            let Account { id, header, .. } = self.account(*index);
            let bodies = [old.to_vec(), self.body(*header).unwrap_or_default().to_vec()];
            Rewritten {
                account: String::from_utf8_lossy(id).into_owned(),
                bodies,
                is_corrected: *is_corrected,
            }
        };
        self.rewritten.iter().map(header).collect()
    }

    /// Stores the writes, on all cores.
    pub fn finish(self) -> Result<Written, Fault> {
        let Self { stored, mut accounts, slots, books, .. } = self;
        let is_written = |it: &&mut Account| {
            slots[it.header as usize].is_written()
                || it.entries.as_ref().is_some_and(|it| !it.written.is_empty())
        };
        let written = accounts.par_iter_mut().with_min_len(SHARE).filter(is_written);
        let mut written: Vec<_> =
            written.map(|account| (leading(&account.key), account.header, account)).collect();
        written.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.2.key.cmp(&b.2.key)));
        let share = |mut accounts: &mut [(u64, u32, &mut Account)]| {
            let headers = Batch::with_capacity(accounts.len() * USUAL_HEADER_BYTES);
            let mut changes = Changes { headers, ..Changes::default() };
            while let Some((.., account)) = accounts.split_off_first_mut() {
                if let Some((_, header, later)) = accounts.get(AHEAD) {
                    prefetch(&**later);
                    prefetch(&slots[*header as usize]);
                }
                changes.add(stored, account, &slots);
            }
            changes
        };
        let mut shares: Vec<_> = written.par_chunks_mut(SHARE).map(share).collect();
        let (mut headers, mut all) = (Vec::with_capacity(written.len()), Changes::default());
        for share in &mut shares {
            headers.extend(share.headers.iter().map(|(key, value)| (key, Some(value))));
            all.entries.append(&mut share.entries);
            all.old.append(&mut share.old);
            all.entering.add(&share.entering);
        }
        let Changes { entries, old, entering, .. } = all;
        let apply = || {
            books
                .finish(stored.tree.apply_borrowed(Range::Headers, &headers)?.apply(Range::Entries, entries)?)
        };
        let (tree, _) = rayon::join(apply, || rayon::join(|| drop(accounts), || drop(slots)));
        Ok(Written { tree: tree?, old, entering })
    }
}

impl Changes {
    fn add(&mut self, stored: Stored<'_>, account: &mut Account, slots: &[Slot]) {
        let Self { headers, entries, old, entering } = self;
        let mut replace = |key: &[u8], slot: &Slot, items: usize| {
            if slot.is_old {
                slot.entering.iter().for_each(|cells| entering.add(cells));
                let (key, is_deleted) = (SmallVec::from_slice(key), slot.body.is_none());
                old.push(Replaced { key, items: items as u64, is_deleted });
            }
        };
        let (layout, slot) = (stored.layout, &slots[account.header as usize]);
        if slot.is_written() || slot.is_old && stored.folds() {
            let body = slot.body.as_ref().expect("the vm deletes no header, and writes no entry without one");
            let start = item::header_start(layout, account.generation, &account.id);
            headers.push(&account.key.0, &start);
            headers.extend_last(&account.id);
            headers.extend_last(body);
            let old_entries = account.entries.as_ref().map_or(0, |it| it.restructured.old_keys.len());
            replace(&account.key.0, slot, 1 + old_entries);
        }
        let Some(loaded) = account.entries.take() else { return };
        let Entries { written, restructured: Restructured { entries: made, old_keys }, .. } = *loaded;
        let start = entries.len();
        let kept = made.iter().filter(|(key, _)| !written.contains_key(&key[ENTRY_PREFIX_BYTES..]));
        entries.extend(old_keys.into_iter().map(|key| (key, None)));
        entries.extend(kept.map(|(key, value)| (key.to_vec(), Some(value.to_vec()))));
        for (sub_key, slot) in &written {
            let (key, slot) =
                (item::entry_key(&account.key, account.generation, sub_key), &slots[*slot as usize]);
            let value = slot.body.as_ref().map(|body| item::entry_value(layout, body));
            replace(&key, slot, 1);
            entries.push((key, value));
        }
        entries[start..].sort();
    }
}
