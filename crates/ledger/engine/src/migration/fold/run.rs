//! Folds many small accounts in a few entries into the modules.
//!
//! It calls `begin` on all of them, `step` on each one's first entry, then on each one's second, and so on. Every call
//! runs as on a fresh instance, so an account gets the result and the weight that it would get alone. An account with
//! a call that fails or is heavy is folded alone afterwards.

use super::{
    Fold, Output, Packed, Unfolded,
    audit::{Audits, Trade},
    sort,
};
use crate::{
    Converter, Fault,
    item::{ENTRY_PREFIX_BYTES, Item},
    migration::conversion::record,
    weight,
};
use std::{mem::take, ops::Range as Span};
use stepwise_state::{Batch, Range};
use stepwise_vm::{FoldOutput, Record};

/// An old account's header, and where its entries are in a list.
pub(crate) type OldAccount<'a> = (Item<'a>, Span<usize>);

/// The buffers of a run, kept to save allocations.
#[derive(Default)]
pub(crate) struct Scratch {
    /// What the calls gave. The accumulators alternate between two buffers, since each wave reads the last one's.
    made: Vec<u8>,
    accumulators: [Vec<u8>; 2],
    pub(super) audits: Audits,
    /// For the entries of an account that is folded alone.
    pub(super) entries: Batch,
}

/// What became of some accounts in a row.
#[derive(Default)]
pub(crate) struct FoldedRun {
    /// Each one's weight and result.
    pub accounts: Vec<(u64, Result<Placed, Unfolded>)>,
    /// The new entries of them all.
    pub entries: Batch,
}

/// Where a new account is: its header's stored value in the caller's buffer, and its entries in the run's.
pub(crate) struct Placed {
    pub header: Span<usize>,
    pub entries: Span<usize>,
    pub old_entries: u64,
}

impl FoldedRun {
    /// Adds an account that was folded alone.
    pub fn push(&mut self, (weight, folded): (u64, Result<Packed, Unfolded>), headers: &mut Vec<u8>) {
        let place = |Packed { header, entries, old_entries }| {
            let start = self.entries.len();
            entries.iter().for_each(|(key, value)| self.entries.push(key, value));
            Placed { header: append(headers, &header), entries: start..self.entries.len(), old_entries }
        };
        self.accounts.push((weight, folded.map(place)));
    }
}

/// How far one account has come.
#[derive(Clone, Default)]
struct Lane {
    is_dropped: bool,
    /// Its accumulator, and in the end its new header.
    state: Span<usize>,
    /// The entries that its `finish` made.
    made: Span<usize>,
    weight: u64,
}

