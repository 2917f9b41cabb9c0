//! Counts what a block did to the stored items, without asking the engine's counters.

use crate::Final;
use std::{collections::BTreeSet, time::Duration};
use stepwise_engine::{Cursor, QueryError, State, item::Item};
use stepwise_state::Range;
use stepwise_types::{Block, Receipts};

const SOUND: &str = "the engine wrote it, on a disk without faults";

pub fn scanned(parent: &State, block: &Block, receipts: Receipts, state: &State) -> Final {
    let (layout, old_accounts, passed) = (state.system().layout, BTreeSet::new(), passed(parent, state));
    let block = block.clone();
    let mut entry = Final {
        block,
        time: Duration::ZERO,
        state: state.clone(),
        receipts,
        old_items: 0,
        old_accounts,
        layout,
        items: 0,
        passed,
        weight_with_next_step: None,
        is_disturbed: false,
    };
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

/// The headers that the cursor passed, and the entries that jobs took without being in demand. New headers count until
/// the migration is overdue. It misses a retry of parked items, and a job that begins and ends in block H.
fn passed(parent: &State, state: &State) -> u64 {
    let Some(after) = state.system().migration.as_ref().filter(|after| after.to == 3) else { return 0 };
    let before = parent.system().migration.as_ref().filter(|before| before.to == after.to);
    let is_behind =
        |cursor: &Cursor, key: &[u8]| !matches!(cursor, Cursor::Headers(next) if key >= &next[..]);
    let needs_job = |account: &str| {
        let request = serde_json::json!({"account": {"account": account}}).to_string();
        after.jobs.all().iter().any(|job| job.account == account)
            || matches!(parent.query(&request), Err(QueryError::Converting(_)))
    };
    let blocks = state.height() - after.enacted_at;
    let counts_new = after.ceiling.items.is_none_or(|most| most * blocks < after.progress.total);
    let mut passed = 0;
    for stored in parent.tree().items(Range::Headers, &[]) {
        let (key, value) = stored.expect(SOUND);
        let header = Item::parse(Range::Headers, &key, &value).expect(SOUND);
        let was_ahead = before.is_none_or(|before| !is_behind(&before.cursor, &key));
        let (account, taken) = (header.account().expect(SOUND).0, entries_taken(parent, state, &header));
        // An account in demand is converted before the cursor moves.
        let was_demanded = before.is_some_and(|before| before.jobs.is_demanded(account));
        let counts = counts_new || header.layout != after.to && !was_demanded;
        // The end of a migration moves the cursor past headers that it never read.
        passed += u64::from(after.is_open() && counts && was_ahead && is_behind(&after.cursor, &key));
        if taken > 0 && !was_demanded && needs_job(account) {
            passed += taken;
        }
    }
    passed
}

/// v3 makes one entry of each, under the account's next generation.
fn entries_taken(parent: &State, state: &State, old: &Item<'_>) -> u64 {
    let new = state.tree().get(Range::Headers, old.account_key).expect(SOUND).expect(SOUND);
    let new = Item::parse(Range::Headers, old.account_key, &new).expect(SOUND);
    let entries = |state: &State, generation| {
        let prefix = old.entry_prefix(generation).expect(SOUND);
        state.tree().totals_under(Range::Entries, &prefix).expect(SOUND).items
    };
    let made = if new.layout == old.layout { entries(state, 1) } else { entries(parent, 0) };
    made.saturating_sub(entries(parent, 1))
}
