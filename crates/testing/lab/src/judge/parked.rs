//! Which items waited for a repair, and when.

use super::{
    blocks::Blocks,
    calls::Op,
    decisions::GRACE_BLOCKS,
    rows::{Item, Name},
};
use std::collections::HashMap;
use stepwise_types::Height;

#[derive(Default)]
pub struct Parked(HashMap<Name, Vec<Wait>>);

struct Wait {
    /// Absent if the account itself was parked.
    hold: Option<u64>,
    /// When the run found it parked, if the record says. Its conversion had failed since the migration began.
    found: Option<Height>,
    freed: Option<Height>,
}

impl Parked {
    pub fn park(&mut self, Item { account, hold }: Item, found: Option<Height>) {
        self.0.entry(account).or_default().push(Wait { hold, found, freed: None });
    }

    /// Ends the latest wait, since those of another machine's record come before it.
    pub fn free(&mut self, Item { account, hold }: Item, height: Height) {
        let waits = self.0.get_mut(&account).into_iter().flatten();
        waits.filter(|wait| wait.hold == hold).last().into_iter().for_each(|wait| wait.freed = Some(height));
    }

    /// Whether `op` needs an item that was parked so close to block `last` that it could not run afterwards.
    pub fn kept_out(&self, op: &Op, last: Height, blocks: &Blocks) -> bool {
        let lasted_through = |wait: &Wait, height: Height| {
            wait.freed.is_none_or(|freed| height < freed)
                && blocks.has_migration_open(height..=wait.found.map_or(height, |found| found.max(height)))
        };
        op.items().any(|item| {
            let is_needed = |wait: &&Wait| {
                wait.hold.is_none() || wait.hold == item.hold || matches!(op, Op::Unknown { .. })
            };
            let mut waits = self.0.get(&item.account).into_iter().flatten().filter(is_needed);
            waits.any(|wait| (last.saturating_sub(GRACE_BLOCKS)..=last).any(|it| lasted_through(wait, it)))
        })
    }
}
