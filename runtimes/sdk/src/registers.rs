//! Indexes, sums and pots, which the host maintains across all accounts.

use crate::codec::{CELLS, append, decode_at};
use crate::{Layout, Ledger, Result};
use alloc::{string::String, vec::Vec};
use stepwise_abi::{self as abi, Ask, Holding, Item, Register, Term};

/// What one record adds to the indexes and sums: up to 8 cells.
pub struct Cells(Vec<u8>);

impl Cells {
    /// Lists the record in an index, under `key`.
    #[inline(always)]
    pub fn list(&mut self, index: Register, key: impl AsRef<[u8]>) {
        self.push(index, key.as_ref(), Term::Listed);
    }

    /// Adds an amount to a sum, under `key`.
    #[inline(always)]
    pub fn add(&mut self, sum: Register, key: impl AsRef<[u8]>, amount: u128) {
        if amount != 0 {
            self.push(sum, key.as_ref(), Term::Plus(amount));
        }
    }

    /// Subtracts an amount from a sum, which may then be negative.
    #[inline(always)]
    pub fn subtract(&mut self, sum: Register, key: impl AsRef<[u8]>, amount: u128) {
        if amount != 0 {
            self.push(sum, key.as_ref(), Term::Minus(amount));
        }
    }

    #[inline(always)]
    fn push(&mut self, register: Register, key: &[u8], term: Term) {
        abi::Cell { register: register.number, key, term }.write_with(&mut self.0, append);
    }
}

/// The entry point `cells`.
#[inline(always)]
pub(crate) fn cells<L: Layout>(id: &str, item: Item, body: &[u8]) -> Result<Vec<u8>> {
    let mut cells = Cells(Vec::with_capacity(256));
    match (item.settings || L::REGISTERS.is_empty(), item.entry) {
        (false, None) => L::header_cells(id, &decode_at::<CELLS, _>(body)?, &mut cells),
        (false, Some(key)) => L::entry_cells(key, &decode_at::<CELLS, _>(body)?, &mut cells),
        (true, _) => {}
    }
    Ok(cells.0)
}

/// What a header's conversion can know and do besides rewriting it.
pub struct Context<'a> {
    pub(crate) id: &'a str,
    pub(crate) gifts: Vec<u8>,
}

impl<'a> Context<'a> {
    /// The id of the account whose header is being converted.
    ///
    /// # Panics
    /// If the layout has no registers and [`Upgrade::READS_ID`](crate::Upgrade::READS_ID) is not set.
    pub fn id(&self) -> &'a str {
        assert!(!self.id.is_empty(), "a conversion that reads the id must set `READS_ID`");
        self.id
    }

    /// Moves money from this record to a pot that the new layout adds. The new record must hold exactly that much less,
    /// and the bucket must be plain money. A conversion may give 8 times.
    pub fn give(
        &mut self,
        pot: Register,
        key: impl AsRef<[u8]>,
        asset: impl AsRef<[u8]>,
        bucket: &str,
        amount: u128,
    ) {
        if amount != 0 {
            let money = Holding { asset: asset.as_ref(), bucket: bucket.as_bytes(), amount };
            abi::Gift { pot: pot.number, key: key.as_ref(), money }.write(&mut self.gifts);
        }
    }
}

/// A record in an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The key under which it is listed.
    pub key: Vec<u8>,
    /// Its account's id.
    pub account: String,
    /// Its sub-key, if it is an entry.
    pub entry: Option<Vec<u8>>,
}

/// A read sees a register as the call found it, without the call's own writes. While the register is being built, a
/// call that reads it waits and a query is told to retry. A call that reads runs in its turn, and not beside others.
impl<L: Layout> Ledger<'_, L> {
    /// The first record whose key starts with `prefix`, or the first after `after`. Records come in order of their keys,
    /// and under one key in a fixed order that is not that of their ids.
    pub fn next_in(
        &self,
        index: Register,
        prefix: impl AsRef<[u8]>,
        after: Option<&Listed>,
    ) -> Option<Listed> {
        let after = after.map(|Listed { key, account, entry }| abi::Listed {
            key,
            place: abi::Place { account, entry: entry.as_deref() },
        });
        let answer = self.ask(index, prefix.as_ref(), Ask::Next(after))?;
        let abi::Listed { key, place } = abi::Listed::read(&mut answer.as_slice())?;
        Some(Listed { key: key.into(), account: place.account.into(), entry: place.entry.map(Vec::from) })
    }

    /// A sum's total under `key`, or the number of an index's records whose keys start with `key`.
    pub fn total(&self, register: Register, key: impl AsRef<[u8]>) -> Result<u128> {
        let [low, high] = self.amount(register, key.as_ref(), Ask::Total);
        if high == 0 { Ok(low) } else { Err("a total is negative, or has more than 128 bits".into()) }
    }

    /// The same for a sum that may be negative.
    pub fn net_total(&self, sum: Register, key: impl AsRef<[u8]>) -> Result<i128> {
        let [low, high] = self.amount(sum, key.as_ref(), Ask::Total).map(u128::cast_signed);
        if high == low >> 127 { Ok(low) } else { Err("a total has more than 128 bits".into()) }
    }

    /// The money that waits in a pot, in the bucket's unit.
    pub fn in_pot(
        &self,
        pot: Register,
        key: impl AsRef<[u8]>,
        asset: impl AsRef<[u8]>,
        bucket: &str,
    ) -> u128 {
        self.amount(pot, key.as_ref(), Ask::Look(all(asset.as_ref(), bucket)))[0]
    }

    /// Takes that money out of the pot. The call fails unless it credits exactly that much.
    pub fn take(
        &mut self,
        pot: Register,
        key: impl AsRef<[u8]>,
        asset: impl AsRef<[u8]>,
        bucket: &str,
    ) -> u128 {
        self.amount(pot, key.as_ref(), Ask::Take(all(asset.as_ref(), bucket)))[0]
    }

    /// Has the host fail this call for `reason` unless the sum is at least `floor` after all the call's writes. Such calls
    /// still run side by side. The sum must be in [`Runtime::NEEDS`](crate::Runtime::NEEDS).
    pub fn require_at_least(&mut self, sum: Register, key: impl AsRef<[u8]>, floor: i128, reason: &str) {
        self.ask(sum, key.as_ref(), Ask::AtLeast(floor, reason.as_bytes()));
    }

    /// The same for an upper bound.
    pub fn require_at_most(&mut self, sum: Register, key: impl AsRef<[u8]>, ceiling: i128, reason: &str) {
        self.ask(sum, key.as_ref(), Ask::AtMost(ceiling, reason.as_bytes()));
    }

    /// The low and the high half of an answer.
    fn amount(&self, register: Register, key: &[u8], ask: Ask) -> [u128; 2] {
        let answer = self.ask(register, key, ask).unwrap_or_default();
        [0, 1].map(|half| u128::from_le_bytes(answer.as_chunks().0[half]))
    }

    #[inline]
    fn ask(&self, register: Register, key: &[u8], ask: Ask) -> Option<Vec<u8>> {
        let request = abi::Request { register: register.number, key, ask };
        cfg_select! {
            target_arch = "wasm32" => { crate::guest::register(&request.encode()) }
            _ => { self.storage.register(request) }
        }
    }
}

fn all<'a>(asset: &'a [u8], bucket: &'a str) -> Holding<'a> {
    Holding { asset, bucket: bucket.as_bytes(), amount: u128::MAX }
}
