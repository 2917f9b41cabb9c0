//! The free disk that a migration needs. No block's result depends on it.

use crate::{Fault, State, item::Item, migration::fold::Accounts, migration::handovers::Handovers};
use stepwise_state::{Range, TOLERATED_PERCENT};

/// The blocks that are under way hold both forms of what they convert: up to this much, or this part of a small ledger.
const UNDER_WAY_BYTES: u64 = 4 << 30;
const UNDER_WAY_PART: u64 = 5;

/// The room to migrate a ledger of this size, besides what it grows by. The sweep frees each old file once it has passed
/// it, and the cleaner keeps what is dead in the others to its usual share.
pub fn room_to_migrate(ledger_bytes: u64) -> u64 {
    ledger_bytes * TOLERATED_PERCENT / 100 + UNDER_WAY_BYTES.min(ledger_bytes / UNDER_WAY_PART)
}

impl State {
    /// About how many bytes the pending conversion adds, by a sample of real items.
    pub fn growth(&self) -> Result<u64, Fault> {
        let system = self.as_if_enacted().system;
        let Some(migration) = system.open_migration().filter(|it| it.to != self.system.layout) else {
            return Ok(0);
        };
        let (conversion, accounts) =
            (self.conversion_of(migration)?, Accounts::new(&self.tree, self.params().step_weight));
        // For headers and for entries: how many were sampled, and their bytes before and after.
        let (mut converter, mut sums, mut weight) = (conversion.converter()?, [[0; 3]; 2], 0);
        self.sample(|item: &Item<'_>| {
            let [count, before, after] = &mut sums[usize::from(item.entry.is_some())];
            *count += 1;
            let (mut old, mut new) = (Vec::new(), Vec::new());
            item.write_envelope(item.layout, &mut old);
            let mut sizes = None;
            if item.layout == conversion.to() {
                return Ok(None);
            }
            if !conversion.folds() {
                let converted = converter.convert(item, &mut new)?;
                weight += converted.weight;
                sizes = converted.failure.is_none().then_some([0, new.len() as u64]);
            } else if item.entry.is_none()
                && let Ok(new) = accounts.convert(&mut converter, item)?.result
            {
                let entries = self.tree.totals_under(Range::Entries, item.account_key)?.bytes;
                sizes =
                    Some([entries, new.header.len() as u64 + new.entries.totals(0..new.entries.len()).bytes]);
            }
            if let Some([entries, new]) = sizes {
                (*before, *after) = (*before + (old.len() + item.body.len()) as u64 + entries, *after + new);
            }
            if let Some(handovers) = Handovers::of(&conversion, &self.tree, self.params().step_weight) {
                *after += handovers.bytes_for(&mut converter, item)?;
            }
            // Code that skips its trial may be as slow as it likes.
            Ok((weight > self.system.block_weight).then(String::new))
        })?;
        let added = |([count, before, after], range): ([u64; 3], _)| {
            (i128::from(after) - i128::from(before)) * i128::from(self.tree.totals(range).items)
                / i128::from(count.max(1))
        };
        Ok(sums
            .into_iter()
            .zip([Range::Headers, Range::Entries])
            .map(added)
            .sum::<i128>()
            .try_into()
            .unwrap_or(0))
    }
}
