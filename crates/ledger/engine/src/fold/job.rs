//! One turn of a large account's job.
//!
//! The new entries are stored under the account's next generation, which nothing reads. The last turn
//! writes the header that names that generation, and drops the old one.

use super::{Broken, Fold, Output, audit::Trade, call_step, run::append, sort};
use crate::{Converter, Fault, conversion::record, item::Item, weight};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    mem::{swap, take},
    ops::Range as Span,
};
use stepwise_state::{Limit, Range, Tree};
use stepwise_types::reason::Reason;
use stepwise_vm::{Instance, Metered, NewEntries};

/// How many new entries are looked at together, to find the pages that they land in.
const PLACED_ENTRIES: usize = 512;

/// The gas of one batch of steps weighs this part of a turn, which bounds the work that is thrown away.
const BATCHES: u64 = 64;

/// A job between two turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bookmark {
    /// The converter that has the account. Those before it have failed.
    converter: u32,
    /// Once it has begun: its fold, and the key of the next old entry.
    begun: Option<(Fold, Vec<u8>)>,
    /// The entries that it has made.
    entries: u64,
}

impl Bookmark {
    /// The key of the next old entry, once the job has begun.
    pub fn next_key(&self) -> Option<&[u8]> {
        self.begun.as_ref().map(|(_, key)| &key[..])
    }
}

/// What a turn did.
pub(crate) struct Turn {
    pub tree: Tree,
    pub weight: u64,
    /// The old items that it read.
    pub visited: u64,
    /// About how many bytes it adds to the commit.
    pub bytes: u64,
    pub end: End,
    /// The new entries that [`Self::place`] has seen.
    placed: usize,
    /// The key that it looked up last, and the first stored one from there on.
    gap: Option<(Vec<u8>, Option<Vec<u8>>)>,
}

/// How a turn ended.
#[derive(Clone)]
pub(crate) enum End {
    Unfinished(Bookmark),
    Converted,
    /// The last converter failed, for this reason. The account is as it was at H.
    Failed(String),
}

impl Converter {
    /// Goes on with the account of an old header, up to `limit`.
    pub(crate) fn turn(
        &mut self,
        tree: &Tree,
        header: &Item<'_>,
        bookmark: Bookmark,
        limit: Limit,
    ) -> Result<Turn, Fault> {
        let (converter, mut output) = (bookmark.converter, Output::new(header)?);
        let mut turn = Turn {
            tree: tree.clone(),
            weight: 0,
            visited: 0,
            bytes: 0,
            end: End::Converted,
            placed: 0,
            gap: None,
        };
        match self.try_turn(header, bookmark, limit, &mut output, &mut turn) {
            Ok(()) => {}
            Err(Broken::Fault(fault)) => return Err(fault),
            Err(Broken::Failed(reason)) => {
                output.fail();
                turn.tree = tree.without(Range::Entries, &output.prefix)?;
                turn.end = match converter + 1 {
                    converter if converter == self.converters() => End::Failed(reason),
                    converter => End::Unfinished(Bookmark { converter, ..Bookmark::default() }),
                };
            }
        }
        Ok(Turn { weight: output.weight + weight::TURN, ..turn })
    }

    fn try_turn(
        &mut self,
        header: &Item<'_>,
        bookmark: Bookmark,
        limit: Limit,
        output: &mut Output,
        turn: &mut Turn,
    ) -> Result<(), Broken> {
        let old_prefix = header.entry_prefix(0)?;
        let (mut fold, from) = match bookmark.begun {
            Some(begun) => begun,
            None => (self.begin(bookmark.converter, header, output)?, old_prefix.clone()),
        };
        let mut ahead = RunAhead {
            instance: self.attempts[fold.converter as usize].instance.runtime().instance()?,
            accumulator: fold.accumulator.clone(),
            tree: turn.tree.clone(),
            prefix: &old_prefix,
            next: Some(from),
        };
        let (mut next, mut batch, mut later) = (None, Batch::default(), Batch::default());
        ahead.fill(&mut batch, limit)?;
        while next.is_none() && !batch.steps.is_empty() {
            let (cut, filled) = rayon::join(
                || self.take(&mut fold, &batch, limit, output, turn),
                || ahead.fill(&mut later, limit),
            );
            (next, ()) = (cut?, filled?);
            swap(&mut batch, &mut later);
        }
        if let Some(next) = next {
            let entries = turn.store(output, bookmark.entries)?;
            turn.end = End::Unfinished(Bookmark { begun: Some((fold, next)), entries, ..bookmark });
        } else {
            let new_header = (header.account_key.to_vec(), Some(self.finish(fold, header, output)?));
            turn.store(output, bookmark.entries)?;
            turn.tree =
                turn.tree.without(Range::Entries, &old_prefix)?.apply(Range::Headers, vec![new_header])?;
        }
        Ok(())
    }

