//! Lists the accounts that calls give to another member.

use crate::{
    Fault, State, System,
    calls::for_each_call,
    item::account_key,
    migration::handovers::Handover,
    migration::owner_check::{Owner, owner_in_row},
    records::{self, Changes},
};
use stepwise_types::{Height, PublicKey};
use stepwise_vm::{Runtime, abi::OwnerPlace};

/// Another key differs in more bytes than this, and another amount mostly in fewer.
const AMOUNT_BYTES: usize = 16;

/// How a block finds the headers whose owners its calls change.
pub(crate) struct Watch {
    reader: Runtime,
    /// Without it, the owners are those in the reader's rows.
    place: Option<OwnerPlace>,
    /// Protocol 5 overlooks a payment that changes few bytes, and every call in a block of a correction.
    is_exact: bool,
}

/// A header whose owner a block's calls may have changed.
pub(crate) struct Rewritten {
    pub account: String,
    /// Its body before the first such call, and after the block.
    pub bodies: [Vec<u8>; 2],
    /// Whether all such calls were a correction's.
    pub is_corrected: bool,
}

/// Whether a header has changed by more than its amounts would.
fn may_name_another_key(old: &[u8], new: &[u8]) -> bool {
    let is_same = |(old, new): &(&u8, &u8)| old == new;
    let kept = if old.len() == new.len() {
        // A checked sum would compare the bytes one at a time.
        old.iter().zip(new).fold(0u32, |kept, pair| kept.wrapping_add(is_same(&pair).into())) as usize
    } else {
        old.iter().zip(new).take_while(is_same).count()
            + old.iter().rev().zip(new.iter().rev()).take_while(is_same).count()
    };
    old.len().max(new.len()) > kept + AMOUNT_BYTES
}

impl Watch {
    /// That of the block after `parent`, which runs under `system`.
    pub fn new(parent: &State, system: &System) -> Result<Option<Self>, Fault> {
        let (reader, rules) = (parent.compiled(&system.owner_reader())?, system.rules());
        let place = reader.owner_place().filter(|_| rules.checks_owners);
        Ok(rules.lists_changes_of_owner.then_some(Self { reader, place, is_exact: rules.checks_owners }))
    }

    /// Whether a call that replaces an `old` header may have changed its owner.
    #[inline]
    pub fn may_move(&self, old: &[u8], new: &[u8], moves_money: bool) -> bool {
        match self.place {
            Some(place) => place.key_in(old) != place.key_in(new),
            None => self.is_exact || !moves_money || may_name_another_key(old, new),
        }
    }

    /// Lists those of the headers that have another owner after the block, which leads from `parent` to `system`.
    pub fn record(
        &self,
        changes: &mut Changes,
        parent: &State,
        system: &System,
        headers: &[Rewritten],
    ) -> Result<(), Fault> {
        let owners = for_each_call(&self.reader, &Vec::from_iter(headers), |module, header| {
            let mut owner = |body: &[u8]| match self.place {
                Some(place) => Ok(place.key_in(body).map(|key| PublicKey(*key))),
                None => owner_in_row(module, &header.account, body).map(|(_, owner)| owner),
            };
            Ok([owner(&header.bodies[0])?, owner(&header.bodies[1])?])
        })?;
        for (Rewritten { account, is_corrected, .. }, owners) in
            headers.iter().zip(owners).filter(|(_, [was, is])| was != is)
        {
            let is_by_call =
                if self.is_exact { !is_corrected } else { system.correction == parent.system().correction };
            if is_by_call {
                changes.change_of_owner(&account_key(account), parent.height() + 1, owners);
            } else if let Some(height) = first_move_by_correction(parent, system, account)? {
                changes.handover(&Handover { account: account.clone(), height, owners });
            }
        }
        Ok(())
    }
}

/// A correction sets an owner as of its upgrade's block, and mostly takes a change back. This gives that block if the
/// upgrade is known to have made none, so that the blocks before it stay with their owner.
fn first_move_by_correction(parent: &State, system: &System, account: &str) -> Result<Option<Height>, Fault> {
    let height = system.correction.as_ref().map(|it| it.terms.enactment_height);
    let changes = [parent.handovers_of(account)?, parent.former_owners(account)?].concat();
    Ok(height.filter(|height| {
        system.ownership.checked.first() == Some(height) && changes.iter().all(|(since, _)| since < height)
    }))
}

impl State {
    /// The blocks whose calls gave an account to another member, in order, each with its owner before.
    pub fn former_owners(&self, account: &str) -> Result<Vec<(Height, Owner)>, Fault> {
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn from_protocol_6_a_payment_is_examined_however_little_it_changes() {
        let reader =
            Runtime::compile(include_bytes!("../../../../../runtimes/released/0.7.0/marrow-v2.wasm"))
                .unwrap();
        let examines =
            |is_exact| Watch { reader: reader.clone(), place: None, is_exact }.may_move(&[0], &[1], true);
        assert_eq!([false, true].map(examines), [false, true]);
    }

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
