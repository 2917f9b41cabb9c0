//! The moments of a migration at which a fault is most likely to do harm.

use crate::run::{GIANT, account_id};
use stepwise_engine::{Cursor, State, item::account_key};
use stepwise_types::Phase;

/// The items left at which the next block probably ends the migration.
const LAST_ITEMS: u64 = 15;

/// What the chain is doing in the block after `state`, or has just done in it.
pub fn moment(state: &State) -> Option<&'static str> {
    let (system, height) = (state.system(), state.height());
    if let Some(pending) = system.pending.as_ref().filter(|pending| height >= pending.deadline) {
        return (height + 1 == pending.upgrade.height).then_some("aimed at H-1");
    }
    if system.next_epoch.as_ref().is_some_and(|epoch| epoch.first_height <= height + 2) {
        return Some("aimed at an epoch's end");
    }
    let migration = system.migration.as_ref()?;
    let giant = account_key(&account_id(GIANT));
    match (&migration.cursor, migration.progress.phase) {
        _ if height == migration.enacted_at => Some("aimed at H"),
        _ if height == migration.enacted_at + 1 => Some("aimed at H+1"),
        _ if migration.finished_at == Some(height) => Some("aimed at the last step"),
        (_, Phase::Migrating) if migration.progress.remaining <= LAST_ITEMS => Some("aimed at the last step"),
        _ if !migration.jobs.all().is_empty() => Some(MID_JOB),
        (Cursor::Entries(key), Phase::Migrating) if key.starts_with(&giant.0) => Some(MID_ACCOUNT),
        _ => None,
    }
}

const MID_ACCOUNT: &str = "aimed inside the giant";
const MID_JOB: &str = "aimed at a large account's job";

/// Whether a moment lasts for many blocks, unlike the others.
pub fn lasts(moment: &str) -> bool {
    [MID_ACCOUNT, MID_JOB].contains(&moment)
}
