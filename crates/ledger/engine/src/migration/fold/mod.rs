//! Converts a whole account, and checks that it has the same money and owner afterwards.
//!
//! An old account never changes, apart from an [amendment](crate::item), and each call runs as on a fresh instance. So the result is the same
//! whether the entries are folded at once or over many blocks.

mod access;
mod accounts;
mod ahead;
mod audit;
mod chain;
mod giants;
mod job;
mod jobs;
mod piecewise;
mod run;
mod stream;

pub(crate) use access::{Obstacle, Restructured};
pub(crate) use accounts::{Accounts, InOrder, Whole, small_weight};
pub(crate) use chain::{Chain, MOST_BATCHES, Steps};
pub(crate) use giants::{Giant, KnownGiants};
pub(crate) use job::{Bookmark, End, Turn};
pub use jobs::{Job, Jobs, MAX_DEMANDED};
pub use piecewise::PartialFold;
pub(crate) use run::{FoldedRun, Placed, Scratch};

use crate::{
    Converter, Fault,
    item::{ENTRY_PREFIX_BYTES, Item},
    weight,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::BTreeMap, mem::take};
use stepwise_state::{Batch, Range};
use stepwise_types::{Layout, reason::Reason};
use stepwise_vm::{Holding, Instance, Metered, NewEntries, decode_holdings};

/// The holdings that may differ between the old and the new entries before the fold ends.
const MAX_UNSETTLED: usize = 1024;

/// An entry's key and stored value.
pub(crate) type OldEntry = (Vec<u8>, Bytes);

/// One converter's way through one account.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Fold {
    converter: u32,
    accumulator: Vec<u8>,
    /// The old holdings so far less the new, by asset and bucket, without zeros. Each is a count of
    /// 2^128 and a rest, so that no account overflows it.
    unsettled: BTreeMap<(String, String), (i64, u128)>,
}

/// What the calls of a fold have made, and what they weigh.
struct Output {
    /// The start of the new entries' keys.
    prefix: [u8; ENTRY_PREFIX_BYTES],
    /// The keys and stored values of new entries.
    entries: Batch,
    weight: u64,
}

/// Why one converter's fold ends early.
enum Broken {
    Failed(String),
    Fault(Fault),
}

/// An account in the new layout.
#[derive(Debug)]
pub struct Folded {
    /// The header's stored value.
    pub header: Vec<u8>,
    /// The entries' keys and stored values, in order.
    pub entries: Vec<(Vec<u8>, Bytes)>,
}

/// The same with its entries in one buffer.
pub(crate) struct Packed {
    pub header: Vec<u8>,
    pub entries: Batch,
    /// How many entries it had before.
    pub old_entries: u64,
}

impl Packed {
    /// The header and the entries of the account with this key.
    pub fn items<'a>(&'a self, key: &'a [u8]) -> impl Iterator<Item = Result<Item<'a>, Fault>> {
        let entries = self.entries.iter().map(|(key, value)| Item::parse(Range::Entries, key, value));
        [Item::parse(Range::Headers, key, &self.header)].into_iter().chain(entries)
    }
}

/// For an account that has been folded at once before. The same bytes always fold alike.
pub(crate) fn no_longer_folds() -> Fault {
    Fault::Inconsistent("an account no longer folds as it did".into())
}

/// Why an account was not converted.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Unfolded {
    /// Every converter fails on it, the last for this coded reason.
    Failed(String),
    /// It is too heavy to convert at once.
    Large,
}

impl Converter {
    /// Converts an account at once, unless that weighs more than `limit`. Also gives the work done.
    pub fn fold(
        &mut self,
        header: &Item<'_>,
        entries: &[(Vec<u8>, Bytes)],
        limit: u64,
    ) -> Result<(u64, Result<Folded, Unfolded>), Fault> {
        let entries = entries.iter().map(|(key, value)| (&key[..], &value[..]));
        // A buffer that grows leaves its earlier sizes behind, and room that stays unused costs no memory.
        let room = 2 * entries.clone().map(|(key, value)| key.len() + value.len()).sum::<usize>();
        let output = Output { entries: Batch::with_capacity(room), ..Output::new(header)? };
        let (weight, packed) = self.fold_into(output, header, entries, limit)?;
        let unpack =
            |Packed { header, entries, .. }| Folded { header, entries: entries.into_items().collect() };
        Ok((weight, packed.map(unpack)))
    }

