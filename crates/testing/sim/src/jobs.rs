//! The part of the books that layout 5 adds: charges, new numbers and merges.

use crate::{Books, Call, books::Account};
use std::collections::BTreeMap;
use stepwise_types::{Outcome, PublicKey};

/// The holds that one scheduled call of a merge looks at.
const HOLDS_PER_CALL: usize = 24;

/// The number that the upgrade gives the account with this id.
pub fn number_of(id: &str) -> String {
    let digits = format!("{id:\0<31}").into_bytes();
    let number =
        digits[..31].iter().fold(0, |sum, digit| (sum * 256 + u128::from(*digit)) % (2u128.pow(56) - 5));
    format!("MR{number:017}")
}

impl Books {
    /// What the upgrade does.
    pub(crate) fn give_numbers(&mut self) {
        self.0.iter_mut().for_each(|(id, account)| account.number = Some(number_of(id)));
    }

    /// The id that a name stands for, unless it has two meanings.
    pub(crate) fn id_of(&self, name: &str) -> Option<String> {
        match self.0.iter().find(|(_, account)| account.number.as_deref() == Some(name)) {
            Some((id, _)) => (!self.0.contains_key(name)).then(|| id.clone()),
            None => Some(name.to_owned()),
        }
    }

    /// An account, and then each that it has become part of.
    pub(crate) fn path(&self, id: &str) -> impl Iterator<Item = (&String, &Account)> {
        std::iter::successors(self.0.get_key_value(id), |(_, it)| {
            self.0.get_key_value(it.merged_into.as_ref()?)
        })
    }

    /// The account on the path from `id` that has this hold, or else the last.
    pub(crate) fn holder(&self, id: &str, hold: Option<u64>) -> Option<(&String, &Account)> {
        self.path(id)
            .find(|(_, it)| it.merged_into.is_none() || hold.is_some_and(|hold| it.holds.contains_key(&hold)))
    }

    /// Runs a call under layout 5, and says whether `outcome` is the right one.
    pub(crate) fn confirms_jobs(
        &mut self,
        signer: &PublicKey,
        call: &Call,
        outcome: &Outcome,
        time_ms: u64,
    ) -> bool {
        let mut uncharged = BTreeMap::new();
        let succeeds = self.run_jobs(signer, call.clone(), time_ms, &mut uncharged).is_some();
        self.0.extend(uncharged.into_iter().filter(|_| !succeeds));
        succeeds == (*outcome == Outcome::Succeeded)
    }

    /// It first charges the accounts that the call means, and keeps them as they were in `uncharged`.
    fn run_jobs(
        &mut self,
        signer: &PublicKey,
        mut call: Call,
        time_ms: u64,
        uncharged: &mut BTreeMap<String, Account>,
    ) -> Option<()> {
        let (own, hold, other) = match &mut call {
            Call::Open { account } if account.starts_with("MR") => return None,
            Call::Open { .. } => return self.run(signer, &call),
            Call::Transfer { from: account, to: other, .. } | Call::Merge { account, into: other } => {
                (account, None, Some(other))
            }
            Call::PlaceHold { account, hold, .. }
            | Call::PlaceExpiring { account, hold, .. }
            | Call::ReleaseHold { account, hold } => (account, Some(*hold), None),
        };
        // Nobody can take away the meaning of an id from its owner.
        let is_own_id = self.0.get(own).is_some_and(|it| it.owner == *signer);
        for (name, is_id) in [(own, is_own_id)].into_iter().chain(other.map(|name| (name, false))) {
            let id = if is_id { name.clone() } else { self.id_of(name)? };
            name.clone_from(self.holder(&id, hold)?.0);
            let account = self.0.get_mut(name)?;
            uncharged.entry(name.clone()).or_insert_with(|| account.clone());
            account.assess(time_ms, Some(signer));
        }
        self.run(signer, &call)?;
        uncharged.keys().try_for_each(|id| self.forward(id, time_ms))
    }

    /// Passes on the balance of an account, if it is merged.
    pub(crate) fn forward(&mut self, id: &str, time_ms: u64) -> Option<()> {
        let whole = self.holder(id, None)?.0.clone();
        if whole != id {
            let balance = std::mem::take(&mut self.0.get_mut(id)?.balance);
            let whole = self.0.get_mut(&whole)?;
            whole.assess(time_ms, None);
            whole.balance += balance;
        }
        Some(())
    }

    /// The scheduled call of a merge, if one is due. A hold whose id the next account uses too stays.
    pub(crate) fn move_holds(&mut self, id: &str, time_ms: u64) -> Option<()> {
        let mut old = self.0.get(id)?.clone();
        let new = self.0.get_mut(old.merged_into.as_ref().filter(|_| old.is_moving)?)?;
        new.assess(time_ms, None);
        let holds =
            Vec::from_iter(old.holds.range(old.moves_from..).take(HOLDS_PER_CALL).map(|(hold, _)| *hold));
        old.is_moving = holds.len() == HOLDS_PER_CALL;
        for hold in holds {
            if !new.holds.contains_key(&hold) {
                new.holds.extend(old.holds.remove_entry(&hold));
                new.expiries.extend(old.expiries.remove_entry(&hold));
                (new.is_moving, new.moves_from) =
                    (new.merged_into.is_some(), new.moves_from.min(old.moves_from));
            }
            old.moves_from = hold + 1;
        }
        self.0.insert(id.to_owned(), old);
        Some(())
    }
}
