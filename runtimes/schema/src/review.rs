//! All that can be checked of a module, or of an upgrade, without a ledger.

use crate::coverage::lacking;
use crate::example::{Shown, TRAPPED, accounts, paired};
use crate::expectations::Step;
use crate::probes::{endless, probes, truncating, untested_limits, with_least_numbers};
use crate::replay::Replay;
use crate::vary::{Variation, variations};
use crate::verdict::is_imbalance;
use crate::{Description, Module, Problem, Records, Upgrade, accepts, is_within};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_abi::Block;

/// A runtime's description and code.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// What it says about itself.
    pub description: &'a Description,
    /// What it does.
    pub module: &'a dyn Module,
}

impl Subject<'_> {
    /// The variations of a ledger that keep the invariants.
    pub(crate) fn sound_variations(self, records: &Records) -> impl Iterator<Item = Variation> {
        let varied = variations(&self.description.schema, records).into_iter();
        varied.filter(move |it| self.keeps_invariants(&it.records).is_ok())
    }

    pub(crate) fn keeps_invariants(&self, records: &Records) -> Result<(), String> {
        let mut first = None;
        for (account, items) in accounts(records) {
            items.iter().try_for_each(|item| self.description.decode(account, *item).map(drop))?;
            self.description
                .check_invariants(account, &items, &mut |problem| _ = first.get_or_insert(problem));
        }
        first.map_or(Ok(()), |problem| Err(problem.reason))
    }
}

/// What a review found. Each list has the first problem of each kind.
#[derive(Debug, Default, Serialize)]
pub struct Review {
    /// A line for each difference from the old module.
    pub differences: Vec<String>,
    /// The number of the new module's examples.
    pub examples: usize,
    /// Those of them that fail, or that trap with other numbers.
    pub failed: Vec<Problem>,
    /// What changes without being declared.
    pub undeclared: Vec<Problem>,
    /// What is added without an example, a strong enough invariant or, for a job, an end.
    pub unstated: Vec<Problem>,
}

impl Review {
    /// Runs a module's examples, tests its invariants, and compares it with the module that it replaces.
    pub fn of(old: Option<Subject>, new: Subject) -> Self {
        let examples = &new.description.expectations.examples;
        let (mut review, mut shown) =
            (Self { examples: examples.len(), ..Self::default() }, Shown::default());
        for (name, example) in examples {
            review.failed.extend(
                example.run(new, &mut shown).err().map(|why| Problem::new(format!("example.{name}"), why)),
            );
        }
        review.try_probes(new, &shown);
        review.failed.extend(truncating(new, &shown));
        let upgrade = old.map(|old| Upgrade::between(old.description, new.description));
        // An example that has failed shows less than it would.
        if review.failed.is_empty() {
            review.unstated.extend(endless(new, &shown));
            review.test_invariants(new, &shown, upgrade.as_ref().map_or(&[], |it| &it.by_invariant));
            review.unstated.extend(upgrade.iter().flat_map(|upgrade| lacking(upgrade, new, &shown)));
            review.unstated.extend(old.iter().flat_map(|old| untested_limits(old.description, new, &shown)));
        }
        if let Some((old, upgrade)) = old.zip(upgrade) {
            review.undeclared.clone_from(&upgrade.undeclared);
            review.unstated.extend_from_slice(&upgrade.unstated);
            Replay { old, new, upgrade: &upgrade, found: &mut review.undeclared, given: BTreeSet::new() }
                .run();
            review.undeclared.retain(|problem| !accepts(upgrade.accepted(), &problem.kind));
            review.differences = upgrade.lines;
        }
        let mut kinds = BTreeSet::new();
        for list in [&mut review.failed, &mut review.unstated, &mut review.undeclared] {
            list.retain(|problem| kinds.insert(problem.kind.clone()));
        }
        review
    }

    /// Every problem.
    pub fn problems(&self) -> impl Iterator<Item = &Problem> {
        self.undeclared.iter().chain(&self.failed).chain(&self.unstated)
    }

