//! What v3 stores. Its rows are v2's.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HoldId, Purse};
use marrow_v2::{Code, Currency, Hold, LayoutV2};
use serde::Serialize;
use stepwise_sdk::{Bucket, Holdings, Layout, Ledger, Places, PublicKey};
use stepwise_sdk::{Result, Stored, Text};

/// An account's header.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Account {
    /// The number of holds in each currency that has any, in order of code.
    pub hold_counts: Vec<(Code, u64)>,
    /// The balances and the owner.
    #[stored(owner)]
    pub money: marrow_v2::Account,
}

/// Layout 3.
pub struct LayoutV3;

impl Layout for LayoutV3 {
    const VERSION: u16 = 3;
    const BUCKETS: &[Bucket] = marrow_common::BUCKETS;
    type Header = Account;
    type Entry = Hold;
    type Setting = Currency;

    #[inline]
    fn header_holdings(account: &Account, holdings: &mut Holdings) {
        LayoutV2::header_holdings(&account.money, holdings);
    }

    #[inline]
    fn entry_holdings(key: &[u8], hold: &Hold, holdings: &mut Holdings) {
        LayoutV2::entry_holdings(key, hold, holdings);
    }
}

impl Book for LayoutV3 {
    type Currency = Code;

    fn new_account(owner: PublicKey) -> Account {
        Account { hold_counts: Vec::new(), money: LayoutV2::new_account(owner) }
    }

    fn new_hold(currency: Code, amount: u128, memo: Text) -> Hold {
        LayoutV2::new_hold(currency, amount, memo)
    }

    fn read_hold(hold: &Hold) -> (Code, u128, &Text) {
        LayoutV2::read_hold(hold)
    }

    fn account_row(id: &str, account: &Account) -> impl Serialize {
        LayoutV2::account_row(id, &account.money)
    }

    fn hold_row<'a>(account: &'a str, id: HoldId, hold: &'a Hold) -> impl Serialize {
        LayoutV2::hold_row(account, id, hold)
    }

    crate::money_in_header!();
    crate::holds_by_currency!();
}
