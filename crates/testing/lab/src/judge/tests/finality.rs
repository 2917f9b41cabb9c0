//! Transactions that are lost, repeated or never taken, and what excuses that.

use super::*;

#[test]
fn a_lost_repeated_or_reverted_transaction_breaks_the_first_promise() {
    let lost = caught(after(|run| run.blocks[1].results.clear()), Check::Finality, "never ran");
    assert_eq!(lost.writes.lost, 1);
    caught(after(|run| run.blocks[3].results.push((transfer(60), NO_FUNDS))), Check::Finality, "again in 4");

    let status = |floor, status| Event::Status {
        at: 0,
        node: 1,
        floor,
        id: transfer(60).id(&CHAIN),
        answer: Answer::Given(status),
    };
    assert!(with(status(0, Status::Open)).passed && with(status(2, Status::Succeeded(1))).passed);
    for wrong in [Status::Open, Status::Expired, Status::Failed(1), Status::Succeeded(2)] {
        caught(with(status(2, wrong)), Check::Finality, "the order says");
    }

    let again = |shown| Event::Block { at: 0, node: 1, floor: 5, height: 2, answer: Answer::Given(shown) };
    caught(with(again(Shown::NotYet)), Check::Finality, "then lacked 2");
    let header = Box::new(header(2, CHAIN, &Run::honest().blocks[0]));
    caught(with(again(Shown::Final { header, work_ms: None })), Check::Finality, "changed block 2");
    assert!(with(again(Shown::Pruned)).passed);
}

#[test]
fn a_transaction_may_expire_only_under_a_hold_that_covers_it() {
    let expired_under = |decisions: &[(Height, Action)]| {
        after(|run| {
            run.blocks[1].results.clear();
            run.decisions.splice(1..1, decisions.iter().cloned());
        })
    };
    let kind = |kind: &str| Some(kind.to_owned());
    for held in [
        &[(1, Action::Hold(None))][..],
        &[(1, Action::Hold(kind("transfer")))],
        &[(1, Action::Hold(None)), (3, Action::Lift(None))],
    ] {
        let report = expired_under(held);
        assert!(report.passed, "{report}");
        assert_eq!(
            (report.writes.set_aside, report.excused.expired_under_hold, report.writes.lost),
            (1, 1, 0)
        );
    }
    for free in [
        &[(1, Action::Hold(kind("issue")))][..],
        &[(5, Action::Hold(None))],
        &[(1, Action::Hold(None)), (2, Action::Lift(None))],
        &[(1, Action::Hold(kind("transfer"))), (2, Action::Lift(kind("transfer")))],
    ] {
        caught(expired_under(free), Check::Finality, "never ran");
    }
}

#[test]
fn a_parked_item_excuses_only_a_call_that_needed_it_until_the_call_expired() {
    let (account, hold) =
        (json!({"account": {"account": "a"}}), json!({"hold": {"account": "a", "hold": "9"}}));
    let place = json!({"place_hold": {"account": "a", "hold": 9, "amount": 1}});
    let pay = json!({"transfer": {"from": "a", "to": "b", "amount": 1}});
    // The migration is open in block 3 alone.
    let lost = |call: &Value, expires, item: &Value, freed: Option<Height>| {
        after(|run| {
            run.sent
                .push((1, Transaction::sign(&CHAIN, &key(), expires, Nonce::default(), call.to_string())));
            let (item, none) = (vec![item.to_string()], Vec::new);
            run.extra.push(Event::Parking { height: 3, parked: item.clone(), freed: none() });
            run.extra.extend(freed.map(|height| Event::Parking { height, parked: none(), freed: item }));
        })
    };
    for (call, item) in [(&pay, &account), (&place, &account), (&place, &hold)] {
        let report = lost(call, 4, item, Some(4));
        assert!(report.passed && report.excused.on_parked_account == 1, "{report}");
    }
    caught(lost(&pay, 4, &hold, None), Check::Finality, "never ran");
    caught(lost(&pay, 2, &account, None), Check::Finality, "never ran");
    caught(lost(&pay, 5, &account, Some(3)), Check::Finality, "never ran");
}

