//! Tries the new module on the old one's examples, and on variations of their ledgers.

use crate::crossings::crossings;
use crate::example::{Shown, TRAPPED, includes, paired};
use crate::expectations::Step;
use crate::probes::probes;
use crate::vary::at_thresholds;
use crate::{
    CORRECT, Problem, Records, Subject, Upgrade, changed_outcome, gained_fields, is_trap, is_within,
};
use serde_json::Value as Json;
use std::collections::BTreeSet;
use stepwise_abi::Block;

pub(crate) struct Replay<'a> {
    pub old: Subject<'a>,
    pub new: Subject<'a>,
    pub upgrade: &'a Upgrade,
    pub found: &'a mut Vec<Problem>,
    /// The paths in the old module's answers to its examples.
    pub given: BTreeSet<String>,
}

impl Replay<'_> {
    pub fn run(&mut self) {
        let (mut shown, mut spans) = (Shown::default(), Vec::new());
        for (name, example) in &self.old.description.expectations.examples {
            let start = shown.steps.len();
            // The old module's own failures are not the new one's.
            if example.steps.iter().all(|step| step.kind() != CORRECT)
                && example.run(self.old, &mut shown).is_ok()
                && let Err(why) = example.as_clients_see_it().run(self.new, &mut Shown::default())
            {
                let reason =
                    format!("in the old module's example, {why}, and {}", self.upgrade.lacks_declaration());
                self.found.push(Problem::new(format!("example.{name}"), reason));
            }
            spans.push(start..shown.steps.len());
        }
        self.given.clone_from(&shown.answers[0]);
        for state in &shown.states {
            let own = shown.steps.iter().filter(|(before, ..)| before == state);
            let own = Vec::from_iter(
                own.flat_map(|(_, block, step)| self.forms(step).into_iter().map(|it| (*block, it))),
            );
            let probes = probes(self.old.description, &shown, state);
            let mut edges = at_thresholds(&self.old.description.schema, state, &self.upgrade.thresholds);
            edges.retain(|it| self.old.keeps_invariants(&it.records).is_ok());
            self.try_ledger("an example's ledger", state, true, [&own, &probes]);
            for varied in Vec::from_iter(self.old.sound_variations(state).chain(edges)) {
                let place =
                    format!("an example's ledger with another `{}` in {:?}", varied.path, varied.account);
                // A made-up value may be one that no call can store, and a chain would only park it.
                self.try_ledger(&place, &varied.records, false, [&own, &[]]);
            }
        }
        let examples = Vec::from_iter(spans.into_iter().map(|span| &shown.steps[span]));
        for (ledger, requests) in crossings(self.old, &examples) {
            self.try_ledger(
                "a ledger that the examples' calls make together",
                &ledger,
                true,
                [&[], &requests],
            );
        }
    }

    /// Converts a ledger, and makes requests of both modules in it: examples' own, and ones near those.
    fn try_ledger(
        &mut self,
        place: &str,
        records: &Records,
        must_convert: bool,
        [own, near]: [&[(Block, Step)]; 2],
    ) {
        let mut found = Vec::new();
        match self.converted(records, &mut found) {
            Ok(converted) if found.is_empty() => {
                let differing = |(block, step): &(_, Step)| self.differs(step, *block, [records, &converted]);
                found.extend(own.iter().flat_map(differing));
                // A refusal that becomes a trap is left to the new module's own probes.
                let near = near.iter().flat_map(differing);
                found.extend(near.filter(|it| !it.kind.contains(&format!("-> {TRAPPED}"))));
            }
            Err(why) if must_convert => {
                found.push(Problem::new("conversion-fails", format!("the conversion fails: {why}")))
            }
            _ => {}
        }
        let placed = |it: Problem| Problem { reason: format!("in {place}, {}", it.reason), ..it };
        self.found.extend(found.into_iter().map(placed));
    }

    /// A step, and its copies that each leave out one optional argument.
    fn forms(&self, step: &Step) -> Vec<Step> {
        let request: Json = serde_json::from_str(step.request()).unwrap_or_default();
        let arguments = self.old.description.schema.requests().into_iter().flat_map(|(_, paths)| paths);
        let shorter = arguments.filter(|(_, sort)| sort.starts_with("optional ")).filter_map(|(path, _)| {
            let (name, argument) = path.split_once('.')?;
            let (mut request, mut step) = (request.clone(), step.clone());
            request.get_mut(name)?.as_object_mut()?.remove(argument)?;
            *step.call.as_mut().or(step.query.as_mut())? = request.to_string();
            Some(step)
        });
        [step.clone()].into_iter().chain(shorter).collect()
    }

    /// Converts a ledger, and compares the result with it.
    fn converted(&self, old: &Records, found: &mut Vec<Problem>) -> Result<Records, String> {
        let is_same_layout = self.old.description.schema.layout == self.new.description.schema.layout;
        let new = if is_same_layout { old.clone() } else { self.new.module.convert(old)? };
        for (account, [was, is]) in paired([old, &new]) {
            self.upgrade.compare(account, &was, &is, &mut |problem| found.push(problem));
            self.upgrade.check_added_fields(account, &is, &mut |problem| found.push(problem));
        }
        Ok(new)
    }

    /// Makes a request of each module. It must end alike, and write alike the fields that both store.
    fn differs(&self, step: &Step, block: Block, ledgers: [&Records; 2]) -> Vec<Problem> {
        let [mut old, mut new] = ledgers.map(Records::clone);
        let outcomes =
            [step.make(self.old.module, &mut old, block), step.make(self.new.module, &mut new, block)];
        let kind = step.kind();
        let found = match &outcomes {
            _ if !self.new.description.schema.has_request(&kind) => Vec::new(),
            [Ok(was), Ok(is)] if includes(is, was) => {
                let other = |field| {
                    (format!("{kind}.writes.{field}"), format!("leaves another `{field}` than it did"))
                };
                let gained =
                    gained_fields(&kind, was, is).into_iter().filter(|it| self.given.contains(&it.0));
                let gained = gained.map(|(path, value)| {
                    // The tools that compare a ledger name the query and its outermost field.
                    let names = Vec::from_iter(path.split(['.', '[', ']']).filter(|it| !it.is_empty()));
                    (names[1..3].join("."), format!("gave no `{}` and gives {value}", names[2..].join(".")))
                });
                self.unlike(&old, &new).into_iter().map(other).chain(gained).collect()
            }
            [Ok(was), Ok(is)] => vec![(kind, format!("gave {was} and gives {is}"))],
            [Err(was), _] if is_trap(was) => Vec::new(),
            _ => {
                let [was, is] = outcomes.each_ref().map(|it| it.as_ref().err().map(String::as_str));
                Vec::from_iter(changed_outcome(was, is).map(|it| (it.kind, it.reason)))
            }
        };
        let reason = |what| format!("{} {what}, and {}", step.in_words(), self.upgrade.lacks_declaration());
        found.into_iter().map(|(kind, what)| Problem::new(kind, reason(what))).collect()
    }

    /// The fields that the conversion carries over or recodes, and in which `new` differs from the converted `old`.
    fn unlike(&self, old: &Records, new: &Records) -> Vec<String> {
        // A wrong conversion is reported by itself, and is not the call's fault.
        let mut wrong = Vec::new();
        let expected = self.converted(old, &mut wrong).ok();
        let Some(expected) = expected.filter(|_| wrong.is_empty()) else { return Vec::new() };
        let differing =
            |(account, [was, is]): (_, [Vec<_>; 2])| self.new.description.differing(account, &was, &is);
        let fields = paired([&expected, new]).into_iter().flat_map(differing).map(|problem| problem.kind);
        let is_recoded = |field: &str| self.upgrade.recoded.iter().any(|path| is_within(field, path));
        fields.filter(|field| self.upgrade.carries_over(field) || is_recoded(field)).collect()
    }
}
