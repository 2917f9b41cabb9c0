//! From layout 3 to layout 4, and back.

use crate::{Account, Hold, MarrowV4, Terms};
use marrow_v2::Currency;
use marrow_v3::{self as previous, LayoutV3};
use stepwise_sdk::{Integer, Result, Revert, Upgrade, require};

impl Upgrade for MarrowV4 {
    type Previous = LayoutV3;

    #[inline]
    fn convert_header(old: previous::Account) -> Result<Account> {
        Ok(Account { floor: Integer(0), hold_counts: old.hold_counts, money: old.money })
    }

    #[inline]
    fn convert_entry(_: &[u8], old: previous::Hold) -> Result<Hold> {
        Ok(Hold { currency: old.currency, memo: old.memo, amount: old.amount, terms: Terms::default() })
    }

    fn convert_setting(_: &[u8], old: Currency) -> Result<Currency> {
        Ok(old)
    }
}

impl Revert for MarrowV4 {
    #[inline]
    fn revert_header(new: Account) -> Result<previous::Account> {
        require(new.floor.0 == 0, "v3 has no limits")?;
        Ok(previous::Account { hold_counts: new.hold_counts, money: new.money })
    }

    #[inline]
    fn revert_entry(_: &[u8], new: Hold) -> Result<previous::Hold> {
        require(new.terms.is_empty(), "the holds of v3 have no terms")?;
        Ok(previous::Hold { currency: new.currency, memo: new.memo, amount: new.amount })
    }

    fn revert_setting(_: &[u8], new: Currency) -> Result<Currency> {
        Ok(new)
    }
}
