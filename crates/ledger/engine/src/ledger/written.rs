//! Stores a block's writes.

use super::{
    Account, Body, Ledger, Reach, Shared, Stored, Touched,
    account::{Entries, Slot},
    leading,
};
use crate::{
    Fault,
    calls::former_owners::Rewritten,
    item::{ENTRY_PREFIX_BYTES, Item},
    registers::CellList,
};
use rayon::prelude::*;
use smallvec::SmallVec;
use std::collections::BTreeMap;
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
    /// A buffer for an amended header.
    value: Vec<u8>,
}

impl Ledger<'_> {
    /// Headers by their accounts' numbers, each from an earlier body and whether only a correction has changed that.
    pub fn rewritten(&mut self, headers: BTreeMap<u32, (Body, bool)>) -> Vec<Rewritten> {
        let header = |(number, (old, is_corrected)): (u32, (Body, bool))| {
            let account = self.reach.account(number);
            let bodies = [old.into_vec(), account.header.body().unwrap_or_default().to_vec()];
            Rewritten { account: String::from_utf8_lossy(account.id()).into_owned(), bodies, is_corrected }
        };
        headers.into_iter().map(header).collect()
    }

    /// Stores the writes, on all cores.
    pub fn finish(self) -> Result<Written, Fault> {
        let Self { stored, reach: Touched { mut accounts, books, .. }, .. } = self;
        let written = accounts.par_iter_mut().with_min_len(SHARE).map(|Shared(account)| account.get_mut());
        let mut written: Vec<_> =
            written.filter(|it| it.is_written()).map(|account| (leading(&account.key), account)).collect();
        written.par_sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.key.cmp(&b.1.key)));
        let share = |mut accounts: &mut [(u64, &mut Account)]| {
            let headers = Batch::with_capacity(accounts.len() * USUAL_HEADER_BYTES);
            let mut changes = Changes { headers, ..Changes::default() };
            while let Some((_, account)) = accounts.split_off_first_mut() {
                accounts.get(AHEAD).inspect(|(_, later)| prefetch(&**later));
                changes.add(stored, account)?;
            }
            Ok(changes)
        };
        let mut shares: Vec<_> = written.par_chunks_mut(SHARE).map(share).collect::<Result<_, Fault>>()?;
        let (mut headers, mut all) = (Vec::with_capacity(written.len()), Changes::default());
        for share in &mut shares {
            headers.extend(share.headers.iter().map(|(key, value)| (key, Some(value))));
            all.entries.append(&mut share.entries);
            all.old.append(&mut share.old);
            all.entering.add(&share.entering);
        }
        let Changes { entries, old, entering, .. } = all;
        let with_others = || books.finish(stored.tree.apply(Range::Entries, entries)?);
        let (with_headers, (with_others, ())) = rayon::join(
            || stored.tree.apply_borrowed(Range::Headers, &headers),
            || rayon::join(with_others, || drop(accounts)),
        );
        Ok(Written { tree: with_others?.with_range_of(Range::Headers, &with_headers?), old, entering })
    }
}

impl Changes {
    fn add(&mut self, stored: Stored<'_>, account: &mut Account) -> Result<(), Fault> {
        let Self { headers, entries, old, entering, value } = self;
        let (key, slot) = (&account.key.0, &account.header);
        if let Some((unmoved, body)) = account.unmoved().filter(|_| !account.moves()).zip(slot.body()) {
            value.clear();
            Item::parse(Range::Headers, key, &unmoved.header)?.write_amended(stored.layout, body, value)?;
            headers.push(key, value);
            account.entries = None;
            return Ok(());
        }
        let mut replace = |key: &[u8], slot: &Slot, items: usize| {
            slot.entering.iter().for_each(|cells| entering.add(cells));
            let (key, is_deleted) = (SmallVec::from_slice(key), slot.body().is_none());
            old.push(Replaced { key, items: items as u64, is_deleted });
        };
        let is_folded = account.is_folded(&stored);
        let Entries { slots, written, unmoved, .. } =
            account.entries.take().map(|it| *it).unwrap_or_default();
        let restructured = unmoved.map(|it| it.fold.expect("a move folds first")).unwrap_or_default();
        if slot.is_written || is_folded {
            headers
                .push(key, slot.value().expect("the vm deletes no header, and writes no entry without one"));
            if slot.is_old || is_folded {
                replace(key, slot, 1 + restructured.old_keys.len());
            }
        }
        let start = entries.len();
        let kept =
            restructured.entries.iter().filter(|(key, _)| !written.contains_key(&key[ENTRY_PREFIX_BYTES..]));
        entries.extend(restructured.old_keys.into_iter().map(|key| (key, None)));
        entries.extend(kept.map(|(key, value)| (key.to_vec(), Some(value.to_vec()))));
        for (sub_key, place) in &written {
            let (key, slot) = (account.entry_key(sub_key), &slots[*place as usize].1);
            if slot.is_old {
                replace(&key, slot, 1);
            }
            entries.push((key, slot.value().map(<[u8]>::to_vec)));
        }
        entries[start..].sort();
        Ok(())
    }
}
