//! Converts or audits many light items in one entry into the module, each as on a fresh instance.
//!
//! A run gives the gas and output of the first items, exactly as single calls would. It ends before any item
//! that fails or is heavy, and may end sooner.

use crate::entry_point::EntryPoint;
use crate::{Instance, holdings};
use stepwise_types::Layout;

/// A header or an entry, as a module gets it.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// An entry's sub-key.
    pub entry: Option<&'a [u8]>,
    /// Whether it is in the settings account.
    pub settings: bool,
    /// A header's account id. An entry has none.
    pub id: &'a [u8],
    /// The runtime's bytes.
    pub body: &'a [u8],
}

impl Instance {
    /// A run of [`Self::holdings`] in the module's own layout. The outputs are unchecked, and only for [`same_holdings`].
    #[inline]
    pub fn holdings_run<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
    ) -> impl Iterator<Item = (u64, &[u8])> {
        let layout = self.runtime().manifest().layout;
        self.machine().run(EntryPoint::Holdings, records.map(move |record| record.input(layout)))
    }
}

/// Whether two outputs of a run are both well formed, and are the same money.
#[inline]
pub fn same_holdings(before: &[u8], after: &[u8], scratch: &mut Vec<u8>) -> bool {
    if before == after && holdings::is_surely_canonical(before) {
        return true;
    }
    scratch.clear();
    if holdings::append_canonical(before, scratch).is_err() {
        return false;
    }
    let middle = scratch.len();
    before == after
        || holdings::append_canonical(after, scratch).is_ok() && scratch[..middle] == scratch[middle..]
}

impl<'a> Record<'a> {
    /// The record with this body at a place.
    #[inline]
    pub fn at(crate::PlaceRef { account, entry }: crate::PlaceRef<'a>, body: &'a [u8]) -> Self {
        let id = if entry.is_none() { account.as_bytes() } else { &[] };
        Self { entry, settings: account == stepwise_abi::SETTINGS_ACCOUNT, id, body }
    }

    /// What [`stepwise_abi::Item`] writes, and then the body.
    #[inline]
    pub(crate) fn input(self, layout: Layout) -> ([u8; 4], [&'a [u8]; 2]) {
        let ([low, high], key) = (layout.to_le_bytes(), self.entry.unwrap_or_default());
        ([low, high, self.settings.into(), key.len() as u8], [key, self.body])
    }
}
