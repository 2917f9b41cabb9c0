//! Requests that are near those of the examples.
//!
//! An example has one signer, one amount and one ledger. A rule's mistake is as often in who else may call it, at
//! the edge of a limit, or in an account that has entries.

use crate::example::{Shown, accounts};
use crate::expectations::Step;
use crate::{Description, Records, Value};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_abi::Block;

/// The requests to make in one of the examples' ledgers: every example's, and that ledger's own with another signer,
/// account or number.
pub(crate) fn probes(description: &Description, shown: &Shown, state: &Records) -> Vec<(Block, Step)> {
    let accounts = accounts(state);
    let mut numbers =
        BTreeSet::from([0, 8, 16, 32, 53, 63, 64, 128].map(|bits| u128::MAX.unbounded_shr(128 - bits)));
    for (account, items) in &accounts {
        items
            .iter()
            .flat_map(|item| description.decode(account, *item))
            .for_each(|it| add_edges(&it, &mut numbers));
    }
    let ids = BTreeSet::from_iter(accounts.into_keys().filter(|id| !id.is_empty()));
    let signers = shown.steps.iter().filter_map(|(.., step)| step.signer.as_deref());
    let signers = BTreeSet::from_iter(signers.chain(["operators", "stranger"]));

    let mut probes = BTreeMap::new();
    for (before, block, step) in &shown.steps {
        let mut add = |signer: Option<&str>, request: String| {
            let (signer, mut probe) = (signer.map(str::to_owned), (*step).clone());
            probe.call.iter_mut().chain(&mut probe.query).for_each(|text| text.clone_from(&request));
            probe.signer.clone_from(&signer);
            probes.insert((signer, request, block.height, block.time_ms), (*block, probe));
        };
        let (signer, request) = (step.signer.as_deref(), step.request());
        add(signer, request.to_owned());
        if before == state {
            signers
                .iter()
                .filter(|_| signer.is_some())
                .for_each(|other| add(Some(other), request.to_owned()));
            let others = others(&serde_json::from_str(request).unwrap_or_default(), &numbers, &ids);
            others.into_iter().for_each(|other| add(signer, other.to_string()));
        }
    }
    probes.into_values().collect()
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
fn others(request: &Json, numbers: &BTreeSet<u128>, ids: &BTreeSet<&str>) -> Vec<Json> {
    let within = |place: &dyn Fn(&mut Json) -> &mut Json| {
        let with = |other| {
            let mut copy = request.clone();
            *place(&mut copy) = other;
            copy
        };
        Vec::from_iter(others(place(&mut request.clone()), numbers, ids).into_iter().map(with))
    };
    let near = |own: u128| numbers.iter().copied().chain(around(own));
    match request {
        Json::String(id) if ids.contains(id.as_str()) => ids.iter().map(|id| Json::from(*id)).collect(),
        Json::String(text) => {
            text.parse().into_iter().flat_map(near).map(|it| it.to_string().into()).collect()
        }
        Json::Number(own) => near(own.as_u128().unwrap_or_default())
            .filter_map(|it| Some(u64::try_from(it).ok()?.into()))
            .collect(),
        Json::Array(elements) => {
            (0..elements.len()).flat_map(|index| within(&|copy| &mut copy[index])).collect()
        }
        Json::Object(fields) => fields.keys().flat_map(|name| within(&|copy| &mut copy[name])).collect(),
        Json::Null | Json::Bool(_) => Vec::new(),
    }
}