#[test]
fn a_transaction_that_no_node_accepts_fails_the_run_unless_the_operators_hold_it() {
    let refused = |decisions: &[(Height, Action)]| {
        let call = json!({"transfer": {"from": "a", "to": "b", "amount": 1}}).to_string();
        let transaction = Transaction::sign(&CHAIN, &key(), 15, Nonce::default(), call);
        let (ids, answer) = (vec![transaction.id(&CHAIN)], Answer::Refused("busy".into()));
        after(|run| {
            run.extra.push(Event::Signed { due: 0, transaction });
            run.extra.push(Event::Submitted { at: 0, node: 0, ids, answer });
            run.decisions.splice(1..1, decisions.iter().cloned());
        })
    };
    caught(refused(&[]), Check::Capacity, "no node accepted 1 transactions");
    caught(refused(&[(4, Action::Hold(Some("issue".into())))]), Check::Capacity, "no node accepted 1");
    let report = refused(&[(4, Action::Hold(Some("transfer".into())))]);
    assert_eq!((report.passed, report.excused.refused_under_hold), (true, 1), "{report}");
}

#[test]
fn a_hold_explains_the_refusals_of_one_rest_after_its_end() {
    let refused_under_hold = |block_time_ms| {
        let call = json!({"transfer": {"from": "a", "to": "b", "amount": 1}}).to_string();
        let transaction = Transaction::sign(&CHAIN, &key(), 15, Nonce::default(), call);
        let mut run = Run::honest();
        run.extra.push(Event::Signed { due: 0, transaction });
        run.decisions.splice(1..1, [(2, Action::Hold(Some("transfer".into()))), (3, Action::Lift(None))]);
        let (start, events) = run.record();
        judge_events(Start { params: Params { block_time_ms, ..PARAMS }, ..start }, events)
            .excused
            .refused_under_hold
    };
    assert_eq!([3000, 500, 300].map(refused_under_hold), [0, 0, 1]);
}

#[test]
fn a_removed_member_is_turned_away_and_nobody_else_is() {
    let other = SecretKey::from_seed([8; 32]);
    let call = Transaction::sign(&CHAIN, &other, 5, Nonce::default(), transfer(1).call);
    let removed = |height| (height, Action::RemoveMembers(vec![other.public()]));
    let answered = |answer: &Answer<()>, decisions: &[(Height, Action)]| {
        after(|run| {
            run.decisions.splice(1..1, decisions.to_vec());
            let (ids, answer) = (vec![call.id(&CHAIN)], answer.clone());
            run.extra.push(Event::Signed { due: 0, transaction: call.clone() });
            run.extra.push(Event::Submitted { at: 0, node: 0, ids, answer });
        })
    };
    let stranger = Answer::Rejected(format!("The signer is not a member: {}", other.public()));
    for (answer, check) in [(&stranger, Check::Answers), (&Answer::Given(()), Check::Finality)] {
        let report = answered(answer, &[removed(2)]);
        assert!(report.passed && report.writes.set_aside == 1, "{report}");
        for decision in [(2, Action::RemoveMembers(Vec::new())), removed(5)] {
            caught(answered(answer, &[decision]), check, "transaction");
        }
        caught(
            answered(answer, &[removed(0), (0, Action::AddMembers(vec![other.public()]))]),
            check,
            "transaction",
        );
    }
    caught(answered(&Answer::Rejected("no".into()), &[removed(2)]), Check::Answers, "rejected the valid");
    let ran_on = after(|run| run.decisions.insert(1, (4, Action::RemoveMembers(vec![key().public()]))));
    caught(ran_on, Check::Answers, "ran in block 5, though its signer was no member");
}

#[test]
fn a_call_that_expired_before_a_repair_is_lost_only_if_its_items_were_read_under_the_old_code() {
    let lost = |reads: &[(&str, Height)]| {
        after(|run| {
            let repair = Hash([3; 32]);
            run.blocks[3..].iter_mut().for_each(|block| block.code = repair);
            run.decisions.insert(1, (3, Action::Upgrade(upgrade(repair, 4))));
            run.sent.push((1, Transaction::sign(&CHAIN, &key(), 3, Nonce::default(), transfer(1).call)));
            let query =
                |&(id, height): &(&str, Height)| (json!({"account": {"account": id}}).to_string(), height);
            run.extra.push(Event::Sound { reads: reads.iter().map(query).collect() });
        })
    };
    for reads in [&[][..], &[("a", 3)], &[("a", 3), ("b", 4)]] {
        assert_eq!(caught(lost(reads), Check::Coverage, "was parked").writes.lost, 0);
    }
    assert_eq!(caught(lost(&[("a", 3), ("b", 3)]), Check::Finality, "never ran").writes.lost, 1);
}

#[test]
fn a_call_under_a_payment_id_that_had_run_must_stay_out_of_every_block() {
    let barred = |amount| with(Event::Barred { ids: vec![transfer(amount).id(&CHAIN)] });
    assert!(barred(12_345).passed);
    caught(barred(60), Check::Finality, "its payment id had run");
}
