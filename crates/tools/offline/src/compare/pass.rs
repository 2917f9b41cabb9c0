//! Takes a check to every account, on all cores.

use super::Comparison;
use crate::{
    Error,
    ledger::{
        large::{Large, large_accounts},
        leash::Leash,
        parallel::beside,
        parts::{Part, Rider, pass},
    },
    meter::Meter,
    resume::Bookmark,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};
use stepwise_state::Tree;

/// The findings in the first so many parts or large accounts, which a later run can go on from.
struct Progress<'a> {
    bookmark: Bookmark,
    done: usize,
    found: Comparison<'a>,
    /// Those that have ended before an earlier one.
    early: BTreeMap<usize, Comparison<'a>>,
}

impl<'a> Progress<'a> {
    fn add(&mut self, number: usize, found: Comparison<'a>) {
        self.early.insert(number, found);
        while let Some(next) = self.early.remove(&self.done) {
            self.found.merge(next);
            self.done += 1;
        }
        self.bookmark.keep(&(self.done, &self.found));
    }
}

impl Comparison<'_> {
    /// Much of a large account's check can use only one core, so those run beside the others. Their findings come last.
    /// The `terms` are all else that the findings depend on. `host` may take the check along on a pass of its own.
    pub(super) fn every_account<T: Send>(
        &mut self,
        tree: &Tree,
        (stage, terms): (&str, impl borsh::BorshSerialize),
        leash: Option<&Leash>,
        small: impl Fn(&mut Self, Part) -> Result<(), Error> + Sync,
        large: impl Fn(&mut Self, &Large) -> Result<(), Error>,
        host: impl FnOnce(&Rider) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        let (keys, blank) = (large_accounts(tree)?, self.fresh());
        let [of_small, mut of_large] = ["small", "large"].map(|kind| {
            let bookmark = Bookmark::new(&(kind, stage, &terms, tree.ledger_root(), self.accepted));
            let (done, earlier) = bookmark.read::<(usize, Comparison)>(stage).unwrap_or_default();
            let found = Self { accepted: self.accepted, direction: self.direction, ..earlier };
            Progress { bookmark, done, found, early: BTreeMap::new() }
        });
        let (passed, of_small) = ([of_small.done, of_large.done], Mutex::new(of_small));
        let check = |part: Part| {
            let (number, mut found) = (part.number, blank.fresh());
            if number >= passed[0] {
                small(&mut found, part)?;
                of_small.lock().add(number, found);
            }
            Ok(())
        };
        let rider = Rider { stage, tree, check: &check, leash, is_taken: false.into() };
        let ride = || {
            let hosted = host(&rider).inspect_err(|_| leash.into_iter().for_each(Leash::slip))?;
            if !rider.is_taken.load(Relaxed) {
                pass((tree, &keys), (stage, Some(&rider)), |_| Ok(()), |_, ()| Ok(()))?;
            }
            Ok(hosted)
        };
        let check_large = || {
            leash.map_or(Ok(()), Leash::wait_for_quiet)?;
            let left = (keys.len() - passed[1]) as u64;
            let meter = Meter::behind(&format!("{stage} in large accounts"), left, "accounts");
            for (number, key) in keys.iter().enumerate().skip(passed[1]) {
                let mut found = blank.fresh();
                large(&mut found, &Large::open(tree, key)?)?;
                of_large.add(number, found);
                meter.add(1);
            }
            Ok(())
        };
        let (hosted, ()) = beside(ride, check_large)?;
        [of_small.into_inner(), of_large].into_iter().for_each(|it| self.merge(it.found));
        Ok(hosted)
    }
}
