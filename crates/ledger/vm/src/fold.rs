//! The calls of a conversion that restructures an account: begin, one step for each entry, finish.
//!
//! They write to the caller's buffers, which a failed call leaves as they were.

use crate::entry_point::EntryPoint;
use crate::machine::Outputs;
use crate::{Failure, Fault, Instance, Metered, Record};
use stepwise_abi as abi;
use stepwise_types::reason::Reason;

/// The entries that a fold has given, in the order given. Nothing here checks that sub-keys differ.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewEntries(Vec<u8>);

impl NewEntries {
    /// Each sub-key and body, both within the host's limits.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        Self::read(&self.0)
    }

    /// All of them, in the form in which a call gives them.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Each sub-key and body in the entries that some calls gave.
    #[inline]
    pub fn read(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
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

    /// A [run](crate::run) of [`Self::fold_begin`].
    #[inline]
    pub fn fold_begin_run<'a>(
        &mut self,
        headers: impl Iterator<Item = Record<'a>>,
    ) -> impl Iterator<Item = (u64, abi::Folded<'_>)> {
        let inputs = headers.map(|header| ([header.settings.into()], [header.body]));
        FoldRun(self.machine().run(EntryPoint::FoldBegin, inputs))
            .take_while(|(_, output)| output.entries.is_empty())
    }

    /// A run of [`Self::fold_step`], each on its own accumulator.
    #[inline]
    pub fn fold_step_run<'a>(&mut self, steps: impl Iterator<Item = (&'a [u8], Record<'a>)>) -> FoldRun<'_> {
        let inputs = steps.map(|(accumulator, Record { entry, body, .. })| {
            let key = entry.unwrap_or_default();
            ((accumulator.len() as u32).to_le_bytes(), [accumulator, &BYTES[key.len()..][..1], key, body])
        });
        FoldRun(self.machine().run(EntryPoint::FoldStep, inputs))
    }

    /// A run of [`Self::fold_finish`].
    #[inline]
    pub fn fold_finish_run<'a>(&mut self, accumulators: impl Iterator<Item = &'a [u8]>) -> FoldRun<'_> {
        FoldRun(self.machine().run(EntryPoint::FoldFinish, accumulators.map(|it| ([], [it]))))
    }
}

/// Every byte, so that a length can be a part of an input without a buffer.
static BYTES: [u8; 256] = {
    let (mut bytes, mut at) = ([0; 256], 0);
    while at < bytes.len() {
        (bytes[at], at) = (at as u8, at + 1);
    }
    bytes
};

/// The gas and output of each call of a run. It ends before a malformed one.
pub struct FoldRun<'a>(Outputs<'a>);

impl<'a> Iterator for FoldRun<'a> {
    type Item = (u64, abi::Folded<'a>);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (gas, output) = self.0.next()?;
        Some((gas, abi::Folded::read(output).ok()?))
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
