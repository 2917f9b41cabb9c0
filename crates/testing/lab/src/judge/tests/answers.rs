//! Outcomes and reads against the books.

use super::*;

#[test]
fn a_currency_from_before_the_opening_has_the_snapshots_issuer_and_supply() {
    let founded_with = |supply: u128| {
        after(|run| {
            run.decisions.pop();
            let row = json!({"currency": "GOLD", "decimals": 3, "issuer": key().public(), "supply": supply.to_string()});
            run.extra
                .push(Event::Opening { request: json!({"currency": {"currency": "GOLD"}}).to_string(), row });
        })
    };
    assert!(founded_with(u128::MAX - 9).passed, "{}", founded_with(0));
    caught(founded_with(u128::MAX - 8), Check::Answers, "supply may be at most");
    caught(after(|run| drop(run.decisions.pop())), Check::Answers, "the currency does not exist");
}

#[test]
fn the_books_follow_the_money_that_a_conversion_takes() {
    let taken = |before: &str| {
        let posting =
            json!([{"account": "a", "asset": "MRW", "bucket": "available", "before": before, "after": "97"}]);
        Event::Taken { height: 1, postings: serde_json::from_value(posting).unwrap() }
    };
    let wrong_reads = |events: &[Event]| {
        let report = after(|run| run.extra.extend([events, &[read_a(1, account("a", 37))]].concat()));
        report.problems.iter().filter(|it| it.detail.contains("37") || it.detail.contains("starts")).count()
    };
    assert_eq!(wrong_reads(&[]), 1);
    assert_eq!(wrong_reads(&[taken("100"), taken("100")]), 0);
    caught(with(taken("99")), Check::Answers, "starts from 99");
}

#[test]
fn what_a_correction_may_have_changed_is_unproven_and_no_other_answer_is() {
    let corrected = |height, id: &str| Event::Corrected { height, accounts: vec![id.to_owned()] };
    assert!(with(corrected(2, "a")).passed);
    let misread = |event| after(|run| run.extra.extend([event, read_a(3, account("a", 46))]));
    assert_eq!(caught(misread(corrected(3, "a")), Check::Coverage, "a correction").reads.wrong, 0);
    for event in [corrected(4, "a"), corrected(3, "b")] {
        caught(misread(event), Check::Answers, "answered");
    }
    let refused = after(|run| {
        run.blocks[4].results[1].1 = NO_FUNDS;
        run.extra.splice(3.., [corrected(4, "a")]);
    });
    assert_eq!(caught(refused, Check::Coverage, "a correction").writes.wrong, 0);
}

#[test]
fn a_slow_block_or_a_wrong_answer_breaks_the_fourth_promise() {
    let slow = caught(showing(3, |_, work_ms| *work_ms = Some(1000.1)), Check::Budget, "node 1 spent");
    assert_eq!(slow.over_budget_blocks, 1);

    // Each was true at another height, or is true but for one field.
    let mut other_owner = account("a", 40);
    other_owner["owner"] = json!(V1);
    for (height, result) in [
        (3, account("a", 40)),
        (2, Value::Null),
        (2, other_owner),
        (4, account("b", 0)),
        (5, account("a", 0)),
    ] {
        assert_eq!(caught(with(read_a(height, result)), Check::Answers, "answered").reads.wrong, 1);
    }
    caught(with(read_a(0, account("a", 100))), Check::Answers, "after it had shown block 1");

    let hold = |row| read(5, json!({"hold": {"account": "a", "hold": 8}}), row);
    let row = |cents, memo| json!({"account": "a", "hold": "8", "amount": cents, "memo": memo, "currency": "GOLD", "units": "4"});
    assert!(with(hold(row("0", "m"))).passed);
    caught(with(hold(row("4", "m"))), Check::Answers, "answered");
    caught(with(hold(row("0", "n"))), Check::Answers, "memo hash");

    caught(after(|run| run.blocks[1].results[0].1 = None), Check::Answers, "despite \"insufficient funds");
    caught(after(|run| run.blocks[0].results[0].1 = NO_FUNDS), Check::Answers, "failed, against the books");
    let rejection = Event::Submitted {
        at: 0,
        node: 1,
        ids: vec![transfer(60).id(&CHAIN)],
        answer: Answer::Rejected("no".into()),
    };
    caught(with(rejection), Check::Answers, "rejected the valid");
}

#[test]
fn a_call_must_fail_with_the_error_that_marrow_gives_first() {
    let failing =
        |call: &Value, error| after(|run| run.blocks[4].results.push((signed(call.clone()), Some(error))));
    let pay = |from, to, amount, currency| json!({"transfer": {"from": from, "to": to, "amount": amount, "currency": currency}});
    let hold = |id, currency| json!({"place_hold": {"account": "a", "hold": id, "amount": 99, "currency": currency}});
    let release = |id| json!({"release_hold": {"account": "a", "hold": id}});
    let issue =
        |currency| json!({"issue": {"currency": currency, "to": "nobody", "amount": u128::MAX.to_string()}});
    for (call, error) in [
        (json!({"open": {"account": "a"}}), "the account id is in use"),
        (pay("nobody", "nobody", 1, "LEAD"), "the account does not exist"),
        (pay("a", "nobody", 99, "LEAD"), "the currency does not exist"),
        (pay("a", "nobody", 99, "GOLD"), "insufficient funds"),
        (pay("a", "nobody", 1, "GOLD"), "the receiving account does not exist"),
        (hold(8, "LEAD"), "the currency does not exist"),
        (hold(8, "GOLD"), "the hold id is in use"),
        (hold(9, "GOLD"), "insufficient funds"),
        (release(9), "the hold does not exist"),
        (release(8), "the hold is in another currency, which the call must name"),
        (issue("LEAD"), "the currency does not exist"),
        (issue("GOLD"), "the receiving account does not exist"),
    ] {
        let report = failing(&call, error);
        assert!(report.passed, "{report}");
        caught(failing(&call, "account is blocked"), Check::Answers, &format!("and not {error:?}"));
    }
}

