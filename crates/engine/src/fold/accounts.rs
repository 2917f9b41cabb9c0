//! Converts small stored accounts at once, and tells them from large ones.

use super::{Folded, Stored, Unfolded};
use crate::{Converter, Fault, item::Item, weight};
use std::iter::Peekable;
use stepwise_state::{Range, Tree};

/// Passing more entries than this takes longer than looking for the next account's.
const MAX_SKIPPED: usize = 256;

type Entries = Peekable<Box<dyn Iterator<Item = stepwise_state::Result<Stored>>>>;

/// Reads old accounts' entries from one tree. It is fastest if they come in key order.
pub(crate) struct Accounts<'a> {
    tree: &'a Tree,
    /// The most that a small account weighs.
    limit: u64,
    /// The prefix that was read last, and the entries after those read.
    ahead: Option<(Vec<u8>, Entries)>,
}

/// How the conversion of one stored account went.
pub(crate) struct Whole {
    pub weight: u64,
    /// The keys of the old entries, unless it is large.
    pub old_keys: Vec<Vec<u8>>,
    pub result: Result<Folded, Unfolded>,
}

impl<'a> Accounts<'a> {
    pub fn new(tree: &'a Tree, step_weight: u64) -> Self {
        Self { tree, limit: weight::SMALL_ACCOUNT.min(step_weight), ahead: None }
    }

    /// Converts the account of an old header, in memory.
    pub fn convert(&mut self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        let Some(entries) = self.entries(header.entry_prefix(0)?)? else {
            return Ok(Whole { weight: self.limit, old_keys: Vec::new(), result: Err(Unfolded::Large) });
        };
        let (weight, result) = converter.fold(header, &entries, self.limit)?;
        Ok(Whole { weight, old_keys: entries.into_iter().map(|(key, _)| key).collect(), result })
    }

    /// The entries under `prefix`, unless their size alone makes the account large.
    fn entries(&mut self, prefix: Vec<u8>) -> Result<Option<Vec<Stored>>, Fault> {
        let limit = self.limit;
        let stored = self.seek(prefix.clone());
        let (mut entries, mut weight) = (Vec::new(), 0);
        while let Some(entry) =
            stored.next_if(|it| it.as_ref().map_or(true, |(key, _)| key.starts_with(&prefix)))
        {
            let (key, value) = entry?;
            weight += weight::TYPICAL_ENTRY + 2 * weight::of_bytes(value.len());
            if weight > limit {
                return Ok(None);
            }
            entries.push((key, value));
        }
        Ok(Some(entries))
    }

    fn seek(&mut self, prefix: Vec<u8>) -> &mut Entries {
        let is_before = |it: &stepwise_state::Result<Stored>| it.as_ref().is_ok_and(|(key, _)| *key < prefix);
        let near = self.ahead.take().filter(|(last, _)| *last < prefix).and_then(|(_, mut entries)| {
            (0..MAX_SKIPPED).any(|_| entries.next_if(is_before).is_none()).then_some(entries)
        });
        let entries = near.unwrap_or_else(|| {
            let entries: Box<dyn Iterator<Item = _>> = Box::new(self.tree.items(Range::Entries, &prefix));
            entries.peekable()
        });
        &mut self.ahead.insert((prefix, entries)).1
    }
}