    fn fold_packed<'a>(
        &mut self,
        header: &Item<'_>,
        entries: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        limit: u64,
    ) -> Result<(u64, Result<Packed, Unfolded>), Fault> {
        let output = Output { entries: take(&mut self.scratch.entries), ..Output::new(header)? };
        self.fold_into(output, header, entries, limit)
    }

    /// Takes back the buffer of a [`Packed`] account, for the next one.
    pub(crate) fn recycle(&mut self, mut entries: Batch) {
        entries.clear();
        self.scratch.entries = entries;
    }

    fn fold_into<'a>(
        &mut self,
        mut output: Output,
        header: &Item<'_>,
        entries: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
        limit: u64,
    ) -> Result<(u64, Result<Packed, Unfolded>), Fault> {
        let mut reason = String::new();
        for converter in 0..self.converters() {
            match self.fold_with(converter, header, entries.clone(), limit, &mut output) {
                Ok(folded) => {
                    self.succeeded = converter as usize;
                    return Ok((output.weight, folded.ok_or(Unfolded::Large)));
                }
                Err(Broken::Fault(fault)) => return Err(fault),
                Err(Broken::Failed(failure)) => reason = failure,
            }
            output.fail();
        }
        Ok((output.weight, Err(Unfolded::Failed(reason))))
    }

    fn fold_with<'a>(
        &mut self,
        converter: u32,
        header: &Item<'_>,
        entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        limit: u64,
        output: &mut Output,
    ) -> Result<Option<Packed>, Broken> {
        let (start, mut old_entries) = (output.weight, 0);
        let mut fold = self.begin(converter, header, output)?;
        for entry in entries {
            if output.weight - start > limit {
                return Ok(None);
            }
            self.step(&mut fold, entry, output)?;
            old_entries += 1;
        }
        let header = self.finish(fold, header, output)?;
        let mut entries = take(&mut output.entries);
        if let Some(index) = sort(&mut entries, 0) {
            let key = hex::encode(&entries.key(index)[ENTRY_PREFIX_BYTES..]);
            return Err(Broken::Failed(Reason::SameKeyAt.with(&[&key])));
        }
        Ok(Some(Packed { header, entries, old_entries }))
    }

    /// How many converters may try an account, each after the one before has failed.
    pub fn converters(&self) -> u32 {
        self.attempts.len() as u32
    }

    fn begin(&mut self, converter: u32, header: &Item<'_>, output: &mut Output) -> Result<Fold, Broken> {
        self.check_layout(header)?;
        let (instance, mut accumulator) =
            (&mut self.attempts[converter as usize].instance, take(&mut self.spare[0]));
        output.paid(
            Reason::InBegin,
            instance.fold_begin(header.is_settings(), header.body, &mut accumulator)?,
        )?;
        Ok(Fold { converter, accumulator, unsettled: BTreeMap::new() })
    }

    fn step(&mut self, fold: &mut Fold, entry: (&[u8], &[u8]), output: &mut Output) -> Result<(), Broken> {
        let instance = &mut self.attempts[fold.converter as usize].instance;
        self.made.clear();
        let call = call_step(instance, &mut fold.accumulator, entry, &mut self.made)?;
        let (key, value) = entry;
        let entry = Item::parse(Range::Entries, key, value)?;
        self.check_layout(&entry)?;
        output.weight += weight::of_scan(key, value);
        output.paid(Reason::InStep, call)?;
        self.replace(fold, &entry, None, output)
    }

    /// Gives the new header's stored value.
    fn finish(&mut self, mut fold: Fold, header: &Item<'_>, output: &mut Output) -> Result<Vec<u8>, Broken> {
        let (instance, mut body) =
            (&mut self.attempts[fold.converter as usize].instance, take(&mut self.spare[1]));
        self.made.clear();
        output.paid(Reason::InFinish, instance.fold_finish(&fold.accumulator, &mut body, &mut self.made)?)?;
        self.replace(&mut fold, header, Some(&body), output)?;
        let mut value = Vec::new();
        output.add_header(self.to, &fold, header, &body, &mut value)?;
        let (weight, failure) = self.enter_header(fold.converter as usize + 1, header, &body)?;
        let (owner_weight, other_owner) = self.check_owner(fold.converter as usize, header, &body)?;
        output.weight += weight + owner_weight;
        self.spare = [fold.accumulator, body];
        failure.or(other_owner).map_or(Ok(value), |reason| Err(Broken::Failed(reason)))
    }

    /// Takes what the last call made in place of `old`, and books the holdings of both.
    fn replace(
        &mut self,
        fold: &mut Fold,
        old: &Item<'_>,
        header: Option<&[u8]>,
        output: &mut Output,
    ) -> Result<(), Broken> {
        output.weight += weight::CONVERSION;
        output.paid(Reason::InOldHoldings, self.audit(fold.converter as usize, old)?)?;
        let instance = &mut self.attempts[fold.converter as usize].instance;
        let new_entries = self.made.iter().map(|(sub_key, body)| (Some(sub_key), body));
        for (entry, body) in header.map(|body| (None, body)).into_iter().chain(new_entries) {
            let call = instance.holdings(self.to, entry, old.is_settings(), body, &mut self.after)?;
            output.paid(Reason::InNewHoldings, call)?;
        }
        output.add_entries(self.to, self.made.bytes());
        fold.settle(&self.before, &self.after, output)
    }
}