    /// Checks and weighs steps in order. Gives the key of the first that is past the limit, if one is.
    fn take(
        &mut self,
        fold: &mut Fold,
        batch: &Batch,
        limit: Limit,
        output: &mut Output,
        turn: &mut Turn,
    ) -> Result<Option<Vec<u8>>, Broken> {
        let mut trades = Vec::with_capacity(batch.steps.len());
        for Stepped { spans: [key, value, _], made, .. } in &batch.steps {
            let entry = Item::parse(Range::Entries, &batch.bytes[key.clone()], &batch.bytes[value.clone()])?;
            trades.push(Trade {
                old: record(&entry, entry.body),
                header: None,
                made: &batch.made.bytes()[made.clone()],
            });
            self.check_layout(&entry)?;
        }
        let mut audits = take(&mut self.scratch.audits);
        self.audit_run(fold.converter as usize, &trades, &mut audits);
        for (index, Stepped { spans, made, call }) in batch.steps.iter().enumerate() {
            let [key, value, accumulator] = spans.clone().map(|span| &batch.bytes[span]);
            if turn.visited > 0 && (output.weight >= limit.weight || turn.visited >= limit.items) {
                return Ok(Some(key.to_vec()));
            }
            turn.visited += 1;
            accumulator.clone_into(&mut fold.accumulator);
            output.weight += weight::of_scan(key, value);
            output.paid(Reason::InStep, call.clone())?;
            audits.book(index, &trades[index], self.to, fold, output).unwrap_or_else(|| {
                self.made.clear();
                self.made.extend_from(&batch.made, made.clone());
                self.replace(fold, &Item::parse(Range::Entries, key, value)?, None, output)
            })?;
            if output.entries.len() >= turn.placed + PLACED_ENTRIES {
                turn.place(output)?;
            }
        }
        self.scratch.audits = audits;
        Ok(None)
    }
}

/// Calls the fold's steps, which must follow each other, while another core checks the earlier ones. No
/// result depends on how far it gets.
struct RunAhead<'a> {
    instance: Instance,
    accumulator: Vec<u8>,
    tree: Tree,
    /// The start of the old entries' keys, and the next of them, if one may be left.
    prefix: &'a [u8],
    next: Option<Vec<u8>>,
}

/// The inputs and results of some steps. They lie end to end, since another core fetches scattered memory
/// several times more slowly.
#[derive(Default)]
struct Batch {
    steps: Vec<Stepped>,
    bytes: Vec<u8>,
    made: NewEntries,
}

struct Stepped {
    /// In the batch's bytes: the old key, the old value, and the accumulator after the step.
    spans: [Span<usize>; 3],
    made: Span<usize>,
    call: Metered<()>,
}

impl RunAhead<'_> {
    /// Leaves the batch empty only after the last entry.
    fn fill(&mut self, Batch { steps, bytes, made }: &mut Batch, limit: Limit) -> Result<(), Fault> {
        steps.clear();
        bytes.clear();
        made.clear();
        let (Some(from), mut gas) = (self.next.take(), 0) else { return Ok(()) };
        self.tree.scan(Range::Entries, &from, |key, value| {
            if !key.starts_with(self.prefix) {
                return Ok(false);
            }
            if weight::of_gas(gas) > limit.weight / BATCHES {
                self.next = Some(key.to_vec());
                return Ok(false);
            }
            let start = made.end();
            let call = call_step(&mut self.instance, &mut self.accumulator, (key, value), made)?;
            let spans = [key, value, &self.accumulator].map(|part| append(bytes, part));
            gas += call.gas;
            steps.push(Stepped { spans, made: start..made.end(), call });
            Ok(true)
        })
    }
}

impl Turn {
    /// A turn whose pages are on disk already.
    pub fn adopted(tree: Tree, weight: u64, visited: u64, end: End) -> Self {
        Self { tree, weight, visited, bytes: 0, end, placed: 0, gap: None }
    }

    /// Charges for each place among the stored entries at which new ones land. Keys that keep their order
    /// land in one, and scattered keys rewrite a page each.
    fn place(&mut self, output: &mut Output) -> Result<(), Fault> {
        output.entries.sort_from(self.placed);
        let entries = &output.entries;
        while self.placed < entries.len() {
            let key = entries.key(self.placed);
            self.gap
                .take_if(|(from, next)| key < &from[..] || next.as_ref().is_some_and(|next| key > &next[..]));
            if self.gap.is_none() {
                let (_, next) = self.gap.insert((key.to_vec(), None));
                self.tree.scan::<Fault>(Range::Entries, key, |key, _| {
                    *next = Some(key.to_vec());
                    Ok(false)
                })?;
            }
            let stored = self.gap.as_ref().and_then(|(_, next)| next.as_ref());
            let lands = |key: &[u8]| stored.is_none_or(|next| key <= &next[..]);
            self.placed = entries.partition_point(self.placed..entries.len(), lands);
            if self.placed < entries.len() {
                output.weight += weight::ENTRY_PAGE;
                self.bytes += weight::ENTRY_PAGE / 2;
            }
        }
        Ok(())
    }

    /// Stores the new entries beside the `earlier` ones, and counts all. If two have one key, too few
    /// are stored.
    fn store(&mut self, output: &mut Output, earlier: u64) -> Result<u64, Broken> {
        self.place(output)?;
        let mut entries = take(&mut output.entries);
        let made = earlier + entries.len() as u64;
        self.bytes += entries.totals(0..entries.len()).bytes;
        if sort(&mut entries, 0).is_none() {
            self.tree = self.tree.insert_bulk(Range::Entries, &entries)?;
        }
        if self.tree.totals_under(Range::Entries, &output.prefix)?.items != made {
            return Err(Broken::Failed(Reason::SameKey.into()));
        }
        Ok(made)
    }
}
