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
pub struct Parked {
    waits: HashMap<Name, Vec<Wait>>,
    /// The heights at which a node could read each item that a late transaction needed.
    sound: HashMap<Item, Vec<Height>>,
}

struct Wait {
    /// Absent if the account itself was parked.
    hold: Option<u64>,
    /// When the run found it parked, if the record says. Its conversion had failed since the migration began.
    found: Option<Height>,
    freed: Option<Height>,
}

impl Parked {
    pub fn park(&mut self, Item { account, hold }: Item, found: Option<Height>) {
        self.waits.entry(account).or_default().push(Wait { hold, found, freed: None });
    }

    /// Ends the latest wait, since those of another machine's record come before it.
    pub fn free(&mut self, Item { account, hold }: Item, height: Height) {
        let waits = self.waits.get_mut(&account).into_iter().flatten();
        waits.filter(|wait| wait.hold == hold).last().into_iter().for_each(|wait| wait.freed = Some(height));
    }

    pub fn find_sound(&mut self, item: Item, height: Height) {
        self.sound.entry(item).or_default().push(height);
    }

    /// Whether an item of `op` may have been parked unseen close to block `last`. A repair hides that from later reads.
    pub fn may_have_kept_out(&self, op: &Op, last: Height, blocks: &Blocks) -> bool {
        (last.saturating_sub(GRACE_BLOCKS)..=last).any(|height| {
            let is_same_code = |read: &Height| blocks.code_at(*read) == blocks.code_at(height);
            let is_sound = |item| self.sound.get(&item).is_some_and(|reads| reads.iter().any(is_same_code));
            !op.items().all(is_sound) && blocks.was_repaired_after(height)
        })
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
            let mut waits = self.waits.get(&item.account).into_iter().flatten().filter(is_needed);
            waits.any(|wait| (last.saturating_sub(GRACE_BLOCKS)..=last).any(|it| lasted_through(wait, it)))
        })
    }
}
