//! What v1 stores, and its rows.

use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HOLD_BUCKET, HoldId, ORIGINAL, Purse};
use serde::{Deserialize, Deserializer, Serialize, de};
use stepwise_sdk::{Bucket, Holdings, Integer, Layout, Ledger, Places, PublicKey, Result, Stored, Text};

/// An account's header.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// The only key that may spend.
    #[stored(owner)]
    pub owner: PublicKey,
    /// The cents that the owner can spend.
    pub available: Integer,
    /// The sum of the account's holds.
    pub held: Integer,
}

/// An entry, under its [`HoldId`].
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Hold {
    /// The cents set aside.
    pub amount: Integer,
    /// The owner's note.
    pub memo: Text,
}

/// Layout 1.
pub struct LayoutV1;

impl Layout for LayoutV1 {
    const VERSION: u16 = 1;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    type Header = Account;
    type Entry = Hold;
    type Setting = ();

    #[inline]
    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        Self::purse(account, Cents).report(ORIGINAL.as_bytes(), holdings);
    }

    #[inline]
    fn entry_holdings(_: &[u8], hold: &Hold, holdings: &mut Holdings) {
        holdings.add(ORIGINAL, HOLD_BUCKET, hold.amount.0);
    }
}

/// The only currency. A call that names one was meant for a later version, and is refused.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Cents;

impl<'de> Deserialize<'de> for Cents {
    fn deserialize<D: Deserializer<'de>>(_: D) -> core::result::Result<Self, D::Error> {
        Err(de::Error::custom("unknown field, since this version has one currency"))
    }
}

#[derive(Serialize)]
struct AccountRow<'a> {
    account: &'a str,
    owner: PublicKey,
    balance: Integer,
}

#[derive(Serialize)]
struct HoldRow<'a> {
    account: &'a str,
    hold: HoldId,
    amount: Integer,
    memo: &'a Text,
}

impl Book for LayoutV1 {
    type Currency = Cents;

    fn new_account(owner: PublicKey) -> Account {
        Account { owner, available: Integer(0), held: Integer(0) }
    }

    fn owner(account: &Account) -> PublicKey {
        account.owner
    }

    fn purse(account: &Account, _: Cents) -> Purse {
        Purse { available: account.available.0, held: account.held.0 }
    }

    fn set_purse(account: &mut Account, _: Cents, purse: Purse) -> Result<()> {
        (account.available, account.held) = (Integer(purse.available), Integer(purse.held));
        Ok(())
    }

    fn new_hold(_: Cents, amount: u128, memo: Text) -> Hold {
        Hold { amount: Integer(amount), memo }
    }

    fn read_hold(hold: &Hold) -> (Cents, u128, &Text) {
        (Cents, hold.amount.0, &hold.memo)
    }

    fn check_currency(_: &Ledger<Self>, _: Cents) -> Result<()> {
        Ok(())
    }

    fn prefetch_currency(_: Cents, _: &mut Places) {}

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        AccountRow { account: id, owner: account.owner, balance: account.available }
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        HoldRow { account, hold: id, amount: hold.amount, memo: &hold.memo }
    }
}
