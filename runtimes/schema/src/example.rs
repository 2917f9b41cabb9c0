//! Runs an author's example on a small ledger in memory.

use crate::description::Change;
use crate::expectations::{Example, Step};
use crate::expression::{Expression, Scope, member_key};
use crate::pots::{self, POTS};
use crate::value::as_text;
use crate::{Item, Root, Subject, Value};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_abi::{Block, Signer};

/// Stored bodies by account and key. A header's key is empty. [`without_pots`](crate::without_pots) takes the pots out.
pub type Records = BTreeMap<(String, Vec<u8>), Vec<u8>>;

/// How the error of a panic starts.
pub const TRAPPED: &str = "the runtime trapped";

/// The signer of a scheduled call.
pub(crate) const SCHEDULE: &str = "schedule";

/// A runtime's code, as WebAssembly or native. An error is the text that a client would get.
pub trait Module {
    /// Adds an imported row.
    fn import(&self, records: &mut Records, account: &str, row: &str) -> Result<(), String>;
    /// Runs a call, with the host's check of totals. If it fails, nothing changes.
    fn call(&self, records: &mut Records, block: Block, signer: Signer, call: &str) -> Result<(), String>;
    /// Answers a query.
    fn query(&self, records: &Records, block: Block, query: &str) -> Result<String, String>;
    /// Converts records of the previous layout. It fails where a chain would park one.
    fn convert(&self, old: &Records) -> Result<Records, String>;
}

/// The records of each account.
pub(crate) fn accounts(records: &Records) -> BTreeMap<&str, Vec<Item<'_>>> {
    let mut accounts = BTreeMap::<_, Vec<_>>::new();
    for ((account, key), body) in records {
        let key = (!key.is_empty()).then_some(key.as_slice());
        accounts.entry(account.as_str()).or_default().push(Item { key, body });
    }
    accounts.remove(POTS);
    accounts
}

/// The accounts of either ledger, with their records in both.
pub(crate) fn paired(sides: [&Records; 2]) -> Vec<(&str, [Vec<Item<'_>>; 2])> {
    let mut sides = sides.map(accounts);
    let ids = BTreeSet::from_iter(sides.iter().flat_map(|side| side.keys().copied()));
    ids.into_iter().map(|id| (id, sides.each_mut().map(|side| side.remove(id).unwrap_or_default()))).collect()
}

/// A step, with the state and the block that it ran in.
pub(crate) type Made<'a> = (Records, Block, &'a Step);

/// What examples have shown of a module.
#[derive(Default)]
pub(crate) struct Shown<'a> {
    /// Every state that their ledgers were in.
    pub states: BTreeSet<Records>,
    pub steps: Vec<Made<'a>>,
    /// The paths in requests that succeeded, as in `call.transfer.amount`. A call counts only with its `writes`.
    pub requests: BTreeSet<String>,
    /// The paths in the answers that were given, and in those that were expected.
    pub answers: [BTreeSet<String>; 2],
}

impl Example {
    /// Fails at the first step that does not end as stated, or that breaks an invariant.
    pub fn run<'a>(&'a self, subject: Subject, shown: &mut Shown<'a>) -> Result<(), String> {
        let (mut records, mut block) = (Records::new(), Block::default());
        for row in self.rows.iter().flatten() {
            let imported = parse(row).and_then(|fields| {
                if fields["account"].is_null() && fields["pot"].is_string() {
                    return pots::import(&mut records, row);
                }
                let account = fields["account"].as_str().ok_or("it has no `account`")?;
                subject.module.import(&mut records, account, &with_keys(row))
            });
            imported.map_err(|why| format!("cannot import {row}: {why}"))?;
        }
        subject.keeps_invariants(&records).map_err(|why| format!("after its rows are imported, {why}"))?;
        shown.states.insert(records.clone());
        for (index, step) in self.steps.iter().enumerate() {
            block = Block {
                height: step.height.unwrap_or(block.height),
                time_ms: step.time_ms.unwrap_or(block.time_ms),
            };
            shown.steps.push((records.clone(), block, step));
            let checked = step
                .check(subject, &mut records, block, shown)
                .and_then(|()| subject.keeps_invariants(&records));
            checked.map_err(|why| format!("at step {}, {}, {why}", index + 1, step.request()))?;
            shown.states.insert(records.clone());
        }
        Ok(())
    }
}

impl Step {
    pub fn request(&self) -> &str {
        self.call.as_deref().or(self.query.as_deref()).unwrap_or_default()
    }

    /// The request, with its signer.
    pub fn in_words(&self) -> String {
        let signed = self.signer.as_ref().map(|signer| format!(", signed by {signer},"));
        self.request().to_owned() + &signed.unwrap_or_default()
    }

    /// The request's sort and name, as in `call.transfer`.
    pub fn kind(&self) -> String {
        let sort = if self.call.is_some() { "call" } else { "query" };
        paths(sort, &parse(self.request()).unwrap_or_default(), true).into_iter().nth(1).unwrap_or_default()
    }

    /// Makes the request, and gives its answer. That of a call is `null`.
    pub fn make(&self, module: &dyn Module, records: &mut Records, block: Block) -> Result<Json, String> {
        let request = with_keys(self.request());
        let signer = match self.signer.as_deref() {
            None => return module.query(records, block, &request).and_then(|answer| parse(&answer)),
            Some("operators") => Signer::Operators,
            Some(SCHEDULE) => Signer::Schedule,
            Some(name) => Signer::Member(member_key(name.as_bytes())),
        };
        module.call(records, block, signer, &request).map(|()| Json::Null)
    }

