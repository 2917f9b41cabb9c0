//! Transactions on a large account that is being converted.
//!
//! They are neither forwarded nor offered, so they take no time from the conversion. Once it is final they
//! go on at once, in their old order.

use super::{Admitted, Entry, Queue};
use stepwise_types::{Hash, Height};

impl Queue {
    /// The transactions that are not held back.
    pub fn free(&self) -> impl Iterator<Item = &Admitted> {
        self.entries.values().filter(|entry| entry.awaits.is_none()).map(|entry| &entry.admitted)
    }

    /// Holds back each of these that is here and awaits an account, until [`Self::release`] lets it go.
    pub fn hold_back(&mut self, awaited: impl IntoIterator<Item = (Hash, Option<String>)>) {
        for (id, account) in awaited.into_iter().filter(|(_, account)| account.is_some()) {
            if let Some(entry) = self.numbers.get(&id).and_then(|number| self.entries.get_mut(number)) {
                self.local_passed_over +=
                    usize::from(entry.admitted.peer.is_none() && entry.passed_over == 0);
                (entry.awaits, entry.passed_over, entry.resumes) = (account, 1, Height::MAX);
            }
        }
    }

    /// Lets go what waits for any other account than those that are `still_awaited`.
    pub fn release(&mut self, still_awaited: impl Fn(&str) -> bool) {
        let is_due =
            |_: &u64, entry: &mut Entry| entry.awaits.as_deref().is_some_and(|it| !still_awaited(it));
        // New numbers, since the leader has been sent everything up to the newest.
        for (_, Entry { admitted, .. }) in Vec::from_iter(self.entries.extract_if(.., is_due)) {
            self.numbers.insert(admitted.id, self.next_number);
            let entry = Entry { admitted, arrived: self.height, passed_over: 0, resumes: 0, awaits: None };
            self.entries.insert(self.next_number, entry);
            self.next_number += 1;
        }
    }
}