/// Sorts an account's new entries, from the `first` on, and gives one that repeats a key, if any does.
#[inline]
fn sort(entries: &mut Batch, first: usize) -> Option<usize> {
    let disorder = |it: &Batch| {
        (first + 1..it.len())
            .find(|index| it.key(index - 1)[ENTRY_PREFIX_BYTES..] >= it.key(*index)[ENTRY_PREFIX_BYTES..])
    };
    disorder(entries)?;
    entries.sort_from(first);
    disorder(entries)
}

fn call_step(
    instance: &mut Instance,
    accumulator: &mut Vec<u8>,
    (key, value): (&[u8], &[u8]),
    made: &mut NewEntries,
) -> Result<Metered<()>, Fault> {
    let body = Item::parse(Range::Entries, key, value)?.body;
    Ok(instance.fold_step(accumulator, &key[ENTRY_PREFIX_BYTES..], body, made)?)
}

impl Fold {
    /// Books the holdings of an old item, and those of what was made in its place.
    fn settle(&mut self, before: &[u8], after: &[u8], output: &mut Output) -> Result<(), Broken> {
        if before != after {
            output.weight += weight::UNSETTLED_BYTE * (before.len() + after.len()) as u64;
            decode_holdings(before).into_iter().for_each(|holding| self.book(holding, true));
            decode_holdings(after).into_iter().for_each(|holding| self.book(holding, false));
        }
        if self.unsettled.len() > MAX_UNSETTLED {
            return Err(Broken::Failed(Reason::ManyUnsettled.with(&[&MAX_UNSETTLED])));
        }
        Ok(())
    }

    fn book(&mut self, holding: Holding, is_old: bool) {
        let name = (holding.asset, holding.bucket);
        let (high, low) = self.unsettled.remove(&name).unwrap_or_default();
        let add = if is_old { u128::overflowing_add } else { u128::overflowing_sub };
        let (low, carries) = add(low, holding.amount);
        let high = if is_old { high + i64::from(carries) } else { high - i64::from(carries) };
        if (high, low) != (0, 0) {
            self.unsettled.insert(name, (high, low));
        }
    }
}

impl Output {
    fn new(header: &Item<'_>) -> Result<Self, Fault> {
        Ok(Self { prefix: header.entry_start(1)?, entries: Batch::default(), weight: 0 })
    }

    #[inline]
    fn add_entries(&mut self, layout: Layout, made: &[u8]) {
        for (sub_key, body) in NewEntries::read(made) {
            let bytes = self.entries.push_parts([&self.prefix, sub_key], [&layout.to_be_bytes(), body]);
            self.weight += weight::NEW_ENTRY + weight::of_bytes(bytes);
        }
    }

    /// Appends to `out` the stored value that replaces the `old` header, if all holdings are settled.
    #[inline]
    fn add_header(
        &mut self,
        layout: Layout,
        fold: &Fold,
        old: &Item<'_>,
        body: &[u8],
        out: &mut Vec<u8>,
    ) -> Result<(), Broken> {
        if let Some(((asset, bucket), _)) = fold.unsettled.first_key_value() {
            return Err(Broken::Failed(Reason::AccountHoldings.with(&[asset, bucket])));
        }
        self.weight += weight::of_bytes(body.len());
        Ok(old.write_folded(layout, body, out)?)
    }

    /// Forgets what a converter made before it failed.
    fn fail(&mut self) {
        self.entries.clear();
        self.weight += weight::FAILED_CONVERSION;
    }

    fn paid(&mut self, stage: Reason, call: Metered<()>) -> Result<(), Broken> {
        self.weight += weight::of_gas(call.gas);
        call.result.map_err(|failure| Broken::Failed(stage.with(&[&failure.coded()])))
    }
}

impl<F: Into<Fault>> From<F> for Broken {
    fn from(fault: F) -> Self {
        Self::Fault(fault.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_past_128_bits_settle_only_when_they_are_equal() {
        let settles = |before: &[u128], after: &[u128]| {
            let mut fold = Fold { converter: 0, accumulator: Vec::new(), unsettled: BTreeMap::new() };
            let holding =
                |amount: &u128| Holding { asset: "EUR".into(), bucket: "hold".into(), amount: *amount };
            after.iter().for_each(|amount| fold.book(holding(amount), false));
            before.iter().for_each(|amount| fold.book(holding(amount), true));
            fold.unsettled.is_empty()
        };
        assert!(settles(&[u128::MAX, u128::MAX, 5], &[u128::MAX - 1, 6, u128::MAX]));
        assert!(!settles(&[u128::MAX, 6], &[5]));
        assert!(!settles(&[5], &[u128::MAX, 6]));
    }
}