    fn check(
        &self,
        subject: Subject,
        records: &mut Records,
        block: Block,
        shown: &mut Shown,
    ) -> Result<(), String> {
        let before = records.clone();
        let answer = match (self.make(subject.module, records, block), &self.error) {
            (Ok(answer), None) => answer,
            (Err(error), Some(expected)) if error == *expected => return Ok(()),
            (Err(error), Some(expected)) => {
                return Err(format!("the error is {error:?}, and should be {expected:?}"));
            }
            (Err(error), None) => return Err(format!("it fails with {error:?}, and should succeed")),
            (Ok(_), Some(expected)) => return Err(format!("it succeeds, and should fail with {expected:?}")),
        };
        if let Some(writes) = &self.writes {
            check_writes(subject, [&before, records], writes)?;
            shown.requests.extend(paths("call", &parse(self.request())?, true));
        }
        if let Some(expected) = &self.answer {
            let stated = parse(&with_keys(expected))?;
            if !includes(&answer, &stated) {
                return Err(format!("the answer is {answer}, and should be {expected}"));
            }
            if !answer.is_null() {
                shown.requests.extend(paths("query", &parse(self.request())?, true));
            }
            for (seen, answer) in shown.answers.iter_mut().zip([answer, stated]) {
                seen.extend(paths(&self.kind(), &answer, false));
            }
        }
        Ok(())
    }
}

/// The paths of the fields that a call has given other values, in records that remain. Each is listed with
/// `false`, and also with `true` if it was a number other than 0.
pub(crate) fn written_fields(subject: Subject, sides: [&Records; 2]) -> Vec<(String, bool)> {
    let changes =
        paired(sides).into_iter().flat_map(|(id, [was, is])| subject.description.changes(id, [&was, &is]));
    let listed = |Change { root, field, values: [was, _], .. }| {
        let was_nonzero = matches!(was, Some(Value::Number(number)) if number != 0);
        [false, was_nonzero].map(|mark| (format!("{}{field}", root.name()), mark))
    };
    changes.filter(|it| it.values[1].is_some()).flat_map(listed).collect()
}

/// The word for a record that a call removes.
const REMOVED: &str = "removed";

fn check_writes(
    subject: Subject,
    sides: [&Records; 2],
    writes: &BTreeMap<String, String>,
) -> Result<(), String> {
    let mut found = BTreeMap::new();
    for (account, [before, after]) in paired(sides) {
        for Change { root, key, field, values: [_, is] } in
            subject.description.changes(account, [&before, &after])
        {
            let key =
                key.map(|key| as_text(key).map_or_else(|| format!("0x{}", hex::encode(key)), str::to_owned));
            let place =
                Vec::from_iter((root != Root::Setting).then_some(account).into_iter().chain(key.as_deref()));
            let field = if is.is_some() { field.as_str() } else { "" };
            found.insert(format!("{}[{}]{field}", root.name(), place.join(", ")), is);
        }
    }
    // The message leaves the values out, since the author must say what they should be.
    let unstated = Vec::from_iter(found.keys().filter(|place| !writes.contains_key(*place)));
    if !unstated.is_empty() {
        return Err(format!("the call changes {unstated:?}, which `writes` does not list"));
    }
    for (place, text) in writes {
        match found.get(place) {
            None => return Err(format!("the call does not change `{place}`, which should become {text}")),
            Some(None) if text == REMOVED => {}
            Some(None) => return Err(format!("the call removes `{place}`")),
            Some(Some(is)) if Expression::parse(text, &[])?.evaluate(&Scope::default())? == *is => {}
            Some(Some(is)) => return Err(format!("`{place}` becomes {is}, and should become {text}")),
        }
    }
    Ok(())
}

fn parse(text: &str) -> Result<Json, String> {
    serde_json::from_str(text).map_err(|error| format!("{text} is not JSON: {error}"))
}

/// Puts a member's key in place of each string `"@NAME"`.
pub(crate) fn with_keys(json: &str) -> String {
    let replaced = json.split('"').map(|part| match part.strip_prefix('@') {
        Some(name) if !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_lowercase()) => {
            hex::encode(member_key(name.as_bytes()))
        }
        _ => part.to_owned(),
    });
    Vec::from_iter(replaced).join("\"")
}

/// Whether `whole` equals `part`, but for fields that `part` leaves out. Later versions may add fields to an answer.
pub fn includes(whole: &Json, part: &Json) -> bool {
    match (whole, part) {
        (Json::Object(whole), Json::Object(part)) => {
            part.iter().all(|(name, part)| whole.get(name).is_some_and(|whole| includes(whole, part)))
        }
        (Json::Array(whole), Json::Array(part)) => {
            whole.len() == part.len() && whole.iter().zip(part).all(|(whole, part)| includes(whole, part))
        }
        _ => whole == part,
    }
}

/// `path` and the paths of all that `json` contains. In a request, a string may be the name of a variant.
pub(crate) fn paths(path: &str, json: &Json, is_request: bool) -> Vec<String> {
    let inner = match json {
        Json::Object(fields) => {
            fields.iter().flat_map(|(name, it)| paths(&format!("{path}.{name}"), it, is_request)).collect()
        }
        Json::Array(elements) => {
            elements.iter().flat_map(|it| paths(&format!("{path}[]"), it, is_request)).collect()
        }
        Json::String(name) if is_request => vec![format!("{path}.{name}")],
        _ => Vec::new(),
    };
    [vec![path.to_owned()], inner].concat()
}
