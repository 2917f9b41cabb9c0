//! Transactions that cannot run yet. They are neither forwarded nor offered, so they take no time from a block.

use crate::{
    lane::{Entry, FRONT, Lane, Shelf, Turn},
    room::LATE_BLOCKS,
};
use stepwise_types::{Hash, Height};

/// The longest wait before a transaction that blocks left out is offered again.
const MAX_REST: Height = 8;

/// What a transaction waits for, besides its turn.
pub enum Wait {
    /// This finalized height. Blocks left it out, as they do if it needs a parked item.
    Until(Height),
    /// New code, or fewer parked items. This node has tried it, and it needs an item that cannot be converted.
    Repair,
    /// A change of the state: a large account's conversion, or the end of the operators' hold. It then goes on in
    /// its old turn, and so before whatever came later.
    Release,
}

impl Lane {
    /// Rests what the block at `height` left out, given the turns of this node's transactions that it `ran`.
    ///
    /// Leaders keep each node's order, so they set aside or never received whatever is before one that ran. But
    /// a resend that another node also holds may run long before its turn here. So one counts only if no more were
    /// left out before it than ran past the first of those, unless parked items can explain any number.
    ///
    /// A second time costs a transaction its place. So it counts only once the queue has passed it, which a block
    /// shows by running nothing from before it.
    pub fn notice_left_out(&mut self, height: Height, mut ran: Vec<Turn>, has_parked_items: bool) {
        ran.sort_unstable();
        let own = self.shelf(Shelf::Own);
        let mut left = own.values().filter(|entry| entry.is_fresh());
        let first_left = left.next().map(|entry| entry.turn);
        let is_in_turn = |turn: &Turn| {
            has_parked_items
                || first_left.is_none_or(|first| first > *turn)
                || left.next().is_none_or(|left| left.turn > *turn)
        };
        let first = ran.iter().copied().find(|(since, _)| *since != FRONT);
        let Some(last) = ran.into_iter().filter(is_in_turn).max() else { return };
        // One that arrived later may have come too late for the block.
        let earlier = own.range(..last).filter(|((_, number), _)| *number < last.1);
        let is_passed =
            |entry: &Entry| entry.passed_over != 1 || first.is_none_or(|first| entry.turn < first);
        for id in ids(earlier.map(|(_, entry)| entry), is_passed) {
            self.pass_over(&id, height);
        }
    }

    /// Clients' transactions on offer that are late if the next block leaves them, in their turn.
    pub fn due(&self) -> impl Iterator<Item = &Entry> {
        let is_due = |entry: &&Entry| entry.arrived + LATE_BLOCKS <= self.height + 1;
        self.shelf(Shelf::Own).values().filter(is_due)
    }

    /// Notes that the block at `height` left a transaction out. The first time costs no wait, since a lost message
    /// looks the same.
    pub fn pass_over(&mut self, id: &Hash, height: Height) {
        let head_start = self.least_head_start();
        self.change(id, |entry| {
            let rest = MAX_REST.min((1 << entry.passed_over.min(8)) - 1);
            entry.passed_over += 1;
            if matches!(entry.wait, None | Some(Wait::Until(_))) {
                entry.wait = Some(Wait::Until(height + rest));
            }
            if rest > 0 {
                entry.turn.0 = (height + rest).saturating_sub(head_start).max(FRONT + 1);
            }
        });
    }

    /// Takes a transaction out of the backlog that the state blocks. One that needs a repair is not offered either,
    /// or it would take the place of others in each block. A leader has to see any other, to ask for its account.
    pub fn block(&mut self, id: &Hash, needs_repair: bool) {
        self.change(id, |entry| {
            entry.passed_over = entry.passed_over.max(1);
            entry.wait = needs_repair.then_some(Wait::Repair);
        });
    }

    /// Offers again what has rested long enough.
    pub fn end_rests(&mut self) {
        let is_over = |entry: &Entry| matches!(entry.wait, Some(Wait::Until(end)) if end <= self.height);
        for id in ids(self.shelf(Shelf::Resting).values(), is_over) {
            self.change(&id, |entry| entry.wait = None);
        }
    }

    /// Forgets that blocks left anything out, since new code may have repaired what it was waiting for.
    pub fn wake(&mut self) {
        let is_left_out = |it: &Entry| it.passed_over > 0 && !matches!(it.wait, Some(Wait::Release));
        for id in ids(self.entries(), is_left_out) {
            self.renew(&id);
        }
    }

    /// Holds a transaction back if it `must_wait`, and otherwise lets it go if it was held back.
    pub fn hold_back(&mut self, id: &Hash, must_wait: bool) {
        let is_waiting = self.get(id).is_some_and(|entry| matches!(entry.wait, Some(Wait::Release)));
        match (is_waiting, must_wait) {
            (false, true) => self.change(id, |entry| entry.wait = Some(Wait::Release)),
            (true, false) => self.renew(id),
            _ => {}
        }
    }

    /// Offers a transaction again in its first turn, so that it stays before whatever came later.
    fn renew(&mut self, id: &Hash) {
        let height = self.height;
        self.change(id, |entry| {
            (entry.arrived, entry.passed_over, entry.wait) = (height, 0, None);
            entry.turn.0 = entry.since;
        });
    }

    fn change(&mut self, id: &Hash, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.take(id) {
            change(&mut entry);
            self.put(entry);
        }
    }
}

fn ids<'a>(entries: impl Iterator<Item = &'a Entry>, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Hash> {
    entries.filter(|entry| is_wanted(entry)).map(|entry| entry.checked.id()).collect()
}
