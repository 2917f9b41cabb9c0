//! The ledger while calls run side by side. Each reaches only the accounts at which it has its turn.

use super::{Account, Ledger, Reach, Shared, Stored, View};
use crate::{Fault, item::SETTINGS, registers::Books};
use parking_lot::MutexGuard;
use smallvec::SmallVec;
use stepwise_state::prefetch;
use stepwise_vm::Block;

/// The loaded accounts, for any thread.
pub(crate) struct Sharing<'l> {
    pub stored: Stored<'l>,
    block: Block,
    accounts: &'l [Shared],
    settings: Option<&'l Account>,
}

/// The accounts of the call that a thread is running.
pub(crate) struct Turn<'l> {
    accounts: &'l [Shared],
    held: SmallVec<[(u32, MutexGuard<'l, Account>); 4]>,
}

impl Ledger<'_> {
    /// Lends the accounts to `work`, and the registers apart from them.
    pub fn sharing<T>(&mut self, work: impl FnOnce(&Sharing<'_>, &mut Books) -> T) -> T {
        let settings = self.reach.number_of(SETTINGS.as_bytes());
        let accounts = &self.reach.accounts[..];
        let settings = settings.map(|number| accounts[number as usize].0.lock());
        let sharing =
            Sharing { stored: self.stored, block: self.block, accounts, settings: settings.as_deref() };
        work(&sharing, &mut self.reach.books)
    }
}

impl<'l> Sharing<'l> {
    /// One thread's view, which reaches no account yet.
    pub fn view(&self) -> View<'l, Turn<'l>> {
        let Self { stored, block, accounts, settings } = *self;
        let reach = Turn { accounts, held: SmallVec::new() };
        View { stored, block, reach, settings, trail: Default::default(), stopped: None }
    }

    /// Has the processor start loading these accounts.
    #[inline]
    pub fn expect(&self, numbers: &[u32]) {
        numbers.iter().for_each(|number| prefetch(&self.accounts[*number as usize]));
    }
}

impl Turn<'_> {
    /// Takes some distinct accounts, of which none is the settings.
    #[inline]
    pub fn begin(&mut self, numbers: &[u32]) {
        for number in numbers {
            self.held.push((*number, self.accounts[*number as usize].0.lock()));
        }
    }

    #[inline]
    pub fn end(&mut self) {
        self.held.clear();
    }
}

impl Reach for Turn<'_> {
    #[inline]
    fn find(&mut self, _: &Stored<'_>, id: &[u8]) -> Result<Option<u32>, Fault> {
        Ok(self.held.iter().find(|(_, account)| account.id() == id).map(|(number, _)| *number))
    }

    #[inline]
    fn account(&mut self, number: u32) -> &mut Account {
        &mut self.held.iter_mut().find(|(held, _)| *held == number).expect("it was found").1
    }

    fn books(&mut self) -> Option<&mut Books> {
        None
    }
}
