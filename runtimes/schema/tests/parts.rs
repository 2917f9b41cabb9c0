//! Invariants on an account that is read in parts.

use borsh::{BorshDeserialize, BorshSerialize, to_vec};
use serde_json::{Value, json};
use stepwise_schema::{Description, Expectations, InParts, Item, Problem, UNCHECKED, Upgrade};
use stepwise_sdk::Stored;

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct Old {
    steps: Vec<u64>,
}

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct New {
    steps: Vec<u64>,
    total: u64,
}

fn described<Header: Stored>(layout: u32, stated: &str) -> Description {
    let [header, number] =
        [Header::shape(), u64::shape()].map(|it| serde_json::from_str::<Value>(&it.0).unwrap());
    let schema = json!({"name": "it", "layout": layout, "header": header, "entry": number, "setting": number,
        "queries": {}, "calls": {}});
    Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(stated).unwrap()).unwrap()
}

/// What is found in an account with the entries 1 to 7: whole, and in parts.
fn kinds(invariant: &str, total: u64) -> [Vec<String>; 2] {
    let new = described::<New>(2, &format!(r#"invariants."header.total" = "{invariant}""#));
    let upgrade = Upgrade::between(&described::<Old>(1, ""), &new);
    let (header, bodies) =
        (to_vec(&New { steps: vec![2, 5], total }).unwrap(), Vec::from_iter((1..8).map(u64::to_le_bytes)));
    let header = Item { key: None, body: &header };
    let entries = Vec::from_iter(bodies.iter().map(|body| Item { key: Some(body), body }));
    let (mut found, mut parts) = ([Vec::new(), Vec::new()], InParts::of(&upgrade).unwrap());
    upgrade.check_added_fields("ann", &[&[header], &entries[..]].concat(), &mut |it| found[0].push(it.kind));
    let report = &mut |it: Problem| found[1].push(it.kind);
    entries.chunks(3).for_each(|part| parts.add(&new, "ann", &[&[header], part].concat(), report));
    parts.finish(&new, "ann", header, report);
    found
}

#[test]
fn an_invariant_holds_in_parts_exactly_where_it_holds_of_the_whole() {
    for (invariant, right) in [
        ("header.total == entries.sum(|it| it)", 28),
        ("!entries.is_empty() && header.total == entries.len() + entries.count(|_, key| key[0] > 4)", 10),
        ("entries.all(|it| it <= header.total) && entries.any(|it| it == header.total)", 7),
        ("header.total == header.steps.sum(|step| step * entries.count(|it| it > step))", 20),
        (
            "header.total == header.steps.sum(|a| header.steps.sum(|b| entries.count(|it| it > a && it <= b)))",
            3,
        ),
    ] {
        for total in right - 1..right + 2 {
            let [whole, in_parts] = kinds(invariant, total);
            assert_eq!((whole.is_empty(), &in_parts), (total == right, &whole), "{invariant}");
        }
    }
}

#[test]
fn an_invariant_that_needs_all_entries_at_once_is_named_as_unchecked() {
    assert_eq!(kinds("header.total == entries[6]", 7), [vec![], vec![UNCHECKED]]);
}
