//! What waiting calls will read, so that a node can bring it into memory between blocks. No result depends on anything here.

use super::for_each_call;
use crate::{
    Fault, State,
    item::{Item, entry_key},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use stepwise_state::{MAX_KEY_BYTES, Range, hash_each};
use stepwise_types::{Hash, Transaction};

/// The start of an account's key. It is enough to find the tile among billions of accounts.
type Start = [u8; 4];

/// A thread loads so many headers at a time.
const SHARE_HEADERS: usize = 128;

/// The records that some calls name. Any bytes will do, so a node may take them from a peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Named {
    /// The accounts.
    pub headers: Vec<Start>,
    /// The keys of entries.
    pub entries: Vec<Vec<u8>>,
}

impl Named {
    /// How many records it names.
    pub fn count(&self) -> usize {
        self.headers.len() + self.entries.len()
    }

    /// Takes up to so many records out, the headers first.
    pub fn take(&mut self, count: usize) -> Self {
        let headers = Vec::from_iter(self.headers.drain(..count.min(self.headers.len())));
        let entries = self.entries.drain(..(count - headers.len()).min(self.entries.len())).collect();
        Self { headers, entries }
    }
}

impl State {
    /// The records that these calls say that they will touch, each once and in the order of their keys. It reads only the
    /// headers of the accounts whose entries they name.
    pub fn named_by(&self, transactions: &[Transaction]) -> Result<Named, Fault> {
        let calls = Vec::from_iter(transactions.iter().map(|it| &*it.call));
        let places = for_each_call(&self.runtime()?, &calls, |instance, call| {
            Ok(instance.prepare(call)?.result.unwrap_or_default())
        })?;
        let names = Vec::from_iter(places.iter().flat_map(|places| places.names()));
        let keys = hash_each(names.len(), |index, out| out.extend_from_slice(names[index].0));
        let mut headers = Vec::from_iter(keys.iter().map(|key| key.0.as_chunks().0[0]));
        headers.sort_unstable();
        headers.dedup();
        let entries = keys.into_iter().zip(names).filter_map(|(key, (_, entry))| Some((key, entry?)));
        Ok(Named { headers, entries: self.keys_of_entries(entries.collect())? })
    }

    fn keys_of_entries(&self, mut entries: Vec<(Hash, &[u8])>) -> Result<Vec<Vec<u8>>, Fault> {
        entries.sort_unstable();
        entries.dedup();
        let accounts = Vec::from_iter(entries.iter().map(|(account, _)| &account.0));
        let (headers, mut keys) = (self.tree.get_many(Range::Headers, &accounts)?, Vec::new());
        for ((account, entry), header) in entries.iter().zip(headers) {
            let Some(header) = header else { continue };
            let generation = Item::parse(Range::Headers, &account.0, &header)?.generation()?;
            keys.push(entry_key(account, generation, entry));
        }
        Ok(keys)
    }

    /// Brings those records into memory, with the branches above them, on all cores.
    pub fn load_named(&self, named: Named) -> Result<(), Fault> {
        let Named { mut headers, mut entries } = named;
        headers.sort_unstable();
        let whole = |start: &Start| {
            let mut key = Hash::default().0;
            key[..start.len()].copy_from_slice(start);
            key
        };
        let load =
            |share: &[Start]| self.tree.get_many(Range::Headers, &Vec::from_iter(share.iter().map(whole)));
        headers.par_chunks(SHARE_HEADERS).try_for_each(|share| load(share).map(drop))?;
        entries.retain(|key| key.len() <= MAX_KEY_BYTES);
        entries.sort_unstable();
        self.tree.get_many(Range::Entries, &entries)?;
        Ok(())
    }
}
