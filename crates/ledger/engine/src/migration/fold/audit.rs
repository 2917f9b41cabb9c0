//! Reads the holdings on both sides of many calls of a fold, in runs.

use super::{Broken, Fold, Output};
use crate::{Converter, weight};
use std::ops::Range as Span;
use stepwise_types::Layout;
use stepwise_vm::{NewEntries, Record, append_canonical};

/// An old item, and what one call made in its place.
pub(super) struct Trade<'a> {
    pub old: Record<'a>,
    pub header: Option<&'a [u8]>,
    /// For [`NewEntries::read`].
    pub made: &'a [u8],
}

/// The holdings of some trades.
#[derive(Default)]
pub(super) struct Audits {
    /// Absent where a call failed or was heavy.
    all: Vec<Option<Audit>>,
    holdings: Vec<u8>,
}

struct Audit {
    weight: u64,
    before: Span<usize>,
    after: Span<usize>,
}

impl Converter {
    /// Fills `audits` with what single calls would say of the trades that a converter made.
    pub(super) fn audit_run(&mut self, converter: usize, trades: &[Trade<'_>], audits: &mut Audits) {
        let (Audits { all, holdings }, attempt) = (audits, &mut self.attempts[converter]);
        all.clear();
        holdings.clear();
        if attempt.audits_previous {
            return all.resize_with(trades.len(), || None);
        }
        while all.len() < trades.len() {
            let done = all.len();
            for (gas, output) in self.old.holdings_run(trades[done..].iter().map(|trade| trade.old)) {
                let (weight, start) = (weight::of_gas(gas), holdings.len());
                let is_sound = append_canonical(output, holdings).is_ok();
                all.push(is_sound.then_some(Audit { weight, before: start..holdings.len(), after: 0..0 }));
            }
            all.extend((all.len() == done).then_some(None));
        }

        let mut new = Vec::with_capacity(trades.len());
        for (at, Trade { old, header, made }) in trades.iter().enumerate() {
            new.extend(header.map(|body| (at, Record { entry: None, body, ..*old })));
            NewEntries::read(made)
                .for_each(|(key, body)| new.push((at, Record { entry: Some(key), body, ..*old })));
        }
        let mut rest = &new[..];
        while let Some(&(first, _)) = rest.first() {
            let count = rest.len();
            for (gas, output) in attempt.instance.holdings_run(rest.iter().map(|(_, record)| *record)) {
                let at = rest.split_off_first().expect("each output has an input").0;
                let is_last = rest.first().is_none_or(|(next, _)| *next != at);
                all[at].take_if(|audit| !audit.add_new(gas, output, is_last, holdings));
            }
            if rest.len() == count {
                (all[first], rest) = (None, &rest[1..]);
            }
        }
    }
}

impl Audit {
    /// Takes the holdings of the trade's next new item, and says whether they are well formed.
    #[inline]
    fn add_new(&mut self, gas: u64, output: &[u8], is_last: bool, holdings: &mut Vec<u8>) -> bool {
        self.weight += weight::of_gas(gas);
        if is_last && self.after.is_empty() && holdings[self.before.clone()] == *output {
            self.after = self.before.clone();
            return true;
        }
        let start = holdings.len() - self.after.len();
        let is_sound = append_canonical(output, holdings).is_ok();
        self.after = start..holdings.len();
        is_sound
    }
}

impl Audits {
    /// Does what [`Converter::replace`] would for the trade with this index, if it has an audit.
    #[inline]
    pub fn book(
        &self,
        index: usize,
        trade: &Trade<'_>,
        layout: Layout,
        fold: &mut Fold,
        output: &mut Output,
    ) -> Option<Result<(), Broken>> {
        let Audit { weight, before, after } = self.all[index].as_ref()?;
        output.weight += weight::CONVERSION + weight;
        output.add_entries(layout, trade.made);
        let [old, new] = [before, after].map(|span| &self.holdings[span.clone()]);
        Some(if before == after { Ok(()) } else { fold.settle(old, new, output) })
    }
}
