//! A network's own calls in a rehearsal.

use super::*;
use serde_json::{Value, json};

fn play(snapshot: &Path, code: &[u8], lines: &[Value]) -> Result<Rehearsal, Error> {
    let script = tempfile::NamedTempFile::new().unwrap();
    fs::write(&script, String::from_iter(lines.iter().map(|line| format!("{line}\n")))).unwrap();
    rehearse(
        snapshot,
        code,
        &RehearseOptions { rate: 0, script: Some(script.path().to_owned()), ..options() },
    )
}

fn transfer(amount: u64) -> Value {
    json!({"call": {"transfer": {"from": "a1", "to": "a2", "amount": amount}}})
}

fn dollars() -> [Value; 4] {
    let issuer = key(2).public();
    [
        json!({"signer": "operators", "call": {"add_currency": {"currency": "USD", "decimals": 2, "issuer": issuer}}}),
        json!({"signer": issuer, "call": {"issue": {"currency": "USD", "to": "a0", "amount": 9}}}),
        json!({"call": {"place_hold": {"account": "a0", "hold": 999, "amount": 4, "currency": "USD"}}}),
        json!({"query": {"hold": {"account": "a0", "hold": 999}}}),
    ]
}

#[test]
fn a_script_finds_a_change_that_neither_traffic_nor_examples_reach() {
    let (ledger, code) = (ledger(), faulty("mint-declared"));
    assert!(play(&ledger.path, &code, &[transfer(1)]).unwrap().passed);
    let report =
        play(&ledger.path, &code, &[transfer(1), json!({"wait": "final", "at": 9000}), transfer(4242)])
            .unwrap();
    assert!(!report.passed && report.changes.contains_key("header.original.available-diverges"), "{report}");

    let report =
        play(&ledger.path, &faulty("clock"), &[json!({"at": 7, "call": {"open": {"account": "when"}}})])
            .unwrap();
    assert!(!report.passed && report.different_outcomes.listed[0].reason.ends_with("at 7000"), "{report}");
}

#[test]
fn added_calls_and_the_operators_calls_run_without_keys() {
    let ledger = ledger_with_a_large_account();
    let v2 = ledger.root.path().join("v2");
    assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
    for (snapshot, name, expected) in [(&ledger.path, "marrow-v2", (1, 3)), (&v2, "marrow-v3", (4, 0))] {
        let report = play(snapshot, &module(name), &dollars()).unwrap();
        let played = report.script.as_ref().unwrap();
        assert!(report.passed && played.calls.values().map(|it| it.succeeded).eq([1; 3]), "{report}");
        assert_eq!((played.compared, played.added), expected);
    }
}

#[test]
fn a_line_that_would_compare_nothing_is_refused_or_named() {
    let ledger = ledger();
    for (line, cause) in [
        (json!({"call": {"tranfer": {}}}), "neither module knows"),
        (json!({"query": {"account": {"id": "a1"}}}), "neither module knows"),
        (json!({"signer": key(9).public(), "call": {"open": {"account": "b"}}}), "no member"),
    ] {
        let refusal = play(&ledger.path, MARROW_V2, &[transfer(1), line]).unwrap_err().to_string();
        assert!(refusal.starts_with("line 2 of the script") && refusal.contains(cause), "{refusal}");
    }
    let report = play(&ledger.path, MARROW_V2, &[transfer(99_999_999)]).unwrap();
    assert!(report.warnings.concat().contains("the first fails with \"insufficient funds\""), "{report}");
}
