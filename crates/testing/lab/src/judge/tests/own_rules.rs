//! What a module does by rules that the books lack is never passed as checked.

use super::*;
use stepwise_types::api::Cause;

/// The last block's hold is refused, though the account can afford it.
fn refused(reason: &'static str, word: Option<Event>) -> Report {
    after(|run| {
        run.blocks[4].results[1].1 = Some(reason);
        run.extra.splice(3.., word);
    })
}

#[test]
fn a_refusal_by_the_modules_own_rule_is_listed_as_not_judged() {
    const RULE: &str = "gold cannot be held";
    caught(refused(RULE, None), Check::Answers, "give --own-rules");
    let report = refused(RULE, Some(Event::OwnRules));
    assert_eq!((report.passed, report.writes.wrong, report.writes.unchecked), (true, 0, 1));
    let text = report.to_string();
    assert!(
        text.contains(&format!("1 refused with {RULE:?}")) && !text.contains("every check held"),
        "{text}"
    );
}

#[test]
fn own_rules_excuse_no_trap_no_wrong_word_on_a_row_and_no_wrong_read() {
    for reason in ["\u{1}OutOfGas", "insufficient funds", "the account does not exist"] {
        caught(refused(reason, Some(Event::OwnRules)), Check::Answers, "against the books");
    }
    let misread = after(|run| run.extra.extend([Event::OwnRules, read_a(3, account("a", 46))]));
    caught(misread, Check::Answers, "answered");
}

#[test]
fn own_rules_excuse_a_rejection_only_if_the_module_gave_it() {
    let rejected = |cause: Cause, word: Option<Event>| {
        let (ids, answer) = (vec![transfer(1).id(&CHAIN)], Answer::Rejected(cause.describe().2.into()));
        let sent = [
            Event::Signed { due: 0, transaction: transfer(1) },
            Event::Submitted { at: 0, node: 0, ids, answer },
        ];
        after(|run| run.extra.extend(sent.into_iter().chain(word)))
    };
    let report = rejected(Cause::BadCall, Some(Event::OwnRules));
    assert!(report.passed && report.unjudged.refusals.len() == 1, "{report}");
    for report in [rejected(Cause::BadCall, None), rejected(Cause::BadSignature, Some(Event::OwnRules))] {
        caught(report, Check::Answers, "rejected the valid");
    }
}

#[test]
fn a_levy_does_not_pass_as_checked() {
    let levied = |word: Option<Event>| {
        let posting =
            json!({"account": "b", "asset": "MRW", "bucket": "available", "before": "60", "after": "53"});
        let levy = Event::Taken { height: 3, postings: vec![serde_json::from_value(posting).unwrap()] };
        after(|run| run.extra.extend([levy].into_iter().chain(word)))
    };
    caught(levied(None), Check::Coverage, "cannot tell whether the amounts are right");
    let report = levied(Some(Event::OwnRules));
    assert_eq!((report.passed, report.unjudged.postings_of_rules), (true, 1));
}
