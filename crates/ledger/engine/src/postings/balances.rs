//! What each account holds, under any module.

use crate::{Fault, State, item::Item};
use std::collections::BTreeMap;
use stepwise_state::Range;
use stepwise_vm::decode_holdings;

/// What all of an account's records hold, by asset and bucket. No amount is zero.
pub type Totals = BTreeMap<(String, String), u128>;

impl State {
    /// Shows `visit` every account, in the order of their keys. An account has no totals if its module cannot tell
    /// them, or if it is parked in an upgrade that may take money from it.
    pub fn balances<E: From<Fault>>(
        &self,
        mut visit: impl FnMut(&str, Option<Totals>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut read = self.reader()?;
        let mut entries = self.tree.items(Range::Entries, &[]).peekable();
        let mut totals_of = |header: &Item<'_>| {
            let (mut totals, live) = (Totals::new(), header.entry_start(0)?);
            let mut is_known = read(header, &mut totals)?;
            // A fold that is under way has written entries of the next generation too.
            while let Some(entry) =
                entries.next_if(|it| it.as_ref().map_or(true, |it| it.0.starts_with(header.account_key)))
            {
                let (key, value) = entry?;
                is_known &= !key.starts_with(&live)
                    || read(&Item::parse(Range::Entries, &key, &value)?, &mut totals)?;
            }
            Ok::<_, Fault>(is_known.then_some(totals))
        };
        for header in self.tree.items(Range::Headers, &[]) {
            let (key, value) = header.map_err(Fault::from)?;
            let header = Item::parse(Range::Headers, &key, &value)?;
            visit(header.account()?.0, totals_of(&header)?)?;
        }
        Ok(())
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
