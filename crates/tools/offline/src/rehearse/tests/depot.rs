//! Rehearsals and one-shot migrations of a ledger that is not Marrow's.

use super::*;
use crate::fixture::faulty_module as depot;
use serde_json::{Value, json};

/// These modules end with their traffic, and the fixture's function needs their schema last.
fn redescribed(code: &[u8], edit: impl FnOnce(&mut Value)) -> Vec<u8> {
    let mut section = Vec::new();
    stepwise_inspect::embed(&mut section, &stepwise_inspect::describe(code).unwrap().unwrap());
    let start = code.windows(section.len()).position(|it| it == section).unwrap();
    crate::fixture::redescribed(&code[..start + section.len()], edit)
}

/// Sixty accounts under the module `name`, of which every third is in `NA` and one has a limit, and `more` rows.
fn depository(name: &str, more: impl IntoIterator<Item = Value>) -> Ledger {
    let account = |at: usize| {
        let (owner, country) = (key(1).public(), if at.is_multiple_of(3) { "NA" } else { "DE" });
        let limit = (at == 1).then_some("1000000");
        json!({"account": format!("a{at}"), "owner": owner, "cash": "1000000", "shares": "1000", "country": country, "limit": limit})
    };
    Ledger::of_rows(name, &Vec::from_iter((0..60).map(account).chain(more)))
}

fn rehearsed(ledger: &Ledger, name: &str) -> Rehearsal {
    rehearse(&ledger.path, &depot(name), &options()).unwrap()
}

fn unaccepted(changes: &BTreeMap<String, Change>) -> Vec<&str> {
    changes.iter().filter(|(_, it)| !it.accepted).map(|(kind, _)| kind.as_str()).collect()
}

fn migrated_kinds(ledger: &Ledger, name: &str) -> Vec<String> {
    let report =
        migrate(&ledger.path, &depot(name), Default::default(), &ledger.root.path().join(name)).unwrap();
    let kinds =
        Vec::from_iter(unaccepted(&report.meaning.as_ref().unwrap().changes).into_iter().map(String::from));
    assert_eq!(report.passed, kinds.is_empty(), "{report}");
    kinds
}

fn pledge(until_ms: u64) -> Value {
    json!({"account": "a1", "pledge": "1", "units": "4", "until_ms": until_ms, "note": "margin call"})
}

#[test]
fn sound_upgrades_pass_with_every_query_and_call_compared() {
    let ledger = depository("depot", [pledge(5000)]);
    for name in ["depot-2", "depot-2-reads"] {
        let report = rehearsed(&ledger, name);
        assert!(report.passed && report.trial.as_ref().unwrap().objection.is_none(), "{name}: {report}");
        assert_eq!((report.outcomes.compared, report.reads.refused), (report.outcomes.sampled, 0), "{name}");
    }
}

#[test]
fn calls_that_wait_long_for_a_new_register_are_named_and_can_be_accepted() {
    let slow = RehearseOptions { ceiling: Ceiling { steps: None, items: Some(1) }, rate: 1, ..options() };
    let ledger = depository(
        "depot",
        (0..2).map(|at| json!({"account": "a2", "pledge": at.to_string(), "units": "1"})),
    );
    let report = rehearse(&ledger.path, &depot("depot-2-reads"), &slow).unwrap();
    assert_eq!(
        (unaccepted(&report.changes), report.problems.len()),
        (vec!["waits-for-register"], 1),
        "{report}"
    );
}

#[test]
fn an_answer_from_a_new_register_is_compared() {
    let ledger = depository("depot", []);
    let report = rehearsed(&ledger, "depot-2-index");
    assert!(!report.passed && unaccepted(&report.changes).contains(&"count-replaced"), "{report}");
    assert_eq!(migrated_kinds(&ledger, "depot-2-index"), ["count-replaced"]);
    assert_eq!(migrated_kinds(&ledger, "depot-2-counts"), [""; 0]);
}

#[test]
fn a_call_that_reads_a_new_register_is_compared() {
    let ledger = depository("depot", []);
    let script = ledger.root.path().join("script");
    fs::write(&script, json!({"call": {"set_limit": {"account": "a2", "limit": "5"}}}).to_string()).unwrap();
    let options = RehearseOptions { script: Some(script), ..options() };
    let report = rehearse(&ledger.path, &depot("depot-2-waits"), &options).unwrap();
    assert!(!report.passed && unaccepted(&report.changes).contains(&"header.limit-diverges"), "{report}");
}

