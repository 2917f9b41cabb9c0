use super::*;
use serde_json::json;
use stepwise_fixtures::tally::{POSITION, Tally, opening};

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
        assert!(returned.meaning.records_compared >= ITEMS / 2, "{report}");
        assert_eq!(returned.items.on_access > 0, rate > 0);
        assert_eq!(returned.ledger_root == open(&ledger.path).tree().ledger_root(), rate == 0);
    }
}

#[test]
fn a_conversion_that_does_not_come_back_fails_and_a_wrong_inverse_garbles_no_new_record() {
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
    let meaning = &report.returned.as_ref().unwrap().meaning;
    assert!(meaning.answers_compared > 0 && meaning.changes.is_empty(), "{report}");
}

/// Its two mistakes cancel on the way there and back, so protocol 4 lets the call write the account.
#[tokio::test(flavor = "multi_thread")]
async fn an_inverse_that_garbles_a_new_record_fails() {
    let mut chain = Chain::on_protocol(4);
    chain.is_quiet = true;
    chain.waiting.push(r#"{"open":{"account":"new"}}"#.to_owned());
    chain.block(Vec::new());
    let options = RehearseOptions { rate: 0, recorded: Some(chain.node()), ..provisional() };
    let report =
        tokio::task::block_in_place(|| rehearse(&chain.ledger.path, &faulty("mirrored"), &options)).unwrap();
    assert!(report.problems.iter().any(|it| it.contains("the return changes")), "{report}");
    assert!(
        report.returned.as_ref().unwrap().meaning.changes.keys().any(|it| it.contains("owner")),
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_traps_during_the_return_fails_the_rehearsal() {
    let mut chain = Chain::of_code(&Tally { cells_trap: 9, ..Tally::new(1, &[POSITION]) }.code());
    chain.waiting = opening().iter().rev().map(ToString::to_string).collect();
    chain.block(Vec::new());
    let (snapshot, script) = (chain.save().await, chain.ledger.root.path().join("script.jsonl"));
    for (tag, traps) in [(8, false), (9, true)] {
        let call = json!({"edit": {"account": "a1", "tag": tag}});
        let line =
            |block| format!("{}\n", json!({"call": call, "at": 60 * block, "signer": key(1).public()}));
        fs::write(&script, String::from_iter((0..40).map(line))).unwrap();
        let options = RehearseOptions { rate: 0, script: Some(script.clone()), ..provisional() };
        let code = Tally::new(2, &[POSITION]).code();
        let report = tokio::task::block_in_place(|| rehearse(&snapshot, &code, &options)).unwrap();
        assert_eq!(report.problems.iter().any(|it| it.contains("trap during the return")), traps, "{report}");
    }
}
