//! Takes a check to every account, on all cores.

use super::Comparison;
use crate::{
    Error,
    ledger::{
        large::{Large, large_accounts},
        parallel::beside,
        scan::{Unit, items_in, ledger_items, scan_accounts_after},
    },
    meter::Meter,
    resume::Bookmark,
};
use stepwise_state::Tree;

impl Comparison<'_> {
    /// Much of a large account's check can use only one core, so those run beside the others. Their findings come last.
    /// The `terms` are all else that the findings depend on.
    pub(super) fn every_account(
        &mut self,
        tree: &Tree,
        (stage, terms): (&str, impl borsh::BorshSerialize),
        small: impl Fn(&mut Self, &[Unit]) -> Result<(), Error> + Sync,
        large: impl Fn(&mut Self, &Large) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (meter, keys, blank) =
            (Meter::new(stage, ledger_items(tree), "items"), large_accounts(tree)?, self.fresh());
        let [
            (mut small_mark, (parts, mut items), mut of_small),
            (mut large_mark, (done, mut large_items), mut of_large),
        ] = ["small", "large"].map(|kind| {
            let mark = Bookmark::new(&(kind, stage, &terms, tree.ledger_root(), self.accepted));
            let (progress, earlier) = mark.read::<((usize, u64), Comparison)>(stage).unwrap_or_default();
            meter.resume(progress.1);
            (mark, progress, Self { accepted: self.accepted, direction: self.direction, ..earlier })
        });
        let work = |accounts: Vec<Unit>| {
            let mut found = blank.fresh();
            small(&mut found, &accounts).map(|()| (found, items_in(&accounts)))
        };
        let mut collected = parts;
        let collect = |_: Option<&_>, (found, count)| {
            of_small.merge(found);
            (collected, items) = (collected + 1, items + count);
            small_mark.keep(&((collected, items), &of_small));
            meter.add(count);
            Ok(())
        };
        let check = |(index, key)| {
            let account = Large::open(tree, key)?;
            large(&mut of_large, &account)?;
            large_items += 1 + account.entries as u64;
            large_mark.keep(&((index + 1usize, large_items), &of_large));
            meter.add(1 + account.entries as u64);
            Ok(())
        };
        beside(
            || scan_accounts_after(parts, tree, &keys, work, collect),
            || keys.iter().enumerate().skip(done).try_for_each(check),
        )?;
        [of_small, of_large].into_iter().for_each(|found| self.merge(found));
        Ok(())
    }
}