#[test]
fn a_retryable_refusal_is_counted_and_is_no_fault() {
    let report = after(|run| {
        let (ids, request) =
            (vec![transfer(60).id(&CHAIN)], json!({"account": {"account": "a"}}).to_string());
        run.extra.push(Event::Submitted { at: 0, node: 1, ids, answer: Answer::Refused("busy".into()) });
        run.extra.insert(
            0,
            Event::Read {
                number: 2,
                at: 0,
                node: 1,
                floor: 0,
                request,
                answer: Answer::Refused("busy".into()),
            },
        );
    });
    assert!(report.passed);
    assert_eq!((report.writes.refused, report.reads.refused, report.reads.unanswered), (1, 1, 0));
}

#[test]
fn a_batch_runs_in_order_and_whole_or_not_at_all() {
    // `a` has 45 and `b` has 60 before block 4, whose one transfer moves those 45.
    let with_batch = |amounts: [u64; 2], error| {
        let [out, back] = amounts;
        let transfers =
            json!([{"from": "a", "to": "b", "amount": out}, {"from": "b", "to": "a", "amount": back}]);
        after(|run| {
            run.blocks[3].results.insert(0, (signed(json!({"batch": {"transfers": transfers}})), error))
        })
    };
    for report in [with_batch([45, 45], None), with_batch([45, 106], NO_FUNDS)] {
        assert!(report.passed && report.reads.unchecked + report.writes.unchecked == 0, "{report}");
    }
    caught(with_batch([46, 46], None), Check::Answers, "despite \"insufficient funds");
    caught(with_batch([45, 105], NO_FUNDS), Check::Answers, "a batch that starts with a transfer of 45");
    caught(with_batch([45, 46], None), Check::Answers, "at block 5");
}

#[test]
fn leading_zeros_are_ignored_in_a_request_and_wrong_in_an_answer() {
    let paying = |amount: &str| {
        after(|run| {
            let call = signed(json!({"transfer": {"from": "a", "to": "b", "amount": amount}}));
            (run.sent[0].1, run.blocks[0].results[0].0) = (call.clone(), call);
            let hold = json!({"account": "a", "hold": "7", "amount": "5", "memo": ""});
            run.extra.push(read(1, json!({"hold": {"account": "a", "hold": "007"}}), hold));
        })
    };
    let report = paying("0060");
    assert!(report.passed && report.reads.unchecked + report.writes.unchecked == 0, "{report}");
    caught(paying("0061"), Check::Answers, "answered");
    caught(paying("+60"), Check::Coverage, "is unchecked");
    let padded = json!({"account": "a", "owner": key().public(), "balance": "040"});
    caught(with(read_a(2, padded)), Check::Answers, "answered");
}

#[test]
fn a_call_that_tries_to_add_or_issue_the_original_currency_is_judged_like_any_other() {
    let add = json!({"add_currency": {"currency": "MRW", "decimals": 2, "issuer": key().public()}});
    let added = |error| after(|run| run.blocks[4].results.push((signed(add.clone()), error)));
    let refused = added(Some("only the operators can add a currency"));
    assert!(refused.passed && refused.writes.unchecked == 0, "{refused}");
    caught(added(None), Check::Answers, "only the operators");

    let transaction = signed(json!({"issue": {"currency": "MRW", "to": "a", "amount": "1"}}));
    let (ids, answer) = (vec![transaction.id(&CHAIN)], Answer::Rejected("it cannot be issued".into()));
    let sent =
        [Event::Signed { due: 0, transaction }, Event::Submitted { at: 5 * SECOND, node: 0, ids, answer }];
    let issued = after(|run| run.extra.extend(sent));
    assert!(issued.passed, "{issued}");
}

#[test]
fn a_member_is_not_turned_away_before_its_removal() {
    let other = SecretKey::from_seed([8; 32]);
    let call = Transaction::sign(&CHAIN, &other, 5, Nonce::default(), transfer(1).call);
    let is_blamed_at = |height: Height| {
        let report = after(|run| {
            run.decisions.insert(1, (4, Action::RemoveMembers(vec![other.public()])));
            let (at, ids) = (height * SECOND + SECOND / 2, vec![call.id(&CHAIN)]);
            let answer = Answer::Rejected(format!("The signer is not a member: {}", other.public()));
            let standing = Some(stepwise_timekeeper::Standing { height, serves: true, votes: None });
            run.extra.extend([
                Event::Signed { due: 0, transaction: call.clone() },
                Event::Submitted { at, node: 0, ids, answer },
                Event::Standing { asked: at, at, node: 0, standing, is_troubled: false, disk_bytes: 0 },
            ]);
        });
        report.problems.iter().any(|problem| problem.detail.contains("rejected the valid"))
    };
    assert_eq!([1, 2, 4, 5].map(is_blamed_at), [true, true, false, false]);
}