    /// Makes requests near those of the examples, and asks the examples' queries of what a call with a small number leaves.
    fn try_probes(&mut self, new: Subject, shown: &Shown) {
        let distinct = BTreeMap::from_iter(
            shown.steps.iter().map(|(_, block, step)| (step.in_words(), (*block, *step))),
        );
        let (calls, queries): (Vec<_>, Vec<_>) = distinct
            .into_values()
            .filter(|(_, step)| step.error.is_none())
            .partition(|(_, step)| step.call.is_some());
        let lowering = Vec::from_iter(
            calls
                .iter()
                .flat_map(|(block, call)| with_least_numbers(call).into_iter().map(|it| (*block, it))),
        );
        let mut asked = BTreeSet::new();
        for state in &shown.states {
            for (block, probe) in probes(new.description, shown, state) {
                self.try_probe(new, state, block, &probe, "");
            }
            for (block, call) in &lowering {
                let after = self.try_probe(new, state, *block, call, "");
                let changed = paired([state, &after]).into_iter().filter(|(_, [was, is])| was != is);
                let news = changed.filter(|(id, [_, is])| {
                    asked.insert((id.to_string(), Vec::from_iter(is.iter().map(|it| it.body.to_vec()))))
                });
                let names = Vec::from_iter(news.map(|(id, _)| format!("{id:?}")));
                for (_, query) in
                    queries.iter().filter(|(_, it)| names.iter().any(|id| it.request().contains(id)))
                {
                    self.try_probe(new, &after, *block, query, &format!(" after {}", call.request()));
                }
            }
        }
    }

    /// Gives the ledger after a request. That may fail, but must not trap, change a total or break an invariant.
    fn try_probe(
        &mut self,
        new: Subject,
        state: &Records,
        block: Block,
        probe: &Step,
        when: &str,
    ) -> Records {
        let mut after = state.clone();
        let (flaw, what) = match probe.make(new.module, &mut after, block) {
            Err(trap) if trap.starts_with(TRAPPED) => {
                ("traps", format!("needs an error of its own, but {trap}"))
            }
            Err(why) if is_imbalance(&why) => ("unbalanced", format!("is failed by the host: {why}")),
            _ if after == *state => return after,
            _ => match new.keeps_invariants(&after) {
                Ok(()) => return after,
                Err(why) => ("breaks-invariant", format!("succeeds, and then {why}")),
            },
        };
        let reason = format!("in an example's ledger{when}, {} {what}", probe.in_words());
        self.failed.push(Problem::new(format!("{}-{flaw}", probe.kind()), reason));
        after
    }

    /// Corrupts each field that has an invariant. That must notice some wrong value, and every one if nothing
    /// else says what the conversion makes of the field.
    fn test_invariants(&mut self, new: Subject, shown: &Shown, by_invariant: &[String]) {
        let description = new.description;
        let corrupted =
            Vec::from_iter(shown.states.iter().flat_map(|state| variations(&description.schema, state)));
        for invariant in &description.invariants {
            let (field, text) = (&invariant.field, &invariant.condition.text);
            let is_noticed = |it: &&Variation| {
                let mut is_noticed = false;
                let items = &accounts(&it.records)[it.account.as_str()];
                description.check(invariant, &it.account, items.into(), &mut |_| is_noticed = true);
                is_noticed
            };
            let (noticed, missed): (Vec<_>, Vec<_>) =
                corrupted.iter().filter(|it| is_within(&it.path, field)).partition(is_noticed);
            let undetermined =
                missed.iter().find(|it| by_invariant.iter().any(|outer| is_within(&it.path, outer)));
            let reason = match (noticed.len(), missed.len(), undetermined) {
                (0, 0, _) => format!("no example stores `{field}`, so its invariant is never tried"),
                (0, ..) => format!("`{text}` still holds when `{field}` is corrupted"),
                (.., Some(Variation { path, .. })) => format!(
                    "`{text}` holds for more than one value of `{path}`, so that needs a value in `[conversion.values]`"
                ),
                _ => continue,
            };
            self.unstated.push(Problem::new(format!("invariant.{field}-weak"), reason));
        }
    }
}
