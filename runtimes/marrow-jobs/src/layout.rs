//! What is stored, and what each header adds to the registers.

use crate::changeover::{self, Exchanged};
use crate::merges::{self, Merged};
use crate::{CUT_OFF_MS, charges, numbers};
use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HoldId, Purse};
use marrow_v2::{BalanceRow, Code, Currency, LayoutV2};
use marrow_v4::registers::{self, BY_OWNER, EXPIRY, POSITION};
use marrow_v4::{Clearing, Hold, LayoutV4, Terms};
use serde::Serialize;
use stepwise_sdk::{Bucket, Cells, Holdings, Integer, Layout, Ledger, Places, PublicKey};
use stepwise_sdk::{Rate, Register, Result, Stored, Text};

/// An account's header. The first three fields are those of v4.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// Its part of its owner's limit.
    pub floor: Integer,
    /// The number of holds in each currency.
    pub hold_counts: Vec<(Code, u64)>,
    /// The balances and the owner.
    pub money: marrow_v2::Account,
    /// Its new number, if it is older than the upgrade.
    pub number: Option<u64>,
    /// The account that it has become part of.
    pub merged: Option<Merged>,
    /// The first cut-off for which it has not been charged.
    pub fee_ms: u64,
    /// When it becomes dormant, unless its owner uses it first.
    pub dormant_ms: u64,
    /// The cents that have left its balance, and that the vault has yet to collect. In the vault, those that
    /// the operators have yet to pay out.
    pub owed: Integer,
    /// In the vault, the totals of the changeover.
    pub exchanged: Exchanged,
}

impl From<marrow_v4::Account> for Account {
    fn from(marrow_v4::Account { floor, hold_counts, money }: marrow_v4::Account) -> Self {
        let (number, merged, owed, exchanged) = Default::default();
        Self {
            floor,
            hold_counts,
            money,
            number,
            merged,
            fee_ms: CUT_OFF_MS,
            dormant_ms: CUT_OFF_MS,
            owed,
            exchanged,
        }
    }
}

/// Layout 5.
pub struct Records;

impl Layout for Records {
    const VERSION: u16 = 5;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    const RATE: Option<Rate> = Some(changeover::RATE);
    const REGISTERS: &[Register] = &[
        BY_OWNER,
        POSITION,
        EXPIRY,
        numbers::INDEX,
        merges::SCHEDULE,
        changeover::SCHEDULE,
        charges::DORMANCY,
        charges::FEES,
    ];
    type Header = Account;
    type Entry = Hold;
    type Setting = Currency;

    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        LayoutV2::header_holdings(&account.money, holdings);
        holdings.add(marrow_common::ORIGINAL, "owed", account.owed.0);
        holdings.add_rounding(&changeover::RATE, account.exchanged.kuna.0, account.exchanged.euros.0);
    }

    fn entry_holdings(key: &[u8], hold: &Hold, holdings: &mut Holdings) {
        LayoutV4::entry_holdings(key, hold, holdings);
    }

    fn header_cells(id: &str, account: &Account, cells: &mut Cells) {
        registers::header_cells(&account.money, account.floor, cells);
        numbers::cells(account, cells);
        merges::cells(account, cells);
        changeover::cells(account, cells);
        charges::cells(id, account, cells);
    }

    fn entry_cells(key: &[u8], hold: &Hold, cells: &mut Cells) {
        LayoutV4::entry_cells(key, hold, cells);
    }
}

#[derive(Serialize)]
struct AccountRow<'a> {
    account: &'a str,
    number: Option<String>,
    owner: PublicKey,
    balance: Integer,
    owed: Integer,
    floor: Integer,
    currencies: Vec<BalanceRow>,
    merged_into: Option<String>,
    exchanged: Option<Exchanged>,
}

impl Book for Records {
    type Currency = Code;

    fn new_account(owner: PublicKey) -> Account {
        LayoutV4::new_account(owner).into()
    }

    fn new_hold(currency: Code, amount: u128, memo: Text) -> Hold {
        LayoutV4::new_hold(currency, amount, memo)
    }

    fn read_hold(hold: &Hold) -> (Code, u128, &Text) {
        LayoutV4::read_hold(hold)
    }

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        AccountRow {
            account: id,
            number: account.number.map(numbers::text),
            owner: account.money.owner,
            balance: account.money.original.available,
            owed: account.owed,
            floor: account.floor,
            currencies: account.money.currencies(),
            merged_into: account.merged.as_ref().map(|merged| merged.into.clone()),
            exchanged: Some(account.exchanged).filter(|it| it.kuna.0 > 0),
        }
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        LayoutV4::hold_row(account, id, hold)
    }

    marrow_v3::money_in_header!();
    marrow_v3::holds_by_currency!();
}

impl Clearing for Records {
    fn terms(hold: &mut Hold) -> &mut Terms {
        &mut hold.terms
    }

    fn floor(account: &mut Account) -> &mut Integer {
        &mut account.floor
    }
}
