//! The accounts as logic sees them: always in the current layout, with this block's writes on top.
//!
//! Loading ahead fills the same slots as an access does, but only an access is charged. So the weight
//! does not depend on how a block is cut into batches.

mod account;
mod stored;
mod turn;
mod unmoved;
mod view;
mod written;

pub(crate) use account::{Account, Id, Shared};
pub(crate) use stored::Stored;
pub(crate) use turn::{Sharing, Turn};
pub(crate) use view::{Reach, Stopped, Trail, View};
pub(crate) use written::{Replaced, Written};

use crate::{
    Fault, calls::numbering::Numbering, item::ENTRY_PREFIX_BYTES, migration::fold::Obstacle, registers::Books,
};
use bytes::Bytes;
use rayon::prelude::*;
use smallvec::SmallVec;
use stepwise_types::Hash;
use stepwise_vm::{
    Block,
    abi::{Ask, Listed, Register, Request},
};

/// What a header is taken to weigh before any is loaded. A large one does, or an account that a fold converts.
const UNKNOWN_WEIGHT: u64 = 1 << 16;

/// One thread makes room for so many accounts at least. That memory is in no cache of the processor's.
const BLANK_ACCOUNTS: usize = 1024;

/// An item's body.
pub(crate) type Body = SmallVec<[u8; 64]>;

/// Why a call can have no result now.
pub(crate) enum Halted {
    /// The call needs an old item of this account that cannot be converted now.
    Blocked(String, Obstacle),
    /// It reads the register of this name, which is being built.
    Building(String),
    Fault(Fault),
}

/// The view of a call or a query that runs alone, and so reaches everything.
pub(crate) type Ledger<'a> = View<'a, Touched>;

/// The accounts and cells that a block has touched. Accounts are numbered in the order in which they were first named.
#[derive(Default)]
pub(crate) struct Touched {
    ids: Vec<Id>,
    numbers: Numbering,
    /// Shorter than `ids` until [`Ledger::load_headers`].
    accounts: Vec<Shared>,
    /// What a header weighed on average in the latest load, once there was one.
    usual_weight: Option<u64>,
    pub books: Books,
    /// Present if they are kept. No migration may then be open, since a slot has only the converted value.
    pub reads: Option<crate::Reads>,
}

impl<'a> Ledger<'a> {
    pub fn new(stored: Stored<'a>, block: Block) -> Self {
        Self {
            stored,
            block,
            reach: Touched::default(),
            settings: None,
            trail: Trail::default(),
            stopped: None,
        }
    }

    pub fn stored(&self) -> Stored<'a> {
        self.stored
    }

    /// Why the current call was aborted.
    pub fn halted(&mut self) -> Halted {
        match self.stopped() {
            Stopped::Halted(halted) => halted,
            Stopped::Strayed => unreachable!("everything is within reach"),
        }
    }

    /// Reads and converts the headers of the accounts that were numbered since the last time, on all cores. It stops
    /// once they weigh about the `most`, but not below the number `least`, and forgets the others.
    pub fn load_headers(&mut self, least: usize, most: u64) -> Result<u64, Fault> {
        self.reach.load(&self.stored, least, most)
    }

    /// Reads and converts entries of loaded accounts, on all cores. Gives the weight of those that are new.
    pub fn load_entries(&mut self, entries: &[(&[u8], &[u8])]) -> Result<u64, Fault> {
        let (mut lacking, mut unfolded) = (Vec::with_capacity(entries.len()), Vec::new());
        for (id, sub_key) in entries {
            let number = self.reach.number_of(id).expect("its header is loaded");
            let account = self.reach.account(number);
            if let Some(header) = account.header_to_fold() {
                unfolded.push((account.key, number, header.clone()));
            } else if !account.is_folded(&self.stored) && account.place_of(sub_key).is_none() {
                lacking.push((account.entry_key(sub_key), number));
            }
        }
        lacking.sort_unstable();
        lacking.dedup();
        let slots = self.stored.entries(&Vec::from_iter(lacking.iter().map(|(key, _)| &key[..])))?;
        let mut weight = self.load_folds(unfolded)?;
        for ((key, number), slot) in lacking.iter().zip(slots.into_iter().flatten()) {
            weight += slot.load_weight();
            self.reach.reads.iter_mut().for_each(|reads| reads.add_entry(key, slot.value()));
            self.reach.account(*number).add(&key[ENTRY_PREFIX_BYTES..], slot);
        }
        Ok(weight)
    }

    /// Folds the accounts with these keys, numbers and old headers, on all cores. Gives the weight of that.
    fn load_folds(&mut self, mut accounts: Vec<(Hash, u32, Bytes)>) -> Result<u64, Fault> {
        accounts.sort_unstable();
        accounts.dedup_by_key(|(key, ..)| *key);
        let folds = self.stored.folds_of(&Vec::from_iter(accounts.iter().map(|it| (&it.0, &it.2[..]))))?;
        let weight = folds.iter().flatten().map(|fold| fold.weight).sum();
        for ((_, number, _), fold) in accounts.into_iter().zip(folds) {
            self.reach.account(number).take_fold(fold);
        }
        Ok(weight)
    }

    /// The next record of a complete index, for the host. No call is charged.
    pub fn next_listed(
        &mut self,
        index: &Register,
        after: Option<Listed<'_>>,
    ) -> Result<Option<Vec<u8>>, Fault> {
        let request = Request { register: index.number, key: &[], ask: Ask::Next(after) };
        Ok(self.reach.books.answer(self.stored.tree, index, request)?.1)
    }
}

