//! Demands an example for all that an upgrade adds, since nothing else can say what it should do.

use crate::example::{Shown, written_fields};
use crate::{CORRECT, Problem, Schema, Subject, Upgrade, is_within};
use std::collections::{BTreeMap, BTreeSet};

/// The signer by which an example says that a call is open to every member.
const ANYONE: &str = "anyone";

/// What the examples of `new` should have shown and did not.
pub(crate) fn lacking(upgrade: &Upgrade, new: Subject, shown: &Shown) -> Vec<Problem> {
    let mut coverage = Coverage { upgrade, new, shown, lacking: BTreeMap::new() };
    coverage.requests();
    coverage.signers();
    coverage.writes();
    coverage.answers();
    coverage.errors();
    coverage.lacking.into_iter().map(|(path, reason)| Problem::new(path + "-unstated", reason)).collect()
}

struct Coverage<'a> {
    upgrade: &'a Upgrade,
    new: Subject<'a>,
    shown: &'a Shown<'a>,
    lacking: BTreeMap<String, String>,
}

impl Coverage<'_> {
    fn lacks(&mut self, path: String, reason: String) {
        if !is_within(&path, CORRECT) && !self.lacking.keys().any(|outer| is_within(&path, outer)) {
            self.lacking.insert(path, reason);
        }
    }

    /// Each added call, query or field of one must be used with success.
    fn requests(&mut self) {
        let Upgrade { old, new, .. } = self.upgrade;
        for ((sort, was), (_, is)) in old.schema.requests().into_iter().zip(new.schema.requests()) {
            let outcome =
                if sort == "call" { "succeeds, with its `writes`" } else { "has an answer other than null" };
            for path in is.keys().filter(|path| !was.contains_key(*path)) {
                if !self.shown.requests.contains(&format!("{sort}.{path}")) {
                    let reason =
                        format!("`{path}` is added, and needs an example in which the {sort} {outcome}");
                    self.lacks(format!("{sort}.{path}"), reason);
                }
            }
        }
    }

    /// A forgotten check of the signer leaves no error to ask an example for, so a stranger tries each added call.
    fn signers(&mut self) {
        let successes = Vec::from_iter(
            self.shown.steps.iter().filter(|(.., it)| it.call.is_some() && it.error.is_none()),
        );
        for (state, block, step) in &successes {
            let (kind, mut stranger) = (step.kind(), (*step).clone());
            stranger.signer = Some(ANYONE.to_owned());
            let is_stated =
                successes.iter().any(|(.., it)| it.signer == stranger.signer && it.kind() == kind);
            if !is_stated
                && !self.upgrade.old.schema.has_request(&kind)
                && stranger.make(self.new.module, &mut state.clone(), *block).is_ok()
            {
                let reason = format!(
                    "any member can make the call {}. If that is meant, it needs an example with the signer {ANYONE:?}",
                    step.request()
                );
                self.lacks(format!("{kind}.signer"), reason);
            }
        }
    }

    /// Whatever an added call writes, and each added field that any call writes, must be in some `writes`. A call
    /// that overwrites a field with the value that it happens to have shows in the variations.
    fn writes(&mut self) {
        let (new, mut stated, mut written) = (self.new, BTreeSet::new(), BTreeSet::new());
        for state in &self.shown.states {
            let varied = Vec::from_iter(new.sound_variations(state).map(|it| it.records));
            for (_, block, step) in self.shown.steps.iter().filter(|it| it.0 == *state && it.2.call.is_some())
            {
                for before in [state].into_iter().chain(&varied) {
                    let mut after = before.clone();
                    if step.make(new.module, &mut after, *block).is_ok() {
                        let list =
                            if before == state && step.writes.is_some() { &mut stated } else { &mut written };
                        list.extend(
                            written_fields(new, [before, &after]).into_iter().map(|it| (step.kind(), it)),
                        );
                    }
                }
            }
        }
        for (kind, (field, was_nonzero)) in written.difference(&stated) {
            let is_old = self.upgrade.old.schema.has_request(kind) && self.upgrade.carries_over(field);
            if !is_old && !self.upgrade.by_invariant.contains(field) {
                let name = kind.trim_start_matches("call.");
                // From 0, adding to a number and overwriting it look alike.
                let start = if *was_nonzero { ", starting from a value other than 0" } else { "" };
                let reason =
                    format!("`{name}` sets `{field}`, so it needs an example with that in `writes`{start}");
                self.lacks(format!("{kind}.writes.{field}"), reason);
            }
        }
    }

    /// Each field that an answer has must be in some `answer`.
    fn answers(&mut self) {
        let [given, stated] = &self.shown.answers;
        for path in given.difference(stated) {
            let field = path.trim_start_matches("query.");
            self.lacks(
                format!("answer.{field}"),
                format!("an answer has the field `{field}`, and no example states it"),
            );
        }
    }

    /// Each added error must be caused, and by each call that contains one that gives it.
    fn errors(&mut self) {
        let Upgrade { old, new, .. } = self.upgrade;
        let added = new.schema.errors.difference(&old.schema.errors);
        for error in added.filter(|error| !new.expectations.untested_errors.contains_key(*error)) {
            let causes = self
                .shown
                .steps
                .iter()
                .filter(|(.., it)| it.error.as_ref().is_some_and(|it| fits(it, error)));
            let kinds = BTreeSet::from_iter(causes.map(|(.., step)| step.kind()));
            let mut outer = kinds.iter().flat_map(|kind| containing(&new.schema, kind));
            let need = match outer.find(|name| !kinds.contains(&format!("call.{name}"))) {
                Some(name) => format!("an example with `{name}`, which contains a call that gives it"),
                None if kinds.is_empty() => "an example".to_owned(),
                None => continue,
            };
            let reason =
                format!("the error {error:?} is added, and needs {need}, or a reason in `[untested_errors]`");
            self.lacks(format!("error.{error}"), reason);
        }
    }
}

/// Whether an error's text has the fixed parts of `template`, in order.
pub(crate) fn fits(text: &str, template: &str) -> bool {
    template.split("{}").try_fold(text, |rest, part| Some(rest.split_once(part)?.1)).is_some()
}

/// The calls with a part that has the fields of the call `kind`, as a batch has those of a transfer.
fn containing<'a>(schema: &'a Schema, kind: &str) -> Vec<&'a str> {
    let fields = |path: &str| {
        Vec::from_iter(schema.calls.keys().filter_map(|it| it.strip_prefix(path)?.strip_prefix('.')))
    };
    let wanted = kind.strip_prefix("call.").map(fields).filter(|fields| !fields.is_empty());
    let parts = schema.calls.keys().filter(|path| Some(fields(path)) == wanted);
    parts.filter_map(|path| Some(path.split_once(['.', '['])?.0)).collect()
}
