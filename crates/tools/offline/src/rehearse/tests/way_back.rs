use super::*;

fn provisional() -> RehearseOptions {
    RehearseOptions { provisional: true, ..options() }
}

#[test]
fn a_provisional_rehearsal_returns_under_traffic_and_without_any_to_the_first_root() {
    let ledger = ledger();
    for rate in [2, 0] {
        let report = rehearse(&ledger.path, MARROW_V2, &RehearseOptions { rate, ..provisional() }).unwrap();
        let returned = report.returned.as_ref().unwrap();
        assert!(report.passed && report.offline_root_matches && returned.offline_root_matches, "{report}");
        assert!(
            returned.meaning.records_compared >= ITEMS / 2 && returned.meaning.lost_fields.is_empty(),
            "{report}"
        );
        assert_eq!(returned.items.on_access > 0, rate > 0);
        assert_eq!(returned.ledger_root == open(&ledger.path).tree().ledger_root(), rate == 0);
    }
}

#[test]
fn a_conversion_that_does_not_come_back_and_an_inverse_that_garbles_a_new_record_both_fail() {
    let ledger = ledger();
    let script = ledger.root.path().join("script.jsonl");
    fs::write(
        &script,
        r#"{"call": {"place_hold": {"account": "a1", "hold": "77777", "amount": "999", "memo": "rent"}}}"#,
    )
    .unwrap();
    let report =
        rehearse(&ledger.path, &faulty("lossy"), &RehearseOptions { script: Some(script), ..provisional() })
            .unwrap();
    assert!(report.conversion.failing.listed[0].reason.contains("does not give back"), "{report}");
    assert!(report.problems.iter().any(|it| it.contains("answers that the return changes")), "{report}");
    let garbled = &report.returned.as_ref().unwrap().meaning.different_rows.listed[0];
    assert!(garbled.reason.starts_with(r#"`memo` was "rent", and is "#), "{report}");
}