#[test]
fn an_optional_field_that_gains_a_value_is_a_difference() {
    let ledger = depository("depot", []);
    assert_eq!(migrated_kinds(&ledger, "depot-2-limit"), ["account.limit", "exported-account.limit"]);
    assert_eq!(migrated_kinds(&ledger, "depot-2"), [""; 0]);
    let review = stepwise_inspect::review(Some(&depot("depot")), &depot("depot-2-limit")).unwrap();
    assert_eq!(Vec::from_iter(review.problems().map(|it| &it.kind)), ["account.limit"]);
}

#[test]
fn the_ledger_shows_that_a_field_is_optional_where_no_example_does() {
    let bare = redescribed(&depot("depot"), |it| it["expectations"]["examples"] = json!({}));
    let rows = exported(&depository("depot", []).state(), Format::JsonLines);
    let ledger = Ledger::import_for(&bare, &rows).unwrap();
    assert_eq!(migrated_kinds(&ledger, "depot-2-limit"), ["account.limit", "exported-account.limit"]);
}

#[test]
fn a_scheduled_call_is_compared_however_late_it_is_due() {
    for until_ms in [5000, 1 << 50] {
        let report = rehearsed(&depository("depot", [pledge(until_ms)]), "depot-2-due");
        assert!(!report.passed && unaccepted(&report.changes).contains(&"header.limit-diverges"), "{report}");
    }
}

/// Pledges of ever more shares, which all end at one time. Those of `a1` make it a large account.
fn pledges(count: usize, note: &str) -> impl Iterator<Item = Value> {
    (0..count).map(move |at| {
        let (account, units) = if at < 10 { (format!("a{at}"), at + 1) } else { ("a1".to_owned(), 0) };
        json!({"account": account, "pledge": at.to_string(), "units": units.to_string(), "until_ms": 1u64 << 50, "note": note})
    })
}

#[test]
fn a_schedule_that_is_built_anew_may_order_the_records_of_one_time_otherwise() {
    let report = rehearsed(&depository("depot", pledges(10, "repo")), "depot-2-relisted");
    assert!(report.passed && report.changes.is_empty(), "{report}");
}

#[test]
fn a_new_schedule_must_list_the_records_that_calls_write_at_their_old_times() {
    let report = rehearsed(&depository("depot", []), "depot-2-early");
    assert!(!report.passed && unaccepted(&report.changes).contains(&"schedule.expiry"), "{report}");
}

#[test]
fn a_migration_compares_the_times_in_a_new_schedule_in_accounts_of_any_size() {
    let (long, wrong) = (
        "x".repeat(400),
        json!({"account": "a1", "pledge": "9999", "units": "1", "until_ms": 5000, "note": "repo"}),
    );
    for count in [10, 6000] {
        let ledger = depository("depot", pledges(count, &long).chain([wrong.clone()]));
        assert_eq!(migrated_kinds(&ledger, "depot-2-early"), ["schedule.expiry"]);
        assert_eq!(migrated_kinds(&ledger, "depot-2-relisted"), [""; 0]);
    }
}

#[test]
fn a_fold_that_reorders_a_large_account_passes() {
    let pledge = |at: usize| json!({"account": "a7", "pledge": at.to_string(), "units": "1", "note": format!("{at:0400}")});
    assert_eq!(migrated_kinds(&depository("depot-2", (0..6000).map(pledge)), "depot-3"), [""; 0]);
}

#[test]
fn a_review_lists_each_register_that_comes_or_goes() {
    for (old, new, line) in [
        ("depot", "depot-2-reads", "+ sum accounts (register 3)"),
        ("depot-2", "depot-3", "- schedule expiry (register 2)"),
    ] {
        let review = stepwise_inspect::review(Some(&depot(old)), &depot(new)).unwrap();
        assert!(review.differences.iter().any(|it| it == line), "{:?}", review.differences);
    }
}

#[test]
fn a_schedule_that_goes_must_be_declared() {
    let silent = redescribed(&depot("depot-3"), |it| {
        it["expectations"]["changes"]["accept"] = json!(["example.expiry"]);
    });
    let kinds = [depot("depot-3"), silent].map(|new| {
        let review = stepwise_inspect::review(Some(&depot("depot-2")), &new).unwrap();
        review.problems().any(|it| it.kind == "schedule.expiry-gone")
    });
    assert_eq!(kinds, [false, true]);
}

#[test]
fn a_rehearsal_names_the_calls_that_it_has_not_tried() {
    let report = rehearsed(&depository("depot", []), "depot-2-waits");
    assert!(report.not_covered.iter().any(|it| it.contains("`release`, `set_limit`")), "{report}");
}

#[test]
#[should_panic(expected = "known issue: a rule that no example and no call reaches")]
fn known_issue_a_wrong_rule_that_nothing_calls_fails_the_rehearsal() {
    let report = rehearsed(&depository("depot", []), "depot-2-waits");
    assert!(!report.passed, "known issue: a rule that no example and no call reaches");
}
