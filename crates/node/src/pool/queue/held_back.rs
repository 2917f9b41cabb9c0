//! Transactions on a large account that is being converted.
//!
//! They are neither forwarded nor offered, so they take no time from the conversion. Once it is final they
//! go on at once, in their old places, and so before whatever came later.

use super::{Admitted, Queue};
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
        for entry in self.entries.values_mut() {
            if entry.awaits.take_if(|account| !still_awaited(account)).is_some() {
                (entry.arrived, entry.passed_over, entry.resumes) = (self.height, 0, self.height);
            }
        }
    }
}
