//! From the first layout to the second, and back.

use crate::{
    Depot,
    layout::{Account, Pledge, first},
};
use stepwise_sdk::{Result, Revert, Upgrade, require};

impl Upgrade for Depot {
    type Previous = first::Records;

    fn convert_header(old: first::Account) -> Result<Account> {
        let first::Account { owner, cash, shares, pledged, country, limit } = old;
        let mut new = Account { owner, cash, shares, pledged, country, limit, blocked: false };
        if new.is_marked() {
            spoil(&mut new);
        }
        Ok(new)
    }

    fn convert_entry(_key: &[u8], old: Pledge) -> Result<Pledge> {
        Ok(old)
    }

    fn convert_setting(_key: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}

/// The conversion's planted mistakes.
fn spoil(account: &mut Account) {
    if cfg!(feature = "depot-2-trap") {
        panic!("planted bug: cannot convert an account in {}", account.country);
    }
    if cfg!(feature = "depot-2-lose-cent") {
        account.cash.0 -= 1;
    }
    if cfg!(feature = "depot-2-swap") {
        core::mem::swap(&mut account.cash, &mut account.shares);
    }
    if cfg!(feature = "depot-2-drop") {
        account.country.clear();
    }
    if cfg!(feature = "depot-2-owner") {
        account.owner.0.reverse();
    }
}

impl Revert for Depot {
    fn revert_header(new: Account) -> Result<first::Account> {
        let is_wrong = cfg!(feature = "depot-2-inverse") && new.is_marked();
        let Account { owner, cash, shares, pledged, country, limit, blocked } = new;
        require(!blocked, "the account is blocked")?;
        let country = if is_wrong { "DE".into() } else { country };
        Ok(first::Account { owner, cash, shares, pledged, country, limit })
    }

    fn revert_entry(_key: &[u8], new: Pledge) -> Result<Pledge> {
        Ok(new)
    }

    fn revert_setting(_key: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}
