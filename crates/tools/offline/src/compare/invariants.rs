//! Checks an author's invariants on real accounts.

use super::{Comparison, finding};
use crate::{
    Error,
    ledger::{
        large::{Large, is_large},
        parallel::in_order,
        parts::{Part, Rider},
        reader::{Logic, Opened},
        scan::{Key, Unit, account, account_at},
    },
    migrate::{reference::Reference, totals::Sums},
};
use stepwise_engine::item::account_key;
use stepwise_inspect::{Description, Items};
use stepwise_state::Tree;
use stepwise_types::Hash;

/// The accounts that one thread looks up together.
const ACCOUNTS_TOGETHER: usize = 64;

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
    pub fn every_invariant<T: Send>(
        &mut self,
        of: Invariants,
        host: impl FnOnce(Option<&Rider>) -> Result<T, Error> + Send,
    ) -> Result<T, Error> {
        if !of.description.is_some_and(Description::needs_entries) {
            return host(None);
        }
        let small = |found: &mut Self, part: Part| found.invariants_in(of, &part.accounts()?);
        let inputs =
            (of.logic.current.hash(), serde_json::to_string(&of.description).unwrap_or_default(), of.when);
        self.every_account(
            of.tree,
            ("checking invariants", inputs),
            None,
            small,
            |found, account| found.invariants_of_large(of, account),
            |rider| host(Some(rider)),
        )
    }

    /// Recounts the `reference`, which should equal the ledger, and checks every account of that. If all `were_kept` when it
    /// was built, only those that calls have changed need be read.
    pub fn every_invariant_and_recount(
        &mut self,
        of: Invariants,
        reference: &Reference,
        were_kept: bool,
    ) -> Result<(Hash, Sums), Error> {
        let changes = if were_kept { reference.recount_changes(of.logic, of.description)? } else { None };
        let Some(changes) = changes.filter(|it| it.root == of.tree.ledger_root()) else {
            return self.every_invariant(of, |rider| reference.recount_all(of.logic, rider));
        };
        let (blank, mut large) = (self.fresh(), Vec::new());
        let work = |keys: &[Key]| {
            let (mut found, mut small, mut large) = (blank.fresh(), Vec::new(), Vec::new());
            for key in keys {
                match is_large(of.tree, key)? {
                    true => large.push(*key),
                    false => small.extend(account_at(of.tree, key)?),
                }
            }
            found.invariants_in(of, &small).map(|()| (found, large))
        };
        in_order(changes.doubtful.chunks(ACCOUNTS_TOGETHER), work, |(found, keys)| {
            self.merge(found);
            large.extend(keys);
            Ok(())
        })?;
        large.iter().try_for_each(|key| self.invariants_of_large(of, &Large::open(of.tree, key)?))?;
        Ok((changes.root, changes.money))
    }

    /// Checks some accounts of any size. No thread of rayon's may call it.
    pub fn invariants_of_any<'n>(
        &mut self,
        of: Invariants,
        names: impl IntoIterator<Item = &'n str>,
    ) -> Result<(), Error> {
        names.into_iter().try_for_each(|name| match account_key(name).0 {
            key if is_large(of.tree, &key)? => self.invariants_of_large(of, &Large::open(of.tree, &key)?),
            _ => self.invariants_of(of, [name]),
        })
    }

    fn invariants_of_large(&mut self, of: Invariants, stored: &Large) -> Result<(), Error> {
        let meant = stored.meant_by(of.logic)?;
        let cursor = meant.converted.as_ref().unwrap_or(stored).cursor(Default::default());
        self.check_invariants(
            of.description.filter(|_| !meant.is_parked),
            &stored.name,
            cursor.items()?,
            of.when,
        );
        cursor.check()
    }

    /// Checks some accounts, each of them in memory.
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
        self.check_invariants(
            description.filter(|_| !whole.is_parked),
            whole.account,
            Items::Listed(&whole.items()?),
            when,
        );
        Ok(())
    }

    pub(super) fn check_invariants(
        &mut self,
        description: Option<&Description>,
        account: &str,
        items: Items,
        when: &str,
    ) {
        if let Some(description) = description {
            description.check_invariants(account, items, &mut |problem| {
                if !self.count_in(account, &problem.kind) {
                    self.invariants.push(finding(account, problem, when));
                }
            });
        }
    }
}
