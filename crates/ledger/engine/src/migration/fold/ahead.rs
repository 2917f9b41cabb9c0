//! What waiting calls will read of the entries in a fold, so that a node can fetch it from the disk between blocks.
//!
//! A call on an old account reads all its entries, unless an amended header is all that it needs. No result depends on anything here.

use crate::{
    Fault, State,
    calls::for_each_call,
    item::{Item, entry_key},
    weight,
};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_state::Range;
use stepwise_types::{Hash, Layout};

/// So much of an account's key tells it from nearly all others.
const PREFIX_BYTES: usize = 6;

/// The places that are tried to tell whether the entries are in memory.
const SAMPLES: u8 = 32;

/// An account with more is large, and waits for a job. Its bytes weigh twice.
pub(super) const SMALL_BYTES: u64 = weight::SMALL_ACCOUNT / 2;

impl State {
    /// Whether the next block is in a fold that still has old accounts.
    pub fn is_folding(&self) -> Result<bool, Fault> {
        Ok(self.next_fold()?.is_some())
    }

    /// Whether some entries ahead of the cursor are only on the disk, by a sample. Payments need no others.
    pub fn has_entries_on_disk(&self) -> Result<bool, Fault> {
        let seed = self.header().hash();
        let cursor = self.system().open_migration().and_then(|it| it.cursor.position());
        let start = |key: &[u8]| key.first_chunk().map_or(0, |start| u64::from_be_bytes(*start));
        let from = cursor.map_or(0, |(_, key)| start(key));
        let sample = |index| from + start(&Hash::of_parts(&[&seed.0, &[index]]).0) % (u64::MAX - from).max(1);
        let samples = Vec::from_iter((0..SAMPLES).map(|index| sample(index).to_be_bytes()));
        Ok(self.read_ahead(&samples)? > 0)
    }

    /// The starts of the keys of the entries that these calls would read in the next block, if that is in a fold.
    pub fn entries_wanted(&self, calls: &[&str]) -> Result<Vec<Vec<u8>>, Fault> {
        let Some((old_layout, code)) = self.next_fold()? else { return Ok(Vec::new()) };
        let named = for_each_call(&self.compiled(&code)?, calls, |instance, call| {
            Ok(instance.prepare(call)?.result.unwrap_or_default())
        })?;
        let mut accounts = BTreeMap::<_, BTreeSet<_>>::new();
        for (account, entry) in named.iter().flat_map(|places| places.names()) {
            accounts.entry(Hash::of(account).0).or_default().extend(entry);
        }
        let headers = self.tree.get_many(Range::Headers, &Vec::from_iter(accounts.keys()))?;
        let mut wanted = Vec::new();
        for ((key, entries), value) in accounts.iter().zip(headers) {
            let Some(value) = value else { continue };
            let header = Item::parse(Range::Headers, key, &value)?;
            if header.layout == old_layout {
                let is_folded = header.amendment().is_none() || !entries.is_empty();
                wanted.extend(is_folded.then(|| key[..PREFIX_BYTES].to_vec()));
            } else {
                let generation = header.generation()?;
                wanted.extend(entries.iter().map(|entry| entry_key(&Hash(*key), generation, entry)));
            }
        }
        Ok(wanted)
    }

    /// Brings those entries into memory, and gives how many reads waited for the disk.
    pub fn read_ahead(&self, wanted: &[impl AsRef<[u8]>]) -> Result<u64, Fault> {
        Ok(self.tree.read_ahead(wanted, SMALL_BYTES)?)
    }

    /// The old layout and the running code of the next block, if that has old accounts to fold.
    fn next_fold(&self) -> Result<Option<(Layout, Hash)>, Fault> {
        let system = self.next_system()?;
        let Some(migration) = system.open_migration().filter(|it| it.progress.remaining > 0) else {
            return Ok(None);
        };
        Ok(self.conversion_of(migration)?.folds().then_some((migration.from, system.code_hash)))
    }
}
