//! Finds the accounts that change hands. The state lists those that calls move, and two states show those that an upgrade moves.

use crate::{
    Fault, State,
    calls::for_each_call,
    fold::Obstacle,
    item::{Item, account_key},
    owners::owner_in,
    records::{self, Changes},
};
use stepwise_state::Range;
use stepwise_types::{Height, PublicKey};
use stepwise_vm::Runtime;

/// Another key differs in more bytes than this, and another amount mostly in fewer.
const AMOUNT_BYTES: usize = 16;

/// An account that may have changed hands, and who had it before.
pub struct FormerOwner {
    /// Its id.
    pub account: String,
    /// The member, if it had one.
    pub owner: Option<PublicKey>,
}

/// A header whose owner a block's calls may have changed.
pub(crate) struct Rewritten {
    pub account: String,
    /// Its body before the first such call, and after the block.
    pub bodies: [Vec<u8>; 2],
}

/// Whether a header has changed by more than its amounts would. This spares a payment four exports.
#[inline]
pub(crate) fn may_name_another_key(old: &[u8], new: &[u8]) -> bool {
    let is_same = |(old, new): &(&u8, &u8)| old == new;
    let kept = if old.len() == new.len() {
        old.iter().zip(new).filter(is_same).count()
    } else {
        old.iter().zip(new).take_while(is_same).count()
            + old.iter().rev().zip(new.iter().rev()).take_while(is_same).count()
    };
    old.len().max(new.len()) > kept + AMOUNT_BYTES
}

/// Lists those of the headers that have another owner after block `height`.
pub(crate) fn record(
    changes: &mut Changes,
    runtime: &Runtime,
    height: Height,
    headers: &[Rewritten],
) -> Result<(), Fault> {
    let owners =
        for_each_call(runtime, &Vec::from_iter(headers), |module, Rewritten { account, bodies }| {
            Ok([owner_in(module, account, &bodies[0])?, owner_in(module, account, &bodies[1])?])
        })?;
    for (header, owners) in headers.iter().zip(owners).filter(|(_, [former, next])| former != next) {
        changes.change_of_owner(&account_key(&header.account), height, owners);
    }
    Ok(())
}

impl State {
    /// The blocks whose calls gave an account to another member, in order, each with its owner before.
    pub fn former_owners(&self, account: &str) -> Result<Vec<(Height, Option<PublicKey>)>, Fault> {
        records::former_owners(&self.tree, &account_key(account))
    }

    /// Whether any account has [`Self::former_owners`].
    pub fn has_former_owners(&self) -> Result<bool, Fault> {
        records::has_former_owners(&self.tree)
    }

    /// Whether the calls of a block gave the member an account, or took one from it.
    pub fn changed_accounts_of(&self, member: &PublicKey, height: Height) -> Result<bool, Fault> {
        records::changed_accounts_of(&self.tree, member, height)
    }

    /// The accounts whose keys begin with `byte`, and whose owner in `later` is another or is not known yet. It gives at `most` so many.
    pub fn moved_accounts(&self, later: &Self, byte: u8, most: usize) -> Result<Vec<FormerOwner>, Fault> {
        let (mut before, mut after, mut moved) = (self.owners()?, later.owners()?, Vec::new());
        for stored in self.tree.items(Range::Headers, &[byte]) {
            let (key, value) = stored?;
            if key[0] != byte || moved.len() == most {
                break;
            }
            let header = Item::parse(Range::Headers, &key, &value)?;
            let (account, _) = header.account()?;
            let owner = before.of_header(account, &header)?;
            // A parked account keeps its owner until the upgrade that repairs it.
            if ![Ok(owner), Err(Obstacle::Parked)].contains(&after.once_converted(account)?) {
                moved.push(FormerOwner { account: account.to_owned(), owner });
            }
        }
        Ok(moved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_key_shows_wherever_it_lies_and_another_amount_does_not() {
        let header = |amount: &[u8], key: u8| [amount, &[key; 32], amount].concat();
        assert!(!may_name_another_key(&header(&[1; 8], 7), &header(&[2; 8], 7)));
        assert!(!may_name_another_key(&[&[1][..], &[7; 32]].concat(), &[&[2, 3][..], &[7; 32]].concat()));
        for amount in [&[1; 8][..], &[2; 8], &[2; 9]] {
            assert!(may_name_another_key(&header(&[1; 8], 7), &header(amount, 8)));
        }
    }
}
