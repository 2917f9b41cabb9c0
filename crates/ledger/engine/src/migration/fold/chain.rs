//! Calls a large account's steps ahead of the turns that take them.
//!
//! Each step needs the accumulator of the one before, so one core calls them all, and does nothing else. Other cores
//! read the holdings of each batch meanwhile. No result depends on how far ahead that gets.

use super::{
    Fold,
    audit::{Audits, Trade},
    call_step,
    run::append,
};
use crate::{
    Conversion, Converter, Fault,
    item::{ENTRY_PREFIX_BYTES, Item},
    migration::conversion::record,
    weight,
};
use std::{
    ops::Range as Span,
    sync::{Arc, OnceLock},
};
use stepwise_state::{Limit, Range, Tree};
use stepwise_vm::{Metered, NewEntries};

/// A batch ends at this many bytes, and one call of [`Chain::advance`] at this many batches.
const BATCH_BYTES: usize = 256 << 10;
pub(crate) const MOST_BATCHES: usize = 128;

/// The steps of one account that are still to be called.
pub(crate) struct Chain {
    converter: Converter,
    index: usize,
    accumulator: Vec<u8>,
    tree: Tree,
    /// The key to go on from, if an entry may be left.
    next: Option<Vec<u8>>,
}

/// The inputs and results of some steps. They lie end to end, since another core fetches scattered memory
/// several times more slowly.
#[derive(Default)]
pub(crate) struct Steps {
    pub(super) steps: Vec<Stepped>,
    pub(super) bytes: Vec<u8>,
    pub(super) made: NewEntries,
    pub(super) audits: OnceLock<Audits>,
    /// The key of the entry after them, if there is one.
    pub(super) until: Option<Vec<u8>>,
}

pub(super) struct Stepped {
    /// In the batch's bytes: the old key, the old value, and the accumulator after the step.
    pub spans: [Span<usize>; 3],
    pub made: Span<usize>,
    pub call: Metered<()>,
}

impl Chain {
    /// Goes on from a fold that has taken the entries below the key `from`.
    pub(super) fn new(conversion: &Conversion, tree: &Tree, fold: &Fold, from: &[u8]) -> Result<Self, Fault> {
        Ok(Self {
            converter: conversion.converter()?,
            index: fold.converter as usize,
            accumulator: fold.accumulator.clone(),
            tree: tree.clone(),
            next: Some(from.to_vec()),
        })
    }

    /// Calls steps until their number or the weight of their gas reaches `limit`.
    pub fn advance(&mut self, conversion: &Conversion, mut limit: Limit) -> Result<Vec<Arc<Steps>>, Fault> {
        let (mut batches, index) = (Vec::new(), self.index);
        rayon::in_place_scope(|scope| {
            while !limit.is_spent()
                && batches.len() < MOST_BATCHES
                && let Some(from) = self.next.take()
            {
                let batch = Arc::new(self.batch(&from, &mut limit)?);
                self.next.clone_from(&batch.until);
                batches.push(batch.clone());
                // Without audits a turn makes single calls, and so meets the fault again.
                scope.spawn(move |_| drop(batch.audit(conversion, index)));
            }
            Ok(batches)
        })
    }

    fn batch(&mut self, from: &[u8], limit: &mut Limit) -> Result<Steps, Fault> {
        let mut batch = Steps { bytes: Vec::with_capacity(BATCH_BYTES), ..Steps::default() };
        let Steps { steps, bytes, made, until, .. } = &mut batch;
        let instance = &mut self.converter.attempts[self.index].instance;
        self.tree.scan::<Fault>(Range::Entries, from, |key, value| {
            if key.first_chunk::<ENTRY_PREFIX_BYTES>() != from.first_chunk() {
                return Ok(false);
            }
            if limit.is_spent() || bytes.len() + made.end() >= BATCH_BYTES {
                *until = Some(key.to_vec());
                return Ok(false);
            }
            let start = made.end();
            let call = call_step(instance, &mut self.accumulator, (key, value), made)?;
            let spans = [key, value, &self.accumulator].map(|part| append(bytes, part));
            *limit = limit.after(weight::of_gas(call.gas), 1);
            steps.push(Stepped { spans, made: start..made.end(), call });
            Ok(true)
        })?;
        Ok(batch)
    }
}

impl Steps {
    /// How many of them are on entries from `key` on.
    pub fn count_from(&self, key: &[u8]) -> usize {
        self.steps.len() - self.steps.partition_point(|step| &self.bytes[step.spans[0].clone()] < key)
    }

    /// A step's old entry, and what was made of it.
    #[inline]
    pub(super) fn trade(
        &self,
        Stepped { spans: [key, value, _], made, .. }: &Stepped,
    ) -> Result<(Item<'_>, Trade<'_>), Fault> {
        let entry = Item::parse(Range::Entries, &self.bytes[key.clone()], &self.bytes[value.clone()])?;
        Ok((
            entry,
            Trade { old: record(&entry, entry.body), header: None, made: &self.made.bytes()[made.clone()] },
        ))
    }

    fn audit(&self, conversion: &Conversion, converter: usize) -> Result<(), Fault> {
        let (mut trades, mut audits) = (Vec::with_capacity(self.steps.len()), Audits::default());
        for step in &self.steps {
            trades.push(self.trade(step)?.1);
        }
        conversion.converter()?.audit_run(converter, &trades, &mut audits);
        self.audits.get_or_init(|| audits);
        Ok(())
    }
}
