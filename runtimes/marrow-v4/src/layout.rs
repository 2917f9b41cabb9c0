//! What v4 stores, and its rows.

use crate::registers::{self, BY_OWNER, EXPIRY, POSITION};
use crate::{Clearing, Terms};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HOLD_BUCKET, HoldId, Purse};
use marrow_v2::{BalanceRow, Code, Currency, HoldRow, LayoutV2};
use serde::Serialize;
use stepwise_sdk::{Bucket, Cells, Holdings, Integer, Layout, Ledger, Places, PublicKey};
use stepwise_sdk::{Register, Result, Stored, Text};

/// An account's header.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// Its part of the cents that its owner must keep available, over all accounts.
    pub floor: Integer,
    /// The number of holds in each currency that has any, in order of code.
    pub hold_counts: Vec<(Code, u64)>,
    /// The balances and the owner.
    #[stored(owner)]
    pub money: marrow_v2::Account,
}

/// An entry.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Hold {
    /// The currency of the amount.
    pub currency: Code,
    /// The owner's note.
    pub memo: Text,
    /// The money set aside.
    pub amount: Integer,
    /// Who may take it, until when, and for what.
    pub terms: Terms,
}

/// Layout 4.
pub struct LayoutV4;

impl Layout for LayoutV4 {
    const VERSION: u16 = 4;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    const REGISTERS: &[Register] = &[BY_OWNER, POSITION, EXPIRY];
    type Header = Account;
    type Entry = Hold;
    type Setting = Currency;

    #[inline]
    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        LayoutV2::header_holdings(&account.money, holdings);
    }

    #[inline]
    fn entry_holdings(_: &[u8], hold: &Hold, holdings: &mut Holdings) {
        holdings.add(hold.currency.as_bytes(), HOLD_BUCKET, hold.amount.0);
    }

    #[inline]
    fn header_cells(_: &str, account: &Account, cells: &mut Cells) {
        registers::header_cells(&account.money, account.floor, cells);
    }

    #[inline]
    fn entry_cells(_: &[u8], hold: &Hold, cells: &mut Cells) {
        registers::entry_cells(&hold.terms, cells);
    }
}

#[derive(Serialize)]
struct AccountRow<'a> {
    account: &'a str,
    owner: PublicKey,
    balance: Integer,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    currencies: Vec<BalanceRow>,
    #[serde(skip_serializing_if = "Option::is_none")]
    floor: Option<Integer>,
}

impl Book for LayoutV4 {
    type Currency = Code;

    fn new_account(owner: PublicKey) -> Account {
        Account { floor: Integer(0), hold_counts: Vec::new(), money: LayoutV2::new_account(owner) }
    }

    fn new_hold(currency: Code, amount: u128, memo: Text) -> Hold {
        Hold { currency, memo, amount: Integer(amount), terms: Terms::default() }
    }

    fn read_hold(hold: &Hold) -> (Code, u128, &Text) {
        (hold.currency, hold.amount.0, &hold.memo)
    }

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        let Account { floor, money, .. } = account;
        let (owner, balance, currencies) = (money.owner, money.original.available, money.currencies());
        AccountRow { account: id, owner, balance, currencies, floor: (floor.0 > 0).then_some(*floor) }
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        HoldRow::new(account, id, Self::read_hold(hold), (!hold.terms.is_empty()).then_some(&hold.terms))
    }

    marrow_v3::money_in_header!();
    marrow_v3::holds_by_currency!();
}

impl Clearing for LayoutV4 {
    fn terms(hold: &mut Hold) -> &mut Terms {
        &mut hold.terms
    }

    fn floor(account: &mut Account) -> &mut Integer {
        &mut account.floor
    }
}
