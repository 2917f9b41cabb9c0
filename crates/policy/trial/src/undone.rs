//! The trial of a return.
//!
//! The host has checked that a conversion makes each record again from what it returns as. So that pair must differ
//! only as the upgrade's author has declared, or the conversion and its inverse share a mistake.

use crate::candidate::{Stored, Worker, declared, item, records};
use std::slice;
use stepwise_engine::{Fault, State};
use stepwise_inspect::{Problem, Upgrade, accepts};
use stepwise_types::{Layout, governance::Mode};

/// The upgrade that a pending return undoes.
pub struct Undone {
    layout: Layout,
    /// The declarations of each module that converted. Absent if one has no schema.
    upgrades: Option<Vec<Upgrade>>,
}

impl Undone {
    pub fn of(state: &State) -> Result<Option<Self>, Fault> {
        let system = state.system();
        let is_return = system.pending.as_ref().is_some_and(|it| it.upgrade.mode == Mode::Return);
        let Some(way) = system.provisional().filter(|_| is_return) else { return Ok(None) };
        let upgrades = way.inverses.iter().map(|new| declared(state, &way.old_code, new));
        Ok(Some(Self { layout: system.layout, upgrades: upgrades.collect::<Result<_, _>>()? }))
    }

    pub fn compares(&self) -> bool {
        self.upgrades.is_some()
    }

    /// Takes those of an account's `items` back that have the new layout, and gives what no module has declared.
    pub fn try_items(&self, worker: &mut Worker, id: &str, items: &[Stored]) -> Result<Vec<Problem>, Fault> {
        let mut problems = Vec::new();
        for stored in items {
            if item(stored)?.layout != self.layout {
                worker.pass_over(1);
                continue;
            }
            match worker.convert(slice::from_ref(stored))? {
                Err(failure) => problems.push(failure),
                Ok(returned) => {
                    let (old, new) = (records(&returned)?, records(slice::from_ref(stored))?);
                    let undeclared = self.upgrades.iter().flatten().map(|upgrade| {
                        let mut found = Vec::new();
                        upgrade.compare(id, &old, &new, &mut |problem| found.push(problem));
                        found.retain(|problem| !accepts(upgrade.accepted(), &problem.kind));
                        found
                    });
                    problems.extend(undeclared.min_by_key(Vec::len).unwrap_or_default());
                }
            }
        }
        Ok(problems)
    }
}
