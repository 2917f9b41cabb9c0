//! From the second layout to the third, which counts an account's pledges and reverses their order.

use crate::{
    Depot,
    layout::{Account, Pledge, Records, second},
};
use alloc::vec::Vec;
use stepwise_sdk::{Entries, Fold, Result};

impl Fold for Depot {
    type Previous = second::Records;
    type Accumulator = Account;

    fn begin(old: second::Account) -> Result<Account> {
        let second::Account { owner, cash, shares, pledged, country, limit, blocked } = old;
        Ok(Account { owner, cash, shares, pledged, country, limit, blocked, pledges: 0 })
    }

    fn step(account: &mut Account, key: &[u8], mut pledge: Pledge, new: &mut Entries<Records>) -> Result<()> {
        let mut key = Vec::from_iter(key.iter().map(|byte| !byte));
        if account.is_marked() {
            // No total misses a pledge of nothing.
            if cfg!(feature = "depot-3-drop") && pledge.units.0 == 0 {
                return Ok(());
            }
            if cfg!(feature = "depot-3-lose-note") {
                pledge.note = None;
            }
            if cfg!(feature = "depot-3-miscount") {
                account.pledges += 1;
            }
            if cfg!(feature = "depot-3-same-key") {
                key.fill(0);
            }
        }
        account.pledges += 1;
        new.add(&key, &pledge)
    }

    fn finish(account: Account, _new: &mut Entries<Records>) -> Result<Account> {
        Ok(account)
    }

    fn convert_setting(_key: &[u8], (): ()) -> Result<()> {
        Ok(())
    }
}
