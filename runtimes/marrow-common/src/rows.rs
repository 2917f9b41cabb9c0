//! The rows of an imported file, which hold only the original currency.

use crate::{AccountId, Book, HoldId, Memo, Purse, check_cents};
use serde::Deserialize;
use stepwise_sdk::{Imported, Integer, PublicKey, Result, require};

const SHAPES: &str = "a row has either `account`, `owner` and `balance`, or `account`, `hold`, `amount` and an optional `memo`";

/// An account or a hold.
#[derive(Deserialize)]
pub struct Row {
    /// The host finds the header by this. Reading it here checks its length.
    #[serde(rename = "account")]
    _account: AccountId,
    owner: Option<PublicKey>,
    balance: Option<Integer>,
    hold: Option<HoldId>,
    amount: Option<Integer>,
    memo: Option<Memo>,
}

impl Row {
    /// Applies the row to its account.
    pub fn import<B: Book>(self, header: Option<B::Header>) -> Result<Imported<B>> {
        let currency = B::Currency::default();
        match (self.owner, self.balance, self.hold, self.amount, self.memo) {
            (Some(owner), Some(balance), None, None, None) => {
                check_cents(balance)?;
                require(header.is_none(), "duplicate account")?;
                let mut header = B::new_account(owner);
                B::set_purse(&mut header, currency, Purse::default().credit(balance.0))?;
                Ok(Imported { header, entry: None })
            }
            (None, None, Some(id), Some(amount), memo) => {
                check_cents(amount)?;
                let mut header = header.ok_or("the hold's account does not exist")?;
                let purse = B::purse(&header, currency).credit(amount.0).hold(amount.0)?;
                B::set_purse(&mut header, currency, purse)?;
                let hold = B::new_hold(currency, amount.0, memo.unwrap_or_default().0);
                Ok(Imported { header, entry: Some((id.key().to_vec(), hold)) })
            }
            _ => Err(SHAPES.into()),
        }
    }
}
