//! One turn of a large account's job.
//!
//! The new entries are stored under the account's next generation, which nothing reads. The last turn
//! writes the header that names that generation, and drops the old one.

use super::{Broken, Fold, Output, SAME_KEY};
use crate::{Converter, Fault, item::Item, weight};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_state::{Limit, Range, Tree};

/// How many new entries are looked at together, to find the pages that they land in.
const PLACED_ENTRIES: usize = 512;

/// A job between two turns.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bookmark {
    /// The converter that has the account. Those before it have failed.
    converter: u32,
    /// Once it has begun: its fold, and the key of the next old entry.
    begun: Option<(Fold, Vec<u8>)>,
    /// The entries that it has made.
    entries: u64,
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
}

/// How a turn ended.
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
        let mut turn = Turn { tree: tree.clone(), weight: 0, visited: 0, bytes: 0, end: End::Converted };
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
        let (mut next, mut placed) = (None, 0);
        for entry in turn.tree.items(Range::Entries, &from) {
            let entry = entry?;
            if !entry.0.starts_with(&old_prefix) {
                break;
            }
            if turn.visited > 0 && (output.weight >= limit.weight || turn.visited >= limit.items) {
                next = Some(entry.0);
                break;
            }
            turn.visited += 1;
            self.step(&mut fold, &entry, output)?;
            if output.entries.len() >= placed + PLACED_ENTRIES {
                turn.place(output, placed)?;
                placed = output.entries.len();
            }
        }
        if let Some(next) = next {
            let entries = turn.store(output, placed, bookmark.entries)?;
            turn.end = End::Unfinished(Bookmark { begun: Some((fold, next)), entries, ..bookmark });
        } else {
            let new_header = (header.account_key.to_vec(), Some(self.finish(fold, header, output)?));
            turn.store(output, placed, bookmark.entries)?;
            turn.tree =
                turn.tree.without(Range::Entries, &old_prefix)?.apply(Range::Headers, vec![new_header])?;
        }
        Ok(())
    }
}

impl Turn {
    /// Charges for each place among the stored entries at which new ones land. Keys that keep their order
    /// land in one, and scattered keys rewrite a page each.
    fn place(&mut self, output: &mut Output, from: usize) -> Result<(), Fault> {
        let mut entries = &mut output.entries[from..];
        entries.sort_unstable();
        while let Some((key, _)) = entries.first() {
            let stored = self.tree.items(Range::Entries, key).next().transpose()?;
            let landing =
                entries.partition_point(|(key, _)| stored.as_ref().is_none_or(|next| *key <= next.0));
            entries = &mut entries[landing..];
            if !entries.is_empty() {
                output.weight += weight::ENTRY_PAGE;
                self.bytes += weight::ENTRY_PAGE / 2;
            }
        }
        Ok(())
    }

    /// Stores the new entries beside the `earlier` ones, and counts all. If one replaced another, too few
    /// are stored.
    fn store(&mut self, output: &mut Output, placed: usize, earlier: u64) -> Result<u64, Broken> {
        self.place(output, placed)?;
        let mut entries = std::mem::take(&mut output.entries);
        let made = earlier + entries.len() as u64;
        self.bytes += entries.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum::<u64>();
        entries.sort();
        entries.dedup_by(|a, b| a.0 == b.0);
        let changes = entries.into_iter().map(|(key, value)| (key, Some(value))).collect();
        self.tree = self.tree.apply_bulk(Range::Entries, changes)?;
        if self.tree.totals_under(Range::Entries, &output.prefix)?.items != made {
            return Err(Broken::Failed(SAME_KEY.to_owned()));
        }
        Ok(made)
    }
}
