//! The calls of a conversion that restructures an account: begin, one step for each entry, finish.
//!
//! They write to the caller's buffers, which a failed call leaves as they were.

use crate::entry_point::EntryPoint;
use crate::{Failure, Fault, Instance, Metered};
use stepwise_abi as abi;
use stepwise_types::reason::Reason;

/// The entries that a fold has given, in the order given. Nothing here checks that sub-keys differ.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewEntries(Vec<u8>);

impl NewEntries {
    /// Each sub-key and body, both within the host's limits.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = self.0.as_slice();
        std::iter::from_fn(move || abi::NewEntry::read(&mut rest)).map(|entry| (entry.key, entry.body))
    }

    /// Where the next entry will begin.
    pub fn end(&self) -> usize {
        self.0.len()
    }

    /// Adds the entries that `other` got between two of its [ends](Self::end).
    pub fn extend_from(&mut self, other: &Self, between: std::ops::Range<usize>) {
        self.0.extend_from_slice(&other.0[between]);
    }

    /// Forgets the entries and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Instance {
    /// Starts on an account, from its old header. On success, replaces `accumulator`.
    pub fn fold_begin(
        &mut self,
        settings: bool,
        old_header: &[u8],
        accumulator: &mut Vec<u8>,
    ) -> Result<Metered<()>, Fault> {
        self.head.push(settings.into());
        self.call_pure(EntryPoint::FoldBegin, old_header, |output| {
            if output.first() != Some(&0) {
                return Err(Failure::trapped(Reason::EarlyEntries));
            }
            keep(output, accumulator, &mut NewEntries::default())
        })
    }

    /// Takes the account's next old entry. On success, replaces `accumulator` and adds to `entries`.
    pub fn fold_step(
        &mut self,
        accumulator: &mut Vec<u8>,
        key: &[u8],
        old: &[u8],
        entries: &mut NewEntries,
    ) -> Result<Metered<()>, Fault> {
        abi::write_optional(Some(accumulator), &mut self.head);
        abi::write_short(key, &mut self.head);
        self.call_pure(EntryPoint::FoldStep, old, |output| keep(output, accumulator, entries))
    }

    /// Ends the account. On success, replaces `header` with the new body and adds to `entries`.
    pub fn fold_finish(
        &mut self,
        accumulator: &[u8],
        header: &mut Vec<u8>,
        entries: &mut NewEntries,
    ) -> Result<Metered<()>, Fault> {
        self.call_pure(EntryPoint::FoldFinish, accumulator, |output| keep(output, header, entries))
    }
}

#[inline]
fn keep(output: &[u8], state: &mut Vec<u8>, entries: &mut NewEntries) -> Result<(), Failure> {
    let folded = abi::Folded::read(output).map_err(Failure::trapped)?;
    state.clear();
    state.extend_from_slice(folded.state);
    entries.0.extend_from_slice(folded.entries);
    Ok(())
}
