//! Runs one call, and then every check that the host makes on the records that it wrote.
//!
//! A check sees the call's own writes and nothing of other calls, so a guess at a call includes it.

use super::prepare::Prepared;
use crate::{
    Fault, Inverse, Reverter,
    registers::{Counter, Effects},
};
use stepwise_types::Rules;
use stepwise_vm::{Instance, Ledger, Metered, Runtime, Stop, WriteSet};

/// The code and the rules that a block's calls run under.
pub(crate) struct Logic<'a> {
    pub runtime: &'a Runtime,
    pub rules: &'static Rules,
    /// While an upgrade is provisional, what every written record must pass.
    pub inverse: Option<Inverse>,
    /// The modules that define the layout's cells, if it has registers.
    pub definers: Vec<Runtime>,
}

/// Runs calls on one thread.
pub(super) struct Executor<'a> {
    runtime: &'a Runtime,
    instance: Instance,
    checks_totals: bool,
    reverter: Option<Reverter>,
    counter: Counter,
}

impl<'a> Logic<'a> {
    pub(super) fn executor(&self) -> Result<Executor<'a>, Fault> {
        let Self { runtime, rules, inverse, definers } = self;
        let may_check = rules.checks_first_module || runtime.manifest().buckets.is_some();
        Ok(Executor {
            runtime,
            instance: runtime.instance()?,
            // Postings need the holdings even of a module whose totals cannot be checked.
            checks_totals: rules.commits_postings
                || rules.checks_totals && may_check && runtime.buckets().is_some(),
            reverter: inverse.as_ref().map(Inverse::reverter).transpose()?,
            counter: Counter::new(definers)?,
        })
    }
}

impl Executor<'_> {
    /// The call's writes, if it succeeds and they pass every check. The gas includes the checks.
    /// It then also gives its `effects` on the registers.
    pub fn execute(
        &mut self,
        call: &Prepared<'_>,
        ledger: &mut dyn Ledger,
        effects: &mut Effects,
    ) -> Result<Metered<&WriteSet>, Stop> {
        let mut ran = self.instance.execute_in_place(call.signer, call.call, ledger, self.checks_totals)?;
        if let (Some(reverter), &Ok(writes)) = (&mut self.reverter, &ran.result) {
            let Metered { gas, result } = reverter.check_writes(self.runtime, writes)?;
            ran = Metered { gas: ran.gas + gas, result: result.map(|()| writes) };
        }
        if let Ok(writes) = ran.result {
            let Metered { gas, result } = self.counter.effects(writes, ledger, effects)?;
            ran = Metered { gas: ran.gas + gas, result: result.map(|()| writes) };
        }
        Ok(ran)
    }
}