impl Touched {
    /// Makes room for about this many more accounts.
    pub fn reserve(&mut self, accounts: usize) {
        self.ids.reserve(accounts + accounts / 4);
        self.accounts.reserve(accounts + accounts / 4);
        self.numbers.reserve(accounts, |at| &self.ids[at]);
    }

    /// How many accounts have a number.
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    /// An account's number. One that is new must be [loaded](Ledger::load_headers) before any call runs.
    #[inline]
    pub fn number(&mut self, id: &[u8]) -> u32 {
        let number = self.numbers.number(id, self.ids.len(), |at| &self.ids[at]);
        if number == self.ids.len() {
            self.ids.push(Id::from_slice(id));
        }
        number as u32
    }

    #[inline]
    fn number_of(&self, id: &[u8]) -> Option<u32> {
        self.numbers.find(id, |at| &self.ids[at]).map(|number| number as u32)
    }

    fn load(&mut self, stored: &Stored<'_>, least: usize, most: u64) -> Result<u64, Fault> {
        let known = self.accounts.len();
        let new = (known..self.ids.len()).into_par_iter().with_min_len(BLANK_ACCOUNTS);
        self.accounts.par_extend(new.map(|_| Shared::default()));
        let loaded = stored.headers(
            &self.ids[known..],
            &mut self.accounts[known..],
            least.saturating_sub(known),
            [most, self.usual_weight.unwrap_or(UNKNOWN_WEIGHT)],
        );
        let end = known + loaded.as_ref().map_or(0, |(count, _)| *count);
        self.accounts.truncate(end);
        (end..).zip(self.ids.drain(end..)).for_each(|(number, id)| self.numbers.remove(number, &id));
        let (count, weight) = loaded?;
        if let Some(reads) = &mut self.reads {
            let loaded = self.accounts[known..].iter_mut().map(|it| it.0.get_mut());
            loaded.for_each(|account| reads.add_header(&account.key, account.header.value()));
        }
        self.usual_weight = weight.checked_div(count as u64).or(self.usual_weight);
        Ok(weight)
    }
}

impl Reach for Touched {
    #[inline]
    fn find(&mut self, stored: &Stored<'_>, id: &[u8]) -> Result<Option<u32>, Fault> {
        let number = self.number(id);
        if self.accounts.len() < self.ids.len() {
            self.load(stored, self.ids.len(), 0)?;
        }
        Ok(Some(number))
    }

    #[inline]
    fn account(&mut self, number: u32) -> &mut Account {
        self.accounts[number as usize].0.get_mut()
    }

    fn books(&mut self) -> Option<&mut Books> {
        Some(&mut self.books)
    }
}

/// The first bytes of a key as a number, which sorts nearly all keys without comparing them.
#[inline(always)]
pub(crate) fn leading(key: &Hash) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}
