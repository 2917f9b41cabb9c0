//! The work on a block's calls before they run: asking what each will touch, and loading that.

use super::envelopes::Enclosed;
use crate::{Fault, item::SETTINGS, ledger::Ledger};
use smallvec::SmallVec;
use stepwise_state::prefetch;
use stepwise_types::Transaction;
use stepwise_vm::{Instance, Places, Signer};

/// About this many entries are read before any is weighed. Each has up to 64 KiB.
const ENTRIES_AT_ONCE: usize = 1024;

/// The processor loads this many calls ahead, which another core has prepared.
const AHEAD: usize = 8;

/// A call, and what it says that it will touch.
pub(crate) struct Call<'c> {
    pub signer: Signer,
    pub text: &'c str,
    /// Whether the state keeps an outcome for it.
    pub is_long_lived: bool,
    /// Present if a block weighs it as a call of an envelope.
    pub(super) enclosed: Option<Enclosed>,
    /// False if it will probably be left out without running. Nothing is then loaded for it, and it gets no turn.
    pub is_expected: bool,
    /// What asking for its places took.
    pub(super) gas: u64,
    pub(super) places: Places,
    /// The numbers of their distinct accounts, without the settings, once it is loaded.
    pub(super) accounts: SmallVec<[u32; 4]>,
}

impl<'c> Call<'c> {
    /// A call that names nothing yet.
    pub fn new(signer: Signer, text: &'c str) -> Self {
        let (places, accounts) = Default::default();
        Self {
            signer,
            text,
            is_long_lived: false,
            enclosed: None,
            is_expected: true,
            gas: 0,
            places,
            accounts,
        }
    }

    /// That of a transaction.
    pub fn of(transaction: &'c Transaction) -> Self {
        let call = Self::new(Signer::Member(transaction.signer), &transaction.call);
        Self { is_long_lived: transaction.starts.is_some() && transaction.payment_key().is_none(), ..call }
    }

    /// Asks the runtime what it will touch. A call that fails here fails again when it runs, and that is its outcome.
    #[inline]
    pub fn prepare(&mut self, instance: &mut Instance) -> Result<(), Fault> {
        let hint = instance.prepare(self.text)?;
        (self.gas, self.places) = (hint.gas, hint.result.unwrap_or_default());
        Ok(())
    }
}

/// Loads what the first `calls` name, on all cores, until that weighs about the `most`. Gives how many of them it has
/// served, which is at least one.
pub(super) fn load(ledger: &mut Ledger<'_>, calls: &mut [Call<'_>], most: u64) -> Result<usize, Fault> {
    // How many accounts have a number after each call, and which calls name an entry.
    let (mut ends, mut with_entries) = (Vec::with_capacity(calls.len()), Vec::new());
    for index in 0..calls.len() {
        calls.get(index + AHEAD).inspect(|later| prefetch(*later));
        let Call { places, accounts, is_expected, .. } = &mut calls[index];
        accounts.clear();
        for (id, entry) in places.names().filter(|_| *is_expected) {
            let number = ledger.reach.number(id);
            if id != SETTINGS.as_bytes() && !accounts.contains(&number) {
                accounts.push(number);
            }
            if entry.is_some() && with_entries.last() != Some(&index) {
                with_entries.push(index);
            }
        }
        ends.push(ledger.reach.len());
    }
    let headers = ledger.load_headers(ends[0], most)?;
    let served = ends.partition_point(|end| *end <= ledger.reach.len());
    let mut rest = &with_entries[..with_entries.partition_point(|index| *index < served)];
    // Headers that have used up the weight must not keep their calls from their entries.
    let (mut weight, mut entries) = (headers.min(most / 2), Vec::new());
    while let Some(next) = rest.first() {
        if weight > most {
            return Ok(*next);
        }
        while let Some(index) = rest.first().filter(|_| entries.len() < ENTRIES_AT_ONCE) {
            entries.extend(calls[*index].places.names().filter_map(|(id, entry)| Some((id, entry?))));
            rest = &rest[1..];
        }
        weight += ledger.load_entries(&entries)?;
        entries.clear();
    }
    Ok(served)
}
