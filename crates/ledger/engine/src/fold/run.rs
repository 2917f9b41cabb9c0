//! Folds many small accounts in a few entries into the modules.
//!
//! It calls `begin` on all of them, `step` on each one's first entry, then on each one's second, and so on. Every call
//! runs as on a fresh instance, so an account gets the result and the weight that it would get alone. An account with
//! a call that fails or is heavy gets none here, and is folded alone.

use super::{
    Fold, Output, Packed,
    audit::{Audits, Trade},
};
use crate::{
    Converter, Fault,
    conversion::record,
    item::{ENTRY_PREFIX_BYTES, Item},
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
    /// For each account, what [`Self::fold_packed`] gives if the first converter succeeds on it, or else nothing.
    pub(crate) fn fold_run(
        &mut self,
        accounts: &[OldAccount<'_>],
        entries: &[(&[u8], &[u8])],
        limit: u64,
    ) -> Result<Vec<Option<(u64, Packed)>>, Fault> {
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

        let (mut folded, mut own) = (Vec::with_capacity(accounts.len()), 0..0);
        for ((header, span), lane) in accounts.iter().zip(lanes) {
            if lane.is_dropped {
                folded.push(None);
                continue;
            }
            own = own.end..own.end + span.len() + 1;
            let room = trades[own.clone()].iter().map(|trade| trade.made.len()).sum::<usize>();
            let scans = entries[span.clone()].iter().map(|(key, value)| weight::of_scan(key, value));
            let mut output = Output {
                entries: Batch::with_capacity(room + ENTRY_PREFIX_BYTES * span.len()),
                weight: lane.weight + scans.sum::<u64>(),
                ..Output::new(header)?
            };
            let mut fold = Fold::default();
            let mut book = |at| Some(audits.book(at, &trades[at], self.to, &mut fold, &mut output)?.is_ok());
            let is_booked = own.clone().all(|at| book(at) == Some(true));
            let new =
                is_booked.then(|| output.header(self.to, &fold, header, &made[lane.state]).ok()).flatten();
            let packed = new.and_then(|new| output.pack(new, span.len() as u64).ok());
            folded.push(packed.filter(|_| output.weight <= limit).map(|packed| (output.weight, packed)));
        }
        self.scratch = scratch;
        Ok(folded)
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
