//! One turn of a large account's job.
//!
//! The new entries are stored under the account's next generation, which nothing reads. The last turn
//! writes the header that names that generation, and drops the old one.

use super::{Broken, Chain, Fold, Output, Steps, sort};
use crate::{Conversion, Converter, Fault, item::Item, weight};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::VecDeque, mem::take, sync::Arc};
use stepwise_state::{Limit, Range, Tree};
use stepwise_types::reason::Reason;

/// How many new entries are looked at together, to find the pages that they land in.
const PLACED_ENTRIES: usize = 512;

/// A turn that finds no steps ready calls some whose gas weighs this part of it, which bounds the work thrown away.
const ROUNDS: u64 = 32;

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
    /// The steps that follow, once the job has begun.
    pub fn chain(&self, conversion: &Conversion, tree: &Tree) -> Result<Option<Chain>, Fault> {
        self.begun.as_ref().map(|(fold, from)| Chain::new(conversion, tree, fold, from)).transpose()
    }

    /// The converter that has the account.
    pub fn converter(&self) -> usize {
        self.converter as usize
    }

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
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum End {
    Unfinished(Bookmark),
    Converted,
    /// The last converter failed, for this reason. The account is as it was at H.
    Failed(String),
}

impl Conversion {
    /// Goes on with the account of an old header, up to `limit`. The `ready` steps follow each other, and the first
    /// batch has the bookmark's next entry.
    pub(crate) fn turn(
        &self,
        tree: &Tree,
        header: &Item<'_>,
        bookmark: Bookmark,
        limit: Limit,
        ready: VecDeque<Arc<Steps>>,
    ) -> Result<Turn, Fault> {
        let (converter, mut output, mut own) = (bookmark.converter, Output::new(header)?, self.converter()?);
        let mut turn = Turn {
            tree: tree.clone(),
            weight: 0,
            visited: 0,
            bytes: 0,
            end: End::Converted,
            placed: 0,
            gap: None,
        };
        match own.try_turn((self, ready), header, bookmark, limit, &mut output, &mut turn) {
            Ok(()) => {}
            Err(Broken::Fault(fault)) => return Err(fault),
            Err(Broken::Failed(reason)) => {
                output.fail();
                turn.tree = tree.without(Range::Entries, &output.prefix)?;
                turn.end = match converter + 1 {
                    converter if converter == own.converters() => End::Failed(reason),
                    converter => End::Unfinished(Bookmark { converter, ..Bookmark::default() }),
                };
            }
        }
        Ok(Turn { weight: output.weight + weight::TURN, ..turn })
    }
}

impl Converter {
    fn try_turn(
        &mut self,
        (conversion, mut ready): (&Conversion, VecDeque<Arc<Steps>>),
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
        let (mut next, round) =
            (Some(from), Limit { weight: limit.weight / ROUNDS + 1, items: limit.items.max(1) });
        while let Some(from) = next.take_if(|_| !turn.is_over(output, limit)) {
            if ready.is_empty() {
                ready.extend(Chain::new(conversion, &turn.tree, &fold, &from)?.advance(conversion, round)?);
            }
            let batch = ready.pop_front().expect("a chain gives a batch at least");
            next = self.take(&mut fold, (&batch, &from), limit, output, turn)?;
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

    /// Checks and weighs a batch's steps from a key on. Gives the key of the next entry, if there is one.
    fn take(
        &mut self,
        fold: &mut Fold,
        (batch, from): (&Steps, &[u8]),
        limit: Limit,
        output: &mut Output,
        turn: &mut Turn,
    ) -> Result<Option<Vec<u8>>, Broken> {
        for (index, step) in batch.steps.iter().enumerate().skip(batch.steps.len() - batch.count_from(from)) {
            let [key, value, accumulator] = step.spans.clone().map(|span| &batch.bytes[span]);
            if turn.is_over(output, limit) {
                return Ok(Some(key.to_vec()));
            }
            turn.visited += 1;
            accumulator.clone_into(&mut fold.accumulator);
            let (entry, trade) = batch.trade(step)?;
            self.check_layout(&entry)?;
            output.weight += weight::of_scan(key, value);
            output.paid(Reason::InStep, step.call.clone())?;
            batch
                .audits
                .get()
                .and_then(|audits| audits.book(index, &trade, self.to, fold, output))
                .unwrap_or_else(|| {
                    self.made.clear();
                    self.made.extend_from(&batch.made, step.made.clone());
                    self.replace(fold, &entry, None, output)
                })?;
            if output.entries.len() >= turn.placed + PLACED_ENTRIES {
                turn.place(output)?;
            }
        }
        Ok(batch.until.clone())
    }
}

impl Turn {
    /// A turn whose pages are on disk already.
    pub fn adopted(tree: Tree, weight: u64, visited: u64, end: End) -> Self {
        Self { tree, weight, visited, bytes: 0, end, placed: 0, gap: None }
    }

    fn is_over(&self, output: &Output, limit: Limit) -> bool {
        self.visited > 0 && (output.weight >= limit.weight || self.visited >= limit.items)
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
