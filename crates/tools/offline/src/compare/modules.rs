//! Compares two modules without a ledger: their calls, queries and fields, and their authors' examples.

use crate::Error;
use serde::Serialize;
use std::{borrow::Cow, collections::BTreeSet, fmt};
use stepwise_inspect::{Problem, describe};
use stepwise_vm::{Abort, Block, Ledger, PlaceRef, Runtime};

/// The kind that accepts a module without a schema.
pub const NO_SCHEMA: &str = "no-schema";

/// What cannot be compared without one.
pub const UNSHOWN: &str = "stored fields that no row or answer shows";

/// A call or query that no module has. The SDK's refusal lists those that it does have.
const UNKNOWN: &str = r#"{"?":{}}"#;

/// How a module differs from the one before it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Review {
    /// A line for each difference between their schemas.
    pub differences: Vec<String>,
    /// The new module's examples, which have all been run.
    pub examples: usize,
    /// What changes undeclared, lacks an example or an invariant, or contradicts one.
    pub problems: Vec<Problem>,
    /// What a pass says nothing about.
    #[serde(skip)]
    pub(crate) not_covered: Vec<String>,
}

impl Review {
    pub(crate) fn of(old: &[u8], new: &[u8]) -> Result<Self, Error> {
        let found = stepwise_inspect::review(Some(old), new).map_err(Error::Refused)?;
        let (problems, examples) = (found.problems().cloned().collect(), found.examples);
        let mut review = Self { differences: found.differences, examples, problems, not_covered: Vec::new() };
        let lacks_schema = |code| describe(code).map(|it| it.is_none()).map_err(Error::Refused);
        match (lacks_schema(old)?, lacks_schema(new)?) {
            (false, false) => {}
            (_, true) => review.by_names("new", [old, new])?,
            (true, false) => review.by_names("old", [old, new])?,
        }
        Ok(review)
    }

    /// The little that can be compared if `which` module has no schema.
    fn by_names(&mut self, which: &str, [old, new]: [&[u8]; 2]) -> Result<(), Error> {
        let (old, new) = (crate::compile(old)?, crate::compile(new)?);
        let mut report = |kind, reason| self.problems.push(Problem { kind, key: None, reason });
        let sorts = [
            ("call", call_names(&old)?, call_names(&new)?),
            ("query", query_names(&old)?, query_names(&new)?),
        ];
        for (sort, was, is) in sorts {
            for name in was.difference(&is) {
                report(format!("{sort}.{name}-gone"), format!("the {sort} `{name}` goes"));
            }
            self.not_covered.extend(is.difference(&was).map(|name| format!("the added {sort} `{name}`")));
        }
        report(
            NO_SCHEMA.to_owned(),
            format!("the {which} module has no schema, so its fields cannot be compared"),
        );
        self.not_covered.push(UNSHOWN.to_owned());
        Ok(())
    }

    /// A sentence for each problem.
    pub(crate) fn sentences(&self) -> impl Iterator<Item = String> {
        self.problems.iter().map(ToString::to_string)
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  examples     {} run", self.examples)?;
        let mut lines = self.differences.iter().map(|line| line.replace(char::is_control, " "));
        lines.try_for_each(|line| writeln!(f, "  schema       {line}"))
    }
}

/// Whether a module refused a request because it does not know a name in it.
pub fn is_unknown(error: &str) -> bool {
    error.contains("unknown field") || error.contains("unknown name")
}

fn call_names(runtime: &Runtime) -> Result<BTreeSet<String>, Error> {
    Ok(names_in(runtime.instance()?.prepare(UNKNOWN)?.result.err().map(|it| it.to_string())))
}

pub fn query_names(runtime: &Runtime) -> Result<BTreeSet<String>, Error> {
    let answer = runtime.instance()?.query(UNKNOWN, &mut NoLedger).ok();
    Ok(names_in(answer.and_then(|it| it.result.err()).map(|it| it.to_string())))
}

fn names_in(refusal: Option<String>) -> BTreeSet<String> {
    let list = refusal.as_ref().and_then(|it| it.split_once("expected one of: ")).unwrap_or_default().1;
    list.split(", ").filter_map(|it| it.split_whitespace().next()).map(str::to_owned).collect()
}

struct NoLedger;

impl Ledger for NoLedger {
    fn get(&mut self, _: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Err(Abort)
    }

    fn next_entry(&mut self, _: &str, _: &[u8]) -> Result<Option<(Vec<u8>, bytes::Bytes)>, Abort> {
        Err(Abort)
    }

    fn block(&self) -> Block {
        Block::default()
    }
}
