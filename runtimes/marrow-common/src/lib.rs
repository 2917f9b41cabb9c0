//! The calls, queries and rules that every version of Marrow shares.
//!
//! They are written against a [`Book`], so a call in the original currency runs the same code, and
//! fails with the same words, before and after an upgrade. `docs/reference/marrow.md` is the reference.

#![no_std]

extern crate alloc;

pub mod batch;
pub mod calls;
mod fields;
mod purse;
pub mod queries;
pub mod rows;

pub use fields::{AccountId, HoldId, Memo, check_cents};
pub use purse::Purse;

use alloc::vec::Vec;
use serde::{Serialize, de::DeserializeOwned};
use stepwise_sdk::{Bucket, Layout, Ledger, Places, PublicKey, Result, Text};

/// The code of the original currency. Its smallest unit is a cent.
pub const ORIGINAL: &str = "MRW";

/// The bucket of a hold's own amount. It repeats what its header reports as `held`.
pub const HOLD_BUCKET: &str = "hold";

/// An account's `held` is the sum of its holds, so only one of the two counts towards a total.
pub const BUCKETS: &[Bucket] = &[Bucket::sum("held"), Bucket::detail(HOLD_BUCKET)];

/// How one version of Marrow keeps accounts (headers) and holds (entries).
pub trait Book: Layout + Sized {
    /// What the `currency` field of a call holds. The default is the original currency.
    type Currency: Copy + Default + PartialEq + DeserializeOwned;

    /// An account without money.
    fn new_account(owner: PublicKey) -> Self::Header;

    /// The only key that may spend from an account.
    fn owner(account: &Self::Header) -> PublicKey;

    /// An account's money in one currency.
    fn purse(account: &Self::Header, currency: Self::Currency) -> Purse;

    /// Replaces an account's money in one currency. It can only fail for a currency new to the account.
    fn set_purse(account: &mut Self::Header, currency: Self::Currency, purse: Purse) -> Result<()>;

    /// A hold.
    fn new_hold(currency: Self::Currency, amount: u128, memo: Text) -> Self::Entry;

    /// A hold's currency, amount and memo.
    fn read_hold(hold: &Self::Entry) -> (Self::Currency, u128, &Text);

    /// Fails unless the currency exists.
    fn check_currency(ledger: &Ledger<Self>, currency: Self::Currency) -> Result<()>;

    /// Names what `check_currency` reads.
    fn prefetch_currency(currency: Self::Currency, places: &mut Places);

    /// An account as a row of an export or an answer.
    fn account_row(id: &str, account: &Self::Header) -> impl Serialize;

    /// A hold as a row of an export or an answer.
    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Self::Entry) -> impl Serialize;

    // The rest take a hold's id as its `HoldId::key`. By default that is also its sub-key.

    /// Names what `find_hold` will probably read.
    #[inline(always)]
    fn prefetch_hold(account: &str, id: &[u8], _currency: &Self::Currency, places: &mut Places) {
        places.entry(account, id);
    }

    /// The hold with this id, in any currency.
    #[inline(always)]
    fn find_hold(ledger: &Ledger<Self>, account: &str, id: &[u8]) -> Result<Option<Self::Entry>> {
        ledger.entry(account, id)
    }

    /// The hold with the lowest id greater than `after`, which is empty at the start of a listing.
    #[inline(always)]
    fn next_hold(
        ledger: &Ledger<Self>,
        account: &str,
        after: &[u8],
    ) -> Result<Option<(Vec<u8>, Self::Entry)>> {
        ledger.next_entry(account, after)
    }

    /// Writes a new hold.
    #[inline(always)]
    fn store_hold(ledger: &mut Ledger<Self>, account: &str, id: &[u8], hold: &Self::Entry) -> Result<()> {
        ledger.set_entry(account, id, hold)
    }

    /// Deletes a hold.
    #[inline(always)]
    fn remove_hold(
        ledger: &mut Ledger<Self>,
        account: &str,
        id: &[u8],
        _currency: Self::Currency,
    ) -> Result<()> {
        ledger.remove_entry(account, id)
    }

    /// Writes the header of an account that has gained (1) or lost (-1) a hold in a currency.
    #[inline(always)]
    fn store_counted(
        ledger: &mut Ledger<Self>,
        account: &str,
        header: &mut Self::Header,
        _currency: Self::Currency,
        _change: i64,
    ) -> Result<()> {
        ledger.set_header(account, header)
    }
}
