//! What each account holds, under any module.

use crate::{
    Converter, Fault, State,
    item::Item,
    migration::fold::{Accounts, Packed, no_longer_folds},
};
use std::{collections::BTreeMap, mem::take};
use stepwise_state::Range;
use stepwise_types::PublicKey;
use stepwise_vm::decode_holdings;

/// What all of an account's records hold, by asset and bucket. No amount is zero.
pub type Totals = BTreeMap<(String, String), u128>;

impl State {
    /// Shows `visit` every account, in the order of their keys. An account has no totals if its module cannot tell
    /// them, or if it is parked in an upgrade that may take money from it.
    pub fn balances<E: From<Fault>>(
        &self,
        visit: impl FnMut(&str, Option<Totals>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.balances_between((&[], None), None, visit)
    }

    /// The same for the accounts between two starts of an account's key, and only those of `owner` if it is given.
    /// An account that a return would give to that member, or take from it, has no totals either.
    pub fn balances_between<E: From<Fault>>(
        &self,
        (from, until): (&[u8], Option<&[u8]>),
        owner: Option<PublicKey>,
        mut visit: impl FnMut(&str, Option<Totals>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut read, mut owners) = (self.reader()?, self.owners()?);
        let entries_from = |key: &[u8]| self.tree.items(Range::Entries, key).peekable();
        let (mut entries, mut has_skipped) = (entries_from(from), false);
        let mut converter = None;
        let mut totals_of = |header: &Item<'_>, has_skipped| {
            if has_skipped {
                entries = entries_from(header.account_key);
            }
            let (mut totals, live) = (Totals::new(), header.entry_start(0)?);
            let folded = self.fold_if_amended(header, &mut converter)?;
            let mut is_known = match &folded {
                Some(folded) => folded.items(header.account_key).try_fold(true, |is_known, item| {
                    Ok::<_, Fault>(read(&item?, &mut totals)? && is_known)
                })?,
                None => read(header, &mut totals)?,
            };
            // A fold that is under way has written entries of the next generation too.
            while let Some(entry) =
                entries.next_if(|it| it.as_ref().map_or(true, |it| it.0.starts_with(header.account_key)))
            {
                let (key, value) = entry?;
                is_known &= !key.starts_with(&live)
                    || folded.is_some()
                    || read(&Item::parse(Range::Entries, &key, &value)?, &mut totals)?;
            }
            Ok::<_, Fault>(is_known.then_some(totals))
        };
        for header in self.tree.items(Range::Headers, from) {
            let (key, value) = header.map_err(Fault::from)?;
            if until.is_some_and(|until| *key >= *until) {
                break;
            }
            let header = Item::parse(Range::Headers, &key, &value)?;
            let (account, _) = header.account()?;
            if owner.is_some()
                && self.system.provisional().is_some()
                && let [now, returned] = owners.now_and_after_return(account)?
                && (now == owner) != (returned == owner)
            {
                visit(account, None)?;
                has_skipped = true;
            } else if owner.is_none() || owners.of_header(account, &header)? == owner {
                visit(account, totals_of(&header, take(&mut has_skipped))?)?;
            } else {
                has_skipped = true;
            }
        }
        Ok(())
    }

    /// An amended account in the new layout. Its fold may move money between the header and the entries.
    fn fold_if_amended(
        &self,
        header: &Item<'_>,
        converter: &mut Option<Converter>,
    ) -> Result<Option<Packed>, Fault> {
        let Some(migration) = self.system.open_migration().filter(|_| header.amendment().is_some()) else {
            return Ok(None);
        };
        let converter = match converter {
            Some(converter) => converter,
            None => converter.insert(self.conversion_of(migration)?.converter()?),
        };
        let whole = Accounts::new(&self.tree, self.params().step_weight).convert(converter, header)?;
        whole.result.map(Some).map_err(|_| no_longer_folds())
    }

    /// Adds an item's holdings to its account's, and says whether it could.
    fn reader(&self) -> Result<impl FnMut(&Item<'_>, &mut Totals) -> Result<bool, Fault>, Fault> {
        let (layout, mut new) = (self.system.layout, self.runtime()?.instance()?);
        let old_code = self.system.open_migration().map_or(self.system.code_hash, |it| it.old_code);
        let (mut old, mut giver, mut held) =
            (self.compiled(&old_code)?.instance()?, self.giver()?, Vec::new());
        Ok(move |item: &Item<'_>, totals: &mut Totals| {
            held.clear();
            if let Some(giver) = giver.as_mut().filter(|_| item.layout != layout && item.entry.is_none()) {
                let Some([_, after]) = giver.held_around(item)? else { return Ok(false) };
                held.extend(after);
            } else {
                let module = if item.layout == layout { &mut new } else { &mut old };
                if module
                    .holdings(item.layout, item.entry, item.is_settings(), item.body, &mut held)?
                    .result
                    .is_err()
                {
                    return Ok(false);
                }
            }
            Ok(decode_holdings(&held).into_iter().all(|holding| {
                let total = totals.entry((holding.asset, holding.bucket)).or_default();
                total.checked_add(holding.amount).map(|sum| *total = sum).is_some()
            }))
        })
    }
}
