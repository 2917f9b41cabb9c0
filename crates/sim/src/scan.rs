//! Counts what a block did to the stored items, without asking the engine's counters.

use crate::Final;
use std::collections::BTreeSet;
use stepwise_engine::{
    Cursor, Job, State,
    item::{Item, account_key},
};
use stepwise_state::Range;
use stepwise_types::{Block, Receipt};

const SOUND: &str = "the engine wrote it, on a disk without faults";

pub fn scanned(parent: &State, block: &Block, receipts: Vec<Receipt>, state: &State) -> Final {
    let (layout, old_accounts, passed) = (state.system().layout, BTreeSet::new(), passed(parent, state));
    let block = block.clone();
    let mut entry = Final { block, receipts, old_items: 0, old_accounts, layout, items: 0, passed };
    for range in [Range::Headers, Range::Entries] {
        for stored in state.tree().items(range, &[]) {
            let (key, value) = stored.expect(SOUND);
            let item = Item::parse(range, &key, &value).expect(SOUND);
            entry.items += 1;
            entry.old_items += u64::from(item.layout != layout);
            if item.layout != layout && item.entry.is_none() {
                entry.old_accounts.insert(item.account().expect(SOUND).0.to_owned());
            }
        }
    }
    entry
}

/// The headers that the cursor passed, and the entries that jobs took without being in demand. A job that
/// begins and ends in one block leaves no trace, and neither does a retry of parked items.
fn passed(parent: &State, state: &State) -> u64 {
    let Some(after) = &state.system().migration else { return 0 };
    let before = parent.system().migration.as_ref().filter(|before| before.to == after.to);
    let is_behind =
        |cursor: &Cursor, key: &[u8]| !matches!(cursor, Cursor::Headers(next) if key >= &next[..]);
    let headers = parent.tree().items(Range::Headers, &[]).map(|stored| stored.expect(SOUND).0);
    let ahead = headers.filter(|key| before.is_none_or(|before| !is_behind(&before.cursor, key)));
    let crossed = ahead.filter(|key| is_behind(&after.cursor, key)).count() as u64;

    let earlier_jobs = before.map_or(&[][..], |before| before.jobs.all());
    let accounts: BTreeSet<_> = earlier_jobs.iter().chain(after.jobs.all()).map(|job| &job.account).collect();
    let was_demanded =
        |account: &String| earlier_jobs.contains(&Job { account: account.clone(), is_demanded: true });
    let taken = accounts.into_iter().filter(|account| !was_demanded(account));
    crossed + taken.map(|account| entries_taken(parent, state, account)).sum::<u64>()
}

/// v3 makes one entry of each, under the account's next generation.
fn entries_taken(parent: &State, state: &State, account: &str) -> u64 {
    let key = account_key(account).0;
    let header = |state: &State| state.tree().get(Range::Headers, &key).expect(SOUND).expect(SOUND);
    let (old, new) = (header(parent), header(state));
    let [old, new] = [&old, &new].map(|value| Item::parse(Range::Headers, &key, value).expect(SOUND));
    let entries = |state: &State, generation| {
        let prefix = old.entry_prefix(generation).expect(SOUND);
        state.tree().totals_under(Range::Entries, &prefix).expect(SOUND).items
    };
    let made = if new.layout == old.layout { entries(state, 1) } else { entries(parent, 0) };
    made.saturating_sub(entries(parent, 1))
}
