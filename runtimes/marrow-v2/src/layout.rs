//! What v2 stores, and its rows. The fields are in another order than in v1, so misread bytes show.

use crate::{Code, Currency};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HOLD_BUCKET, HoldId, ORIGINAL, Purse};
use serde::Serialize;
use stepwise_sdk::{Bucket, Holdings, Integer, Layout, Ledger, Places, PublicKey};
use stepwise_sdk::{Result, Stored, Text, require};

/// The currencies that an account can hold at once, besides the original one.
const MAX_OTHER_CURRENCIES: usize = 32;

/// An account's header.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// The original currency has its own place, so an account can always receive it.
    pub original: Balance,
    /// The other currencies in which the account has money, in order of code.
    pub others: Vec<(Code, Balance)>,
    /// The only key that may spend.
    #[stored(owner)]
    pub owner: PublicKey,
}

/// An account's money in one currency, in that currency's smallest unit.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize, Stored)]
pub struct Balance {
    /// The sum of the account's holds.
    pub held: Integer,
    /// What the owner can spend.
    pub available: Integer,
}

impl Balance {
    fn purse(self) -> Purse {
        Purse { available: self.available.0, held: self.held.0 }
    }
}

/// An entry, under its [`HoldId`].
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Hold {
    /// The currency of the amount.
    pub currency: Code,
    /// The owner's note.
    pub memo: Text,
    /// The money set aside.
    pub amount: Integer,
}

/// Layout 2.
pub struct LayoutV2;

impl Layout for LayoutV2 {
    const VERSION: u16 = 2;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    type Header = Account;
    type Entry = Hold;
    type Setting = Currency;

    #[inline]
    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        account.original.purse().report(ORIGINAL.as_bytes(), holdings);
        for (code, balance) in &account.others {
            balance.purse().report(code.as_bytes(), holdings);
        }
    }

    #[inline]
    fn entry_holdings(_: &[u8], hold: &Hold, holdings: &mut Holdings) {
        holdings.add(hold.currency.as_bytes(), HOLD_BUCKET, hold.amount.0);
    }
}

/// An account that holds only the original currency has exactly its v1 row.
#[derive(Serialize)]
struct AccountRow<'a> {
    account: &'a str,
    owner: PublicKey,
    balance: Integer,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    currencies: Vec<BalanceRow>,
}

/// An account's money in one added currency.
#[derive(Serialize)]
pub struct BalanceRow {
    currency: Code,
    available: Integer,
    held: Integer,
}

impl Account {
    /// The field `currencies` of its row.
    pub fn currencies(&self) -> Vec<BalanceRow> {
        let row = |&(currency, Balance { held, available })| BalanceRow { currency, available, held };
        self.others.iter().map(row).collect()
    }
}

/// `amount` always counts cents of the original currency, so it is 0 for a hold in another one.
#[derive(Serialize)]
pub struct HoldRow<'a, Terms = ()> {
    account: &'a str,
    hold: HoldId,
    amount: Integer,
    memo: &'a Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    currency: Option<Code>,
    #[serde(skip_serializing_if = "Option::is_none")]
    units: Option<Integer>,
    /// Later versions have these.
    #[serde(skip_serializing_if = "Option::is_none")]
    terms: Option<Terms>,
}

impl<'a, Terms> HoldRow<'a, Terms> {
    /// The row of a hold with this currency, amount and memo.
    pub fn new(
        account: &'a str,
        hold: HoldId,
        (code, amount, memo): (Code, u128, &'a Text),
        terms: Option<Terms>,
    ) -> Self {
        let row = Self { account, hold, amount: Integer(amount), memo, currency: None, units: None, terms };
        match code {
            Code::ORIGINAL => row,
            other => Self { amount: Integer(0), currency: Some(other), units: Some(row.amount), ..row },
        }
    }
}

impl Book for LayoutV2 {
    type Currency = Code;

    fn new_account(owner: PublicKey) -> Account {
        Account { original: Balance { held: Integer(0), available: Integer(0) }, others: Vec::new(), owner }
    }

    fn owner(account: &Account) -> PublicKey {
        account.owner
    }

    fn purse(account: &Account, currency: Code) -> Purse {
        if currency == Code::ORIGINAL {
            return account.original.purse();
        }
        let found = account.others.iter().find(|(code, _)| *code == currency);
        found.map(|(_, balance)| balance.purse()).unwrap_or_default()
    }

    fn set_purse(account: &mut Account, currency: Code, purse: Purse) -> Result<()> {
        let balance = Balance { held: Integer(purse.held), available: Integer(purse.available) };
        if currency == Code::ORIGINAL {
            account.original = balance;
            return Ok(());
        }
        account.others.retain(|(code, _)| *code != currency);
        if purse != Purse::default() {
            let has_room = account.others.len() < MAX_OTHER_CURRENCIES;
            require(has_room, "an account may hold at most 32 currencies besides the original one")?;
            let index = account.others.partition_point(|(code, _)| *code < currency);
            account.others.insert(index, (currency, balance));
        }
        Ok(())
    }

    fn new_hold(currency: Code, amount: u128, memo: Text) -> Hold {
        Hold { currency, memo, amount: Integer(amount) }
    }

    fn read_hold(hold: &Hold) -> (Code, u128, &Text) {
        (hold.currency, hold.amount.0, &hold.memo)
    }

    fn check_currency(ledger: &Ledger<Self>, currency: Code) -> Result<()> {
        if currency == Code::ORIGINAL { Ok(()) } else { Currency::read(ledger, currency).map(drop) }
    }

    fn prefetch_currency(currency: Code, places: &mut Places) {
        if currency != Code::ORIGINAL {
            places.setting(currency.as_bytes());
        }
    }

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        let currencies = account.currencies();
        AccountRow { account: id, owner: account.owner, balance: account.original.available, currencies }
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        <HoldRow>::new(account, id, Self::read_hold(hold), None)
    }
}