impl Converter {
    /// What [`Self::fold_packed`] gives for one or more of these accounts, from the first on. The new headers go to `headers`.
    pub(crate) fn fold_run(
        &mut self,
        accounts: &[OldAccount<'_>],
        entries: &[(&[u8], &[u8])],
        limit: u64,
        headers: &mut Vec<u8>,
    ) -> Result<FoldedRun, Fault> {
        let mut old = Vec::with_capacity(entries.len());
        for (key, value) in entries {
            let entry = Item::parse(Range::Entries, key, value)?;
            self.check_layout(&entry)?;
            old.push(record(&entry, entry.body));
        }
        accounts.iter().try_for_each(|(header, _)| self.check_layout(header))?;
        let mut scratch = take(&mut self.scratch);
        let (lanes, stepped) = self.call_in_waves(accounts, &old, &mut scratch);

        let Scratch { made, audits, .. } = &mut scratch;
        let mut trades = Vec::with_capacity(accounts.len() + entries.len());
        for ((header, span), lane) in accounts.iter().zip(&lanes).filter(|(_, lane)| !lane.is_dropped) {
            trades.extend(span.clone().map(|at| Trade {
                old: old[at],
                header: None,
                made: &made[stepped[at].clone()],
            }));
            let (old, header) = (record(header, header.body), Some(&made[lane.state.clone()]));
            trades.push(Trade { old, header, made: &made[lane.made.clone()] });
        }
        self.audit_run(0, &trades, audits);

        let mut run = FoldedRun {
            accounts: Vec::with_capacity(accounts.len()),
            entries: Batch::with_capacity(made.len() + ENTRY_PREFIX_BYTES * entries.len()),
        };
        let (mut own, mut alone) = (0..0, 0);
        for ((header, span), lane) in accounts.iter().zip(lanes) {
            let entries = &entries[span.clone()];
            if !lane.is_dropped {
                own = own.end..own.end + entries.len() + 1;
                let (first, start, mut fold) = (run.entries.len(), headers.len(), Fold::default());
                let scans: u64 = entries.iter().map(|(key, value)| weight::of_scan(key, value)).sum();
                let (cells, failure) = self.enter_header(1, header, &made[lane.state.clone()])?;
                let (owner, other_owner) = self.check_owner(0, header, &made[lane.state.clone()])?;
                let (prefix, weight) = (header.entry_start(1)?, lane.weight + scans + cells + owner);
                let mut output = Output { prefix, entries: take(&mut run.entries), weight };
                let mut book = |at| audits.book(at, &trades[at], self.to, &mut fold, &mut output);
                let is_folded = failure.or(other_owner).is_none()
                    && own.clone().all(|at| matches!(book(at), Some(Ok(()))))
                    && output.add_header(self.to, &fold, header, &made[lane.state], headers).is_ok()
                    && sort(&mut output.entries, first).is_none();
                run.entries = output.entries;
                if is_folded && output.weight <= limit {
                    let old_entries = entries.len() as u64;
                    let placed = Placed {
                        header: start..headers.len(),
                        entries: first..run.entries.len(),
                        old_entries,
                    };
                    run.accounts.push((output.weight, Ok(placed)));
                    continue;
                }
            }
            // The caller may not need them all, so heavy ones are not converted ahead.
            if alone > limit {
                break;
            }
            let folded = self.fold_packed(header, entries.iter().copied(), limit)?;
            alone += folded.0;
            run.push(folded, headers);
        }
        self.scratch = scratch;
        Ok(run)
    }

    /// Gives each account's lane, and for each old entry the new ones that were made of it.
    fn call_in_waves(
        &mut self,
        accounts: &[OldAccount<'_>],
        old: &[Record<'_>],
        Scratch { made, accumulators, .. }: &mut Scratch,
    ) -> (Vec<Lane>, Vec<Span<usize>>) {
        let instance = &mut self.attempts[0].instance;
        let (mut lanes, mut stepped) = (vec![Lane::default(); accounts.len()], vec![0..0; old.len()]);
        let [mut current, mut next] = accumulators.each_mut();
        [&mut *made, current, next].into_iter().for_each(Vec::clear);

        let mut wave = Vec::from_iter(0..accounts.len());
        each_lane(&wave, &mut lanes, |wave, lanes| {
            let headers = wave.iter().map(|at| &accounts[*at].0).map(|header| record(header, header.body));
            let calls = instance.fold_begin_run(headers).zip(wave);
            calls.map(|(call, at)| lanes[*at].take(call, current)).count()
        });
        for index in 0.. {
            wave.retain(|at| index < accounts[*at].1.len() && !lanes[*at].is_dropped);
            if wave.is_empty() {
                break;
            }
            let entry = |at: &usize| accounts[*at].1.start + index;
            each_lane(&wave, &mut lanes, |wave, lanes| {
                let inputs = wave.iter().map(|at| (&current[lanes[*at].state.clone()], old[entry(at)]));
                let calls = instance.fold_step_run(inputs).zip(wave);
                calls
                    .inspect(|((_, output), at)| stepped[entry(at)] = append(made, output.entries))
                    .map(|(call, at)| lanes[*at].take(call, next))
                    .count()
            });
            (current, next) = (next, current);
        }
        wave.extend((0..accounts.len()).filter(|at| !lanes[*at].is_dropped));
        each_lane(&wave, &mut lanes, |wave, lanes| {
            let inputs =
                wave.iter().map(|at| &accumulators[accounts[*at].1.len() % 2][lanes[*at].state.clone()]);
            let calls = instance.fold_finish_run(inputs).zip(wave);
            let finish = |(call, at): ((u64, FoldOutput<'_>), &usize)| {
                lanes[*at].made = append(made, call.1.entries);
                lanes[*at].take(call, made);
            };
            calls.map(finish).count()
        });
        (lanes, stepped)
    }
}

impl Lane {
    #[inline]
    fn take(&mut self, (gas, output): (u64, FoldOutput<'_>), states: &mut Vec<u8>) {
        self.weight += weight::of_gas(gas);
        self.state = append(states, output.state);
    }
}

/// Makes a call for each lane of a wave. `run` says for how many of the first it has made one.
fn each_lane(mut wave: &[usize], lanes: &mut [Lane], mut run: impl FnMut(&[usize], &mut [Lane]) -> usize) {
    while let Some(first) = wave.first() {
        let done = run(wave, lanes);
        lanes[*first].is_dropped = done == 0;
        wave = &wave[done.max(1)..];
    }
}

#[inline]
pub(super) fn append(buffer: &mut Vec<u8>, bytes: &[u8]) -> Span<usize> {
    buffer.extend_from_slice(bytes);
    buffer.len() - bytes.len()..buffer.len()
}
