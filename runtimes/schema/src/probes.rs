//! Requests that are near those of the examples.
//!
//! An example has one signer, one amount and one ledger. A rule's mistake is as often in who else may call it, at
//! the edge of a limit, or in an account that has entries.

use crate::coverage::fits;
use crate::example::{SCHEDULE, Shown, accounts};
use crate::expectations::Step;
use crate::{Description, Problem, Records, Subject, Value};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_abi::Block;

/// No job on an example's few records needs so many calls.
const MAX_JOB_CALLS: usize = 2000;

/// The requests to make in one of the examples' ledgers: every example's, and that ledger's own with another signer,
/// account or number.
pub(crate) fn probes(description: &Description, shown: &Shown, state: &Records) -> Vec<(Block, Step)> {
    let numbers = edges(description, state);
    let near = |own| numbers.iter().copied().chain(around(own)).collect();
    let ids = BTreeSet::from_iter(accounts(state).into_keys().filter(|id| !id.is_empty()));
    let signers = shown.steps.iter().filter_map(|(.., step)| step.signer.as_deref());
    // The host lets a schedule make no call but its own.
    let signers = signers.filter(|signer| *signer != SCHEDULE);
    let signers = BTreeSet::from_iter(signers.chain(["operators", "stranger"]));

    let mut probes = BTreeMap::new();
    for (before, block, step) in &shown.steps {
        let mut add = |signer: Option<&str>, request: String| {
            let probe = Step { signer: signer.map(str::to_owned), ..with_request(step, &request) };
            probes.insert((probe.signer.clone(), request, block.height, block.time_ms), (*block, probe));
        };
        let (signer, request) = (step.signer.as_deref(), step.request());
        add(signer, request.to_owned());
        if before == state {
            signers
                .iter()
                .filter(|_| signer.is_some())
                .for_each(|other| add(Some(other), request.to_owned()));
            let others = others(&serde_json::from_str(request).unwrap_or_default(), &near, &ids);
            others.into_iter().for_each(|other| add(signer, other.to_string()));
        }
    }
    probes.into_values().collect()
}

/// Copies of a step, each with one number at an edge of the ledger's or next to its own.
pub(crate) fn with_other_numbers(description: &Description, state: &Records, step: &Step) -> Vec<Step> {
    let numbers = edges(description, state);
    with_numbers(step, &|own| numbers.iter().copied().chain(around(own)).collect())
}

/// Copies of a step, each with one number at 1. They lower a limit below what has been used of it.
pub(crate) fn with_least_numbers(step: &Step) -> Vec<Step> {
    with_numbers(step, &|_| vec![1])
}

fn with_numbers(step: &Step, near: &dyn Fn(u128) -> Vec<u128>) -> Vec<Step> {
    let requests = others(&serde_json::from_str(step.request()).unwrap_or_default(), near, &BTreeSet::new());
    requests.iter().map(|request| with_request(step, &request.to_string())).collect()
}

pub(crate) fn with_request(step: &Step, request: &str) -> Step {
    let mut step = step.clone();
    step.call.iter_mut().chain(&mut step.query).for_each(|text| request.clone_into(text));
    step
}

/// The ledgers that a step leaves where it succeeds with one of its numbers replaced.
fn successes(
    new: Subject,
    (state, block, step): &(Records, Block, &Step),
    near: &dyn Fn(u128) -> Vec<u128>,
) -> Vec<Option<Records>> {
    let made = with_numbers(step, near).into_iter().map(|step| {
        let mut after = state.clone();
        step.make(new.module, &mut after, *block).ok().map(|_| after)
    });
    made.collect()
}

/// The calls that notice one more, and not 2^32 more or the like, as after a cast to a narrower type.
pub(crate) fn truncating(new: Subject, shown: &Shown) -> Vec<Problem> {
    let truncates = |made @ (.., step): &(_, _, &Step)| {
        let plus = |more: u128| successes(new, made, &|own| vec![own.saturating_add(more)]);
        let (own, next) = (plus(0), plus(1));
        let wraps = |bits: &u32| {
            let mut results = own.iter().zip(&next).zip(plus(1 << bits));
            results.any(|((own, next), far)| own.is_some() && next.is_some() && own != next && *own == far)
        };
        let bits = [8, 16, 32, 64].into_iter().find(wraps)?;
        let reason =
            format!("{} stores the same if one of its numbers is larger by 2^{bits}", step.request());
        Some(Problem::new(format!("{}-truncates", step.kind()), reason))
    };
    shown.steps.iter().filter_map(truncates).collect()
}

