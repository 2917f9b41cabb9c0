//! A finalized state with a block's writes so far, as the running code and as the candidate would read it.
//!
//! Only the running code's writes are kept. The candidate reads their conversion, so each of its calls starts from
//! the real ledger, and one difference never causes another.

use crate::{
    account::{Account, Parent},
    candidate::{Stored, Worker},
    count::{Counted, book},
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use std::{
    collections::{HashMap, hash_map::Entry},
    ops::Range as Span,
    sync::Arc,
};
use stepwise_engine::{
    Fault, Reads,
    item::{Item, account_key},
    registers::Books,
};
use stepwise_inspect::Problem;
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};
use stepwise_vm::{Block, Writes};

/// What was read or converted for earlier calls is forgotten once it has about this many bytes.
const REMEMBERED_BYTES: usize = 32 << 20;

/// Why a call cannot be compared.
pub enum Stopped {
    /// In a fold, it needs an account that is too large to convert for one call.
    TooLarge,
    /// It needs the new register with this number, which has not been counted.
    Uncounted(u8),
    /// The candidate cannot convert an item of this account.
    Failed(String, Problem),
    Fault(Fault),
}

impl<F: Into<Fault>> From<F> for Stopped {
    fn from(fault: F) -> Self {
        Self::Fault(fault.into())
    }
}

pub struct Fork {
    pub parent: Parent,
    /// What the block itself has read of it. Any other record is read from the tree.
    reads: Arc<Reads>,
    layout: Layout,
    pub block: Block,
    /// The place of each account that a call has named. Those that the block has read come first, in its order.
    places: HashMap<String, usize, RandomState>,
    pub accounts: Vec<Account>,
    /// The places of those that are still to be converted ahead of their calls, and whether that pays at present.
    pub unconverted: Span<usize>,
    pub converts_ahead: bool,
    pub remembered_bytes: usize,
    pub books: Books,
    /// The new registers before the block, as far as they are counted.
    pub counted: Option<Counted>,
    /// How much larger than usual an account may be that is folded for the present call.
    pub room: usize,
}

impl Fork {
    pub fn new(tree: Tree, layout: Layout, block: Block, reads: Arc<Reads>) -> Self {
        Self {
            parent: Parent { tree, entries: HashMap::default(), vacancy: None },
            reads,
            layout,
            block,
            places: HashMap::default(),
            accounts: Vec::new(),
            unconverted: 0..0,
            converts_ahead: true,
            remembered_bytes: 0,
            books: Books::default(),
            counted: None,
            room: 1,
        }
    }

    /// The same fork without any writes.
    pub fn afresh(&self) -> Self {
        Self::new(self.parent.tree.clone(), self.layout, self.block, self.reads.clone())
    }

    /// Takes in what the block has read, before the first call.
    pub fn begin(&mut self) -> Result<(), Fault> {
        let count = self.reads.headers().size_hint().0;
        self.places.reserve(count);
        self.accounts.reserve(count + count / 8);
        for (key, value) in self.reads.headers() {
            let header = Item::parse(Range::Headers, key, value)?;
            if let Entry::Vacant(place) = self.places.entry(header.account()?.0.to_owned()) {
                place.insert(self.accounts.len());
                self.accounts
                    .push(Account::new(Hash(*header.account_key), Some(Bytes::copy_from_slice(value))));
            }
        }
        self.unconverted = 0..self.accounts.len();
        let entries =
            self.reads.entries().map(|(key, value)| (key.to_vec(), value.map(Bytes::copy_from_slice)));
        self.parent.entries = entries.collect();
        Ok(())
    }

    /// An account's place. It reads the header of one that is new.
    #[inline]
    pub fn place(&mut self, id: &str) -> Result<usize, Fault> {
        if let Some(place) = self.places.get(id) {
            return Ok(*place);
        }
        let key = account_key(id);
        let header = self.parent.tree.get(Range::Headers, &key.0)?;
        self.remembered_bytes += header.as_ref().map_or(0, Bytes::len);
        self.places.insert(id.to_owned(), self.accounts.len());
        self.accounts.push(Account::new(key, header));
        Ok(self.accounts.len() - 1)
    }

    #[inline]
    pub fn account(&mut self, id: &str) -> Result<(&mut Account, &Parent), Fault> {
        let place = self.place(id)?;
        Ok((&mut self.accounts[place], &self.parent))
    }

    /// Bounds its memory, between two calls.
    pub fn tidy(&mut self) {
        if self.remembered_bytes > REMEMBERED_BYTES {
            self.accounts.iter_mut().for_each(Account::forget);
            self.remembered_bytes = 0;
        }
    }

    pub fn write(&mut self, worker: &mut Worker, writes: &Writes) -> Result<(), Fault> {
        self.count(worker, writes, -1)?;
        for (place, body) in writes {
            let named = (&place.account[..], self.layout);
            self.account(&place.account)?.0.write(named, place.entry.as_deref(), body.as_deref())?;
        }
        self.count(worker, writes, 1)
    }

    /// Books the records in the places of `writes` in the new registers, with this `sign`.
    fn count(&mut self, worker: &mut Worker, writes: &Writes, sign: i8) -> Result<(), Fault> {
        let Some(converter) = worker.converter.as_mut().filter(|_| self.counted.is_some()) else {
            return Ok(());
        };
        for (place, _) in writes {
            if let Some((record, counted)) =
                self.record(&place.account, place.entry.as_deref())?.zip(self.counted.as_ref())
            {
                book(converter, &counted.registers, (&record, sign), Some(&place.account), &mut self.books)?;
            }
        }
        Ok(())
    }

    pub fn record(&mut self, account: &str, sub_key: Option<&[u8]>) -> Result<Option<Stored>, Fault> {
        let (account, parent) = self.account(account)?;
        account.record(parent, sub_key)
    }
}
