//! Typed access to stored records.

use crate::codec::{decode, encode};
use crate::{Layout, Result, require};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::marker::PhantomData;
use stepwise_abi::{Block, Place, SETTINGS_ACCOUNT, write_short};

/// Where bodies are kept: with the host, or in memory for a test.
pub(crate) trait Storage {
    fn get(&self, place: Place) -> Option<Vec<u8>>;
    fn next(&self, account: &str, after: &[u8]) -> Option<(Vec<u8>, Vec<u8>)>;
    fn next_key(&self, account: &str, after: &[u8]) -> Option<Vec<u8>>;
    /// Writes a body, or deletes it.
    fn put(&mut self, place: Place, body: Option<&[u8]>);
    #[cfg(not(target_arch = "wasm32"))]
    fn block(&self) -> Block;

    #[cfg(not(target_arch = "wasm32"))]
    fn register(&self, request: stepwise_abi::Request) -> Option<Vec<u8>>;
}

/// The ledger, as one call or query sees it. A call reads its own writes.
///
/// Account ids have 1 to 255 bytes, and keys 1 to 64. Accounts cannot be deleted.
pub struct Ledger<'a, L> {
    pub(crate) storage: &'a mut dyn Storage,
    /// The assets whose totals the call may change.
    pub(crate) declared: Vec<u8>,
    layout: PhantomData<L>,
}

impl<'a, L: Layout> Ledger<'a, L> {
    pub(crate) fn new(storage: &'a mut dyn Storage) -> Self {
        Self { storage, declared: Vec::new(), layout: PhantomData }
    }

    /// Lets this call create or destroy money of `asset`. Without it, the host fails a call that would.
    pub fn may_change_total(&mut self, asset: impl AsRef<[u8]>) {
        write_short(asset.as_ref(), &mut self.declared);
    }

    /// The height of the call's block. A query gets that of the block after which it is answered.
    ///
    /// A module that uses this or [`Ledger::time_ms`] needs a chain of protocol 2.
    pub fn height(&self) -> u64 {
        self.block().height
    }

    /// That block's time, in Unix milliseconds. It can step back after the validators' clocks were wrong,
    /// so do not subtract one time from another unchecked.
    pub fn time_ms(&self) -> u64 {
        self.block().time_ms
    }

    fn block(&self) -> Block {
        cfg_select! {
            target_arch = "wasm32" => { crate::guest::block() }
            _ => { self.storage.block() }
        }
    }

    /// An account's header, if the account exists.
    pub fn header(&self, account: &str) -> Result<Option<L::Header>> {
        self.read(Place { account: named(account)?, entry: None })
    }

    /// Creates an account or replaces its header.
    pub fn set_header(&mut self, account: &str, header: &L::Header) -> Result<()> {
        self.write(Place { account: named(account)?, entry: None }, header)
    }

    /// One of an account's entries.
    pub fn entry(&self, account: &str, key: &[u8]) -> Result<Option<L::Entry>> {
        self.read(entry_at(named(account)?, key)?)
    }

    /// The account's first entry whose sub-key is greater than `after`. An empty `after` starts a listing.
    pub fn next_entry(&self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, L::Entry)>> {
        self.storage.next(named(account)?, after).map(|(key, body)| Ok((key, decode(&body)?))).transpose()
    }

    /// The sub-key that [`Ledger::next_entry`] would give. It uses no heap for the entry.
    pub fn next_key(&self, account: &str, after: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.storage.next_key(named(account)?, after))
    }

    /// Writes an entry of an existing account.
    pub fn set_entry(&mut self, account: &str, key: &[u8], entry: &L::Entry) -> Result<()> {
        self.write(entry_at(named(account)?, key)?, entry)
    }

    /// Deletes an entry of an existing account.
    pub fn remove_entry(&mut self, account: &str, key: &[u8]) -> Result<()> {
        self.storage.put(entry_at(named(account)?, key)?, None);
        Ok(())
    }

    /// A setting.
    pub fn setting(&self, key: &[u8]) -> Result<Option<L::Setting>> {
        self.read(entry_at(SETTINGS_ACCOUNT, key)?)
    }

    /// Writes a setting. Settings are the entries of the account with the empty id, whose header
    /// has an empty body and is created by the first write.
    pub fn set_setting(&mut self, key: &[u8], setting: &L::Setting) -> Result<()> {
        let header = Place { account: SETTINGS_ACCOUNT, entry: None };
        if self.storage.get(header).is_none() {
            self.storage.put(header, Some(&[]));
        }
        self.write(entry_at(SETTINGS_ACCOUNT, key)?, setting)
    }

    /// The first setting whose key is greater than `after`. An empty `after` starts a listing.
    pub fn next_setting(&self, after: &[u8]) -> Result<Option<(Vec<u8>, L::Setting)>> {
        self.storage.next(SETTINGS_ACCOUNT, after).map(|(key, body)| Ok((key, decode(&body)?))).transpose()
    }

    /// Deletes a setting, if it exists.
    pub fn remove_setting(&mut self, key: &[u8]) -> Result<()> {
        let place = entry_at(SETTINGS_ACCOUNT, key)?;
        if self.storage.get(place).is_some() {
            self.storage.put(place, None);
        }
        Ok(())
    }

    fn read<T: BorshDeserialize>(&self, place: Place) -> Result<Option<T>> {
        self.storage.get(place).map(|body| decode(&body)).transpose()
    }

    fn write(&mut self, place: Place, record: &impl BorshSerialize) -> Result<()> {
        self.storage.put(place, Some(&encode(record)?));
        Ok(())
    }
}

fn named(account: &str) -> Result<&str> {
    require(account != SETTINGS_ACCOUNT, "an account id cannot be empty").map(|()| account)
}

fn entry_at<'a>(account: &'a str, key: &'a [u8]) -> Result<Place<'a>> {
    require(!key.is_empty(), "a key cannot be empty").map(|()| Place { account, entry: Some(key) })
}
