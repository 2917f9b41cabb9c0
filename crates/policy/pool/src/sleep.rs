//! A call that cannot run yet sleeps. It uses no share, makes nobody late, and wakes in its old place.

use crate::{entry::Entry, queue::Queue};
use stepwise_engine::Checked;
use stepwise_types::Hash;

/// What a transaction waits for, besides its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// A leader that asks for its large account, or has room for its weight. So it is still sent and offered.
    Leader,
    /// New code, or fewer parked items. It needs an item that cannot be converted.
    Repair,
    /// A large account's conversion, or the end of the operators' hold.
    Release,
}

impl Queue {
    /// For each member, the calls that are awake although a block has passed, oldest first. Each height starts with
    /// another member.
    pub fn passed_over(&self) -> Vec<Vec<&Checked>> {
        let mut lines = vec![Vec::new(); self.members.all.len()];
        let entries = self.entries.values().filter(|entry| entry.ready_at < self.height);
        self.by_age(entries, &|_| true).into_iter().for_each(|(it, _)| lines[it.member].push(&*it.checked));
        lines.retain(|line| !line.is_empty());
        let draw = u32::from_le_bytes(Hash::of(&self.height.to_le_bytes()).0.as_chunks().0[0]);
        let first = draw as usize % lines.len().max(1);
        lines.rotate_left(first);
        lines
    }

    /// Those that could not run, and that the state is not known to keep out.
    pub fn left_out(&self) -> impl Iterator<Item = &Checked> {
        let is_left_out = |entry: &&Entry| matches!(entry.wait, Some(Wait::Leader | Wait::Repair));
        self.all_entries().filter(is_left_out).map(|entry| &*entry.checked)
    }

    /// Takes in transactions that were tried and could not run, each with whether it needs a repair.
    pub fn set_aside(&mut self, tried: impl IntoIterator<Item = (Hash, bool)>) {
        for (id, needs_repair) in tried {
            self.rewait(&id, |wait| match wait {
                None | Some(Wait::Leader) => Some(if needs_repair { Wait::Repair } else { Wait::Leader }),
                asleep => asleep,
            });
        }
    }

    /// Wakes what was set aside, since new code may have repaired what it was waiting for.
    pub fn wake(&mut self) {
        for id in Vec::from_iter(self.left_out().map(Checked::id)) {
            self.rewait(&id, |wait| wait.filter(|wait| *wait == Wait::Release));
        }
    }

    /// Takes the state's word on whether each of these must wait, and holds it back or lets it go.
    pub fn hold_back(&mut self, verdicts: impl IntoIterator<Item = (Hash, bool)>) {
        for (id, must_wait) in verdicts {
            self.rewait(&id, |wait| {
                must_wait.then_some(Wait::Release).or(wait.filter(|it| *it != Wait::Release))
            });
        }
    }

    /// Changes what a transaction waits for, as a client's and as a copy.
    fn rewait(&mut self, id: &Hash, next: impl Fn(Option<Wait>) -> Option<Wait>) {
        if let Some(copy) = self.copies.get_mut(id) {
            copy.wait = next(copy.wait);
        }
        let height = self.height;
        if let Some(entry) = self.own(id).filter(|entry| next(entry.wait) != entry.wait) {
            if !entry.is_awake() {
                self.reopen_fronts();
            }
            self.change(id, |entry| {
                entry.wait = next(entry.wait);
                if entry.wait.is_none() {
                    entry.ready_at = height;
                }
            });
        }
    }
}