/// The scheduled calls whose record stays due, however often they succeed.
pub(crate) fn endless(new: Subject, shown: &Shown) -> Vec<Problem> {
    let scheduled = shown.steps.iter().filter(|(.., step)| step.signer.as_deref() == Some(SCHEDULE));
    let endless = scheduled.filter(|(state, block, step)| {
        let mut ledger = state.clone();
        (0..MAX_JOB_CALLS).all(|_| step.make(new.module, &mut ledger, *block).is_ok())
    });
    let problem = |step: &Step| {
        let reason = format!("{} is still due after {MAX_JOB_CALLS} calls at one time", step.request());
        Problem::new(format!("{}-endless", step.kind()), reason)
    };
    endless.take(1).map(|(.., step)| problem(step)).collect()
}

/// The errors that the old module lacks, that depend on a number, and that no example causes at its very limit.
/// Nothing else says on which side of the limit its author meant equality to be.
pub(crate) fn untested_limits(old: &Description, new: Subject, shown: &Shown) -> Vec<Problem> {
    let mut errors = BTreeMap::<&str, [bool; 2]>::new();
    for made @ (state, _, step) in &shown.steps {
        let Some(error) = step.error.as_deref() else { continue };
        let mut added = new.description.schema.errors.difference(&old.schema.errors);
        let Some(error) = added.find(|template| fits(error, template)) else { continue };
        let can_succeed =
            |near: &dyn Fn(u128) -> Vec<u128>| successes(new, made, near).iter().any(Option::is_some);
        let [is_limit, is_at_it] = errors.entry(error).or_default();
        *is_limit |= can_succeed(&|_| Vec::from_iter(edges(new.description, state)));
        *is_at_it |= can_succeed(&|own| around(own).into());
    }
    let lacking = errors.into_iter().filter(|(_, found)| *found == [true, false]).map(|(error, _)| {
        let reason = format!(
            "the error {error:?} needs an example just past its limit, where a number that differs by one succeeds. \
             If you have written one, the rule has another limit than you meant"
        );
        Problem::new(format!("error.{error}-limit-unstated"), reason)
    });
    lacking.collect()
}

/// The limits of the integer types, and the numbers around those in a ledger.
fn edges(description: &Description, state: &Records) -> BTreeSet<u128> {
    let mut numbers =
        BTreeSet::from([0, 8, 16, 32, 53, 63, 64, 128].map(|bits| u128::MAX.unbounded_shr(128 - bits)));
    for (account, items) in accounts(state) {
        items
            .iter()
            .flat_map(|item| description.decode(account, *item))
            .for_each(|it| add_edges(&it, &mut numbers));
    }
    numbers
}

fn around(number: u128) -> [u128; 3] {
    [number.saturating_sub(1), number, number.saturating_add(1)]
}

/// Adds each stored number with its neighbours, since a rule may compare an argument with it.
fn add_edges(value: &Value, numbers: &mut BTreeSet<u128>) {
    match value {
        Value::Number(number) => numbers.extend(u128::try_from(*number).into_iter().flat_map(around)),
        Value::List(elements) => elements.iter().for_each(|it| add_edges(it, numbers)),
        Value::Struct(fields) => fields.iter().for_each(|(_, it)| add_edges(it, numbers)),
        Value::Variant(_, content) => add_edges(content, numbers),
        Value::Bool(_) | Value::Bytes(_) | Value::Entries(..) => {}
    }
}

/// Copies of a request, each with one number or account replaced.
fn others(request: &Json, near: &dyn Fn(u128) -> Vec<u128>, ids: &BTreeSet<&str>) -> Vec<Json> {
    let within = |place: &dyn Fn(&mut Json) -> &mut Json| {
        let with = |other| {
            let mut copy = request.clone();
            *place(&mut copy) = other;
            copy
        };
        Vec::from_iter(others(place(&mut request.clone()), near, ids).into_iter().map(with))
    };
    match request {
        Json::String(id) if ids.contains(id.as_str()) => ids.iter().map(|id| Json::from(*id)).collect(),
        Json::String(text) => {
            text.parse().into_iter().flat_map(near).map(|it| it.to_string().into()).collect()
        }
        Json::Number(own) => near(own.as_u128().unwrap_or_default())
            .into_iter()
            .filter_map(|it| Some(u64::try_from(it).ok()?.into()))
            .collect(),
        Json::Array(elements) => {
            (0..elements.len()).flat_map(|index| within(&|copy| &mut copy[index])).collect()
        }
        Json::Object(fields) => fields.keys().flat_map(|name| within(&|copy| &mut copy[name])).collect(),
        Json::Null | Json::Bool(_) => Vec::new(),
    }
}
