//! Checks an author's invariants on real accounts.

use super::{Comparison, finding};
use crate::{
    Error,
    ledger::{
        reader::{Logic, Opened},
        scan::{Unit, account, items_in, ledger_items, scan_units},
    },
    meter::Meter,
};
use stepwise_inspect::Description;
use stepwise_state::Tree;

/// A ledger, with the code that reads it and the invariants that it must keep.
#[derive(Clone, Copy)]
pub struct Invariants<'a> {
    pub tree: &'a Tree,
    pub logic: &'a Logic,
    pub description: Option<&'a Description>,
    /// Ends the name of each finding's record, as in ` after the traffic`.
    pub when: &'a str,
}

impl Comparison<'_> {
    /// Checks every account.
    pub fn every_invariant(&mut self, of: Invariants) -> Result<(), Error> {
        if !of.description.is_some_and(Description::needs_entries) {
            return Ok(());
        }
        let (accepted, meter) =
            (self.accepted, Meter::new("checking invariants", ledger_items(of.tree), "items"));
        let work = |accounts: Vec<Unit>| {
            let mut found = Self::accepting(accepted);
            meter.add(items_in(&accounts));
            found.invariants_in(of, &accounts).map(|()| found)
        };
        scan_units(of.tree, true, work, |found| {
            self.merge(found);
            Ok(())
        })
    }

    /// Checks some accounts.
    pub fn invariants_of<'n>(
        &mut self,
        of: Invariants,
        names: impl IntoIterator<Item = &'n str>,
    ) -> Result<(), Error> {
        let accounts = names.into_iter().filter_map(|name| account(of.tree, name).transpose());
        self.invariants_in(of, &accounts.collect::<Result<Vec<_>, _>>()?)
    }

    fn invariants_in(&mut self, of: Invariants, accounts: &[Unit]) -> Result<(), Error> {
        let mut reader = of.logic.reader(of.tree)?;
        accounts
            .iter()
            .try_for_each(|unit| self.keeps_invariants(of.description, &reader.open(unit)?, of.when))
    }

    pub(super) fn keeps_invariants(
        &mut self,
        description: Option<&Description>,
        whole: &Opened,
        when: &str,
    ) -> Result<(), Error> {
        if let Some(description) = description.filter(|_| !whole.is_parked) {
            description.check_invariants(whole.account, &whole.items()?, &mut |problem| {
                if !self.count(problem.kind.clone(), 1) {
                    self.invariants.push(finding(whole.account, problem, when));
                }
            });
        }
        Ok(())
    }
}
