//! Puts a rehearsal's calls to both the old and the new module.

use crate::{
    Error,
    compare::{self, Comparison, Rules, Sides, name_of, script::Played},
    traffic::script::{Action, Step},
};
use std::collections::BTreeSet;
use stepwise_engine::State;
use stepwise_state::{Store, Tree};
use stepwise_types::Transaction;

/// The two ledgers on which calls are compared.
pub struct Compared<'a> {
    /// The snapshot. The next block of the second enacts the new module.
    pub sides: Sides,
    /// That one after this block, and its store.
    pub enacted: &'a State,
    pub store: &'a Store,
    /// The accounts as the one-shot conversion has them, unless an item failed.
    pub finished: Option<&'a Tree>,
}

impl Compared<'_> {
    /// Compares the script, the scheduled calls and the `sample`, each from the snapshot on. Gives the number of sampled calls
    /// that both ran, what the script did, and the number of scheduled calls that could not be compared.
    pub fn run(
        self,
        comparison: &mut Comparison,
        rules: Rules,
        sample: Vec<Transaction>,
        script: &[Step],
    ) -> Result<(u64, Played, u64), Error> {
        let Self { mut sides, enacted, store, finished } = self;
        // A call can read a new register only once the migration has finished.
        let builds = rules.logic.registers().iter().any(|it| enacted.system().is_building(it.number));
        let finished = finished.filter(|_| builds).map(|accounts| enacted.as_if_finished(accounts));
        if let Some(finished) = &finished {
            sides.states = [sides.after_a_block()?.states[0].clone(), finished.clone()];
        }
        let due = comparison.scheduled_calls(&sides.after_a_block()?.states)?;
        if rules.logic.folds() && finished.is_none() {
            let calls = sample.iter().map(|it| &it.call).chain(due.iter().flatten().map(|it| &it.1));
            let named = accounts_named(enacted, calls, script)?;
            sides.states[1] =
                compare::with_large_accounts_converted(&sides.states[1], enacted, &named, store)?;
        }
        let start = sides.after_a_block()?;
        let uncompared = due.iter().map(|calls| comparison.same_scheduled(rules, &start.states, calls));
        let uncompared = uncompared.sum::<Result<u64, _>>()?;
        comparison.left_out.extend(untried_kinds(rules, &sample, script));
        let played = comparison.same_script(rules, start, script)?;
        let compared = comparison.same_calls(rules, &mut sides, sample)?;
        comparison.judge_gains(rules.terms);
        Ok((compared, played, uncompared))
    }
}

/// Names the old module's calls of which the rehearsal has none.
fn untried_kinds(rules: Rules, sample: &[Transaction], script: &[Step]) -> Option<String> {
    let scripted = script.iter().filter_map(|step| match &step.action {
        Action::Call(_, call) | Action::OperatorsCall(call) => Some(call),
        Action::Read(_) | Action::Settle => None,
    });
    let tried = BTreeSet::from_iter(sample.iter().map(|it| &it.call).chain(scripted).map(|it| name_of(it)));
    let untried = Vec::from_iter(rules.terms.calls.difference(&tried).map(String::as_str));
    (!untried.is_empty()).then(|| {
        format!("the calls `{}` on your records. Add them with --script or --recorded", untried.join("`, `"))
    })
}

fn accounts_named<'a>(
    state: &State,
    calls: impl Iterator<Item = &'a String>,
    script: &'a [Step],
) -> Result<BTreeSet<String>, Error> {
    let (mut calls, mut named) = (Vec::from_iter(calls.map(String::as_str)), BTreeSet::new());
    for step in script {
        match &step.action {
            Action::Call(_, call) | Action::OperatorsCall(call) => calls.push(call),
            Action::Read(query) => _ = named.insert(compare::account_in(query)),
            Action::Settle => {}
        }
    }
    named.extend(state.accounts_named(&calls)?.into_iter().flatten());
    Ok(named)
}
